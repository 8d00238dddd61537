//! Until when each resource may have been seen, and by whom.
//!
//! A change that destroys something must not come after its job's rerun has seen the old state. Its caller was alive when it was
//! sent. So if no other session has looked since then, nobody can tell that it was not made at that moment, and the rank
//! need not [ask](crate::callers) whether the caller still lives. Every way to look is counted:
//!
//! | Way | Counts as a look |
//! |---|---|
//! | Any operation that reads a row: a query, a change, a peer's fetch or vote | When it runs |
//! | A capability | When it is released, or its revoke is answered or lapses |
//! | A lease on pages | For as long as it lasts |
//! | The [board](super::readers) | From a row's withdrawal until the end of the lease under which readers could show it |
//! | Rows that a transaction brings from another rank | When they are applied |
//! | A cache that is emptied, closed, or back after a takeover | At everything, then |
//! | A scan | At everything, when it begins |
//! | A snapshot, and all that a predecessor has shown | At everything, when the next change is judged |
//!
//! Resources that share a slot share their looks, which costs only a needless question.

use std::{
    cell::Cell,
    sync::atomic::{AtomicU64, Ordering::SeqCst},
};

use rankfs_namespace::{
    Plan,
    rows::{Key, SessionNo},
};
use rankfs_proto::{Instant, Resource, probe::Breach};

use super::{Coherence, pages::alters_contents};
use crate::{context::Context, tasks::ChangeTask};

/// A busy rank reads about 300 rows while a change is on its way. So few changes are asked about by chance.
const SLOTS: usize = 1 << 14;

fn slot_of(resource: Resource) -> usize {
    resource.0 as usize % SLOTS
}

/// Enough to tell each session when any other last looked.
#[derive(Clone, Copy, Default)]
struct Slot {
    last_by: Option<SessionNo>,
    last: Instant,
    last_of_others: Instant,
}

impl Slot {
    fn with(self, by: Option<SessionNo>, now: Instant) -> Slot {
        let last_of_others = if by == self.last_by { self.last_of_others } else { self.last };
        Slot { last_by: by, last: now, last_of_others }
    }

    fn last_but_by(self, session: SessionNo) -> Instant {
        if self.last_by == Some(session) { self.last_of_others } else { self.last }
    }
}

/// Those that the rank's own thread knows of. A look by no session counts for all.
pub struct Looks {
    slots: Box<[Cell<Slot>]>,
    everything: Slot,
    /// [`Context::pauses`] when a change was last judged.
    pauses: Option<u64>,
}

impl Default for Looks {
    fn default() -> Looks {
        Looks { slots: vec![Cell::default(); SLOTS].into(), everything: Slot::default(), pauses: None }
    }
}

impl Looks {
    pub fn note(&self, resource: Resource, by: Option<SessionNo>, now: Instant) {
        if !Breach::UncountedLook.planted() {
            self.slots[slot_of(resource)].update(|slot| slot.with(by, now));
        }
    }

    /// The session may have used its copies of these until now.
    pub fn note_given_up(&self, resources: &[Resource], by: SessionNo, now: Instant) {
        if !Breach::UncountedCache.planted() {
            resources.iter().for_each(|&resource| self.note(resource, Some(by), now));
        }
    }

    pub fn note_everything(&mut self, by: Option<SessionNo>, now: Instant) {
        if !Breach::UncountedLookAtAll.planted() {
            self.everything = self.everything.with(by, now);
        }
    }
}

/// Those that go through the connections' own threads. They count for all sessions.
pub struct ReadersLooks(Box<[AtomicU64]>);

impl Default for ReadersLooks {
    fn default() -> ReadersLooks {
        ReadersLooks((0..SLOTS).map(|_| AtomicU64::new(0)).collect())
    }
}

impl ReadersLooks {
    pub fn note(&self, resource: Resource, until: Instant) {
        if !Breach::UncountedReader.planted() {
            self.0[slot_of(resource)].fetch_max(until.0, SeqCst);
        }
    }

    fn last(&self, resource: Resource) -> Instant {
        Instant(self.0[slot_of(resource)].load(SeqCst))
    }
}

impl Coherence {
    /// Whether no other session can have seen or changed anything that the plan touches, at `sent` or later. The plan's
    /// caches must have been cleared in this turn.
    pub fn is_unseen_since(&mut self, cx: &Context, sent: Instant, change: &ChangeTask, plan: &Plan) -> bool {
        // No change is judged during a takeover or a snapshot's pause, so that is over by now.
        if self.looks.pauses.replace(cx.pauses) != Some(cx.pauses) {
            self.looks.note_everything(None, cx.now.instant);
        }
        let (author, change) = (change.session, &change.request.change);
        let claimed = plan.claims.iter().map(|claim| claim.resource).chain(plan.glanced_at.iter().copied());
        // A file that loses a name has only its counts changed, but a rerun may write to it in place.
        let adjusted = plan.local.adjusts.iter().map(|adjust| Resource::core(adjust.ino));
        let named = plan.local.writes.keys().filter_map(|key| match *key {
            Key::Entry(dir, _) => Some(Resource::own_names(dir)),
            _ => None,
        });
        let is_unseen = |resource| {
            self.looks.slots[slot_of(resource)].get().last_but_by(author) < sent
                && self.readers.board.looks.last(resource) < sent
        };
        self.looks.everything.last_but_by(author) < sent
            && !(alters_contents(change) && self.pages.is_leased_but_to(author, change.home().ino))
            && claimed.chain(adjusted).chain(named).all(is_unseen)
    }
}
