//! What to say about an inode that has been purged while the kernel still has it.
//!
//! If the kernel has just found it by a path, ESTALE makes it walk that path again, and so find whatever has the
//! name now. It does that only once, and not at all for a descriptor.
//!
//! The same error makes it follow a link that another client has put in the way of an `open` with `O_CREAT`.

use std::time::{Duration, Instant};

use fuser::INodeNo;
use parking_lot::Mutex;
use rankfs_client::{Held, Step};
use rankfs_proto::{Attr, Counts, Errno, Kind, Name};
use rustc_hash::FxHashMap;

use super::{Kernel, Place};
use crate::{convert, process::UNSEEN};

/// The kernel goes on from one request of a call to the next well within this.
pub(super) const NEXT_REQUEST_WITHIN: Duration = Duration::from_secs(1);

/// The threads that were just told ESTALE.
#[derive(Default)]
pub(super) struct ToldStale(Mutex<FxHashMap<u32, Instant>>);

impl ToldStale {
    pub fn add(&self, pid: u32) {
        let mut told = self.0.lock();
        told.retain(|_, at| at.elapsed() < NEXT_REQUEST_WITHIN);
        told.insert(pid, Instant::now());
    }

    pub fn remove(&self, pid: u32) {
        self.0.lock().remove(&pid);
    }

    pub fn has(&self, pid: u32) -> bool {
        self.0.lock().get(&pid).is_some_and(|at| at.elapsed() < NEXT_REQUEST_WITHIN)
    }
}

/// By thread, what its CREATE has just found at the name, which was no file.
#[derive(Default)]
pub(super) struct Obstacles(Mutex<FxHashMap<u32, Obstacle>>);

struct Obstacle {
    place: (INodeNo, Name),
    found: Step,
    found_at: Instant,
    _held: Held,
}

impl Kernel {
    /// For a CREATE that is about to fail with ESTALE.
    pub fn note_obstacle(&self, pid: u32, place: (INodeNo, Name), found: Step, _held: Held) {
        let mut obstacles = self.obstacles.0.lock();
        obstacles.retain(|_, obstacle| obstacle.found_at.elapsed() < NEXT_REQUEST_WITHIN);
        if pid != UNSEEN {
            obstacles.insert(pid, Obstacle { place, found, found_at: Instant::now(), _held });
        }
    }

    /// What to answer a look-up with if the name has gone again. It was there during this very call. If the kernel
    /// found nothing it would ask to create once more, and could meet another link with no walk left.
    pub fn take_obstacle(&self, pid: u32, place: Place, asked_at: Instant) -> Option<Step> {
        let mut obstacles = self.obstacles.0.lock();
        obstacles.get(&pid).filter(|obstacle| (obstacle.place.0, &*obstacle.place.1) == place)?;
        obstacles.remove(&pid).filter(|it| asked_at < it.found_at + NEXT_REQUEST_WITHIN).map(|it| it.found)
    }

    /// The error with which to fail a request of this thread.
    pub fn answer_error(&self, pid: u32, errno: Errno) -> fuser::Errno {
        self.stand_ins.note_error(pid);
        if errno == Errno::Stale {
            self.note_no_rename(pid);
            self.told_stale.add(pid);
        }
        convert::errno(errno)
    }

    /// What to show of a purged inode to a `stat` that came at `asked_at`: the attributes that were last seen,
    /// with no links. The kernel uses working directories without opening them here, so nothing keeps those from being
    /// purged. An old kernel's pipes and `O_PATH` descriptors are no better off.
    pub fn last_attributes(&self, id: INodeNo, asked_at: Instant) -> Option<Attr> {
        self.inodes.with(id, |known| {
            let may_be_by_path = asked_at < known.found_at + NEXT_REQUEST_WITHIN;
            if may_be_by_path && matches!(known.attr.core.kind, Kind::File | Kind::Symlink) {
                return None;
            }
            // An open file is purged only after an eviction, so we did not hear of its last changes.
            if known.pages.openings > 0 {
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
