//! Open files, by descriptor.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use bytes::Bytes;
use futures::FutureExt;
use rankfs_client::{
    MAX_SYMLINKS_FOLLOWED, Paths,
    file::{Access, File, Files, Region},
};
use rankfs_net::locks::Mutex;
use rankfs_proto::{
    Attr, Errno, Handle, Kind,
    lock::{FileLock, LockFamily, LockMode},
};
use slab::Slab;

use crate::{
    Failure, Result,
    attributes::{fill_stat, permissions, shown, truncation},
    client::{Fs, connected, paths, serving},
    count,
    interruptions::without_cancellation,
    pointers::{Input, Out, Output, Text},
    status,
    threads::run_beside_handlers,
};

const BAD_DESCRIPTOR: Failure = Failure(libc::EBADF);
const MAX_DESCRIPTORS: usize = 1 << 20;
/// A larger read is done in parts, so that it needs no second copy of all that it reads.
const READ_BYTES: usize = 4 << 20;

struct Open {
    file: File,
    flags: i32,
    position: tokio::sync::Mutex<u64>,
}

impl Open {
    async fn close(&self) -> Result<()> {
        let flushed = self.flush(true).await;
        Ok(flushed.and(self.file.unlock_opening().await)?)
    }

    /// Unless the program `hears` of an error, this waits for held bytes as an exit does.
    async fn flush(&self, hears: bool) -> rankfs_client::file::Result<()> {
        let flushed = self.file.close_by(None, std::future::ready(hears)).await;
        self.file.outwait_passed_pages().await;
        flushed
    }

    async fn write(&self, bytes: &[u8], offset: i64) -> Result<u64> {
        let (file, syncs) = (&self.file, self.flags & libc::O_DSYNC != 0);
        if self.flags & libc::O_APPEND == 0 {
            let write = async |at: u64| {
                let place = async |skip, part| file.write_as(None, Some(at.saturating_add(skip)), part).await;
                let written = self.write_in_parts(bytes, place).await?;
                // The position moves only after this, so that a repeat goes to the same place.
                if syncs {
                    file.fsync().await?;
                }
                Ok(written)
            };
            return self.transfer(offset, write).await;
        }
        let append = async |_, part| {
            if let Some(end) = file.append_as(file.opener(), part, false).await?.filter(|_| offset == -1) {
                *self.position.lock().await = end;
            }
            Ok(())
        };
        let written = self.write_in_parts(bytes, append).await?;
        if syncs {
            file.save_append(file.opener()).await?;
        }
        Ok(written)
    }

    /// Gives `write` each part that is accepted or refused as a whole, with the count of the bytes before it. Like `write(2)`, it
    /// fails only if none was accepted, and otherwise returns a short count and leaves the error to the next call.
    async fn write_in_parts(
        &self,
        bytes: &[u8],
        write: impl AsyncFn(u64, Bytes) -> rankfs_client::file::Result<()>,
    ) -> Result<u64> {
        let mut written = 0;
        for part in bytes.chunks(rankfs_client::contents::Settings::default().max_write()) {
            match write(written, Bytes::copy_from_slice(part)).await {
                Ok(()) => written += part.len() as u64,
                Err(errno) if written == 0 => {
                    self.file.tell(None, errno);
                    return Err(errno.into());
                }
                Err(_) => break,
            }
        }
        Ok(written)
    }

    async fn attr(&self, fs: Fs<'_>) -> Result<Attr> {
        let fs = connected(fs)?;
        Ok(fs.files.getattr(&fs.caller, self.file.handle()).await?)
    }

    /// Runs a read or write at `offset`, or for -1 at the position, which it then moves.
    async fn transfer(&self, offset: i64, at: impl AsyncFnOnce(u64) -> Result<u64>) -> Result<u64> {
        if offset != -1 {
            return at(u64::try_from(offset).map_err(|_| Errno::Invalid)?).await;
        }
        let mut position = self.position.lock().await;
        at(*position).await.inspect(|moved| *position += moved)
    }
}

#[derive(Default)]
pub struct Descriptors(Mutex<Slab<Arc<Open>>>);

impl Descriptors {
    /// For a disconnect, which waits for room and does not tell of a full store. No lock goes before all files are closed.
    pub async fn close_all(&self) -> Result<()> {
        let (all, mut outcomes) = (std::mem::take(&mut *self.0.lock()), Vec::new());
        for (_, open) in &all {
            let hears = open.file.flush().await != Err(Errno::NoSpace);
            outcomes.push(open.flush(hears).await);
        }
        for (_, open) in all {
            outcomes.push(open.file.unlock_opening().await);
        }
        Ok(outcomes
            .into_iter()
            .filter(|outcome| *outcome != Err(Errno::NoSpace))
            .collect::<rankfs_client::file::Result<()>>()?)
    }
}

