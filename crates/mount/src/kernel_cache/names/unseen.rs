//! Keeps two renames of one file from both succeeding, for callers that the mount cannot see.
//!
//! They all have one number, so [`lookups`](super::lookups) cannot pair a rename's two look-ups. But the kernel holds the
//! new name's directory to itself from before the first until after the second. So when an inode that it was given
//! elsewhere is found in a directory, the [`helper`](crate::helper) looks for a name there. If that look-up arrives, no
//! rename has the directory. If it does not, the caller gets a [private](crate::kernel_cache::Node::Private) inode. That is good for
//! all but an `open`, which is made to walk again.

use std::{
    path::PathBuf,
    pin::pin,
    sync::Arc,
    time::{Duration, Instant},
};

use fuser::INodeNo;
use rankfs_proto::{Entry, Kind};
use tokio::time::{sleep, timeout};

use super::stale::NEXT_REQUEST_WITHIN;
use crate::kernel_cache::{Kernel, Place};

/// Safety does not depend on these. The loser of a race spends all of the first.
const PROBE_PATIENCE: Duration = Duration::from_millis(200);
const HELPER_PATIENCE: Duration = Duration::from_secs(5);

impl Kernel {
    /// For a request under the directory's lock, which shows that no rename into it is between its look-ups.
    pub fn note_no_rename_into(&self, dir: INodeNo) {
        self.inodes.with(dir, |known| known.free_of_renames_at = Some(Instant::now()));
    }

    /// Whether this may be the second look-up of a rename whose first found the same inode.
    /// `has_a_way` says whether the helper can get to the directory with no lock, of which the rename may have two.
    pub async fn may_end_a_rename<F: Future<Output = bool>>(
        self: &Arc<Self>,
        place: Place<'_>,
        found: Entry,
        asked_at: Instant,
        has_a_way: impl Fn() -> F,
    ) -> bool {
        let id = match found.kind {
            Kind::Directory => self.inodes.directories.lock().id_under(place.0, found.handle.ino),
            _ => Some(self.id(found.handle.ino)),
        };
        let elsewhere_at = id.and_then(|id| self.inodes.with(id, |known| known.found_elsewhere_at(place)));
        let dir = place.0;
        // Where the helper has no way, time is all that is left to go by. Only the time before this look-up came counts,
        // since a rename keeps the directory for as long as it waits here.
        let is_long_ago = elsewhere_at.is_some_and(|at| at + NEXT_REQUEST_WITHIN <= asked_at);
        let is_in_doubt = move |kernel: &Kernel| {
            kernel.inodes.with(dir, |known| {
                elsewhere_at > known.free_of_renames_at
                    && !(is_long_ago && elsewhere_at < known.probe_failed_at)
            })
        };
        if is_in_doubt(self) {
            // The way there shows how slow the helper is just now.
            let (mut path, began) = (self.directory_path(dir), Instant::now());
            if let Some(way) = path.clone() {
                let walk = timeout(HELPER_PATIENCE, self.walk_while(way.join("."), has_a_way)).await;
                path = path.filter(|_| walk != Ok(false));
            }
            let patience = PROBE_PATIENCE + began.elapsed();
            let (kernel, _probing) = (self.clone(), self.probes.clone().try_read_owned());
            let probe = tokio::spawn(async move {
                let _probing = _probing;
                if let Some(path) = path {
                    _ = kernel.helper.probe(path).await;
                }
                if is_in_doubt(&kernel) {
                    kernel.inodes.with(dir, |known| known.probe_failed_at = Some(Instant::now()));
                }
                // So that a second walk comes late enough.
                if is_in_doubt(&kernel) {
                    sleep(NEXT_REQUEST_WITHIN).await;
                }
            });
            _ = timeout(patience, probe).await;
        }
        is_in_doubt(self)
    }

    /// Waits for the helper's walk. False if there is no way, or no longer.
    async fn walk_while<F: Future<Output = bool>>(&self, path: PathBuf, has_a_way: impl Fn() -> F) -> bool {
        let mut walk = pin!(async { self.helper.walk(path).await });
        while has_a_way().await {
            if timeout(PROBE_PATIENCE, &mut walk).await.is_ok() {
                return true;
            }
        }
        false
    }

    /// For a call that has been given a private inode and needs the shared one. The kernel walks again only once, so the doubt
    /// should be over by then.
    pub async fn until_probes_end(&self) {
        _ = timeout(HELPER_PATIENCE, self.probes.write()).await;
    }
}
