//! What a background task is to do.

use std::sync::Arc;

use rankfs_database::Seq;
use rankfs_namespace::{
    TaskName,
    maintenance::{Cast, Expiring, Purging, Survey},
    rows::{Key, SessionNo},
};
use rankfs_proto::{Ino, mark, snapshot::SnapshotId};

pub const DRAIN: TaskName = TaskName("the drain", None);

pub const PURGE: TaskName = TaskName("the purge of deleted files", None);

pub struct BackgroundTask {
    pub work: Work,
    pub batch: Option<Batch>,
}

/// Shared by the tasks that one look at the rows has started. The next look waits until they have all dropped it.
#[derive(Clone, Default)]
pub struct Batch(Arc<()>);

impl Batch {
    pub fn is_running(&self) -> bool {
        Arc::strong_count(&self.0) > 1
    }
}

impl BackgroundTask {
    /// A change to any of a step's inodes undoes it, so a large step among busy ones might never commit.
    pub fn split_off_half(&mut self) -> Option<BackgroundTask> {
        let Work::Evacuate { inodes, .. } = &mut self.work else { return None };
        (inodes.len() > 1).then(|| {
            mark!("rank: splits a step of a drain that was undone");
            let work = Work::Evacuate { inodes: inodes.split_off(inodes.len() / 2), done: 0 };
            BackgroundTask { work, batch: self.batch.clone() }
        })
    }
}

/// One bounded step, which commits like a client's change. Some note how far they got, for the next.
pub enum Work {
    Export(Ino),
    Gather(Ino),
    Sweep(Ino),
    Attach(Ino),
    Dismantle(Ino),
    Recount(Ino),
    /// Drops shadows from `dir` upwards, and leaves off at `next`.
    Unshadow {
        dir: Ino,
        next: Option<Ino>,
    },
    Cast(Cast),
    /// The first `done` of these inodes fitted in the step.
    Evacuate {
        inodes: Vec<Ino>,
        done: usize,
    },
    Survey(Survey),
    /// Drops some of a file's locks whose sessions have ended.
    SweepLocks(Ino),
    /// Copies these sessions' tombstones to the heir.
    Bequeath(Vec<SessionNo>),
    /// Moves these rows of the collector to the heir, given where the snapshots were cut.
    PassOnWatched(Vec<Key>, Vec<(SnapshotId, Seq)>),
    Purge(Purging),
    Expire(Box<Expiring>),
}

impl Work {
    /// The work that a row in the table of exports asks for.
    pub fn for_migration(key: &Key) -> Option<Work> {
        Some(match *key {
            Key::Export(ino) => Work::Export(ino),
            Key::Gather(dir) => Work::Gather(dir),
            Key::Sweep(ino) => Work::Sweep(ino),
            Key::Arrival(dir) => Work::Attach(dir),
            Key::Dismantle(dir) => Work::Dismantle(dir),
            Key::Recount(dir) => Work::Recount(dir),
            _ => return None,
        })
    }

    pub fn sheds_load(&self) -> bool {
        matches!(self, Work::Export(_) | Work::Survey(_))
    }

    pub fn name(&self) -> TaskName {
        match self {
            &Work::Export(ino) => TaskName("the migration of", Some(ino)),
            &Work::Gather(dir) => TaskName("the search for subtrees to move below", Some(dir)),
            &Work::Sweep(ino) => TaskName("the sweep after the migration of", Some(ino)),
            &Work::Attach(dir) => TaskName("the import of", Some(dir)),
            &Work::Dismantle(dir) => TaskName("the deletion of the removed sealed directory", Some(dir)),
            &Work::Recount(dir) => TaskName("the count for a quota of", Some(dir)),
            &Work::Unshadow { dir, .. } => TaskName("the dropping of the shadow of", Some(dir)),
            &Work::SweepLocks(file) => TaskName("the sweep of the file locks of", Some(file)),
            Work::Cast(cast) => TaskName("the casting of shadows above", Some(cast.dir())),
            Work::Evacuate { .. } | Work::Bequeath(_) | Work::PassOnWatched(..) => DRAIN,
            Work::Survey(_) => TaskName("the balancer's survey", None),
            Work::Purge(_) => PURGE,
            Work::Expire(_) => TaskName("the removals of `rankfs find`", None),
        }
    }

    pub fn builds_on_its_last_step(&self) -> bool {
        matches!(self, Work::Cast(_) | Work::Unshadow { .. })
    }

    /// Moves on to what the step that has just ended left undone, and says whether there is any.
    pub fn advance(&mut self) -> bool {
        match self {
            Work::Unshadow { dir, next } => next.take().map(|next| *dir = next).is_some(),
            Work::Cast(cast) => cast.advance(),
            Work::Purge(purging) => purging.advance(),
            Work::Expire(expiring) => expiring.advance(),
            Work::Evacuate { inodes, done } => {
                inodes.drain(..std::mem::take(done));
                !inodes.is_empty()
            }
            _ => false,
        }
    }
}
