//! The kernel's pages of a file, and its size: both are used with no request, so the mount must keep them true.
//!
//! # Rules
//! 1. **Lease.** A file that is open for reading has pages only under the rank's [lease]. Another node's change [`recalls`] those
//!    that it alters, and they are dropped first. A closed file keeps its pages, and the next `open` drops them if its version has changed.
//! 2. **Sweep.** To be rid of pages, the mount holds new [fills] back, and drops all pages but those of the requests that it is
//!    holding, which are locked and empty. See [`sweeps`].
//! 3. **End.** No page has a byte beyond the kernel's size, because the kernel puts zeros there whenever it likes. A page that has
//!    been filled up with zeros is swept before the size passes over those, and its readers are given a [`grace`] period.
//! 4. **Raise.** While a file is open for reading, no `stat` or look-up changes the kernel's [`size`]: the kernel would cut the
//!    pages afterwards, under no lock. A notice raises it instead, before anybody is shown a larger size.
//! 5. **Fence.** A write through the cache has picked its place before we hear of it, and a `setattr` sets the size some time after
//!    its answer. So while either is possible, only a request that holds the file's lock raises the size.
//! 6. **Shrink.** A file is cut only while this kernel's lock on it is held by a `setattr`, whose answer then lowers the size. For
//!    another node's truncation that is the helper's touch, for which the rank waits: the lease on the size outlasts that on the pages.
//!    A short fill waits until the kernel has taken the size. If the rank has not waited, the fill must bring that about by itself.
//! 7. **Write-back.** It commits only the bytes that differ from the page's [original](originals). It is answered once committed.
//!    A recall does not wait long for it, since that commit may be waiting for the other node's pages. The changer's sync does. See [`writes`].
//! 8. **Append.** If an append may have more parts and the mount cannot see its call, it takes the lease for itself alone, and
//!    gives that back only under the file's lock.
//! 9. **Storer.** While a file has pages that can be stored to, or such an append, the rank is told so. It then waits for this
//!    node through a pause or a broken link, as it would for the holder of a lock.
//!
//! A wait for the [helper](crate::helper) has a bound only where the helper may in turn be waiting for that very request.
//! The end of such a wait is no answer: the mount keeps its doubt, and each place says why it may go on.

mod evictions;
mod fills;
mod flushes;
mod grace;
mod lease;
mod notices;
mod originals;
pub mod programs;
mod recalls;
mod size;
mod sweeps;
pub mod truncations;
mod unconfirmed;
mod writes;

