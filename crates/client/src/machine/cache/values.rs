//! What a capability holds. Resources are hashes, so each value has its real key beside it.

use std::hash::BuildHasher;

use bytes::Bytes;
use rankfs_proto::{Core, Counts, Entry, Ino, Name};
use rustc_hash::{FxBuildHasher, FxHashSet};

use super::directories::Whole;

/// The unit of weight is about one slot.
const SLOT_BYTES: usize = 96;
const HASHES_PER_SLOT: usize = 12;

pub(super) enum Cached {
    /// The rank may think that we hold this, so it is given back like any other.
    Unused,
    Name {
        dir: Ino,
        name: Name,
        entry: Option<Entry>,
    },
    Core {
        ino: Ino,
        core: Core,
        extras: Option<Box<Extras>>,
    },
    Counts {
        ino: Ino,
        counts: Option<Counts>,
        listing: Option<Box<Listing>>,
    },
    /// A directory that we made, and hashes of all the names that we have asked for in it. No other is there.
    OwnNames {
        dir: Ino,
        hashes: FxHashSet<u32>,
    },
    Directory(Box<Whole>),
}

impl Cached {
    pub fn weight(&self) -> usize {
        1 + match self {
            Cached::Core { core, extras, .. } => {
                (core.acls.bytes() + extras.as_ref().map_or(0, |extras| extras.bytes())).div_ceil(SLOT_BYTES)
            }
            Cached::Counts { listing: Some(listing), .. } => listing.entries.len(),
            Cached::OwnNames { hashes, .. } => hashes.len() / HASHES_PER_SLOT,
            Cached::Directory(whole) => {
                whole.listing.entries.len() + whole.files.len() + whole.acl_bytes / SLOT_BYTES
            }
            _ => 0,
        }
    }
}

/// What else is leased under an inode's core.
#[derive(Default)]
pub struct Extras {
    pub target: Option<Bytes>,
    pub xattrs: Vec<(Name, Bytes)>,
}

impl Extras {
    pub fn xattr(&self, name: &Name) -> Option<&Bytes> {
        self.xattrs.iter().find(|(known, _)| known == name).map(|(_, value)| value)
    }

    fn bytes(&self) -> usize {
        let xattrs: usize = self.xattrs.iter().map(|(_, value)| SLOT_BYTES + value.len()).sum();
        xattrs + self.target.as_ref().map_or(0, Bytes::len)
    }
}

pub type Named = (Name, Entry);

/// A directory's names from the first on, in byte order.
pub struct Listing {
    pub entries: Vec<Named>,
    /// Names after this are not known. None: the listing is complete.
    pub next: Option<Name>,
    /// Hashes of the names that we have changed since, of which it says nothing.
    changed: FxHashSet<u64>,
}

impl Listing {
    pub fn new(entries: Vec<Named>, next: Option<Name>) -> Listing {
        Listing { entries, next, changed: FxHashSet::default() }
    }

    pub fn is_intact(&self) -> bool {
        self.changed.is_empty()
    }

    /// Returns whether it is still worth keeping.
    pub fn strike_out(&mut self, name: &[u8]) -> bool {
        self.changed.insert(FxBuildHasher.hash_one(name));
        self.changed.len() <= self.entries.len()
    }

    /// `Some(None)`: the name is known to be absent.
    pub fn find(&self, name: &[u8]) -> Option<Option<Entry>> {
        if !self.is_intact() && self.changed.contains(&FxBuildHasher.hash_one(name)) {
            return None;
        }
        let entry = self.as_listed(name);
        (entry.is_some() || self.next.as_ref().is_none_or(|next| name <= &**next)).then_some(entry)
    }

    /// What the name was before we changed anything.
    pub fn as_listed(&self, name: &[u8]) -> Option<Entry> {
        self.place_of(name).map(|place| self.entries[place].1)
    }

    pub fn place_of(&self, name: &[u8]) -> Option<usize> {
        self.entries.binary_search_by(|(listed, _)| (**listed).cmp(name)).ok()
    }

    /// Up to `limit` entries after `after`, and the `after` of the following page.
    pub fn page(&self, after: &Name, limit: usize) -> Option<(&[Named], Option<Name>)> {
        if self.next.as_ref().is_some_and(|next| after >= next) {
            return None;
        }
        let rest = &self.entries[self.entries.partition_point(|(name, _)| name <= after)..];
        if rest.len() <= limit {
            return Some((rest, self.next.clone()));
        }
        Some((&rest[..limit], Some(rest[..limit].last()?.0.clone())))
    }
}
