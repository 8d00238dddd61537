//! What a mount does when its client has lost something, and [stopped](rankfs_client::Loss).
//!
//! [`serve`](crate::serve) fails every request from then on. The mount stays where it is, so that nothing is written to the
//! directory beneath it, and never connects again: a script that is still running would go on from a step that was lost.

use std::{
    io,
    path::Path,
    sync::{Arc, Weak},
};

use futures::future::join_all;
use rankfs_proto::Ino;

use crate::serve::Shared;

/// An attribute that no listing shows. The mount answers from memory, even while it is stopped or cut off.
pub const STATE: &str = "system.rankfs.state";
const SERVING: &str = "serving";
const MAX_STATE_BYTES: usize = 256;

/// What a mount says of itself.
pub enum State {
    /// Its calls may be slow, but it is of use.
    Serving,
    /// With its own words.
    Stopped(String),
}

impl std::fmt::Display for State {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(if let State::Stopped(words) = self { words } else { SERVING })
    }
}

/// Asks the mount that is at this path. That involves no rank.
pub fn state(mount_point: &Path) -> io::Result<State> {
    let mut words = [0; MAX_STATE_BYTES];
    let length = rustix::fs::getxattr(mount_point, STATE, &mut words[..])?;
    let words = String::from_utf8_lossy(&words[..length]);
    Ok(if words == SERVING { State::Serving } else { State::Stopped(words.into_owned()) })
}

impl Shared {
    /// A mount that a restore or a revocation has shut out is of no more use either.
    pub fn state(&self) -> State {
        let lost = self.client.loss().map(|loss| format!("it lost {loss}"));
        let why = lost.or_else(|| Some(self.client.why_shut_out()?.to_string()));
        why.map_or(State::Serving, |why| State::Stopped(format!("stopped: {why}")))
    }

    /// Says what was lost, and drops the pages of open files, which programs could otherwise read with no request.
    pub async fn await_stop(mount: Weak<Shared>) {
        let Some(stopped) = mount.upgrade().map(|mount| mount.client.until_stopped()) else { return };
        stopped.await;
        let Some(mount): Option<Arc<Shared>> = mount.upgrade() else { return };
        let path_of = |ino: Ino| format!("(inode {ino}) .{}", mount.kernel.path(mount.kernel.id(ino)));
        for lost in mount.client.loss().iter().flat_map(|loss| loss.details(path_of)) {
            tracing::error!("the mount has lost {lost}");
        }
        let with_pages =
            mount.open_files.unsealed().into_iter().filter(|&id| mount.kernel.may_have_pages(id));
        join_all(with_pages.map(|id| mount.kernel.drop_all_pages(id))).await;
    }
}
