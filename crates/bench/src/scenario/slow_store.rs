//! All that could make a journal long in normal running: the highest write rate, transactions that a dead
//! peer leaves in doubt, and a slow store. Then a cold standby replays it, from a store at quarter speed.

use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread,
    time::Duration,
};

use anyhow::{Result, ensure};
use rankfs_testbed::send_signal;
use rustix::process::Signal;

use super::long_journal::{self, WRITERS};
use crate::{
    clock,
    conductor::{Conductor, Outage},
    workload::{Churn, Shuttle, Stage, Workload},
};

const RENAMERS: u64 = 64;

/// For how many milliseconds the store's daemons are stopped, and then run.
type Pace = [(Signal, u64); 2];
/// Long enough for the records that wait to reach their bound, and too short to end the holder's lease.
const CRAWL: Pace = [(Signal::STOP, 440), (Signal::CONT, 10)];
const QUARTER: Pace = [(Signal::STOP, 150), (Signal::CONT, 50)];

pub fn run(conductor: &mut Conductor) -> Result<()> {
    let (options, rank) = (conductor.options, conductor.layout.busiest());
    ensure!(conductor.layout.ranks >= 2, "a rank needs a peer to lose");
    let peer = conductor.layout.by_traffic(1);
    let writers = conductor
        .start_workers(Workload::Churn(Churn { clients: options.scaled(WRITERS) as usize, rank }))?;
    let shuttle = Shuttle { clients: options.scaled(RENAMERS) as usize, between: [peer, rank] };
    let renamers = conductor.start_workers(Workload::Shuttle(shuttle))?;
    conductor.begin(writers, Stage::Fill, None)?;
    conductor.begin(renamers, Stage::Load, None)?;
    conductor.measure("steady", options.seconds(5.0))?;

    conductor.kill_beforehand(peer)?;
    let mut outage = with_store_at(CRAWL, conductor, |conductor| {
        conductor.measure("slowed", options.seconds(5.0))?;
        let longest = watch_journal(conductor, options.seconds(30.0))?;
        let mut outage = Outage::begin_when(conductor, "killing", &[rank], |conductor| {
            Ok(long_journal::journal_bytes(conductor)? >= longest * 3 / 4)
        })?;
        long_journal::note_journal(conductor)?;
        outage.kill(rank)?;
        Ok(outage)
    })?;
    with_store_at(QUARTER, conductor, |conductor| {
        conductor.testbed.start_cold_standbys(2)?;
        outage.await_successors(conductor, |_, _| Ok(()))
    })?;
    outage.end(conductor)?;
    conductor.audit(writers)?;
    conductor.audit(renamers)
}

/// Returns the most bytes that it had.
fn watch_journal(conductor: &mut Conductor, seconds: f64) -> Result<u64> {
    let (began, rank) = (clock::now(), usize::from(conductor.layout.busiest()));
    let before = conductor.testbed.ranks()?[rank].counters;
    let (mut longest, mut blocked, mut latest) = (0, 0, before);
    conductor.wait_until("the journal has been watched", |conductor| {
        latest = conductor.testbed.ranks()?[rank].counters;
        longest = latest.journal_bytes.max(longest);
        blocked = latest.blocked_requests.max(blocked);
        Ok(clock::seconds_since(began) > seconds)
    })?;
    conductor.note("longest_journal_mib", (longest >> 20) as f64);
    conductor.note("most_requests_held_back", blocked as f64);
    conductor.note("transactions_in_doubt", latest.prepared_transactions as f64);
    conductor.note("changes_throttled", latest.throttled_total.saturating_sub(before.throttled_total) as f64);
    Ok(longest)
}

/// Keeps stopping and resuming the store's daemons. The local store has none.
fn with_store_at<T>(
    pace: Pace,
    conductor: &mut Conductor,
    work: impl FnOnce(&mut Conductor) -> Result<T>,
) -> Result<T> {
    let processes = conductor.testbed.processes()?;
    let osds: Vec<_> = processes.iter().filter(|it| it.kind == "osd").filter_map(|osd| osd.pid).collect();
    conductor.note("store_daemons_slowed", osds.len() as f64);
    let done = AtomicBool::new(false);
    thread::scope(|scope| {
        scope.spawn(|| {
            while !done.load(Relaxed) {
                for (order, millis) in pace {
                    osds.iter().for_each(|&pid| _ = send_signal(pid, order));
                    thread::sleep(Duration::from_millis(millis));
                }
            }
        });
        let result = work(conductor);
        done.store(true, Relaxed);
        result
    })
}
