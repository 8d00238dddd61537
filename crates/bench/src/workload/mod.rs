//! What clients do, and what they expect to see. A script fails at its first wrong answer.
//!
//! Clients come in teams. A team runs in one process, so that its members know exactly what each other
//! has been told, though each has a session and a cache of its own.

mod archive;
mod churn;
mod commons;
mod heap;
mod hot_file;
mod imports;
mod mdtest;
mod pipeline;
mod shuttle;
mod small_files;

use anyhow::Result;
use serde::{Deserialize, Serialize};

pub use self::{
    archive::{Popularity, Readers},
    churn::Churn,
    commons::Commons,
    heap::Heap,
    hot_file::HotFile,
    imports::Imports,
    mdtest::{Mdtest, Sharing},
    pipeline::{Pipeline, Placement},
    shuttle::Shuttle,
    small_files::SmallFiles,
};
use super::{layout::Layout, probe::Probe};

/// All of a workload's clients go through a stage together. One that a workload lacks is empty.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stage {
    /// Makes what all clients share.
    PrepareShared,
    /// Makes what each client owns.
    Prepare,
    /// Fills the clients' caches.
    Hoard,
    /// The workload's own mix.
    Load,
    /// Changes as fast as they are accepted, with few waits for safety.
    Fill,
    /// Reads of imported files.
    Browse(Popularity),
    Create,
    Stat,
    Link,
    Rename,
    Unlink,
    /// From a new session: every acknowledged change is there, once.
    Audit,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Workload {
    Pipeline(Pipeline),
    Mdtest(Mdtest),
    Churn(Churn),
    Shuttle(Shuttle),
    Imports(Imports),
    Readers(Readers),
    Heap(Heap),
    HotFile(HotFile),
    /// Each client runs this many of its scripts at once. They are numbered from `first`.
    Greedy {
        churn: Churn,
        jobs: usize,
        first: usize,
    },
    Commons(Commons),
    SmallFiles(SmallFiles),
}

impl Workload {
    pub fn teams(&self) -> usize {
        match self {
            Workload::Pipeline(pipeline) => pipeline.teams,
            Workload::Mdtest(mdtest) => mdtest.pairs,
            Workload::Commons(commons) => commons.clients(),
            Workload::Churn(Churn { clients, .. })
            | Workload::Shuttle(Shuttle { clients, .. })
            | Workload::Readers(Readers { clients, .. })
            | Workload::Heap(Heap { clients, .. })
            | Workload::HotFile(HotFile { clients, .. })
            | Workload::Greedy { churn: Churn { clients, .. }, .. }
            | Workload::SmallFiles(SmallFiles { clients, .. })
            | Workload::Imports(Imports { clients, .. }) => *clients,
        }
    }

    pub fn team_size(&self) -> usize {
        match self {
            Workload::Pipeline(_) => Pipeline::TEAM,
            Workload::Mdtest(_) => 2,
            _ => 1,
        }
    }

    /// The teams whose process will be killed. They come last.
    pub fn doomed_teams(&self) -> usize {
        match self {
            Workload::Pipeline(pipeline) => pipeline.doomed_teams,
            Workload::Commons(commons) if commons.are_doomed => commons.directories,
            _ => 0,
        }
    }

    /// How many capabilities a library client may keep, if not as many as usual.
    pub fn cache(&self) -> Option<usize> {
        match self {
            Workload::Pipeline(pipeline) => Some(pipeline.cache()),
            Workload::Churn(_) | Workload::Greedy { .. } | Workload::Heap(_) | Workload::Commons(_) => {
                Some(Churn::CACHE)
            }
            Workload::Readers(_) => Some(Readers::CACHE),
            _ => None,
        }
    }

    /// Each script of the team, with the number of the client that runs it.
    pub fn team(&self, layout: Layout, team: usize) -> Vec<(usize, Script)> {
        let scripts = match *self {
            Workload::Greedy { churn, jobs, first } => {
                let job =
                    |job| (first + team, Script::Churn(churn.client(layout, first + team * jobs + job)));
                return (0..jobs).map(job).collect();
            }
            Workload::HotFile(hot) => vec![Script::HotFile(hot.client(layout, team))],
            Workload::Pipeline(pipeline) => pipeline.team(layout, team).map(Script::Pipeline).collect(),
            Workload::Mdtest(mdtest) => mdtest.pair(layout, team).map(Script::Mdtest).into(),
            Workload::Churn(churn) => vec![Script::Churn(churn.client(layout, team))],
            Workload::Shuttle(shuttle) => vec![Script::Shuttle(shuttle.client(layout, team))],
            Workload::Imports(imports) => vec![Script::Imports(imports.client(layout, team))],
            Workload::Readers(readers) => vec![Script::Readers(readers.client(layout, team))],
            Workload::Commons(commons) => vec![Script::Commons(commons.client(layout, team))],
            Workload::Heap(heap) => vec![Script::Heap(heap.client(layout, team))],
            Workload::SmallFiles(files) => vec![Script::SmallFiles(files.client(layout, team))],
        };
        (team * self.team_size()..).zip(scripts).collect()
    }
}

pub enum Script {
    Pipeline(pipeline::Job),
    Mdtest(mdtest::Client),
    Churn(churn::Client),
    Shuttle(shuttle::Client),
    Imports(imports::Client),
    Readers(archive::Client),
    Heap(heap::Client),
    HotFile(hot_file::Client),
    Commons(commons::Client),
    SmallFiles(small_files::Client),
}

impl Script {
    pub async fn run(&mut self, stage: Stage, probe: &mut Probe) -> Result<()> {
        match self {
            Script::Pipeline(job) => job.run(stage, probe).await,
            Script::Mdtest(client) => client.run(stage, probe).await,
            Script::Churn(client) => client.run(stage, probe).await,
            Script::Shuttle(client) => client.run(stage, probe).await,
            Script::Readers(client) => client.run(stage, probe).await,
            Script::Commons(client) => client.run(stage, probe).await,
            Script::HotFile(client) => client.run(stage, probe).await,
            Script::Heap(client) => client.run(stage, probe).await,
            Script::SmallFiles(client) => client.run(stage, probe).await,
            Script::Imports(client) => client.run(stage, probe).await,
        }
    }
}
