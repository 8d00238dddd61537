//! The kernel's nodes inside sealed trees. Each keeps its tree alive until the kernel forgets it.

use std::{
    collections::BTreeMap,
    ffi::OsStr,
    mem,
    os::unix::ffi::OsStrExt,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use parking_lot::Mutex;
use rankfs_client::Held;
use rankfs_client::saving::wire;
use rankfs_fuse::INodeNo;
use rankfs_proto::{Attr, Errno, Handle, Ino, Kind, Name, token::OpenToken};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use super::inodes::Known;
use crate::parts::Parts;
use crate::{Found, Kernel, Node, callers::mount_points::Point, names::unlinked::ask_to_forget};

/// Beyond this, a removed tree may stay until the machine is short of memory or the mount ends.
const MAX_LOOSE_NAMES: usize = 16 << 10;

/// A sealed tree that the kernel has some part of.
pub struct Tree {
    pub top: Handle,
    _held: Held,
    /// Names that lead to no node of the tree's own: absent ones, pipes, and those in a directory that was entered
    /// before the seal. The kernel keeps a directory while it remembers any name in it, and never says that it has stopped.
    loose_names: Mutex<FxHashSet<(INodeNo, Name)>>,
    is_removed: AtomicBool,
    is_lost: AtomicBool,
}

impl Tree {
    pub fn new(top: Handle, _held: Held) -> Tree {
        Tree {
            top,
            _held,
            loose_names: Mutex::default(),
            is_removed: AtomicBool::new(false),
            is_lost: AtomicBool::new(false),
        }
    }

    pub fn note_loose_name(&self, dir: INodeNo, name: &Name) {
        let mut names = self.loose_names.lock();
        if names.len() < MAX_LOOSE_NAMES {
            names.insert((dir, name.clone()));
        }
    }

    pub fn note_removed(&self) {
        self.is_removed.store(true, Relaxed);
    }

    pub fn is_removed(&self) -> bool {
        self.is_removed.load(Relaxed)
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
    /// For a limited credential. The kernel may never look the name up again, and the client forgets its own copy.
    pub token: Option<OpenToken>,
    /// For a directory: some positions in its listing, each with the name that comes before it.
    pub bookmarks: Mutex<BTreeMap<u64, Name>>,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// The top, on an ordinary mount. A rename changes its name, its ctime and its `..`.
    Top,
    /// Nothing about it changes, but the kernel keeps its name only if it need not ask who is looking.
    Fixed { parent: Ino, is_name_kept: bool },
}

impl SealedNode {
    pub fn new(tree: Arc<Tree>, attr: Attr, role: Role, token: Option<OpenToken>) -> Arc<SealedNode> {
        Arc::new(SealedNode { tree, attr, role, token, bookmarks: Mutex::default() })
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
        self.inodes.with(id, |known| {
            known.tree.get_or_insert_with(|| node.tree.clone());
            known.sealed.get_or_insert(node);
        });
    }

    /// The kernel may have these tops from before their seals. Each then gets its tree.
    pub fn adopt_tops(&self, tops: &[Ino], tree_of: impl Fn(Handle) -> Arc<Tree>) {
        for id in self.inodes.ids_of(tops) {
            if let Some(top) = self.inodes.with(id, |known| known.tree.is_none().then_some(known.attr.handle))
            {
                self.adopt(id, tree_of(top));
            }
        }
    }

    pub fn adopt(&self, id: INodeNo, tree: Arc<Tree>) {
        self.inodes.with(id, |known| _ = known.tree.get_or_insert_with(|| tree.clone()));
    }

    /// Those that are not known to lie in a tree.
    pub fn ordinary_directories(&self) -> Vec<INodeNo> {
        self.inodes.last_found(is_ordinary_directory).into_iter().map(|(id, _)| id).collect()
    }

    pub fn tree_of(&self, id: INodeNo) -> Option<Arc<Tree>> {
        self.inodes.with(id, |known| known.tree.clone())
    }

    /// Counts a look-up that is about to be answered. A directory keeps the node id that it had before it was sealed,
    /// so that whoever is working in it is not disturbed. On a tree's own mount a file has no names outside the tree,
    /// so it needs no id of its own either.
    pub fn remember_sealed(&self, dir: INodeNo, name: Name, node: Arc<SealedNode>) -> INodeNo {
        let Attr { handle, core, .. } = node.attr.clone();
        let is_own_mount = self.sealed(INodeNo::ROOT).is_some();
        let which = if core.kind == Kind::Directory || is_own_mount { Node::Shared } else { Node::Sealed };
        let (id, _) = self.remember(Found { dir, name, handle, core, counts: None, node: which });
        self.note_sealed(id, node);
        id
    }

    /// Takes a tree's names out of the kernel's cache, so that it forgets each node as soon as nobody uses it.
    /// This waits for look-ups in the tree, so it must not run on a thread that answers them.
    ///
    /// A notice would detach what is mounted on or beneath its name, so those that lead to these `points` are spared.
    pub fn drop_names_of(&self, tree: &Arc<Tree>, points: &[Point]) {
        let Some(notifier) = self.waiting_notifier() else { return };
        self.adopt_directories(tree);
        let loose = mem::take(&mut *tree.loose_names.lock());
        let is_own = |known: &Known| known.tree.as_ref().is_some_and(|it| Arc::ptr_eq(it, tree));
        let own = self.inodes.places(is_own);
        // Files from before the seal, which keep their directories even when they have been closed.
        let inside: FxHashSet<_> = self.inodes.last_found(is_own).into_iter().map(|(id, _)| id).collect();
        let is_loose_file = |known: &Known| known.tree.is_none() && known.attr.core.kind != Kind::Directory;
        let files =
            self.inodes.last_found(|known| is_loose_file(known) && inside.contains(&known.found_as.0));
        let with_others = self
            .inodes
            .last_found(|known| !known.other_places.is_empty() && (is_loose_file(known) || is_own(known)));
        let with_others: Vec<_> = with_others.into_iter().map(|(id, _)| id).collect();
        let others = with_others.iter().flat_map(|&id| {
            let is_inside = |(dir, _): &&(INodeNo, Name)| inside.contains(dir);
            self.inodes.with(id, |known| Vec::from_iter(known.other_places.iter().filter(is_inside).cloned()))
        });
        let names =
            files.into_iter().chain(own).map(|(_, place)| place).chain(others).chain(loose.iter().cloned());
        let on_any_way: FxHashSet<_> = points.iter().flat_map(|point| &point.path).collect();
        let leads_to_a_mount = |(dir, name): &(INodeNo, Name)| {
            let name = OsStr::from_bytes(name);
            let leads = |path: PathBuf| points.iter().any(|point| point.path.starts_with(path.join(name)));
            on_any_way.contains(name) && self.directory_paths(*dir).into_iter().any(leads)
        };
        let (spared, dropped): (Vec<_>, Vec<_>) = names.partition(leads_to_a_mount);
        // A container keeps the tree anyway, and may be mounting more. But no name of a lost tree may be used without asking.
        if !spared.is_empty() {
            tree.loose_names.lock().extend(loose);
            if tree.check_not_lost().is_ok() {
                return;
            }
        }
        for (dir, name) in spared {
            _ = notifier.expire_entry(dir, OsStr::from_bytes(&name));
        }
        for (dir, name) in dropped {
            _ = notifier.inval_entry(dir, OsStr::from_bytes(&name));
        }
        // For any names that were too many to note. The kernel drops only those that nobody uses.
        let crowded = |id: &INodeNo| self.inodes.with(*id, |known| known.has_unknown_places());
        let crowded: Vec<_> = with_others.into_iter().filter(crowded).collect();
        if !crowded.is_empty() {
            ask_to_forget(&notifier, &crowded);
        }
    }

    /// The kernel may have directories of the tree from before the seal, which no path has led through since. Once
    /// their parents' names have been dropped, only their own can free what is looked up in them.
    fn adopt_directories(&self, tree: &Arc<Tree>) {
        let mut children: FxHashMap<_, Vec<_>> = FxHashMap::default();
        for (id, (parent, _)) in self.inodes.places(is_ordinary_directory) {
            children.entry(parent).or_default().push(id);
        }
        let is_inside = |id: &INodeNo| self.tree_of(*id).is_some_and(|it| Arc::ptr_eq(&it, tree));
        let mut inside: Vec<_> = children.keys().copied().filter(is_inside).collect();
        while let Some(parent) = inside.pop() {
            for id in children.remove(&parent).unwrap_or_default() {
                self.inodes.with(id, |known| known.tree = Some(tree.clone()));
                inside.push(id);
            }
        }
    }
}

fn is_ordinary_directory(known: &Known) -> bool {
    known.tree.is_none() && known.attr.core.kind == Kind::Directory
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct SavedTree {
    top: Handle,
    loose_names: FxHashSet<(INodeNo, Name)>,
    is_removed: bool,
    is_lost: bool,
}

/// A node's id, the top of the tree that it lies in, and the same with all else if it is sealed.
#[derive(Serialize, Deserialize)]
struct SavedMember(INodeNo, Ino, Option<(Ino, Role, SavedAttr)>);

#[derive(Serialize, Deserialize)]
struct SavedAttr(#[serde(with = "wire")] (Attr, Option<OpenToken>));

impl Kernel {
    /// It comes after the nodes themselves. `hold` gives a successor the tree that has this top.
    pub fn pass_trees(&self, parts: &mut Parts, trees: &[Arc<Tree>], hold: impl Fn(Handle) -> Arc<Tree>) {
        let save_tree = |tree: &Arc<Tree>| {
            let Tree { top, loose_names, is_removed, is_lost, _held } = &**tree;
            let (is_removed, is_lost) = (is_removed.load(Relaxed), is_lost.load(Relaxed));
            SavedTree { top: *top, loose_names: loose_names.lock().clone(), is_removed, is_lost }
        };
        let save_node = |SealedNode { tree, attr, role, token, bookmarks: _ }: &SealedNode| {
            (tree.top.ino, *role, SavedAttr((attr.clone(), *token)))
        };
        let save_member = |id, known: &Known| {
            Some(SavedMember(id, known.tree.as_ref()?.top.ino, known.sealed.as_deref().map(save_node)))
        };
        let members = || if trees.is_empty() { Vec::new() } else { self.inodes.gather(save_member) };
        let save = || (trees.iter().map(save_tree).collect::<Vec<_>>(), members());
        parts.pass("sealed trees", save, |(trees, members): (Vec<SavedTree>, Vec<SavedMember>)| {
            let resume = |SavedTree { top, loose_names, is_removed, is_lost }| {
                let tree = hold(top);
                *tree.loose_names.lock() = loose_names;
                tree.is_removed.store(is_removed, Relaxed);
                tree.is_lost.store(is_lost, Relaxed);
                (top.ino, tree)
            };
            let trees: FxHashMap<_, _> = trees.into_iter().map(resume).collect();
            for SavedMember(id, top, sealed) in members {
                let sealed = sealed.map(|(top, role, SavedAttr((attr, token)))| {
                    SealedNode::new(trees[&top].clone(), attr, role, token)
                });
                self.inodes
                    .with(id, |known| (known.tree, known.sealed) = (Some(trees[&top].clone()), sealed));
            }
        });
    }
}
