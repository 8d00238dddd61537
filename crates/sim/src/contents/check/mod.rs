//! Holds every byte that was read, and every error, to the promises. docs/checks.md has the rules.
//!
//! The reference for a file is the list of its [`Change`]s. A read must show, at each position, one that nothing
//! *owed* to that read has replaced. That leaves one answer wherever no calls raced, and always for a private file.

mod logs;
mod ranges;

use rankfs_proto::Errno;

use super::{
    files::{Files, Usage},
    record::{Action, Call, NEVER, Record, Tick},
};
use crate::{check::history::ClientId, promise};

/// A write, a truncation or an allocation, with what is promised of it.
struct Change<'a> {
    call: &'a Call,
    client: ClientId,
    /// Its own client must show it from then on.
    acknowledged: Tick,
    /// Every client must show it from then on.
    published: Tick,
    /// Its job was told that others can see it, though an eviction may yet take it back.
    flushed: Tick,
    /// Its job was gone by then.
    killed: Tick,
    /// It lies over what jobs had left that were gone by then, even if it is late itself. An append has no such place.
    ordered_from: Tick,
    /// Whether nothing excuses its loss, though perhaps nobody was told when it could be seen.
    is_kept: bool,
}

/// A read that succeeded, or a look at the size.
struct Sight<'a> {
    call: &'a Call,
    client: ClientId,
    is_audit: bool,
    bytes: &'a [u8],
}

pub fn check(record: &Record, files: &Files, auditor: ClientId) {
    let mut by_opening = vec![Vec::new(); record.openings.len()];
    record.calls.iter().for_each(|call| by_opening[call.opening].push(call));
    for (id, file) in files.all.iter().enumerate() {
        let openings = by_opening.iter().zip(&record.openings).filter(|(_, opening)| opening.file == id);
        let (mut changes, mut sights) = (Vec::new(), Vec::new());
        for (calls, opening) in openings {
            check_errors(record, calls, file.directory.is_none());
            for (index, &call) in calls.iter().enumerate() {
                match (&call.action, &call.result) {
                    (Action::Write { .. } | Action::Truncate(_) | Action::Allocate { .. }, _) => {
                        changes.push(Change::new(record, call, &calls[index..]));
                    }
                    (Action::Read(_) | Action::Stat(_), Some(Ok(bytes))) => {
                        sights.push(Sight {
                            call,
                            client: opening.client,
                            is_audit: opening.client == auditor,
                            bytes,
                        });
                    }
                    _ => {}
                }
            }
        }
        changes.sort_by_key(|change| change.call.began);
        sights.sort_by_key(|sight| sight.call.ended);
        match file.usage {
            Usage::Log { .. } => logs::check(record, file.base, &changes, &sights),
            Usage::Ranges | Usage::Private(_) => ranges::check(record, file.base, &changes, &sights),
        }
    }
}

/// Only an eviction or a full store may fail a call, never a bound. The latter loses nothing. After a flush has given EIO, or an `fsync` has
/// given EIO, or a read has for the opening's lost writes, so must all else.
fn check_errors(record: &Record, calls: &[&Call], is_removed: bool) {
    let mut failed_flush: Option<&Call> = None;
    for &call in calls {
        if call.lacked_room() {
            promise!(
                record.may_lack_room(call),
                "no full store explains this error: {}",
                record.describe(call)
            );
            continue;
        }
        let opening = &record.openings[call.opening];
        if record.stops.get(&opening.client).is_some_and(|&stop| stop < call.ended) {
            let is_refused = matches!(call.result, None | Some(Err(Errno::Io)));
            promise!(is_refused, "a client that has stopped answers: {}", record.describe(call));
            continue;
        }
        let tells_of_a_loss = !is_removed && record.may_tell_of_lost_writes(call);
        let since = match call.action {
            // An evicted client cannot keep a file that has no name.
            Action::Read(_) if !is_removed && !tells_of_a_loss => NEVER,
            // It reports the losses that no sync has yet.
            Action::Sync | Action::Fsync => 0,
            _ => opening.opened,
        };
        let until = if is_removed { NEVER } else { call.ended };
        let meets_held_bytes = record.may_meet_held_bytes(call);
        let is_excused = || meets_held_bytes || record.had_trouble(opening.client, since..until);
        if let Some(flush) = failed_flush.filter(|_| {
            matches!(
                call.action,
                Action::Write { .. } | Action::Allocate { .. } | Action::Flush | Action::Exit | Action::Fsync
            )
        }) {
            // An `fsync` may give EIO for any old trouble, but only news may spoil its opening for good.
            let is_spoilt = || {
                record.had_trouble(opening.client, opening.opened..until) || record.had_loss_to_report(flush)
            };
            let (flush, next) = (record.describe(flush), record.describe(call));
            promise!(!call.succeeded(), "an opening that lost writes has forgotten it:\n{flush}\n{next}");
            promise!(!call.failed() || is_spoilt(), "a stale error has spoilt an opening:\n{flush}\n{next}");
            continue;
        }
        promise!(!call.failed() || is_excused(), "no fault explains this error: {}", record.describe(call));
        let is_for_good = match call.action {
            Action::Flush | Action::Exit => call.failed(),
            Action::Fsync => matches!(call.result, Some(Err(Errno::Io))),
            _ => tells_of_a_loss && !meets_held_bytes,
        };
        failed_flush = failed_flush.or(is_for_good.then_some(call));
    }
}

