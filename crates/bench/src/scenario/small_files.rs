//! One rank's small files: what they take in the store, and what a flood of them does to the rank's other users.

use anyhow::Result;
use rankfs_testbed::send_signal;
use rustix::process::Signal;

use super::long_journal::note_journal;
use crate::{
    clock,
    conductor::{Conductor, Outage, PoolId},
    layout::Needs,
    report::Window,
    workload::{Churn, SmallFiles, Stage, Workload},
};

const FILES: u64 = 10_000_000;
/// A flood deletes its oldest files, and keeps this many.
const FLOOD_FILES: u64 = 100_000;
const CLIENTS: u32 = 64;
/// So many that one seldom waits behind its own last change.
const BYSTANDERS: usize = 128;
const BYSTANDERS_RATE: f64 = 320.0;
const READERS_RATE: f64 = 1000.0;
/// Longer than a deleted file waits to be purged.
const SETTLED_AFTER_S: f64 = 40.0;
/// More than the bystanders delete between two rounds of the purge.
const PURGED_FOR_BYSTANDERS: u64 = 2000;
const MIB: f64 = (1 << 20) as f64;

/// They only change names, and wait for each change to be safe.
fn start_bystanders(conductor: &mut Conductor) -> Result<PoolId> {
    let churn = Churn { clients: BYSTANDERS, rank: conductor.layout.busiest() };
    let pool = conductor.start_workers(Workload::Churn(churn))?;
    conductor.begin(pool, Stage::Load, Some(BYSTANDERS_RATE))?;
    conductor.measure("alone", conductor.options.seconds(15.0))?;
    Ok(pool)
}

fn workload(conductor: &Conductor, usual_files: u64) -> SmallFiles {
    let options = conductor.options;
    let clients = options.clients.unwrap_or(CLIENTS) as usize;
    let files_each = options.scaled(usual_files).div_ceil(clients as u64);
    SmallFiles { clients, files_each, median_bytes: options.file_bytes }
}

pub fn run(conductor: &mut Conductor) -> Result<()> {
    let (files, bystanders) = (workload(conductor, FILES), start_bystanders(conductor)?);
    let [written, kept] = files.totals(conductor.layout);
    let pool = conductor.start_workers(Workload::SmallFiles(files))?;
    conductor.measure_stage("write", pool, Stage::Create, None)?;
    note_space(conductor, "written", written)?;
    conductor.measure_stage("read", pool, Stage::Stat, Some(conductor.options.seconds(30.0)))?;
    conductor.measure_stage("delete", pool, Stage::Unlink, None)?;
    conductor.begin(pool, Stage::Load, Some(READERS_RATE))?;
    conductor.measure_during("settle", await_rest)?;
    conductor.finish(pool)?;
    note_space(conductor, "kept", kept)?;
    note_waits(conductor);
    [pool, bystanders].into_iter().try_for_each(|pool| conductor.audit(pool))
}

pub fn flood(conductor: &mut Conductor) -> Result<()> {
    let (options, rank) = (conductor.options, conductor.layout.busiest());
    let bystanders = start_bystanders(conductor)?;
    let pool = conductor.start_workers(Workload::SmallFiles(workload(conductor, FLOOD_FILES)))?;
    conductor.begin(pool, Stage::Fill, options.rate(0))?;
    conductor.measure("flood", options.seconds(15.0))?;
    note_waits(conductor);
    let faults = options.faults(5);
    for fault in 1..=faults {
        conductor.testbed.restart_missing()?;
        let is_cold = fault == faults;
        if is_cold {
            conductor.wait_until("the standbys are ready", |conductor| conductor.testbed.standbys_ready())?;
            let standbys = conductor.testbed.processes()?.into_iter().filter(|it| it.kind == "standby");
            standbys.filter_map(|standby| standby.pid).try_for_each(|pid| send_signal(pid, Signal::KILL))?;
            conductor.wait(options.calm)?;
            note_journal(conductor)?;
        }
        let mut outage = Outage::begin(conductor, "killing", &[rank])?;
        outage.kill(rank)?;
        if is_cold {
            conductor.testbed.start_cold_standbys(1)?;
        }
        outage.end(conductor)?;
    }
    [pool, bystanders].into_iter().try_for_each(|pool| conductor.audit(pool))
}

/// Until the rank has long neither purged many files nor changed a pack.
fn await_rest(conductor: &mut Conductor) -> Result<()> {
    let (rank, calm) = (usize::from(conductor.layout.busiest()), conductor.options.seconds(SETTLED_AFTER_S));
    let (mut seen, mut since) = ((0, 0, 0), clock::now());
    while clock::seconds_since(since) < calm {
        conductor.wait(calm / 40.0)?;
        let counters = conductor.testbed.ranks()?[rank].counters;
        let purges = counters.inodes + PURGED_FOR_BYSTANDERS < seen.0;
        if purges || (counters.live_pack_bytes, counters.dead_pack_bytes) != (seen.1, seen.2) {
            (seen, since) =
                ((counters.inodes, counters.live_pack_bytes, counters.dead_pack_bytes), clock::now());
        }
        seen.0 = seen.0.max(counters.inodes);
    }
    Ok(())
}

fn note_space(conductor: &mut Conductor, when: &str, (files, bytes): (u64, u64)) -> Result<()> {
    conductor.announce("measuring the pools");
    conductor.note(&format!("{when}_files"), files as f64);
    conductor.note(&format!("{when}_contents_mib"), bytes as f64 / MIB);
    for (pool, objects, bytes) in conductor.testbed.pools()? {
        conductor.note(&format!("{when}_{pool}_objects"), objects as f64);
        conductor.note(&format!("{when}_{pool}_mib"), bytes as f64 / MIB);
    }
    Ok(())
}

/// The report's usual latencies are the bystanders'.
fn note_waits(conductor: &mut Conductor) {
    let (record, bystanders) = (&mut conductor.record, Needs::rank(conductor.layout.busiest()));
    for Window { name, tally, .. } in &record.windows {
        let longest = tally.longest_where(|needs| needs == bystanders).map_or(0.0, clock::seconds);
        record.facts.insert(format!("others_longest_wait_ms_in_{name}"), 1e3 * longest);
        for (which, quantile) in [("p50", 0.5), ("p99", 0.99), ("longest", 1.0)] {
            let wait = tally.small_files.quantile_ms(quantile);
            record.facts.extend(wait.map(|wait| (format!("small_files_{which}_ms_in_{name}"), wait)));
        }
    }
}
