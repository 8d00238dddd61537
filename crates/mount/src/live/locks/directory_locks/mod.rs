//! An `flock` on a directory, which the kernel grants by itself and tells no FUSE file system of.
//!
//! But a job can neither see nor change anything here without a request. So before each one, the mount looks in `/proc`
//! whether the job has locked a directory that it has open. If so, the request waits until the mount has that lock from
//! the rank too, and the mount keeps it for as long as the kernel's stands.
//!
//! If the mount may not see the job's descriptors, any lock that the kernel has on the directory counts as the job's.
//!
//! Looking is dear, so an opening that is listed before it has been locked is watched no longer (journal 435).

pub(in crate::live) mod circles;

use std::{
    collections::BTreeMap,
    ptr,
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::Duration,
};

use parking_lot::Mutex;
use rankfs_fuse::FileHandle;
use rankfs_proto::{Caller, Errno, Handle, Ino, lock::LockMode};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use self::circles::{Waiter, Waits};
use super::new_mark;
use crate::succession::Parts;
use crate::{
    callers::{self, Descriptor, Known, Look, UNSEEN, Unknown},
    live::{
        OpenFile,
        locks::jobs::{self, Process, Tenure, Tie},
    },
    serve::{Call, Result, Shared},
};

/// The C library's `opendir` has both, as do the programs that walk trees.
const FLAGS_FOR_LISTING: i32 = libc::O_DIRECTORY | libc::O_NONBLOCK;
/// Of one process's openings with those flags, which it has yet to list. Each costs all its requests a look.
const MAX_WATCHED_LISTINGS: usize = 16;
const LOOK_FOR_A_DRAIN_EVERY: Duration = Duration::from_millis(50);
const LOOK_FOR_THE_END_EVERY: Duration = Duration::from_millis(20);
/// How long a request waits for the rank's lock, before it looks whether its job still has the kernel's.
const LOOK_AGAIN_AFTER: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct DirectoryLocks {
    watchlist: Arc<Watchlist>,
    copies: Mutex<FxHashMap<Ino, Weak<RankLock>>>,
    pub(in crate::live) waits: Waits,
}

/// Every request looks here, and must not have to pass other jobs' openings.
#[derive(Default)]
struct Watchlist {
    /// Each opening is there under all its headings, with its address.
    entries: Mutex<BTreeMap<(Heading, usize), Weak<Watched>>>,
    has_any: AtomicBool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Heading {
    Directory(Ino),
    Opener(Tie),
}

/// An opening of a directory, which its opener's job may lock.
pub struct Watched {
    dir: Handle,
    opener: Process,
    /// The thread that opened it, if it did so with the flags for listing.
    lister: Option<u32>,
    /// Where it was last found.
    descriptors: Mutex<Vec<Descriptor>>,
    was_locked: AtomicBool,
    list: Arc<Watchlist>,
}

/// The rank's lock on one directory. The kernel keeps this mount's jobs apart, so they share it.
type RankLock = tokio::sync::Mutex<Option<Held>>;

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Held {
    opening: FileHandle,
    /// None until it has been granted.
    mode: Option<LockMode>,
    /// Those through which jobs were seen to have the kernel's lock.
    descriptors: Vec<Descriptor>,
    /// A request has gone ahead under it.
    is_relied_on: bool,
}

/// A lock that the kernel has granted.
struct Seen {
    watched: Arc<Watched>,
    descriptor: Descriptor,
    mode: LockMode,
    /// It cannot end while the caller waits. This is looked at only once that has had to wait.
    is_kept: bool,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SavedWatched {
    dir: Handle,
    opener: Process,
    lister: Option<u32>,
    descriptors: Vec<Descriptor>,
    was_locked: bool,
}

impl Held {
    fn covers(&self, seen: &Seen) -> bool {
        self.mode == Some(seen.mode) && self.descriptors.contains(&seen.descriptor)
    }
}

impl DirectoryLocks {
    pub fn may_have_any(&self) -> bool {
        self.watchlist.has_any.load(SeqCst)
    }

