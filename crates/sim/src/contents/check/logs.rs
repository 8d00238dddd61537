//! Files that are appended to. A read finds whole records, each once, in an order that agrees with what is known.

use super::{Change, Sight};
use crate::{
    contents::record::{Action, NEVER, Record, Stamp, byte, stamp_of},
    promise,
};

struct Entry<'a> {
    change: &'a Change<'a>,
    stamp: Stamp,
    length: usize,
    /// When another client first saw it, and at which offset.
    seen: Option<(u64, usize)>,
}

impl Entry<'_> {
    fn seen(&self) -> u64 {
        self.seen.map_or(NEVER, |(tick, _)| tick)
    }
}

pub fn check(record: &Record, base: u64, changes: &[Change<'_>], sights: &[Sight<'_>]) {
    let mut entries = Vec::new();
    for change in changes {
        if let Action::Write { stamp, length, .. } = change.call.action {
            entries.push(Entry { change, stamp, length: length as usize, seen: None });
        }
    }
    for sight in sights {
        let complain = |what: &str, changes: &[&Change<'_>]| {
            let calls = changes.iter().map(|change| format!("\n  {}", record.describe(change.call)));
            format!("{what}: {}{}", record.describe(sight.call), calls.collect::<String>())
        };
        let is_rotation = |change: &&Change<'_>| {
            matches!(change.call.action, Action::Truncate(_)) && change.call.began < sight.call.ended
        };
        let rotations: Vec<_> = changes.iter().filter(is_rotation).collect();
        if let Action::Stat(size) = sight.call.action {
            let possible = entries.iter().filter(|entry| entry.change.call.began < sight.call.ended);
            let owed = possible
                .clone()
                .filter(|entry| rotations.is_empty() && entry.change.is_owed_to(sight, entry.seen()));
            let length = |entry: &Entry<'_>| entry.length as u64;
            let (least, most) =
                (base + owed.map(length).sum::<u64>(), base + possible.map(length).sum::<u64>());
            promise!(
                (least..=most).contains(&size),
                "{}",
                complain(&format!("the size is not in {least}..={most}"), &[])
            );
            continue;
        }
        let (mut shown, mut at) = (Vec::<usize>::new(), 0);
        while let Some(&first) = sight.bytes.get(at) {
            let is_here = |entry: &Entry<'_>| {
                entry.stamp == stamp_of(first, 0) && entry.change.call.began < sight.call.ended
            };
            let Some(index) = entries.iter().position(is_here) else {
                return promise!(false, "{}", complain(&format!("no record begins at {at}"), &[]));
            };
            let entry @ &Entry { change, stamp, length, .. } = &entries[index];
            let is_whole = sight.bytes[at..]
                .iter()
                .copied()
                .take(length)
                .eq((0..length as u64).map(|at| byte(stamp, at)));
            promise!(is_whole, "{}", complain(&format!("the record at {at} is torn"), &[change]));
            promise!(!shown.contains(&index), "{}", complain("a record is there twice", &[change]));
            promise!(
                entry.seen.is_none_or(|(_, offset)| offset == at),
                "{}",
                complain("a record has moved", &[change])
            );
            for before in shown.iter().map(|&before| entries[before].change) {
                // If it was buffered, a killed job's record goes wherever the end is when it arrives.
                let is_late = change.is_late() && before.client != change.client && !record.commits_appends;
                let follows_a_rerun = record.commits_appends && change.killed < before.call.began;
                let is_out_of_order = (change.precedes(before, entry.seen()) && !is_late) || follows_a_rerun;
                promise!(
                    !is_out_of_order,
                    "{}",
                    complain("two records have changed places", &[change, before])
                );
            }
            for cut in rotations.iter().filter(|cut| cut.is_owed_to(sight, NEVER)) {
                promise!(
                    !change.precedes(cut, entry.seen()),
                    "{}",
                    complain("a record has outlived a truncation", &[change, cut])
                );
            }
            if change.client != sight.client {
                entries[index].seen.get_or_insert((sight.call.ended, at));
            }
            shown.push(index);
            at += length;
        }
        for (index, entry) in
            entries.iter().enumerate().filter(|(_, entry)| entry.change.is_owed_to(sight, entry.seen()))
        {
            let may_be_dropped = rotations.iter().any(|cut| !cut.precedes(entry.change, NEVER));
            promise!(
                shown.contains(&index) || may_be_dropped,
                "{}",
                complain("a record is missing", &[entry.change])
            );
        }
    }
}
