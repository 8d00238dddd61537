//! `rankfs check` on damage that is planted in a running rank, by posing as another rank.
//! The audit's own tests have the finer kinds.

use std::process::Command;

use rankfs_database::Value;
use rankfs_namespace::rows::{Key, StoredCounts, encode};
use rankfs_proto::TxnId;
use rankfs_proto::{Counts, Entry, Handle, Kind, Name, Role, Timestamp, control::Control, ops::Change};
use rankfs_rank::PeerMessage;
use rankfs_testbed::Plan;

use crate::harness::{BINARY, Harness, PATIENCE, Raw, eventually, small_plan};

on_the_local_store!(planted_damage_is_reported);

/// No such rank exists, so nobody else can decide its transactions.
const IMPOSTOR: u16 = 7;

async fn prepare(cluster: &Harness, writes: Vec<(Key, Option<Value>)>) -> (Raw, TxnId) {
    let rank = cluster.status().await.unwrap().ranks.remove(0);
    let peer = Raw::dial_as(cluster, "server", rank.address.unwrap(), Role::Server);
    peer.send(Control::PeerHello { from: IMPOSTOR, from_epoch: 1, to: 0, to_epoch: rank.epoch });
    let txn = TxnId { coordinator: IMPOSTOR, epoch: 1, serial: 1 };
    let mut message = PeerMessage::Prepare {
        is_of_names: false,
        snapshots: 0,
        txn,
        tenant: Default::default(),
        born: Timestamp::default(),
        share: Box::default(),
    };
    if let PeerMessage::Prepare { share, .. } = &mut message {
        share.part.writes.extend(writes);
    }
    peer.send(message);
    eventually("the rank has prepared", async || prepared(cluster).await).await;
    (peer, txn)
}

async fn prepared(cluster: &Harness) -> bool {
    let status = cluster.status().await.unwrap().ranks.remove(0).status;
    status.is_some_and(|status| status.counters.prepared_transactions > 0)
}

async fn planted_damage_is_reported(cluster: &mut Harness) {
    let fs = cluster.client().await;
    for dir in ["/a", "/a/b"] {
        fs.mkdir(dir, 0o755).await.unwrap();
    }
    for file in ["/lost", "/miscounted"] {
        fs.create(file, 0o644).await.unwrap();
    }
    let handle = async |path: &str| fs.stat(path).await.unwrap().handle;
    let (a, b, miscounted) = (handle("/a").await, handle("/a/b").await, handle("/miscounted").await);
    fs.client().close().await.unwrap();
    cluster.run("check");

    let name = |dir: Handle, name: &str| Key::Entry(dir.ino, Name::new(name));
    let three_links = StoredCounts::from(Counts { links: 3, ..Counts::default() });
    let writes = vec![
        (name(Handle::ROOT, "lost"), None),
        (Key::Counts(miscounted.ino), Some(encode(&three_links))),
        (name(Handle::ROOT, "a"), None),
        (name(b, "a"), Some(encode(&Entry { handle: a, kind: Kind::Directory }))),
    ];
    let (peer, txn) = prepare(cluster, writes).await;
    assert_reports(cluster, &["leftover transaction, 7.1.1"]).await;

    peer.send(PeerMessage::Decide { txn, commit: true });
    eventually("the rank has committed", async || !prepared(cluster).await).await;
    assert_reports(cluster, &["is unreachable", "counts 3 links, and has 1 names", "is its own ancestor"])
        .await;
    cluster.refuses("check", "the namespace is damaged");
    cluster.refuses("check --rank 0", "the namespace is damaged");
    cluster.refuses("check --rank 9", "there is no rank 9");
}

async fn assert_reports(cluster: &Harness, expected: &[&str]) {
    let options = rankfs_client::Options { credential: "admin".into(), ..Default::default() };
    let admin = rankfs_client::Client::connect(cluster.dir(), options).await.unwrap();
    let damage = rankfs_admin::check::check(&admin).await.unwrap().damage;
    admin.close().await.unwrap();
    for what in expected {
        assert!(damage.iter().any(|damage| damage.what.contains(what)), "wanted {what:?} in {damage:#?}");
    }
}

/// A dead client's cache holds up the last step for a lease, which is longer than all the passes take.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_migration_under_way_is_waited_for_and_is_no_damage() {
    let cluster = Harness::start(Plan { ranks: 2, standbys: 0, ..small_plan() }).await;
    let fs = cluster.client().await;
    let dir = fs.mkdir("/moving", 0o755).await.unwrap().outcome.handle;
    let below = fs.mkdir("/moving/below", 0o755).await.unwrap().outcome.handle;
    fs.client().close().await.unwrap();
    let dead = cluster.client().await.client().clone();
    let cached = async || {
        let sent = dead.stats().requests_sent;
        dead.lookup(fs.caller(), below, b"absent").await.is_err() && dead.stats().requests_sent == sent
    };
    eventually("the client caches a name there", cached).await;
    drop(dead);

    let mut admin = Raw::hello(&cluster, "admin", 0, 1, 0).await.ready().await;
    admin.change(0, Change::Move { dir, to: 1, pinned: true }).await;
    admin.leave().await;
    assert!(cluster.run("check").starts_with("3 inodes checked, 0 problems"));
    assert!(cluster.run("fs stat /moving/below").contains("rank:  1"));
}

/// To save the 55 s, the command's clocks jump a minute ahead after five seconds.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_migration_that_never_ends_is_reported() {
    let cluster = Harness::start(Plan { ranks: 2, standbys: 0, ..small_plan() }).await;
    let fs = cluster.client().await;
    let dir = fs.mkdir("/stuck", 0o755).await.unwrap().outcome.handle;
    fs.create("/stuck/locked", 0o644).await.unwrap();
    fs.client().close().await.unwrap();
    let _undecided = prepare(&cluster, vec![(Key::Entry(dir.ino, Name::new("locked")), None)]).await;
    let mut admin = Raw::hello(&cluster, "admin", 0, 1, 0).await.ready().await;
    admin.change(0, Change::Move { dir, to: 1, pinned: true }).await;
    admin.leave().await;

    // Not through the `faketime` command, which fails if a killed process with its id left a semaphore behind.
    let faked = [
        "LD_PRELOAD=/usr/$LIB/faketime/libfaketimeMT.so.1",
        "FAKETIME=+60",
        "FAKETIME_START_AFTER_SECONDS=5",
    ];
    let mut check = Command::new("timeout");
    check.arg(PATIENCE.as_secs().to_string()).arg("env").args(faked).args([BINARY, "check"]);
    let output = check.env("RANKFS_CLUSTER", cluster.dir()).output().unwrap();
    let said = String::from_utf8_lossy(&output.stdout);
    assert!(
        output.status.code() == Some(1) && said.contains("has not finished leaving rank 0"),
        "{output:?}"
    );
}
