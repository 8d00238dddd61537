//! Jobs that open files and make one call after another, in bursts. Some are killed, and then run again elsewhere.

use std::time::Duration;

use rankfs_client::machine::{self, Read, Value};
use rankfs_proto::{Caller, Instant};

use super::{
    clients::Clients,
    files::{FileId, Files, Usage},
    record::{Action, Stamp},
};
use crate::{
    check::history::{CallId, ClientId},
    cluster::Cluster,
    dice::{Dice, micros, millis, seconds},
    random::{Plan, swarm},
};

/// More than any log holds. They stay short, since every read takes the whole of one in tiny steps.
pub const WHOLE_LOG: u64 = 1 << 14;
/// The chance that a job whose client has stopped closes a file. With none left, it connects again.
const GIVES_UP: f64 = 0.5;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Step {
    Open,
    Close,
    Write,
    /// Straight after the job's last write.
    Continue,
    Append,
    Read,
    /// Straight after the job's last read.
    ReadOn,
    /// As when a child process closes its copy of the descriptor.
    Flush,
    Fsync,
    Truncate,
    Allocate,
    Commit,
    Sync,
}

const STEPS: &[(Step, u32)] = &[
    (Step::Open, 10),
    (Step::Close, 5),
    (Step::Write, 30),
    (Step::Continue, 30),
    (Step::Append, 10),
    (Step::Read, 15),
    (Step::ReadOn, 10),
    (Step::Flush, 8),
    (Step::Fsync, 4),
    (Step::Truncate, 2),
    (Step::Allocate, 2),
    (Step::Commit, 1),
    (Step::Sync, 1),
];

pub struct Workload {
    dice: Dice,
    steps: Vec<(Step, u32)>,
    think: Duration,
    longest_write: u64,
    /// The chance that a job opens a file which its own client made.
    private: f64,
    /// The chance that a burst kills a job.
    kills: f64,
    jobs: Vec<Job>,
    /// For each file, the last that was used.
    stamps: Vec<Stamp>,
    /// For each private file, unless a call that failed or was abandoned has left it in doubt.
    sizes: Vec<Option<u64>>,
}

struct Job {
    client: ClientId,
    /// The client that it began on, which may have stopped since.
    first_client: ClientId,
    caller: Caller,
    /// Calls still to make. After the last it closes its files.
    quota: usize,
    state: State,
    open: Vec<Descriptor>,
    dies_at: Instant,
    /// What a killed job was doing, which this one does again first. The last comes first.
    rerun: Vec<(FileId, Option<u64>)>,
}

#[derive(Clone, Copy)]
struct Descriptor {
    opening: usize,
    file: FileId,
    /// The ends of its last write and its last read.
    written: u64,
    read: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Idle,
    Thinking(Instant),
    /// Its last descriptor is not yet known to be of a file with a name.
    Opening(CallId),
    Calling(usize),
    /// It is flushing its last descriptor.
    Closing(usize),
}

impl Workload {
    pub fn new(plan: &Plan, clients: &Clients, files: &mut Files, mut dice: Dice) -> Workload {
        let mut jobs = Vec::new();
        for (client, &(_, count)) in clients.ids().zip(&plan.clients) {
            jobs.extend((0..count + dice.below(2)).map(|number| {
                let uid = dice.within(0..=2) as u32;
                let caller = Caller { uid, gid: uid, process_group: Some(number as u32), ..Caller::root() };
                let (open, rerun) = Default::default();
                Job {
                    client,
                    first_client: client,
                    caller,
                    quota: 0,
                    state: State::Idle,
                    open,
                    dies_at: Instant::NEVER,
                    rerun,
                }
            }));
        }
        for file in files.all.iter_mut().skip(1).filter(|file| file.usage == Usage::Ranges) {
            if dice.chance(plan.private) {
                let owner =
                    jobs.iter().position(|job| job.client == file.maker).expect("each client has a job");
                file.usage = Usage::Private(owner);
            }
        }
        let mut steps = swarm(&mut dice, STEPS);
        steps.extend([(Step::Open, 2), (Step::Write, 5), (Step::Read, 3)]);
        Workload {
            steps,
            think: plan.think,
            private: plan.private,
            longest_write: dice.one_of(&[6, 24, 128, 128]).min(clients.settings.max_write() as u64),
            kills: dice.one_of(&[0.0, 0.05, 0.3]),
            jobs,
            stamps: vec![0; files.all.len()],
            sizes: files.all.iter().map(|file| Some(file.base)).collect(),
            dice,
        }
    }

