//! The inodes that the purge is about to delete, unless somebody claims them.
//!
//! A client claims one by naming it in its answer to the census, or by reading its core, as an open does. The cores of
//! these are not leased, and an answer to the census gives up any that were. So each open is seen in one way or the other.

use rankfs_proto::{Ino, Resource, hash::HashSet};

/// By their cores, since that is what a lease names.
#[derive(Default)]
pub struct Unclaimed(HashSet<Resource>);

impl Unclaimed {
    /// Every session must be asked about it after this.
    pub fn add(&mut self, ino: Ino) {
        self.0.insert(Resource::core(ino));
    }

    pub fn claim(&mut self, ino: Ino) {
        self.0.remove(&Resource::core(ino));
    }

    pub fn claim_all(&mut self) {
        self.0 = HashSet::default();
    }

    pub fn includes(&self, core: Resource) -> bool {
        self.0.contains(&core)
    }
}
