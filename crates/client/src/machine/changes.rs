//! A change's way from the caller to a rank, and its replies' way back. It stays with the rank that it
//! was sent to until that rank gives a safe answer.

use std::{mem, time::Duration};

use rankfs_proto::{
    Errno, Handle, Ino, Kind, RankId, mark,
    ops::{Change, Expected, Outcome},
    session::{LeasedInDirectory, RequestId},
    token::Receipt,
};

use super::{
    ClientMachine, Notice, SessionId, TICK, Ticket, Value,
    routes::{self, Routes},
    sequences::Cargo,
    window::{Early, Order, Sent},
};
use crate::{Error, Lost};

const LOOK_AT_DOUBTS_EVERY: Duration = Duration::from_millis(50);

impl ClientMachine {
    /// Gives a change that is open at no rank to the right session.
    pub(super) fn place(&mut self, mut order: Order) {
        if order.is_abandoned {
            return self.env.finish(order.ticket, Err(Error::Abandoned));
        }
        if self.has_stopped() {
            return self.env.finish(order.ticket, Err(Error::Stopped));
        }
        if order.alters_files() && self.is_in_doubt(self.env.now) {
            return self.rest(order, LOOK_AT_DOUBTS_EVERY);
        }
        if self.env.programs.holds_up(&order.change) {
            return self.rest(order, TICK);
        }
        order.is_withdrawn = false;
        if order.detours == 0 && self.routes.is_diverted(file_of(&order.change)) {
            order.given = Some(Box::new(order.change.clone()));
        }
        update_handles(&mut order.change, &self.routes);
        self.tokens.attach(&mut order.caller, file_of(&order.change).ino);
        let rank = match order.through {
            Some(session) if self.is_live(session) => session.rank,
            Some(_) => return self.env.finish(order.ticket, Err(Error::SessionEnded)),
            None => order.change.home().rank,
        };
        if self.rests_on_another_session(&order.change, rank) {
            return self.rest(order, TICK);
        }
        let Some(mut order) = self.hold_for_earlier_steps(order, rank) else { return };
        let through = self.session(rank).0.id;
        order.grounds = self.locks.grounds(&order.change, through, &self.env.kept);
        let (session, env) = self.session(rank);
        session.order(order, env);
    }

    /// See [`Order::named`].
    pub(super) fn named_by(&mut self, change: &Change) -> [Option<Ino>; 2] {
        let mut look_up = |dir: &Handle, name, expected| match expected {
            Expected::Node(ino, _) => Some(ino),
            Expected::Nothing => None,
            Expected::Anything | Expected::InPlace(_) => {
                let session = self.sessions.get_mut(&self.routes.rank_of(*dir))?;
                Some(session.cache.entry(dir.ino, name)??.handle.ino)
            }
        };
        match change {
            Change::Unlink { dir, name, expected } | Change::Rmdir { dir, name, expected } => {
                [look_up(dir, name, *expected), None]
            }
            Change::Rename { from_dir, from_name, to_dir, to_name, expected: [from, to], .. } => {
                [look_up(from_dir, from_name, *from), look_up(to_dir, to_name, *to)]
            }
            _ => [None; 2],
        }
    }

    /// Says whether the change was open at no rank, and so is gone.
    pub(super) fn abandon_change(&mut self, ticket: Ticket) -> bool {
        self.resting.iter_mut().for_each(|(_, order)| order.is_abandoned |= order.can_abandon(ticket));
        self.sessions.values_mut().any(|session| session.window.abandon(ticket, &session.link, &mut self.env))
    }

