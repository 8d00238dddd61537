//! What a file system implements, and the decoding of each request into one of those calls.

use std::{ffi::OsStr, path::Path, sync::Arc};

use crate::{
    AccessFlags, Connection, Encoded, Errno, FallocateFlags, FileHandle, FileType, INodeNo, LockOwner,
    LockType, Mode, Opcode, OpenFlags, RenameFlags, Request, RequestId, SetAttr, Whence, WriteFlags,
    XattrFlags, replies::*, wire,
};

/// Declares methods that fail with ENOSYS unless the file system has its own.
macro_rules! requests {
    ($($(#[$doc:meta])* fn $name:ident($($argument:ident: $type:ty),*) -> $reply:ty;)*) => {$(
        $(#[$doc])*
        #[allow(unused_variables, clippy::too_many_arguments, reason = "they are the request's own")]
        fn $name(&self, request: &Request, $($argument: $type,)* reply: $reply) {
            reply.error(Errno::ENOSYS);
        }
    )*};
}

/// Each method runs on a reader's thread. So it must not wait for another request, and must call
/// [`leave_core`](crate::leave_core) before it starts a thread or a process. A reply can be kept, and sent from any thread.
pub trait Filesystem: Send + Sync + 'static {
    /// Sees each request that takes an answer, before it is decoded. If it returns one, that is sent and no other method is called.
    ///
    /// This is the cheapest way to answer. The caller runs as soon as it has its answer, and may keep the reader off its core for
    /// long. After this method the reader has nothing left to do and holds nothing, so it can be left there.
    fn answer_at_once(&self, _: &Request) -> Option<Encoded> {
        None
    }

    /// Whether this request is served even while the [gate](crate::Gate) is closed.
    fn passes_the_gate(&self, _: &Request) -> bool {
        false
    }

    /// The kernel has dropped so many of its references to an inode.
    fn forget(&self, _id: INodeNo, _lookups: u64) {}

    /// A signal has come for the caller of this request. After false it is called again, for as long as the request is open.
    fn interrupt(&self, _: RequestId) -> bool {
        true
    }

    /// The mount has ended. It is called once, on the thread that runs the session. A `fuseblk` mount's `umount` waits for it.
    fn destroy(&self) {}

    /// The core on which a thread last ran, if that can be known. A file system that gives none is served by no pollers.
    /// It is asked only while that thread waits in a request which `execve` does not make under its locks.
    fn core_of(&self, _thread: u32) -> Option<usize> {
        None
    }

    requests! {
        fn lookup(dir: INodeNo, name: &OsStr) -> ReplyEntry;
        fn getattr(id: INodeNo, file: Option<FileHandle>) -> ReplyAttr;
        fn setattr(id: INodeNo, set: SetAttr, file: Option<FileHandle>) -> ReplyAttr;
        fn access(id: INodeNo, mask: AccessFlags) -> ReplyEmpty;
        fn readlink(id: INodeNo) -> ReplyData;
        fn statfs(id: INodeNo) -> ReplyStatfs;
        fn syncfs() -> ReplyEmpty;

        fn mknod(dir: INodeNo, name: &OsStr, kind: FileType, mode: Mode, umask: Mode, rdev: u32) -> ReplyEntry;
        fn mkdir(dir: INodeNo, name: &OsStr, mode: Mode, umask: Mode) -> ReplyEntry;
        fn symlink(dir: INodeNo, name: &OsStr, target: &Path) -> ReplyEntry;
        fn link(id: INodeNo, dir: INodeNo, name: &OsStr) -> ReplyEntry;
        fn unlink(dir: INodeNo, name: &OsStr) -> ReplyEmpty;
        fn rmdir(dir: INodeNo, name: &OsStr) -> ReplyEmpty;
        fn rename(dir: INodeNo, name: &OsStr, to_dir: INodeNo, to_name: &OsStr, flags: RenameFlags) -> ReplyEmpty;

        /// With no room, the caller asks only for the size.
        fn getxattr(id: INodeNo, name: &OsStr, room: u32) -> ReplyXattr;
        fn listxattr(id: INodeNo, room: u32) -> ReplyXattr;
        fn setxattr(id: INodeNo, name: &OsStr, value: &[u8], flags: XattrFlags) -> ReplyEmpty;
        fn removexattr(id: INodeNo, name: &OsStr) -> ReplyEmpty;

        fn create(dir: INodeNo, name: &OsStr, mode: Mode, umask: Mode, flags: OpenFlags) -> ReplyCreate;
        fn tmpfile(dir: INodeNo, mode: Mode, umask: Mode, flags: OpenFlags) -> ReplyCreate;
        fn open(id: INodeNo, flags: OpenFlags) -> ReplyOpen;
        fn read(id: INodeNo, file: FileHandle, offset: u64, length: u32, flags: OpenFlags, owner: Option<LockOwner>)
            -> ReplyData;
        fn write(id: INodeNo, file: FileHandle, offset: u64, data: &[u8], how: WriteFlags, flags: OpenFlags,
                 owner: Option<LockOwner>) -> ReplyWrite;
        fn fallocate(id: INodeNo, file: FileHandle, offset: u64, length: u64, flags: FallocateFlags) -> ReplyEmpty;
        fn lseek(id: INodeNo, file: FileHandle, offset: u64, whence: Whence) -> ReplyLseek;
        /// A descriptor is being closed.
        fn flush(id: INodeNo, file: FileHandle, owner: LockOwner) -> ReplyEmpty;
        fn fsync(id: INodeNo, file: FileHandle) -> ReplyEmpty;
        /// An open file's last descriptor and mapping are gone. No caller waits for this.
        fn release(id: INodeNo, file: FileHandle) -> ReplyEmpty;

        fn getlk(id: INodeNo, file: FileHandle, owner: LockOwner, first: u64, last: u64, kind: LockType) -> ReplyLock;
        fn setlk(id: INodeNo, file: FileHandle, owner: LockOwner, first: u64, last: u64, kind: LockType, pid: u32,
                 waits: bool) -> ReplyEmpty;
        fn flock(id: INodeNo, file: FileHandle, owner: LockOwner, kind: LockType, pid: u32, waits: bool) -> ReplyEmpty;

        fn opendir(id: INodeNo, flags: OpenFlags) -> ReplyOpen;
        fn readdir(id: INodeNo, dir: FileHandle, offset: u64) -> ReplyDirectory;
        fn readdirplus(id: INodeNo, dir: FileHandle, offset: u64) -> ReplyDirectoryPlus;
        fn fsyncdir(id: INodeNo, dir: FileHandle) -> ReplyEmpty;
        fn releasedir(id: INodeNo, dir: FileHandle) -> ReplyEmpty;
    }
}

/// Calls the request's method. After an error none was called, and the request is still to be answered.
// One request to a few lines reads better here than one argument to a line.
#[rustfmt::skip]
pub(crate) fn dispatch(fs: &dyn Filesystem, req: &Request, connection: &Arc<Connection>) -> Result<(), Errno> {
    let (id, mut rest) = (req.node(), req.arguments());
    // It comes last in each call, so there is no reply to drop if an argument fails to decode.
    let reply = || Pending::new(connection, req.request_id());
    let offset = |offset: u64| i64::try_from(offset).map(|_| offset).map_err(|_| Errno::EINVAL);
    match req.opcode() {
        Opcode::Forget => fs.forget(id, rest.next()?),
        Opcode::BatchForget => {
            for _ in 0..rest.next::<wire::BatchForgetIn>()?.count {
                let one: wire::ForgetOne = rest.next()?;
                fs.forget(INodeNo(one.nodeid), one.nlookup);
            }
        }
        Opcode::Lookup => fs.lookup(req, id, rest.name()?, ReplyEntry(reply())),
        Opcode::Getattr => fs.getattr(req, id, req.file_of_getattr(), ReplyAttr(reply())),
        Opcode::Setattr => {
            let it: wire::SetattrIn = rest.next()?;
            let file = (it.valid & wire::FATTR_FH != 0).then_some(FileHandle(it.fh));
            fs.setattr(req, id, SetAttr::from_wire(&it), file, ReplyAttr(reply()));
        }
        Opcode::Access => fs.access(req, id, AccessFlags::from_bits_retain(rest.next()?), ReplyEmpty(reply())),
        Opcode::Readlink => fs.readlink(req, id, ReplyData(reply())),
        Opcode::Statfs => fs.statfs(req, id, ReplyStatfs(reply())),
        Opcode::Syncfs => fs.syncfs(req, ReplyEmpty(reply())),
        Opcode::Mknod => {
            let it: wire::MknodIn = rest.next()?;
            let kind = FileType::of(it.mode).ok_or(Errno::EINVAL)?;
            fs.mknod(req, id, rest.name()?, kind, Mode::of(it.mode), Mode::of(it.umask), it.rdev, ReplyEntry(reply()));
        }
        Opcode::Mkdir => {
            let it: wire::MkdirIn = rest.next()?;
            fs.mkdir(req, id, rest.name()?, Mode::of(it.mode), Mode::of(it.umask), ReplyEntry(reply()));
        }
        Opcode::Symlink => fs.symlink(req, id, rest.name()?, Path::new(rest.name()?), ReplyEntry(reply())),
        Opcode::Link => fs.link(req, INodeNo(rest.next()?), id, rest.name()?, ReplyEntry(reply())),
        Opcode::Unlink => fs.unlink(req, id, rest.name()?, ReplyEmpty(reply())),
        Opcode::Rmdir => fs.rmdir(req, id, rest.name()?, ReplyEmpty(reply())),
        Opcode::Rename => {
            let to_dir = INodeNo(rest.next()?);
            fs.rename(req, id, rest.name()?, to_dir, rest.name()?, RenameFlags::empty(), ReplyEmpty(reply()));
        }
        Opcode::Rename2 => {
            let it: wire::Rename2In = rest.next()?;
            let flags = RenameFlags::from_bits_retain(it.flags);
            fs.rename(req, id, rest.name()?, INodeNo(it.newdir), rest.name()?, flags, ReplyEmpty(reply()));
        }
        Opcode::Getxattr => {
            let it: wire::Xattr = rest.next()?;
            fs.getxattr(req, id, rest.name()?, it.size, ReplyXattr(reply()));
        }
        Opcode::Listxattr => fs.listxattr(req, id, rest.next::<wire::Xattr>()?.size, ReplyXattr(reply())),
        Opcode::Setxattr => {
            let it: wire::SetxattrIn = rest.next()?;
            let flags = XattrFlags::from_bits_retain(it.flags);
            fs.setxattr(req, id, rest.name()?, rest.bytes(it.size as usize)?, flags, ReplyEmpty(reply()));
        }
        Opcode::Removexattr => fs.removexattr(req, id, rest.name()?, ReplyEmpty(reply())),
        Opcode::Create => {
            let it: wire::CreateIn = rest.next()?;
            fs.create(req, id, rest.name()?, Mode::of(it.mode), Mode::of(it.umask), OpenFlags(it.flags), ReplyCreate(reply()));
        }
        Opcode::Tmpfile => {
            let it: wire::CreateIn = rest.next()?;
            fs.tmpfile(req, id, Mode::of(it.mode), Mode::of(it.umask), OpenFlags(it.flags), ReplyCreate(reply()));
        }
        Opcode::Open => fs.open(req, id, OpenFlags(rest.next::<wire::OpenIn>()?.flags), ReplyOpen(reply())),
        Opcode::Read => {
            let it: wire::TransferIn = rest.next()?;
            let owner = (it.transfer_flags & wire::READ_LOCKOWNER != 0).then_some(LockOwner(it.lock_owner));
            fs.read(req, id, FileHandle(it.fh), offset(it.offset)?, it.size, OpenFlags(it.flags), owner, ReplyData(reply()));
        }
        Opcode::Write => {
            let it: wire::TransferIn = rest.next()?;
            let (how, data) = (WriteFlags::from_bits_retain(it.transfer_flags), rest.bytes(it.size as usize)?);
            let owner = how.contains(WriteFlags::FUSE_WRITE_LOCKOWNER).then_some(LockOwner(it.lock_owner));
            fs.write(req, id, FileHandle(it.fh), offset(it.offset)?, data, how, OpenFlags(it.flags), owner, ReplyWrite(reply()));
        }
        Opcode::Fallocate => {
            let it: wire::FallocateIn = rest.next()?;
            let flags = FallocateFlags::from_bits_retain(it.mode);
            fs.fallocate(req, id, FileHandle(it.fh), offset(it.offset)?, offset(it.length)?, flags, ReplyEmpty(reply()));
        }
        Opcode::Lseek => {
            let it: wire::LseekIn = rest.next()?;
            let whence = match it.whence {
                libc::SEEK_DATA => Whence::Data,
                libc::SEEK_HOLE => Whence::Hole,
                _ => return Err(Errno::EINVAL),
            };
            // There is neither data nor a hole before a file's start.
            let from = u64::try_from(it.offset).map_err(|_| Errno::ENXIO)?;
            fs.lseek(req, id, FileHandle(it.fh), from, whence, ReplyLseek(reply()));
        }
        Opcode::Flush => {
            let it: wire::FlushIn = rest.next()?;
            fs.flush(req, id, FileHandle(it.fh), LockOwner(it.lock_owner), ReplyEmpty(reply()));
        }
        // Each of these four begins with the handle.
        Opcode::Fsync => fs.fsync(req, id, FileHandle(rest.next()?), ReplyEmpty(reply())),
        Opcode::Release => fs.release(req, id, FileHandle(rest.next()?), ReplyEmpty(reply())),
        Opcode::Fsyncdir => fs.fsyncdir(req, id, FileHandle(rest.next()?), ReplyEmpty(reply())),
        Opcode::Releasedir => fs.releasedir(req, id, FileHandle(rest.next()?), ReplyEmpty(reply())),
        opcode @ (Opcode::Getlk | Opcode::Setlk | Opcode::Setlkw) => {
            let wire::LkIn { fh, owner, lk, lk_flags, .. } = rest.next()?;
            let (file, owner, kind) = (FileHandle(fh), LockOwner(owner), LockType::of(lk.kind).ok_or(Errno::EINVAL)?);
            let waits = opcode == Opcode::Setlkw;
            match opcode {
                Opcode::Getlk => fs.getlk(req, id, file, owner, lk.start, lk.end, kind, ReplyLock(reply())),
                _ if lk_flags & wire::LK_FLOCK != 0 => fs.flock(req, id, file, owner, kind, lk.pid, waits, ReplyEmpty(reply())),
                _ => fs.setlk(req, id, file, owner, lk.start, lk.end, kind, lk.pid, waits, ReplyEmpty(reply())),
            }
        }
        Opcode::Opendir => fs.opendir(req, id, OpenFlags(rest.next::<wire::OpenIn>()?.flags), ReplyOpen(reply())),
        Opcode::Readdir => {
            let it: wire::TransferIn = rest.next()?;
            fs.readdir(req, id, FileHandle(it.fh), it.offset, ReplyDirectory(reply(), Entries::new(it.size)));
        }
        Opcode::Readdirplus => {
            let it: wire::TransferIn = rest.next()?;
            fs.readdirplus(req, id, FileHandle(it.fh), it.offset, ReplyDirectoryPlus(reply(), Entries::new(it.size)));
        }
        // Many programs ask whether each file that they open is a terminal.
        Opcode::Ioctl => return Err(Errno::ENOTTY),
        // The session deals with the last two.
        Opcode::Other | Opcode::Init | Opcode::Interrupt | Opcode::Destroy => return Err(Errno::ENOSYS),
    }
    Ok(())
}
