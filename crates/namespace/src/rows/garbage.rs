//! Blocks that no file uses, or ever will.

use std::ops::Range;

use rankfs_proto::block::{BlockId, BlockName, Place};
use serde::{Deserialize, Serialize};

/// A set of block ids. They are issued in order, so it is kept as sorted ranges that do not touch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockIds(Vec<Range<u64>>);

impl BlockIds {
    pub fn ranges(&self) -> usize {
        self.0.len()
    }

    pub fn len(&self) -> usize {
        self.0.iter().map(|range| range.clone().count()).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = BlockId> + '_ {
        self.0.iter().cloned().flatten().map(BlockId)
    }

    pub fn contains(&self, BlockId(id): BlockId) -> bool {
        self.0.get(self.0.partition_point(|range| range.end <= id)).is_some_and(|range| range.start <= id)
    }

    /// No more than this many of its ranges.
    pub fn first_ranges(&self, count: usize) -> BlockIds {
        BlockIds(self.0.iter().take(count).cloned().collect())
    }

    pub fn union<'a>(sets: impl Iterator<Item = &'a BlockIds>) -> BlockIds {
        let mut ranges: Vec<_> = sets.flat_map(|set| set.0.iter().cloned()).collect();
        ranges.sort_unstable_by_key(|range| range.start);
        let mut union = BlockIds::default();
        ranges.into_iter().for_each(|range| union.insert_range(range));
        union
    }

    pub fn insert(&mut self, BlockId(first): BlockId, count: u32) {
        self.insert_range(first..first.saturating_add(count.into()));
    }

    fn insert_range(&mut self, mut joined: Range<u64>) {
        let from = self.0.partition_point(|range| range.end < joined.start);
        let to = self.0.partition_point(|range| range.start <= joined.end);
        for touching in &self.0[from..to] {
            joined = joined.start.min(touching.start)..joined.end.max(touching.end);
        }
        self.0.splice(from..to, [joined]);
    }

    pub fn remove(&mut self, BlockId(id): BlockId) {
        let at = self.0.partition_point(|range| range.end <= id);
        if let Some(&Range { start, end }) = self.0.get(at).filter(|range| range.start <= id) {
            self.0.splice(at..=at, [start..id, id + 1..end].into_iter().filter(|rest| !rest.is_empty()));
        }
    }
}

impl FromIterator<BlockId> for BlockIds {
    fn from_iter<I: IntoIterator<Item = BlockId>>(ids: I) -> BlockIds {
        let mut set = BlockIds::default();
        ids.into_iter().for_each(|id| set.insert(id, 1));
        set
    }
}

/// Whether an upload could still reach the data pool after the block has been deleted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LateUpload {
    /// Its only try was answered.
    Impossible,
    /// Its writer has stopped trying, but a try may still be on its way.
    InFlight,
    /// Its writer was evicted. It may only have been frozen, and go on where it stopped.
    Evicted,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Garbage {
    pub place: Place,
    pub ids: BlockIds,
    pub late: LateUpload,
    /// For how many seconds the sweep will have been looking for late uploads, when it next does.
    pub watched_for: u32,
}

impl Garbage {
    pub fn new(place: Place, ids: BlockIds, late: LateUpload) -> Garbage {
        Garbage { place, ids, late, watched_for: 0 }
    }

    pub fn names(&self) -> impl Iterator<Item = BlockName> + '_ {
        self.ids.iter().map(|id| BlockName { place: self.place, id })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    /// Every set of the ids below 8, with every insertion and removal.
    #[test]
    fn ranges_behave_as_a_set_of_ids_and_stay_as_few_as_can_be() {
        let agree = |ids: &BlockIds, model: &BTreeSet<u64>| {
            assert!(ids.iter().map(|id| id.0).eq(model.iter().copied()) && ids.len() == model.len());
            assert!((0..12).all(|id| ids.contains(BlockId(id)) == model.contains(&id)));
            assert_eq!(ids.0.len(), model.iter().filter(|&id| !model.contains(&(id + 1))).count());
        };
        for (bits, id) in (0..256).flat_map(|bits| (0..8).map(move |id| (bits, id))) {
            let model: BTreeSet<u64> = (0..8).filter(|id| bits >> id & 1 == 1).collect();
            let ids: BlockIds = model.iter().rev().copied().map(BlockId).collect();
            for count in 1..4 {
                let mut more = ids.clone();
                more.insert(BlockId(id), count);
                agree(&more, &model.iter().copied().chain(id..id + u64::from(count)).collect());
            }
            let mut fewer = ids;
            fewer.remove(BlockId(id));
            agree(&fewer, &(&model - &BTreeSet::from([id])));
        }
    }
}
