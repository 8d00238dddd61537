//! Cross-rank transactions: two-phase commit with presumed abort, for every operation alike.
//!
//! The coordinator has run the operation on fetched rows. Each participant checks that they are unchanged,
//! locks them, journals its part and votes. The coordinator's one record is the commit point. A transaction
//! that it does not remember, it never committed.
//!
//! Locked names keep readers waiting, but counts do not: they show the old value until the outcome has come.
//! So the client hears of a commit only once every participant has applied it, and nobody
//! sees its names before a file's link count has changed with them (`name_locks.rs`).

mod coordinator;
mod early;
mod fetch;
mod name_locks;
mod participant;
mod peers;
mod priority;
mod snapshot_messages;

use std::{collections::BTreeMap, fmt::Debug};

use rankfs_database::Value;
use rankfs_namespace::{Mode, rows::Key};
use rankfs_proto::{
    Message, RankId, Resource, Timestamp, TxnId, machine::Conn, mark, probe::Breach, snapshot::SnapshotId,
};
use serde::{Deserialize, Serialize};

use self::peers::Peers;
pub use self::{
    priority::Seniority,
    snapshot_messages::{Order, Report, SnapshotMessage},
};
use crate::{
    accounts::Tenant,
    context::Context,
    deposits::carrying::CarryingMessage,
    ledger::{NameLock, Share},
    locks::Locks,
    quotas,
    tasks::{Goal, PeerRead, Task, Wait},
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PeerMessage {
    Ping,
    Pong,
    Read {
        id: u64,
        tenant: Tenant,
        keys: Vec<Key>,
        /// The directories above the first that `keys` name are wanted too.
        ancestors: bool,
        snapshot: Option<SnapshotId>,
    },
    Rows {
        id: u64,
        /// For the first of the keys, if not for all.
        values: Vec<Option<Value>>,
        ancestors: Vec<(Key, Option<Value>)>,
    },
    /// Sent once only. If its connection breaks, the transaction aborts and is tried under a new id.
    Prepare {
        txn: TxnId,
        tenant: Tenant,
        born: Timestamp,
        share: Box<Share>,
        /// The newest version of the catalog of snapshots that the coordinator knows of.
        snapshots: u64,
        /// It is a link, an unlink or a rename, so the vote may be [early](early).
        is_of_names: bool,
    },
    Vote {
        txn: TxnId,
        yes: bool,
    },
    Decide {
        txn: TxnId,
        commit: bool,
    },
    /// The participant's commit is durable, so the coordinator need not remember it.
    Finished {
        txn: TxnId,
    },
    Ask {
        txn: TxnId,
    },
    /// For the balancer.
    Load(Load),
    QuotaPoll(quotas::Poll),
    QuotaReturn(quotas::Return),
    /// No reader of the participant can miss the commit any more. `Finished` says so too.
    Applied {
        txn: TxnId,
    },
    Snapshot(SnapshotMessage),
    /// In place of `Rows`: the first of the keys lies in a damaged piece of the store.
    DamagedRow {
        id: u64,
    },
    /// In place of a vote: the participant's share needs such a row.
    DamagedShare {
        txn: TxnId,
    },
    Carrying(CarryingMessage),
    Early(early::EarlyMessage),
    /// From a participant: it holds a row for the operation that was born then, which should be tried again at once.
    Turn(Timestamp),
    /// From rank 0.
    RateLimits(std::sync::Arc<rankfs_proto::load::RateLimits>),
    QuotaChanges(quotas::Changes),
    /// A lock that was taken through this session of the receiver's has moved with its file, and is in somebody's way.
    ProgramWanted {
        session: rankfs_namespace::rows::SessionNo,
        file: rankfs_proto::Handle,
        how: rankfs_proto::ops::ProgramUse,
    },
}

/// Of one rank, in its last period.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Load {
    /// How long it was in its turns, or had its cores busy, whichever is more.
    pub busy_ms_per_s: u64,
    pub is_short: bool,
    /// A migration from it has got somewhere.
    pub is_moving: bool,
}

impl PeerMessage {
    pub fn decode(bytes: &[u8]) -> Option<PeerMessage> {
        postcard::from_bytes(bytes).ok()
    }
}

