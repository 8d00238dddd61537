//! Makes the kernel's tree of directories follow other clients' renames.
//!
//! The kernel answers `..` and `getcwd` from that tree, judges renames by it, and hangs mounts on it. No notice moves an entry.
//! But a look-up that finds a directory at a new place does, if it is answered with the node id that the directory has. So:
//!
//! - A look-up at the new place is answered in that way, unless the kernel could not take the locks for it.
//! - A walk that begins below a directory which has moved waits until the helper has made such a look-up.
//! - So does a look-up of the old name if anything is mounted inside, since the truth would detach that.
//!
//! If the kernel has a second entry for the directory at its new place by then, the first gets an *alias* beside it.
//! One with mounts inside that cannot be followed is *parked* under its alias where it is, until it is found again.

use std::{
    collections::BTreeSet,
    ffi::OsStr,
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant},
};

use futures::FutureExt;
use rankfs_fuse::INodeNo;
use rankfs_proto::{Caller, Errno, Handle, Ino, Kind, Name, seal::Seal};
use tokio::time::{sleep, timeout};

use crate::succession::Chore;
use crate::{
    callers::{self, Stack, mount_points::Point},
    fuse::{
        readers::spawn_blocking,
        table::{self, Mounted},
    },
    kernel_cache::{Found, Node, Place, Position, alias_of},
    serve::{Call, Result, Shared},
};

/// Shadows answer for the directories above a healthy subtree. But nothing does for a place that one has left, and a job
/// must not wait for good for a rank that it does not need.
const PATIENCE: Duration = Duration::from_secs(5);
const LONGEST_REST_IF_SLOW: Duration = Duration::from_secs(600);
const REST_IF_OUTRUN: Duration = Duration::from_secs(1);
const REST_IF_OUT_OF_REACH: Duration = Duration::from_secs(60);
const MAX_CHECKED_DEPTH: usize = 64;
const MAX_DEPTH: usize = 4096;
const TRIES_TO_MOVE: u32 = 5;
/// If the helper cannot even park a directory, as on a detached mount. Programs repeat a call that gives EINTR without end.
const MOUNTS_KEPT_FOR: Duration = Duration::from_secs(30);

/// What to say to a look-up of an old name.
pub enum OldName {
    Truth,
    /// The name is good. The caller learns better from its next request.
    Mislead(Box<Found>),
    /// EINTR, which leaves the kernel's entry alone.
    Interrupt,
}

impl Call {
    /// For a look-up that has found a directory. Says which node id it gets, if the kernel has it under another parent.
    pub(super) async fn node_for_directory(&self, place: Place<'_>, ino: Ino) -> Node {
        let kernel = &self.mount.kernel;
        let doubtful = kernel.doubtful_under(place.0, ino);
        if doubtful.is_none() && kernel.movable_to(place.0, ino).is_none() {
            return Node::Shared;
        }
        let stack = callers::stack(self.pid).await;
        let revalidates = stack.as_ref().is_some_and(Stack::revalidates);
        if let Some(id) = doubtful {
            kernel.note_doubtful_look_up(self.pid).await;
            if revalidates || stack.is_none() {
                return Node::Shared;
            }
            // The kernel has no entry here, so it could not take the locks.
            kernel.undo_move(id);
        }
        let Some(id) = kernel.movable_to(place.0, ino) else { return Node::Shared };
        // The entry is another's. The kernel drops it, and asks again.
        if revalidates {
            return Node::Private;
        }
        // It only needs to hear that the name is taken, so the move is left to the next look-up.
        if stack.as_ref().is_some_and(Stack::makes_the_name) {
            return Node::Private;
        }
        // A removal needs its second walk for the case that another directory has the name by then.
        if stack.as_ref().is_some_and(Stack::removes_the_directory) && !self.must_keep_its_id(id).await {
            return Node::Private;
        }
        // After a failure this may be the second walk, however long that has taken.
        let may_try = doubtful.is_none()
            && stack.is_some_and(|stack| !stack.is_locked_for_rename())
            && kernel.has_a_second_walk(self.pid).await;
        if may_try || self.must_keep_its_id(id).await {
            kernel.note_attempt(self.pid).await;
            return Node::Moved(id);
        }
        Node::Shared
    }

