//! Opening, reading and writing files.

use std::{ops::Range, pin::pin, sync::Arc, task::Poll};

use bytes::Bytes;
use rankfs_client::file::SavedFile;
use rankfs_client::file::{Access, File};
use rankfs_fuse::{FallocateFlags, FileHandle, FopenFlags, INodeNo, LockOwner, OpenFlags, WriteFlags};
use rankfs_proto::{Errno, Handle, Name, ops::NewNode};
use serde::{Deserialize, Serialize};

use super::locks::handover::SavedLocking;
use super::{locks::handover::Locking, ring_retries::RingRetries, writes::Writes};
use crate::{
    callers::{self, SystemCall},
    kernel_cache::{FMODE_EXEC, Found, Opening, PrivilegedProgram},
    serve::{Call, Result, Shared},
};

/// Where a write comes from.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Source {
    Program(How),
    /// A page goes back where it came from, whatever the file was opened for, and whoever sends it.
    Mapping,
}

/// What a request shows of a program's own call.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct How {
    /// Its descriptor has `O_APPEND`.
    pub appends: bool,
    /// It has `O_SYNC` or `O_DSYNC`.
    pub syncs: bool,
    /// It has `O_DIRECT`.
    pub is_direct: bool,
    /// The kernel has copied the bytes into its pages.
    pub is_cached: bool,
}

impl Source {
    pub fn of(how: WriteFlags, flags: OpenFlags, owner: Option<LockOwner>) -> Source {
        if how.contains(WriteFlags::FUSE_WRITE_CACHE) {
            return Source::Mapping;
        }
        // Only a write that goes round the cache names its owner.
        let has = |flag| flags.0 & flag != 0;
        Source::Program(How {
            appends: has(libc::O_APPEND),
            syncs: has(libc::O_DSYNC),
            is_direct: has(libc::O_DIRECT),
            is_cached: owner.is_none(),
        })
    }
}

pub struct OpenFile {
    pub(crate) file: File,
    pub(super) id: INodeNo,
    flags: i32,
    access: Access,
    pub(super) pages: Opening,
    pub(super) writes: tokio::sync::Mutex<Writes>,
    /// It was opened with `O_SYNC` or `O_DSYNC`.
    syncs: bool,
    /// It was opened for writing by a call that is seen to give an ordinary descriptor.
    has_descriptor: bool,
    /// If it is being run, with rights of its own.
    program: Option<Arc<PrivilegedProgram>>,
    /// It was opened by a name in a sealed tree, so the kernel has nothing to renew.
    pub(super) is_sealed: bool,
    pub(super) locking: Locking,
    pub(super) ring_retries: RingRetries,
}

impl OpenFile {
    fn new(call: &Call, file: File, flags: i32) -> OpenFile {
        let kernel = &call.mount.kernel;
        let access = access_of(flags);
        OpenFile {
            id: kernel.id(file.handle().ino),
            file,
            flags,
            access,
            pages: Opening::unwatched(),
            writes: Writes::default().into(),
            syncs: flags & libc::O_DSYNC != 0,
            // A ring that opens a file on the submitter's own thread does so with `O_NONBLOCK`.
            has_descriptor: access.write
                && flags & libc::O_NONBLOCK == 0
                && SystemCall::at_first_look(call.pid).is_ok_and(|call| call.open_flags().is_some()),
            program: None,
            is_sealed: false,
            locking: Locking::new(call, access),
            ring_retries: RingRetries::default(),
        }
    }

    /// For a directory, of which the kernel has nothing that a lock must renew.
    pub(super) fn only_to_lock(call: &Call, dir: Handle) -> OpenFile {
        let file = call.mount.files.open_to_lock(&call.caller, dir);
        OpenFile { is_sealed: true, ..OpenFile::new(call, file, libc::O_RDONLY) }
    }

    /// For the answer to a `create`, once the kernel knows the inode.
    pub fn join_pages(&mut self, mount: &Shared) {
        self.pages = mount.page_cache.of(self.id).create(self.flags);
    }

    /// Counts it as open, until its release.
    pub fn flags(&self, mount: &Shared) -> FopenFlags {
        if !self.is_sealed {
            mount.kernel.note_opening(self.id);
        }
        let mut flags = FopenFlags::FOPEN_KEEP_CACHE;
        flags.set(FopenFlags::FOPEN_DIRECT_IO, self.pages.is_direct);
        flags
    }

    /// Whether the kernel's pages or size matter to it, and can be out of date.
    pub(super) fn is_renewed_by_locks(&self) -> bool {
        !self.is_sealed && (self.access.read || self.flags & libc::O_APPEND == 0)
    }

