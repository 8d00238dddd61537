//! The directories below a path, and the files that have names in those.
//!
//! A file's own row names a directory too, but that may no longer have it, as after `ln a/f b/f; rm a/f`. So only the
//! directories' entries say what is in a tree.

use std::{collections::BTreeMap, iter, mem};

use anyhow::{Context, Result, ensure};
use itertools::Itertools;
use rankfs_client::Paths;
use rankfs_namespace::rows::{Inode, Key, Place, StoredCounts, decode, is_hidden};
use rankfs_proto::{Counts, Entry, Errno, Handle, Ino, Kind};
use rayon::prelude::*;
use rustc_hash::FxHashMap;

use super::{HEAD_BYTES, Piece, Reach, Scan, number_in};

/// The directory at which a scan begins.
#[derive(Clone)]
pub struct Top {
    ino: Ino,
    /// The latest [move](rankfs_proto::Core::moved_at) of it or of a directory above it.
    moved_at: Option<i64>,
    /// With a slash before each name. The root's is empty.
    path: Vec<u8>,
    /// What stands for `path` in all that is printed.
    shown: Option<Vec<u8>>,
}

impl Top {
    pub fn into_path(self) -> Vec<u8> {
        self.path
    }

    pub fn shown_as(self, path: &[u8]) -> Top {
        Top { shown: Some(path.strip_suffix(b"/").unwrap_or(path).to_vec()), ..self }
    }

    /// For a path from the root that lies in this tree.
    pub(super) fn show(&self, path: &[u8]) -> Vec<u8> {
        [self.shown.as_ref().unwrap_or(&self.path), &path[self.path.len()..]].concat()
    }

    /// It follows no symbolic link, or whoever owns one could aim a removal at somebody else's tree.
    pub async fn at(paths: &Paths, given: &[u8]) -> Result<Top> {
        ensure!(!given.is_empty(), "the path is empty");
        let (mut dir, mut path, mut moved_at) = (Handle::ROOT, Vec::new(), None);
        for name in given.split(|&byte| byte == b'/').filter(|name| !matches!(*name, b"" | b".")) {
            ensure!(name != b"..", "give the path without `..`");
            path.extend([b"/", name].concat());
            let shown = path.escape_ascii().to_string();
            let step = paths.client().step(paths.caller(), dir, name).await;
            let step = step.with_context(|| format!("{shown}, from the root of the file system"))?;
            let Entry { handle, kind } = step.entry;
            ensure!(kind != Kind::Symlink, "{shown} is a symbolic link: give the path that it leads to");
            ensure!(kind == Kind::Directory, "{shown}: {}", Errno::NotDirectory);
            (dir, moved_at) = (handle, moved_at.max(step.core.moved_at()));
        }
        Ok(Top { ino: dir.ino, moved_at, path, shown: None })
    }
}

/// A place in [`Tree::directories`].
pub type DirNo = u32;

pub struct Directory {
    pub ino: Ino,
    pub parent: DirNo,
    pub depth: u32,
    name: Box<[u8]>,
}

pub struct Tree<'a> {
    scan: &'a Scan,
    top: Top,
    /// The top is first, and each comes after its parent.
    pub directories: Vec<Directory>,
    numbers: FxHashMap<Ino, DirNo>,
    /// The pieces that have their entries. Their reach is counted in names.
    sources: Vec<(Piece, Reach)>,
}

/// One name of a file, with what the caller has kept of it.
pub struct Named<T> {
    ino: Ino,
    pub dir: DirNo,
    pub kept: T,
}

/// Anything but a directory.
pub struct File<'a, T> {
    pub handle: Handle,
    pub inode: &'a Inode,
    counts: &'a [u8],
    /// Those in the tree. The first is in the directory that is nearest to the top.
    pub names: &'a [Named<T>],
}

impl<T> File<'_, T> {
    pub fn counts(&self) -> Result<Counts> {
        Ok(decode::<StoredCounts>(self.counts).context(UNREADABLE)?.into())
    }
}

const UNREADABLE: &str = "a row cannot be read: run `rankfs check`";

/// What a piece of entries says of the tree's shape.
struct Outline {
    /// Each after its parent, and in the order of those.
    subdirectories: Vec<(Ino, Ino, Box<[u8]>)>,
    reach: Reach,
}

