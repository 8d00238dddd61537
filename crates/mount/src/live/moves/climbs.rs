//! No walk goes by `..` to a parent that its directory has left.
//!
//! The kernel checks a directory before each step from it, but does not say that the step is `..`, and a symbolic link hides that
//! from the call's path too. So a thread that passes the check of a directory which has left its parent, or may have, is
//! [watched](NextStep::Climbs). If its next request is about that parent, it has climbed. Unless the ranks say that this is
//! still the parent, it gets ESTALE, after which the kernel walks once more, in a tree that has followed the move if it can.

use std::{sync::Arc, time::Duration};

use futures::FutureExt;
use rankfs_fuse::INodeNo;
use rankfs_proto::{Caller, Errno, seal::Seal};
use tokio::time::timeout;

use super::{MAX_CHECKED_DEPTH, PATIENCE, following::Followed};
use crate::{
    callers::{self, Climb, SystemCall},
    fuse::table,
    kernel_cache::names::lookups::{NextStep, Watch},
    serve::{Call, Result, Shared},
    succession::Chore,
};

const LONGEST_REST_IF_SLOW: Duration = Duration::from_secs(600);

impl Call {
    /// For the check of a directory at which a walk may begin.
    pub(in crate::live) async fn follow_moves_above(&self, start: INodeNo) -> Result<()> {
        let kernel = &self.mount.kernel;
        if self.mount.client.snapshot().is_some() || kernel.is_the_helper(self.pid) {
            return Ok(());
        }
        let may_be_in_a_link = kernel.has_just_found_a_link(self.pid);
        let mut following = Box::pin(self.clone().follow_first_that_has_left(start));
        let is_in_place = match timeout(PATIENCE, &mut following).await {
            Ok(is_in_place) => is_in_place,
            // It needs the outcome, and this saves it a second walk.
            Err(_) if callers::climb_of(self.pid).await != Climb::None => following.await,
            // Tracing can be forbidden after the mount has started, and then nothing shows what it does.
            Err(_) if callers::stack(self.pid).await.is_none() => return Err(Errno::Stale),
            Err(_) => {
                kernel.rest_from(start, MAX_CHECKED_DEPTH, LONGEST_REST_IF_SLOW);
                let kernel = kernel.clone();
                Chore::spawn(async move {
                    following.await;
                    kernel.rest_from(start, MAX_CHECKED_DEPTH, Duration::ZERO);
                });
                false
            }
        };
        if is_in_place {
            return Ok(());
        }
        let parents = kernel.possible_parents(start);
        if self.may_end_with_a_climb(may_be_in_a_link).await {
            for &parent in &parents {
                if !self.mount.is_parent(parent, start).await && self.may_see(parent).await {
                    return Err(Errno::Stale);
                }
            }
        }
        kernel.watch(self.pid, NextStep::Climbs { from: start, parents }).await;
        Ok(())
    }

    /// The kernel may end such a call with no request about the parent. An `open` with `O_PATH` would even keep that, so there
    /// a path that cannot be seen counts too.
    async fn may_end_with_a_climb(&self, may_be_in_a_link: bool) -> bool {
        callers::climb_of(self.pid).await == Climb::AtTheEnd
            || (may_be_in_a_link || SystemCall::of(self.pid).await.is_err())
                && callers::stack(self.pid).await.is_none_or(|stack| stack.opens_only_a_path())
    }

    /// The first thing for a request for a directory's attributes, or for a change of them, which is made under its lock.
    pub(in crate::live) async fn check_next_step(&self, dir: INodeNo, holds_a_lock: bool) -> Result<()> {
        match self.mount.kernel.take_watch(self.pid) {
            Some(watch) => Box::pin(self.check_watched_step(*watch, dir, holds_a_lock)).await,
            None => Ok(()),
        }
    }

