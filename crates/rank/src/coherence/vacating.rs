//! A directory may leave the rank only when no client can have anything of it cached. Absent names cannot
//! be listed, so all who have read there must empty their caches.
//!
//! Nothing says who those are but each session's grants, so one look through them serves all the
//! directories that are waiting.

use std::time::Duration;

use rankfs_namespace::rows::SessionNo;
use rankfs_proto::{
    Ino, Instant,
    hash::{HashMap, HashSet},
    mark,
};

use super::Coherence;
use crate::{context::Context, tasks::Wait};

/// A vacant directory that has still not left by then may be cached again.
const STAYS_VACANT: Duration = Duration::from_secs(12);
/// Keeps the looks to a small part of the rank's time.
const REST_PER_GRANT: Duration = Duration::from_nanos(500);

/// No read grant is given in any of these directories.
#[derive(Default)]
pub struct Vacating {
    occupied: HashSet<Ino>,
    /// With the time at which each is given up.
    vacant: HashMap<Ino, Instant>,
    next_look: Instant,
}

impl Vacating {
    /// Whether the directory is vacant. If it is not known to be, the next look sees to it.
    pub fn require(&mut self, dir: Ino, now: Instant) -> bool {
        let until = self.vacant.get_mut(&dir).map(|until| *until = now + STAYS_VACANT);
        self.occupied.extend(until.is_none().then_some(dir));
        until.is_some()
    }

    pub fn includes(&self, dir: Ino) -> bool {
        self.occupied.contains(&dir) || self.vacant.contains_key(&dir)
    }

    pub fn is_empty(&self) -> bool {
        self.occupied.is_empty() && self.vacant.is_empty()
    }

    pub fn has_left(&mut self, dir: Ino) {
        self.vacant.remove(&dir);
    }

    pub fn sweep(&mut self, now: Instant) {
        self.vacant.retain(|_, until| now < *until);
    }
}

impl Coherence {
    /// Returns when it wants to look again, if it has had to put that off.
    pub fn vacate(&mut self, cx: &mut Context) -> Instant {
        let now = cx.now.instant;
        if self.vacating.occupied.is_empty() {
            return Instant::NEVER;
        } else if now < self.vacating.next_look {
            return self.vacating.next_look;
        }
        self.journal_owed_grants(cx);
        let (readers, still_read, compared) = self.readers_in(cx, &self.vacating.occupied);
        for &reader in &readers {
            mark!("rank: a migration waits for a cache to empty");
            self.empty_cache(cx, reader);
        }
        for dir in std::mem::replace(&mut self.vacating.occupied, still_read) {
            if !self.vacating.occupied.contains(&dir) {
                self.vacating.vacant.insert(dir, now + STAYS_VACANT);
                cx.tasks.wake(Wait::Vacated(dir));
            }
        }
        self.vacating.next_look = now + REST_PER_GRANT * compared;
        Instant::NEVER
    }

    /// The sessions with a read grant in any of `dirs`, where those are, and how many grants it took to tell.
    fn readers_in(&self, cx: &Context, dirs: &HashSet<Ino>) -> (Vec<SessionNo>, HashSet<Ino>, u32) {
        let (mut readers, mut read, mut compared) = (Vec::new(), HashSet::default(), 0);
        for (&no, record) in &cx.db.ledger().sessions {
            // Until it has emptied its cache, it may have anything under a grant that a predecessor lost.
            if record.roams && self.sessions.get(&no).is_some_and(|session| session.revokes.is_emptying()) {
                read.extend(dirs);
            }
            let mut shared = record.read_grants.intersection(dirs).peekable();
            readers.extend(shared.peek().map(|_| no));
            read.extend(shared);
            compared += record.read_grants.len().min(dirs.len()) as u32;
        }
        (readers, read, compared)
    }
}
