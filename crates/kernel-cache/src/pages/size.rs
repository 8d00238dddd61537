//! The size that the kernel has for a file. A mapping, `sendfile` and a read through the cache end there.
//!
//! The kernel takes a size from most answers only if nothing has touched the inode since it asked, and does not say whether it has.
//! So while nobody reads a file, the mount knows only bounds. While somebody does, it lets no such answer change the size:
//!
//! - It is **raised** by a [notice](Notice::raise_size), or by the kernel itself after a write.
//! - It is **lowered** by the answer to a `setattr`, which the kernel always takes, under the file's lock. If another node is
//!   shortening the file, the [helper](crate::helper) touches it for that.

use std::{
    io::ErrorKind,
    ops::RangeInclusive,
    sync::atomic::Ordering::Relaxed,
    time::{Duration, Instant},
};

use rankfs_client::saving::is_default;
use rankfs_fuse::INodeNo;
use rankfs_proto::{Core, Errno, load::Thread, probe::Breach};
use serde::{Deserialize, Serialize};
use tokio::{task::JoinHandle, time::timeout};

use super::{
    Guard, Kernel, PATIENCE_UNDER_A_LOCK, Pages, Result, State, fills::PATIENCE_WITH_A_LATE_HELPER,
    notices::Notice, to_the_end,
};
use crate::{callers, helper::UNHEEDED};

/// In place of a thread, for work that the mount does by itself.
pub(super) const NOBODY: u32 = u32::MAX;
const LOOK_AT_CALLER_AFTER: Duration = Duration::from_millis(2);
const FOLLOW_EVERY: Duration = Duration::from_secs(1);
const LOOK_AT_SHRINKING_EVERY: Duration = Duration::from_millis(1);
const LONGEST_LOOK: Duration = Duration::from_millis(100);
const LOOKS_AT_A_TOUCH: u32 = 20;
const LOOKS_IN_VAIN: u32 = 500;
const LOOKS_AT_MOST: u32 = 15_000;
/// Any other answer that must be discarded takes a look-up's with it.
const LOOK_UPS_TO_LOWER: u32 = 32;
/// How long a truncation waits for a page to be dropped. If that is dirty, it can go only after the answer.
const PATIENCE_IN_A_TRUNCATION: Duration = Duration::from_millis(50);

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Size {
    /// Bounds on the kernel's size.
    least: u64,
    pub most: u64,
    /// The lower bound for when the file's lock was last taken. A write picks its offset then, and a notice may come after.
    least_at_lock: u64,
    /// While the file has readers: the size that the kernel has or is about to have, beyond which no page has a byte.
    pub end: u64,
    /// The last call that changes the kernel's size once it has its answer, until that is known to have ended.
    #[serde(default, skip_serializing_if = "is_default")]
    unfinished: Option<Unfinished>,
    /// Rises when a `setattr` is answered. A size that was read before must not be given to the kernel after.
    #[serde(skip)]
    epoch: u64,
    /// Requests that may be about to lower the size. At most one, since they hold the file's lock.
    #[serde(skip)]
    truncations: u32,
    /// Those of them that are a program's.
    #[serde(skip)]
    pub own_truncations: u32,
    /// How often it has been left too large, since the helper was late or had no way.
    #[serde(skip)]
    late_lowerings: u64,
    /// Notices that have yet to raise it.
    #[serde(skip)]
    raises: u32,
    /// The helper's look-ups that are lowering it. The kernel then puts zeros beyond that size, once it has the pages' locks.
    #[serde(skip)]
    cuts: u32,
    #[serde(skip)]
    is_followed: bool,
    /// The helper cannot touch the file, so there is no other way than to let an answer lower the size.
    #[serde(default, skip_serializing_if = "is_default")]
    is_lowered_by_look_ups: bool,
}

#[derive(PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Unfinished {
    thread: u32,
    /// What it was answered with.
    size: u64,
    effect: Effect,
}

#[derive(PartialEq, Serialize, Deserialize)]
enum Effect {
    /// A write's end, and before it the least size that the kernel has been offered since. It may take the two in either order.
    Reaches(RangeInclusive<u64>),
    /// With the other sizes that the kernel has been offered since.
    Sets(RangeInclusive<u64>),
}

