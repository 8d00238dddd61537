//! Reading and changing one object. Every change commits in `Object::advance`.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use bytes::Bytes;

use super::{
    extent::{Extent, Header},
    found,
    head::{ExtentId, Head},
    sync_dir, unknown,
};
use crate::{Guard, StoreError};

/// Each retry means that another process made progress, so only damage uses these up.
const ATTEMPTS: usize = 1000;

pub struct Object {
    path: PathBuf,
    original: Extent,
    /// The directory of the head and the later extents. It is absent until the first change.
    changes: PathBuf,
    drafts: PathBuf,
}

/// A journal whose last extent we made, and so may extend.
pub struct Tail {
    object: Object,
    head: Head,
    extent: Extent,
}

/// How a swap has left its object.
pub struct Swapped {
    object_id: u64,
    head: Head,
}

impl Object {
    pub fn open(path: PathBuf, drafts: &Path) -> Result<Self, StoreError> {
        let original = found(Extent::open(&path))?.ok_or(StoreError::Missing)?;
        let mut changes = path.clone().into_os_string();
        changes.push(format!("~{:016x}", original.header.object_id));
        Ok(Self { path, original, changes: changes.into(), drafts: drafts.to_owned() })
    }

    pub fn id(&self) -> u64 {
        self.original.header.object_id
    }

    /// The present state. It is durable, even if the process that made it has yet to sync.
    pub fn head(&self) -> Result<Head, StoreError> {
        for _ in 0..ATTEMPTS {
            let head = match found(self.files())? {
                // A listing that races a rename may show neither name.
                Some(files) => files.iter().find_map(|name| Head::parse(name)),
                None => {
                    let head = self.first_head()?;
                    return self.check_exists().map(|()| head);
                }
            };
            found(sync_dir(&self.changes))?;
            self.check_exists()?;
            if let Some(head) = head {
                return Ok(head);
            }
        }
        Err(self.damaged("has no head"))
    }

    pub fn expect(&self, expected: Guard) -> Result<Head, StoreError> {
        Some(self.head()?).filter(|head| head.guard == expected).ok_or(StoreError::Refused)
    }

    /// It reads into `data`, which may have the room already.
    pub fn read(&self, offset: u64, length: usize, mut data: Vec<u8>) -> Result<(Bytes, Guard), StoreError> {
        for _ in 0..ATTEMPTS {
            let head = self.head()?;
            // A swap may have removed the extent since.
            if found(self.gather(head, offset, length, &mut data))?.is_some() {
                data.shrink_to_fit();
                return Ok((data.into(), head.guard));
            }
        }
        Err(self.damaged("lacks an extent"))
    }

    pub fn append(self, expected: Guard, data: &[u8]) -> Result<Tail, StoreError> {
        let end = expected.position + data.len() as u64;
        let (head, extent) =
            self.add_extent(self.expect_for_change(expected)?, end, expected.position, data)?;
        Ok(Tail { object: self, head, extent })
    }

    /// If the last change was this process's swap too, it need not find the head and sync it. The rename still checks it.
    pub fn swap(&self, expected: Guard, data: &[u8], last: Option<Swapped>) -> Result<Swapped, StoreError> {
        let object_id = self.original.header.object_id;
        let from = match last.filter(|last| (last.object_id, last.head.guard) == (object_id, expected)) {
            Some(last) => last.head,
            None => self.expect_for_change(expected)?,
        };
        let (head, _) = self.add_extent(from, expected.position + 1, 0, data)?;
        // Besides the extent that we replaced, this sweeps up after writers that crashed.
        for name in self.files().unwrap_or_default() {
            if ExtentId::parse(&name).is_some_and(|id| id != head.extent && id.position <= expected.position)
            {
                let _ = fs::remove_file(self.changes.join(name));
            }
        }
        Ok(Swapped { object_id, head })
    }

    pub fn seal(&self, epoch: u64) -> Result<(), StoreError> {
        let mut head = self.head()?;
        if head.guard.epoch < epoch {
            self.prepare_changes()?;
        }
        while head.guard.epoch < epoch {
            if self.advance(head, Head { guard: Guard { epoch, ..head.guard }, ..head })? {
                return Ok(());
            }
            // No sync between looking and renaming, or a busy appender would win every time.
            let seen = found(self.files())?.unwrap_or_default().iter().find_map(|name| Head::parse(name));
            head = match seen.filter(|seen| seen.guard.epoch < epoch) {
                Some(seen) => seen,
                None => self.head()?,
            };
        }
        if head.guard.epoch == epoch { Ok(()) } else { Err(StoreError::Refused) }
    }

    /// For once the object is deleted. What a race or a crash leaves behind, the next listing removes.
    pub fn remove_changes(&self) {
        let draft = self.draft();
        if fs::rename(&self.changes, &draft).is_ok() {
            let _ = fs::remove_dir_all(draft);
        }
    }

    fn expect_for_change(&self, expected: Guard) -> Result<Head, StoreError> {
        let head = self.expect(expected)?;
        self.prepare_changes()?;
        Ok(head)
    }

