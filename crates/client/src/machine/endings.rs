//! How sessions end: the rank evicts or refuses the client, the rank retires, or the client closes.

use std::{mem, time::Duration};

use rankfs_proto::{
    Errno, Handle, Instant, RankId, control::Service, mark, ops::Outcome, session::RequestId,
};

use super::{
    Casualty, ClientMachine, Ending, Notice, Out, SessionEnd, SessionId, Ticket,
    changes::fate_of_early,
    env::OWN_TICKETS,
    session::{Asked, Purpose, Session},
    syncs::verdict,
    window::Window,
};
use crate::{Error, Lost};

/// How long a client that is closing waits for farewells: enough for the takeover of a silent holder.
const GOODBYE_PATIENCE: Duration = Duration::from_secs(3);
/// How often to see whether a session that should leave has finished its work.
const LEAVE_CHECK: Duration = Duration::from_millis(50);

pub(super) const REVOKED: &str = "this credential has been revoked: ask the administrator for a new one";
const ENDED: &str = "this credential has come to its end: ask the administrator for a new one";

/// The changes that a tombstone lists. None: nobody knows.
type Committed = Option<Vec<(RequestId, Outcome)>>;

pub(super) enum Life {
    Open,
    Closing { tickets: Vec<Ticket>, deadline: Instant },
    Closed(Option<Error>),
}

impl ClientMachine {
    /// Settles all that was sent through the session, and finds the rest of its work another.
    pub(super) fn end_session(&mut self, rank: RankId, why: Ending, committed: Committed) {
        let Some(mut session) = self.sessions.remove(&rank) else { return };
        self.lenders.retain(|lender| *lender != rank);
        self.env.pages.doubt(rank);
        self.env.pages.forget_earlier_connections(rank);
        self.env.programs.end_session(session.id);
        self.hang_up(&mut session, &why);
        let queries = session.take_queries();
        let unsent = session.window.take_unsent();
        let Session { id, window, new, .. } = *session;
        let changes = self.settle_window(id, window, committed, &why);
        let failure = match &why {
            Ending::Refused(reason) => Some(Error::Refused(reason.clone())),
            Ending::Closed => Some(Error::Closed),
            Ending::Evicted | Ending::Retired => self.has_stopped().then_some(Error::Stopped),
        };
        for order in unsent {
            match &failure {
                Some(error) => self.env.finish(order.ticket, Err(error.clone())),
                None => self.place(order),
            }
        }
        queries.into_iter().for_each(|asked| self.ask_elsewhere(rank, asked, failure.as_ref()));
        if why == Ending::Evicted {
            mark!("client: was evicted");
            self.env.stats.evictions += 1;
        }
        self.censuses.note_missed_holds();
        // Without a session, no census would ask what we hold open.
        if failure.is_none() && matches!(self.life, Life::Open) {
            let heir = self.routes.map.resolve(rank);
            if why == Ending::Evicted || (heir != rank && self.may_hold_any()) {
                self.session(heir);
            } else if self.sessions.is_empty() {
                self.session(Handle::ROOT.rank);
            }
        }
        if !new || why != Ending::Closed {
            self.env.notices.push_back(Notice::SessionEnded(SessionEnd { session: id, why, changes }));
        }
    }

    /// For a credential whose date has passed. No daemon lets it in, so no message can say that.
    pub(crate) fn end_with_credential(&mut self, out: &mut Out) {
        if self.shut_out.is_none() {
            tracing::error!("{ENDED}");
            self.shut_out(Error::Refused(ENDED.to_owned()));
            out.append(&mut self.env.out);
        }
    }

    /// No rank will serve us again and no monitor will say where they are, so all that waits must fail.
    pub(super) fn shut_out(&mut self, refusal: Error) {
        self.shut_out = Some(refusal.clone());
        self.sealed.clear();
        let reason = if let Error::Refused(reason) = &refusal { reason.clone() } else { refusal.to_string() };
        self.monitors.close(&mut self.env);
        self.appeals.close(&mut self.env);
        self.close_spares();
        self.fail_reads(&refusal);
        while let Some(&rank) = self.sessions.keys().next() {
            self.end_session(rank, Ending::Refused(reason.clone()), None);
        }
        self.fail_resting(&refusal);
        self.goodbyes.give_up(&mut self.env);
        self.review_unmapped();
    }

    pub(super) fn fail_reads(&mut self, error: &Error) {
        self.env.programs.review_all_soon();
        let mut reads: Vec<_> = self.reads.drain().map(|(ticket, _)| ticket).collect();
        reads.extend(self.tallies.take_tickets());
        reads.sort_unstable();
        reads.into_iter().for_each(|ticket| self.env.finish(ticket, Err(error.clone())));
    }

    pub(super) fn fail_resting(&mut self, error: &Error) {
        for (_, order) in mem::take(&mut self.resting) {
            self.env.finish(order.ticket, Err(error.clone()));
        }
    }

    pub(super) fn tick_endings(&mut self) {
        for rank in self.ranks() {
            if self.sessions.get(&rank).is_some_and(|session| session.leaving) {
                self.try_to_leave(rank);
            }
        }
        self.goodbyes.tick(&self.routes.map, &mut self.env);
        self.goodbyes.tell_monitors(&self.monitors, &mut self.env);
    }

