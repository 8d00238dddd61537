//! A retry gets the original result.

use rankfs_proto::{
    Errno, Name,
    ops::{Change, Outcome},
};

use crate::harness::{Harness, Load, Raw, eventually, make};

on_the_local_store!(a_retry_gets_the_original_result_after_takeovers_and_a_checkpoint);

pub async fn a_retry_gets_the_original_result_after_takeovers_and_a_checkpoint(cluster: &mut Harness) {
    let fs = cluster.client().await;
    let dir = fs.mkdir("/retries", 0o755).await.unwrap().outcome.handle;
    fs.client().close().await.unwrap();

    // Run again, each of these would end differently.
    let unlink = |name| Change::unlink(dir, Name::new(name));
    let changes = [unlink("kept"), make(dir, "kept"), make(dir, "gone"), make(dir, "gone"), unlink("gone")];
    let token = rand::random();
    let run_all = async |cluster: &Harness, attempt| {
        let mut session = Raw::join(cluster, token, attempt).await;
        let mut outcomes = Vec::new();
        for (id, change) in (0..).zip(changes.clone()) {
            outcomes.push(session.change(id, change).await);
        }
        (session, outcomes)
    };
    let (_session, original) = run_all(cluster, 0).await;
    use Outcome::{Done, Error, Node};
    assert!(
        matches!(original[..], [Error(Errno::NotFound), Node(_), Node(_), Error(Errno::Exists), Done]),
        "{original:?}"
    );

    cluster.kill_holder(0).await;
    let (_session, retried) = run_all(cluster, 1).await;
    assert_eq!(retried, original);

    write_until_the_journal_is_trimmed(cluster).await;
    cluster.kill_all().await;
    cluster.heal().await;
    let (session, retried) = run_all(cluster, 2).await;
    assert_eq!(retried, original);
    session.leave().await;
    assert_eq!(cluster.run("fs ls /retries"), "kept\n");
}

/// Once the newest object has gone, no replay reads an older one, though a crash may have leaked some.
async fn write_until_the_journal_is_trimmed(cluster: &Harness) {
    let newest = cluster.journal().await.1.pop().unwrap();
    let load = Load::start(cluster.dir(), "/retries-load").await;
    eventually("the journal is trimmed", async || !cluster.journal().await.1.contains(&newest)).await;
    load.finish().await;
}
