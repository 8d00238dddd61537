//! A node buffers a job's appends under a lease, and another node appends to the same file.
//!
//! Two processes write a line each, and the first may be killed. The other node appends two, which are its rerun's if they are begun after that.
//! Messages keep their order and take any time. The lease can lapse at any moment, which also stands for a takeover that forgets it.

use stateright::{Model, Property};

use crate::{breaks, holds};

const NOT_AFTER_A_RERUN: &str = "a killed process's line never follows its rerun's";
const ALL_LAND: &str = "a live process's line lands once, and so does any that nobody has overtaken";
const IN_ORDER: &str = "with no lapse, the other node's line follows all that had been acknowledged";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    TrustsTheLease,
    ResendsUnconfirmed,
    ResendsKilledLines,
    DropsAllOvertakenLines,
    DropsEveryKilledLine,
    RecallsNothing,
    ReleasesAtOnce,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Line {
    /// Of the process that may be killed.
    Mortal,
    Lasting,
    /// It was begun after so many lines had been acknowledged.
    Other {
        is_rerun: bool,
        after: usize,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Commit {
    IfAlone,
    /// It waits for its question.
    Unconfirmed,
    /// If another change of the file passes the question, the rank asks again.
    Asked,
    Confirmed,
    /// It has no condition at all.
    Bare,
    Made,
    Overtaken,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    file: Vec<Line>,
    /// The mark in the file's row has gone.
    is_shared: bool,
    /// In the holder's memory.
    has_lease_ended: bool,
    has_lapsed: bool,
    is_recalled: bool,
    /// What the node knows.
    has_heard_recall: bool,
    has_released: bool,
    was_overtaken: bool,
    acknowledged: Vec<Line>,
    backlog: Vec<Line>,
    /// Of the backlog's first line.
    commit: Option<Commit>,
    is_killed: bool,
    /// The other node's append that has been begun.
    other: Option<Line>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Buffer(Line),
    Kill,
    Send,
    Judge,
    Confirm,
    Hear,
    BeginOther,
    HearRecall,
    Release,
    HearRelease,
    Lapse,
    AppendOther,
}

#[derive(Debug)]
struct Logs(Option<Flaw>);

impl Model for Logs {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Step>) {
        use Step::*;
        actions.extend([Buffer(Line::Mortal), Buffer(Line::Lasting), Kill, Send, Judge, Confirm, Hear]);
        actions.extend([BeginOther, HearRecall, Release, HearRelease, Lapse, AppendOther]);
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let (mut state, has) = (before.clone(), |flaw| self.0 == Some(flaw));
        let is_late = state.is_killed && state.backlog.first() == Some(&Line::Mortal);
        match (step, state.commit) {
            (Step::Buffer(line), _) if !state.has_heard_recall && !state.acknowledged.contains(&line) => {
                (!(line == Line::Mortal && state.is_killed)).then_some(())?;
                state.acknowledged.push(line);
                state.backlog.push(line);
            }
            (Step::Kill, _) => state.is_killed = true,
            (Step::Send, None) if is_late && has(Flaw::DropsEveryKilledLine) => _ = state.backlog.remove(0),
            (Step::Send, None) if !state.backlog.is_empty() => {
                state.commit = Some(match state.was_overtaken {
                    false => Commit::IfAlone,
                    true if is_late && !has(Flaw::ResendsKilledLines) => Commit::IfAlone,
                    true if is_late || has(Flaw::ResendsUnconfirmed) => Commit::Bare,
                    true => Commit::Unconfirmed,
                });
            }
            (Step::Judge, Some(Commit::IfAlone)) if state.is_shared && !has(Flaw::TrustsTheLease) => {
                state.commit = Some(Commit::Overtaken);
            }
            (Step::Judge, Some(Commit::IfAlone | Commit::Confirmed | Commit::Bare)) => {
                state.file.push(state.backlog[0]);
                state.commit = Some(Commit::Made);
            }
            (Step::Judge, Some(Commit::Unconfirmed)) => state.commit = Some(Commit::Asked),
            (Step::Confirm, Some(Commit::Asked)) => state.commit = (!is_late).then_some(Commit::Confirmed),
            (Step::Hear, Some(Commit::Made)) => (state.commit, _) = (None, state.backlog.remove(0)),
            (Step::Hear, Some(Commit::Overtaken)) => {
                if (is_late && !has(Flaw::ResendsKilledLines)) || has(Flaw::DropsAllOvertakenLines) {
                    state.backlog.remove(0);
                }
                (state.commit, state.was_overtaken, state.has_heard_recall) = (None, true, true);
            }
            (Step::BeginOther, _) if state.other.is_none() && state.others().count() < 2 => {
                state.other =
                    Some(Line::Other { is_rerun: state.is_killed, after: state.acknowledged.len() });
                state.is_recalled = true;
                state.has_lease_ended |= has(Flaw::RecallsNothing);
            }
            (Step::HearRecall, _) if state.is_recalled => state.has_heard_recall = true,
            (Step::Release, _) if state.backlog.is_empty() || has(Flaw::ReleasesAtOnce) => {
                state.has_released = state.has_heard_recall;
            }
            (Step::HearRelease, _) if state.has_released => state.has_lease_ended = true,
            (Step::Lapse, _) if !state.has_lease_ended => {
                (state.has_lease_ended, state.has_lapsed) = (true, true)
            }
            (Step::AppendOther, _) if state.has_lease_ended => {
                state.file.push(state.other.take()?);
                state.is_shared = true;
                if matches!(state.commit, Some(Commit::Asked | Commit::Confirmed)) {
                    state.commit = Some(Commit::Unconfirmed);
                }
            }
            _ => return None,
        }
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NOT_AFTER_A_RERUN, |_, state: &State| {
                let mut later =
                    state.file.iter().skip_while(|line| !matches!(line, Line::Other { is_rerun: true, .. }));
                !later.any(|&line| line == Line::Mortal)
            }),
            Property::always(ALL_LAND, |_, state: &State| {
                state.acknowledged.iter().all(|line| {
                    match state.file.iter().filter(|it| *it == line).count() {
                        0 => {
                            state.backlog.contains(line)
                                || (*line == Line::Mortal
                                    && state.is_killed
                                    && state.has_lapsed
                                    && state.is_shared)
                        }
                        times => times == 1,
                    }
                })
            }),
            Property::always(IN_ORDER, |_, state: &State| {
                state.has_lapsed
                    || state.others().all(|(at, after)| {
                        state.acknowledged[..after].iter().all(|line| state.file[..at].contains(line))
                    })
            }),
            Property::sometimes(
                "a live process's line lands after a killed one's has been dropped",
                |_, state: &State| {
                    state.acknowledged == [Line::Mortal, Line::Lasting]
                        && state.file.contains(&Line::Lasting)
                        && !state.file.contains(&Line::Mortal)
                },
            ),
            Property::sometimes("a killed process's line lands after a lapse", |_, state: &State| {
                state.has_lapsed
                    && state.is_killed
                    && state.commit == Some(Commit::Made)
                    && state.file == [Line::Mortal]
            }),
        ]
    }
}

impl State {
    /// The place of each of the other node's lines, and how many had been acknowledged when it was begun.
    fn others(&self) -> impl Iterator<Item = (usize, usize)> {
        self.file.iter().enumerate().filter_map(|(at, line)| {
            if let Line::Other { after, .. } = *line { Some((at, after)) } else { None }
        })
    }
}

#[test]
fn the_rules_hold() {
    holds(Logs(None));
}

#[test]
fn each_flaw_breaks_a_promise() {
    for (flaw, promise) in [
        (Flaw::TrustsTheLease, NOT_AFTER_A_RERUN),
        (Flaw::ResendsUnconfirmed, NOT_AFTER_A_RERUN),
        (Flaw::ResendsKilledLines, NOT_AFTER_A_RERUN),
        (Flaw::DropsAllOvertakenLines, ALL_LAND),
        (Flaw::DropsEveryKilledLine, ALL_LAND),
        (Flaw::RecallsNothing, IN_ORDER),
        (Flaw::ReleasesAtOnce, IN_ORDER),
    ] {
        breaks(Logs(Some(flaw)), promise);
    }
}
