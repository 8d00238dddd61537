//! Things to do, in order of time and then of arrival.

use std::{cmp::Reverse, collections::BinaryHeap};

use rankfs_proto::Instant;

pub struct Agenda<T> {
    /// Time, serial number and slot.
    order: BinaryHeap<Reverse<(Instant, u32, u32)>>,
    slots: Vec<Option<T>>,
    free: Vec<u32>,
    added: u32,
}

impl<T> Default for Agenda<T> {
    fn default() -> Self {
        Agenda { order: BinaryHeap::new(), slots: Vec::new(), free: Vec::new(), added: 0 }
    }
}

impl<T> Agenda<T> {
    pub fn add(&mut self, time: Instant, item: T) {
        let slot = self.free.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() as u32 - 1
        });
        self.slots[slot as usize] = Some(item);
        self.added += 1;
        self.order.push(Reverse((time, self.added, slot)));
    }

    pub fn next_time(&self) -> Instant {
        self.order.peek().map_or(Instant::NEVER, |next| next.0.0)
    }

    /// The next item, if it is due by `limit`.
    pub fn take(&mut self, limit: Instant) -> Option<(Instant, T)> {
        if self.next_time() > limit {
            return None;
        }
        let Reverse((time, _, slot)) = self.order.pop()?;
        self.free.push(slot);
        Some((time, self.slots[slot as usize].take()?))
    }
}
