//! The kernel's requests, each handed to its operation.

use std::{convert::identity, ffi::OsStr, os::unix::ffi::OsStrExt, path::Path, sync::Arc};

use bytes::Bytes;
use futures::TryFutureExt;
use rankfs_client::file::CAPABILITIES as FILE_CAPABILITIES;
use rankfs_fuse::{
    Encoded, FallocateFlags, FileHandle, FileType, FopenFlags, INodeNo, InitFlags, LockOwner, LockType, Mode,
    Opcode, OpenFlags, RenameFlags, ReplyAttr, ReplyCreate, ReplyData, ReplyDirectory, ReplyDirectoryPlus,
    ReplyEmpty, ReplyEntry, ReplyLock, ReplyLseek, ReplyOpen, ReplyStatfs, ReplyWrite, ReplyXattr, Request,
    RequestId, Terms, Whence, WriteFlags, XattrFlags,
};
use rankfs_proto::{Attr, Errno, Kind, Name, acl::Which, lock::LockFamily, ops::NewNode};

use crate::{
    callers::MAX_TRANSFER_BYTES,
    convert,
    fuse::{
        answer::{Answer, Answered, Fail},
        attach::canary::{self, CANARY, Canary, TWIN},
    },
    groups::Groups::{self, IfNeededIn, OnceRefused},
    kernel_cache::{HELPER_DIRECTORY, HelperLookup},
    live::{Source, Xattr},
    sealed::NO_OPENING,
    serve::{Call, IfKilled, Shared},
    snapshots::{self, is_past},
    stop::STATE,
};

/// The kernel has one queue for the requests that no caller waits for, and lets only this many of them out at once,
/// whoever's they are. So none may wait for a rank if we can help it: reads are [kept out](CAPABILITIES), and
/// releases are answered at once. That leaves the writing back of mapped pages.
const MAX_BACKGROUND_REQUESTS: u16 = u16::MAX;
/// Each is asked for if the kernel has it. The kernel's write-back cache is not among them, because
/// with it the kernel keeps its own idea of each file's size and time. Nor is `FUSE_ATOMIC_O_TRUNC`: the kernel would cut
/// its pages some time after the answer to the `open`, with nothing to keep stores and write-backs away meanwhile.
/// Without `FUSE_ASYNC_READ` and `FUSE_ASYNC_DIO`, read-ahead and direct I/O are calls of the reader's own. The client reads
/// ahead by itself.
const CAPABILITIES: [InitFlags; 12] = [
    // The rank applies the umask, since a default list overrides it.
    InitFlags::FUSE_DONT_MASK,
    InitFlags::FUSE_POSIX_LOCKS,
    InitFlags::FUSE_FLOCK_LOCKS,
    InitFlags::FUSE_DO_READDIRPLUS,
    InitFlags::FUSE_READDIRPLUS_AUTO,
    InitFlags::FUSE_PARALLEL_DIROPS,
    InitFlags::FUSE_CACHE_SYMLINKS,
    // A new size drops no pages. The mount does that, when they are wrong.
    InitFlags::FUSE_EXPLICIT_INVAL_DATA,
    // An opening that goes round the page cache may still map its file.
    InitFlags::FUSE_DIRECT_IO_ALLOW_MMAP,
    InitFlags::FUSE_HAS_SYNCFS,
    // The rank clears set-id bits. With the second form of this the kernel would not look for capabilities, and only
    // that look tells a caller's truncation from its own.
    InitFlags::FUSE_HANDLE_KILLPRIV,
    // A handle would last only for as long as this kernel keeps the inode, so NFS must not export the mount.
    InitFlags::FUSE_NO_EXPORT_SUPPORT,
];

pub struct Filesystem(pub Arc<Shared>);

fn name_of(name: &OsStr) -> Name {
    Name::new(name.as_bytes())
}

fn new_node(kind: Kind, mode: Mode, rdev: u32) -> NewNode {
    NewNode { kind, mode: mode.bits(), rdev, target: Bytes::new() }
}

/// The kernel takes this request, and all later ones of its kind, to have succeeded.
fn never_ask_again(reply: impl Fail) {
    reply.fail(rankfs_fuse::Errno::ENOSYS);
}