    pub fn watch(
        &self,
        SavedWatched { dir, opener, lister, descriptors, was_locked }: SavedWatched,
    ) -> Arc<Watched> {
        let (descriptors, was_locked, list) = (descriptors.into(), was_locked.into(), self.watchlist.clone());
        let watched = Arc::new(Watched { dir, opener, lister, descriptors, was_locked, list });
        let mut entries = self.watchlist.entries.lock();
        entries.extend(watched.keys().map(|key| (key, Arc::downgrade(&watched))));
        self.watchlist.has_any.store(true, SeqCst);
        watched
    }

    /// None while one is being taken or given up.
    fn all_held(&self) -> Option<Vec<Held>> {
        let copies: Vec<_> = self.copies.lock().values().filter_map(Weak::upgrade).collect();
        let held: Option<Vec<_>> = copies.iter().map(|copy| Some(copy.try_lock().ok()?.clone())).collect();
        Some(held?.into_iter().flatten().collect())
    }

    pub fn is_at_rest(&self) -> bool {
        self.all_held().is_some()
    }

    fn watched(&self, heading: Heading) -> Vec<Arc<Watched>> {
        let entries = self.watchlist.entries.lock();
        entries.range((heading, 0)..(heading, usize::MAX)).filter_map(|(_, it)| it.upgrade()).collect()
    }

    fn watched_for(&self, caller: &Process) -> Vec<Arc<Watched>> {
        let mut watched: Vec<_> =
            caller.ties_above().flat_map(|tie| self.watched(Heading::Opener(tie))).collect();
        watched.retain(|it| caller.is_in_job_of(&it.opener));
        watched.sort_unstable_by_key(Arc::as_ptr);
        watched.dedup_by_key(|it| Arc::as_ptr(it));
        watched
    }

    fn has_room_for_a_listing(&self, opener: &Process) -> bool {
        let own = opener.id().map(|id| self.watched(Heading::Opener(Tie::Process(id)))).unwrap_or_default();
        own.iter().filter(|it| it.lister.is_some()).count() < MAX_WATCHED_LISTINGS
    }

    fn copy_of(&self, dir: Ino) -> Arc<RankLock> {
        let mut copies = self.copies.lock();
        copies.retain(|_, copy| copy.strong_count() > 0);
        let known = copies.entry(dir).or_default();
        let copy = known.upgrade().unwrap_or_default();
        *known = Arc::downgrade(&copy);
        copy
    }

    /// False if another thread of the job has given one of them back meanwhile.
    async fn rely_on(&self, locks: &[Seen]) -> bool {
        for seen in locks {
            match self.copy_of(seen.watched.dir.ino).lock().await.as_mut() {
                Some(held) if held.covers(seen) => held.is_relied_on = true,
                _ => return false,
            }
        }
        true
    }
}

impl Shared {
    /// Returns once the mount is being [drained](crate::succession), and this thread waits for a rank's lock on a directory.
    pub async fn until_a_directory_holds_up_a_drain(&self, thread: u32) {
        loop {
            sleep(LOOK_FOR_A_DRAIN_EVERY).await;
            if self.gate().is_closed() && self.directory_locks.waits.has(thread) {
                return;
            }
        }
    }

    /// It comes after the open files.
    pub fn pass_directory_locks(self: &Arc<Self>, parts: &mut Parts) {
        // The open directories bring the first, and nobody waits while the mount is at rest.
        let locks @ DirectoryLocks { watchlist: _, waits: _, copies: _ } = &self.directory_locks;
        parts.pass(
            "locked directories",
            || locks.all_held().expect("it is at rest"),
            |all: Vec<Held>| {
                for held in all {
                    let (opening, open) =
                        (held.opening, self.open_files.get(held.opening).expect("it has been passed"));
                    let (dir, caller) = (open.file.handle(), open.file.opener().clone());
                    let copy = locks.copy_of(dir.ino);
                    *copy.try_lock().expect("it is new") = Some(held);
                    tokio::spawn(
                        Call { mount: self.clone(), caller, pid: UNSEEN }
                            .end_copy_in_time(dir, copy, opening),
                    );
                }
            },
        );
    }

