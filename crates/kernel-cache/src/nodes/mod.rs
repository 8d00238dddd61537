//! The nodes that the kernel knows: their ids, counts and places.

pub mod directories;
pub mod epoch;
pub mod file_entries;
pub mod inodes;
pub mod sealed;