impl Filesystem {
    /// What the mount asks of a kernel that offers these features.
    pub fn terms(&self, offered: InitFlags) -> Terms {
        let mut flags = InitFlags::from_iter(CAPABILITIES);
        flags.set(InitFlags::FUSE_POSIX_ACL, self.0.kernel_checks_acls);
        flags.set(InitFlags::FUSE_DIRECT_IO_ALLOW_MMAP, !self.0.page_cache.refuses_stores());
        // The kernel keeps these, for this machine. A snapshot can store no locks. A sealed file's record locks are all
        // shared, since nobody can open it for writing.
        if self.0.client.snapshot().is_some() {
            flags -= InitFlags::FUSE_POSIX_LOCKS | InitFlags::FUSE_FLOCK_LOCKS;
        } else if self.0.sealed.kernel_decides {
            flags -= InitFlags::FUSE_POSIX_LOCKS;
        }
        self.0.kernel.note_capabilities(flags & offered);
        // Each of a call's buffers can begin and end within a page. With this many, the kernel cuts no append that must stay
        // whole. It grants them only if `fs.fuse.max_pages_limit` allows, and 256 otherwise.
        let max_pages =
            (MAX_TRANSFER_BYTES as usize / rustix::param::page_size()) as u16 + 2 * libc::UIO_MAXIOV as u16;
        Terms { flags, max_transfer: MAX_TRANSFER_BYTES, max_pages, max_background: MAX_BACKGROUND_REQUESTS }
    }

    /// For a request that takes no work. Under `.snap` nothing can be written, so there is nothing to save or to lock.
    fn settle<T: Send + 'static>(&self, req: &Request, reply: impl Answer<T>, result: Result<T, Errno>) {
        self.0.serve_anybody(req, reply, |_| std::future::ready(result));
    }

    fn release_past(&self, req: &Request, opening: FileHandle, reply: ReplyEmpty) {
        reply.ok();
        self.0.serve(req, Answered, |call| async move { call.mount.past.release(opening) });
    }

    fn make(&self, req: &Request, dir: INodeNo, name: &OsStr, node: NewNode, umask: Mode, reply: ReplyEntry) {
        let (name, groups) = (name_of(name), Groups::to_make(dir, node.mode));
        self.0.serve_checked(req, reply, groups, move |call| {
            call.clone().under_the_kernels_locks(call.make(dir, name.clone(), node.clone(), umask.bits()))
        });
    }
}

// One request to a line or two reads better here than one argument to a line.
#[rustfmt::skip]
impl rankfs_fuse::Filesystem for Filesystem {
    fn answer_at_once(&self, req: &Request) -> Option<Encoded> {
        self.0.answer_from_cache(req)
    }

    /// The work in hand may be waiting for these, and no more of them come once the programs have been held up.
    fn passes_the_gate(&self, req: &Request) -> bool {
        req.is_write_back() || matches!(req.opcode(), Opcode::Release | Opcode::Releasedir) || self.0.kernel.is_the_helper(req.pid())
    }

    /// `umount` waits for this.
    fn destroy(&self) {
        let (closing, closed) = std::sync::mpsc::channel();
        let tell = self.0.on_unmount.lock().take();
        if tell.is_some_and(|tell| tell.send(closing).is_ok()) {
            _ = closed.recv();
        }
    }

    fn interrupt(&self, id: RequestId) -> bool {
        self.0.lock_waits.interrupt(id)
    }

    fn core_of(&self, thread: u32) -> Option<usize> {
        crate::callers::last_core(thread)
    }

    fn forget(&self, id: INodeNo, lookups: u64) {
        self.0.past.forget(id, lookups);
        self.0.kernel.forget(id, lookups);
    }

