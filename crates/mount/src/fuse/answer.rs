//! Replies. What the kernel must later forget or release is counted here, so that a call whose process
//! was killed leaves nothing behind.

use std::{ffi::OsStr, os::unix::ffi::OsStrExt, time::Duration};

use bytes::Bytes;
use rankfs_client::{StatFs, file::Listing};
use rankfs_fuse::{
    FileAttr, FopenFlags, Generation, LockType, ReplyAttr, ReplyCreate, ReplyData, ReplyDirectory,
    ReplyDirectoryPlus, ReplyEmpty, ReplyEntry, ReplyLock, ReplyLseek, ReplyOpen, ReplyStatfs, ReplyWrite,
    ReplyXattr,
};
use rankfs_proto::{
    Attr,
    lock::{FileLock, LockMode},
    name::MAX_NAME,
};

use crate::{
    convert::{self, LAST_OFFSET},
    kernel_cache::Found,
    live::{Locked, OpenDirectory, OpenFile, Unlinked, Xattr},
    serve::Shared,
};

/// The kernel asks again each time, and the client's cache answers.
pub const NO_CACHING: Duration = Duration::ZERO;
pub const FOR_GOOD: Duration = Duration::from_secs(u32::MAX as u64);
/// Inode numbers are never reused.
pub const GENERATION: Generation = Generation(0);

pub trait Fail: Send + 'static {
    /// False for a request that only tidies up, which a mount does even when it has stopped.
    const IS_AWAITED: bool = true;

    fn fail(self, errno: rankfs_fuse::Errno);

    /// Has the request served again from these bytes, by this process or its successor.
    fn put_back(self, mount: &Shared, request: Vec<u8>);
}

macro_rules! can_fail {
    ($($reply:ty),*) => {$(
        impl Fail for $reply {
            fn fail(self, errno: rankfs_fuse::Errno) {
                self.error(errno);
            }

            fn put_back(self, mount: &Shared, request: Vec<u8>) {
                self.withhold();
                mount.gate().put_back(request);
            }
        }
    )*};
}

can_fail!(ReplyAttr, ReplyCreate, ReplyData, ReplyDirectory, ReplyDirectoryPlus, ReplyEmpty);
can_fail!(ReplyEntry, ReplyLock, ReplyLseek, ReplyOpen, ReplyStatfs, ReplyWrite, ReplyXattr);

pub trait Answer<T>: Fail {
    /// What lets a killed caller go. It never sees this, but the kernel does, and after any other error of a look-up
    /// it drops the name.
    const IF_KILLED: rankfs_fuse::Errno = rankfs_fuse::Errno::EINTR;

    fn answer(self, mount: &Shared, value: T);
}

impl Answer<()> for ReplyEmpty {
    fn answer(self, _: &Shared, (): ()) {
        self.ok();
    }
}

/// For a request that has been answered before its work.
pub struct Answered;

impl Fail for Answered {
    const IS_AWAITED: bool = false;

    fn fail(self, _: rankfs_fuse::Errno) {}

    fn put_back(self, _: &Shared, _: Vec<u8>) {
        unreachable!("it waits for no lock");
    }
}

impl Answer<()> for Answered {
    fn answer(self, _: &Shared, (): ()) {}
}

impl Answer<Unlinked> for ReplyEmpty {
    /// Here it is after EINTR that the kernel drops the name, with whatever is mounted below it. Anybody could cause that.
    const IF_KILLED: rankfs_fuse::Errno = rankfs_fuse::Errno::EIO;

    fn answer(self, _: &Shared, unlinked: Unlinked) {
        match unlinked {
            Unlinked::Yes => self.ok(),
            Unlinked::NotYet => self.error(rankfs_fuse::Errno::ESTALE),
        }
    }
}

impl Answer<Locked> for ReplyEmpty {
    fn answer(self, mount: &Shared, locked: Locked) {
        match locked {
            Locked::Yes => self.ok(),
            Locked::Interrupted => self.error(rankfs_fuse::Errno::EINTR),
            Locked::PutAside(request) => self.put_back(mount, request),
            Locked::Deadlock => self.error(rankfs_fuse::Errno::EDEADLK),
        }
    }
}

impl Answer<Found> for ReplyEntry {
    fn answer(self, mount: &Shared, found: Found) {
        self.entry(&NO_CACHING, &remember(mount, found), GENERATION);
    }
}

/// For a change of attributes, whose answer the kernel keeps and shows to nobody.
impl Answer<Attr> for ReplyAttr {
    fn answer(self, mount: &Shared, attr: Attr) {
        self.attr(
            &NO_CACHING,
            &mount.attr_to_keep(convert::shown(attr.handle.ino), &attr.core, &attr.counts),
        );
    }
}

