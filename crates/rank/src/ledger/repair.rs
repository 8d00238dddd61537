//! What `rankfs repair` does to the ledgers of ranks that have no holder.

use std::{collections::BTreeMap, sync::Arc};

use rankfs_database::Ledger as _;
use rankfs_namespace::{Part, rows::SessionNo};
use rankfs_proto::{
    BlockId, Ino, RankId, Timestamp,
    ids::{Generation, MAX_RANKS},
    quota::TreeId,
    snapshot::{RESTORED, Snapshot, SnapshotId},
};

use super::{Catalog, Edit, Ledger, QuotaEdit, RANGE_BITS, Taken, number_base};

/// Counters move past the highest number that any row has, and then by what so many bytes of journal could issue.
const LOST_BYTES: u64 = 1 << 20;
/// The catalog's version moves by this, so that no new snapshot gets the id by which a backup knows an old one.
const LOST_VERSIONS: u64 = 1_000_000_000;

impl Ledger {
    /// Ends the transactions that their coordinators have committed, and returns each rank's shares in them.
    pub fn finish_committed(all: &mut BTreeMap<RankId, Ledger>) -> Vec<(RankId, Part)> {
        let mut committed = Vec::new();
        for coordinator in all.values() {
            for (&txn, decision) in &coordinator.decisions {
                let share = |&rank| (coordinator.early_votes.get(&(txn, rank)).cloned(), txn, rank);
                committed.extend(decision.participants.iter().map(share));
            }
        }
        committed.sort_by_key(|(vote, ..)| vote.as_ref().map(|vote| vote.number));
        let mut parts = Vec::new();
        for (vote, txn, rank) in committed {
            let Some(ledger) = all.get_mut(&rank) else { continue };
            let last_vote = ledger.coordinators.get(&txn.coordinator).map(|it| it.last_vote);
            if let Some(lost) = vote.filter(|vote| Some(vote.number) > last_vote) {
                ledger.apply(Edit::Voted { rank: txn.coordinator, number: lost.number });
                ledger.apply(Edit::Prepare { txn, prepared: lost.prepared });
            }
            if let Some(prepared) = ledger.prepared.get(&txn).cloned() {
                prepared.share.tombstones.iter().for_each(|it| ledger.apply(Edit::Tombstone(it.clone())));
                ledger.apply(Edit::Inodes { added: prepared.share.part.inodes_added });
                ledger.apply(Edit::Finish { txn });
                parts.push((rank, prepared.share.part.clone()));
            }
        }
        parts
    }

    /// Those that may yet commit something here.
    pub fn undecided_coordinators(&self) -> impl Iterator<Item = RankId> {
        self.prepared.keys().map(|txn| txn.coordinator)
    }

    /// Does what the first holder after a restore would have done. False if one has.
    pub fn catch_up_with_a_restore(&mut self, generation: Generation, time: Timestamp) -> bool {
        let is_behind = self.generation < generation && self.snapshots.version < generation.first_version();
        if is_behind {
            self.begin_generation(generation, time);
        }
        is_behind
    }

    /// Has no counter stay below where an older ledger of the rank had it. Returns that one's snapshots.
    pub fn learn_from(&mut self, older: Ledger) -> Vec<Snapshot> {
        self.last_range = self.last_range.max(older.last_range);
        self.sessions_without_ranges = self.sessions_without_ranges.max(older.sessions_without_ranges);
        self.blocks_issued = self.blocks_issued.max(older.blocks_issued);
        self.newest_snapshots = self.newest_snapshots.max(older.snapshots.version);
        older.snapshots().cloned().collect()
    }

    /// For a ledger that has lost edits, or is new in the place of a lost one. Sessions are numbered by the order of their
    /// edits, so the edits after a gap may have gone to the wrong ones. All end, and leave no tombstone.
    pub fn recover(
        &mut self,
        rank: RankId,
        generation: Generation,
        (last_inode, last_block): (u64, u64),
        now: Timestamp,
    ) {
        let (snapshots, unused_blocks) = (self.snapshots.clone(), self.unused_blocks.clone());
        let (early_votes, carried) = (self.early_votes.clone(), self.carried.clone());
        let mut coordinators = self.coordinators.clone();
        coordinators.values_mut().for_each(|coordinator| coordinator.intents.clear());
        let heard_of = self.newest_snapshots;
        self.begin_generation(generation, now);
        self.newest_snapshots = heard_of;
        (self.snapshots, self.unused_blocks, self.coordinators) = (snapshots, unused_blocks, coordinators);
        (self.early_votes, self.carried) = (early_votes, carried);
        self.last_range = self.last_range.max(last_inode.saturating_sub(number_base(rank)) >> RANGE_BITS);
        self.blocks_issued = self.blocks_issued.max(last_block.saturating_sub(number_base(rank)));
        self.step_over_loss(LOST_BYTES);
    }