    fn lookup(&self, req: &Request, dir: INodeNo, name: &OsStr, reply: ReplyEntry) {
        if dir == HELPER_DIRECTORY && let Some(uid) = req.uid()
            && let Some(HelperLookup::File(id @ (CANARY | TWIN))) = self.0.kernel.helper_lookup(uid, (dir, name.as_bytes())) {
            return Canary::answer_lookup(id, reply);
        }
        let (name, pid) = (name_of(name), req.pid());
        if self.0.past.may_have(dir, &name) {
            let find = move |call: Call, name| call.find_in_past(dir, name);
            let instead = move |it| snapshots::Found::Present(pid, Box::new(it));
            return self.0.serve_anybody(req, reply, move |call| call.look_up_sparing_mounts((dir, name), find, instead));
        }
        let find = move |call: Call, name| call.find(dir, name);
        self.0.serve_anybody(req, reply, move |call| {
            call.look_up_sparing_mounts((dir, name), find, identity).map_ok(move |it| (pid, it))
        });
    }

    fn mknod(&self, req: &Request, dir: INodeNo, name: &OsStr, kind: FileType, mode: Mode, umask: Mode, rdev: u32, reply: ReplyEntry) {
        self.make(req, dir, name, new_node(convert::kind(kind), mode, rdev), umask, reply);
    }

    fn mkdir(&self, req: &Request, dir: INodeNo, name: &OsStr, mode: Mode, umask: Mode, reply: ReplyEntry) {
        self.make(req, dir, name, new_node(Kind::Directory, mode, 0), umask, reply);
    }

    fn symlink(&self, req: &Request, dir: INodeNo, name: &OsStr, target: &Path, reply: ReplyEntry) {
        let target = Bytes::copy_from_slice(target.as_os_str().as_bytes());
        self.make(req, dir, name, NewNode { kind: Kind::Symlink, mode: 0o777, rdev: 0, target }, Mode::empty(), reply);
    }

    fn link(&self, req: &Request, id: INodeNo, dir: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let name = name_of(name);
        self.0.serve_checked(req, reply, IfNeededIn(dir), move |call| {
            call.clone().under_the_kernels_locks(call.link(id, dir, name.clone()))
        });
    }

    fn unlink(&self, req: &Request, dir: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let name = name_of(name);
        self.0.serve_checked(req, reply, IfNeededIn(dir), move |call| {
            let removal = call.clone().sparing_mounts(vec![(dir, name.clone())], call.clone().unlink(dir, name.clone()));
            call.under_the_kernels_locks(removal)
        });
    }

    fn rmdir(&self, req: &Request, dir: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let name = name_of(name);
        self.0.serve_checked(req, reply, IfNeededIn(dir), move |call| {
            let removal = call.clone().sparing_mounts(vec![(dir, name.clone())], call.clone().rmdir(dir, name.clone()));
            call.under_the_kernels_locks(removal)
        });
    }

    fn rename(&self, req: &Request, dir: INodeNo, name: &OsStr, to_dir: INodeNo, to_name: &OsStr,
              flags: RenameFlags, reply: ReplyEmpty) {
        let (from, to) = ((dir, name_of(name)), (to_dir, name_of(to_name)));
        self.0.serve_checked(req, reply, IfNeededIn(to_dir), move |call| {
            let rename = call.clone().rename(from.clone(), to.clone(), flags);
            call.clone().under_the_kernels_locks(call.sparing_mounts(vec![from.clone(), to.clone()], rename))
        });
    }

    fn readlink(&self, req: &Request, id: INodeNo, reply: ReplyData) {
        if is_past(id) { return self.0.serve(req, reply, |call| call.past_readlink(id)) }
        self.0.kernel.note_no_rename(req.pid());
        self.0.serve(req, reply, |call| call.readlink(id));
    }

    fn getattr(&self, req: &Request, id: INodeNo, file: Option<FileHandle>, reply: ReplyAttr) {
        if is_past(id) { return self.0.serve(req, reply, |call| call.tell_attributes(id, file)) }
        self.0.kernel.note_check(req.pid(), id);
        self.0.kernel.note_no_rename(req.pid());
        let tell = |call: Call| call.tell_attributes(id, file);
        if id == INodeNo::ROOT { self.0.serve_anybody(req, reply, tell) } else { self.0.serve(req, reply, tell) }
    }

