//! Keeps a file lock for a client that has waited long for it.
//!
//! Waiters poll, so a holder that locks again at once would never let them in. When a lock that one of them has
//! long been asking after is free, others' requests for it wait a moment. None is refused, so no answer changes.

use std::{collections::BTreeMap, time::Duration};

use rankfs_proto::{
    Ino, Instant,
    lock::{FileLock, LockMode, POLLED_WITHIN, STARVED_AFTER},
};

const MAX_FILES: usize = 4096;
/// A waiter that has been silent for this long has given up.
const GONE_AFTER: Duration = POLLED_WITHIN.saturating_mul(2);
const LOOK_EVERY: Duration = Duration::from_millis(5);

/// One for each file. When that is done, the next to ask takes its place.
#[derive(Default)]
pub struct LockWaiters(BTreeMap<Ino, Waiter>);

struct Waiter {
    client: u64,
    lock: FileLock,
    since: Instant,
    asked_at: Instant,
    /// Once others have begun to wait for it, when they stop.
    kept_until: Instant,
}

impl Waiter {
    fn is_waiting(&self, now: Instant) -> bool {
        now < self.kept_until.min(self.asked_at + GONE_AFTER)
    }
}

impl LockWaiters {
    /// The client was told that something is in the way of this lock.
    pub fn note_turned_away(&mut self, file: Ino, client: u64, lock: FileLock, now: Instant) {
        let is_full = self.0.len() >= MAX_FILES;
        match self.0.get_mut(&file).filter(|waiter| waiter.is_waiting(now)) {
            Some(waiter) if (waiter.client, waiter.lock) == (client, lock) => waiter.asked_at = now,
            Some(_) => {}
            None if is_full => {}
            None => {
                _ = self.0.insert(
                    file,
                    Waiter { client, lock, since: now, asked_at: now, kept_until: Instant::NEVER },
                )
            }
        }
    }

    /// Another client's long wait that this grant would prolong. The grant ends its own client's.
    pub fn rival(
        &mut self,
        file: Ino,
        client: u64,
        lock: &FileLock,
        now: Instant,
    ) -> Option<(u64, FileLock)> {
        let waiter = self.0.get(&file)?;
        if (waiter.client, waiter.lock) == (client, *lock) {
            self.0.remove(&file);
            return None;
        }
        let modes = [waiter.lock.mode, lock.mode];
        let clashes = modes.contains(&LockMode::Exclusive) && !modes.contains(&LockMode::Unlock);
        let is_starved = waiter.is_waiting(now) && waiter.since + STARVED_AFTER <= now;
        (is_starved && waiter.client != client && clashes && waiter.lock.overlaps(lock))
            .then_some((waiter.client, waiter.lock))
    }

    /// The rival's lock is free. Returns when the other request should look again.
    pub fn keep(&mut self, file: Ino, now: Instant) -> Instant {
        self.0
            .entry(file)
            .and_modify(|waiter| waiter.kept_until = waiter.kept_until.min(now + POLLED_WITHIN));
        now + LOOK_EVERY
    }

    pub fn sweep(&mut self, now: Instant) {
        self.0.retain(|_, waiter| waiter.is_waiting(now));
    }
}
