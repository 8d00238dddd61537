//! A job is killed while its change, which has no condition, is on its way or waits at its rank.
//!
//! Messages take any time. The rank makes the change only before its deadline, and only if its client has said that the caller
//! lives, with no other change or reader since the question. From its second answer on a mount needs no such luck, since it keeps
//! a killed caller until every deadline has passed. A program of the library goes at once, and takes its client along. So does the
//! job of a mount that is killed with its keeper. A keeper that lives holds the job until the last deadline that the mount has
//! written in their ledger.
//!
//! The rank does not ask at all if it has counted no look since the sending. But the old state can also be seen in a *copy*, where
//! the rank does not see it happen. A change waits for each copy to end, and that end counts as a look.
//!
//! Clocks run at one rate here, and the simulator lets them drift.

use stateright::{Model, Property};

use crate::{breaks, holds};

type Time = u8;

const TICKS: Time = 8;
const SENT: Time = 1;
const LIFETIME: Time = 2;

const NOT_AFTER_ITS_JOB: &str = "while a mount or its keeper lives, no change is made once its job has gone";
const NOT_OVER_A_RERUN: &str =
    "no change is made after its job's rerun has looked, but on a dead keeper's promise";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    JudgesOnArrival,
    CountsFromArrival,
    LetsTheCallerGoAtOnce,
    WaitsOnlyForTheFirstDeadline,
    AnswersForAKilledCaller,
    KeepsAnOvertakenQuestion,
    TakesALibraryForAMount,
    LetsReadersPassUnnoticed,
    TrustsAMountAtOnce,
    KeeperLetsGoAtOnce,
    WritesTheLedgerAfterSending,
    CountsNoQuery,
    /// It takes a copy to have been used only when it was made.
    CountsNoEndOf(Elsewhere),
    CountsOnlyLooksAfterTheArrival,
    CountsNoLookInTheSendingsTick,
}

/// Where the old state can be seen besides the rank's rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Elsewhere {
    /// A capability or a lease on pages. Its holder gives it up unasked, and says so later.
    Released,
    /// One that the rank takes back, or whose lease it lets run out.
    Revoked,
    /// The rank withdraws it at once, but by a time that it took at the start of its turn.
    Board,
    /// Another rank has the rows until they arrive, or a predecessor has them.
    OtherHolder,
    /// A snapshot's cut, or a scan's.
    Cut,
}

