//! Clients on every rank link one file into their own directories and unlink it again, as tasks stage a reference genome.
//!
//! For comparison, each can do the same with a file of its own on that rank, which never has three links.

use anyhow::{Result, ensure};
use rankfs_proto::RankId;
use serde::{Deserialize, Serialize};

use super::Stage;
use crate::{
    layout::{Layout, Place},
    probe::Probe,
};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct HotFile {
    pub clients: usize,
    /// Otherwise each client has its own.
    pub is_shared: bool,
}

impl HotFile {
    pub(super) fn client(self, layout: Layout, number: usize) -> Client {
        let (rank, kind) =
            ((number % usize::from(layout.ranks)) as RankId, if self.is_shared { "hot" } else { "own" });
        let (maker, linkers) = if self.is_shared { (0, self.clients) } else { (number, 1) };
        Client {
            file: layout.subtree(layout.busiest()).join(format_args!("{kind}{maker}.fasta")),
            dir: layout.subtree(rank).join(format_args!("{kind}{number}")),
            makes_file: number == maker,
            linkers,
            turn: 0,
        }
    }
}

pub struct Client {
    file: Place,
    dir: Place,
    makes_file: bool,
    linkers: usize,
    /// Each link has a new name, so one that was lost or repeated cannot hide.
    turn: u64,
}

impl Client {
    pub async fn run(&mut self, stage: Stage, probe: &mut Probe) -> Result<()> {
        match stage {
            Stage::PrepareShared if self.makes_file => probe.create(&self.file).await,
            Stage::Prepare => {
                probe.mkdir(&self.dir).await?;
                probe.link(&self.file, &self.link()).await
            }
            Stage::Load => {
                while !probe.stopping() {
                    probe.unlink(&self.link()).await?;
                    self.turn += 1;
                    probe.link(&self.file, &self.link()).await?;
                }
                Ok(())
            }
            Stage::Audit => {
                probe.expect_names(&self.dir, [self.turn.to_string()]).await?;
                let links = probe.expect_file(&self.link(), &self.file).await?.links as usize;
                ensure!(
                    links == 1 + self.linkers,
                    "{} has {links} links, from {} clients",
                    self.file,
                    self.linkers
                );
                Ok(())
            }
            _ => Ok(()),
        }
    }

    fn link(&self) -> Place {
        self.dir.join(self.turn)
    }
}
