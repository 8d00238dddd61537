//! Files that a job uses without opening them: by an `O_PATH` descriptor, or as either end of a bind mount.
//!
//! No request tells of those. But a kernel keeps an inode only for its entries. So the mount has the unused entries dropped,
//! and takes whatever stays to be in use. Before Linux 6.18 that can be done only by name, which also detaches whatever is
//! mounted on the entry. So such a mount first searches `/proc`, and leaves alone what that shows to be held. See journal 410.

use std::{
    sync::{Arc, Weak},
    time::Duration,
};

use futures::{StreamExt, stream};
use rankfs_client::{Ending, SessionEnd};
use rankfs_fuse::INodeNo;
use rankfs_proto::{Caller, Errno, Ino, Name};
use rustc_hash::FxHashSet;
use tokio::{
    sync::{
        Semaphore,
        broadcast::{Receiver, error::RecvError},
    },
    time::{Instant, sleep, timeout, timeout_at},
};

use crate::{
    callers::{self, mount_points},
    fuse::readers::spawn_blocking,
    serve::Shared,
};

/// The kernel says in its own time that it has forgotten an inode. If it takes longer, an unused file counts as used.
const FORGOTTEN_WITHIN: Duration = Duration::from_secs(1);
const LOOK_EVERY: Duration = Duration::from_millis(2);
/// To search and to drop names. After 5 s in all, the client would claim even the files that the kernel has never had.
const PATIENCE_OF_AN_EXPIRY: Duration = Duration::from_millis(3500);
const CHECKED_AT_ONCE: usize = 16;
/// Each takes a thread of the helper's.
static DROPS_BY_NAME: Semaphore = Semaphore::const_new(CHECKED_AT_ONCE);

impl Shared {
    /// Those of these unlinked inodes that must stay for now. One that nobody uses has been forgotten by a later census.
    pub fn unlinked_in_use(self: &Arc<Self>, unlinked: Vec<Ino>) -> Vec<Ino> {
        let directories = self.kernel.removed_directories_in_use(&unlinked);
        let files = self.kernel.files_among(unlinked);
        for dir in self.kernel.lacking_last_parents(&directories) {
            let mount = self.clone();
            tokio::spawn(async move { mount.learn_last_parent(dir).await });
        }
        let (mount, in_use) = (self.clone(), [&directories[..], &files].concat());
        tokio::spawn(async move {
            mount.kernel.end_watches_of_those_that_stay(&files).await;
            mount.drop_entries_of_unlinked(&files).await;
        });
        in_use
    }

    /// Those of these files whose names must not expire.
    pub async fn named_in_use(&self, files: Vec<Ino>) -> Vec<Ino> {
        let mut files = self.kernel.files_among(files);
        // The client claims those by itself.
        files.retain(|&file| !self.files.is_open(file));
        if self.kernel.drop_unused_entries(&files).await {
            return self.those_that_stay(files).await;
        }
        // The search misses some holders, such as a descriptor in a socket. So it can prove a use, but never the lack of one.
        let until = Instant::now() + PATIENCE_OF_AN_EXPIRY;
        let held = self.those_that_may_be_held(files.clone(), PATIENCE_OF_AN_EXPIRY).await;
        let is_held = FxHashSet::from_iter(&held);
        files.retain(|file| !is_held.contains(file));
        let drops = stream::iter(files.clone())
            .for_each_concurrent(CHECKED_AT_ONCE, |file| self.drop_living_names(file));
        _ = timeout_at(until, drops).await;
        [held, self.those_that_stay(files).await].concat()
    }

    /// Whoever holds such an entry keeps the file, though `/proc` shows its path as deleted from then on.
    async fn drop_living_names(&self, file: Ino) {
        let (kernel, id) = (self.kernel.clone(), self.kernel.id(file));
        let Some(_dropping) = self.kernel.begin_dropping_names(id) else { return };
        let turn = DROPS_BY_NAME.acquire().await;
        // A notice can outlast the census, while it waits for its directory's lock. It keeps its turn until then.
        let notify = move || {
            let _turn = turn;
            kernel.names_of(id).iter().for_each(|(dir, name)| kernel.drop_name((*dir, name)));
        };
        _ = spawn_blocking(notify).await;
        self.kernel.drop_helpers_names(id).await;
    }

