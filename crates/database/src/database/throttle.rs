//! When writers must wait, and what to tell an administrator if that lasts.

use std::time::Duration;

use super::{Database, Lane};
use crate::{Ledger, table::MAX_LAYERS};

const MAX_UNMERGED_MEMTABLES: usize = 4;
/// An append that takes longer than this is reported as trouble.
pub const SLOW_APPEND: Duration = Duration::from_secs(1);
/// So are writers that are held back for this long without a break.
const LONG_THROTTLE: Duration = Duration::from_secs(5);

impl<L: Ledger> Database<L> {
    /// Too much is unsent, unflushed or uncompacted: admit no new changes.
    pub fn throttled(&self) -> bool {
        self.bottleneck().is_some()
    }

    /// What changes have to wait for.
    fn bottleneck(&self) -> Option<&'static str> {
        if self.journal.awaits_a_segment() && self.journal.unsent.bytes() > 0 {
            Some("the journal's next segment to be created")
        } else if self.journal.unsent.bytes() >= self.tuning.unsent_bytes {
            Some("the journal")
        } else if self.owes_too_much() {
            Some("a checkpoint to be stored")
        } else if self.rows.tables.layers().len()
            >= MAX_LAYERS + 2 * self.rows.fetcher.damage.tables().count()
        {
            // Each damaged layer stays, and keeps its neighbours apart.
            Some("a compaction")
        } else if self.space.is_critical()
            && !self.compactions.is_idle()
            && self.rows.sample.is_dead_beyond_one_in(16)
        {
            Some("a compaction to free space, as the object store is nearly full")
        } else if self.rows.recent.unmerged() >= MAX_UNMERGED_MEMTABLES {
            Some("recent rows to be sorted")
        } else {
            None
        }
    }

    /// What it keeps retrying in spite of, or has long been waiting for.
    pub fn trouble(&self) -> Option<String> {
        let failing = Lane::ALL.into_iter().find_map(|lane| {
            let error = self.backoffs[lane as usize].fresh_error(self.last_poll, SLOW_APPEND)?;
            Some(format!("cannot {}: {error}", lane.work()))
        });
        let waits = [
            (self.journal.waiting_since(), "a journal append"),
            (self.bookmark.waiting_since, "a write of the journal's bookmark"),
        ];
        let slow = waits.into_iter().find_map(|(since, what)| {
            let waited = Some(self.last_poll - since?).filter(|waited| *waited >= SLOW_APPEND)?;
            Some(format!("the object store has not answered {what} for {} s", waited.as_secs()))
        });
        let held_back = self.throttled_since.map(|since| self.last_poll - since);
        let stuck = held_back.filter(|waited| *waited >= LONG_THROTTLE).zip(self.bottleneck());
        failing
            .or(slow)
            .or(self
                .journal
                .restart_cause()
                .map(|cause| format!("changes wait for a checkpoint, for {cause}")))
            .or(stuck.map(|(waited, what)| format!("changes have waited {} s for {what}", waited.as_secs())))
            .or_else(|| self.rows.fetcher.damage.trouble())
            .or_else(|| self.packs.trouble())
            .or_else(|| self.estates.trouble())
    }
}
