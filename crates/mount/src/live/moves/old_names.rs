//! Look-ups of a name that a directory has left. The truth has the kernel drop its entry, and detach all that is mounted inside.

use std::{
    collections::BTreeSet,
    ffi::OsStr,
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant},
};

use rankfs_fuse::INodeNo;
use rankfs_proto::{Errno, Kind, Name};
use tokio::time::timeout;

use super::{PATIENCE, following::Followed};
use crate::{
    callers::{
        self, Stack,
        mount_points::{Point, may_have_any_below},
    },
    kernel_cache::{Found, Node, Place, alias_of, names::lookups::NextStep},
    serve::{Call, Shared},
    succession::Chore,
};

/// If the helper cannot even park a directory, as on a detached mount. Programs repeat a call that gives EINTR without end.
const INTERRUPTED_FOR: Duration = Duration::from_secs(30);

/// What to say to a look-up of an old name.
pub enum OldName {
    Truth,
    /// The name is good. The caller learns better from its next request.
    Mislead(Box<Found>),
    /// EINTR, which leaves the kernel's entry alone.
    Interrupt,
    /// ENOMEM, which is the only other error that does. It is for a call that would fail again.
    Refuse,
}

impl Call {
    /// For a look-up that has not found the directory which the kernel has at that name.
    pub async fn answer_old_name(&self, id: INodeNo, (dir, name): Place<'_>, is_empty: bool) -> OldName {
        let kernel = &self.mount.kernel;
        let (Some(attr), Some(position)) = (kernel.directory(id), kernel.position(id)) else {
            return OldName::Truth;
        };
        // Directories are deleted far more often than moved, and mostly with all that was in them.
        let is_deleted = self.mount.is_surely_deleted(id).await;
        let Some(since) = (if is_deleted { kernel.last_found_in(id) } else { Some(Instant::now()) }) else {
            return OldName::Truth;
        };
        let mut must_stay = true;
        if let Some(inside) = self.mount.mounts_inside(id, since).await {
            // The helper may be bringing one of those very directories here, and must not wait for itself.
            let is_the_helper = kernel.is_the_helper(self.pid);
            must_stay = (is_the_helper || !is_deleted) && !inside.is_empty();
            for path in inside.iter().filter(|_| !is_the_helper) {
                must_stay |= !self.mount.save_mount_that_has_left(id, path).await;
            }
        }
        if !must_stay {
            return OldName::Truth;
        }
        let (stack, place) = (callers::stack(self.pid).await, (dir, Name::new(name)));
        // The kernel has no entry here to drop.
        if stack.as_ref().is_some_and(|stack| !stack.revalidates()) {
            return OldName::Truth;
        }
        if kernel.possible_directory_at(dir, &place.1).is_some_and(|(there, _)| there == id) {
            let is_out_of_reach =
                self.mount.path_to(attr.handle).await.is_err_and(|errno| errno != Errno::Again);
            if is_out_of_reach && name == alias_of(id).as_bytes() {
                let found = Found { node: Node::Moved(id), ..Found::new(dir, place.1, attr) };
                let is_its_own = self.has_a_mount_under(&found.name).await;
                return if is_its_own { OldName::Mislead(found.into()) } else { OldName::Interrupt };
            }
            let first_asked_at = kernel.first_asked_by_old_name(id, Instant::now());
            // The helper is bringing another directory here, and that one's entry may be at this one's new place.
            let (mount, may_follow) =
                (self.mount.clone(), !is_out_of_reach && !kernel.is_the_helper(self.pid));
            let following = Chore::spawn(async move {
                may_follow && mount.clone().follow(id, position).await == Followed::Yes
                    || mount.park(id, place).await
            });
            if stack.as_ref().is_some_and(Stack::holds_the_directory)
                || !matches!(timeout(PATIENCE, following).await, Ok(Ok(true)))
            {
                if first_asked_at.elapsed() < INTERRUPTED_FOR {
                    return OldName::Interrupt;
                }
                let path = kernel.path(id);
                tracing::warn!(
                    "another node has taken {path} away, and what is mounted inside cannot follow"
                );
                return OldName::Refuse;
            }
        }
        let asks_again = (is_empty || kernel.has_a_second_walk(self.pid).await)
            && self.asks_for_attributes_next(stack.as_ref(), true).await;
        if !asks_again {
            return OldName::Interrupt;
        }
        let found = Found { node: Node::Departed(id), ..Found::new(dir, Name::new(name), attr) };
        kernel.note_misled(self.pid, &found, callers::waiting_call(self.pid).await);
        // Its second walk is its last, and what has the name now may have to be moved too.
        if !is_empty && !kernel.is_the_helper(self.pid) {
            kernel.watch(self.pid, NextStep::Moves(id)).await;
        }
        OldName::Mislead(Box::new(found))
    }

