//! Judges a history. It knows only what clients know, and what was done to the cluster.
//! docs/checks.md has the reasoning.

mod answers;
mod calls;
pub mod contents;
mod model;
mod search;
mod service;
#[cfg(test)]
mod tests;
mod timeline;
pub mod trees;

use serde::{Deserialize, Serialize};

pub use self::{calls::Call, timeline::Timeline};
use super::history::{Clock, Event, Fate, History, Time};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Promise {
    Linearizable,
    EarlyReplies,
    Fsync,
    FreshInodes,
    Locks,
    WritesKept,
    TrueBytes,
    Appends,
    LossReported,
    KilledJobs,
    SealedTrees,
    RemovedTrees,
    Versions,
    NoErrors,
    Intact,
    NoCrashes,
    LiveClients,
    Takeover,
    OtherRanks,
    Bystanders,
    HealthyServers,
    HonestStatus,
    /// Not the file system's promise but the checker's: that it came to a verdict, on some work.
    Checked,
}

impl Promise {
    /// Whether a few seconds without a processor are enough to break it.
    pub fn is_timely(self) -> bool {
        matches!(
            self,
            Promise::OtherRanks | Promise::Bystanders | Promise::HealthyServers | Promise::HonestStatus
        )
    }
}

pub struct Finding {
    pub promise: Promise,
    pub time: Time,
    pub what: String,
}

pub struct Evidence<'a> {
    pub history: &'a History,
    pub clock: Clock,
    /// In the order of sending.
    pub calls: Vec<Call<'a>>,
    pub timeline: Timeline<'a>,
}

impl Evidence<'_> {
    pub fn of(history: &History) -> Evidence<'_> {
        let mut calls: Vec<_> = history.logs.iter().flat_map(calls::of).collect();
        calls::mark_sights_of_held_bytes(&mut calls);
        calls.sort_by_key(|call| call.sent);
        Evidence { history, clock: history.clock(), calls, timeline: Timeline::of(history) }
    }

    /// Every breach, oldest first, and how much of file contents was checked.
    pub fn findings(&self) -> (Vec<Finding>, contents::Totals) {
        let mut findings = Vec::new();
        answers::check(self, &mut findings);
        answers::check_locks(self, &mut findings);
        service::check(self, &mut findings);
        trees::check(self, &mut findings);
        let totals = contents::check(self, &mut findings);
        findings.extend(self.history.events().filter_map(|(_, time, event)| match event {
            Event::Broken(promise, what) => Some(Finding { promise: *promise, time, what: what.clone() }),
            _ => None,
        }));
        findings.extend(self.gap().map(|what| {
            let time = self.history.events().map(|(_, time, _)| time).max().unwrap_or_default();
            Finding { promise: Promise::Checked, time, what: what.to_owned() }
        }));
        findings.sort_by_key(|finding| finding.time);
        (findings, totals)
    }

    fn gap(&self) -> Option<&'static str> {
        if !self.calls.iter().any(|call| call.fate == Some(Fate::Safe)) {
            return Some("no change became safe");
        }
        let audited = self.history.events().any(|(_, _, event)| matches!(event, Event::Audited));
        (!audited).then_some("the history ends without an audit: see `rankfs chaos audit`")
    }
}