    /// Whether the kernel will surely tell of a `close`, and wait for the answer.
    pub(super) fn awaits_a_close(&self) -> bool {
        self.has_descriptor && self.locking.closers.lock().is_empty()
    }

    /// Whether the kernel may have made the file to dump core in it.
    pub fn may_be_for_a_core_dump(&self) -> bool {
        const FLAGS: i32 = libc::O_EXCL | libc::O_NOFOLLOW;
        self.flags & FLAGS == FLAGS && callers::dumps_core(self.locking.opener_thread) != Ok(false)
    }

    /// Whether it can have a mapping whose stores go to the file.
    pub(super) fn may_store(&self) -> bool {
        self.access.read && self.access.write
    }
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct SavedOpenFile {
    file: SavedFile,
    id: INodeNo,
    flags: i32,
    is_direct: bool,
    failure: Option<Errno>,
    has_descriptor: bool,
    program: Option<Arc<PrivilegedProgram>>,
    is_sealed: bool,
    locking: SavedLocking,
}

impl OpenFile {
    pub(super) fn is_within_an_append(&self) -> bool {
        self.writes.try_lock().ok().is_none_or(|writes| writes.is_within_an_append())
    }

    pub(super) fn save(&self) -> SavedOpenFile {
        let &OpenFile {
            ref file,
            id,
            flags,
            ref pages,
            ref writes,
            has_descriptor,
            ref program,
            is_sealed,
            ref locking,
            access: _,
            syncs: _,
            ring_retries: _,
        } = self;
        let failure = writes.try_lock().expect("it is at rest").failure();
        let (file, is_direct, program, locking) =
            (file.save(), pages.is_direct, program.clone(), locking.save());
        SavedOpenFile { file, id, flags, is_direct, failure, has_descriptor, program, is_sealed, locking }
    }

    pub(super) fn resume(mount: &Shared, saved: SavedOpenFile) -> OpenFile {
        let SavedOpenFile {
            file,
            id,
            flags,
            is_direct,
            failure,
            has_descriptor,
            program,
            is_sealed,
            locking,
        } = saved;
        program.iter().for_each(|program| mount.kernel.resume_program(id, program));
        OpenFile {
            file: mount.files.resume_file(file),
            id,
            flags,
            access: access_of(flags),
            pages: if is_sealed {
                Opening::unwatched()
            } else {
                mount.page_cache.of(id).resume_opening(flags, is_direct)
            },
            writes: Writes::after(failure).into(),
            syncs: flags & libc::O_DSYNC != 0,
            has_descriptor,
            program,
            is_sealed,
            locking: Locking::resume(locking),
            ring_retries: RingRetries::default(),
        }
    }
}

fn access_of(flags: i32) -> Access {
    Access { execute: flags & FMODE_EXEC != 0, ..Access::from_flags(flags) }
}

impl Call {
    pub async fn create(self, dir: INodeNo, name: Name, mode: u16, flags: i32) -> Result<(Found, OpenFile)> {
        let (place, access) = ((self.handle(dir)?, &*name), Access::from_flags(flags));
        match self.mount.files.create(&self.caller, place, mode, access, flags & libc::O_EXCL != 0).await {
            Ok((file, mut attr)) => {
                // Another client may just have moved a file here that the kernel has pages of.
                let id = self.mount.kernel.id(attr.handle.ino);
                if self.mount.kernel.may_have_pages(id) {
                    self.pages(id).sweep_all().await;
                }
                if self.mount.kernel.has_readers(id) {
                    attr.core.anticipate_size(self.pages(id).size_to_set(self.pid, attr.core.size).await);
                }
                if self.moves_atime(flags).await {
                    file.await_first_read();
                }
                let mut open = OpenFile::new(&self, file, flags);
                open.locking.version = Some(attr.core.version);
                self.keep_region_to_one_node(&open, || name.to_vec()).await?;
                Ok((Found::new(dir, name, attr), open))
            }
            Err(errno) => Err(errno),
        }
    }

    pub async fn create_unnamed(
        mut self,
        dir: INodeNo,
        mode: u16,
        umask: u16,
        flags: i32,
    ) -> Result<(Found, OpenFile)> {
        self.caller.umask = umask;
        let (node, access) = (NewNode::unnamed(mode), Access::from_flags(flags));
        let made = self.mount.files.make(&self.caller, (self.handle(dir)?, b""), node, access).await;
        let (file, attr) = made.map_err(|errno| self.gone_if_stale(errno))?;
        Ok((Found::new(dir, Name::default(), attr), OpenFile::new(&self, file, flags)))
    }

