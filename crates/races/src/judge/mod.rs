//! Judges a history by what docs/compatibility.md promises.
//!
//! Each byte is judged by itself, as a register ([`bytes`]). A value may be seen if some change wrote it, and no later
//! change that the reader must know of has replaced it. Whether the byte lies inside the file is judged likewise.
//! Whatever overlaps in time may take effect in either order, so a finding is always a fault, though not every fault is found.

mod appends;
mod bytes;
mod changes;
#[cfg(test)]
mod tests;

use std::{collections::HashMap, fmt};

use bytes::{Bytes, View};

use crate::history::{Call, Event, History, PAGE, Way};

#[derive(Clone, Copy, Default)]
pub struct Promise {
    /// Another node's synced changes show at once. Otherwise they need to only after an `open` or a lock.
    pub is_coherent: bool,
    /// A store replaces another node's synced change even if its own page may still hold the value that it stores (B24).
    pub orders_repeated_stores: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    /// A byte had a value that a later change had replaced. That change is lost, or the reader's copy is stale.
    Replaced,
    /// A byte had a value that nobody had written there.
    Unwritten,
    /// A byte read as zero where there was no hole.
    Zeros,
    /// The same, for a byte that a truncation was cutting off just then. That is only counted for `sendfile` and
    /// mappings, which copy from a page long after they have looked at the size, on a local disk too.
    ZerosBesideTruncation,
    /// The same for a `read`, in the rest of the page in which its own node was cutting the file. Linux clears that while
    /// readers copy it, on a local disk too, so it is only counted.
    ZerosBesideTruncationInLastPage,
    /// The file ended, or a mapping gave SIGBUS, before a byte that was there.
    TooShort,
    /// The file had a byte that had been cut off, or never was there.
    TooLong,
    /// An append is not in the file once, whole and in its turn.
    BrokenAppend,
    /// In the end the two nodes read different contents.
    Disagreement,
    FailedCall,
}

#[derive(Debug)]
pub struct Finding {
    pub kind: Kind,
    pub way: Option<Way>,
    pub detail: String,
}

impl Finding {
    pub fn is_fault(&self) -> bool {
        match self.kind {
            Kind::ZerosBesideTruncation => self.way == Some(Way::Read),
            kind => kind != Kind::ZerosBesideTruncationInLastPage,
        }
    }

    pub fn label(&self) -> String {
        match self.way {
            Some(way) => format!("{:?} by {way:?}", self.kind),
            None => format!("{:?}", self.kind),
        }
    }
}

impl fmt::Display for Finding {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}: {}", self.label(), self.detail)
    }
}

/// Returns at most one finding for each event.
pub fn judge(history: &History, promise: Promise) -> Vec<Finding> {
    let failure = |event: &Event| Finding { kind: Kind::FailedCall, way: None, detail: event.to_string() };
    if let Some(event) = history.events.iter().find(|event| matches!(event.call, Call::Failed(_))) {
        // Nobody knows what that call has changed.
        return vec![failure(event)];
    }
    let mut findings = Vec::new();
    let events = appends::place(history).unwrap_or_else(|detail| {
        findings.push(Finding { kind: Kind::BrokenAppend, way: None, detail });
        history.events.clone()
    });

    let mut renewals = HashMap::new();
    let views: Vec<View> = (events.iter())
        .map(|event| {
            let renewed = renewals.entry(event.worker).or_insert(0);
            // Attributes are never out of date.
            let is_current = promise.is_coherent || matches!(event.call, Call::Stat { .. });
            if matches!(event.call, Call::Open | Call::Lock) {
                // A lock passes on all that came before its grant, which is the unlock that it waited for.
                *renewed = if matches!(event.call, Call::Lock) { event.end } else { event.begin };
            }
            View {
                node: event.node,
                begin: event.begin,
                end: event.end,
                renewed: if is_current { event.begin } else { *renewed },
            }
        })
        .collect();
    let mut bytes = Bytes::new(changes::of(&events, &views, history.first_size), promise);

    for (event, &view) in events.iter().zip(&views) {
        let is_cleared = |at| events.iter().any(|other| clears(other, at, event));
        if let Err((kind, at)) = check(&mut bytes, &event.call, view, is_cleared) {
            let way = if let Call::Look { way, .. } = event.call { Some(way) } else { None };
            let causes = bytes.last_changes(at, view).map(|index| format!("\n    after {}", events[index]));
            findings.push(Finding {
                kind,
                way,
                detail: format!("at byte {at} of {event}{}", causes.collect::<String>()),
            });
        }
    }
    let [first, second] = &history.last_contents;
    // A store beyond the end never reaches the file, but may stay in its node's page, as mmap(2) warns.
    let mut pairs = (0..).zip(first.bytes().into_iter().zip(second.bytes()));
    let differs =
        |(at, (one, other))| one != other && !bytes.may_be_stray(at, one) && !bytes.may_be_stray(at, other);
    if first.length() != second.length() || pairs.any(differs) {
        findings.push(Finding {
            kind: Kind::Disagreement,
            way: None,
            detail: format!("{first:?} and {second:?}"),
        });
    }
    findings
}

