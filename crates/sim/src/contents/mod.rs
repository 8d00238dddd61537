//! One seed's run of the machine for file contents, with bounds so tiny that a few writes reach them all.
//!
//! ```text
//! jobs ──▶ clients ──▶ the cluster, under the usual storm and under upheavals of files and blocks
//!   ╰──▶ record ──▶ check ◀── audit
//! ```
//! The [`record`] has only what jobs asked and were told. The namespace's reference is not used, since the other
//! kinds of run hold the ranks to that.

mod audit;
mod check;
mod clients;
mod files;
mod jobs;
mod record;
mod upheavals;

use std::time::Duration;

use rankfs_proto::Instant;

use self::{clients::Clients, files::Files, jobs::Workload, upheavals::Upheavals};
use crate::{
    cluster::Cluster,
    dice::{Dice, seconds},
    promise,
    random::{Jobs, Plan, Storm},
    world::Trace,
};

/// Once the last fault has gone, each call of a job has this long to end.
const RECOVERY: Duration = seconds(60);

/// Panics if a promise is broken.
pub fn run(seed: u64, jobs: Jobs, trace: Trace) -> Cluster {
    let (mut dice, are_own_logs) = (Dice::new(seed), jobs == Jobs::Logs);
    let mut plan = Plan::draw(&mut dice, jobs);
    if are_own_logs {
        plan.private = dice.one_of(&[0.7, 0.95, 1.0]);
    }
    trace.line(Instant(0), "plan", format_args!("{plan:?}"));
    let mut cluster = Cluster::start(plan.shape.clone(), dice.any(), trace);
    let administrator = cluster.add_client(0);
    let mut clients = Clients::start(&mut cluster, &plan, &mut dice);
    let mut files = Files::make(&mut cluster, &clients.ids().collect::<Vec<_>>(), are_own_logs, &mut dice);
    clients.record.commits_appends = are_own_logs;
    let mut workload = Workload::new(&plan, &clients, &mut files, dice.fork());
    let mut upheavals = Upheavals::new(administrator, dice.fork());
    let mut storm = Storm::new(&cluster, &plan, dice.fork(), Vec::new());

    let mut deadline = Instant::NEVER;
    loop {
        let next_fault = storm.next_time().min(upheavals.next_time());
        if next_fault == Instant::NEVER {
            if workload.is_idle() && clients.are_idle() {
                break;
            }
            deadline = deadline.min(cluster.now() + RECOVERY);
            if cluster.now() >= deadline {
                deadline = clients.record.waiting_since() + RECOVERY;
            }
            let waiting = || format!("{}{}", clients.record.unfinished(), cluster.situation());
            promise!(cluster.now() < deadline, "no progress after the faults\n{}", waiting());
        }
        cluster.step(
            next_fault.min(workload.next_time(&cluster)).min(clients.next_time(&cluster)).min(deadline),
        );
        clients.poll(&mut cluster);
        let burst = storm.poll(&mut cluster);
        if burst > 0 {
            workload.burst(cluster.now(), burst);
            upheavals.plan(cluster.now());
        }
        upheavals.poll(&mut cluster, &mut files, &mut clients);
        workload.poll(&mut cluster, &mut clients, &mut files);
    }
    audit::conclude(&mut cluster, &mut clients, &files, plan.kill_all, &mut dice);
    cluster
}

#[cfg(test)]
mod tests;
