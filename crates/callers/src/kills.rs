//! Noticing that a waiting caller has been killed.
//!
//! The kernel cannot abandon a request that the mount has read, and its interrupts say neither whether the signal was
//! fatal nor anything about a process that is closing its files as it dies. So the mount looks in `/proc`. It keeps
//! time for each thread and not for each call: a dying job makes one call for every file that it had open.

use std::{iter::zip, path::Path, time::Duration};

use futures::future::join_all;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep, sleep_until},
};

use crate::{Known, LOOK_AGAIN_AFTER, Unknown, read, read_aside};
pub use crate::{
    family::{awaits_a_child, may_await_a_child, runs_nothing_but, session_of},
    states::{Fate, may_be_younger_than},
};

const LOOK_EVERY: Duration = Duration::from_millis(200);
const LOOKS_AT_ONCE: usize = 8;
/// A thread that has not been looked at for this long has had no call waiting.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(1);

pub struct Kills {
    watched: Mutex<Watched>,
    turns: Semaphore,
}

struct Watched {
    threads: FxHashMap<u32, Look>,
    swept_at: Instant,
    latest_death: Option<Instant>,
}

#[derive(Clone, Copy)]
struct Look {
    due_at: Instant,
    was_dying: bool,
}

impl Default for Kills {
    fn default() -> Kills {
        let watched = Watched { threads: FxHashMap::default(), swept_at: Instant::now(), latest_death: None };
        Kills { watched: Mutex::new(watched), turns: Semaphore::new(LOOKS_AT_ONCE) }
    }
}

impl Kills {
    /// A look that fails is made again, so it is unknown only for a thread that the mount may not see.
    pub async fn fate(&self, pid: u32) -> Known<Fate> {
        loop {
            match self.look(pid, false).await {
                Err(Unknown::Failed) => sleep(LOOK_AGAIN_AFTER).await,
                fate => return fate,
            }
        }
    }

    /// Returns only once the thread is seen to have such a fate, and gives that.
    pub async fn until(&self, pid: u32, is_awaited: impl Fn(Fate) -> bool) -> Fate {
        loop {
            let look = self.watched.lock().next_look(pid, Instant::now());
            // Even a sleep that is over may take a millisecond.
            if look.due_at > Instant::now() {
                sleep_until(look.due_at).await;
            }
            let fate = self.look(pid, look.was_dying).await.ok().filter(|&fate| is_awaited(fate));
            self.watched.lock().note_look(pid, Instant::now(), fate.is_some());
            if let Some(fate) = fate {
                return fate;
            }
        }
    }

    /// `was_dying` says that it was a moment ago, so that we need only make sure that its number has not been reused.
    /// Thousands of threads may be waiting, so the others take turns, on threads that serve no requests.
    async fn look(&self, pid: u32, was_dying: bool) -> Known<Fate> {
        let status = if was_dying {
            read(pid, "status")
        } else {
            let _turn = self.turns.acquire().await;
            read_aside(pid, "status").await
        }?;
        Fate::of(pid, &status).await
    }
}

/// Returns only if the thread that waits for this mount's end is dying. The kernel does not say which that is,
/// so it must be true of all that have been waiting for any mount's end since the first look, or of those that name this path.
pub async fn until_unmounters_are_dying(path: &Path) {
    const FUNCTION: &str = "fuse_conn_destroy";
    sleep(LOOK_EVERY).await;
    let mut waiting = crate::waiting_in(FUNCTION, None).await;
    let names_it = join_all(waiting.iter().map(|&pid| crate::unmounts(pid, path))).await;
    if names_it.contains(&true) {
        waiting = zip(waiting, names_it).filter_map(|(pid, names_it)| names_it.then_some(pid)).collect();
    }
    while !waiting.is_empty() {
        let are_dying = join_all(waiting.iter().map(|&pid| crate::is_dying(pid))).await;
        if are_dying.iter().all(|&is_dying| is_dying == Ok(true)) {
            return;
        }
        sleep(LOOK_EVERY).await;
        waiting = crate::waiting_in(FUNCTION, Some(waiting)).await;
    }
    std::future::pending().await
}

impl Watched {
    fn next_look(&mut self, pid: u32, now: Instant) -> Look {
        if now - self.swept_at > FORGOTTEN_AFTER {
            self.threads.retain(|_, look| now < look.due_at + FORGOTTEN_AFTER);
            self.swept_at = now;
        }
        // The kernel may let a killed job's processes close the log that they share only one at a time.
        let others_are_dying = self.latest_death.is_some_and(|at| now - at < LOOK_EVERY);
        let due_at = if others_are_dying { now } else { now + LOOK_EVERY };
        *self.threads.entry(pid).or_insert(Look { due_at, was_dying: false })
    }

    fn note_look(&mut self, pid: u32, now: Instant, is_dying: bool) {
        let due_at = if is_dying { *self.latest_death.insert(now) } else { now + LOOK_EVERY };
        self.threads.insert(pid, Look { due_at, was_dying: is_dying });
    }
}

#[test]
fn a_job_waits_for_one_look_however_many_calls_and_processes_it_has() {
    let (mut watched, start) = (Kills::default().watched.into_inner(), Instant::now());
    let due_at = start + LOOK_EVERY;
    assert_eq!(watched.next_look(7, start).due_at, due_at);
    assert_eq!(watched.next_look(7, start + LOOK_EVERY / 2).due_at, due_at);
    watched.note_look(7, due_at, true);
    assert_eq!([7, 8].map(|pid| watched.next_look(pid, due_at).due_at), [due_at; 2]);
    watched.note_look(8, due_at, false);
    assert_eq!(watched.next_look(8, due_at).due_at, due_at + LOOK_EVERY);
}