/// The file's size at some moment.
#[derive(Clone, Copy)]
pub struct Seen {
    pub size: u64,
    epoch: u64,
}

pub(super) enum Shrinking {
    Done,
    /// The helper cannot reach the file.
    Impossible,
    /// A write that began with the old size seems to be waiting for the fill's very pages.
    Deadlocked,
}

/// A truncation that has the file's lock, from before it is sent to the rank.
pub struct Truncation {
    _counted: [Guard; 3],
    unanswered: Guard,
}

impl Pages {
    /// Must come before an answer that shows the file to be as long as `size`, or no longer, unless that answers a `setattr`.
    /// Its caller may go by that at once. Says whether the kernel may have been made to discard the answer.
    pub async fn show(&self, thread: u32, size: u64) -> bool {
        if self.is_shown(thread, size) {
            return false;
        }
        // `size` may be from before one of this mount's own truncations.
        if let Ok(seen) = self.look_at_size().await {
            self.show_seen(thread, seen).await;
        }
        true
    }

    /// Whether that would have nothing to do.
    pub fn is_shown(&self, thread: u32, size: u64) -> bool {
        self.with(|state| state.readers == 0 || state.size.is_for(thread, size))
    }

    /// For a request that has the file's lock, and is neither a write nor a truncation.
    pub fn note_earlier_calls_have_ended(&self) {
        self.change(|state| state.size.finish());
    }

    /// Like [`show`](Self::show), for bytes that a read round the cache has found.
    pub async fn show_bytes_before(&self, thread: u32, end: u64) {
        if self.with(|state| state.size.least < end) {
            self.show(thread, end).await;
        }
    }

    pub(super) async fn look_at_size(&self) -> Result<Seen> {
        let epoch = self.until(|state| (state.size.truncations == 0).then_some(state.size.epoch)).await;
        Ok(Seen { size: self.true_size().await?, epoch })
    }

    pub(super) async fn show_seen(&self, thread: u32, mut seen: Seen) {
        if self.with(|state| state.size.is_for(thread, seen.size)) {
            return;
        }
        loop {
            if self.with(|state| state.size.end < seen.size && state.needs_fence()) {
                // The helper's request does it, with the file's lock held.
                if let Some(Ok(())) =
                    self.unless_locked_by(thread, self.kernel().helper.outwait(self.id)).await
                {
                    return;
                }
                // Without the fence `least_at_lock` stays low, so a write at the old end still counts as a possible append.
                self.until(|state| (!state.writes.is_in_cache()).then_some(())).await;
            }
            if self.extend_after_cuts(seen).await {
                break;
            }
            // A `setattr` has come between, and the kernel has yet to cut the pages for that. So the fence is needed anew.
            let Ok(again) = self.look_at_size().await else { return };
            seen = again;
        }
        self.raise_to(seen.size, true).await;
        if self.with(|state| state.size.most > seen.size)
            && self.true_size().await.is_ok_and(|size| self.with(|state| state.size.most > size))
            && self.unless_locked_by(thread, self.touch()).await.is_none()
        {
            // If this is late too, `most` stays high. A short fill or a seek then waits for the kernel's size by itself.
            let lowered = self.kernel().helper.within(PATIENCE_UNDER_A_LOCK, self.lower_by_look_up()).await;
            self.with(|state| {
                let has_failed = matches!(lowered, Some(Err(_))) && !state.size.is_lowered_by_look_ups;
                state.size.late_lowerings += u64::from(lowered.is_none() || has_failed);
            });
        }
    }

    /// Waits for an errand that needs the file's lock. None if it is late, or if the thread that waits for us has that lock, as one
    /// does that seeks to the end.
    async fn unless_locked_by<T>(&self, thread: u32, errand: impl Future<Output = T>) -> Option<T> {
        let has_lock = async {
            tokio::time::sleep(LOOK_AT_CALLER_AFTER).await;
            callers::seeks(thread).await == Ok(true)
        };
        tokio::select! {
            biased;
            outcome = self.kernel().helper.within(PATIENCE_UNDER_A_LOCK, errand) => outcome,
            true = has_lock => None,
        }
    }

