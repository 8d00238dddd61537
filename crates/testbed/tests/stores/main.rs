//! The three stores against the one contract, and each against the faults that only it can have.

mod local;
mod processes;
mod rados;

use std::time::Duration;

use futures::{
    executor::block_on,
    future::{Either, select},
};
use futures_timer::Delay;
use rankfs_store::{MemoryStore, conformance};

#[test]
fn memory_conforms() {
    block_on(conformance::run(&MemoryStore::new()));
    block_on(conformance::no_version_comes_twice(&MemoryStore::new()));
}

/// Runs a future to its end, and fails the test if it hangs.
fn finish<T>(future: impl Future<Output = T>) -> T {
    match block_on(select(Box::pin(future), Delay::new(Duration::from_secs(120)))) {
        Either::Left((output, _)) => output,
        Either::Right(_) => panic!("the store hangs"),
    }
}
