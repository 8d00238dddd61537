//! Keeps the kernel from counting one unlink twice.
//!
//! When the thread that unlinked next runs, the kernel takes one from its own link count, and at zero it refuses
//! to link to the file. If a `stat` has just told it the new count, a file that had two names ends with none.
//! So until that thread is known to have run, the kernel is made to pass a `stat` on without keeping it.

use std::{hash::BuildHasher, time::Instant};

use fuser::INodeNo;
use parking_lot::Mutex;
use rankfs_proto::Counts;
use rustc_hash::FxBuildHasher;

use crate::process::Progress;

const SLOTS: usize = 4096;

/// What each thread last looked up. An unlink names no inode, but comes right after the lookup of its victim.
pub struct LastLookups(Box<[Mutex<(u64, Victim)>]>);

/// None: the name was absent.
type Victim = Option<INodeNo>;

impl LastLookups {
    pub fn new() -> LastLookups {
        LastLookups((0..SLOTS).map(|_| Mutex::default()).collect())
    }

    pub fn set(&self, pid: u32, place: (INodeNo, &[u8]), found: Victim) {
        *self.0[pid as usize % SLOTS].lock() = (FxBuildHasher.hash_one((pid, place)), found);
    }

    /// None if another thread has taken the slot since.
    pub fn get(&self, pid: u32, place: (INodeNo, &[u8])) -> Option<Victim> {
        let (of, found) = *self.0[pid as usize % SLOTS].lock();
        (of == FxBuildHasher.hash_one((pid, place))).then_some(found)
    }
}

/// This mount's latest unlink of one file, if the kernel may have yet to count it. The kernel holds the file's
/// lock until it has, so there is only one.
#[derive(Clone, Copy, PartialEq)]
pub enum Unlink {
    Counted,
    Asked,
    /// The time tells it from a later one by the same thread.
    Answered(Progress, Instant),
}

impl Unlink {
    pub fn answered_to(pid: u32) -> Unlink {
        Unlink::Answered(Progress::of(pid), Instant::now())
    }

    /// What is known of it now that `asker` makes a request. It may read `/proc`.
    pub async fn reviewed(self, asker: u32) -> Unlink {
        match self {
            Unlink::Answered(thread, at) => {
                thread.unless_run(asker).await.map_or(Unlink::Counted, |thread| Unlink::Answered(thread, at))
            }
            known => known,
        }
    }
}

/// For counts that the kernel keeps and does not show.
pub fn with_spare_link(counts: Counts) -> Counts {
    Counts { links: counts.links.max(2), ..counts }
}

#[cfg(test)]
mod tests {
    use std::{process::Command, thread::sleep, time::Duration};

    use super::*;

    #[tokio::test]
    async fn time_alone_does_not_count_an_unlink() {
        // The kernel gives no number for a thread of another namespace.
        let unseen = Unlink::answered_to(0).reviewed(0).await;
        sleep(Duration::from_millis(1100));
        assert!(unseen.reviewed(0).await != Unlink::Counted);
    }

    #[tokio::test]
    async fn a_thread_that_asks_again_sleeps_or_computes_has_counted_its_unlink() {
        assert!(Unlink::answered_to(7).reviewed(7).await == Unlink::Counted);
        for script in ["exec sleep 60", "while ((SECONDS < 60)); do :; done"] {
            let mut child = Command::new("bash").args(["-c", script]).spawn().unwrap();
            let mut unlink = Unlink::answered_to(child.id());
            while unlink != Unlink::Counted {
                sleep(Duration::from_millis(5));
                unlink = unlink.reviewed(1).await;
            }
            assert!(child.try_wait().unwrap().is_none(), "it was known only once it had ended");
            child.kill().and_then(|()| child.wait()).unwrap();
        }
    }

    #[test]
    fn a_lookup_is_not_taken_for_that_of_another_thread() {
        let (lookups, place) = (LastLookups::new(), (INodeNo(1), &b"name"[..]));
        lookups.set(5, place, Some(INodeNo(8)));
        assert_eq!(lookups.get(5, place), Some(Some(INodeNo(8))));
        lookups.set(5 + SLOTS as u32, place, None);
        assert_eq!(lookups.get(5, place), None);
    }
}
