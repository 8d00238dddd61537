//! Callers in a user namespace or under an overlay.
//!
//! Their [powers](rankfs_proto::powers) are not in a request. Like [groups](crate::callers::groups), they are read only when the answer
//! depends on them. The thread is waiting for that answer, so it cannot change namespaces between two looks.
//!
//! An overlay keeps one of our kernel's entries for each file, and fails with ESTALE for good once that entry's name leads to
//! another node. So it is given no stand-in, and cannot give a file a second name, which might outlive the first (journal 290).

use std::{
    ops::Range,
    sync::{LazyLock, atomic::Ordering::Relaxed},
};

use fuser::INodeNo;
use rankfs_proto::{
    Caller, Errno, Ino, Kind, Name,
    powers::{FSETID, OF_AN_OVERLAY, OVER_FILES},
};

use crate::{
    callers::{self, SystemCall},
    kernel_cache::Found,
    serve::{Call, Result, Shared},
};

/// A thread as it is by itself, whatever an overlay makes of it.
pub struct Thread {
    pub user: Caller,
    pub has_fsetid: bool,
    /// Its capabilities count only within its user namespace.
    pub is_in_a_container: bool,
}

/// For each range of a namespace's ids: its first, and what they are outside.
type IdMap = Vec<(u32, Range<u32>)>;

static OWN_UIDS: LazyLock<IdMap> = LazyLock::new(|| id_map(std::process::id(), "uid_map"));

/// One that is unknown maps nobody, and so gives no power over any file.
fn id_map(pid: u32, file: &str) -> IdMap {
    let numbers: Vec<u32> = callers::read(pid, file)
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

    /// The file that an overlay's entry at this name would be of, if its look-up has only just come.
    pub fn overlays_file_at(&self, dir: INodeNo, name: &Name) -> Option<Ino> {
        let kernel = self.mount.has_made_a_whiteout.load(Relaxed).then_some(&self.mount.kernel)?;
        match kernel.file_at(&(dir, name.clone())) {
            Some((id, _)) => Some(kernel.handle(id).ok()?.ino),
            None if kernel.directory_at(dir, name).is_some() => None,
            None => Some(kernel.departed_from(dir, name)?.handle.ino),
        }
    }

    /// For such a look-up that has overlapped this mount's rename of the file. It must hear that the entry is good.
    pub async fn renamed_under_an_overlay(&self, dir: INodeNo, name: &Name, file: Ino) -> Option<Found> {
        let Shared { client, files, kernel, .. } = &*self.mount;
        let found = kernel.departed_from(dir, name).filter(|found| found.handle.ino == file)?;
        if found.core.kind == Kind::Directory || !self.revalidates_for_an_overlay().await {
            return None;
        }
        let core = files.core_with_own_writes(file, client.core(&self.caller, found.handle).await.ok()?);
        Some(Found { core, counts: None, ..found })
    }

    async fn is_under_an_overlay(&self) -> bool {
        callers::stack(self.pid).await.is_some_and(|stack| stack.is_under_an_overlay())
    }

    /// An overlay would keep the entry that has no name, and fail on it once the file had one. Programs then use a named file.
    pub async fn allow_unnamed(&self) -> Result<()> {
        let is_in_an_overlay = self.mount.has_made_a_whiteout.load(Relaxed)
            && callers::stack(self.pid).await.is_some_and(|stack| stack.makes_an_overlays_unnamed_file());
        if is_in_an_overlay { Err(Errno::Unsupported) } else { Ok(()) }
    }

    /// A writable overlay tries one as it is mounted. It is refused if its later calls could not be told from others.
    pub fn allow_whiteout(&self) -> Result<()> {
        if self.pid == callers::UNSEEN || !callers::can_see_stacks() {
            return Err(Errno::Invalid);
        }
        self.mount.has_made_a_whiteout.store(true, Relaxed);
        Ok(())
    }

    /// For any `statfs`, which an overlay asks of each layer as it is mounted.
    ///
    /// It lets every user in, under its mounter's name, and judges them by the modes that the kernel has. Those are old, and lack
    /// the sticky bit, unless the kernel checks permissions.
    pub async fn allow_layer(&self) -> Result<()> {
        let may_be_an_overlay = match callers::stack(self.pid).await {
            Some(stack) if stack.is_under_an_overlay() && !self.mount.kernel_checks_permissions => {
                tracing::warn!(
                    "refused an overlay, which would not keep users apart: mount with -o default_permissions"
                );
                return Err(Errno::Invalid);
            }
            Some(stack) => stack.is_under_an_overlay(),
            None => !SystemCall::of(self.pid)
                .await
                .is_ok_and(|call| call.is_any(&[libc::SYS_statfs, libc::SYS_fstatfs])),
        };
        self.mount.sealed.may_be_a_layer.fetch_or(may_be_an_overlay, Relaxed);
        Ok(())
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

    /// In a set-gid directory, an overlay asks in the name of that directory's group. Then the caller becomes the thread
    /// itself, with its true groups. Says whether it has.
    pub async fn undo_overlays_group(&mut self) -> bool {
        if !self.is_under_a_writable_overlay().await {
            return false;
        }
        let is_regrouped = |it: &Thread| it.user.uid == self.caller.uid && it.user.gid != self.caller.gid;
        let Some(thread) = self.thread().filter(is_regrouped) else { return false };
        self.caller = thread.user;
        self.learn_powers().await;
        true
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
