//! The edits that a journal record can carry, and what each does to the ledger. An edit's place in the list is
//! its number in the journal, so new ones go last.

use std::sync::Arc;

use rankfs_namespace::rows::{BlockIds, SessionNo};
use rankfs_proto::{
    BlockId, Ino, RankId, Timestamp, TxnId,
    ids::Generation,
    ops::Outcome,
    probe::Breach,
    quota::{Account, Amount},
    session::{Acked, RequestId, SessionToken},
    snapshot::{Schedule, SnapshotId},
};
use rankfs_witness::Cover;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::{
    Absence, CarriedStep, Catalog, Decision, EarlyVote, Ledger, PeerIntent, Prepared, QuotaEdit, RANGE_BITS,
    Reach, Runners, SessionRecord, Spent, Standing, Tombstone, VoteNo,
};

/// Those of one record.
pub type Edits = SmallVec<[Edit; 4]>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Edit {
    /// Only before store 13. The session has a whole range at once.
    Open {
        token: SessionToken,
        client: u64,
        label: String,
        credential: String,
    },
    End {
        session: SessionNo,
        tombstone: bool,
    },
    /// Only before store 13.
    Range {
        session: SessionNo,
        request: RequestId,
    },
    Result {
        session: SessionNo,
        request: RequestId,
        outcome: Outcome,
    },
    Ack {
        session: SessionNo,
        acked: Acked,
    },
    ReadGrant {
        session: SessionNo,
        dir: Ino,
    },
    ClearReadGrants {
        session: SessionNo,
    },
    Roams {
        session: SessionNo,
        roams: bool,
    },
    Intent {
        session: SessionNo,
        dir: Ino,
        reach: Reach,
    },
    DropIntent {
        session: SessionNo,
        dir: Ino,
    },
    ReserveBlocks {
        session: SessionNo,
        first: BlockId,
        count: u32,
    },
    /// They are no longer reserved: a file has them, or the collector does.
    UseBlocks {
        session: SessionNo,
        ids: BlockIds,
    },
    Prepare {
        txn: TxnId,
        prepared: Arc<Prepared>,
    },
    Finish {
        txn: TxnId,
    },
    Decide {
        txn: TxnId,
        decision: Decision,
    },
    Forget {
        txn: TxnId,
    },
    Inodes {
        added: i64,
    },
    /// From a rank that is retiring.
    Tombstone(Tombstone),
    /// For an import.
    ReserveInodes {
        count: u64,
    },
    /// Zero once it is back.
    Absent {
        session: SessionNo,
        absence: Absence,
    },
    /// It is cut off, and a successor too must evict it once its cache lease has ended.
    Expel {
        session: SessionNo,
    },
    Uptime {
        seconds: u64,
    },
    /// Whether changes may have gone ahead of revokes that the session has not answered.
    Behind {
        session: SessionNo,
        is_behind: bool,
    },
    LongLeases(bool),
    Cover(Cover),
    /// Every early reply of the last holder's is in the records before this one.
    TailAdopted,
    /// Only the clients know the last holder's early replies.
    TailAbandoned,
    /// The session's replays are in the records before this one.
    Replayed {
        session: SessionNo,
    },
    Snapshots(Arc<Catalog>),
    /// Another rank has this version of the catalog.
    NewerSnapshots(u64),
    /// The first record of a rank that was restored, or added after a restore. It ends every session.
    Generation(Generation, Timestamp),
    /// The first record after so many bytes of the journal were given up. It expels every session.
    Lost {
        bytes: u64,
    },
    /// The rank has made its cut for this snapshot, which therefore has no block that is still reserved.
    Cut(SnapshotId),
    /// A session, which has no inode numbers yet.
    Join {
        token: SessionToken,
        client: u64,
        label: String,
        credential: String,
    },
    /// For the inodes that this request and its neighbours may make.
    Numbers {
        session: SessionNo,
        request: RequestId,
    },
    /// That rank's unsafe request.
    Carry {
        rank: RankId,
        step: CarriedStep,
    },
    PutDown {
        rank: RankId,
        spent: Spent,
    },
    Carrier(RankId),
    PeerIntent {
        rank: RankId,
        intent: PeerIntent,
        is_held: bool,
    },
    /// Early, for a transaction of that rank's.
    Voted {
        rank: RankId,
        number: VoteNo,
    },
    /// That rank's lost shares are in the records before this one.
    PeerReplayed(RankId),
    /// It goes with the decision.
    KeepVote {
        txn: TxnId,
        rank: RankId,
        vote: EarlyVote,
    },
    Quota(QuotaEdit),
    RateLimits(Arc<rankfs_proto::load::RateLimits>),
    Schedules(Vec<Schedule>),
    /// A client has gone that may have had files open.
    Departure(Timestamp),
    Command(SessionNo),
    Standing(Account, Option<Standing>),
    /// A drain is about to ask clients to leave.
    Closing,
    ReadsMissed {
        until: Timestamp,
    },
    /// Only older journals have it, and it is ignored.
    Program(Ino, Option<Runners>),
    UsageAt(RankId, Account, Amount),
    UsageAtLastPoll(Account, Amount),
    /// Rank 0 polls for usage again.
    Polled,
}

impl rankfs_database::Ledger for Ledger {
    type Edit = Edit;

    fn gatherer() -> impl rankfs_database::Gather<Edit> {
        super::condenser::Condenser::default()
    }

    fn may_have_a_part(&self, id: SnapshotId, rank: RankId) -> bool {
        self.snapshots.may_have_a_part(id, rank)
    }

