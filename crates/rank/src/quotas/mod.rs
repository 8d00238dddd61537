//! Quotas.
//!
//! **Counting.** No operation counts anything. Whenever rows are committed, the [`Meter`] compares each inode's new row with
//! its old one, and the difference goes into the same record. So the ledger's usage is the sum over the rank's rows after
//! every record, whatever wrote them, and whichever records a takeover loses.
//!
//! **Adding up.** Rank 0 keeps the limits. Several times a second its [`Leader`] tells each rank's [`Member`] what has
//! changed in them and in what the other ranks use, and gets that rank's changes in return. A rank journals roughly
//! what it has heard, so that its successor enforces that even if rank 0 is down. Meanwhile the ranks [tell each other](unreported).
//!
//! **Refusing.** A rank adds its own usage, which is exact, to what it last heard of the others, so no request waits for
//! rank 0. It refuses new inodes itself. It never refuses a commit of bytes, which a `write` has accepted already:
//! it tells its clients which accounts are full, and they refuse the next `write`.

mod feed;
mod leader;
mod member;
mod meter;
mod unreported;

use std::time::Duration;

use rankfs_proto::{Instant, quota::Amount};
use serde::{Deserialize, Serialize};

use self::feed::{Page, Position};
pub use self::{leader::Leader, member::Member, meter::Meter, unreported::Changes};
use crate::ledger::Standing;

/// From rank 0.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Poll {
    sent: Instant,
    /// How much it has of the rank's usage.
    has: Position,
    /// None while it could mislead.
    standings: Option<Page<Standing>>,
}

/// Answers a [`Poll`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Return {
    polled: Instant,
    has: Position,
    /// The poll has brought it all the standings that there were.
    is_up_to_date: bool,
    usage: Page<Amount>,
    /// For how long the rank has had no directory to count, if it has none now.
    idle_for: Option<Duration>,
}
