//! Showing quotas through a mount, to users who have no credential of their own.

use std::{io, path::Path, time::Duration};

use bytes::Bytes;
use rankfs_fuse::INodeNo;
use rankfs_proto::{Handle, quota::Quota, validate::MAX_XATTR_VALUE_BYTES};

use crate::serve::{Call, Result};

/// An extended attribute of every inode, which no listing shows. It holds the reader's quotas there, in JSON.
pub(crate) const QUOTAS: &str = "system.rankfs.quotas";
/// Where there is no quota, `statfs` must not wait for a rank that is down.
const PATIENCE: Duration = Duration::from_millis(100);

/// Those that bind this user at a path in a mount.
pub fn quotas(path: &Path) -> io::Result<Vec<Quota>> {
    let mut report = vec![0; MAX_XATTR_VALUE_BYTES];
    let length = rustix::fs::getxattr(path, QUOTAS, &mut report[..])?;
    Ok(serde_json::from_slice(&report[..length])?)
}

impl Call {
    pub(crate) async fn quota_report(mut self, id: INodeNo) -> Result<Bytes> {
        self.learn_groups();
        let quotas = match self.mount.client.snapshot() {
            None => self.mount.client.quotas(&self.caller, self.handle(id)?).await?,
            Some(_) => Vec::new(),
        };
        Ok(serde_json::to_vec(&quotas).expect("they hold no maps").into())
    }

    pub(crate) async fn may_have_quotas(&self, id: INodeNo, node: Handle) -> bool {
        let present = tokio::time::timeout(PATIENCE, self.mount.client.core(&self.caller, node)).await;
        let core = present.ok().and_then(|core| core.ok()).or_else(|| self.mount.kernel.last_core(id));
        core.is_some_and(|core| !core.trees.is_empty())
    }
}
