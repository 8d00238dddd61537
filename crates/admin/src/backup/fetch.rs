//! Copies one file or tree out of a backup into a local folder. It needs no cluster.
//!
//! A file gets its name only once it is whole. All that is made stays closed to other users until the end, and no symbolic link
//! is followed, since each name is made anew.

use std::{
    collections::BTreeMap,
    ffi::OsStr,
    fs::{self, DirBuilder, File},
    os::unix::{
        ffi::OsStrExt,
        fs::{DirBuilderExt, FileExt, OpenOptionsExt, PermissionsExt, lchown, symlink},
    },
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures::executor::block_on;
use itertools::Itertools;
use parking_lot::Mutex;
use rankfs_database::inspect::RankImage;
use rankfs_namespace::rows::{Chunk, Key, ORIGIN_XATTR, Outline, decode};
use rankfs_proto::{
    Ino, Kind, Name, Timestamp,
    acl::Which,
    content::{Data, Extent},
};
use rankfs_store::SharedStore;
use rayon::prelude::*;
use rustix::fs::{AtFlags, CWD, FileType, Mode, Timespec, Timestamps, XattrFlags};

use super::{
    Destination,
    contents::{block_file, left_out::LeftOut, packs_as_store},
    folder::Folder,
    meter::Meter,
};
use crate::{
    frozen::{Frozen, Node, UNREADABLE, rows_of, with_threads},
    local_paths::path_of,
};

/// Their rows are in memory together, with up to 64 KiB of contents each.
const FILES_AT_ONCE: usize = 2048;
/// That leaves room for one more name.
const LONGEST_PATH: usize = 3800;

#[derive(Default)]
pub struct Fetched {
    pub names: u64,
    pub bytes: u64,
    /// What could not be fetched or set, in words.
    pub problems: Vec<String>,
}

/// What an inode has besides its attributes.
#[derive(Default)]
struct Body {
    target: Bytes,
    xattrs: BTreeMap<Name, Bytes>,
    extents: Vec<Extent>,
    has_lost_a_pack: bool,
}

struct Fetcher<'a> {
    folder: &'a Folder,
    ranks: &'a [RankImage],
    rows: Frozen,
    packs: SharedStore,
    left_out: LeftOut,
    meter: Meter,
    /// For errors.
    target: &'a Path,
    /// Deep directories that are kept open, by the paths of their descriptors, each with its path in the target.
    shortcuts: Mutex<BTreeMap<PathBuf, (File, PathBuf)>>,
}

#[derive(Default)]
struct Progress {
    fetched: Fetched,
    /// Each comes after its parent.
    directories: Vec<(PathBuf, Node, Body)>,
    /// The first names of files that have several.
    linked: BTreeMap<Ino, PathBuf>,
}

