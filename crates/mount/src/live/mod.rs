//! The operations. The rank checks permissions, except for `open`, which never reaches it.

mod acls;
mod atimes;
mod attributes;
mod checks;
pub mod containers;
mod contents;
mod directories;
mod held_stores;
mod holes;
mod judging;
pub mod leavers;
pub mod locks;
mod mappings;
mod moves;
mod names;
mod open_files;
mod rehearsals;
mod removals;
mod ring_retries;
mod set_id;
mod streams;
mod unopened;
mod writes;

pub use self::streams::Streams;
pub use attributes::Xattr;
pub use containers::bound_entries::BoundEntries;
pub use contents::{OpenFile, Source};
pub use directories::{ListingShares, OpenDirectory};
pub use locks::{LockWaits, Locked, directory_locks::DirectoryLocks, handover::Closings};
pub use mappings::{killed_writes::KilledWrites, lost_stores::LostStores, turns::WriteBackTurns};
pub use moves::OldName;
pub use open_files::OpenFiles;
pub use rehearsals::Rehearsals;
pub use removals::Unlinked;
