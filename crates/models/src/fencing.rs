//! Three holders of one rank, which start in any order and may stall at any step for any time.
//!
//! There is no clock. A lease and the wait for one are equally long once drift is allowed for, so all
//! that matters is that timers run out in the order in which they started.

use stateright::{Model, Property};

use crate::{breaks, holds};

const HOLDERS: usize = 3;
const APPENDS: u8 = 3;

const NOTHING_LOST: &str = "a successor has every change that was called safe";
const REPLAYABLE: &str = "the manifest names a segment that exists";
const NOTHING_STALE: &str = "no holder answers once a later one lets changes be seen";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    ReadsBeforeSealing,
    SealsOnlyTheFirstSegment,
    LeavesTheManifestUnsealed,
    NeverWaits,
    WaitsFromTheFirstSeal,
    LeaseFromTheAcknowledgement,
    AnswersAfterSendingAHandover,
    HandsOverBeforeItsOwnWait,
    TrustsAHandoverThatIsNotLast,
    AnswersAnUnjournaledSession,
    ClientReturnsToAnOldEpoch,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Frame {
    Change,
    /// Opens the one session that reads.
    Session,
    /// A change that also names the next segment.
    Roll,
    Handover,
}

/// What a prefix of the journal amounts to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Contents {
    /// A bit for each change.
    changes: u8,
    session: bool,
    handed_over: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Append {
    frame: Frame,
    /// Names the change, and the segment that a roll leads to.
    number: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Segment {
    epoch: usize,
    frames: Vec<Append>,
    deleted: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Stage {
    #[default]
    Standby,
    Sealing,
    Reading,
    Serving,
    Sent(Append),
    Stored(Append),
    Halted,
}

/// Its index is its epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Holder {
    stage: Stage,
    segment: u8,
    position: usize,
    durable: Contents,
    /// It may let changes be seen.
    cleared: bool,
    called_safe: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Timer {
    Lease(usize),
    /// Becomes the lease if the append succeeds.
    Append(usize),
    Wait(usize),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    manifest_epoch: usize,
    /// The first segment that is needed, and all that came before it.
    checkpoint: (u8, Contents),
    segments: [Segment; APPENDS as usize + 1],
    holders: [Holder; HOLDERS],
    /// Those that are running, oldest first.
    timers: Vec<Timer>,
    /// The only epoch that the session listens to.
    client: usize,
    appends: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    /// The next step of a takeover or of an append.
    Advance(usize),
    Send(usize, Frame),
    Trim(usize),
    MoveClient(usize),
    Expire,
}

#[derive(Debug)]
struct Fencing(Option<Flaw>);

impl Contents {
    fn apply(&mut self, Append { frame, number }: Append) {
        self.handed_over = frame == Frame::Handover;
        match frame {
            Frame::Change | Frame::Roll => self.changes |= 1 << number,
            Frame::Session => self.session = true,
            Frame::Handover => {}
        }
    }
}

impl Holder {
    fn has_replayed(&self) -> bool {
        matches!(self.stage, Stage::Serving | Stage::Sent(_) | Stage::Stored(_))
    }

    fn pass(&mut self, append: Append) {
        self.durable.apply(append);
        self.position += 1;
        if append.frame == Frame::Roll {
            (self.segment, self.position) = (append.number, 0);
        }
    }
}

impl State {
    fn stop(&mut self, timer: Timer) {
        self.timers.retain(|running| *running != timer);
    }

    fn restart(&mut self, timer: Timer) {
        self.stop(timer);
        self.timers.push(timer);
    }

    fn halt(&mut self, epoch: usize) {
        let Holder { called_safe, cleared, .. } = self.holders[epoch];
        self.holders[epoch] = Holder { stage: Stage::Halted, called_safe, cleared, ..Holder::default() };
        [Timer::Lease, Timer::Append, Timer::Wait].into_iter().for_each(|timer| self.stop(timer(epoch)));
    }
}

impl Fencing {
    fn has(&self, flaw: Flaw) -> bool {
        self.0 == Some(flaw)
    }

    fn advance(&self, state: &mut State, epoch: usize) {
        match state.holders[epoch].stage {
            Stage::Standby => self.claim_manifest(state, epoch),
            Stage::Sealing => self.seal(state, epoch),
            Stage::Reading => self.read(state, epoch),
            Stage::Sent(append) => self.store(state, epoch, append),
            Stage::Stored(append) => self.acknowledge(state, epoch, append),
            Stage::Serving | Stage::Halted => {}
        }
    }

    fn claim_manifest(&self, state: &mut State, epoch: usize) {
        if state.manifest_epoch > epoch {
            return state.halt(epoch);
        }
        if !self.has(Flaw::LeavesTheManifestUnsealed) {
            state.manifest_epoch = epoch;
        }
        let (segment, durable) = state.checkpoint;
        let stage = if self.has(Flaw::ReadsBeforeSealing) { Stage::Reading } else { Stage::Sealing };
        state.holders[epoch] = Holder { stage, segment, durable, ..Holder::default() };
        state.restart(Timer::Wait(epoch));
    }

    fn seal(&self, state: &mut State, epoch: usize) {
        let segment = &mut state.segments[usize::from(state.holders[epoch].segment)];
        if segment.deleted || segment.epoch > epoch {
            return state.halt(epoch);
        }
        segment.epoch = epoch;
        state.holders[epoch].stage = Stage::Reading;
        if self.has(Flaw::ReadsBeforeSealing) {
            state.holders[epoch].stage = Stage::Serving;
        }
        if !self.has(Flaw::WaitsFromTheFirstSeal) {
            state.restart(Timer::Wait(epoch));
        }
    }

    fn read(&self, state: &mut State, epoch: usize) {
        let holder = &mut state.holders[epoch];
        let before = holder.segment;
        let segment = &state.segments[usize::from(before)];
        if segment.deleted {
            return state.halt(epoch);
        }
        for append in &segment.frames {
            let handed_over = holder.durable.handed_over;
            holder.pass(*append);
            holder.durable.handed_over |= handed_over && self.has(Flaw::TrustsAHandoverThatIsNotLast);
        }
        holder.stage = match (holder.segment != before, self.0) {
            (true, Some(Flaw::SealsOnlyTheFirstSegment | Flaw::ReadsBeforeSealing)) => Stage::Reading,
            (true, _) | (false, Some(Flaw::ReadsBeforeSealing)) => Stage::Sealing,
            (false, _) => Stage::Serving,
        };
    }

    fn send(&self, state: &mut State, epoch: usize, frame: Frame) {
        state.appends += 1;
        state.holders[epoch].stage = Stage::Sent(Append { frame, number: state.appends });
        if frame == Frame::Roll {
            state.segments[usize::from(state.appends)].epoch = epoch;
        }
        if frame != Frame::Handover {
            state.restart(Timer::Append(epoch));
        } else if !self.has(Flaw::AnswersAfterSendingAHandover) {
            state.stop(Timer::Lease(epoch));
        }
    }

    /// A holder whose append is refused may not hear of it for any length of time, so it stays as it is.
    fn store(&self, state: &mut State, epoch: usize, append: Append) {
        let holder = &mut state.holders[epoch];
        let segment = &mut state.segments[usize::from(holder.segment)];
        if !segment.deleted && (segment.epoch, segment.frames.len()) == (epoch, holder.position) {
            segment.frames.push(append);
            holder.stage = Stage::Stored(append);
        }
    }

    fn acknowledge(&self, state: &mut State, epoch: usize, append: Append) {
        let holder = &mut state.holders[epoch];
        holder.pass(append);
        holder.called_safe = holder.durable.changes;
        holder.stage = Stage::Serving;
        if append.frame == Frame::Handover {
            return state.halt(epoch);
        }
        if self.has(Flaw::LeaseFromTheAcknowledgement) {
            state.restart(Timer::Append(epoch));
        }
        state.stop(Timer::Lease(epoch));
        for timer in state.timers.iter_mut().filter(|timer| **timer == Timer::Append(epoch)) {
            *timer = Timer::Lease(epoch);
        }
    }

    /// Checkpoints at the start of a new segment, and deletes the segments before it.
    fn trim(&self, state: &mut State, epoch: usize) {
        let holder = state.holders[epoch];
        if state.manifest_epoch == epoch || self.has(Flaw::LeavesTheManifestUnsealed) {
            state.checkpoint = (holder.segment, holder.durable);
            state.segments[..usize::from(holder.segment)].iter_mut().for_each(|old| old.deleted = true);
        }
    }

    fn may_clear(&self, state: &State, epoch: usize) -> bool {
        let durable = state.holders[epoch].durable;
        let outwaited = !state.timers.contains(&Timer::Wait(epoch));
        let all_moved = !durable.session || state.client == epoch;
        outwaited || all_moved || durable.handed_over || self.has(Flaw::NeverWaits)
    }

    fn may_answer(&self, state: &State, epoch: usize) -> bool {
        let known = state.holders[epoch].durable.session || self.has(Flaw::AnswersAnUnjournaledSession);
        state.client == epoch && known && state.timers.contains(&Timer::Lease(epoch))
    }

    fn steps_of(&self, state: &State, epoch: usize, steps: &mut Vec<Step>) {
        let holder = state.holders[epoch];
        steps.push(Step::Advance(epoch));
        if epoch > state.client || self.has(Flaw::ClientReturnsToAnOldEpoch) {
            steps.push(Step::MoveClient(epoch));
        }
        if holder.has_replayed() && holder.position == 0 {
            steps.push(Step::Trim(epoch));
        }
        // Nobody comes after the last holder to read what it would write.
        if holder.stage == Stage::Serving && state.appends < APPENDS && epoch + 1 < HOLDERS {
            steps.extend([Frame::Change, Frame::Roll].map(|frame| Step::Send(epoch, frame)));
            if state.client == epoch && !holder.durable.session {
                steps.push(Step::Send(epoch, Frame::Session));
            }
            if holder.cleared || self.has(Flaw::HandsOverBeforeItsOwnWait) {
                steps.push(Step::Send(epoch, Frame::Handover));
            }
        }
    }
}

fn pairs() -> impl Iterator<Item = (usize, usize)> {
    (0..HOLDERS).flat_map(|later| (0..later).map(move |earlier| (earlier, later)))
}

impl Model for Fencing {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let mut fresh = State::default();
        fresh.holders[0] = Holder { stage: Stage::Serving, cleared: true, ..Holder::default() };
        let mut joined = fresh.clone();
        (joined.holders[0].durable.session, joined.checkpoint.1.session) = (true, true);
        vec![fresh, joined]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        (0..HOLDERS).for_each(|epoch| self.steps_of(state, epoch, steps));
        steps.extend(state.timers.first().map(|_| Step::Expire));
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = before.clone();
        match step {
            Step::Advance(epoch) => self.advance(&mut state, epoch),
            Step::Send(epoch, frame) => self.send(&mut state, epoch, frame),
            Step::Trim(epoch) => self.trim(&mut state, epoch),
            Step::MoveClient(epoch) => state.client = epoch,
            Step::Expire => _ = state.timers.remove(0),
        }
        // The earliest moment is the most dangerous one, so no other needs trying.
        for epoch in 0..HOLDERS {
            state.holders[epoch].cleared |=
                state.holders[epoch].has_replayed() && self.may_clear(&state, epoch);
        }
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        fn skipped(state: &State) -> bool {
            state.holders[2].cleared && state.timers.contains(&Timer::Wait(2))
        }
        vec![
            Property::always(NOTHING_LOST, |_, state: &State| {
                pairs().map(|(earlier, later)| (state.holders[earlier], state.holders[later])).all(
                    |(earlier, later)| {
                        !later.has_replayed() || earlier.called_safe & !later.durable.changes == 0
                    },
                )
            }),
            Property::always(REPLAYABLE, |_, state: &State| {
                !state.segments[usize::from(state.checkpoint.0)].deleted
            }),
            Property::always(NOTHING_STALE, |model: &Fencing, state: &State| {
                !pairs()
                    .any(|(earlier, later)| state.holders[later].cleared && model.may_answer(state, earlier))
            }),
            Property::sometimes("a handover spares the wait", |_, state: &State| {
                skipped(state) && state.holders[2].durable.session && state.client < 2
            }),
            Property::sometimes("moved sessions spare the wait", |_, state: &State| {
                skipped(state) && state.holders[2].durable.session && state.timers.contains(&Timer::Lease(0))
            }),
            Property::sometimes(
                "the third holder finds a journal that both others rolled",
                |_, state: &State| {
                    let [first, second, third] = state.holders;
                    third.has_replayed()
                        && 0 < first.segment
                        && first.segment < second.segment
                        && state.segments[0].deleted
                },
            ),
        ]
    }
}

#[test]
fn the_protocol_holds() {
    holds(Fencing(None));
}

#[test]
fn each_flaw_in_the_fence_loses_a_change() {
    breaks(Fencing(Some(Flaw::ReadsBeforeSealing)), NOTHING_LOST);
    breaks(Fencing(Some(Flaw::SealsOnlyTheFirstSegment)), NOTHING_LOST);
    breaks(Fencing(Some(Flaw::LeavesTheManifestUnsealed)), REPLAYABLE);
}

#[test]
fn each_flaw_in_the_lease_allows_a_stale_read() {
    for flaw in [
        Flaw::NeverWaits,
        Flaw::WaitsFromTheFirstSeal,
        Flaw::LeaseFromTheAcknowledgement,
        Flaw::AnswersAfterSendingAHandover,
        Flaw::HandsOverBeforeItsOwnWait,
        Flaw::TrustsAHandoverThatIsNotLast,
        Flaw::AnswersAnUnjournaledSession,
        Flaw::ClientReturnsToAnOldEpoch,
    ] {
        breaks(Fencing(Some(flaw)), NOTHING_STALE);
    }
}