    /// Whether the caller's own job has a directory open that it may have locked. Other jobs' must not slow it down (bug H34).
    pub fn may_have_locked_a_directory(&self, caller: &Caller) -> bool {
        self.directory_locks.may_have_any()
            && !self
                .jobs
                .look_at(caller.thread.0, caller.uid)
                .is_ok_and(|caller| self.watched_in_doubt(&caller).is_empty())
    }

    /// The openings of the caller's job, but for those whose descriptors are where they were last found, and have no lock.
    /// All openings of one directory have the same descriptors, so each is read only once (bug F19).
    fn watched_in_doubt(&self, caller: &Process) -> Vec<Arc<Watched>> {
        let (mut watched, mut seen) = (self.directory_locks.watched_for(caller), FxHashMap::default());
        watched.retain(|it| {
            let (descriptors, shown) = (it.descriptors.lock().clone(), self.kernel.id(it.dir.ino).0);
            let is_unlocked =
                |&it: &Descriptor| *seen.entry(it).or_insert_with(|| it.ino_if_unlocked()) == Some(shown);
            descriptors.is_empty() || !descriptors.iter().all(is_unlocked)
        });
        watched
    }
}

impl Drop for Watched {
    fn drop(&mut self) {
        let mut entries = self.list.entries.lock();
        self.keys().for_each(|key| _ = entries.remove(&key));
        self.list.has_any.store(!entries.is_empty(), SeqCst);
    }
}

impl Watched {
    fn keys(&self) -> impl Iterator<Item = (Heading, usize)> {
        let headings = self.opener.own_ties().map(Heading::Opener).chain([Heading::Directory(self.dir.ino)]);
        headings.map(|heading| (heading, ptr::from_ref(self).addr()))
    }

    pub fn save(&self) -> SavedWatched {
        let &Watched { dir, ref opener, lister, ref descriptors, was_locked: _, list: _ } = self;
        let (opener, descriptors) = (opener.clone(), descriptors.lock().clone());
        SavedWatched { dir, opener, lister, descriptors, was_locked: self.was_locked() }
    }

    pub fn was_locked(&self) -> bool {
        self.was_locked.load(SeqCst)
    }

    /// The kernel's lock, by its `name` there. The opener may have left the descriptor to the caller.
    fn find_lock(
        &self,
        look: &mut Look,
        ino: u64,
        name: &str,
        caller: u32,
    ) -> Known<Option<(Descriptor, LockMode)>> {
        let mut descriptors = self.descriptors.lock().clone();
        if descriptors.is_empty() || !descriptors.iter().all(|&it| look.leads_to(it, ino) == Ok(true)) {
            // Listings come and go all the time, and each has moments with no descriptor. A long search would be made for each.
            let mut search = |pid| match self.lister {
                Some(_) if !look.has_few_descriptors(pid)? => Ok(Vec::new()),
                _ => look.descriptors_of(pid, ino),
            };
            descriptors = search(self.opener.id().unwrap_or(caller))?;
            if descriptors.is_empty() {
                descriptors = search(caller)?;
            }
            if descriptors.is_empty() && self.lister.is_some() {
                // Its opener may have shown it meanwhile.
                return Ok(None);
            }
            self.descriptors.lock().clone_from(&descriptors);
        }
        Ok(locked_among(look, descriptors, name)?.first().copied())
    }

