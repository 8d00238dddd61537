//! Removing the files that a scan has found, as `rankfs find --delete` does.
//!
//! A scan is minutes old by the time that its last file's turn comes. So it only proposes, and the file's rank decides.
//! An import has a file replaced in the same way, since it too must not take one that is in use.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::{Errno, Handle, Ino, Name, Timestamp};

/// The most names in a [`Batch`].
pub const MAX_BATCH: usize = 8 << 10;

/// A directory's path from the root has a slash before each name, so the root's is empty.
pub fn digest_of_path(path: &[u8]) -> u64 {
    xxh3_64(path)
}

/// A replacement has this for a digest that its rank is not to compare. Imports of level 2 send no other.
pub const UNCHECKED: u64 = 0;

/// One name of a file, with what the scan saw.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Doomed {
    pub file: Ino,
    /// The directory whose lease may cover the file.
    pub home: Ino,
    pub dir: Handle,
    pub name: Name,
    /// A digest of the path of `dir`.
    pub path: u64,
    /// How many the file has once the names before this one are gone.
    pub links: u32,
    /// A digest of its other attributes.
    pub state: u64,
    /// The removal of an earlier name has moved the ctime, so `state` leaves that out.
    pub is_further_name: bool,
    /// Until then it could be used with no trace in its times, so that only its user's client would know.
    pub traceless_until: Timestamp,
    /// Without one the name goes.
    pub successor: Option<Box<Successor>>,
}

/// A file that is renamed over a doomed one. That one's reads and other names then do not count, so its `state` is a
/// digest of only what users can set.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Successor {
    pub file: Ino,
    pub dir: Handle,
    pub name: Name,
    pub version: u64,
}

/// A rank works on one at a time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batch {
    /// Chosen at random.
    pub id: u64,
    pub names: Vec<Doomed>,
    /// When the scan began.
    pub scanned_at: Timestamp,
    /// By the same clock, so that a rank can tell if its own is behind.
    pub sent_at: Timestamp,
    /// If the files are to go for not having been read since then.
    pub unused_since: Option<Timestamp>,
    /// How many to remove in a second. With 0, the rank only asks its clients which of the files they use.
    pub per_second: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Expire {
    Begin(Box<Batch>),
    /// A batch that nobody has asked after for a few seconds is given up.
    Poll(u64),
    /// A poll that gives it up at once.
    Withdraw(u64),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stage {
    /// Send it again. The rank was busy with another, or has given it up, or has a new holder.
    Unknown,
    /// With the clients that are slow to say what they have open, in words.
    Running { waits_for: Option<String> },
    /// One for each name. The removals are durable.
    Done(Vec<Fate>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fate {
    Removed,
    /// The file had lost the name already, perhaps to an earlier sending of the same batch.
    Gone,
    /// No client of the rank uses it. Only for a batch that removes nothing.
    Idle,
    /// A client has it open, or has had since the scan began.
    InUse,
    /// It has been read, written, linked, replaced or given other attributes.
    Changed,
    /// It, or a directory above it, has been renamed, or it has gone to another rank.
    Moved,
    /// It is in a sealed tree, or its rows are damaged.
    Refused(Errno),
    /// A FIFO, socket or device. Kernels serve those by themselves, so no client knows whether it is in use.
    Special,
    /// It may have been used in a way that leaves no trace, or by a client that can no longer say so.
    Unproven,
    /// The batch was given up before its turn.
    Untried,
}