    fn setattr(&self, req: &Request, id: INodeNo, set: rankfs_fuse::SetAttr, file: Option<FileHandle>, reply: ReplyAttr) {
        if is_past(id) { return self.settle::<Attr>(req, reply, Err(Errno::ReadOnly)) }
        self.0.kernel.note_no_rename(req.pid());
        let set = convert::set_attr(set, file.is_some());
        let has_looked = self.0.kernel.use_look_for_capabilities(id, req.pid());
        if file.is_some() && let Some(size) = set.size && !has_looked {
            return self.0.serve(req, reply, |call| call.refuse_truncation(id, size));
        }
        self.0.serve_checked(req, reply, Groups::to_set(&set), move |call| call.setattr(id, set));
    }

    fn statfs(&self, req: &Request, id: INodeNo, reply: ReplyStatfs) {
        self.0.kernel.note_no_rename(req.pid());
        self.0.serve_anybody(req, reply, move |call| call.statfs(id));
    }

    fn getxattr(&self, req: &Request, id: INodeNo, name: &OsStr, room: u32, reply: ReplyXattr) {
        if is_past(id) {
            let name = name_of(name);
            return self.0.serve_checked(req, reply, OnceRefused, move |call| call.past_getxattr(id, name.clone(), room));
        }
        if let Some(which) = Which::named(name.as_bytes()) {
            return self.0.serve(req, reply, |call| call.get_acl(id, which, room));
        }
        let name = name_of(name);
        if *name == *STATE.as_bytes() {
            return reply.answer(&self.0, Xattr { bytes: self.0.state().to_string().into(), room });
        }
        if *name == *FILE_CAPABILITIES && room == 0 { self.0.kernel.note_look_for_capabilities(id, req.pid()) }
        self.0.serve_checked(req, reply, OnceRefused, move |call| call.getxattr(id, name.clone(), room));
    }

    fn listxattr(&self, req: &Request, id: INodeNo, room: u32, reply: ReplyXattr) {
        if is_past(id) {
            return self.0.serve_checked(req, reply, OnceRefused, move |call| call.past_listxattrs(id, room));
        }
        self.0.kernel.note_no_rename(req.pid());
        self.0.serve_checked(req, reply, OnceRefused, move |call| call.listxattrs(id, room));
    }

    fn setxattr(&self, req: &Request, id: INodeNo, name: &OsStr, value: &[u8], flags: XattrFlags, reply: ReplyEmpty) {
        let (name, value) = (name_of(name), Some(Bytes::copy_from_slice(value)));
        let groups = Groups::to_set_xattr(&name);
        self.0.serve_checked(req, reply, groups, move |call| call.setxattr(id, name.clone(), value.clone(), flags));
    }

    fn removexattr(&self, req: &Request, id: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let (name, flags) = (name_of(name), XattrFlags::XATTR_REPLACE);
        if self.0.kernel.is_fence(&name) { return self.0.serve(req, reply, |call| call.fence(id)) }
        self.0.serve_checked(req, reply, OnceRefused, move |call| call.setxattr(id, name.clone(), None, flags));
    }

    fn create(&self, req: &Request, dir: INodeNo, name: &OsStr, mode: Mode, umask: Mode, flags: OpenFlags, reply: ReplyCreate) {
        let (name, groups) = (name_of(name), Groups::to_make(dir, mode.bits()));
        self.0.serve_checked(req, reply, groups, move |call| {
            call.clone().under_the_kernels_locks(call.create_or_follow(dir, name.clone(), mode.bits(), umask.bits(), flags.0))
        });
    }

    fn tmpfile(&self, req: &Request, dir: INodeNo, mode: Mode, umask: Mode, flags: OpenFlags, reply: ReplyCreate) {
        let groups = Groups::to_make(dir, mode.bits());
        self.0.serve_checked(req, reply, groups, move |call| call.create_unnamed(dir, mode.bits(), umask.bits(), flags.0));
    }