    /// For a look-up that has found nothing, and could not be misled. Says whether it must be interrupted, because a
    /// directory with mounts inside has just left that name.
    pub async fn would_detach_mounts(&self, dir: INodeNo, name: &Name) -> bool {
        let Shared { kernel, mount_points, .. } = &*self.mount;
        let Some((Found { node: Node::Departed(id), core, .. }, _)) = self.asks_again_about(dir, name).await
        else {
            return false;
        };
        if core.kind != Kind::Directory {
            return false;
        }
        // The kernel may move its entry at any moment, and an older search may have neither of these paths.
        let mut paths = kernel.directory_paths(id);
        paths.extend(kernel.directory_path(dir).map(|path| path.join(OsStr::from_bytes(name))));
        let points = mount_points.within(kernel.device(), Some(Instant::now())).await;
        paths.extend(kernel.directory_paths(id));
        let has_mounts = may_have_any_below(points.as_deref(), &paths);
        if !has_mounts {
            kernel.note_dropping(self.pid, id);
        }
        has_mounts
    }

    /// Has the helper bring back the entry that the thread's last look-up may have dropped at its new name.
    pub fn restore_what_it_dropped(&self, place: Place) {
        let Some(id) = self.mount.kernel.take_dropped(self.pid, place) else { return };
        let mount = self.mount.clone();
        Chore::spawn(async move {
            let (kernel, position) = (&mount.kernel, mount.kernel.position(id)?);
            kernel.note_dropped(id, (position.parent, &position.name));
            // A look-up from before the rename may have been answered after it, and have put the old place back.
            if mount.has_left(id, &position).await? {
                return (mount.clone().follow(id, position).await == Followed::Yes).then_some(());
            } else if !mount.is_way_to(position.parent).await {
                return None;
            }
            kernel.walk(kernel.directory_path(id)?).await.ok()
        });
    }

    /// After its look-up. Only such a call can be misled and then put right.
    pub(in crate::live) async fn asks_for_attributes_next(
        &self,
        stack: Option<&Stack>,
        is_directory: bool,
    ) -> bool {
        // The kernel refuses these for the kind alone.
        let unfit =
            if is_directory { libc::O_WRONLY | libc::O_RDWR | libc::O_TRUNC } else { libc::O_DIRECTORY };
        let opens = |flags| {
            is_directory && flags & (libc::O_TMPFILE | libc::O_PATH) == libc::O_TMPFILE
                || flags & (libc::O_PATH | libc::O_CREAT | unfit) == 0
        };
        let call = callers::waiting_call(self.pid).await.unwrap_or_default();
        stack.is_some_and(|stack| stack.asks_for_attributes_next(is_directory, &call))
            || callers::flags_of_open(&call).is_some_and(opens)
    }
}

impl Shared {
    /// Also if that cannot be found out.
    pub(in crate::live) async fn has_mounts_inside(&self, id: INodeNo) -> bool {
        self.mounts_inside(id, Instant::now()).await.is_none_or(|paths| !paths.is_empty())
    }

    /// Their paths from this directory, by a search that began no earlier than `since`. None if that failed.
    async fn mounts_inside(&self, id: INodeNo, since: Instant) -> Option<BTreeSet<PathBuf>> {
        let mut paths = self.kernel.directory_paths(id);
        let points = self.mounts_as_of(since).await?;
        paths.extend(self.kernel.directory_paths(id));
        let from_here = |point: &Point| {
            paths.iter().find_map(|path| Some(point.path.strip_prefix(path).ok()?.to_owned()))
        };
        Some(points.iter().filter_map(from_here).collect())
    }

    /// Follows every directory that has moved with mounts inside, as far as that takes no long wait.
    pub(super) async fn save_all_mounts(self: &Arc<Self>) {
        let Some(points) = self.mounts_as_of(Instant::now()).await else { return };
        let saving = async {
            for path in BTreeSet::from_iter(points.iter().map(|point| &point.path)) {
                self.save_mount_that_has_left(INodeNo::ROOT, path).await;
            }
        };
        _ = timeout(PATIENCE, saving).await;
    }

    /// For a mount at this path from a directory that has left its name. What it lies on may have left that directory first.
    /// False if that lives elsewhere, or may, and the kernel still has it here.
    async fn save_mount_that_has_left(self: &Arc<Self>, mut dir: INodeNo, path: &Path) -> bool {
        for name in path.iter().map(|name| Name::new(name.as_bytes())) {
            let Some((id, _)) = self.kernel.possible_directory_at(dir, &name) else {
                return self.check_names(vec![(dir, name)]).await;
            };
            let Some(position) = self.kernel.position(id) else { break };
            let saving = async {
                let has_stayed =
                    self.has_left(id, &position).await == Some(false) && !self.kernel.is_in_doubt(id);
                has_stayed || self.follow_aside(id).await == Followed::Yes || self.is_removed(id).await
            };
            if timeout(PATIENCE, saving).await != Ok(true) {
                return false;
            }
            dir = id;
        }
        true
    }
}