/// When a sync on its client, through whatever opening, first said that this change is safe. One says nothing of a
/// loss that such a sync has told of already: to the writer's own job, if that is who asks again.
fn vouched_at(record: &Record, change: &Call) -> Tick {
    let writer = &record.openings[change.opening];
    let covers = |sync: &Call| match sync.action {
        Action::Fsync => record.openings[sync.opening].ino == writer.ino,
        Action::Sync => true,
        _ => false,
    };
    let later = record
        .calls
        .iter()
        .filter(|sync| change.succeeded() && sync.began > change.ended && sync.succeeded() && covers(sync));
    let vouching = later.filter(|sync| record.client_of(sync) == writer.client).filter(|sync| {
        let is_writers = record.openings[sync.opening].job == writer.job && writer.killed == NEVER;
        !record.failed_syncs(writer.client, change.ended..sync.ended).any(|(told, by)| {
            told.action == sync.action && covers(told) && (by.job == writer.job || !is_writers)
        })
    });
    vouching.map(|sync| sync.ended).min().unwrap_or(NEVER)
}

impl<'a> Change<'a> {
    /// `calls` are its opening's, from this one on.
    fn new(record: &Record, call: &'a Call, calls: &[&Call]) -> Change<'a> {
        let opening = &record.openings[call.opening];
        let is_write = matches!(call.action, Action::Write { .. });
        let is_append = matches!(call.action, Action::Write { appends: true, .. });
        let flushes =
            calls.iter().filter(|flush| call.succeeded() && flush.succeeded()).filter(
                |flush| match is_write {
                    true => matches!(flush.action, Action::Flush | Action::Exit | Action::Fsync),
                    false => flush.began == call.began,
                },
            );
        // An eviction may take back a flush that rested on an early reply. Once the client knows, no flush may succeed.
        let is_taken_back = |flush: &Call| {
            let mut losses = record
                .losses
                .iter()
                .filter(|loss| (loss.client, loss.file) == (opening.client, opening.file));
            flush.action != Action::Fsync && losses.any(|loss| loss.span.contains(&flush.ended))
        };
        let flushed = flushes.clone().next().map_or(NEVER, |flush| flush.ended);
        let published =
            flushes.clone().find(|flush| !is_taken_back(flush)).map_or(NEVER, |flush| flush.ended);
        let is_kept = published != NEVER || (call.succeeded() && !record.was_at_risk(call));
        // Only from then on, since it may have been lost, and then truncated away.
        let published = published.min(vouched_at(record, call));
        let acknowledged = if call.succeeded() { call.ended } else { NEVER };
        Change {
            call,
            client: opening.client,
            acknowledged,
            published,
            flushed,
            killed: opening.killed,
            ordered_from: if is_append { 0 } else { opening.opened },
            is_kept,
        }
    }

    /// Whether the read must show it, or something that may have come later. Another client saw it at `seen`,
    /// and nobody sees what is not durable.
    fn is_owed_to(&self, sight: &Sight<'_>, seen: Tick) -> bool {
        let is_own = self.client == sight.client && self.acknowledged < sight.call.began;
        self.published.min(seen) < sight.call.began || (self.is_kept && (is_own || sight.is_audit))
    }

    /// Whether it must lie beneath the other, if both take effect.
    fn precedes(&self, later: &Change<'_>, seen: Tick) -> bool {
        // Nothing orders the appends of two clients whose jobs were both killed before they had flushed.
        self.precedes_openly(later, seen) || (self.killed < later.call.began && !later.is_late())
    }

    /// The same, for a reason other than that its job was killed on another client.
    fn precedes_openly(&self, later: &Change<'_>, seen: Tick) -> bool {
        let began = later.call.began;
        if self.client == later.client {
            return self.acknowledged.min(self.killed) < began;
        }
        self.flushed.min(seen) < began
    }

    /// Whether its job was killed before it had flushed this.
    fn is_late(&self) -> bool {
        self.flushed == NEVER && self.killed != NEVER
    }
}
