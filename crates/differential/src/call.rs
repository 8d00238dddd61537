//! The system calls, and how one is made on one side.

use std::{
    fmt,
    fs::File,
    io::Read,
    ops::Range,
    os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd},
    path::PathBuf,
};

use rand::{RngCore, SeedableRng, rngs::SmallRng};
use rustix::{
    fs::{
        self, Access, AtFlags, FallocateFlags, FileType, Gid, Mode, OFlags, RenameFlags, Timespec, Uid,
        XattrFlags,
    },
    io::{self, Errno},
};

use crate::users::User;

/// The number of a descriptor that stays open across steps.
pub type Slot = usize;

#[derive(Clone)]
pub struct Step {
    pub user: User,
    pub mount: usize,
    pub call: Call,
}

/// A path from an open directory, or else from the top.
#[derive(Clone)]
pub struct Place {
    pub from: Option<Slot>,
    pub path: String,
}

/// What a call on attributes is about.
#[derive(Clone, Debug)]
pub enum Target {
    Follow(Place),
    NoFollow(Place),
    Open(Slot),
}

#[derive(Clone, Copy)]
pub struct Bits(pub u32);

/// Bytes that are too many to print.
#[derive(Clone, Copy, Debug)]
pub struct Noise {
    pub seed: u16,
    pub length: usize,
}

#[derive(Clone, Debug)]
pub enum Call {
    Mkdir(Place, Bits),
    Mknod(Place, FileType, Bits),
    Symlink(Place, String),
    Link(Place, Place),
    Rename(Place, Place, RenameFlags),
    Unlink(Place),
    Rmdir(Place),
    Readlink(Place),
    Access(Place, Access),
    List(Target),
    /// Opens, reads to the end and closes.
    ReadAll(Place),
    /// The same, as a copier does it that keeps holes: it first asks where the data is.
    ReadSparse(Place),

