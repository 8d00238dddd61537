//! Deposits: a job may pass a rank that is late, once that rank's unsafe requests are in the rank's document.
//!
//! One session makes two changes at one rank, through two takeovers. The rank that stores a deposit keeps no state, so
//! it is only a message that may land at any later time. Nothing crashes: a holder or a client that has died takes no
//! more steps. A deposed holder goes on answering, closing and sweeping for ever, and only its journal takes no more.
//! An eviction may come at any time, so it stands for silence, `client evict`, a revocation and a drain alike.

use stateright::{Model, Property};

use crate::{breaks, holds};

const EPOCHS: usize = 3;
const REQUESTS: u8 = 2;

const NOTHING_PASSED_IS_LOST: &str = "an eviction loses no change that its job has passed";
const A_PREFIX_SURVIVES: &str = "the journal has each change once, and after the one before it";

/// A rule that is taken out.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    EvictsWithoutLooking,
    NeverCloses,
    ReadsBeforeClosing,
    RunsWhatHasAResult,
    DepositsOnlyTheLastChange,
    NamesTheNewestEpoch,
    ListensToTwoHolders,
    SweepsBeforeItsJournalIsDurable,
    SweepsWhatIsOwed,
    SweepsLaterEpochs,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Record {
    Change(u8),
    TailAbandoned,
    Replayed,
    Evicted,
}

/// A request, and the epoch of the holder that answered it early.
type Entry = (u8, usize);

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Holder {
    log: Vec<Record>,
    durable: usize,
    /// A successor has taken its tail from the witness, so it can answer early no more.
    has_lost_its_witness: bool,
    /// What it has read in order to evict.
    inherited: Option<Vec<Entry>>,
    has_closed: bool,
    /// The requests that it is going to remove, once its log is durable this far.
    sweep: Option<(Vec<u8>, usize)>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    holders: Vec<Holder>,
    closed_below: usize,
    document: Vec<Entry>,
    /// Deposits on their way to the store.
    in_flight: Vec<Vec<Entry>>,
    /// The one holder that the client listens to, and the last that has welcomed it.
    listens_to: usize,
    welcomed_by: usize,
    /// How many requests have been answered, how many the client knows to be safe, and how many its job has passed.
    answered: u8,
    safe: u8,
    passed: u8,
    deposits_sent: u8,
    has_swept: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    AnswerEarly,
    Append,
    HearSafe,
    Deposit,
    Land(usize),
    TakeOver {
        adopts: bool,
    },
    Replay,
    /// The next step towards an eviction.
    Evict(usize),
    Sweep(usize),
}

#[derive(Debug)]
struct Deposits(Option<Flaw>);

impl Holder {
    fn has(&self, record: Record) -> bool {
        self.log.contains(&record)
    }

    fn is_owed_replays(&self) -> bool {
        self.log.iter().rfind(|record| !matches!(record, Record::Change(_))) == Some(&Record::TailAbandoned)
    }
}

impl State {
    fn newest(&self) -> usize {
        self.holders.len() - 1
    }

    fn journal(&self) -> &[Record] {
        let holder = &self.holders[self.newest()];
        &holder.log[..holder.durable]
    }

    fn changes_in_journal(&self) -> impl Iterator<Item = u8> {
        self.journal().iter().filter_map(|it| if let Record::Change(id) = it { Some(*id) } else { None })
    }
}

impl Deposits {
    fn has(&self, flaw: Flaw) -> bool {
        self.0 == Some(flaw)
    }

    fn deposit(&self, state: &mut State) -> Option<()> {
        (state.passed < state.answered && state.deposits_sent < 2).then_some(())?;
        let first = if self.has(Flaw::DepositsOnlyTheLastChange) { state.answered - 1 } else { state.passed };
        let epoch = if self.has(Flaw::NamesTheNewestEpoch) { state.newest() } else { state.welcomed_by };
        state.in_flight.push((first..state.answered).map(|id| (id, epoch)).collect());
        state.deposits_sent += 1;
        Some(())
    }