impl Answer<Bytes> for ReplyData {
    fn answer(self, _: &Shared, bytes: Bytes) {
        self.data(&bytes);
    }
}

impl Answer<Option<Bytes>> for ReplyData {
    fn answer(self, mount: &Shared, bytes: Option<Bytes>) {
        match bytes {
            Some(bytes) => self.answer(mount, bytes),
            None => self.error(rankfs_fuse::Errno::EINTR),
        }
    }
}

impl Answer<Option<u32>> for ReplyWrite {
    fn answer(self, _: &Shared, length: Option<u32>) {
        match length {
            Some(length) => self.written(length),
            None => self.error(rankfs_fuse::Errno::EINTR),
        }
    }
}

impl Answer<Option<u64>> for ReplyLseek {
    fn answer(self, _: &Shared, found: Option<u64>) {
        match found {
            Some(offset) => self.offset(offset),
            None => self.error(rankfs_fuse::Errno::ENXIO),
        }
    }
}

impl Answer<OpenFile> for ReplyOpen {
    fn answer(self, mount: &Shared, file: OpenFile) {
        let flags = file.flags(mount);
        self.opened(mount.open_files.insert(file), flags);
    }
}

impl Answer<(Found, OpenFile)> for ReplyCreate {
    fn answer(self, mount: &Shared, (found, mut file): (Found, OpenFile)) {
        let mut attr = remember(mount, found);
        if file.may_be_for_a_core_dump() {
            // With the spare link the kernel would leave it empty.
            attr.nlink = 1;
        }
        file.join_pages(mount);
        let flags = file.flags(mount);
        self.created(&NO_CACHING, &attr, GENERATION, mount.open_files.insert(file), flags);
    }
}

impl Answer<OpenDirectory> for ReplyOpen {
    fn answer(self, mount: &Shared, directory: OpenDirectory) {
        self.opened(mount.open_directories.insert(directory), FopenFlags::empty());
    }
}

impl Answer<Listing> for ReplyDirectory {
    fn answer(mut self, _: &Shared, listing: Listing) {
        listing.entries().any(|(next, name, entry)| {
            self.add(
                convert::shown(entry.handle.ino),
                next,
                convert::file_type(entry.kind),
                OsStr::from_bytes(name),
            )
        });
        self.ok();
    }
}

/// The attributes have gone into the client's cache, where a revoke can reach them.
impl Answer<Listing> for ReplyDirectoryPlus {
    fn answer(mut self, _: &Shared, listing: Listing) {
        listing.entries().any(|(next, name, entry)| {
            let (id, file_type) = (convert::shown(entry.handle.ino), convert::file_type(entry.kind));
            self.add_without_attr(id, next, file_type, OsStr::from_bytes(name))
        });
        self.ok();
    }
}

impl Answer<Xattr> for ReplyXattr {
    fn answer(self, _: &Shared, Xattr { bytes, room }: Xattr) {
        match room {
            0 => self.size(bytes.len() as u32),
            _ if bytes.len() > room as usize => self.error(rankfs_fuse::Errno::ERANGE),
            _ => self.data(&bytes),
        }
    }
}

impl Answer<Option<FileLock>> for ReplyLock {
    fn answer(self, _: &Shared, in_the_way: Option<FileLock>) {
        let Some(lock) = in_the_way else { return self.locked(0, 0, LockType::Unlock, 0) };
        let kind = if lock.mode == LockMode::Shared { LockType::Read } else { LockType::Write };
        self.locked(lock.first, lock.last.min(LAST_OFFSET), kind, lock.pid);
    }
}

impl Answer<StatFs> for ReplyStatfs {
    fn answer(self, _: &Shared, stat: StatFs) {
        const BLOCK: u32 = 4096;
        let (total, free) = (stat.total_bytes / u64::from(BLOCK), stat.free_bytes / u64::from(BLOCK));
        // Where nothing limits the inodes but space, each free block counts as a free inode.
        let (unused, inodes) =
            (free + stat.unbacked_bytes / u64::from(BLOCK), stat.free_inodes.unwrap_or(free));
        self.statfs(
            total,
            unused,
            free,
            stat.inodes.saturating_add(inodes),
            inodes,
            BLOCK,
            MAX_NAME as u32,
            BLOCK,
        );
    }
}

pub fn remember(mount: &Shared, found: Found) -> FileAttr {
    let core = found.core.clone();
    let (id, counts) = mount.kernel.remember(found);
    mount.attr_to_keep(id, &core, &counts)
}
