//! What is promised of one write or truncation: to which reads it is owed, and which writes it cannot land on.

use std::{collections::HashMap, ops::Range, ptr};

use super::{
    calls::{Call, Opening},
    reads::Read,
};
use crate::{
    check::{Evidence, timeline::AFTERMATH},
    history::{NEVER, Time},
    jobs::{FileCall, Source},
};

pub struct Write<'a> {
    pub call: &'a Call<'a>,
    pub opening: &'a Opening<'a>,
    /// The call that told its writer that others can see it. A truncation is its own.
    flush: Option<&'a Call<'a>>,
    /// From then on it is durable: it was synced, or another client saw it.
    durable: Time,
    is_under_lock: bool,
    /// No error of its opening says, and no fault suggests, that it was lost before a flush.
    is_undisturbed: bool,
}

impl<'a> Write<'a> {
    /// Those to one file, in the order of sending.
    pub fn all(evidence: &Evidence<'_>, openings: &'a [Opening<'a>], reads: &[Read<'a>]) -> Vec<Write<'a>> {
        let mut writes: Vec<_> =
            openings.iter().flat_map(|opening| Write::all_of(evidence, opening)).collect();
        writes.sort_by_key(|write| write.call.sent);
        let by_stamp: HashMap<_, _> =
            (0..).zip(&writes).map(|(index, write)| (write.stamp(), index)).collect();
        for (read, run) in reads.iter().flat_map(|read| read.runs.iter().map(move |run| (read, run))) {
            if let Source::Write { stamp, skip: 0 } = run.source
                && let Some(write) = by_stamp.get(&Some(stamp)).map(|index: &usize| &mut writes[*index])
                && run.length == write.length()
                && !ptr::eq(write.opening.client, read.opening.client)
            {
                write.durable = write.durable.min(read.call.returned);
            }
        }
        writes
    }

    fn all_of(evidence: &Evidence<'_>, opening: &'a Opening<'a>) -> Vec<Write<'a>> {
        let (mut writes, mut flush, mut durable) = (Vec::new(), None, NEVER);
        let is_undisturbed = !opening.may_fail(evidence, NEVER);
        for call in opening.calls.iter().rev() {
            match call.what {
                FileCall::Sync if call.succeeded() => (flush, durable) = (Some(call), call.returned),
                FileCall::Close if call.succeeded() && !opening.is_mapped() => flush = Some(call),
                FileCall::Unlock if call.succeeded() => flush = Some(call),
                FileCall::Unmap if call.succeeded() && !opening.may_fail(evidence, call.returned) => {
                    flush = Some(call)
                }
                FileCall::Write { .. } | FileCall::Truncate(_) => {
                    let flush = if matches!(call.what, FileCall::Truncate(_)) { Some(call) } else { flush };
                    let (flush, durable) = if call.succeeded() { (flush, durable) } else { (None, NEVER) };
                    let is_under_lock = opening.lock_at(call.sent).is_some();
                    writes.push(Write { call, opening, flush, durable, is_under_lock, is_undisturbed });
                }
                _ => {}
            }
        }
        writes
    }

    /// None for a truncation.
    pub fn stamp(&self) -> Option<u64> {
        if let FileCall::Write { stamp, .. } = self.call.what { Some(*stamp) } else { None }
    }

    pub fn length(&self) -> u64 {
        if let FileCall::Write { length, .. } = self.call.what { *length } else { 0 }
    }

    /// The bytes that it replaces. None for an append.
    pub fn range(&self) -> Option<Range<u64>> {
        match *self.call.what {
            FileCall::Write { at, length, .. } => at.map(|at| at..at + length),
            FileCall::Truncate(length) => Some(length..u64::MAX),
            _ => None,
        }
    }

    /// Whether the read must show it, or something that may have come later.
    pub fn is_owed_to(&self, evidence: &Evidence<'_>, read: &Read<'_>) -> bool {
        let client = self.opening.client;
        if self.durable < read.since {
            return true;
        }
        if client.died < read.call.returned {
            return false;
        }
        let Some(flush) = self.flush else {
            // What a killed job wrote is kept, though nobody is told when it can be seen.
            let was_killed = self.call.succeeded() && self.call.killed != NEVER;
            return was_killed && self.is_undisturbed && read.opening.client.is_audit();
        };
        let is_published = flush.returned < read.since
            || (self.is_under_lock && read.granted.is_some_and(|granted| flush.sent < granted))
            || (ptr::eq(client, read.opening.client) && self.call.returned < read.since);
        // An eviction can take back what was flushed before its end, but a later flush must report the loss.
        is_published
            && !evidence.timeline.may_be_evicted(client.log, flush.sent + AFTERMATH, read.call.returned)
    }

    /// Whether it must lie beneath the other, if both take effect.
    pub fn precedes(&self, later: &Write<'_>) -> bool {
        let began = later.call.sent;
        let handed_over = |flush: &Call<'_>| self.is_under_lock && later.is_under_lock && flush.sent < began;
        self.flush.is_some_and(|flush| flush.returned < began || handed_over(flush))
            || self.call.killed < began
            || (ptr::eq(self.opening.client, later.opening.client)
                && self.call.succeeded()
                && self.call.returned < began)
    }

    pub fn show(&self, evidence: &Evidence<'_>) -> String {
        let flush = self.flush.map(|flush| format!("\n  then {}", flush.show(evidence.clock)));
        let kill = (self.call.killed != NEVER)
            .then(|| format!(", killed by {}", evidence.clock.show(self.call.killed)));
        format!("{}{}{}", self.call.show(evidence.clock), kill.unwrap_or_default(), flush.unwrap_or_default())
    }
}
