//! Telling a dead client from one that this rank has not got round to.
//!
//! An eviction can lose early replies and locks, so silence is held against nobody while the rank is paused, behind or cut
//! off, nor against a client that tells the monitors or the standbys that it cannot connect. And a silent client may only be
//! behind a switch that is down, so it keeps its session for long unless somebody waits for it (`rank/evictions.rs`).
//! It is journaled as it grows, so that takeovers do not keep a dead client's locks for ever.

use std::{sync::Arc, time::Duration};

use rankfs_namespace::rows::SessionNo;
use rankfs_proto::{
    Identity, Instant,
    access::Node,
    control::{BEACON_EVERY, VOUCH_EVERY},
    hash::HashSet,
    mark,
    probe::Breach,
    time::{EVICT_AFTER, EVICT_REGARDLESS_AFTER, SLOWEST_STORE},
};

use super::{Session, Sessions, join::MAX_SESSIONS, stragglers::STRAGGLING};
use crate::{
    coherence::Coherence,
    context::Context,
    ledger::{Absence, Edit},
    tasks::{Goal, Progress},
};

/// A client that has missed two renewals may be cut off, and then cannot say that its jobs wait.
const REPORT_AFTER: Duration = Duration::from_secs(8);
const JOURNAL_EVERY: Duration = Duration::from_secs(2);
/// Beyond `EVICT_AFTER` nobody waits for the figure, and a dead rack has hundreds of sessions.
const JOURNAL_SELDOM: Duration = Duration::from_secs(30);
/// A holder that is behind journals first after this long, and then each time that its term has doubled.
const JOURNAL_WHILE_BEHIND: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Verdict {
    Keep,
    EvictIfAwaited,
    Evict,
}

/// Who is in touch with this rank.
#[derive(Default)]
pub struct Contacts {
    /// Those that it has heard lately.
    pub nodes: HashSet<Node>,
    /// Only those that appeal, or whose connection stands. One that was closed was most likely closed by its process's death.
    pub silent: Vec<SessionNo>,
}

impl Contacts {
    pub fn silent_clients(&self, cx: &Context) -> Option<String> {
        let first = self.silent.iter().find(|no| cx.db.ledger().sessions.contains_key(no))?;
        let (first, count) = (cx.name_of(*first), self.silent.len());
        Some(format!("clients that have fallen silent and may be cut off: {count}, among them {first}"))
    }
}

impl Session {
    /// For administrators, who should see it grow although the client appeals.
    pub fn silence(&self, now: Instant) -> Duration {
        self.inherited_silence.unwrap_or_default().proven + (now - self.silent_since())
    }

    /// As a holder that is caught up would journal it.
    fn absence(&self, now: Instant) -> Absence {
        let (earlier, since) =
            (self.inherited_silence.unwrap_or_default(), now - self.silent_since().max(self.vouched_until));
        Absence { proven: earlier.proven + since, total: earlier.total + since }
    }

    /// What to journal in place of `journaled`, if it is time to.
    fn grown_absence(&self, journaled: Absence, now: Instant, caught_up: bool) -> Option<Absence> {
        let absence = self.absence(now);
        if caught_up {
            let step = if journaled.proven < EVICT_AFTER { JOURNAL_EVERY } else { JOURNAL_SELDOM };
            return (absence.proven >= journaled.proven + step).then_some(absence);
        }
        let step = JOURNAL_WHILE_BEHIND.max((now - self.heard) / 2);
        let due = self.inherited_silence.is_some() && absence.total >= journaled.total + step;
        due.then_some(Absence { total: absence.total, ..journaled })
    }