/// `wanted` is a path from the root of the file system, and `target` the new local name for it.
pub fn fetch(path: &Destination, snapshot: Option<&str>, wanted: &[u8], target: &Path) -> Result<Fetched> {
    let opened = Folder::open_to_read(path).and_then(|folder| Ok((folder.backup(snapshot)?, folder)));
    let (index, folder) = opened.with_context(|| format!("cannot fetch from {path}"))?;
    let name = &index.snapshot.name;
    let catalog = index.contents.as_ref().with_context(|| format!("{name} has only the metadata"))?;
    ensure!(target.symlink_metadata().is_err(), "{} exists: give a new name", target.display());
    let fetcher = Fetcher {
        folder: &folder,
        ranks: &index.ranks,
        rows: Frozen::open(&index.ranks, &folder.as_store())?,
        packs: packs_as_store(&folder, catalog.packs.clone()),
        left_out: LeftOut::of(&folder, catalog)?,
        meter: Meter::new("fetching", None),
        target,
        shortcuts: Mutex::default(),
    };
    let top = fetcher.rows.find(wanted)?.with_context(|| {
        format!("{name} has no {}: give a path with no symbolic link", wanted.escape_ascii())
    })?;
    let beside = target.parent().filter(|it| !it.as_os_str().is_empty()).unwrap_or(Path::new("."));
    ensure!(
        !beside.canonicalize().is_ok_and(|it| it.starts_with(folder.path())),
        "the backup's folder must have nothing else: fetch to another place"
    );
    let stage = tempfile::Builder::new()
        .prefix(".rankfs-fetch-")
        .permissions(PermissionsExt::from_mode(0o700))
        .tempdir_in(beside);
    let stage = stage.with_context(|| format!("cannot write in {}", beside.display()))?;
    // Whoever owns the folder around it could put something else under its name.
    let held = crate::local_paths::open(stage.path())?;
    let staged = path_of(&held).join(STAGED);
    let mut progress = Progress::default();
    with_threads(|| {
        let mut places = BTreeMap::from([(top.ino, staged.clone())]);
        fetcher.make(vec![(top.ino, staged.clone())], &mut progress)?;
        fetcher.rows.walk(Vec::from_iter(top.is_directory.then_some(top.ino)), |links| {
            let place_of = |link: &crate::frozen::Link| places[&link.dir].join(OsStr::from_bytes(&link.name));
            ensure!(
                links.iter().all(|it| !it.name.contains(&b'/') && !matches!(&*it.name, b"" | b"." | b"..")),
                UNREADABLE
            );
            let names = links.iter().map(|link| (link.ino, place_of(link))).collect_vec();
            names.chunks(FILES_AT_ONCE).try_for_each(|names| fetcher.make(names.to_vec(), &mut progress))?;
            let directories = links.iter().zip(names).filter(|(link, _)| link.is_directory);
            places.extend(directories.map(|(_, (ino, place))| (ino, fetcher.shortened(place))));
            Ok(())
        })
    })?;
    let Progress { mut fetched, mut directories, .. } = progress;
    folder.ensure_answered()?;
    if !fetched.problems.is_empty() {
        folder.ensure_it_still_has(name)?;
    }
    directories.par_iter().try_for_each(|(place, ..)| sync_directory(place))?;
    // A directory that cannot be written cannot be moved either.
    let top = (!directories.is_empty()).then(|| directories.remove(0));
    for (place, node, body) in directories.iter().rev() {
        fetched.problems.extend(set_attributes(place, node, body).err().map(|it| fetcher.explain(place, it)));
    }
    if staged.symlink_metadata().is_ok() {
        let made = top.as_ref().map(|_| File::open(&staged)).transpose()?;
        // Without replacing, where the file system can.
        rustix::fs::renameat_with(CWD, &staged, CWD, target, rustix::fs::RenameFlags::NOREPLACE)
            .or_else(|error| {
                if error == rustix::io::Errno::INVAL {
                    rustix::fs::rename(&staged, target)
                } else {
                    Err(error)
                }
            })
            .with_context(|| format!("cannot make {}", target.display()))?;
        if let Some(((_, node, body), made)) = top.zip(made) {
            let set = set_attributes(&path_of(&made).join("."), &node, &body);
            fetched.problems.extend(set.err().map(|it| fetcher.explain(&staged, it)));
        }
        sync_directory(beside)?;
    }
    Ok(Fetched { bytes: fetcher.meter.copied(), ..fetched })
}

const STAGED: &str = "fetched";

/// One that this user may not read cannot be synced.
fn sync_directory(path: &Path) -> Result<()> {
    File::open(path)
        .map_or(Ok(()), |it| it.sync_all())
        .with_context(|| format!("cannot sync {}", path.display()))
}

