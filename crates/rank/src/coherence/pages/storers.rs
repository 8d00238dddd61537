//! A *storer* is a node whose programs can store to a file's leased pages, or are in the middle of an append.
//!
//! Its kernel serves those pages without it. If a change went past a storer that is paused or cut off, a later store of the old
//! value would look like none, and be lost. So its recall lapses only once it has been silent for as long as an eviction takes.
//!
//! A storer that is in touch may be unable to drop a page until this very change is made. It [says so](Coherence::end_storer)
//! by itself. One that only talks is waited for no longer than a silent one.

use std::time::Duration;

use rankfs_namespace::rows::SessionNo;
use rankfs_proto::{Ino, Instant, probe::Breach, time::EVICT_AFTER};

use super::{Coherence, PageLeases};

pub(super) const LOOK_AT_STORERS_EVERY: Duration = Duration::from_millis(100);

/// For how long a session has been silent at some time. None if it has ended.
pub trait Silence: Fn(SessionNo, Instant) -> Option<Duration> {}

impl<F: Fn(SessionNo, Instant) -> Option<Duration>> Silence for F {}

impl PageLeases {
    pub(super) fn is_storer(&self, no: SessionNo, file: Ino) -> bool {
        self.files.get(&file).is_some_and(|leases| leases.storers.contains_key(&no))
    }

    pub(super) fn has_overdue_storer(&self, file: Ino, spared: Option<SessionNo>) -> bool {
        self.files.get(&file).is_some_and(|leases| {
            let is_overdue = |no| leases.storers.get(no).is_some_and(Option::is_some);
            leases.recalled.iter().any(|no| Some(*no) != spared && is_overdue(no))
        })
    }

    /// For a recall that would otherwise lapse now.
    pub(super) fn waits_for_storer(
        &mut self,
        no: SessionNo,
        file: Ino,
        now: Instant,
        silence: &impl Silence,
    ) -> bool {
        let Some(overdue) = self.files.get_mut(&file).and_then(|leases| leases.storers.get_mut(&no)) else {
            return false;
        };
        now < *overdue.get_or_insert(now) + EVICT_AFTER
            && silence(no, now).is_some_and(|silence| silence < EVICT_AFTER)
            && !Breach::StorerIsPassed.planted()
    }
}

impl Coherence {
    /// It counts only while the session has the pages. Otherwise a recall is on its way, and it will say this again.
    pub fn note_storer(&mut self, no: SessionNo, file: Ino) {
        let leases = self.pages.files.get_mut(&file);
        if let Some(leases) = leases.filter(|it| it.unrecalled.contains(&no) || it.recalled.contains(&no)) {
            leases.storers.entry(no).or_default();
        }
    }

    /// None if it is no storer. A lease that is recalled at once never gets its mark, so any recalled one counts.
    pub fn is_storer_recalled(&self, no: SessionNo, file: Ino) -> Option<bool> {
        let is_recalled = self.pages.files.get(&file)?.recalled.contains(&no);
        (is_recalled || self.pages.is_storer(no, file)).then_some(is_recalled)
    }

    pub fn has_storers_but(&self, spared: Option<SessionNo>, file: Ino) -> bool {
        self.pages.files.get(&file).is_some_and(|leases| leases.storers.keys().any(|&no| Some(no) != spared))
    }

    pub fn end_storer(&mut self, no: SessionNo, file: Ino) {
        self.pages.files.entry(file).and_modify(|leases| _ = leases.storers.remove(&no));
    }
}
