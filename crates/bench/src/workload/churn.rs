//! As much as one rank will take. Each client makes two files for every one that it removes, so the
//! rank grows and has to compact.

use std::ops::Range;

use anyhow::Result;
use rand::Rng;
use rankfs_proto::RankId;
use serde::{Deserialize, Serialize};

use super::Stage;
use crate::{
    layout::{Layout, Place},
    probe::Probe,
};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Churn {
    pub clients: usize,
    pub rank: RankId,
}

impl Churn {
    /// Room for the path and little else, so that reads reach the rank.
    pub(super) const CACHE: usize = 64;

    pub(super) fn client(self, layout: Layout, number: usize) -> Client {
        Client {
            dir: layout.subtree(self.rank).join(format_args!("churn{number}")),
            rank: self.rank,
            live: 0..0,
        }
    }
}

pub struct Client {
    dir: Place,
    rank: RankId,
    live: Range<u64>,
}

impl Client {
    pub async fn run(&mut self, stage: Stage, probe: &mut Probe) -> Result<()> {
        match stage {
            Stage::Prepare => {
                probe.mkdir(&self.dir).await?;
                self.change(probe).await
            }
            Stage::Load => self.changes(1, probe).await,
            Stage::Fill => self.changes(256, probe).await,
            Stage::Stat => self.reads(probe).await,
            Stage::Audit => probe.expect_names(&self.dir, self.live.clone().map(name)).await,
            _ => Ok(()),
        }
    }

    async fn changes(&mut self, per_fsync: usize, probe: &mut Probe) -> Result<()> {
        while !probe.stopping() {
            for _ in 0..per_fsync {
                self.change(probe).await?;
            }
            probe.make_safe(&self.dir, self.rank).await?;
        }
        Ok(())
    }

    async fn change(&mut self, probe: &mut Probe) -> Result<()> {
        if self.live.end < 2 * (self.live.start + 1) {
            probe.create(&self.dir.join(name(self.live.end))).await?;
            self.live.end += 1;
        } else {
            probe.unlink(&self.dir.join(name(self.live.start))).await?;
            self.live.start += 1;
        }
        Ok(())
    }

    /// The newest files are the most popular, and one read in four is for a name that never was.
    async fn reads(&self, probe: &mut Probe) -> Result<()> {
        while !probe.stopping() {
            for _ in 0..3 {
                let age = probe.zipf((self.live.end - self.live.start) as usize) as u64;
                let file = self.dir.join(name(self.live.end - 1 - age));
                probe.expect_file(&file, &file).await?;
            }
            let absent = self.dir.join(name(self.live.end + probe.rng.random_range(0..1 << 30)));
            probe.expect_absent(&absent).await?;
        }
        Ok(())
    }
}

fn name(number: u64) -> String {
    format!("reads-{number:08}.fastq.gz")
}
