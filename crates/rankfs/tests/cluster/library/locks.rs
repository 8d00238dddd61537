//! File locks. Their release by eviction is among the outages.

use std::pin::pin;

use futures::poll;
use rankfs_admin::subtree;
use rankfs_client::file::{Access, File, Files};
use rankfs_proto::{
    Errno,
    control::Action,
    lock::{FileLock, LockFamily, LockMode, MAX_LOCKS_REPLACED},
    ops::RenameMode,
};

use super::rig::*;
use crate::harness::eventually;

#[tokio::test]
async fn locks_conflict_by_range_and_family_and_follow_their_file_through_takeovers() {
    let rig = Rig::start(3, 3).await;
    rig.dir_on("/a", 1).await;
    rig.dir_on("/b", 2).await;
    let (holder, rival) = (rig.client().await, rig.client().await);
    let file = holder.create("/a/f", 0o666).await.unwrap().outcome.handle;
    let range = |mode, first, last| FileLock { first, last, ..whole_file(mode) };
    let lock = async |who: &rankfs_client::Paths, lock| who.client().lock(who.caller(), file, lock).await;

    lock(&holder, range(LockMode::Exclusive, 0, 99)).await.unwrap();
    lock(&holder, range(LockMode::Unlock, 40, 59)).await.unwrap();
    lock(&holder, range(LockMode::Shared, 90, 99)).await.unwrap();
    lock(&rival, range(LockMode::Exclusive, 40, 59)).await.unwrap();
    lock(&rival, range(LockMode::Shared, 90, 200)).await.unwrap();
    lock(&rival, FileLock { family: LockFamily::Flock, ..whole_file(LockMode::Exclusive) }).await.unwrap();
    let other_owner = FileLock { owner: 2, ..range(LockMode::Shared, 0, 0) };
    assert_eq!(errno(lock(&holder, other_owner).await), Errno::Again);

    let still_held = async || {
        let wanted = range(LockMode::Shared, 39, 39);
        assert_eq!(errno(soon(lock(&rival, wanted)).await), Errno::Again);
        let obstacle = rival.client().test_lock(rival.caller(), file, wanted).await.unwrap();
        assert_eq!(obstacle, Some(range(LockMode::Exclusive, 0, 39)));
    };
    still_held().await;
    rig.crash(&[1]).await;
    still_held().await;
    rival.rename("/a/f", "/b/f", RenameMode::Replace).await.unwrap();
    still_held().await;
    soon(subtree::pin(&rig.admin, "/b", 0)).await.unwrap();
    rig.crash(&[0, 1, 2]).await;
    still_held().await;

    holder.client().close().await.unwrap();
    assert!(soon(try_lock(&rival, file)).await, "closing a client releases its locks");
}

#[tokio::test]
async fn a_host_is_evicted_by_name_and_a_grant_that_it_slept_through_is_not_reported_as_held() {
    let rig = Rig::start(1, 0).await;
    let (dir, sleeper) = (rig.dir_on("/a", 0).await, Freezable::connect(&rig).await);
    let (files, access) = (Files::new(sleeper.paths.client().clone()), Access::from_flags(libc::O_RDWR));
    let (file, _) = files.create(sleeper.paths.caller(), (dir, b"f"), 0o644, access, true).await.unwrap();
    let (admin, lock) = (rig.admin.client(), whole_file(LockMode::Exclusive));
    let is_locked =
        async || admin.test_lock(rig.admin.caller(), file.handle(), lock).await.unwrap().is_some();

    let mut locking = pin!(file.try_lock(lock));
    assert!(poll!(&mut locking).is_pending());
    eventually("the lock is granted", async || is_locked().await).await;
    pause(100).await;
    let frozen = sleeper.freeze().await;
    rig.run("client evict --missing-ok no-such-host");
    let label = rankfs_client::label();
    rig.run(&format!("client evict {}", label.split([',', '.']).next().unwrap()));
    assert!(!is_locked().await);
    assert_eq!(soon(async { tokio::join!(biased; locking, async { drop(frozen) }).0 }).await, Err(Errno::Io));
}