    fn open(&self, req: &Request, id: INodeNo, flags: OpenFlags, reply: ReplyOpen) {
        if is_past(id) {
            return self.0.serve_checked(req, reply, OnceRefused, move |call| call.past_open(id, flags.0));
        }
        self.0.kernel.note_no_rename(req.pid());
        if self.0.kernel.is_helpers_opening(req.pid(), flags.0) {
            return reply.opened(NO_OPENING, FopenFlags::FOPEN_KEEP_CACHE | FopenFlags::FOPEN_NOFLUSH);
        }
        self.0.serve_checked(req, reply, OnceRefused, move |call| call.open(id, flags.0));
    }

    fn read(&self, req: &Request, id: INodeNo, file: FileHandle, offset: u64, length: u32, flags: OpenFlags,
            owner: Option<LockOwner>, reply: ReplyData) {
        if is_past(id) { return self.0.serve(req, reply, |call| call.past_read(file, offset, length)) }
        if id == CANARY { return reply.data(&canary::CONTENTS) }
        // Only a read that goes round the cache names its owner.
        let (fills_cache, is_the_helpers) = (owner.is_none(), file == NO_OPENING);
        let file = if is_the_helpers && fills_cache { self.0.streams.opening_of(id).unwrap_or(file) } else { file };
        let (runtime, is_direct) = (self.0.runtime_for(length), flags.0 & libc::O_DIRECT != 0);
        self.0.serve_on(runtime, IfKilled::Abandon, req, reply, |call| call.read(file, offset, length, (fills_cache, is_the_helpers), is_direct));
    }

    fn write(&self, req: &Request, id: INodeNo, file: FileHandle, offset: u64, data: &[u8], how: WriteFlags,
             flags: OpenFlags, owner: Option<LockOwner>, reply: ReplyWrite) {
        if id == CANARY { return self.0.canary.hold(reply) }
        let (source, data) = (Source::of(how, flags, owner), Bytes::copy_from_slice(data));
        let Some(reply) = (if source == Source::Mapping { Some(reply) } else { self.0.admit(req, reply) }) else { return };
        let if_killed = if source == Source::Mapping { IfKilled::Finish } else { IfKilled::Abandon };
        self.0.serve_on(self.0.runtime_for(0), if_killed, req, reply, |call| call.write(file, offset, source, data));
    }

    fn fallocate(&self, req: &Request, _: INodeNo, file: FileHandle, offset: u64, length: u64,
                 flags: FallocateFlags, reply: ReplyEmpty) {
        self.0.serve(req, reply, |call| call.fallocate(file, offset..offset.saturating_add(length), flags));
    }

    fn lseek(&self, req: &Request, id: INodeNo, file: FileHandle, offset: u64, whence: Whence, reply: ReplyLseek) {
        if is_past(id) { return self.0.serve(req, reply, |call| call.past_seek(file, offset, whence)) }
        self.0.serve(req, reply, |call| call.seek(file, offset, whence));
    }

    fn flush(&self, req: &Request, id: INodeNo, file: FileHandle, owner: LockOwner, reply: ReplyEmpty) {
        if is_past(id) { return self.settle(req, reply, Ok(())) }
        self.0.kernel.note_close(id, req.pid());
        if self.0.sealed.kernel_decides { return never_ask_again(reply) }
        // It waits for no limit and no directory's lock first, or a killed process's would be dropped before it had begun.
        self.0.serve_on(self.0.runtime_for(0), IfKilled::Abandon, req, reply, |call| call.flush(file, owner.0));
    }

    fn fsync(&self, req: &Request, id: INodeNo, file: FileHandle, reply: ReplyEmpty) {
        if is_past(id) { return self.settle(req, reply, Ok(())) }
        if self.0.sealed.kernel_decides { return never_ask_again(reply) }
        self.0.serve_anybody(req, reply, |call| call.fsync(file));
    }

    fn release(&self, req: &Request, id: INodeNo, file: FileHandle, reply: ReplyEmpty) {
        if is_past(id) { return self.release_past(req, file, reply) }
        reply.ok();
        self.0.serve_on(self.0.runtime_for(0), IfKilled::Finish, req, Answered, |call| call.release(file));
    }

