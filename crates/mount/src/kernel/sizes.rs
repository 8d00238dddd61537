//! Makes the kernel take a size that another client has given a file.
//!
//! A read ends at the size that the kernel has. The kernel asks us first, but drops the answer if a write, an
//! unlink or another answer overlaps the question. So we track whether it surely has the right size, and if an `open`
//! or a lock finds that it may not, the [helper](super::helper) touches the file.
//!
//! After it has taken a size, the kernel cuts the file's pages to it, under no lock. If it has taken a larger one by then,
//! that puts zeros over bytes of the file, or throws stores away. So a file that has pages gets one new size at a time, each in
//! its [turn](SizeTurn), and by a call of the helper's, whose end we hear of.
//!
//! A mapping and `sendfile` end at the kernel's size too, and ask nothing first. So before a reader is shown a larger one, the kernel
//! must have it. A [notice](Kernel::raise_size) sees to that if the file has no pages, or if the helper is late or cannot reach the mount.

use std::{
    io,
    ops::{Range, RangeInclusive},
    os::fd::{AsRawFd, OwnedFd},
    sync::{
        Arc, Weak,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use fuser::INodeNo;
use rankfs_proto::{Attr, Errno};
use tokio::task::JoinHandle;

use super::{Kernel, helper::UNHEEDED};
use crate::process;

/// How long a request that may hold one of the kernel's locks waits for the helper, which may need that lock.
pub const PATIENCE_UNDER_A_LOCK: Duration = Duration::from_secs(1);

/// The right to change the kernel's size.
pub type SizeTurn = tokio::sync::OwnedMutexGuard<()>;

/// An answer can be spoilt by a write or by a dropped page.
const LOOK_UPS_IN_A_TURN: usize = 3;
const LOOK_AT_THREAD_EVERY: Duration = Duration::from_millis(1);
/// Two, since the first may be all but over.
const TICKS_TO_FINISH_A_CALL: u64 = 2;
/// For an errand that needs no lock of the file's.
const PATIENCE_WITH_A_LATE_HELPER: Duration = Duration::from_secs(30);

/// What is known of the size that the kernel has for one file.
pub(super) struct Size {
    /// Every answer that the kernel may have kept has had this size.
    sure: Option<u64>,
    /// None of them has had a smaller one, or a larger one.
    least: u64,
    most: u64,
    /// The same bounds, for the time since a caller that the mount cannot see last [looked](super::truncations).
    pub since_look: RangeInclusive<u64>,
    /// The file's size at that look.
    pub at_look: Option<u64>,
    /// Its size before the present turn, as far as is known.
    pub settled: u64,
    /// The size that it took in the last turn, unless it has been offered another since.
    taken: Option<u64>,
    /// A notice has raised it to this, and it has been offered none below that since.
    raised: u64,
    /// The last truncation, until the kernel has surely made it.
    lengthening: Option<Lengthening>,
    /// Its size before the helper's look-ups that are under way, if any are.
    before_look_ups: Weak<AtomicU64>,
    renewal: Renewal,
    turns: Option<Arc<tokio::sync::Mutex<()>>>,
}

/// A truncation to a larger size than the kernel had.
#[derive(Clone, Copy)]
struct Lengthening {
    thread: u32,
    from: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Renewal {
    Idle,
    Begun,
    /// A touch has been answered, and the kernel may not have taken that in yet.
    Answered,
}

impl Kernel {
    pub fn has_size(&self, id: INodeNo, size: u64) -> bool {
        self.inodes.with(id, |known| known.size.is(size))
    }

    /// The sizes that the kernel may have. It gives an append one of them as its offset.
    pub fn possible_sizes(&self, id: INodeNo) -> RangeInclusive<u64> {
        let (least, most) = self.inodes.with(id, |known| (known.size.least, known.size.most));
        least..=most
    }

    /// Whether the kernel's size may be smaller than this.
    pub fn may_end_before(&self, id: INodeNo, end: u64) -> bool {
        self.inodes.with(id, |known| known.size.least_given() < end)
    }

    /// Gives the kernel at least this size, which was found within the turn.
    pub async fn show_growth(self: &Arc<Self>, turn: &SizeTurn, id: INodeNo, size: u64) {
        if self.may_have_pages(id) {
            self.show_size_in(turn, id, size).await;
        } else {
            self.grow_to(turn, id, size).await;
        }
    }

    /// Between a truncation and its answer, so that no notice brings the older size back. With pages, a turn may be waiting for
    /// a write-back, which the truncation holds up.
    pub async fn outwait_notices(&self, id: INodeNo) {
        let turns = self.inodes.with(id, |known| known.size.turns.clone());
        if let Some(turns) = turns.filter(|_| !self.may_have_pages(id)) {
            _ = tokio::time::timeout(PATIENCE_UNDER_A_LOCK, turns.lock()).await;
        }
    }

    /// The caller has the file's [turn](Kernel::turn_to_renew). `size` may be out of date by now: that costs another
    /// renewal at worst.
    pub async fn renew_size(self: &Arc<Self>, id: INodeNo, size: u64) {
        if self.has_size(id, size) {
            return;
        }
        self.inodes.with(id, |known| known.size.begin_renewal(size));
        _ = self.make_way_for(id, size).await;
        let renewed = self.renew_attributes(id).await;
        self.inodes.with(id, |known| known.size.end_renewal(renewed.is_ok()));
        if let Err(error) = renewed {
            tracing::warn!("the kernel may keep a file's old size. Has the mount been detached? {error}");
            if self.may_have_pages(id) {
                self.raise_size(&self.size_turn(id).await, id, size).await;
            }
        }
    }

    /// The caller has the file's [turn](Kernel::turn_to_renew).
    pub(super) async fn renew_attributes(&self, id: INodeNo) -> io::Result<()> {
        match self.helper.touch(id).await {
            // On a read-only mount a touch gets no further than its look-up. But there only one answer can spoil another.
            Err(error) if error.kind() == io::ErrorKind::ReadOnlyFilesystem => {
                let _turn = self.size_turn(id).await;
                self.look_up_anew(id).await.map(drop)
            }
            touched => touched,
        }
    }

    /// Must come before an answer that the kernel may discard, if its caller will go by this size: a seek to the end, or a
    /// program that has the file mapped. The kernel then has this size or a later one, and no padding within it.
    pub async fn show_size(self: &Arc<Self>, id: INodeNo, size: u64) {
        self.show_size_in(&self.size_turn(id).await, id, size).await;
    }

    /// Returns the kernel's size, as far as is known.
    async fn show_size_in(self: &Arc<Self>, turn: &SizeTurn, id: INodeNo, size: u64) -> u64 {
        let (padding, taken) = self.inodes.with(id, |known| {
            known.size.offer(size);
            (known.pages.first_padding(), known.size.surely_taken())
        });
        let may_lack_it = self.possible_sizes(id) != (size..=size) && taken != Some(size);
        if may_lack_it || padding.is_some_and(|at| at < size) {
            self.give_size(turn, id, size).await
        } else {
            size
        }
    }

    /// For a request that may hold the file's lock, such as an append that did not land where the kernel believes. A touch
    /// would wait for that lock, but it keeps changes from spoiling a look-up.
    pub async fn correct_size(self: &Arc<Self>, id: INodeNo, size: u64) {
        self.give_size(&self.size_turn(id).await, id, size).await;
    }

    async fn give_size(self: &Arc<Self>, turn: &SizeTurn, id: INodeNo, size: u64) -> u64 {
        _ = self.make_way_for(id, size).await;
        // Before the look-ups, so that any other size which the kernel gets meanwhile cancels it.
        self.inodes.with(id, |known| known.size.taken = Some(size));
        let mut taken = size;
        for _ in 0..LOOK_UPS_IN_A_TURN {
            match tokio::time::timeout(PATIENCE_UNDER_A_LOCK, self.look_up_in_turn(id)).await {
                Ok(Ok(Ok(found))) => taken = found,
                Ok(_) => {
                    self.note_zeroing_from(id, self.inodes.with(id, |known| known.size.settled));
                    self.raise_size(turn, id, size).await;
                    break;
                }
                Err(_) => {
                    self.inodes.with(id, |known| known.size.taken = None);
                    self.raise_size(turn, id, size).await;
                    return size;
                }
            }
            if taken >= size {
                break;
            }
        }
        self.inodes.with(id, |known| {
            known.size.taken.take_if(|size| *size != taken);
            known.size.settled = taken.max(known.size.least);
        });
        taken.max(size)
    }

    /// Gives the kernel at least this size without the helper. Whoever is shown it may store up to it at once, and the kernel
    /// throws away what is stored beyond its own.
    async fn raise_size(&self, _: &SizeTurn, id: INodeNo, size: u64) {
        _ = self.drop_padding_within(id, size).await;
        let Some(connection) = self.connection.get().cloned() else { return };
        // A truncation has no turn, and may have made the size wrong while the helper was waited for.
        let is_wanted = |it: &Size| (1..=it.most).contains(&size);
        if !self.inodes.with(id, |known| is_wanted(&known.size)) {
            return;
        }
        self.helper.stand_by();
        let before = self.inodes.with(id, |known| known.size.settled);
        _ = crate::readers::spawn_blocking(move || begin_to_store(&connection, id, size - 1)).await;
        // A write-back at the old size has put zeros beyond that.
        if before < size {
            _ = self.drop_overwritten_pages(id, before..before + 1).await;
        }
        self.inodes.with(id, |known| {
            let it = &mut known.size;
            if is_wanted(it) {
                (it.settled, it.raised) = (it.settled.max(size), size);
                it.before_look_ups.upgrade().inspect(|before| _ = before.fetch_max(size, Relaxed));
            }
            it.offer(size);
        });
    }

    /// It outlasts the turn if the helper is late or the caller is killed. Until it ends, the kernel may still put zeros
    /// beyond its old size.
    fn look_up_in_turn(self: &Arc<Self>, id: INodeNo) -> JoinHandle<io::Result<u64>> {
        let before = self.inodes.with(id, |known| {
            let size = &mut known.size;
            let before = size.before_look_ups.upgrade().unwrap_or_else(|| Arc::new(size.settled.into()));
            size.before_look_ups = Arc::downgrade(&before);
            before
        });
        let kernel = self.clone();
        tokio::spawn(async move {
            let _before = before;
            let found = kernel.look_up_anew(id).await?;
            kernel.inodes.with(id, |known| known.size.settled = known.size.settled.max(found));
            Ok(found)
        })
    }

    /// A truncation can have no turn, since nothing is written back meanwhile.
    pub fn answer_truncation(&self, id: INodeNo, thread: u32, attr: Attr) -> Attr {
        let from = self.inodes.with(id, |known| known.size.settled);
        let attr = self.answer_setattr(id, attr);
        if from < attr.core.size {
            let lengthening = Lengthening { thread, from };
            self.inodes.with(id, |known| known.size.lengthening = Some(lengthening));
        }
        if self.may_have_pages(id) {
            self.note_zeroing_from(id, from);
        }
        attr
    }

    /// For pages that have been served. If they have another client's bytes beyond the size from before a truncation, and
    /// its thread has yet to finish that, it will put zeros over them. It has the file's lock until it has finished.
    pub async fn note_zeroing_by_truncation(&self, id: INodeNo, offset: u64, bytes: &[u8]) {
        let Some(Lengthening { thread, from }) = self.inodes.with(id, |known| known.size.lengthening) else {
            return;
        };
        let page_bytes = rustix::param::page_size() as u64;
        let beyond = from.checked_sub(offset).and_then(|skip| bytes.get(skip as usize..)).unwrap_or_default();
        let mut at_risk = beyond.iter().take((from.next_multiple_of(page_bytes) - from) as usize);
        if !self.may_have_stores(id) || at_risk.all(|&byte| byte == 0) {
            return;
        }
        // Of a thread that we cannot see, only the helper can tell. So its second begins once it has shown that it is running.
        if thread == process::UNSEEN {
            _ = tokio::time::timeout(PATIENCE_WITH_A_LATE_HELPER, self.helper.find_directory()).await;
        }
        // It may be waiting for this very page. Or the helper may be late, and then only the thread can tell.
        let ticks = process::ticks_used(thread);
        let outwaited = tokio::time::timeout(PATIENCE_UNDER_A_LOCK, self.helper.outwait(id)).await;
        if !matches!(outwaited, Ok(Ok(())))
            && (thread == process::UNSEEN || is_starved(thread, ticks) || process::truncates(thread).await)
        {
            self.note_zeroing_from(id, from);
        } else {
            self.end_lengthening_within(id, from..from + 1);
        }
    }

    /// For a write-back. Bytes that it puts beyond the old size are this mount's own.
    pub(super) fn end_lengthening_within(&self, id: INodeNo, range: Range<u64>) {
        self.inodes.with(id, |known| _ = known.size.lengthening.take_if(|it| range.contains(&it.from)));
    }

    /// While the kernel takes a new size, it may put zeros over whatever its pages have beyond the old one, and write those back.
    pub(super) fn may_be_zeroed_from(&self, id: INodeNo) -> Option<u64> {
        self.inodes.with(id, |known| {
            let Size { turns, settled, before_look_ups, .. } = &known.size;
            let in_turn = || turns.as_ref()?.try_lock().is_err().then_some(*settled);
            before_look_ups.upgrade().map(|size| size.load(Relaxed)).or_else(in_turn)
        })
    }

    pub async fn size_turn(&self, id: INodeNo) -> SizeTurn {
        self.inodes.with(id, |known| known.size.turns.get_or_insert_default().clone()).lock_owned().await
    }

    /// For the answer to a touch, which is the call of a thread of its own. The turn lasts as long as that.
    pub fn keep_turn_for_touch(&self, turn: SizeTurn, pid: u32) {
        keep_turn_while(turn, move || process::exists(pid));
    }

    /// For the answer to a caller's `setattr` or `link`, whose end we would not hear of. Returns a size that the kernel has already,
    /// and keeps the turn until the thread has run.
    pub async fn size_for_change(self: &Arc<Self>, id: INodeNo, pid: u32, size: u64) -> u64 {
        let turn = self.size_turn(id).await;
        let size = self.show_size_in(&turn, id, size).await;
        let ticks = process::ticks_used(pid);
        keep_turn_while(turn, move || is_starved(pid, ticks));
        size
    }

    /// Before an answer that the kernel always keeps, or a look-up by the helper.
    pub async fn make_way_for(&self, id: INodeNo, size: u64) -> Result<(), Errno> {
        self.inodes.with(id, |known| {
            known.size.allow(size);
            known.attr.core.size = size;
        });
        self.drop_padding_within(id, size).await
    }

    /// Before the answer to a change that raises the kernel's size to `end`, and cuts no pages. Later turns count that change.
    pub async fn make_way_for_write(&self, id: INodeNo, end: u64) -> Result<(), Errno> {
        if self.may_have_pages(id) {
            drop(self.size_turn(id).await);
        }
        self.drop_padding_within(id, end).await
    }

    /// Before the answer to `fallocate` or `setattr`. After that the kernel puts zeros over whatever its pages have between its own size and
    /// the new one, which may be another client's bytes. So it gets that size first, even if its first page is yet to be read.
    pub async fn grow_before_change(&self, id: INodeNo, size: u64) {
        if (self.may_have_pages(id) || self.is_mappable(id)) && self.may_end_before(id, size) {
            self.grow_to(&self.size_turn(id).await, id, size).await;
        }
    }

    /// The same for a caller that has the turn.
    pub async fn grow_to(&self, turn: &SizeTurn, id: INodeNo, size: u64) {
        if self.may_end_before(id, size) {
            self.inodes.with(id, |known| known.size.offer(size));
            self.raise_size(turn, id, size).await;
        }
    }

    /// The size for the helper's own look-up, which dropping a page would spoil. If the file has grown over new padding
    /// since the helper was sent, it gets an earlier size. That is none below the kernel's, which would cut dirty pages off.
    pub async fn size_for_helper(self: &Arc<Self>, id: INodeNo, name: &[u8], size: u64) -> u64 {
        if name.starts_with(UNHEEDED.as_bytes()) {
            self.drop_pending_answers(id);
        } else if !name.starts_with(b"0") && self.may_have_pages(id) {
            // The way to a touch has no turn, and must bring no new size.
            self.show_size(id, size).await;
        }
        let most = self.inodes.with(id, |known| Some(known.pages.first_padding()?.max(known.size.most)));
        most.map_or(size, |most| size.min(most))
    }

    /// For a read into the cache that ends here. Says whether the kernel's size is surely no larger. A look-up that gives it
    /// a new size waits for that read's pages, so it is a later attempt that finds the size taken.
    pub async fn shrink_to(&self, id: INodeNo, end: u64, attempt: u32) -> bool {
        if *self.possible_sizes(id).end() <= end {
            return true;
        }
        let patience = Duration::from_millis(1 << attempt.min(7));
        match tokio::time::timeout(patience, self.helper.look_up(id, attempt)).await {
            Ok(Ok(size)) => size <= end,
            // Without the helper nothing can be done.
            Ok(Err(_)) => true,
            Err(_) => false,
        }
    }

    /// Once the older answers are dropped, the kernel keeps either this look-up's or a later one.
    pub(super) async fn look_up_anew(&self, id: INodeNo) -> io::Result<u64> {
        self.drop_pending_answers(id);
        self.helper.look_up(id, 0).await
    }

    /// The kernel may take the end of a short read for the end of the file.
    pub fn note_short_read(&self, id: INodeNo, end: u64) {
        self.inodes.with(id, |known| {
            known.size.offer(end);
            known.pages.note_padding(end);
        });
    }

    /// `end` is where the kernel believes that the write ended.
    pub fn note_write(&self, id: INodeNo, pid: u32, end: u64) {
        self.inodes.with(id, |known| {
            known.size.raise(end);
            known.links.note_write(pid);
        });
    }

    pub fn note_allocation(&self, id: INodeNo, min_size: u64) {
        self.inodes.with(id, |known| known.size.raise(min_size));
    }
}

/// Sends the notice that stores a byte at this offset, but with no address for the byte. The kernel raises its size to cover
/// the byte before it fails to copy that, so nothing that a program has stored there is overwritten. It waits for the page's lock.
#[allow(unsafe_code, reason = "no slice can stand for bytes that cannot be read")]
fn begin_to_store(connection: &OwnedFd, id: INodeNo, offset: u64) {
    const FUSE_NOTIFY_STORE: u32 = 4;
    const HEAD_BYTES: u32 = 40;
    let head = [
        [HEAD_BYTES + 1, FUSE_NOTIFY_STORE].map(u32::to_ne_bytes).concat(),
        // A notice answers no request.
        [0, id.0, offset].map(u64::to_ne_bytes).concat(),
        // The count of bytes, and padding.
        [1, 0].map(u32::to_ne_bytes).concat(),
    ]
    .concat();
    let parts = [
        libc::iovec { iov_base: head.as_ptr().cast_mut().cast(), iov_len: head.len() },
        libc::iovec { iov_base: std::ptr::null_mut(), iov_len: 1 },
    ];
    // SAFETY: the kernel only reads the parts, and checks their addresses.
    unsafe { libc::writev(connection.as_raw_fd(), parts.as_ptr(), 2) };
}

/// Whether a thread that had used so many ticks wants a processor, and has had too little since to finish a call.
fn is_starved(thread: u32, ticks: u64) -> bool {
    process::is_runnable(thread) && process::ticks_used(thread) < ticks + TICKS_TO_FINISH_A_CALL
}

fn keep_turn_while(turn: SizeTurn, is_busy: impl Fn() -> bool + Send + 'static) {
    tokio::spawn(tokio::time::timeout(PATIENCE_UNDER_A_LOCK, async move {
        let _turn = turn;
        loop {
            tokio::time::sleep(LOOK_AT_THREAD_EVERY).await;
            if !is_busy() {
                break;
            }
        }
    }));
}

impl Size {
    /// The kernel keeps what it first hears of an inode.
    pub fn new(size: u64) -> Size {
        Size {
            sure: Some(size),
            least: size,
            most: size,
            since_look: size..=size,
            at_look: None,
            settled: size,
            taken: None,
            raised: 0,
            lengthening: None,
            before_look_ups: Weak::new(),
            renewal: Renewal::Idle,
            turns: None,
        }
    }

    pub fn least(&self) -> u64 {
        self.least
    }

    fn least_given(&self) -> u64 {
        self.least.max(self.raised).max(self.surely_taken().unwrap_or(0))
    }

    fn surely_taken(&self) -> Option<u64> {
        self.taken.filter(|_| self.before_look_ups.strong_count() == 0)
    }

    fn is(&self, size: u64) -> bool {
        self.sure == Some(size) && self.renewal == Renewal::Idle
    }

    /// For an answer that the kernel cannot drop.
    pub fn set(&mut self, size: u64) {
        (self.sure, self.least, self.most, self.settled) = (Some(size), size, size, size);
        self.lengthening = None;
        self.allow(size);
    }

    /// For a change after which the kernel has at least this size, and drops the answers that it asked for before.
    fn raise(&mut self, size: u64) {
        self.sure = self.sure.map(|sure| sure.max(size));
        (self.least, self.most) = (self.least.max(size), self.most.max(size));
        self.settled = self.settled.max(size);
        self.taken = self.taken.map(|taken| taken.max(size));
        self.lengthening.take_if(|it| it.from < size);
        self.since_look = *self.since_look.start()..=size.max(*self.since_look.end());
    }

    /// For one that it may.
    pub fn offer(&mut self, size: u64) {
        self.sure = self.sure.filter(|&sure| sure == size);
        self.allow(size);
    }

    fn allow(&mut self, size: u64) {
        self.taken.take_if(|taken| *taken != size);
        self.raised = self.raised.min(size);
        (self.least, self.most) = (self.least.min(size), self.most.max(size));
        self.since_look = size.min(*self.since_look.start())..=size.max(*self.since_look.end());
    }

    /// Until a touch is answered, the renewal proves this size only if every answer agrees with it.
    fn begin_renewal(&mut self, size: u64) {
        (self.sure, self.renewal) = (Some(size), Renewal::Begun);
    }

    /// Only the first touch of a renewal is sure to have been taken in when the renewal ends.
    pub fn note_touch(&mut self, size: u64) {
        if self.renewal == Renewal::Begun {
            (self.sure, self.renewal) = (Some(size), Renewal::Answered);
            self.allow(size);
        } else {
            self.offer(size);
        }
    }

    fn end_renewal(&mut self, succeeded: bool) {
        (self.sure, self.renewal) = (self.sure.filter(|_| succeeded), Renewal::Idle);
        self.sure.inspect(|&size| self.set(size));
    }
}

#[test]
fn a_renewal_proves_a_size_only_once_it_has_ended_and_if_the_kernel_can_have_kept_no_other() {
    let after = |before_touch: &[u64], touch: Option<u64>, after_touch: &[u64], succeeded| {
        let mut size = Size::new(1);
        size.begin_renewal(before_touch[0]);
        before_touch.iter().for_each(|&answer| size.offer(answer));
        touch.inspect(|&answer| size.note_touch(answer));
        after_touch.iter().for_each(|&answer| size.offer(answer));
        assert!(!size.is(3));
        size.end_renewal(succeeded);
        size.is(3)
    };
    assert!(after(&[3, 3], None, &[], true));
    assert!(!after(&[3, 3], None, &[], false));
    assert!(!after(&[2, 2, 3], None, &[], true));
    assert!(!after(&[3, 2, 3], None, &[], true));
    assert!(after(&[2, 4], Some(3), &[3], true));
    assert!(!after(&[3], Some(3), &[2, 3], true));
}
