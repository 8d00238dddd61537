//! Holders write each frame to the journal and to a slot of the bookmark at once, and die at any moment. Once none is left,
//! the segment may be replaced by any older copy of itself.
//!
//! A successor must then have every frame that anybody was shown, or stop. And it may stop only if the segment has gone back.
//! A write that has been sent can land at any later time, even after its writer has died.

use stateright::{Model, Property};

use crate::{breaks, holds};

const TAKEOVERS: u8 = 2;
const FRAMES: u8 = 3;
const SLOTS: usize = 2;

const NOTHING_LOST: &str = "a holder has all that an earlier one has shown";
const NO_FALSE_ALARM: &str = "a successor stops only if the segment has gone back";
const IN_THE_JOURNAL: &str = "losing the bookmark alone would lose nothing that was shown";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    /// The note says how long the journal is about to be, and has no bytes.
    NoteLacksItsFrame,
    SuccessorIgnoresTheFrame,
    DurableByTheAppendAlone,
    DurableByTheNoteAlone,
    ShowsWhatItInheritedAtOnce,
    SlotsAreNotSealed,
}

/// Each has a number of its own, so two that were meant for one place differ.
type Frame = u8;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Note {
    length: usize,
    /// The last of those, if it was on its way.
    frame: Option<Frame>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Write {
    Append { at: usize, frame: Frame },
    Note { slot: usize, note: Note },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Holder {
    frames: Vec<Frame>,
    appended: usize,
    /// None until its first note is back.
    covered: Option<usize>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    journal: Vec<Frame>,
    slots: [Note; SLOTS],
    /// The latest that has been given out, and the latest that has sealed the journal and each slot.
    epoch: u8,
    journal_epoch: u8,
    slot_epochs: [u8; SLOTS],
    /// What the successor has found, in the slots that it has sealed.
    found: Option<Note>,
    holder: Option<Holder>,
    /// With their writers' epochs. A seal takes away those that it would refuse.
    under_way: Vec<(u8, Write)>,
    frames_made: u8,
    shown: Vec<Frame>,
    has_gone_back: bool,
    has_stopped: bool,
    has_completed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Append,
    Note(usize),
    Land(usize),
    /// The holder or the successor dies, and the segment goes back by so many frames.
    Replace(usize),
    SealJournal,
    SealSlot(usize),
    Conclude,
}

#[derive(Debug)]
struct Bookmark(Option<Flaw>);

impl Bookmark {
    fn has(&self, flaw: Flaw) -> bool {
        self.0 == Some(flaw)
    }

    fn land(&self, state: &mut State, epoch: u8, write: Write) {
        let holder = state.holder.as_mut().filter(|_| epoch == state.epoch);
        match write {
            Write::Append { at, frame } if at == state.journal.len() => {
                state.journal.push(frame);
                holder.into_iter().for_each(|holder| holder.appended = at + 1);
            }
            Write::Note { slot, note } => {
                state.slots[slot] = note;
                holder.into_iter().for_each(|holder| holder.covered = holder.covered.max(Some(note.length)));
            }
            Write::Append { .. } => {}
        }
    }

    fn conclude(&self, state: &mut State) -> Option<()> {
        let has_sealed_all = state.journal_epoch == state.epoch && state.slot_epochs == [state.epoch; SLOTS];
        let Note { mut length, frame } = state.found.take().filter(|_| has_sealed_all)?;
        match frame {
            Some(_) if self.has(Flaw::SuccessorIgnoresTheFrame) => length -= 1,
            Some(frame) if state.journal.len() + 1 == length => {
                state.journal.push(frame);
                state.has_completed = true;
            }
            _ => {}
        }
        let appended = state.journal.len();
        state.has_stopped = appended < length;
        let covered = self.has(Flaw::ShowsWhatItInheritedAtOnce).then_some(appended);
        state.holder =
            (!state.has_stopped).then(|| Holder { frames: state.journal.clone(), appended, covered });
        Some(())
    }

    fn durable<'a>(&self, holder: &'a Holder) -> &'a [Frame] {
        let covered = holder.covered.unwrap_or(0);
        &holder.frames[..match self.0 {
            Some(Flaw::DurableByTheAppendAlone) => holder.appended,
            Some(Flaw::DurableByTheNoteAlone) => covered,
            _ => holder.appended.min(covered),
        }]
    }
}

