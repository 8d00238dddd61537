//! Reads of imported files. A client knows each one's name, mode and size without having been told.

use anyhow::{Result, ensure};
use rand::Rng;
use rankfs_admin::import::Archive;
use rankfs_proto::RankId;
use serde::{Deserialize, Serialize};

use super::Stage;
use crate::{
    layout::{Layout, Place},
    probe::Probe,
};

/// A prime above any count of files, so that multiplying by it shuffles their numbers.
const SHUFFLE: u128 = 11_400_714_819_323_198_549;

/// Which files are read how often. Every file can be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Popularity {
    /// By Zipf's law, with files of like popularity in one sequencing run, and the runs anywhere.
    Skewed,
    /// By Zipf's law, with each file anywhere: the worst case for a cache of blocks.
    Scattered,
    /// All alike, so that in a large archive nearly every read is cold.
    Even,
}

/// One rank's archive.
pub struct Shelf {
    top: Place,
    archive: Archive,
}

impl Shelf {
    pub fn on(rank: RankId, layout: Layout) -> Option<Shelf> {
        layout.archive(rank).map(|(top, archive)| Shelf { top, archive })
    }

    pub async fn read(&self, popularity: Popularity, probe: &mut Probe) -> Result<()> {
        let files = self.archive.files;
        let shuffle = |number: u64, count: u64| (u128::from(number) * SHUFFLE % u128::from(count)) as u64;
        let place = probe.zipf(files as usize) as u64;
        let (run, whole_runs) = (place / Archive::RUN, files / Archive::RUN);
        let file = match popularity {
            Popularity::Skewed if run < whole_runs => {
                shuffle(run, whole_runs) * Archive::RUN + place % Archive::RUN
            }
            Popularity::Skewed => place,
            Popularity::Scattered => shuffle(place, files),
            Popularity::Even => probe.rng.random_range(0..files),
        };
        self.check(file, probe).await
    }

    async fn check(&self, file: u64, probe: &mut Probe) -> Result<()> {
        let (place, core) = (self.top.join(self.archive.path(file)), self.archive.core(file));
        let node = probe.stat(&place).await?;
        let expected = (u32::from(core.mode), core.size, 1);
        ensure!((node.mode, node.size, node.links) == expected, "{place} is {node:?}, not {expected:?}");
        Ok(())
    }

    async fn check_some_directory(&self, probe: &mut Probe) -> Result<()> {
        let file = probe.rng.random_range(0..self.archive.files);
        let path = self.archive.path(file);
        let (dir, _) = path.rsplit_once('/').expect("files lie deep");
        probe.expect_names(&self.top.join(dir), self.archive.names_beside(file)).await
    }
}

/// Clients that do nothing else, in the busiest rank.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Readers {
    pub clients: usize,
    /// How many of the first files they read between them, once each, to fill the rank's cache.
    pub hoard: u64,
}

impl Readers {
    /// Small, so that the rank gets the skew, and not only its tail.
    pub(super) const CACHE: usize = 256;

    pub(super) fn client(self, layout: Layout, number: usize) -> Client {
        Client {
            shelf: Shelf::on(layout.busiest(), layout).expect("files were imported"),
            readers: self,
            number,
        }
    }
}

pub struct Client {
    shelf: Shelf,
    readers: Readers,
    number: usize,
}

impl Client {
    pub async fn run(&mut self, stage: Stage, probe: &mut Probe) -> Result<()> {
        match stage {
            Stage::Hoard => {
                let share = |number: usize| self.readers.hoard * number as u64 / self.readers.clients as u64;
                for file in share(self.number)..share(self.number + 1) {
                    self.shelf.check(file, probe).await?;
                }
            }
            Stage::Browse(popularity) => {
                while !probe.stopping() {
                    self.shelf.read(popularity, probe).await?;
                }
            }
            Stage::Audit => self.shelf.check_some_directory(probe).await?,
            _ => {}
        }
        Ok(())
    }
}