    pub(super) fn on_reply(
        &mut self,
        rank: RankId,
        id: RequestId,
        outcome: Outcome,
        early: Option<Receipt>,
        hurried: bool,
    ) {
        if let Some(session) = self.sessions.get(&rank).filter(|_| early.is_some())
            && let Some(cargo) = session.window.get(id).and_then(|sent| Cargo::of(sent, &outcome))
        {
            self.note_carried(session.id, cargo);
        }
        if let Some(session) = self.sessions.get(&rank).filter(|_| early.is_some())
            && let Some(sent) = session.window.get(id).filter(|sent| sent.early.is_none())
        {
            self.env.programs.note_answer(&sent.order, &outcome, Some(session.id), self.env.now);
        }
        let env = &mut self.env;
        let Some(session) = self.sessions.get_mut(&rank) else { return };
        let Some(sent) = session.window.get_mut(id) else { return };
        match early {
            Some(receipt) if sent.early.is_none() => {
                if !matches!(outcome, Outcome::Moved(_)) {
                    env.stats.early_replies += 1;
                    env.finish(
                        sent.order.ticket,
                        Ok(Value::Changed { outcome: outcome.clone(), early: true, session: session.id }),
                    );
                }
                session.window.answered_early(
                    id,
                    Early { outcome, receipt, serial: env.next_serial(), at: env.now, is_deposited: false },
                    hurried,
                );
            }
            Some(_) => {}
            None => {
                let (sent, id) = (session.window.close(id).expect("it was just there"), session.id);
                session.send_changes(env);
                self.settle(id, sent, Ok(outcome));
            }
        }
    }

    /// Brings the cache and the routes up to date.
    pub(super) fn learn_from_reply(
        &mut self,
        rank: RankId,
        id: RequestId,
        outcome: &Outcome,
        cacheable: bool,
        directory: LeasedInDirectory,
    ) {
        let Some(session) = self.sessions.get_mut(&rank) else { return };
        let Some(sent) = session.window.get_mut(id) else { return };
        if sent.early.is_none() {
            let (now, change, touched) = (self.env.now, &sent.order.change, mem::take(&mut sent.touched));
            session.served_at = now;
            session.deferrals.note_progress();
            session.cache.learn_reply(sent.stamp, change, &touched, cacheable.then_some(outcome), directory);
        }
        if let Outcome::Node(attr) = outcome {
            self.routes.note_sighting(attr.handle);
            if cacheable && attr.core.kind == Kind::Directory {
                // Another rank may have shown us the new directory first, and a change in it be on its way.
                session
                    .window
                    .unanswered()
                    .for_each(|(_, sent)| session.cache.note_new_name(&sent.order.change));
            }
        }
    }

    pub(super) fn on_safe(&mut self, rank: RankId, through: RequestId) {
        let Some(session) = self.sessions.get(&rank) else { return };
        let id = session.id;
        for _ in 0..session.window.early_through(through) {
            if let Some(sent) = self.session(rank).0.window.close_oldest_early()
                && let Some(early) = sent.early.clone()
            {
                self.settle(id, sent, Ok(early.outcome));
            }
        }
        let (session, env) = self.session(rank);
        session.send_changes(env);
    }

