//! A standby works out when its holder last renewed the lease, while that goes on renewing it.
//!
//! The successor counts its wait for the holder's clients from that time. So no renewal that the store accepts may have been
//! sent later. Writes are judged by the store, but a read of a fence may return any state that it has ever had.

use stateright::{Model, Property};

use crate::{breaks, holds};

const TICKS: u8 = 3;
const RENEWALS: u8 = 3;

const NO_LATER_LEASE: &str = "no lease began after the time from which the successor counts";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    FenceLeavesNoTrace,
    BelievesAReadThatARefusedWriteLanded,
    BelievesAGuardWithoutItsSeal,
    ReadsTheJournalBeforeSealing,
    DatesAReadByItsStart,
    IgnoresTheTimeBetweenFrames,
}

type Time = u8;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Guard {
    is_sealed: bool,
    position: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct JournalSight {
    frames: usize,
    seen_at: Time,
    sent_before: Time,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    now: Time,
    /// When each frame was sent. The standby uses only their differences, since the holder's clock is not its own.
    frames: Vec<Time>,
    journal_is_sealed: bool,
    /// Every state that the fence has had.
    fence: Vec<Guard>,
    /// When each renewal that is under way was sent.
    append: Option<Time>,
    swap: Option<(Time, Guard)>,
    renewals: u8,
    lease_began: Time,
    journal_sight: JournalSight,
    fence_sight: (u8, Time),
    counts_from: Option<Time>,
}

/// A number picks the state of the fence that a read returns.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Tick,
    SendAppend,
    StoreAppend,
    SendSwap(usize),
    StoreSwap(usize),
    ReadJournal,
    ReadFence(usize),
    SealJournal,
    SealFence,
    Conclude(usize),
}

#[derive(Debug)]
struct LastRenewal(Option<Flaw>);

impl State {
    fn guard(&self) -> Guard {
        *self.fence.last().expect("it has a first state")
    }
}

impl LastRenewal {
    fn has(&self, flaw: Flaw) -> bool {
        self.0 == Some(flaw)
    }

    fn store_swap(&self, state: &mut State, reread: Guard) -> Option<()> {
        let (sent, found) = state.swap.take()?;
        let step = u8::from(!self.has(Flaw::FenceLeavesNoTrace));
        let after = Guard { is_sealed: false, position: found.position + step };
        let is_accepted = !found.is_sealed && state.guard() == found;
        state.fence.extend(is_accepted.then_some(after));
        if is_accepted || (reread == after && self.has(Flaw::BelievesAReadThatARefusedWriteLanded)) {
            state.lease_began = state.lease_began.max(sent);
        }
        Some(())
    }

    fn read_journal(&self, state: &mut State) {
        let (last, frames) = (state.journal_sight, state.frames.len());
        if frames > last.frames {
            let seen_at = state.now.saturating_sub(self.has(Flaw::DatesAReadByItsStart).into());
            let between = state.frames[frames - 1] - state.frames[last.frames - 1];
            let between = if self.has(Flaw::IgnoresTheTimeBetweenFrames) { 0 } else { between };
            state.journal_sight =
                JournalSight { frames, seen_at, sent_before: seen_at.min(last.sent_before + between) };
        }
    }

    /// In any doubt it counts from its seals, which the model of fencing covers.
    fn conclude(&self, state: &mut State, found: Guard) -> Option<()> {
        state.guard().is_sealed.then_some(())?;
        (state.journal_is_sealed || self.has(Flaw::ReadsTheJournalBeforeSealing)).then_some(())?;
        (found.is_sealed || self.has(Flaw::BelievesAGuardWithoutItsSeal)).then_some(())?;
        self.read_journal(state);
        let (position, moved_at) = state.fence_sight;
        state.counts_from = Some(state.journal_sight.sent_before.max(moved_at));
        (found.position == position).then_some(())
    }
}

impl Model for LastRenewal {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let journal_sight = JournalSight { frames: 1, ..JournalSight::default() };
        vec![State { frames: vec![0], fence: vec![Guard::default()], journal_sight, ..State::default() }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let reads = || 0..state.fence.len();
        steps.extend((state.now < TICKS).then_some(Step::Tick));
        steps.extend(reads().map(Step::StoreSwap).chain([Step::StoreAppend]));
        if state.renewals < RENEWALS {
            steps.extend(state.append.is_none().then_some(Step::SendAppend));
            steps.extend(reads().filter(|_| state.swap.is_none()).map(Step::SendSwap));
        }
        if state.counts_from.is_none() {
            steps.extend([Step::ReadJournal, Step::SealJournal]);
            steps.extend(reads().map(Step::Conclude));
        }
        if !state.guard().is_sealed {
            steps.extend(reads().map(Step::ReadFence).chain([Step::SealFence]));
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let (mut state, now) = (before.clone(), before.now);
        state.renewals += u8::from(matches!(step, Step::SendAppend | Step::SendSwap(_)));
        match step {
            Step::Tick => state.now += 1,
            Step::SendAppend => state.append = Some(now),
            Step::StoreAppend => {
                let sent = state.append.take().filter(|_| !state.journal_is_sealed)?;
                state.frames.push(sent);
                state.lease_began = state.lease_began.max(sent);
            }
            Step::SendSwap(read) => state.swap = Some((now, before.fence[read])),
            Step::StoreSwap(read) => self.store_swap(&mut state, before.fence[read])?,
            Step::ReadJournal => self.read_journal(&mut state),
            Step::ReadFence(read) if before.fence[read].position == before.fence_sight.0 => {}
            Step::ReadFence(read) => state.fence_sight = (before.fence[read].position, now),
            Step::SealJournal => state.journal_is_sealed = true,
            Step::SealFence => state.fence.push(Guard { is_sealed: true, ..before.guard() }),
            Step::Conclude(read) => self.conclude(&mut state, before.fence[read])?,
        }
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_LATER_LEASE, |_, state: &State| {
                state.counts_from.is_none_or(|from| state.lease_began <= from)
            }),
            Property::sometimes("it counts from before it saw the last frame", |_, state: &State| {
                state.counts_from.is_some_and(|from| 0 < from && from < state.journal_sight.seen_at)
            }),
            Property::sometimes("it counts from a write to the fence", |_, state: &State| {
                state.counts_from.is_some_and(|from| from > state.journal_sight.seen_at)
            }),
        ]
    }
}

#[test]
fn the_rule_holds() {
    holds(LastRenewal(None));
}

#[test]
fn each_flaw_lets_a_lease_outlive_the_wait() {
    for flaw in [
        Flaw::FenceLeavesNoTrace,
        Flaw::BelievesAReadThatARefusedWriteLanded,
        Flaw::BelievesAGuardWithoutItsSeal,
        Flaw::ReadsTheJournalBeforeSealing,
        Flaw::DatesAReadByItsStart,
        Flaw::IgnoresTheTimeBetweenFrames,
    ] {
        breaks(LastRenewal(Some(flaw)), NO_LATER_LEASE);
    }
}