impl Fetcher<'_> {
    /// A path by which to make the directory's entries. Linux takes none of over 4,096 bytes.
    fn shortened(&self, place: PathBuf) -> PathBuf {
        // If it cannot be opened, each name that is then too long is reported.
        let Some(Ok(opened)) = (place.as_os_str().len() > LONGEST_PATH).then(|| File::open(&place)) else {
            return place;
        };
        let (short, shown) = (path_of(&opened), self.shown(&place));
        self.shortcuts.lock().insert(short.clone(), (opened, shown));
        short
    }

    /// As the user will find it.
    fn shown(&self, place: &Path) -> PathBuf {
        let shortcuts = self.shortcuts.lock();
        let by_a_shortcut =
            place.ancestors().find_map(|it| Some(shortcuts.get(it)?.1.join(place.strip_prefix(it).ok()?)));
        let below = place.iter().skip_while(|name| *name != STAGED).skip(1);
        by_a_shortcut.unwrap_or_else(|| self.target.iter().chain(below).collect())
    }

    fn explain(&self, place: &Path, error: anyhow::Error) -> String {
        format!("{:?}: {error:#}", self.shown(place))
    }

    fn make(&self, names: Vec<(Ino, PathBuf)>, progress: &mut Progress) -> Result<()> {
        let mut nodes = self.rows.nodes(names.iter().map(|(ino, _)| *ino))?;
        let mut bodies = self.bodies(&nodes)?;
        let (mut firsts, mut further) = (Vec::new(), Vec::new());
        for (ino, place) in names {
            if let Some(first) = progress.linked.get(&ino) {
                further.push((first.clone(), place));
                continue;
            }
            let node = nodes.remove(&ino).context(UNREADABLE)?;
            if node.inode.core.kind != Kind::Directory && node.counts.links > 1 {
                progress.linked.insert(ino, place.clone());
            }
            firsts.push((ino, place, node, bodies.remove(&ino).unwrap_or_default()));
        }
        let made: Vec<_> = firsts
            .par_iter()
            .map(|(ino, place, node, body)| self.make_one(*ino, place, node, body))
            .collect();
        let mut note = |place: &Path, made: Result<()>| match made {
            Ok(()) => progress.fetched.names += 1,
            Err(error) => progress.fetched.problems.push(self.explain(place, error)),
        };
        for ((_, place, node, body), made) in firsts.into_iter().zip(made) {
            let is_a_directory = made.is_ok() && node.inode.core.kind == Kind::Directory;
            note(&place, made);
            progress.directories.extend(is_a_directory.then_some((place, node, body)));
        }
        for (first, place) in further {
            note(&place, fs::hard_link(first, &place).context("cannot link it to its other name"));
        }
        Ok(())
    }

    fn bodies(&self, nodes: &BTreeMap<Ino, Node>) -> Result<BTreeMap<Ino, Body>> {
        let pieces = self.rows.map(nodes.keys().map(|&ino| rows_of(ino)), |rows| {
            let (mut bodies, mut heads) = (BTreeMap::<Ino, Body>::new(), BTreeMap::new());
            let (mut tails, mut is_sound) = (BTreeMap::<_, Vec<_>>::new(), true);
            let mut see = |key: &[u8], value: Option<&[u8]>| {
                let key = Key::decode(key)?;
                let (Key::Target(ino) | Key::Xattrs(ino) | Key::Chunk(ino, _)) = key else { return Some(()) };
                let body = bodies.entry(ino).or_default();
                match (key, value) {
                    (_, None) => body.has_lost_a_pack = true,
                    (Key::Target(_), Some(value)) => body.target = decode(value)?,
                    (Key::Chunk(..), Some(value)) => body.extents.extend(decode::<Chunk>(value)?.extents),
                    (_, Some(value)) => body.xattrs = decode(value)?,
                }
                Some(())
            };
            rows.visit_stored(|row| {
                let node = Key::inode_above(row.key).and_then(|ino| nodes.get(&ino));
                let (Some(node), Some(head)) = (node.filter(|it| it.rank == row.rank), row.head) else {
                    return;
                };
                let is_dead = |index| {
                    decode(head)
                        .map(Outline::into_hollow_chunk)
                        .is_some_and(|it| node.inode.cuts.has_killed(index, &it))
                };
                match (Key::decode(row.key), row.tail) {
                    _ if row.is_hidden => {}
                    (Some(Key::Chunk(_, index)), _) if is_dead(index) => {}
                    (_, None) => is_sound &= see(row.key, Some(head)).is_some(),
                    (_, Some(tail)) => {
                        tails.entry(row.rank).or_default().push((tail, row.key.into()));
                        heads.insert(row.key.to_vec(), head.to_vec());
                    }
                }
            });
            for image in self.ranks {
                block_on(image.packs_in(self.packs.clone()).read_tails(
                    tails.remove(&image.rank).unwrap_or_default(),
                    |key, _, tail| {
                        let value = tail.map(|tail| [&heads[&key[..]][..], &tail].concat());
                        is_sound &= see(key, value.as_deref()).is_some();
                    },
                ))?;
            }
            is_sound.then_some(bodies).context(UNREADABLE)
        })?;
        Ok(pieces.into_iter().flatten().collect())
    }

    fn make_one(&self, ino: Ino, place: &Path, node: &Node, body: &Body) -> Result<()> {
        let core = &node.inode.core;
        let special = |kind| {
            // rankfs keeps a device's number as FUSE gives it, which is also the low half of Linux's.
            rustix::fs::mknodat(CWD, place, kind, Mode::RUSR | Mode::WUSR, core.device().into())
        };
        match core.kind {
            Kind::Directory => return Ok(DirBuilder::new().mode(0o700).create(place)?),
            Kind::File => {
                ensure!(!core.lacks_contents(), "it was imported without its contents");
                ensure!(!body.has_lost_a_pack, "the pack that has its contents is missing or damaged");
                let file = File::options().write(true).create_new(true).mode(0o600).open(place)?;
                self.write(ino, &file, core.size, &body.extents)
                    .inspect_err(|_| _ = fs::remove_file(place))?;
            }
            Kind::Symlink => symlink(OsStr::from_bytes(&body.target), place)?,
            Kind::Fifo => special(FileType::Fifo)?,
            Kind::Socket => special(FileType::Socket)?,
            Kind::CharDevice => special(FileType::CharacterDevice)?,
            Kind::BlockDevice => special(FileType::BlockDevice)?,
        }
        set_attributes(place, node, body)
    }

    fn write(&self, ino: Ino, file: &File, size: u64, extents: &[Extent]) -> Result<()> {
        let extents = extents.iter().filter_map(|extent| extent.clip(0, size)).collect_vec();
        self.meter.expect(extents.iter().map(Extent::length).sum());
        extents.par_iter().try_for_each(|extent| {
            let bytes = match extent.data {
                Data::Inline(ref bytes) => bytes.clone(),
                Data::Block { .. } if self.left_out.has(ino) => bail!("it was left out of the backup"),
                Data::Block { block, skip, length } => {
                    let name = block_file(&block);
                    let (shown, copy) =
                        (self.folder.shown(&name), self.folder.as_store_of(move |_| Some(name.clone())));
                    match block_on(rankfs_blocks::get(&*copy, &block, skip..skip + length, None)) {
                        Ok((bytes, _)) => bytes,
                        Err(rankfs_blocks::ReadError::Store(error)) => bail!("{error}"),
                        Err(_) => bail!("{shown} is missing or damaged"),
                    }
                }
                Data::Hole { .. } => return Ok(()),
            };
            self.meter.advance(extent.length(), true);
            Ok(file.write_all_at(&bytes, extent.offset)?)
        })?;
        file.set_len(size)?;
        Ok(file.sync_all()?)
    }
}

