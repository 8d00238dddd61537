//! Why an operation did not run to its end.

use rankfs_database::{Cold, Miss};
use rankfs_proto::{Errno, Handle, Ino, RankId, Resource};

#[derive(Debug)]
pub enum Stop {
    Fail(Errno),
    /// Its inode is now on this rank.
    Moved(RankId),
    /// It needs rows from this rank.
    Fetch(RankId),
    /// The rows that it fetched cannot be right, or forbid it for now: start afresh, a little later.
    Retry,
    /// These ranks need shadows of this directory and those above it, which take more than one step to cast.
    NeedsShadows(Handle, Vec<RankId>),
    /// It has used up its step and kept a cursor, and goes on when others have had their turn.
    Yield,
    /// It needs more work than any task may do.
    OverBudget,
    /// It needs a row that cannot be read. That is not `Fail`, so that no operation takes it for an answer about
    /// the namespace. A new request gets EIO, and all other work waits for the row to be restored.
    Damaged,
    Wait(Obstacle),
}

/// What must change before an operation is worth running again.
#[derive(Clone, Copy, Debug)]
pub enum Obstacle {
    /// Part of a table is not in memory.
    Block(Cold),
    Lock(Resource),
    /// Changes to what it touches may have been lost, and this writer has yet to send them again.
    Writer(Writer),
    /// A directory that is to leave the rank is still in use.
    Occupied(Ino),
    /// Too many of a file's locks have owners that are gone.
    DeadLocks(Ino),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Writer {
    Session(u64),
    Coordinator(RankId),
}

pub type Step<T> = Result<T, Stop>;

impl From<Errno> for Stop {
    fn from(errno: Errno) -> Stop {
        Stop::Fail(errno)
    }
}

impl From<Obstacle> for Stop {
    fn from(obstacle: Obstacle) -> Stop {
        Stop::Wait(obstacle)
    }
}

impl From<Miss> for Stop {
    fn from(miss: Miss) -> Stop {
        match miss {
            Miss::Cold(cold) => Stop::Wait(Obstacle::Block(cold)),
            Miss::Damaged => Stop::Damaged,
        }
    }
}

/// Fails the operation with `errno` unless `holds`.
pub fn require(holds: bool, errno: Errno) -> Step<()> {
    if holds { Ok(()) } else { Err(errno.into()) }
}
