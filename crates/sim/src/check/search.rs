//! Looks for an order of all steps that respects real time and that the reference file system accepts.
//!
//! The search is complete: it fails only if there is no such order. It is fast because every result is
//! known. A step that changes nothing is placed as soon as it holds, which can never be a mistake, so
//! only concurrent successful changes make it branch, and it visits no state twice.

use std::{
    collections::BTreeSet,
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
};

use rankfs_proto::{
    Errno, Ino, Name,
    ops::{Change, Outcome},
};
use rustc_hash::FxHashSet;

use crate::reference::{Context, Fact, FileSystem, Lag, names_in};

/// A search that needs more states than this fails, rather than pass what it has not checked.
const MOST_STATES: usize = 3_000_000;

/// Something that must happen at one instant between two ticks of the history.
#[derive(Debug)]
pub struct Step {
    pub call: usize,
    pub from: u64,
    pub until: u64,
    pub context: Context,
    pub claim: Claim,
}

#[derive(Debug)]
pub enum Claim {
    Saw(Fact),
    /// In a snapshot.
    SawAtOnce(Vec<Fact>),
    Refused(Change, Errno),
    Did(Change, Outcome),
}

/// A prefix of an order.
#[derive(Clone, Default)]
pub struct Position {
    pub state: FileSystem,
    /// The steps before this one are placed, or `open`.
    next: usize,
    /// The steps that could come next.
    pub open: Vec<usize>,
}

pub struct Stuck {
    /// The longest order found.
    pub best: Position,
    pub gave_up: bool,
}

/// `steps` are sorted by `from`. Returns the final state.
pub fn linearize(steps: &[Step], first: &FileSystem) -> Result<FileSystem, Stuck> {
    // A wrong turn that shows only much later is costly to take back, and another preference may avoid it.
    search(steps, first, |step| step.until)
        .or_else(|stuck| if stuck.gave_up { search(steps, first, |step| step.from) } else { Err(stuck) })
}

/// Tries the steps that could come next in the order of their `preference`.
fn search(steps: &[Step], first: &FileSystem, preference: fn(&Step) -> u64) -> Result<FileSystem, Stuck> {
    let mut seen = FxHashSet::default();
    let mut best = Position::default();
    let start = Position { state: first.clone(), ..Position::default() }.settle(steps);
    // Each with the number of its open steps that have been tried.
    let mut path = vec![(start, 0)];
    while let Some((position, tried)) = path.last_mut().filter(|_| seen.len() < MOST_STATES) {
        if position.open.is_empty() {
            return Ok(position.state.clone());
        } else if *tried == position.open.len() {
            let (position, _) = path.pop().expect("it was just seen");
            best = if position.placed() >= best.placed() { position } else { best };
            continue;
        }
        let mut choices = Vec::from_iter(0..position.open.len());
        choices.sort_by_key(|&index| preference(&steps[position.open[index]]));
        *tried += 1;
        if let Some(next) = position.place(steps, choices[*tried - 1]).filter(|next| seen.insert(next.key()))
        {
            path.push((next, 0));
        }
    }
    Err(Stuck { best, gave_up: !path.is_empty() })
}

impl Position {
    fn placed(&self) -> usize {
        self.next - self.open.len()
    }

    fn key(&self) -> u64 {
        BuildHasherDefault::<DefaultHasher>::new().hash_one((
            self.state.fingerprint(),
            &self.state.lags,
            self.next,
            &self.open,
        ))
    }

    fn place(&self, steps: &[Step], index: usize) -> Option<Position> {
        let step = &steps[self.open[index]];
        let Step { context, until, claim: Claim::Did(change, outcome), .. } = step else { return None };
        let mut next = Position {
            state: self.state.after(context, change, outcome)?,
            next: self.next,
            open: self.open.clone(),
        };
        next.open.remove(index);
        let mut lags = std::mem::take(&mut next.state.lags);
        step.cut_short(&mut lags);
        lags.retain(|lag| next.may_miss(steps, lag.until).any(|ino| ino == lag.ino));
        let watched = BTreeSet::from_iter(next.may_miss(steps, *until));
        lags.extend(
            watched.into_iter().filter_map(|ino| Lag::of(change, [&self.state, &next.state], ino, *until)),
        );
        lags.sort_by_key(|lag| (lag.ino, lag.until));
        next.state.lags = lags;
        Some(next.settle(steps))
    }

    /// The inodes whose counts a step that is yet to be placed may show without a change answered at `until`.
    fn may_miss(&self, steps: &[Step], until: u64) -> impl Iterator<Item = Ino> {
        let later = steps[self.next..].iter().take_while(move |step| step.from < until);
        let unplaced = self.open.iter().map(|&index| &steps[index]).chain(later);
        unplaced
            .filter(move |step| step.context.lags_from.is_some_and(|from| from < until))
            .filter_map(Step::counted)
    }

    /// Places all that holds without a change. Leaves `open` with the most urgent step first.
    fn settle(mut self, steps: &[Step]) -> Position {
        self.open.retain(|&index| !steps[index].place_in(&mut self.state));
        while let Some(step) = steps.get(self.next) {
            if self.open.first().is_some_and(|&urgent| steps[urgent].until < step.from) {
                break;
            }
            if !step.place_in(&mut self.state) {
                let place = self.open.partition_point(|&open| steps[open].until <= step.until);
                self.open.insert(place, self.next);
            }
            self.next += 1;
        }
        self
    }
}

impl Step {
    fn counted(&self) -> Option<Ino> {
        match &self.claim {
            Claim::Saw(Fact::Counts(ino, _)) => Some(*ino),
            Claim::Did(_, Outcome::Node(attr)) => Some(attr.handle.ino),
            _ => None,
        }
    }

    /// Returns whether it holds without a change, and has therefore been placed.
    fn place_in(&self, state: &mut FileSystem) -> bool {
        let holds = self.holds_in(state);
        if holds {
            self.cut_short(&mut state.lags);
        }
        holds
    }

    /// Once this step has shown a changed name, no later call may miss that change.
    fn cut_short(&self, lags: &mut [Lag]) {
        for lag in lags.iter_mut().filter(|lag| lag.names.iter().any(|name| self.shows(name))) {
            lag.until = lag.until.min(self.until);
        }
    }

    fn shows(&self, place @ (dir, name): &(Ino, Name)) -> bool {
        match &self.claim {
            Claim::Saw(fact) => fact.subject() == *dir && fact.shows(name),
            Claim::Did(change, _) => names_in(change).contains(place),
            Claim::Refused(change @ (Change::Make { .. } | Change::Link { .. }), Errno::Exists)
            | Claim::Refused(change @ Change::Unlink { .. }, Errno::NotFound) => {
                names_in(change).contains(place)
            }
            Claim::Refused(..) | Claim::SawAtOnce(_) => false,
        }
    }

    fn holds_in(&self, state: &FileSystem) -> bool {
        match &self.claim {
            Claim::Saw(fact) => state.holds(&self.context, fact),
            Claim::SawAtOnce(facts) => facts.iter().all(|fact| state.holds(&self.context, fact)),
            Claim::Refused(change, errno) => state.refuses(&self.context, change, *errno),
            Claim::Did(..) => false,
        }
    }
}