    fn apply(&mut self, edit: Edit) {
        match edit {
            Edit::Open { token, client, label, credential } => {
                self.open_with_range(SessionRecord::new(token, client, label, credential))
            }
            Edit::Join { token, client, label, credential } => {
                _ = self.open(token, client, label, credential)
            }
            Edit::Numbers { session, request } => self.issue_numbers(session, request),
            Edit::End { session, tombstone } => self.end(session, tombstone),
            Edit::Range { session, request } => {
                self.last_range += 1;
                let range = self.last_range;
                self.edit(session, |record| record.ranges.add(request, range));
            }
            Edit::Result { session, request, outcome } => {
                self.edit(session, |record| _ = record.results.insert(request, outcome));
            }
            Edit::Ack { session, acked } => self.edit(session, |record| record.ack(acked)),
            Edit::Absent { session, absence } => self.edit(session, |record| record.absence = absence),
            Edit::Behind { session, is_behind } => self.edit(session, |record| record.is_behind = is_behind),
            Edit::LongLeases(granted) => self.long_leases = granted,
            Edit::Expel { session } => self.edit(session, |record| record.expelled = true),
            Edit::ReadGrant { session, dir } => {
                self.edit(session, |record| _ = Arc::make_mut(&mut record.read_grants).insert(dir));
            }
            Edit::ClearReadGrants { session } => {
                self.edit(session, |record| (record.read_grants, record.roams) = Default::default())
            }
            Edit::Roams { session, roams } => self.edit(session, |record| record.roams = roams),
            Edit::Intent { session, dir, reach } => {
                self.edit(session, |record| _ = Arc::make_mut(&mut record.intents).insert(dir, reach))
            }
            Edit::DropIntent { session, dir } => {
                self.edit(session, |record| _ = Arc::make_mut(&mut record.intents).remove(&dir))
            }
            Edit::ReserveBlocks { session, first, count } => {
                self.blocks_issued += u64::from(count);
                self.edit(session, |record| record.blocks.insert(first, count));
            }
            Edit::UseBlocks { session, ids } => {
                self.edit(session, |record| ids.iter().for_each(|id| record.blocks.remove(id)))
            }
            Edit::RateLimits(limits) => self.rate_limits = Some(limits),
            Edit::Uptime { seconds } => self.uptime_seconds = seconds,
            Edit::Snapshots(catalog) => {
                self.newest_snapshots = self.newest_snapshots.max(catalog.version);
                self.unused_blocks.retain(|&id, _| !catalog.has_dropped(id));
                self.snapshots = catalog;
            }
            Edit::Schedules(all) => self.schedules = Some(all),
            Edit::Cut(id) => _ = self.unused_blocks.insert(id, Arc::new(self.reserved_blocks())),
            Edit::Generation(generation, time) => self.begin_generation(generation, time),
            Edit::Lost { bytes } => self.step_over_loss(bytes),
            Edit::NewerSnapshots(version) => self.newest_snapshots = version,
            Edit::Cover(cover) => self.cover = cover,
            Edit::TailAdopted => {
                self.cover = Cover::Nothing;
                self.owe_replays.retain(|_| !Breach::AdoptionForgives.planted());
                self.dismiss_carriers();
            }
            Edit::TailAbandoned => {
                self.abandon_tail();
                self.dismiss_carriers();
            }
            Edit::Carry { rank, step } => self.carried.entry(rank).or_default().add(step),
            Edit::PutDown { rank, spent } => self.carried.entry(rank).or_default().remove(spent),
            Edit::Carrier(rank) => _ = self.carriers.insert(rank),
            Edit::Replayed { session } => _ = self.owe_replays.remove(&session),
            Edit::Prepare { txn, prepared } => _ = self.prepared.insert(txn, prepared),
            Edit::Finish { txn } => _ = self.prepared.remove(&txn),
            Edit::Decide { txn, decision } => _ = self.decisions.insert(txn, decision),
            Edit::Forget { txn } => {
                let participants = self.decisions.remove(&txn).into_iter().flat_map(|it| it.participants);
                participants.for_each(|rank| _ = self.early_votes.remove(&(txn, rank)));
            }
            Edit::KeepVote { txn, rank, vote } => _ = self.early_votes.insert((txn, rank), vote),
            Edit::PeerIntent { rank, intent, is_held } => {
                let intents = &mut self.coordinators.entry(rank).or_default().intents;
                _ = if is_held { intents.insert(intent) } else { intents.remove(&intent) };
            }
            Edit::Voted { rank, number } => self.coordinators.entry(rank).or_default().last_vote = number,
            Edit::PeerReplayed(rank) => _ = self.owing_coordinators.remove(&rank),
            Edit::Tombstone(Tombstone(record)) => self.adopt(record),
            Edit::ReserveInodes { count } => self.last_range += count.div_ceil(1 << RANGE_BITS),
            Edit::Departure(time) => self.last_departure = self.last_departure.max(Some(time)),
            Edit::Program(..) => {}
            Edit::UsageAt(rank, account, used) if used == Amount::default() => {
                _ = self.usage_elsewhere.remove(&(rank, account))
            }
            Edit::UsageAt(rank, account, used) => _ = self.usage_elsewhere.insert((rank, account), used),
            Edit::UsageAtLastPoll(account, used) => _ = self.usage_at_last_poll.insert(account, used),
            Edit::Polled => self.usage_at_last_poll.clear(),
            Edit::Closing => self.has_closed = true,
            Edit::ReadsMissed { until } => self.reads_missed_until = Some(until),
            Edit::Command(session) => _ = self.commands.insert(session),
            Edit::Standing(account, Some(standing)) => _ = self.standings.insert(account, standing),
            Edit::Standing(account, None) => _ = self.standings.remove(&account),
            Edit::Quota(edit) => self.quotas.get_or_insert_default().apply(edit),
            Edit::Inodes { added } => self.inodes = self.inodes.saturating_add_signed(added),
        }
    }
}
