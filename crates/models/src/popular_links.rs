//! Links and unlinks of one popular file, whose rank votes for each before the others are durable
//! (`View::overlook_other_links`). [`super::early_votes`] has how a lost share comes back.
//!
//! If the rank's tail is lost, the shares with early votes come back in any order. The file must not lose its last name on
//! the way, since it would then be purged.

use stateright::{Model, Property};

use crate::{breaks, holds};

const CHANGES: usize = 4;
const NEVER_REVIVED: &str = "the count never comes back from zero";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    CountsOnUndurableLinks,
    OverlooksUndurableUnlinks,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Change {
    links: i8,
    /// Where its vote and its application are in the journal.
    voted: usize,
    applied: Option<usize>,
    is_early: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    first_count: i8,
    changes: Vec<Change>,
    records: usize,
    durable: usize,
    has_crashed: bool,
    was_revived: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Vote(i8),
    Apply(usize),
    Write,
    LoseTail,
}

#[derive(Debug)]
struct PopularLinks(Option<Flaw>);

impl State {
    fn count_as_of(&self, records: usize) -> i8 {
        let applied = self.changes.iter().filter(|it| it.applied.is_some_and(|at| at < records));
        self.first_count + applied.map(|it| it.links).sum::<i8>()
    }

    fn how_many(&self, links: i8, wanted: impl Fn(Option<usize>) -> bool) -> i8 {
        self.changes.iter().filter(|it| it.links == links && wanted(it.applied)).count() as i8
    }
}

impl PopularLinks {
    fn vote(&self, state: &mut State, links: i8) -> Option<()> {
        let count = state.count_as_of(state.records);
        let pending = |kind| state.how_many(kind, |at| at.is_none()) + i8::from(links == kind);
        let undurable = |kind| state.how_many(kind, |at| at >= Some(state.durable));
        // Each unlink has a name of its own, and a link needs one that no open transaction can take away.
        (count >= pending(-1) + i8::from(pending(1) > 0)).then_some(())?;

        let is_alone_in_its_kind = undurable(-links) == 0;
        let sure = match self.0 {
            None => state.count_as_of(state.durable) - undurable(-1),
            Some(Flaw::CountsOnUndurableLinks) => count,
            Some(Flaw::OverlooksUndurableUnlinks) => state.count_as_of(state.durable),
        };
        let is_early = is_alone_in_its_kind || sure > pending(-1);
        state.changes.push(Change { links, voted: state.records, applied: None, is_early });
        state.records += 1;
        Some(())
    }
}

impl Model for PopularLinks {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        (1..=3).map(|first_count| State { first_count, ..State::default() }).collect()
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        steps.extend((0..state.changes.len()).map(Step::Apply));
        if !state.has_crashed {
            steps.extend([1, -1].map(Step::Vote).into_iter().filter(|_| state.changes.len() < CHANGES));
            steps.extend((state.durable < state.records).then_some(Step::Write));
            steps.push(Step::LoseTail);
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let (mut state, durable) = (before.clone(), before.durable);
        match step {
            Step::Vote(links) => self.vote(&mut state, links)?,
            Step::Apply(index) => {
                let change = &mut state.changes[index];
                (change.applied.is_none() && (change.is_early || change.voted < durable)).then_some(())?;
                change.applied = Some(before.records);
                state.was_revived |= before.count_as_of(before.records) <= 0;
                state.records += 1;
            }
            Step::Write => state.durable += 1,
            Step::LoseTail => {
                state.changes.retain(|it| it.is_early || it.voted < durable);
                state.changes.iter_mut().for_each(|it| it.applied = it.applied.filter(|&at| at < durable));
                state.has_crashed = true;
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NEVER_REVIVED, |_, state: &State| !state.was_revived),
            Property::sometimes("a link and an unlink are lost together", |_, state: &State| {
                let is_lost =
                    |links| state.changes.iter().any(|it| it.links == links && it.voted >= state.durable);
                state.has_crashed && is_lost(1) && is_lost(-1)
            }),
        ]
    }
}

#[test]
fn the_rule_holds() {
    holds(PopularLinks(None));
}

#[test]
fn each_flaw_lets_a_file_lose_its_last_name() {
    for flaw in [Flaw::CountsOnUndurableLinks, Flaw::OverlooksUndurableUnlinks] {
        breaks(PopularLinks(Some(flaw)), NEVER_REVIVED);
    }
}
