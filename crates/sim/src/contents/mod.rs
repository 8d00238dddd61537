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
pub fn run(seed: u64, trace: Trace) -> Cluster {
    let mut dice = Dice::new(seed);
    let plan = Plan::draw(&mut dice, Jobs::Contents);
    trace.line(Instant(0), "plan", format_args!("{plan:?}"));
    let mut cluster = Cluster::start(plan.shape.clone(), dice.any(), trace);
    let administrator = cluster.add_client(0);
    let mut clients = Clients::start(&mut cluster, &plan, &mut dice);
    let mut files = Files::make(&mut cluster, &clients.ids().collect::<Vec<_>>(), &mut dice);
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
mod tests {
    use rankfs_proto::Caller;

    use super::{record::Action, *};

    /// Returns what the call read.
    fn perform(cluster: &mut Cluster, clients: &mut Clients, opening: usize, action: Action) -> Vec<u8> {
        let call = clients.submit(cluster, opening, action);
        clients.expect(cluster, "the call ends", |clients, _| clients.record.calls[call].result.is_some());
        clients.record.calls[call].result.clone().unwrap().unwrap().to_vec()
    }

    #[test]
    fn a_killed_jobs_allocation_does_not_lengthen_what_its_rerun_truncated() {
        let dice = &mut Dice::new(0);
        let plan = Plan::draw(dice, Jobs::Contents);
        let cluster = &mut Cluster::start(plan.shape.clone(), 0, Trace::OFF);
        let clients = &mut Clients::start(cluster, &plan, dice);
        let ids = [(); 2].map(|()| clients.add(cluster, 100, dice));
        let file = Files::make(cluster, &ids[1..], dice).all[0].handle;
        let [killed, rerun] = ids.map(|client| clients.open(cluster, client, Caller::root(), 0, file));
        perform(cluster, clients, killed, Action::Read(0..1));

        let (node, holder) = (cluster.clients[ids[0]], cluster.holder(file.rank).unwrap());
        cluster.world.cut(node, holder);
        let call = clients.submit(cluster, killed, Action::Allocate { min_size: 100, zero: 0..0 });
        clients.abandon(cluster, call);
        perform(cluster, clients, rerun, Action::Truncate(0));
        cluster.world.mend(node, holder);

        let later = cluster.now() + seconds(10);
        clients.expect(cluster, "the allocation arrives", |_, cluster| cluster.now() >= later);
        assert_eq!(perform(cluster, clients, rerun, Action::Read(0..100)).len(), 0);
    }
}
