//! The tasks that run for rows of the table of exports, and the bound on their number.
//!
//! Each kind of work has places of its own, and so do the migrations to each rank. Tasks that wait for room, or for a
//! rank that is down, therefore hold up only their like.

use std::{collections::BTreeMap, time::Duration};

use rankfs_namespace::rows::{self, Export, Key};
use rankfs_proto::{Instant, RankId};

/// Most of them are waiting, for clients to empty their caches or for a vote.
const PLACES_PER_LANE: usize = 1024;
/// The scan waits this long for a place in a full lane. Then it reads past that lane's rows.
const STALLED_AFTER: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Lane {
    Export(Option<RankId>),
    Recount,
    Other,
}

#[derive(Default)]
pub struct Places {
    taken: BTreeMap<Key, Lane>,
    /// How many places each has taken, and when that last changed.
    lanes: BTreeMap<Lane, (usize, Instant)>,
    looked: Instant,
}

impl Places {
    pub fn is_empty(&self) -> bool {
        self.taken.is_empty()
    }

    pub fn keys(&self) -> impl Iterator<Item = &Key> {
        self.taken.keys()
    }

    /// How many more rows are worth reading now.
    pub fn room(&mut self, now: Instant) -> usize {
        self.looked = now;
        let moving = self.lanes.values().filter(|(_, changed)| now - *changed < STALLED_AFTER);
        PLACES_PER_LANE - moving.map(|(count, _)| *count).max().unwrap_or(0)
    }

    /// Says whether to start the row's task.
    pub fn take(&mut self, key: Key, value: &[u8]) -> bool {
        let lane = match key {
            Key::Export(_) => Lane::Export(rows::decode::<Export>(value).map(|export| export.to)),
            Key::Recount(_) => Lane::Recount,
            _ => Lane::Other,
        };
        let (count, changed) = self.lanes.entry(lane).or_default();
        if *count == PLACES_PER_LANE || self.taken.contains_key(&key) {
            return false;
        }
        (*count, *changed) = (*count + 1, self.looked);
        self.taken.insert(key, lane);
        true
    }

    pub fn free(&mut self, key: &Key) {
        if let Some(lane) = self.taken.remove(key) {
            self.lanes
                .entry(lane)
                .and_modify(|(count, changed)| (*count, *changed) = (*count - 1, self.looked));
        }
    }
}
