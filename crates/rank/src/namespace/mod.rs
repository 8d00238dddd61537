//! The namespace as an operation sees it.
//!
//! An operation is a plain function over a [`View`], whichever ranks hold the rows. It changes nothing:
//! it either leaves a [`Plan`], or stops and is run again from the start.

mod chunks;
mod counts;
mod entries;
mod inherited;
mod lock_table;
mod marks;
mod moves;
mod nodes;
mod plan;
pub mod shadows;
mod view;

use rankfs_proto::{Errno, Handle, RankId};

pub use chunks::blocks_in;
pub use lock_table::FileLocks;
pub use marks::Standing;
pub use nodes::Node;
pub use plan::{Adjust, Claim, Mode, Part, Plan, Rows};
pub use view::{RemoteRows, View};

use crate::tasks::Wait;

/// Why an operation did not run to its end.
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
    Wait(Wait),
}

pub type Step<T> = Result<T, Stop>;

impl From<Errno> for Stop {
    fn from(errno: Errno) -> Stop {
        Stop::Fail(errno)
    }
}

impl From<Wait> for Stop {
    fn from(wait: Wait) -> Stop {
        Stop::Wait(wait)
    }
}

impl From<rankfs_database::Cold> for Stop {
    fn from(cold: rankfs_database::Cold) -> Stop {
        Stop::Wait(Wait::Block(cold))
    }
}

/// Fails the operation with `errno` unless `holds`.
pub fn require(holds: bool, errno: Errno) -> Step<()> {
    if holds { Ok(()) } else { Err(errno.into()) }
}