    pub(super) fn start_closing(&mut self, ticket: Ticket, patience: Duration) {
        match &mut self.life {
            Life::Closed(lost) => self.env.finish(ticket, verdict(lost.clone())),
            Life::Closing { tickets, .. } => tickets.push(ticket),
            Life::Open => {
                self.life = Life::Closing { tickets: vec![ticket], deadline: self.env.now + patience };
                self.fail_reads(&Error::Closed);
                self.review_unmapped();
            }
        }
    }

    pub(super) fn go_on_closing(&mut self) {
        let Life::Closing { mut deadline, .. } = self.life else { return };
        if !self.has_changes() {
            deadline = deadline.min(self.env.now + GOODBYE_PATIENCE);
        }
        let out_of_time = self.env.is_due(deadline);
        for rank in self.ranks() {
            if out_of_time || !self.sessions[&rank].has_changes() {
                self.end_session(rank, Ending::Closed, None);
            }
        }
        if out_of_time || (self.sessions.is_empty() && self.goodbyes.is_empty() && self.resting.is_empty()) {
            self.finish_closing();
        } else if let Life::Closing { deadline: kept, .. } = &mut self.life {
            *kept = deadline;
        }
    }

    fn finish_closing(&mut self) {
        self.fail_resting(&Error::Closed);
        self.goodbyes.give_up(&mut self.env);
        self.monitors.close(&mut self.env);
        self.close_spares();
        self.appeals.close(&mut self.env);
        self.finish_syncs();
        let lost = self.check_nothing_lost().err();
        if let Life::Closing { tickets, .. } = mem::replace(&mut self.life, Life::Closed(lost.clone())) {
            tickets.into_iter().for_each(|ticket| self.env.finish(ticket, verdict(lost.clone())));
        }
    }

    /// Whatever we hold open must stay known to the rank that has it, which is about to be the heir.
    /// And a drain is in no hurry, so it waits for the session's file locks and uncommitted blocks rather than
    /// take them from a running job.
    fn try_to_leave(&mut self, rank: RankId) {
        let stays_known = !self.may_hold_any()
            || match self.routes.map.service(rank) {
                Some(Service::Draining { heir }) => !self.session(heir).0.new,
                _ => false,
            };
        let session = &self.sessions[&rank];
        let has_programs = self.env.programs.move_from(session.id, self.env.now);
        if stays_known
            && !has_programs
            && session.is_idle()
            && session.stays == 0
            && !self.locks.any_through(session.id)
        {
            mark!("client: left a retiring rank");
            return self.end_session(rank, Ending::Retired, None);
        }
        self.env.wake_by(self.env.now + LEAVE_CHECK);
    }

    /// Says goodbye, unless the rank should keep the results of changes that are still undecided.
    fn hang_up(&mut self, session: &mut Session, why: &Ending) {
        let done_with_it = match why {
            Ending::Evicted => true,
            Ending::Refused(_) => false,
            Ending::Retired => !session.new && session.window.is_empty(),
            // A hello that has had no welcome may still have opened a session.
            Ending::Closed => session.has_said_hello && session.window.is_empty(),
        };
        if done_with_it {
            let heir_can_ask = *why == Ending::Retired && self.may_hold_any();
            let has_untold_uses = !heir_can_ask && (self.censuses.has_used_files() || !self.held.is_empty());
            self.goodbyes.start(
                session.host,
                session.token,
                mem::take(&mut session.link),
                has_untold_uses,
                &mut self.env,
            );
        } else {
            session.link.close(&mut self.env);
        }
    }

    /// No change that was sent is ever sent again under another session, unless it was safely `Moved`.
    fn settle_window(
        &mut self,
        session: SessionId,
        window: Window,
        committed: Committed,
        why: &Ending,
    ) -> Vec<Casualty> {
        let (mut casualties, mut others) = (Vec::new(), Vec::new());
        for (id, sent) in window.into_open() {
            let fate = committed.as_ref().ok_or(Lost::Unknown).and_then(|committed| {
                committed
                    .iter()
                    .find(|(listed, _)| *listed == id)
                    .map(|(_, outcome)| outcome.clone())
                    .ok_or(Lost::Discarded)
            });
            let told = sent.told();
            let misled = sent.order.given.is_some() && fate == Ok(Outcome::Error(Errno::Stale));
            if told.is_some()
                || !(misled
                    || matches!(
                        fate,
                        Ok(Outcome::Moved(_) | Outcome::Error(Errno::LockLost | Errno::TextBusy))
                    ))
            {
                let fate = told.clone().map_or(fate.clone(), |told| fate_of_early(told, fate.clone()));
                let (ticket, change) = (sent.order.ticket, sent.order.change.clone());
                casualties.extend((!OWN_TICKETS.contains(&ticket)).then_some(Casualty {
                    ticket,
                    change,
                    told,
                    fate,
                }));
            }
            // The others may be placed again, which must wait until it is known whether anything was lost.
            if sent.told().is_some() || fate == Ok(Outcome::Done) {
                self.settle(session, sent, fate);
            } else {
                others.push((sent, fate));
            }
        }
        self.end_locks(session, why);
        others.into_iter().for_each(|(sent, fate)| self.settle(session, sent, fate));
        casualties
    }

    fn ask_elsewhere(&mut self, rank: RankId, asked: Asked, failure: Option<&Error>) {
        match (self.take_read(&asked), failure) {
            (Some(_), Some(error)) => self.env.finish(asked.ticket, Err(error.clone())),
            (Some(open), None) => self.ask(asked.ticket, open),
            (None, None) if asked.purpose == Purpose::Shadow => self.forget_shadow(rank, asked.ticket),
            (None, _) => {}
        }
    }
}
