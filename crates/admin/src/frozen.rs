//! Reads the rows of one snapshot, from the store or from a backup, with no help from the ranks.
//!
//! A snapshot is one instant with no transaction open, so each inode is at home on exactly one rank. Whatever another rank
//! has of it is a stub, or a copy that is on its way.

use std::{collections::BTreeMap, ops::Range};

use anyhow::{Context, Result};
use futures::executor::block_on;
use itertools::Itertools;
use rankfs_database::{
    Key as RawKey,
    inspect::{LoadedRange, RankImage, RankRows},
};
use rankfs_namespace::rows::{Inode, Key, Place, StoredCounts, Table, decode, is_hidden};
use rankfs_proto::{Counts, Entry, Handle, Ino, Kind, Name, RankId};
use rankfs_store::SharedStore;
use rayon::prelude::*;
use rustc_hash::FxHashSet;

use crate::scan::{HEAD_BYTES, ROWS_PER_PIECE};

pub const UNREADABLE: &str = "a row cannot be read";
/// Each waits for the store or the disk most of the time, with a block or a piece in memory.
const THREADS: usize = 32;
const DIRECTORIES_AT_ONCE: usize = 4096;

pub type Keys = Range<RawKey>;

pub struct Frozen {
    ranks: Vec<RankRows>,
    /// Where the work is divided. None lies among one inode's rows.
    bounds: Vec<RawKey>,
}

pub struct Node {
    pub rank: RankId,
    pub inode: Inode,
    pub counts: Counts,
    /// As they are stored.
    pub xattrs: Vec<u8>,
}

/// A name in a directory.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Link {
    pub dir: Ino,
    pub name: Name,
    pub ino: Ino,
    pub is_directory: bool,
}

/// Runs `work`, and whatever that does in parallel, on more threads than there are cores.
pub fn with_threads<T: Send>(work: impl FnOnce() -> Result<T> + Send) -> Result<T> {
    rayon::ThreadPoolBuilder::new().num_threads(THREADS).build()?.install(work)
}

pub fn whole(table: Table) -> Keys {
    table.start()..table.end()
}

pub fn everything() -> Keys {
    RawKey::new()..RawKey::from_slice(&[u8::MAX])
}

pub fn rows_of(ino: Ino) -> Keys {
    Key::Inode(ino).encode()..Table::Inodes.end_of(ino.0)
}

pub fn entries_of(dir: Ino) -> Keys {
    Key::Entry(dir, Name::default()).encode()..Table::Entries.end_of(dir.0)
}

pub fn entry(dir: Ino, name: &[u8]) -> Keys {
    let key = Key::Entry(dir, Name::new(name)).encode();
    let next = [&key[..], &[0]].concat().into();
    key..next
}

/// Each of `images`, with only the tables that `others` lack.
pub fn own_tables(images: &[RankImage], others: &[RankImage]) -> Vec<RankImage> {
    images.iter().map(|image| image.without_tables_of(of_rank(others, image.rank))).collect()
}

pub fn of_rank(images: &[RankImage], rank: RankId) -> Option<&RankImage> {
    images.iter().find(|image| image.rank == rank)
}

impl Frozen {
    pub fn open(images: &[RankImage], store: &SharedStore) -> Result<Frozen> {
        let open = |image: &RankImage| {
            block_on(image.rows(store.clone())).with_context(|| format!("cannot read rank {}", image.rank))
        };
        let ranks: Vec<_> = images.par_iter().map(open).collect::<Result<_>>()?;
        let (mut bounds, mut rows) = (Vec::new(), 0);
        for (key, following) in ranks.iter().flat_map(RankRows::marks).sorted_unstable() {
            if rows >= ROWS_PER_PIECE {
                let is_of_an_inode = key.starts_with(&Table::Inodes.start());
                bounds.push(RawKey::from_slice(if is_of_an_inode {
                    &key[..HEAD_BYTES.min(key.len())]
                } else {
                    key
                }));
                rows = 0;
            }
            rows += following;
        }
        bounds.dedup();
        Ok(Frozen { ranks, bounds })
    }

    /// Shares of the ranges, each of which fits in memory. The ranges are in order, and do not overlap.
    pub fn pieces(&self, ranges: impl IntoIterator<Item = Keys>) -> Vec<Vec<Keys>> {
        let mut pieces = BTreeMap::<usize, Vec<Keys>>::new();
        for Range { mut start, end } in ranges {
            let mut piece = self.bounds.partition_point(|bound| *bound <= start);
            while let Some(bound) = self.bounds.get(piece).filter(|bound| **bound < end) {
                pieces
                    .entry(piece)
                    .or_default()
                    .push(std::mem::replace(&mut start, bound.clone())..bound.clone());
                piece += 1;
            }
            pieces.entry(piece).or_default().push(start..end);
        }
        pieces.into_values().collect()
    }

    pub fn load<'a>(&'a self, piece: &'a [Keys]) -> Result<LoadedRange<'a>> {
        let ranges = piece.iter().map(|it| &it.start[..]..&it.end[..]).collect();
        Ok(block_on(LoadedRange::load_several(&self.ranks, ranges))?)
    }

