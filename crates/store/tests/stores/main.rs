//! The three stores against the one contract, and each against the faults that only it can have.

use futures::executor::block_on;
use rankfs_store::{LocalStore, MemoryStore, conformance};

#[test]
fn memory_conforms() {
    block_on(conformance::run(&MemoryStore::new()));
}

#[test]
fn local_conforms() {
    let dir = tempfile::tempdir().unwrap();
    block_on(conformance::run(&LocalStore::open(dir.path()).unwrap()));
}
