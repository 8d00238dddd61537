//! Processes that share one descriptor write and store to it, hear of a full store or do not, exit, and are killed.
//!
//! The judge knows only what each program was told. A process that exits without having had an error since its last write, or
//! since the last store, must leave those bytes where another client can read them.

use std::ops::Range;

use super::*;
use crate::seeds::{catch, run_one};

const PROCESSES: usize = 4;
const STEPS: usize = 24;
const LENGTH: u64 = 20;

struct Process {
    opening: usize,
    /// The writes and stores for which it has had no error, with their stamps.
    counts_on: Vec<(u8, Range<u64>)>,
    state: State,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    Running,
    Exiting(usize),
    Gone,
}

struct Sharers {
    script: Script,
    dice: Dice,
    file: Handle,
    processes: Vec<Process>,
    /// The opening as the kernel uses it, to write pages back.
    kernel: usize,
    accepted: Vec<(u8, Range<u64>)>,
    is_full: bool,
}

impl Sharers {
    fn new(seed: u64) -> Sharers {
        let settings = Settings { small_file_bytes: 0, inline_bytes: 0, ..Settings::default() };
        let mut script = Script::new(Shape { tuning: <_>::default(), ..Shape::new(1, 0) }, settings);
        let file = script.own_file(script.ids[0]);
        let first = script.open(script.ids[0], file);
        script.perform(first, Action::Truncate(LENGTH * STEPS as u64));
        let processes = (1..=PROCESSES as u32).map(|id| Process {
            opening: script.clients.inherit(first, Some(id)),
            counts_on: Vec::new(),
            state: State::Running,
        });
        let (processes, kernel) = (processes.collect(), script.clients.map(first));
        Sharers {
            script,
            dice: Dice::new(seed),
            file,
            processes,
            kernel,
            accepted: Vec::new(),
            is_full: false,
        }
    }

    /// Each step has a place and a stamp of its own.
    fn step(&mut self, number: usize) {
        let who = self.dice.below(PROCESSES);
        let Process { opening, state, .. } = self.processes[who];
        let (stamp, offset) = (number as u8 + 1, number as u64 * LENGTH);
        let write = Action::Write { stamp, offset: Some(offset), length: LENGTH, appends: false };
        let bytes = (stamp, offset..offset + LENGTH);
        match self.dice.below(12) {
            0 => self.set_full(!self.is_full),
            1 if state != State::Gone => self.kill(who),
            _ if state != State::Running => {}
            2..=5 => match self.script.outcome(opening, write) {
                Ok(_) => {
                    self.processes[who].counts_on.push(bytes.clone());
                    self.accepted.push(bytes);
                }
                Err(_) => self.processes[who].counts_on.clear(),
            },
            6 | 7 => {
                self.script.perform(self.kernel, write);
                let mappers = self.processes.iter_mut().filter(|it| it.state == State::Running);
                mappers.for_each(|it| it.counts_on.push(bytes.clone()));
                self.accepted.push(bytes);
            }
            8 | 9 => {
                if self.script.outcome(opening, Action::Fsync).is_err() {
                    self.processes[who].counts_on.clear();
                }
            }
            10 => {
                // The exit has cut this thread short, so its call runs to its end and nobody hears of the outcome.
                let Script { clients, cluster, .. } = &mut self.script;
                let unheard = clients.submit_unheard(cluster, opening, Action::Fsync);
                _ = self.script.outcome_of(unheard);
                self.exit(who);
            }
            _ => self.exit(who),
        }
        self.script.run_for(self.dice.below(2) as u64);
        self.judge_exits();
    }

    fn set_full(&mut self, is_full: bool) {
        self.is_full = is_full;
        self.script.clients.set_data_full(&self.script.cluster, is_full);
    }

    fn exit(&mut self, who: usize) {
        let Script { clients, cluster, .. } = &mut self.script;
        let process = &mut self.processes[who];
        process.state = State::Exiting(clients.submit(cluster, process.opening, Action::Exit));
    }

    fn kill(&mut self, who: usize) {
        if self.processes[who].state == State::Running {
            self.exit(who);
        }
        if let State::Exiting(call) = std::mem::replace(&mut self.processes[who].state, State::Gone) {
            self.script.clients.abandon(&mut self.script.cluster, call);
        }
    }

    fn judge_exits(&mut self) {
        for who in 0..PROCESSES {
            if let State::Exiting(call) = self.processes[who].state
                && self.script.clients.record.calls[call].result.is_some()
            {
                self.processes[who].state = State::Gone;
                let owed = std::mem::take(&mut self.processes[who].counts_on);
                self.require(owed, &format!("process {who} has exited ahead of"));
            }
        }
    }

    fn require(&mut self, owed: Vec<(u8, Range<u64>)>, complaint: &str) {
        let reader = self.script.open(self.script.ids[1], self.file);
        for (stamp, place) in owed {
            let wanted: Vec<_> = place.clone().map(|at| record::byte(stamp, at)).collect();
            let found = self.script.perform(reader, Action::Read(place.clone()));
            promise!(found == wanted, "{complaint} the bytes {place:?}");
        }
        self.script.clients.close(&mut self.script.cluster, reader);
    }
}

fn run(seed: u64) {
    let mut sharers = Sharers::new(seed);
    sharers.set_full(!seed.is_multiple_of(4));
    (0..STEPS).for_each(|number| sharers.step(number));
    sharers.set_full(false);
    sharers.script.run_for(20);
    sharers.judge_exits();
    let waits = sharers.processes.iter().any(|it| matches!(it.state, State::Exiting(_)));
    promise!(!waits, "an exit still waits, though there is room");
    let accepted = std::mem::take(&mut sharers.accepted);
    sharers.require(accepted, "a full store has dropped");
}

#[test]
fn no_process_exits_ahead_of_bytes_that_it_counts_on() {
    for seed in 0..60 {
        catch(|| run(seed)).unwrap_or_else(|failure| panic!("seed {seed}: {failure}"));
    }
}

#[test]
fn the_judge_notices_if_one_process_speaks_for_all() {
    Breach::plant(Some(Breach::OneSpeaksForAll));
    assert!((0..60).any(|seed| catch(|| run(seed)).is_err_and(|it| it.contains("has exited ahead of"))));
}

#[test]
fn the_judge_notices_a_killed_jobs_append_after_its_reruns() {
    Breach::plant(Some(Breach::AppendsAfterARerun));
    let breaks = |seed| run_one(seed, Jobs::Logs, Trace::OFF).is_err_and(|it| it.contains("changed places"));
    assert!((0..200).any(breaks));
}
