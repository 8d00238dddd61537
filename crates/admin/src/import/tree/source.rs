//! Reading the tree that is imported. Every function here blocks.
//!
//! The importer is usually root, and the tree's users may still be at work in it. So no path is walked twice: each inode is
//! opened once, by one name and without following it, and all else goes through that descriptor.

use std::{
    collections::BTreeMap,
    fs::{File, Metadata},
    os::{
        fd::OwnedFd,
        unix::fs::{FileExt, MetadataExt},
    },
    path::Path,
    time::{Duration, UNIX_EPOCH},
};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use rankfs_proto::{
    Core, Kind, Name, Timestamp,
    content::{CHUNK_BYTES, MAX_FILE_BYTES},
};
use rustix::{
    buffer::spare_capacity,
    fs::{self, AtFlags, Dir, Mode, OFlags, SeekFrom},
    io::Errno,
};

use crate::{
    import::listing::KINDS,
    local_paths::{self, path_of},
};

/// Linux's limit, on a value and on a list of names.
const MAX_XATTR_BYTES: usize = 64 << 10;
/// In a file that shows no holes, runs of zeros of this length are taken for some. NFS 3 and many FUSE mounts hide them.
const ZERO_RUN_BYTES: usize = 64 << 10;

pub type Xattrs = BTreeMap<Name, Bytes>;

#[derive(Debug, thiserror::Error)]
#[error("it keeps changing while it is read")]
pub struct Changed;

/// An inode of the source, as it was when it was opened.
pub struct Original {
    /// Opened with `O_PATH`, which neither waits for a pipe nor wakes a device.
    inode: File,
    stat: Metadata,
    pub core: Core,
    pub xattrs: Xattrs,
    /// Empty except for a symlink.
    pub target: Bytes,
}

/// Tells the names of one file from those of others. A number alone may be used again while an import runs.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Identity([u64; 3], Timestamp);

/// Tells a directory from all others of its file system, from one run to the next: its number, and when it was made if that is
/// known. It is stored.
#[derive(PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Birth(u64, Option<Duration>);

impl Birth {
    /// A listing has only the number, which another directory may have been given since. So this is no original's.
    pub fn listed(number: u64) -> Birth {
        Birth(number, Some(Duration::MAX))
    }

    pub fn as_listed(&self) -> Birth {
        Birth::listed(self.0)
    }
}

impl Original {
    pub fn top(path: &Path) -> Result<Original> {
        let top = Original::new(local_paths::open(path)?.into())?;
        ensure!(top.core.kind == Kind::Directory, Errno::NOTDIR);
        Ok(top)
    }

    /// None if the name has gone.
    pub fn child(&self, name: &[u8]) -> Result<Option<Original>> {
        match fs::openat(&self.inode, name, OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC, Mode::empty())
        {
            Err(Errno::NOENT) => Ok(None),
            opened => Original::new(opened?).map(Some),
        }
    }

    fn new(inode: OwnedFd) -> Result<Original> {
        let inode = File::from(inode);
        let stat = inode.metadata()?;
        let known = KINDS.iter().find(|(kind, _)| kind.type_bits() == stat.mode() & libc::S_IFMT);
        let &(kind, _) = known.context("it is of an unknown kind")?;
        let core = Core {
            uid: stat.uid(),
            gid: stat.gid(),
            rdev: stat.rdev().try_into().context("its device number is too large")?,
            size: if kind == Kind::File { stat.size() } else { 0 },
            ..Core::new(kind, (stat.mode() & 0o7777) as u16)
        };
        ensure!(core.size <= MAX_FILE_BYTES, "a file has {MAX_FILE_BYTES} bytes at most");
        let target = match kind {
            Kind::Symlink => fs::readlinkat(&inode, "", Vec::new())?.into_bytes().into(),
            _ => Bytes::new(),
        };
        let xattrs = read_xattrs(&path_of(&inode)).context("cannot read its extended attributes")?;
        Ok(Original { inode, stat, core, xattrs, target })
    }

    pub fn atime(&self) -> Timestamp {
        Timestamp { seconds: self.stat.atime(), nanos: self.stat.atime_nsec() as u32 }
    }

    pub fn mtime(&self) -> Timestamp {
        Timestamp { seconds: self.stat.mtime(), nanos: self.stat.mtime_nsec() as u32 }
    }

    pub fn ctime(&self) -> Timestamp {
        Timestamp { seconds: self.stat.ctime(), nanos: self.stat.ctime_nsec() as u32 }
    }

    pub fn links(&self) -> u64 {
        self.stat.nlink()
    }

    pub fn identity(&self) -> Identity {
        Identity([self.stat.dev(), self.stat.ino(), self.stat.size()], self.mtime())
    }

