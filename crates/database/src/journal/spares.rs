//! Segments that are made ahead of need, so that rolling over costs no round trip.
//!
//! A name decides which disks an object lies on. So when a creation is slow, another is begun under the next
//! name, and the journal goes round a disk that has gone silent.

use std::{collections::BTreeSet, time::Duration};

use rankfs_proto::{Instant, mark};

use crate::objects::Id;

/// How long to wait for the first creation. It doubles with each that is unanswered, so that a store which is
/// slow everywhere is not flooded.
const PATIENCE: Duration = Duration::from_millis(100);
const MAX_CREATING: usize = 16;
const MAX_DOUBLINGS: usize = 4;

pub struct Spares {
    last_named: Id,
    /// The chain's names only rise, so a spare from before this one is of no use.
    last_taken: Id,
    creating: BTreeSet<Id>,
    ready: BTreeSet<Id>,
    ask_at: Instant,
}

impl Spares {
    /// Their names come after `last_named`.
    pub fn new(last_named: Id) -> Spares {
        let (creating, ready) = Default::default();
        Spares { last_named, last_taken: last_named, creating, ready, ask_at: Instant(0) }
    }

    /// The name of a segment that is to be created now, if any is.
    pub fn next_to_create(&mut self, now: Instant) -> Option<Id> {
        if now < self.wake() {
            return None;
        }
        self.ask_at = now + PATIENCE * (1 << self.creating.len().min(MAX_DOUBLINGS));
        self.last_named = self.last_named.next();
        self.creating.insert(self.last_named);
        Some(self.last_named)
    }

    /// Whether the segment will be used. If not, it is garbage.
    pub fn finished(&mut self, id: Id, was_created: bool) -> bool {
        self.creating.remove(&id);
        if was_created && self.creating.first().is_some_and(|earlier| *earlier < id) {
            mark!("database: a spare segment overtook an earlier one");
        }
        was_created && id > self.last_taken && self.ready.insert(id)
    }

    pub fn any_ready(&self) -> bool {
        !self.ready.is_empty()
    }

    pub fn take(&mut self) -> Option<Id> {
        self.last_taken = self.ready.pop_first()?;
        self.ask_at = Instant(0);
        Some(self.last_taken)
    }

    /// Gives up all that have been made or begun, and returns those that were ready.
    pub fn discard(&mut self) -> BTreeSet<Id> {
        (self.last_taken, self.ask_at) = (self.last_named, Instant(0));
        std::mem::take(&mut self.ready)
    }

    /// When to begin another creation, unless one comes back first.
    pub fn wake(&self) -> Instant {
        if self.any_ready() || self.creating.len() >= MAX_CREATING { Instant::NEVER } else { self.ask_at }
    }

    /// Whether this or a later epoch may yet roll over to the segment.
    pub fn may_use(&self, segment: Id) -> bool {
        segment > self.last_named || self.creating.contains(&segment) || self.ready.contains(&segment)
    }
}
