//! Handing a late rank's unsafe requests to another rank, which stores them where no eviction can pass them by.
//!
//! They stay in the window, and are replayed as ever. A deposit only lets the client go on [elsewhere](super::sequences).
//! It has *all* of the session's early replies that come before, whoever made them, since a later one may build on any.

use std::time::Duration;

use rankfs_proto::{
    RankId, mark,
    session::{Deposit, ToRank},
};

use super::{ClientMachine, Notice, endings::Life};

/// A rank is late once one of its early replies has been unsafe for this long.
const LATE_AFTER: Duration = Duration::from_millis(100);
/// A rank says nothing if it cannot store a deposit.
const SEND_AGAIN_AFTER: Duration = Duration::from_millis(500);
/// A deposit ends with the request that takes it past this, and the rest follow once it is stored.
const DEPOSIT_BYTES: usize = 256 << 10;

impl ClientMachine {
    /// For a call that needs the rank `through`, and waits for the early replies of the rank `late`.
    pub(super) fn deposit_if_late(&mut self, late: RankId, through: RankId) {
        // A client that is leaving must open no new session, and waits for all its early replies anyway.
        let is_serving = matches!(self.life, Life::Open) && !self.has_stopped();
        let Some(session) = self.sessions.get(&late).filter(|_| is_serving) else { return };
        let Some((_, _, oldest)) = session.window.early().next() else { return };
        if !self.env.is_due((oldest.at + LATE_AFTER).max(session.next_deposit_at)) {
            return;
        }
        let through = self.routes.map.resolve(through);
        // On a path that has gone silent, each sending would only queue behind the last.
        let (other, env) = self.session(through);
        if !other.link.is_welcomed() || other.link.is_unanswered(env) {
            return;
        }
        let session = &self.sessions[&late];
        let mut before = Vec::new();
        let (acked, mut replies, mut number, mut bytes) = (session.window.acked(), Vec::new(), 0, 0);
        for (id, sent, early) in session.window.early().filter(|(_, _, early)| !early.is_deposited) {
            // A deposit leaves out what its requests have carried, so those steps must be out of danger first.
            before = self.ranks_of_steps_before(&sent.order, late, 0);
            if !before.is_empty() {
                break;
            }
            let request = sent.request(id, acked.clone());
            (number, bytes) =
                (early.serial, bytes + size_of_val(&request) + request.check().unwrap_or_default());
            replies.push((request, early.outcome.clone(), early.receipt));
            if bytes >= DEPOSIT_BYTES {
                break;
            }
        }
        if replies.is_empty() {
            for earlier in before {
                self.flush(earlier);
                self.deposit_if_late(earlier, through);
            }
            return;
        }
        let session = self.sessions.get_mut(&late).expect("it was just there");
        mark!("deposit: a client hands in a late rank's requests");
        let deposit =
            Deposit { rank: late, epoch: session.welcomed_in, session: session.token, number, replies };
        session.next_deposit_at = self.env.now + SEND_AGAIN_AFTER;
        self.env.wake_by(session.next_deposit_at);
        self.sessions[&through].link.send(ToRank::Deposit(deposit), &mut self.env);
    }

    /// If no appeal gets through either, such a holder evicts us. It then finds our early replies among the deposits.
    pub(super) fn deposit_for_unreachable_holders(&mut self) {
        let cut_off = self.sessions.iter().filter(|(_, it)| it.link.is_unreachable(&mut self.env));
        for late in cut_off.map(|(&rank, _)| rank).collect::<Vec<_>>() {
            if let Some((&through, _)) = self.sessions.iter().find(|(_, it)| it.link.is_welcomed()) {
                self.deposit_if_late(late, through);
            }
        }
    }

    /// `number` is the serial of the last early reply in the deposit. Those of a later session are all higher.
    pub(super) fn on_deposited(&mut self, rank: RankId, number: u64) {
        let Some(session) = self.sessions.get_mut(&rank) else { return };
        for ticket in session.window.note_deposited(number) {
            session.next_deposit_at = self.env.now;
            self.env.notices.extend(ticket.map(|ticket| Notice::Deposited { ticket }));
        }
        self.steps_have_settled = true;
    }
}
