//! A file system that only keeps names and sizes in memory, and that the kernel may not cache. No mount that
//! answers for every name is faster, so it is the limit to measure against. It reads requests as rankfs does.
//!
//! `cargo run --release -p rankfs-fuse --example nothing PATH`, and `fusermount3 -u PATH` to end it.

use std::{
    ffi::{OsStr, OsString},
    sync::LazyLock,
    time::{Duration, UNIX_EPOCH},
};

use parking_lot::RwLock;
use rankfs_fuse::*;
use rustc_hash::FxHashMap;

const SHARDS: usize = 256;
const ATTR_BITS: u32 = 13;
const NEVER: Duration = Duration::ZERO;

static ZEROS: [u8; 1 << 20] = [0; 1 << 20];
/// Only of files that have been written.
static SIZES: LazyLock<RwLock<FxHashMap<INodeNo, u64>>> = LazyLock::new(RwLock::default);

/// An inode number ends in the mode, and then a bit that is set for a directory.
struct Nothing {
    names: [RwLock<FxHashMap<(INodeNo, OsString), INodeNo>>; SHARDS],
    made: std::sync::atomic::AtomicU64,
}

impl Nothing {
    fn shard(&self, dir: INodeNo) -> &RwLock<FxHashMap<(INodeNo, OsString), INodeNo>> {
        &self.names[(dir.0 >> ATTR_BITS) as usize % SHARDS]
    }

    fn make(&self, dir: INodeNo, name: &OsStr, mode: Mode, is_directory: bool) -> FileAttr {
        let number = self.made.fetch_add(1, std::sync::atomic::Ordering::Relaxed);
        let ino = INodeNo(number << ATTR_BITS | u64::from(mode.bits()) << 1 | u64::from(is_directory));
        self.shard(dir).write().insert((dir, name.to_owned()), ino);
        attr(ino)
    }
}

fn attr(ino: INodeNo) -> FileAttr {
    let kind = if ino.0 % 2 == 1 { FileType::Directory } else { FileType::RegularFile };
    let [atime, mtime, ctime] = [UNIX_EPOCH; 3];
    let size = SIZES.read().get(&ino).copied().unwrap_or(0);
    let (blocks, uid, gid, rdev) = (0, 0, 0, 0);
    FileAttr {
        ino,
        size,
        blocks,
        atime,
        mtime,
        ctime,
        kind,
        perm: (ino.0 >> 1) as u16 & 0o7777,
        nlink: 1,
        uid,
        gid,
        rdev,
        blksize: 4096,
    }
}

#[rustfmt::skip]
impl Filesystem for Nothing {
    fn core_of(&self, thread: u32) -> Option<usize> {
        let stat = std::fs::read_to_string(format!("/proc/{thread}/task/{thread}/stat")).ok()?;
        stat.rsplit_once(") ")?.1.split(' ').nth(36)?.parse().ok()
    }

    fn lookup(&self, _: &Request, dir: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let found = self.shard(dir).read().get(&(dir, name.to_owned())).copied();
        match found {
            Some(ino) => reply.entry(&NEVER, &attr(ino), Generation(0)),
            None => reply.error(Errno::ENOENT),
        }
    }

    fn getattr(&self, _: &Request, ino: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        reply.attr(&NEVER, &attr(ino));
    }

    fn mkdir(&self, _: &Request, dir: INodeNo, name: &OsStr, mode: Mode, _: Mode,
             reply: ReplyEntry) {
        reply.entry(&NEVER, &self.make(dir, name, mode, true), Generation(0));
    }

    fn create(&self, _: &Request, dir: INodeNo, name: &OsStr, mode: Mode, _: Mode, _: OpenFlags, reply: ReplyCreate) {
        reply.created(&NEVER, &self.make(dir, name, mode, false), Generation(0), FileHandle(0), FopenFlags::FOPEN_DIRECT_IO);
    }

    fn setattr(&self, _: &Request, ino: INodeNo, _: SetAttr, _: Option<FileHandle>, reply: ReplyAttr) {
        reply.attr(&NEVER, &attr(ino));
    }

    fn open(&self, _: &Request, _: INodeNo, _: OpenFlags, reply: ReplyOpen) {
        reply.opened(FileHandle(0), FopenFlags::empty());
    }

    fn write(&self, _: &Request, ino: INodeNo, _: FileHandle, offset: u64, data: &[u8], _: WriteFlags, _: OpenFlags,
             _: Option<LockOwner>, reply: ReplyWrite) {
        let end = offset + data.len() as u64;
        SIZES.write().entry(ino).and_modify(|size| *size = end.max(*size)).or_insert(end);
        reply.written(data.len() as u32);
    }

    fn read(&self, _: &Request, ino: INodeNo, _: FileHandle, offset: u64, length: u32, _: OpenFlags,
            _: Option<LockOwner>, reply: ReplyData) {
        reply.data(&ZEROS[..attr(ino).size.saturating_sub(offset).min(length.into()) as usize]);
    }

    fn flush(&self, _: &Request, _: INodeNo, _: FileHandle, _: LockOwner, reply: ReplyEmpty) {
        reply.ok();
    }

    /// It walks a whole shard for each page, so it suits only small trees.
    fn readdir(&self, _: &Request, dir: INodeNo, _: FileHandle, offset: u64, mut reply: ReplyDirectory) {
        let shard = self.shard(dir).read();
        let own = shard.iter().filter(|((parent, _), _)| *parent == dir);
        own.zip(1..).skip(offset as usize).any(|(((_, name), &ino), next)| reply.add(ino, next, attr(ino).kind, name));
        reply.ok();
    }

    fn release(&self, _: &Request, _: INodeNo, _: FileHandle, reply: ReplyEmpty) {
        reply.ok();
    }

    fn statfs(&self, _: &Request, _: INodeNo, reply: ReplyStatfs) {
        reply.statfs(0, 0, 0, 0, 0, 4096, 255, 4096);
    }

    fn opendir(&self, _: &Request, _: INodeNo, _: OpenFlags, reply: ReplyOpen) {
        reply.opened(FileHandle(0), FopenFlags::empty());
    }

    fn unlink(&self, _: &Request, dir: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        self.shard(dir).write().remove(&(dir, name.to_owned()));
        reply.ok();
    }

    fn rmdir(&self, request: &Request, dir: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        self.unlink(request, dir, name, reply);
    }
}

fn main() -> std::io::Result<()> {
    let path = std::env::args_os().nth(1).ok_or_else(|| std::io::Error::other("usage: nothing PATH"))?;
    let config = Config { source: "nothing".into(), subtype: "nothing", ..Config::default() };
    let flags = InitFlags::FUSE_PARALLEL_DIROPS | InitFlags::FUSE_HANDLE_KILLPRIV;
    let terms = Terms { flags, max_transfer: ZEROS.len() as u32, max_pages: 256, max_background: 16 };
    let connection = Connection::accept(mount(path.as_ref(), &config)?, |_| terms)?;
    let nothing = Nothing { names: std::array::from_fn(|_| RwLock::default()), made: 1.into() };
    Session::new(connection, nothing, Staffing::SleepersAndPollers).run()
}