    Stat(Target),
    Chmod(Target, Bits),
    Chown(Target, Option<u32>, Option<u32>),
    /// The times of access and of modification.
    SetTimes(Target, Timespec, Timespec),
    SetXattr(Target, &'static str, Vec<u8>, XattrFlags),
    /// With room for this many bytes.
    GetXattr(Target, &'static str, usize),
    RemoveXattr(Target, &'static str),
    ListXattrs(Target),

    Open(Slot, Place, OFlags, Bits),
    Close(Slot),
    Read {
        slot: Slot,
        offset: u64,
        length: usize,
    },
    Write {
        slot: Slot,
        offset: u64,
        bytes: Noise,
    },
    Copy {
        from: Slot,
        to: Slot,
        offsets: (u64, u64),
        length: usize,
    },
    Truncate(Slot, u64),
    Allocate {
        slot: Slot,
        flags: FallocateFlags,
        offset: u64,
        length: u64,
    },
    SeekToEnd(Slot),
    Fsync(Slot),
    /// Closes a copy of the descriptor.
    Flush(Slot),
    /// Takes a lock and gives it up.
    Lock(Slot),
}

#[derive(Debug)]
pub enum Answer {
    Done,
    Number(u64),
    Bytes(Vec<u8>),
    Sparse(Sparse),
    Names(Vec<String>),
    Attributes(fs::Stat),
    Listing(Vec<Entry>),
    Opened(OwnedFd),
}

/// A whole file.
#[derive(Debug)]
pub struct Sparse {
    pub ino: u64,
    pub bytes: Vec<u8>,
    /// By `SEEK_HOLE` and `SEEK_DATA`.
    pub holes: Vec<Range<usize>>,
    /// By `st_blocks`.
    pub stored_bytes: usize,
}

#[derive(Debug)]
pub struct Entry {
    pub name: String,
    pub kind: FileType,
    pub ino: u64,
}

pub type Outcome = io::Result<Answer>;

/// The local disk, or one mount.
#[derive(Clone, Copy)]
pub struct Side<'a> {
    pub top: BorrowedFd<'a>,
    pub slots: &'a [Option<OwnedFd>],
}

impl Side<'_> {
    pub fn make(&self, call: &Call) -> Outcome {
        use Target::*;
        let done = |result: io::Result<()>| result.map(|()| Answer::Done);
        let count = |result: io::Result<usize>| result.map(|count| Answer::Number(count as u64));
        let none = AtFlags::empty();
        match call {
            Call::Mkdir(at, mode) => done(fs::mkdirat(self.base(at), &at.path, mode.into())),
            Call::Mknod(at, kind, mode) => done(fs::mknodat(self.base(at), &at.path, *kind, mode.into(), 0)),
            Call::Symlink(at, target) => done(fs::symlinkat(target, self.base(at), &at.path)),
            Call::Link(old, new) => {
                done(fs::linkat(self.base(old), &old.path, self.base(new), &new.path, none))
            }
            Call::Rename(old, new, flags) => {
                done(fs::renameat_with(self.base(old), &old.path, self.base(new), &new.path, *flags))
            }
            Call::Unlink(at) => done(fs::unlinkat(self.base(at), &at.path, none)),
            Call::Rmdir(at) => done(fs::unlinkat(self.base(at), &at.path, AtFlags::REMOVEDIR)),
            Call::Readlink(at) => {
                Ok(Answer::Bytes(fs::readlinkat(self.base(at), &at.path, [])?.into_bytes()))
            }
            Call::Access(at, wanted) => done(fs::accessat(self.base(at), &at.path, *wanted, none)),
            Call::List(Open(slot)) => list(io::dup(self.fd(*slot))?),
            Call::List(Follow(at) | NoFollow(at)) => list(self.open(at, OFlags::DIRECTORY, Mode::empty())?),
            Call::ReadAll(at) => read_all(self.open(at, OFlags::RDONLY, Mode::empty())?).map(Answer::Bytes),
            Call::ReadSparse(at) => read_sparse(self.open(at, OFlags::RDONLY, Mode::empty())?),

            Call::Stat(target) => self.stat(target).map(Answer::Attributes),
            Call::Chmod(Open(slot), mode) => done(fs::fchmod(self.fd(*slot), mode.into())),
            Call::Chmod(Follow(at) | NoFollow(at), mode) => {
                done(fs::chmodat(self.base(at), &at.path, mode.into(), none))
            }
            Call::Chown(target, uid, gid) => {
                let (base, path, flags) = self.at(target);
                done(fs::chownat(base, path, uid.map(Uid::from_raw), gid.map(Gid::from_raw), flags))
            }
            Call::SetTimes(target, access, modification) => {
                let times = fs::Timestamps { last_access: *access, last_modification: *modification };
                done(match self.at(target) {
                    (open, "", _) => fs::futimens(open, &times),
                    (base, path, flags) => fs::utimensat(base, path, &times, flags),
                })
            }
            Call::SetXattr(target, name, value, flags) => done(match target {
                Open(slot) => fs::fsetxattr(self.fd(*slot), *name, value, *flags),
                Follow(at) | NoFollow(at) => fs::lsetxattr(self.path(at), *name, value, *flags),
            }),
            Call::GetXattr(target, name, room) => {
                let mut value = vec![0; *room];
                let length = match target {
                    Open(slot) => fs::fgetxattr(self.fd(*slot), *name, &mut value[..]),
                    Follow(at) | NoFollow(at) => fs::lgetxattr(self.path(at), *name, &mut value[..]),
                }?;
                value.resize(length, 0);
                Ok(Answer::Bytes(value))
            }
            Call::RemoveXattr(target, name) => done(match target {
                Open(slot) => fs::fremovexattr(self.fd(*slot), *name),
                Follow(at) | NoFollow(at) => fs::lremovexattr(self.path(at), *name),
            }),
            Call::ListXattrs(target) => {
                let mut list = [0; 1024];
                let length = match target {
                    Open(slot) => fs::flistxattr(self.fd(*slot), &mut list[..]),
                    Follow(at) | NoFollow(at) => fs::llistxattr(self.path(at), &mut list[..]),
                }?;
                let list = String::from_utf8_lossy(&list[..length]);
                let mut names: Vec<_> = list.split_terminator('\0').map(String::from).collect();
                names.sort();
                Ok(Answer::Names(names))
            }

            Call::Open(_, at, flags, mode) => self.open(at, *flags, mode.into()).map(Answer::Opened),
            // Whoever owns the slots does it.
            Call::Close(_) => Ok(Answer::Done),
            Call::Read { slot, offset, length } => {
                let mut bytes = vec![0; *length];
                let length = io::pread(self.fd(*slot), &mut bytes[..], *offset)?;
                bytes.truncate(length);
                Ok(Answer::Bytes(bytes))
            }
            Call::Write { slot, offset, bytes } => {
                count(io::pwrite(self.fd(*slot), &bytes.generate(), *offset))
            }
            &Call::Copy { from, to, offsets: (mut source, mut target), length } => count(
                fs::copy_file_range(self.fd(from), Some(&mut source), self.fd(to), Some(&mut target), length),
            ),
            Call::Truncate(slot, size) => done(fs::ftruncate(self.fd(*slot), *size)),
            Call::Allocate { slot, flags, offset, length } => {
                done(fs::fallocate(self.fd(*slot), *flags, *offset, *length))
            }
            Call::SeekToEnd(slot) => fs::seek(self.fd(*slot), fs::SeekFrom::End(0)).map(Answer::Number),
            Call::Fsync(slot) => done(fs::fsync(self.fd(*slot))),
            Call::Flush(slot) => done(io::dup(self.fd(*slot)).map(drop)),
            Call::Lock(slot) => {
                fs::flock(self.fd(*slot), fs::FlockOperation::NonBlockingLockExclusive)?;
                done(fs::flock(self.fd(*slot), fs::FlockOperation::Unlock))
            }
        }
    }

    pub fn stat(&self, target: &Target) -> io::Result<fs::Stat> {
        let (base, path, flags) = self.at(target);
        fs::statat(base, path, flags)
    }

    /// Where the kernel believes that an open directory is, from the top.
    pub fn known_path(&self, slot: Slot) -> Option<PathBuf> {
        let path = |fd: BorrowedFd| std::fs::read_link(format!("/proc/self/fd/{}", fd.as_raw_fd())).ok();
        Some(path(self.fd(slot))?.strip_prefix(path(self.top)?).ok()?.into())
    }

    /// Never waits for the other end of a pipe.
    fn open(&self, at: &Place, flags: OFlags, mode: Mode) -> io::Result<OwnedFd> {
        fs::openat(self.base(at), &at.path, flags | OFlags::NONBLOCK | OFlags::CLOEXEC, mode)
    }

    fn fd(&self, slot: Slot) -> BorrowedFd<'_> {
        self.slots[slot].as_ref().expect("only open slots are chosen").as_fd()
    }