use std::{
    sync::{
        Arc, LazyLock,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use rankfs_client::saving::is_default;
use rankfs_client::{
    Client,
    file::{Access, Files},
};
use rankfs_fuse::INodeNo;
use rankfs_proto::{Caller, Errno, Handle, Ino, probe::Breach};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

pub(super) use self::originals::Originals;
use self::{fills::Fills, grace::Grace, lease::Lease, size::Size, writes::Writes};
pub use self::{
    originals::{DROPS_WAIT_FOR_WRITE_BACKS, SpillFile},
    writes::Placement,
};
use super::Kernel;
use crate::parts::Parts;

/// How long a request that may hold one of the kernel's locks waits for the helper, which may need that lock.
pub const PATIENCE_UNDER_A_LOCK: Duration = Duration::from_secs(1);
/// A file counts as changing for this long after a change has taken pages from its readers.
const CHANGING_FOR: Duration = Duration::from_secs(2);

type Result<T> = std::result::Result<T, Errno>;

/// A mount's access to the pages of all its files.
pub struct PageCache {
    kernel: Arc<Kernel>,
    client: Client,
    files: Files,
    runtime: tokio::runtime::Handle,
    /// The files of which the client has been told that programs may store to their pages.
    storing: Mutex<FxHashMap<INodeNo, Ino>>,
    refuses_stores: AtomicBool,
}

/// The same for one file. Its [`State`] lasts for as long as the kernel knows the inode, and so as long as the pages can.
#[derive(Clone)]
pub struct Pages {
    cache: Arc<PageCache>,
    id: INodeNo,
}

/// A successor counts the openings anew. All else that it is not given matters only while a request or a recall is open.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct State {
    /// Tells it from the state of the same file before the kernel last forgot that.
    #[serde(skip, default = "next_serial")]
    serial: u64,
    /// Open file descriptions, each from the start of its `open`.
    #[serde(skip)]
    openings: u32,
    /// Those that can read, and so map.
    #[serde(skip)]
    readers: u32,
    /// Those of them that go round the cache.
    #[serde(skip)]
    direct_readers: u32,
    /// Those that write through the cache.
    #[serde(skip)]
    cached_writers: u32,
    /// The openings that can write and lack `O_APPEND`.
    #[serde(skip)]
    placing_writers: u32,
    #[serde(default, skip_serializing_if = "is_default")]
    may_have_pages: bool,
    /// The lowest offset from which a page may have zeros that stand for no bytes.
    #[serde(default, skip_serializing_if = "is_default")]
    padding: Option<u64>,
    /// Those zeros are in the place of bytes that the file had already.
    #[serde(default, skip_serializing_if = "is_default")]
    is_padding_stale: bool,
    #[serde(default, skip_serializing_if = "is_default")]
    grace: Grace,
    lease: Lease,
    #[serde(skip)]
    renewals: Renewals,
    size: Size,
    #[serde(skip)]
    fills: Fills,
    writes: Writes,
    /// Wakes whoever waits for any of this to change.
    #[serde(skip)]
    changed: Option<Arc<Notify>>,
}

#[derive(Default)]
struct Renewals {
    begun: u64,
    /// For one at a time. It holds the number of the last that has succeeded.
    turns: Option<Arc<tokio::sync::Mutex<u64>>>,
}

/// Undoes something in the [`State`] when it is dropped, as it is if a request's caller is killed.
pub struct Guard {
    pages: Pages,
    undo: Option<Undo>,
}

type Undo = Box<dyn FnOnce(&Pages) + Send + Sync>;

/// What an open file description has to do with pages. Keep it until its release.
pub struct Opening {
    /// Its reads and writes go round the cache.
    pub is_direct: bool,
    guards: Vec<Guard>,
}

impl PageCache {
    pub fn new(kernel: Arc<Kernel>, client: Client, files: Files) -> Arc<PageCache> {
        let cache = Arc::new(PageCache {
            kernel,
            client,
            files,
            runtime: tokio::runtime::Handle::current(),
            storing: Mutex::default(),
            refuses_stores: AtomicBool::new(false),
        });
        tokio::spawn(lease::follow_news(Arc::downgrade(&cache), cache.client.page_news()));
        tokio::spawn(evictions::retry_now_and_then(Arc::downgrade(&cache)));
        cache
    }

    /// Leaves programs no shared mapping that they could store to. It must come before the kernel's first request.
    ///
    /// FUSE passes no `mmap` on. But the kernel gives ENODEV for an opening that goes round the cache, unless the mount has
    /// allowed those to be mapped. So the mount does not allow that, and sends every writer round the cache.
    pub fn refuse_stores(&self) {
        self.refuses_stores.store(true, Relaxed);
    }

    pub fn refuses_stores(&self) -> bool {
        self.refuses_stores.load(Relaxed)
    }

    /// It comes after the open files.
    pub fn pass(self: &Arc<Self>, parts: &mut Parts) {
        let PageCache { storing, refuses_stores, kernel, client: _, files: _, runtime: _ } = &**self;
        parts.flag("refuses stores", refuses_stores);
        parts.table("storing", storing);
        if parts.is_loading() {
            kernel.originals.table.lock().forget_closed_files();
        }
    }

    pub fn of(self: &Arc<Self>, id: INodeNo) -> Pages {
        Pages { cache: self.clone(), id }
    }
}

impl Pages {
    /// For the answer to an `open`, once the file's core has been read. The kernel is always told to keep its pages.
    /// With `needs_new_pages`, none of those may be older than this call.
    ///
    /// A script has no lock, and may become half a program before the kernel has read its first line. Only the opening that starts
    /// it would refuse those bytes, so that one goes round the pages, which another reader can have filled.
    pub async fn open(
        &self,
        flags: i32,
        thread: u32,
        needs_new_pages: bool,
        starts_a_script: bool,
    ) -> Result<Opening> {
        let mut opening = self.count_opening(flags, starts_a_script || self.goes_round_cache(flags), true);
        if Access::from_flags(flags).read {
            self.with(|state| state.lease.is_spoilt |= needs_new_pages);
            if !opening.is_direct {
                // Before the size is looked at, so that the rank waits for this node from then on.
                self.lease().await?;
            }
            self.renew(thread).await?;
        }
        opening.guards.extend(self.count_cached_writer(flags, opening.is_direct));
        Ok(opening)
    }

    /// The same for a `create`, once the kernel knows the inode.
    pub fn create(&self, flags: i32) -> Opening {
        let losses = self.cache.files.losses();
        self.with(|state| state.lease.losses = losses);
        let mut opening = self.count_opening(flags, self.goes_round_cache(flags), true);
        if !opening.is_direct {
            let pages = self.clone();
            self.cache.runtime.spawn(async move {
                _ = pages.lease().await;
                pages.release_lease_when_idle();
            });
        }
        opening.guards.extend(self.count_cached_writer(flags, opening.is_direct));
        opening
    }

    /// For one that a predecessor has made.
    pub fn resume_opening(&self, flags: i32, is_direct: bool) -> Opening {
        let mut opening = self.count_opening(flags, is_direct, false);
        opening.guards.extend(self.count_cached_writer(flags, is_direct));
        opening
    }

    /// Whether no sweep, recall or change of the size is under way.
    pub fn is_at_rest(&self) -> bool {
        !self.with(|state| state.fills.holds > 0 || !state.lease.is_at_rest() || !state.size.is_at_rest())
    }

    fn count_opening(&self, flags: i32, is_direct: bool, is_new: bool) -> Opening {
        let (access, mut guards) = (Access::from_flags(flags), Vec::new());
        if access.read {
            self.with(|state| {
                state.readers += 1;
                if is_new && state.readers == 1 {
                    state.size.begin_watching();
                    state.grace = Grace::new(state.padding);
                }
            });
            guards.push(self.uncount(|state| &mut state.readers));
        }
        guards.push(self.count(|state| &mut state.openings));
        guards.push(self.guard(Pages::release_lease_when_idle));
        if access.write && flags & libc::O_APPEND == 0 {
            guards.push(self.count(|state| &mut state.placing_writers));
        }
        if access.read && access.write && (!is_direct || self.kernel().maps_direct_files()) {
            let is_first = self.kernel().begin_keeping_originals(self.id);
            self.with(|state| state.lease.is_spoilt |= is_new && is_first && state.may_have_pages);
            guards.push(self.guard(|pages| {
                pages.kernel().end_keeping_originals(pages.id);
                pages.keep_within_bound();
            }));
        }
        if access.write {
            guards.push(self.guard(Pages::review_storing));
        }
        if access.read && is_direct {
            let following = self.cache.runtime.spawn(self.clone().follow_size());
            guards.push(self.guard(move |_| following.abort()));
            guards.push(self.count(|state| &mut state.direct_readers));
        }
        Opening { is_direct, guards }
    }

    fn count_cached_writer(&self, flags: i32, is_direct: bool) -> Option<Guard> {
        (Access::from_flags(flags).write && !is_direct).then(|| self.count(|state| &mut state.cached_writers))
    }

    /// Through the cache, the kernel would cut an append where a page ends, and a pure writer would gain nothing. A file that is
    /// changing would lose its pages at once.
    fn goes_round_cache(&self, flags: i32) -> bool {
        let access = Access::from_flags(flags);
        if flags & libc::O_APPEND != 0 || (access.read && access.write && self.cache.refuses_stores()) {
            return true;
        }
        // By that flag the kernel goes round its cache all the same, and keeps the call's position right.
        if flags & libc::O_DIRECT != 0 && *MAY_LOSE_A_RINGS_POSITION {
            return false;
        }
        if !access.read {
            return true;
        }
        // Before Linux 6.6 a direct opening cannot have a shared mapping. Since then, each `mmap` of one drops the file's pages.
        let is_changing = || {
            self.with(|state| state.is_changing())
                && !self.kernel().may_have_stores(self.id)
                && !Breach::CachedReads.planted()
        };
        self.kernel().maps_direct_files()
            && flags & FMODE_EXEC == 0
            && (flags & libc::O_DIRECT != 0 || (!access.write && is_changing()))
    }

    /// For an `open` or a lock. Afterwards the pages and the size are no older than the call.
    pub async fn renew(&self, thread: u32) -> Result<()> {
        // A lock renews all of its job's files, so many may ask at once. One that begins after a call does for that call too.
        let (begun, turns) =
            self.with(|state| (state.renewals.begun, state.renewals.turns.get_or_insert_default().clone()));
        let mut last_done = turns.lock().await;
        if *last_done > begun {
            return Ok(());
        }
        let number = self.with(|state| {
            state.renewals.begun += 1;
            state.renewals.begun
        });
        // First, since any recall that has lapsed arrives before this answer.
        let size = self.look_at_size().await?;
        self.check_pages().await?;
        if self.with(|state| state.size.most > size.size) {
            // No other way is sure to lower the size, and this caller holds no lock that the helper needs to start.
            _ = tokio::time::timeout(
                fills::PATIENCE_WITH_A_LATE_HELPER,
                self.kernel().helper.find_directory(),
            )
            .await;
        }
        self.show_seen(thread, size).await;
        self.rule_out_ends_before(size.size).await;
        *last_done = number;
        Ok(())
    }

    fn kernel(&self) -> &Kernel {
        &self.cache.kernel
    }

    fn handle(&self) -> Result<Handle> {
        self.kernel().handle(self.id)
    }

    /// The file's size with this mount's own writes.
    async fn true_size(&self) -> Result<u64> {
        let file = self.handle()?;
        let core = self.cache.client.core(&Caller::root(), file).await?;
        Ok(self.cache.files.core_with_own_writes(file.ino, core).size)
    }

    /// Gives the default if the kernel has forgotten the inode.
    fn with<T: Default>(&self, act: impl FnOnce(&mut State) -> T) -> T {
        self.kernel().inodes.with(self.id, |known| act(&mut known.pages))
    }

    /// The same, and wakes those who wait.
    fn change<T: Default>(&self, act: impl FnOnce(&mut State) -> T) -> T {
        let (outcome, changed) = self.with(|state| (act(state), state.changed.clone()));
        changed.inspect(|changed| changed.notify_waiters());
        outcome
    }

    async fn until<T: Default>(&self, attempt: impl FnMut(&mut State) -> Option<T>) -> T {
        self.kernel().until_pages(self.id, attempt).await
    }

    fn guard(&self, undo: impl FnOnce(&Pages) + Send + Sync + 'static) -> Guard {
        Guard { pages: self.clone(), undo: Some(Box::new(undo)) }
    }

    /// Adds one to a counter while the result is kept.
    fn count(&self, counter: fn(&mut State) -> &mut u32) -> Guard {
        self.change(|state| *counter(state) += 1);
        self.uncount(counter)
    }

    /// Takes one from a counter when the result is dropped.
    fn uncount(&self, counter: fn(&mut State) -> &mut u32) -> Guard {
        let serial = self.with(|state| state.serial);
        self.guard(move |pages| pages.change(|state| *counter(state) -= u32::from(state.serial == serial)))
    }
}

/// Whether an asynchronous call with `O_DIRECT` may leave its position where it was, if its opening goes round the cache. Linux 6.1 and
/// 6.12 do, and 7.3 does not.
pub static MAY_LOSE_A_RINGS_POSITION: LazyLock<bool> = LazyLock::new(|| !crate::release::is_at_least([7, 3]));

/// Linux sets this among the flags when `execve` opens a program.
pub const FMODE_EXEC: i32 = 0x20;

fn next_serial() -> u64 {
    static LAST: AtomicU64 = AtomicU64::new(0);
    LAST.fetch_add(1, Relaxed) + 1
}

impl State {
    /// The kernel keeps what it first hears of an inode.
    pub fn new(size: u64) -> State {
        State {
            serial: next_serial(),
            openings: 0,
            readers: 0,
            direct_readers: 0,
            cached_writers: 0,
            placing_writers: 0,
            may_have_pages: false,
            padding: None,
            is_padding_stale: false,
            grace: Grace::default(),
            lease: Lease::default(),
            renewals: Renewals::default(),
            size: Size::new(size),
            fills: Fills::default(),
            writes: Writes::default(),
            changed: None,
        }
    }

    fn is_changing(&self) -> bool {
        let is_recent = |at: Instant| at.elapsed() < CHANGING_FOR;
        self.lease.recalled_at.is_some_and(is_recent) || self.writes.unflushed_at.is_some_and(is_recent)
    }

    fn note_padding(&mut self, at: u64) {
        for padding in [&mut self.padding, &mut self.grace.padding] {
            *padding = Some(padding.map_or(at, |older| older.min(at)));
        }
    }
}

impl Opening {
    /// For a file that cannot change, or has no contents.
    pub fn unwatched() -> Opening {
        Opening { is_direct: false, guards: Vec::new() }
    }

    /// Says whose it is, before its first request. Each user has a share of the room for originals.
    pub fn note_opener(&self, user: u32, process: Option<u32>) {
        if let Some(Guard { pages, .. }) = self.guards.first() {
            pages.kernel().originals.table.lock().note_user(pages.id, user);
            pages.with(|state| state.writes.note_opener(process));
        }
    }
}

impl Guard {
    pub fn defuse(mut self) {
        self.undo = None;
    }
}

impl Drop for Guard {
    fn drop(&mut self) {
        if let Some(undo) = self.undo.take() {
            undo(&self.pages);
        }
    }
}

impl Kernel {
    /// Waits until `attempt` gives something, or the inode has been forgotten.
    async fn until_pages<T: Default>(
        &self,
        id: INodeNo,
        mut attempt: impl FnMut(&mut State) -> Option<T>,
    ) -> T {
        loop {
            let outcome = self.inodes.with(id, |known| {
                let state = &mut known.pages;
                Some(
                    attempt(state)
                        .ok_or_else(|| state.changed.get_or_insert_default().clone().notified_owned()),
                )
            });
            match outcome {
                Some(Err(changed)) => changed.await,
                outcome => return outcome.and_then(|it| it.ok()).unwrap_or_default(),
            }
        }
    }

    /// Whether an opening that goes round the cache can still have a shared mapping.
    pub fn maps_direct_files(&self) -> bool {
        self.maps_direct_files.load(Relaxed)
    }

    pub fn has_readers(&self, id: INodeNo) -> bool {
        self.inodes.with(id, |known| known.pages.readers > 0)
    }

    pub fn may_have_pages(&self, id: INodeNo) -> bool {
        self.inodes.with(id, |known| known.pages.may_have_pages)
    }
}

/// Runs work to its end, even if its caller is killed. It takes a task only if it has to wait.
async fn to_the_end<T: Send + 'static>(work: impl Future<Output = Result<T>> + Send + 'static) -> Result<T> {
    let mut work = Box::pin(work);
    match futures::poll!(&mut work) {
        std::task::Poll::Ready(outcome) => outcome,
        std::task::Poll::Pending => tokio::spawn(work).await.unwrap_or(Err(Errno::Io)),
    }
}
