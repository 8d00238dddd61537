//! Having the helper look a directory up at its new place, at which the kernel moves its entry there.

use std::{
    ffi::OsStr,
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use rankfs_fuse::INodeNo;
use rankfs_proto::{Caller, Errno, Handle, Ino, Name};
use tokio::time::sleep;

use super::MAX_CHECKED_DEPTH;
use crate::{
    fuse::readers::spawn_blocking,
    kernel_cache::{Position, alias_of},
    serve::{Result, Shared},
    succession::Chore,
};

const REST_IF_OUTRUN: Duration = Duration::from_secs(1);
const REST_IF_BUSY: Duration = Duration::from_secs(5);
const REST_IF_OUT_OF_REACH: Duration = Duration::from_secs(60);
const MAX_DEPTH: usize = 4096;
const TRIES_TO_MOVE: u32 = 5;
const WIDEN_PAUSE_AFTER: Duration = Duration::from_millis(100);
/// Shorter than a pause in vain, so that one directory's stuck lock does not take every turn from the others.
const TRY_AGAIN_AFTER: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Followed {
    Yes,
    /// Some change is stuck under a lock that the kernel needs. A later try will succeed.
    NotYet,
    No,
}

impl Shared {
    /// Has the helper look a directory up at its new place. Says whether the kernel's entry is there.
    pub(super) async fn follow(self: Arc<Self>, id: INodeNo, old: Position) -> Followed {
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
            let mut followed = self.bring_to(id, &path).await;
            if followed == Followed::No && kernel.is_overtaken(id) {
                followed = self.bring_to(id, &path.with_file_name(alias_of(id))).await;
                if followed == Followed::Yes {
                    kernel.note_true_name(id, path.file_name().map(|name| Name::new(name.as_bytes())));
                }
            }
            match followed {
                Followed::No => continue,
                Followed::NotYet => kernel.rest_from(id, 1, REST_IF_BUSY),
                Followed::Yes if kernel.position(id).is_some_and(|now| now != old) => {
                    departure.inspect(|departure| departure.note_end());
                }
                Followed::Yes => {}
            }
            return followed;
        }
        kernel.rest_from(id, 1, rest);
        Followed::No
    }

    /// The same as a task of its own, which goes on if its caller is killed or stops waiting.
    pub(super) async fn follow_aside(self: &Arc<Self>, id: INodeNo) -> Followed {
        let Some(position) = self.kernel.position(id) else { return Followed::No };
        Chore::spawn(self.clone().follow(id, position)).await.unwrap_or(Followed::No)
    }

    /// For a caller that holds no lock, and would fail otherwise. It waits for as long as the kernel's locks are taken.
    pub(super) async fn follow_at_length(self: &Arc<Self>, id: INodeNo) -> Followed {
        loop {
            match self.follow_aside(id).await {
                Followed::NotYet => sleep(TRY_AGAIN_AFTER).await,
                followed => return followed,
            }
        }
    }

    /// Frees its old name. Says whether the kernel's entry has left that.
    pub(super) async fn park(&self, id: INodeNo, (dir, name): (INodeNo, Name)) -> bool {
        let kernel = &self.kernel;
        if kernel.possible_directory_at(dir, &name).is_none_or(|(there, _)| there != id) {
            return true;
        }
        let Some(path) = kernel.directory_path(dir) else { return false };
        let departure = kernel.begin_departure((dir, name), None);
        let is_parked = self.bring_to(id, &path.join(alias_of(id))).await == Followed::Yes;
        departure.filter(|_| is_parked).inspect(|departure| departure.note_end());
        is_parked
    }

    /// `getcwd` names a directory until the kernel has looked its name up in vain, so the helper does that.
    pub(in crate::live) async fn drop_entry_if_removed(&self, id: INodeNo) {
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

    pub(super) async fn is_removed(&self, dir: INodeNo) -> bool {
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

    /// None if that cannot be found out.
    pub(super) async fn has_left(&self, id: INodeNo, position: &Position) -> Option<bool> {
        let (parent, name) = (self.kernel.handle(position.parent).ok()?, self.kernel.true_name(id)?);
        match self.client.own_step(parent, &name).await.map_err(Errno::from) {
            Ok(step) => Some(step.entry.handle.ino != position.ino),
            Err(errno) => matches!(errno, Errno::NotFound | Errno::Stale).then_some(true),
        }
    }

    /// Says whether the kernel surely has this node id at that path, once the helper has walked there. If the kernel finds a lock
    /// taken, other callers are [held back](crate::kernel_cache::names::pauses) until it is free.
    async fn bring_to(&self, id: INodeNo, path: &Path) -> Followed {
        let (kernel, mut pause) = (&self.kernel, None);
        while let Err(error) = kernel.walk(path.into()).await {
            if error.raw_os_error() != Some(libc::ESTALE) {
                return Followed::No;
            }
            pause = pause.or_else(|| kernel.pauses().begin());
            let Some(pause) = pause.as_ref().filter(|pause| !pause.is_in_vain()) else {
                let is_busy = kernel.is_in_doubt(id) || !kernel.old_parents_along(path).is_empty();
                return if is_busy { Followed::NotYet } else { Followed::No };
            };
            let mut covered = kernel.old_parents_along(path);
            // A `chmod` or a `touch` of the old parent takes its lock too, after a walk that ends in the directory above.
            if pause.age() > WIDEN_PAUSE_AFTER {
                covered.extend(covered.clone().into_iter().flat_map(|dir| kernel.possible_parents(dir)));
            }
            pause.cover(covered);
            sleep((pause.age() / 4).min(Duration::from_millis(20))).await;
        }
        drop(pause);
        // The second walk is what shows that the first has worked.
        let is_there = kernel.walk(path.join(".")).await.is_ok()
            && !kernel.is_in_doubt(id)
            && kernel.directory_path(id).as_deref() == Some(path);
        if is_there { Followed::Yes } else { Followed::No }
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
    pub(super) async fn path_to(&self, dir: Handle) -> Result<PathBuf> {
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
}
