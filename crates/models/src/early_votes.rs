//! One link to a file whose rank votes and acknowledges before its records are durable, as in
//! `rankfs_rank::txn::early`. [`super::commit`] has the rest of the protocol.
//!
//! The file's rank is taken over up to twice. Each successor finds its predecessor's durable records, and either adopts all the
//! others from a witness or abandons them. Deposed holders run on, but their journal refuses them. The coordinator may
//! crash, and learns of each new epoch whenever it likes.

use std::collections::BTreeSet;

use stateright::{Model, Property};

use crate::{breaks, holds};

const HOLDERS: usize = 3;

const AT_MOST_ONCE: &str = "the link is counted at most once, and only if it has committed";
const NOT_FORGOTTEN: &str = "the coordinator forgets a commit only when the file's journal has it";
const NEVER_STALE: &str = "once the client has its reply, no reader misses the link";
const RESOLVES: &str = "all comes to rest only when nothing is owed or in doubt";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    SpeaksEarlyWithoutADurableIntent,
    CoordinatorKeepsNoShare,
    ServesWhileOwed,
    FinishesAnUnknownTransactionWhileOwed,
    KeepsAnUndecidedVote,
    ReplaysByAnOldMap,
    OverlooksAnUndurableDecision,
    RestoresWhatItHasHad,
    ReadsPastAShareInDoubt,
    AdoptionForgives,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Record {
    Intent,
    DropIntent,
    Prepare,
    Finish { commit: bool },
    Adopted,
    Abandoned,
    Replayed,
}