    /// The job goes on at once, which is the worst that a slow answer could let it do.
    fn land(state: &mut State, deposit: &[Entry]) {
        for &(id, epoch) in deposit.iter().filter(|(_, epoch)| *epoch >= state.closed_below) {
            if state.document.iter().all(|(stored, _)| *stored != id) {
                state.document.push((id, epoch));
            }
            state.passed = state.passed.max(id + 1);
        }
    }

    fn take_over(state: &mut State, adopts: bool) -> Option<()> {
        (state.holders.len() < EPOCHS).then_some(())?;
        let last = state.holders.last_mut()?;
        last.has_lost_its_witness = adopts;
        let mut log = last.log[..if adopts { last.log.len() } else { last.durable }].to_vec();
        if !adopts && !log.contains(&Record::Evicted) {
            log.push(Record::TailAbandoned);
        }
        state.holders.push(Holder { durable: log.len(), log, ..Holder::default() });
        Some(())
    }

    /// The client replays one request, or is welcomed once they are all durable.
    fn replay(state: &mut State) -> Option<()> {
        let newest = state.newest();
        state.listens_to = newest;
        let holder = &mut state.holders[newest];
        (state.welcomed_by < newest && !holder.has(Record::Evicted)).then_some(())?;
        match (state.safe..state.answered).map(Record::Change).find(|&change| !holder.has(change)) {
            Some(change) => holder.log.push(change),
            None if holder.is_owed_replays() => holder.log.push(Record::Replayed),
            None if holder.durable < holder.log.len() => return None,
            None => (state.welcomed_by, state.safe, state.passed) = (newest, state.answered, state.answered),
        }
        Some(())
    }

    fn evict(&self, state: &mut State, epoch: usize) -> Option<()> {
        let holder = &mut state.holders[epoch];
        (!holder.has(Record::Evicted)).then_some(())?;
        if !holder.is_owed_replays() || self.has(Flaw::EvictsWithoutLooking) {
            holder.log.push(Record::Evicted);
        } else if self.has(Flaw::ReadsBeforeClosing) && holder.inherited.is_none() {
            holder.inherited = Some(state.document.clone());
        } else if !std::mem::replace(&mut holder.has_closed, true) {
            if !self.has(Flaw::NeverCloses) {
                state.closed_below = state.closed_below.max(epoch);
            }
            holder.inherited.get_or_insert_with(|| state.document.clone());
        } else if let Some(&(id, _)) = holder.inherited.as_ref()?.first() {
            holder.inherited.as_mut()?.remove(0);
            if !holder.has(Record::Change(id)) || self.has(Flaw::RunsWhatHasAResult) {
                holder.log.push(Record::Change(id));
            }
        } else {
            holder.log.push(Record::Evicted);
        }
        Some(())
    }

    fn sweep(&self, state: &mut State, epoch: usize) -> Option<()> {
        let holder = &mut state.holders[epoch];
        if let Some((spent, end)) = holder.sweep.take() {
            (end <= holder.durable || self.has(Flaw::SweepsBeforeItsJournalIsDurable)).then_some(())?;
            state.document.retain(|(id, _)| !spent.contains(id));
            return Some(());
        }
        (!state.has_swept && (!holder.is_owed_replays() || self.has(Flaw::SweepsWhatIsOwed))).then_some(())?;
        let spent =
            state.document.iter().filter(|(_, its)| *its <= epoch || self.has(Flaw::SweepsLaterEpochs));
        let spent: Vec<_> = spent.map(|(id, _)| *id).collect();
        state.has_swept = true;
        (!spent.is_empty()).then(|| holder.sweep = Some((spent, holder.log.len())))
    }
}

