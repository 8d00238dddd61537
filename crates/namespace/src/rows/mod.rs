//! The namespace as it is stored: keys, and the rows behind them.

mod contents;
mod garbage;
mod key;
mod seals;

use rankfs_database::{Key as RawKey, Seq, Value};
use rankfs_proto::{
    Core, Counts, Handle, Ino, Name, RankId, Timestamp, lock::FileLock, ops::ProgramUse, snapshot::SnapshotId,
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use smallvec::SmallVec;

pub use self::{
    contents::{Chunk, Cuts, Origin, Outline},
    garbage::{BlockIds, Garbage, LateUpload},
    key::{Key, Table},
    seals::{Dismantle, Mark, Stage, hidden_name, is_hidden, past_hidden, steps_of, was_closed},
};

/// The attribute in which the import of a tree notes where a directory came from. Neither it nor any that begins like it is
/// ever listed, so no copier carries one to another directory, removes it, or takes it for a difference.
pub const ORIGIN_XATTR: &[u8] = b"trusted.rankfs.origin";

/// Numbers a rank's sessions. It is never reused.
pub type SessionNo = u64;

pub fn encode(row: &impl Serialize) -> Value {
    postcard::to_extend(row, Value::new()).expect("every row can be encoded")
}

pub fn decode<T: DeserializeOwned>(value: &[u8]) -> Option<T> {
    postcard::from_bytes(value).ok()
}

/// How much of a row's value must stay in its table. The rest is file contents.
pub fn head_length(key: &[u8], value: &[u8]) -> usize {
    let is_chunk = matches!(Key::decode(key), Some(Key::Chunk(..)));
    let tail = is_chunk.then(|| postcard::take_from_bytes::<Outline>(value).ok()).flatten();
    value.len() - tail.map_or(0, |(_, tail)| tail.len())
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Place {
    Here(Inode),
    /// A stub, which forwards old handles for as long as the inode has a name. After that it `expires`:
    /// it is purged once none of this rank's clients has the inode open.
    Moved {
        to: RankId,
        expires: Option<Stamp>,
    },
}

/// The core in a [`Place`], unless that is a stub. It comes first, so the rest need not be decoded.
pub fn core_in(place: &[u8]) -> Option<Core> {
    #[derive(Deserialize)]
    enum Start {
        Here(Core),
    }
    decode(place).map(|Start::Here(core)| core)
}

/// The rank that made a stub expire, and how far its journal had come. It tells that stub from an earlier
/// one, whose purge may still be queued.
pub type Stamp = (RankId, Seq);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inode {
    pub core: Core,
    /// For a file, the directory where it was made or last renamed to.
    pub parent: Ino,
    /// Where the parent was last seen.
    pub parent_rank: RankId,
    /// Ranks that forward old handles here.
    pub came_from: SmallVec<[RankId; 2]>,
    /// It is a large file, some of whose rows are already copied to this rank.
    pub leaving_for: Option<RankId>,
    pub cuts: Cuts,
    /// When an opening last said that it was about to write.
    pub begun: Option<Origin>,
    pub directory: Option<Box<Directory>>,
}

impl Inode {
    /// One that has never moved.
    pub fn new(core: Core, parent: Handle, directory: Option<Directory>) -> Inode {
        let (parent, parent_rank) = (parent.ino, parent.rank);
        Inode {
            core,
            parent,
            parent_rank,
            came_from: SmallVec::new(),
            leaving_for: None,
            cuts: Cuts::default(),
            begun: None,
            directory: directory.map(Box::new),
        }
    }

    /// The directory whose grants cover this inode.
    pub fn scope(&self, ino: Ino) -> Ino {
        if self.directory.is_some() { ino } else { self.parent }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Directory {
    pub name: Name,
    pub removed: bool,
    pub pinned: bool,
    pub spread: bool,
    /// Some entries are already copied to another rank; its [`Export`] says which.
    pub leaving: bool,
    /// The ranks that keep a [`Shadow`] of it. Its parent's list includes this one.
    pub shadows: Vec<RankId>,
}

/// [`Counts`], without the times that equal `ctime`, as most do.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct StoredCounts {
    links: u32,
    entries: u64,
    ctime: Timestamp,
    mtime: Option<Timestamp>,
    atime: Option<Timestamp>,
    /// It has had three links at once, so more will come and go, though it may be down to one just now.
    popular: bool,
}

impl StoredCounts {
    pub fn changed(self, change: impl FnOnce(&mut Counts)) -> StoredCounts {
        let mut counts = self.into();
        change(&mut counts);
        StoredCounts { popular: self.popular || counts.links >= 3, ..counts.into() }
    }

    pub fn is_of_a_popular_file(&self, is_directory: bool) -> bool {
        self.popular && !is_directory
    }

    /// Whether they are leased like the rest of their directory. If not, see [`scope_of_links`].
    pub fn are_steady(&self, is_directory: bool) -> bool {
        is_directory || (self.links <= 1 && !self.popular)
    }
}

/// Stands for `dir` in the read grants under which the counts of its files with several names are cached.
///
/// Every job may link the same reference. That must not take back everybody's lease on its directory, nor wait after a takeover
/// for each absent client that has looked there. So such counts are leased one by one, only while they rest, and under a
/// grant of their own. If this number is a real directory's too, that costs only a needless wait.
pub fn scope_of_links(dir: Ino) -> Ino {
    Ino(!dir.0)
}

impl From<Counts> for StoredCounts {
    fn from(Counts { links, entries, atime, mtime, ctime }: Counts) -> StoredCounts {
        let unless_ctime = |time| (time != ctime).then_some(time);
        let (mtime, atime) = (unless_ctime(mtime), unless_ctime(atime));
        StoredCounts { links, entries, ctime, mtime, atime, popular: false }
    }
}

impl From<StoredCounts> for Counts {
    fn from(StoredCounts { links, entries, ctime, mtime, atime, .. }: StoredCounts) -> Counts {
        Counts { links, entries, ctime, mtime: mtime.unwrap_or(ctime), atime: atime.unwrap_or(ctime) }
    }
}

/// A rank's own copy of a directory at or above one of its subtrees: enough to walk a path through it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shadow {
    pub handle: Handle,
    pub parent: Ino,
    pub name: Name,
    pub core: Core,
    pub pinned: bool,
    pub spread: bool,
}

impl Shadow {
    pub fn of(handle: Handle, inode: &Inode, directory: &Directory) -> Shadow {
        let Directory { pinned, spread, .. } = *directory;
        Shadow {
            handle,
            parent: inode.parent,
            name: directory.name.clone(),
            core: inode.core.clone(),
            pinned,
            spread,
        }
    }

    /// The root is its own parent, but must not be found among its own children.
    pub fn named_in(ino: Ino, inode: &Inode) -> Ino {
        if ino == Ino::ROOT { Ino(0) } else { inode.parent }
    }
}

/// A directory, or a large file, that is to move to another rank.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Export {
    pub to: RankId,
    /// It moves even if it is pinned.
    pub forced: bool,
    /// Names up to this one are on both ranks. For a file, it is the key of the first row that is not.
    pub copied_through: Name,
}

impl Export {
    /// With nothing copied yet.
    pub fn new(to: RankId, forced: bool) -> Export {
        Export { to, forced, copied_through: Name::default() }
    }
}

/// An imported tree whose top directory is yet to get the name that its inode asks for.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Arrival {
    pub inodes: u64,
}

