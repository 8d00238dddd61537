//! The kernel's requests, each handed to its operation.

use std::{ffi::OsStr, io, os::unix::ffi::OsStrExt, path::Path, sync::Arc};

use bytes::Bytes;
use fuser::{
    AccessFlags, FallocateFlags, FileHandle, FileType, Forget, INodeNo, InitFlags, IoctlFlags, KernelConfig,
    LockOwner, LockType, Mode, OpenFlags, Owner, RenameFlags, ReplyAttr, ReplyCreate, ReplyData,
    ReplyDirectory, ReplyDirectoryPlus, ReplyEmpty, ReplyEntry, ReplyIoctl, ReplyLock, ReplyOpen,
    ReplyStatfs, ReplyWrite, ReplyXattr, Request, RequestId, SecurityContext, WriteFlags, XattrFlags,
};
use rankfs_proto::{Kind, Name, lock::LockFamily, ops::NewNode};

use crate::{convert, serve::Shared};

const MAX_WRITE_BYTES: u32 = 1 << 20;
const MAX_BACKGROUND_REQUESTS: u16 = 256;
/// Each is asked for if the kernel has it. The kernel's write-back cache is not among them, because
/// with it the kernel keeps its own idea of each file's size and time.
const CAPABILITIES: [InitFlags; 9] = [
    InitFlags::FUSE_POSIX_LOCKS,
    InitFlags::FUSE_FLOCK_LOCKS,
    InitFlags::FUSE_ATOMIC_O_TRUNC,
    InitFlags::FUSE_DO_READDIRPLUS,
    InitFlags::FUSE_READDIRPLUS_AUTO,
    InitFlags::FUSE_PARALLEL_DIROPS,
    InitFlags::FUSE_CACHE_SYMLINKS,
    // The rank clears set-id bits, and the second form spares each write a look for capabilities.
    InitFlags::FUSE_HANDLE_KILLPRIV,
    InitFlags::FUSE_HANDLE_KILLPRIV_V2,
];

pub struct Filesystem(pub Arc<Shared>);

fn name_of(name: &OsStr) -> Name {
    Name::new(name.as_bytes())
}

fn new_node(kind: Kind, mode: Mode, rdev: u32) -> NewNode {
    NewNode { kind, mode: mode.bits(), rdev, target: Bytes::new() }
}

