//! Advisory file locks.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Timestamp;

/// The most of its owner's locks that one request may replace. Beyond that it fails with `NoLocks`, so a
/// client gives up a longer list in several requests.
pub const MAX_LOCKS_REPLACED: usize = 256;

/// The most locks that one request may name as its grounds.
pub const MAX_LOCKS_NAMED: usize = 32;

/// A waiter renews its place in the queue within this time, and has as long to come when it is called.
pub const POLLED_WITHIN: Duration = Duration::from_millis(150);

/// How long a client keeps a [keepable](FileLock::is_keepable) lock that its owner has given up.
pub const KEPT_FOR: Duration = Duration::from_millis(25);
/// After this long a client takes the mark off an owner's locks, by giving them back or by asking for them again.
pub const MARKED_FOR: Duration = Duration::from_secs(1);
/// In a lock's `pid`. Linux has no process with so high a number.
const KEEPABLE: u32 = 1 << 31;
/// Likewise, but only in a request.
const AHEAD: u32 = 1 << 30;

/// How long a refusal waits for the lock's holder to say that it still has it.
pub const HOLDERS_TIME: Duration = Duration::from_secs(3);

/// How long a rank keeps a request for a program's lock, while it asks those who are in the way.
pub const RIVALS_TIME: Duration = Duration::from_secs(1);

/// A client keeps no more idle locks on programs than this. A rank would forget that they are idle.
pub const MAX_IDLE_PROGRAMS: usize = 1024;

/// As on Linux, the two families ignore each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum LockFamily {
    Flock,
    Fcntl,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum LockMode {
    Shared,
    Exclusive,
    Unlock,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FileLock {
    pub family: LockFamily,
    pub mode: LockMode,
    /// Tells one client's lock owners apart.
    pub owner: u64,
    pub pid: u32,
    pub first: u64,
    /// Inclusive. `u64::MAX` reaches past any end of file.
    pub last: u64,
}

impl FileLock {
    /// Whether they cover a common byte and are of one family, whoever owns them.
    pub fn overlaps(&self, other: &FileLock) -> bool {
        self.family == other.family && self.first <= other.last && other.first <= self.last
    }

    /// Whether two owners could not have both.
    pub fn excludes(&self, other: &FileLock) -> bool {
        let modes = [self.mode, other.mode];
        self.overlaps(other) && modes.contains(&LockMode::Exclusive) && !modes.contains(&LockMode::Unlock)
    }

    /// Its client may keep it after its owner has given it up, so only that client knows whether it is held.
    pub fn is_keepable(&self) -> bool {
        self.pid & KEEPABLE != 0
    }

    pub fn keepable(self) -> FileLock {
        FileLock { pid: self.pid | KEEPABLE, ..self }
    }

    /// Its client asks for it ahead of its owner. So a refusal reaches nobody, and need not be confirmed by a holder.
    pub fn is_ahead(&self) -> bool {
        self.pid & AHEAD != 0
    }

    pub fn ahead(self) -> FileLock {
        FileLock { pid: self.pid | KEEPABLE | AHEAD, ..self }
    }

    /// As a row has it.
    pub fn granted(self) -> FileLock {
        FileLock { pid: self.pid & !AHEAD, ..self }
    }

    /// As its owner asked for it.
    pub fn unmarked(self) -> FileLock {
        FileLock { pid: self.pid & !(KEEPABLE | AHEAD), ..self }
    }

    pub fn clipped_to(self, range: &FileLock) -> FileLock {
        FileLock { first: self.first.max(range.first), last: self.last.min(range.last), ..self }
    }

    /// What is left of it once its client has been granted `new`, which replaces the owner's locks in its range.
    pub fn left_after(self, new: &FileLock) -> impl Iterator<Item = FileLock> + use<> {
        let parts = if self.owner == new.owner && self.overlaps(new) {
            [
                (self.first < new.first).then(|| FileLock { last: new.first - 1, ..self }),
                (new.last < self.last).then(|| FileLock { first: new.last + 1, ..self }),
            ]
        } else {
            [Some(self), None]
        };
        parts.into_iter().flatten()
    }
}

/// Stands for one wait for a record lock. It is passed from each waiter to the owner in its way, and if it comes back
/// they wait in a circle. Nobody passes on the mark of an earlier wait than its own, so only the last to come is told.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct WaitMark {
    pub began: Timestamp,
    pub secret: u64,
}