    /// Commits a new extent with `data` at `start`, and moves the guard to `position`.
    fn add_extent(
        &self,
        from: Head,
        position: u64,
        start: u64,
        data: &[u8],
    ) -> Result<(Head, Extent), StoreError> {
        let id = ExtentId::fresh(from.guard.position);
        let to =
            Head { guard: Guard { position, ..from.guard }, length: start + data.len() as u64, extent: id };
        let path = self.changes.join(id.file_name());
        let written =
            Extent::create(&path, Header { start, previous: from.extent, ..self.original.header }, data)
                .and_then(|extent| sync_dir(&self.changes).map(|()| extent));
        let error = match written {
            Ok(extent) if self.advance(from, to)? => return Ok((to, extent)),
            Ok(_) => self.overtaken(),
            Err(error) => self.check_exists().err().unwrap_or(error.into()),
        };
        let _ = fs::remove_file(path);
        Err(error)
    }

    /// The commit point. False, and nothing has changed, if `from` is no longer the head.
    fn advance(&self, from: Head, to: Head) -> Result<bool, StoreError> {
        let renamed = fs::rename(self.changes.join(from.file_name()), self.changes.join(to.file_name()));
        if found(renamed)?.is_none() {
            return Ok(false);
        }
        sync_dir(&self.changes).map_err(unknown)?;
        match self.check_exists() {
            Ok(()) => Ok(true),
            Err(StoreError::Missing) => {
                // We may have renamed a head that `prepare_changes` brought back after the delete.
                self.remove_changes();
                Err(StoreError::Unknown("the object was deleted during the write".into()))
            }
            Err(error) => Err(StoreError::Unknown(error.to_string())),
        }
    }

    fn overtaken(&self) -> StoreError {
        self.check_exists().err().unwrap_or(StoreError::Refused)
    }

    /// Makes the directory of changes, with the first head in it, unless it is there.
    fn prepare_changes(&self) -> io::Result<()> {
        if !self.changes.exists() {
            let draft = self.draft();
            fs::create_dir(&draft)?;
            File::create(draft.join(self.first_head()?.file_name()))?.sync_all()?;
            sync_dir(&draft)?;
            // Renaming over a directory that has a head fails, so only the first to try succeeds.
            if let Err(error) = fs::rename(&draft, &self.changes) {
                let _ = fs::remove_dir_all(draft);
                if error.kind() != io::ErrorKind::DirectoryNotEmpty && !self.changes.exists() {
                    return Err(error);
                }
            }
        }
        self.path.parent().map_or(Ok(()), sync_dir)
    }

    /// Follows the extents back from the last, taking each one's part of the range.
    fn gather(&self, head: Head, offset: u64, length: usize, data: &mut Vec<u8>) -> io::Result<()> {
        data.clear();
        data.resize(head.length.saturating_sub(offset).min(length as u64) as usize, 0);
        let (mut id, mut unfilled) = (head.extent, data.len());
        while unfilled > 0 {
            let later = (id != ExtentId::ORIGINAL).then(|| Extent::open(&self.changes.join(id.file_name())));
            let later = later.transpose()?;
            let extent = later.as_ref().unwrap_or(&self.original);
            let skip = extent.header.start.saturating_sub(offset) as usize;
            if skip < unfilled {
                extent.read(offset + skip as u64, &mut data[skip..unfilled])?;
                unfilled = skip;
            }
            id = extent.header.previous;
        }
        Ok(())
    }

    /// Called after looking at `changes`, which means nothing once the object is deleted.
    fn check_exists(&self) -> Result<(), StoreError> {
        // Ours is open, so no other file can have taken its number.
        let ours = self.original.metadata()?.ino();
        match found(fs::metadata(&self.path))? {
            Some(present) if present.ino() == ours => Ok(()),
            _ => Err(StoreError::Missing),
        }
    }

    fn first_head(&self) -> io::Result<Head> {
        let guard = Guard { epoch: self.original.header.first_epoch, position: 0 };
        Ok(Head { guard, length: self.original.length()?, extent: ExtentId::ORIGINAL })
    }

    fn files(&self) -> io::Result<Vec<String>> {
        fs::read_dir(&self.changes)?
            .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
            .collect()
    }

    fn draft(&self) -> PathBuf {
        self.drafts.join(format!("{:016x}", rand::random::<u64>()))
    }

    fn damaged(&self, how: &str) -> StoreError {
        let name = self.changes.file_name().unwrap_or_default().display();
        StoreError::Damaged(format!("the folder {name} is damaged: it {how}"))
    }
}

impl Tail {
    pub fn guard(&self) -> Guard {
        self.head.guard
    }

    /// A failure ends the tail, so bytes that may have been committed are never written over.
    pub fn append(self, data: &[u8]) -> Result<Tail, StoreError> {
        let end = self.head.length + data.len() as u64;
        let head = Head { guard: Guard { position: end, ..self.head.guard }, length: end, ..self.head };
        self.object.check_exists()?;
        self.extent.write(self.head.length, data)?;
        if self.object.advance(self.head, head)? {
            Ok(Tail { head, ..self })
        } else {
            Err(self.object.overtaken())
        }
    }
}
