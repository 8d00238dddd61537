//! What an administrator does, through the monitors or the ranks. The commands only parse and print.

pub mod ceph_key;
pub mod check;
pub mod import;
pub(crate) mod kit;
mod monitors;
pub mod subtree;

pub use monitors::Admin;
