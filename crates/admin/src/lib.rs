//! What an administrator does, through the monitors or the ranks. The commands only parse and print.

pub mod backup;
pub mod ceph_key;
pub mod check;
mod contents;
pub mod diff;
mod external_sort;
mod frozen;
pub mod import;
pub mod kit;
mod live_ranks;
pub mod local_paths;
pub mod log;
mod monitors;
pub mod output;
pub mod quotas;
pub mod repair;
pub mod revocations;
pub mod runtime;
pub mod scan;
pub mod snapshots;
pub mod status;
pub mod subtree;
pub mod upgrade;

pub use monitors::Admin;
