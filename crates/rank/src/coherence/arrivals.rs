//! The locked files that have just come from another rank. Their queues for locks have not come with them, and are made anew as each
//! waiter follows.

use std::time::Duration;

use rankfs_namespace::{
    Part,
    rows::{self, Key, Place},
};
use rankfs_proto::{Ino, Instant, hash::HashMap, lock::POLLED_WITHIN};

/// A waiter must hear of the move, and may then have to open a session here.
const FOLLOWED_WITHIN: Duration = POLLED_WITHIN.saturating_mul(2);

/// Each with the time by which its waiters have followed.
#[derive(Default)]
pub struct Arrivals(HashMap<Ino, Instant>);

impl Arrivals {
    /// For this rank's part of a transaction that has been committed.
    pub fn note(&mut self, now: Instant, part: &Part) {
        for (key, row) in &part.writes {
            if let &Key::Inode(ino) = key
                && part.writes.get(&Key::Locks(ino)).is_some_and(Option::is_some)
                && matches!(row.as_deref().and_then(rows::decode), Some(Place::Here(_)))
            {
                self.0.entry(ino).or_insert(now + FOLLOWED_WITHIN);
            }
        }
    }

    pub fn may_lack_waiters(&self, ino: Ino, now: Instant) -> bool {
        self.0.get(&ino).is_some_and(|&followed_at| now < followed_at)
    }

    pub(super) fn sweep(&mut self, now: Instant) {
        // Each is kept as long again, or a file that keeps coming back could never be locked.
        self.0.retain(|_, followed_at| now < *followed_at + FOLLOWED_WITHIN);
    }
}