    /// Gives a recovered ledger the newest list of snapshots that any has. `stored` are those in the rank's manifest. One
    /// that the list lacks gets its name from `known`. Returns the names that had to be made up.
    pub fn recover_snapshots(
        all: &mut BTreeMap<RankId, Ledger>,
        rank: RankId,
        stored: &[SnapshotId],
        known: &[Snapshot],
        time: Timestamp,
    ) -> Vec<String> {
        let newest = all.values().map(|it| &it.snapshots).max_by_key(|catalog| catalog.version);
        let mut catalog = newest.map(|it| Catalog::clone(it)).unwrap_or_default();
        let heard_of = all.values().map(|it| it.newest_snapshots).fold(catalog.version, u64::max);
        let (ledger, mut made_up) = (all.entry(rank).or_default(), Vec::new());
        if rank == 0 {
            let restored = ledger.generation.first_version();
            catalog.taken.retain(|taken| stored.contains(&taken.snapshot.id));
            for &id in stored {
                if catalog.has_dropped(id) || catalog.taken.iter().any(|it| it.snapshot.id == id) {
                    continue;
                }
                let snapshot = known.iter().find(|it| it.id == id).cloned().unwrap_or_else(|| {
                    let name = if id == restored { RESTORED.into() } else { format!("recovered-{id}") };
                    made_up.extend((id != restored).then(|| name.clone()));
                    Snapshot { id, name, nonce: 0, time }
                });
                catalog
                    .taken
                    .push(Taken { snapshot, next_blocks: vec![BlockId(u64::MAX); MAX_RANKS.into()] });
            }
            catalog.version = stored.iter().copied().fold(heard_of.max(restored), u64::max) + LOST_VERSIONS;
            catalog.attempt = None;
        }
        ledger.apply(Edit::NewerSnapshots(heard_of));
        ledger.apply(Edit::Snapshots(Arc::new(catalog)));
        made_up
    }

    /// For when rank 0's ledger was lost. Takes the limits on rates from another rank's copy, if there is one.
    pub fn recover_settings(all: &mut BTreeMap<RankId, Ledger>) {
        let limits = all.values().find_map(|it| it.rate_limits.clone());
        let leader = all.entry(0).or_default();
        leader.rate_limits = limits;
        // The catalog may still have a schedule that was ended long ago.
        leader.schedules.get_or_insert_default();
    }

    /// For every rank that a repair has held. A witness's records would undo the repair, so clients replay theirs.
    pub fn note_repair(&mut self, has_changed_rows: bool) {
        self.apply(Edit::TailAbandoned);
        if has_changed_rows {
            self.sessions.values_mut().for_each(|record| Arc::make_mut(record).is_behind = true);
        }
    }

    /// Has the next holder add its rows up afresh. No new quota gets the id of a tree that they name.
    pub fn doubt_quotas(&mut self, last_tree: Option<TreeId>) {
        if self.quotas.is_some() || last_tree.is_some() {
            self.apply(Edit::Quota(QuotaEdit::Doubt));
            self.quotas.iter_mut().for_each(|it| it.last_tree = it.last_tree.max(last_tree.unwrap_or(0)));
        }
    }

    /// The number that [`Edit::ReserveInodes`] would reserve on rank 0.
    pub fn spare_inode(&self) -> Ino {
        self.next_imported(0)
    }

    pub fn set_inodes(&mut self, inodes: u64) {
        self.inodes = inodes;
    }

    pub fn session_numbers(&self) -> impl Iterator<Item = SessionNo> {
        self.sessions.keys().copied()
    }

    pub fn snapshots(&self) -> impl Iterator<Item = &Snapshot> {
        self.snapshots.taken.iter().map(|it| &it.snapshot)
    }
}
