//! The resources that open transactions hold. A change on one rank takes no lock: it is over at once.

use std::time::Duration;

use rankfs_namespace::{Holders, Mode};
use rankfs_proto::{Instant, Resource, Timestamp, TxnId, hash::HashMap, time::Latency};
use smallvec::SmallVec;

/// When the operation was first tried. Clocks that disagree cost fairness, nothing more.
pub type Age = (Timestamp, TxnId);

/// A stream of compatible transactions could keep a resource locked for ever, so a waiter shuts newcomers
/// out for as long as holders keep leaving, and a moment more. Then the gate stays open for three such
/// moments, because a holder may be in doubt for long.
const GATE_CLOSED: Duration = Duration::from_millis(50);
const GATE_PERIODS: u32 = 4;
/// Holders on busy ranks may need longer than that, so it doubles each time that it was not enough. Behind a slow
/// store they leave in batches that are further apart still, and it then stays closed for [as long as they need](Lock::time_to_leave).
const MOST_GATE_CLOSED: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct Locks {
    held: HashMap<Resource, Lock>,
    /// Kept, until this time at most, for a waiter whose turn had come when it needed a block.
    reserved: HashMap<Resource, Instant>,
}

#[derive(Default)]
struct Lock {
    /// Each with the time at which it took the lock.
    holders: SmallVec<[(Age, Mode, Instant); 1]>,
    /// How long the last that left had held it.
    held_for: Latency,
    /// How many of them have each mode.
    counts: [u32; Mode::ALL.len()],
    /// When the gate's last moment began, and how long that is.
    gate: Option<(Instant, Duration)>,
}

impl Lock {
    /// By then one of the holders will have left, unless they are all in doubt.
    fn time_to_leave(&self) -> Duration {
        2 * self.held_for.usual()
    }

    fn has(&self, mode: Mode) -> bool {
        self.counts[mode as usize] > 0
    }
}

impl Locks {
    pub fn is_held(&self, resource: Resource) -> bool {
        self.held.contains_key(&resource)
    }

    pub fn holders(&self, resource: Resource) -> Holders {
        if self.held.is_empty() {
            return Holders::default();
        }
        self.held.get(&resource).map_or(Holders::default(), |lock| Holders(lock.counts))
    }

    pub fn holder(&self, resource: Resource) -> Option<TxnId> {
        self.held.get(&resource)?.holders.iter().map(|&(age, ..)| age).min().map(|(_, txn)| txn)
    }

    pub fn has_older_holder(&self, resource: Resource, than: Age) -> bool {
        self.held.get(&resource).is_some_and(|lock| lock.holders.iter().any(|&(age, ..)| age < than))
    }

    /// The first of these resources on which a waiter has closed the gate.
    pub fn gated(&self, mut resources: impl Iterator<Item = Resource>, now: Instant) -> Option<Resource> {
        resources.find(|resource| {
            self.reserved.get(resource).is_some_and(|&until| now < until)
                || self
                    .held
                    .get(resource)
                    .and_then(|lock| lock.gate)
                    .is_some_and(|(at, closed)| now < at + closed)
        })
    }

    /// When the resource's gate opens, unless a holder leaves before that.
    pub fn gate_opens_at(&self, resource: Resource) -> Option<Instant> {
        self.held.get(&resource)?.gate.map(|(at, closed)| at + closed)
    }

    pub fn time_to_leave(&self, resource: Resource) -> Duration {
        self.held.get(&resource).map_or(Duration::ZERO, Lock::time_to_leave)
    }

    /// Returns when the waiter should try again: when the gate opens, or may be closed anew.
    pub fn close_gate(&mut self, resource: Resource, now: Instant) -> Option<Instant> {
        let lock = self.held.get_mut(&resource)?;
        if let Some((at, closed)) = lock.gate.filter(|&(at, closed)| now < at + GATE_PERIODS * closed) {
            return Some(if now < at + closed { at + closed } else { at + GATE_PERIODS * closed });
        }
        let closed = lock
            .gate
            .map_or(GATE_CLOSED, |(_, closed)| MOST_GATE_CLOSED.min(2 * closed).max(lock.time_to_leave()));
        lock.gate = Some((now, closed));
        Some(now + closed)
    }

    /// Keeps newcomers from a resource that is free, or whose gate is closed. Returns until when, if it does.
    pub fn reserve(&mut self, resource: Resource, now: Instant) -> Option<Instant> {
        let open = self.gated([resource].into_iter(), now).is_none();
        let until = now + MOST_GATE_CLOSED;
        if self.reserved.contains_key(&resource) || (open && self.is_held(resource)) {
            return None;
        }
        self.reserved.insert(resource, until);
        Some(until)
    }

    pub fn end_reservation(&mut self, resource: Resource) {
        self.reserved.remove(&resource);
    }

    pub fn sweep(&mut self, now: Instant) {
        self.reserved.retain(|_, until| now < *until);
    }

    pub fn take(&mut self, age: Age, claims: &[(Resource, Mode)], now: Instant) {
        for &(resource, mode) in claims {
            let lock = self.held.entry(resource).or_default();
            lock.holders.push((age, mode, now));
            lock.counts[mode as usize] += 1;
        }
    }

    /// Calls `freed` with each resource on which a waiter might now get through.
    pub fn release(
        &mut self,
        txn: TxnId,
        claims: &[(Resource, Mode)],
        now: Instant,
        mut freed: impl FnMut(Resource),
    ) {
        for &(resource, mode) in claims {
            let Some(lock) = self.held.get_mut(&resource) else { continue };
            let Some(at) =
                lock.holders.iter().position(|&((_, holder), held, _)| (holder, held) == (txn, mode))
            else {
                continue;
            };
            let (.., taken_at) = lock.holders.swap_remove(at);
            lock.held_for.record(now - taken_at);
            lock.counts[mode as usize] -= 1;
            lock.gate = lock.gate.map(|(at, closed)| (if now < at + closed { now } else { at }, closed));
            if !lock.has(mode) {
                freed(resource);
            }
            if lock.holders.is_empty() {
                self.held.remove(&resource);
            }
        }
    }
}
