//! Opening, reading and writing files.

use std::{
    ops::Range,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use bytes::Bytes;
use fuser::{FallocateFlags, FileHandle, FopenFlags, INodeNo, OpenFlags, WriteFlags};
use rankfs_client::file::{Access, File};
use rankfs_proto::{Errno, Name};

use super::handover::Locking;
use crate::{
    kernel::{Found, Version},
    serve::{Call, Result, Shared},
};

/// Linux sets this among the flags when `execve` opens a program.
const FMODE_EXEC: i32 = 0x20;

/// Where a write comes from.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Source {
    /// A program's own call, which has `O_APPEND` or not, and `O_SYNC` or `O_DSYNC` or neither.
    Program { appends: bool, syncs: bool },
    /// A page goes back where it came from, whatever the file was opened for, and whoever sends it.
    Mapping,
}

impl Source {
    pub fn of(how: WriteFlags, flags: OpenFlags) -> Source {
        if how.contains(WriteFlags::FUSE_WRITE_CACHE) {
            return Source::Mapping;
        }
        Source::Program { appends: flags.0 & libc::O_APPEND != 0, syncs: flags.0 & libc::O_DSYNC != 0 }
    }
}

pub struct OpenFile {
    pub(super) file: File,
    pub(super) id: INodeNo,
    /// The version of the contents when it was opened.
    version: Version,
    /// It goes round the page cache. Through that the kernel would cut an append in two where a page ends, would
    /// keep the bytes at its own guess of their place, and could show zeros at the end of a log that is growing.
    is_direct: bool,
    /// It writes round the cache, and later openings must follow it there. Either it appends, or it made the file and
    /// only writes: the next `open` would drop a maker's pages anyway, and through them a write that begins inside a
    /// page, as most of `tar`'s do, takes two requests.
    is_direct_writer: bool,
    /// It was opened with `O_TRUNC`, and nothing has shown yet that the `open` has returned.
    is_emptying: AtomicBool,
    /// It was opened with `O_SYNC` or `O_DSYNC`.
    syncs: bool,
    /// It was opened by a name in a sealed tree, so the kernel has nothing to renew.
    pub(super) is_sealed: bool,
    pub(super) locking: Locking,
}

impl OpenFile {
    fn new(call: &Call, file: File, version: Version, flags: i32) -> OpenFile {
        let mount = &call.mount;
        let id = mount.kernel.id(file.handle().ino);
        let appends = flags & libc::O_APPEND != 0;
        let is_direct = appends
            || mount.kernel.has_direct_writer(id)
            || (flags & libc::O_ACCMODE == libc::O_RDONLY && mount.kernel.is_shared_log(id));
        OpenFile {
            id,
            file,
            version,
            is_direct,
            is_direct_writer: appends && mount.kernel.may_share_directly(),
            is_emptying: false.into(),
            syncs: flags & libc::O_DSYNC != 0,
            is_sealed: false,
            locking: Locking::new(call, Access::from_flags(flags)),
        }
    }

    pub fn flags(&self, mount: &Shared) -> FopenFlags {
        if self.is_sealed {
            // Without a flush, an `fcntl` lock lasts until the release. It is a read lock, in nobody's way.
            return FopenFlags::FOPEN_KEEP_CACHE | FopenFlags::FOPEN_NOFLUSH;
        }
        if self.is_direct_writer {
            mount.kernel.add_direct_writer(self.id);
        }
        let unchanged = mount.kernel.has_only_pages_of(self.id, self.version);
        let mut flags = FopenFlags::empty();
        flags.set(FopenFlags::FOPEN_KEEP_CACHE, unchanged);
        flags.set(FopenFlags::FOPEN_DIRECT_IO, self.is_direct);
        flags
    }

    /// For a program's call on the opening, which shows that its `open` has returned.
    fn note_in_use(&self, mount: &Shared) {
        if self.is_emptying.swap(false, Relaxed) {
            mount.kernel.end_emptying(self.id);
        }
    }
}

impl Call {
    pub async fn create(self, dir: INodeNo, name: Name, mode: u16, flags: i32) -> Result<(Found, OpenFile)> {
        self.check_job()?;
        let losses = self.mount.files.losses();
        let (place, access) = ((self.handle(dir)?, &*name), Access::from_flags(flags));
        match self.mount.files.create(&self.caller, place, mode, access, flags & libc::O_EXCL != 0).await {
            Ok((file, attr)) => {
                let mut open = OpenFile::new(&self, file, Version { losses, file: attr.core.version }, flags);
                if !access.read
                    && !open.is_direct
                    && attr.core.version == 0
                    && self.mount.kernel.may_share_directly()
                {
                    (open.is_direct_writer, open.is_direct) = (true, true);
                }
                Ok((Found::new(dir, name, attr), open))
            }
            Err(errno) => Err(errno),
        }
    }

    pub async fn open(mut self, id: INodeNo, flags: i32) -> Result<OpenFile> {
        let access = Access { execute: flags & FMODE_EXEC != 0, ..Access::from_flags(flags) };
        if access.truncate {
            self.check_job()?;
            self.learn_groups_if_set_gid(id);
        }
        let losses = self.mount.files.losses();
        if let Some(node) = self.mount.kernel.sealed(id) {
            let (file, version) =
                (self.open_sealed(&node, access)?, Version { losses, file: node.attr.core.version });
            return Ok(OpenFile { id, is_sealed: true, ..OpenFile::new(&self, file, version, flags) });
        }
        let (file, core) = self.mount.files.open(&self.caller, self.handle(id)?, access).await?;
        let open = OpenFile::new(&self, file, Version { losses, file: core.version }, flags);
        if access.truncate {
            open.is_emptying.store(true, Relaxed);
            self.mount.kernel.begin_emptying(id);
        } else if access.read {
            self.refresh_size(&open, core).await;
        }
        Ok(open)
    }

