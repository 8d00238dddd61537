//! Inodes that have lost their last name, and that the kernel still has.
//!
//! It may be using one that it has not opened here: as the source of a bind mount, or through an `O_PATH` descriptor.
//! It does not say which, but it can be asked to forget those that it is not using. So an inode is kept from being
//! purged for as long as the kernel has it, and at each census the kernel is asked to forget it.
//!
//! It also keeps an inode that inotify watches, until it drops a name of it and finds no links. It has been given a
//! [spare one](super::links), so the [helper](super::helper) looks up those that stay, and is told that they have none.
//! If this mount has removed the file, that does not wait for a census.

use std::{
    hash::Hash,
    io, mem,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use fuser::{INodeNo, Notifier};
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use rankfs_proto::{Counts, Ino, Kind};
use rustc_hash::FxHashSet;
use tokio::{sync::Semaphore, time::sleep};

use super::{Kernel, helper, inodes::Known, links::with_spare_link};
use crate::{convert, mount_points, process};

/// Each takes a thread of the helper's.
const LOOK_UPS_FOR_A_CENSUS: usize = 256;
static LOOK_UPS_AFTER_REMOVALS: Semaphore = Semaphore::const_new(8);
/// The kernel mostly says within this time that it has forgotten an inode. If it is slower, a look-up is wasted.
const FORGOTTEN_WITHIN: Duration = Duration::from_millis(100);

/// Before Linux 6.18 the kernel cannot be asked, and would keep deleted files for as long as it had memory to spare.
#[derive(Default)]
pub(super) struct CannotForget(Arc<AtomicBool>);

/// A look at all processes, which takes too long for a census to wait for it.
#[derive(Default)]
pub(super) struct Search<T> {
    /// When the last that has ended began, and what it found.
    found: Mutex<(Option<Instant>, FxHashSet<T>)>,
    is_searching: AtomicBool,
}

/// Asks the kernel to forget those that it is not using, and says whether it can be asked. `fuser` refuses by itself to
/// ask an older one.
pub(super) fn ask_to_forget(notifier: &Notifier, ids: &[INodeNo]) -> bool {
    !notifier
        .prune(ids)
        .is_err_and(|error| matches!(error.raw_os_error(), Some(libc::ENOTSUP | libc::EINVAL)))
}

fn number(known: &Known) -> u64 {
    convert::shown(known.attr.handle.ino).0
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
        matches!(crate::readers::spawn_blocking(move || notifier.prune(&[id])).await, Ok(Ok(())))
    }

    /// Those of these unlinked inodes that must stay for now.
    ///
    /// A removed directory that is in use is needed only for its extended attributes, since the mount remembers the others.
    /// And only those above an open one show that it is inside a credential's path.
    pub fn unlinked_in_use(&self, unlinked: impl Iterator<Item = Ino>) -> Vec<Ino> {
        let above_openings = self.inodes.directories.lock().above_openings();
        let (directories, others): (Vec<_>, Vec<_>) = unlinked.partition(|ino| above_openings.contains(ino));
        let has_xattrs = |&ino: &Ino| self.directory(self.id(ino)).is_some_and(|attr| attr.core.has_xattrs);
        let (open, closed) = others
            .iter()
            .copied()
            .filter(has_xattrs)
            .partition(|&ino| self.inodes.directories.lock().is_open(ino));
        let entered =
            self.found_among(closed, &self.working_directories, process::unopened_directories, number);
        [directories, open, entered, self.unlinked_files_in_use(others.into_iter())].concat()
    }

    fn unlinked_files_in_use(&self, unlinked: impl Iterator<Item = Ino>) -> Vec<Ino> {
        let cannot_forget = self.cannot_forget.0.clone();
        let Some(notifier) = self.notifier.get().cloned() else { return Vec::new() };
        let is_known = |&ino: &Ino| {
            self.inodes
                .with(self.id(ino), |known| known.attr.core.kind != Kind::Directory && known.tree.is_none())
        };
        let known: Vec<_> = unlinked.filter(is_known).collect();
        if cannot_forget.load(Relaxed) {
            // Such a kernel's inodes are kept only if a descriptor names them, or a bind mount has their name.
            let mut kept = self.found_among(known.clone(), &self.held_by_path, process::held_by_path, number);
            let name = |known: &Known| known.found_as.1.to_vec();
            kept.extend(self.found_among(known, &self.binds, mount_points::bound_names, name));
            kept.sort_unstable();
            kept.dedup();
            return kept;
        }
        let ids: Vec<_> = known.iter().map(|&ino| self.id(ino)).collect();
        let has_stayed = |&&id: &&INodeNo| {
            self.inodes
                .with(id, |known| mem::replace(&mut known.links.is_unlinked, true) && known.openings == 0)
        };
        let stayed: Vec<_> = ids.iter().filter(has_stayed).collect();
        stayed
            .choose_multiple(&mut rand::rng(), LOOK_UPS_FOR_A_CENSUS)
            .for_each(|&&id| drop(self.helper.look_up(id, 0)));
        if !ids.is_empty() {
            crate::readers::spawn_blocking(move || {
                cannot_forget.fetch_or(!ask_to_forget(&notifier, &ids), Relaxed);
            });
        }
        known
    }

    /// Each counts as found until a search that began after its first census has succeeded.
    fn found_among<T: Clone + Eq + Hash + Send + 'static>(
        &self,
        mut unlinked: Vec<Ino>,
        search: &Arc<Search<T>>,
        look: fn(&str) -> io::Result<FxHashSet<T>>,
        key: impl Fn(&Known) -> T,
    ) -> Vec<Ino> {
        let (now, (began, found)) = (Instant::now(), search.found.lock().clone());
        unlinked.retain(|&ino| {
            self.inodes.with(self.id(ino), |known| {
                began < Some(*known.links.first_census.get_or_insert(now)) || found.contains(&key(known))
            })
        });
        if !unlinked.is_empty() && !search.is_searching.swap(true, Relaxed) {
            let (search, device) = (search.clone(), self.device().to_owned());
            crate::readers::spawn_blocking(move || {
                if let Ok(found) = look(&device) {
                    *search.found.lock() = (Some(now), found);
                }
                search.is_searching.store(false, Relaxed);
            });
        }
        unlinked
    }

    /// The counts with which to answer a look-up in `dir`.
    pub(super) fn counts_to_keep(&self, dir: INodeNo, id: INodeNo, counts: Counts) -> Counts {
        let is_unlinked = self.inodes.with(id, |known| {
            // A removal that was lost gives the name back.
            known.links.is_unlinked &= dir == helper::DIRECTORY;
            known.links.is_unlinked
        });
        if is_unlinked { Counts { links: 0, ..counts } } else { with_spare_link(counts) }
    }
}
