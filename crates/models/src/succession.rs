//! A mount hands itself to a successor, while either can be killed or paused at any step. Each has a keeper.
//!
//! A process *speaks* when it answers the kernel or sends a change to a rank. Its tables are true if they show all that has been said.
//! A killed process dies thread by thread, so it can still take steps after its keeper has been woken. But none of its threads returns
//! from a system call, so it receives nothing more.

use stateright::{Model, Property};

use crate::{breaks, holds};

const OLD: usize = 0;
const NEW: usize = 1;
const MOST_SAID: u8 = 2;

const TRUE_TABLES: &str = "whoever speaks knows all that has been said";
const NO_NEEDLESS_END: &str = "a keeper ends the mount only if the one that served has been killed";
const SOMEBODY_ANSWERS: &str = "in the end one process serves, or a keeper has ended the mount";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    OldSpeaksWhileFrozen,
    NewSpeaksBeforeItHasTheBaton,
    /// It kills its successor when the time is up, and serves on.
    OldGoesByTheClock,
    KeeperIgnoresTheBaton,
    KeeperLeavesTheOffer,
    NewsKeeperComesLast,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Stage {
    #[default]
    Starting,
    Ready,
    Loaded,
    Serving,
    Frozen,
    Offered,
    Withdrawn,
    Gone,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Keeper {
    /// It has not been given the connection.
    #[default]
    Idle,
    Watching,
    HasWithdrawn,
    Done,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Process {
    stage: Stage,
    knows: u8,
    is_killed: bool,
    keeper: Keeper,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    processes: [Process; 2],
    holder: usize,
    is_offered: bool,
    is_ending: bool,
    said: u8,
    saved: Option<u8>,
    has_misspoken: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Advance(usize),
    Speak(usize),
    Kill(usize),
    /// The last of a killed process's threads ends.
    Exit(usize),
    Keep(usize),
}

#[derive(Debug)]
struct Succession(Option<Flaw>);

impl Succession {
    fn has(&self, flaw: Flaw) -> bool {
        self.0 == Some(flaw)
    }

    fn advance(&self, state: &mut State, who: usize) -> Option<()> {
        let late_keeper = self.has(Flaw::NewsKeeperComesLast);
        state.processes[who].stage = match (who, state.processes[who].stage) {
            (OLD, Stage::Serving)
                if state.processes[NEW].stage != Stage::Starting && state.saved.is_none() =>
            {
                state.saved = Some(state.processes[OLD].knows);
                Stage::Frozen
            }
            (OLD, Stage::Frozen) => {
                state.is_offered = !state.is_ending;
                Stage::Offered
            }
            // Its time can be up at any moment.
            (OLD, Stage::Offered) if self.has(Flaw::OldGoesByTheClock) => {
                state.processes[NEW].is_killed = true;
                Stage::Serving
            }
            (OLD, Stage::Offered) => {
                state.is_offered = false;
                Stage::Withdrawn
            }
            (OLD, Stage::Withdrawn) if state.holder == OLD => Stage::Serving,
            (OLD, Stage::Withdrawn) => Stage::Gone,
            (NEW, Stage::Starting) => {
                state.processes[NEW].keeper = if late_keeper { Keeper::Idle } else { Keeper::Watching };
                Stage::Ready
            }
            (NEW, Stage::Ready) if state.processes[NEW].is_killed => return None,
            // The tables are sent after the offer.
            (NEW, Stage::Ready) if state.processes[OLD].stage != Stage::Frozen => {
                state.processes[NEW].knows = state.saved?;
                Stage::Loaded
            }
            (NEW, Stage::Loaded) if state.is_offered => {
                (state.holder, state.is_offered) = (NEW, false);
                Stage::Serving
            }
            (NEW, Stage::Loaded) => Stage::Gone,
            (NEW, Stage::Serving) if state.processes[NEW].keeper == Keeper::Idle => {
                state.processes[NEW].keeper = Keeper::Watching;
                Stage::Serving
            }
            _ => return None,
        };
        Some(())
    }

    fn keep(&self, state: &mut State, who: usize) -> Option<()> {
        let process = state.processes[who];
        state.processes[who].keeper = match process.keeper {
            Keeper::Watching if process.is_killed || process.stage == Stage::Gone => {
                state.is_offered &= who == OLD || self.has(Flaw::KeeperLeavesTheOffer);
                Keeper::HasWithdrawn
            }
            Keeper::HasWithdrawn => {
                if state.holder == who || self.has(Flaw::KeeperIgnoresTheBaton) {
                    (state.is_ending, state.is_offered) = (true, false);
                }
                Keeper::Done
            }
            _ => return None,
        };
        Some(())
    }

    fn may_speak(&self, stage: Stage) -> bool {
        match stage {
            Stage::Serving => true,
            Stage::Frozen | Stage::Offered => self.has(Flaw::OldSpeaksWhileFrozen),
            Stage::Loaded => self.has(Flaw::NewSpeaksBeforeItHasTheBaton),
            _ => false,
        }
    }

    /// Nothing is left to happen but requests, and further kills.
    fn is_settled(&self, state: &State) -> bool {
        let steps =
            [OLD, NEW].into_iter().flat_map(|who| [Step::Advance(who), Step::Exit(who), Step::Keep(who)]);
        steps.into_iter().all(|step| self.next_state(state, step).is_none())
    }
}

impl Model for Succession {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let old = Process { stage: Stage::Serving, keeper: Keeper::Watching, ..Process::default() };
        vec![State { processes: [old, Process::default()], ..State::default() }]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        for step in [Step::Advance, Step::Speak, Step::Kill, Step::Exit, Step::Keep] {
            steps.extend([OLD, NEW].map(step));
        }
    }

    fn next_state(&self, last: &State, step: Step) -> Option<State> {
        let mut state = *last;
        match step {
            Step::Advance(who) => self.advance(&mut state, who)?,
            Step::Keep(who) => self.keep(&mut state, who)?,
            Step::Speak(who) if self.may_speak(state.processes[who].stage) && state.said < MOST_SAID => {
                state.has_misspoken |= state.processes[who].knows != state.said;
                (state.said, state.processes[who].knows) = (state.said + 1, state.processes[who].knows + 1);
            }
            Step::Kill(who) if state.processes[who].stage != Stage::Gone => {
                state.processes[who].is_killed = true
            }
            Step::Exit(who) if state.processes[who].is_killed => state.processes[who].stage = Stage::Gone,
            _ => {}
        }
        (state != *last).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(TRUE_TABLES, |_, state: &State| !state.has_misspoken),
            Property::always(NO_NEEDLESS_END, |_, state: &State| {
                !state.is_ending || state.processes[state.holder].is_killed
            }),
            Property::always(SOMEBODY_ANSWERS, |model: &Self, state: &State| {
                let serving = state.processes.iter().filter(|it| it.stage == Stage::Serving).count();
                !model.is_settled(state) || serving + usize::from(state.is_ending) == 1
            }),
            Property::sometimes("the successor serves though the old one was killed", |_, state: &State| {
                state.processes[OLD].is_killed
                    && state.holder == NEW
                    && state.processes[NEW].knows == MOST_SAID
            }),
            Property::sometimes("the old one serves on after an offer", |_, state: &State| {
                state.saved == Some(0) && state.processes[OLD].knows > 0 && state.processes[NEW].is_killed
            }),
        ]
    }
}

#[test]
fn exactly_one_process_goes_on_with_true_tables() {
    holds(Succession(None));
}

#[test]
fn each_rule_is_needed() {
    for (flaw, invariant) in [
        (Flaw::OldSpeaksWhileFrozen, TRUE_TABLES),
        (Flaw::NewSpeaksBeforeItHasTheBaton, TRUE_TABLES),
        (Flaw::OldGoesByTheClock, TRUE_TABLES),
        (Flaw::KeeperIgnoresTheBaton, NO_NEEDLESS_END),
        (Flaw::KeeperLeavesTheOffer, SOMEBODY_ANSWERS),
        (Flaw::NewsKeeperComesLast, SOMEBODY_ANSWERS),
    ] {
        breaks(Succession(Some(flaw)), invariant);
    }
}