    pub fn is_idle(&self) -> bool {
        self.jobs.iter().all(|job| job.state == State::Idle)
    }

    pub fn next_time(&self, cluster: &Cluster) -> Instant {
        let due = |job: &Job| {
            if let State::Thinking(time) = job.state { time.min(job.dies_at) } else { job.dies_at }
        };
        self.jobs.iter().filter(|job| job.runs(cluster)).map(due).min().unwrap_or(Instant::NEVER)
    }

    /// Gives every job up to `calls` more to make.
    pub fn burst(&mut self, now: Instant, calls: usize) {
        for index in 0..self.jobs.len() {
            self.wake(now, index, calls);
            if self.dice.chance(self.kills) {
                self.jobs[index].dies_at = now + self.dice.any_scale(millis(1), seconds(1));
            }
        }
    }

    fn wake(&mut self, now: Instant, index: usize, calls: usize) {
        let job = &mut self.jobs[index];
        job.quota = job.quota.max(self.dice.below(calls + 1));
        if job.state == State::Idle {
            job.state = State::Thinking(now);
        }
    }

    /// Call after every step.
    pub fn poll(&mut self, cluster: &mut Cluster, clients: &mut Clients, files: &mut Files) {
        for index in 0..self.jobs.len() {
            let job = &self.jobs[index];
            if !job.runs(cluster) {
                continue;
            }
            match job.state {
                _ if job.dies_at <= cluster.now() => self.kill(cluster, clients, index),
                State::Thinking(time) if time <= cluster.now() => {
                    self.jobs[index].state = self.act(cluster, clients, files, index)
                }
                _ => {}
            }
        }
        // One job's call may have let another's finish.
        while let Some(index) = self.jobs.iter().position(|job| job.is_answered(cluster, clients)) {
            self.take_answer(cluster, clients, index);
            self.jobs[index].state =
                State::Thinking(cluster.now() + self.dice.any_scale(micros(10), self.think));
        }
    }

    fn take_answer(&mut self, cluster: &mut Cluster, clients: &mut Clients, index: usize) {
        let job = &mut self.jobs[index];
        let closes = match job.state {
            State::Opening(call) => match cluster.history.records[call].result() {
                Some(Ok(Value::Attr(attr))) if attr.counts.links > 0 => {
                    let opening = job.open.last().expect("it has a descriptor").opening;
                    clients.stat(cluster, opening, attr.clone());
                    clients.confirm_open(cluster, opening);
                    false
                }
                _ => true,
            },
            State::Calling(call) => {
                let call = &clients.record.calls[call];
                if call.failed() {
                    self.sizes[clients.record.openings[call.opening].file] = None;
                }
                false
            }
            _ => true,
        };
        if closes {
            clients.close(cluster, job.open.pop().expect("it has a descriptor").opening);
            job.rerun.clear();
        }
    }

