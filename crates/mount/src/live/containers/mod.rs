//! Binds and overlays, which containers put on the mount.

pub mod bound_entries;
pub mod bound_files;
mod failures;
pub mod powers;