/// The session that took the lock has none left, and so ends with its rank. That is no loss.
#[tokio::test]
async fn a_file_that_was_locked_on_a_rank_that_has_retired_can_still_be_written() {
    let rig = Rig::start(2, 0).await;
    let dir = rig.dir_on("/a", 1).await;
    let paths = rig.client().await;
    let (files, access) = (Files::new(paths.client().clone()), Access::from_flags(libc::O_RDWR));
    let (released, _) = files.create(paths.caller(), (dir, b"released"), 0o644, access, true).await.unwrap();
    let (upgraded, _) = files.create(paths.caller(), (dir, b"upgraded"), 0o644, access, true).await.unwrap();
    for mode in [LockMode::Exclusive, LockMode::Unlock] {
        released.try_lock(FileLock { last: 99, ..whole_file(mode) }).await.unwrap();
    }
    upgraded.try_lock(whole_file(LockMode::Shared)).await.unwrap();

    rig.admin().act(Action::Drain { rank: 1, heir: 0 }).await.unwrap();
    soon(async {
        while paths.stat("/a/upgraded").await.unwrap().handle.rank == 1 {
            pause(10).await;
        }
    })
    .await;
    upgraded.try_lock(whole_file(LockMode::Exclusive)).await.unwrap();
    rig.wait_for(|status| status.ranks[1].service.is_retired().then_some(())).await.unwrap();
    let write = async |file: File| file.write(0, b"x").await.and(file.fsync().await);
    assert_eq!((write(released).await, write(upgraded).await), (Ok(()), Ok(())));
}

#[tokio::test]
async fn an_opening_that_ends_leaves_no_lock_however_many_it_had_or_was_waiting_for() {
    let rig = Rig::start(1, 0).await;
    let (dir, paths) = (rig.dir_on("/a", 0).await, rig.client().await);
    let (files, access) = (Files::new(paths.client().clone()), Access::from_flags(libc::O_RDWR));
    let open = async || files.create(paths.caller(), (dir, b"f"), 0o644, access, false).await.unwrap().0;
    let (holder, waiter, last) = (open().await, open().await, open().await);
    let everything = |owner| FileLock { owner, ..whole_file(LockMode::Exclusive) };
    for n in 0..=MAX_LOCKS_REPLACED as u64 {
        holder.try_lock(FileLock { first: 2 * n, last: 2 * n, ..everything(1) }).await.unwrap();
    }
    let (waited, _) = tokio::join!(waiter.lock(everything(2), || false), async {
        pause(50).await;
        waiter.unlock_opening().await.unwrap();
        holder.unlock_opening().await.unwrap();
    });
    assert_eq!(waited, Err(Errno::BadDescriptor));
    last.try_lock(everything(3)).await.unwrap();
}

/// B2424. The kernel reads a file's first bytes some time after it has opened it to run it.
#[tokio::test]
async fn a_script_that_becomes_half_a_program_as_it_is_started_is_not_run() {
    let rig = Rig::start(1, 0).await;
    let (dir, writer, runner) = (rig.dir_on("/a", 0).await, rig.client().await, rig.client().await);
    let (files, access) = (Files::new(writer.client().clone()), Access::from_flags(libc::O_WRONLY));
    let (file, _) = files.create(writer.caller(), (dir, b"tool"), 0o755, access, true).await.unwrap();
    file.write(0, b"#!/bin/sh\n").await.unwrap();
    file.fsync().await.unwrap();

    let (files, access) =
        (Files::new(runner.client().clone()), Access { execute: true, ..Access::default() });
    let (start, _) = files.open(runner.caller(), file.handle(), access).await.unwrap();
    assert_eq!(start.read(0, 4).await.unwrap(), &b"#!/b"[..]);
    file.write(0, b"\x7fELF").await.unwrap();
    file.fsync().await.unwrap();
    assert_eq!(start.read(0, 4096).await, Err(Errno::TextBusy));
}
