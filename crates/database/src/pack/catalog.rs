//! Every pack that a rank has, and how much of it the tables still point to. It is part of the manifest.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{PackChanges, PackId};
use crate::Tuning;

/// Repacking begins when this many eighths of all the bytes are dead. Up to an eighth of the rest can be dead and not
/// yet known to be, and together that stays under twice what is alive.
const TOLERATED_EIGHTHS: u64 = 3;
/// It then empties each pack in which one byte in this many is dead. That is less than the above, so there always is one.
const VICTIM_ONE_IN: u32 = 3;
/// It also empties those that are this many times smaller than usual. Checkpoints with few contents leave such packs.
const SMALL_ONE_IN: usize = 8;
const PACKS_BEFORE_GROWTH: u64 = 8192;
const MAX_GROWTH: usize = 8;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Catalog {
    /// Each pack's key is derived from this. The rank's first holder sets it.
    pub secret: Option<[u8; 32]>,
    /// A pack with nothing alive stays here until it has been deleted, so that a successor sees to that.
    packs: BTreeMap<PackId, Usage>,
    stored_bytes: u64,
    live_bytes: u64,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Usage {
    stored: u32,
    live: u32,
}

/// On which packs are emptied.
pub struct Terms {
    /// It must free so many bytes, unless small packs have become too many.
    pub worthwhile: u64,
    /// No share of dead bytes is tolerated.
    pub is_urgent: bool,
    /// For the copies. The emptiest pack is taken even if it needs more.
    pub room: u64,
}

impl Usage {
    fn dead(self) -> u32 {
        self.stored - self.live
    }
}

impl Catalog {
    pub fn count(&self) -> u64 {
        self.packs.len() as u64
    }

    pub fn live_bytes(&self) -> u64 {
        self.live_bytes
    }

    pub fn dead_bytes(&self) -> u64 {
        self.stored_bytes - self.live_bytes
    }

    /// How large a new pack should be. A long write holds up the journal's appends where they share disks, and many
    /// packs make a long manifest. So packs grow with the rank.
    pub fn pack_bytes(&self, tuning: &Tuning) -> usize {
        ((self.live_bytes / PACKS_BEFORE_GROWTH) as usize)
            .clamp(tuning.pack_bytes, tuning.pack_bytes * MAX_GROWTH)
    }

    pub fn has(&self, pack: PackId) -> bool {
        self.packs.contains_key(&pack)
    }

    pub fn is_in_use(&self, pack: PackId) -> bool {
        self.packs.get(&pack).is_some_and(|usage| usage.live > 0)
    }

    /// Each pack with its live bytes.
    pub fn all(&self) -> impl Iterator<Item = (PackId, u32)> {
        self.packs.iter().map(|(pack, usage)| (*pack, usage.live))
    }

    /// Each pack with its object's length. What is alive may lie anywhere in that.
    pub fn lengths(&self) -> impl Iterator<Item = (PackId, u32)> {
        self.packs.iter().map(|(pack, usage)| (*pack, usage.stored))
    }

    /// Takes in what a job has done. Returns the packs in which that has left nothing alive.
    pub fn apply(&mut self, changes: &PackChanges) -> Vec<PackId> {
        for &(pack, bytes) in &changes.written {
            self.packs.insert(pack, Usage { stored: bytes, live: bytes });
            self.stored_bytes += u64::from(bytes);
            self.live_bytes += u64::from(bytes);
        }
        let mut emptied = Vec::new();
        for (pack, &bytes) in &changes.released {
            let Some(usage) = self.packs.get_mut(pack) else {
                tracing::error!(
                    "a table has pointed into {pack:?}, which the manifest lacks: run `rankfs check`"
                );
                continue;
            };
            if usage.live < bytes {
                // Going on with a wrong count could delete a pack that is in use. This one will never reach zero.
                tracing::error!(
                    "the manifest has counted too little of {pack:?} as in use, so it is kept for good"
                );
                self.live_bytes += u64::from(usage.dead());
                usage.live = usage.stored;
                continue;
            }
            usage.live -= bytes;
            self.live_bytes -= u64::from(bytes);
            emptied.extend((usage.live == 0).then_some(*pack));
        }
        emptied
    }

    /// Keeps only these packs, with these live bytes. Fails with one that it lacks.
    pub fn recount(&mut self, live: &BTreeMap<PackId, u32>) -> Result<(), PackId> {
        let usage = |(&pack, &live)| Ok((pack, Usage { live, ..*self.packs.get(&pack).ok_or(pack)? }));
        self.packs = live.iter().map(usage).collect::<Result<_, PackId>>()?;
        self.stored_bytes = self.packs.values().map(|usage| u64::from(usage.stored)).sum();
        self.live_bytes = self.packs.values().map(|usage| u64::from(usage.live)).sum();
        Ok(())
    }

    pub fn forget(&mut self, deleted: PackId) {
        let usage = self.packs.remove(&deleted).unwrap_or_default();
        assert_eq!(usage.live, 0, "a pack that is in use was deleted");
        self.stored_bytes -= u64::from(usage.stored);
    }

    /// The packs to empty now, if any.
    pub fn victims(
        &self,
        Terms { worthwhile, is_urgent, room }: Terms,
        tuning: &Tuning,
        may_empty: impl Fn(PackId) -> bool,
    ) -> BTreeSet<PackId> {
        let candidates = || self.packs.iter().filter(|(pack, usage)| usage.live > 0 && may_empty(**pack));
        let is_small = |usage: &Usage| (usage.stored as usize) < self.pack_bytes(tuning) / SMALL_ONE_IN;
        let dead: u64 = candidates().map(|(_, usage)| u64::from(usage.dead())).sum();
        let is_wasteful = dead >= worthwhile && dead * 8 >= (dead + self.live_bytes) * TOLERATED_EIGHTHS;
        // Each step of a compaction can leave a small pack, and there is about a step for each table.
        let tolerated_small = (self.packs.len() / 2).max(4 * tuning.tables_per_rank);
        let is_due =
            is_wasteful || candidates().filter(|(_, usage)| is_small(usage)).count() > tolerated_small;
        if !is_due && !is_urgent {
            return BTreeSet::new();
        }
        let is_victim =
            |usage: &Usage| usage.dead() >= usage.stored / VICTIM_ONE_IN || (is_due && is_small(usage));
        let mut victims: Vec<_> = candidates().filter(|(_, usage)| is_victim(usage)).collect();
        if !is_due && victims.iter().map(|(_, usage)| u64::from(usage.dead())).sum::<u64>() < worthwhile {
            return BTreeSet::new();
        }
        victims.sort_by_key(|(_, usage)| usage.live);
        let mut copied = 0;
        let fits = |(_, usage): &(_, &Usage)| {
            let is_first = copied == 0;
            copied += u64::from(usage.live);
            is_first || copied <= room
        };
        victims.into_iter().take_while(fits).map(|(pack, _)| *pack).collect()
    }
}

#[test]
fn a_wrong_count_keeps_its_pack_and_stops_nothing() {
    let (mut catalog, pack, unknown) =
        (Catalog::default(), PackId::default(), PackId { part: 1, ..<_>::default() });
    let mut release = |written, released: &[_]| {
        catalog.apply(&PackChanges {
            written,
            released: released.iter().copied().collect(),
            pages: Vec::new(),
        })
    };
    assert_eq!(release(vec![(pack, 1000)], &[(pack, 900)]), []);
    assert_eq!(release(vec![], &[(pack, 200), (unknown, 1)]), []);
    assert_eq!(release(vec![], &[(pack, 800)]), []);
    assert!(catalog.is_in_use(pack));
}
