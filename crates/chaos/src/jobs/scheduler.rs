//! One client's jobs: a lane for each kind runs one after another, until the process's [`Ending`].
//!
//! On a mount each job is a process. Through the C library it is a thread, since a process would be a client of
//! its own.

use std::{
    path::{Path, PathBuf},
    thread,
    time::{Duration, Instant},
};

use anyhow::Result;
use rand::{Rng, SeedableRng, rngs::StdRng};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use super::{
    JobKind,
    bindings::CClient,
    interface::Interface,
    program::{self, own_path},
    queue::Queue,
};
use crate::{
    history::{Event, History, Recorder, now},
    layout::{Layout, Seat},
    load::ending::{Ending, mount_has_stopped},
};

const POLL_EVERY: Duration = Duration::from_millis(10);
const LOOK_FOR_A_STOP_EVERY: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct Args {
    history: PathBuf,
    seed: u64,
    seat: Seat,
    mount: Option<PathBuf>,
}

pub fn run(cluster: &Path, args: Args) -> Result<()> {
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
    let layout = History::layout(&args.history)?;
    let name = format!("jobs{}-{:x}", args.seat, args.seed as u16);
    let recorder = Recorder::create(&args.history, &name)?;
    recorder.record(Event::Seated(args.seat));
    let ending = Ending::watch();
    let interface = match &args.mount {
        Some(mount) => Interface::Mount(mount.clone()),
        None => loop {
            // A fault may keep the monitors away for longer than the library waits.
            match CClient::connect(cluster) {
                Ok(client) => break Interface::Library(client),
                Err(error) if ending.is_due() => return Err(error),
                Err(_) => thread::sleep(POLL_EVERY),
            }
        },
    };
    let scheduler = Scheduler { args, layout, recorder, interface, ending };
    let mut seeds = StdRng::seed_from_u64(scheduler.args.seed);
    thread::scope(|threads| {
        let lanes: Vec<_> = (scheduler.lanes().into_iter())
            .map(|lane| (lane, StdRng::from_rng(&mut seeds), &scheduler))
            .map(|(lane, random, scheduler)| threads.spawn(move || scheduler.run_lane(lane, random)))
            .collect();
        while !lanes.iter().all(|lane| lane.is_finished()) {
            thread::sleep(LOOK_FOR_A_STOP_EVERY);
            scheduler.look_for_a_stop();
        }
        lanes.into_iter().try_for_each(|lane| lane.join().expect("no lane panics"))
    })?;
    let Scheduler { interface, recorder, ending, .. } = scheduler;
    drop(interface);
    recorder.record(Event::JobsEnded);
    ending.exit_if_stopped();
    Ok(())
}

struct Scheduler {
    args: Args,
    layout: Layout,
    recorder: Recorder,
    interface: Interface,
    ending: Ending,
}

impl Scheduler {
    fn look_for_a_stop(&self) {
        let has_stopped = match &self.interface {
            Interface::Library(client) => client.has_stopped(),
            _ => self.args.mount.as_deref().is_some_and(mount_has_stopped),
        };
        if has_stopped {
            self.ending.note_stop(&self.recorder);
        }
    }

    /// Each with its number among those of its kind.
    fn lanes(&self) -> Vec<(JobKind, u16)> {
        use JobKind::*;
        let lanes = |kind| match kind {
            Mapping | Fork | Killed | Bystander | Publish | Meddle | Launch if self.args.mount.is_none() => 0,
            Bystander => self.layout.ranks,
            Append | Lock | Read | Launch => 2,
            _ => 1,
        };
        self.layout.jobs.iter().flat_map(|&kind| (0..lanes(kind)).map(move |number| (kind, number))).collect()
    }

    fn run_lane(&self, (kind, number): (JobKind, u16), mut random: StdRng) -> Result<()> {
        let queue = Queue::of(&self.args.history, kind)?;
        // On a busy machine a short run may be over before its jobs have started.
        loop {
            let mut job = program::Args {
                history: self.args.history.clone(),
                client: self.recorder.name().into(),
                kind,
                seed: random.random(),
                mount: self.args.mount.clone().unwrap_or_default(),
                paths: Vec::new(),
                inherited: Vec::new(),
            };
            match kind {
                JobKind::Killed => {
                    job.paths =
                        (0..random.random_range(1..8)).map(|n| own_path(&self.layout, &job, n)).collect();
                    self.run_and_kill(&job, &mut random)?;
                }
                JobKind::Rerun | JobKind::Read => {
                    if let Some(paths) = queue.take() {
                        self.run_job(&program::Args { paths, ..job })?;
                    }
                }
                JobKind::Bystander => {
                    let paths = vec![self.layout.bystander_directory(self.args.seat, number)];
                    self.run_job(&program::Args { paths, ..job })?;
                }
                JobKind::Publish => {
                    self.run_job(&program::Args { paths: vec![self.args.seat.to_string()], ..job })?
                }
                _ => self.run_job(&job)?,
            }
            self.rest(self.longest_rest(kind).mul_f64(random.random()));
            if self.ending.is_due() {
                return Ok(());
            }
        }
    }

    fn run_job(&self, job: &program::Args) -> Result<()> {
        if self.args.mount.is_none() {
            return program::run(&self.interface, job);
        }
        let began = now();
        let status = job.command()?.status()?;
        if !status.success() {
            self.recorder.record(Event::JobFailed { began, what: format!("{}: {status}", job.log_name()) });
        }
        Ok(())
    }

    fn run_and_kill(&self, job: &program::Args, random: &mut StdRng) -> Result<()> {
        let mut process = job.command()?.spawn()?;
        thread::sleep(Duration::from_millis(random.random_range(100..2000)));
        process.kill()?;
        process.wait()?;
        self.recorder.record(Event::JobKilled(job.log_name()));
        if random.random_ratio(3, 4) {
            Queue::of(&self.args.history, JobKind::Rerun)?.put(&job.paths)?;
        }
        Ok(())
    }

    /// The large jobs rest longest, so that a run of minutes fits on a small disk.
    fn longest_rest(&self, kind: JobKind) -> Duration {
        Duration::from_millis(match kind {
            JobKind::Stream | JobKind::Outputs => 400 * self.layout.job_scale,
            JobKind::Mapping => 3000,
            JobKind::Ranges | JobKind::Fork | JobKind::Killed | JobKind::Lock => 600,
            JobKind::Watch | JobKind::Follow => 600,
            JobKind::Append | JobKind::Publish | JobKind::Meddle | JobKind::Launch => 200,
            JobKind::Rerun | JobKind::Read | JobKind::Bystander => 20,
        })
    }

    fn rest(&self, time: Duration) {
        let end = Instant::now() + time;
        while !self.ending.is_due() && Instant::now() < end {
            thread::sleep(POLL_EVERY);
        }
    }
}
