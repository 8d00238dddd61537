//! Which of many open files may have changed, at a cost that does not depend on how many they are.
//!
//! A file is *watched* for as long as its core stays in the cache, at one version. No rank knows of that: any change must first
//! revoke the core. So after a [review](ClientMachine::review_watches), each file that is still watched is as it was, if its
//! rank's lease runs.

use std::collections::BTreeMap;

use rankfs_proto::{Handle, Ino, Instant, Resource};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{
    ClientMachine, SessionId,
    cache::{Table, Watcher},
};

#[derive(Default)]
pub struct WatchReview {
    /// These are watched no more.
    pub ended: Vec<Ino>,
    /// One file of each rank whose lease has run out. A query about it renews that.
    pub unsure: Vec<Handle>,
}

#[derive(Default)]
pub(super) struct Watches(BTreeMap<SessionId, Watched>);

/// The files whose cores are in one session's table.
#[derive(Default)]
struct Watched {
    /// Each with its version, and the capability under which that is cached.
    files: FxHashMap<Ino, (u64, Resource)>,
    by_resource: FxHashMap<Resource, FxHashSet<Ino>>,
}

impl Watched {
    fn add(&mut self, table: &mut Table, file: Ino, version: u64) -> bool {
        let resource =
            table.resource_of_core(file).filter(|_| table.core(file).is_some_and(|it| it.version == version));
        let Some(resource) = resource else { return false };
        self.remove(file);
        self.files.insert(file, (version, resource));
        self.by_resource.entry(resource).or_default().insert(file);
        true
    }

    fn remove(&mut self, file: Ino) -> Option<u64> {
        let (version, resource) = self.files.remove(&file)?;
        if self.by_resource.get_mut(&resource).is_some_and(|files| files.remove(&file) && files.is_empty()) {
            self.by_resource.remove(&resource);
        }
        Some(version)
    }

    /// Returns those that the table no longer vouches for.
    fn review(&mut self, table: &mut Table) -> Vec<Ino> {
        let mut suspects: Vec<_> = match table.take_losses(Watcher::Files) {
            Some(lost) => lost.iter().filter_map(|it| self.by_resource.get(it)).flatten().copied().collect(),
            None => self.files.keys().copied().collect(),
        };
        suspects.retain(|&file| self.remove(file).is_some_and(|version| !self.add(table, file, version)));
        suspects
    }
}

impl ClientMachine {
    /// Begins to watch each of the `new` files that is cached at its version, and ends each watch that the cache no longer vouches
    /// for as of `now`. With `ends_unsure`, so it does all those of a rank whose lease had run out by then.
    pub fn review_watches(&mut self, now: Instant, new: &[(Handle, u64)], ends_unsure: bool) -> WatchReview {
        let (mut review, has_stopped) = (WatchReview::default(), self.has_stopped());
        // First, so that a watch at a newer version does not hide the end of an older one.
        self.watches.0.retain(|id, watched| {
            match self.sessions.get_mut(&id.rank).filter(|it| it.id == *id && !has_stopped) {
                Some(session) => review.ended.append(&mut watched.review(&mut session.cache)),
                None => review.ended.extend(std::mem::take(watched).files.into_keys()),
            }
            !watched.files.is_empty()
        });
        for &(file, version) in new {
            let is_watched = self.sessions.get_mut(&self.routes.rank_of(file)).is_some_and(|session| {
                session.cache.watch_losses(Watcher::Files);
                self.watches.0.entry(session.id).or_default().add(&mut session.cache, file.ino, version)
            });
            review.ended.extend((!is_watched).then_some(file.ino));
        }
        for (&SessionId { rank, .. }, watched) in &mut self.watches.0 {
            if self.sessions[&rank].cache.has_lease(now) {
            } else if ends_unsure {
                review.ended.extend(std::mem::take(watched).files.into_keys());
            } else {
                review.unsure.extend(watched.files.keys().next().map(|&ino| Handle { ino, rank }));
            }
        }
        review
    }

    pub fn end_watch(&mut self, file: Ino) {
        self.watches.0.values_mut().for_each(|watched| _ = watched.remove(file));
    }
}
