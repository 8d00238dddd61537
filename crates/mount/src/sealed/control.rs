//! Sealing and removing trees through a mount, for users who have no credential of their own. Each is an extended
//! attribute of a directory, which no listing shows. The rank checks the caller's rights, as for any other change.

use std::{io, path::Path, sync::Arc};

use bytes::Bytes;
use parking_lot::Mutex;
use rankfs_client::{SealError, SealProgress};
use rankfs_fuse::INodeNo;
use rankfs_proto::{Errno, Ino, Name};
use rustc_hash::FxHashMap;
use rustix::fs::{XattrFlags, getxattr, setxattr};

use crate::serve::{Call, Result};

/// Setting it seals the directory. Reading it says how far the same user's attempt has come, or why it failed.
pub(crate) const SEAL: &str = "system.rankfs.seal";
/// Setting it removes the sealed tree in the directory whose name is the value.
const REMOVE: &str = "system.rankfs.remove_sealed";
/// Beyond this, the attempts that have ended are forgotten.
const MAX_ATTEMPTS: usize = 1024;
const MAX_REPORT_BYTES: usize = 64 << 10;

/// Seals a directory of a mount. [`seal_report`] explains an error.
pub fn seal(dir: &Path) -> io::Result<()> {
    Ok(setxattr(dir, SEAL, b"", XattrFlags::empty())?)
}

/// One line on this user's latest attempt to seal the directory, unless that has succeeded.
pub fn seal_report(dir: &Path) -> Option<String> {
    let mut report = vec![0; MAX_REPORT_BYTES];
    let length = getxattr(dir, SEAL, &mut report[..]).ok()?;
    Some(String::from_utf8_lossy(&report[..length]).into_owned())
}

pub fn remove_sealed(top: &Path) -> io::Result<()> {
    let top = std::path::absolute(top)?;
    let (dir, name) = top.parent().zip(top.file_name()).ok_or(rustix::io::Errno::INVAL)?;
    Ok(setxattr(dir, REMOVE, name.as_encoded_bytes(), XattrFlags::empty())?)
}

/// By user and directory.
#[derive(Default)]
pub(crate) struct Attempts(Mutex<FxHashMap<(u32, Ino), Arc<Attempt>>>);

#[derive(Default)]
struct Attempt {
    progress: SealProgress,
    failure: Mutex<Option<SealError>>,
}

pub(crate) fn is_command(name: &[u8]) -> bool {
    name == SEAL.as_bytes() || name == REMOVE.as_bytes()
}

impl Call {
    pub(crate) async fn run_command(mut self, id: INodeNo, name: Name, value: Bytes) -> Result<()> {
        self.learn_groups();
        let (dir, client) = (self.handle(id)?, &self.mount.client);
        if *name == *REMOVE.as_bytes() {
            return Ok(client.remove_sealed(&self.caller, dir, &value).await?);
        }
        let (attempts, key) = (&self.mount.sealed.attempts.0, (self.caller.uid, dir.ino));
        let attempt = Arc::new(Attempt::default());
        {
            let mut attempts = attempts.lock();
            if attempts.len() >= MAX_ATTEMPTS {
                attempts.retain(|_, attempt| Arc::strong_count(attempt) > 1);
            }
            attempts.insert(key, attempt.clone());
        }
        match client.seal(&self.caller, dir, &attempt.progress).await {
            Ok(()) => {
                attempts.lock().remove(&key);
                // Whoever is standing in the tree, as after `rankfs seal .`, may never look its top up again.
                if id != INodeNo::ROOT
                    && let Ok(core) = client.core(&self.caller, dir).await
                    && let Ok(top) = self.top_node(dir, core).await
                {
                    self.mount.kernel.note_sealed(id, top);
                }
                Ok(())
            }
            Err(error) => Err(attempt.failure.lock().insert(error).errno()),
        }
    }

    pub(crate) fn seal_report(&self, id: INodeNo) -> Result<Bytes> {
        let key = (self.caller.uid, self.handle(id)?.ino);
        let attempt = self.mount.sealed.attempts.0.lock().get(&key).cloned().ok_or(Errno::NoAttribute)?;
        let Attempt { progress, failure } = &*attempt;
        let failure = failure.lock().as_ref().map(SealError::to_string);
        Ok(failure.unwrap_or_else(|| format!("{}: {} names", progress.stage(), progress.inodes())).into())
    }
}
