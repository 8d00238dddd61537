//! What one row says, and of which inodes.

use rankfs_proto::{
    Counts, Entry, Ino, Kind, Name, RankId, TxnId, content::Extent, quota::Trees, seal::SealId,
};
use serde::{Deserialize, Serialize};
use smallvec::{SmallVec, smallvec};

use crate::{
    changes::Xattrs,
    rows::{
        HeldLock, Key, LockTable, Mark, Outline, Place, ProgramUser, ProgramUsers, Purge, Shadow, Stage,
        StoredCounts, decode, is_hidden,
    },
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fact {
    /// The rank that holds the row.
    pub rank: RankId,
    pub(super) says: Says,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Says {
    Place(Place),
    Counts {
        links: u32,
        entries: u64,
        /// Of the ctime.
        changed: u32,
    },
    /// Another of the inode's own rows.
    Part,
    /// The seals whose marks on it are complete.
    Marks(Vec<SealId>),
    Chunk {
        end: u64,
    },
    /// It is a directory with an entry.
    Holds {
        subdirectory: bool,
    },
    /// The name is kept only for a directory.
    Named {
        dir: Ino,
        name: Name,
        kind: Kind,
        at: RankId,
    },
    Shadow(Shadow),
    ShadowName {
        dir: Ino,
        name: Name,
    },
    /// It has a subdirectory that has inherited these quota trees, which are not none.
    Bequeaths(Trees),
    Recounting,
    Orphaned,
    /// It is gone, and the last of its rows are on their way.
    Purged,
    /// Work that has begun, and is wrong only if it never ends.
    Unfinished(String),
    Transaction(TxnId),
    /// Wrong whatever else is so.
    Wrong(String),
}

type Facts = SmallVec<[(Ino, Says); 2]>;

pub fn facts_of(rank: RankId, key: &[u8], value: &[u8]) -> impl Iterator<Item = (Ino, Fact)> + use<> {
    let facts = Key::decode(key).and_then(|key| read(rank, key, value)).unwrap_or_else(|| {
        smallvec![(Ino(0), Says::Wrong(format!("rank {rank} has an unreadable row, {}", key.escape_ascii())))]
    });
    facts.into_iter().map(move |(ino, says)| (ino, Fact { rank, says }))
}

/// What a directory's quota trees say of its parent. One that has been removed is passed over by counts.
fn inheritance(place: &Place) -> Option<(Ino, Says)> {
    let Place::Here(inode) = place else { return None };
    inode.directory.as_ref().filter(|it| !it.removed && !is_hidden(&it.name))?;
    let trees = &inode.core.trees;
    let inherited = Trees::new(trees.ids().filter(|&id| Some(id) != trees.own()), None);
    (!inherited.is_empty()).then_some((inode.parent, Says::Bequeaths(inherited)))
}

fn read(rank: RankId, key: Key, value: &[u8]) -> Option<Facts> {
    let fact = match key {
        // The root does not count a removed tree.
        Key::Entry(dir @ Ino::ROOT, name) if is_hidden(&name) => {
            let Entry { handle, kind } = decode(value)?;
            (handle.ino, Says::Named { dir, name, kind, at: handle.rank })
        }
        Key::Entry(dir, name) => {
            let Entry { handle, kind } = decode(value).filter(|_| name.check().is_ok())?;
            let subdirectory = kind == Kind::Directory;
            let name = if subdirectory { name } else { Name::default() };
            let named = Says::Named { dir, name, kind, at: handle.rank };
            return Some(smallvec![(dir, Says::Holds { subdirectory }), (handle.ino, named)]);
        }
        Key::Inode(ino) => {
            let place = decode(value)?;
            return Some(inheritance(&place).into_iter().chain([(ino, Says::Place(place))]).collect());
        }
        Key::Recount(dir) => (dir, Says::Recounting),
        Key::Counts(ino) => {
            let Counts { links, entries, ctime, .. } = decode::<StoredCounts>(value)?.into();
            (ino, Says::Counts { links, entries, changed: ctime.nanos ^ ctime.seconds as u32 })
        }
        Key::Target(ino) => (ino, decode::<bytes::Bytes>(value).map(|_| Says::Part)?),
        Key::Xattrs(ino) => (ino, decode::<Xattrs>(value).map(|_| Says::Part)?),
        Key::Marks(ino) => {
            let complete = decode::<Vec<Mark>>(value)?.into_iter().filter(|it| it.stage == Stage::Complete);
            (ino, Says::Marks(complete.map(|mark| mark.seal).collect()))
        }
        Key::Dismantle(dir) => (dir, Says::Unfinished("is being deleted with its sealed tree".into())),
        Key::Locks(ino) => (ino, decode::<LockTable>(value).map(|_| Says::Part)?),
        Key::Lock(ino, _) => (ino, decode::<HeldLock>(value).map(|_| Says::Part)?),
        Key::ProgramUsers(ino) => (ino, decode::<ProgramUsers>(value).map(|_| Says::Part)?),
        Key::ProgramUser(ino, ..) => (ino, decode::<ProgramUser>(value).map(|_| Says::Part)?),
        Key::Chunk(ino, _) => {
            (ino, Says::Chunk { end: decode::<Outline>(value)?.extents.last().map_or(0, Extent::end) })
        }
        Key::Shadow(ino) => (ino, Says::Shadow(decode(value)?)),
        Key::ShadowName(dir, name) => (decode(value)?, Says::ShadowName { dir, name }),
        Key::Export(dir) | Key::Gather(dir) | Key::Sweep(dir) => {
            (dir, Says::Unfinished(format!("has not finished leaving rank {rank}")))
        }
        Key::Arrival(dir) => (dir, Says::Unfinished("was imported, and has no name yet".into())),
        Key::Purge(..) | Key::Freed(..) | Key::Watched { .. } => match decode(value)? {
            Purge::Orphan(ino) | Purge::Unnamed(ino) => (ino, Says::Orphaned),
            Purge::Remains(ino, _) => (ino, Says::Purged),
            Purge::Stub(..) | Purge::Cut(_) | Purge::Tree(_) | Purge::Blocks(_) | Purge::BlocksBefore(..) => {
                return Some(Facts::new());
            }
        },
        Key::Session(..) => return Some(Facts::new()),
        Key::Transaction(txn) => (Ino(0), Says::Transaction(txn)),
    };
    Some(smallvec![fact])
}
