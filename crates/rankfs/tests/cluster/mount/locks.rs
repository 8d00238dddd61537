//! File locks between mounts.

use std::{fs::File, os::unix::fs::FileExt, thread};

use rustix::{
    fs::{FlockOperation, fcntl_lock, flock},
    io::Errno,
};

use super::{Mounts, eventually};

#[test]
fn a_counter_under_a_lock_loses_no_increment_through_a_takeover() {
    let mounts = Mounts::start();
    mounts.sh("head -c 8 /dev/zero > a/counter");
    thread::scope(|scope| {
        for mount in [&mounts.a, &mounts.b, &mounts.b] {
            scope.spawn(|| {
                let file = File::options().read(true).write(true).open(mount.join("counter")).unwrap();
                for _ in 0..50 {
                    let mut count = [0; 8];
                    flock(&file, FlockOperation::LockExclusive).unwrap();
                    file.read_exact_at(&mut count, 0).unwrap();
                    file.write_all_at(&(u64::from_le_bytes(count) + 1).to_le_bytes(), 0).unwrap();
                    flock(&file, FlockOperation::Unlock).unwrap();
                }
            });
        }
        mounts.kill_holder(0);
    });
    assert_eq!(std::fs::read(mounts.a.join("counter")).unwrap(), 150u64.to_le_bytes());
}

#[test]
fn the_two_families_ignore_each_other_and_end_with_close() {
    use FlockOperation::{NonBlockingLockExclusive as Exclusive, NonBlockingLockShared as Shared};
    let mounts = Mounts::start();
    let other = File::create(mounts.b.join("f")).unwrap();
    let reader = File::open(mounts.a.join("f")).unwrap();
    fcntl_lock(&reader, Shared).unwrap();
    assert_eq!(fcntl_lock(&other, Exclusive), Err(Errno::AGAIN));
    flock(&other, Exclusive).unwrap();
    assert_eq!(flock(&reader, Shared), Err(Errno::AGAIN));

    // Closing any descriptor of a file ends the process's fcntl locks on it.
    drop(File::open(mounts.a.join("f")));
    fcntl_lock(&other, Exclusive).unwrap();
    drop(other);
    eventually("the flock ends", || flock(&reader, Shared).is_ok());
}

#[test]
fn a_signal_ends_the_wait_for_a_lock_and_leaves_none() {
    let mounts = Mounts::start();
    let holder = File::create(mounts.a.join("f")).unwrap();
    flock(&holder, FlockOperation::LockExclusive).unwrap();
    // flock(1) times out with an alarm, and then exits with this status.
    assert_eq!(mounts.shell("flock -w 0.3 -E 42 b/f true").status().unwrap().code(), Some(42));
    flock(&holder, FlockOperation::Unlock).unwrap();
    mounts.sh("flock -n a/f true");
}
