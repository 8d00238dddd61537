//! The nodes under `.snap` that the kernel knows.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use rankfs_client::saving::wire;
use rankfs_fuse::INodeNo;
use rankfs_proto::{
    Attr, Core, Counts, Ino, Kind, Name,
    attr::{SET_GID, SET_UID},
    snapshot::SnapshotId,
};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

/// The present's ids are below 2^53, or have the top bit.
const FIRST_ID: u64 = 1 << 62;

pub fn is_past(id: INodeNo) -> bool {
    id.0 >> 62 == 1
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Node {
    Index(Arc<Index>),
    Inode(Arc<Inode>),
}

/// A `.snap`.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Index {
    /// The directory that it is in.
    pub dir: Ino,
    /// From the mount's top to that.
    pub path: Vec<Name>,
    /// What snapshots have there, as far as anybody has looked.
    #[serde(skip)]
    pub ways: Mutex<BTreeMap<SnapshotId, Arc<Way>>>,
}

pub struct Way {
    /// The directories that a caller must be able to search.
    pub through: Vec<Core>,
    pub end: Option<Attr>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Inode {
    /// The kernel allows a directory only one place, so each `.snap` has nodes of its own.
    pub index: INodeNo,
    pub snapshot: SnapshotId,
    #[serde(with = "wire")]
    pub attr: Attr,
}

#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
enum Identity {
    Index(INodeNo, Vec<Name>),
    Inode(INodeNo, SnapshotId, Ino),
}

#[derive(Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Nodes {
    ids: FxHashMap<Identity, INodeNo>,
    /// With their counts of look-ups.
    known: FxHashMap<INodeNo, (Node, Identity, u64)>,
    issued: u64,
}

impl Nodes {
    pub fn get(&self, id: INodeNo) -> Option<Node> {
        self.known.get(&id).map(|(node, ..)| node.clone())
    }

    /// Counts a look-up in `dir` that is about to be answered.
    pub fn remember(&mut self, dir: INodeNo, node: Node) -> INodeNo {
        let identity = match &node {
            Node::Index(index) => Identity::Index(dir, index.path.clone()),
            Node::Inode(inode) => Identity::Inode(inode.index, inode.snapshot, inode.attr.handle.ino),
        };
        let id = *self.ids.entry(identity.clone()).or_insert_with(|| {
            self.issued += 1;
            INodeNo(FIRST_ID + self.issued)
        });
        self.known.entry(id).or_insert((node, identity, 0)).2 += 1;
        id
    }

    pub fn index_in(&self, (dir, ino): (INodeNo, Ino), path: Vec<Name>) -> Arc<Index> {
        match self.ids.get(&Identity::Index(dir, path.clone())).and_then(|&id| self.get(id)) {
            Some(Node::Index(index)) => index,
            _ => Arc::new(Index { dir: ino, path, ways: Mutex::default() }),
        }
    }

    pub fn forget(&mut self, id: INodeNo, lookups: u64) {
        let Some((_, identity, left)) = self.known.get_mut(&id) else { return };
        *left = left.saturating_sub(lookups);
        if *left == 0 {
            self.ids.remove(identity);
            self.known.remove(&id);
        }
    }
}

impl Node {
    pub fn core(&self) -> Core {
        let Node::Inode(inode) = self else { return Core::new(Kind::Directory, 0o555) };
        let mut core = inode.attr.core.clone();
        // Whoever has removed a set-id program or a device must not find it still in force here.
        match core.kind {
            Kind::File => core.mode &= !(SET_UID | SET_GID),
            Kind::CharDevice | Kind::BlockDevice => (core.uid, core.mode, core.acls) = Default::default(),
            _ => {}
        }
        core
    }

    pub fn counts(&self) -> Counts {
        match self {
            Node::Index(_) => Counts { links: 1, ..Counts::default() },
            Node::Inode(inode) => inode.attr.counts,
        }
    }
}
