//! Keeps an environment of Berkeley DB to one node at a time.
//!
//! Its processes share their cache, their locks and the end of their log through mapped *regions*, so two nodes would lose
//! commits. Unlike the [other such databases](super) it takes no lock that says so, but the regions' names are
//! fixed. So each opening of one holds a shared `flock`, which Berkeley DB never uses, and is refused if another node has that too.

use std::time::{Duration, Instant};

use rankfs_client::file::Job;
use rankfs_proto::{
    Errno,
    lock::{FileLock, LockFamily, LockMode},
};
use tokio::time::sleep;

use super::OpenFile;
use crate::serve::Result;

/// Two nodes that start together may each see the other, and a mount hears of an opening's end only after its job's.
const TRY_FOR: Duration = Duration::from_secs(2);
const LONGEST_PAUSE: Duration = Duration::from_millis(200);

/// The lock that is given up here has guarded no write yet.
#[derive(Clone)]
struct NoWrites;

impl Job for NoWrites {
    async fn pass_on(&self) -> Result<()> {
        Ok(())
    }
}

impl OpenFile {
    /// For a new opening. The lock ends with that, and so after its mappings have been written back.
    pub(in crate::ops) async fn keep_region_to_one_node(&self, path: impl FnOnce() -> Vec<u8>) -> Result<()> {
        let Some(path) = self.may_store().then(path).filter(|path| is_a_region(path)) else { return Ok(()) };
        let lock =
            |mode| FileLock { family: LockFamily::Flock, mode, owner: 0, pid: 0, first: 0, last: u64::MAX };
        let is_elsewhere =
            async || self.file.test_other_clients(lock(LockMode::Exclusive)).await.map(|it| it.is_some());
        let began = Instant::now();
        loop {
            // Looking first spares the first node a lock of ours that it might see, and give way to.
            if !is_elsewhere().await? {
                self.file.try_lock_for(&NoWrites, lock(LockMode::Shared)).await?;
                if !is_elsewhere().await? {
                    return Ok(());
                }
                self.file.try_lock_for(&NoWrites, lock(LockMode::Unlock)).await?;
            }
            if began.elapsed() > TRY_FOR {
                let path = String::from_utf8_lossy(&path);
                tracing::warn!(
                    "refused {path:?}, which another node uses. Berkeley DB works on one node at a time"
                );
                return Err(Errno::Busy);
            }
            sleep(LONGEST_PAUSE.mul_f64(rand::random())).await;
        }
    }
}

fn is_a_region(path: &[u8]) -> bool {
    let name = path.rsplit(|&byte| byte == b'/').next().unwrap_or_default();
    name.strip_prefix(b"__db.")
        .is_some_and(|number| number.len() == 3 && number.iter().all(u8::is_ascii_digit))
}
