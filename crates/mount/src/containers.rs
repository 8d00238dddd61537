//! Callers in a user namespace or under an overlay.
//!
//! Their [powers](rankfs_proto::powers) are not in a request. Like [groups](crate::groups), they are read only when the answer
//! depends on them. The thread is waiting for that answer, so it cannot change namespaces between two looks.
//!
//! An overlay keeps one of our kernel's entries for each file, and fails with ESTALE for good once that entry's name leads to
//! another node. So it is given no stand-in, and cannot give a file a second name, which might outlive the first (journal 290).

use std::{
    ops::Range,
    sync::{LazyLock, atomic::Ordering::Relaxed},
};

use rankfs_proto::{
    Errno,
    powers::{OF_AN_OVERLAY, OVER_FILES},
};

use crate::{
    process,
    serve::{Call, Result},
};

/// For each range of a namespace's ids: its first, and what they are outside.
type IdMap = Vec<(u32, Range<u32>)>;

static OWN_UIDS: LazyLock<IdMap> = LazyLock::new(|| id_map(std::process::id(), "uid_map"));

/// One that is unknown maps nobody, and so gives no power over any file.
fn id_map(pid: u32, file: &str) -> IdMap {
    let numbers: Vec<u32> = process::read(pid, file)
        .unwrap_or_default()
        .split_whitespace()
        .map_while(|it| it.parse().ok())
        .collect();
    let lines = numbers.as_chunks().0.iter();
    lines.map(|&[inside, outside, count]| (inside, outside..outside.saturating_add(count))).collect()
}

impl Call {
    pub async fn is_under_a_writable_overlay(&self) -> bool {
        self.mount.has_made_a_whiteout.load(Relaxed) && Box::pin(self.is_under_an_overlay()).await
    }

    async fn is_under_an_overlay(&self) -> bool {
        process::stack(self.pid).await.is_some_and(|stack| stack.is_under_an_overlay())
    }

    /// An overlay would keep the entry that has no name, and fail on it once the file had one. Programs then use a named file.
    pub async fn allow_unnamed(&self) -> Result<()> {
        let is_in_an_overlay = self.mount.has_made_a_whiteout.load(Relaxed)
            && process::stack(self.pid).await.is_some_and(|stack| stack.makes_an_overlays_unnamed_file());
        if is_in_an_overlay { Err(Errno::Unsupported) } else { Ok(()) }
    }

    /// A writable overlay tries one as it is mounted. It is refused if its later calls could not be told from others.
    pub fn allow_whiteout(&self) -> Result<()> {
        if self.pid == process::UNSEEN || !process::can_see_stacks() {
            return Err(Errno::Invalid);
        }
        self.mount.has_made_a_whiteout.store(true, Relaxed);
        Ok(())
    }

    /// Says whether the caller has any.
    pub async fn learn_powers(&mut self) -> bool {
        let (pid, uid) = (self.pid, self.caller.uid);
        if self.caller.is_root() {
            return false;
        }
        let uids = id_map(pid, "uid_map");
        let thread =
            (uids != *OWN_UIDS).then(|| process::membership(pid, uid, self.caller.gid).ok()?).flatten();
        let mut powers = thread.map_or(0, |thread| thread.capabilities as u32 & OVER_FILES);
        if self.mount.kernel_checks_permissions && self.is_under_an_overlay().await {
            let acts_as_its_root = uids.iter().any(|(inside, outside)| (*inside, outside.start) == (0, uid));
            powers |= if acts_as_its_root && uids != *OWN_UIDS { OVER_FILES } else { OF_AN_OVERLAY };
        }
        if powers != 0 {
            let [uids, gids]: [Vec<_>; 2] = [uids, id_map(pid, "gid_map")]
                .map(|map| map.into_iter().map(|(_, outside)| outside).collect());
            self.caller = self.caller.clone().with_powers(powers, &uids, &gids);
        }
        powers != 0
    }
}