    fn base(&self, at: &Place) -> BorrowedFd<'_> {
        at.from.map_or(self.top, |slot| self.fd(slot))
    }

    fn at<'a>(&'a self, target: &'a Target) -> (BorrowedFd<'a>, &'a str, AtFlags) {
        match target {
            Target::Follow(at) => (self.base(at), &at.path, AtFlags::empty()),
            Target::NoFollow(at) => (self.base(at), &at.path, AtFlags::SYMLINK_NOFOLLOW),
            Target::Open(slot) => (self.fd(*slot), "", AtFlags::EMPTY_PATH),
        }
    }

    /// For calls that take no directory.
    pub fn path(&self, at: &Place) -> String {
        format!("/proc/self/fd/{}/{}", self.base(at).as_raw_fd(), at.path)
    }
}

fn read_all(file: OwnedFd) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    File::from(file)
        .read_to_end(&mut bytes)
        .map_err(|error| Errno::from_io_error(&error).unwrap_or(Errno::IO))?;
    Ok(bytes)
}

fn read_sparse(file: OwnedFd) -> Outcome {
    let (stat, mut holes, mut at) = (fs::fstat(&file)?, Vec::new(), 0);
    let size = if FileType::from_raw_mode(stat.st_mode).is_file() { stat.st_size as u64 } else { 0 };
    while at < size {
        let start = fs::seek(&file, fs::SeekFrom::Hole(at))?;
        at = match fs::seek(&file, fs::SeekFrom::Data(start)) {
            Err(Errno::NXIO) => size,
            Ok(data) if data <= start => return Err(Errno::PROTO),
            data => data?,
        };
        holes.extend((start < at).then_some(start as usize..at as usize));
    }
    if size > 0 {
        fs::seek(&file, fs::SeekFrom::Start(0))?;
    }
    Ok(Answer::Sparse(Sparse {
        ino: stat.st_ino,
        bytes: read_all(file)?,
        holes,
        stored_bytes: stat.st_blocks as usize * 512,
    }))
}