    pub async fn read(self, file: FileHandle, offset: u64, length: u32) -> Result<Bytes> {
        let open = self.mount.open_files.get(file)?;
        open.note_in_use(&self.mount);
        // By its first read, the kernel has dropped what it had to.
        self.mount.kernel.note_no_pages_before(open.id, open.version);
        self.mount.kernel.note_read(open.id);
        self.read_file(open.id, &open.file, offset, length).await
    }

    pub async fn read_file(&self, id: INodeNo, file: &File, offset: u64, length: u32) -> Result<Bytes> {
        let mut last_end = None;
        loop {
            let bytes = file.read(offset, length as usize).await.inspect_err(|errno| {
                let (path, ino) = (self.mount.kernel.path(id), file.handle().ino);
                tracing::error!("cannot read {path} (inode {ino}) at {offset}: {errno}");
            })?;
            let end = offset + bytes.len() as u64;
            if bytes.len() == length as usize {
                return Ok(bytes);
            }
            // If the kernel has heard meanwhile that the file has grown, it would show the difference as zeros.
            let may_have_grown = self.mount.kernel.note_short_read(id, end);
            if !may_have_grown || last_end.replace(end) == Some(end) {
                return Ok(bytes);
            }
        }
    }

    /// For an append, `offset` is only where the kernel believes that the file ends.
    pub async fn write(mut self, file: FileHandle, offset: u64, source: Source, data: Bytes) -> Result<u32> {
        let (open, length) = (self.mount.open_files.get(file)?, data.len());
        if source != Source::Mapping {
            self.learn_groups_if_set_gid(open.id);
        }
        match source {
            Source::Program { appends, syncs } => {
                open.note_in_use(&self.mount);
                // `RWF_NOAPPEND` shows only in this way.
                let appends = appends && !self.mount.kernel.surely_ends_after(open.id, offset);
                if appends {
                    self.mount.kernel.note_append(open.id);
                }
                self.check_job()?;
                open.file.write_as(Some(&self.caller), (!appends).then_some(offset), data).await?;
                self.mount.jobs.note_write(open.file.handle().ino, file, self.process());
                // The kernel does these two things only for a write that goes through its cache.
                if open.is_direct {
                    self.mount.kernel.drop_overwritten_pages(open.id, offset, appends).await?;
                    if syncs {
                        open.file.fsync_as(&self.caller, self.is_listening()).await?;
                    }
                } else {
                    self.mount.kernel.note_cached_write(open.id);
                }
            }
            // The file may have been closed already, and then `munmap` waits for nothing that comes after this.
            Source::Mapping => {
                open.file.write_as(None, Some(offset), data).await?;
                open.file.flush().await?;
            }
        }
        self.mount.kernel.note_write(open.id, self.pid, offset + length as u64);
        Ok(length as u32)
    }

    /// It sets no space aside: blocks are never written in place.
    pub async fn fallocate(
        mut self,
        file: FileHandle,
        range: Range<u64>,
        flags: FallocateFlags,
    ) -> Result<()> {
        let zeroing = FallocateFlags::FALLOC_FL_PUNCH_HOLE | FallocateFlags::FALLOC_FL_ZERO_RANGE;
        if !(zeroing | FallocateFlags::FALLOC_FL_KEEP_SIZE).contains(flags) {
            return Err(Errno::Unsupported);
        }
        let min_size = if flags.contains(FallocateFlags::FALLOC_FL_KEEP_SIZE) { 0 } else { range.end };
        let zero = if flags.intersects(zeroing) { range } else { 0..0 };
        let open = self.mount.open_files.get(file)?;
        self.learn_groups_if_set_gid(open.id);
        self.check_job()?;
        open.file.allocate(&self.caller, min_size, zero).await?;
        if open.syncs || self.mount.client.is_synchronous() {
            open.file.fsync_as(&self.caller, self.is_listening()).await?;
        }
        Ok(())
    }

    /// Comes with every `close`. Even a read-only file needs it, for its `fcntl` locks end here.
    pub async fn flush(self, file: FileHandle, lock_owner: u64) -> Result<()> {
        let open = self.mount.open_files.get(file)?;
        open.note_in_use(&self.mount);
        let (unlocked, flushed) =
            futures::join!(self.unlock_owner(&open, lock_owner), self.flush_writes(&open));
        flushed.and(unlocked)
    }

    pub async fn fsync(self, file: FileHandle) -> Result<()> {
        self.mount.open_files.get(file)?.file.fsync_as(&self.caller, self.is_listening()).await
    }

    /// Comes after the last `close` and `munmap`. Nobody hears of an error.
    pub async fn release(self, file: FileHandle) -> Result<()> {
        let open = self.mount.open_files.remove(file)?;
        open.note_in_use(&self.mount);
        if open.is_direct_writer {
            self.mount.kernel.remove_direct_writer(open.id);
        }
        let (unlocked, flushed) = futures::join!(self.unlock_opening(file, &open), self.flush_writes(&open));
        flushed.and(unlocked)
    }
}