/// Whether the reader's own kernel was clearing this byte for a truncation.
fn clears(event: &Event, at: u64, read: &Event) -> bool {
    let Call::Truncate { size } = event.call else { return false };
    let overlaps = event.begin <= read.end && read.begin <= event.end;
    event.node == read.node && overlaps && (size..size.next_multiple_of(PAGE)).contains(&at)
}

/// What was wrong with a call's result, and at which byte.
type Verdict = Result<(), (Kind, u64)>;

fn check(bytes: &mut Bytes, call: &Call, view: View, is_cleared: impl Fn(u64) -> bool) -> Verdict {
    let ends_by = |bytes: &mut Bytes, at| {
        if bytes.may_be_absent(at, view) { Ok(()) } else { Err((Kind::TooShort, at)) }
    };
    match call {
        Call::Stat { size } if *size > 0 && !bytes.may_be_present(size - 1, view) => {
            Err((Kind::TooLong, size - 1))
        }
        Call::Stat { size } => ends_by(bytes, *size),
        Call::Store { bus_error_at: Some(page), .. } => ends_by(bytes, *page),
        Call::Look { way, range, got } => {
            let (mut at, mut excused) = (range.start, Ok(()));
            for &(value, length) in &got.0 {
                // Zeros may go on beyond a page that was being cleared.
                let pages =
                    (at.next_multiple_of(PAGE)..at + length).step_by(PAGE as usize).filter(|_| value == 0);
                for at in Vec::from_iter(bytes.samples(at..at + length).into_iter().chain(pages)) {
                    match check_byte(bytes, at, value, *way, view) {
                        Err(Kind::ZerosBesideTruncation) if *way == Way::Read && is_cleared(at) => {
                            excused = excused.and(Err((Kind::ZerosBesideTruncationInLastPage, at)));
                        }
                        Err(Kind::ZerosBesideTruncation) => excused = Err((Kind::ZerosBesideTruncation, at)),
                        verdict => verdict.map_err(|kind| (kind, at))?,
                    }
                }
                at += length;
            }
            if at < range.end {
                ends_by(bytes, if *way == Way::Mapping { at / PAGE * PAGE } else { at })?;
            }
            excused
        }
        _ => Ok(()),
    }
}

fn check_byte(bytes: &mut Bytes, at: u64, value: u8, way: Way, view: View) -> Result<(), Kind> {
    if value != 0 {
        return match bytes.may_hold(at, value, view) {
            true => Ok(()),
            false if bytes.was_written(at, value, view) => Err(Kind::Replaced),
            false => Err(Kind::Unwritten),
        };
    }
    // A mapping shows zeros from the end of the file to the end of its page.
    if bytes.may_be_hole(at, view) || way == Way::Mapping && bytes.may_be_absent(at, view) {
        return Ok(());
    }
    Err(if bytes.is_being_cut(at, view) { Kind::ZerosBesideTruncation } else { Kind::Zeros })
}
