//! Keeping a client's steps in their order across ranks, so that no step survives a fault unless all before it do.
//!
//! One session's changes are kept or lost in their order, but two ranks know nothing of each other's. So a change *carries* the
//! client's earlier steps at other ranks that can still be lost, and its rank journals them before it. If they are too many, or
//! the rank refuses, it is held back until each is safe or has been [deposited](super::deposits).
//!
//! The rule does not ask whose steps they are. Any process of a node can tell any other that it has done something, by a
//! pipe, a signal or its exit, and the file system sees none of that. It holds for the callers that know only system calls.
//! A program on the Rust library is told when each change is safe, and orders them itself.

use std::{ops::Range, time::Duration};

use rankfs_proto::{
    RankId, mark,
    ops::Outcome,
    probe::Breach,
    session::{Deposit, RequestId},
};

use super::{
    ClientMachine, Notice, SessionId, Ticket,
    window::{Early, Order, Sent},
};

/// A held change is placed again as soon as any step settles. This is for all else that may decide its fate.
const LOOK_EVERY: Duration = Duration::from_millis(20);
/// From one rank. More would not fit anyway, and need not be copied to find that out.
const MAX_CARRIED_STEPS: usize = 64;

/// What a change has brought to its rank.
pub(super) struct Cargo {
    below: u64,
    steps: Vec<(RankId, RequestId)>,
}

impl Cargo {
    /// None unless this is the change's first answer, and a success. One that has waited in the end has brought nothing.
    pub fn of(sent: &Sent, outcome: &Outcome) -> Option<Cargo> {
        let Order { carried, serial, has_waited, .. } = &sent.order;
        let has_arrived = !carried.is_empty()
            && !has_waited
            && sent.early.is_none()
            && !matches!(outcome, Outcome::Error(_) | Outcome::Moved(_));
        let steps =
            carried.iter().flat_map(|it| it.replies.iter().map(|(request, ..)| (it.rank, request.id)));
        has_arrived.then(|| Cargo { below: *serial, steps: steps.collect() })
    }
}

impl ClientMachine {
    /// Returns the change if it may go to the rank `own` now, with what it must carry. Otherwise it holds it back.
    pub(super) fn hold_for_earlier_steps(&mut self, mut order: Order, own: RankId) -> Option<Order> {
        let carried_below = self.sessions.get(&own).map_or(0, |session| session.window.has_carried_below);
        let ranks = self.ranks_of_steps_before(&order, own, carried_below);
        order.has_waited = false;
        order.carried = (!ranks.is_empty())
            .then(|| self.to_carry(own, carried_below..order.serial))
            .flatten()
            .unwrap_or_default();
        order.is_held = !ranks.is_empty() && order.carried.is_empty();
        if !order.is_held {
            return Some(order);
        }
        self.hasten(ranks, own, order.ticket);
        self.rest(order, LOOK_EVERY);
        None
    }

    /// For a call at the rank `own` that waits for steps at these.
    fn hasten(&mut self, ranks: Vec<RankId>, own: RankId, ticket: Ticket) {
        for rank in ranks {
            self.flush(rank);
            self.deposit_if_late(rank, own);
            self.env.waits.sent(ticket, rank);
        }
    }

    /// A timer would add milliseconds each time that the client changes ranks.
    pub(super) fn place_held_changes(&mut self) {
        for (session, id) in std::mem::take(&mut self.uncarried) {
            self.send_uncarried(session, id);
        }
        if std::mem::take(&mut self.steps_have_settled) {
            let held: Vec<_> = self.resting.extract_if(.., |(_, order)| order.is_held).collect();
            held.into_iter().for_each(|(_, order)| self.place(order));
        }
    }

    /// All the early replies with these serials, steps or not, since a step may build on any. None if they are too many.
    fn to_carry(&self, own: RankId, serials: Range<u64>) -> Option<Vec<Deposit>> {
        let mut steps = Vec::new();
        for (&rank, session) in self.sessions.iter().filter(|(rank, _)| **rank != own) {
            let early =
                session.window.early().filter(|(.., it)| !it.is_deposited && serials.contains(&it.serial));
            let replies = early.map(|(id, sent, early)| {
                (sent.request(id, session.window.acked()), early.outcome.clone(), early.receipt)
            });
            let replies: Vec<_> = replies.take(MAX_CARRIED_STEPS + 1).collect();
            if replies.len() > MAX_CARRIED_STEPS {
                return None;
            } else if !replies.is_empty() {
                steps.push(Deposit {
                    rank,
                    epoch: session.welcomed_in,
                    session: session.token,
                    number: 0,
                    replies,
                });
            }
        }
        Deposit::check_carried(&steps).is_ok().then_some(steps)
    }

    /// A change that has succeeded shows that its rank has what it carried, so later ones need not bring that again.
    pub(super) fn note_carried(&mut self, by: SessionId, Cargo { below, steps }: Cargo) {
        if let Some(session) = self.live_session(by) {
            session.window.has_carried_below = below.max(session.window.has_carried_below);
        }
        let steps = steps.into_iter().filter_map(|(rank, id)| self.sessions.get(&rank)?.window.get(id));
        let told = steps.filter(|sent| sent.told().is_some());
        self.env.notices.extend(told.map(|sent| Notice::Carried { ticket: sent.order.ticket, by: by.rank }));
    }

    pub(super) fn on_not_carried(&mut self, rank: RankId, id: RequestId) {
        mark!("deposit: a rank refuses to carry");
        let change = (self.sessions[&rank].id, id);
        if !self.uncarried.contains(&change) {
            self.uncarried.push(change);
        }
    }

    /// Sends the change again by itself, once it may be. One that is no longer wanted is sent only to be refused.
    fn send_uncarried(&mut self, at: SessionId, id: RequestId) {
        let session = self.sessions.get(&at.rank).filter(|session| session.id == at);
        let Some(Sent { order, early: None, .. }) = session.and_then(|it| it.window.get(id)) else { return };
        let ranks = self.ranks_of_steps_before(order, at.rank, 0);
        let has_waited = ranks.is_empty();
        if !has_waited && order.is_wanted() {
            self.hasten(ranks, at.rank, order.ticket);
            self.env.wake_by(self.env.now + LOOK_EVERY);
            return self.uncarried.push((at, id));
        }
        let (session, env) = self.session(at.rank);
        let acked = session.window.acked();
        let sent = session.window.get_mut(id).expect("it was just there");
        sent.order.has_waited = has_waited;
        if session.link.is_welcomed() {
            session.link.send(sent.message(id, acked, &session.link, env), env);
        }
    }

    /// Those with a step at risk whose serial is `from` or more.
    pub(super) fn ranks_of_steps_before(&self, order: &Order, own: RankId, from: u64) -> Vec<RankId> {
        if !order.alters_files() || !order.caller.is_ordered() || Breach::UnorderedSteps.planted() {
            return Vec::new();
        }
        let others = self.sessions.iter().filter(|(rank, _)| **rank != own);
        let with_steps = others.filter(|(_, session)| {
            let mut before = session.window.early().take_while(|(_, _, early)| early.serial < order.serial);
            before.any(|(_, sent, early)| early.serial >= from && is_step_at_risk(&sent.order, early))
        });
        with_steps.map(|(&rank, _)| rank).collect()
    }
}

fn is_step_at_risk(step: &Order, early: &Early) -> bool {
    !early.is_deposited && step.alters_files() && !matches!(early.outcome, Outcome::Error(_))
}
