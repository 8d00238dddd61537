//! The namespace: how it is stored, and what each operation does to it.
//!
//! An operation is a plain function over a [`View`], whichever ranks hold the rows. It changes nothing: it either
//! leaves a [`Plan`], or says why it [`Stop`]ped and is run again from the start. All that it needs of the server
//! that runs it is the [`Host`].
//!
//! Each module uses only those above it.
//!
//! | module | job |
//! |---|---|
//! | [`rows`] | keys, and the rows behind them |
//! | `stop`, `budget` | why an operation stops, and how much work it may do |
//! | `view` | reading and writing rows, inodes, names and counts, while noting all that is touched |
//! | [`access`] | what a credential allows |
//! | [`changes`], [`queries`], [`atime`] | the operations that clients ask for |
//! | [`maintenance`], [`import`] | the steps of migration, purging, draining and bulk loading |
//! | [`audit`] | the rules that stored rows must keep |
//! | [`mend`] | making them keep those again after a loss |

pub mod access;
pub mod atime;
pub mod audit;
mod budget;
pub mod changes;
pub mod import;
pub mod maintenance;
pub mod mend;
pub mod queries;
pub mod rows;
mod stop;
mod view;

pub use budget::{Budget, Peaks, WorkLimits, cost_of_row};
pub use stop::{Obstacle, Step, Stop, Writer, require};
pub use view::{
    Adjust, Area, Claim, FileLocks, FormerCounts, Holders, Host, Mode, Node, Part, Pending, Plan, RemoteRows,
    Rows, ShareKind, TaskName, TreeState, Use, View, Visitor, shadows,
};
