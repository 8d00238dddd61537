//! Asking every session which inodes it has open.

use std::time::Duration;

use rankfs_namespace::rows::SessionNo;
use rankfs_proto::{
    Ino, Instant,
    hash::{HashMap, HashSet},
    time::{EVICT_AFTER, RENEW_EVERY},
};

/// If the clients claim to have more open than this, the census is given up.
const MAX_HELD: usize = 1 << 24;

pub struct Census {
    pub number: u64,
    pub began: Instant,
    awaited: HashMap<SessionNo, Awaited>,
    held: HashSet<Ino>,
}

#[derive(Default)]
struct Awaited {
    /// On the connection where it was last asked.
    last_renewal: Option<Instant>,
    /// For how long it has been renewing its lease there.
    ignored_for: Duration,
}

impl Census {
    pub fn new(number: u64, began: Instant, sessions: impl Iterator<Item = SessionNo>) -> Census {
        let awaited = sessions.map(|session| (session, Awaited::default())).collect();
        Census { number, began, awaited, held: HashSet::default() }
    }

    /// Whether the session must be asked on its new connection.
    pub fn rejoined(&mut self, session: SessionNo) -> bool {
        self.awaited.get_mut(&session).map(|awaited| *awaited = Awaited::default()).is_some()
    }

    /// Whether the session has now ignored the question for as long as an eviction takes. A client answers at
    /// once, on the connection that carries its renewals, so one that is merely slow or cut off never gets here.
    pub fn renewed(&mut self, session: SessionNo, now: Instant) -> bool {
        self.awaited.get_mut(&session).is_some_and(|awaited| {
            let since = awaited.last_renewal.replace(now).map_or(Duration::ZERO, |last| now - last);
            awaited.ignored_for += since.min(RENEW_EVERY);
            awaited.ignored_for >= EVICT_AFTER
        })
    }

    pub fn answered(&mut self, session: SessionNo, open: Vec<Ino>) {
        if self.awaited.remove(&session).is_some() && !self.has_overflowed() {
            self.held.extend(open);
        }
    }

    pub fn awaited(&self) -> impl ExactSizeIterator<Item = SessionNo> {
        self.awaited.keys().copied()
    }

    pub fn awaits(&self, session: SessionNo) -> bool {
        self.awaited.contains_key(&session)
    }

    pub fn into_sorted(self) -> Vec<Ino> {
        let mut held = Vec::from_iter(self.held);
        held.sort_unstable();
        held
    }

    pub fn has_overflowed(&self) -> bool {
        self.held.len() > MAX_HELD
    }

    pub fn holds(&self, ino: Ino) -> bool {
        self.held.contains(&ino)
    }
}