    /// The kernel leaves `O_TRUNC` out of the flags, and truncates the file afterwards.
    pub async fn open(self, id: INodeNo, flags: i32) -> Result<OpenFile> {
        let access = access_of(flags);
        self.check_lost_binds(id, access.write || access.truncate).await?;
        if let Some(node) = self.mount.kernel.sealed(id) {
            let file = self.open_sealed(&node, access)?;
            return Ok(OpenFile { id, is_sealed: true, ..OpenFile::new(&self, file, flags) });
        }
        // All openings of a file must share its pages, so the kernel is to look for the inode that has them.
        if self.mount.kernel.id(self.handle(id)?.ino) != id {
            return Err(Errno::Stale);
        }
        let (file, core) = self.mount.files.open(&self.caller, self.handle(id)?, access).await?;
        let moves_atime = self.moves_atime(flags).await;
        let pages_hide_reads = moves_atime && self.watch_for_reads(id, &file).await;
        let mut open = OpenFile::new(&self, file, flags);
        open.locking.version = Some(core.version);
        self.keep_region_to_one_node(&open, || self.mount.kernel.path(id).into_bytes()).await?;
        if access.execute {
            let program = self.as_program(&open.file, &core).await?;
            open.program = self.mount.kernel.begin_program(id, program).await?;
        }
        let needs_new_pages = open.program.is_some() || pages_hide_reads;
        open.pages =
            self.pages(id).open(flags, self.pid, needs_new_pages, open.file.starts_a_script()).await?;
        if !access.read {
            let size = self.mount.files.core_with_own_writes(open.file.handle().ino, core).size;
            self.pages(id).rule_out_ends_before(size).await;
        }
        if moves_atime {
            self.count_unseen_reads(&open).await;
        }
        Ok(open)
    }

