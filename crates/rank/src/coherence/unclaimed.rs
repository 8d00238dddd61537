//! The inodes that the purge is about to delete, unless somebody claims them.
//!
//! A client claims one by naming it in its answer to the census, or by reading its core, as an open does. The cores of
//! these are not leased, and an answer to the census gives up any that were. So each open is seen in one way or the other.

use std::sync::Arc;

use rankfs_namespace::Use;
use rankfs_proto::{
    Identity, Ino, Resource,
    hash::{HashMap, HashSet},
};

use super::readers::Board;

/// A set of places in [`Unclaimed::claimants`].
type Claimants = u64;

/// A confined credential that shows no token keeps only what lies inside its path. The purge judges that.
pub struct Unclaimed {
    /// By their cores, since that is what a lease names.
    candidates: HashMap<Resource, Claimants>,
    claimants: Vec<Arc<Identity>>,
    /// Those that count as claiming every candidate.
    claiming_all: Claimants,
    /// The cores of the files that an expiry is about to unlink. These have names, so a lease on a whole directory
    /// would cover them too, and those are here as well.
    expiring: HashSet<Resource>,
    board: Arc<Board>,
}

impl Unclaimed {
    pub(super) fn new(board: Arc<Board>) -> Unclaimed {
        Unclaimed {
            candidates: HashMap::default(),
            claimants: Vec::new(),
            claiming_all: 0,
            expiring: HashSet::default(),
            board,
        }
    }

    /// Every session must be asked about it after this.
    pub fn add(&mut self, ino: Ino) {
        self.board.withdraw(Resource::core(ino));
        self.candidates.insert(Resource::core(ino), 0);
    }

    pub fn claim(&mut self, ino: Ino) {
        self.candidates.remove(&Resource::core(ino));
        self.spare(ino);
    }

    /// In place of any earlier ones. Each comes with the directory whose lease may cover it. Every session must be
    /// asked about them after this.
    pub fn set_expiring(&mut self, files: impl Iterator<Item = (Ino, Ino)>) {
        let resources = files.flat_map(|(file, home)| [Resource::core(file), Resource::directory(home)]);
        self.expiring = resources.collect();
        self.expiring.iter().for_each(|&resource| self.board.withdraw(resource));
    }

    pub fn end_expiry(&mut self) {
        self.expiring.clear();
    }

    /// Only from the expiry.
    pub fn spare(&mut self, file: Ino) {
        self.expiring.remove(&Resource::core(file));
    }

    pub fn is_expiring(&self, file: Ino) -> bool {
        self.expiring.contains(&Resource::core(file))
    }

    pub fn claim_if_inside(&mut self, inodes: &[Ino], claimant: &Identity) {
        let unproven: Vec<_> = inodes.iter().filter(|&&ino| self.includes(Resource::core(ino))).collect();
        let place = if unproven.is_empty() { None } else { self.enrol(claimant) };
        for &ino in unproven {
            match place {
                Some(place) => _ = self.candidates.entry(Resource::core(ino)).and_modify(|it| *it |= place),
                None => self.claim(ino),
            }
        }
    }

    pub fn claim_all_inside(&mut self, claimant: &Identity) {
        match self.enrol(claimant) {
            Some(place) => self.claiming_all |= place,
            None => self.claim_all(),
        }
    }

    /// None if there are too many others, and then it is simply believed.
    fn enrol(&mut self, claimant: &Identity) -> Option<Claimants> {
        let is_alike =
            |it: &Arc<Identity>| (&it.path, it.root_squash) == (&claimant.path, claimant.root_squash);
        let place = self.claimants.iter().position(is_alike).unwrap_or(self.claimants.len());
        let bit = Claimants::checked_shl(1, place as u32)?;
        if place == self.claimants.len() {
            self.claimants.push(Arc::new(claimant.clone()));
        }
        Some(bit)
    }

    pub fn claim_all(&mut self) {
        *self =
            Unclaimed { expiring: std::mem::take(&mut self.expiring), ..Unclaimed::new(self.board.clone()) };
    }

    pub fn includes(&self, core: Resource) -> bool {
        self.candidates.contains_key(&core) || self.expiring.contains(&core)
    }

    pub fn use_of(&self, ino: Ino) -> Use {
        match self.candidates.get(&Resource::core(ino)).map(|claimants| claimants | self.claiming_all) {
            None => Use::Possible,
            Some(0) => Use::None,
            Some(places) => {
                let claimants =
                    self.claimants.iter().enumerate().filter(|(place, _)| places >> place & 1 == 1);
                Use::ClaimedBy(claimants.map(|(_, claimant)| claimant.clone()).collect())
            }
        }
    }
}
