//! Keeps an environment of Berkeley DB to one node at a time.
//!
//! Its processes share their cache, their locks and the end of their log through mapped *regions*, so two nodes would lose
//! commits. Unlike the [other such databases](super) it takes no lock that says so, but the regions' names are
//! fixed. So each opening of one holds a shared `flock`, which Berkeley DB never uses, and is refused if another node has that too.
//! So does a removal, by which `DB_RECOVER` would get regions of its own.

use std::time::{Duration, Instant};

use rankfs_client::file::{File, Job};
use rankfs_proto::{
    Errno, Handle,
    lock::{FileLock, LockFamily, LockMode},
};
use tokio::time::sleep;

use super::OpenFile;
use crate::serve::{Call, Result};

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

impl Call {
    /// For a new opening. The lock ends with that, and so after its mappings have been written back.
    pub(in crate::live) async fn keep_region_to_one_node(
        &self,
        open: &OpenFile,
        path: impl FnOnce() -> Vec<u8>,
    ) -> Result<()> {
        let Some(path) = open.may_store().then(path).filter(|path| is_a_region(path)) else { return Ok(()) };
        lock_for_this_node(&open.file, &path).await?;
        // Another node may have removed it just before, and be making its own.
        let links = self.mount.client.getattr(&self.caller, open.file.handle()).await?.counts.links;
        if links == 0 { Err(Errno::NotFound) } else { Ok(()) }
    }

    /// For the removal of a name. Keep the result until that has been made.
    pub(in crate::live) async fn lock_region_at(&self, dir: Handle, name: &[u8]) -> Result<Option<File>> {
        if !is_a_region(name) {
            return Ok(None);
        }
        let found = self.mount.client.step(&self.caller, dir, name).await?.entry;
        let file = self.mount.files.open_to_lock(&self.caller, found.handle);
        match lock_for_this_node(&file, name).await {
            // Whoever cannot lock it cannot join its environment either, and a full store must let files be removed.
            Ok(()) | Err(Errno::Denied | Errno::NotPermitted | Errno::NoSpace | Errno::Again) => {
                Ok(Some(file))
            }
            Err(errno) => Err(errno),
        }
    }
}

/// It refuses with ETXTBSY, because Berkeley DB repeats a call that gives EBUSY a hundred times.
async fn lock_for_this_node(file: &File, path: &[u8]) -> Result<()> {
    let lock =
        |mode| FileLock { family: LockFamily::Flock, mode, owner: 0, pid: 0, first: 0, last: u64::MAX };
    let is_elsewhere =
        async || file.test_other_clients(lock(LockMode::Exclusive)).await.map(|it| it.is_some());
    let began = Instant::now();
    loop {
        // Looking first spares the first node a lock of ours that it might see, and give way to.
        if !is_elsewhere().await? {
            file.try_lock_for(&NoWrites, lock(LockMode::Shared)).await?;
            if !is_elsewhere().await? {
                return Ok(());
            }
            file.try_lock_for(&NoWrites, lock(LockMode::Unlock)).await?;
        }
        if began.elapsed() > TRY_FOR {
            let path = String::from_utf8_lossy(path);
            tracing::warn!(
                "refused {path:?}, which another node uses. Berkeley DB works on one node at a time"
            );
            return Err(Errno::TextBusy);
        }
        sleep(LONGEST_PAUSE.mul_f64(rand::random())).await;
    }
}

fn is_a_region(path: &[u8]) -> bool {
    let name = path.rsplit(|&byte| byte == b'/').next().unwrap_or_default();
    name.strip_prefix(b"__db.")
        .is_some_and(|number| number.len() == 3 && number.iter().all(u8::is_ascii_digit))
}
