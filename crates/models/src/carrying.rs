//! A change that carries its client's earlier step at another rank, as in `rankfs_rank::deposits::carrying`.
//!
//! The *source* rank has answered the first step early. The client sends the second to the *carrier*, with the first inside.
//! Each rank may be taken over once and lose its undurable tail, and the deposed holders run on. Either successor may evict the
//! client at any moment, whether it lives or not. Messages are lost, repeated and delayed, and reach either holder.

use std::collections::BTreeSet;

use stateright::{Model, Property};

use crate::{breaks, holds};

const PREFIX: &str = "the second step is never kept without the first";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    CarriesUnenlisted,
    EnlistsBeforeItIsDurable,
    CarriesAfterACollection,
    TakesAnOldEnlistment,
    ReplayCarriesNothing,
    HandsInWhileAReplayMayCome,
    HandsInBeforeItIsDurable,
    DropsWhatIsOwed,
    EvictsWithoutCollecting,
}

/// In the carrier's journal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Record {
    Carry,
    Second,
    Drop,
    Expel,
    /// Only a holder that is not deposed can make this durable.
    HandIn {
        has_first: bool,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Word {
    /// To one of the carrier's holders, from the source's holder of this epoch.
    Enlisted {
        to: usize,
        epoch: usize,
        is_spent: bool,
    },
    Collect,
    HandedIn {
        has_first: bool,
    },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Carrier {
    log: Vec<Record>,
    durable: usize,
    /// The epoch of the source whose early replies it takes.
    enlisted: Option<usize>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    source_epoch: usize,
    // In the source's journal.
    has_first: bool,
    knows_the_carrier: bool,
    has_evicted: bool,
    /// By epoch. The last has the journal.
    carriers: Vec<Carrier>,
    is_second_answered: bool,
    said: BTreeSet<Word>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    // The source's.
    JournalFirst,
    Enlist { epoch: usize },
    LoseSource,
    Evict { finds_first: bool },
    // The carrier's.
    Hear(Word),
    TakeSecond,
    ReplaySecond,
    Expel,
    Write,
    LoseCarrier,
}

#[derive(Debug)]
struct Carrying(Option<Flaw>);

impl Carrier {
    fn has_first(&self) -> bool {
        self.log.iter().rfind(|it| matches!(it, Record::Carry | Record::Drop)) == Some(&Record::Carry)
    }
}

impl Carrying {
    fn has(&self, flaw: Flaw) -> bool {
        self.0 == Some(flaw)
    }
}

impl Model for Carrying {
    type State = State;
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<State> {
        vec![State { carriers: vec![Carrier::default()], ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<(usize, Step)>) {
        for (at, carrier) in state.carriers.iter().enumerate() {
            let mut offer = |step, is_open: bool| actions.extend(is_open.then_some((at, step)));
            // By its first holder, or by a replay.
            offer(Step::JournalFirst, !state.has_evicted);
            offer(Step::Enlist { epoch: state.source_epoch }, true);
            offer(Step::LoseSource, state.source_epoch == 0);
            let needs_nobody = !state.knows_the_carrier || self.has(Flaw::EvictsWithoutCollecting);
            for has_first in [false, true] {
                let has_all =
                    state.said.contains(&Word::HandedIn { has_first }) || needs_nobody && !has_first;
                offer(
                    Step::Evict { finds_first: has_first },
                    state.source_epoch == 1 && !state.has_evicted && has_all,
                );
            }

            let is_open = !carrier.log.contains(&Record::Second) && !carrier.log.contains(&Record::Expel);
            let is_enlisted = carrier.enlisted == Some(0)
                || carrier.enlisted.is_none() && self.has(Flaw::CarriesUnenlisted);
            let may_be_replayed = at == 1 && is_open;
            offer(Step::TakeSecond, is_open && is_enlisted && !state.is_second_answered);
            offer(Step::ReplaySecond, may_be_replayed && state.is_second_answered);
            offer(Step::Expel, may_be_replayed);
            offer(Step::Write, at + 1 == state.carriers.len() && carrier.durable < carrier.log.len());
            offer(Step::LoseCarrier, state.carriers.len() == 1);
            let has_handed_in = carrier.log.iter().any(|it| matches!(it, Record::HandIn { .. }));
            for &word in &state.said {
                offer(
                    Step::Hear(word),
                    match word {
                        Word::Enlisted { to, .. } => to == at,
                        Word::Collect => {
                            !has_handed_in && (!may_be_replayed || self.has(Flaw::HandsInWhileAReplayMayCome))
                        }
                        Word::HandedIn { .. } => false,
                    },
                );
            }
        }
    }

    fn next_state(&self, before: &State, (at, step): (usize, Step)) -> Option<State> {
        let mut state = before.clone();
        let carrier = &mut state.carriers[at];
        match step {
            Step::JournalFirst => state.has_first = true,
            Step::Enlist { epoch } => {
                state.knows_the_carrier |= !self.has(Flaw::EnlistsBeforeItIsDurable);
                // A question about the first step comes after its record, so an answer shows that this is durable.
                state.has_first |= epoch == 0 && carrier.has_first();
                let is_owed = !state.has_first && !state.has_evicted && !self.has(Flaw::DropsWhatIsOwed);
                state.said.insert(Word::Enlisted {
                    to: at,
                    epoch,
                    is_spent: carrier.has_first() && !is_owed,
                });
            }
            Step::LoseSource => {
                state.source_epoch = 1;
                state.said.insert(Word::Collect);
            }
            Step::Evict { finds_first } => {
                (state.has_first, state.has_evicted) = (state.has_first || finds_first, true)
            }
            Step::Hear(Word::Enlisted { epoch, is_spent, .. }) => {
                let known = carrier.enlisted.filter(|_| !self.has(Flaw::TakesAnOldEnlistment));
                carrier.enlisted = known.max(Some(epoch));
                carrier.log.extend((is_spent && carrier.has_first()).then_some(Record::Drop));
            }
            Step::Hear(_) => {
                if !self.has(Flaw::CarriesAfterACollection) {
                    carrier.enlisted = Some(1);
                }
                let has_first = carrier.has_first();
                carrier.log.push(Record::HandIn { has_first });
                state
                    .said
                    .extend(self.has(Flaw::HandsInBeforeItIsDurable).then_some(Word::HandedIn { has_first }));
            }
            Step::ReplaySecond if self.has(Flaw::ReplayCarriesNothing) => carrier.log.push(Record::Second),
            Step::TakeSecond | Step::ReplaySecond => {
                carrier.log.extend([Record::Carry, Record::Second]);
                state.is_second_answered = true;
            }
            Step::Expel => carrier.log.push(Record::Expel),
            Step::Write => {
                if let Record::HandIn { has_first } = carrier.log[carrier.durable] {
                    state.said.insert(Word::HandedIn { has_first });
                }
                carrier.durable += 1;
            }
            Step::LoseCarrier => {
                let log = carrier.log[..carrier.durable].to_vec();
                state.carriers.push(Carrier { durable: log.len(), log, enlisted: None });
            }
        }
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        fn has_second(state: &State) -> bool {
            state.carriers.last().is_some_and(|it| it.log[..it.durable].contains(&Record::Second))
        }
        vec![
            Property::always(PREFIX, |_, state: &State| {
                !has_second(state) || state.has_first || !state.has_evicted
            }),
            Property::sometimes("a replay hands the first step in", |_, state: &State| {
                state.said.contains(&Word::HandedIn { has_first: true }) && state.carriers[0].durable == 0
            }),
            Property::sometimes("both are lost after their replies", |_, state: &State| {
                state.is_second_answered && state.has_evicted && !state.has_first
            }),
        ]
    }
}

#[test]
fn the_protocol_holds() {
    holds(Carrying(None));
}

#[test]
fn each_flaw_is_caught() {
    for flaw in [
        Flaw::CarriesUnenlisted,
        Flaw::EnlistsBeforeItIsDurable,
        Flaw::CarriesAfterACollection,
        Flaw::TakesAnOldEnlistment,
        Flaw::ReplayCarriesNothing,
        Flaw::HandsInWhileAReplayMayCome,
        Flaw::HandsInBeforeItIsDurable,
        Flaw::DropsWhatIsOwed,
        Flaw::EvictsWithoutCollecting,
    ] {
        breaks(Carrying(Some(flaw)), PREFIX);
    }
}
