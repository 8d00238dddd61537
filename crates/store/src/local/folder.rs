//! The store's directory: where names lead, and how objects come and go.

use std::{
    fs, io,
    os::{
        fd::AsRawFd,
        unix::fs::{DirBuilderExt, FileExt, MetadataExt},
    },
    path::{Path, PathBuf},
    time::Duration,
};

use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};
use rustix::fs::{AtFlags, CWD, FlockOperation, Mode, OFlags, flock};

use super::{
    extent::{Extent, Header},
    found,
    object::Object,
    sync_dir, unknown,
};
use crate::{BYTES_PER_OBJECT, Change, Space, StoreError, Version};

const FORMAT: &str = "1";
/// Names are spread over this many directories, so that millions of blocks leave each one small.
const SHARDS: u32 = 256;
const RESERVE_ONE_IN: u64 = 8;
const MAX_RESERVE_BYTES: u64 = 1 << 30;
const MAX_RESERVE_INODES: u64 = 1 << 16;
const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'.').remove(b'-').remove(b'_');
/// A draft this old was left by a crash. If its writer is alive after all, its write merely fails.
const ABANDONED: Duration = Duration::from_secs(3600);

pub struct Folder {
    /// Where it was when it was opened.
    place: PathBuf,
    handle: fs::File,
    /// Leads through `handle`, and so to this folder wherever it is. A file that is not found under it is truly gone,
    /// whereas a path through `place` fails too if the folder is away for an instant.
    root: PathBuf,
    drafts: PathBuf,
}

impl Folder {
    pub fn open(dir: &Path) -> io::Result<Self> {
        // A journal holds names and small files in the clear.
        fs::DirBuilder::new().recursive(true).mode(0o700).create(dir)?;
        let place = dir.canonicalize()?;
        let handle = fs::File::open(&place)?;
        let alias = PathBuf::from(format!("/proc/thread-self/fd/{}", handle.as_raw_fd()));
        // There may be no /proc.
        let root = if alias.exists() { alias } else { place.clone() };
        let folder = Self { drafts: root.join("drafts"), root, place, handle };
        folder.check_format()?;
        if !folder.drafts.exists() {
            folder.lay_out()?;
        }
        folder.remove_abandoned_drafts()?;
        Ok(folder)
    }

    fn check_format(&self) -> io::Result<()> {
        for entry in fs::read_dir(&self.root)? {
            let name = entry?.file_name();
            if let Some(found) =
                name.to_string_lossy().strip_prefix("format.").filter(|found| *found != FORMAT)
            {
                let why = format!("it has format {found}, and this program reads only {FORMAT}: upgrade it");
                return Err(io::Error::other(why));
            }
        }
        Ok(())
    }

    /// `drafts` comes last, so it shows that the rest is durable.
    fn lay_out(&self) -> io::Result<()> {
        let dirs = Vec::from_iter(self.shards().chain([self.root.join(format!("format.{FORMAT}"))]));
        dirs.iter().try_for_each(fs::create_dir_all)?;
        // On a disk with no journal, a sync of the root saves their names and not their inodes.
        dirs.iter().try_for_each(|dir| sync_dir(dir))?;
        sync_dir(&self.root)?;
        // The path may be new too. A directory that we cannot read is not one that we made.
        self.place
            .ancestors()
            .skip(1)
            .try_for_each(|dir| fs::File::open(dir).map_or(Ok(()), |dir| dir.sync_all()))?;
        fs::create_dir_all(&self.drafts)
    }

    /// Servers probe the store with a swap that is to be refused, and must not take that for a sign that they can write.
    /// So this does to a draft what a swap would have done. A full disk has answered. But if the disk has room,
    /// a refusal may be for this server alone, as under a quota, and another might be able to write.
    pub fn ensure_writable(&self) -> Result<(), StoreError> {
        let [first, second] = [(); 2].map(|()| self.drafts.join(format!("{:016x}", rand::random::<u64>())));
        let tried = fs::File::create_new(&first)
            .and_then(|draft| draft.write_all_at(&[0], 0))
            .and_then(|()| fs::rename(&first, &second));
        _ = fs::remove_file(if tried.is_ok() { second } else { first });
        match tried.map_err(StoreError::from) {
            Err(StoreError::Full) if self.space()?.free_bytes == 0 => Ok(()),
            Err(StoreError::Full) => {
                Err(StoreError::Unknown("no room for this process, though the disk has some".into()))
            }
            tried => tried,
        }
    }

