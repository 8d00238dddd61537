//! The queues of those who wait for file locks.
//!
//! When a lock is given up, the longest waiters that could now have theirs are *called*, and ask for them. Other clients'
//! requests for the same bytes wait a moment for that. None is refused, so no answer changes.
//!
//! The queues are only in memory. A waiter renews its place several times a second, and says for how long it has waited.
//! So a successor has the same order, a dead waiter drops out, and one that finds no room here still gets its lock in the end.
//! A queue whose first member has already waited is being made anew, after a takeover or a move. It serves nobody until the
//! others have had time to come back.

use std::{collections::BTreeMap, time::Duration};

use rankfs_namespace::rows::SessionNo;
use rankfs_proto::{
    Ino, Instant,
    lock::{FileLock, POLLED_WITHIN},
};

const MAX_FILES: usize = 16 << 10;
const MAX_PER_FILE: usize = 1024;
const MAX_PER_SESSION: usize = 256;
/// A waiter that has been silent for this long has gone.
const GONE_AFTER: Duration = POLLED_WITHIN.saturating_mul(2);

#[derive(Default)]
pub struct LockWaiters {
    /// The longest wait comes first.
    queues: BTreeMap<Ino, Vec<Place>>,
    /// At least how many places each session has.
    counts: BTreeMap<SessionNo, usize>,
    /// The queues that are being made anew, each with the time at which it is whole.
    rebuilt: BTreeMap<Ino, Instant>,
}

#[derive(Clone, Copy, PartialEq)]
pub struct Waiter {
    pub session: SessionNo,
    pub lock: FileLock,
}

struct Place {
    waiter: Waiter,
    waited: Duration,
    joined_at: Instant,
    gone_at: Instant,
    is_called: bool,
}

impl Waiter {
    fn excludes(&self, other: &Waiter) -> bool {
        (self.session, self.lock.owner) != (other.session, other.lock.owner)
            && self.lock.excludes(&other.lock)
    }
}

impl LockWaiters {
    pub fn join(&mut self, file: Ino, waiter: Waiter, waited: Duration, now: Instant) {
        if self.queues.len() >= MAX_FILES && !self.queues.contains_key(&file) {
            return;
        }
        if waited > POLLED_WITHIN && !self.queues.contains_key(&file) {
            self.rebuilt.entry(file).or_insert(now + POLLED_WITHIN);
        }
        let (queue, count) =
            (self.queues.entry(file).or_default(), self.counts.entry(waiter.session).or_default());
        queue.retain(|place| now < place.gone_at);
        if let Some(place) = queue.iter_mut().find(|place| place.waiter == waiter) {
            // One that is called and never asks must not hold up the others for good.
            place.gone_at = if place.is_called { place.gone_at } else { now + GONE_AFTER };
        } else if queue.len() < MAX_PER_FILE && *count < MAX_PER_SESSION {
            *count += 1;
            let at =
                queue.partition_point(|place| place.waited.saturating_add(now - place.joined_at) >= waited);
            queue.insert(
                at,
                Place { waiter, waited, joined_at: now, gone_at: now + GONE_AFTER, is_called: false },
            );
        }
    }

    pub fn has(&self, file: Ino, waiter: Waiter) -> bool {
        self.queues.get(&file).is_some_and(|queue| queue.iter().any(|place| place.waiter == waiter))
    }

    pub fn may_lack_waiters(&self, file: Ino, now: Instant) -> bool {
        self.rebuilt.get(&file).is_some_and(|&whole_at| now < whole_at)
    }

    /// For one that has got its lock, or has given up. Says whether it had been called.
    pub fn leave(&mut self, file: Ino, waiter: Waiter) -> bool {
        let Some(queue) = self.queues.get_mut(&file) else { return false };
        let Some(at) = queue.iter().position(|place| place.waiter == waiter) else { return false };
        self.counts.entry(waiter.session).and_modify(|count| *count -= 1);
        queue.remove(at).is_called
    }

    /// Those that have been called, and have yet to come.
    fn called(&self, file: Ino, now: Instant) -> impl Iterator<Item = Waiter> {
        self.places(file, now).filter(|place| place.is_called).map(|place| place.waiter)
    }

    /// Those of them that this one's lock would be in the way of.
    pub fn called_before(&self, file: Ino, asker: Waiter, now: Instant) -> impl Iterator<Item = Waiter> {
        self.called(file, now).filter(move |called| called.excludes(&asker))
    }

    /// The first that wants any of the `freed` bytes and has no call in its way, apart from the ones that have been `tried`.
    pub fn next_to_call(
        &self,
        file: Ino,
        freed: &FileLock,
        tried: &[Waiter],
        now: Instant,
    ) -> Option<Waiter> {
        let called: Vec<_> = self.called(file, now).collect();
        let mut uncalled = self.places(file, now).filter(|place| !place.is_called).map(|place| place.waiter);
        uncalled.find(|waiter| {
            waiter.lock.overlaps(freed)
                && !called.iter().any(|it| it.excludes(waiter))
                && !tried.contains(waiter)
        })
    }

    pub fn note_called(&mut self, file: Ino, waiter: Waiter, now: Instant) {
        for place in self.queues.get_mut(&file).into_iter().flatten().filter(|place| place.waiter == waiter) {
            (place.is_called, place.gone_at) = (true, now + POLLED_WITHIN);
        }
    }

    /// A lock has been granted. Its owner leaves, and anyone whom it has overtaken waits for another call.
    pub fn note_granted(&mut self, file: Ino, holder: Waiter) {
        self.leave(file, holder);
        for place in self.queues.get_mut(&file).into_iter().flatten() {
            place.is_called &= !place.waiter.excludes(&holder);
        }
    }

    fn places(&self, file: Ino, now: Instant) -> impl Iterator<Item = &Place> {
        self.queues.get(&file).into_iter().flatten().filter(move |place| now < place.gone_at)
    }

    /// The rank has come to this `late`. Nobody could renew a place in that time, so it does not count.
    pub fn sweep(&mut self, now: Instant, late: Duration) {
        self.queues.values_mut().flatten().for_each(|place| place.gone_at = place.gone_at + late);
        // Kept a little longer, or a waiter that finds no room would begin that wait again and again.
        self.rebuilt.retain(|_, whole_at| now < *whole_at + GONE_AFTER);
        self.counts.clear();
        self.queues.retain(|_, queue| {
            queue.retain(|place| now < place.gone_at);
            queue.iter().for_each(|place| *self.counts.entry(place.waiter.session).or_default() += 1);
            !queue.is_empty()
        });
    }
}

#[test]
fn a_place_outlasts_the_ranks_own_pause_but_not_its_waiters_silence() {
    use rankfs_proto::lock::{LockFamily, LockMode};
    let (family, mode) = (LockFamily::Flock, LockMode::Exclusive);
    let lock = FileLock { family, mode, owner: 1, pid: 1, first: 0, last: u64::MAX };
    let (mut waiters, pause) = (LockWaiters::default(), 3 * GONE_AFTER);
    waiters.join(Ino(2), Waiter { session: 1, lock }, Duration::ZERO, Instant(0));
    let woke = Instant(0) + pause;
    waiters.sweep(woke, pause);
    let is_next = |now| waiters.next_to_call(Ino(2), &lock, &[], now).is_some();
    assert!(is_next(woke) && !is_next(woke + GONE_AFTER));
}
