//! Judges what jobs read from files against what jobs wrote. docs/checks.md has the rules.
//!
//! Close-to-open consistency gives writes no single order. So each read is checked by itself: it must show every
//! write that it is *owed*, unless another write may have come later.

mod calls;
mod reads;
#[cfg(test)]
mod tests;
mod writes;

use std::collections::BTreeMap;

use rankfs_proto::time::EVICT_AFTER;
use serde::Serialize;

use self::{
    calls::{Call, Opening},
    reads::Read,
    writes::Write,
};
use super::{
    Evidence, Finding, Promise,
    service::{is_full, is_healthy},
    timeline::Span,
};
use crate::{
    faults::Kind,
    history::{Event, NEVER, SECOND, Time},
    jobs::FileCall,
    layout::Layout,
};

/// The longest that other jobs on a mount, or their ranks, may keep a job waiting. A store that stalls adds its own time.
const BYSTANDER_LIMIT: Time = SECOND / 4;

/// How much was checked.
#[derive(Default, Serialize)]
pub struct Totals {
    pub files: usize,
    pub writes: usize,
    pub bytes_written: u64,
    pub reads: usize,
    pub bytes_read: u64,
    pub locks: usize,
    pub killed_jobs: usize,
    pub failed_calls: usize,
    /// The calls of bystanders that no fault could excuse, and the longest of their waits.
    pub timed_calls: usize,
    pub longest_wait_ms: u64,
    /// The same, without the time for which the store itself had stalled.
    pub longest_own_wait_ms: u64,
}

pub fn check(evidence: &Evidence<'_>, findings: &mut Vec<Finding>) -> Totals {
    let clients = calls::clients(evidence.history);
    let mut files: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for opening in calls::openings(evidence.history, &clients) {
        files.entry(opening.path).or_default().push(opening);
    }
    let mut totals = Totals { files: files.len(), ..Totals::default() };
    for (path, openings) in &files {
        let mut report =
            |promise, time, what| findings.push(Finding { promise, time, what: format!("{path}: {what}") });
        let reads: Vec<_> = openings.iter().flat_map(|opening| Read::all_of(evidence, opening)).collect();
        let writes = Write::all(evidence, openings, &reads);
        for read in &reads {
            if let Err((promise, what)) = read.check(evidence, &writes) {
                report(promise, read.call.sent, format!("{what}\n{}", read.call.show(evidence.clock)));
            }
        }
        for opening in openings {
            for (promise, call, what) in wrong_errors(evidence, opening) {
                report(promise, call.sent, format!("{what}\n{}", call.show(evidence.clock)));
            }
        }
        for (first, second) in shared_locks(evidence, openings) {
            let (first, then) = (first.show(evidence.clock), second.show(evidence.clock));
            report(Promise::Locks, second.returned, format!("two had the lock at once\n{then}\n{first}"));
        }
        for call in openings.iter().flat_map(|opening| unhindered_calls(evidence, opening)) {
            let wait = call.returned - call.sent;
            totals.timed_calls += 1;
            totals.longest_wait_ms = totals.longest_wait_ms.max(wait / 1000);
            let stalled = evidence.timeline.store_stalled_for(call.sent, call.returned);
            totals.longest_own_wait_ms = totals.longest_own_wait_ms.max((wait - stalled) / 1000);
            if wait - stalled > BYSTANDER_LIMIT {
                let what =
                    "no fault had touched this call's rank or its mount, and the store does not explain it";
                report(Promise::Bystanders, call.sent, format!("{what}\n{}", call.show(evidence.clock)));
            }
        }
        totals.writes += writes.len();
        totals.bytes_written += writes.iter().map(Write::length).sum::<u64>();
        totals.reads += reads.len();
        totals.bytes_read += reads.iter().map(Read::length).sum::<u64>();
        for call in openings.iter().flat_map(|opening| &opening.calls) {
            totals.locks += usize::from(*call.what == FileCall::Lock);
            totals.failed_calls += usize::from(call.error().is_some());
        }
    }
    for (log, time, event) in evidence.history.events() {
        match event {
            Event::JobKilled(_) => totals.killed_jobs += 1,
            // A mapping reports an error by a signal.
            Event::JobFailed { began, what }
                if !evidence.timeline.may_be_evicted(log, *began, time)
                    && !is_full(&evidence.timeline, *began, time) =>
            {
                findings.push(Finding {
                    promise: Promise::NoErrors,
                    time,
                    what: format!("a job failed: {what}"),
                });
            }
            _ => {}
        }
    }
    totals
}

