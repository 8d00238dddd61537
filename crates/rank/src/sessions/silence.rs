//! Telling a dead client from one that this rank has not got round to.
//!
//! An eviction can lose early replies, so silence is held against nobody while the rank is paused or behind.
//! It is journaled as it grows, so that takeovers do not keep a dead client's locks for ever.

use std::time::Duration;

use rankfs_proto::{
    Instant, mark,
    probe::Breach,
    time::{EVICT_AFTER, RENEW_EVERY},
};

use super::Session;
use crate::{Rank, ledger::Note, rows::SessionNo};

/// A client that is heard after this much silence may have been waiting in a queue, with others behind it.
const STRAGGLING: Duration = Duration::from_secs(10);
/// Those get this long to follow it.
const AFTER_STRAGGLER: Duration = RENEW_EVERY;
/// Clients on bad links could straggle for ever, and must not keep a dead one's locks as long.
const EVICT_REGARDLESS_AFTER: Duration = Duration::from_secs(600);
const JOURNAL_EVERY: Duration = Duration::from_secs(2);

impl Session {
    pub fn silence(&self, now: Instant) -> Duration {
        self.inherited_silence.unwrap_or_default() + (now - self.heard)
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

    /// A welcome waits for this note, so an absence in the journal proves that no lease has been granted since.
    pub(super) fn end_absence(&mut self, no: SessionNo) {
        if self.db.ledger().sessions.get(&no).is_some_and(|record| !record.absent_for.is_zero()) {
            self.note(Note::Absent { session: no, time: Duration::ZERO });
        }
    }

    pub(crate) fn judge_silence(&mut self) {
        let now = self.now.instant;
        let caught_up = now - self.last_straggler >= AFTER_STRAGGLER;
        let limit = if caught_up { EVICT_AFTER } else { EVICT_REGARDLESS_AFTER };
        let overdue = self.sessions.iter().filter(|(_, session)| {
            if !caught_up && session.silence(now) >= EVICT_AFTER {
                mark!("rank: puts off an eviction while stragglers arrive");
            }
            session.lease_end <= now && (session.expelled || session.silence(now) >= limit)
                || Breach::HastyEviction.planted() && (now - session.heard).as_secs() > 0
        });
        overdue.map(|(&no, _)| no).collect::<Vec<_>>().into_iter().for_each(|no| self.evict(no));
        if caught_up {
            self.journal_absences();
        }
    }

    /// Only of sessions with no connection, since those cannot come back without a hello.
    fn journal_absences(&mut self) {
        let away = self.sessions.iter().filter(|(_, session)| session.conn.is_none());
        let grown = away.filter_map(|(&no, session)| {
            let (time, record) = (session.silence(self.now.instant), self.db.ledger().sessions.get(&no)?);
            (time >= record.absent_for + JOURNAL_EVERY).then_some(Note::Absent { session: no, time })
        });
        grown.collect::<Vec<_>>().into_iter().for_each(|note| _ = self.note(note));
    }
}
