//! Telling the monitors when a call has waited long, whatever for, or the client has stopped, so that `rankfs status` does not say healthy.
//!
//! One system call is often several calls here, and may also wait in the kernel behind another job's. Each of those
//! can meet a different short outage. So slow calls that follow each other closely count as one wait.
//!
//! A wait for a file lock is a series of quick calls, and so is never reported.

use std::{ops::Range, time::Duration};

use rankfs_proto::{Instant, RankId, control::ClientWait, mark};
use rustc_hash::FxHashMap;

use super::{
    Call, ClientMachine, Payer, Ticket,
    slow_calls::{Cause, OpenCall, SlowLog, WATCHED_FROM},
};
use crate::contents::FIRST_TICKET;

const REPORT_AFTER: Duration = Duration::from_secs(5);
const REPORT_EVERY: Duration = Duration::from_secs(1);
/// About the shortest takeover.
const SLOW_CALL: Duration = Duration::from_millis(500);
const LONGEST_GAP: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Waits {
    calls: FxHashMap<Ticket, OpenCall>,
    log: SlowLog,
    /// Calls that have ended since the last poll, and how long each took. One that went to no rank is a sync.
    uncharged: Vec<(Option<RankId>, Payer, Duration)>,
    /// The latest stretch of time that slow calls have filled, but for short gaps.
    slow_spell: Option<Range<Instant>>,
    outside: Option<(Duration, String)>,
    /// From when to when a call has lately been put off by a limit, for the longest such.
    put_off: Option<Range<Instant>>,
    next_review: Instant,
}

impl Waits {
    pub fn begin(&mut self, ticket: Ticket, call: &Call, now: Instant) {
        self.calls.insert(ticket, OpenCall::new(call, now));
    }

    pub fn sent(&mut self, ticket: Ticket, to: RankId) {
        self.calls.entry(ticket).and_modify(|call| call.sent(to));
    }

    pub fn end(&mut self, ticket: Ticket, now: Instant) {
        if let Some(call) = self.calls.remove(&ticket) {
            self.note(call.began, now);
            self.log.note_end(&call, now);
            // A call that is part of a read or a write is charged with that.
            let payer = call.payer.filter(|_| now > call.began && ticket < FIRST_TICKET);
            self.uncharged.extend(payer.map(|payer| (call.rank, payer, now - call.began)));
        }
    }

    fn note(&mut self, began: Instant, now: Instant) {
        if now - began >= SLOW_CALL {
            let joined = self.slow_spell.take().filter(|spell| began <= spell.end + LONGEST_GAP);
            self.slow_spell = Some(joined.map_or(began, |spell| spell.start.min(began))..now);
        }
    }

    /// How long calls have been slow, if that is worth a report and may not be over.
    fn long_spell(&self, now: Instant) -> Option<Duration> {
        let spell = self.slow_spell.as_ref().filter(|spell| now <= spell.end + LONGEST_GAP + SLOW_CALL)?;
        Some(now - spell.start).filter(|&length| length >= REPORT_AFTER)
    }
}

impl ClientMachine {
    /// Has a wait reported that is no call of this machine's, such as one for the data pool: its length so far and its
    /// cause. It stands until the next use of this method.
    pub fn set_outside_wait(&mut self, wait: Option<(Duration, String)>) {
        if wait.is_some() {
            self.env.wake_by(self.env.waits.next_review);
        }
        self.env.waits.outside = wait;
    }

    /// For a call that a limit on rates is still keeping from this machine. It must be repeated at least once a second.
    pub fn note_put_off(&mut self, now: Instant, waited: Duration) {
        if waited >= REPORT_AFTER {
            let others = self.env.waits.put_off.take().filter(|it| now <= it.end + LONGEST_GAP);
            let began = now.minus(waited);
            self.env.waits.put_off = Some(others.map_or(began, |it| it.start.min(began))..now);
            self.env.wake_by(self.env.waits.next_review);
        }
    }

    /// Tells the monitors, now and whenever it connects to one, something that `status` shows of this client.
    pub fn introduce(&mut self, news: rankfs_proto::control::Control, out: &mut super::Out) {
        self.monitors.introduce(news, &mut self.env);
        out.append(&mut self.env.out);
    }

    /// Timers fire at least as often as a session is renewed, so a new call needs none of its own.
    pub(super) fn review_waits(&mut self) {
        let now = self.env.now;
        self.note_causes();
        if now >= self.env.waits.next_review {
            self.env.waits.next_review = now + REPORT_EVERY;
            let oldest = self.env.waits.calls.values().map(|call| (call.began, call.rank)).min();
            let late = oldest.filter(|&(began, _)| now - began >= REPORT_AFTER);
            let own = late.map(|(began, rank)| (now - began, self.cause_of_wait(rank).to_string()));
            oldest.inspect(|&(began, _)| self.env.waits.note(began, now));
            let spell = self.env.waits.long_spell(now);
            let put_off = self.env.waits.put_off.as_ref().filter(|it| now <= it.end + LONGEST_GAP);
            let limited =
                put_off.map(|it| (now - it.start, "a job is over its limit: see `rankfs limit`".to_owned()));
            let in_turn = || Some((spell?, "one call after another has been slow".to_owned()));
            let report = |has_stopped, (waited, cause): (Duration, String)| {
                let client = self.env.config.label.clone();
                ClientWait { client, seconds: waited.as_secs(), cause, has_stopped }.printable()
            };
            let stop = self.stop.as_ref().map(|stop| report(true, (now - stop.since, stop.loss.to_string())));
            let wait = stop.or_else(|| {
                let wait = own.or_else(|| self.env.waits.outside.clone()).or_else(in_turn).or(limited)?;
                mark!("client: reported a long wait");
                Some(report(false, wait))
            });
            self.monitors.report(wait, &mut self.env);
        }
        if !self.env.waits.calls.is_empty() || self.monitors.has_report() || self.has_stopped() {
            self.env.wake_by(self.env.waits.next_review);
        }
    }

    pub(super) fn charge_waits(&mut self) {
        while let Some((rank, payer, took)) = self.env.waits.uncharged.pop() {
            if let Some(rank) = rank.or_else(|| self.sessions.keys().next().copied()) {
                self.note_call(self.env.now, rank, payer, took, (0, 0));
            }
        }
    }

    fn note_causes(&mut self) {
        let (now, mut calls) = (self.env.now, std::mem::take(&mut self.env.waits.calls));
        for call in calls.values_mut().filter(|call| now - call.began >= WATCHED_FROM) {
            call.waits_for(self.cause_of_wait(call.rank), now);
        }
        self.env.waits.calls = calls;
    }

    fn cause_of_wait(&self, rank: Option<RankId>) -> Cause {
        // A sync is sent nowhere, and waits for changes that were.
        let unsafe_changes = || self.sessions.values().find(|session| session.has_changes());
        let Some(session) = rank.map_or_else(unsafe_changes, |rank| self.sessions.get(&rank)) else {
            return Cause::NoMap;
        };
        let (rank, link) = (session.host, &session.link);
        match link.is_welcomed() {
            true if !session.deferrals.is_empty() => Cause::NoRoom(rank),
            true if link.congestion.is_pausing() => Cause::Congested(rank),
            true if link.silence(self.env.now) >= SLOW_CALL => Cause::Silent(rank),
            true => Cause::Unanswered(rank),
            false if link.is_failing() => Cause::Unreachable(rank),
            false => Cause::NotWelcomed(rank),
        }
    }
}
