//! An upgrade: servers are restarted with either release at any time, while monitors move the rank and raise the level.
//!
//! A monitor plans from any map that it has ever read and any beacons that it has ever heard, so two may think that they lead,
//! and one may be killed between any two steps. A server may get any map that was ever stored, late or never.

use stateright::{Model, Property};

use crate::{breaks, holds};

const MAPS: usize = 4;
const PROCESSES: usize = 3;

const READABLE: &str = "no holder meets a record that its release does not know";
const REVERSIBLE: &str = "nothing newer is stored until the level has been raised";
const SERVED: &str = "the rank's holder knows the level";
const FOR_GOOD: &str = "the level never falls";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    StoresAtItsReleasesLevel,
    RaisesBesideAnOldHolder,
    GivesTheRankToAnyStandby,
    SwapsBlindly,
    RestartKeepsTheRank,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Map {
    is_raised: bool,
    epoch: u8,
    holder: usize,
}

/// One run of a server. A restart is a new one, and a death is one that takes no more steps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Process {
    is_new: bool,
    /// The version of the newest map that it has obeyed.
    obeyed: Option<usize>,
    sealed_at: Option<u8>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    /// Every one that has been stored.
    maps: Vec<Map>,
    processes: Vec<Process>,
    journal_epoch: u8,
    journal_is_newer: bool,
    misread: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Start { is_new: bool },
    PutBack(usize),
    Move { read: usize, to: usize },
    Raise { read: usize },
    Hear { process: usize, version: usize },
    Replay(usize),
    Append(usize),
}

#[derive(Debug)]
struct Levels(Option<Flaw>);

impl Levels {
    fn has(&self, flaw: Flaw) -> bool {
        self.0 == Some(flaw)
    }

    fn swap(&self, state: &mut State, read: usize, next: Map) -> Option<()> {
        let is_current = read + 1 == state.maps.len() || self.has(Flaw::SwapsBlindly);
        (is_current && state.maps.len() < MAPS).then(|| state.maps.push(next))
    }
}

impl State {
    fn stored(&self) -> Map {
        *self.maps.last().expect("there is a first")
    }

    /// Its map, if that gives it the rank.
    fn orders(&self, process: usize) -> Option<Map> {
        Some(self.maps[self.processes[process].obeyed?]).filter(|map| map.holder == process)
    }
}

impl Model for Levels {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            maps: vec![Map { is_raised: false, epoch: 1, holder: 0 }],
            processes: vec![Process { is_new: false, obeyed: Some(0), sealed_at: Some(1) }],
            journal_epoch: 1,
            journal_is_newer: false,
            misread: false,
        }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        if state.processes.len() < PROCESSES {
            steps.extend([false, true].map(|is_new| Step::Start { is_new }));
        }
        for process in 0..state.processes.len() {
            steps.extend([Step::Replay(process), Step::Append(process)]);
            steps.extend(self.has(Flaw::RestartKeepsTheRank).then_some(Step::PutBack(process)));
            for version in 0..state.maps.len() {
                steps.extend([Step::Hear { process, version }, Step::Move { read: version, to: process }]);
            }
        }
        steps.extend((0..state.maps.len()).map(|read| Step::Raise { read }));
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = before.clone();
        match step {
            Step::Start { is_new } => state.processes.push(Process { is_new, obeyed: None, sealed_at: None }),
            Step::PutBack(process) => {
                state.processes[process] = Process { is_new: false, obeyed: None, sealed_at: None }
            }
            Step::Move { read, to } => {
                let map = before.maps[read];
                let is_fit = before.processes[to].is_new || !map.is_raised;
                (is_fit || self.has(Flaw::GivesTheRankToAnyStandby)).then_some(())?;
                self.swap(&mut state, read, Map { epoch: map.epoch + 1, holder: to, ..map })?
            }
            // An old standby may be out of hearing, so only the holder is sure to be asked.
            Step::Raise { read } => {
                let map = before.maps[read];
                let is_ready = before.processes[map.holder].is_new || self.has(Flaw::RaisesBesideAnOldHolder);
                (is_ready && !map.is_raised).then_some(())?;
                self.swap(&mut state, read, Map { is_raised: true, ..map })?
            }
            Step::Hear { process, version } => {
                let process = &mut state.processes[process];
                (process.is_new || !before.maps[version].is_raised).then_some(())?;
                process.obeyed = process.obeyed.max(Some(version));
            }
            Step::Replay(process) => {
                let map = before.orders(process).filter(|map| map.epoch >= before.journal_epoch)?;
                (state.journal_epoch, state.processes[process].sealed_at) = (map.epoch, Some(map.epoch));
                state.misread |= before.journal_is_newer && !before.processes[process].is_new;
            }
            Step::Append(process) => {
                let Process { is_new, sealed_at, .. } = before.processes[process];
                let map = before.orders(process).filter(|_| sealed_at == Some(before.journal_epoch))?;
                state.journal_is_newer |=
                    map.is_raised || (is_new && self.has(Flaw::StoresAtItsReleasesLevel));
            }
        }
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(READABLE, |_, state: &State| !state.misread),
            Property::always(REVERSIBLE, |_, state: &State| {
                !state.journal_is_newer || state.maps.iter().any(|map| map.is_raised)
            }),
            Property::always(SERVED, |_, state: &State| {
                !state.stored().is_raised || state.processes[state.stored().holder].is_new
            }),
            Property::always(FOR_GOOD, |_, state: &State| state.maps.is_sorted_by_key(|map| map.is_raised)),
            Property::sometimes("an old release takes the rank back from a new one", |_, state: &State| {
                let sealed_at = |is_new| {
                    state.processes.iter().filter(move |it| it.is_new == is_new).map(|it| it.sealed_at)
                };
                sealed_at(true).any(|new| new.is_some() && sealed_at(false).any(|old| old > new))
            }),
            Property::sometimes("a takeover follows newer records", |_, state: &State| {
                state.journal_is_newer && state.stored().epoch > state.journal_epoch
            }),
        ]
    }
}

#[test]
fn the_rules_hold() {
    holds(Levels(None));
}

#[test]
fn each_flaw_breaks_a_rule() {
    for (flaw, rule) in [
        (Flaw::StoresAtItsReleasesLevel, REVERSIBLE),
        (Flaw::StoresAtItsReleasesLevel, READABLE),
        (Flaw::RaisesBesideAnOldHolder, SERVED),
        (Flaw::GivesTheRankToAnyStandby, SERVED),
        (Flaw::SwapsBlindly, FOR_GOOD),
        (Flaw::SwapsBlindly, READABLE),
        (Flaw::RestartKeepsTheRank, READABLE),
    ] {
        breaks(Levels(Some(flaw)), rule);
    }
}
