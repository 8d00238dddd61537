//! Cross-rank transactions: two-phase commit with presumed abort, for every operation alike.
//!
//! The coordinator has run the operation on fetched rows. Each participant checks that they are unchanged,
//! locks them, journals its part and votes. The coordinator's one record is the commit point. A transaction
//! that it does not remember, it never committed.
//!
//! Locked names keep readers waiting, but counts do not: they show the old value until the outcome has come.
//! So the client hears of a commit only once every participant has applied it (`replies.rs`), and nobody
//! sees its names before a file's link count has changed with them (`veil.rs`).

mod coordinator;
mod fetch;
mod locks;
mod participant;
mod peers;
mod priority;
mod replies;
mod veil;

use std::{collections::BTreeMap, fmt};

use rankfs_database::Value;
use rankfs_proto::{Epoch, Message, RankId, Resource, Timestamp, machine::Conn, session::RequestId};
use serde::{Deserialize, Serialize};

pub use coordinator::Decision;
pub use fetch::PeerRead;
pub use locks::{Locks, Pending};
pub use participant::Prepared;
pub use peers::Peers;

use crate::{
    Rank,
    namespace::{Mode, Part},
    rows::{Key, SessionNo},
    sessions::Tenant,
    tasks::{Goal, Task, Wait},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TxnId {
    pub coordinator: RankId,
    pub epoch: Epoch,
    pub serial: u64,
}

impl fmt::Display for TxnId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}.{}", self.coordinator, self.epoch, self.serial)
    }
}

/// When the operation was first tried. Clocks that disagree cost fairness, nothing more.
pub type Age = (Timestamp, TxnId);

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
        part: Box<Part>,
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
    Load {
        requests_per_s: u64,
        moving: bool,
    },
    /// No reader of the participant can miss the commit any more. `Finished` says so too.
    Applied {
        txn: TxnId,
    },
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

#[derive(Default)]
pub struct Transactions {
    last_serial: u64,
    fetches: BTreeMap<u64, fetch::Fetch>,
    /// As coordinator, waiting for votes.
    undecided: BTreeMap<TxnId, coordinator::Undecided>,
    /// What those of them that are chores have sent.
    chore_bytes: usize,
    /// As coordinator, durably committed.
    unfinished: BTreeMap<TxnId, coordinator::Unfinished>,
    /// As coordinator, committed and not to be seen yet.
    veils: BTreeMap<TxnId, veil::Veil>,
    /// As coordinator, the results that must not be told yet, and where to tell each.
    withheld: BTreeMap<(SessionNo, RequestId), Option<Conn>>,
    /// As participant, not yet voted on.
    incoming: BTreeMap<TxnId, participant::Incoming>,
    pub priorities: priority::Priorities,
}

impl Transactions {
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
    pub fn veiled_until(&self) -> impl Iterator<Item = (TxnId, RankId)> {
        self.veils.iter().map(|(&txn, veil)| (txn, veil.until))
    }

    pub fn is_idle(&self) -> bool {
        self.undecided.is_empty() && self.incoming.is_empty()
    }
}

impl Rank {
    pub(crate) fn peer_message(&mut self, from: RankId, conn: Conn, message: PeerMessage) {
        self.heard_from_peer(from, conn);
        match message {
            PeerMessage::Ping => self.send_sign_of_life(conn, PeerMessage::Pong),
            PeerMessage::Pong => {}
            PeerMessage::Load { requests_per_s, moving } => {
                self.chores.balancer.peer_load(from, requests_per_s, moving, self.now.instant)
            }
            PeerMessage::Read { id, tenant, keys, ancestors } => {
                self.spawn_for(tenant, Goal::PeerRead(PeerRead { conn, id, keys, ancestors }))
            }
            PeerMessage::Rows { id, values, ancestors } => self.fetched(id, values, ancestors),
            PeerMessage::Prepare { txn, tenant, born, part } => {
                self.accept_prepare(conn, tenant, txn, born, *part)
            }
            PeerMessage::Vote { txn, yes } => self.vote(from, txn, yes),
            PeerMessage::Decide { txn, commit } => self.decided(txn, commit),
            PeerMessage::Applied { txn } => self.participant_applied(from, txn),
            PeerMessage::Finished { txn } => self.participant_finished(from, txn),
            PeerMessage::Ask { txn } => self.tell_outcome(from, conn, txn),
        }
    }

    /// Repeats what may have been lost on the way to `peer`, or to all. Nothing else is needed to recover.
    pub(crate) fn remind(&mut self, peer: Option<RankId>) {
        let concerned = |rank| peer.is_none_or(|peer| peer == rank);
        let txns = self.db.ledger().prepared.keys().copied();
        for txn in txns.filter(|txn| concerned(txn.coordinator)).collect::<Vec<_>>() {
            if self.has_retired(txn.coordinator) {
                self.decided(txn, false);
            } else {
                self.send_to_peer(txn.coordinator, PeerMessage::Ask { txn });
            }
        }
        let unfinished =
            self.txns.unfinished.iter().flat_map(|(&txn, it)| it.ranks.iter().map(move |&rank| (txn, rank)));
        for (txn, rank) in unfinished.filter(|&(_, rank)| concerned(rank)).collect::<Vec<_>>() {
            if self.has_retired(rank) {
                self.participant_finished(rank, txn);
            } else {
                self.tell_commit(rank, txn);
            }
        }
    }

    fn unlock(&mut self, txn: TxnId, locks: &[(Resource, Mode)]) {
        self.locks.release(txn, locks, self.now.instant, |resource| self.tasks.wake(Wait::Unlock(resource)));
    }

    /// A rank retires only with no transaction prepared and no decision to remember.
    fn has_retired(&self, rank: RankId) -> bool {
        self.map.resolve(rank) != rank
    }
}
