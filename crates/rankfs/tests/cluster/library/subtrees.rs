//! Moving subtrees between ranks while they are in use.

use std::collections::BTreeSet;

use futures::future::try_join_all;
use rankfs_admin::subtree;
use rankfs_client::{
    Paths,
    file::{Access, Files},
};
use rankfs_proto::{
    Attr, Handle, RankId,
    content::CHUNK_BYTES,
    control::Action,
    ops::{RenameMode, SetAttr},
};

use super::rig::*;

/// Works in `dir` through handles that it got at the start. Returns the size that it left its file with.
async fn work(paths: Paths, dir: String, running: Running) -> u64 {
    let (client, caller) = (paths.client(), paths.caller());
    let dir = paths.mkdir_all(&dir, 0o755).await.unwrap();
    let open = client.create(caller, dir, b"open", 0o644).await.unwrap().outcome.handle;
    let unlinked = client.create(caller, dir, b"unlinked", 0o644).await.unwrap().outcome.handle;
    let _held = client.hold(unlinked.ino);
    client.unlink(caller, dir, b"unlinked").await.unwrap();
    let mut size = 0;
    while running.still().await {
        size += 1;
        for file in [open, unlinked] {
            client.setattr(caller, file, SetAttr { size: Some(size), ..SetAttr::default() }).await.unwrap();
            assert_eq!(client.getattr(caller, file).await.unwrap().core.size, size);
        }
        client.create(caller, dir, b"new", 0o644).await.unwrap();
        client
            .rename(caller, (dir, b"new"), (dir, size.to_string().as_bytes()), RenameMode::NoReplace)
            .await
            .unwrap();
    }
    client.close().await.unwrap();
    size
}

async fn start_workers(rig: &Rig, top: &str) -> Vec<(String, Job<u64>)> {
    let mut workers = Vec::new();
    for worker in 0..4 {
        let (paths, dir) = (rig.client().await, format!("{top}/{worker}/deep"));
        workers.push((dir.clone(), Job::start(|running| work(paths, dir, running))));
    }
    workers
}

/// Stops the workers, and checks that all their files are there, on this rank.
async fn check_workers(rig: &Rig, workers: Vec<(String, Job<u64>)>, rank: RankId) {
    let auditor = rig.client().await;
    for (dir, worker) in workers {
        let size = worker.stop().await;
        let expected: BTreeSet<_> = (1..=size).map(|n| n.to_string()).chain(["open".to_owned()]).collect();
        assert_eq!(BTreeSet::from_iter(names(&auditor, &dir).await), expected);
        let Attr { handle, core, .. } = auditor.stat(format!("{dir}/open")).await.unwrap();
        assert!(size > 0);
        assert_eq!((handle.rank, core.size), (rank, size));
    }
    rig.run("check");
}

#[tokio::test]
async fn a_subtree_moves_under_load_with_its_open_handles() {
    let rig = Rig::start(3, 0).await;
    rig.dir_on("/busy/large", 0).await;
    rig.dir_on("/busy/stays", 2).await;
    try_join_all((0..3000).map(|n| rig.admin.create(format!("/busy/large/{n}"), 0o644))).await.unwrap();
    let workers = start_workers(&rig, "/busy").await;
    for rank in [1, 2, 0, 1] {
        pause(200).await;
        soon(subtree::pin(&rig.admin, "/busy", rank)).await.unwrap();
    }
    check_workers(&rig, workers, 1).await;
    let large = rig.admin.list("/busy/large", true).await.unwrap();
    assert!(large.len() == 3000 && large.iter().all(|listed| listed.attr.clone().unwrap().handle.rank == 1));
    assert_eq!(rig.admin.stat("/busy/stays").await.unwrap().handle.rank, 2, "it has a pin of its own");
}

