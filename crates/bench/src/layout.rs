//! Where a run keeps its files, and which ranks each path needs.

use std::fmt;

use rankfs_admin::import::Archive;
use rankfs_proto::RankId;
use serde::{Deserialize, Serialize};

/// The top bits of [`Needs`] are not ranks.
pub const MAX_RANKS: RankId = 61;

/// The ranks that a call needs, and whether its wait is reported apart. The directories
/// above a rank's subtree do not count, because paths must resolve without them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Needs(u64);

impl Needs {
    /// It falls inside a dead client's grants.
    pub const DEAD_CLIENT: Needs = Needs(1 << MAX_RANKS);
    /// It reads only what nobody is changing, and what is not cold.
    pub const NO_STORE: Needs = Needs(2 << MAX_RANKS);
    /// It renames or removes a directory that others' paths lead through.
    pub const DIRECTORY_CHANGE: Needs = Needs(4 << MAX_RANKS);

    pub fn rank(rank: RankId) -> Needs {
        Needs(1 << rank)
    }

    pub fn and(self, other: Needs) -> Needs {
        Needs(self.0 | other.0)
    }

    pub fn any_of(self, other: Needs) -> bool {
        self.0 & other.0 != 0
    }
}

/// An absolute path in the file system under test.
#[derive(Clone, Debug)]
pub struct Place {
    pub path: String,
    pub needs: Needs,
}

impl Place {
    pub fn join(&self, name: impl fmt::Display) -> Place {
        use fmt::Write;
        let mut path = String::with_capacity(self.path.len() + 40);
        write!(path, "{}/{name}", self.path).expect("a string takes any text");
        Place { path, needs: self.needs }
    }

    pub fn needing(self, more: Needs) -> Place {
        Place { needs: self.needs.and(more), ..self }
    }
}

impl fmt::Display for Place {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.path)
    }
}

/// One directory for the run, and in it one subtree pinned to each rank.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Layout {
    pub seed: u64,
    pub ranks: RankId,
    /// What the subtrees' names begin with.
    pub letter: char,
    /// How many imported files the busiest rank has.
    pub files: u64,
    /// The other ranks have as many.
    pub files_everywhere: bool,
}

impl Layout {
    pub fn new(seed: u64, ranks: RankId) -> Layout {
        Layout { seed, ranks, letter: 'r', files: 0, files_everywhere: false }
    }

    /// The rank's imported files. They are never changed, so they lie outside the run's directory for
    /// later runs to use.
    pub fn archive(self, rank: RankId) -> Option<(Place, Archive)> {
        let top = Place { path: format!("/archive-{}-r{rank}", self.files), needs: Needs::rank(rank) };
        let exists = self.files > 0 && (self.files_everywhere || rank == self.busiest());
        exists.then_some((top, Archive { files: self.files, seed: rank.into() }))
    }

    pub fn root(self) -> Place {
        Place { path: format!("/bench-{}", self.seed), needs: Needs::rank(0) }
    }

    pub fn subtree(self, rank: RankId) -> Place {
        Place { path: format!("/bench-{}/{}{rank}", self.seed, self.letter), needs: Needs::rank(rank) }
    }

    /// A software tree, five levels down as at a real site.
    pub fn software(self) -> Place {
        self.subtree(0).join("software/environments/python")
    }

    /// The rank with the `place`-th most traffic. Rank 0 comes last, so that killing the busiest rank
    /// and killing the owner of the root are two different tests.
    pub fn by_traffic(self, place: usize) -> RankId {
        ((place + 1) % usize::from(self.ranks)) as RankId
    }

    pub fn busiest(self) -> RankId {
        self.by_traffic(0)
    }

    /// The mode that a file gets, so that any client can check any file without asking its maker.
    pub fn mode_of(self, file: &Place) -> u32 {
        0o600 | (xxhash_rust::xxh3::xxh3_64_with_seed(file.path.as_bytes(), self.seed) & 0o177) as u32
    }
}
