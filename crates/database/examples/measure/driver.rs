//! Runs a follower or a database on the calling thread, and its jobs on others.

use std::{
    sync::{LazyLock, mpsc},
    time::Duration,
};

use rankfs_database::{Database, Done, Follower, Miss, Packing, Tuning, inspect::Inspector};
use rankfs_proto::{Instant, machine::Job};
use rankfs_store::SharedStore;
use tokio::runtime::Handle;

use crate::files::Results;

pub struct Site {
    pub store: SharedStore,
    pub rank: u16,
    pub runtime: Handle,
}

pub struct Driven<M> {
    pub machine: M,
    runtime: Handle,
    results: (mpsc::Sender<Done<Results>>, mpsc::Receiver<Done<Results>>),
    /// The most processor time that `finish` and `poll` have taken in one turn.
    pub longest_turn: Duration,
}

pub type Standby = Driven<Follower<Results>>;
pub type Holder = Driven<Database<Results>>;

fn now() -> Instant {
    static START: LazyLock<std::time::Instant> = LazyLock::new(std::time::Instant::now);
    Instant(1) + START.elapsed()
}

/// Processor time that this thread has used. On a busy machine it says more than the wall clock does.
pub fn thread_time() -> Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime).try_into().unwrap()
}

/// The process's resident memory in MiB: now, and at its peak.
pub fn memory() -> [u64; 2] {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let field = |name| status.split(name).nth(1)?.split_whitespace().next()?.parse::<u64>().ok();
    ["VmRSS:", "VmHWM:"].map(|name| field(name).unwrap_or(0) >> 10)
}

impl Site {
    pub fn standby(&self, tuning: Tuning) -> Standby {
        let packing =
            Packing { data_pool: self.store.clone(), secret: [0; 32], head_length: |_, value| value.len() };
        let machine = Follower::new(self.store.clone(), packing, self.rank, tuning);
        Driven {
            machine,
            runtime: self.runtime.clone(),
            results: mpsc::channel(),
            longest_turn: Duration::ZERO,
        }
    }

    /// Reports the time until the first append is durable.
    pub fn take_over(&self, mut standby: Standby, what: &str) -> Holder {
        let rank = self.runtime.block_on(Inspector::open(self.store.clone(), self.rank)).unwrap();
        let started = now();
        standby.machine.take_over(rank.map_or(0, |rank| rank.summary().epoch) + 1);
        while !standby.machine.is_ready() {
            standby.turn();
        }
        let Driven { machine, runtime, results, longest_turn } = standby;
        let ready = now() - started;
        let mut holder = Driven { machine: machine.into_database(), runtime, results, longest_turn };
        holder.run_until(|database| database.lease_end() > now());
        println!(
            "{what}: ready in {ready:.1?}, leased in {:.1?}; longest turn {longest_turn:.1?}",
            now() - started
        );
        holder
    }
}

impl<M> Driven<M> {
    fn turn_with(
        &mut self,
        wait: Duration,
        finish: fn(&mut M, Instant, Done<Results>),
        poll: impl Fn(&mut M, Instant, &mut Vec<Job<Done<Results>>>) -> Instant,
    ) {
        let first = self.results.1.recv_timeout(wait).ok();
        let (started, mut jobs) = (thread_time(), Vec::new());
        first
            .into_iter()
            .chain(self.results.1.try_iter())
            .for_each(|done| finish(&mut self.machine, now(), done));
        poll(&mut self.machine, now(), &mut jobs);
        self.longest_turn = self.longest_turn.max(thread_time() - started);
        for Job { future, heavy, .. } in jobs {
            let (results, runtime) = (self.results.0.clone(), self.runtime.clone());
            let job = async move { _ = results.send(future.await) };
            if heavy {
                self.runtime.spawn_blocking(move || runtime.block_on(job));
            } else {
                self.runtime.spawn(job);
            }
        }
    }
}

impl Standby {
    pub fn turn(&mut self) {
        self.turn_with(Duration::from_millis(1), Follower::finish, Follower::poll);
        assert_eq!(self.machine.halted(), None);
    }
}

impl Holder {
    pub fn turn(&mut self, wait: Duration) {
        self.turn_with(wait, Database::finish, Database::poll);
        assert_eq!(self.machine.halted(), None);
    }

    pub fn run_until(&mut self, reached: impl Fn(&Database<Results>) -> bool) {
        self.turn(Duration::ZERO);
        while !reached(&self.machine) {
            self.turn(Duration::from_millis(1));
        }
    }

    /// Waits out every miss.
    pub fn retry<T>(&mut self, mut read: impl FnMut(&mut Database<Results>) -> Result<T, Miss>) -> T {
        loop {
            let cold = match read(&mut self.machine) {
                Ok(answer) => return answer,
                Err(Miss::Cold(cold)) => cold,
                Err(Miss::Damaged) => panic!("a row is damaged"),
            };
            self.turn(Duration::ZERO);
            while !self.machine.take_warmed().contains(&cold) {
                self.turn(Duration::from_millis(1));
            }
        }
    }
}
