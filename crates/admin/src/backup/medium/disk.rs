//! A folder on a local or a network disk.

use std::{
    collections::BTreeSet,
    fs::{self, DirBuilder, File},
    io::{self, ErrorKind::NotFound, Read, Seek, SeekFrom, Write},
    mem,
    ops::Range,
    os::unix::{
        ffi::OsStrExt,
        fs::{DirBuilderExt, MetadataExt, OpenOptionsExt},
    },
    path::{Path, PathBuf},
    time::UNIX_EPOCH,
};

use anyhow::{Result, anyhow};
use bytes::Bytes;
use parking_lot::Mutex;
use rayon::prelude::*;
use rustix::{
    fs::{FlockOperation, flock},
    io::Errno,
};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{LOCK, Medium};
use crate::local_paths::path_of;

/// While it is locked, no other process changes it.
pub struct Disk {
    path: PathBuf,
    /// Everything goes through this. By its path, the rest of a backup could land beneath a disk that has been unmounted.
    top: File,
    lock: Option<File>,
    /// The folders whose names may not be durable yet.
    unsynced: Mutex<BTreeSet<PathBuf>>,
}

impl Disk {
    /// Tables have the keys of all blocks, so it is closed to other users.
    pub fn make(path: &Path) -> Result<Disk> {
        make_folders(path)?;
        let disk = Disk::open(path)?;
        // Its own name must last too, and those of any folders that were made on the way.
        disk.path.ancestors().skip(1).for_each(|above| _ = File::open(above).and_then(|it| it.sync_all()));
        Ok(disk)
    }

    pub fn open(path: &Path) -> Result<Disk> {
        let top = File::options().read(true).custom_flags(libc::O_DIRECTORY).open(path)?;
        Ok(Disk { path: path.canonicalize()?, top, lock: None, unsynced: Mutex::default() })
    }

    pub fn lock_to_write(mut self) -> Result<Disk> {
        self.lock = Some(lock_alone(&self.place(LOCK))?);
        Ok(self)
    }

    /// It may be a copy on a medium that has no locks, and that no backup writes to.
    pub fn lock_to_read(mut self) -> Result<Disk> {
        self.lock = File::open(self.place(LOCK)).ok();
        match self.lock.as_ref().map(|lock| flock(lock, FlockOperation::NonBlockingLockShared)) {
            Some(Err(busy @ Errno::WOULDBLOCK)) => Err(explain_lock(busy)),
            _ => Ok(self),
        }
    }

    fn place(&self, name: &str) -> PathBuf {
        path_of(&self.top).join(name)
    }

    fn note_unsynced(&self, name: &str) {
        self.unsynced.lock().extend(Path::new(name).ancestors().skip(1).map(Path::to_owned));
    }
}

impl Medium for Disk {
    fn path(&self) -> &Path {
        &self.path
    }

    fn identity(&self) -> io::Result<u64> {
        let folder = self.top.metadata()?;
        // On another machine a copy can have the same path and number, above all as the top of a disk.
        let birth = folder.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
        let seed = folder.ino() ^ birth.unwrap_or_default().as_nanos() as u64;
        Ok(xxh3_64_with_seed(self.path.as_os_str().as_bytes(), seed))
    }

    fn read(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        let mut file = File::open(self.place(name))?;
        let length = range.end.min(file.metadata()?.len()).saturating_sub(range.start);
        let mut bytes = Vec::with_capacity(length as usize);
        file.seek(SeekFrom::Start(range.start))?;
        file.take(length).read_to_end(&mut bytes)?;
        Ok(bytes.into())
    }

    fn length(&self, name: &str) -> io::Result<Option<u64>> {
        match fs::metadata(self.place(name)) {
            Err(error) if error.kind() == NotFound => Ok(None),
            // A backup that was killed may have made it.
            found => found.inspect(|_| self.note_unsynced(name)).map(|file| Some(file.len())),
        }
    }

    fn write(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        self.note_unsynced(name);
        if bytes.is_empty() {
            return create(&self.place(name)).map(drop);
        }
        let part = self.place(&format!("{name}.part"));
        let mut file = create(&part).or_else(|error| match part.parent() {
            Some(folder) if error.kind() == NotFound => make_folders(folder).and_then(|()| create(&part)),
            _ => Err(error),
        })?;
        let written = file.write_all(&bytes).and_then(|()| file.sync_all());
        written.and_then(|()| fs::rename(&part, self.place(name))).inspect_err(|_| _ = fs::remove_file(&part))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        fs::rename(self.place(from), self.place(to))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.place(name))
    }

    fn names(&self) -> io::Result<Vec<String>> {
        fs::read_dir(self.place(""))?.map(|it| Ok(it?.file_name().to_string_lossy().into_owned())).collect()
    }

    fn remove_below(&self, folder: &str, choose: &(dyn Fn(&str) -> bool + Sync)) -> io::Result<()> {
        let entries: Vec<_> = match fs::read_dir(self.place(folder)) {
            Err(error) if error.kind() == NotFound => return Ok(()),
            listed => listed?.collect::<io::Result<_>>()?,
        };
        entries.par_iter().try_for_each(|entry| {
            let name = format!("{folder}/{}", entry.file_name().to_string_lossy());
            match entry.file_type()?.is_dir() {
                true => self.remove_below(&name, choose),
                false if choose(&name) => fs::remove_file(entry.path()),
                false => Ok(()),
            }
        })?;
        // It fails unless the folder is empty.
        if fs::remove_dir(self.place(folder)).is_ok() {
            self.unsynced.lock().remove(Path::new(folder));
        }
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let folders = mem::take(&mut *self.unsynced.lock());
        folders.par_iter().try_for_each(|folder| File::open(path_of(&self.top).join(folder))?.sync_all())?;
        self.top.sync_all()?;
        let number = |file: fs::Metadata| (file.dev(), file.ino());
        let held = self.lock.as_ref().map(File::metadata).transpose()?.map(number);
        match fs::metadata(self.path.join(LOCK)).ok().map(number) == held {
            true => Ok(()),
            false => Err(io::Error::other("it has been removed, moved or unmounted meanwhile")),
        }
    }
}

pub fn lock_alone(path: &Path) -> Result<File> {
    let lock = create(path)?;
    flock(&lock, FlockOperation::NonBlockingLockExclusive).map_err(explain_lock)?;
    Ok(lock)
}

fn explain_lock(error: Errno) -> anyhow::Error {
    match error {
        Errno::WOULDBLOCK => anyhow!("another backup or restore is using it"),
        error => anyhow!("cannot lock its file {LOCK}: {error}"),
    }
}

fn make_folders(path: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(path)
}

fn create(path: &Path) -> io::Result<File> {
    File::options().write(true).create(true).truncate(true).mode(0o600).open(path)
}
