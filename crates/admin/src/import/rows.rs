//! From names and attributes to the rows that a rank would have written for them.

use std::collections::BTreeMap;

use anyhow::Result;
use bytes::Bytes;
use rankfs_database::{Key as RawKey, Value};
use rankfs_namespace::rows::{Arrival, Directory, Inode, Key, ORIGIN_XATTR, Place, StoredCounts, encode};
use rankfs_proto::{Core, Counts, Entry, Handle, Ino, Kind, Name, RankId, Timestamp};
use serde::{Deserialize, Serialize};

use super::tree::note_for_listed;

/// An entry, an inode and its counts.
pub const PER_INODE: u64 = 3;

pub type Row = (RawKey, Value);
pub type Sink<'a> = &'a mut dyn FnMut(Row) -> Result<()>;

/// Something to import. Its inodes are numbered from 0, which is its top directory.
pub trait Tree: Send {
    fn most_inodes(&self) -> u64;

    /// Gives every row in the order of its key, and returns the number of inodes.
    fn rows(self: Box<Self>, site: &Site, sink: Sink) -> Result<u64>;
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Attributes {
    pub core: Core,
    pub mtime: Timestamp,
    /// Empty except for a symlink.
    pub target: Bytes,
    /// Its number at the source, for a directory whose group has lost rights on the way.
    pub narrowed: Option<u64>,
}

/// An inode, with its place in the tree.
pub struct Member {
    pub number: u64,
    pub parent: u64,
    pub name: Name,
    pub links: u32,
    pub entries: u64,
    pub attributes: Attributes,
}

/// Where a tree goes.
pub struct Site {
    pub rank: RankId,
    pub top: Ino,
    pub parent: Handle,
    pub name: Name,
    pub pinned: bool,
    /// Every ctime. An older one would let a purge by `--unchanged-for` take what has only just arrived.
    pub begun: Timestamp,
    /// A listing has no times of access, and any of its files may just have been read.
    pub may_be_in_use: bool,
}

impl Site {
    fn handle(&self, number: u64) -> Handle {
        Handle { ino: Ino(self.top.0 + number), rank: self.rank }
    }

    pub fn entry(&self, dir: u64, name: Name, number: u64, kind: Kind) -> Row {
        (
            Key::Entry(self.handle(dir).ino, name).encode(),
            encode(&Entry { handle: self.handle(number), kind }),
        )
    }

    pub fn inode(&self, member: Member, sink: Sink) -> Result<()> {
        let Member { number, parent, name, links, entries, attributes } = member;
        let Attributes { mut core, mtime, target, narrowed } = attributes;
        core.has_xattrs = narrowed.is_some();
        let (parent, name, pinned) = match number {
            0 => (self.parent, self.name.clone(), self.pinned),
            _ => (self.handle(parent), name, false),
        };
        let directory =
            (core.kind == Kind::Directory).then(|| Directory { name, pinned, ..Directory::default() });
        let inode = Inode::new(core.clone(), parent, directory);
        let atime = if self.may_be_in_use { self.begun } else { mtime };
        let counts = Counts { links, entries, atime, mtime, ctime: self.begun };
        let ino = self.handle(number).ino;
        sink((Key::Inode(ino).encode(), encode(&Place::Here(inode))))?;
        sink((Key::Counts(ino).encode(), encode(&StoredCounts::from(counts))))?;
        if core.kind == Kind::Symlink {
            sink((Key::Target(ino).encode(), encode(&target)))?;
        }
        if let Some(number) = narrowed {
            let xattrs = BTreeMap::from([(Name::new(ORIGIN_XATTR), note_for_listed(number, self.begun)?)]);
            sink((Key::Xattrs(ino).encode(), encode(&xattrs)))?;
        }
        Ok(())
    }

    /// It sorts after all the others.
    pub fn arrival(&self, inodes: u64) -> Row {
        (Key::Arrival(self.top).encode(), encode(&Arrival { inodes }))
    }
}
