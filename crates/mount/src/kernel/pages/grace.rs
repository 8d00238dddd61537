//! A grace period for readers that may still hold a page which has been swept.
//!
//! `filemap_read` takes its pages and then looks at the size, under no lock. A local disk puts new bytes into that very page before
//! it raises the size. A mount can only drop the page, so a reader that is preempted between its two steps would copy the zeros that
//! followed the old end. That is likely, too: by unlocking the page, the reader itself wakes the thread that drops it.
//!
//! Only a `read` that reaches beyond the kernel's size can meet those zeros, and each of those first asks for the size. So the mount
//! knows their threads. Nothing sleeps between the two steps, so a thread that has slept or run since the sweep is past them.

use std::time::Duration;

use rustc_hash::FxHashSet;
use tokio::time::{sleep, timeout};

use super::{PATIENCE_UNDER_A_LOCK, Pages};
use crate::process::{self, Activity, UNSEEN};

/// Thousands of times what the two steps take, since a thread is also charged for interrupts.
const ENOUGH_RUNNING: Duration = Duration::from_micros(500);
const LOOK_EVERY: Duration = Duration::from_millis(1);
/// Beyond this many, those that have ended are looked for.
const MANY_READERS: usize = 256;

#[derive(Default)]
pub(super) struct Grace {
    /// The threads that have read up to the end, and have not closed the file since.
    readers: FxHashSet<u32>,
    /// The lowest offset of any padding that one of them may hold, whether or not it has been swept.
    pub padding: Option<u64>,
}

impl Grace {
    /// For a file that nobody is reading.
    pub fn new(padding: Option<u64>) -> Grace {
        Grace { readers: FxHashSet::default(), padding }
    }

    pub fn has_readers(&self) -> bool {
        !self.readers.is_empty()
    }

    pub fn has_reader(&self, thread: u32) -> bool {
        self.readers.contains(&thread)
    }

    pub fn is_owed_before(&self, size: u64) -> bool {
        self.has_readers() && self.padding.is_some_and(|at| at < size)
    }

    pub fn forget(&mut self, thread: u32) {
        self.readers.remove(&thread);
    }
}

impl Pages {
    /// For a thread whose `read` may reach beyond the kernel's size.
    pub fn note_reader_at_the_end(&self, thread: u32) {
        let crowd = self.with(|state| {
            let readers = &mut state.grace.readers;
            let is_new = thread != UNSEEN && readers.insert(thread);
            let is_crowded = is_new && readers.len() >= MANY_READERS && readers.len().is_power_of_two();
            if is_crowded { readers.clone() } else { FxHashSet::default() }
        });
        for ended in crowd.into_iter().filter(|&thread| !process::exists(thread)) {
            self.with(|state| state.grace.forget(ended));
        }
    }

    pub fn note_close(&self, thread: u32) {
        self.with(|state| state.grace.forget(thread));
    }

    /// Returns once no reader can still go by a page that was swept before the call. The caller holds fills back.
    pub(super) async fn outwait_readers(&self) {
        let (readers, unswept, served) =
            self.with(|state| (state.grace.readers.clone(), state.padding, state.fills.served));
        let mut runnable: Vec<_> =
            readers.into_iter().filter_map(|thread| Some((thread, Activity::if_runnable(thread)?))).collect();
        let all_have_moved = async {
            while !runnable.is_empty() {
                sleep(LOOK_EVERY).await;
                runnable.retain(|(thread, then)| {
                    Activity::if_runnable(*thread)
                        .is_some_and(|now| now.sleeps == then.sleeps && now.ran < then.ran + ENOUGH_RUNNING)
                });
            }
        };
        _ = timeout(PATIENCE_UNDER_A_LOCK, all_have_moved).await;
        self.with(|state| {
            if state.fills.served == served {
                state.grace.padding = unswept.into_iter().chain(state.padding).min();
            }
        });
    }
}
