//! Why a read has no answer yet, and the bookkeeping for the pieces that readers wait for.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::RangeBounds,
};

use crate::{
    pack::ColdPages,
    table::{ColdPiece, Tick},
};

/// Something that is being fetched.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Cold {
    Table(ColdPiece),
    Pack(ColdPages),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Miss {
    /// Ask again when this has come.
    Cold(Cold),
    /// What is stored for this key cannot be read. Other keys are not affected.
    Damaged,
}

impl From<Cold> for Miss {
    fn from(cold: Cold) -> Miss {
        Miss::Cold(cold)
    }
}

impl From<ColdPiece> for Miss {
    fn from(piece: ColdPiece) -> Miss {
        Cold::Table(piece).into()
    }
}

pub struct Waits<T> {
    /// Queued or running, each with the tick at which somebody began to wait for it, if anybody does.
    wanted: BTreeMap<T, Option<Tick>>,
    queue: VecDeque<T>,
    warmed: Vec<T>,
    /// The earliest tick of those in `warmed`.
    warmed_since: Option<Tick>,
}

impl<T> Default for Waits<T> {
    fn default() -> Self {
        Waits { wanted: BTreeMap::new(), queue: VecDeque::new(), warmed: Vec::new(), warmed_since: None }
    }
}

impl<T: Copy + Ord> Waits<T> {
    pub fn want(&mut self, piece: T, now: Tick) -> T {
        let waited = self.wanted.entry(piece).or_insert_with(|| {
            self.queue.push_back(piece);
            None
        });
        waited.get_or_insert(now);
        piece
    }

    /// For a piece that nobody waits for, which the caller fetches at once. False if it is on its way already.
    pub fn begin(&mut self, piece: T) -> bool {
        let is_new = !self.wanted.contains_key(&piece);
        self.wanted.entry(piece).or_default();
        is_new
    }

    /// Makes the wait for a piece look old, which stops the caches' clock until it is over.
    pub fn insist(&mut self, piece: T, now: Tick) {
        if let Some(waited) = self.wanted.get_mut(&piece) {
            *waited = Some(now.wrapping_sub(1));
        }
    }

    pub fn within(&self, range: impl RangeBounds<T>) -> impl Iterator<Item = T> {
        self.wanted.range(range).map(|(piece, _)| *piece)
    }

    /// The next one to fetch.
    pub fn next(&mut self) -> Option<T> {
        self.queue.pop_front()
    }

    /// A fetch has ended. One that has not settled the matter is made again, if somebody waits for it.
    pub fn end(&mut self, piece: T, is_settled: bool) {
        if !is_settled && self.wanted.get(&piece).is_some_and(Option::is_some) {
            self.queue.push_back(piece);
        } else if let Some(Some(since)) = self.wanted.remove(&piece) {
            self.warmed.push(piece);
            self.warmed_since = Some(self.warmed_since.map_or(since, |earlier| earlier.min(since)));
        }
    }

    /// Forgets and returns all that is queued or running.
    pub fn abandon(&mut self) -> impl DoubleEndedIterator<Item = T> + use<T> {
        self.queue.clear();
        std::mem::take(&mut self.wanted).into_keys()
    }

    pub fn take_warmed(&mut self) -> Vec<T> {
        self.warmed_since = None;
        std::mem::take(&mut self.warmed)
    }

    pub fn has_warmed(&self) -> bool {
        !self.warmed.is_empty()
    }

    /// The tick of the earliest wait whose waiter has not been told that it is over.
    pub fn oldest(&self) -> Option<Tick> {
        self.wanted.values().chain([&self.warmed_since]).flatten().min().copied()
    }
}