    /// Runs `showing` for a caller that goes on by the kernel's size. If that is left too large, a seek to the end would
    /// land beyond the file's, so it waits or fails.
    pub async fn guard_a_seek(
        &self,
        thread: u32,
        size: u64,
        showing: impl Future<Output = ()>,
    ) -> Result<()> {
        let late_lowerings = || self.with(|state| state.size.late_lowerings);
        let before = late_lowerings();
        showing.await;
        if late_lowerings() == before || callers::seeks(thread).await == Ok(false) {
            return Ok(());
        }
        matches!(self.shrink_below(size).await, Shrinking::Done).then_some(()).ok_or(Errno::Io)
    }

    /// What a lock renews of a file that has no readers.
    pub async fn rule_out_old_ends(&self) -> Result<()> {
        self.rule_out_ends_before(self.true_size().await?).await;
        Ok(())
    }

    /// For an `open` or a lock. Afterwards no write within this size is taken for an append.
    ///
    /// A notice would not do: an append may have picked its offset just before. Only a request under the file's lock shows that
    /// none is on its way, so the helper makes one. If that is late, the bounds stay wide, and each write within them is
    /// treated as a possible append.
    pub async fn rule_out_ends_before(&self, size: u64) {
        let helper = &self.kernel().helper;
        // Or an append by io_uring would leave a hole. A reader's renewal has seen to this.
        if self.with(|state| state.placing_writers > 0 && state.readers == 0 && state.size.most > size) {
            helper.within(PATIENCE_UNDER_A_LOCK, self.touch()).await;
        } else if self.with(|state| state.placing_writers > 0 && state.size.least_at_lock < size) {
            helper.within(PATIENCE_UNDER_A_LOCK, helper.outwait(self.id)).await;
        }
    }

    /// For a request that has the file's lock. The offset of the next write shows whether that is an append.
    pub async fn grow_for_the_next_write(&self) -> Result<()> {
        let size = self.true_size().await?;
        self.with(|state| {
            if state.readers == 0 {
                state.size.begin_watching();
            }
        });
        self.extend_under_lock(size).await;
        self.raise_to(size, true).await;
        self.with(|state| state.size.least_at_lock = state.size.least);
        Ok(())
    }

    /// For a request that has the file's lock, and is no write. Brings the kernel up to the file's size.
    pub(super) async fn grow_under_lock(&self) -> Result<()> {
        self.with(|state| state.size.finish());
        if self.with(|state| state.readers > 0 || state.placing_writers > 0) {
            self.grow_for_the_next_write().await?;
        }
        Ok(())
    }

    pub(super) async fn extend_under_lock(&self, size: u64) {
        self.outwait_cuts(size).await;
        self.extend(Seen { size, epoch: self.with(|state| state.size.epoch) }).await;
    }

    async fn extend_after_cuts(&self, seen: Seen) -> bool {
        self.outwait_cuts(seen.size).await;
        self.extend(seen).await
    }

    /// Before pages may reach this size. A cut may be waiting for a page that the caller holds.
    async fn outwait_cuts(&self, size: u64) {
        let ended = self.until(|state| (state.size.cuts == 0 || size <= state.size.end).then_some(()));
        let may_hold_a_page = !self.kernel().is_read_only.load(Relaxed);
        _ = timeout(
            if may_hold_a_page { PATIENCE_UNDER_A_LOCK } else { super::fills::PATIENCE_WITH_A_LATE_HELPER },
            ended,
        )
        .await;
    }

    /// Lets pages reach that size, unless it may be out of date.
    async fn extend(&self, Seen { size, epoch }: Seen) -> bool {
        let mut held = None;
        loop {
            let outcome = self.with(|state| {
                let it = &mut state.size;
                if it.epoch != epoch || it.truncations > 0 {
                    return Some(Some(false));
                }
                let meets_zeros = state.padding.is_some_and(|at| at < size)
                    || (size > it.end && state.grace.is_owed_before(size));
                Some((!meets_zeros || Breach::CachedReads.planted()).then(|| {
                    it.end = it.end.max(size);
                    true
                }))
            });
            if let Some(is_extended) = outcome.unwrap_or(Some(true)) {
                return is_extended;
            }
            held.get_or_insert_with(|| self.hold_fills());
            self.sweep_padding_before(size).await;
            self.outwait_readers().await;
        }
    }

