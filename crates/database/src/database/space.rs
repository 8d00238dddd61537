//! How much room the store has. The less there is, the less of it a rank may fill with its journal and dead rows.

use rankfs_proto::{machine::Job, mark};
use rankfs_store::{Space, StoreError};

use super::{Database, Finished};
use crate::{Ledger, objects::Id, work::Jobs};

/// With no more room than this many checkpoints take, a rank's own journal could fill the store.
const CHECKPOINTS_OF_ROOM: u64 = 8;

#[derive(Default)]
pub struct SpaceWatch {
    room: Room,
    /// It asks once for each segment of the journal, which is as fast as the rank can use space up.
    asked_in: Option<Id>,
    asking: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Room {
    #[default]
    Ample,
    /// The dead rows of all the ranks together could fill it.
    Scarce,
    /// This rank alone could, before its next compaction ends.
    Critical,
}

impl SpaceWatch {
    pub fn tolerates_one_dead_byte_in(&self) -> u64 {
        if self.room == Room::Ample { 8 } else { 32 }
    }

    pub fn is_critical(&self) -> bool {
        self.room == Room::Critical
    }
}

impl<L: Ledger> Database<L> {
    pub(super) fn watch_space(&mut self, jobs: &mut Jobs<L>) {
        let segment = Some(self.journal.durable.segment);
        if !self.space.asking && self.space.asked_in != segment {
            (self.space.asking, self.space.asked_in) = (true, segment);
            jobs.run(Job::light(self.objects.store.space()), Finished::Space);
        }
    }

    /// With no answer, the last one stands.
    pub(super) fn space_measured(&mut self, result: Result<Space, StoreError>) {
        self.space.asking = false;
        let Ok(Space { total_bytes, free_bytes }) = result else { return };
        let tables = self.rows.tables.stored_bytes();
        let beyond_journal =
            free_bytes.saturating_sub(CHECKPOINTS_OF_ROOM * self.tuning.checkpoint_bytes as u64);
        self.space.room = if beyond_journal <= tables / 8 {
            mark!("database: the store is nearly full");
            Room::Critical
        } else if free_bytes < total_bytes / 4 && beyond_journal < tables * 8 {
            Room::Scarce
        } else {
            Room::Ample
        };
    }
}
