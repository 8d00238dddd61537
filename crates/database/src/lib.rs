//! A rank's durable state: a fenced journal, and log-structured tables of rows.
//!
//! A [`Follower`] tails a rank and can take it over, which turns it into a [`Database`]. Neither does
//! I/O or reads a clock: both hand out jobs, and are given the results.
//!
//! ```text
//!  commit ─┬─ journal/   frames appended under the epoch guard ─────────── tailed by follower/
//!          └─ memory/    memtable → sorted runs ──checkpoint──┐
//!                        table/   layers in the store, cached ┴─ named by the manifest
//!                          └─ pack/   the file contents in their rows, in the data pool
//! ```

mod bookmark;
mod database;
mod failure;
mod fences;
mod follower;
mod format;
pub mod fuzz;
pub mod inspect;
mod journal;
mod ledger;
pub mod leftovers;
mod manifest;
mod memory;
mod objects;
mod pack;
mod rows;
pub mod salvage;
mod snapshot;
mod table;
mod tuning;
mod undoing;
mod waits;
mod work;

pub use bookmark::Heading as BookmarkHeading;
pub use database::{
    ChangesRoom, ContentsRoom, Database, Loaded, Loader, Reservation, Sizes, SnapshotReader, SnapshotState,
    UnusableTail, Wanted,
};
pub use failure::{Failure, Halt};
pub use follower::Follower;
pub use format::envelope::{READABLE as READABLE_FORMATS, VERSION as FORMAT_VERSION};
pub use journal::frame::Label as FrameLabel;
pub use ledger::{Gather, Ledger};
pub use pack::{Packing, Pointer as PackPointer};
pub use tuning::Tuning;
pub use waits::{Cold, Miss};
pub use work::Done;

/// Numbers records from 1. It rises for ever, across epochs.
pub type Seq = u64;
pub type Key = smallvec::SmallVec<[u8; 40]>;
pub type Value = smallvec::SmallVec<[u8; 40]>;
