//! Callers in a user namespace or under an overlay.
//!
//! Their [powers](rankfs_proto::powers) are not in a request. Like [groups](crate::groups), they are read only when the answer
//! depends on them. The thread is waiting for that answer, so it cannot change namespaces between two looks.
//!
//! An overlay can have only its lower layers here. It fails on a file for good once the kernel has dropped that file's entry,
//! which a mount cannot prevent while names are changing (journal 487).

use std::sync::atomic::Ordering::Relaxed;

use rankfs_proto::{
    Caller, Errno,
    powers::{FSETID, OF_AN_OVERLAY, OVER_FILES},
};

use crate::{
    callers::{self, OWN_UIDS, SystemCall, id_map},
    serve::Call,
};

/// A thread as it is by itself, whatever an overlay makes of it.
pub struct Thread {
    pub user: Caller,
    pub has_fsetid: bool,
    /// Its capabilities count only within its user namespace.
    pub is_in_a_container: bool,
}

impl Call {
    pub async fn may_be_under_an_overlay(&self) -> bool {
        self.mount.sealed.may_be_a_layer.load(Relaxed)
            && Box::pin(callers::stack(self.pid)).await.is_none_or(|stack| stack.is_under_an_overlay())
    }

    /// An overlay finds a name as its mounter, but asks whether that is still good as whoever uses it.
    pub async fn revalidates_for_an_overlay(&self) -> bool {
        self.mount.sealed.may_be_a_layer.load(Relaxed)
            && Box::pin(callers::stack(self.pid)).await.is_some_and(|stack| {
                stack.revalidates() && stack.is_in_any(&[" ovl_dentry_revalidate", " ovl_revalidate_real"])
            })
    }

    async fn is_under_an_overlay(&self) -> bool {
        callers::stack(self.pid).await.is_some_and(|stack| stack.is_under_an_overlay())
    }

    /// An overlay tries one in its writable layer as it is mounted, and the kernel refuses the overlay if that fails.
    pub async fn refuse_whiteout(&self) -> Errno {
        if self.is_under_an_overlay().await {
            tracing::warn!(
                "refused an overlay whose writable layer is on this mount: use fuse-overlayfs, or a local disk"
            );
        }
        Errno::Invalid
    }

    /// For any `statfs`, which an overlay asks of each layer as it is mounted.
    pub async fn note_possible_layer(&self) {
        let may_be_an_overlay = match callers::stack(self.pid).await {
            Some(stack) => stack.is_under_an_overlay(),
            None => !SystemCall::of(self.pid)
                .await
                .is_ok_and(|call| call.is_any(&[libc::SYS_statfs, libc::SYS_fstatfs])),
        };
        self.mount.sealed.may_be_a_layer.fetch_or(may_be_an_overlay, Relaxed);
    }

    /// None if it cannot be seen.
    pub fn thread(&self) -> Option<Thread> {
        let (uid, gid) = callers::own_ids(self.pid).ok()?;
        let own = callers::membership(self.pid, uid, gid).ok()??;
        Some(Thread {
            user: Caller { uid, gid, groups: own.groups.into(), ..self.caller.clone() },
            has_fsetid: own.capabilities as u32 & FSETID != 0,
            is_in_a_container: id_map(self.pid, "uid_map") != *OWN_UIDS,
        })
    }

    /// Says whether the caller has any.
    pub async fn learn_powers(&mut self) -> bool {
        let (pid, uid) = (self.pid, self.caller.uid);
        if self.caller.is_root() {
            return false;
        }
        let uids = id_map(pid, "uid_map");
        let thread =
            (uids != *OWN_UIDS).then(|| callers::membership(pid, uid, self.caller.gid).ok()?).flatten();
        let mut powers = thread.map_or(0, |thread| thread.capabilities as u32 & OVER_FILES);
        if self.is_under_an_overlay().await {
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