impl Model for Deposits {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State { holders: vec![Holder::default()], ..State::default() }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        steps.extend([Step::AnswerEarly, Step::Append, Step::HearSafe, Step::Deposit, Step::Replay]);
        steps.extend([true, false].map(|adopts| Step::TakeOver { adopts }));
        steps.extend((0..state.in_flight.len()).map(Step::Land));
        steps.extend((0..state.holders.len()).flat_map(|epoch| [Step::Evict(epoch), Step::Sweep(epoch)]));
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut state = state.clone();
        match step {
            Step::AnswerEarly => {
                let holder = &mut state.holders[state.welcomed_by];
                let serves = !holder.has(Record::Evicted) && !holder.has_lost_its_witness;
                let is_heard = state.listens_to == state.welcomed_by || self.has(Flaw::ListensToTwoHolders);
                (serves && is_heard && state.answered < REQUESTS).then_some(())?;
                holder.log.push(Record::Change(state.answered));
                state.answered += 1;
            }
            Step::Append => {
                let holder = state.holders.last_mut()?;
                (holder.durable < holder.log.len()).then(|| holder.durable += 1)?;
            }
            Step::HearSafe => {
                let holder = &state.holders[state.welcomed_by];
                holder.log[..holder.durable]
                    .contains(&Record::Change(state.safe))
                    .then(|| state.safe += 1)?;
                state.passed = state.passed.max(state.safe);
            }
            Step::Deposit => self.deposit(&mut state)?,
            Step::Land(place) => {
                let deposit = state.in_flight.remove(place);
                Deposits::land(&mut state, &deposit);
            }
            Step::TakeOver { adopts } => Deposits::take_over(&mut state, adopts)?,
            Step::Replay => Deposits::replay(&mut state)?,
            Step::Evict(epoch) => self.evict(&mut state, epoch)?,
            Step::Sweep(epoch) => self.sweep(&mut state, epoch)?,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Deposits>> {
        fn is_evicted(state: &State) -> bool {
            state.journal().contains(&Record::Evicted)
        }
        vec![
            Property::always(NOTHING_PASSED_IS_LOST, |_, state: &State| {
                !is_evicted(state)
                    || (0..state.passed).all(|id| state.journal().contains(&Record::Change(id)))
            }),
            Property::always(A_PREFIX_SURVIVES, |_, state: &State| {
                state.changes_in_journal().zip(0..).all(|(id, place)| id == place)
            }),
            Property::sometimes("only a deposit saves a change", |_, state: &State| {
                let first_lost_all = state.holders[0].durable == 0 && !state.holders[0].has_lost_its_witness;
                let ran_them = state.holders[state.newest()].has_closed && state.passed == REQUESTS;
                is_evicted(state) && first_lost_all && ran_them && state.safe == 0
            }),
            Property::sometimes("an eviction loses a change that nobody has passed", |_, state: &State| {
                is_evicted(state) && state.changes_in_journal().count() < state.answered.into()
            }),
            Property::sometimes("a deposit is swept away", |_, state: &State| {
                state.passed > state.safe && state.document.is_empty()
            }),
        ]
    }
}

#[test]
fn the_protocol_holds() {
    holds(Deposits(None));
}

#[test]
fn an_eviction_closes_the_document_and_then_runs_what_it_has() {
    for flaw in [Flaw::EvictsWithoutLooking, Flaw::NeverCloses, Flaw::ReadsBeforeClosing] {
        breaks(Deposits(Some(flaw)), NOTHING_PASSED_IS_LOST);
    }
    breaks(Deposits(Some(Flaw::RunsWhatHasAResult)), A_PREFIX_SURVIVES);
}

#[test]
fn a_deposit_has_no_gap_and_names_the_holder_that_answered() {
    breaks(Deposits(Some(Flaw::DepositsOnlyTheLastChange)), A_PREFIX_SURVIVES);
    for flaw in [Flaw::NamesTheNewestEpoch, Flaw::ListensToTwoHolders] {
        breaks(Deposits(Some(flaw)), NOTHING_PASSED_IS_LOST);
    }
}

#[test]
fn a_sweep_removes_only_what_no_successor_can_need() {
    for flaw in [Flaw::SweepsBeforeItsJournalIsDurable, Flaw::SweepsWhatIsOwed, Flaw::SweepsLaterEpochs] {
        breaks(Deposits(Some(flaw)), NOTHING_PASSED_IS_LOST);
    }
}
