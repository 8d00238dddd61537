//! Inodes that have lost their last name, and that the kernel still has.
//!
//! It may be using one that it has not opened. So a file is kept from being purged for as long as the kernel
//! has it, and at each census the kernel is made to forget it if it can.
//!
//! It also keeps an inode that inotify watches, until it drops a name of it and finds no links. It has been given a
//! [spare one](super::links), so the [helper](crate::helper) looks up those that stay, and is told that they have none.
//! If this mount has removed the file, that does not wait for a census.

use std::{
    mem,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::{Duration, Instant},
};

use futures::future::join_all;
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use rankfs_fuse::{INodeNo, Notifier};
use rankfs_proto::{Counts, Ino, Kind};
use rustc_hash::FxHashSet;
use tokio::{
    sync::Semaphore,
    time::{sleep, timeout},
};

use super::links::with_spare_link;
use crate::{Kernel, PATIENCE_UNDER_A_LOCK, callers, helper, nodes::inodes::Known, readers::spawn_blocking};

/// Each takes a thread of the helper's.
const LOOK_UPS_FOR_A_CENSUS: usize = 256;
static LOOK_UPS_AFTER_REMOVALS: Semaphore = Semaphore::const_new(8);
/// The kernel mostly says within this time that it has forgotten an inode. If it is slower, a look-up is wasted.
const FORGOTTEN_WITHIN: Duration = Duration::from_millis(100);

/// A look at all processes, which takes too long for a census to wait for it.
#[derive(Default)]
pub(crate) struct Search {
    /// When the last that has ended began, and what it found.
    found: Mutex<(Option<Instant>, FxHashSet<u64>)>,
    is_searching: AtomicBool,
}

/// Asks the kernel to forget those that it is not using, and says whether it can be asked.
pub(crate) fn ask_to_forget(notifier: &Notifier, ids: &[INodeNo]) -> bool {
    !notifier
        .prune(ids)
        .is_err_and(|error| matches!(error.raw_os_error(), Some(libc::ENOTSUP | libc::EINVAL)))
}

/// While it lasts, a later census does not begin to drop the same file's names.
pub struct Dropping<'a>(&'a Kernel, INodeNo);

impl Drop for Dropping<'_> {
    fn drop(&mut self) {
        self.0.inodes.with(self.1, |known| known.links.are_names_being_dropped = false);
    }
}

fn is_ordinary_file(known: &Known) -> bool {
    known.attr.core.kind != Kind::Directory && known.tree.is_none()
}

impl Kernel {
    pub fn note_lost_name(&self, id: INodeNo) {
        self.inodes.with(id, |known| known.links.has_lost_a_name = true);
    }

    pub fn may_be_kept_for_a_watch(&self, id: INodeNo) -> bool {
        self.inodes.with(id, |known| known.links.has_lost_a_name && known.openings == 0)
    }

    /// Has the kernel tell a file's watchers that it is deleted. Any file that nothing keeps is forgotten at its
    /// removal or when its other entries are dropped, and so costs no request.
    pub async fn end_watches(&self, id: INodeNo, is_deleted: impl Future<Output = bool>) {
        let stays = async || {
            sleep(FORGOTTEN_WITHIN).await;
            self.may_be_kept_for_a_watch(id)
        };
        if !(stays().await && self.drop_entries_of(id).await && stays().await) {
            return;
        }
        self.inodes.with(id, |known| known.links.has_lost_a_name = false);
        if is_deleted.await {
            let _turn = LOOK_UPS_AFTER_REMOVALS.acquire().await;
            self.inodes.with(id, |known| known.links.is_unlinked = true);
            _ = self.helper.look_up(id, 0).await;
            self.drop_entries_of(id).await;
        }
    }

    /// Those that are not in use. Says whether the kernel can do that.
    async fn drop_entries_of(&self, id: INodeNo) -> bool {
        let Some(notifier) = self.notifier.get().cloned() else { return false };
        matches!(spawn_blocking(move || notifier.prune(&[id])).await, Ok(Ok(())))
    }

    /// The same for many files.
    pub async fn drop_unused_entries(&self, files: &[Ino]) -> bool {
        let Some(notifier) = self.notifier.get().filter(|_| !files.is_empty()).cloned() else { return true };
        let ids: Vec<_> = files.iter().map(|&file| self.id(file)).collect();
        spawn_blocking(move || ask_to_forget(&notifier, &ids)).await.unwrap_or(false)
    }

