//! What names a row, and the order in which rows are stored.

use rankfs_database::{Key as RawKey, Seq};
use rankfs_proto::{Ino, Name, RankId, Resource, TxnId, ops::ProgramUse};
use serde::{Deserialize, Serialize};

use super::{SessionNo, decode, encode};

/// Each variant says what its row holds.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Key {
    /// An [`Entry`](rankfs_proto::Entry).
    Entry(Ino, Name),
    /// A [`Place`](super::Place).
    Inode(Ino),
    /// [`StoredCounts`](super::StoredCounts).
    Counts(Ino),
    /// A symlink's target.
    Target(Ino),
    /// All extended attributes, as a sorted list of names and values.
    Xattrs(Ino),
    /// A [`LockTable`](super::LockTable), if the file has any locks.
    Locks(Ino),
    /// A [`HeldLock`](super::HeldLock), at this place in one of the table's two indexes.
    Lock(Ino, Name),
    /// A [`Chunk`](super::Chunk).
    Chunk(Ino, u64),
    /// A [`Shadow`](super::Shadow).
    Shadow(Ino),
    /// The inode number of the shadow with this parent and name.
    ShadowName(Ino, Name),
    /// An [`Export`](super::Export).
    Export(Ino),
    /// The inode has left, and its old entries or bulk rows are still to be deleted, from this key on if any.
    Sweep(Ino),
    /// An [`Export`](super::Export) of all the subtrees that this rank has below the directory, wherever that is.
    Gather(Ino),
    /// An [`Arrival`](super::Arrival).
    Arrival(Ino),
    /// Empty. It exists while the session does, which is what keeps its file locks alive.
    Session(RankId, SessionNo),
    /// A [`Purge`](super::Purge), queued by this record at this position.
    Purge(Seq, u64),
    /// The same, for blocks.
    Freed(Seq, u64),
    /// The same, for blocks that the sweep will look for when the rank has been up for `due` seconds.
    Watched { due: u64, seq: Seq, at: u64 },
    /// Never stored. A dump of the rows ends with one for each transaction that the ledger has open.
    Transaction(TxnId),
    /// A list of [`Mark`](super::Mark)s.
    Marks(Ino),
    /// A [`Dismantle`](super::Dismantle).
    Dismantle(Ino),
    /// A [`Recount`](super::Recount).
    Recount(Ino),
    /// [`ProgramUsers`](super::ProgramUsers), if any client has one of the file's locks for running or writing it.
    ProgramUsers(Ino),
    /// A [`ProgramUser`](super::ProgramUser): this client's lock.
    ProgramUser(Ino, ProgramUse, u64),
}

