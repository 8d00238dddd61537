//! Lets the kernel remove a name without holding that against the inode that it has looked up.
//!
//! After a removal it takes one from a file's link count, which [may be too low](super::links) already. And it marks a
//! directory as dead for good, even if another client has moved that away and the rank has removed its successor. No
//! notice undoes either. So such a removal is refused with ESTALE, at which the kernel walks the path again. This time
//! it is given a *stand-in*: a node id of its own, to which it may do what it likes.
//!
//! A file's stand-in is good for nothing else. If some other call gets one, it fails with ESTALE and walks again.
//! A directory's works, since the path may also lead through it.

use std::{
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Instant,
};

use parking_lot::Mutex;
use rankfs_client::saving::ages;
use rankfs_fuse::INodeNo;
use rankfs_proto::{Kind, Name};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::stale::NEXT_REQUEST_WITHIN;
use crate::parts::Parts;
use crate::{Place, callers};

/// Each time that this many removals have been refused, threads that have gone are forgotten.
const SWEEP_EVERY: usize = 4096;

#[derive(Default)]
pub(crate) struct StandIns {
    /// By thread, from the refusal of its removal until its next removal.
    refused: Mutex<FxHashMap<u32, Refusal>>,
    refusals: AtomicUsize,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Refusal {
    dir: INodeNo,
    name: Name,
    /// The thread has had an error since, so it may be in another call by now.
    has_failed: bool,
    /// When it first had an error or a stand-in. After either, its call can end with no word to us.
    #[serde(with = "ages")]
    in_doubt_since: Option<Instant>,
}

impl StandIns {
    pub fn pass(&self, parts: &mut Parts) {
        let StandIns { refused, refusals: _ } = self;
        parts.table("refused removals", refused);
    }

    pub fn expect(&self, pid: u32, (dir, name): Place) {
        let mut refused = self.refused.lock();
        if self.refusals.fetch_add(1, Relaxed).is_multiple_of(SWEEP_EVERY) {
            refused.retain(|&pid, _| callers::exists(pid));
        }
        refused.insert(pid, Refusal { dir, name: Name::new(name), has_failed: false, in_doubt_since: None });
    }

    /// Whether the thread is walking again, and has come to the name that it means to remove.
    /// A look-up can wait long for its rank, so only the time before it came counts.
    pub fn is_due(&self, pid: u32, place: Place, kind: Kind, asked_at: Instant) -> bool {
        let mut refused = self.refused.lock();
        let Some(refusal) = refused.get_mut(&pid).filter(|it| (it.dir, &*it.name) == place) else {
            return false;
        };
        let is_recent =
            asked_at < *refusal.in_doubt_since.get_or_insert_with(Instant::now) + NEXT_REQUEST_WITHIN;
        if kind == Kind::Directory { is_recent } else { !refusal.has_failed }
    }

    /// After an error we no longer know where the thread is. Its call may have ended, and then a file's stand-in would go
    /// to some later call that needs the real file, so it gets none. Or the kernel may still be on its second walk, as it
    /// is when a name that it had cached fails. It would not walk a third time, so we must not refuse it again either.
    pub fn note_error(&self, pid: u32) {
        if let Some(refusal) = self.refused.lock().get_mut(&pid) {
            refusal.has_failed = true;
            refusal.in_doubt_since.get_or_insert_with(Instant::now);
        }
    }

    /// The thread's removal has come. Says whether this may be its second walk.
    pub fn end(&self, pid: u32) -> bool {
        self.refused.lock().remove(&pid).is_some()
    }
}

#[test]
fn a_directory_gets_its_stand_in_however_long_the_look_up_has_waited() {
    let (stand_ins, place) = (StandIns::default(), (INodeNo::ROOT, &b"name"[..]));
    stand_ins.expect(5, place);
    // The kernel asks twice if the first answer is not what it had.
    let asked_at = Instant::now();
    assert!(stand_ins.is_due(5, place, Kind::Directory, asked_at));
    std::thread::sleep(NEXT_REQUEST_WITHIN);
    assert!(stand_ins.is_due(5, place, Kind::Directory, asked_at));
    assert!(!stand_ins.is_due(5, place, Kind::Directory, Instant::now()));
}
