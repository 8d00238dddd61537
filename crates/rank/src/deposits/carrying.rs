//! Carried steps, by which a client keeps its order across ranks without waiting at all.
//!
//! A change may bring along its client's unsafe requests at other ranks, their *sources*. Its own rank, the *carrier*, journals
//! those just before it. So whatever keeps the change, be it the journal, a witness or a replay, keeps them too. Before a
//! source evicts a session that owes replays, it *collects* that session's steps from its carriers, and replays them with the deposits.
//!
//! Nothing may come to a carrier after it has handed in. So it takes only the steps of the latest epoch that it knows a source
//! to have, and only once that holder has durably *enlisted* it. A replay cannot be refused, so a carrier hands in only when
//! the client owes it none, or has been expelled. `crates/models/src/carrying.rs` checks these rules in every state.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use rankfs_proto::{Epoch, Instant, RankId, session::SessionToken};
use serde::{Deserialize, Serialize};

use crate::ledger::{Carried, CarriedStep, Spent};

/// A message to a peer is lost with its connection.
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(500);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CarryingMessage {
    /// From a carrier, whose steps from this source go up to that number.
    Enlist {
        through: u64,
    },
    Enlisted {
        epoch: Epoch,
        spent: Spent,
    },
    Collect {
        epoch: Epoch,
        session: SessionToken,
        client: u64,
    },
    Step(CarriedStep),
    /// It follows that session's steps.
    HandedIn(SessionToken),
}

/// A carrier's side.
#[derive(Default)]
pub struct Sources(BTreeMap<RankId, Source>);

#[derive(Default)]
struct Source {
    /// Zero until it has enlisted this holder.
    epoch: Epoch,
    /// It has been asked about the steps up to this one.
    asked_through: u64,
    is_answered: bool,
    ask_again_at: Instant,
}

impl Sources {
    pub fn epoch_of(&self, rank: RankId) -> Epoch {
        self.0.get(&rank).map_or(0, |source| source.epoch)
    }

    pub fn hear(&mut self, rank: RankId, epoch: Epoch) {
        let source = self.0.entry(rank).or_default();
        (source.epoch, source.is_answered) = (source.epoch.max(epoch), true);
    }

    /// None if it has lately been asked the same, or has yet to answer.
    pub fn question(&mut self, now: Instant, rank: RankId, carried: &Carried) -> Option<CarryingMessage> {
        let (source, through) =
            (self.0.entry(rank).or_default(), carried.get(&rank).map_or(0, |it| it.last_number));
        let is_due = now >= source.ask_again_at || (source.is_answered && through > source.asked_through);
        is_due.then(|| {
            (source.asked_through, source.is_answered, source.ask_again_at) =
                (through, false, now + ASK_AGAIN_AFTER);
            CarryingMessage::Enlist { through }
        })
    }
}

/// A source's side, by the sessions that it is about to evict.
#[derive(Default)]
pub struct Collections {
    sessions: BTreeMap<SessionToken, Collection>,
    pub unsent: Vec<(RankId, CarryingMessage)>,
}

#[derive(Default)]
struct Collection {
    handed_in: BTreeSet<RankId>,
    ask_again_at: Instant,
}

impl Collections {
    /// Whether all these carriers have handed in the session's steps. It asks those that have not.
    pub fn are_complete(
        &mut self,
        now: Instant,
        epoch: Epoch,
        (session, client): (SessionToken, u64),
        carriers: impl Iterator<Item = RankId>,
    ) -> bool {
        let collection = self.sessions.entry(session).or_default();
        let awaited: Vec<_> = carriers.filter(|rank| !collection.handed_in.contains(rank)).collect();
        if now >= collection.ask_again_at {
            collection.ask_again_at = now + ASK_AGAIN_AFTER;
            self.unsent.extend(
                awaited.iter().map(|&rank| (rank, CarryingMessage::Collect { epoch, session, client })),
            );
        }
        awaited.is_empty()
    }

    pub fn note_handed_in(&mut self, carrier: RankId, session: SessionToken) {
        self.sessions.entry(session).and_modify(|collection| _ = collection.handed_in.insert(carrier));
    }

    pub fn awaits(&self, carrier: RankId, is_owed: impl Fn(&SessionToken) -> bool) -> bool {
        self.sessions.iter().any(|(session, it)| !it.handed_in.contains(&carrier) && is_owed(session))
    }
}