/// An error needs an eviction, or else says that a full store had no room. The latter loses nothing. Once it has said
/// that bytes are lost, an opening must go on saying so.
fn wrong_errors<'a>(
    evidence: &Evidence<'_>,
    opening: &'a Opening<'a>,
) -> Vec<(Promise, &'a Call<'a>, &'static str)> {
    let (mut wrong, mut written, mut lost_at) = (Vec::new(), false, NEVER);
    for call in &opening.calls {
        let writes = matches!(call.what, FileCall::Write { .. });
        let flushes = matches!(call.what, FileCall::Sync | FileCall::Close);
        let had_no_room = call.had_no_room() && is_full(&evidence.timeline, opening.opened, call.returned);
        let may_be_evicted =
            || evidence.timeline.may_be_evicted(opening.client.log, opening.opened, call.returned);
        if call.error().is_some() && !had_no_room && !may_be_evicted() {
            wrong.push((Promise::NoErrors, call, "a call failed, and no fault explains that"));
        }
        if call.succeeded() && call.sent > lost_at && (writes || flushes) && !opening.is_mapped() {
            wrong.push((Promise::LossReported, call, "a call succeeded after this opening had lost writes"));
        }
        // A store to a mapping, or its end, is no call that could fail.
        if call.succeeded()
            && call.sent > evidence.timeline.stop_of(opening.client.log)
            && !opening.is_mapped()
        {
            wrong.push((Promise::LossReported, call, "a client that had stopped answered a call"));
        }
        written |= writes && call.succeeded();
        if flushes && written && call.error().is_some() && !had_no_room {
            lost_at = lost_at.min(call.returned);
        }
        written &= !(*call.what == FileCall::Sync && call.succeeded());
    }
    wrong
}

/// The calls of a bystander that began while its rank, its mount and the store were well.
fn unhindered_calls<'a>(
    evidence: &'a Evidence<'_>,
    opening: &'a Opening<'a>,
) -> impl Iterator<Item = &'a Call<'a>> {
    let (timeline, rank) = (&evidence.timeline, Layout::bystander_rank(opening.path));
    opening.calls.iter().filter(move |call| {
        let (Some(rank), Some(seat)) = (rank, opening.client.log.seat()) else { return false };
        let until = call.returned.min(timeline.own_wait_reaches(call.sent, BYSTANDER_LIMIT));
        // A mount that was killed keeps its grants from its successor until it is evicted.
        let silences = |span: &Span<'_>| span.fault.silenced.contains(&seat);
        let kills = |span: &Span<'_>| {
            silences(span) && matches!(span.fault.kind, Kind::KillClient | Kind::LoseChanges)
        };
        let lately = call.sent.saturating_sub(EVICT_AFTER.as_micros() as Time);
        call.returned != NEVER
            && is_healthy(timeline, rank, call.sent, until)
            && !timeline.felt(call.sent, until).any(silences)
            && !timeline.felt(lately, until).any(kills)
    })
}

/// Pairs of the call that ended a tenure, and of a lock that was granted before that.
fn shared_locks<'a>(
    evidence: &Evidence<'_>,
    openings: &'a [Opening<'a>],
) -> Vec<(&'a Call<'a>, &'a Call<'a>)> {
    let mut tenures: Vec<_> = (openings.iter())
        .flat_map(|opening| opening.tenures().filter(|(_, end)| !opening.may_fail(evidence, end.sent)))
        .collect();
    tenures.sort_by_key(|(lock, _)| lock.returned);
    let pairs = tenures.windows(2).map(|pair| (pair[0].1, pair[1].0));
    pairs.filter(|(end, lock)| lock.returned < end.sent).collect()
}