/// These rows lie among a file's locks, behind every index of those.
const PROGRAM: u8 = u8::MAX;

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
    Freed,
    Watched,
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
        let mut head = [self as u8; 9];
        head[1..].copy_from_slice(&number.to_be_bytes());
        let mut key = RawKey::from_slice(&head);
        part.iter().for_each(|&byte| key.push(byte));
        if !rest.is_empty() {
            key.extend_from_slice(rest);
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
            Key::Marks(ino) => Table::Inodes.key(ino.0, &[3], &[0]),
            Key::Locks(ino) => Table::Inodes.key(ino.0, &[4], &[]),
            Key::Lock(ino, place) => Table::Inodes.key(ino.0, &[4], place),
            Key::ProgramUsers(ino) => Table::Inodes.key(ino.0, &[4, PROGRAM], &[]),
            Key::ProgramUser(ino, how, client) => {
                Table::Inodes.key(ino.0, &[4, PROGRAM, *how as u8], &client.to_be_bytes())
            }
            Key::Chunk(ino, index) => Table::Inodes.key(ino.0, &[5], &index.to_be_bytes()),
            Key::Shadow(ino) => Table::Shadows.key(ino.0, &[], &[]),
            Key::ShadowName(dir, name) => Table::ShadowNames.key(dir.0, &[], name),
            Key::Export(dir) => Table::Exports.key(dir.0, &[0], &[]),
            Key::Sweep(dir) => Table::Exports.key(dir.0, &[1], &[]),
            Key::Arrival(dir) => Table::Exports.key(dir.0, &[2], &[]),
            Key::Gather(dir) => Table::Exports.key(dir.0, &[3], &[]),
            Key::Dismantle(dir) => Table::Exports.key(dir.0, &[4], &[]),
            Key::Recount(dir) => Table::Exports.key(dir.0, &[5], &[]),
            Key::Session(rank, session) => Table::Sessions.key(*session, &[], &rank.to_be_bytes()),
            Key::Purge(seq, index) => Table::Purges.key(*seq, &[], &index.to_be_bytes()),
            Key::Freed(seq, at) => Table::Freed.key(*seq, &[], &at.to_be_bytes()),
            Key::Watched { due, seq, at } => Table::Watched.key(*due, &seq.to_be_bytes(), &at.to_be_bytes()),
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
            (2, [3, 0]) => Key::Marks(ino),
            (2, [4]) => Key::Locks(ino),
            (2, [4, PROGRAM]) => Key::ProgramUsers(ino),
            (2, [4, PROGRAM, 0, client @ ..]) => Key::ProgramUser(ino, ProgramUse::Run, index(client)?),
            (2, [4, PROGRAM, 1, client @ ..]) => Key::ProgramUser(ino, ProgramUse::Write, index(client)?),
            (2, [4, place @ ..]) => Key::Lock(ino, Name::new(place)),
            (2, [5, rest @ ..]) => Key::Chunk(ino, index(rest)?),
            (3, []) => Key::Shadow(ino),
            (4, name) => Key::ShadowName(ino, Name::new(name)),
            (5, [0]) => Key::Export(ino),
            (5, [1]) => Key::Sweep(ino),
            (5, [2]) => Key::Arrival(ino),
            (5, [3]) => Key::Gather(ino),
            (5, [4]) => Key::Dismantle(ino),
            (5, [5]) => Key::Recount(ino),
            (6, &[high, low]) => Key::Session(u16::from_be_bytes([high, low]), number),
            (7, rest) => Key::Purge(number, index(rest)?),
            (8, rest) => Key::Freed(number, index(rest)?),
            (9, rest) => Key::Watched { due: number, seq: index(rest.get(..8)?)?, at: index(&rest[8..])? },
            (10, txn) => decode(txn).map(Key::Transaction).filter(|key| key.encode()[1..] == *raw)?,
            _ => return None,
        })
    }

    /// The range of an inode's rows of which there can be any number: its locks and its chunks.
    pub fn bulk_of(ino: Ino) -> std::ops::Range<RawKey> {
        Table::Inodes.key(ino.0, &[4], &[])..Table::Inodes.end_of(ino.0)
    }

    /// The inode among whose bulk rows this one lies.
    pub fn bulk_owner(&self) -> Option<Ino> {
        match *self {
            Key::Locks(ino) | Key::Lock(ino, _) | Key::Chunk(ino, _) => Some(ino),
            Key::ProgramUsers(ino) | Key::ProgramUser(ino, ..) => Some(ino),
            _ => None,
        }
    }

    /// The directory or other inode among whose entries or own rows these bytes would sort. They need not be a key.
    pub fn inode_above(raw: &[u8]) -> Option<Ino> {
        let (&table, rest) = raw.split_first()?;
        let is_of_an_inode = table == Table::Entries as u8 || table == Table::Inodes as u8;
        rest.first_chunk().filter(|_| is_of_an_inode).map(|number| Ino(u64::from_be_bytes(*number)))
    }

    /// The part of a key that can be long. Most have none.
    pub fn name(&self) -> &[u8] {
        match self {
            Key::Entry(_, name) | Key::ShadowName(_, name) | Key::Lock(_, name) => name,
            _ => &[],
        }
    }

    /// What must be locked, or revoked, to change this row.
    pub fn resource(&self) -> Resource {
        match self {
            Key::Entry(dir, name) | Key::ShadowName(dir, name) => Resource::name(*dir, name),
            Key::Inode(ino)
            | Key::Target(ino)
            | Key::Marks(ino)
            | Key::Xattrs(ino)
            | Key::Chunk(ino, _)
            | Key::Shadow(ino) => Resource::core(*ino),
            Key::Counts(ino) => Resource::counts(*ino),
            Key::Lock(ino, _) => Key::Locks(*ino).resource(),
            Key::ProgramUser(ino, ..) => Key::ProgramUsers(*ino).resource(),
            _ => Resource::name(Ino(0), &self.encode()),
        }
    }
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
            Key::Lock(ino, name.clone()),
            Key::ProgramUsers(ino),
            Key::ProgramUser(ino, ProgramUse::Run, 7),
            Key::ProgramUser(ino, ProgramUse::Write, 7),
            Key::Chunk(ino, 7),
            Key::Shadow(ino),
            Key::ShadowName(ino, name),
            Key::Export(ino),
            Key::Sweep(ino),
            Key::Arrival(ino),
            Key::Gather(ino),
            Key::Marks(ino),
            Key::Dismantle(ino),
            Key::Recount(ino),
            Key::Session(3, 9),
            Key::Purge(5, 6),
            Key::Freed(5, 6),
            Key::Watched { due: 4, seq: 5, at: 6 },
        ] {
            assert_eq!(Key::decode(&key.encode()), Some(key));
        }
    }
}
