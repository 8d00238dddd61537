//! Keeps the kernel from counting one unlink twice.
//!
//! When the thread that unlinked next runs, the kernel takes one from its own link count, and at zero it refuses
//! to link to the file. If a `stat` has just told it the new count, a file that had two names ends with none.
//! So until that thread is known to have run, such a `stat` waits. If that cannot be known, the kernel is made to
//! pass each such `stat` on without keeping it.

use std::{hash::BuildHasher, sync::Arc};

use fuser::INodeNo;
use parking_lot::Mutex;
use rankfs_proto::Counts;
use rustc_hash::FxBuildHasher;
use tokio::sync::OwnedMutexGuard;

use crate::process::Woken;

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

/// One unlink of a file. It is locked until it is answered, and then has the thread that is yet to count it.
#[derive(Clone)]
pub struct Unlink(Arc<tokio::sync::Mutex<Option<Woken>>>);

/// If it is dropped, the unlink has failed or its caller was killed, and the kernel counts nothing.
pub struct Unanswered(OwnedMutexGuard<Option<Woken>>);

impl Unlink {
    pub fn begin() -> (Unlink, Unanswered) {
        let unlink = Unlink(Arc::default());
        let unanswered = Unanswered(unlink.0.clone().try_lock_owned().expect("nobody else has it yet"));
        (unlink, unanswered)
    }

    /// Waits until the kernel has counted it. False if there is no telling.
    pub async fn counted(self, asker: u32) -> bool {
        let mut uncounted = self.0.lock().await;
        if let Some(thread) = &*uncounted
            && thread.has_run(asker).await
        {
            *uncounted = None;
        }
        uncounted.is_none()
    }
}

impl Unanswered {
    /// Only once the reply is sent: before that, the thread's sleep would be taken for a later one.
    pub fn answered_to(mut self, pid: u32) {
        *self.0 = Some(Woken { pid });
    }
}

/// For counts that the kernel keeps and does not show.
pub fn with_spare_link(counts: Counts) -> Counts {
    Counts { links: counts.links.max(2), ..counts }
}

#[cfg(test)]
mod tests {
    use std::{process::Command, thread::sleep, time::Duration};

    use futures::FutureExt;

    use super::*;

    fn answered_to(pid: u32) -> Unlink {
        let (unlink, unanswered) = Unlink::begin();
        unanswered.answered_to(pid);
        unlink
    }

    #[test]
    fn a_stat_waits_for_the_answer_but_not_for_an_unlink_that_gets_none() {
        let (unlink, unanswered) = Unlink::begin();
        assert!(unlink.clone().counted(1).now_or_never().is_none());
        drop(unanswered);
        assert!(unlink.counted(1).now_or_never() == Some(true));
    }

    #[tokio::test]
    async fn time_alone_does_not_count_an_unlink() {
        // The kernel gives no number for a thread of another namespace.
        let unseen = answered_to(0);
        assert!(!unseen.clone().counted(0).await);
        sleep(Duration::from_millis(1100));
        assert!(!unseen.counted(0).await);
    }

    #[tokio::test]
    async fn a_thread_that_asks_again_sleeps_or_computes_has_counted_its_unlink() {
        assert_eq!(answered_to(7).counted(7).now_or_never(), Some(true));
        for script in ["exec sleep 60", "while ((SECONDS < 60)); do :; done"] {
            let mut child = Command::new("bash").args(["-c", script]).spawn().unwrap();
            assert!(answered_to(child.id()).counted(1).await);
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
