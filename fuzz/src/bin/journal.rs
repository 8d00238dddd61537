//! A journal segment, as it is and inside a sound frame, with the rank's edits.
#![no_main]

rankfs_fuzz::target!(|input: &[u8]| rankfs_database::fuzz::journal::<rankfs_rank::Ledger>(input));