#[derive(Default)]
struct Ledger {
    has_intent: bool,
    has_voted: bool,
    is_prepared: bool,
    is_owed: bool,
    links: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Word {
    Prepare,
    Vote { is_early: bool },
    Applied,
    Finished,
    Replays { has_share: bool },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Coordinator {
    Idle,
    /// It has asked the holder of this epoch.
    Asking(usize),
    HasVote,
    Deciding,
    Committed,
    Forgotten,
    Aborted,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Holder {
    log: Vec<Record>,
    durable: usize,
    has_replays: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    /// By epoch. The last has the journal.
    holders: Vec<Holder>,
    coordinator: Coordinator,
    /// The coordinator has the share that came with an early vote.
    has_share: bool,
    /// The epoch in the coordinator's map. It hears no holder of an earlier one.
    known_epoch: usize,
    is_answered: bool,
    /// With the epoch of the holder that said it, or that it was said to.
    said: BTreeSet<(usize, Word)>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Journal(Record),
    Write,
    Say(Word),
    TakeReplays { has_share: bool },
    TakeOver(Record),
    // The rest are the coordinator's.
    Become(Coordinator),
    HearVote { is_early: bool },
    LearnEpoch,
    Replay,
    Answer,
}

#[derive(Debug)]
struct EarlyVotes(Option<Flaw>);

impl State {
    fn present(&self) -> &Holder {
        self.holders.last().expect("there is always one")
    }

    fn has_committed(&self) -> bool {
        matches!(self.coordinator, Coordinator::Committed | Coordinator::Forgotten)
    }
}

impl EarlyVotes {
    fn has(&self, flaw: Flaw) -> bool {
        self.0 == Some(flaw)
    }

    fn ledger(&self, log: &[Record]) -> Ledger {
        let mut ledger = Ledger::default();
        for record in log {
            match *record {
                Record::Intent => ledger.has_intent = true,
                Record::DropIntent => ledger.has_intent = false,
                Record::Prepare => (ledger.has_voted, ledger.is_prepared) = (true, true),
                Record::Finish { commit } => {
                    ledger.links += usize::from(std::mem::take(&mut ledger.is_prepared) && commit)
                }
                Record::Adopted => ledger.is_owed &= !self.has(Flaw::AdoptionForgives),
                Record::Abandoned => ledger.is_owed |= ledger.has_intent,
                Record::Replayed => ledger.is_owed = false,
            }
        }
        ledger
    }

    fn steps_of_holder(&self, state: &State, epoch: usize, offer: &mut impl FnMut(Step, bool)) {
        let holder = &state.holders[epoch];
        let (memory, stored) = (self.ledger(&holder.log), self.ledger(&holder.log[..holder.durable]));
        let (is_present, is_durable) = (epoch + 1 == state.holders.len(), holder.durable == holder.log.len());
        let heard = |word| state.said.contains(&(epoch, word));
        let may_be_early = memory.has_intent
            && !memory.is_owed
            && (stored.has_intent || self.has(Flaw::SpeaksEarlyWithoutADurableIntent));

        offer(Step::Write, is_present && !is_durable);
        offer(Step::Journal(Record::Intent), !holder.log.contains(&Record::Intent));
        offer(Step::Journal(Record::DropIntent), memory.has_intent && !memory.is_owed);

        offer(Step::Journal(Record::Prepare), heard(Word::Prepare) && !memory.has_voted && !memory.is_owed);
        let may_vote = heard(Word::Prepare) && memory.is_prepared;
        offer(Step::Say(Word::Vote { is_early: true }), may_vote && may_be_early);
        offer(Step::Say(Word::Vote { is_early: false }), may_vote && stored.is_prepared);

        let has_aborted = state.coordinator == Coordinator::Aborted;
        offer(Step::Journal(Record::Finish { commit: false }), memory.is_prepared && has_aborted);
        // Even for a transaction that it does not know, a holder journals a record before it says that it has finished.
        let finish = Record::Finish { commit: true };
        let mut own_records =
            holder.log.iter().rev().take_while(|it| !matches!(it, Record::Adopted | Record::Abandoned));
        let has_finished = own_records.any(|record| *record == finish);
        let is_sure = !memory.is_owed || self.has(Flaw::FinishesAnUnknownTransactionWhileOwed);
        offer(
            Step::Journal(finish),
            state.has_committed() && (memory.is_prepared || is_sure && !has_finished),
        );
        offer(Step::Say(Word::Applied), has_finished && memory.links > 0);
        offer(Step::Say(Word::Finished), has_finished && is_durable);

        for has_share in [false, true] {
            let is_awaited = memory.is_owed && !holder.has_replays;
            offer(Step::TakeReplays { has_share }, is_awaited && heard(Word::Replays { has_share }));
        }
        offer(Step::Journal(Record::Replayed), memory.is_owed && holder.has_replays);
        for verdict in [Record::Adopted, Record::Abandoned] {
            offer(Step::TakeOver(verdict), is_present && state.holders.len() < HOLDERS);
        }
    }

    /// Those that concern the holder of this epoch.
    fn steps_of_coordinator(&self, state: &State, epoch: usize, offer: &mut impl FnMut(Step, bool)) {
        use Coordinator::{Aborted, Asking, Committed, Deciding, Forgotten, HasVote, Idle};
        let now = state.coordinator;
        let heard = |word| epoch >= state.known_epoch && state.said.contains(&(epoch, word));
        offer(Step::LearnEpoch, epoch > state.known_epoch);
        offer(Step::Become(Asking(epoch)), now == Idle && epoch == state.known_epoch);
        for is_early in [false, true] {
            offer(Step::HearVote { is_early }, now == Asking(epoch) && heard(Word::Vote { is_early }));
        }
        offer(Step::Become(Deciding), now == HasVote);
        offer(Step::Become(Committed), now == Deciding);
        // It gives up, or crashes before its decision is durable.
        offer(Step::Become(Aborted), matches!(now, Asking(_) | HasVote | Deciding));
        offer(Step::Answer, now == Committed && (heard(Word::Applied) || heard(Word::Finished)));
        offer(Step::Become(Forgotten), now == Committed && heard(Word::Finished));
        offer(
            Step::Replay,
            self.ledger(&state.holders[epoch].log).is_owed
                && (epoch <= state.known_epoch || self.has(Flaw::ReplaysByAnOldMap)),
        );
    }

    fn is_at_rest(&self, state: &State) -> bool {
        let mut actions = Vec::new();
        self.actions(state, &mut actions);
        actions.retain(|(_, step)| !matches!(step, Step::TakeOver(_)));
        actions.into_iter().all(|action| self.next_state(state, action).is_none())
    }
}

impl Model for EarlyVotes {
    type State = State;
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<State> {
        vec![State {
            holders: vec![Holder::default()],
            coordinator: Coordinator::Idle,
            has_share: false,
            known_epoch: 0,
            is_answered: false,
            said: BTreeSet::new(),
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<(usize, Step)>) {
        for epoch in 0..state.holders.len() {
            let mut offer = |step, is_open: bool| actions.extend(is_open.then_some((epoch, step)));
            self.steps_of_holder(state, epoch, &mut offer);
            self.steps_of_coordinator(state, epoch, &mut offer);
        }
    }

    fn next_state(&self, before: &State, (epoch, step): (usize, Step)) -> Option<State> {
        let mut state = before.clone();
        let holder = &mut state.holders[epoch];
        match step {
            Step::Journal(record) => holder.log.push(record),
            Step::Write => holder.durable += 1,
            Step::Say(word) => _ = state.said.insert((epoch, word)),
            Step::TakeReplays { has_share } => {
                let was_lost = !self.ledger(&holder.log).has_voted || self.has(Flaw::RestoresWhatItHasHad);
                holder.log.extend((has_share && was_lost).then_some(Record::Prepare));
                holder.has_replays = true;
            }
            Step::TakeOver(verdict) => {
                let found = if verdict == Record::Adopted { holder.log.len() } else { holder.durable };
                let log = [&holder.log[..found], &[verdict]].concat();
                if verdict == Record::Adopted {
                    // The witness has cut the old holder off, so nothing more that it says early leaves it.
                    holder.log.extend([Record::Intent, Record::DropIntent]);
                }
                state.holders.push(Holder { durable: log.len(), log, has_replays: false });
            }
            Step::Become(next) => {
                state.said.extend((next == Coordinator::Asking(epoch)).then_some((epoch, Word::Prepare)));
                state.coordinator = next;
            }
            Step::HearVote { is_early } => {
                (state.coordinator, state.has_share) = (Coordinator::HasVote, is_early)
            }
            Step::LearnEpoch => state.known_epoch = epoch,
            Step::Replay => {
                if state.coordinator == Coordinator::HasVote
                    && state.has_share
                    && !self.has(Flaw::KeepsAnUndecidedVote)
                {
                    state.coordinator = Coordinator::Aborted;
                }
                let is_decided = state.coordinator == Coordinator::Committed
                    || state.coordinator == Coordinator::Deciding
                        && !self.has(Flaw::OverlooksAnUndurableDecision);
                let has_share = is_decided && state.has_share && !self.has(Flaw::CoordinatorKeepsNoShare);
                state.said.insert((epoch, Word::Replays { has_share }));
            }
            Step::Answer => state.is_answered = true,
        }
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(AT_MOST_ONCE, |model: &EarlyVotes, state: &State| {
                model.ledger(&state.present().log).links <= usize::from(state.has_committed())
            }),
            Property::always(NOT_FORGOTTEN, |model: &EarlyVotes, state: &State| {
                let Holder { log, durable, .. } = state.present();
                state.coordinator != Coordinator::Forgotten || model.ledger(&log[..*durable]).links > 0
            }),
            Property::always(NEVER_STALE, |model: &EarlyVotes, state: &State| {
                let ledger = model.ledger(&state.present().log);
                !state.is_answered
                    || ledger.links > 0
                    || ledger.is_prepared && !model.has(Flaw::ReadsPastAShareInDoubt)
                    || ledger.is_owed && !model.has(Flaw::ServesWhileOwed)
            }),
            Property::always(RESOLVES, |model: &EarlyVotes, state: &State| {
                let ledger = model.ledger(&state.present().log);
                let is_open =
                    ledger.is_owed || ledger.is_prepared || state.coordinator == Coordinator::Committed;
                !is_open || !model.is_at_rest(state)
            }),
            Property::sometimes(
                "an answered link is in no journal but the coordinator's",
                |model: &EarlyVotes, state: &State| {
                    state.is_answered && !model.ledger(&state.present().log).has_voted
                },
            ),
        ]
    }
}

#[test]
fn the_protocol_holds() {
    holds(EarlyVotes(None));
}

#[test]
fn each_flaw_is_caught() {
    for (flaw, invariant) in [
        (Flaw::SpeaksEarlyWithoutADurableIntent, NEVER_STALE),
        (Flaw::CoordinatorKeepsNoShare, NOT_FORGOTTEN),
        (Flaw::ServesWhileOwed, NEVER_STALE),
        (Flaw::FinishesAnUnknownTransactionWhileOwed, NOT_FORGOTTEN),
        (Flaw::KeepsAnUndecidedVote, NOT_FORGOTTEN),
        (Flaw::ReplaysByAnOldMap, NOT_FORGOTTEN),
        (Flaw::OverlooksAnUndurableDecision, NOT_FORGOTTEN),
        (Flaw::RestoresWhatItHasHad, AT_MOST_ONCE),
        (Flaw::ReadsPastAShareInDoubt, NEVER_STALE),
        (Flaw::AdoptionForgives, NEVER_STALE),
    ] {
        breaks(EarlyVotes(Some(flaw)), invariant);
    }
}