    /// As a mount does, it abandons the job's call, and may begin a flush that nobody waits for.
    fn kill(&mut self, cluster: &mut Cluster, clients: &mut Clients, index: usize) {
        let job = &mut self.jobs[index];
        let (state, open) = (job.state, std::mem::take(&mut job.open));
        (job.state, job.quota, job.dies_at) = (State::Idle, 0, Instant::NEVER);
        if let State::Calling(call) | State::Closing(call) = state {
            self.sizes[clients.record.openings[clients.record.calls[call].opening].file] = None;
            clients.abandon(cluster, call);
        }
        for &Descriptor { opening, .. } in &open {
            if self.dice.chance(0.7) && !matches!(state, State::Opening(_)) {
                let flush = clients.submit(cluster, opening, Action::Flush);
                clients.abandon(cluster, flush);
            }
            clients.close(cluster, opening);
        }
        let mut rerun = Vec::new();
        for Descriptor { opening, file, .. } in open {
            clients.record.openings[opening].killed = clients.record.tick();
            let calls = clients.record.calls.iter().rev().filter(|call| call.opening == opening);
            let offsets = calls.filter_map(|call| {
                if let Action::Write { offset, .. } = call.action { Some(offset) } else { None }
            });
            rerun.extend(offsets.take(3).map(|offset| (file, offset)));
        }
        let heir = self.dice.below(self.jobs.len());
        self.jobs[heir].rerun = rerun;
        self.wake(cluster.now(), heir, 3);
    }

    fn act(&mut self, cluster: &mut Cluster, clients: &mut Clients, files: &Files, index: usize) -> State {
        let job = &mut self.jobs[index];
        let has_stopped = cluster.history.has_stopped(job.client);
        if has_stopped && job.open.is_empty() {
            job.client = clients.serving(cluster, job.client, &mut self.dice);
            let own =
                files.all.iter().zip(&mut self.sizes).filter(|(it, _)| it.usage == Usage::Private(index));
            own.for_each(|(_, size)| *size = None);
            return State::Thinking(cluster.now());
        }
        if let Some(&(file, offset)) = job.rerun.last() {
            let Some(place) = job.open.iter().position(|descriptor| descriptor.file == file) else {
                if files.all[file].directory.is_none() {
                    job.rerun.clear();
                    return State::Thinking(cluster.now());
                }
                return job.open(cluster, clients, files, file);
            };
            job.rerun.pop();
            job.open[place].written = offset.unwrap_or(0);
            let step = self.dice.one_of(&[Step::Continue, Step::Continue, Step::Continue, Step::Truncate]);
            return self.call(cluster, clients, files, index, place, step);
        }
        let step = if job.quota == 0 || (has_stopped && self.dice.chance(GIVES_UP)) {
            Step::Close
        } else {
            self.dice.weighted(&self.steps).expect("there are steps")
        };
        if job.quota == 0 && job.open.is_empty() {
            return State::Idle;
        }
        job.quota = job.quota.saturating_sub(1);
        if step == Step::Open || job.open.is_empty() {
            let keeps_to_own = self.dice.chance(self.private);
            let own = (0..files.all.len())
                .filter(|&file| !keeps_to_own || files.all[file].maker == job.first_client);
            let Some(file) = self.dice.pick(&own.collect::<Vec<_>>()) else {
                return State::Thinking(cluster.now());
            };
            let is_gone = files.all[file].directory.is_none();
            return if is_gone {
                State::Thinking(cluster.now())
            } else {
                job.open(cluster, clients, files, file)
            };
        }
        let (place, last) = (self.dice.below(job.open.len()), job.open.len() - 1);
        if step == Step::Close {
            job.open.swap(place, last);
            let opening = job.open[last].opening;
            let flush = if opening.is_multiple_of(2) { Action::Flush } else { Action::Exit };
            return State::Closing(clients.submit(cluster, opening, flush));
        }
        self.call(cluster, clients, files, index, place, step)
    }

    fn call(
        &mut self,
        cluster: &mut Cluster,
        clients: &mut Clients,
        files: &Files,
        index: usize,
        place: usize,
        step: Step,
    ) -> State {
        let descriptor = self.jobs[index].open[place];
        let action = self.choose(files, index, descriptor, step);
        let (descriptor, size) = (&mut self.jobs[index].open[place], &mut self.sizes[descriptor.file]);
        match action {
            Action::Write { offset: Some(offset), length, .. } => {
                descriptor.written = offset + length;
                *size = size.map(|size| size.max(offset + length));
            }
            Action::Truncate(length) => *size = size.map(|_| length),
            Action::Allocate { min_size, .. } => *size = size.map(|size| size.max(min_size)),
            Action::Read(ref range) => descriptor.read = range.end,
            _ => {}
        }
        State::Calling(clients.submit(cluster, descriptor.opening, action))
    }