/// A directory whose children, after this name, may not have its quota trees yet.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Recount {
    pub after: Name,
}

/// The head of a file's locks. Every change to them writes it, so whoever has read it has claimed them all.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LockTable {
    pub count: u32,
    /// Where the search for the locks of ended sessions goes on.
    pub sweep_from: Name,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeldLock {
    pub client: u64,
    pub rank: RankId,
    pub session: SessionNo,
    pub lock: FileLock,
}

/// The head of a file's locks for running and writing it. One read of it shows most files to have none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProgramUsers {
    pub runners: u32,
    pub writers: u32,
    /// The client at which the search for the locks of ended sessions goes on.
    pub sweep_from: u64,
}

impl ProgramUsers {
    pub fn count(&mut self, how: ProgramUse) -> &mut u32 {
        if how == ProgramUse::Run { &mut self.runners } else { &mut self.writers }
    }
}

/// The session with which one of those locks ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProgramUser {
    pub rank: RankId,
    pub session: SessionNo,
}

/// Something to delete once no client can still be using it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purge {
    Orphan(Ino),
    Stub(Ino, Stamp),
    /// The dead chunks that a file's [`Cuts`] cover.
    Cut(Ino),
    /// The rows of an inode that is already gone, from this key on.
    Remains(Ino, RawKey),
    /// These need no census, so they have queues of their own.
    Blocks(Garbage),
    /// The top of a removed sealed tree.
    Tree(Handle),
    /// A file that was made without a name. It is no orphan yet, since it may get a name, be opened and lose that name, all
    /// after this item's census.
    Unnamed(Ino),
    /// Blocks that a rank had freed before this snapshot, and has left to its heir. The row's own key says a later time.
    BlocksBefore(Garbage, SnapshotId),
}

impl Purge {
    /// The inode that keeps it waiting while a client has that open.
    pub fn candidate(&self) -> Option<Ino> {
        match *self {
            Purge::Orphan(ino)
            | Purge::Unnamed(ino)
            | Purge::Stub(ino, _)
            | Purge::Tree(Handle { ino, .. }) => Some(ino),
            Purge::Cut(_) | Purge::Remains(..) | Purge::Blocks(_) | Purge::BlocksBefore(..) => None,
        }
    }

    pub fn of_blocks(garbage: Garbage, freed_before: Option<SnapshotId>) -> Purge {
        match freed_before {
            Some(snapshot) => Purge::BlocksBefore(garbage, snapshot),
            None => Purge::Blocks(garbage),
        }
    }

    pub fn into_blocks(self) -> Option<(Garbage, Option<SnapshotId>)> {
        match self {
            Purge::BlocksBefore(garbage, snapshot) => Some((garbage, Some(snapshot))),
            Purge::Blocks(garbage) => Some((garbage, None)),
            _ => None,
        }
    }

    /// The row that queues it, at this position of this record.
    pub fn row(&self, seq: Seq, at: u64) -> (RawKey, Option<Value>) {
        let key = if let Purge::Blocks(_) | Purge::BlocksBefore(..) = self {
            Key::Freed(seq, at)
        } else {
            Key::Purge(seq, at)
        };
        (key.encode(), Some(encode(self)))
    }
}
