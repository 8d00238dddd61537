//! Taking the rank's lease on a file's pages, and giving it back. The client's machine decides when there is one.

use std::{
    pin::pin,
    sync::{Arc, Weak, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};

use rankfs_client::machine::PageNews;
use rankfs_client::saving::{ages, is_default};
use rankfs_proto::{Caller, Ino, time::RECALL_PATIENCE};
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, OwnedMutexGuard, mpsc};

use super::{PageCache, Pages, Result, size::NOBODY, sweeps::ALL, to_the_end};

/// A closed file's lease is kept this long, for the next job of a pipeline. It costs a writer a recall, and the rank memory.
const KEPT_IDLE: Duration = Duration::from_secs(5);

#[derive(Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct Lease {
    /// The file's version when the lease was last granted.
    #[serde(skip_serializing_if = "is_default")]
    version: Option<u64>,
    /// The client's count of losses when the pages were last checked. They may have bytes that were written and then lost.
    #[serde(skip_serializing_if = "is_default")]
    pub losses: u64,
    /// The pages must go before anybody opens the file, whatever its version.
    #[serde(skip_serializing_if = "is_default")]
    pub is_spoilt: bool,
    /// How often all or some of it has been given back.
    #[serde(skip)]
    pub releases: u64,
    /// When the file last lost it while it had readers.
    #[serde(skip_serializing_if = "is_default", with = "ages")]
    pub recalled_at: Option<Instant>,
    /// It keeps other nodes' changes from coming between the parts of an append, so a recall must wait for the file's lock.
    #[serde(skip)]
    guards_appends: bool,
    #[serde(skip)]
    is_fence_awaited: bool,
    /// A touch has the file's lock, and will bring the next size.
    #[serde(skip)]
    may_release_size: bool,
    #[serde(skip)]
    is_release_planned: bool,
    /// The recalls whose changes have been let past pages that have yet to go.
    #[serde(skip)]
    pub passed: u32,
    #[serde(skip)]
    pub recalls_heard: u64,
    /// Since it was last granted.
    #[serde(skip)]
    pub ranges_recalled: usize,
    /// For one task at a time to take it or give it back.
    #[serde(skip)]
    turns: Option<Arc<Mutex<()>>>,
}

impl Lease {
    pub fn is_at_rest(&self) -> bool {
        !self.guards_appends
            && self.passed == 0
            && self.turns.as_ref().is_none_or(|turns| turns.try_lock().is_ok())
    }
}

pub(super) async fn follow_news(cache: Weak<PageCache>, mut news: mpsc::UnboundedReceiver<PageNews>) {
    while let Some(news) = news.recv().await
        && let Some(cache) = cache.upgrade()
    {
        let (PageNews::Recalled(file)
        | PageNews::SizeRecalled(file)
        | PageNews::Doubted(file)
        | PageNews::Lost(file)) = news;
        let pages = cache.of(cache.kernel.id(file));
        tokio::spawn(async move {
            if matches!(news, PageNews::Lost(_)) {
                // The next `open` sees to a file that nobody reads.
                if pages.with(|state| state.readers > 0) {
                    pages.drop_lost_bytes().await;
                    _ = pages.renew(NOBODY).await;
                }
                return;
            }
            // Whoever has the turn may be answering other recalls, which wait for this one.
            pages.change(|state| state.lease.recalls_heard += 1);
            tokio::spawn(pages.clone().follow_size_without_a_lease());
            let turn = pages.turn().await;
            if pages.with(|state| state.readers == 0 && !state.lease.guards_appends) {
                pages.release(&turn, file);
            } else if matches!(news, PageNews::Recalled(_)) {
                pages.answer_recall(&turn, file).await;
            } else if matches!(news, PageNews::SizeRecalled(_)) {
                drop(turn);
                if !pages.touch().await || pages.kernel().is_read_only.load(Relaxed) {
                    _ = pages.let_truncation_pass().await;
                }
            } else if pages.take(&turn).await.is_err() {
                pages.sweep_all().await;
                pages.release(&turn, file);
            }
        });
    }
}

impl Pages {
    /// Returns the count of [releases](Lease::releases) for which new pages are allowed. That is so even if the rank has had no
    /// room for the lease: each `open` and lock then compares versions.
    pub(super) async fn lease(&self) -> Result<u64> {
        let releases = self.with(|state| state.lease.releases);
        if self.cache.client.has_page_lease(self.handle()?.ino) {
            return Ok(releases);
        }
        let pages = self.clone();
        to_the_end(async move { pages.take(&pages.turn().await).await }).await
    }

