//! Files that have something mounted on them, as a container's read-only input has.
//!
//! When another client renames such a file, its entry is [made to follow](super::bound_entries). But that can fail, and then the
//! truth about the old name detaches the mount. So if the file has no other name, the container is also refused what the mount
//! kept it from, for as long as it lives. An `open` does not say by which name it has come, so a file with several names gets
//! that refusal only if it may have been renamed and its entry cannot follow. See journals 381, 412 and 487.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use futures::future::join_all;
use rankfs_client::Step;
use rankfs_fuse::INodeNo;
use rankfs_proto::{Caller, Errno, Ino, Name};
use tokio::time::timeout;

use crate::{
    callers::mount_points::{Allowed, LostBind, Point},
    fuse::readers::spawn_blocking,
    live::OldName,
    serve::{Call, Result, Shared},
};

/// The inode's rank may be another than that of the name, and down.
const PATIENCE: Duration = Duration::from_millis(250);

impl Call {
    /// For a look-up that is about to be told that this file has the name, or that nothing has.
    pub async fn mind_binds(&self, place: &(INodeNo, Name), found: Option<Ino>) -> Result<OldName> {
        let kernel = &self.mount.kernel;
        let (found, had) = (found.map(|ino| kernel.id(ino)), kernel.file_at(place));
        if let Some((id, found_at)) = had {
            if Some(id) == found {
                self.mount.bound_entries.note_found(id, place);
                return Ok(OldName::Truth);
            } else if Box::pin(self.mount.note_file_has_left(id, place, found_at)).await.is_none() {
                return Ok(OldName::Interrupt);
            }
        }
        match Box::pin(self.spare_bound_entry(place)).await {
            OldName::Truth => {}
            sparing => return Ok(sparing),
        }
        had.inspect(|_| kernel.note_no_file_at(place));
        let Some(id) = found else { return Ok(OldName::Truth) };
        let (mut others, rest_found_by) = kernel.recent_names_of(id);
        // It has too many to ask for each, so only those with mounts count.
        if let Some(since) = rest_found_by {
            let Some(points) = self.mount.mounts_as_of(since).await else { return Ok(OldName::Interrupt) };
            others.extend(points.iter().filter_map(|point| kernel.place_at(&point.path)));
            others.retain(|other| kernel.file_at(other).is_some_and(|(there, _)| there == id));
        }
        if !others.is_empty() && !self.mount.check_names(others).await {
            return Ok(OldName::Interrupt);
        }
        // There the file gets another node id.
        if kernel.sealed(place.0).is_some() {
            return Ok(OldName::Truth);
        }
        self.fetch_bound_entry(id, place).await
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
        let thread = self.pid;
        let judge = move || {
            for bind in in_the_way {
                if bind.namespace.has_thread(thread).map_err(|_| Errno::Io)? {
                    return Err(if bind.allowed == Allowed::Reading {
                        Errno::ReadOnly
                    } else {
                        Errno::Denied
                    });
                }
            }
            Ok(())
        };
        spawn_blocking(judge).await.map_err(|_| Errno::Io)?
    }

