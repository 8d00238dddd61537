//! A table's blocks, indexes and filters, packed and unpacked.
#![no_main]

rankfs_fuzz::target!(|input: &[u8]| rankfs_database::fuzz::table(input));
