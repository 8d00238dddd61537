//! The kernel's nodes inside sealed trees. Each keeps its tree alive until the kernel forgets it.

use std::{
    collections::BTreeMap,
    ffi::OsStr,
    mem,
    os::unix::ffi::OsStrExt,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use fuser::INodeNo;
use parking_lot::Mutex;
use rankfs_client::Held;
use rankfs_proto::{Attr, Errno, Ino, Kind, Name};
use rustc_hash::FxHashSet;

use super::{Found, Kernel, Node};

/// Beyond this, a removed tree may stay until the machine is short of memory or the mount ends.
const MAX_ABSENT_NAMES: usize = 16 << 10;

/// A sealed tree that the kernel has some part of.
pub struct Tree {
    _top: Held,
    /// The kernel keeps a directory while it remembers a name as absent from it, and never says that it has stopped.
    absent: Mutex<FxHashSet<(INodeNo, Name)>>,
    is_lost: AtomicBool,
}

impl Tree {
    pub fn new(top: Held) -> Tree {
        Tree { _top: top, absent: Mutex::default(), is_lost: AtomicBool::new(false) }
    }

    pub fn note_absent(&self, dir: INodeNo, name: Name) {
        let mut absent = self.absent.lock();
        if absent.len() < MAX_ABSENT_NAMES {
            absent.insert((dir, name));
        }
    }

    /// It was removed and taken apart while this client was evicted, so its files may change under their other names.
    pub fn note_lost(&self) {
        self.is_lost.store(true, Relaxed);
    }

    pub fn check_not_lost(&self) -> Result<(), Errno> {
        if self.is_lost.load(Relaxed) { Err(Errno::Stale) } else { Ok(()) }
    }
}

pub struct SealedNode {
    pub tree: Arc<Tree>,
    /// As at sealing.
    pub attr: Attr,
    pub role: Role,
    /// For a directory: some positions in its listing, each with the name that comes before it.
    pub bookmarks: Mutex<BTreeMap<u64, Name>>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Role {
    /// The top, on an ordinary mount. A rename changes its name, its ctime and its `..`.
    Top,
    /// Nothing about it changes, but the kernel keeps its name only if it need not ask who is looking.
    Fixed { parent: Ino, is_name_kept: bool },
}

impl SealedNode {
    pub fn new(tree: Arc<Tree>, attr: Attr, role: Role) -> Arc<SealedNode> {
        Arc::new(SealedNode { tree, attr, role, bookmarks: Mutex::default() })
    }

    pub fn is_name_kept(&self) -> bool {
        matches!(self.role, Role::Fixed { is_name_kept: true, .. })
    }
}

impl Kernel {
    pub fn sealed(&self, id: INodeNo) -> Option<Arc<SealedNode>> {
        self.inodes.with(id, |known| known.sealed.clone())
    }

    /// The same, except for a top that can be renamed.
    pub fn fixed(&self, id: INodeNo) -> Option<Arc<SealedNode>> {
        self.sealed(id).filter(|node| node.role != Role::Top)
    }

    pub fn note_sealed(&self, id: INodeNo, node: Arc<SealedNode>) {
        self.inodes.with(id, |known| _ = known.sealed.get_or_insert(node));
    }

    /// Counts a look-up that is about to be answered. A directory keeps the node id that it had before it was sealed,
    /// so that whoever is working in it is not disturbed. On a tree's own mount a file has no names outside the tree,
    /// so it needs no id of its own either.
    pub fn remember_sealed(&self, dir: INodeNo, name: Name, node: Arc<SealedNode>) -> INodeNo {
        let Attr { handle, core, .. } = node.attr;
        let is_own_mount = self.sealed(INodeNo::ROOT).is_some();
        let which = if core.kind == Kind::Directory || is_own_mount { Node::Shared } else { Node::Sealed };
        let (id, _) = self.remember(Found { dir, name, handle, core, counts: None, node: which });
        self.note_sealed(id, node);
        id
    }

    /// Takes a tree's names out of the kernel's cache, so that it forgets each node as soon as nobody uses it.
    /// This waits for look-ups in the tree, so it must not run on a thread that answers them.
    pub fn drop_names_of(&self, tree: &Arc<Tree>) {
        let Some(notifier) = self.notifier.get() else { return };
        let absent = mem::take(&mut *tree.absent.lock());
        let present =
            self.inodes.places(|known| known.sealed.as_ref().is_some_and(|it| Arc::ptr_eq(&it.tree, tree)));
        for (dir, name) in present.into_iter().chain(absent) {
            _ = notifier.inval_entry(dir, OsStr::from_bytes(&name));
        }
    }
}
