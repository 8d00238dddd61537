//! A file system that does one thing at a time, in memory. It shares no code with the ranks.
//!
//! It is a judge, not a server: it is told what the real system answered, and says whether it could
//! have answered the same. Where POSIX allows several errors, it accepts any of them.

mod facts;
mod inode;
mod lag;
mod locks;
mod names;

use std::{
    collections::BTreeMap,
    hash::{DefaultHasher, Hash, Hasher},
    rc::Rc,
};

use bytes::Bytes;
pub use facts::Fact;
pub use inode::EXPLICIT_TIMES;
pub use lag::{Lag, names_in};
use locks::Locks;
pub use names::fresh_core;
use rankfs_proto::{
    Caller, Core, Errno, Ino, Kind, Name,
    content::Extent,
    ops::{Change, NewNode, Outcome},
};

/// Who asks, and what the judge must allow for at that time.
#[derive(Clone, Debug, Default)]
pub struct Context {
    pub client: usize,
    pub caller: Caller,
    /// Who made the call, even if `caller` is root so that no permission counts.
    pub user: u32,
    /// When the call began, if the rank whose counts it shows had a transaction prepared during it.
    pub lags_from: Option<u64>,
    pub ignores_directory_counts: bool,
    pub call: Span,
    /// When a file lock that the call takes is lost with its session.
    pub session_ends: Span,
}

/// Ticks of the history.
#[derive(Clone, Copy, Debug, Default, Hash)]
pub struct Span {
    pub from: u64,
    pub until: u64,
}

#[derive(Clone, Debug, Hash)]
pub struct Node {
    pub core: Core,
    pub links: u32,
    /// None: some reading of a wall clock.
    pub mtime: Option<i64>,
    pub parent: Ino,
    pub entries: BTreeMap<Name, Ino>,
    pub target: Bytes,
    pub xattrs: BTreeMap<Name, Bytes>,
    pub extents: Vec<Extent>,
    locks: Locks,
}

/// Cheap to clone, since a search does so at every step.
#[derive(Clone, Debug, Default)]
pub struct FileSystem {
    /// Sorted. A deleted inode stays, with no links.
    nodes: Vec<(Ino, Rc<Node>)>,
    fingerprint: u64,
    /// How many directories a request may walk up.
    longest_walk: usize,
    /// The search keeps those that some call may still miss.
    pub lags: Vec<Lag>,
}

/// Why a change could be refused. It may succeed only if nothing is `certain`.
#[derive(Default)]
struct Objections {
    certain: Vec<Errno>,
    possible: Vec<Errno>,
}

impl Objections {
    fn raise(&mut self, condition: bool, errno: Errno) {
        self.certain.extend(condition.then_some(errno));
    }

    fn allow(&mut self, condition: bool, errno: Errno) {
        self.possible.extend(condition.then_some(errno));
    }

    fn require(&mut self, result: Result<(), Errno>) {
        self.certain.extend(result.err());
    }

    fn admit(&self, errno: Errno) -> bool {
        self.certain.contains(&errno) || self.possible.contains(&errno)
    }
}

impl Node {
    fn new(core: Core, parent: Ino, target: Bytes) -> Node {
        let (entries, xattrs, extents, locks) = Default::default();
        let links = if core.kind == Kind::Directory { 2 } else { 1 };
        Node { core, links, mtime: None, parent, entries, target, xattrs, extents, locks }
    }

    pub fn is_dir(&self) -> bool {
        self.core.kind == Kind::Directory
    }

    fn fingerprint(&self, ino: Ino) -> u64 {
        let mut hasher = DefaultHasher::new();
        (ino, self).hash(&mut hasher);
        hasher.finish()
    }
}

impl FileSystem {
    pub fn new(longest_walk: usize) -> FileSystem {
        let mut formatted = FileSystem { longest_walk, ..FileSystem::default() };
        let core = fresh_core(Kind::Directory, 0o1777, &Caller::root());
        formatted.insert(Ino::ROOT, Node::new(core, Ino::ROOT, Bytes::new()));
        formatted
    }

    /// Equal states have equal fingerprints.
    pub fn fingerprint(&self) -> u64 {
        self.fingerprint
    }

    pub fn get(&self, ino: Ino) -> Option<&Node> {
        self.position(ino).ok().map(|index| &*self.nodes[index].1)
    }

    pub fn nodes(&self) -> impl Iterator<Item = (Ino, &Node)> {
        self.nodes.iter().map(|(ino, node)| (*ino, &**node))
    }

    /// Whether `change` could fail like this now.
    pub fn refuses(&self, context: &Context, change: &Change, errno: Errno) -> bool {
        self.objections(context, change).admit(errno)
    }