    fn verdict(&self, cx: &Context, coherence: &Coherence, no: SessionNo, caught_up: bool) -> Verdict {
        let now = cx.now.instant;
        let Absence { proven, total } = self.absence(now);
        let is_given_up = || cx.db.ledger().sessions.get(&no).is_some_and(|record| record.is_given_up());
        if Breach::HastyEviction.planted() && (now - self.heard).as_secs() > 0 {
            Verdict::Evict
        } else if !coherence.has_lapsed(no, now) {
            Verdict::Keep
        } else if total >= EVICT_REGARDLESS_AFTER || (self.is_cut_off && is_given_up()) {
            Verdict::Evict
        } else if proven < EVICT_AFTER {
            Verdict::Keep
        } else if caught_up && self.inherited_silence.is_some() && cx.db.ledger().commands.contains(&no) {
            // It has most likely been killed, and would keep the takeover from ending.
            Verdict::Evict
        } else if caught_up {
            Verdict::EvictIfAwaited
        } else {
            mark!("rank: puts off an eviction while stragglers arrive");
            Verdict::Keep
        }
    }

    fn excuse(&mut self, time: Duration, now: Instant) {
        self.heard = (self.heard + time).min(now);
        self.vouched_until = (self.vouched_until + time).min(now).max(self.vouched_until);
    }

    /// Returns its silence if it is a straggler, as each is that follows a takeover.
    pub fn hear(&mut self, now: Instant) -> Option<Duration> {
        self.last_message_at = now;
        let silence = now - self.silent_since();
        self.heard = now;
        (self.inherited_silence.take().is_some() || silence >= STRAGGLING).then_some(silence.max(STRAGGLING))
    }
}

impl Sessions {
    /// Time in which this process did not run is not the clients' silence.
    pub fn excuse_silence(&mut self, cx: &mut Context, pause: Duration) {
        self.stragglers.note_outage(cx.now.instant);
        for session in self.sessions.values_mut() {
            session.excuse(pause, cx.now.instant);
        }
    }

    /// Nor is time in which it may have been this holder that was out of reach. Without the store it serves nobody anyway. But
    /// a store, or a holder, that only limps stalls all the time, so a stall is excused only once it has proved to be long.
    pub fn excuse_isolation(&mut self, cx: &mut Context, mut time: Duration, may_be_out_of_reach: bool) {
        let (now, before) = (cx.now.instant, self.stalled_for);
        self.stalled_for = (before + time).min(now - cx.outbox.lease().stalled_from());
        if self.stalled_for <= SLOWEST_STORE && !may_be_out_of_reach {
            self.counted_silence_at = Some(now);
            return;
        } else if before <= SLOWEST_STORE && self.stalled_for > SLOWEST_STORE {
            time = self.stalled_for;
        }
        for session in self.sessions.values_mut() {
            session.excuse(time, now);
        }
    }

    /// Lately enough that no moment of it falls between two beacons.
    pub fn has_lately_counted_silence(&self, now: Instant) -> bool {
        self.counted_silence_at.is_some_and(|at| now - at < 5 * BEACON_EVERY)
    }

    /// Its client lives, so its silence starts afresh, for this holder and for the next.
    pub fn vouch_for(&mut self, cx: &mut Context, no: SessionNo, limits: Option<&Identity>) {
        let Some(session) = self.sessions.get_mut(&no).filter(|session| !session.is_cut_off) else { return };
        if let Some(limits) = limits.filter(|_| session.inherited_silence.is_some()) {
            session.identity = Arc::new(limits.clone());
        }
        mark!("rank: keeps a client that appeals");
        session.vouched_until = cx.now.instant + VOUCH_EVERY;
        session.inherited_silence.iter_mut().for_each(|earlier| *earlier = Absence::default());
        self.end_absence(cx, no);
    }

    pub fn seems_alive(&self, no: SessionNo, now: Instant) -> bool {
        self.sessions.get(&no).is_some_and(|session| session.absence(now).proven < EVICT_AFTER)
    }

    pub fn note_contacts(&self, now: Instant, slice: &[SessionNo], contacts: &mut Contacts) {
        for (no, it) in self.among(slice) {
            let appeals = it.vouched_until > it.heard && now - it.vouched_until < REPORT_AFTER;
            if now - it.heard < REPORT_AFTER {
                contacts.nodes.extend(it.inherited_silence.is_none().then(|| it.identity.node()));
            } else if now - it.silent_since() >= REPORT_AFTER && (it.conn.is_some() || appeals) {
                contacts.silent.push(no);
            }
        }
    }

