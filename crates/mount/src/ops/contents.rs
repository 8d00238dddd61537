//! Opening, reading and writing files.

use std::{
    ops::Range,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::Poll,
};

use bytes::Bytes;
use fuser::{FallocateFlags, FileHandle, FopenFlags, INodeNo, OpenFlags, WriteFlags};
use rankfs_client::file::{Access, File};
use rankfs_proto::{Errno, Handle, Name, probe::Breach};

use super::{handover::Locking, refresh::Following, writes::Writes};
use crate::{
    kernel::{Found, PATIENCE_UNDER_A_LOCK, PrivilegedProgram, Version},
    process::Reading,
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
    access: Access,
    /// It goes round the page cache. Through that the kernel would cut an append in two where a page ends, would
    /// keep the bytes at its own guess of their place, and could show zeros at the end of a file whose size changes.
    pub(super) is_direct: bool,
    pub(super) writes: tokio::sync::Mutex<Writes>,
    /// It has appended since it was last flushed or synced.
    pub(super) has_appended: AtomicBool,
    /// It was opened with `O_SYNC` or `O_DSYNC`.
    syncs: bool,
    /// If it is being run, with rights of its own.
    program: Option<Arc<PrivilegedProgram>>,
    /// It was opened by a name in a sealed tree, so the kernel has nothing to renew.
    pub(super) is_sealed: bool,
    pub(super) locking: Locking,
    pub(super) following: Following,
}

impl OpenFile {
    fn new(call: &Call, file: File, version: Version, flags: i32, is_direct: bool) -> OpenFile {
        let kernel = &call.mount.kernel;
        let access = Access { execute: flags & FMODE_EXEC != 0, ..Access::from_flags(flags) };
        OpenFile {
            id: kernel.id(file.handle().ino),
            file,
            version,
            access,
            is_direct,
            writes: Writes::default().into(),
            has_appended: false.into(),
            syncs: flags & libc::O_DSYNC != 0,
            program: None,
            is_sealed: false,
            locking: Locking::new(call, access),
            following: Following::default(),
        }
    }

    /// For a directory, of which the kernel has nothing that a lock must renew.
    pub(super) fn only_to_lock(call: &Call, dir: Handle) -> OpenFile {
        let (file, version) =
            (call.mount.files.open_to_lock(&call.caller, dir), Version { losses: 0, file: 0 });
        OpenFile { is_sealed: true, ..OpenFile::new(call, file, version, libc::O_RDONLY, false) }
    }

    /// Counts it as open, until its release.
    pub fn flags(&self, mount: &Shared) -> FopenFlags {
        if self.is_sealed {
            return FopenFlags::FOPEN_KEEP_CACHE;
        }
        mount.kernel.note_opening(self.id, self.access.read);
        if self.may_store() {
            mount.kernel.begin_keeping_originals(self.id);
        }
        let needs_own_pages = self.may_store() || self.program.is_some();
        let keeps = !needs_own_pages && mount.kernel.has_only_pages_of(self.id, self.version);
        let mut flags = FopenFlags::empty();
        flags.set(FopenFlags::FOPEN_KEEP_CACHE, keeps);
        flags.set(FopenFlags::FOPEN_DIRECT_IO, self.is_direct);
        flags
    }

    pub(super) fn reads_directly(&self) -> bool {
        self.access.read && self.is_direct
    }

    /// Whether it can have a mapping whose stores go to the file.
    pub(super) fn may_store(&self) -> bool {
        self.access.read && self.access.write
    }
}

impl Call {
    /// Whether a new opening is to go round the page cache. `id` is None for a file that is being made.
    async fn goes_round_cache(&self, id: Option<INodeNo>, flags: i32) -> bool {
        let kernel = &self.mount.kernel;
        if flags & libc::O_APPEND != 0 {
            return true;
        }
        // Older kernels could not map it, which only an appender can do without.
        if !kernel.maps_direct_files() || Breach::CachedReads.planted() || flags & FMODE_EXEC != 0 {
            return false;
        }
        // Through the cache a file that grows can show zeros, but round it a read that we cannot see can be lost.
        !Access::from_flags(flags).read
            || flags & libc::O_DIRECT != 0
            || id.is_some_and(|id| kernel.is_open_only_to_write(id))
            || self.mount.reading(self.pid).await == Reading::Plain
    }

