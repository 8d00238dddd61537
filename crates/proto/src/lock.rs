//! Advisory file locks.

use serde::{Deserialize, Serialize};

/// As on Linux, the two families ignore each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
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
