//! Two clients start and write one program, under the hidden locks of `namespace/src/changes/programs.rs`.
//!
//! A lock is a row, which outlasts a takeover. That it is idle is known only in the holder's memory. A client may be evicted at
//! any moment, and hears of that at any later one. The rank runs a request some time after it has come, and so after any
//! message that was sent behind it.

use stateright::{Model, Property};

use crate::{breaks, holds};

const COMMITS: u8 = 2;
const FAULTS: u8 = 2;

const ONE_VERSION: &str = "a run never reads two versions of its program";
const UNHARMED: &str = "only an eviction lets a running program change";
const NO_HALF: &str = "only an eviction lets half a program start";
const IDLE_GOES_ON: &str = "a client stops only for a program that has changed as it ran";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    /// As a timer did.
    PassesASilentClient,
    SuccessorTakesLocksForIdle,
    StartsUnderAnIdleLock,
    CommitTakesNoLock,
    CommitLeavesTheLockIdle,
    CommitOvertakesARelease,
    CommitIsNotGuarded,
    GoesOnAtAnyVersion,
    ReadsAnyVersion,
}

const RUN: usize = 0;
const WRITE: usize = 1;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Row {
    session: u8,
    is_idle: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Lock {
    #[default]
    None,
    Used,
    Idle,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Request {
    Begin,
    Resume,
    /// For a run that knows its program at this version.
    GoOn(u8),
    End,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Exchange {
    Asked(Request),
    /// With the file's version, if it was granted.
    Answered(Request, Option<u8>),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Client {
    lock: Lock,
    exchange: Option<Exchange>,
    /// It runs the program, or has it open for writing.
    is_using: bool,
    /// The last at which its lock was granted.
    version: u8,
    /// The one that its run has read.
    has_read: Option<u8>,
    has_stopped: bool,
}

/// One client only runs the program, and the other only writes it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    clients: [Client; 2],
    rows: [Option<Row>; 2],
    /// Each client's, as the rank knows it and as the client does.
    sessions: [u8; 2],
    known_sessions: [u8; 2],
    version: u8,
    is_committing: bool,
    /// The session that has changed the file through an opening which it still has.
    half_written_by: Option<u8>,
    faults: u8,
    has_mixed_versions: bool,
    was_harmed: bool,
    has_started_half: bool,
    has_stopped_needlessly: bool,
    has_passed_an_idle_lock: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Ask(usize, Request),
    Serve(usize),
    Hear(usize),
    Use(usize),
    EndUse(usize),
    SayIdle(usize),
    /// With `O_TRUNC`, whose truncation brings the lock.
    OpenAndCommit,
    Commit,
    ServeCommit,
    Read,
    TakeOver,
    Evict(usize),
    HearOfEviction(usize),
}

#[derive(Debug)]
struct Programs(Option<Flaw>);

impl State {
    fn is_live(&self, who: usize) -> bool {
        self.sessions[who] == self.known_sessions[who]
    }

    fn has_live_row(&self, who: usize) -> bool {
        self.rows[who].is_some_and(|row| row.session == self.sessions[who])
    }

    fn record(&mut self, who: usize) {
        self.rows[who] = Some(Row { session: self.sessions[who], is_idle: false });
    }
}

impl Programs {
    fn has(&self, flaw: Flaw) -> bool {
        self.0 == Some(flaw)
    }

    /// Whether it is granted.
    fn serve(&self, state: &mut State, who: usize, request: Request) -> bool {
        let rival = 1 - who;
        let is_granted = match request {
            Request::End => {
                state.rows[who] = None;
                return false;
            }
            Request::Begin => {
                let is_idle = state.rows[rival].is_some_and(|row| row.is_idle);
                let is_free = !state.has_live_row(rival) || is_idle || self.has(Flaw::PassesASilentClient);
                state.has_passed_an_idle_lock |= is_idle && state.has_live_row(rival);
                state.rows[rival].take_if(|_| is_free);
                is_free
            }
            Request::Resume => state.has_live_row(who),
            Request::GoOn(version) => {
                let takes_any = self.has(Flaw::GoesOnAtAnyVersion);
                version == state.version || state.has_live_row(who) || takes_any
            }
        };
        if is_granted {
            state.record(who);
        }
        is_granted
    }

    fn hear(&self, state: &mut State, who: usize) -> Option<()> {
        let client = &mut state.clients[who];
        let Exchange::Answered(request, granted) = client.exchange.take()? else { return None };
        match (request, granted) {
            (Request::End, _) => {}
            (_, Some(version)) => (client.lock, client.version) = (Lock::Used, version),
            (Request::GoOn(version), None) if client.is_using => {
                client.has_stopped = true;
                state.has_stopped_needlessly |= version == state.version;
            }
            (_, None) => client.lock = Lock::None,
        }
        Some(())
    }

    fn serve_commit(&self, state: &mut State) {
        state.is_committing = false;
        if state.rows[RUN].is_some() && !self.has(Flaw::CommitIsNotGuarded) {
            return;
        }
        state.version += 1;
        state.was_harmed |= state.clients[RUN].is_using && state.sessions[RUN] == 0;
        state.half_written_by = Some(state.sessions[WRITE]);
        let stays_idle = self.has(Flaw::CommitLeavesTheLockIdle) && state.rows[WRITE].is_some();
        if !self.has(Flaw::CommitTakesNoLock) && !stays_idle {
            state.record(WRITE);
        }
        state.clients[WRITE].lock = Lock::Used;
    }

    fn may_ask(client: &Client, request: Request) -> bool {
        match request {
            Request::Begin => !client.is_using && client.lock == Lock::None,
            Request::Resume => !client.is_using && client.lock == Lock::Idle,
            Request::GoOn(_) => client.is_using,
            Request::End => !client.is_using && client.lock != Lock::None,
        }
    }
}

impl Model for Programs {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        for who in [RUN, WRITE] {
            let client = &state.clients[who];
            steps.extend(state.is_live(who).then_some(Step::Serve(who)));
            steps.extend((state.faults < FAULTS).then_some(Step::Evict(who)));
            if client.has_stopped {
                continue;
            }
            steps.extend([Step::Hear(who), Step::HearOfEviction(who)]);
            let is_busy = who == WRITE && state.is_committing;
            steps.extend((client.is_using && !is_busy).then_some(Step::EndUse(who)));
            if client.exchange.is_none() && !is_busy {
                let go_on = (who == RUN).then_some(Request::GoOn(client.version));
                let requests = [Request::Begin, Request::Resume, Request::End].into_iter().chain(go_on);
                steps.extend(requests.filter(|&it| Self::may_ask(client, it)).map(|it| Step::Ask(who, it)));
                let is_held = client.lock == Lock::Used
                    || (client.lock == Lock::Idle && self.has(Flaw::StartsUnderAnIdleLock));
                if is_held && !client.is_using {
                    steps.extend([Step::Use(who), Step::SayIdle(who)]);
                }
            }
        }
        let [runner, writer] = state.clients;
        steps.extend((runner.is_using && !runner.has_stopped).then_some(Step::Read));
        if state.is_committing {
            steps.extend(state.is_live(WRITE).then_some(Step::ServeCommit));
        } else if state.version < COMMITS
            && (writer.exchange.is_none() || self.has(Flaw::CommitOvertakesARelease))
        {
            steps.push(if writer.is_using { Step::Commit } else { Step::OpenAndCommit });
        }
        steps.extend((state.faults < FAULTS).then_some(Step::TakeOver));
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = before.clone();
        match step {
            Step::Ask(who, request) => {
                state.clients[who].exchange = Some(Exchange::Asked(request));
                if request == Request::End {
                    state.clients[who].lock = Lock::None;
                }
            }
            Step::Serve(who) => {
                let Exchange::Asked(request) = state.clients[who].exchange? else { return None };
                let is_granted = self.serve(&mut state, who, request);
                let is_start =
                    who == RUN && is_granted && matches!(request, Request::Begin | Request::Resume);
                state.has_started_half |= is_start && state.half_written_by == Some(state.sessions[WRITE]);
                let answer = Exchange::Answered(request, is_granted.then_some(state.version));
                state.clients[who].exchange = Some(answer);
            }
            Step::Hear(who) => self.hear(&mut state, who)?,
            Step::Use(who) => state.clients[who].is_using = true,
            Step::EndUse(who) => {
                (state.clients[who].is_using, state.clients[who].has_read) = (false, None);
                state.half_written_by.take_if(|_| who == WRITE);
            }
            Step::SayIdle(who) => {
                state.clients[who].lock = Lock::Idle;
                let is_heard = state.is_live(who);
                state.rows[who].iter_mut().for_each(|row| row.is_idle |= is_heard);
            }
            Step::OpenAndCommit => (state.clients[WRITE].is_using, state.is_committing) = (true, true),
            Step::Commit => state.is_committing = true,
            Step::ServeCommit => self.serve_commit(&mut state),
            Step::Read => {
                let runner = &mut state.clients[RUN];
                (runner.version == state.version || self.has(Flaw::ReadsAnyVersion)).then_some(())?;
                state.has_mixed_versions |= *runner.has_read.get_or_insert(state.version) != state.version;
            }
            Step::TakeOver => {
                state.faults += 1;
                let is_idle = self.has(Flaw::SuccessorTakesLocksForIdle);
                state.rows.iter_mut().flatten().for_each(|row| row.is_idle = is_idle);
            }
            Step::Evict(who) => {
                state.is_live(who).then_some(())?;
                state.faults += 1;
                state.sessions[who] += 1;
            }
            Step::HearOfEviction(who) => {
                (!state.is_live(who)).then_some(())?;
                state.known_sessions[who] = state.sessions[who];
                (state.clients[who].lock, state.clients[who].exchange) = (Lock::None, None);
            }
        }
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_VERSION, |_, state: &State| !state.has_mixed_versions),
            Property::always(UNHARMED, |_, state: &State| !state.was_harmed),
            Property::always(NO_HALF, |_, state: &State| !state.has_started_half),
            Property::always(IDLE_GOES_ON, |_, state: &State| !state.has_stopped_needlessly),
            Property::sometimes("an idle lock lapses with no eviction", |_, state: &State| {
                state.has_passed_an_idle_lock && state.sessions == [0, 0]
            }),
            Property::sometimes("a run outlasts an eviction", |_, state: &State| {
                let Client { has_read, exchange, .. } = state.clients[RUN];
                let goes_on = matches!(exchange, Some(Exchange::Answered(Request::GoOn(_), Some(_))));
                has_read.is_some() && goes_on && state.known_sessions[RUN] > 0
            }),
            Property::sometimes("a runner stops", |_, state: &State| state.clients[RUN].has_stopped),
        ]
    }
}

#[test]
fn the_rules_hold() {
    holds(Programs(None));
}

#[test]
fn each_flaw_breaks_a_promise() {
    for (flaw, promise) in [
        (Flaw::PassesASilentClient, UNHARMED),
        (Flaw::PassesASilentClient, NO_HALF),
        (Flaw::SuccessorTakesLocksForIdle, UNHARMED),
        (Flaw::StartsUnderAnIdleLock, UNHARMED),
        (Flaw::CommitTakesNoLock, NO_HALF),
        (Flaw::CommitLeavesTheLockIdle, NO_HALF),
        (Flaw::CommitOvertakesARelease, NO_HALF),
        (Flaw::CommitIsNotGuarded, UNHARMED),
        (Flaw::GoesOnAtAnyVersion, ONE_VERSION),
        (Flaw::ReadsAnyVersion, ONE_VERSION),
    ] {
        breaks(Programs(Some(flaw)), promise);
    }
}