    /// Whether that matters more than the ESTALE with which the kernel may fail the call. The helper tries again.
    async fn must_keep_its_id(&self, id: INodeNo) -> bool {
        self.mount.kernel.is_the_helper(self.pid) || self.mount.has_mounts_inside(id).await
    }

    /// None for any other name. An alias is good for as long as the directory has its true name.
    pub async fn find_by_alias(&self, dir: INodeNo, name: &Name) -> Result<Option<Found>> {
        let kernel = &self.mount.kernel;
        let Some(id) = kernel.directory_by_alias(self.pid, (dir, name)) else { return Ok(None) };
        let attr = kernel.directory(id).ok_or(Errno::NotFound)?;
        if callers::stack(self.pid).await.is_some_and(|stack| stack.revalidates()) {
            kernel.confirm_place(id);
        }
        if kernel.is_the_helper(self.pid) {
            // Whoever has seen an alias can give that name to a directory elsewhere, and have the helper walk there.
            let is_its_parent = async || {
                let parent = self.mount.client.parent(&Caller::root(), attr.handle).await;
                parent.is_ok_and(|parent| self.handle(dir).is_ok_and(|dir| dir.ino == parent.handle.ino))
            };
            if kernel.position(id).is_none_or(|at| at.parent != dir) && !is_its_parent().await {
                return Ok(None);
            }
        } else {
            let true_name = kernel.true_name(id).ok_or(Errno::NotFound)?;
            let step = self.mount.client.step(&self.caller, self.handle(dir)?, &true_name).await;
            if !step.is_ok_and(|step| step.entry.handle.ino == attr.handle.ino) {
                return Ok(None);
            }
        }
        Ok(Some(Found { node: Node::Moved(id), ..Found::new(dir, name.clone(), attr) }))
    }

    /// The name to give the rank, in a change of one that may be an alias. One that no longer leads to its directory is
    /// a name like any other.
    pub(super) async fn behind_alias(&self, dir: INodeNo, name: &Name) -> Result<Name> {
        let true_name = match self.find_by_alias(dir, name).await? {
            Some(Found { node: Node::Moved(id), .. }) => self.mount.kernel.true_name(id),
            _ => None,
        };
        Ok(true_name.unwrap_or_else(|| name.clone()))
    }

    /// For the check of a directory at which a walk may begin. It fails if the walk would climb to a parent that is no more.
    pub(super) async fn follow_moves_above(&self, start: INodeNo) -> Result<()> {
        if self.mount.client.snapshot().is_some() {
            return Ok(());
        }
        let call = self.clone();
        let mut following = Box::pin(async move {
            let (id, position, level) = call.first_that_has_left(start).await?;
            // Any other check may be under a lock that the helper needs. With no stack to tell, the limit below ends that wait.
            let may_walk = callers::stack(call.pid).await.is_none_or(|stack| stack.walks());
            if !may_walk || call.mount.kernel.is_the_helper(call.pid) {
                return None;
            }
            let is_followed = Chore::spawn(call.mount.clone().follow(id, position.clone())).await.ok()?;
            let goes_astray = !is_followed
                && level < callers::levels_climbed(call.pid).await
                && call.would_reach_old_parent(id, position.parent).await;
            goes_astray.then_some(Errno::Stale)
        });
        let refusal = match timeout(PATIENCE, &mut following).await {
            Ok(refusal) => refusal,
            // The old tree would lead it to another file. Any other path leads to the same by both.
            Err(_) if callers::climbs(self.pid).await => following.await,
            // Tracing can be forbidden after the mount has started, and then nothing shows which it is.
            Err(_) if callers::stack(self.pid).await.is_none() => Some(Errno::Stale),
            Err(_) => {
                let kernel = self.mount.kernel.clone();
                kernel.rest_from(start, MAX_CHECKED_DEPTH, LONGEST_REST_IF_SLOW);
                Chore::spawn(async move {
                    following.await;
                    kernel.rest_from(start, MAX_CHECKED_DEPTH, Duration::ZERO);
                });
                None
            }
        };
        refusal.map_or(Ok(()), Err)
    }

