//! Telling of stores that a write-back could neither commit nor hold.
//!
//! Nothing says through which of a file's mappings a byte was stored. So every opening that can have one fails for good, and with it
//! each later `write`, `msync`, `fsync` and `close`. A mapping can outlast its descriptor, so the locks that its job has at that moment are
//! told apart from that: each one's unlock fails.

use std::time::Instant;

use parking_lot::Mutex;
use rankfs_fuse::FileHandle;
use rankfs_proto::Errno;

use crate::{
    live::{
        OpenFile,
        locks::jobs::{Process, Tenure, Writing},
        open_files::Group,
    },
    serve::{Result, Shared},
    succession::Parts,
};

/// The last loss of each opener in each file, for as long as any lock is older.
#[derive(Default)]
pub struct LostStores(Mutex<Vec<Writing>>);

impl LostStores {
    pub fn pass(&self, parts: &mut Parts) {
        parts.table("lost stores", &self.0);
    }

    /// For an unlock that has had its job's files written back.
    pub(in crate::live) fn check(&self, tenures: &[Tenure], holders: &[Process]) -> Result<()> {
        let was_under_lock = |loss: &Writing| {
            tenures.iter().any(|tenure| tenure.since <= loss.last_at)
                && holders.iter().any(|holder| loss.may_be_by_job_of(holder))
        };
        if self.0.lock().iter().any(was_under_lock) { Err(Errno::Io) } else { Ok(()) }
    }
}

impl Shared {
    pub(super) fn report_lost_stores(&self, (opening, open): (FileHandle, &OpenFile), errno: Errno) {
        let (file, last_at) = (open.file.handle().ino, Instant::now());
        let mappers = self.open_files.all_in(Group::Mappers(open.id.0));
        if mappers.iter().any(|mapper| !mapper.file.has_failed()) {
            tracing::error!("stores to {} (inode {file}) are lost: {errno}", self.kernel.path(open.id));
        }
        mappers.iter().for_each(|mapper| mapper.file.lose_stores());
        let openers: Vec<_> = mappers.iter().filter_map(|mapper| mapper.locking.mapper.clone()).collect();
        let is_replaced = |loss: &Writing| loss.file == file && openers.iter().any(|it| it.is(&loss.writer));
        // An unlock that is under way has left the table of locks, and has yet to ask.
        let oldest = self.jobs.all_tenures().iter().map(|tenure| tenure.since).min();
        let is_needed =
            |loss: &Writing| oldest.is_some_and(|it| it <= loss.last_at) || !self.closings.is_empty();
        let mut losses = self.lost_stores.0.lock();
        losses.retain(|loss| !is_replaced(loss) && is_needed(loss));
        losses.extend(openers.into_iter().map(|writer| Writing {
            file,
            opening,
            writer,
            are_stores: true,
            last_at,
        }));
    }
}
