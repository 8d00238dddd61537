//! What sources and carriers of [steps](crate::deposits::carrying) say to each other.

use rankfs_namespace::rows::SessionNo;
use rankfs_proto::{RankId, machine::Conn, mark, session::SessionToken};

use super::Rank;
use crate::{
    deposits::carrying::CarryingMessage,
    ledger::{Edit, Spent},
    txn::PeerMessage,
};

impl Rank {
    pub(super) fn ask_source(&mut self, rank: RankId) {
        let cx = &mut self.cx;
        if rank != cx.id
            && cx.map.service(rank).is_some()
            && let Some(question) =
                cx.deposits.sources.question(cx.now.instant, rank, &cx.db.ledger().carried)
        {
            self.txns.send_to_peer(cx, rank, PeerMessage::Carrying(question));
        }
    }

    pub(super) fn tick_carrying(&mut self) {
        let loads = self.cx.db.ledger().carried.iter().filter(|(_, load)| load.bytes > 0);
        for rank in loads.map(|(&rank, _)| rank).collect::<Vec<_>>() {
            if self.cx.has_retired(rank) {
                self.put_down(rank, Spent { through: u64::MAX, from_epoch: 0 });
            } else {
                self.ask_source(rank);
            }
        }
        for (carrier, question) in std::mem::take(&mut self.cx.deposits.collections.unsent) {
            // The carrier takes it for an enlistment.
            self.txns.send_when_durable(&mut self.cx, carrier, PeerMessage::Carrying(question));
        }
    }

    pub(super) fn carrying_message(&mut self, from: RankId, conn: Conn, message: CarryingMessage) {
        let cx = &mut self.cx;
        match message {
            CarryingMessage::Enlist { through } => {
                // Those steps were answered before the question came. So once a new record is durable, each is in the
                // journal or has ended with its session, unless that owes replays.
                let from_epoch = if cx.db.ledger().owe_replays.is_empty() { 0 } else { cx.epoch };
                let answer =
                    CarryingMessage::Enlisted { epoch: cx.epoch, spent: Spent { through, from_epoch } };
                let seq = cx.edit_ledger(Edit::Carrier(from));
                cx.send_after(seq, conn, PeerMessage::Carrying(answer));
            }
            CarryingMessage::Enlisted { epoch, spent } => {
                cx.deposits.sources.hear(from, epoch);
                self.put_down(from, spent);
            }
            CarryingMessage::Collect { epoch, session, client } => {
                cx.deposits.sources.hear(from, epoch);
                if self.ends_replays_of(client) {
                    self.hand_in(from, conn, session);
                }
            }
            CarryingMessage::Step(step) => {
                mark!("deposit: a carried step is collected");
                cx.deposits.add_collected(step);
            }
            CarryingMessage::HandedIn(session) => cx.deposits.collections.note_handed_in(from, session),
        }
    }

    fn put_down(&mut self, rank: RankId, spent: Spent) {
        if self.cx.db.ledger().carried.get(&rank).is_some_and(|load| load.has_any(spent)) {
            self.cx.db.commit_unhurried([], [Edit::PutDown { rank, spent }]);
        }
    }

    /// Whether no replay of this client's can bring more steps. One that has been silent for long enough is expelled for that.
    fn ends_replays_of(&mut self, client: u64) -> bool {
        let Rank { cx, coherence, sessions, .. } = self;
        let ledger = cx.db.ledger();
        let may_replay =
            |no: &SessionNo| ledger.sessions.get(no).is_some_and(|it| it.client == client && !it.expelled);
        let owing: Vec<_> = ledger.owe_replays.iter().copied().filter(may_replay).collect();
        let are_overdue = owing.iter().all(|&no| sessions.demand(cx, coherence, no));
        if are_overdue && !owing.is_empty() {
            sessions.expel_where(cx, coherence, |_, no, _| owing.contains(&no));
        }
        are_overdue
    }

    fn hand_in(&mut self, source: RankId, conn: Conn, session: SessionToken) {
        let steps = self.cx.db.ledger().carried.get(&source).into_iter().flat_map(|load| load.of(session));
        let steps: Vec<_> = steps.cloned().map(CarryingMessage::Step).collect();
        // A deposed holder cannot make this durable, and its successor may have more.
        let seq = self.cx.db.commit([], []);
        for message in steps.into_iter().chain([CarryingMessage::HandedIn(session)]) {
            self.cx.send_after(seq, conn, PeerMessage::Carrying(message));
        }
    }

    /// In words.
    pub(super) fn absent_carriers(&self) -> impl Iterator<Item = String> {
        let ledger = self.cx.db.ledger();
        let is_owed = |token: &_| ledger.tokens.get(token).is_some_and(|no| ledger.owe_replays.contains(no));
        let absent =
            ledger.carriers.iter().filter(|&&rank| !self.txns.is_up(rank) && !self.cx.has_retired(rank));
        absent.filter(move |&&rank| self.cx.deposits.collections.awaits(rank, is_owed)).map(|rank| {
            format!("rank {rank}, which may have the last changes of a client that is to be evicted")
        })
    }
}
