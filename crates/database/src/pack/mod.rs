//! File contents, kept out of the tables.
//!
//! The value of a row may end in a **tail** of file contents. A checkpoint writes such tails end to end into
//! **packs**, which are large objects in the data pool, and leaves the rest of the value, its **head**, in the table
//! with a pointer. So the tables stay small, and a compaction moves only pointers. Tails are written in the order of
//! their keys, which puts the files of a directory side by side.
//!
//! Each pointer is in exactly one table. So the compaction that drops it knows that those bytes are dead, and the
//! [`Catalog`] has an exact count for each pack. A pack with nothing alive is deleted. When too much is dead, a
//! compaction also **repacks**: it copies what is alive in the emptiest packs, and writes the new pointers into the
//! tables that it is making anyway. That takes no record in the journal, and cannot race with a write.

mod build;
mod cache;
mod catalog;
mod stored;

pub use build::{PackChanges, Packer};
pub use cache::{ColdPages, FetchedPages, PageCache};
pub use catalog::{Catalog, Terms};
use rankfs_store::SharedStore;
pub use stored::{PackId, PackStore, Pointer, tail_of};

/// What a database needs for its packs.
#[derive(Clone)]
pub struct Packing {
    pub data_pool: SharedStore,
    /// Unknown to all who can read only the data pool. A new rank derives its keys from it, and its manifest
    /// remembers those, so a later holder may be given another.
    pub secret: [u8; 32],
    pub head_length: HeadLength,
}

/// Given a row's key and value, says how many of the value's first bytes must stay in the table.
pub type HeadLength = fn(&[u8], &[u8]) -> usize;