    fn remove_abandoned_drafts(&self) -> io::Result<()> {
        for entry in fs::read_dir(&self.drafts)? {
            let path = entry?.path();
            let age = path.metadata().and_then(|file| file.modified()).ok().and_then(|at| at.elapsed().ok());
            // Its writer may yet rename it into place, and a removal that had begun would follow it there. Under
            // another name it is out of the writer's reach.
            let doomed = self.drafts.join(format!("{:016x}", rand::random::<u64>()));
            if age.is_some_and(|age| age > ABANDONED) && fs::rename(&path, &doomed).is_ok() {
                let _ = fs::remove_file(&doomed).or_else(|_| fs::remove_dir_all(&doomed));
            }
        }
        Ok(())
    }

    /// Fails while the folder is moved away, or its disk unmounted.
    pub fn check_reachable(&self) -> Result<(), StoreError> {
        let check = || {
            let (found, ours) = (fs::metadata(&self.place)?, self.handle.metadata()?);
            if (found.dev(), found.ino()) != (ours.dev(), ours.ino()) {
                return Err(io::Error::other(
                    "another folder has taken its place: put it back, or start this again",
                ));
            }
            fs::metadata(&self.drafts).map(drop)
        };
        check()
            .map_err(|error| StoreError::Unknown(format!("cannot reach {}: {error}", self.place.display())))
    }

    fn shard(&self, number: u32) -> PathBuf {
        self.root.join(format!("{number:02x}"))
    }

    fn shards(&self) -> impl Iterator<Item = PathBuf> {
        (0..SHARDS).map(|number| self.shard(number))
    }

    fn shard_of(&self, name: &str) -> PathBuf {
        self.shard(crc32c::crc32c(name.as_bytes()) % SHARDS)
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.shard_of(name).join(utf8_percent_encode(name, ESCAPED).to_string())
    }

    pub fn object(&self, name: &str) -> Result<Object, StoreError> {
        Object::open(self.path(name), &self.drafts)
    }

    /// The same, and a loss of power cannot take the object back even if its creator has yet to sync.
    pub fn durable_object(&self, name: &str) -> Result<Object, StoreError> {
        let object = self.object(name)?;
        sync_dir(&self.shard_of(name))?;
        Ok(object)
    }

    pub fn create(&self, name: &str, epoch: u64, data: &[u8]) -> Result<(), StoreError> {
        let linked = self.write_then_link(&self.path(name), Header::original(rand::random(), epoch), data);
        let outcome = match linked {
            Ok(()) => Ok(()),
            // The caller may take `Exists` to mean that its own earlier attempt is durable.
            Err(_) if self.path(name).exists() => Err(StoreError::Exists),
            Err(error) => return Err(error.into()),
        };
        // The draft was synced while it had no link. Only a disk with a journal stores the new count with the directory.
        found(fs::File::open(self.path(name)).and_then(|file| file.sync_all())).map_err(unknown)?;
        sync_dir(&self.shard_of(name)).map_err(unknown)?;
        outcome
    }

    /// The draft has no name if the file system allows that, so a writer that is killed leaves nothing behind.
    fn write_then_link(&self, path: &Path, header: Header, data: &[u8]) -> io::Result<()> {
        let flags = OFlags::TMPFILE | OFlags::RDWR | OFlags::CLOEXEC;
        if let Ok(draft) = rustix::fs::open(&self.drafts, flags, Mode::from_raw_mode(0o666)) {
            let alias = format!("/proc/self/fd/{}", draft.as_raw_fd());
            let _open = Extent::fill(draft.into(), header, data)?;
            match rustix::fs::linkat(CWD, alias, CWD, path, AtFlags::SYMLINK_FOLLOW) {
                // There may be no /proc.
                Err(rustix::io::Errno::NOENT) => {}
                linked => return Ok(linked?),
            }
        }
        let draft = self.drafts.join(format!("{:016x}", header.object_id));
        let linked = Extent::create(&draft, header, data).and_then(|_| fs::hard_link(&draft, path));
        let _ = fs::remove_file(&draft);
        linked
    }

    pub fn delete(&self, name: &str) -> Result<(), StoreError> {
        // A damaged object has no usable id, but must still go.
        let object = self.object(name).ok();
        found(fs::remove_file(self.path(name)))?;
        sync_dir(&self.shard_of(name)).map_err(unknown)?;
        if let Some(object) = object {
            object.remove_changes();
        }
        Ok(())
    }

