//! Readers that share a busy caller's core.

use std::fs;

use super::{Mounts, eventually};

/// Each kind of call that starts a thread or a process in the mount comes at the end of a burst of `stat`s, so that a
/// follower is likely to serve it.
const BURSTS: &str = r#"
import fcntl, os
def burst():
    for _ in range(300): os.stat("a/file")
for round in range(20):
    with open("b/file", "ab") as file: file.write(os.urandom(200_000))
    burst(); os.statvfs("a")
    burst(); file = open("a/file", "rb+")
    burst(); fcntl.flock(file, fcntl.LOCK_EX)
    burst(); assert len(file.read()) == 200_000 * (round + 1)
    burst(); file.close()
"#;

#[test]
fn no_thread_or_process_of_a_mount_is_left_in_the_idle_class() {
    let mounts = Mounts::start();
    fs::write(mounts.cluster.scratch().join("bursts.py"), BURSTS).unwrap();
    mounts.sh("python3 bursts.py");
    let classes = format!(
        "ps -eLo cls=,args= | awk '/rankfs.* mount(-helper)? / && index($0, \"{}\") && !/awk/ {{ print $1 }}'",
        mounts.a.display()
    );
    assert!(mounts.sh(&classes).contains("TS"));
    eventually("every thread has the normal class", || !mounts.sh(&classes).contains("IDL"));
}
