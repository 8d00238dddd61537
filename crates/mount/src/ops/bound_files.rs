//! Files that have something mounted on them, as a container's read-only input has.
//!
//! On a disk the mount follows its file through a rename. But nothing moves the kernel's entry of a file that another client
//! has renamed: its new name has no mount, and the truth about its old name detaches it. So the container is refused
//! what the mount kept it from, for as long as it lives. See journal 381.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use fuser::INodeNo;
use rankfs_proto::{Caller, Errno, Ino, Name};
use tokio::time::timeout;

use crate::{
    mount_points::{Allowed, LostBind, Point, namespace_of},
    process,
    readers::spawn_blocking,
    serve::{Call, Result, Shared},
};

/// The inode's rank may be another than that of the name, and down.
const PATIENCE: Duration = Duration::from_millis(250);

impl Call {
    /// For a look-up that is about to be told that this file has the name, or that nothing has.
    pub async fn mind_binds(&self, place: &(INodeNo, Name), found: Option<Ino>) {
        let kernel = &self.mount.kernel;
        let found = found.map(|ino| kernel.id(ino));
        if let Some((id, found_at)) = kernel.file_at(place).filter(|&(id, _)| Some(id) != found) {
            Box::pin(self.mount.note_file_has_left(id, place, found_at)).await;
            kernel.note_no_file_at(place);
        }
        if let Some(id) = found.filter(|_| kernel.file_at(place).is_none()) {
            for other in kernel.other_names_of(id, place) {
                Box::pin(self.mount.note_file_may_have_left(id, &other)).await;
            }
        }
    }

    /// For an opening of a file, or for any change of it or of its names.
    pub async fn check_lost_binds(&self, id: INodeNo, changes: bool) -> Result<()> {
        let in_the_way: Vec<_> = (self.mount.mount_points.lost.read().iter())
            .filter(|bind| changes || bind.allowed == Allowed::Nothing)
            .filter(|bind| self.mount.kernel.handle(id).is_ok_and(|file| file.ino == bind.file))
            .cloned()
            .collect();
        if in_the_way.is_empty() {
            return Ok(());
        }
        let thread = process::path(self.pid, "");
        let judge = move || {
            let callers = namespace_of(thread.as_ref()).map_err(|_| Errno::Io)?;
            let binds = |bind: &&LostBind| {
                callers.as_ref() == Some(&bind.namespace.name) && !bind.namespace.has_ended()
            };
            match in_the_way.iter().find(binds).map(|bind| bind.allowed) {
                Some(Allowed::Reading) => Err(Errno::ReadOnly),
                Some(Allowed::Nothing) => Err(Errno::Denied),
                Some(Allowed::All) | None => Ok(()),
            }
        };
        spawn_blocking(judge).await.map_err(|_| Errno::Io)?
    }

    /// The same for a name that is about to be removed, renamed or replaced.
    pub(super) async fn check_lost_binds_at(&self, place: &(INodeNo, Name)) -> Result<()> {
        if self.mount.mount_points.lost.read().is_empty() {
            return Ok(());
        }
        match self.mount.client.step(&self.caller, self.handle(place.0)?, &place.1).await {
            Ok(step) => self.check_lost_binds(self.mount.kernel.id(step.entry.handle.ino), true).await,
            // The change meets the same.
            Err(_) => Ok(()),
        }
    }
}

impl Shared {
    /// Whether anything may be mounted on the file that was last found here at that time.
    pub async fn may_be_mounted_on(&self, place: &(INodeNo, Name), found_at: Instant) -> bool {
        let path = self.kernel.path_of(place);
        let may_have_it = |points: Option<Arc<[Point]>>| {
            points.is_none_or(|all| all.iter().any(|it| Some(&it.path) == path.as_ref()))
        };
        may_have_it(self.mount_points.within(self.kernel.device(), None).await)
            || may_have_it(self.mount_points.within(self.kernel.device(), Some(found_at)).await)
    }

    /// A disk too detaches what is mounted on such an inode. To ask costs far less than to search for mounts.
    pub(super) async fn is_surely_deleted(&self, id: INodeNo) -> bool {
        let Some(node) = self.kernel.handle(id).ok().filter(|&node| self.client.is_connected_for(node))
        else {
            return false;
        };
        match timeout(PATIENCE, self.client.getattr(&Caller::root(), node)).await {
            Ok(Ok(attr)) => attr.counts.links == 0,
            Ok(Err(error)) => Errno::from(error) == Errno::Stale,
            Err(_) => false,
        }
    }

    /// A mount is made just after a look-up of its place, so a search that is later than the last will do.
    async fn note_file_has_left(&self, id: INodeNo, place: &(INodeNo, Name), found_at: Instant) {
        if !self.is_surely_deleted(id).await {
            let binds = self.binds_at(id, place, found_at).await;
            self.note_lost(binds, place).await;
        }
    }

    /// The file has been found by a new name, which may as well be a hard link.
    async fn note_file_may_have_left(&self, id: INodeNo, place: &(INodeNo, Name)) -> Option<()> {
        let (dir, (_, found_at)) = (self.kernel.handle(place.0).ok()?, self.kernel.file_at(place)?);
        if self.client.is_connected_for(dir)
            && let Ok(Ok(step)) = timeout(PATIENCE, self.client.own_step(dir, &place.1)).await
            && self.kernel.id(step.entry.handle.ino) == id
        {
            return None;
        }
        let binds = self.binds_at(id, place, found_at).await;
        self.note_lost(binds, place).await;
        Some(())
    }

    async fn binds_at(&self, id: INodeNo, place: &(INodeNo, Name), since: Instant) -> Vec<LostBind> {
        let (Ok(file), Some(path)) = (self.kernel.handle(id), self.kernel.path_of(place)) else {
            return Vec::new();
        };
        let Some(points) = self.mount_points.within(self.kernel.device(), Some(since)).await else {
            tracing::warn!(
                "cannot tell whether anything was mounted on {path:?}, which another node has renamed"
            );
            return Vec::new();
        };
        let bind = |point: &Point| LostBind {
            file: file.ino,
            allowed: point.allowed,
            namespace: point.namespace.clone(),
        };
        points.iter().filter(|point| point.path == path && point.allowed != Allowed::All).map(bind).collect()
    }

    /// The mount's own namespace is spared. It never ends, so nothing could lift the refusal.
    async fn note_lost(&self, mut binds: Vec<LostBind>, place: &(INodeNo, Name)) {
        if binds.is_empty() {
            return;
        }
        let path = self.kernel.path_of(place).unwrap_or_default();
        tracing::warn!("another node has renamed {path:?}, and what is mounted on it cannot follow");
        let earlier: Vec<_> =
            self.mount_points.lost.read().iter().map(|bind| bind.namespace.clone()).collect();
        let look = move || {
            let ended: Vec<_> = earlier.into_iter().filter(|namespace| namespace.has_ended()).collect();
            (namespace_of("/proc/self".as_ref()).ok().flatten(), ended)
        };
        let (own, ended) = spawn_blocking(look).await.unwrap_or_default();
        binds.retain(|bind| Some(&bind.namespace.name) != own.as_ref());
        let is_replaced = |old: &LostBind| {
            binds.iter().any(|new| {
                (new.file, new.allowed, &new.namespace.name) == (old.file, old.allowed, &old.namespace.name)
            })
        };
        let mut all = self.mount_points.lost.write();
        all.retain(|old| !is_replaced(old) && !ended.iter().any(|it| Arc::ptr_eq(it, &old.namespace)));
        all.extend(binds);
    }
}
