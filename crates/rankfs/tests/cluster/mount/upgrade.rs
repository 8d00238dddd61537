//! A rolling restart, as docs/deploying.md prescribes it.

use std::fs;

use super::{Mounts, eventually, names};

#[test]
fn restarting_every_monitor_and_server_fails_no_call() {
    let mounts = Mounts::start();
    // Each round writes on one rank, publishes on the other, and reads that back through another mount.
    let script = "mkdir a/done; for ((n = 0; ; n++)); do
            test ! -e stop || exit 0
            seq $n 3000 > a/one/draft; mv -n a/one/draft a/done/$n; ln a/done/$n a/one/$n
            seq $n 3000 | cmp - b/one/$n
            rm b/one/$n
        done";
    let mut job = mounts.shell(script).spawn().unwrap();
    let done = mounts.b.join("done");
    eventually("the job starts", || done.exists());
    for node in mounts.cluster.nodes() {
        mounts.runtime.block_on(async {
            mounts.cluster.terminate(&node).await;
            mounts.cluster.heal().await;
        });
        let goal = names(&done).len() + 3;
        eventually("the job gets on", || {
            assert_eq!(job.try_wait().unwrap(), None, "a call failed while {node} restarted");
            names(&done).len() >= goal
        });
    }
    fs::write(mounts.cluster.scratch().join("stop"), "").unwrap();
    assert!(job.wait().unwrap().success());
    let ranks = mounts.runtime.block_on(mounts.cluster.status()).unwrap().ranks;
    assert!(ranks.iter().all(|rank| rank.epoch > 1));
    mounts.sh("$RANKFS check");
}
