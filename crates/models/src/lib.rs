//! Small models of the protocols that the promises rest on, checked in every reachable state.
//! Each comes with flawed variants, to show that each rule is needed and that the check would notice.

#![cfg(test)]

mod bookmark;
mod callers;
mod carrying;
mod commit;
mod deposits;
mod early_votes;
mod fencing;
mod last_renewal;
mod levels;
mod popular_links;
mod programs;
mod succession;
mod witnesses;

use std::{fmt::Debug, hash::Hash};

use stateright::{Checker, Model};

fn checker<M>(model: M) -> stateright::CheckerBuilder<M>
where
    M: Model + Send + Sync + 'static,
    M::State: Hash + Send + Sync,
{
    model.checker().threads(std::thread::available_parallelism().map_or(2, |cores| cores.get().min(4)))
}

/// No state breaks an invariant, and every case that the model is meant to cover occurs.
fn holds<M>(model: M)
where
    M: Model + Send + Sync + 'static,
    M::State: Clone + Debug + Hash + PartialEq + Send + Sync,
    M::Action: Clone + Debug + PartialEq,
{
    let done = checker(model).spawn_bfs().join();
    println!("{} states", done.unique_state_count());
    done.assert_properties();
}

fn breaks<M>(model: M, invariant: &'static str)
where
    M: Model + Debug + Send + Sync + 'static,
    M::State: Clone + Debug + Hash + PartialEq + Send + Sync,
    M::Action: Clone + Debug + PartialEq,
{
    print!("{model:?}: ");
    let goal = stateright::HasDiscoveries::AnyOf([invariant].into());
    let done = checker(model).finish_when(goal).spawn_bfs().join();
    println!("broken by {:?}", done.assert_any_discovery(invariant).into_actions());
}
