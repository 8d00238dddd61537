//! Enough modest clients to keep one rank busy are joined by greedy ones, each with hundreds of jobs. The rank should
//! serve as much as before, and a greedy client should get no more of it than a modest one.

use anyhow::Result;

use crate::{
    conductor::{Conductor, PoolId},
    workload::{Churn, Stage, Workload},
};

const MODEST_FOR_EACH_GREEDY: usize = 20;
const JOBS_OF_A_GREEDY_CLIENT: usize = 256;

pub fn run(conductor: &mut Conductor) -> Result<()> {
    let (options, rank) = (conductor.options, conductor.layout.busiest());
    let (modest, seconds) = (options.clients(1000), options.seconds(20.0));
    let greedy = modest.div_ceil(MODEST_FOR_EACH_GREEDY);
    let modest_pool = conductor.start_workers(Workload::Churn(Churn { clients: modest, rank }))?;
    let greedy_pool = conductor.start_workers(Workload::Greedy {
        churn: Churn { clients: greedy, rank },
        jobs: JOBS_OF_A_GREEDY_CLIENT,
        first: modest,
    })?;
    let pools = [modest_pool, greedy_pool];
    for (name, stage) in [("changes", Stage::Load), ("reads", Stage::Stat)] {
        conductor.begin(modest_pool, stage, None)?;
        conductor.measure(name, seconds)?;
        conductor.begin(greedy_pool, stage, None)?;
        let requests = |conductor: &Conductor| pools.map(|pool: PoolId| conductor.requests_of(pool) as f64);
        let before = requests(conductor);
        conductor.measure(&format!("{name}_overloaded"), seconds)?;
        let after = requests(conductor);
        let [each_modest, each_greedy] =
            [(after[0] - before[0]) / modest as f64, (after[1] - before[1]) / greedy as f64];
        conductor
            .note(&format!("{name}_of_a_greedy_client_for_each_of_a_modest_one"), each_greedy / each_modest);
        pools.into_iter().try_for_each(|pool| conductor.finish(pool))?;
    }
    pools.into_iter().try_for_each(|pool| conductor.audit(pool))
}