    /// If `is_wanted`, gives the kernel at least this size, as far as pages may reach.
    pub(super) async fn raise_to(&self, size: u64, is_wanted: bool) {
        let raised = self.with(|state| {
            let it = &mut state.size;
            (is_wanted && it.least < size.min(it.end)).then(|| {
                it.raises += 1;
                it.allow(it.end);
                it.end
            })
        });
        let Some(size) = raised else { return };
        let (pages, counted) = (self.clone(), self.uncount(|state| &mut state.size.raises));
        // In a task, since the notice goes on if the caller is killed.
        let raising = tokio::spawn(async move {
            Notice::raise_size(pages.kernel(), pages.id, size).await;
            pages.with(|state| state.size.least = state.size.least.max(size.min(state.size.end)));
            drop(counted);
        });
        _ = raising.await;
    }

    /// For a fill that has found the file longer than the kernel's size.
    pub(super) async fn catch_up(self) {
        if let Ok(seen) = self.look_at_size().await {
            self.show_seen(NOBODY, seen).await;
        }
    }

    /// An asynchronous read round the cache ends at the kernel's size, with no request.
    pub(super) async fn follow_size(self) {
        loop {
            tokio::time::sleep(FOLLOW_EVERY).await;
            self.clone().catch_up().await;
        }
    }

    /// For a file that another node has changed. `copy_file_range` and a mapping end at the kernel's size with no request, and no further
    /// change is told to a node without the lease. So the size is followed until a reader takes that again. If the mount took it, a silent node would hold
    /// up the next change for a file that it is not using.
    pub(super) async fn follow_size_without_a_lease(self) {
        let is_wanted = |state: &mut State| state.readers > state.direct_readers;
        if !self.with(|state| is_wanted(state) && !std::mem::replace(&mut state.size.is_followed, true)) {
            return;
        }
        loop {
            tokio::time::sleep(FOLLOW_EVERY).await;
            let (Ok(file), true) = (self.handle(), self.with(is_wanted)) else { break };
            let heard = self.with(|state| state.lease.recalls_heard);
            let has_lease = self.cache.client.has_page_lease(file.ino);
            let Ok(seen) = self.look_at_size().await else { break };
            self.show_seen(NOBODY, seen).await;
            let ends = |state: &mut State| {
                state.size.is_followed = !has_lease || state.lease.recalls_heard != heard;
                !state.size.is_followed
            };
            if self.with(ends) {
                return;
            }
        }
        self.with(|state| state.size.is_followed = false);
    }

    /// For a fill that ends here. Waits until the kernel's size is no larger, or the file is.
    /// The call that lowers the size then waits for the fill's pages, so its end is not waited for.
    pub(super) async fn shrink_below(&self, end: u64) -> Shrinking {
        let (mut touching, mut lowering, mut looks_in_vain) = (None, None::<JoinHandle<_>>, 0);
        for attempt in 0..LOOKS_AT_MOST {
            let Ok(Seen { size, epoch }) = self.look_at_size().await else { return Shrinking::Impossible };
            let (kept_end, most) = self.with(|state| (state.size.end, state.size.most));
            if most <= end || size.min(kept_end) > end {
                return Shrinking::Done;
            }
            // Looks are counted, and not time, since a slow rank or a starved thread is no reason to give up.
            // A call that sets a larger size is no help, and may be waiting for the fill's pages.
            let is_on_its_way = self.with(|state| {
                let is_small_enough = state.size.unfinished.as_ref().is_some_and(|it| it.size <= end);
                state.writes.is_in_cache() || (is_small_enough && state.size.is_being_set())
            });
            looks_in_vain += u32::from(!is_on_its_way);
            if looks_in_vain == LOOKS_IN_VAIN {
                break;
            }
            if kept_end > end || self.with(|state| !state.size.is_being_set()) {
                let pages = self.clone();
                let touch = touching.get_or_insert_with(|| tokio::spawn(async move { pages.touch().await }));
                if let Ok(touched) = timeout(LOOK_AT_SHRINKING_EVERY, touch).await {
                    return if touched.unwrap_or(false) { Shrinking::Done } else { Shrinking::Impossible };
                }
            }
            // The lock's holder may be waiting for the fill's pages.
            let is_lowering = kept_end <= end && lowering.as_ref().is_some_and(|it| !it.is_finished());
            if !is_on_its_way && !is_lowering && looks_in_vain % LOOKS_AT_A_TOUCH == 0 {
                let pages = self.clone();
                lowering = Some(tokio::spawn(async move { pages.lower_by_look_up().await }));
            }
            if kept_end <= end {
                let began = Instant::now();
                let looking =
                    timeout(PATIENCE_WITH_A_LATE_HELPER, self.kernel().helper.size(self.id, attempt));
                // This errand needs no lock that a reader has. So a late helper is waited for, or the fill would show zeros.
                let Ok(looked) = looking.await else { continue };
                let Ok(kernels) = looked else { return Shrinking::Impossible };
                if kernels <= end {
                    self.with(|state| state.size.note_taken(epoch, kernels));
                } else {
                    // Each look spoils the answer of a look-up that is on its way, so one of those must fit in between.
                    let rest = began.elapsed().min(LONGEST_LOOK) * 2 * u32::from(is_lowering);
                    tokio::time::sleep(LOOK_AT_SHRINKING_EVERY + rest).await;
                }
            }
        }
        tracing::warn!(
            "a read of {} is given up, as the kernel keeps a size that is too large",
            self.kernel().path(self.id)
        );
        Shrinking::Deadlocked
    }