fn list(directory: OwnedFd) -> Outcome {
    let (mut directory, mut entries) = (fs::Dir::new(directory)?, Vec::new());
    directory.rewind();
    for entry in directory {
        let entry = entry?;
        let name = entry.file_name().to_string_lossy().into_owned();
        entries.push(Entry { name, kind: entry.file_type(), ino: entry.ino() });
    }
    entries.sort_by(|a, b| a.name.cmp(&b.name));
    Ok(Answer::Listing(entries))
}

impl Call {
    /// All that the call may be about, the directories of its names aside.
    pub fn targets(&self) -> Vec<Target> {
        use Call::*;
        let named = |at: &Place| Target::NoFollow(at.clone());
        match self {
            Mkdir(at, _) | Mknod(at, ..) | Symlink(at, _) | Unlink(at) | Rmdir(at) | Readlink(at) => {
                vec![named(at)]
            }
            Link(old, new) | Rename(old, new, _) => vec![named(old), named(new)],
            Access(at, _) | ReadAll(at) | ReadSparse(at) | Open(_, at, ..) => {
                vec![Target::Follow(at.clone())]
            }
            List(target) | Stat(target) | Chmod(target, _) | Chown(target, ..) | SetTimes(target, ..) => {
                vec![target.clone()]
            }
            SetXattr(target, ..) | GetXattr(target, ..) | RemoveXattr(target, _) | ListXattrs(target) => {
                vec![target.clone()]
            }
            Close(slot) | Truncate(slot, _) | SeekToEnd(slot) | Fsync(slot) | Flush(slot) | Lock(slot) => {
                vec![Target::Open(*slot)]
            }
            Read { slot, .. } | Write { slot, .. } | Allocate { slot, .. } => vec![Target::Open(*slot)],
            Copy { from, to, .. } => vec![Target::Open(*to), Target::Open(*from)],
        }
    }

    pub fn name(&self) -> String {
        format!("{self:?}").chars().take_while(char::is_ascii_alphabetic).collect()
    }
}

impl Target {
    /// The descriptor that it is, or starts from.
    pub fn slot(&self) -> Option<Slot> {
        match self {
            Target::Follow(at) | Target::NoFollow(at) => at.from,
            Target::Open(slot) => Some(*slot),
        }
    }
}

impl Noise {
    fn generate(self) -> Vec<u8> {
        let mut bytes = vec![0; self.length];
        SmallRng::seed_from_u64(self.seed.into()).fill_bytes(&mut bytes);
        bytes
    }
}

impl From<&Bits> for Mode {
    fn from(bits: &Bits) -> Mode {
        Mode::from_raw_mode(bits.0)
    }
}

impl fmt::Debug for Bits {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{:#o}", self.0)
    }
}

impl fmt::Debug for Place {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self.from {
            Some(slot) => write!(out, "<{slot}>/{:.40}", self.path),
            None => write!(out, "/{:.40}", self.path),
        }
    }
}

impl fmt::Display for Step {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let User { uid, gid, groups } = self.user;
        write!(out, "mount {}, user {uid}:{gid}{groups:?}: {:?}", self.mount, self.call)
    }
}