fn opened(fs: Fs, fd: i32) -> Result<Arc<Open>> {
    serving(fs)?.descriptors.0.lock().get(fd as usize).cloned().ok_or(BAD_DESCRIPTOR)
}

fn opened_for(fs: Fs, fd: i32, allowed: fn(Access) -> bool) -> Result<Arc<Open>> {
    Some(opened(fs, fd)?).filter(|open| allowed(Access::from_flags(open.flags))).ok_or(BAD_DESCRIPTOR)
}

async fn open_file(fs: Fs<'_>, path: &[u8], flags: i32, mode: u16) -> Result<File> {
    let (paths, files) = (paths(fs)?, &connected(fs)?.files);
    if flags & libc::O_CREAT != 0 {
        return create_file(paths, files, path, flags, mode).await;
    }
    let mut purged = None;
    loop {
        let node = paths.resolve(path, flags & libc::O_NOFOLLOW == 0).await?.handle;
        match files.open(paths.caller(), node, Access::from_flags(flags)).await {
            // Another file may have the name by now.
            Err(Errno::Stale) if purged.replace(node.ino) != Some(node.ino) => {}
            opened => return Ok(opened.map_err(gone_if_stale)?.0),
        }
    }
}

/// Opens the file, or makes it. If the name is a symbolic link, the same goes for its target.
async fn create_file(mut paths: Paths, files: &Files, path: &[u8], flags: i32, mode: u16) -> Result<File> {
    let (mut path, access, mut followed) = (path.to_vec(), Access::from_flags(flags), 0);
    while followed <= MAX_SYMLINKS_FOLLOWED {
        let (dir, name) = paths.resolve_parent(&path).await?;
        let is_dots = matches!(name, b"." | b"..");
        if is_dots && flags & libc::O_EXCL != 0 {
            return Err(Errno::Exists.into());
        }
        if path.ends_with(b"/") || is_dots {
            return Err(Errno::IsDirectory.into());
        }
        // There a file that has the name is looked at before it is opened, and so perhaps emptied.
        let is_guarded = flags & libc::O_EXCL == 0 && paths.guards_creation_in(dir).await?;
        match files
            .create(paths.caller(), (dir, name), mode, access, flags & libc::O_EXCL != 0 || is_guarded)
            .await
        {
            Err(Errno::Again) => {}
            Err(Errno::Exists) if is_guarded => {
                match open_unless_planted(&paths, files, (dir, name), access).await {
                    Err(Errno::Again | Errno::NotFound | Errno::Stale) => {}
                    opened => return Ok(opened?),
                }
            }
            created => return Ok(created.map_err(gone_if_stale)?.0),
        }
        let target = async {
            let entry = paths.client().step(paths.caller(), dir, name).await?.entry;
            match entry.kind {
                Kind::File | Kind::Directory => Err(Errno::Again),
                Kind::Symlink if flags & libc::O_NOFOLLOW != 0 => Err(Errno::Loop),
                Kind::Symlink => {
                    paths.check_following(dir, entry.handle).await?;
                    Ok(paths.client().readlink(paths.caller(), entry.handle).await?)
                }
                _ => Err(Errno::Unsupported),
            }
        };
        match target.await {
            // Another client has changed the name again.
            Err(Errno::Again | Errno::NotFound | Errno::Stale) => {}
            target => (path, paths, followed) = (target?.to_vec(), paths.at(dir), followed + 1),
        }
    }
    Err(Errno::Loop.into())
}

/// `Again` if the name is neither a file's nor a directory's.
async fn open_unless_planted(
    paths: &Paths,
    files: &Files,
    (dir, name): (Handle, &[u8]),
    access: Access,
) -> rankfs_client::file::Result<File> {
    let entry = paths.client().step(paths.caller(), dir, name).await?.entry;
    match entry.kind {
        Kind::File => paths.check_planted(dir, entry.handle).await?,
        Kind::Directory => {}
        _ => return Err(Errno::Again),
    }
    Ok(files.open(paths.caller(), entry.handle, access).await?.0)
}

/// For a working directory that has been removed.
fn gone_if_stale(errno: Errno) -> Errno {
    if errno == Errno::Stale { Errno::NotFound } else { errno }
}

#[unsafe(no_mangle)]
extern "C" fn rankfs_open(fs: Fs, path: Text, flags: i32, mode: u32) -> i32 {
    count(async {
        let descriptors = &connected(fs)?.descriptors.0;
        if descriptors.lock().len() >= MAX_DESCRIPTORS {
            return Err(Failure(libc::EMFILE));
        }
        let file = open_file(fs, path.bytes()?, flags, permissions(mode)).await?;
        Ok(descriptors.lock().insert(Arc::new(Open { file, flags, position: <_>::default() })) as u64)
    }) as i32
}

