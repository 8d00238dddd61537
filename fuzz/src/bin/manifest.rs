//! The manifest, and the rank's checkpointed ledger.
#![no_main]

rankfs_fuzz::target!(|input: &[u8]| rankfs_database::fuzz::manifest::<rankfs_rank::Ledger>(input));
