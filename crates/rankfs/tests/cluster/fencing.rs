//! A holder that is stopped, replaced and then resumed.

use rankfs_client::Paths;
use rankfs_proto::{
    Caller, Name,
    ops::Query,
    session::{ToClient, ToRank},
};

use crate::harness::{Cord, Harness, Load, Raw, make};

on_the_local_store!(a_resumed_holder_commits_nothing_and_serves_no_stale_read);

/// More than a journal object and a checkpoint's worth, so that the old holder would roll, checkpoint
/// and trim if it could.
const DOOMED_CHANGES: u64 = 1000;

pub async fn a_resumed_holder_commits_nothing_and_serves_no_stale_read(cluster: &mut Harness) {
    let fs = cluster.client().await;
    // Without load, the old holder's journal object is still there for it to write to, and it has no
    // unsafe change to hold an answer back. With load, it is stopped in the middle of its chores.
    depose(cluster, &fs, "/fenced-idle", None).await;
    let mut load = Load::start(cluster.dir(), "/fenced-load").await;
    depose(cluster, &fs, "/fenced-busy", Some(&mut load)).await;
    load.progress().await;
    fs.client().close().await.unwrap();
    let remains = load.finish().await;

    // Only a cold start reads all that the old holders could have spoiled.
    cluster.kill_all().await;
    cluster.heal().await;
    remains.audit().await;
    assert_eq!(cluster.run("fs ls /fenced-idle"), "fresh\n");
    assert_eq!(cluster.run("fs ls /fenced-busy"), "fresh\n");
}

async fn depose(cluster: &Harness, fs: &Paths, path: &str, load: Option<&mut Load>) {
    let dir = fs.mkdir(path, 0o755).await.unwrap().into_safe().await.unwrap().handle;
    // No monitor tells the old holder anything, so only its lease and the store can stop it.
    let old = "s0";
    let cord = Cord::make_holder(cluster, old).await;
    let mut reader = Raw::join(cluster, rand::random(), 0).await;
    let mut writer = Raw::join(cluster, rand::random(), 0).await;

    cluster.pause(old);
    cord.cut();
    fs.create(format!("{path}/fresh"), 0o644).await.unwrap().into_safe().await.unwrap();
    if let Some(load) = load {
        load.advance(10).await;
    }
    assert_ne!(cluster.holder(0).await.unwrap(), old);

    let query = Query::Lookup { dir: dir.ino, name: Name::new("fresh"), counts: true };
    reader.send(ToRank::Query { id: 0, caller: Caller::root(), query, snapshot: None });
    (0..DOOMED_CHANGES).for_each(|id| writer.send_change(id, make(dir, &format!("doomed-{id:0100}"))));
    cluster.resume(old);
    let answered =
        |message| matches!(message, ToClient::Answer { .. } | ToClient::Reply { .. }).then_some(message);
    assert_eq!(reader.until(answered).await, None);
    assert_eq!(writer.until(answered).await, None);

    cord.mend();
    cluster
        .wait_for(|status| status.standbys.iter().any(|standby| standby.server == old).then_some(()))
        .await
        .unwrap();
    cluster.kill(old).await;
    cluster.heal().await;
}