    /// For a kernel that cannot. None if that is under way, or if the file is open and so would stay.
    pub fn begin_dropping_names(&self, id: INodeNo) -> Option<Dropping<'_>> {
        let begin = |known: &mut Known| {
            known.openings == 0 && !mem::replace(&mut known.links.are_names_being_dropped, true)
        };
        self.inodes.with(id, begin).then(|| Dropping(self, id))
    }

    /// Has the helper look the file up [in vain](Self::is_look_up_in_vain) by each name that it has used.
    pub async fn drop_helpers_names(&self, id: INodeNo) {
        for name in self.inodes.with(id, |known| mem::take(&mut known.helpers_names)) {
            _ = self.helper.walk_to_own(&name).await;
        }
    }

    pub fn is_look_up_in_vain(&self, thread: u32, id: INodeNo) -> bool {
        self.inodes.with(id, |known| known.links.are_names_being_dropped) && self.is_only_walking(thread)
    }

    /// Those that the kernel has, outside sealed trees, and that are no directories.
    pub fn files_among(&self, mut inodes: Vec<Ino>) -> Vec<Ino> {
        inodes.retain(|&ino| self.inodes.with(self.id(ino), |known| is_ordinary_file(known)));
        inodes
    }

    /// All such that have contents to lose, and are not open.
    pub fn unopened_files(&self) -> Vec<Ino> {
        let found = self.inodes.last_found(|known| {
            is_ordinary_file(known)
                && matches!(known.attr.core.kind, Kind::File | Kind::Symlink)
                && known.openings == 0
        });
        found.into_iter().filter_map(|(id, _)| Some(self.handle(id).ok()?.ino)).collect()
    }

    /// Whether the kernel has had it by any of these names.
    pub fn may_be_bound(&self, file: Ino, names: &FxHashSet<Vec<u8>>) -> bool {
        self.inodes.with(self.id(file), |known| {
            let mut places = known.other_places.iter().chain([&known.found_as]);
            places.any(|(_, name)| names.contains(&**name))
        })
    }

    /// For a census of these unlinked files. Those that an earlier one has named may be kept only by a watch.
    pub async fn end_watches_of_those_that_stay(&self, files: &[Ino]) {
        let has_stayed = |&id: &INodeNo| {
            self.inodes
                .with(id, |known| mem::replace(&mut known.links.is_unlinked, true) && known.openings == 0)
        };
        let stayed: Vec<_> = files.iter().map(|&file| self.id(file)).filter(has_stayed).collect();
        let chosen = stayed.choose_multiple(&mut rand::rng(), LOOK_UPS_FOR_A_CENSUS);
        // One that is late keeps its file until the next census.
        _ = timeout(PATIENCE_UNDER_A_LOCK, join_all(chosen.map(|&id| self.helper.look_up(id, 0)))).await;
    }

    /// A removed directory that is in use is needed only for its extended attributes, since the mount remembers the others,
    /// and until the mount has learned whether its `..` is the kernel's.
    /// And only those above an open one show that it is inside a credential's path.
    pub fn removed_directories_in_use(&self, unlinked: &[Ino]) -> Vec<Ino> {
        let above_openings = self.inodes.directories.lock().above_openings();
        let (above, others): (Vec<_>, Vec<_>) = unlinked.iter().partition(|ino| above_openings.contains(ino));
        let is_needed = |&ino: &Ino| {
            let has_xattrs = |id| self.directory(id).is_some_and(|attr| attr.core.has_xattrs);
            self.latest_id(ino).is_some_and(|id| has_xattrs(id) || self.lacks_last_parent(id))
        };
        let (open, closed) = others
            .into_iter()
            .filter(is_needed)
            .partition(|&ino| self.inodes.directories.lock().is_open(ino));
        [above, open, self.entered_among(closed)].concat()
    }

    /// Those of these removed directories that are seen to be in use, and whose last parents the mount has yet to ask for.
    pub fn lacking_last_parents(&self, removed: &[Ino]) -> Vec<INodeNo> {
        let is_used = |ino: &&Ino| {
            let is_open = self.inodes.directories.lock().is_open(**ino);
            is_open || self.working_directories.found.lock().1.contains(&ino.shown())
        };
        let ids = removed.iter().filter(is_used).filter_map(|&ino| self.latest_id(ino));
        ids.filter(|&id| self.lacks_last_parent(id)).collect()
    }

    /// None unless the kernel has that directory.
    fn latest_id(&self, dir: Ino) -> Option<INodeNo> {
        let latest = self.inodes.directories.lock().latest(dir);
        latest.or_else(|| self.position(self.id(dir)).map(|_| self.id(dir)))
    }

    /// Each counts as entered until a search that began after its first census has succeeded.
    fn entered_among(&self, mut removed: Vec<Ino>) -> Vec<Ino> {
        let search = self.working_directories.clone();
        let (now, (began, found)) = (Instant::now(), search.found.lock().clone());
        removed.retain(|&ino| {
            self.inodes.with(self.latest_id(ino).unwrap_or(self.id(ino)), |known| {
                began < Some(*known.links.first_census.get_or_insert(now)) || found.contains(&ino.shown())
            })
        });
        if !removed.is_empty() && !search.is_searching.swap(true, Relaxed) {
            let device = self.device().to_owned();
            spawn_blocking(move || {
                if let Ok(found) = callers::unopened_directories(&device) {
                    *search.found.lock() = (Some(now), found);
                }
                search.is_searching.store(false, Relaxed);
            });
        }
        removed
    }

    /// The counts with which to answer a look-up in `dir`.
    pub(crate) fn counts_to_keep(&self, dir: INodeNo, id: INodeNo, counts: Counts) -> Counts {
        let is_unlinked = self.inodes.with(id, |known| {
            // A removal that was lost gives the name back.
            known.links.is_unlinked &= dir == helper::DIRECTORY;
            known.links.is_unlinked
        });
        if is_unlinked { Counts { links: 0, ..counts } } else { with_spare_link(counts) }
    }
}
