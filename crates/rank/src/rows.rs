//! The namespace as it is stored: keys, and the rows behind them.

use rankfs_database::{Key as RawKey, Seq, Value};
use rankfs_proto::{BlockId, Core, Counts, Handle, Ino, Name, RankId, Timestamp, Topic, lock::FileLock};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use smallvec::SmallVec;

use crate::TxnId;

/// Numbers a rank's sessions. It is never reused.
pub type SessionNo = u64;

/// Each variant says what its row holds.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Key {
    /// An [`Entry`](rankfs_proto::Entry).
    Entry(Ino, Name),
    /// A [`Place`].
    Inode(Ino),
    /// [`StoredCounts`].
    Counts(Ino),
    /// A symlink's target.
    Target(Ino),
    /// All extended attributes, as a sorted list of names and values.
    Xattrs(Ino),
    /// A list of [`HeldLock`]s.
    Locks(Ino),
    /// A sorted list of [`Extent`](rankfs_proto::content::Extent)s.
    Chunk(Ino, u64),
    /// A [`Shadow`].
    Shadow(Ino),
    /// The inode number of the shadow with this parent and name.
    ShadowName(Ino, Name),
    /// An [`Export`].
    Export(Ino),
    /// The directory has left, and its old entries are still to be deleted, from this key on if any.
    Sweep(Ino),
    /// An [`Arrival`].
    Arrival(Ino),
    /// Empty. It exists while the session does, which is what keeps its file locks alive.
    Session(RankId, SessionNo),
    /// A [`Purge`], queued by this record at this position.
    Purge(Seq, u64),
    /// Never stored. A dump of the rows ends with one for each transaction that the ledger has open.
    Transaction(TxnId),
}

/// A key's first byte.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Table {
    Entries = 1,
    Inodes,
    Shadows,
    ShadowNames,
    Exports,
    Sessions,
    Purges,
    Transactions,
}

impl Table {
    pub fn start(self) -> RawKey {
        RawKey::from_slice(&[self as u8])
    }

    pub fn end(self) -> RawKey {
        RawKey::from_slice(&[self as u8 + 1])
    }

    /// Every key of this table whose number is `number` lies below this one.
    pub fn end_of(self, number: u64) -> RawKey {
        number.checked_add(1).map_or(self.end(), |next| self.key(next, &[], &[]))
    }

    fn key(self, number: u64, part: &[u8], rest: &[u8]) -> RawKey {
        let mut key = self.start();
        for piece in [&number.to_be_bytes()[..], part, rest] {
            key.extend_from_slice(piece);
        }
        key
    }
}

impl Key {
    pub fn encode(&self) -> RawKey {
        match self {
            Key::Entry(dir, name) => Table::Entries.key(dir.0, &[], name),
            Key::Inode(ino) => Table::Inodes.key(ino.0, &[0], &[]),
            Key::Counts(ino) => Table::Inodes.key(ino.0, &[1], &[]),
            Key::Target(ino) => Table::Inodes.key(ino.0, &[2], &[]),
            Key::Xattrs(ino) => Table::Inodes.key(ino.0, &[3], &[]),
            Key::Locks(ino) => Table::Inodes.key(ino.0, &[4], &[]),
            Key::Chunk(ino, index) => Table::Inodes.key(ino.0, &[5], &index.to_be_bytes()),
            Key::Shadow(ino) => Table::Shadows.key(ino.0, &[], &[]),
            Key::ShadowName(dir, name) => Table::ShadowNames.key(dir.0, &[], name),
            Key::Export(dir) => Table::Exports.key(dir.0, &[0], &[]),
            Key::Sweep(dir) => Table::Exports.key(dir.0, &[1], &[]),
            Key::Arrival(dir) => Table::Exports.key(dir.0, &[2], &[]),
            Key::Session(rank, session) => Table::Sessions.key(*session, &[], &rank.to_be_bytes()),
            Key::Purge(seq, index) => Table::Purges.key(*seq, &[], &index.to_be_bytes()),
            Key::Transaction(txn) => Table::Transactions.key(0, &[], &encode(txn)),
        }
    }