    /// Has the helper make a `setattr`, and says whether the kernel has then taken a size.
    pub(super) async fn touch(&self) -> bool {
        let epoch = self.with(|state| state.size.epoch);
        let touched = self.kernel().helper.touch(self.id).await;
        // It may have been remounted.
        let is_read_only = touched.as_ref().is_err_and(|error| error.kind() == ErrorKind::ReadOnlyFilesystem);
        if is_read_only || touched.is_ok() {
            self.kernel().note_read_only(is_read_only);
        }
        match touched {
            Ok(()) => {
                self.with(|state| {
                    // Otherwise the unfinished call may be a later one.
                    let was_the_only_one = state.size.epoch == epoch + 1;
                    state.size.finish_if(|it| was_the_only_one && matches!(it.effect, Effect::Sets(_)));
                    state.size.is_lowered_by_look_ups = false;
                });
                true
            }
            // A read-only mount has no stores that a late cut could lose.
            // But only a touch could show that a write through another of its places has ended.
            Err(_) if is_read_only => {
                self.lower_by_look_up().await.is_ok()
                    && self.with(|state| state.size.reaching() <= state.size.end)
            }
            // The file has been purged, or the kernel has forgotten it. Either way nobody can read it.
            Err(error) if error.kind() == ErrorKind::StaleNetworkFileHandle => false,
            Err(error) => {
                tracing::warn!("the kernel may keep a file's old size. Has the mount been detached? {error}");
                self.with(|state| state.size.is_lowered_by_look_ups = true);
                false
            }
        }
    }

    /// Where a touch cannot be had. The kernel may discard the answer, and cuts its pages under no lock.
    async fn lower_by_look_up(&self) -> Result<()> {
        let size = self.true_size().await?;
        let pages = self.clone();
        // The look-up goes on when its caller's patience has ended.
        to_the_end(async move {
            let _cutting = pages.count(|state| &mut state.size.cuts);
            let epoch = pages.lower_to(size).await;
            for _ in 0..LOOK_UPS_TO_LOWER {
                let found = pages.kernel().look_up_anew(pages.id).await.map_err(|_| Errno::Io)?;
                if found <= size.max(pages.with(|state| state.size.end)) {
                    pages.with(|state| state.size.note_taken(epoch, found));
                    break;
                }
            }
            Ok(())
        })
        .await
    }

    /// Returns the new epoch.
    async fn lower_to(&self, size: u64) -> u64 {
        self.until(|state| {
            (state.size.raises == 0).then(|| {
                if size < state.size.most && state.may_have_pages {
                    state.note_padding(size);
                }
                let it = &mut state.size;
                it.allow(size);
                (it.end, it.epoch) = (it.end.min(size), it.epoch + 1);
                it.epoch
            })
        })
        .await
    }