    /// Before a part of an append that may have more parts, of which nothing tells. Only the end of the call gives the file's lock
    /// back, so other nodes' changes are made to wait for that. One node at a time has such a lease: two would wait for each other.
    pub async fn guard_append(&self) -> Result<()> {
        if self.is_append_guarded() {
            self.review_storing();
            return Ok(());
        }
        let pages = self.clone();
        to_the_end(async move {
            let (turn, file) = (pages.turn().await, pages.handle()?);
            let _held = pages.hold_fills();
            pages.give_up(&turn, file.ino).await;
            let version = pages.cache.client.lease_pages(&Caller::root(), file, true).await?.version;
            pages.with(|state| (state.lease.version, state.lease.guards_appends) = (Some(version), true));
            pages.review_storing();
            Ok(())
        })
        .await
    }

    /// For whenever the file may have got its first page that can be stored to, or lost the last opening that needs one.
    pub(super) fn review_storing(&self) {
        let mut storing = self.cache.storing.lock();
        let may_store = self.kernel().may_have_stores(self.id)
            || self.with(|state| state.lease.guards_appends && state.openings > 0);
        if !may_store {
            storing.remove(&self.id).inspect(|&file| self.cache.client.note_storing(file, false));
        } else if let Ok(file) = self.handle()
            && storing.insert(self.id, file.ino).is_none()
        {
            self.cache.client.note_storing(file.ino, true);
        }
    }

    /// Whether this node has let another's change go past pages that it still has.
    pub fn are_knowingly_stale(&self) -> bool {
        self.with(|state| state.lease.passed > 0)
    }

    pub(super) fn is_append_guarded(&self) -> bool {
        let client = &self.cache.client;
        self.with(|state| state.lease.guards_appends)
            && self
                .handle()
                .is_ok_and(|file| client.has_page_lease(file.ino) || client.are_pages_recalled(file.ino))
    }

    /// For the helper's request under the file's lock. No append is under way, and the next must ask for the lease again.
    pub async fn fence(&self) -> Result<()> {
        self.change(|state| state.lease.guards_appends &= !state.lease.is_fence_awaited);
        self.grow_under_lock().await
    }

    /// For a request that has the file's lock, when the size has been recalled. Returns after the truncation, with a new lease.
    pub(super) async fn let_truncation_pass(&self) -> Result<()> {
        // No append is under way.
        self.change(|state| state.lease.guards_appends = false);
        let pages = self.clone();
        to_the_end(async move {
            let (turn, file) = (pages.turn().await, pages.handle()?);
            pages.with(|state| state.lease.may_release_size = true);
            pages.give_up_in_time(&turn, file.ino).await;
            pages.with(|state| state.lease.may_release_size = false);
            pages.take(&turn).await?;
            pages.release_lease_when_idle();
            Ok(())
        })
        .await
    }

    /// For when some of the file's writes may have been lost.
    pub async fn drop_lost_bytes(&self) {
        let losses = self.cache.files.losses();
        if self.with(|state| state.may_have_pages && state.lease.losses != losses) {
            self.sweep_all().await;
        }
    }

    /// Drops the pages unless they are of the file as it is now.
    pub(super) async fn check_pages(&self) -> Result<()> {
        let pages = self.clone();
        to_the_end(async move {
            let turn = pages.turn().await;
            let losses = pages.cache.files.losses();
            let is_spoilt = pages.with(|state| {
                let has_lost = std::mem::replace(&mut state.lease.losses, losses) != losses;
                (std::mem::take(&mut state.lease.is_spoilt) || has_lost) && state.may_have_pages
            });
            if is_spoilt {
                pages.sweep_all().await;
            }
            let file = pages.handle()?.ino;
            pages.answer_recall(&turn, file).await;
            if pages.with(|state| state.may_have_pages) && !pages.cache.client.are_pages_leased(file) {
                pages.take(&turn).await?;
            }
            Ok(())
        })
        .await
    }

    async fn take(&self, turn: &Turn) -> Result<u64> {
        let file = self.handle()?;
        self.answer_recall(turn, file.ino).await;
        if !self.cache.client.has_page_lease(file.ino) {
            self.with(|state| state.lease.guards_appends = false);
            let version = Some(self.cache.client.lease_pages(&Caller::root(), file, false).await?.version);
            let is_unbroken = self.cache.client.is_page_lease_unbroken(file.ino);
            if !is_unbroken && self.with(|state| state.may_have_pages && state.lease.version != version) {
                self.sweep_all().await;
            }
            // A recall that has come meanwhile may have lapsed before the grant, and its pages may stay if the file is closed.
            if !is_unbroken || !self.cache.client.are_pages_recalled(file.ino) {
                self.with(|state| state.lease.version = version);
            }
            self.with(|state| state.lease.ranges_recalled = 0);
        }
        // The next recall may be here already, and those who have waited for the lease must get something for it.
        Ok(self.change(|state| {
            state.let_waiting_fills_go();
            state.lease.releases
        }))
    }