    /// The state after `change`, if it could succeed with this outcome now.
    pub fn after(&self, context: &Context, change: &Change, outcome: &Outcome) -> Option<FileSystem> {
        if !self.objections(context, change).certain.is_empty() {
            return None;
        }
        let mut next = self.clone();
        let subject = next.perform(context, change, outcome)?;
        let reported = match (subject, outcome) {
            (Some(ino), Outcome::Node(attr)) => {
                attr.handle.ino == ino
                    && next.holds(context, &Fact::Core(ino, attr.core.clone()))
                    && next.has_counts(context, ino, &attr.counts)
            }
            (None, Outcome::Done) => true,
            _ => false,
        };
        reported.then_some(next)
    }

    fn objections(&self, context: &Context, change: &Change) -> Objections {
        let (mut found, caller) = (Objections::default(), &context.caller);
        let objections = &mut found;
        match change {
            Change::Make { dir, name, node } if name.is_empty() && *node == NewNode::unnamed(node.mode) => {
                self.object_to_new_name(objections, caller, dir.ino, &Name::new("a name that nobody has"))
            }
            Change::Make { dir, name, .. } => self.object_to_new_name(objections, caller, dir.ino, name),
            Change::Link { file, dir, name } => {
                self.object_to_link(objections, caller, file.ino, dir.ino, name)
            }
            Change::Unlink { dir, name, expected } | Change::Rmdir { dir, name, expected } => {
                self.object_to_removal(
                    objections,
                    caller,
                    dir.ino,
                    name,
                    matches!(change, Change::Rmdir { .. }),
                );
                self.object_to_surprise(objections, (dir.ino, name), *expected);
            }
            Change::Rename { from_dir, from_name, to_dir, to_name, mode, expected } => {
                let (from, to) = ((from_dir.ino, from_name), (to_dir.ino, to_name));
                self.object_to_rename(objections, caller, from, to, *mode);
                self.object_to_surprise(objections, from, expected[0]);
                self.object_to_surprise(objections, to, expected[1]);
            }
            Change::SetAttr { node, .. }
            | Change::SetXattr { node, .. }
            | Change::Write { file: node, .. }
            | Change::Lock { file: node, .. } => {
                if let Some(node) = self.open(objections, node.ino) {
                    node.object_to(objections, context, change);
                }
            }
            Change::ReserveBlocks { .. }
            | Change::ReleaseBlocks { .. }
            | Change::Seal { .. }
            | Change::UseProgram { .. }
            | Change::Move { .. }
            | Change::QuotaTop { .. }
            | Change::Spread { .. } => {
                unreachable!(
                    "placement is not part of a file system's state, and sealing has a check of its own"
                )
            }
        }
        found
    }

    /// Returns the inode that the outcome should describe, if any. None: the outcome is impossible.
    fn perform(&mut self, context: &Context, change: &Change, outcome: &Outcome) -> Option<Option<Ino>> {
        Some(match change {
            Change::Make { dir, name, node } => {
                let Outcome::Node(attr) = outcome else { return None };
                Some(self.make(&context.caller, dir.ino, name, node, attr.handle.ino)?)
            }
            Change::Link { file, dir, name } => {
                self.edit(file.ino, |file| {
                    file.links += 1;
                    file.core.rdev = if file.core.is_unnamed() { 0 } else { file.core.rdev };
                });
                self.attach(dir.ino, name, file.ino);
                self.mark_if_planted(context.user, (dir.ino, name));
                Some(file.ino)
            }
            Change::Unlink { dir, name, .. } | Change::Rmdir { dir, name, .. } => {
                self.remove(dir.ino, name);
                None
            }
            Change::Rename { from_dir, from_name, to_dir, to_name, mode, .. } => {
                self.rename(context.user, (from_dir.ino, from_name), (to_dir.ino, to_name), *mode);
                None
            }
            _ => {
                let ino = change.home().ino;
                self.edit(ino, |node| node.perform(context, change));
                matches!(change, Change::SetAttr { .. } | Change::Write { .. }).then_some(ino)
            }
        })
    }

    /// An inode by its number. One that has lost its last name may have been purged.
    fn open(&self, objections: &mut Objections, ino: Ino) -> Option<&Node> {
        let node = self.get(ino);
        objections.raise(node.is_none(), Errno::Stale);
        objections.allow(node.is_some_and(|node| node.links == 0), Errno::Stale);
        node
    }

    fn position(&self, ino: Ino) -> Result<usize, usize> {
        self.nodes.binary_search_by_key(&ino, |node| node.0)
    }

    /// False if the number was ever used before.
    fn insert(&mut self, ino: Ino, node: Node) -> bool {
        let Err(index) = self.position(ino) else { return false };
        self.fingerprint ^= node.fingerprint(ino);
        self.nodes.insert(index, (ino, Rc::new(node)));
        true
    }

    fn edit<T>(&mut self, ino: Ino, edit: impl FnOnce(&mut Node) -> T) -> T {
        let index = self.position(ino).expect("objections came first");
        let node = Rc::make_mut(&mut self.nodes[index].1);
        self.fingerprint ^= node.fingerprint(ino);
        let result = edit(node);
        self.fingerprint ^= node.fingerprint(ino);
        result
    }
}
