//! As much as one rank will take. Each client makes two files for every one that it removes, so the
//! rank grows and has to compact. Reads go to shelves of files that other clients have made.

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

const READERS_OF_A_SHELF: usize = 64;
/// Too many for a client's cache, and for a lease on the whole directory.
const FILES_ON_A_SHELF: u64 = 2048;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Churn {
    pub clients: usize,
    pub rank: RankId,
}

impl Churn {
    /// Room for the path and little else, so that reads reach the rank.
    pub(super) const CACHE: usize = 64;

    pub(super) fn client(self, layout: Layout, number: usize) -> Client {
        let shelves = self.clients.div_ceil(READERS_OF_A_SHELF);
        let shelf = |number: usize| layout.subtree(self.rank).join(format_args!("shelf{}", number % shelves));
        Client {
            own_shelf: (number < shelves).then(|| shelf(number)),
            shelf: shelf(number + 1),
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
    /// The one that it fills, and the one that it reads.
    own_shelf: Option<Place>,
    shelf: Place,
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
            Stage::Create => self.fill_shelf(probe).await,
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

    async fn fill_shelf(&self, probe: &mut Probe) -> Result<()> {
        let Some(shelf) = &self.own_shelf else { return Ok(()) };
        probe.mkdir(shelf).await?;
        for number in 0..FILES_ON_A_SHELF {
            probe.create(&shelf.join(name(number))).await?;
        }
        probe.make_safe(shelf, self.rank).await
    }

    /// No file is more popular than another, or it would be a cache hit. One read in four is for a name that never was.
    async fn reads(&self, probe: &mut Probe) -> Result<()> {
        while !probe.stopping() {
            for _ in 0..3 {
                let file = self.shelf.join(name(probe.rng.random_range(0..FILES_ON_A_SHELF)));
                probe.expect_file(&file, &file).await?;
            }
            let absent = self.shelf.join(name(probe.rng.random_range(FILES_ON_A_SHELF..1 << 30)));
            probe.expect_absent(&absent).await?;
        }
        Ok(())
    }
}

fn name(number: u64) -> String {
    format!("reads-{number:08}.fastq.gz")
}
