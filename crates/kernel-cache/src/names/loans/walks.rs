//! The walks that do more than pass through directories.
//!
//! A rename or an `rmdir` must look its names up, because the workarounds in [`kernel`](crate::kernel_cache) go by what those
//! look-ups found. A call that the mount does not know may be either.
//!
//! Those names are in the caller's memory, and to read that at each check would take longer than the rest of the call. So it is not
//! read for a directory that has nothing to lend, nor while a walk from the top goes on down the way that it was seen to have.
//!
//! So must a *privileged* caller, in any directory that is closed to it. That is one whom the kernel lets through any directory
//! and the ranks do not: a squashed root, or another user with a capability.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use rankfs_fuse::INodeNo;
use rankfs_proto::{Caller, Errno, Name};
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::Loans;
use crate::callers::{self, Paths, Purpose, UNSEEN};

/// How often a thread is looked at, until it has left its call.
const LOOK_EVERY: Duration = Duration::from_millis(50);
const MAX_CHECKED: usize = 16_384;

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Walk {
    purpose: Purpose,
    pub privileged: Option<Caller>,
    call: Option<String>,
    /// Counts the checks of its thread.
    serial: u64,
    /// The directories that its thread has checked with no look at its paths.
    checked: FxHashSet<INodeNo>,
    /// The last that it has checked, if it has come straight down to that from the top.
    #[serde(skip)]
    reached: Option<INodeNo>,
}

impl Walk {
    pub fn must_look_up(&self, dir: INodeNo, name: &Name) -> bool {
        matches!(&self.purpose, Purpose::Change(paths) if paths.names.contains(name))
            || self.checked.contains(&dir)
    }

    fn paths_of(&self, call: &str) -> Option<&Paths> {
        match &self.purpose {
            Purpose::Change(paths) if self.call.as_deref() == Some(call) => Some(paths),
            _ => None,
        }
    }

    /// Its paths, without the way so far, if this is its next step. Two calls can have the same text. But no call ends before
    /// its way does unless it cannot get through, and then the next does not begin just there.
    fn paths_after(&self, call: &str, (dir, name): (INodeNo, &Name)) -> Option<Paths> {
        let Paths { names, way } = self.paths_of(call).filter(|_| self.reached == Some(dir))?;
        let step = way.iter().position(|it| it == name)?;
        Some(Paths { names: names.clone(), way: way[step + 1..].to_vec() })
    }
}

/// Where a check has a change's paths from.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Source {
    Memory,
    EarlierStep,
    /// It needs none. The walk keeps those that it may have for other directories.
    Nowhere,
}

impl Loans {
    /// The first thing for any request for a directory's attributes.
    pub async fn begin_check(self: &Arc<Self>, thread: u32, privileged: Option<Caller>, id: INodeNo) {
        let source = Mutex::new(Source::Memory);
        let known = |call: &str| {
            let (paths, from) = self.known_paths(thread, call, id)?;
            *source.lock() = from;
            Some(paths)
        };
        let (purpose, call) = match Purpose::of(thread, known).await {
            (Purpose::Stack, _) => return self.close().await,
            (Purpose::Pass, call) if privileged.is_none() => (Purpose::Pass, call),
            _ if self.kernel.is_the_helper(thread) => return,
            seen => seen,
        };
        let (source, mut book) = (source.into_inner(), self.book.lock());
        if purpose == Purpose::Pass && privileged.is_none() && !book.walks.contains_key(&thread) {
            return;
        }
        let (serial, mut checked) = match book.walks.remove(&thread) {
            Some(last) => (last.serial + 1, last.checked),
            None => {
                tokio::spawn(self.clone().await_end(thread));
                Default::default()
            }
        };
        if purpose == Purpose::Unknown || source == Source::Nowhere {
            // No one call checks nearly so many, and `check_not_lent` catches a rename that this makes us miss.
            if checked.len() >= MAX_CHECKED {
                checked.clear();
            }
            checked.insert(id);
            book.doubt_names_in(id);
        } else {
            checked.clear();
        }
        if let Purpose::Change(paths) = &purpose {
            paths.names.iter().for_each(|name| book.doubt_name(name));
        }
        let is_from_the_top =
            source == Source::EarlierStep || (source == Source::Memory && id == INodeNo::ROOT);
        let reached = is_from_the_top.then_some(id);
        book.walks.insert(thread, Walk { purpose, privileged, call, serial, checked, reached });
    }

    fn known_paths(&self, thread: u32, call: &str, id: INodeNo) -> Option<(Paths, Source)> {
        // If that is out of date, a new subdirectory is only lent later.
        let has_subdirectories = self.kernel.directory(id).is_none_or(|dir| dir.counts.links > 2);
        let (position, book) = (self.kernel.settled_position(id), self.book.lock());
        let walk = book.walks.get(&thread);
        if let Some(paths) = position.and_then(|it| walk?.paths_after(call, (it.parent, &it.name))) {
            return Some((paths, Source::EarlierStep));
        }
        let kept = || walk.and_then(|walk| walk.paths_of(call)).cloned().unwrap_or_default();
        (!has_subdirectories && book.names_in(id).is_empty()).then(|| (kept(), Source::Nowhere))
    }

    /// Whether the thread has been seen to be about to change this name, so that it has had to look that up.
    pub fn has_made_look_up(&self, thread: u32, dir: INodeNo, name: &Name) -> bool {
        self.book.lock().walks.get(&thread).is_some_and(|walk| walk.must_look_up(dir, name))
    }

    /// An overlay asks this of each layer, even of a mount's top, which it reaches with no check.
    pub async fn note_statfs(self: &Arc<Self>, thread: u32) {
        if thread == UNSEEN || Purpose::of(thread, |_| Some(Paths::default())).await.0 == Purpose::Stack {
            self.close().await;
        }
    }

    /// The kernel would move a lent name to where nobody knows of it. A rename or an `rmdir` gets so far only
    /// if the mount has misread its call, or if it has only just got the right. It is made to walk again, and that walk has to ask.
    pub fn check_not_lent(&self, place: &(INodeNo, Name)) -> Result<(), Errno> {
        let mut book = self.book.lock();
        if !book.has_name(place) {
            return Ok(());
        }
        book.doubt_name(&place.1);
        Err(Errno::Stale)
    }

    pub(super) async fn await_end(self: Arc<Self>, thread: u32) {
        let latest = |walk: &Walk| (walk.call.clone(), walk.serial);
        loop {
            sleep(LOOK_EVERY).await;
            let seen = latest(&self.book.lock().walks[&thread]);
            if callers::has_left(thread, seen.0.as_deref()).await {
                let mut book = self.book.lock();
                if book.walks[&thread].serial == seen.1 {
                    book.walks.remove(&thread);
                    return;
                }
            }
        }
    }

    /// A name that may no longer be lent is then taken back when its directory is next checked.
    pub fn doubt_all(&self) {
        self.book.lock().doubt_all();
    }

    /// Ends lending for good.
    async fn close(self: &Arc<Self>) {
        loop {
            let recalled = self.recalled.notified();
            {
                let mut book = self.book.lock();
                let Some(&name) = book.close().first() else { return };
                self.begin_recall(&mut book, name);
            }
            recalled.await;
        }
    }
}
