//! File locks. Their release by eviction is among the outages.

use rankfs::admin::subtree;
use rankfs_proto::{
    Errno,
    lock::{FileLock, LockFamily, LockMode},
    ops::RenameMode,
};

use super::rig::*;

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