#[tokio::test]
async fn spread_scatters_new_directories_and_only_an_administrator_may_place_any() {
    let rig = Rig::start(3, 0).await;
    rig.dir_on("/jobs", 0).await;
    let paths = rig.client().await;
    assert!(
        subtree::spread(&paths, "/jobs", true).await.is_err()
            && subtree::pin(&paths, "/jobs", 1).await.is_err()
    );
    subtree::spread(&rig.admin, "/jobs", true).await.unwrap();
    let mut ranks = BTreeSet::new();
    for job in 0..40 {
        let dir = paths.mkdir(format!("/jobs/{job}"), 0o755).await.unwrap().outcome.handle;
        let below = paths.mkdir(format!("/jobs/{job}/below"), 0o755).await.unwrap().outcome.handle;
        assert_eq!(below.rank, dir.rank);
        ranks.insert(dir.rank);
    }
    assert_eq!(ranks.len(), 3);
    for job in 0..40 {
        paths.rmdir(format!("/jobs/{job}/below")).await.unwrap();
        paths.rmdir(format!("/jobs/{job}")).await.unwrap();
    }
    assert_eq!(rig.admin.stat("/jobs").await.unwrap().counts.links, 2);
}

#[tokio::test]
async fn a_rank_is_added_and_drained_under_load() {
    let rig = Rig::start(2, 1).await;
    rig.dir_on("/busy", 0).await;
    let workers = start_workers(&rig, "/busy").await;
    rig.admin().act(Action::Grow { serving: 3 }).await.unwrap();
    rig.holder(2).await.unwrap();
    soon(subtree::pin(&rig.admin, "/busy", 2)).await.unwrap();

    // A file that stays on the rank although its only name is elsewhere.
    let paths = rig.client().await;
    let stray = paths.create("/busy/stray", 0o644).await.unwrap().outcome.handle;
    paths.link("/busy/stray", "/stray").await.unwrap();
    paths.unlink("/busy/stray").await.unwrap();
    pause(200).await;

    rig.admin().act(Action::Drain { rank: 2, heir: 1 }).await.unwrap();
    rig.wait_for(|status| status.ranks[2].service.is_retired().then_some(())).await.unwrap();
    pause(200).await;
    check_workers(&rig, workers, 1).await;
    assert_eq!(rig.admin.stat("/stray").await.unwrap().handle, Handle { rank: 1, ..stray });
    assert_eq!(paths.client().getattr(paths.caller(), stray).await.unwrap().counts.links, 1);
    assert_eq!(paths.client().stats().evictions, 0);
}

/// Each file has uploaded blocks and no commit when the rank asks its clients to leave. One then needs more ids
/// than its client had reserved. After that they are opened in turn by their old handles, with no pause to leave in.
#[tokio::test]
async fn files_that_are_being_written_lose_nothing_to_a_drain_and_do_not_hold_it_up() {
    let rig = Rig::start(2, 0).await;
    let dir = rig.dir_on("/out", 1).await;
    let paths = rig.client().await;
    let (files, access) = (Files::new(paths.client().clone()), Access::from_flags(libc::O_RDWR));
    let create = async |name: &str| {
        files.create(paths.caller(), (dir, name.as_bytes()), 0o644, access, true).await.unwrap().0
    };
    let (long, short) = (create("long").await, create("short").await);
    let chunk = |number: u64| vec![number as u8 + 1; CHUNK_BYTES as usize];
    for file in [&long, &short] {
        file.write(0, &chunk(0)).await.unwrap();
    }

    rig.admin().act(Action::Drain { rank: 1, heir: 0 }).await.unwrap();
    rig.wait_for_counters(1, |counters| counters.inodes == 0).await;
    pause(2000).await;
    for number in 1..16 {
        long.write(number * CHUNK_BYTES, &chunk(number)).await.unwrap();
    }
    let old_handles = [long.handle(), short.handle()];
    long.fsync().await.unwrap();
    drop(long);
    let mut writing = short;
    soon(async {
        for handle in old_handles.into_iter().cycle().take_while(|_| paths.client().map().resolve(1) == 1) {
            let (next, _) = files.open(paths.caller(), handle, access).await.unwrap();
            next.write(0, &chunk(0)).await.unwrap();
            std::mem::replace(&mut writing, next).fsync().await.unwrap();
            pause(50).await;
        }
    })
    .await;

    files.sync().await.unwrap();
    let reader = rig.client().await;
    let (handle, files) =
        (reader.stat("/out/long").await.unwrap().handle, Files::new(reader.client().clone()));
    let (file, _) = files.open(reader.caller(), handle, access).await.unwrap();
    for number in 0..16 {
        assert!(file.read(number * CHUNK_BYTES, CHUNK_BYTES as usize).await.unwrap() == chunk(number));
    }
}