    async fn answer_recall(&self, turn: &Turn, file: Ino) {
        let may_keep_some = !self.with(|state| state.lease.guards_appends);
        if may_keep_some && self.drop_recalled_ranges(file).await {
            return;
        }
        if self.cache.client.are_pages_recalled(file) {
            self.outwait_guarded_append().await;
            self.give_up_in_time(turn, file).await;
        }
    }

    async fn outwait_guarded_append(&self) {
        if self.with(|state| state.lease.guards_appends) {
            self.with(|state| state.lease.is_fence_awaited = true);
            let helper = &self.kernel().helper;
            tokio::select! {
                _ = helper.within(RECALL_PATIENCE, helper.outwait(self.id)) => {}
                () = self.until(|state| (!state.lease.guards_appends).then_some(())) => {}
            }
            self.with(|state| state.lease.is_fence_awaited = false);
        }
    }

    /// A lease that guards an append would not outlast a successor's new connection.
    pub async fn stop_guarding_appends(&self) {
        if self.with(|state| state.lease.guards_appends) {
            let _turn = self.turn().await;
            self.outwait_guarded_append().await;
        }
    }

    async fn give_up_in_time(&self, turn: &Turn, file: Ino) {
        let mut giving_up = pin!(self.give_up(turn, file));
        tokio::select! {
            biased;
            () = &mut giving_up => {}
            // An `open` or a lock still waits for the sweep, since it needs the turn.
            () = self.until_write_backs_hold_up_recall() => {
                // During a truncation the kernel sends no write-back, so there is none to go round.
                if self.with(|state| state.size.own_truncations == 0) {
                    _ = tokio::time::timeout(RECALL_PATIENCE / 4, self.sweep_round_write_backs()).await;
                }
                let _stale = self.count(|state| &mut state.lease.passed);
                self.release(turn, file);
                giving_up.await;
            }
        }
        self.note_recall();
    }

    pub(super) fn note_recall(&self) {
        self.with(|state| state.lease.recalled_at = Some(Instant::now()).filter(|_| state.readers > 0));
    }

    async fn give_up(&self, turn: &Turn, file: Ino) {
        let _held = self.hold_fills();
        if self.with(|state| state.may_have_pages || state.writes.is_in_cache()) {
            self.sweep_all().await;
        }
        self.kernel().until_write_backs_have_arrived(self.id).await;
        self.release(turn, file);
    }

    fn release(&self, _: &Turn, file: Ino) {
        if self.with(|state| state.readers > 0 && !state.lease.may_release_size) {
            self.cache.client.keep_only_size(file);
        } else {
            self.cache.client.release_pages(file);
        }
        self.with(|state| {
            (state.lease.releases, state.lease.guards_appends) = (state.lease.releases + 1, false)
        });
        self.review_storing();
    }

    pub(super) fn release_lease_when_idle(&self) {
        let is_to_plan = self.with(|state| {
            let may_have_lease = state.may_have_pages || state.lease.version.is_some();
            state.openings == 0
                && may_have_lease
                && !std::mem::replace(&mut state.lease.is_release_planned, true)
        });
        let (Ok(file), true) = (self.handle(), is_to_plan) else { return };
        let (cache, id) = (Arc::downgrade(&self.cache), self.id);
        self.cache.runtime.spawn(async move {
            tokio::time::sleep(KEPT_IDLE).await;
            let Some(pages) = cache.upgrade().map(|cache| cache.of(id)) else { return };
            let turn = pages.turn().await;
            pages.with(|state| state.lease.is_release_planned = false);
            if pages.with(|state| state.openings == 0) {
                pages.release(&turn, file.ino);
            }
        });
    }

    /// Leaves the file with no page. It needs no rank, unless pages are dirty.
    pub async fn sweep_all(&self) {
        let _held = self.hold_fills();
        loop {
            let served = self.with(|state| state.fills.served);
            self.sweep(ALL).await;
            // A fill beyond the end is not held back.
            let may_have_missed = self.with(|state| {
                if state.fills.served == served {
                    // A write through the cache may have put its bytes there since.
                    state.may_have_pages = state.writes.is_in_cache();
                    (state.padding, state.is_padding_stale) = (None, false);
                }
                state.fills.served != served
            });
            if !may_have_missed {
                return;
            }
        }
    }

    async fn turn(&self) -> Turn {
        self.with(|state| state.lease.turns.get_or_insert_default().clone()).lock_owned().await
    }
}

type Turn = OwnedMutexGuard<()>;