/// Only root gives files away. Anybody else gets them without the rights of their owners.
fn set_attributes(place: &Path, Node { inode, counts, .. }: &Node, body: &Body) -> Result<()> {
    let (core, is_root) = (&inode.core, rustix::process::geteuid().is_root());
    if is_root {
        lchown(place, Some(core.uid), Some(core.gid)).context("cannot set its owner")?;
    }
    let xattrs = body.xattrs.iter().filter(|(name, _)| !name.starts_with(ORIGIN_XATTR));
    let xattrs = xattrs
        .filter(|(name, _)| is_root || name.starts_with(b"user."))
        .map(|(name, it)| (&name[..], it.clone()));
    let lists =
        Which::BOTH.into_iter().filter_map(|which| Some((which.name(), core.acl_attribute(which).ok()?)));
    // It may have got lists from the folder that it was made in.
    for which in Which::BOTH {
        _ = rustix::fs::lremovexattr(place, which.name());
    }
    // Without its list, a mode could let in a group that the list keeps out. So a failure leaves the file closed.
    for (name, value) in xattrs.chain(lists) {
        let set = rustix::fs::lsetxattr(place, name, &value, XattrFlags::empty());
        set.with_context(|| format!("it is whole, but cannot be given {}", name.escape_ascii()))?;
    }
    if core.kind != Kind::Symlink {
        let mode = if is_root { core.mode } else { core.mode & !0o6000 };
        fs::set_permissions(place, PermissionsExt::from_mode(mode.into())).context("cannot set its mode")?;
    }
    let time = |at: Timestamp| Timespec { tv_sec: at.seconds, tv_nsec: at.nanos.into() };
    let times = Timestamps { last_access: time(counts.atime), last_modification: time(counts.mtime) };
    rustix::fs::utimensat(CWD, place, &times, AtFlags::SYMLINK_NOFOLLOW).context("cannot set its times")
}