impl<'a> Tree<'a> {
    /// It goes down a level at a time, so a small tree reads few pieces however large the file system is.
    pub fn below(scan: &'a Scan, top: Top) -> Result<Tree<'a>> {
        let first_dirs =
            scan.bounds[..scan.inode_pieces.start].iter().map(|key| number_in(key)).collect_vec();
        let pieces_of = |dir: Ino| {
            first_dirs.partition_point(|&first| first < dir.0).saturating_sub(1)
                ..first_dirs.partition_point(|&first| first <= dir.0)
        };
        scan.announce("names", first_dirs.len());
        let mut directories = vec![Directory { ino: top.ino, parent: 0, depth: 0, name: Box::default() }];
        let (mut numbers, mut outlines) = (FxHashMap::from_iter([(top.ino, 0)]), BTreeMap::new());
        let mut level = 0..1;
        while !level.is_empty() {
            let pieces = directories[level.clone()].iter().flat_map(|dir| pieces_of(dir.ino));
            let unread = pieces.dedup().filter(|piece| !outlines.contains_key(piece)).unique().collect_vec();
            let read = unread.into_par_iter().with_max_len(1).map(|piece| Ok((piece, outline(scan, piece)?)));
            outlines.extend(read.collect::<Result<Vec<_>>>()?);
            for parent in level.clone() {
                let Directory { ino: dir, depth, .. } = directories[parent];
                for (_, Outline { subdirectories, .. }) in outlines.range_mut(pieces_of(dir)) {
                    let first = subdirectories.partition_point(|(parent, ..)| *parent < dir);
                    for (_, ino, name) in subdirectories[first..].iter_mut().take_while(|it| it.0 == dir) {
                        // One that is renamed during the scan may be met twice.
                        let next = directories.len() as DirNo;
                        if *numbers.entry(*ino).or_insert(next) == next {
                            let (parent, name) = (parent as DirNo, mem::take(name));
                            directories.push(Directory { ino: *ino, parent, depth: depth + 1, name });
                        }
                    }
                }
            }
            level = level.end..directories.len();
        }
        let sources = outlines.into_iter().map(|(piece, outline)| (piece, outline.reach)).collect();
        Ok(Tree { scan, top, directories, numbers, sources })
    }

    /// With a slash before each name. The root's is empty.
    pub fn path(&self, dir: DirNo) -> Vec<u8> {
        let upwards = iter::successors(Some(dir), |&dir| Some(self.directories[dir as usize].parent));
        let mut path = self.top.path.clone();
        for dir in upwards.take_while(|&dir| dir > 0).collect_vec().into_iter().rev() {
            path.push(b'/');
            path.extend_from_slice(&self.directories[dir as usize].name);
        }
        path
    }

    /// For each directory, the latest [move](rankfs_proto::Core::moved_at) of it or of one above it.
    pub fn last_moves(&self) -> Result<Vec<Option<i64>>> {
        let pieces = self
            .directories
            .iter()
            .map(|dir| self.scan.piece_of(dir.ino))
            .sorted_unstable()
            .dedup()
            .collect_vec();
        self.scan.announce("directories", pieces.len());
        let moved_in = |piece| {
            let (mut moved, mut is_sound) = (Vec::new(), true);
            self.scan.read(piece, |_, rows| {
                rows.visit(|_, key, value| {
                    if let Some(Key::Inode(ino)) = Key::decode(key)
                        && let Some(&number) = self.numbers.get(&ino)
                    {
                        match decode(value) {
                            Some(Place::Here(inode)) => moved.push((number, inode.core.moved_at())),
                            place => is_sound &= place.is_some(),
                        }
                    }
                })
            })?;
            ensure!(is_sound, UNREADABLE);
            Ok(moved)
        };
        let mut moves = vec![None; self.directories.len()];
        moves[0] = self.top.moved_at;
        for (number, at) in
            pieces.into_par_iter().map(moved_in).collect::<Result<Vec<_>>>()?.into_iter().flatten()
        {
            moves[number as usize] = at.max(moves[number as usize]);
        }
        for (number, dir) in self.directories.iter().enumerate() {
            moves[number] = moves[number].max(moves[dir.parent as usize]);
        }
        Ok(moves)
    }

    pub fn shown_path(&self, dir: DirNo) -> Vec<u8> {
        self.top.show(&self.path(dir))
    }

    /// Visits each file once, on many threads. Each piece begins with an `S` of its own, and hands that to `finish`.
    pub fn files<T: Send, S: Default>(
        &self,
        keep: impl Fn(Handle, &[u8]) -> T + Sync,
        visit: impl Fn(&mut S, File<T>) -> Result<()> + Sync,
        finish: impl Fn(S) -> Result<()> + Sync,
    ) -> Result<()> {
        let in_bytes = |&(target, names): &(Piece, usize)| (target, names * size_of::<Named<T>>());
        let sources =
            self.sources.iter().map(|(piece, reach)| (*piece, reach.iter().map(in_bytes).collect()));
        let targets = self.sources.iter().flat_map(|(_, reach)| reach).map(|(target, _)| *target);
        self.scan.join(
            &sources.collect_vec(),
            &targets.sorted_unstable().dedup().collect_vec(),
            |piece, buckets| {
                let mut last = (Ino(0), None);
                entries(self.scan, piece, |dir, name, Entry { handle: Handle { ino, .. }, kind }| {
                    if last.0 != dir.ino {
                        last = (dir.ino, self.numbers.get(&dir.ino).copied());
                    }
                    if let Some(number) = last.1.filter(|_| kind != Kind::Directory)
                        && let Some(bucket) = buckets.of(ino)
                    {
                        bucket.push(Named { ino, dir: number, kept: keep(dir, name) });
                    }
                })
            },
            |piece, names| {
                let (mut names, mut state) = (itertools::concat(names), S::default());
                if names.is_empty() {
                    return Ok(());
                }
                names.sort_by_key(|named| (named.ino, named.dir));
                meet_inodes(self.scan, piece, &names, |file| visit(&mut state, file))?;
                finish(state)
            },
        )
    }
}

fn outline(scan: &Scan, piece: Piece) -> Result<Outline> {
    let mut subdirectories = Vec::new();
    let reach = scan.reach(|count| {
        entries(scan, piece, |dir, name, entry| match entry.kind {
            Kind::Directory => subdirectories.push((dir.ino, entry.handle.ino, name.into())),
            _ => count(entry.handle.ino, 1),
        })
    })?;
    Ok(Outline { subdirectories, reach })
}

/// Visits each name that a listing would show, with its directory.
fn entries(scan: &Scan, piece: Piece, mut visit: impl FnMut(Handle, &[u8], Entry)) -> Result<()> {
    let (mut is_sound, mut last) = (true, (0, Vec::new()));
    scan.read(piece, |cut, rows| {
        rows.visit(|rank, key, value| {
            let (dir, name) = (Ino(number_in(key)), key.get(HEAD_BYTES..).unwrap_or_default());
            // The ranks' records are not of quite the same moment, so two may have a name that has just moved.
            if is_hidden(name) || cut.copies.contains(&(rank, dir)) || (last.0 != rank && last.1 == key) {
                return;
            }
            last.0 = rank;
            key.clone_into(&mut last.1);
            is_sound &= decode(value).map(|entry| visit(Handle { ino: dir, rank }, name, entry)).is_some();
        })
    })?;
    ensure!(is_sound, UNREADABLE);
    Ok(())
}

/// `names` are sorted by inode.
fn meet_inodes<T>(
    scan: &Scan,
    piece: Piece,
    names: &[Named<T>],
    mut visit: impl FnMut(File<T>) -> Result<()>,
) -> Result<()> {
    let mut files = names.chunk_by(|one, next| one.ino == next.ino).peekable();
    let (mut found, mut outcome) = (None, Ok(()));
    scan.read(piece, |_, rows| {
        rows.visit(|rank, key, value| match Key::decode(key) {
            _ if outcome.is_err() => {}
            Some(Key::Inode(ino)) => {
                while files.next_if(|names| names[0].ino < ino).is_some() {}
                if files.peek().is_some_and(|names| names[0].ino == ino) {
                    match decode(value) {
                        Some(Place::Here(inode)) => found = Some((Handle { ino, rank }, inode)),
                        Some(Place::Moved { .. }) => {}
                        None => outcome = None.context(UNREADABLE),
                    }
                }
            }
            Some(Key::Counts(ino)) => {
                if let Some((handle, inode)) = found.as_ref().filter(|it| it.0 == Handle { ino, rank })
                    && let Some(names) = files.next()
                {
                    outcome = visit(File { handle: *handle, inode, counts: value, names });
                }
            }
            _ => {}
        })
    })?;
    outcome
}
