//! Operations across ranks are all or nothing, whichever of those ranks die.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
    time::Duration,
};

use futures::future::join_all;
use rankfs_admin::subtree;
use rankfs_client::Paths;
use rankfs_proto::{Errno, Handle, control::RankCounters, ops::RenameMode::NoReplace};
use tokio::time::timeout;

use super::rig::*;

/// Each file is made in `/a`, linked into `/c`, renamed into `/b`, and loses its link. Returns how many.
async fn publish(paths: Paths, lane: usize, current: Arc<AtomicUsize>, running: Running) -> usize {
    let mut count = 0;
    while running.still().await {
        let [a, b, c] = ["a", "b", "c"].map(|dir| format!("/{dir}/{lane}-{count}"));
        paths.create(&a, 0o644).await.unwrap();
        count += 1;
        current.store(count, SeqCst);
        if count % 2 == 0 {
            paths.link(&a, &c).await.unwrap();
        }
        paths.rename(&a, &b, NoReplace).await.unwrap();
        if count % 2 == 0 {
            paths.unlink(&c).await.unwrap();
        }
    }
    count
}

/// A file goes only one way, so reading the two names in turn can show both, or neither.
async fn watch(paths: Paths, lane: usize, current: Arc<AtomicUsize>, running: Running) {
    while running.still().await {
        let Some(index) = current.load(SeqCst).checked_sub(1) else { continue };
        let [a, b] = ["a", "b"].map(|dir| format!("/{dir}/{lane}-{index}"));
        assert!(exists(&paths, &a).await || exists(&paths, &b).await, "neither {a} nor {b}");
        assert!(!(exists(&paths, &b).await && exists(&paths, &a).await), "both {a} and {b}");
    }
}

#[tokio::test]
async fn renames_links_and_migrations_are_whole_whichever_ranks_die() {
    let rig = Rig::start(3, 3).await;
    for (dir, rank) in [("/a", 1), ("/b", 2), ("/c", 0)] {
        rig.dir_on(dir, rank).await;
    }
    let mut lanes = Vec::new();
    for lane in 0..4 {
        let (current, writer, reader) =
            (Arc::new(AtomicUsize::new(0)), rig.client().await, rig.client().await);
        let publisher = Job::start(|running| publish(writer, lane, current.clone(), running));
        lanes.push((publisher, Job::start(|running| watch(reader, lane, current, running))));
    }
    let admin = rig.admin.clone();
    let mover = Job::start(async move |running| {
        for rank in [1, 2, 0].into_iter().cycle() {
            subtree::pin(&admin, "/c", rank).await.unwrap();
            if !running.still().await {
                break;
            }
        }
    });

    for ranks in [&[0][..], &[1], &[2], &[0, 1], &[0, 2], &[1, 2], &[0, 1, 2]] {
        pause(200).await;
        rig.crash(ranks).await;
    }
    mover.stop().await;
    let mut published = 0;
    for (publisher, watcher) in lanes {
        published += publisher.stop().await;
        watcher.stop().await;
    }

    let auditor = rig.client().await;
    let files = names(&auditor, "/b").await;
    assert!(published > 8 && files.len() == published, "{} of {published}", files.len());
    assert_eq!([names(&auditor, "/a").await.len(), names(&auditor, "/c").await.len()], [0, 0]);
    for name in files {
        assert_eq!(auditor.stat(format!("/b/{name}")).await.unwrap().counts.links, 1, "{name}");
    }
    rig.run("check");
}

