//! Telling a dead client from one that this rank has not got round to.
//!
//! An eviction can lose early replies, so silence is held against nobody while the rank is paused, behind or cut off.
//! It is journaled as it grows, so that takeovers do not keep a dead client's locks for ever.

use std::time::Duration;

use rankfs_proto::{
    Instant, mark,
    probe::Breach,
    time::{EVICT_AFTER, RENEW_EVERY},
};
use serde::{Deserialize, Serialize};

use super::Session;
use crate::{Rank, ledger::Edit, namespace::Step, rows::SessionNo, tasks::Goal};

/// A client that is heard after this much silence may have been waiting in a queue, with others behind it.
const STRAGGLING: Duration = Duration::from_secs(10);
/// Those get this long to follow it.
const AFTER_STRAGGLER: Duration = RENEW_EVERY;
/// Clients on bad links could straggle for ever, and must not keep a dead one's locks as long.
const EVICT_REGARDLESS_AFTER: Duration = Duration::from_secs(600);
/// A client that has missed two renewals may be cut off, and then cannot say that its jobs wait.
const REPORT_AFTER: Duration = Duration::from_secs(8);
const JOURNAL_EVERY: Duration = Duration::from_secs(2);
/// A holder that is behind journals first after this long, and then each time that its term has doubled.
const JOURNAL_WHILE_BEHIND: Duration = Duration::from_secs(1);

/// For how long holders have listened for a session in vain, at least.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Absence {
    /// Each term up to when its holder was last caught up. This counts towards `EVICT_AFTER`.
    proven: Duration,
    /// With the time in which they were behind. This counts only towards `EVICT_REGARDLESS_AFTER`.
    pub total: Duration,
}

impl Session {
    pub fn silence(&self, now: Instant) -> Duration {
        self.absence(now).proven
    }

    /// As a holder that is caught up would journal it.
    fn absence(&self, now: Instant) -> Absence {
        let (inherited, since) = (self.inherited_silence.unwrap_or_default(), now - self.heard);
        Absence { proven: inherited.proven + since, total: inherited.total + since }
    }

    /// What to journal in place of `journaled`, if it is time to.
    fn grown_absence(&self, journaled: Absence, now: Instant, caught_up: bool) -> Option<Absence> {
        let absence = self.absence(now);
        if caught_up {
            return (absence.proven >= journaled.proven + JOURNAL_EVERY).then_some(absence);
        }
        let step = JOURNAL_WHILE_BEHIND.max((now - self.heard) / 2);
        let due = self.inherited_silence.is_some() && absence.total >= journaled.total + step;
        due.then_some(Absence { total: absence.total, ..journaled })
    }

    fn is_overdue(&self, now: Instant, caught_up: bool) -> bool {
        let Absence { proven, total } = self.absence(now);
        if !caught_up && proven >= EVICT_AFTER {
            mark!("rank: puts off an eviction while stragglers arrive");
        }
        let too_long = (caught_up && proven >= EVICT_AFTER) || total >= EVICT_REGARDLESS_AFTER;
        self.lease_end <= now && (self.expelled || too_long)
            || Breach::HastyEviction.planted() && (now - self.heard).as_secs() > 0
    }

    /// Returns whether it is a straggler, as each is that follows a takeover.
    pub(super) fn hear(&mut self, now: Instant) -> bool {
        let silence = now - std::mem::replace(&mut self.heard, now);
        self.inherited_silence.take().is_some() || silence >= STRAGGLING
    }
}

impl Rank {
    /// Time in which this process did not run is not the clients' silence.
    pub(crate) fn excuse_silence(&mut self, pause: Duration) {
        self.last_straggler = self.now.instant;
        for session in self.sessions.values_mut() {
            session.heard = (session.heard + pause).min(self.now.instant);
        }
    }

    /// Nor is time in which it may have been this holder that was out of reach. Without the store it serves
    /// nobody anyway, and without the monitors, a client that has not found it yet never could.
    pub(crate) fn excuse_isolation(&mut self, time: Duration) {
        let (now, has_store) = (self.now.instant, !self.lease.is_stalled(self.now.instant));
        if has_store && self.hears_monitors {
            return;
        }
        for session in self.sessions.values_mut().filter(|it| !has_store || it.inherited_silence.is_some()) {
            session.heard = (session.heard + time).min(now);
        }
    }

    /// Only those whose connection stands. One that was closed was most likely closed by its process's death.
    pub(crate) fn silent_clients(&self) -> Option<String> {
        let is_silent = |it: &Session| it.conn.is_some() && self.now.instant - it.heard >= REPORT_AFTER;
        let mut silent = self.sessions.iter().filter(|(_, session)| is_silent(session));
        let (first, count) = (self.name_of(*silent.next()?.0), 1 + silent.count());
        Some(format!("clients that have fallen silent and may be cut off: {count}, among them {first}"))
    }

    /// A welcome waits for this edit, so an absence in the journal proves that no lease has been granted since.
    pub(super) fn end_absence(&mut self, no: SessionNo) {
        if self.db.ledger().sessions.get(&no).is_some_and(|record| !record.absence.total.is_zero()) {
            self.edit_ledger(Edit::Absent { session: no, absence: Absence::default() });
        }
    }

    fn is_caught_up(&self) -> bool {
        self.now.instant - self.last_straggler >= AFTER_STRAGGLER
    }

    /// Each eviction is a task, so that thousands of them take their turns with the living clients' work.
    pub(crate) fn judge_silence(&mut self) {
        let (now, caught_up) = (self.now.instant, self.is_caught_up());
        let mut overdue = Vec::new();
        for (&no, session) in &mut self.sessions {
            if session.is_overdue(now, caught_up) && !std::mem::replace(&mut session.eviction_queued, true) {
                overdue.push(no);
            }
        }
        overdue.into_iter().for_each(|no| self.spawn(Goal::Evict(no)));
        self.journal_absences(caught_up);
    }

    /// The client may have been heard while the task waited.
    pub(crate) fn evict_if_overdue(&mut self, no: SessionNo) -> Step<()> {
        self.admit()?;
        let (now, caught_up) = (self.now.instant, self.is_caught_up());
        let Some(session) = self.sessions.get_mut(&no) else { return Ok(()) };
        session.eviction_queued = false;
        if session.is_overdue(now, caught_up) {
            self.evict(no);
        }
        Ok(())
    }

    /// Only of sessions with no connection, since those cannot come back without a hello.
    fn journal_absences(&mut self, caught_up: bool) {
        let away = self.sessions.iter().filter(|(_, session)| session.conn.is_none());
        let grown = away.filter_map(|(&no, session)| {
            let journaled = self.db.ledger().sessions.get(&no)?.absence;
            let absence = session.grown_absence(journaled, self.now.instant, caught_up)?;
            Some(Edit::Absent { session: no, absence })
        });
        grown.collect::<Vec<_>>().into_iter().for_each(|edit| _ = self.edit_ledger(edit));
    }
}