    /// Whether the directory has a new parent which no bind shows to the helper, once the mount's top has been unmounted,
    /// or if the mount lacks the means to run the helper.
    /// From a bind's own root, `..` leads out of the bind and not to either parent.
    async fn would_reach_old_parent(&self, id: INodeNo, old_parent: INodeNo) -> bool {
        let (kernel, thread) = (&self.mount.kernel, self.pid);
        let (Ok(handle), Some(old_parent)) = (kernel.handle(id), kernel.directory_path(old_parent)) else {
            return false;
        };
        let Ok(path) = self.mount.path_to(handle).await else { return false };
        let device = kernel.device().to_owned();
        let is_a_shortage = |error: std::io::Error| {
            matches!(error.raw_os_error(), Some(libc::EMFILE | libc::ENFILE | libc::ENOMEM | libc::EAGAIN))
        };
        let has_no_helper = kernel.walk(".".into()).await.is_err_and(is_a_shortage);
        let look = move || {
            let show = |places: &[Mounted], path| places.iter().any(|place| place.way_to(path).is_some());
            let callers = table::places_in(callers::mount_points::table_of(thread)?.as_bytes(), &device);
            Ok(path.parent() != Some(&old_parent)
                && (has_no_helper || !show(&table::places_of(&device), &path))
                && (callers.is_empty() || show(&callers, &old_parent)))
        };
        callers::aside(look).await != Ok(false)
    }