/// Each rename moves a directory between ranks 1 and 2, with a subtree of rank 3 below it. Rank 3 is paused
/// and does not vote, so the other participant stays prepared.
#[tokio::test]
async fn one_of_two_dead_ranks_serves_all_but_the_names_in_doubt() {
    let rig = Rig::start(4, 0).await;
    // Without the guests, the first move would lock its new parent to cast a shadow, and hold up the rest.
    for (dir, rank) in [("/1", 1), ("/2", 2), ("/3", 3), ("/1/guest", 2), ("/2/guest", 1)] {
        rig.dir_on(dir, rank).await;
    }
    let paths = rig.admin.clone();
    let moves: Vec<_> =
        (0..400).map(|n| (format!("/{}/{n}", 1 + n % 2), format!("/{}/{n}", 2 - n % 2))).collect();
    let mut inodes = Vec::new();
    for (from, _) in &moves {
        inodes.push(paths.mkdir(from, 0o755).await.unwrap().outcome.handle.ino);
        paths.mkdir("/3/below", 0o755).await.unwrap();
        paths.rename("/3/below", format!("{from}/below"), NoReplace).await.unwrap();
    }
    let prepared = |count| move |counters: &RankCounters| counters.prepared_transactions >= count;
    let renamer = rig.client().await;
    let rename = |(from, to): (String, String)| {
        let paths = renamer.clone();
        tokio::spawn(async move { paths.rename(from, to, NoReplace).await })
    };

    // A rank begins no transaction with a peer that has been silent for 3 s, and new sessions wait for the disk.
    for (from, _) in &moves[..2] {
        renamer.stat(from).await.unwrap();
    }
    let voter = rig.holder(3).await.unwrap();
    rig.pause(&voter);
    let renames: Vec<_> = moves.iter().cloned().map(rename).collect();
    tokio::join!(rig.wait_for_counters(1, prepared(200)), rig.wait_for_counters(2, prepared(200)));
    let dead = rig.kill_holders(&[1, 2]).await;
    assert!(renames.iter().all(|rename| !rename.is_finished()));
    rig.resume(&voter);
    rig.holder(3).await.unwrap();

    rig.start_node(&dead[0]).unwrap();
    let back = tokio::select! { _ = rig.holder(1) => 1, _ = rig.holder(2) => 2 };
    rig.wait_for_counters(back, prepared(200)).await;
    let other = rig.client().await;
    soon(other.create(format!("/{back}/fresh"), 0o644)).await.unwrap().safe().await.unwrap();
    soon(other.rename(format!("/{back}/fresh"), "/3/fresh", NoReplace)).await.unwrap();
    assert!(!soon(exists(&other, &format!("/{back}/absent"))).await);
    let (_, in_doubt) = moves.iter().find(|(_, to)| to.starts_with(&format!("/{back}/"))).unwrap();
    let early = timeout(Duration::from_secs(1), other.stat(in_doubt)).await;
    assert!(early.is_err(), "a name in doubt was read: {early:?}");

    rig.start_node(&dead[1]).unwrap();
    for renamed in soon(join_all(renames)).await {
        renamed.unwrap().unwrap();
    }
    for ((from, to), ino) in moves.iter().zip(inodes) {
        assert_eq!(
            (exists(&other, from).await, other.stat(format!("{to}/below/..")).await.unwrap().handle.ino),
            (false, ino)
        );
    }
    for rank in 1..4 {
        rig.wait_for_counters(rank, |counters| counters.prepared_transactions == 0).await;
    }
    rig.run("check");
}

/// Moves `name` from `top` into `other`, which is three levels below the root, and back.
/// Returns how often that worked.
async fn move_into(paths: Paths, top: Handle, name: &[u8], other: Handle, running: Running) -> usize {
    let (client, caller) = (paths.client(), paths.caller());
    let mut moved = 0;
    while running.still().await {
        if let Err(error) = client.rename(caller, (top, name), (other, name), NoReplace).await {
            assert_eq!(error, Errno::Invalid.into());
            continue;
        }
        let mut above = other;
        for _ in 0..3 {
            above = client.parent(caller, above).await.unwrap().handle;
        }
        assert_eq!(above, Handle::ROOT, "a cycle");
        client.rename(caller, (other, name), (top, name), NoReplace).await.unwrap();
        moved += 1;
    }
    moved
}

#[tokio::test]
async fn opposed_directory_moves_make_no_cycle_and_no_deadlock() {
    let rig = Rig::start(4, 2).await;
    let (left, right) = (rig.dir_on("/left", 0).await, rig.dir_on("/right", 3).await);
    rig.dir_on("/left/x", 1).await;
    rig.dir_on("/right/y", 2).await;
    let (x, y) = (rig.dir_on("/left/x/deep", 1).await, rig.dir_on("/right/y/deep", 2).await);
    let (one, other) = (rig.client().await, rig.client().await);
    let movers = [
        Job::start(|running| move_into(one, left, b"x", y, running)),
        Job::start(|running| move_into(other, right, b"y", x, running)),
    ];
    for ranks in [&[1][..], &[0], &[2, 3], &[0, 3]] {
        pause(300).await;
        rig.crash(ranks).await;
    }
    for mover in movers {
        assert!(mover.stop().await > 0);
    }
    let auditor = rig.client().await;
    assert_eq!(
        [names(&auditor, "/left/x/deep").await.len(), names(&auditor, "/right/y/deep").await.len()],
        [0, 0]
    );
    rig.run("check");
}
