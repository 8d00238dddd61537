//! Telling the monitors when a call has waited long, whatever for, so that `rankfs status` does not say healthy.
//!
//! A wait for a file lock is a series of short calls, and so is never reported.

use std::time::Duration;

use rankfs_proto::{Instant, RankId, control::ClientWait, mark};
use rustc_hash::FxHashMap;

use super::{ClientMachine, Ticket};

const REPORT_AFTER: Duration = Duration::from_secs(5);
const REPORT_EVERY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Waits {
    /// When each open call began, and the rank that it was last sent to.
    calls: FxHashMap<Ticket, (Instant, Option<RankId>)>,
    outside: Option<(Duration, String)>,
    next_review: Instant,
}

impl Waits {
    pub fn begin(&mut self, ticket: Ticket, now: Instant) {
        self.calls.insert(ticket, (now, None));
    }

    pub fn sent(&mut self, ticket: Ticket, to: RankId) {
        self.calls.entry(ticket).and_modify(|(_, rank)| *rank = Some(to));
    }

    pub fn end(&mut self, ticket: Ticket) {
        self.calls.remove(&ticket);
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

    /// Timers fire at least as often as a session is renewed, so a new call needs none of its own.
    pub(super) fn review_waits(&mut self) {
        let now = self.env.now;
        if now >= self.env.waits.next_review {
            self.env.waits.next_review = now + REPORT_EVERY;
            let oldest = self.env.waits.calls.values().min().copied();
            let late = oldest.filter(|&(began, _)| now - began >= REPORT_AFTER);
            let own = late.map(|(began, rank)| (now - began, self.cause_of_wait(rank)));
            let wait = own.or_else(|| self.env.waits.outside.clone()).map(|(waited, cause)| {
                mark!("client: reported a long wait");
                ClientWait { client: self.env.config.label.clone(), seconds: waited.as_secs(), cause }
                    .printable()
            });
            self.monitors.report(wait, &mut self.env);
        }
        if !self.env.waits.calls.is_empty() || self.monitors.has_report() {
            self.env.wake_by(self.env.waits.next_review);
        }
    }

    fn cause_of_wait(&self, rank: Option<RankId>) -> String {
        // A sync is sent nowhere, and waits for changes that were.
        let unsafe_changes = || self.sessions.values().find(|session| session.has_changes());
        let Some(session) = rank.map_or_else(unsafe_changes, |rank| self.sessions.get(&rank)) else {
            return "it has no rank map that says where to send a call".to_owned();
        };
        let rank = session.host;
        if session.link.is_welcomed() {
            format!("rank {rank} has not answered a call")
        } else if session.link.is_failing() {
            format!("it cannot connect to the holder of rank {rank}")
        } else {
            format!("the holder of rank {rank} has yet to take its session in")
        }
    }
}