    pub async fn create(self, dir: INodeNo, name: Name, mode: u16, flags: i32) -> Result<(Found, OpenFile)> {
        let losses = self.mount.files.losses();
        let (place, access) = ((self.handle(dir)?, &*name), Access::from_flags(flags));
        let is_direct = self.goes_round_cache(None, flags).await;
        match self.mount.files.create(&self.caller, place, mode, access, flags & libc::O_EXCL != 0).await {
            Ok((file, mut attr)) => {
                // Another client may just have moved a file here that the kernel has pages of.
                let id = self.mount.kernel.id(attr.handle.ino);
                if self.mount.kernel.may_have_pages(id) {
                    attr.core.size = self.mount.kernel.size_for_change(id, self.pid, attr.core.size).await;
                }
                let open =
                    OpenFile::new(&self, file, Version { losses, file: attr.core.version }, flags, is_direct);
                Ok((Found::new(dir, name, attr), open))
            }
            Err(errno) => Err(errno),
        }
    }

    /// The kernel leaves `O_TRUNC` out of the flags, and truncates the file afterwards.
    pub async fn open(self, id: INodeNo, flags: i32) -> Result<OpenFile> {
        let access = Access { execute: flags & FMODE_EXEC != 0, ..Access::from_flags(flags) };
        let losses = self.mount.files.losses();
        if let Some(node) = self.mount.kernel.sealed(id) {
            let (file, version) =
                (self.open_sealed(&node, access)?, Version { losses, file: node.attr.core.version });
            return Ok(OpenFile { id, is_sealed: true, ..OpenFile::new(&self, file, version, flags, false) });
        }
        // All openings of a file must share its pages, so the kernel is to look for the inode that has them.
        if self.mount.kernel.id(self.handle(id)?.ino) != id {
            self.mount.kernel.until_probes_end().await;
            return Err(Errno::Stale);
        }
        let is_direct = self.goes_round_cache(Some(id), flags).await;
        let (file, core) = self.mount.files.open(&self.caller, self.handle(id)?, access).await?;
        // Its reads may all come from the kernel's pages.
        if access.read && flags & libc::O_NOATIME == 0 && self.mount.atimes.files {
            file.note_opened_to_read(self.pid);
        }
        let mut open = OpenFile::new(&self, file, Version { losses, file: core.version }, flags, is_direct);
        if access.execute {
            let program = self.as_program(&open.file, &core).await?;
            open.program = self.mount.kernel.begin_program(id, program).await?;
        }
        if flags == libc::O_RDONLY {
            // For `chattr` the kernel opens the file by itself, with the file's lock held. Only a program of 32 bits
            // leaves out `O_LARGEFILE` as it does.
            _ = tokio::time::timeout(PATIENCE_UNDER_A_LOCK, self.refresh_size(&open, core)).await;
        } else if access.read {
            self.refresh_size(&open, core).await;
        }
        Ok(open)
    }

    pub async fn read(self, file: FileHandle, offset: u64, length: u32, fills_cache: bool) -> Result<Bytes> {
        let open = self.mount.open_files.get(file)?;
        // By its first read, the kernel has dropped what it had to.
        self.mount.kernel.note_no_pages_before(open.id, open.version);
        if fills_cache {
            self.read_pages(&open, offset, length).await
        } else {
            self.copy_directory_locks().await?;
            let bytes = self.read_file(open.id, &open.file, offset, length).await?;
            if !bytes.is_empty() && !open.is_sealed {
                self.show_reader(open.id, open.file.handle(), offset + bytes.len() as u64).await?;
            }
            self.store_if_read_into_mappings(open.id, offset, &bytes).await?;
            if (1..length as usize).contains(&bytes.len()) {
                self.note_read_to_the_end(&open).await;
            }
            Ok(bytes)
        }
    }

    pub(super) async fn read_file(
        &self,
        id: INodeNo,
        file: &File,
        offset: u64,
        length: u32,
    ) -> Result<Bytes> {
        let read = file.read(offset, length as usize).await;
        read.inspect_err(|errno| {
            let (path, ino) = (self.mount.kernel.path(id), file.handle().ino);
            tracing::error!("cannot read {path} (inode {ino}) at {offset}: {errno}");
        })
    }

