//! Read grants that readers give to [roaming](crate::coherence::lessor) sessions, and that the rank journals afterwards.
//!
//! A successor takes such a session for a reader of everything, so it needs none of them. This holder needs them all at two
//! moments: before the session stops roaming, and before it judges that nobody has read in a directory which is to move.

use std::{
    mem,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use parking_lot::Mutex;
use rankfs_namespace::rows::SessionNo;
use rankfs_proto::{Ino, mark, probe::Breach};

use crate::{
    coherence::{Coherence, holders::CacheId},
    context::Context,
};

/// The rank journals them in its next turn once there are this many, and otherwise at its tick.
const PLENTY: usize = 32;
const MAX_OWED: usize = 512;

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct OwedGrant {
    pub session: SessionNo,
    pub cache: CacheId,
    pub dir: Ino,
}

#[derive(Default)]
pub struct OwedGrants {
    queue: Mutex<Queue>,
    are_plenty: AtomicBool,
}

#[derive(Default)]
struct Queue {
    grants: Vec<OwedGrant>,
    is_closed: bool,
}

impl OwedGrants {
    /// False if it must not be given.
    pub fn add(&self, grant: OwedGrant) -> bool {
        let mut queue = self.queue.lock();
        let has_room = !queue.is_closed && queue.grants.len() < MAX_OWED;
        queue.grants.extend(has_room.then_some(grant));
        if queue.grants.len() == PLENTY {
            self.are_plenty.store(true, Relaxed);
        }
        has_room
    }

    pub fn includes(&self, grant: OwedGrant) -> bool {
        self.queue.lock().grants.contains(&grant)
    }

    fn take(&self, then_close: bool) -> Vec<OwedGrant> {
        let mut queue = self.queue.lock();
        self.are_plenty.store(false, Relaxed);
        mem::replace(&mut *queue, Queue { grants: Vec::new(), is_closed: then_close }).grants
    }
}

impl Coherence {
    /// In each turn.
    pub fn journal_grants_if_plenty(&mut self, cx: &mut Context) {
        if self.readers.board.owed.0.are_plenty.load(Relaxed) {
            self.journal_owed_grants(cx);
        }
    }

    /// If a directory is about to move, readers give no more until this is next called.
    pub(in crate::coherence) fn journal_owed_grants(&mut self, cx: &mut Context) {
        let owed = self.readers.board.owed.0.take(!self.vacating.is_empty() || cx.db.throttled());
        for OwedGrant { session, cache, dir } in owed {
            if self.sessions.get(&session).is_some_and(|it| it.cache == cache)
                && cx.db.ledger().sessions.get(&session).is_some_and(|it| !it.read_grants.contains(&dir))
                && !Breach::UnjournaledGrants.planted()
            {
                mark!("rank: journals a read grant that a reader has given");
                self.journal_read_grant(cx, session, dir);
            }
        }
    }
}