    /// On the way up, with how far up that is. The helper's walk to its new place passes all that is above.
    async fn first_that_has_left(&self, mut id: INodeNo) -> Option<(INodeNo, Position, usize)> {
        let (kernel, climbs) = (&self.mount.kernel, callers::climbs(self.pid).shared());
        for level in 0..MAX_CHECKED_DEPTH {
            let position = kernel.position(id).filter(|_| kernel.fixed(id).is_none())?;
            kernel.directory(id).filter(|attr| attr.core.seal != Seal::Permanent)?;
            if (!kernel.is_resting(id) || climbs.clone().await)
                && (self.mount.has_left(id, &position).await?
                    || kernel.is_in_doubt(id)
                    || kernel.has_dropped(id))
            {
                return Some((id, position, level));
            }
            id = position.parent;
        }
        None
    }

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
        let inside = self.mount.mounts_inside(id, since).await;
        for path in inside.iter().flatten() {
            self.mount.save_mount_that_has_left(id, path).await;
        }
        if is_deleted || inside.is_some_and(|paths| paths.is_empty()) {
            return OldName::Truth;
        }
        let stack = callers::stack(self.pid).await;
        if (position.parent, &*position.name) == (dir, name) {
            let is_out_of_reach =
                self.mount.path_to(attr.handle).await.is_err_and(|errno| errno != Errno::Again);
            if is_out_of_reach && name == alias_of(id).as_bytes() {
                let found = Found { node: Node::Moved(id), ..Found::new(dir, Name::new(name), attr) };
                let is_its_own = self.has_a_mount_under(&found.name).await;
                return if is_its_own { OldName::Mislead(found.into()) } else { OldName::Interrupt };
            }
            if kernel.first_asked_by_old_name(id, Instant::now()).elapsed() > MOUNTS_KEPT_FOR {
                let path = kernel.path(id);
                tracing::warn!(
                    "another node has taken {path} away, and what is mounted inside cannot follow"
                );
                return OldName::Truth;
            }
            // The helper is bringing another directory here, and that one's entry may be at this one's new place.
            let (mount, may_follow) =
                (self.mount.clone(), !is_out_of_reach && !kernel.is_the_helper(self.pid));
            let following = Chore::spawn(async move {
                may_follow && mount.clone().follow(id, position.clone()).await
                    || mount.park(id, position).await
            });
            if stack.as_ref().is_some_and(Stack::holds_the_directory)
                || !matches!(timeout(PATIENCE, following).await, Ok(Ok(true)))
            {
                return OldName::Interrupt;
            }
        }
        let asks_again = (is_empty || kernel.has_a_second_walk(self.pid).await)
            && self.asks_for_attributes_next(stack.as_ref(), true).await;
        if !asks_again {
            return OldName::Interrupt;
        }
        let found = Found { node: Node::Departed(id), ..Found::new(dir, Name::new(name), attr) };
        kernel.note_misled(self.pid, &found, callers::waiting_call(self.pid).await);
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
                return mount.clone().follow(id, position).await.then_some(());
            } else if !mount.is_way_to(position.parent).await {
                return None;
            }
            kernel.walk(kernel.directory_path(id)?).await.ok()
        });
    }

    /// After its look-up. Only such a call can be misled and then put right.
    pub(super) async fn asks_for_attributes_next(&self, stack: Option<&Stack>, is_directory: bool) -> bool {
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
    /// Has the helper look a directory up at its new place. Says whether the kernel's entry is there.
    async fn follow(self: Arc<Self>, id: INodeNo, old: Position) -> bool {
        let kernel = &self.kernel;
        let mut rest = REST_IF_OUTRUN;
        for tries in 0..TRIES_TO_MOVE {
            sleep(Duration::from_millis(20) * tries).await;
            let Ok(handle) = kernel.handle(id) else { break };
            let path = match self.path_to(handle).await {
                Ok(path) => path,
                Err(Errno::Again) => continue,
                Err(_) => {
                    self.drop_entry_if_removed(id).await;
                    rest = REST_IF_OUT_OF_REACH;
                    break;
                }
            };
            let departure = kernel.begin_departure((old.parent, old.name.clone()), None);
            let name = path.file_name().map(|name| Name::new(name.as_bytes()));
            if !self.is_found_at(id, path.clone()).await {
                if !(kernel.is_overtaken(id) && self.is_found_at(id, path.with_file_name(alias_of(id))).await)
                {
                    continue;
                }
                kernel.note_true_name(id, name);
            }
            if kernel.position(id).is_some_and(|now| now != old) {
                departure.inspect(|departure| departure.note_end());
            }
            return true;
        }
        kernel.rest_from(id, 1, rest);
        false
    }

    /// Frees its old name. Says whether the kernel's entry has left that.
    async fn park(&self, id: INodeNo, old: Position) -> bool {
        let kernel = &self.kernel;
        let Some(path) = kernel.directory_path(id).filter(|_| kernel.position(id).as_ref() == Some(&old))
        else {
            return false;
        };
        let departure = kernel.begin_departure((old.parent, old.name), None);
        let is_parked = self.is_found_at(id, path.with_file_name(alias_of(id))).await;
        departure.filter(|_| is_parked).inspect(|departure| departure.note_end());
        is_parked
    }

    /// `getcwd` names a directory until the kernel has looked its name up in vain, so the helper does that.
    pub(super) async fn drop_entry_if_removed(&self, id: INodeNo) {
        let Some(Position { parent, name, .. }) = self.kernel.position(id) else { return };
        // A directory that has left it alive would lose its mounts too.
        if !self.is_removed(id).await || self.has_mounts_inside(id).await {
            return;
        }
        if self.is_removed(parent).await {
            // No path leads there. A notice drops whatever has the name by then, but here nothing else can.
            let kernel = self.kernel.clone();
            _ = spawn_blocking(move || kernel.drop_name((parent, &name))).await;
        } else if self.is_way_to(parent).await
            && let Some(path) = self.kernel.directory_path(id)
        {
            _ = self.kernel.walk(path).await;
        }
    }

    async fn is_removed(&self, dir: INodeNo) -> bool {
        let Ok(dir) = self.kernel.handle(dir) else { return false };
        let parent = self.client.parent(&Caller::root(), dir).await;
        matches!(parent.map_err(Errno::from), Err(Errno::NotFound | Errno::Stale))
    }

    /// Whether each name is still good by which the kernel has this directory. A walk along any other has the kernel
    /// drop an entry that may be in use, and wait for the lock of its parent.
    pub async fn is_way_to(&self, mut id: INodeNo) -> bool {
        for _ in 0..MAX_CHECKED_DEPTH {
            let Some(position) = self.kernel.position(id) else { break };
            if self.kernel.has_dropped(id) || self.has_left(id, &position).await == Some(true) {
                return false;
            }
            id = position.parent;
        }
        true
    }

    /// None if the kernel has forgotten it.
    async fn has_left(&self, id: INodeNo, position: &Position) -> Option<bool> {
        let (parent, name) = (self.kernel.handle(position.parent).ok()?, self.kernel.true_name(id)?);
        Some(match self.client.own_step(parent, &name).await.map_err(Errno::from) {
            Ok(step) => step.entry.handle.ino != position.ino,
            Err(errno) => matches!(errno, Errno::NotFound | Errno::Stale),
        })
    }

    /// Whether the kernel surely has this node id at that path, once the helper has walked there.
    async fn is_found_at(&self, id: INodeNo, path: PathBuf) -> bool {
        let kernel = &self.kernel;
        // The second walk is what shows that the first has worked.
        kernel.walk(path.clone()).await.is_ok()
            && kernel.walk(path.join(".")).await.is_ok()
            && !kernel.is_in_doubt(id)
            && kernel.directory_path(id) == Some(path)
    }

    /// A directory and those above it, below `top`. None if it has been removed, or is not there.
    pub async fn ancestry(&self, mut dir: Handle, top: Ino) -> Option<Vec<Handle>> {
        let mut chain = Vec::new();
        while dir.ino != top {
            if dir.ino == Ino::ROOT || chain.len() == MAX_DEPTH {
                return None;
            }
            chain.push(dir);
            dir = self.client.parent(&Caller::root(), dir).await.ok()?.handle;
        }
        Some(chain)
    }

    /// Where a directory is now, from the mount's top. `Again` if it moves meanwhile.
    async fn path_to(&self, dir: Handle) -> Result<PathBuf> {
        let (mut path, mut parent) = (PathBuf::new(), self.kernel.handle(INodeNo::ROOT)?);
        for dir in self.ancestry(dir, parent.ino).await.ok_or(Errno::NotFound)?.into_iter().rev() {
            path.push(OsStr::from_bytes(&self.name_in(parent, dir).await?));
            parent = dir;
        }
        Ok(path)
    }

    async fn name_in(&self, parent: Handle, dir: Handle) -> Result<Name> {
        if let Some(name) = self.kernel.last_name(dir.ino)
            && self.client.own_step(parent, &name).await.is_ok_and(|step| step.entry.handle.ino == dir.ino)
        {
            return Ok(name);
        }
        let name = self.client.name_of(dir).await?;
        match self.client.own_step(parent, &name).await.map_err(Errno::from) {
            Ok(step) if step.entry.handle.ino == dir.ino => Ok(name),
            Ok(_) | Err(Errno::NotFound | Errno::Stale) => Err(Errno::Again),
            Err(errno) => Err(errno),
        }
    }

    /// Also if that cannot be found out.
    async fn has_mounts_inside(&self, id: INodeNo) -> bool {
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

    /// For a mount at this path from a directory that has left its name. What it lies on may have left that directory first.
    async fn save_mount_that_has_left(self: &Arc<Self>, mut dir: INodeNo, path: &Path) -> Option<()> {
        for name in path.iter().map(|name| Name::new(name.as_bytes())) {
            let Some((id, _)) = self.kernel.directory_at(dir, &name) else {
                self.check_names(vec![(dir, name)]).await;
                break;
            };
            let (mount, position) = (self.clone(), self.kernel.position(id)?);
            let following = async move {
                mount.has_left(id, &position).await == Some(true) && mount.follow(id, position).await
            };
            timeout(PATIENCE, Chore::spawn(following)).await.ok()?.ok()?;
            dir = id;
        }
        Some(())
    }
}

fn may_have_any_below(points: Option<&[Point]>, paths: &[PathBuf]) -> bool {
    points
        .is_none_or(|points| points.iter().any(|point| paths.iter().any(|path| point.path.starts_with(path))))
}
