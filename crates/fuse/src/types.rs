//! The values in requests and replies.

use std::{
    io,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use bitflags::bitflags;
use serde::{Deserialize, Serialize};

use crate::wire;

macro_rules! numbers {
    ($($(#[$doc:meta])* $name:ident)*) => {$(
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub u64);
    )*};
}

numbers! {
    /// What the kernel calls an inode: its node id.
    INodeNo
    /// Tells inodes apart that have had the same node id.
    Generation
    /// What the file system called an open file, in its answer to the `open`.
    FileHandle
    /// A table of descriptors, or for `flock` an open file.
    LockOwner
    RequestId
}

impl INodeNo {
    pub const ROOT: INodeNo = INodeNo(1);
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Errno(i32);

macro_rules! errnos {
    ($($name:ident)*) => { $(pub const $name: Errno = Errno(libc::$name);)* };
}

impl Errno {
    errnos!(EACCES EAGAIN EBADF EBUSY EDEADLK EEXIST EINTR EINVAL EIO ENODATA ENOENT ENOSYS ENOTCONN ENOTSUP ENOTTY ENXIO);
    errnos!(EOVERFLOW EPERM ERANGE EROFS ESTALE);

    /// The kernel refuses an answer with a number outside this range, and its caller would wait for ever.
    pub fn from_i32(code: i32) -> Errno {
        if (1..512).contains(&code) { Errno(code) } else { Errno::EIO }
    }

    pub fn code(self) -> i32 {
        self.0
    }
}

impl From<io::Error> for Errno {
    fn from(error: io::Error) -> Errno {
        error.raw_os_error().map_or(Errno::EIO, Errno::from_i32)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[repr(u32)]
pub enum FileType {
    NamedPipe = libc::S_IFIFO,
    CharDevice = libc::S_IFCHR,
    BlockDevice = libc::S_IFBLK,
    Directory = libc::S_IFDIR,
    RegularFile = libc::S_IFREG,
    Symlink = libc::S_IFLNK,
    Socket = libc::S_IFSOCK,
}

impl FileType {
    pub(crate) fn of(mode: u32) -> Option<FileType> {
        use FileType::*;
        // To `mknod`, no type means a regular file.
        let bits = if mode & libc::S_IFMT == 0 { libc::S_IFREG } else { mode & libc::S_IFMT };
        let all = [NamedPipe, CharDevice, BlockDevice, Directory, RegularFile, Symlink, Socket];
        all.into_iter().find(|&kind| kind as u32 == bits)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FileAttr {
    /// In the answer to a look-up this is also the node id.
    pub ino: INodeNo,
    pub size: u64,
    pub blocks: u64,
    pub atime: SystemTime,
    pub mtime: SystemTime,
    pub ctime: SystemTime,
    pub kind: FileType,
    pub perm: u16,
    pub nlink: u32,
    pub uid: u32,
    pub gid: u32,
    pub rdev: u32,
    pub blksize: u32,
}

impl FileAttr {
    pub(crate) fn to_wire(self) -> wire::Attr {
        let FileAttr { ino: INodeNo(ino), size, blocks, nlink, uid, gid, rdev, blksize, .. } = self;
        let [(atime, atimensec), (mtime, mtimensec), (ctime, ctimensec)] =
            [self.atime, self.mtime, self.ctime].map(split_time);
        let mode = self.kind as u32 | u32::from(self.perm);
        #[rustfmt::skip]
        let attr = wire::Attr {
            ino, size, blocks, atime, mtime, ctime, atimensec, mtimensec, ctimensec, mode, nlink, uid, gid, rdev, blksize,
            flags: 0,
        };
        attr
    }
}

/// Seconds since 1970, which are negative before it, and nanoseconds after that second.
fn split_time(time: SystemTime) -> (i64, u32) {
    match time.duration_since(UNIX_EPOCH).map_err(|before| before.duration()) {
        Ok(after) => (after.as_secs() as i64, after.subsec_nanos()),
        Err(before) if before.subsec_nanos() == 0 => (0i64.saturating_sub_unsigned(before.as_secs()), 0),
        Err(before) => {
            ((-1i64).saturating_sub_unsigned(before.as_secs()), 1_000_000_000 - before.subsec_nanos())
        }
    }
}

fn join_time(seconds: i64, nanos: u32) -> SystemTime {
    let whole = Duration::from_secs(seconds.unsigned_abs());
    let second = if seconds < 0 { UNIX_EPOCH - whole } else { UNIX_EPOCH + whole };
    second.checked_add(Duration::from_nanos(nanos.into())).unwrap_or(second)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TimeOrNow {
    SpecificTime(SystemTime),
    Now,
}

/// What a `setattr` changes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SetAttr {
    pub mode: Option<Mode>,
    pub uid: Option<u32>,
    pub gid: Option<u32>,
    pub size: Option<u64>,
    pub atime: Option<TimeOrNow>,
    pub mtime: Option<TimeOrNow>,
}

impl SetAttr {
    pub(crate) fn from_wire(set: &wire::SetattrIn) -> SetAttr {
        let has = |bit| set.valid & bit != 0;
        let time = |now, seconds, nanos| {
            if has(now) { TimeOrNow::Now } else { TimeOrNow::SpecificTime(join_time(seconds, nanos)) }
        };
        SetAttr {
            mode: has(wire::FATTR_MODE).then_some(Mode::of(set.mode)),
            uid: has(wire::FATTR_UID).then_some(set.uid),
            gid: has(wire::FATTR_GID).then_some(set.gid),
            size: has(wire::FATTR_SIZE).then_some(set.size),
            atime: has(wire::FATTR_ATIME).then(|| time(wire::FATTR_ATIME_NOW, set.atime, set.atimensec)),
            mtime: has(wire::FATTR_MTIME).then(|| time(wire::FATTR_MTIME_NOW, set.mtime, set.mtimensec)),
        }
    }
}

/// The twelve bits that `chmod` sets.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Mode(u16);

impl Mode {
    pub(crate) fn of(mode: u32) -> Mode {
        Mode(mode as u16 & 0o7777)
    }

    pub fn empty() -> Mode {
        Mode(0)
    }

    pub fn bits(self) -> u16 {
        self.0
    }
}

/// Those of `open(2)`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OpenFlags(pub i32);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(i32)]
pub enum LockType {
    Read = libc::F_RDLCK,
    Write = libc::F_WRLCK,
    Unlock = libc::F_UNLCK,
}

impl LockType {
    pub(crate) fn of(kind: i32) -> Option<LockType> {
        [LockType::Read, LockType::Write, LockType::Unlock].into_iter().find(|&it| it as i32 == kind)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Whence {
    Data,
    Hole,
}

bitflags! {
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub struct AccessFlags: i32 {
        const R_OK = libc::R_OK;
        const W_OK = libc::W_OK;
        const X_OK = libc::X_OK;
    }

    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub struct FallocateFlags: i32 {
        const FALLOC_FL_KEEP_SIZE = libc::FALLOC_FL_KEEP_SIZE;
        const FALLOC_FL_PUNCH_HOLE = libc::FALLOC_FL_PUNCH_HOLE;
        const FALLOC_FL_ZERO_RANGE = libc::FALLOC_FL_ZERO_RANGE;
    }

    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub struct RenameFlags: u32 {
        const RENAME_NOREPLACE = libc::RENAME_NOREPLACE;
        const RENAME_EXCHANGE = libc::RENAME_EXCHANGE;
        const RENAME_WHITEOUT = libc::RENAME_WHITEOUT;
    }

    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub struct XattrFlags: i32 {
        const XATTR_CREATE = libc::XATTR_CREATE;
        const XATTR_REPLACE = libc::XATTR_REPLACE;
    }

    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub struct WriteFlags: u32 {
        /// The kernel is writing dirty pages back, for no caller.
        const FUSE_WRITE_CACHE = 1 << 0;
        const FUSE_WRITE_LOCKOWNER = 1 << 1;
        const FUSE_WRITE_KILL_SUIDGID = 1 << 2;
    }

    /// How the kernel is to treat an open file.
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub struct FopenFlags: u32 {
        const FOPEN_DIRECT_IO = 1 << 0;
        const FOPEN_KEEP_CACHE = 1 << 1;
        const FOPEN_CACHE_DIR = 1 << 3;
        const FOPEN_NOFLUSH = 1 << 5;
        const FOPEN_PARALLEL_DIRECT_WRITES = 1 << 6;
    }

    /// The features that can be agreed on. Any other would change what this crate has to decode, or has had no use.
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub struct InitFlags: u64 {
        const FUSE_ASYNC_READ = 1 << 0;
        const FUSE_POSIX_LOCKS = 1 << 1;
        const FUSE_BIG_WRITES = 1 << 5;
        const FUSE_DONT_MASK = 1 << 6;
        const FUSE_FLOCK_LOCKS = 1 << 10;
        const FUSE_DO_READDIRPLUS = 1 << 13;
        const FUSE_READDIRPLUS_AUTO = 1 << 14;
        const FUSE_ASYNC_DIO = 1 << 15;
        const FUSE_PARALLEL_DIROPS = 1 << 18;
        const FUSE_HANDLE_KILLPRIV = 1 << 19;
        const FUSE_POSIX_ACL = 1 << 20;
        const FUSE_MAX_PAGES = 1 << 22;
        const FUSE_CACHE_SYMLINKS = 1 << 23;
        const FUSE_EXPLICIT_INVAL_DATA = 1 << 25;
        const FUSE_INIT_EXT = 1 << 30;
        const FUSE_HAS_EXPIRE_ONLY = 1 << 35;
        const FUSE_DIRECT_IO_ALLOW_MMAP = 1 << 36;
        const FUSE_NO_EXPORT_SUPPORT = 1 << 38;
        const FUSE_HAS_SYNCFS = 1 << 44;
    }
}

impl Serialize for InitFlags {
    fn serialize<S: serde::Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        self.bits().serialize(to)
    }
}

impl<'de> Deserialize<'de> for InitFlags {
    fn deserialize<D: serde::Deserializer<'de>>(from: D) -> Result<InitFlags, D::Error> {
        u64::deserialize(from).map(InitFlags::from_bits_retain)
    }
}

#[test]
fn every_time_that_the_kernel_can_send_goes_back_unchanged() {
    let extremes = [(i64::MIN, 0), (i64::MIN, 1), (i64::MAX, 999_999_999)];
    for time in [(0, 0), (-1, 1), (-86_400, 999_999_999), (1 << 33, 5)].into_iter().chain(extremes) {
        assert_eq!(split_time(join_time(time.0, time.1)), time);
    }
}
