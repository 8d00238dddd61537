//! Noticing that a waiting caller has been killed.
//!
//! The kernel cannot abandon a request that the mount has read, and its interrupts say neither whether the signal was
//! fatal nor anything about a process that is closing its files as it dies. So the mount looks in `/proc`. It keeps
//! time for each thread and not for each call: a dying job makes one call for every file that it had open.

use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::time::{Instant, sleep_until};

use crate::process;

const LOOK_EVERY: Duration = Duration::from_millis(200);
/// A thread that has not been looked at for this long has had no call waiting.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(1);

pub struct Kills(Mutex<Watched>);

struct Watched {
    threads: FxHashMap<u32, Look>,
    swept_at: Instant,
}

/// The latest look at a thread or, before the first, the start of its first wait.
#[derive(Clone, Copy)]
struct Look {
    at: Instant,
    is_dying: bool,
}

impl Kills {
    pub fn new() -> Kills {
        Kills(Mutex::new(Watched { threads: FxHashMap::default(), swept_at: Instant::now() }))
    }

    /// Returns only if the thread is being killed.
    pub async fn until_dying(&self, pid: u32) {
        loop {
            let last = self.last_look(pid);
            if !last.is_dying {
                sleep_until(last.at + LOOK_EVERY).await;
            }
            let is_dying = process::is_dying(pid, last.is_dying).await;
            self.0.lock().threads.insert(pid, Look { at: Instant::now(), is_dying });
            if is_dying {
                return;
            }
        }
    }

    fn last_look(&self, pid: u32) -> Look {
        let (mut watched, now) = (self.0.lock(), Instant::now());
        if now - watched.swept_at > FORGOTTEN_AFTER {
            watched.threads.retain(|_, look| now - look.at < FORGOTTEN_AFTER);
            watched.swept_at = now;
        }
        *watched.threads.entry(pid).or_insert(Look { at: now, is_dying: false })
    }
}
