//! Answering the kernel's reads into its cache.
//!
//! A fill *waits* until it may read the file, and sweeps go round it meanwhile. Once it is *reading*, a sweep waits for it, but only
//! briefly: it may need the store, or a commit that is waiting for another node's sweep. It is then sent back to read again.

use std::{ops::Range, time::Duration};

use bytes::Bytes;
use rankfs_proto::Errno;
use tokio::time::timeout;

use super::{
    Pages, Result, State,
    size::Shrinking,
    sweeps::{overlap, whole_pages},
};
use crate::callers::{self, MAX_TRANSFER_BYTES};

/// How long a fill waits for the size to be raised. The fence may be waiting for a write that needs this very page.
const PATIENCE_WITH_GROWTH: Duration = Duration::from_millis(50);
/// For an errand that needs no lock of the file's.
pub(super) const PATIENCE_WITH_A_LATE_HELPER: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct Fills {
    open: Vec<Fill>,
    last_serial: u64,
    /// While there are any, no fill begins to read.
    pub holds: u32,
    /// How many have been answered.
    pub served: u64,
}

struct Fill {
    serial: u64,
    range: Range<u64>,
    stage: Stage,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    AwaitsLease,
    /// For the kernel's size, or to be done with a reading that a sweep has overtaken.
    AwaitsOther,
    Reading,
    /// The size has been lowered to before its pages, so it needs no bytes. It must wait for nothing: a reader may be asleep on
    /// its pages with the last page in hand, and no [grace period](super::grace) would wait for that one.
    BeyondTheEnd,
    Answering,
}

/// What a fill that has read the file must do next.
#[derive(Default)]
enum Next {
    #[default]
    Answer,
    ReadAgain,
    /// The file goes on beyond the kernel's size.
    Grow,
    /// The kernel would show the zeros from here on.
    Shrink(u64),
}

impl Pages {
    /// `read` gives the file's bytes in the range. The kernel fills a short answer up with zeros.
    ///
    /// None if `thread` would take those zeros for the file's, and must call again. The kernel itself tries once more after a read-ahead.
    pub async fn fill<F>(&self, thread: u32, range: Range<u64>, read: impl Fn() -> F) -> Result<Option<Bytes>>
    where
        F: Future<Output = Result<Bytes>>,
    {
        // Then it is only a writer's advice to read ahead, and nothing keeps the kernel's size true for such pages.
        if self.with(|state| state.readers == 0) {
            return Err(Errno::Again);
        }
        let serial = self.change(|state| {
            // These pages are locked for this fill, and so not for a write.
            state.writes.last_page.take_if(|page| overlap(page, &range).is_some());
            let serial = state.fills.add(whole_pages(range.clone()));
            state.end_fills_beyond_the_end();
            serial
        });
        let _open =
            self.guard(move |pages| pages.with(|state| state.fills.open.retain(|it| it.serial != serial)));
        let is_beyond = |state: &mut State| state.fills.stage(serial) == Some(Stage::BeyondTheEnd);
        tokio::select! {
            biased;
            () = self.until(|state| is_beyond(state).then_some(())) => {}
            filled = self.fill_from_file(thread, serial, range.clone(), read) => return filled,
        }
        self.note_served(range, &Bytes::new()).await;
        Ok(Some(Bytes::new()))
    }

    async fn fill_from_file<F>(
        &self,
        thread: u32,
        serial: u64,
        range: Range<u64>,
        read: impl Fn() -> F,
    ) -> Result<Option<Bytes>>
    where
        F: Future<Output = Result<Bytes>>,
    {
        let mut reading =
            self.with(|state| state.grace.has_reader(thread)).then(|| self.note_reader_at_the_end(thread));
        // A `read` asks for the size by itself.
        let (mut may_grow, mut may_shrink) = (reading.is_none(), true);
        loop {
            self.await_permission(serial, &range).await?;
            let mut bytes = read().await?;
            match self.change(|state| state.judge_fill(serial, &range, &mut bytes, (may_grow, may_shrink))) {
                Next::Answer => {
                    self.raise_to(range.start + bytes.len() as u64, !bytes.is_empty()).await;
                    self.note_served(range, &bytes).await;
                    return Ok(Some(bytes));
                }
                Next::ReadAgain => {}
                Next::Grow => {
                    // If that is late, the answer ends at the kernel's size, and its padding is swept before the size grows.
                    may_grow = false;
                    _ = timeout(PATIENCE_WITH_GROWTH, tokio::spawn(self.clone().catch_up())).await;
                }
                Next::Shrink(end) => {
                    reading.get_or_insert_with(|| self.note_reader_at_the_end(thread));
                    // Only so that a helper which is slow to start uses up none of the looks that follow.
                    if !self.with(|state| state.size.is_being_set()) {
                        _ = timeout(PATIENCE_WITH_A_LATE_HELPER, self.kernel().helper.find_directory()).await;
                    }
                    match self.shrink_below(end).await {
                        Shrinking::Done => {}
                        // An error unlocks the pages too. But it would kill a caller that has the file mapped.
                        Shrinking::Deadlocked if callers::is_in_a_fault(thread).await != Ok(true) => {
                            return Ok(None);
                        }
                        Shrinking::Deadlocked | Shrinking::Impossible => may_shrink = false,
                    }
                }
            }
        }
    }

