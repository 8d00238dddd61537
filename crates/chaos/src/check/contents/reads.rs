//! What one read of a whole file may show.

use std::{
    collections::{HashMap, HashSet},
    ops::Range,
};

use super::{
    calls::{Call, Opening},
    writes::Write,
};
use crate::{
    check::{Evidence, Promise},
    history::{NEVER, Time},
    jobs::{FileCall, Run, Source},
};

type Verdict = Result<(), (Promise, String)>;

pub struct Read<'a> {
    pub call: &'a Call<'a>,
    pub opening: &'a Opening<'a>,
    pub runs: &'a [Run],
    /// When the `open` or the lock was sent that renewed its view of the file.
    pub since: Time,
    /// When that lock was granted.
    pub granted: Option<Time>,
}

/// The writes to a file, as they stand to one read.
struct Sight<'a> {
    evidence: &'a Evidence<'a>,
    /// Those that were sent before the read ended.
    possible: &'a [Write<'a>],
    by_stamp: HashMap<u64, &'a Write<'a>>,
    owed: Vec<&'a Write<'a>>,
}

impl<'a> Read<'a> {
    pub fn all_of(evidence: &Evidence<'_>, opening: &'a Opening<'a>) -> Vec<Read<'a>> {
        let is_judged = |call: &&Call<'_>| match call.what {
            FileCall::Read => true,
            // An eviction may take back records that it has already read, and others then come in their place.
            FileCall::Follow => {
                !evidence.timeline.may_be_evicted(opening.client.log, call.sent, call.returned)
            }
            _ => false,
        };
        let reads = opening.calls.iter().filter(is_judged).filter_map(move |call| {
            let (runs, lock) = (call.reply?.as_ref().ok()?, opening.lock_at(call.sent));
            let since = lock.map_or(opening.opened, |lock| lock.sent);
            Some(Read { call, opening, runs, since, granted: lock.map(|lock| lock.returned) })
        });
        reads.collect()
    }

    pub fn length(&self) -> u64 {
        self.runs.iter().map(|run| run.length).sum()
    }

    pub fn check(&self, evidence: &Evidence<'_>, writes: &[Write<'_>]) -> Verdict {
        let possible = &writes[..writes.partition_point(|write| write.call.sent <= self.call.returned)];
        let by_stamp = possible.iter().filter_map(|write| Some((write.stamp()?, write))).collect();
        let owed = possible.iter().filter(|write| write.is_owed_to(evidence, self)).collect();
        let sight = Sight { evidence, possible, by_stamp, owed };
        if writes.iter().any(|write| write.range().is_none()) {
            self.check_log(&sight)
        } else {
            self.check_ranges(&sight)
        }
    }

    fn placed_runs(&self) -> impl Iterator<Item = (Range<u64>, Source)> {
        self.runs.iter().scan(0, |at, run| {
            *at += run.length;
            Some((*at - run.length..*at, run.source))
        })
    }

    fn check_ranges(&self, sight: &Sight<'_>) -> Verdict {
        let length = self.length();
        for (range, source) in self.placed_runs() {
            if source == Source::Zeros {
                sight.check_blank(&range, "zeros")?;
                continue;
            }
            let (write, skip) = sight.writer_of(&range, source)?;
            if write.range().map(|written| written.start + skip) != Some(range.start) {
                return sight.breach(
                    Promise::TrueBytes,
                    format!("bytes {range:?} are out of place"),
                    &[write],
                );
            }
            if let Some(later) = sight.owed_over(&range).find(|later| write.precedes(later)) {
                let promise =
                    if write.call.killed == NEVER { Promise::WritesKept } else { Promise::KilledJobs };
                let what = format!("bytes {range:?} are from the first of these, and not from the second");
                return sight.breach(promise, what, &[write, later]);
            }
        }
        sight.check_blank(&(length..u64::MAX), "beyond the end")?;
        sight.check_length(length)
    }

    /// A log consists of whole records, each once, and in an order that agrees with what is known.
    fn check_log(&self, sight: &Sight<'_>) -> Verdict {
        let (mut shown, mut latest) = (HashSet::new(), None::<&Write<'_>>);
        for (range, source) in self.placed_runs() {
            let (write, skip) = sight.writer_of(&range, source)?;
            let is_whole = skip == 0 && range.end - range.start == write.length();
            if !is_whole && write.call.succeeded() {
                return sight.breach(
                    Promise::Appends,
                    format!("bytes {range:?} are only part of a record"),
                    &[write],
                );
            }
            if is_whole && !shown.insert(write.stamp()) {
                return sight.breach(Promise::Appends, format!("bytes {range:?} repeat a record"), &[write]);
            }
            match latest {
                Some(before) if write.precedes(before) => {
                    return sight.breach(
                        Promise::Appends,
                        "these are in the wrong order".into(),
                        &[write, before],
                    );
                }
                Some(before) if before.call.sent > write.call.sent => {}
                _ => latest = Some(write),
            }
        }
        match sight.owed.iter().find(|write| !shown.contains(&write.stamp())) {
            Some(write) => {
                sight.breach(Promise::WritesKept, "a record is missing or cut short".into(), &[write])
            }
            None => Ok(()),
        }
    }
}

impl<'a> Sight<'a> {
    fn writer_of(
        &self,
        range: &Range<u64>,
        source: Source,
    ) -> Result<(&'a Write<'a>, u64), (Promise, String)> {
        if let Source::Write { stamp, skip } = source
            && let Some(write) = self.by_stamp.get(&stamp)
            && skip + (range.end - range.start) <= write.length()
        {
            return Ok((write, skip));
        }
        Err((Promise::TrueBytes, format!("bytes {range:?} are {source:?}, which nobody wrote to this file")))
    }

    fn owed_over(&self, range: &Range<u64>) -> impl Iterator<Item = &'a Write<'a>> {
        let overlaps = |other: Range<u64>| other.start < range.end && range.start < other.end;
        self.owed.iter().copied().filter(move |write| write.range().is_some_and(overlaps))
    }

    /// Only a truncation can take bytes away.
    fn check_blank(&self, range: &Range<u64>, what: &str) -> Verdict {
        for write in self.owed_over(range).filter(|write| write.stamp().is_some()) {
            let first = write.range().map_or(0, |written| written.start).max(range.start);
            let may_drop_it = |cut: &Write<'_>| {
                matches!(cut.call.what, FileCall::Truncate(length) if *length <= first)
                    && !cut.precedes(write)
            };
            if !self.possible.iter().any(may_drop_it) {
                let promise =
                    if write.call.killed == NEVER { Promise::WritesKept } else { Promise::KilledJobs };
                return self.breach(promise, format!("bytes from {first} are {what}"), &[write]);
            }
        }
        Ok(())
    }

    /// Something must have made the file that long, and not have been truncated since.
    fn check_length(&self, length: u64) -> Verdict {
        let explains = |write: &Write<'_>| {
            let end = write
                .range()
                .map_or(0, |range| if write.stamp().is_some() { range.end } else { range.start });
            let undoes = |cut: &&Write<'_>| {
                matches!(cut.call.what, FileCall::Truncate(to) if *to < length) && write.precedes(cut)
            };
            end >= length && !self.owed.iter().any(undoes)
        };
        if length == 0 || self.possible.iter().rev().any(explains) {
            return Ok(());
        }
        self.breach(Promise::TrueBytes, format!("nothing explains a length of {length}"), &[])
    }

    fn breach(&self, promise: Promise, what: String, writes: &[&Write<'_>]) -> Verdict {
        Err((promise, writes.iter().fold(what, |text, write| text + "\n" + &write.show(self.evidence))))
    }
}