    /// None if the caller must try again.
    pub async fn read(
        self,
        file: FileHandle,
        offset: u64,
        length: u32,
        (fills_cache, is_the_helpers): (bool, bool),
        is_direct: bool,
    ) -> Result<Option<Bytes>> {
        let open = self.mount.open_files.get(file)?;
        self.note_read(&open).await;
        if fills_cache && !is_the_helpers {
            self.note_fill((file, &open), offset..offset + u64::from(length));
        }
        if open.is_sealed {
            self.read_file(open.id, &open.file, offset, length).await.map(Some)
        } else if fills_cache {
            self.pages(open.id)
                .fill(self.pid, offset..offset + u64::from(length), || self.read_pages(&open, offset, length))
                .await
        } else {
            self.copy_directory_locks().await?;
            let reading = self.read_file(open.id, &open.file, offset, length);
            let bytes = if is_direct && open.may_lose_a_rings_position() {
                let Some(bytes) = self.read_unless_a_retry(&open, (offset, length), reading).await? else {
                    return Ok(None);
                };
                bytes
            } else {
                reading.await?
            };
            if !bytes.is_empty() {
                self.pages(open.id).show_bytes_before(self.pid, offset + bytes.len() as u64).await;
            }
            Ok(Some(bytes))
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

    /// For an append, `offset` is only where the kernel believes that the file ends. None if the caller must try again.
    pub async fn write(
        mut self,
        file: FileHandle,
        offset: u64,
        source: Source,
        data: Bytes,
    ) -> Result<Option<u32>> {
        let (open, length) = (self.mount.open_files.get(file)?, data.len());
        match source {
            Source::Program(how) => {
                self.name_process();
                self.follow_leavers(self.suspects(Some(open.file.handle().ino))).await?;
                // An append's retry is given its place anew.
                let written = if how.is_direct && !how.appends && open.may_lose_a_rings_position() {
                    let mut call = self.clone();
                    let writing = call.write_by_program((file, &open), offset, how, data.clone());
                    Box::pin(self.write_unless_a_retry(&open, (offset, &data), writing)).await
                } else {
                    self.write_by_program((file, &open), offset, how, data).await
                };
                match written {
                    Err(Errno::Again) if self.repeats_after_eintr(how).await => return Ok(None),
                    Err(errno) if errno != Errno::Again && self.is_listening().await => {
                        open.file.tell(self.caller.process, errno);
                        return Err(errno);
                    }
                    written => written?,
                }
            }
            Source::Mapping => self.write_back((file, &open), offset, data).await?,
        }
        self.mount.kernel.note_write(open.id, self.pid);
        Ok(Some(length as u32))
    }

    async fn write_by_program(
        &mut self,
        (handle, open): (FileHandle, &Arc<OpenFile>),
        offset: u64,
        how: How,
        data: Bytes,
    ) -> Result<()> {
        let (file, end) = (open.file.handle(), offset + data.len() as u64);
        self.learn_groups_if_set_gid(open.id);
        self.clear_set_id_before_write(open.id).await?;
        self.unless_cut_short(self.copy_directory_locks()).await?;
        let unanswered = self.pages(open.id).doubt_growth_unless_defused();
        let has_appended = match self.write_for_program(open, offset, how, data).await {
            Err(Errno::Again) => {
                // The kernel has been given the true size, so that the repeat is not refused too.
                unanswered.defuse();
                return Err(Errno::Again);
            }
            written => written?,
        };
        let writer = self.process();
        self.mount.writers.note_write(&writer, file, handle);
        self.mount.jobs.note_write(file.ino, handle, writer);
        // The kernel does this only for a write that goes through its cache.
        let syncs = how.syncs && open.pages.is_direct;
        if has_appended && (syncs || self.mount.client.is_synchronous()) {
            open.file.save_append(&self.caller).await?;
        } else if syncs {
            open.file.fsync_as(&self.caller, self.is_listening()).await?;
        } else if self.mount.client.is_synchronous() {
            open.file.save_by(self.caller.process).await?;
        }
        unanswered.defuse();
        open.file.note_length(end);
        Ok(())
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
        self.name_process();
        self.learn_groups_if_set_gid(open.id);
        self.clear_set_id_before_write(open.id).await?;
        self.mount.kernel.use_look_for_capabilities(open.id, self.pid);
        if !flags.contains(FallocateFlags::FALLOC_FL_PUNCH_HOLE) {
            open.file.check_room_for(range).await?;
        }
        let allocating = async {
            let _turn = self.mount.kernel.turn_to_write(open.id).await;
            open.file.allocate(&self.caller, min_size, zero.clone()).await
        };
        let unanswered = self.pages(open.id).doubt_growth_unless_defused();
        self.pages(open.id).allocate(self.pid, min_size, zero.clone(), allocating).await?;
        if open.syncs {
            open.file.fsync_as(&self.caller, self.is_listening()).await?;
        } else if self.mount.client.is_synchronous() {
            open.file.save_by(self.caller.process).await?;
        }
        unanswered.defuse();
        Ok(())
    }

    /// Comes with every `close`. Even a read-only file needs it, for its `fcntl` locks end here.
    pub async fn flush(self, file: FileHandle, lock_owner: u64) -> Result<()> {
        let open = self.mount.open_files.get(file)?;
        self.pages(open.id).note_close(self.pid);
        let has_looked = self.sweep_killed_writes(&open);
        // If the caller is killed, its unlock and its flush must have begun, whatever the appends wait for.
        let flushing = async {
            let mut settling = pin!(self.settle_appends(&open));
            let settled = match futures::poll!(&mut settling) {
                Poll::Ready(settled) => settled,
                Poll::Pending => futures::join!(settling, self.flush_writes(&open)).0,
            };
            let flushed = self.flush_writes(&open).await;
            self.note_flush(&open);
            (settled, flushed)
        };
        let (unlocked, (settled, flushed), ()) = futures::join!(
            self.unlock_owner(&open, lock_owner),
            flushing,
            self.pass_on_before_the_end(file, &open, lock_owner)
        );
        if open.access.write {
            open.file.outwait_passed_pages().await;
        }
        if let Some(has_looked) = has_looked {
            _ = has_looked.await;
        }
        // Any other closer is a child that has only inherited the descriptor.
        if flushed.is_ok()
            && let Some(opener) = open.locking.mapper.as_ref().filter(|opener| opener.is(&self.process()))
        {
            self.mount.writers.note_mapper(opener, open.file.handle(), file);
        }
        self.mount.streams.end(open.id, file).await;
        settled.and(flushed).and(unlocked)
    }

    pub async fn fsync(mut self, file: FileHandle) -> Result<()> {
        self.name_process();
        let open = self.mount.open_files.get(file)?;
        self.settle_appends(&open).await?;
        self.note_flush(&open);
        let synced = open.file.fsync_as(&self.caller, self.is_listening()).await;
        if synced.is_err_and(|errno| errno != Errno::NoSpace) {
            self.pages(open.id).drop_lost_bytes().await;
        }
        synced
    }

    fn note_flush(&self, open: &OpenFile) {
        if open.access.write {
            self.pages(open.id).note_flush(self.pid);
        }
    }

    /// Comes after the last `close` and `munmap`. Nobody hears of an error.
    pub async fn release(self, file: FileHandle) -> Result<()> {
        let open = self.mount.open_files.remove(file)?;
        self.mount.writers.note_release(open.file.handle().ino, file);
        _ = self.settle_appends(&open).await;
        if !open.is_sealed {
            self.mount.kernel.note_release(open.id);
            self.end_watches_if_deleted(open.id);
        }
        let flushing = self.finish_writings(&open, open.file.flush());
        let (unlocked, flushed) = futures::join!(self.unlock_opening(file, &open), flushing);
        self.mount.streams.end(open.id, file).await;
        flushed.and(unlocked)
    }
}