    pub fn decode(raw: &[u8]) -> Option<Key> {
        let (&table, raw) = raw.split_first()?;
        let (number, rest) = raw.split_first_chunk()?;
        let number = u64::from_be_bytes(*number);
        let ino = Ino(number);
        let index = |bytes: &[u8]| bytes.try_into().ok().map(u64::from_be_bytes);
        Some(match (table, rest) {
            (1, name) => Key::Entry(ino, Name::new(name)),
            (2, [0]) => Key::Inode(ino),
            (2, [1]) => Key::Counts(ino),
            (2, [2]) => Key::Target(ino),
            (2, [3]) => Key::Xattrs(ino),
            (2, [4]) => Key::Locks(ino),
            (2, [5, rest @ ..]) => Key::Chunk(ino, index(rest)?),
            (3, []) => Key::Shadow(ino),
            (4, name) => Key::ShadowName(ino, Name::new(name)),
            (5, [0]) => Key::Export(ino),
            (5, [1]) => Key::Sweep(ino),
            (5, [2]) => Key::Arrival(ino),
            (6, &[high, low]) => Key::Session(u16::from_be_bytes([high, low]), number),
            (7, rest) => Key::Purge(number, index(rest)?),
            (8, txn) => decode(txn).map(Key::Transaction).filter(|key| key.encode()[1..] == *raw)?,
            _ => return None,
        })
    }

    /// What must be locked, or revoked, to change this row.
    pub fn topic(&self) -> Topic {
        match self {
            Key::Entry(dir, name) | Key::ShadowName(dir, name) => Topic::name(*dir, name),
            Key::Inode(ino) | Key::Target(ino) | Key::Xattrs(ino) | Key::Chunk(ino, _) | Key::Shadow(ino) => {
                Topic::core(*ino)
            }
            Key::Counts(ino) => Topic::counts(*ino),
            _ => Topic::name(Ino(0), &self.encode()),
        }
    }
}

pub fn encode(row: &impl Serialize) -> Value {
    postcard::to_extend(row, Value::new()).expect("every row can be encoded")
}

pub fn decode<T: DeserializeOwned>(value: &[u8]) -> Option<T> {
    postcard::from_bytes(value).ok()
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Place {
    Here(Inode),
    /// A stub that forwards old handles. One that `expires` is purged once nobody has the inode open.
    Moved {
        to: RankId,
        expires: Option<Expiry>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Expiry {
    /// Tells the stub from one that the inode left here earlier, whose purge may still be queued.
    pub stamp: Stamp,
    /// Ranks whose stubs may lead here. Their clients may have no session with this rank.
    pub came_from: SmallVec<[RankId; 2]>,
}

/// The rank that wrote a stub, and how far its journal had come.
pub type Stamp = (RankId, Seq);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inode {
    pub core: Core,
    /// For a file, the directory where it was made or last renamed to.
    pub parent: Ino,
    /// Where the parent was last seen.
    pub parent_rank: RankId,
    /// Ranks that may still forward an open handle here.
    pub came_from: SmallVec<[RankId; 2]>,
    pub directory: Option<Box<Directory>>,
}

impl Inode {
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
        StoredCounts { popular: self.popular || counts.links.cast_signed() >= 3, ..counts.into() }
    }

    /// Whether clients may cache them. If not, a link waits for no revoke, and for no absent client.
    pub fn are_steady(&self, is_directory: bool) -> bool {
        is_directory || (self.links <= 1 && !self.popular)
    }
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
            core: inode.core,
            pinned,
            spread,
        }
    }

    /// The root is its own parent, but must not be found among its own children.
    pub fn named_in(ino: Ino, inode: &Inode) -> Ino {
        if ino == Ino::ROOT { Ino(0) } else { inode.parent }
    }
}

/// A directory that is to move to another rank.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Export {
    pub to: RankId,
    /// It moves even if it is pinned.
    pub forced: bool,
    /// Names up to this one are on both ranks.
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

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeldLock {
    pub client: u64,
    pub rank: RankId,
    pub session: SessionNo,
    pub lock: FileLock,
}

/// Something to delete once no client can still be using it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purge {
    Orphan(Ino),
    Stub(Ino, Stamp),
    Block(BlockId),
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_transaction_has_only_one_key() {
        let key = Key::Transaction(TxnId { coordinator: 1, epoch: 2, serial: 3 });
        assert_eq!(Key::decode(&[&key.encode()[..], &[0]].concat()), None);
        assert_eq!(Key::decode(&key.encode()), Some(key));
    }

    #[test]
    fn every_key_decodes_to_itself() {
        let (ino, name) = (Ino(0x0102_0304), Name::new("a"));
        for key in [
            Key::Entry(ino, name.clone()),
            Key::Inode(ino),
            Key::Counts(ino),
            Key::Target(ino),
            Key::Xattrs(ino),
            Key::Locks(ino),
            Key::Chunk(ino, 7),
            Key::Shadow(ino),
            Key::ShadowName(ino, name),
            Key::Export(ino),
            Key::Sweep(ino),
            Key::Arrival(ino),
            Key::Session(3, 9),
            Key::Purge(5, 6),
        ] {
            assert_eq!(Key::decode(&key.encode()), Some(key));
        }
    }
}
