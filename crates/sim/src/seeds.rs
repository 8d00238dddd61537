//! Runs many seeds on many threads, and turns their panics into reports.

use std::{
    cell::RefCell,
    ops::Range,
    panic::{self, AssertUnwindSafe},
    sync::{
        Once,
        atomic::{AtomicU64, Ordering},
    },
    thread,
    time::Duration,
};

use crate::{
    cluster::Cluster,
    contents, quotas,
    random::{self, Jobs},
    sealing,
    world::Trace,
};

/// What a run that passed went through.
#[derive(Clone, Copy, Debug, Default)]
pub struct Tally {
    pub calls: u64,
    pub early_replies: u64,
    pub lost_changes: u64,
    pub evictions: u64,
    pub takeovers: u64,
    pub steps: u64,
    pub simulated: Duration,
}

impl Tally {
    fn of(cluster: &Cluster) -> Tally {
        let records = &cluster.history.records;
        Tally {
            calls: records.len() as u64,
            early_replies: records.iter().filter(|record| record.was_early()).count() as u64,
            lost_changes: records.iter().filter(|record| record.is_lost()).count() as u64,
            evictions: cluster.history.evictions.len() as u64,
            takeovers: cluster.map().ranks.iter().map(|slot| slot.epoch.saturating_sub(1)).sum(),
            steps: cluster.steps,
            simulated: Duration::from_nanos(cluster.now().0),
        }
    }

    pub fn add(&mut self, other: Tally) {
        self.calls += other.calls;
        self.early_replies += other.early_replies;
        self.lost_changes += other.lost_changes;
        self.evictions += other.evictions;
        self.takeovers += other.takeovers;
        self.steps += other.steps;
        self.simulated += other.simulated;
    }
}

thread_local! {
    /// Some while this thread's panics are being caught.
    static CAUGHT: RefCell<Option<String>> = const { RefCell::new(None) };
}

/// Returns a panic's place and message, and prints nothing.
pub fn catch<T>(run: impl FnOnce() -> T) -> Result<T, String> {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let print = panic::take_hook();
        panic::set_hook(Box::new(move |panic| {
            CAUGHT.with_borrow_mut(|caught| match caught {
                Some(text) => *text = panic.to_string().replacen('\n', " ", 1),
                None => print(panic),
            });
        }));
    });
    CAUGHT.set(Some(String::new()));
    let result = panic::catch_unwind(AssertUnwindSafe(run));
    let text = CAUGHT.take().unwrap_or_default();
    result.map_err(|_| text)
}

pub fn run_one(seed: u64, jobs: Jobs, trace: Trace) -> Result<Tally, String> {
    let run = || match jobs {
        Jobs::Contents | Jobs::Logs => contents::run(seed, jobs, trace),
        Jobs::Quotas => quotas::run(seed, trace),
        Jobs::Sealing => sealing::run(seed, trace),
        _ => random::run(seed, jobs, trace),
    };
    catch(|| Tally::of(&run()))
}

/// `report` hears of each seed as it ends, and returns whether to go on.
pub fn run_many(
    seeds: Range<u64>,
    jobs: Jobs,
    threads: usize,
    report: impl Fn(u64, Result<Tally, String>) -> bool + Sync,
) {
    let next = AtomicU64::new(seeds.start);
    let work = || {
        let mut seed = next.fetch_add(1, Ordering::Relaxed);
        while seed < seeds.end && report(seed, run_one(seed, jobs, Trace::OFF)) {
            seed = next.fetch_add(1, Ordering::Relaxed);
        }
    };
    thread::scope(|scope| (0..threads).for_each(|_| _ = scope.spawn(work)));
}