    async fn check_watched_step(&self, watch: Watch, dir: INodeNo, holds_a_lock: bool) -> Result<()> {
        let mount = &self.mount;
        let is_same_call = async || {
            callers::waiting_call(self.pid).await.zip(watch.call.as_ref()).map(|(now, then)| now == *then)
        };
        // A thread whose call is unknown may have gone on to another, in which it holds a lock.
        let follow = async |id, at_length| match at_length {
            _ if holds_a_lock => {}
            true => _ = mount.follow_at_length(id).await,
            false => _ = timeout(PATIENCE, mount.follow_aside(id)).await,
        };
        match watch.step {
            NextStep::Climbs { from, ref parents } if parents.contains(&dir) => {
                let is_same_call = is_same_call().await;
                if is_same_call != Some(false) && !mount.is_parent(dir, from).await {
                    follow(from, is_same_call.is_some()).await;
                    return Err(Errno::Stale);
                }
            }
            // The try has failed, and this is the last walk. It may meet more directories that have moved.
            NextStep::Moves(id) if id != dir && !holds_a_lock => {
                let is_same_call = is_same_call().await;
                if is_same_call != Some(false) {
                    // Any other directory can be given a second node id, if the kernel's locks stay taken.
                    if mount.kernel.is_in_doubt(id) {
                        let must_succeed = self.must_keep_its_id(id).await;
                        follow(id, must_succeed && is_same_call.is_some()).await;
                    }
                    mount.save_all_mounts().await;
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// On the way up. The helper's walk to its new place passes all that is above. Says whether the kernel then surely has `start`
    /// itself under its true parent. Each directory that a walk climbs to gets a check of its own.
    async fn follow_first_that_has_left(self, start: INodeNo) -> bool {
        let (mount, kernel) = (&self.mount, &self.mount.kernel);
        let climbs = callers::climb_of(self.pid).map(|climb| climb != Climb::None).shared();
        let (mut id, mut is_in_place) = (start, true);
        for _ in 0..MAX_CHECKED_DEPTH {
            let Some(position) = kernel.position(id).filter(|_| kernel.fixed(id).is_none()) else { break };
            if kernel.directory(id).is_none_or(|attr| attr.core.seal == Seal::Permanent) {
                break;
            }
            let is_unsettled = match kernel.is_resting(id) && !climbs.clone().await {
                true => None,
                false if kernel.is_in_doubt(id) || kernel.has_dropped(id) => Some(true),
                false => mount.has_left(id, &position).await,
            };
            // Another caller may have had the kernel try a move meanwhile.
            is_in_place &= id != start || is_unsettled == Some(false) && !kernel.is_in_doubt(id);
            if is_unsettled == Some(true) {
                // Any other check may be under a lock that the helper needs. With no stack to tell, the caller's patience ends that wait.
                if callers::stack(self.pid).await.is_some_and(|stack| !stack.walks()) {
                    return true;
                }
                let mut followed = mount.follow_aside(id).await;
                if followed == Followed::NotYet && climbs.clone().await {
                    followed = mount.follow_at_length(id).await;
                }
                return is_in_place || id == start && followed == Followed::Yes;
            }
            id = position.parent;
        }
        is_in_place
    }

    /// False only if none of the caller's mounts shows the directory. From a bind's own root, `..` leads out of the bind.
    async fn may_see(&self, dir: INodeNo) -> bool {
        let (kernel, thread) = (&self.mount.kernel, self.pid);
        let (device, paths) = (kernel.device().to_owned(), kernel.directory_paths(dir));
        let look = move || {
            let places = table::places_in(callers::mount_points::table_of(thread)?.as_bytes(), &device);
            let shows = |path: &std::path::PathBuf| places.iter().any(|place| place.way_to(path).is_some());
            Ok(places.is_empty() || paths.is_empty() || paths.iter().any(shows))
        };
        callers::aside(look).await != Ok(false)
    }
}

impl Shared {
    /// For a directory that has been removed, and so moves no more.
    pub(in crate::live) async fn learn_last_parent(&self, dir: INodeNo) {
        if let Ok(handle) = self.kernel.handle(dir) {
            self.kernel.note_last_parent(dir, self.client.last_parent(handle).await.ok());
        }
    }

    /// False if that is unknown. The name is asked for first, since that needs no rank but the parent's.
    async fn is_parent(self: &Arc<Self>, parent: INodeNo, dir: INodeNo) -> bool {
        let kernel = &self.kernel;
        let Some(position) = kernel.position(dir) else { return false };
        if kernel.is_removed_from(parent, dir)
            || position.parent == parent && self.has_left(dir, &position).await == Some(false)
        {
            return true;
        }
        let (Ok(handle), Ok(parents)) = (kernel.handle(dir), kernel.handle(parent)) else { return false };
        match self.client.parent(&Caller::root(), handle).await.map_err(Errno::from) {
            Ok(found) => found.handle.ino == parents.ino,
            Err(Errno::NotFound) => {
                self.learn_last_parent(dir).await;
                kernel.is_removed_from(parent, dir)
            }
            Err(_) => false,
        }
    }
}