    /// Until the result is answered or dropped, no fill begins and nobody is shown a size: another node may lengthen the file again
    /// at once, and the kernel is yet to cut its pages.
    pub fn begin_truncation(&self, thread: u32) -> Truncation {
        let [held, counted] = self.begin_cutting();
        let _counted = [held, counted, self.count(|state| &mut state.size.own_truncations)];
        Truncation { _counted, unanswered: self.spoil_unless_defused(thread) }
    }

    fn begin_cutting(&self) -> [Guard; 2] {
        self.with(|state| state.size.finish());
        [self.hold_fills(), self.count(|state| &mut state.size.truncations)]
    }

    /// Returns what to answer the helper's touch with. It stands in for another node's truncation, if one is waiting.
    pub async fn answer_touch(&self, thread: u32, core: impl Future<Output = Result<Core>>) -> Result<Core> {
        let cutting = self.cache.client.is_size_recalled(self.handle()?.ino).then(|| self.begin_cutting());
        if cutting.is_some() {
            self.let_truncation_pass().await?;
        }
        let mut core = core.await?;
        core.anticipate_size(match cutting {
            Some(_) => self.set_at_most(thread, core.size).await,
            None => self.size_to_set(thread, core.size).await,
        });
        Ok(core)
    }

    /// A truncation that lengthens would have the kernel put zeros beyond its old size, some time after the answer, when its pages
    /// may have another node's bytes there. So it is given the new size first, and finds nothing to do.
    pub async fn answer_truncation(&self, truncation: Truncation, thread: u32, size: u64) {
        // A recall cannot get past a dirty page during a truncation, so it may have lapsed.
        let has_lease = self.handle().is_ok_and(|file| self.cache.client.has_page_lease(file.ino));
        let (has_stale_padding, is_read_at_the_end) = self.with(|state| {
            let is_stale = state.padding.is_some() && (state.is_padding_stale || !has_lease);
            (state.readers > 0 && is_stale, state.grace.has_readers() && size < state.size.most)
        });
        let is_read_at_the_end = is_read_at_the_end && !self.kernel().may_have_stores(self.id);
        if has_stale_padding || is_read_at_the_end {
            let pages = self.clone();
            let sweeping = tokio::spawn(async move {
                let _held = pages.hold_fills();
                if is_read_at_the_end {
                    // Or the kernel would put zeros into a page that a reader is about to copy, by the old size.
                    pages.sweep(size..size + 1).await;
                }
                if has_stale_padding {
                    pages.sweep_padding_before(size).await;
                }
            });
            if self.kernel().may_have_stores(self.id) {
                // The sweep goes on, and the padding stays on record until it has ended.
                _ = timeout(PATIENCE_IN_A_TRUNCATION, sweeping).await;
            } else {
                _ = sweeping.await;
            }
        }
        self.lower_to(size).await;
        let has_readers = self.with(|state| {
            state.size.end = size;
            state.lease.is_spoilt |= state.readers == 0;
            state.readers > 0
        });
        self.raise_to(size, has_readers).await;
        self.with(|state| state.size.note_set(thread, size));
        truncation.unanswered.defuse();
    }

    /// For any other answer that the kernel always takes: that to a `setattr`, a `link` or a `create`. `size` is the file's, and
    /// the result is what to answer with.
    pub async fn size_to_set(&self, thread: u32, size: u64) -> u64 {
        let is_unread = self.with(|state| {
            state.size.finish();
            (state.readers == 0).then(|| state.size.note_set(thread, size)).is_some()
        });
        if is_unread {
            return size;
        }
        self.extend_under_lock(size).await;
        self.raise_to(size, true).await;
        let (_counted, mut size) = (self.count(|state| &mut state.size.truncations), size);
        // Somebody may have been shown a later size meanwhile.
        if self.with(|state| state.size.most > size) {
            size = self.true_size().await.unwrap_or(size);
        }
        self.set_at_most(thread, size).await
    }

    async fn set_at_most(&self, thread: u32, size: u64) -> u64 {
        self.lower_to(size).await;
        self.with(|state| {
            state.size.note_set(thread, state.size.end);
            state.size.end
        })
    }

