//! Makes the kernel's tree of directories follow other clients' renames.
//!
//! The kernel answers `..` and `getcwd` from that tree, judges renames by it, and hangs mounts on it. No notice moves an entry.
//! But a look-up that finds a directory at a new place does, if it is answered with the node id that the directory has. So:
//!
//! - A look-up at the new place is answered in that way, unless the kernel could not take the locks for it.
//! - A walk that begins below a directory which has moved waits until the helper has made such a look-up. That is [`following`].
//! - If that fails or takes long, the walk goes on, but never by `..` to the old parent: see [`climbs`].
//! - A look-up of the old name waits too if anything is mounted inside, since the truth would detach that: see [`old_names`].
//!
//! If the kernel has a second entry for the directory at its new place by then, the first gets an *alias* beside it.
//! One with mounts inside that cannot be followed is *parked* under its alias where it is, until it is found again.

mod climbs;
mod following;
mod old_names;

use std::time::Duration;

use rankfs_fuse::INodeNo;
use rankfs_proto::{Caller, Errno, Ino, Name};

pub use self::old_names::OldName;
use crate::{
    callers::{self, Stack},
    kernel_cache::{Found, Node, Place},
    serve::{Call, Result},
};

/// Shadows answer for the directories above a healthy subtree. But nothing does for a place that one has left, and a job
/// must not wait for good for a rank that it does not need.
const PATIENCE: Duration = Duration::from_secs(5);
const MAX_CHECKED_DEPTH: usize = 64;

impl Call {
    /// For a look-up that has found a directory. Says which node id it gets, if the kernel has it under another parent.
    pub(in crate::live) async fn node_for_directory(&self, place: Place<'_>, ino: Ino) -> Node {
        let kernel = &self.mount.kernel;
        // It has come back to a parent under which the kernel still has an older entry, which lacks what has been mounted since.
        if let Some((old, latest)) = kernel.overtaken_under(place.0, ino)
            && Box::pin(self.mount.has_mounts_inside(latest)).await
            && !Box::pin(self.mount.has_mounts_inside(old)).await
        {
            kernel.retire(old);
        }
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
        if revalidates {
            // It may have come back to a name from which the kernel never moved it. Any other entry is dropped, and asked for again.
            let is_its_own = kernel.possible_directory_at(place.0, &Name::new(place.1)) == Some((id, ino));
            return if is_its_own { Node::Moved(id) } else { Node::Private };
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
            kernel.note_attempt(self.pid, id).await;
            return Node::Moved(id);
        }
        Node::Shared
    }

    /// Whether that matters more than the ESTALE with which the kernel may fail the call. The helper tries again, and any
    /// other caller's second walk waits for that.
    async fn must_keep_its_id(&self, id: INodeNo) -> bool {
        let kernel = &self.mount.kernel;
        kernel.is_the_helper(self.pid)
            || kernel.is_locked_directory(id)
            || self.mount.has_mounts_inside(id).await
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
            if !kernel.possible_parents(id).contains(&dir) && !is_its_parent().await {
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
    pub(in crate::live) async fn behind_alias(&self, dir: INodeNo, name: &Name) -> Result<Name> {
        let true_name = match self.find_by_alias(dir, name).await? {
            Some(Found { node: Node::Moved(id), .. }) => self.mount.kernel.true_name(id),
            _ => None,
        };
        Ok(true_name.unwrap_or_else(|| name.clone()))
    }
}
