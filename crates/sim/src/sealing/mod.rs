//! One seed's run of sealing: trees that share files are sealed, read and removed under the usual storm, while every
//! client tries to change them, by their own names and by others, and moves them between ranks.
//!
//! The namespace's reference knows nothing of seals. Instead a [`witness`] compares all reads of each sealed tree,
//! and the [`audit`] finds each tree wholly sealed, wholly free or wholly gone.

pub mod audit;
mod sealer;
mod trees;
mod witness;

use std::time::Duration;

use rankfs_proto::Instant;

pub use self::sealer::Sealer;
use self::trees::Trees;
use crate::{
    cluster::Cluster,
    dice::{Dice, millis, seconds},
    promise,
    random::{Jobs, Plan, Storm},
    world::Trace,
};

/// Once the last fault has gone, the calls have this long to end. A census may wait for an eviction.
const RECOVERY: Duration = seconds(90);

/// Panics if a promise is broken.
pub fn run(seed: u64, trace: Trace) -> Cluster {
    let mut dice = Dice::new(seed);
    let plan = Plan::draw(&mut dice, Jobs::Sealing);
    trace.line(Instant(0), "plan", format_args!("{plan:?}"));
    let mut cluster = Cluster::start(plan.shape.clone(), dice.any(), trace);
    cluster.add_client(0);
    plan.clients.iter().for_each(|&(cache, _)| _ = cluster.add_client(cache));
    let mut trees = Trees::make(&mut cluster, &plan, dice.fork());
    let mut storm = Storm::new(&cluster, &plan, dice.fork(), Vec::new());

    let mut deadline = Instant::NEVER;
    while storm.next_time() != Instant::NEVER || !trees.are_idle() {
        if storm.next_time() == Instant::NEVER {
            deadline = deadline.min(cluster.now() + RECOVERY);
            promise!(cluster.now() < deadline, "no progress after the faults\n{}", cluster.situation());
        }
        cluster.step(storm.next_time().min(trees.next_time()).min(cluster.now() + millis(100)));
        let burst = storm.poll(&mut cluster);
        trees.burst(cluster.now(), burst);
        trees.poll(&mut cluster);
    }
    trees.let_go(&mut cluster);
    let tops = audit::conclude(&mut cluster, plan.kill_all);
    trees.conclude(&tops);
    cluster
}