impl From<PeerMessage> for Message {
    fn from(message: PeerMessage) -> Message {
        Message::Peer(postcard::to_stdvec(&message).expect("every message can be encoded").into())
    }
}

pub struct Transactions {
    peers: Peers,
    locks: Locks,
    last_serial: u64,
    fetches: BTreeMap<u64, fetch::Fetch>,
    /// As coordinator, waiting for votes.
    undecided: BTreeMap<TxnId, coordinator::Undecided>,
    /// What those of them that are background work have sent.
    background_bytes: usize,
    /// As coordinator, durably committed.
    unfinished: BTreeMap<TxnId, coordinator::Unfinished>,
    /// As coordinator, committed and not to be seen yet.
    name_locks: BTreeMap<TxnId, NameLock>,
    /// As participant, not yet voted on.
    incoming: BTreeMap<TxnId, participant::Incoming>,
    priorities: priority::Priorities,
    early: early::EarlyVotes,
}

impl Transactions {
    /// It numbers the connections that it dials from `first_dial` up.
    pub fn new(first_dial: u64) -> Transactions {
        Transactions {
            peers: Peers::new(first_dial),
            locks: Locks::default(),
            last_serial: 0,
            fetches: BTreeMap::new(),
            undecided: BTreeMap::new(),
            background_bytes: 0,
            unfinished: BTreeMap::new(),
            name_locks: BTreeMap::new(),
            incoming: BTreeMap::new(),
            priorities: Default::default(),
            early: Default::default(),
        }
    }

    /// Takes up what a predecessor left open, before anything is served.
    pub fn resolve(&mut self, cx: &mut Context) {
        mark!("rank: enters resolve");
        self.restore_locks(cx);
        if Breach::NoResolve.planted() {
            let prepared: Vec<_> = cx.db.ledger().prepared.keys().copied().collect();
            prepared.into_iter().for_each(|txn| cx.spawn(Goal::Finish { txn, commit: false }));
        }
        self.inherit_decisions(cx);
        self.remind(cx, None);
    }

    pub fn tick(&mut self, cx: &mut Context) {
        self.give_up_slow_prepares(cx);
        self.check_peers(cx);
        self.locks.sweep(cx.now.instant);
        self.priorities.sweep(cx, &self.locks);
    }

    pub fn drop_idle_intents(&mut self, cx: &mut Context) {
        self.early.drop_idle_intents(cx);
    }

    pub fn locks(&self) -> &Locks {
        &self.locks
    }

    /// The task is about to wait. A stream of newcomers must not keep it from the lock that it needs.
    pub fn keep_place(&mut self, cx: &mut Context, task: &mut Task, wait: Wait) {
        match (wait, task.queued_for) {
            (Wait::Unlock(resource), _) => {
                task.queued_for = Some(resource);
                if let Some(again) = self.locks.close_gate(resource, cx.now.instant) {
                    cx.tasks.wake_at(again, wait);
                }
            }
            (Wait::Block(_), Some(resource)) => {
                if let Some(lapses) = self.locks.reserve(resource, cx.now.instant) {
                    mark!("rank: keeps a lock free for a waiter that needs a block");
                    task.reserved = true;
                    cx.tasks.wake_at(lapses, Wait::Unlock(resource));
                }
            }
            _ => {}
        }
    }

    /// The task is about to run, so its lock need no longer be kept free for it.
    pub fn take_place(&mut self, cx: &mut Context, task: &mut Task) {
        if let Some(resource) = task.queued_for.filter(|_| std::mem::take(&mut task.reserved)) {
            self.locks.end_reservation(resource);
            cx.tasks.wake(Wait::Unlock(resource));
        }
    }

    fn next_serial(&mut self) -> u64 {
        self.last_serial += 1;
        self.last_serial
    }

    /// The tasks that wait for another rank's rows or vote.
    pub fn awaiting_peers(&self) -> impl Iterator<Item = (RankId, &Task)> {
        let voting = self.undecided.values().filter_map(|txn| Some((*txn.awaited.first()?, &txn.task)));
        self.fetches.values().map(|fetch| (fetch.rank, &fetch.task)).chain(voting)
    }