    async fn await_permission(&self, serial: u64, range: &Range<u64>) -> Result<()> {
        let permitted = async {
            self.await_room().await;
            self.with(|state| state.set_stage(serial, Stage::AwaitsLease));
            loop {
                let releases = self.lease().await?;
                let attempt = |state: &mut State| match state.fills.stage(serial) {
                    Some(Stage::Reading) | None => Some(true),
                    _ if state.lease.releases != releases => Some(false),
                    _ => (state.fills.holds == 0)
                        .then(|| state.set_stage(serial, Stage::Reading))
                        .map(|()| true),
                };
                if self.until(attempt).await {
                    return Ok(());
                }
            }
        };
        // A read-ahead that is longer than one request has locked pages of which we have not heard, and which no sweep could go
        // round. It loses nothing by an error: each page that is needed is then read by itself.
        let may_go_on = range.end - range.start >= u64::from(MAX_TRANSFER_BYTES);
        let decided = self.until(|state| match state.fills.stage(serial) {
            Some(Stage::Reading) => Some(false),
            _ => (may_go_on && state.fills.holds > 0).then_some(true),
        });
        tokio::select! {
            biased;
            permitted = permitted => permitted,
            is_refused = decided => if is_refused { Err(Errno::Again) } else { Ok(()) },
        }
    }
}

impl State {
    /// For a lease that has just been granted.
    pub(super) fn let_waiting_fills_go(&mut self) {
        let waiting =
            self.fills.open.iter().filter(|it| it.stage == Stage::AwaitsLease && self.fills.holds == 0);
        for serial in waiting.map(|it| it.serial).collect::<Vec<_>>() {
            self.set_stage(serial, Stage::Reading);
        }
    }

    fn set_stage(&mut self, serial: u64, stage: Stage) {
        let is_it = |it: &&mut Fill| it.serial == serial && it.stage != Stage::BeyondTheEnd;
        let Some(fill) = self.fills.open.iter_mut().find(is_it) else { return };
        fill.stage = stage;
        if stage == Stage::Reading {
            self.may_have_pages = true;
            self.writes.note_fill(fill.range.clone());
        }
    }

    fn end_fills_beyond_the_end(&mut self) {
        let end = self.size.most.max(self.size.end);
        let is_to_end = |it: &&mut Fill| {
            it.range.start >= end && !matches!(it.stage, Stage::BeyondTheEnd | Stage::Answering)
        };
        while let Some(fill) = self.fills.open.iter_mut().find(is_to_end) {
            fill.stage = Stage::BeyondTheEnd;
            self.writes.note_fill(fill.range.clone());
            self.note_padding(self.size.end);
            (self.may_have_pages, self.is_padding_stale) = (true, true);
            self.fills.served += 1;
        }
    }

    /// If they are to be the answer, it cuts the bytes to where pages must end.
    fn judge_fill(
        &mut self,
        serial: u64,
        range: &Range<u64>,
        bytes: &mut Bytes,
        (may_grow, may_shrink): (bool, bool),
    ) -> Next {
        if self.fills.stage(serial) != Some(Stage::Reading) {
            return Next::ReadAgain;
        }
        let (read_to, room) = (range.start + bytes.len() as u64, self.size.end.saturating_sub(range.start));
        let hides_bytes = room < bytes.len() as u64;
        let ends_at = if hides_bytes { range.start + room } else { read_to };
        let shows_zeros = ends_at < range.end && self.size.most > ends_at;
        // Growth would wait for the end of a call that sets the size, and that for these pages.
        let may_grow = may_grow && !self.size.is_being_set();
        let next = match (hides_bytes && may_grow, shows_zeros && may_shrink) {
            (true, _) => Next::Grow,
            (_, true) => Next::Shrink(ends_at),
            _ => Next::Answer,
        };
        if !matches!(next, Next::Answer) {
            self.set_stage(serial, Stage::AwaitsOther);
            return next;
        }
        bytes.truncate((ends_at - range.start) as usize);
        if ends_at < range.end {
            self.size.note_short_read(ends_at);
            self.note_padding(ends_at.min(self.size.end));
            self.is_padding_stale |= hides_bytes;
            self.end_fills_beyond_the_end();
        }
        self.fills.served += 1;
        self.set_stage(serial, Stage::Answering);
        Next::Answer
    }
}

impl Fills {
    /// The pages of those that have yet to read.
    pub fn waiting(&self) -> impl Iterator<Item = Range<u64>> {
        self.open
            .iter()
            .filter(|it| matches!(it.stage, Stage::AwaitsLease | Stage::AwaitsOther))
            .map(|it| it.range.clone())
    }

    pub fn has_locked(&self, range: &Range<u64>) -> bool {
        self.open.iter().any(|it| overlap(&it.range, range).is_some())
    }

    pub fn overtake_readers_of(&mut self, range: &Range<u64>) {
        let reading = self
            .open
            .iter_mut()
            .filter(|it| it.stage == Stage::Reading && overlap(&it.range, range).is_some());
        reading.for_each(|it| it.stage = Stage::AwaitsOther);
    }

    fn add(&mut self, range: Range<u64>) -> u64 {
        self.last_serial += 1;
        self.open.push(Fill { serial: self.last_serial, range, stage: Stage::AwaitsOther });
        self.last_serial
    }

    fn stage(&self, serial: u64) -> Option<Stage> {
        self.open.iter().find(|it| it.serial == serial).map(|it| it.stage)
    }
}
