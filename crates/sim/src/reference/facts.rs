//! What reads tell of the file system.

use std::collections::BTreeMap;

use bytes::Bytes;
use rankfs_proto::{
    BlockId, Core, Counts, Errno, Ino, Kind, Name,
    access::{EXECUTE, READ},
    content::{CHUNK_BYTES, Data, Extent},
    lock::FileLock,
    ops::Query,
};

use super::{Context, FileSystem, Objections};

/// Something that a client was told, and that must have been so at one instant.
#[derive(Clone, Debug)]
pub enum Fact {
    Refused(Query, Errno),
    Name {
        dir: Ino,
        name: Name,
        is: Option<(Ino, Kind)>,
    },
    Core(Ino, Core),
    Counts(Ino, Counts),
    Parent {
        dir: Ino,
        is: Ino,
    },
    /// All the names after `after`, up to and including `through`, or to the end.
    Page {
        dir: Ino,
        after: Name,
        through: Option<Name>,
        entries: Vec<(Name, Ino)>,
    },
    Target(Ino, Bytes),
    Xattr(Ino, Name, Bytes),
    XattrNames(Ino, Vec<Name>),
    Contents {
        file: Ino,
        version: u64,
        chunks: (u64, Option<u64>),
        extents: Vec<Extent>,
    },
    Locked {
        file: Ino,
        against: FileLock,
        is: bool,
    },
}

impl Fact {
    pub fn subject(&self) -> Ino {
        match *self {
            Fact::Refused(ref query, _) => subject_of(query),
            Fact::Name { dir, .. } | Fact::Parent { dir, .. } | Fact::Page { dir, .. } => dir,
            Fact::Contents { file, .. } | Fact::Locked { file, .. } => file,
            Fact::Core(ino, _) | Fact::Counts(ino, _) | Fact::Target(ino, _) => ino,
            Fact::Xattr(ino, ..) | Fact::XattrNames(ino, _) => ino,
        }
    }

    /// Whether it tells what a name in its subject leads to, if anything.
    pub fn shows(&self, wanted: &Name) -> bool {
        match self {
            Fact::Name { name, .. } | Fact::Refused(Query::Lookup { name, .. }, Errno::NotFound) => {
                name == wanted
            }
            Fact::Page { after, through, .. } => {
                wanted > after && through.as_ref().is_none_or(|last| wanted <= last)
            }
            _ => false,
        }
    }
}

fn subject_of(query: &Query) -> Ino {
    match *query {
        Query::Lookup { dir, .. } | Query::Shadow { dir, .. } => dir,
        Query::Parent { dir } | Query::List { dir, .. } => dir,
        Query::GetAttr { node, .. } | Query::ReadLink { node } => node,
        Query::GetXattr { node, .. } | Query::ListXattrs { node } => node,
        Query::Extents { file, .. } | Query::TestLock { file, .. } => file,
        _ => Ino::ROOT,
    }
}

impl FileSystem {
    pub fn holds(&self, context: &Context, fact: &Fact) -> bool {
        if let Fact::Refused(query, errno) = fact {
            return self.object_to_query(context, query).admit(*errno);
        }
        let Some(node) = self.get(fact.subject()) else { return false };
        let may = |wanted| context.caller.may(wanted, &node.core).is_ok();
        match fact {
            Fact::Refused(..) => unreachable!("handled above"),
            Fact::Name { name, is, .. } => {
                let found = node.entries.get(name).and_then(|&ino| Some((ino, self.get(ino)?.core.kind)));
                node.is_dir() && may(EXECUTE) && found == *is
            }
            Fact::Core(_, core) => {
                let stored: u64 = node.extents.iter().map(Extent::length).sum();
                // The reference has no clock, and so no time for a directory's move. Nor does it know who runs a program.
                let was_running = core.may_be_running() && !core.is_executable_file() && node.core.rdev == 0;
                let rdev = if core.moved_at().is_some() || was_running { core.rdev } else { node.core.rdev };
                Core { holes: core.holes, rdev, ..node.core.clone() } == *core
                    && core.holes + stored <= core.size
            }
            Fact::Counts(ino, counts) => self.has_counts(context, *ino, counts),
            Fact::Parent { is, .. } => node.is_dir() && node.parent == *is,
            Fact::Page { entries, .. } => {
                let expected = node.entries.iter().filter(|(name, _)| fact.shows(name));
                node.is_dir() && may(READ) && expected.eq(entries.iter().map(|(name, ino)| (name, ino)))
            }
            Fact::Target(_, target) => node.core.kind == Kind::Symlink && node.target == target,
            Fact::Xattr(_, name, value) => may(READ) && node.xattrs.get(name) == Some(value),
            Fact::XattrNames(_, names) => {
                let expected: Vec<_> = node.core.acls.names().chain(node.xattrs.keys().cloned()).collect();
                expected.len() == names.len() && names.iter().all(|name| expected.contains(name))
            }
            Fact::Contents { version, chunks: (first, next), extents, .. } => {
                let (from, to) = (first * CHUNK_BYTES, next.map_or(u64::MAX, |next| next * CHUNK_BYTES));
                let expected: Vec<_> =
                    node.extents.iter().filter_map(|extent| extent.clip(from, to)).collect();
                node.core.version == *version && sources(&expected) == sources(extents)
            }
            Fact::Locked { against, is, .. } => {
                let (surely, maybe) = node.locks.in_the_way(context, against);
                if *is { maybe } else { !surely }
            }
        }
    }

    fn object_to_query(&self, context: &Context, query: &Query) -> Objections {
        let mut objections = Objections::default();
        let Some(node) = self.open(&mut objections, subject_of(query)) else { return objections };
        let may = |wanted| context.caller.may(wanted, &node.core);
        if matches!(query, Query::Lookup { .. } | Query::List { .. } | Query::Parent { .. }) {
            objections.raise(!node.is_dir(), Errno::NotDirectory);
            objections.allow(node.links == 0, Errno::NotFound);
        }
        match query {
            Query::Lookup { name, .. } => {
                objections.require(may(EXECUTE));
                objections.require(name.check());
                objections.raise(!node.entries.contains_key(name), Errno::NotFound);
            }
            Query::List { .. } => objections.require(may(READ)),
            Query::ReadLink { .. } => objections.raise(node.core.kind != Kind::Symlink, Errno::Invalid),
            Query::GetXattr { name, .. } => {
                objections.raise(!matches!(node.core.kind, Kind::File | Kind::Directory), Errno::NoAttribute);
                objections.require(may(READ));
                objections.raise(!node.xattrs.contains_key(name), Errno::NoAttribute);
            }
            Query::Extents { .. } => node.object_unless_file(&mut objections),
            _ => {}
        }
        objections
    }
}

/// Where each byte comes from, however the extents are cut up.
fn sources(extents: &[Extent]) -> BTreeMap<u64, (Option<BlockId>, u64)> {
    let source = |extent: &Extent, index: u64| match &extent.data {
        Data::Inline(bytes) => (None, u64::from(bytes[index as usize])),
        Data::Block { block, skip, .. } => (Some(block.name.id), u64::from(*skip) + index),
        Data::Hole { .. } => (None, u64::MAX),
    };
    let bytes =
        |extent| (0..Extent::length(extent)).map(move |index| (extent.offset + index, source(extent, index)));
    extents.iter().flat_map(bytes).collect()
}