    /// For each commit whose names are still locked, the rank that they wait for.
    pub fn names_locked_until(&self) -> impl Iterator<Item = (TxnId, RankId)> {
        self.name_locks.iter().map(|(&txn, name_lock)| (txn, name_lock.until))
    }

    /// Whether a transaction that this rank has begun may still commit.
    pub fn is_coordinating(&self) -> bool {
        !self.undecided.is_empty()
    }

    pub fn is_idle(&self) -> bool {
        self.undecided.is_empty() && self.incoming.is_empty()
    }

    pub fn peer_message(&mut self, cx: &mut Context, from: RankId, conn: Conn, message: PeerMessage) {
        self.heard_from_peer(cx, from, conn);
        match message {
            PeerMessage::Ping => cx.outbox.send_at_once(conn, PeerMessage::Pong),
            PeerMessage::Pong
            | PeerMessage::Load(_)
            | PeerMessage::QuotaPoll(_)
            | PeerMessage::QuotaReturn(_)
            | PeerMessage::QuotaChanges(_)
            | PeerMessage::ProgramWanted { .. }
            | PeerMessage::RateLimits(_)
            | PeerMessage::Snapshot(_)
            | PeerMessage::Carrying(_) => {}
            PeerMessage::Read { id, tenant, keys, ancestors, snapshot } => {
                cx.spawn_for(tenant, Goal::PeerRead(PeerRead { conn, id, keys, ancestors, snapshot }))
            }
            PeerMessage::Rows { id, values, ancestors } => self.fetched(cx, id, values, ancestors),
            PeerMessage::Prepare { txn, tenant, born, share, snapshots, is_of_names } => {
                cx.hear_of_snapshots(snapshots);
                self.incoming.insert(txn, participant::Incoming::new(cx, conn, born, *share, is_of_names));
                cx.spawn_for(tenant, Goal::Prepare(txn));
            }
            PeerMessage::Early(message) => self.early_message(cx, from, conn, message),
            PeerMessage::Turn(born) => cx.tasks.end_pause_of(born),
            PeerMessage::Vote { txn, yes } => self.vote(cx, from, txn, yes),
            PeerMessage::DamagedRow { id } => self.fetch_met_damage(cx, id),
            PeerMessage::DamagedShare { txn } => self.abort_for_damage(cx, txn),
            PeerMessage::Decide { txn, commit } => self.decided(cx, txn, commit),
            PeerMessage::Applied { txn } => self.participant_applied(cx, from, txn),
            PeerMessage::Finished { txn } => self.participant_finished(cx, from, txn),
            PeerMessage::Ask { txn } => self.tell_outcome(cx, from, conn, txn),
        }
    }

    /// Repeats what may have been lost on the way to `peer`, or to all. Nothing else is needed to recover.
    pub fn remind(&mut self, cx: &mut Context, peer: Option<RankId>) {
        let concerned = |rank| peer.is_none_or(|peer| peer == rank);
        self.ask_for_replays(cx, concerned);
        let txns = cx.db.ledger().prepared.keys().copied();
        for txn in txns.filter(|txn| concerned(txn.coordinator)).collect::<Vec<_>>() {
            if cx.has_retired(txn.coordinator) {
                self.decided(cx, txn, false);
            } else {
                self.send_to_peer(cx, txn.coordinator, PeerMessage::Ask { txn });
            }
        }
        let unfinished =
            self.unfinished.iter().flat_map(|(&txn, it)| it.ranks.iter().map(move |&rank| (txn, rank)));
        for (txn, rank) in unfinished.filter(|&(_, rank)| concerned(rank)).collect::<Vec<_>>() {
            if cx.has_retired(rank) {
                self.participant_finished(cx, rank, txn);
            } else {
                self.tell_commit(cx, rank, txn);
            }
        }
    }

    fn unlock(&mut self, cx: &mut Context, txn: TxnId, locks: &[(Resource, Mode)]) {
        self.locks.release(txn, locks, cx.now.instant, |resource| cx.tasks.wake(Wait::Unlock(resource)));
    }
}
