//! One seed's run: a drawn cluster under a drawn workload and drawn faults, then the audit.

mod branches;
mod bystander;
mod calls;
mod hostile;
mod importer;
mod known;
pub mod large;
mod plan;
mod snapshots;
mod storm;
mod workload;

use std::time::Duration;

use bystander::Bystander;
pub use importer::Importer;
pub use plan::Jobs;
pub(crate) use plan::{Plan, swarm};
use rankfs_proto::Instant;
pub use snapshots::Snapshotter;
pub(crate) use storm::Storm;
use workload::Workload;

use crate::{
    check::audit,
    cluster::Cluster,
    dice::{Dice, seconds},
    promise,
    world::{STORE, Trace},
};

/// Once the last fault has gone, the workers have this long to finish.
const RECOVERY: Duration = seconds(40);
/// And then the clients this long to find every holder. It is well short of what an eviction would take.
const RETURN: Duration = seconds(15);

/// Panics if a promise is broken.
pub fn run(seed: u64, jobs: Jobs, trace: Trace) -> Cluster {
    let mut dice = Dice::new(seed);
    let jobs = if jobs == Jobs::Mixed && seed % 10 == 9 { Jobs::Large } else { jobs };
    let plan = Plan::draw(&mut dice, jobs);
    trace.line(Instant(0), "plan", format_args!("{plan:?}"));
    if jobs == Jobs::Hostile {
        return hostile::run(plan, dice, trace);
    }
    let mut cluster = Cluster::start(plan.shape.clone(), dice.any(), trace);
    let mut workload = Workload::set_up(&mut cluster, &plan, dice.fork());
    let mut bystander = plan.spared.map(|rank| Bystander::set_up(&mut cluster, rank));
    let spared = plan.spared.zip(bystander.as_ref()).map(|(rank, bystander)| {
        vec![cluster.holder(rank).expect("it is active"), cluster.clients[bystander.client], STORE]
    });
    let mut importer = plan.import.map(|rank| Importer::set_up(&mut cluster, rank));
    let mut snapshotter = (jobs == Jobs::Snapshots).then(|| Snapshotter::set_up(&mut cluster, dice.fork()));
    let mut storm = Storm::new(&cluster, &plan, dice.fork(), spared.unwrap_or_default());

    let mut deadline = Instant::NEVER;
    while storm.next_time() != Instant::NEVER
        || !workload.is_idle()
        || importer.is_some()
        || snapshotter.as_ref().is_some_and(|it| !it.is_idle())
    {
        if storm.next_time() == Instant::NEVER {
            deadline = deadline.min(cluster.now() + RECOVERY);
            promise!(cluster.now() < deadline, "no progress after the faults\n{}", cluster.situation());
        }
        let bystander_time = bystander.as_ref().map_or(Instant::NEVER, |bystander| bystander.next_time);
        let importer_time = importer.as_ref().map_or(Instant::NEVER, |importer| importer.next_time);
        let snapshot_time = snapshotter.as_ref().map_or(Instant::NEVER, |snapshotter| snapshotter.next_time);
        cluster.step(
            storm
                .next_time()
                .min(workload.next_time())
                .min(bystander_time)
                .min(importer_time)
                .min(snapshot_time)
                .min(deadline),
        );
        let burst = storm.poll(&mut cluster);
        if burst > 0 {
            workload.burst(cluster.now(), burst);
            snapshotter.iter_mut().for_each(|snapshotter| snapshotter.burst(cluster.now()));
        }
        bystander.iter_mut().for_each(|bystander| bystander.poll(&mut cluster));
        importer.iter_mut().for_each(|importer| importer.poll(&mut cluster));
        importer.take_if(|importer| importer.is_done());
        snapshotter.iter_mut().for_each(|snapshotter| snapshotter.poll(&mut cluster));
        workload.poll(&mut cluster);
    }
    cluster.expect("every client is back, or has said goodbye", RETURN, |cluster| !cluster.awaits_a_client());
    workload.close_files(&mut cluster);
    snapshotter.into_iter().for_each(|snapshotter| snapshotter.conclude(&mut cluster));
    audit::conclude(&mut cluster, plan.kill_all);
    cluster
}