    /// A welcome waits for this edit, so an absence in the journal proves that no lease has been granted since.
    pub fn end_absence(&mut self, cx: &mut Context, no: SessionNo) {
        if cx.db.ledger().sessions.get(&no).is_some_and(|record| !record.absence.total.is_zero()) {
            cx.edit_ledger(Edit::Absent { session: no, absence: Absence::default() });
            self.sessions.entry(no).and_modify(|session| session.is_as_inherited = false);
        }
    }

    /// Whether this holder would have heard that session by now.
    fn is_caught_up(&self, cx: &Context, session: &Session) -> bool {
        !self
            .stragglers
            .may_hide(cx.now.instant, cx.now.instant - session.silent_since().max(session.vouched_until))
    }

    pub fn judge_silence(
        &mut self,
        cx: &mut Context,
        coherence: &Coherence,
        slice: &[SessionNo],
        is_awaited: impl Fn(&Context, SessionNo) -> bool,
    ) {
        let is_crowded = self.sessions.len() > MAX_SESSIONS / 2;
        let is_overdue = |no, session: &Session| match session.verdict(
            cx,
            coherence,
            no,
            self.is_caught_up(cx, session),
        ) {
            Verdict::Keep => false,
            // The living also wait for the room that it takes.
            Verdict::EvictIfAwaited if is_crowded || !session.account.may_cache() => true,
            Verdict::EvictIfAwaited => {
                is_awaited(cx, no) || session.absence(cx.now.instant).proven >= self.longest_silence
            }
            Verdict::Evict => true,
        };
        let overdue = self.among(slice).filter(|&(no, session)| is_overdue(no, session));
        for no in overdue.map(|(no, _)| no).collect::<Vec<_>>() {
            self.queue_eviction(cx, no);
        }
        self.journal_absences(cx, slice);
    }

    /// Somebody needs what this session holds. Returns whether it has been silent for long enough to be evicted for that.
    pub fn demand(&mut self, cx: &mut Context, coherence: &Coherence, no: SessionNo) -> bool {
        let is_overdue = self.may_evict(cx, coherence, no);
        if is_overdue {
            self.queue_eviction(cx, no);
        }
        is_overdue
    }

    fn may_evict(&self, cx: &Context, coherence: &Coherence, no: SessionNo) -> bool {
        let verdict = |session: &Session| session.verdict(cx, coherence, no, self.is_caught_up(cx, session));
        self.sessions.get(&no).is_some_and(|session| verdict(session) != Verdict::Keep)
    }

    /// Each eviction is a task, so that thousands of them take their turns with the living clients' work.
    fn queue_eviction(&mut self, cx: &mut Context, no: SessionNo) {
        if self.sessions.get_mut(&no).is_some_and(|it| !std::mem::replace(&mut it.eviction_queued, true)) {
            cx.spawn(Goal::Evict(no));
        }
    }

    /// The client may have been heard while the task waited. Returns whether it evicted it.
    pub fn evict_if_overdue(
        &mut self,
        cx: &mut Context,
        coherence: &mut Coherence,
        no: SessionNo,
    ) -> Progress<bool> {
        cx.admit()?;
        let overdue = self.may_evict(cx, coherence, no);
        self.sessions.entry(no).and_modify(|session| session.eviction_queued = overdue);
        if overdue {
            self.run_deposits(cx, no)?;
            self.evict(cx, coherence, no);
        }
        Ok(overdue)
    }

    /// Only of sessions with no connection, since those cannot come back without a hello.
    fn journal_absences(&mut self, cx: &mut Context, slice: &[SessionNo]) {
        let away = self.among(slice).filter(|(_, session)| session.conn.is_none());
        let grown = away.filter_map(|(no, session)| {
            let journaled = cx.db.ledger().sessions.get(&no)?.absence;
            let absence = session.grown_absence(journaled, cx.now.instant, self.is_caught_up(cx, session))?;
            Some(Edit::Absent { session: no, absence })
        });
        grown.collect::<Vec<_>>().into_iter().for_each(|edit| _ = cx.edit_ledger(edit));
    }
}
