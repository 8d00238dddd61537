//! What to say about an inode that has been purged while the kernel still has it.
//!
//! If the kernel has just found it by a path, ESTALE makes it walk that path again, and so find whatever has the
//! name now. It does that only once, and not at all for a descriptor.

use std::time::{Duration, Instant};

use fuser::INodeNo;
use parking_lot::Mutex;
use rankfs_proto::{Attr, Counts, Errno, Kind};
use rustc_hash::FxHashMap;

use super::Kernel;
use crate::convert;

/// The kernel goes on from one request of a call to the next well within this.
const NEXT_REQUEST_WITHIN: Duration = Duration::from_secs(1);

/// The threads that were just told ESTALE.
#[derive(Default)]
pub(super) struct ToldStale(Mutex<FxHashMap<u32, Instant>>);

impl ToldStale {
    pub fn has(&self, pid: u32) -> bool {
        self.0.lock().get(&pid).is_some_and(|at| at.elapsed() < NEXT_REQUEST_WITHIN)
    }
}

impl Kernel {
    /// The error with which to fail a request of this thread.
    pub fn answer_error(&self, pid: u32, errno: Errno) -> fuser::Errno {
        self.stand_ins.note_error(pid);
        if errno == Errno::Stale {
            let mut told = self.told_stale.0.lock();
            told.retain(|_, at| at.elapsed() < NEXT_REQUEST_WITHIN);
            if told.remove(&pid).is_some() {
                return fuser::Errno::ENOENT;
            }
            told.insert(pid, Instant::now());
        }
        convert::errno(errno)
    }

    /// What to show of a purged inode to a `stat` that came at `asked_at`: the attributes that were last seen,
    /// with no links. The kernel uses working directories, pipes and `O_PATH` descriptors without opening them here,
    /// so nothing keeps those inodes from being purged.
    pub fn last_attributes(&self, id: INodeNo, asked_at: Instant) -> Option<Attr> {
        self.inodes.with(id, |known| {
            let may_be_by_path = asked_at < known.found_at + NEXT_REQUEST_WITHIN;
            if may_be_by_path && matches!(known.attr.core.kind, Kind::File | Kind::Symlink) {
                return None;
            }
            Some(Attr { counts: Counts { links: 0, entries: 0, ..known.attr.counts }, ..known.attr })
        })
    }
}

#[test]
fn a_purged_inode_shows_its_last_attributes_unless_the_kernel_may_find_another_by_its_path() {
    use rankfs_proto::{Core, Handle, Ino, Name};
    let kernel = Kernel::new(Handle { ino: Ino::ROOT, rank: 0 }, "/".into());
    let links = |ino, kind, wait| {
        let (handle, counts) = (Handle { ino: Ino(ino), rank: 0 }, Counts { links: 1, ..Counts::default() });
        let attr = Attr { handle, core: Core::new(kind, 0o644), counts };
        let (id, _) = kernel.remember(super::Found::new(INodeNo::ROOT, Name::new("name"), attr));
        kernel.last_attributes(id, Instant::now() + wait).map(|attr| attr.counts.links)
    };
    assert_eq!(links(7, Kind::Fifo, Duration::ZERO), Some(0));
    assert_eq!(links(8, Kind::File, Duration::ZERO), None);
    assert_eq!(links(8, Kind::File, NEXT_REQUEST_WITHIN), Some(0));
}