    /// No call removes a file only if it is as it was. So deleters share a lock on the folder from the look to the
    /// removal, and a restore takes that for itself.
    pub fn delete_up_to(&self, name: &str, epoch: u64) -> Result<(), StoreError> {
        let lock = fs::File::open(&self.root)?;
        // A file system that has no locks must still be able to delete.
        if flock(&lock, FlockOperation::NonBlockingLockShared) == Err(rustix::io::Errno::WOULDBLOCK) {
            return Err(StoreError::Unknown("a restore is under way".into()));
        }
        match self.object(name).and_then(|object| object.head()) {
            Ok(head) if head.guard.epoch > epoch => Ok(()),
            Ok(_) | Err(StoreError::Damaged(_) | StoreError::Missing) => self.delete(name),
            Err(error) => Err(error),
        }
    }

    pub fn version(&self, name: &str) -> Result<Version, StoreError> {
        let file = found(fs::metadata(self.path(name)))?.ok_or(StoreError::Missing)?;
        let state = match self.object(name).and_then(|object| Ok((object.id(), object.head()?.guard))) {
            Ok((id, guard)) => Some((id, guard.epoch, guard.position)),
            Err(StoreError::Damaged(_)) => None,
            Err(error) => return Err(error),
        };
        Ok(Version::of((file.ino(), file.mtime(), file.mtime_nsec(), state)))
    }

    /// No call changes a file only if it is as it was. So the object's first file is locked from the look to the change, and
    /// a process that is frozen between the two keeps others from this object until it ends.
    pub fn change_version(&self, name: &str, expected: Version, change: Change) -> Result<(), StoreError> {
        let lock = found(fs::File::open(self.path(name)))?.ok_or(StoreError::Missing)?;
        if flock(&lock, FlockOperation::NonBlockingLockExclusive) == Err(rustix::io::Errno::WOULDBLOCK) {
            return Err(StoreError::Unknown(format!(
                "another restore or repair is changing {name}: end that one"
            )));
        }
        if self.version(name)? != expected {
            return Err(StoreError::Refused);
        }
        let Change::Replace(epoch, data) = change else { return self.delete(name) };
        let (replaced, header) = (self.object(name).ok(), Header::original(rand::random(), epoch));
        let draft = self.drafts.join(format!("{:016x}", header.object_id));
        Extent::create(&draft, header, &data)
            .and_then(|_| fs::rename(&draft, self.path(name)))
            .inspect_err(|_| _ = fs::remove_file(&draft))?;
        sync_dir(&self.shard_of(name)).map_err(unknown)?;
        replaced.inspect(Object::remove_changes);
        Ok(())
    }

    /// On its way, it finishes deletes that a crash cut short.
    pub fn list(&self, prefix: &str) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        for shard in self.shards() {
            for entry in fs::read_dir(&shard)? {
                let file_name = entry?.file_name();
                let Some(escaped) = file_name.to_str() else { continue };
                if let Some((owner, _)) = escaped.split_once('~') {
                    if !shard.join(owner).try_exists()? {
                        let _ = fs::remove_dir_all(shard.join(escaped));
                    }
                    continue;
                }
                let name = percent_decode_str(escaped).decode_utf8_lossy();
                if name.starts_with(prefix) {
                    names.push(name.into_owned());
                }
            }
        }
        names.sort_unstable();
        Ok(names)
    }

    pub fn space(&self) -> io::Result<Space> {
        let disk = rustix::fs::statvfs(&self.root)?;
        let [size, available] = [disk.f_blocks, disk.f_bavail].map(|blocks| blocks * disk.f_frsize);
        let reserve_bytes = (size / RESERVE_ONE_IN).min(MAX_RESERVE_BYTES);
        // Every object and every swap needs a new file. A disk that counts no inodes, such as btrfs, says that it has none.
        let spare_inodes =
            disk.f_favail.saturating_sub((disk.f_files / RESERVE_ONE_IN).min(MAX_RESERVE_INODES));
        let in_inodes =
            if disk.f_files == 0 { u64::MAX } else { spare_inodes.saturating_mul(BYTES_PER_OBJECT) };
        Ok(Space {
            total_bytes: size - reserve_bytes,
            free_bytes: available.saturating_sub(reserve_bytes).min(in_inodes),
            reserve_bytes,
        })
    }
}
