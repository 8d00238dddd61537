//! Many clients fill one directory to a given size, and later empty it. One lists it in between.

use anyhow::Result;
use serde::{Deserialize, Serialize};

use super::Stage;
use crate::{
    layout::{Layout, Needs, Place},
    probe::Probe,
};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Heap {
    pub clients: usize,
    pub entries: u64,
}

impl Heap {
    /// It moves from the busiest rank to rank 0. Calls in it count as needing both, which also keeps
    /// their waits apart from those of each rank's other clients.
    pub fn dir(layout: Layout) -> Place {
        layout.subtree(layout.busiest()).join("heap").needing(Needs::rank(0))
    }

    pub(super) fn client(self, layout: Layout, number: usize) -> Client {
        Client { heap: self, dir: Heap::dir(layout), number }
    }
}

pub struct Client {
    heap: Heap,
    dir: Place,
    number: usize,
}

impl Client {
    pub async fn run(&mut self, stage: Stage, probe: &mut Probe) -> Result<()> {
        let Heap { clients, entries } = self.heap;
        let own = (self.number as u64..entries).step_by(clients).map(|entry| self.dir.join(name(entry)));
        match (stage, self.number) {
            (Stage::PrepareShared, 0) => probe.mkdir(&self.dir).await?,
            (Stage::Stat, 0) => probe.expect_names(&self.dir, (0..entries).map(name)).await?,
            (Stage::Audit, 0) => probe.expect_names(&self.dir, []).await?,
            (Stage::Create, _) => {
                for file in own {
                    probe.create(&file).await?;
                }
            }
            (Stage::Unlink, _) => {
                for file in own {
                    probe.unlink(&file).await?;
                }
            }
            _ => {}
        }
        Ok(())
    }
}

/// They are made in no order that the directory could profit from.
fn name(entry: u64) -> String {
    format!("read-{:016x}.fast5", entry.wrapping_mul(0x9e37_79b9_7f4a_7c15))
}
