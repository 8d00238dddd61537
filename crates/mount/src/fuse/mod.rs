//! The FUSE device: attaching the mount to it, and replies. `rankfs_fuse` does the reading.

pub mod answer;
pub mod attach;

pub use crate::kernel_cache::{mount_table as table, readers};
