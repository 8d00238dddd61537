//! Enough modest clients to keep one rank busy are joined by greedy ones, each with hundreds of jobs. The rank should
//! serve as much as before, and it should be the greedy who wait.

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
    conductor.run(modest_pool, Stage::Create)?;
    let pools = [modest_pool, greedy_pool];
    for (name, stage) in [("changes", Stage::Load), ("reads", Stage::Stat)] {
        let mut requests_of_the_modest = |name: &str, joining: PoolId| {
            conductor.begin(joining, stage, None)?;
            let before = conductor.requests_of(modest_pool);
            conductor.measure(name, seconds)?;
            anyhow::Ok((conductor.requests_of(modest_pool) - before) as f64)
        };
        let alone = requests_of_the_modest(name, modest_pool)?;
        let crowded = requests_of_the_modest(&format!("{name}_overloaded"), greedy_pool)?;
        conductor.note(&format!("percent_of_their_{name}_that_modest_clients_kept"), 100.0 * crowded / alone);
        pools.into_iter().try_for_each(|pool| conductor.finish(pool))?;
    }
    pools.into_iter().try_for_each(|pool| conductor.audit(pool))
}
