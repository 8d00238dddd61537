//! The names that the load works on. They come in cells of four, and no call touches two cells, so the
//! history of each cell can be checked by itself.

use std::fmt;

use rankfs_proto::RankId;
use serde::{Deserialize, Serialize};

use super::jobs::JobKind;

pub const SLOTS: usize = 4;
const SHARED_CELLS: u8 = 24;
const PRIVATE_CELLS: u8 = 6;
/// Few enough for clients to meet, and enough for most of their changes to be early.
const DEEP_CELLS: u8 = 24;
const BRANCHES: u8 = 6;
/// So many that a client's intent for one has been dropped by the time that it comes round again.
const ISLANDS: u8 = 32;
const JOB_DIRECTORIES: u64 = 4;

/// One of a cell's names.
pub type Slot = usize;
/// A client's number. The process that replaces a killed one has the same.
pub type Seat = u8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Cell {
    /// One name in each of the shared directories, which are on different ranks. Everyone changes it.
    Shared(u8),
    /// Names that only one client changes, so that it gets early replies. Others look now and then.
    Private(Seat, u8),
    /// In a directory that stays on its rank, where one untroubled client measures the service.
    Probe(RankId),
    /// One file in each of the shared directories. The library resizes them, and mounts read them.
    Resized,
    /// In a directory of its own, deep in one tree. Everyone changes it, under an intent for that whole tree.
    Deep(u8),
    /// In a directory of its own, to which one client comes now and then, and has to earn an intent anew.
    Island(Seat, u8),
    /// In the first shared directory. Every mount makes the same rename at the same moment, as workers claim a task.
    Claimed,
}

/// What a cell's names are used for, and so what their values are.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Use {
    /// Files come, go, move and get links. A value is an inode number.
    Files,
    /// The same for empty directories.
    Directories,
    /// Lasting files. A value is the owner's user id.
    Owners,
    /// Lasting files. A value is the first eight bytes.
    Contents,
    /// Lasting files. A value is the number of bytes that a read gives.
    Lengths,
}

impl Cell {
    pub fn usage(self) -> Use {
        let index = match self {
            Cell::Shared(index) | Cell::Private(_, index) => index,
            Cell::Probe(_) | Cell::Deep(_) | Cell::Island(..) | Cell::Claimed => return Use::Files,
            Cell::Resized => return Use::Lengths,
        };
        match index % 6 {
            2 => Use::Directories,
            3 => Use::Owners,
            5 => Use::Contents,
            _ => Use::Files,
        }
    }

    pub fn name(self, slot: Slot) -> String {
        match self {
            Cell::Shared(index) => format!("n{index}"),
            Cell::Private(seat, index) => format!("c{seat}.n{index}.{slot}"),
            Cell::Probe(_) | Cell::Deep(_) | Cell::Island(..) => format!("n.{slot}"),
            Cell::Resized => "resized".into(),
            Cell::Claimed => format!("task.{slot}"),
        }
    }
}

impl Use {
    pub fn is_lasting(self) -> bool {
        matches!(self, Use::Owners | Use::Contents | Use::Lengths)
    }
}

impl fmt::Display for Cell {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Cell::Shared(index) => write!(f, "shared*/n{index}"),
            Cell::Private(seat, index) => write!(f, "private*/c{seat}.n{index}.*"),
            Cell::Probe(rank) => write!(f, "probe{rank}/n.*"),
            Cell::Resized => write!(f, "shared*/resized"),
            Cell::Claimed => write!(f, "shared0/task.*"),
            Cell::Deep(index) => write!(f, "tree/branch*/leaf{index}/n.*"),
            Cell::Island(seat, index) => write!(f, "islands/c{seat}.{index}/n.*"),
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Layout {
    /// A directory in the file system's root, which holds all the others but the islands.
    pub root: String,
    pub ranks: RankId,
    pub seats: Seat,
    /// The seats below this go through mounts.
    pub mounts: Seat,
    /// All the private cells are in one directory, where all have intents at once.
    pub together: bool,
    /// There are deep cells and islands too, which the library's clients work on.
    pub wandering: bool,
    #[serde(default)]
    pub quotas: bool,
    /// The kinds of job that write and read contents.
    pub jobs: Vec<JobKind>,
    /// The size of the large jobs, in percent.
    pub job_scale: u64,
}

impl Layout {
    pub fn shared_cells() -> Vec<Cell> {
        (0..SHARED_CELLS).map(Cell::Shared).collect()
    }

