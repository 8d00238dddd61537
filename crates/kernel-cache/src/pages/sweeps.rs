//! Dropping pages while programs go on using them.
//!
//! A notice waits for each page's lock. A fill that is being held back has its pages locked, so a notice must go round them: they
//! are empty, and will be read afterwards. If a new fill gets in a notice's way, that notice is left to end later, and the range is
//! begun again. Letting the fill go instead would put a page behind the notice.
//!
//! A write through the cache keeps its last page locked if it fills only a part of it, and the kernel lacked the rest. That page
//! stays unusable. Otherwise the page is unlocked and in use. Only an attempt to drop it tells which.

use std::{ops::Range, time::Instant};

use super::{Guard, Kernel, Pages, Result, State, notices::Notice};

pub(super) const ALL: Range<u64> = 0..u64::MAX;
/// At a millisecond each. Most fills are done by then, and so readers get on beside a busy writer.
const LOOKS_AT_A_READING_FILL: u32 = 10;

/// Pages that a request may be keeping locked.
struct Obstacle {
    range: Range<u64>,
    may_be_usable: bool,
}

impl Pages {
    /// No new fill begins while the result is kept.
    pub(super) fn hold_fills(&self) -> Guard {
        self.count(|state| &mut state.fills.holds)
    }

    /// Afterwards the range has no usable page from before the call, and none from a fill for as long as the caller holds those back.
    pub(super) async fn sweep(&self, range: Range<u64>) {
        self.sweep_but(range, false).await
    }

    /// Drops every page but those that are being written back, to which nothing can be stored until the answer.
    pub(super) async fn sweep_round_write_backs(&self) {
        loop {
            let ended = self.ended_write_backs();
            self.sweep_but(ALL, true).await;
            if self.ended_write_backs() == ended {
                return;
            }
        }
    }

    async fn sweep_but(&self, range: Range<u64>, skips_write_backs: bool) {
        let (_held, mut left) = (self.hold_fills(), whole_pages(range));
        while !left.is_empty() {
            let obstacle = self.with(|state| state.first_obstacle(&left, skips_write_backs));
            if let Some(Obstacle { range, may_be_usable }) = &obstacle
                && range.start <= left.start
            {
                if *may_be_usable {
                    let notice = Notice::drop_pages(self.kernel(), self.id, range.clone());
                    let is_another_in_the_way = |state: &mut State| {
                        state.writes.write_backs.are_awaited()
                            || state.writes.reader_may_hold_until.is_some_and(|until| Instant::now() < until)
                    };
                    notice.done_or_blocked(|| self.with(is_another_in_the_way)).await;
                }
                left.start = range.end;
                continue;
            }
            let gap = left.start..obstacle.map_or(left.end, |it| it.range.start);
            let mut notice = Notice::drop_pages(self.kernel(), self.id, gap.clone());
            for look in 0.. {
                if look == LOOKS_AT_A_READING_FILL {
                    self.with(|state| state.fills.overtake_readers_of(&gap));
                }
                if notice.is_done_soon().await {
                    left.start = gap.end;
                    break;
                } else if self.with(|state| state.first_obstacle(&gap, skips_write_backs).is_some()) {
                    break;
                }
            }
        }
    }

    /// Sweeps the pages that have been filled up with zeros, if any begin before `end`. The caller holds fills back.
    pub(super) async fn sweep_padding_before(&self, end: u64) {
        while let Some((at, served)) =
            self.with(|state| Some((state.padding.filter(|&at| at < end)?, state.fills.served)))
        {
            self.sweep(at..ALL.end).await;
            self.with(|state| {
                if state.fills.served == served {
                    (state.padding, state.is_padding_stale) = (None, false);
                }
            });
        }
    }
}

impl State {
    fn first_obstacle(&self, range: &Range<u64>, skips_write_backs: bool) -> Option<Obstacle> {
        let written_back = self.writes.write_backs.pages().filter(|_| skips_write_backs);
        let fills =
            self.fills.waiting().chain(written_back).map(|range| Obstacle { range, may_be_usable: false });
        // Only a fill makes a page usable that lies partly beyond the end.
        let write = self.writes.last_page.clone().map(|page| Obstacle {
            may_be_usable: page.end <= self.size.end || self.padding.is_some(),
            range: page,
        });
        fills.chain(write).filter(|it| overlap(&it.range, range).is_some()).min_by_key(|it| it.range.start)
    }
}

impl Kernel {
    /// Has all that was stored through the file's mappings committed, and drops its pages. It holds no fill back.
    pub async fn drop_all_pages(&self, id: rankfs_fuse::INodeNo) -> Result<()> {
        Notice::drop_pages(self, id, ALL).done().await;
        Ok(())
    }
}

pub(super) fn page_bytes() -> u64 {
    rustix::param::page_size() as u64
}

pub(super) fn whole_pages(range: Range<u64>) -> Range<u64> {
    if range.is_empty() {
        return range;
    }
    let end = range.end.checked_next_multiple_of(page_bytes()).filter(|&end| end <= i64::MAX as u64);
    range.start - range.start % page_bytes()..end.unwrap_or(ALL.end)
}

pub(super) fn overlap(one: &Range<u64>, other: &Range<u64>) -> Option<Range<u64>> {
    Some(one.start.max(other.start)..one.end.min(other.end)).filter(|both| !both.is_empty())
}