impl Model for Bookmark {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State { holder: Some(Holder::default()), ..State::default() }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        if state.has_stopped {
            return;
        }
        steps.extend((0..state.under_way.len()).map(Step::Land));
        steps.extend((0..=state.journal.len()).filter(|_| state.epoch < TAKEOVERS).map(Step::Replace));
        match state.holder {
            Some(_) => steps.extend((0..SLOTS).map(Step::Note).chain([Step::Append])),
            None => steps.extend((0..SLOTS).map(Step::SealSlot).chain([Step::SealJournal, Step::Conclude])),
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let (mut state, epoch) = (before.clone(), before.epoch);
        match step {
            Step::Append => {
                let holder = state.holder.as_mut().filter(|it| it.appended == it.frames.len())?;
                (state.frames_made < FRAMES).then(|| state.frames_made += 1)?;
                holder.frames.push(state.frames_made);
                let append = Write::Append { at: holder.appended, frame: state.frames_made };
                state.under_way.push((epoch, append));
            }
            Step::Note(slot) => {
                let holder = state.holder.as_ref().filter(|it| it.covered < Some(it.frames.len()))?;
                let is_busy = |it: &(u8, Write)| matches!(*it, (by, Write::Note { slot: its, .. }) if (by, its) == (epoch, slot));
                (!state.under_way.iter().any(is_busy)).then_some(())?;
                let frame = holder.frames.get(holder.appended).filter(|_| !self.has(Flaw::NoteLacksItsFrame));
                let note = Note { length: holder.frames.len(), frame: frame.copied() };
                state.under_way.push((epoch, Write::Note { slot, note }));
            }
            Step::Land(index) => {
                let (writer, write) = state.under_way.remove(index);
                self.land(&mut state, writer, write);
            }
            Step::Replace(lost) => {
                // No append of the dead lands later than an administrator's restore.
                state.under_way.retain(|(_, write)| lost == 0 || matches!(write, Write::Note { .. }));
                state.journal.truncate(state.journal.len() - lost);
                state.has_gone_back |= lost > 0;
                (state.epoch, state.holder, state.found) = (epoch + 1, None, None);
            }
            Step::SealJournal => state.journal_epoch = epoch,
            Step::SealSlot(slot) => {
                (state.slot_epochs[slot] < epoch).then(|| state.slot_epochs[slot] = epoch)?;
                state.found = state.found.max(Some(state.slots[slot]));
            }
            Step::Conclude => self.conclude(&mut state)?,
        }
        let is_fenced = |&(epoch, write): &(u8, Write)| match write {
            Write::Append { .. } => epoch < state.journal_epoch,
            Write::Note { slot, .. } => epoch < state.slot_epochs[slot] && !self.has(Flaw::SlotsAreNotSealed),
        };
        state.under_way.retain(|write| !is_fenced(write));
        state.under_way.sort();
        let durable = state.holder.as_ref().map_or(&[][..], |holder| self.durable(holder));
        if durable.len() > state.shown.len() && durable.starts_with(&state.shown) {
            state.shown = durable.to_vec();
        }
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NOTHING_LOST, |_, state: &State| {
                state.holder.as_ref().is_none_or(|holder| holder.frames.starts_with(&state.shown))
            }),
            Property::always(NO_FALSE_ALARM, |_, state: &State| !state.has_stopped || state.has_gone_back),
            Property::always(IN_THE_JOURNAL, |_, state: &State| {
                state.has_gone_back || state.journal.starts_with(&state.shown)
            }),
            Property::sometimes("a crash leaves a note ahead of the journal", |_, state: &State| {
                state.has_completed && !state.has_gone_back
            }),
            Property::sometimes("a successor stops", |_, state: &State| state.has_stopped),
        ]
    }
}

#[test]
fn the_rules_hold() {
    holds(Bookmark(None));
}

#[test]
fn each_rule_is_needed() {
    for (flaw, invariant) in [
        (Flaw::NoteLacksItsFrame, NO_FALSE_ALARM),
        (Flaw::SuccessorIgnoresTheFrame, NOTHING_LOST),
        (Flaw::DurableByTheAppendAlone, NOTHING_LOST),
        (Flaw::DurableByTheNoteAlone, IN_THE_JOURNAL),
        (Flaw::ShowsWhatItInheritedAtOnce, NOTHING_LOST),
        (Flaw::SlotsAreNotSealed, NOTHING_LOST),
    ] {
        breaks(Bookmark(Some(flaw)), invariant);
    }
}
