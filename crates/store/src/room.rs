//! Whether this process can have more threads and descriptors.
//!
//! librados and tokio end the process if they cannot get theirs, so whoever starts them looks first.

use std::{fs::File, io, sync::RwLock, thread};

pub fn for_threads(count: usize) -> io::Result<()> {
    // So many waiters would grow parking_lot's table, of which a forked child may have inherited a locked part.
    let gate = RwLock::new(());
    thread::scope(|scope| {
        let _shut = gate.write();
        (0..count)
            .try_for_each(|_| thread::Builder::new().spawn_scoped(scope, || drop(gate.read())).map(drop))
    })
}

pub fn for_descriptors(count: usize) -> io::Result<()> {
    (0..count).map(|_| File::open("/dev/null")).collect::<io::Result<Vec<_>>>().map(drop)
}