    /// Whether the waiter has the lock, and none of those from whom it may have inherited that is free to unlock.
    fn is_kept_by(&self, waiter: &Process, look: &mut Look, ino: u64, name: &str) -> Known<bool> {
        let mut locks_of = |pid| {
            let descriptors = look.descriptors_of(pid, ino)?;
            locked_among(look, descriptors, name)
        };
        let own = locks_of(waiter.id().ok_or(Unknown::Hidden)?)?;
        if !own.iter().any(|(it, _)| it.is_seen() || waiter.is(&self.opener)) {
            return Ok(false);
        }
        let is_stuck = |&pid: &u32| callers::only_awaits_its_child(pid) == Ok(true);
        for free in waiter.ancestors_up_to(&self.opener).skip_while(is_stuck) {
            if !locks_of(free)?.is_empty() {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

fn locked_among(
    look: &mut Look,
    descriptors: Vec<Descriptor>,
    name: &str,
) -> Known<Vec<(Descriptor, LockMode)>> {
    let with_mode = |it| look.flock(it, name).map(|mode| Some((it, mode?))).transpose();
    descriptors.into_iter().filter_map(with_mode).collect()
}

impl Call {
    /// For a new opening, which is watched for as long as the result is kept.
    pub(in crate::live) fn watch_directory(&self, dir: Handle, flags: i32) -> Option<Arc<Watched>> {
        // A snapshot can store no locks.
        if self.mount.client.snapshot().is_some() {
            return None;
        }
        let lister = (flags & FLAGS_FOR_LISTING == FLAGS_FOR_LISTING).then_some(self.pid);
        if lister.is_some() && !self.mount.directory_locks.has_room_for_a_listing(&self.process()) {
            return None;
        }
        let new =
            SavedWatched { dir, opener: self.process(), lister, descriptors: Vec::new(), was_locked: false };
        Some(self.mount.directory_locks.watch(new))
    }

    /// For before any request of a program's, but for a read into the cache. That keeps its pages locked, and the
    /// lock's last holder may have to drop those first.
    pub async fn copy_directory_locks(&self) -> Result<()> {
        if self.mount.directory_locks.may_have_any() {
            Box::pin(self.copy_jobs_locks()).await
        } else {
            Ok(())
        }
    }

    async fn copy_jobs_locks(&self) -> Result<()> {
        let caller = loop {
            match self.mount.jobs.look_at(self.pid, self.caller.uid) {
                Ok(caller) => break caller,
                Err(_) => sleep(callers::LOOK_AGAIN_AFTER).await,
            }
        };
        // A grant waits for the helper, and whoever started the mount may hold a lock.
        let Some(id) = caller.id().filter(|_| !caller.has_in_lineage(std::process::id())) else {
            return Ok(());
        };
        let mut watched = self.mount.watched_in_doubt(&caller);
        self.pass_over_own_listings(&mut watched).await;
        let (mut refused, mark) = (None, new_mark());
        loop {
            let Ok(mut locks) = self.find_locks(watched.clone(), caller.clone(), id, refused).await else {
                sleep(callers::LOOK_AGAIN_AFTER).await;
                continue;
            };
            locks.sort_by_key(|seen| (Some(seen.watched.dir.ino) != refused, seen.watched.dir.ino));
            let keeps = if refused.is_some() { self.relied_on_among(&locks).await } else { Vec::new() };
            refused = self.copy_all_or_none(&locks, &Waiter { thread: self.pid, mark, keeps }).await?;
            if refused.is_none() && self.mount.directory_locks.rely_on(&locks).await {
                return Ok(());
            }
        }
    }

    /// Leaves out those that this thread has opened for listing and is seen not to have locked, so that a walk through a tree
    /// needs no other thread. `opendir` goes on to an `fstat`, which shows its descriptor with no search of all the others.
    async fn pass_over_own_listings(&self, watched: &mut Vec<Arc<Watched>>) {
        let is_own = |it: &Watched| it.lister == Some(self.pid);
        // These looks would block during `execve`.
        if !watched.iter().any(|it| is_own(it)) || callers::has_no_code(self.pid) != Ok(false) {
            return;
        }
        let (kernel, mut look) = (&self.mount.kernel, Look::default());
        if let Some(new) = watched.iter().find(|it| is_own(it) && it.descriptors.lock().is_empty())
            && let Some(opener) = new.opener.id()
            // It could be another opening's, so a search is better where that is cheap.
            && (kernel.is_open_only_once(new.dir.ino) || look.has_few_descriptors(opener) == Ok(false))
            && let Ok(descriptor) = Descriptor::being_read(opener, self.pid).await
        {
            *new.descriptors.lock() = vec![descriptor];
        }
        let mut is_unlocked = |it: &Watched| {
            let [descriptor] = it.descriptors.lock()[..] else { return false };
            let shown = kernel.id(it.dir.ino);
            it.opener.id().is_some_and(|opener| descriptor.is_of(opener))
                && look.leads_to(descriptor, shown.0) == Ok(true)
                && look.flock(descriptor, &kernel.name_in_locks(shown)) == Ok(None)
        };
        watched.retain(|it| !(is_own(it) && is_unlocked(it)));
    }

    /// The owners of those of the rank's locks that stay while the caller waits.
    async fn relied_on_among(&self, locks: &[Seen]) -> Vec<u64> {
        let mut owners = Vec::new();
        for seen in locks.iter().filter(|seen| seen.is_kept) {
            if let Some(held) = &*self.mount.directory_locks.copy_of(seen.watched.dir.ino).lock().await
                && held.is_relied_on
                && held.covers(seen)
            {
                owners.extend(self.mount.open_files.get(held.opening).map(|open| open.file.flock_owner()));
            }
        }
        owners
    }

    /// Nothing shows in which order the job took its new locks, so it must not keep one while it waits for another.
    /// Returns the directory that it could not have.
    async fn copy_all_or_none(&self, locks: &[Seen], waiter: &Waiter) -> Result<Option<Ino>> {
        for (index, seen) in locks.iter().enumerate() {
            if !self.copy_lock(seen, waiter).await? {
                for earlier in &locks[..index] {
                    let copy = self.mount.directory_locks.copy_of(earlier.watched.dir.ino);
                    let mut guard = copy.lock().await;
                    self.end_copy(guard.take_if(|held| !held.is_relied_on)).await;
                }
                return Ok(Some(seen.watched.dir.ino));
            }
        }
        Ok(None)
    }

    async fn find_locks(
        &self,
        watched: Vec<Arc<Watched>>,
        caller: Process,
        id: u32,
        awaited: Option<Ino>,
    ) -> Known<Vec<Seen>> {
        if watched.is_empty() {
            return Ok(Vec::new());
        }
        let (mount, mut look) = (self.mount.clone(), Look::default());
        let mut find = move |watched: Arc<Watched>| {
            let shown = mount.kernel.id(watched.dir.ino);
            let name = mount.kernel.name_in_locks(shown);
            let Some((descriptor, mode)) = watched.find_lock(&mut look, shown.0, &name, id)? else {
                return Ok(None);
            };
            watched.was_locked.store(true, SeqCst);
            // The jobs that one script has left in the background look like each other's orphans.
            let is_callers = caller.descends_from(&watched.opener) || {
                let own = look.descriptors_of(id, shown.0)?;
                !locked_among(&mut look, own, &name)?.is_empty()
            };
            let is_kept = awaited.is_some() && watched.is_kept_by(&caller, &mut look, shown.0, &name)?;
            Ok(is_callers.then_some(Seen { watched, descriptor, mode, is_kept }))
        };
        callers::aside(move || watched.into_iter().filter_map(|it| find(it).transpose()).collect()).await
    }

    /// False if the rank has yet to grant it.
    async fn copy_lock(&self, seen: &Seen, waiter: &Waiter) -> Result<bool> {
        let &Seen { ref watched, descriptor, mode, .. } = seen;
        let copy = self.mount.directory_locks.copy_of(watched.dir.ino);
        let mut guard = copy.lock().await;
        match &*guard {
            Some(held) if held.covers(seen) => return Ok(true),
            // One job here has followed another, and those on other mounts should have their turn.
            Some(held) if !self.may_show_lock(watched.dir, held).await => self.end_copy(guard.take()).await,
            _ => {}
        }
        let held = guard.get_or_insert_with(|| {
            let opening = self.mount.open_files.insert(OpenFile::only_to_lock(self, watched.dir));
            tokio::spawn(self.clone().end_copy_in_time(watched.dir, copy.clone(), opening));
            Held { opening, mode: None, descriptors: Vec::new(), is_relied_on: false }
        });
        if !held.descriptors.contains(&descriptor) {
            held.descriptors.push(descriptor);
        }
        held.mode = None;
        let takers = vec![self.process(), watched.opener.clone()];
        // Two jobs that each have what the other lacks must not give up in step.
        let patience = LOOK_AGAIN_AFTER.mul_f64(rand::random_range(1.0..1.5));
        match self.lock_directory(held.opening, mode, takers, patience, waiter.clone()).await {
            // No rank locks a directory that has been removed.
            Ok(()) | Err(Errno::Stale) => held.mode = Some(mode),
            Err(Errno::Again) => {}
            Err(errno) => return Err(errno),
        }
        Ok(held.mode.is_some())
    }

    async fn may_show_lock(&self, dir: Handle, held: &Held) -> bool {
        let kernel = &self.mount.kernel;
        let (name, descriptors) = (kernel.name_in_locks(kernel.id(dir.ino)), held.descriptors.clone());
        let is_unlocked = move |it| Look::default().flock(it, &name) == Ok(None);
        callers::aside(move || Ok(descriptors.into_iter().all(is_unlocked))).await != Ok(true)
    }

    /// Nothing tells the mount of an unlock either.
    async fn end_copy_in_time(self, dir: Handle, copy: Arc<RankLock>, opening: FileHandle) {
        loop {
            sleep(LOOK_FOR_THE_END_EVERY).await;
            let mut guard = copy.lock().await;
            let Some(held) = guard.as_mut().filter(|held| held.opening == opening) else { return };
            if self.may_show_lock(dir, held).await {
                continue;
            }
            let (call, is_open) =
                (self.clone(), !self.mount.directory_locks.watched(Heading::Directory(dir.ino)).is_empty());
            let look = move || if is_open { call.find_heirs(dir.ino, opening) } else { Ok(None) };
            match callers::aside(look).await {
                Ok(Some(heirs)) => held.descriptors = heirs,
                Ok(None) => return self.end_copy(guard.take()).await,
                Err(_) => {}
            }
            drop(guard);
            // Reading all of the machine's locks holds up everybody's, and the job's descriptors may be many.
            sleep(10 * LOOK_FOR_THE_END_EVERY).await;
        }
    }

    /// For when the descriptors that had the kernel's lock have been moved, or left to other processes. None if it has
    /// ended. In a PID namespace, `/proc/locks` hides one whose taker has exited.
    fn find_heirs(&self, dir: Ino, opening: FileHandle) -> Known<Option<Vec<Descriptor>>> {
        let (kernel, tenures) =
            (&self.mount.kernel, self.mount.jobs.tenures(dir, |it| it.opening == opening));
        let (shown, holders) =
            (kernel.id(dir), tenures.iter().flat_map(Tenure::all_holders).collect::<Vec<_>>());
        let members = match jobs::members(&holders) {
            Err(Unknown::Hidden) => Default::default(),
            members => members?,
        };
        let (name, mut look, mut heirs) = (kernel.name_in_locks(shown), Look::default(), Vec::new());
        for member in members {
            let descriptors = look.descriptors_of(member, shown.0)?;
            heirs.extend(locked_among(&mut look, descriptors, &name)?.into_iter().map(|(it, _)| it));
        }
        Ok((!heirs.is_empty() || kernel.has_flock(shown)).then_some(heirs))
    }

    async fn end_copy(&self, held: Option<Held>) {
        if let Some(Held { opening, .. }) = held {
            // Apart from this call, whose caller may be killed, and is not the one that gives the lock up.
            _ = tokio::spawn(Call { pid: UNSEEN, ..self.clone() }.release(opening)).await;
        }
    }
}