    /// Tells the caller the change's final fate at one rank, or sends it on to another.
    pub(super) fn settle(&mut self, session: SessionId, sent: Sent, fate: Result<Outcome, Lost>) {
        let ticket = sent.order.ticket;
        self.steps_have_settled |= sent.early.is_some();
        if let Some(cargo) = fate.as_ref().ok().and_then(|outcome| Cargo::of(&sent, outcome)) {
            self.note_carried(session, cargo);
        }
        if let (Change::Lock { file, lock }, Ok(Outcome::Done)) = (&sent.order.change, fate.clone()) {
            self.locks.granted(file.ino, lock, session, &sent.order.caller);
            self.review_locks_deadline();
        }
        if let Some(result) = sent.told().map(|told| fate_of_early(told, fate.clone())) {
            self.env.notices.push_back(Notice::Settled { ticket, result: result.clone() });
            // Nobody misses a refusal, or the release of blocks.
            let had_effect = !matches!(sent.told(), Some(Outcome::Error(_)))
                && !matches!(sent.order.change, Change::ReleaseBlocks { .. });
            if let (Err(lost), true) = (result, had_effect) {
                self.stop_for_lost_change(sent.order.change, lost);
            }
            return;
        }
        if let (Ok(Outcome::Error(Errno::Stale)), Some(given)) = (fate.clone(), &sent.order.given) {
            self.routes.forget(file_of(given).ino);
            let (change, detours) = (Change::clone(given), sent.order.detours + 1);
            return self.place(Order { change, detours, given: None, ..sent.order });
        }
        if let Ok(outcome) = &fate {
            let through = self.is_live(session).then_some(session);
            self.env.programs.note_answer(&sent.order, outcome, through, self.env.now);
        }
        match fate {
            Ok(Outcome::Error(Errno::TextBusy)) if sent.order.change.alters_contents() => {
                self.bar_change(sent.order)
            }
            Ok(Outcome::Moved(to)) => self.send_on(sent.order, to),
            Ok(Outcome::Error(Errno::LockLost)) => self.on_lock_missing(session, sent.order),
            Ok(Outcome::Error(Errno::Again)) if sent.order.is_withdrawn => self.place(sent.order),
            Ok(outcome) => self.env.finish(ticket, Ok(Value::Changed { outcome, early: false, session })),
            Err(lost) => {
                self.env.finish(ticket, Err(lost.into()));
                // A commit that may have landed cannot be made again, and its bytes were accepted long ago.
                if lost == Lost::Unknown && matches!(sent.order.change, Change::Write { .. }) {
                    self.stop_for_lost_change(sent.order.change, lost);
                }
            }
        }
    }

    pub(super) fn tick_changes(&mut self) {
        for (time, order) in mem::take(&mut self.resting) {
            if self.env.is_due(time) { self.place(order) } else { self.resting.push((time, order)) }
        }
    }

    pub(super) fn has_changes(&self) -> bool {
        !self.resting.is_empty() || self.sessions.values().any(|session| session.has_changes())
    }

    fn send_on(&mut self, mut order: Order, to: RankId) {
        mark!("client: a change was sent on");
        match order.change.home().ino {
            Ino::ROOT => return self.env.finish(order.ticket, Err(Errno::Io.into())),
            ino => self.routes.note_move(ino, to),
        }
        order.detours += 1;
        match routes::rest(order.detours) {
            None => self.place(order),
            Some(rest) => self.rest(order, rest),
        }
    }

    pub(super) fn rest(&mut self, order: Order, rest: Duration) {
        self.env.wake_by(self.env.now + rest);
        self.resting.push((self.env.now + rest, order));
    }
}

/// A rank that refuses a replay has not done what it had said.
pub(super) fn fate_of_early(told: Outcome, fate: Result<Outcome, Lost>) -> Result<Outcome, Lost> {
    match fate? {
        refusal @ (Outcome::Error(_) | Outcome::Moved(_)) if refusal != told => Err(Lost::Discarded),
        outcome => Ok(outcome),
    }
}

/// The one handle that could be a file's.
fn file_of(change: &Change) -> Handle {
    if let Change::Link { file, .. } = change { *file } else { change.home() }
}

/// Saves the rank following the forwards that we have followed already.
fn update_handles(change: &mut Change, routes: &Routes) {
    match change {
        Change::Rename { from_dir: one, to_dir: other, .. } | Change::Link { file: one, dir: other, .. } => {
            (*one, *other) = (routes.update(*one), routes.update(*other));
        }
        Change::Make { dir: home, .. }
        | Change::Unlink { dir: home, .. }
        | Change::Rmdir { dir: home, .. }
        | Change::Move { dir: home, .. }
        | Change::QuotaTop { dir: home, .. }
        | Change::Spread { dir: home, .. }
        | Change::Seal { node: home, .. }
        | Change::SetAttr { node: home, .. }
        | Change::SetXattr { node: home, .. }
        | Change::Write { file: home, .. }
        | Change::UseProgram { file: home, .. }
        | Change::Lock { file: home, .. } => *home = routes.update(*home),
        Change::ReserveBlocks { rank, .. } | Change::ReleaseBlocks { rank, .. } => {
            *rank = routes.map.resolve(*rank)
        }
    }
}
