//! Nodes that work side by side in shared directories. Each keeps looking at what its two neighbours are about to
//! change, so whichever of them dies holds capabilities that a live job needs back.

use anyhow::Result;
use rand::Rng;
use rankfs_proto::RankId;
use serde::{Deserialize, Serialize};

use super::Stage;
use crate::{
    layout::{Layout, Needs, Place},
    probe::Probe,
};

const REFERENCES: usize = 16;
const LIST_EVERY: u64 = 8;

/// The clients are dealt to the directories in turn, and the last in each is the one that may die.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Commons {
    pub directories: usize,
    pub are_doomed: bool,
}

impl Commons {
    /// In each directory. The first only reads, and only what never changes.
    pub const MEMBERS: usize = 10;

    pub fn clients(&self) -> usize {
        self.directories * Commons::MEMBERS
    }

    pub(super) fn client(self, layout: Layout, number: usize) -> Client {
        let (member, dir) = (number / self.directories, number % self.directories);
        let rank = layout.by_traffic(dir);
        let subtree = layout.subtree(rank);
        let references = subtree.join(format_args!("references{dir}"));
        Client { member, rank, dir: subtree.join(format_args!("commons{dir}")), references, steps: 0 }
    }
}

pub struct Client {
    member: usize,
    rank: RankId,
    dir: Place,
    references: Place,
    steps: u64,
}

impl Client {
    pub async fn run(&mut self, stage: Stage, probe: &mut Probe) -> Result<()> {
        match (stage, self.member) {
            (Stage::PrepareShared, 0) => self.make_directories(probe).await,
            (Stage::Load, 0) => self.browse(probe).await,
            (Stage::Prepare, 1..) => self.begin_task(probe).await,
            (Stage::Load, 1..) => {
                while !probe.stopping() {
                    self.step(probe).await?;
                }
                probe.make_safe(&self.dir, self.rank).await
            }
            (Stage::Audit, 1..) => self.audit(probe).await,
            _ => Ok(()),
        }
    }

    fn reference(&self, number: usize) -> Place {
        self.references.join(format_args!("index{number}")).needing(Needs::NO_STORE)
    }

    fn task(&self, member: usize) -> Place {
        self.dir.join(format_args!("task{member}"))
    }

    fn result(&self, step: u64) -> Place {
        self.dir.join(format_args!("result{}.{step}", self.member))
    }

    fn flag(&self, member: usize) -> Place {
        self.dir.join(format_args!("done{member}"))
    }

    async fn make_directories(&self, probe: &mut Probe) -> Result<()> {
        probe.mkdir(&self.dir).await?;
        probe.mkdir(&self.references).await?;
        for number in 0..REFERENCES {
            probe.create(&self.reference(number)).await?;
        }
        probe.make_safe(&self.references, self.rank).await
    }

    /// It also tries names beside the references, which only the rank can know to be absent.
    async fn browse(&self, probe: &mut Probe) -> Result<()> {
        while !probe.stopping() {
            let reference = self.reference(probe.zipf(REFERENCES));
            probe.expect_file(&reference, &reference).await?;
            let absent = format!("{}.{}", self.references, probe.rng.random::<u64>());
            probe.expect_absent(&Place { path: absent, ..reference }).await?;
        }
        Ok(())
    }

    async fn begin_task(&self, probe: &mut Probe) -> Result<()> {
        probe.mkdir(&self.task(self.member)).await?;
        probe.create(&self.task(self.member).join("log")).await
    }

    async fn step(&mut self, probe: &mut Probe) -> Result<()> {
        let writers = Commons::MEMBERS - 1;
        for neighbour in [self.member % writers + 1, (self.member + writers - 2) % writers + 1] {
            probe.look(&self.flag(neighbour)).await?;
            probe.look(&self.task(neighbour).join("log")).await?;
        }
        if self.steps.is_multiple_of(LIST_EVERY) {
            probe.list(&self.dir).await?;
        }
        if self.steps.is_multiple_of(2) {
            probe.create(&self.flag(self.member)).await?;
        } else {
            probe.unlink(&self.flag(self.member)).await?;
        }
        let (task, result) = (self.task(self.member), self.result(self.steps));
        probe.rename(&task.needing(Needs::DIRECTORY_CHANGE), &result).await?;
        probe.unlink(&result.join("log")).await?;
        probe.rmdir(&result.needing(Needs::DIRECTORY_CHANGE)).await?;
        self.steps += 1;
        self.begin_task(probe).await?;
        probe.make_safe(&self.dir, self.rank).await
    }

    async fn audit(&self, probe: &mut Probe) -> Result<()> {
        let (log, flag) = (self.task(self.member).join("log"), self.flag(self.member));
        probe.expect_file(&log, &log).await?;
        probe.expect_absent(&self.result(self.steps.saturating_sub(1))).await?;
        if self.steps.is_multiple_of(2) {
            probe.expect_absent(&flag).await
        } else {
            probe.expect_file(&flag, &flag).await.map(drop)
        }
    }
}