// One request to a line or two reads better here than one argument to a line.
#[rustfmt::skip]
impl fuser::Filesystem for Filesystem {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        for capability in CAPABILITIES {
            _ = config.add_capabilities(capability);
        }
        _ = config.set_max_write(MAX_WRITE_BYTES);
        _ = config.set_max_background(MAX_BACKGROUND_REQUESTS);
        Ok(())
    }

    fn interrupt(&self, _: &Request, id: RequestId) -> Result<(), fuser::Errno> {
        self.0.lock_waits.interrupt(id);
        Ok(())
    }

    fn forget(&self, _: &Request, id: INodeNo, lookups: u64) {
        self.0.inodes.forget(id, lookups);
        self.0.pause();
    }

    fn batch_forget(&self, _: &Request, nodes: &[Forget]) {
        nodes.iter().for_each(|node| self.0.inodes.forget(node.ino(), node.nlookup()));
        self.0.pause();
    }

    /// Many programs ask whether each file that they open is a terminal.
    fn ioctl(&self, _: &Request, _: INodeNo, _: FileHandle, _: IoctlFlags, _: u32, _: &[u8], _: u32,
             reply: ReplyIoctl) {
        reply.error(fuser::Errno::ENOTTY);
        self.0.pause();
    }

    fn lookup(&self, req: &Request, dir: INodeNo, name: &OsStr, reply: ReplyEntry) {
        self.0.serve(req, reply, |call| call.lookup(dir, name_of(name)));
    }

    fn mknod(&self, req: &Request, dir: INodeNo, name: &OsStr, kind: FileType, mode: Mode, _: Mode, rdev: u32,
             _: Owner, _: &[SecurityContext], reply: ReplyEntry) {
        self.0.serve(req, reply, |call| call.make(dir, name_of(name), new_node(convert::kind(kind), mode, rdev)));
    }

    fn mkdir(&self, req: &Request, dir: INodeNo, name: &OsStr, mode: Mode, _: Mode, _: Owner,
             _: &[SecurityContext], reply: ReplyEntry) {
        self.0.serve(req, reply, |call| call.make(dir, name_of(name), new_node(Kind::Directory, mode, 0)));
    }

    fn symlink(&self, req: &Request, dir: INodeNo, name: &OsStr, target: &Path, _: Owner,
               _: &[SecurityContext], reply: ReplyEntry) {
        let target = Bytes::copy_from_slice(target.as_os_str().as_bytes());
        let node = NewNode { kind: Kind::Symlink, mode: 0o777, rdev: 0, target };
        self.0.serve(req, reply, |call| call.make(dir, name_of(name), node));
    }

    fn link(&self, req: &Request, id: INodeNo, dir: INodeNo, name: &OsStr, reply: ReplyEntry) {
        self.0.serve(req, reply, |call| call.link(id, dir, name_of(name)));
    }

    fn unlink(&self, req: &Request, dir: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        self.0.serve(req, reply, |call| call.unlink(dir, name_of(name)));
    }

    fn rmdir(&self, req: &Request, dir: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        self.0.serve(req, reply, |call| call.rmdir(dir, name_of(name)));
    }

    fn rename(&self, req: &Request, dir: INodeNo, name: &OsStr, to_dir: INodeNo, to_name: &OsStr,
              flags: RenameFlags, _: Option<Owner>, reply: ReplyEmpty) {
        self.0.serve(req, reply, |call| call.rename((dir, name_of(name)), (to_dir, name_of(to_name)), flags));
    }

    fn readlink(&self, req: &Request, id: INodeNo, reply: ReplyData) {
        self.0.serve(req, reply, |call| call.readlink(id));
    }

    fn getattr(&self, req: &Request, id: INodeNo, file: Option<FileHandle>, reply: ReplyAttr) {
        self.0.serve(req, reply, |call| call.getattr(id, file.is_some()));
    }

    fn setattr(&self, req: &Request, id: INodeNo, set: fuser::SetAttr, file: Option<FileHandle>, _: bool,
               reply: ReplyAttr) {
        self.0.serve(req, reply, |call| call.setattr(id, convert::set_attr(set, file.is_some())));
    }

    fn access(&self, req: &Request, id: INodeNo, mask: AccessFlags, reply: ReplyEmpty) {
        self.0.serve(req, reply, |call| call.access(id, mask.bits() as u16));
    }

    fn statfs(&self, req: &Request, _: INodeNo, reply: ReplyStatfs) {
        self.0.serve(req, reply, |call| call.statfs());
    }

    fn getxattr(&self, req: &Request, id: INodeNo, name: &OsStr, room: u32, reply: ReplyXattr) {
        self.0.serve(req, reply, |call| call.getxattr(id, name_of(name), room));
    }

    fn listxattr(&self, req: &Request, id: INodeNo, room: u32, reply: ReplyXattr) {
        self.0.serve(req, reply, |call| call.listxattrs(id, room));
    }

    fn setxattr(&self, req: &Request, id: INodeNo, name: &OsStr, value: &[u8], flags: XattrFlags, _: u32,
                _: bool, reply: ReplyEmpty) {
        let value = Some(Bytes::copy_from_slice(value));
        self.0.serve(req, reply, |call| call.setxattr(id, name_of(name), value, flags));
    }

    fn removexattr(&self, req: &Request, id: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        self.0.serve(req, reply, |call| call.setxattr(id, name_of(name), None, XattrFlags::XATTR_REPLACE));
    }

    fn create(&self, req: &Request, dir: INodeNo, name: &OsStr, mode: Mode, _: Mode, flags: OpenFlags, _: bool,
              _: Owner, _: &[SecurityContext], reply: ReplyCreate) {
        self.0.serve(req, reply, |call| call.create(dir, name_of(name), mode.bits(), flags.0));
    }

    fn open(&self, req: &Request, id: INodeNo, flags: OpenFlags, _: bool, reply: ReplyOpen) {
        self.0.serve(req, reply, |call| call.open(id, flags.0));
    }

    fn read(&self, req: &Request, _: INodeNo, file: FileHandle, offset: u64, length: u32, _: OpenFlags,
            _: Option<LockOwner>, reply: ReplyData) {
        self.0.serve_on(self.0.runtime_for(length), req, reply, |call| call.read(file, offset, length));
    }

    fn write(&self, req: &Request, _: INodeNo, file: FileHandle, offset: u64, data: &[u8], how: WriteFlags,
             flags: OpenFlags, _: Option<LockOwner>, reply: ReplyWrite) {
        // A mapped page goes back where it came from, whatever the file was opened for.
        let appends = flags.0 & libc::O_APPEND != 0 && !how.contains(WriteFlags::FUSE_WRITE_CACHE);
        self.0.serve(req, reply, |call| call.write(file, offset, appends, data.to_vec()));
    }

    fn fallocate(&self, req: &Request, _: INodeNo, file: FileHandle, offset: u64, length: u64,
                 flags: FallocateFlags, reply: ReplyEmpty) {
        self.0.serve(req, reply, |call| call.fallocate(file, offset..offset.saturating_add(length), flags));
    }

    fn flush(&self, req: &Request, _: INodeNo, file: FileHandle, owner: LockOwner, reply: ReplyEmpty) {
        self.0.serve(req, reply, |call| call.flush(file, owner.0));
    }

    fn fsync(&self, req: &Request, _: INodeNo, file: FileHandle, _: bool, reply: ReplyEmpty) {
        self.0.serve(req, reply, |call| call.fsync(file));
    }

    fn release(&self, req: &Request, _: INodeNo, file: FileHandle, _: OpenFlags, _: Option<LockOwner>, _: bool,
               reply: ReplyEmpty) {
        self.0.serve(req, reply, |call| call.release(file));
    }

    fn syncfs(&self, req: &Request, _: INodeNo, reply: ReplyEmpty) {
        self.0.serve(req, reply, |call| async move { call.mount.files.sync().await });
    }

    fn getlk(&self, req: &Request, _: INodeNo, file: FileHandle, owner: LockOwner, first: u64, last: u64,
             kind: LockType, reply: ReplyLock) {
        let lock = convert::file_lock(LockFamily::Fcntl, kind, owner.0, 0, first, last);
        self.0.serve(req, reply, |call| call.test_lock(file, lock));
    }

    fn setlk(&self, req: &Request, _: INodeNo, file: FileHandle, owner: LockOwner, first: u64, last: u64,
             kind: LockType, pid: u32, waits: bool, reply: ReplyEmpty) {
        let lock = convert::file_lock(LockFamily::Fcntl, kind, owner.0, pid, first, last);
        self.0.serve(req, reply, |call| call.lock(file, lock, waits.then_some(req.request_id())));
    }

    fn flock(&self, req: &Request, _: INodeNo, file: FileHandle, owner: LockOwner, kind: LockType, pid: u32,
             waits: bool, reply: ReplyEmpty) {
        let lock = convert::file_lock(LockFamily::Flock, kind, owner.0, pid, 0, u64::MAX);
        self.0.serve(req, reply, |call| call.lock(file, lock, waits.then_some(req.request_id())));
    }

    fn opendir(&self, req: &Request, id: INodeNo, _: OpenFlags, reply: ReplyOpen) {
        self.0.serve(req, reply, |call| call.opendir(id));
    }

    fn readdir(&self, req: &Request, _: INodeNo, dir: FileHandle, offset: u64, reply: ReplyDirectory) {
        self.0.serve(req, reply, |call| call.readdir(dir, offset, false));
    }

    fn readdirplus(&self, req: &Request, _: INodeNo, dir: FileHandle, offset: u64, reply: ReplyDirectoryPlus) {
        self.0.serve(req, reply, |call| call.readdir(dir, offset, true));
    }

    fn fsyncdir(&self, req: &Request, id: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        self.0.serve(req, reply, |call| call.fsyncdir(id));
    }

    fn releasedir(&self, req: &Request, _: INodeNo, dir: FileHandle, _: OpenFlags, reply: ReplyEmpty) {
        self.0.serve(req, reply, |call| async move { call.mount.open_directories.remove(dir).map(drop) });
    }
}
