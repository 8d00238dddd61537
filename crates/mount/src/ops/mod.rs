//! The operations. The rank checks permissions, except for `open` and `access`, which never reach it.

mod acls;
mod atimes;
mod attributes;
mod bound_files;
mod checks;
mod contents;
mod directories;
mod directory_locks;
mod handover;
mod held_stores;
mod holes;
mod locks;
mod mappings;
mod moves;
mod names;
mod open_files;
mod overlay_modes;
mod removals;
mod repeats;
mod set_id;
mod shared_memory;
mod unmapped_jobs;
mod writes;

pub use acls::MaybeAcl;
pub use attributes::Xattr;
pub use contents::{OpenFile, Source};
pub use directories::{ListingShares, OpenDirectory};
pub use directory_locks::DirectoryLocks;
pub use handover::Closings;
pub use locks::{LockWaits, Locked};
pub use moves::OldName;
pub use open_files::OpenFiles;
pub use removals::Unlinked;