    /// For a request after whose success the kernel has a larger size. It keeps the old one after an error or a kill, however far
    /// the request had come, and gives that to the next append as its offset.
    pub fn doubt_growth_unless_defused(&self) -> Guard {
        let (least, least_at_lock) = self.with(|state| (state.size.least, state.size.least_at_lock));
        self.guard(move |pages| {
            pages.with(|state| {
                let least_at_lock = least_at_lock.min(state.size.least_at_lock);
                state.size.allow(least.min(state.size.least));
                state.size.least_at_lock = least_at_lock;
            })
        })
    }

    /// For a change by this mount whose caller may be killed. It may then still happen, and no recall will tell of it.
    /// So no page is filled until it has happened, or never will.
    pub(super) fn spoil_unless_defused(&self, thread: u32) -> Guard {
        self.guard(move |pages| {
            pages.with(|state| state.lease.is_spoilt = true);
            let (own, held) = (pages.clone(), pages.hold_fills());
            pages.cache.runtime.spawn(async move {
                if own.with(|state| state.readers > 0 && state.may_have_pages) {
                    own.sweep_all().await;
                }
                own.cache.client.outwait_changes_of(Thread(thread)).await;
                drop(held);
                if own.with(|state| state.readers > 0) {
                    own.catch_up().await;
                }
            });
        })
    }
}

impl Kernel {
    /// The sizes that the kernel may have, for a request that has the file's lock. It gives an append one of them as its offset.
    pub fn possible_sizes(&self, id: INodeNo) -> RangeInclusive<u64> {
        let (least, most) = self.inodes.with(id, |known| {
            let it = &mut known.pages.size;
            it.finish_if(|it| matches!(it.effect, Effect::Sets(_)));
            (it.least_at_lock, it.most)
        });
        least..=most
    }

    /// None unless it has this inode.
    pub fn largest_size(&self, id: INodeNo) -> Option<u64> {
        self.inodes.with(id, |known| Some(known.pages.size.most))
    }

    /// The size for the helper's own look-up, which must wait for nothing.
    pub fn size_for_helper(&self, id: INodeNo, name: &[u8], size: u64) -> u64 {
        if name.starts_with(UNHEEDED.as_bytes()) {
            self.drop_pending_answers(id);
        }
        self.inodes
            .with(id, |known| (known.pages.readers > 0).then_some(known.pages.size.end))
            .unwrap_or(size)
    }
}

impl State {
    /// For an answer that the kernel may take or discard. Says whether it must be made to discard it.
    /// Only of the helper's own look-up does the mount learn when the kernel has cut the pages.
    pub fn offer_size(&mut self, size: u64, is_helpers_look_up: bool) -> bool {
        let it = &mut self.size;
        if self.readers == 0 {
            it.allow(size);
            return false;
        }
        let may_lower = it.is_lowered_by_look_ups || (is_helpers_look_up && it.cuts > 0);
        if may_lower && size <= it.least && self.padding.is_none_or(|at| at >= size) {
            it.allow(size);
            it.end = it.end.min(size);
            return false;
        }
        (it.least, it.most) != (size, size)
    }

    fn needs_fence(&self) -> bool {
        self.cached_writers > 0 || self.size.is_being_set()
    }
}

impl Size {
    pub fn new(size: u64) -> Size {
        Size {
            least: size,
            most: size,
            least_at_lock: size,
            end: size,
            unfinished: None,
            epoch: 0,
            truncations: 0,
            own_truncations: 0,
            late_lowerings: 0,
            raises: 0,
            cuts: 0,
            is_followed: false,
            is_lowered_by_look_ups: false,
        }
    }

    pub fn is_at_rest(&self) -> bool {
        [self.truncations, self.raises, self.cuts] == [0; 3]
    }

    /// For the file's first reader.
    pub fn begin_watching(&mut self) {
        self.end = self.least;
    }

    /// Whether the kernel surely has this size. A request by `thread` shows that its last call has ended.
    fn is_for(&mut self, thread: u32, size: u64) -> bool {
        self.note_request(thread);
        (self.least, self.most, self.end, self.truncations) == (size, size, size, 0)
    }

    pub fn note_request(&mut self, thread: u32) {
        self.finish_if(|it| it.thread == thread);
    }

