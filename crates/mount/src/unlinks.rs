//! Keeps the kernel's link count of a file above zero while the file has a name. At zero it refuses to link to it.
//!
//! The kernel takes one from its count at each unlink, just after it has looked the name up. So every answer but a
//! `stat`'s has a [spare link](with_spare_link). That leaves two ways for the count to be 1 when there are two names.
//!
//! - A `stat` shows the new count before the thread that unlinked has run again, and so it is taken twice. Such a
//!   `stat` waits. If that cannot be known, the kernel is made to pass it on without keeping it.
//! - The count was 1, and then another client linked the file. The look-up would mend that, but the kernel drops
//!   its answer if another thread is busy with the file. Then the unlink gets a [stand-in](crate::stand_ins).

use std::{
    hash::BuildHasher,
    sync::Arc,
    time::{Duration, Instant},
};

use fuser::INodeNo;
use parking_lot::Mutex;
use rankfs_proto::Counts;
use rustc_hash::FxBuildHasher;
use tokio::sync::OwnedMutexGuard;

use crate::process::Woken;

const SLOTS: usize = 4096;
/// The kernel takes an answer in when its thread next runs, which no request shows. This is long for that.
const TAKEN_IN_WITHIN: Duration = Duration::from_secs(1);

/// What each thread last looked up. An unlink names no inode, but comes right after the lookup of its victim.
pub struct LastLookups(Box<[Mutex<Slot>]>);

/// A hash of the thread and the name, and the file whose count an unlink of it would lower.
type Slot = (u64, Option<Victim>);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Victim {
    pub id: INodeNo,
    /// When its look-up came, if that is known.
    pub asked_at: Option<Instant>,
}

impl LastLookups {
    pub fn new() -> LastLookups {
        LastLookups((0..SLOTS).map(|_| Mutex::default()).collect())
    }

    pub fn set(&self, pid: u32, place: (INodeNo, &[u8]), found: Option<Victim>) {
        *self.0[pid as usize % SLOTS].lock() = (FxBuildHasher.hash_one((pid, place)), found);
    }

    /// None if another thread has taken the slot since.
    pub fn get(&self, pid: u32, place: (INodeNo, &[u8])) -> Option<Option<Victim>> {
        let (of, found) = *self.0[pid as usize % SLOTS].lock();
        (of == FxBuildHasher.hash_one((pid, place))).then_some(found)
    }
}

/// What is known of the link count that the kernel has for one file.
#[derive(Default)]
pub struct Links {
    /// The kernel holds the file's lock until it has counted one, so only the latest can matter.
    pub unlink: Option<Unlink>,
    /// Once the count may have been 1: the latest thread whose answer could spoil a look-up's, and when.
    latest: Option<(u32, Instant)>,
    latest_of_the_others: Option<Instant>,
}

impl Links {
    /// For a `stat` that shows one link, and for an unlink.
    pub fn note_lowering(&mut self, pid: u32) {
        if let Some((other, at)) = self.latest.replace((pid, Instant::now()))
            && other != pid
        {
            self.latest_of_the_others = Some(at);
        }
    }

    /// For what makes the kernel drop the answers that it is waiting for, and leaves the count as it is.
    pub fn note_write(&mut self, pid: u32) {
        if self.latest.is_some() {
            self.note_lowering(pid);
        }
    }

    /// Whether the count may be 1 in spite of this thread's look-up.
    pub fn may_be_one(&self, pid: u32, asked_at: Option<Instant>) -> bool {
        let by_another = match self.latest {
            Some((other, at)) if other != pid => Some(at),
            _ => self.latest_of_the_others,
        };
        by_another.is_some_and(|at| Some(at + TAKEN_IN_WITHIN) >= asked_at)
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
    fn only_another_threads_recent_answer_puts_a_lookup_in_doubt() {
        let (mut links, before) = (Links::default(), Some(Instant::now()));
        links.note_write(1);
        links.note_lowering(2);
        assert!(!links.may_be_one(2, before) && links.may_be_one(1, before));
        links.note_write(1);
        links.note_lowering(2);
        assert!(links.may_be_one(2, before) && links.may_be_one(2, None));
        assert!(!links.may_be_one(2, Some(Instant::now() + 2 * TAKEN_IN_WITHIN)));
    }

    #[test]
    fn a_lookup_is_not_taken_for_that_of_another_thread() {
        let (lookups, place) = (LastLookups::new(), (INodeNo(1), &b"name"[..]));
        let victim = Some(Victim { id: INodeNo(8), asked_at: None });
        lookups.set(5, place, victim);
        assert_eq!(lookups.get(5, place), Some(victim));
        lookups.set(5 + SLOTS as u32, place, None);
        assert_eq!(lookups.get(5, place), None);
    }
}
