//! The checks on what clients were told. They take no account of faults.

use std::collections::BTreeMap;

use rustc_hash::{FxHashMap, FxHashSet};

use super::{
    Evidence, Finding, Promise,
    model::{Model, Step, Value, chain},
    search::{Certainty, Failure, linearize, whole_search},
};
use crate::{
    history::{Answer, Clock, Event, Fate, Op},
    layout::{Cell, SLOTS},
};

/// How many changes to show from before the offending part.
const CHANGES_SHOWN: usize = 4;
/// A longer offending part is not shortened further.
const MAX_SHRUNK: usize = 2000;

pub fn check(evidence: &Evidence<'_>, findings: &mut Vec<Finding>) {
    let model = Model { given: given_inodes(evidence, findings) };
    let mut cells: BTreeMap<_, Vec<Step<'_>>> = BTreeMap::new();
    for step in evidence.calls.iter().filter_map(Step::of) {
        // No call touches two lasting files, so each is checked by itself.
        let (cell, op) = (step.call.cell, step.call.op);
        let file = match op {
            Op::Read(slot) | Op::Set(slot, _) if cell.usage().is_lasting() => Some(slot),
            _ => None,
        };
        cells.entry((cell, file)).or_default().push(step);
    }
    cells
        .iter_mut()
        .filter(|((cell, _), _)| matches!(cell, Cell::Private(..)))
        .for_each(|(_, steps)| chain(steps));
    findings.extend(
        cells.iter().filter_map(|((cell, _), steps)| check_cell(&model, *cell, steps, evidence.clock)),
    );
    let vouched_for = evidence.calls.iter().filter(|call| call.synced && call.fate != Some(Fate::Safe));
    findings.extend(vouched_for.map(|call| {
        let what = format!("a change was lost after fsync had succeeded\n{}", call.show(evidence.clock));
        Finding { promise: Promise::Fsync, time: call.settled, what }
    }));
}

fn given_inodes(evidence: &Evidence<'_>, findings: &mut Vec<Finding>) -> FxHashSet<u64> {
    let mut makers = FxHashMap::default();
    for call in &evidence.calls {
        if let Some(Answer::Done { inode: Some(inode), .. }) = call.answer
            && let Some(first) = makers.insert(*inode, call)
        {
            let (first, second) = (first.show(evidence.clock), call.show(evidence.clock));
            let what = format!("an inode number was given out twice\n{first}\n{second}");
            findings.push(Finding { promise: Promise::FreshInodes, time: call.answered, what });
        }
    }
    makers.into_keys().collect()
}

fn check_cell(model: &Model, cell: Cell, steps: &[Step<'_>], clock: Clock) -> Option<Finding> {
    Some(match linearize(model, [Value::Absent; SLOTS], steps).err()? {
        Failure::TooWide(time) => {
            let what = format!("too many calls to {cell} overlap for the search");
            Finding { promise: Promise::Checked, time, what }
        }
        Failure::Impossible { culprit, last_certain } => {
            let part = explain(model, steps, culprit, &last_certain, clock);
            let what = format!("no order explains these calls to {cell}\n{part}");
            Finding { promise: Promise::Linearizable, time: steps[culprit].deadline, what }
        }
    })
}

/// The smallest offending part: from the last certain state to the first impossible reply, without the reads
/// that the contradiction does not need.
fn explain(model: &Model, steps: &[Step<'_>], culprit: usize, certain: &Certainty, clock: Clock) -> String {
    let end = steps[culprit].deadline;
    let mut part: Vec<_> = certain.outstanding.clone();
    part.sort_unstable();
    part.extend((certain.next..steps.len()).take_while(|&index| steps[index].call.sent <= end));
    if part.len() <= MAX_SHRUNK {
        for read in part.clone().into_iter().filter(|&index| index != culprit && !steps[index].is_change()) {
            let rest: Vec<_> =
                part.iter().filter(|&&index| index != read).map(|&index| steps[index]).collect();
            if let Err(Failure::Impossible { culprit, .. }) = whole_search(model, certain.state, &rest)
                && rest[culprit].deadline <= end
            {
                part.retain(|&index| index != read);
            }
        }
    }
    let earlier = (0..certain.next).rev().filter(|index| steps[*index].is_change() && !part.contains(index));
    let earlier: Vec<_> = earlier.take(CHANGES_SHOWN).collect();
    let show = |&index: &usize| {
        format!("{} {}", if index == culprit { "!" } else { " " }, steps[index].call.show(clock))
    };
    let mut lines: Vec<_> = earlier.iter().rev().map(show).collect();
    lines.push(format!("so at {} the names held {:?}; then:", clock.show(certain.time), certain.state));
    lines.extend(part.iter().map(show));
    lines.join("\n")
}

/// No two clients have one lock at once, unless the earlier may have lost its session.
pub fn check_locks(evidence: &Evidence<'_>, findings: &mut Vec<Finding>) {
    let tenures = evidence.history.events().filter_map(|(log, until, event)| match *event {
        Event::Locked { slot, since } if !evidence.timeline.may_be_evicted(log, since, until) => {
            Some((slot, since, until, &log.name))
        }
        _ => None,
    });
    let mut tenures: Vec<_> = tenures.collect();
    tenures.sort_unstable();
    for pair in tenures.windows(2) {
        let ((slot, _, until, first), (next_slot, since, _, second)) = (pair[0], pair[1]);
        if slot == next_slot && since < until {
            let until = evidence.clock.show(until);
            let what = format!("{second} got shared{slot}/lock, which {first} had until {until}");
            findings.push(Finding { promise: Promise::Locks, time: since, what });
        }
    }
}
