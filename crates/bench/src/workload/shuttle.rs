//! Cross-rank renames without pause, so that hundreds are half committed at any moment. Each gives the
//! file a new name, so one that was lost, repeated or left half done cannot hide.

use anyhow::{Result, ensure};
use rankfs_proto::RankId;
use serde::{Deserialize, Serialize};

use super::Stage;
use crate::{
    layout::{Layout, Place},
    probe::Probe,
};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Shuttle {
    pub clients: usize,
    pub between: [RankId; 2],
}

impl Shuttle {
    pub(super) fn client(self, layout: Layout, number: usize) -> Client {
        let ranks = [number % 2, 1 - number % 2].map(|end| self.between[end]);
        let dirs = ranks.map(|rank| layout.subtree(rank).join(format_args!("shuttle{number}")));
        Client { ranks, dirs, trips: 0 }
    }
}

pub struct Client {
    ranks: [RankId; 2],
    dirs: [Place; 2],
    trips: usize,
}

impl Client {
    pub async fn run(&mut self, stage: Stage, probe: &mut Probe) -> Result<()> {
        match stage {
            Stage::Prepare => {
                probe.mkdir(&self.dirs[1]).await?;
                probe.mkdir(&self.dirs[0]).await?;
                probe.create(&self.file(0)).await
            }
            Stage::Load => self.shuttle(probe).await,
            Stage::Audit => self.audit(probe).await,
            _ => Ok(()),
        }
    }

    fn file(&self, trips: usize) -> Place {
        self.dirs[trips % 2].join(name(trips))
    }

    async fn shuttle(&mut self, probe: &mut Probe) -> Result<()> {
        while !probe.stopping() {
            probe.rename(&self.file(self.trips), &self.file(self.trips + 1)).await?;
            self.trips += 1;
            probe.make_safe(&self.dirs[self.trips % 2], self.ranks[self.trips % 2]).await?;
        }
        Ok(())
    }

    async fn audit(&self, probe: &mut Probe) -> Result<()> {
        probe.expect_names(&self.dirs[self.trips % 2], [name(self.trips)]).await?;
        probe.expect_names(&self.dirs[1 - self.trips % 2], []).await?;
        let file = self.file(self.trips);
        let links = probe.expect_file(&file, &self.file(0)).await?.links;
        ensure!(links == 1, "{file} is left with {links} links");
        Ok(())
    }
}

fn name(trips: usize) -> String {
    format!("cargo{trips}")
}