    /// For an append, `offset` is only where the kernel believes that the file ends.
    pub async fn write(mut self, file: FileHandle, offset: u64, source: Source, data: Bytes) -> Result<u32> {
        let (open, length) = (self.mount.open_files.get(file)?, data.len());
        match source {
            Source::Program { appends, syncs } => {
                self.learn_groups_if_set_gid(open.id);
                self.copy_directory_locks().await?;
                self.name_process();
                self.write_for_program(&open, offset, appends, data).await?;
                self.mount.jobs.note_write(open.file.handle().ino, file, self.process());
                // The kernel does this only for a write that goes through its cache.
                if syncs && open.is_direct {
                    open.file.fsync_as(&self.caller, self.is_listening()).await?;
                } else if self.mount.client.is_synchronous() {
                    open.file.save_by(self.caller.process).await?;
                }
            }
            Source::Mapping => self.write_back(&open, offset, data).await?,
        }
        // A write-back does not move the kernel's size.
        let end = if source == Source::Mapping { 0 } else { offset + length as u64 };
        self.mount.kernel.note_write(open.id, self.pid, end);
        Ok(length as u32)
    }

    /// It refuses what cannot fit, but sets no space aside: blocks are never written in place.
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
        let zero = if flags.intersects(zeroing) { range.clone() } else { 0..0 };
        let open = self.mount.open_files.get(file)?;
        self.learn_groups_if_set_gid(open.id);
        self.mount.kernel.use_look_for_capabilities(open.id, self.pid);
        if !flags.contains(FallocateFlags::FALLOC_FL_PUNCH_HOLE) {
            open.file.check_room_for(range).await?;
        }
        let kernel = &self.mount.kernel;
        let turn = kernel.turn_to_write(open.id).await;
        open.file.allocate(&self.caller, min_size, zero.clone()).await?;
        drop(turn);
        kernel.make_way_for_write(open.id, min_size).await?;
        kernel.grow_before_change(open.id, min_size).await;
        // The kernel would put the zeros into pages that it keeps, where they would look like stores.
        kernel.drop_overwritten_pages(open.id, zero).await?;
        if open.syncs {
            open.file.fsync_as(&self.caller, self.is_listening()).await?;
        } else if self.mount.client.is_synchronous() {
            open.file.save_by(None).await?;
        }
        kernel.note_allocation(open.id, min_size);
        Ok(())
    }

    /// Comes with every `close`. Even a read-only file needs it, for its `fcntl` locks end here.
    pub async fn flush(self, file: FileHandle, lock_owner: u64) -> Result<()> {
        let open = self.mount.open_files.get(file)?;
        // If the caller is killed, its unlock and its flush must have begun, whatever the appends wait for.
        let flushing = async {
            let mut settling = pin!(self.settle_appends(&open));
            let settled = match futures::poll!(&mut settling) {
                Poll::Ready(settled) => settled,
                Poll::Pending => futures::join!(settling, self.flush_writes(&open)).0,
            };
            (settled, self.flush_writes(&open).await)
        };
        let (unlocked, (settled, flushed), ()) = futures::join!(
            self.unlock_owner(&open, lock_owner),
            flushing,
            self.pass_on_before_the_end(file, &open, lock_owner)
        );
        self.follow_commit(&open).await;
        settled.and(flushed).and(unlocked)
    }

    pub async fn fsync(mut self, file: FileHandle) -> Result<()> {
        self.name_process();
        let open = self.mount.open_files.get(file)?;
        self.settle_appends(&open).await?;
        if open.has_appended.load(Relaxed) && self.mount.kernel.has_readers(open.id) {
            _ = self.mount.files.commit(open.file.handle().ino).await;
            self.follow_commit(&open).await;
        }
        open.file.fsync_as(&self.caller, self.is_listening()).await
    }

    async fn follow_commit(&self, open: &OpenFile) {
        if open.has_appended.swap(false, Relaxed) {
            self.follow_appends(open, None).await;
        }
    }

    /// Comes after the last `close` and `munmap`. Nobody hears of an error.
    pub async fn release(self, file: FileHandle) -> Result<()> {
        let open = self.mount.open_files.remove(file)?;
        _ = self.settle_appends(&open).await;
        if !open.is_sealed {
            self.mount.kernel.note_release(open.id, open.access.read);
            self.end_watches_if_deleted(open.id);
        }
        if open.may_store() {
            self.mount.kernel.end_keeping_originals(open.id);
        }
        let (unlocked, flushed) = futures::join!(self.unlock_opening(file, &open), self.flush_writes(&open));
        flushed.and(unlocked)
    }
}
