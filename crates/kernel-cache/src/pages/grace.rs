//! A grace period for readers that may still hold a page which has been swept.
//!
//! `filemap_read` takes its pages and then looks at the size, under no lock. A local disk puts new bytes into that very page before
//! it raises the size. A mount can only drop the page, so a reader that is preempted between its two steps would copy the zeros that
//! followed the old end. That is likely, too: by unlocking the page, the reader itself wakes the thread that drops it.
//!
//! Only a `read` that reaches beyond the kernel's size can meet those zeros, and each of those first asks for the size. So the mount
//! knows their threads. Nothing sleeps between the two steps, so a thread that has slept or run since the sweep is past them.

use std::time::{Duration, Instant};

use rankfs_client::saving::ages;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::{Guard, PATIENCE_UNDER_A_LOCK, Pages};
use crate::callers::{self, Activity, Unknown};

/// Thousands of times what the two steps take, since a thread is also charged for interrupts.
const ENOUGH_RUNNING: Duration = Duration::from_micros(500);
const LOOK_EVERY: Duration = Duration::from_millis(1);
/// By then an answer has surely woken its thread.
const WOKEN_AFTER: Duration = Duration::from_millis(100);
/// Beyond this many, those that have ended are looked for.
const MANY_READERS: usize = 256;

#[derive(Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct Grace {
    /// The threads that have read up to the end, and have not closed the file since.
    readers: FxHashMap<u32, Reader>,
    /// The lowest offset of any padding that one of them may hold, whether or not it has been swept.
    pub padding: Option<u64>,
}

#[derive(Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Reader {
    #[serde(skip)]
    open_requests: u32,
    /// When it was last answered, unless it has been seen to have left that call.
    #[serde(with = "ages")]
    answered_at: Option<Instant>,
}

impl Grace {
    /// For a file that nobody is reading.
    pub fn new(padding: Option<u64>) -> Grace {
        Grace { readers: FxHashMap::default(), padding }
    }

    pub fn has_readers(&self) -> bool {
        !self.readers.is_empty()
    }

    pub fn has_reader(&self, thread: u32) -> bool {
        self.readers.contains_key(&thread)
    }

    pub fn is_owed_before(&self, size: u64) -> bool {
        self.has_readers() && self.padding.is_some_and(|at| at < size)
    }

    pub fn forget(&mut self, thread: u32) {
        self.readers.remove(&thread);
    }
}

impl Pages {
    /// For a request of a thread whose `read` may reach beyond the kernel's size. Keep the result until its answer.
    pub fn note_reader_at_the_end(&self, thread: u32) -> Guard {
        let crowd: Vec<_> = self.with(|state| {
            let (count, readers) = (state.grace.readers.len(), &mut state.grace.readers);
            readers.entry(thread).or_default().open_requests += 1;
            let is_crowded = readers.len() > count && count >= MANY_READERS && count.is_power_of_two();
            readers.keys().copied().take_while(|_| is_crowded).collect()
        });
        for ended in crowd.into_iter().filter(|&thread| !callers::exists(thread)) {
            self.with(|state| state.grace.forget(ended));
        }
        self.guard(move |pages| {
            pages.with(|state| {
                state.grace.readers.entry(thread).and_modify(|it| {
                    (it.open_requests, it.answered_at) =
                        (it.open_requests.saturating_sub(1), Some(Instant::now()));
                });
            });
        })
    }

    pub fn note_close(&self, thread: u32) {
        self.with(|state| state.grace.forget(thread));
    }

    /// Returns once no reader can still go by a page that was swept before the call. The caller holds fills back.
    pub(super) async fn outwait_readers(&self) {
        let (readers, unswept, served): (Vec<_>, _, _) = self.with(|state| {
            let readers = state.grace.readers.iter().filter(|(_, it)| it.open_requests == 0);
            let readers = readers.filter_map(|(&thread, it)| Some((thread, it.answered_at?)));
            (readers.collect(), state.padding, state.fills.served)
        });
        let mut runnable = Vec::new();
        for (thread, answered_at) in readers {
            let has_woken = answered_at.elapsed() > WOKEN_AFTER;
            match Activity::of(thread) {
                Ok(Activity::Runnable { sleeps, ran }) => runnable.push((thread, Some((sleeps, ran)))),
                Err(Unknown::Failed) => runnable.push((thread, None)),
                // Within a `read`, only a request is awaited like this, and we would then hear of that.
                Ok(Activity::Idle) if has_woken => self.with(|state| {
                    let reader = state.grace.readers.get_mut(&thread);
                    _ = reader.map(|it| it.answered_at.take_if(|at| *at == answered_at));
                }),
                Ok(Activity::Idle | Activity::Blocked) | Err(Unknown::Hidden) => {}
            }
        }
        let began = Instant::now();
        while !runnable.is_empty() {
            sleep(LOOK_EVERY).await;
            runnable.retain_mut(|(thread, first)| match Activity::of(*thread) {
                Ok(Activity::Runnable { sleeps, ran }) => {
                    let &mut (slept, had_run) = first.get_or_insert((sleeps, ran));
                    // A kernel that counts no time could never show that a busy thread has moved.
                    let can_show_it = !ran.is_zero() || began.elapsed() < PATIENCE_UNDER_A_LOCK;
                    sleeps == slept && ran < had_run + ENOUGH_RUNNING && can_show_it
                }
                other => matches!(other, Err(Unknown::Failed)),
            });
        }
        self.with(|state| {
            if state.fills.served == served {
                state.grace.padding = unswept.into_iter().chain(state.padding).min();
            }
        });
    }
}