const COPIES: [Elsewhere; 5] =
    [Elsewhere::Released, Elsewhere::Revoked, Elsewhere::Board, Elsewhere::OtherHolder, Elsewhere::Cut];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Job {
    #[default]
    Alive,
    Killed,
    Gone,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Question {
    is_first: bool,
    is_answered: bool,
    is_overtaken: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    now: Time,
    is_on_a_mount: bool,
    has_mount_died: bool,
    has_keeper_died: bool,
    /// The last chance, as the keeper would find it.
    ledger: Time,
    job: Job,
    last_chance: Time,
    /// The deadline in the request, or in an answer.
    to_rank: Option<Time>,
    /// The rank's clock, in a question.
    to_client: Option<Time>,
    /// Of the change, while it waits at the rank.
    deadline: Option<Time>,
    question: Option<Question>,
    copy: Option<Elsewhere>,
    /// The latest that the rank has counted. There was one before the sending.
    looked_at: Time,
    has_rerun: bool,
    /// What had become of the job when the change was made, and whether it had been run again.
    made: Option<(Job, bool)>,
}

impl State {
    fn was_asked_twice(&self) -> bool {
        self.question.is_some_and(|question| !question.is_first)
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Tick,
    Kill,
    Go,
    KillMount,
    KillKeeper,
    WriteLedger,
    Rerun,
    /// A rerun that only reads, and so could fail no condition.
    Look,
    LookAtCopy,
    EndCopy,
    Arrive,
    Ask,
    Answer,
    Make,
}

#[derive(Debug)]
struct Callers(Option<Flaw>);

impl Model for Callers {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let first = SENT + LIFETIME;
        let sent =
            State { now: SENT, last_chance: first, ledger: first, to_rank: Some(first), ..State::default() };
        let copies = COPIES.map(Some).into_iter().chain([None]);
        copies
            .flat_map(|copy| [false, true].map(|is_on_a_mount| State { is_on_a_mount, copy, ..sent.clone() }))
            .collect()
    }

    fn actions(&self, _: &State, actions: &mut Vec<Step>) {
        use Step::*;
        actions.extend([
            Tick,
            Kill,
            Go,
            KillMount,
            KillKeeper,
            WriteLedger,
            Rerun,
            Look,
            LookAtCopy,
            EndCopy,
            Arrive,
            Ask,
            Answer,
            Make,
        ]);
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let (mut state, now, has) = (before.clone(), before.now, |flaw| self.0 == Some(flaw));
        let may_go = match state.has_mount_died {
            true => state.has_keeper_died || now >= state.ledger || has(Flaw::KeeperLetsGoAtOnce),
            false => !state.is_on_a_mount || now >= state.last_chance || has(Flaw::LetsTheCallerGoAtOnce),
        };
        let is_kept = (state.is_on_a_mount || has(Flaw::TakesALibraryForAMount))
            && (state.was_asked_twice() || has(Flaw::TrustsAMountAtOnce));
        let is_unseen = state.looked_at < SENT + Time::from(has(Flaw::CountsNoLookInTheSendingsTick));
        let is_wanted =
            state.question.map_or(is_unseen, |it| it.is_answered && (is_kept || !it.is_overtaken));
        let is_ready = state.deadline.is_some() && state.copy.is_none();
        match step {
            Step::Tick if now < TICKS => state.now += 1,
            Step::Kill if state.job == Job::Alive => state.job = Job::Killed,
            Step::Go if state.job == Job::Killed && may_go => state.job = Job::Gone,
            Step::KillMount if state.is_on_a_mount && state.job != Job::Gone => {
                (state.job, state.has_mount_died) = (Job::Killed, true);
            }
            Step::KillKeeper if state.has_mount_died => state.has_keeper_died = true,
            Step::WriteLedger if !state.has_mount_died => state.ledger = state.last_chance,
            Step::Look if state.job == Job::Gone && has(Flaw::LetsReadersPassUnnoticed) => {
                (state.has_rerun, state.looked_at) = (true, now);
            }
            Step::LookAtCopy if state.job == Job::Gone && state.copy.is_some() => state.has_rerun = true,
            Step::EndCopy => match state.copy.take()? {
                copy if has(Flaw::CountsNoEndOf(copy)) => {}
                // It goes by the end of the lease under which the board was open.
                Elsewhere::Board => state.looked_at = now + 1,
                _ => state.looked_at = now,
            },
            // It has waited for the answer as long as it will.
            Step::Rerun | Step::Look if state.job == Job::Gone => {
                state.has_rerun = true;
                if !has(Flaw::CountsNoQuery) {
                    state.looked_at = state.looked_at.max(now);
                }
                state
                    .question
                    .iter_mut()
                    .for_each(|it| it.is_overtaken = !has(Flaw::KeepsAnOvertakenQuestion));
            }
            Step::Arrive => {
                state.deadline = Some(match state.to_rank.take()? {
                    deadline if has(Flaw::JudgesOnArrival) && now < deadline => Time::MAX,
                    _ if has(Flaw::CountsFromArrival) => now + LIFETIME,
                    deadline => deadline,
                });
                state.question.iter_mut().for_each(|question| question.is_answered = true);
                if has(Flaw::CountsOnlyLooksAfterTheArrival) {
                    state.looked_at = 0;
                }
            }
            Step::Ask if is_ready && state.question.is_none_or(|it| it.is_answered) => {
                let is_first = state.question.is_none();
                state.question = Some(Question { is_first, is_answered: false, is_overtaken: false });
                state.to_client = Some(now);
            }
            Step::Answer if state.job == Job::Alive || has(Flaw::AnswersForAKilledCaller) => {
                state.to_rank = Some(state.to_client.take()? + LIFETIME);
                if !has(Flaw::WaitsOnlyForTheFirstDeadline) {
                    state.last_chance = now + LIFETIME;
                }
                if !has(Flaw::WritesTheLedgerAfterSending) {
                    state.ledger = state.last_chance;
                }
            }
            Step::Make if is_ready && is_wanted && now < state.deadline? => {
                (state.deadline, state.made) = (None, Some((state.job, state.has_rerun)));
            }
            _ => return None,
        }
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NOT_AFTER_ITS_JOB, |_, state: &State| {
                !(state.is_on_a_mount && !state.has_keeper_died && matches!(state.made, Some((Job::Gone, _))))
            }),
            Property::always(NOT_OVER_A_RERUN, |_, state: &State| {
                !matches!(state.made, Some((_, true))) || (state.has_keeper_died && state.was_asked_twice())
            }),
            Property::sometimes("a dead keeper's promise is broken, as A1103 admits", |_, state: &State| {
                matches!(state.made, Some((_, true)))
            }),
            Property::sometimes("it is made after its first deadline", |_, state: &State| {
                state.made.is_some() && state.last_chance > SENT + 2 * LIFETIME
            }),
            Property::sometimes("it is made with no question", |_, state: &State| {
                state.made.is_some() && state.question.is_none()
            }),
            Property::sometimes("a library's is made after its job has gone", |_, state: &State| {
                state.made == Some((Job::Gone, false))
            }),
        ]
    }
}

#[test]
fn the_rules_hold() {
    holds(Callers(None));
}

#[test]
fn each_flaw_lets_a_change_come_too_late() {
    for flaw in [
        Flaw::JudgesOnArrival,
        Flaw::CountsFromArrival,
        Flaw::LetsTheCallerGoAtOnce,
        Flaw::WaitsOnlyForTheFirstDeadline,
        Flaw::KeeperLetsGoAtOnce,
        Flaw::WritesTheLedgerAfterSending,
    ] {
        breaks(Callers(Some(flaw)), NOT_AFTER_ITS_JOB);
    }
    for flaw in [
        Flaw::AnswersForAKilledCaller,
        Flaw::KeepsAnOvertakenQuestion,
        Flaw::TakesALibraryForAMount,
        Flaw::LetsReadersPassUnnoticed,
        Flaw::TrustsAMountAtOnce,
        Flaw::CountsNoQuery,
        Flaw::CountsOnlyLooksAfterTheArrival,
        Flaw::CountsNoLookInTheSendingsTick,
    ]
    .into_iter()
    .chain(COPIES.map(Flaw::CountsNoEndOf))
    {
        breaks(Callers(Some(flaw)), NOT_OVER_A_RERUN);
    }
}