#[unsafe(no_mangle)]
extern "C" fn rankfs_close(fs: Fs, fd: i32) -> i32 {
    status(async {
        let open = connected(fs)?.descriptors.0.lock().try_remove(fd as usize).ok_or(BAD_DESCRIPTOR)?;
        open.close().await
    })
}

#[unsafe(no_mangle)]
extern "C" fn rankfs_read(fs: Fs, fd: i32, buffer: Output, size: usize, offset: i64) -> i64 {
    count(async {
        let open = opened_for(fs, fd, |access| access.read)?;
        if open.flags & libc::O_NOATIME == 0 {
            connected(fs)?.files.note_read(open.file.handle());
            connected(fs)?.files.await_urgent_note(open.file.handle(), || None).await;
        }
        open.transfer(offset, async |start| {
            let mut done = 0;
            loop {
                let bytes = open.file.read(start + done as u64, READ_BYTES.min(size - done)).await?;
                connected(fs)?.files.check_no_opening_has_lost(open.file.handle().ino)?;
                done += buffer.after(done).fill(size - done, &bytes)? as usize;
                if bytes.len() < READ_BYTES {
                    return Ok(done as u64);
                }
            }
        })
        .await
    })
}

#[unsafe(no_mangle)]
extern "C" fn rankfs_write(fs: Fs, fd: i32, buffer: Input, size: usize, offset: i64) -> i64 {
    count(async {
        let (open, bytes) = (opened_for(fs, fd, |access| access.write)?, buffer.bytes(size)?);
        connected(fs)?.connect_to_data_pool().await?;
        open.write(bytes, offset).await
    })
}

#[unsafe(no_mangle)]
extern "C" fn rankfs_lseek(fs: Fs, fd: i32, offset: i64, whence: i32) -> i64 {
    count(async {
        let open = opened(fs, fd)?;
        let mut position = open.position.lock().await;
        let from = match whence {
            libc::SEEK_DATA | libc::SEEK_HOLE => {
                let wanted = if whence == libc::SEEK_DATA { Region::Data } else { Region::Hole };
                // A negative offset counts as beyond the end, as it does in Linux.
                *position =
                    open.file.seek(wanted, offset.cast_unsigned()).await?.ok_or(Failure(libc::ENXIO))?;
                return Ok(*position);
            }
            libc::SEEK_SET => 0,
            libc::SEEK_CUR => *position,
            libc::SEEK_END => shown(fs, open.attr(fs).await?)?.core.size,
            _ => return Err(Errno::Invalid.into()),
        };
        *position =
            (from as i64).checked_add(offset).and_then(|to| to.try_into().ok()).ok_or(Errno::Invalid)?;
        Ok(*position)
    })
}

#[unsafe(no_mangle)]
extern "C" fn rankfs_fstat(fs: Fs, fd: i32, out: Out<libc::stat>) -> i32 {
    status(async { fill_stat(out, shown(fs, opened(fs, fd)?.attr(fs).await?)?) })
}

#[unsafe(no_mangle)]
extern "C" fn rankfs_ftruncate(fs: Fs, fd: i32, size: i64) -> i32 {
    status(async {
        let (open, fs) = (opened_for(fs, fd, |access| access.write)?, connected(fs)?);
        Ok(fs.files.setattr(&fs.caller, open.file.handle(), truncation(size, true)?).await?)
    })
}

#[unsafe(no_mangle)]
extern "C" fn rankfs_fsync(fs: Fs, fd: i32) -> i32 {
    status(async { Ok(opened(fs, fd)?.file.fsync().await?) })
}

#[unsafe(no_mangle)]
extern "C" fn rankfs_flock(fs: Fs, fd: i32, operation: i32) -> i32 {
    let begin = |is_interrupted| flock(opened(fs, fd), operation, is_interrupted).boxed();
    without_cancellation(|| run_beside_handlers(begin)).map_or_else(|Failure(errno)| -errno, |()| 0)
}

async fn flock(open: Result<Arc<Open>>, operation: i32, is_interrupted: Arc<AtomicBool>) -> Result<()> {
    let mode = match operation & !libc::LOCK_NB {
        libc::LOCK_SH => LockMode::Shared,
        libc::LOCK_EX => LockMode::Exclusive,
        libc::LOCK_UN => LockMode::Unlock,
        _ => return Err(Errno::Invalid.into()),
    };
    let (open, pid) = (open?, std::process::id());
    let lock = FileLock { family: LockFamily::Flock, mode, owner: 0, pid, first: 0, last: u64::MAX };
    if operation & libc::LOCK_NB != 0 {
        return Ok(open.file.try_lock(lock).await?);
    }
    match open.file.lock(lock, || is_interrupted.load(Relaxed)).await {
        Err(Errno::Again) if is_interrupted.load(Relaxed) => Err(Failure(libc::EINTR)),
        locked => Ok(locked?),
    }
}
