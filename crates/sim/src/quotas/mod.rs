//! One seed's run of quotas: nested trees get quotas, are counted, verified, counted again and freed under the usual storm,
//! while every client changes, links and renames what is in them, and moves it between ranks.
//!
//! The namespace's reference knows nothing of quotas. Instead the [`audit`] walks the trees by their names, as `du` would.

mod administrator;
pub mod audit;
mod users;

use rankfs_proto::Instant;

pub use self::administrator::{Administrator, ask};
use self::users::Users;
use crate::{
    cluster::Cluster,
    dice::{Dice, millis, seconds},
    promise,
    random::{Jobs, Plan, Storm},
    world::Trace,
};

/// Panics if a promise is broken.
pub fn run(seed: u64, trace: Trace) -> Cluster {
    let mut dice = Dice::new(seed);
    let plan = Plan::draw(&mut dice, Jobs::Quotas);
    trace.line(Instant(0), "plan", format_args!("{plan:?}"));
    let mut cluster = Cluster::start(plan.shape.clone(), dice.any(), trace);
    let mut users = Users::set_up(&mut cluster, &plan, dice.fork());
    let mut storm = Storm::new(&cluster, &plan, dice.fork(), Vec::new());

    let mut last_fault = cluster.now();
    while storm.next_time() != Instant::NEVER || !users.are_idle() {
        if storm.next_time() != Instant::NEVER {
            last_fault = cluster.now();
        }
        promise!(cluster.now() - last_fault < seconds(90), "a count never ends\n{}", cluster.situation());
        cluster.step(storm.next_time().min(users.next_time()).min(cluster.now() + millis(50)));
        users.burst(cluster.now(), storm.poll(&mut cluster));
        users.poll(&mut cluster);
    }
    audit::conclude(&mut cluster, plan.kill_all);
    cluster
}