    pub fn birth(&self) -> Birth {
        Birth(self.stat.ino(), self.stat.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok()))
    }

    pub fn holds(&self, name: &[u8]) -> bool {
        fs::statat(&self.inode, name, AtFlags::SYMLINK_NOFOLLOW).is_ok()
    }

    pub fn names(&self) -> Result<Dir> {
        Ok(Dir::new(self.open()?)?)
    }

    pub fn contents(&self) -> Result<Contents> {
        Ok(Contents { file: self.open()?.into(), stat: self.stat.clone(), offset: 0 })
    }

    /// Reading leaves the time of access alone, if the importer is root or the owner.
    fn open(&self) -> Result<OwnedFd> {
        let open =
            |flags| fs::open(path_of(&self.inode), OFlags::RDONLY | OFlags::CLOEXEC | flags, Mode::empty());
        match open(OFlags::NOATIME) {
            Err(Errno::PERM) => Ok(open(OFlags::empty())?),
            opened => Ok(opened?),
        }
    }
}

fn read_xattrs(path: &Path) -> Result<Xattrs> {
    // Most inodes have none, and the kernel allocates as much room as it is offered.
    if matches!(fs::listxattr_query(path), Ok(0) | Err(Errno::NOTSUP)) {
        return Ok(Xattrs::new());
    }
    let (mut names, mut xattrs) = (Vec::with_capacity(MAX_XATTR_BYTES), Xattrs::new());
    fs::listxattr(path, spare_capacity(&mut names))?;
    for name in names.split(|&byte| byte == 0).filter(|name| !name.is_empty()) {
        let mut value = Vec::with_capacity(MAX_XATTR_BYTES);
        match fs::getxattr(path, name, spare_capacity(&mut value)) {
            Err(Errno::NODATA) => continue,
            read => read.with_context(|| Name::new(name))?,
        };
        xattrs.insert(Name::new(name), Bytes::copy_from_slice(&value));
    }
    Ok(xattrs)
}

/// Goes through a file's data from its start, leaving out the holes.
pub struct Contents {
    file: File,
    stat: Metadata,
    offset: u64,
}

impl Contents {
    pub fn has_ended(&self) -> bool {
        self.offset >= self.stat.size()
    }

    /// The next runs of bytes, about a chunk's worth, each with its offset. At the end it fails with [`Changed`] if the file
    /// is not as it was when it was opened.
    pub fn next_runs(&mut self) -> Result<Vec<(u64, Bytes)>> {
        let (mut runs, mut length) = (Vec::new(), 0);
        while length < CHUNK_BYTES && !self.has_ended() {
            let (start, end) = self.next_data()?;
            let mut bytes = vec![0; (end - start) as usize];
            self.file.read_exact_at(&mut bytes, start).map_err(|error| match self.check_unchanged() {
                Ok(()) => error.into(),
                Err(changed) => changed,
            })?;
            (self.offset, length) = (end, length + end - start);
            if self.shows_holes() {
                runs.extend((start < end).then(|| (start, bytes.into())));
            } else {
                runs.extend(without_zeros(start, bytes.into()));
            }
        }
        if self.has_ended() {
            self.check_unchanged()?;
        }
        Ok(runs)
    }

    fn shows_holes(&self) -> bool {
        self.stat.blocks() * 512 < self.stat.size()
    }

    /// Where it begins and ends, within one chunk. Both are the size if only a hole is left.
    fn next_data(&self) -> Result<(u64, u64)> {
        let size = self.stat.size();
        let seek = |to| match fs::seek(&self.file, to) {
            Err(Errno::NXIO) => Ok(size),
            found => found.map(|offset| offset.min(size)),
        };
        let (mut start, mut end) = (self.offset, size);
        if self.shows_holes() {
            start = seek(SeekFrom::Data(start))?;
            end = seek(SeekFrom::Hole(start))?;
            // Somebody has punched a hole between the two calls.
            ensure!(start < end || start == size, Changed);
        }
        Ok((start, end.max(start).min((start + 1).next_multiple_of(CHUNK_BYTES))))
    }

    fn check_unchanged(&self) -> Result<()> {
        let state = |it: &Metadata| (it.size(), it.mtime(), it.mtime_nsec(), it.ctime(), it.ctime_nsec());
        ensure!(state(&self.file.metadata()?) == state(&self.stat), Changed);
        Ok(())
    }
}

fn without_zeros(offset: u64, bytes: Bytes) -> Vec<(u64, Bytes)> {
    static ZEROS: [u8; ZERO_RUN_BYTES] = [0; ZERO_RUN_BYTES];
    let (mut runs, mut start) = (Vec::new(), 0);
    let zeros =
        (0..).step_by(ZERO_RUN_BYTES).zip(bytes.chunks(ZERO_RUN_BYTES)).filter(|(_, part)| *part == ZEROS);
    for end in zeros.map(|(at, _)| at).chain([bytes.len()]) {
        runs.extend((start < end).then(|| (offset + start as u64, bytes.slice(start..end))));
        start = end + ZERO_RUN_BYTES;
    }
    runs
}

#[test]
fn only_whole_runs_of_zeros_are_left_out() {
    const RUN: usize = ZERO_RUN_BYTES;
    let mut bytes = vec![0; 4 * RUN + 5];
    (bytes[RUN], bytes[3 * RUN - 1]) = (1, 1);
    let runs = without_zeros(7, bytes.into());
    let places: Vec<_> = runs.iter().map(|(offset, bytes)| (*offset as usize, bytes.len())).collect();
    assert_eq!(places, [(7 + RUN, 2 * RUN), (7 + 4 * RUN, 5)]);
}