    /// Looks at the pieces on many threads, and returns the results in order.
    pub fn map<T: Send>(
        &self,
        ranges: impl IntoIterator<Item = Keys>,
        look: impl Fn(&LoadedRange) -> Result<T> + Sync,
    ) -> Result<Vec<T>> {
        self.pieces(ranges).par_iter().with_max_len(1).map(|piece| look(&self.load(piece)?)).collect()
    }

    /// Those of them that exist.
    pub fn nodes(&self, inos: impl IntoIterator<Item = Ino>) -> Result<BTreeMap<Ino, Node>> {
        let inos = inos.into_iter().sorted_unstable().dedup();
        let pieces =
            self.map(inos.map(|ino| Key::Inode(ino).encode()..Key::Marks(ino).encode()), |rows| {
                let (mut nodes, mut home, mut is_sound) = (Vec::<(Ino, Node)>::new(), None, true);
                rows.visit(|rank, key, value| match Key::decode(key) {
                    Some(Key::Inode(ino)) => match decode(value) {
                        Some(Place::Here(inode)) => is_sound &= home.replace((ino, rank, inode)).is_none(),
                        place => is_sound &= place.is_some(),
                    },
                    Some(Key::Counts(ino)) => {
                        if let Some((_, _, inode)) = home.take_if(|it| (it.0, it.1) == (ino, rank)) {
                            let counts = decode::<StoredCounts>(value).map(Counts::from);
                            is_sound &= counts
                                .map(|counts| {
                                    nodes.push((ino, Node { rank, inode, counts, xattrs: Vec::new() }))
                                })
                                .is_some();
                        }
                    }
                    Some(Key::Xattrs(ino)) => {
                        if let Some((_, node)) =
                            nodes.last_mut().filter(|it| (it.0, it.1.rank) == (ino, rank))
                        {
                            node.xattrs = value.to_vec();
                        }
                    }
                    _ => {}
                });
                (is_sound && home.is_none()).then_some(nodes).context(UNREADABLE)
            })?;
        Ok(pieces.into_iter().flatten().collect())
    }

    /// The wanted names in these ranges of entries, as far as a listing would show them, in order.
    pub fn links(
        &self,
        ranges: impl IntoIterator<Item = Keys>,
        is_wanted: impl Fn(Ino) -> bool + Sync,
    ) -> Result<Vec<Link>> {
        Ok(self.links_and_their_directories(ranges, is_wanted)?.0)
    }

    pub fn links_and_their_directories(
        &self,
        ranges: impl IntoIterator<Item = Keys>,
        is_wanted: impl Fn(Ino) -> bool + Sync,
    ) -> Result<(Vec<Link>, BTreeMap<Ino, Node>)> {
        let pieces = self.map(ranges, |rows| {
            let (mut found, mut is_sound) = (Vec::new(), true);
            rows.visit(|rank, key, value| {
                let Some(Entry { handle: Handle { ino, .. }, kind }) = decode(value) else {
                    return is_sound = false;
                };
                if is_wanted(ino)
                    && let Some(Key::Entry(dir, name)) = Key::decode(key)
                    && !is_hidden(&name)
                {
                    found.push((rank, Link { dir, name, ino, is_directory: kind == Kind::Directory }));
                }
            });
            is_sound.then_some(found).context(UNREADABLE)
        })?;
        let found = pieces.into_iter().flatten().collect_vec();
        let dirs = self.nodes(found.iter().map(|(_, link)| link.dir).dedup())?;
        let is_at_home = |rank, link: &Link| dirs.get(&link.dir).is_some_and(|dir| dir.rank == rank);
        let links = found.into_iter().filter(|(rank, link)| is_at_home(*rank, link)).map(|(_, link)| link);
        Ok((links.collect(), dirs))
    }

    /// For a path from the root. It follows no symbolic link.
    pub fn find(&self, path: &[u8]) -> Result<Option<Link>> {
        let mut link = Link { dir: Ino::ROOT, name: Name::default(), ino: Ino::ROOT, is_directory: true };
        for name in path.split(|&byte| byte == b'/').filter(|name| !matches!(*name, b"" | b".")) {
            let Some(found) = self.links([entry(link.ino, name)], |_| true)?.pop() else { return Ok(None) };
            link = found;
        }
        Ok(Some(link))
    }

    /// Visits all names below these directories, many at a time and each once. Below a single one, each directory's
    /// own name comes before those in it.
    pub fn walk(&self, mut dirs: Vec<Ino>, mut visit: impl FnMut(Vec<Link>) -> Result<()>) -> Result<()> {
        // One of them may lie below another.
        let tops = FxHashSet::from_iter(dirs.iter().copied());
        while !dirs.is_empty() {
            let next = dirs.split_off(dirs.len().saturating_sub(DIRECTORIES_AT_ONCE));
            let links = self.links(next.into_iter().sorted_unstable().dedup().map(entries_of), |_| true)?;
            dirs.extend(
                links
                    .iter()
                    .filter(|link| link.is_directory && !tops.contains(&link.ino))
                    .map(|link| link.ino),
            );
            visit(links)?;
        }
        Ok(())
    }
}