    fn syncfs(&self, req: &Request, reply: ReplyEmpty) {
        self.0.serve_anybody(req, reply, |call| async move {
            // For `syncfs` the kernel has sent the dirty pages by now. For `sync` it has only begun to.
            call.mount.kernel.write_all_back().await;
            let hears = async { call.is_listening().await && crate::callers::syncs_the_machine(call.pid).await != Ok(true) };
            call.mount.files.sync_as(&call.caller, hears).await
        });
    }

    fn getlk(&self, req: &Request, id: INodeNo, file: FileHandle, owner: LockOwner, first: u64, last: u64,
             kind: LockType, reply: ReplyLock) {
        if is_past(id) { return self.settle(req, reply, Ok(None)) }
        let lock = convert::file_lock(LockFamily::Fcntl, kind, owner.0, 0, first, last);
        self.0.serve(req, reply, |call| call.test_lock(file, lock));
    }

    fn setlk(&self, req: &Request, id: INodeNo, file: FileHandle, owner: LockOwner, first: u64, last: u64,
             kind: LockType, pid: u32, waits: bool, reply: ReplyEmpty) {
        if is_past(id) { return self.settle(req, reply, Ok(())) }
        let lock = convert::file_lock(LockFamily::Fcntl, kind, owner.0, pid, first, last);
        self.0.serve(req, reply, |call| call.lock(file, lock, waits.then(|| (req.request_id(), req.to_bytes()))));
    }

    fn flock(&self, req: &Request, id: INodeNo, file: FileHandle, owner: LockOwner, kind: LockType, pid: u32,
             waits: bool, reply: ReplyEmpty) {
        if is_past(id) { return self.settle(req, reply, Ok(())) }
        let lock = convert::file_lock(LockFamily::Flock, kind, owner.0, pid, 0, u64::MAX);
        self.0.serve(req, reply, |call| call.lock(file, lock, waits.then(|| (req.request_id(), req.to_bytes()))));
    }

    fn opendir(&self, req: &Request, id: INodeNo, flags: OpenFlags, reply: ReplyOpen) {
        if is_past(id) {
            return self.0.serve_checked(req, reply, OnceRefused, move |call| call.past_opendir(id));
        }
        self.0.kernel.note_no_rename(req.pid());
        if self.0.sealed.kernel_decides { return never_ask_again(reply) }
        match self.0.kernel.fixed(id) {
            Some(node) => self.0.serve_checked(req, reply, OnceRefused, move |call| call.opendir_sealed(node.clone())),
            None => self.0.serve_checked(req, reply, OnceRefused, move |call| call.opendir(id, flags.0)),
        }
    }

    fn readdir(&self, req: &Request, id: INodeNo, dir: FileHandle, offset: u64, reply: ReplyDirectory) {
        if is_past(id) { return self.0.serve(req, reply, |call| call.past_readdir(id, dir, offset, false)) }
        self.0.kernel.note_no_rename_into(id);
        match dir {
            NO_OPENING => self.0.serve_checked(req, reply, OnceRefused, move |call| call.readdir_sealed(id, offset)),
            _ => self.0.serve(req, reply, |call| call.readdir(dir, offset, false)),
        }
    }

    fn readdirplus(&self, req: &Request, id: INodeNo, dir: FileHandle, offset: u64, reply: ReplyDirectoryPlus) {
        if is_past(id) { return self.0.serve(req, reply, |call| call.past_readdir(id, dir, offset, true)) }
        self.0.kernel.note_no_rename_into(id);
        match dir {
            NO_OPENING => self.0.serve_checked(req, reply, OnceRefused, move |call| call.readdir_sealed(id, offset)),
            _ => self.0.serve(req, reply, |call| call.readdir(dir, offset, true)),
        }
    }

    fn fsyncdir(&self, req: &Request, id: INodeNo, dir: FileHandle, reply: ReplyEmpty) {
        if is_past(id) { return self.settle(req, reply, Ok(())) }
        self.0.serve_anybody(req, reply, |call| call.fsyncdir(id, dir));
    }

    fn releasedir(&self, req: &Request, id: INodeNo, dir: FileHandle, reply: ReplyEmpty) {
        if is_past(id) { return self.release_past(req, dir, reply) }
        reply.ok();
        self.0.serve(req, Answered, |call| call.releasedir(id, dir));
    }
}
