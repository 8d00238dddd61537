//! The inodes that the purge is about to delete, unless somebody claims them.
//!
//! A client claims one by naming it in its answer to the census, or by reading its core, as an open does. The cores of
//! these are not leased, and an answer to the census gives up any that were. So each open is seen in one way or the other.

use std::sync::Arc;

use rankfs_namespace::Use;
use rankfs_proto::{Identity, Ino, Resource, hash::HashMap};

/// By their cores, since that is what a lease names. Each may have one confined credential whose claim is yet to be judged.
#[derive(Default)]
pub struct Unclaimed(HashMap<Resource, Option<Arc<Identity>>>);

impl Unclaimed {
    /// Every session must be asked about it after this.
    pub fn add(&mut self, ino: Ino) {
        self.0.insert(Resource::core(ino), None);
    }

    pub fn claim(&mut self, ino: Ino) {
        self.0.remove(&Resource::core(ino));
    }

    /// For a confined credential with no token. Two that say the same are believed.
    pub fn claim_if_inside(&mut self, ino: Ino, claimant: &Arc<Identity>) {
        let first = self.0.get_mut(&Resource::core(ino)).map(|it| it.get_or_insert_with(|| claimant.clone()));
        if first.is_some_and(|first| first.name != claimant.name) {
            self.claim(ino);
        }
    }

    pub fn claim_all(&mut self) {
        self.0 = HashMap::default();
    }

    pub fn includes(&self, core: Resource) -> bool {
        self.0.contains_key(&core)
    }

    pub fn use_of(&self, ino: Ino) -> Use {
        match self.0.get(&Resource::core(ino)) {
            None => Use::Possible,
            Some(Some(claimant)) => Use::ClaimedBy(claimant.clone()),
            Some(None) => Use::None,
        }
    }
}