    pub fn private_cells(seat: Seat) -> Vec<Cell> {
        (0..PRIVATE_CELLS).map(|index| Cell::Private(seat, index)).collect()
    }

    /// One in each branch of the deep cells' tree. Changing their modes earns an intent for all of that.
    pub fn swept_files(&self) -> impl Iterator<Item = String> {
        (0..BRANCHES).map(|branch| format!("{}/tree/branch{branch}/swept", self.root))
    }

    pub fn deep_cells() -> Vec<Cell> {
        (0..DEEP_CELLS).map(Cell::Deep).collect()
    }

    /// None for a seat that has a mount.
    pub fn islands(&self, seat: Seat) -> Vec<Cell> {
        let count = if self.wandering && seat >= self.mounts { ISLANDS } else { 0 };
        (0..count).map(|index| Cell::Island(seat, index)).collect()
    }

    /// Those that have a directory each.
    pub fn outlying_cells(&self) -> Vec<Cell> {
        let islands = (0..self.seats).flat_map(|seat| self.islands(seat));
        Layout::deep_cells().into_iter().filter(|_| self.wandering).chain(islands).collect()
    }

    pub fn cells(&self) -> Vec<Cell> {
        let private = (0..self.seats).flat_map(Layout::private_cells);
        let others = (0..self.ranks).map(Cell::Probe).chain([Cell::Resized, Cell::Claimed]);
        Layout::shared_cells().into_iter().chain(private).chain(others).chain(self.outlying_cells()).collect()
    }

    pub fn directory(&self, cell: Cell, slot: Slot) -> String {
        match cell {
            Cell::Shared(_) | Cell::Resized => format!("{}/shared{slot}", self.root),
            Cell::Claimed => self.directory(Cell::Shared(0), 0),
            Cell::Private(..) if self.together => format!("{}/private", self.root),
            Cell::Private(seat, _) => format!("{}/private{seat}", self.root),
            Cell::Probe(rank) => format!("{}/probe{rank}", self.root),
            Cell::Deep(index) => format!("{}/tree/branch{}/leaf{index}", self.root, index % BRANCHES),
            // Beside the root, since a client that works all over that earns an intent for the whole of it.
            Cell::Island(seat, index) => format!("{}-islands/c{seat}.{index}", self.root),
        }
    }

    pub fn path(&self, cell: Cell, slot: Slot) -> String {
        format!("{}/{}", self.directory(cell, slot), cell.name(slot))
    }

    pub fn shared_directories(&self) -> impl Iterator<Item = String> {
        (0..SLOTS).map(|slot| self.directory(Cell::Shared(0), slot))
    }

    /// The directories that may move from rank to rank.
    pub fn movable(&self) -> Vec<String> {
        let homes = if self.together { 1 } else { self.seats };
        let private = (0..homes).map(|seat| self.directory(Cell::Private(seat, 0), 0));
        let for_jobs = if self.jobs.is_empty() { 0 } else { JOB_DIRECTORIES };
        self.shared_directories().chain(private).chain((0..for_jobs).map(|n| self.job_directory(n))).collect()
    }

    /// Any number chooses one.
    pub fn job_directory(&self, number: u64) -> String {
        format!("{}/jobs{}", self.root, number % JOB_DIRECTORIES)
    }

    /// One for each client and rank, which stays on that rank. No other client enters it.
    pub fn bystander_directory(&self, seat: Seat, rank: RankId) -> String {
        format!("{}/bystander{rank}-{seat}", self.root)
    }

    /// The rank of a path in one of those.
    pub fn bystander_rank(path: &str) -> Option<RankId> {
        path.split_once("/bystander")?.1.split_once('-')?.0.parse().ok()
    }

    pub fn lock_file(&self, slot: Slot) -> String {
        format!("{}/lock", self.directory(Cell::Shared(0), slot))
    }
}
