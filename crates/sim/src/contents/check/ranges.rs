//! Files that are written at offsets. Each position is checked by itself, and so is the file's length.

use rustc_hash::FxHashMap;

use super::{Change, Sight};
use crate::{
    contents::record::{Action, NEVER, Record, Stamp, Tick, stamp_of},
    promise,
};

pub fn check(record: &Record, base: u64, changes: &[Change<'_>], sights: &[Sight<'_>]) {
    // An append that follows a loss may land anywhere, since its job no longer knows where the file ends.
    let follows_a_loss = |append: &&Change<'_>| {
        matches!(append.call.action, Action::Write { appends: true, .. })
            && changes.iter().filter(|earlier| !earlier.is_kept).any(|earlier| {
                earlier.call.began < append.call.began
                    && record.had_trouble(append.client, earlier.call.began..append.call.ended)
            })
    };
    let judged_until = changes.iter().find(follows_a_loss).map_or(NEVER, |append| append.call.began);
    // By stamp and position, when another client first saw that byte.
    let mut seen = FxHashMap::<(Stamp, u64), Tick>::default();
    for sight in sights.iter().take_while(|sight| sight.call.ended < judged_until) {
        let possible = &changes[..changes.partition_point(|change| change.call.began < sight.call.ended)];
        if let Action::Stat(size) = sight.call.action {
            check_length(record, base, possible, sight, Some(size), Some(size));
        }
        let Action::Read(asked) = &sight.call.action else { continue };
        let end = asked.start + sight.bytes.len() as u64;
        promise!(end <= asked.end, "too many bytes: {}", record.describe(sight.call));
        let near: Vec<_> =
            possible.iter().filter(|change| touches(&change.call.action, asked.start, asked.end)).collect();
        let mut versions = Vec::new();
        // Beyond the end, a position counts as a zero: it must have been truncated, or never written.
        for position in asked.clone() {
            let stamp = sight
                .bytes
                .get((position - asked.start) as usize)
                .map_or(0, |&byte| stamp_of(byte, position));
            versions.clear();
            versions.extend(near.iter().filter_map(|&change| {
                let value = stamp_at(&change.call.action, position)?;
                Some(Version { change, value, seen: seen.get(&(value, position)).copied().unwrap_or(NEVER) })
            }));
            check_register(record, sight, &versions, 0, stamp, || {
                format!("byte {position} has stamp {stamp}")
            });
            if versions
                .iter()
                .any(|version| stamp != 0 && version.value == stamp && version.change.client != sight.client)
            {
                seen.entry((stamp, position)).or_insert(sight.call.ended);
            }
        }
        check_length(
            record,
            base,
            possible,
            sight,
            (end > asked.start).then_some(end),
            (end < asked.end).then_some(end),
        );
    }
}

/// Each position exists or does not, so the two that bound the length are checked like bytes.
fn check_length(
    record: &Record,
    base: u64,
    possible: &[Change<'_>],
    sight: &Sight<'_>,
    at_least: Option<u64>,
    at_most: Option<u64>,
) {
    let last = at_least.and_then(|length| length.checked_sub(1)).map(|position| (position, true));
    for (position, exists) in last.into_iter().chain(at_most.map(|position| (position, false))) {
        let version = |change| Some(Version { change, value: makes_exist(change, position)?, seen: NEVER });
        let versions: Vec<_> = possible.iter().filter_map(version).collect();
        let what = || format!("the file {} byte {position}", if exists { "has" } else { "ends before" });
        check_register(record, sight, &versions, position < base, exists, what);
    }
}

/// What one change does to one position.
struct Version<'a, T> {
    change: &'a Change<'a>,
    value: T,
    seen: Tick,
}

/// The value that was found must be that of some version which no owed one replaces.
fn check_register<T: PartialEq>(
    record: &Record,
    sight: &Sight<'_>,
    versions: &[Version<'_, T>],
    initial: T,
    found: T,
    what: impl Fn() -> String,
) {
    let owed = || versions.iter().rev().filter(|version| version.change.is_owed_to(sight, version.seen));
    // What a killed job has overwritten on its own client, before anybody flushed it, shares that job's fate.
    let is_under_a_late_one = |change: &Change<'_>| {
        let mut late = versions.iter().map(|version| version.change).filter(|late| late.is_late());
        late.any(|late| {
            late.client == change.client && (change.acknowledged..change.flushed).contains(&late.acknowledged)
        })
    };
    let replaces = |later: &Version<'_, T>, &Version { change, seen, .. }: &Version<'_, T>| {
        // What others saw before its job was killed is committed, and has its place like a flushed write.
        let has_its_place = later.seen < later.change.killed || !later.change.is_late();
        let is_rerun = change.killed < later.change.call.began && has_its_place;
        change.precedes_openly(later.change, seen)
            || change.killed < later.change.ordered_from
            || (is_rerun && !is_under_a_late_one(later.change))
    };
    // A killed job's write further on does not take away the length that an earlier write needs for its own bytes.
    let only_lengthens = |later: &Version<'_, T>| {
        later.value == found
            && later.change.is_late()
            && matches!(later.change.call.action, Action::Write { .. })
    };
    let may_show = |version: &Version<'_, T>| {
        version.value == found && !owed().any(|later| replaces(later, version) && !only_lengthens(later))
    };
    let is_right = versions.iter().rev().any(may_show) || (found == initial && owed().next().is_none());
    let story = || {
        let recent = versions.iter().rev().take(12).rev().map(|version| {
            let owed = if version.change.is_owed_to(sight, version.seen) { "owed" } else { "    " };
            format!("\n  {owed} {}", record.describe(version.change.call))
        });
        recent.collect::<String>()
    };
    promise!(is_right, "{}: {}{}", what(), record.describe(sight.call), story());
}

fn touches(action: &Action, start: u64, end: u64) -> bool {
    !matches!(*action, Action::Write { offset: Some(offset), length, .. } if offset >= end || offset + length <= start)
}

fn stamp_at(action: &Action, position: u64) -> Option<Stamp> {
    match *action {
        Action::Write { stamp, offset: Some(offset), length, .. } => {
            (offset..offset + length).contains(&position).then_some(stamp)
        }
        Action::Truncate(size) => (size <= position).then_some(0),
        Action::Allocate { ref zero, .. } => zero.contains(&position).then_some(0),
        _ => None,
    }
}

/// Whether the file has this position after the change, if the change decides that.
fn makes_exist(change: &Change<'_>, position: u64) -> Option<bool> {
    match change.call.action {
        Action::Write { offset: Some(offset), length, .. } => (position < offset + length).then_some(true),
        Action::Truncate(size) => Some(position < size),
        Action::Allocate { min_size, .. } => (position < min_size).then_some(true),
        _ => None,
    }
}