    /// The same for a name that is about to be removed, renamed or replaced.
    pub(in crate::live) async fn check_lost_binds_at(&self, place: &(INodeNo, Name)) -> Result<()> {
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
    /// A search from before a directory's move has its old path.
    pub async fn mounts_as_of(&self, since: Instant) -> Option<Arc<[Point]>> {
        self.mount_points.within(self.kernel.device(), self.kernel.last_move().max(Some(since))).await
    }

    /// Whether anything may be mounted on the file that was last found here at that time.
    pub async fn may_be_mounted_on(&self, place: &(INodeNo, Name), found_at: Instant) -> bool {
        let path = self.kernel.path_of(place);
        let may_have_it = |points: Option<Arc<[Point]>>| {
            points.is_none_or(|all| all.iter().any(|it| Some(&it.path) == path.as_ref()))
        };
        may_have_it(self.mount_points.within(self.kernel.device(), None).await)
            || may_have_it(self.mounts_as_of(found_at).await)
    }

    /// A disk too detaches what is mounted on such an inode. To ask costs far less than to search for mounts.
    pub(in crate::live) async fn is_surely_deleted(&self, id: INodeNo) -> bool {
        self.links_now(id).await == Some(0)
    }

    async fn links_now(&self, id: INodeNo) -> Option<u32> {
        let node = self.kernel.handle(id).ok().filter(|&node| self.client.is_connected_for(node))?;
        match timeout(PATIENCE, self.client.getattr(&Caller::root(), node)).await.ok()? {
            Ok(attr) => Some(attr.counts.links),
            Err(error) => (Errno::from(error) == Errno::Stale).then_some(0),
        }
    }

    /// None if it is unknown whether anything is mounted there.
    async fn note_file_has_left(
        &self,
        id: INodeNo,
        place: &(INodeNo, Name),
        found_at: Instant,
    ) -> Option<()> {
        let (had, links) = (self.kernel.last_counts(id).links.max(1), self.links_now(id).await);
        // Nothing records which name has come from which. Only if the kernel has had them all is the next one surely new.
        let can_follow = links <= Some(had) && self.kernel.count_names_of(id) >= had as usize;
        // With fewer names, the bound one may simply have been removed. But a rename and another name's removal look the same.
        let is_refused = had == 1 || !can_follow;
        if links == Some(0) {
            return Some(());
        }
        // A mount is made just after a look-up of its place, so a search that is later than the last will do.
        let binds = self.binds_at(id, place, found_at).await?;
        if can_follow && !binds.is_empty() {
            self.note_stranded(id, place, binds.iter().any(|bind| bind.allowed == Allowed::Nothing));
        }
        if is_refused {
            self.note_lost(binds, place).await;
        }
        Some(())
    }

    /// Finds out which of these names their files have left. If a rank is slow, that goes on in the background.
    /// False if a search for mounts has failed.
    pub(in crate::live) async fn check_names(self: &Arc<Self>, places: Vec<(INodeNo, Name)>) -> bool {
        !join_all(places.into_iter().map(|place| self.clone().check_name(place))).await.contains(&false)
    }

    async fn check_name(self: Arc<Self>, place: (INodeNo, Name)) -> bool {
        let (Ok(dir), Some((id, found_at))) = (self.kernel.handle(place.0), self.kernel.file_at(&place))
        else {
            return true;
        };
        let (client, name) = (self.client.clone(), place.1.clone());
        let mut asking = Box::pin(async move { client.own_step(dir, &name).await.map_err(Errno::from) });
        let prompt = timeout(PATIENCE, &mut asking).await;
        let judge = move |step: Result<Step>| async move {
            let has_left = match step {
                Ok(step) => self.kernel.id(step.entry.handle.ino) != id,
                Err(errno) => matches!(errno, Errno::NotFound | Errno::Stale),
            };
            !has_left || self.note_file_has_left(id, &place, found_at).await.is_some()
        };
        match prompt {
            Ok(step) => judge(step).await,
            // A rename from there would have needed that rank, unless it came before the rank's trouble (bug H1415).
            Err(_) => {
                tokio::spawn(async move { judge(asking.await).await });
                true
            }
        }
    }

    async fn binds_at(&self, id: INodeNo, place: &(INodeNo, Name), since: Instant) -> Option<Vec<LostBind>> {
        let (Ok(file), Some(path)) = (self.kernel.handle(id), self.kernel.path_of(place)) else {
            return Some(Vec::new());
        };
        let points = self.mounts_as_of(since).await?;
        let bind = |point: &Point| LostBind {
            file: file.ino,
            allowed: point.allowed,
            namespace: point.namespace.clone(),
        };
        Some(
            points
                .iter()
                .filter(|point| point.path == path && point.allowed != Allowed::All)
                .map(bind)
                .collect(),
        )
    }

    /// The mount's own namespace is spared. It never ends, so nothing could lift the refusal.
    async fn note_lost(&self, mut binds: Vec<LostBind>, place: &(INodeNo, Name)) {
        if binds.is_empty() {
            return;
        }
        let path = self.kernel.path_of(place).unwrap_or_default();
        tracing::warn!("another node has renamed {path:?}, on which something is mounted");
        let earlier: Vec<_> =
            self.mount_points.lost.read().iter().map(|bind| bind.namespace.clone()).collect();
        let look = move || earlier.into_iter().filter(|namespace| namespace.has_ended()).collect::<Vec<_>>();
        let ended = spawn_blocking(look).await.unwrap_or_default();
        binds.retain(|bind| !bind.namespace.is_the_mounts_own());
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