    fn choose(&mut self, files: &Files, job: usize, descriptor: Descriptor, step: Step) -> Action {
        let (dice, file, stamp) =
            (&mut self.dice, &files.all[descriptor.file], &mut self.stamps[descriptor.file]);
        let is_long = matches!(file.usage, Usage::Log { .. })
            && u64::from(*stamp) * self.longest_write >= WHOLE_LOG / 2;
        let may_change =
            *stamp < Stamp::MAX && !is_long && !matches!(file.usage, Usage::Private(owner) if owner != job);
        let is_even = stamp.is_multiple_of(2);
        let mut write = |offset, appends, length| {
            *stamp += 1;
            Action::Write { stamp: *stamp, offset, length, appends }
        };
        let (length, anywhere) = (dice.within(1..=self.longest_write), file.any_offset(dice));
        match (step, file.usage) {
            (Step::Flush, _) => Action::Flush,
            (Step::Fsync, _) => Action::Fsync,
            (Step::Commit, _) if is_even => Action::Commit,
            (Step::Commit, _) => Action::Touch,
            (Step::Sync, _) => Action::Sync,
            (Step::Write | Step::Continue | Step::Append, Usage::Log { .. }) if may_change => {
                write(None, true, length)
            }
            (Step::Truncate, Usage::Log { rotates: true }) => Action::Truncate(file.base),
            (_, Usage::Log { .. }) => Action::Read(file.base..file.base + WHOLE_LOG),
            (Step::Append, Usage::Private(_)) if may_change && self.sizes[descriptor.file].is_some() => {
                write(self.sizes[descriptor.file], true, length)
            }
            (Step::Write | Step::Append, _) if may_change => write(Some(anywhere), false, length),
            (Step::Continue, _) if may_change => write(Some(descriptor.written), false, length),
            (Step::Truncate, _) if may_change => Action::Truncate(dice.one_of(&[0, anywhere, anywhere])),
            (Step::Allocate, _) if may_change => {
                let far = file.any_offset(dice).max(anywhere);
                let end = dice.one_of(&[anywhere, anywhere + length, far]);
                Action::Allocate { min_size: dice.one_of(&[0, 0, end]), zero: anywhere..end }
            }
            (Step::ReadOn, _) => Action::Read(descriptor.read..descriptor.read + length),
            _ => {
                let start = dice.one_of(&[anywhere, descriptor.written.saturating_sub(length)]);
                Action::Read(start..start + dice.within(1..=300))
            }
        }
    }
}

impl Job {
    fn runs(&self, cluster: &Cluster) -> bool {
        !cluster.world.is_paused(cluster.clients[self.client])
    }

    fn is_answered(&self, cluster: &Cluster, clients: &Clients) -> bool {
        self.runs(cluster)
            && match self.state {
                State::Opening(call) => cluster.history.records[call].reply.is_some(),
                State::Calling(call) | State::Closing(call) => clients.record.calls[call].result.is_some(),
                State::Idle | State::Thinking(_) => false,
            }
    }

    fn open(&mut self, cluster: &mut Cluster, clients: &mut Clients, files: &Files, file: FileId) -> State {
        let (caller, node) = (self.caller.clone(), files.all[file].handle);
        if clients.record.openings.len().is_multiple_of(4) {
            let (before, after) = files.all.split_at(file);
            clients.list(self.client, node.rank, after.iter().chain(before).map(|file| file.handle));
        }
        let opening = clients.open(cluster, self.client, caller.clone(), file, node);
        self.open.push(Descriptor { opening, file, written: 0, read: 0 });
        State::Opening(
            cluster.submit(self.client, machine::Call::Read { caller, read: Read::GetAttr { node } }),
        )
    }
}