    /// For the answer to a write that the kernel believes to end here. It takes that size when the whole call has ended.
    pub fn note_write(&mut self, thread: u32, end: u64, is_append: bool) {
        self.finish_if(|it| matches!(it.effect, Effect::Sets(_)) || (it.thread != thread));
        // An append's later parts follow on from this one, whatever size the kernel has been given meanwhile.
        self.least_at_lock = self.least_at_lock.max(end).max(if is_append { 0 } else { self.least });
        self.most = self.most.max(end);
        let effect = Effect::Reaches(match self.unfinished.as_ref().map(|it| &it.effect) {
            Some(Effect::Reaches(earlier)) => end.max(*earlier.start())..=end.max(*earlier.end()),
            _ => end..=end,
        });
        self.unfinished = Some(Unfinished { thread, size: end, effect });
    }

    /// The kernel may take the end of a short read for the end of the file.
    pub fn note_short_read(&mut self, end: u64) {
        self.end = self.end.min(end);
        self.allow(end.min(self.most));
    }

    fn note_set(&mut self, thread: u32, size: u64) {
        self.allow(size);
        self.least_at_lock = size;
        self.unfinished = Some(Unfinished { thread, size, effect: Effect::Sets(size..=size) });
    }

    /// The kernel has been seen to have this size, which counts unless it has been told more since that epoch.
    /// It may have discarded a smaller one, to which `end` has gone down.
    fn note_taken(&mut self, epoch: u64, size: u64) {
        if self.epoch == epoch {
            self.most = size.max(self.end).max(self.reaching());
        }
    }

    pub fn is_being_set(&self) -> bool {
        matches!(self.unfinished, Some(Unfinished { effect: Effect::Sets(_), .. }))
    }

    fn reaching(&self) -> u64 {
        match &self.unfinished {
            Some(Unfinished { effect: Effect::Reaches(ends), .. }) => *ends.end(),
            _ => 0,
        }
    }

    /// For a request that has the file's lock, which the last call has therefore given up.
    fn finish(&mut self) {
        self.finish_if(|_| true);
    }

    fn finish_if(&mut self, has_ended: impl FnOnce(&Unfinished) -> bool) {
        match self.unfinished.take_if(|it| has_ended(it)).map(|it| it.effect) {
            Some(Effect::Reaches(ends)) => self.least = self.least.max(*ends.start()),
            Some(Effect::Sets(sizes)) => (self.least, self.most) = sizes.into_inner(),
            None => {}
        }
    }

    fn allow(&mut self, size: u64) {
        (self.least, self.most) = (self.least.min(size), self.most.max(size));
        self.least_at_lock = self.least_at_lock.min(size);
        match self.unfinished.as_mut().map(|it| &mut it.effect) {
            Some(Effect::Sets(sizes)) => *sizes = widened(sizes, size),
            Some(Effect::Reaches(ends)) => *ends = size.min(*ends.start())..=*ends.end(),
            None => {}
        }
    }
}

fn widened(sizes: &RangeInclusive<u64>, size: u64) -> RangeInclusive<u64> {
    size.min(*sizes.start())..=size.max(*sizes.end())
}

/// B383: the kernel puts zeros beyond a smaller size some time after it has taken that, and only a look-up's end shows when.
#[test]
fn only_the_helpers_look_up_may_lower_the_size_of_a_file_that_is_being_read() {
    let mut state = State::new(3000);
    state.readers = 1;
    assert!(state.offer_size(100, true), "no cut is counted, so nothing would wait for this one");

    state.size.cuts = 1;
    assert!(state.offer_size(100, false), "a seek's own answer would cut the pages at an unknown time");
    assert!(!state.offer_size(100, true));

    // That answer may have been discarded along with the other.
    state.size.note_taken(0, 3000);
    assert_eq!((state.size.end, state.size.most), (100, 3000));
    state.size.note_taken(0, 100);
    assert_eq!(state.size.most, 100);
}

/// B2001: the old size came back as a lower bound, so the kernel was not told when the file grew again.
#[test]
fn a_short_read_still_counts_once_the_call_before_it_is_known_to_have_ended() {
    let mut size = Size::new(100);
    size.note_write(7, 3000, false);
    size.note_short_read(50);
    size.finish();
    assert_eq!(size.least, 50);
}
