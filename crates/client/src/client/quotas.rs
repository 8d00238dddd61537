//! What a user may know of quotas.

use rankfs_proto::{
    Caller, Errno, Handle,
    quota::{Owner, Quota},
};

use super::{Client, StatFs};
use crate::{Read, Result, Value};

/// As a mount shows it where there is no quota.
const BYTES_PER_INODE: u64 = 4096;

impl Client {
    /// For each tree that the inode is charged to: its own account, the caller's, and those of the caller's groups.
    pub async fn quotas(&self, caller: &Caller, node: Handle) -> Result<Vec<Quota>> {
        match self.read(caller, Read::Quotas { node }).await? {
            Value::Quotas(quotas) => Ok(quotas),
            _ => Err(Errno::Io.into()),
        }
    }

    /// Like [`statfs`](Self::statfs), but it shows the tree around `node` that has the least room, if any has a limit.
    /// That waits for its rank.
    pub async fn statfs_at(&self, caller: &Caller, node: Handle) -> Result<StatFs> {
        let (stat, quotas) = tokio::join!(self.statfs(caller), self.quotas(caller, node));
        // A directory that has been purged is in no tree.
        let (mut stat, Ok(quotas)) = (stat.clone()?, quotas) else { return stat };
        let trees = || quotas.iter().filter(|quota| quota.account.owner == Owner::Anyone);
        if let Some((free, limit)) = trees().filter_map(|it| it.free_bytes().zip(it.limits?.bytes)).min() {
            // Some stores do not tell their size.
            let available = if stat.total_bytes == 0 { free } else { free.min(stat.free_bytes) };
            // A limit on bytes stops no empty file, so inodes are still limited only by the store.
            stat.free_inodes = Some(stat.free_bytes / BYTES_PER_INODE);
            (stat.total_bytes, stat.free_bytes, stat.unbacked_bytes) = (limit, available, free - available);
            stat.inodes = trees().find(|it| it.free_bytes() == Some(free)).map_or(0, |it| it.used.files);
        }
        if let Some((free, used)) = trees().filter_map(|it| Some((it.free_files()?, it.used.files))).min() {
            (stat.inodes, stat.free_inodes) = (used, Some(free));
        }
        Ok(stat)
    }
}