    /// An evicted session counts as using nothing. The client opens its open files again, and this is the same for the rest.
    pub async fn check_unopened_after_evictions(mount: Weak<Shared>, mut ends: Receiver<SessionEnd>) {
        loop {
            match (ends.recv().await, mount.upgrade()) {
                (Err(RecvError::Closed), _) | (_, None) => return,
                (Ok(end), _) if end.why != Ending::Evicted => {}
                // Each by itself, since one may wait for a rank that is down.
                (_, Some(mount)) => drop(tokio::spawn(mount.stop_if_any_was_purged())),
            }
        }
    }

    async fn stop_if_any_was_purged(self: Arc<Self>) {
        // The search comes first, so that neither a watch nor an overlay's cache stops the node, and other files keep their pages.
        let suspects = self.those_that_may_be_held(self.kernel.unopened_files(), Duration::MAX).await;
        let check = async |file: Ino| {
            let Ok(handle) = self.kernel.handle(self.kernel.id(file)) else { return };
            // As an open does, this keeps it from a census that is under way.
            if self.client.core(&Caller::root(), handle).await.is_err_and(|it| it.errno() == Errno::Stale) {
                self.drop_entries_of_unlinked(&[file]).await;
                if !self.those_that_stay(vec![file]).await.is_empty() {
                    self.client.stop_for_purged_file(file);
                }
            }
        };
        stream::iter(suspects).for_each_concurrent(CHECKED_AT_ONCE, check).await;
    }

    async fn those_that_stay(&self, mut files: Vec<Ino>) -> Vec<Ino> {
        let until = Instant::now() + FORGOTTEN_WITHIN;
        while !files.is_empty() && Instant::now() < until {
            sleep(LOOK_EVERY).await;
            files = self.kernel.files_among(files);
        }
        files
    }

    /// All but those of which `/proc` shows in time that they are not.
    async fn those_that_may_be_held(&self, mut files: Vec<Ino>, patience: Duration) -> Vec<Ino> {
        if files.is_empty() {
            return files;
        }
        let device = self.kernel.device().to_owned();
        let search = move || callers::held_by_path(&device).ok().zip(mount_points::bound_names(&device).ok());
        if let Ok(Ok(Some((numbers, names)))) = timeout(patience, spawn_blocking(search)).await {
            files.retain(|&file| numbers.contains(&file.shown()) || self.kernel.may_be_bound(file, &names));
        }
        files
    }

    async fn drop_entries_of_unlinked(&self, files: &[Ino]) {
        if self.kernel.drop_unused_entries(files).await {
            return;
        }
        let drop_by_name = async |file: Ino| {
            let id = self.kernel.id(file);
            let Some(_dropping) = self.kernel.begin_dropping_names(id) else { return };
            let _turn = DROPS_BY_NAME.acquire().await;
            for place in self.kernel.names_of(id) {
                self.drop_entry(id, place).await;
            }
            self.kernel.drop_helpers_names(id).await;
        };
        stream::iter(files.iter().copied()).for_each_concurrent(CHECKED_AT_ONCE, drop_by_name).await;
    }

    /// A look-up in vain drops only the old file's entry. A notice drops whatever has the name by then, so it is only for a
    /// directory that no path leads to.
    async fn drop_entry(&self, id: INodeNo, place: (INodeNo, Name)) {
        let kernel = self.kernel.clone();
        if self.is_way_to(place.0).await
            && let Some(path) = kernel.path_of(&place)
        {
            _ = kernel.walk(path).await;
        }
        let notify = move || {
            if kernel.file_at(&place).is_some_and(|(there, _)| there == id) {
                kernel.note_no_file_at(&place);
                kernel.drop_name((place.0, &place.1));
            }
        };
        _ = spawn_blocking(notify).await;
    }
}
