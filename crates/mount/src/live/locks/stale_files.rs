//! Which open files a lock's grant must renew.
//!
//! A grant does for its job's files what opening them again would. That is nothing for one that is as it was when it was opened or
//! last renewed, and the client's cache can vouch for that. So a grant costs the same however many such files are open.

use std::{mem, time::Duration};

use futures::future::join_all;
use parking_lot::Mutex;
use rankfs_client::Client;
use rankfs_fuse::INodeNo;
use rankfs_proto::{Caller, Handle, Ino, Instant};
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::time::timeout;

use crate::serve::Shared;

#[derive(Default)]
pub struct StaleFiles(Mutex<Files>);

/// Every open file that grants renew is in at least one of the first three.
#[derive(Default)]
struct Files {
    /// Opened or renewed since the last grant, at this version or a later one. Most are closed before the next.
    new: FxHashMap<Ino, (Handle, u64)>,
    /// The client has been asked to watch these. Those that it no longer does are stale too.
    watched: FxHashSet<Ino>,
    /// Each with whether a renewal that nobody waits for is under way.
    stale: FxHashMap<Ino, bool>,
    /// The client has yet to stop watching these.
    closed: Vec<Ino>,
    losses: u64,
}

pub struct StaleFile {
    pub ino: Ino,
    pub id: INodeNo,
    pub is_renewed_aside: bool,
}

impl Files {
    fn note_fresh(&mut self, file: Handle, version: u64) {
        let (_, oldest) = self.new.entry(file.ino).or_insert((file, version));
        *oldest = version.min(*oldest);
    }

    fn note_stale(&mut self, file: Ino) {
        self.stale.entry(file).or_default();
    }
}

impl StaleFiles {
    pub fn note_open(&self, file: Handle, version: Option<u64>) {
        let mut files = self.0.lock();
        match version {
            Some(version) => files.note_fresh(file, version),
            None => files.note_stale(file.ino),
        }
    }

    pub fn note_last_close(&self, file: Ino) {
        let mut files = self.0.lock();
        files.new.remove(&file);
        files.stale.remove(&file);
        if files.watched.remove(&file) {
            files.closed.push(file);
        }
    }

    /// The version must have been read before the renewal began.
    pub fn note_renewed(&self, file: Handle, version: u64) {
        let mut files = self.0.lock();
        if files.stale.remove(&file.ino).is_some() {
            files.note_fresh(file, version);
        }
    }

    /// Returns what it was, or none if the file is stale no more.
    pub fn set_renewed_aside(&self, file: Ino, is_so: bool) -> Option<bool> {
        self.0.lock().stale.get_mut(&file).map(|was| mem::replace(was, is_so))
    }

    /// Returns a file of each rank whose lease has run out, and the time.
    fn review(&self, client: &Client, losses: u64, as_of: Option<Instant>) -> (Vec<Handle>, Instant) {
        let mut files = self.0.lock();
        let new: Vec<_> = mem::take(&mut files.new).into_values().collect();
        files.watched.extend(new.iter().map(|(file, _)| file.ino));
        let (mut review, now) = client.review_watches(&mem::take(&mut files.closed), &new, as_of);
        // Any pages may then have bytes that no version has.
        if mem::replace(&mut files.losses, losses) != losses {
            review.ended.extend(&files.watched);
        }
        review.ended.into_iter().for_each(|file| files.note_stale(file));
        (review.unsure, now)
    }
}

impl Shared {
    /// All open files that may differ now from what the kernel has of them. It waits this long at most for a rank.
    pub(super) async fn stale_files(&self, patience: Duration) -> Vec<StaleFile> {
        let (stale, root) = (&self.open_files.stale, Caller::root());
        let (unsure, now) = stale.review(&self.client, self.files.losses(), None);
        if !unsure.is_empty() {
            _ = timeout(patience, join_all(unsure.into_iter().map(|file| self.client.core(&root, file))))
                .await;
            stale.review(&self.client, self.files.losses(), Some(now));
        }
        let files: Vec<_> = stale.0.lock().stale.iter().map(|(&ino, &is_aside)| (ino, is_aside)).collect();
        files
            .into_iter()
            .map(|(ino, is_renewed_aside)| StaleFile { ino, id: self.kernel.id(ino), is_renewed_aside })
            .collect()
    }
}
