//! A folder in an S3 bucket. Blocks and packs are encrypted already, and all else is [encrypted here](super::cipher).
//!
//! A backup [locks](super::s3_lock) it. Readers do not: a deletion can only make them fail.

use std::{
    io::{self, ErrorKind},
    ops::Range,
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use rankfs_proto::control::RANK_OBJECTS;
use rayon::prelude::*;
use xxhash_rust::xxh3::xxh3_64;

use super::{Medium, WHOLE, bucket::Bucket, cipher::Cipher, s3_lock::Lock};
use crate::backup::contents::is_encrypted;

/// It tells a wrong key from damage, and keeps a second key out.
pub const KEY_CHECK: &str = "rankfs-backup.key-check";

pub fn is_an_index(name: &str) -> bool {
    name.starts_with("rankfs-backup.backup-")
}

pub struct S3 {
    path: PathBuf,
    bucket: Arc<Bucket>,
    /// Empty, or with a slash at its end.
    prefix: String,
    key_file: PathBuf,
    /// None while nothing there is encrypted.
    cipher: Option<Cipher>,
    lock: Option<Lock>,
}

impl S3 {
    /// `place` is what follows `s3://`.
    pub fn open(place: &str, key_file: &Path) -> Result<S3> {
        let names = Vec::from_iter(place.split('/').filter(|name| !name.is_empty()));
        // Servers differ in how their listings spell anything else.
        let is_plain = |name: &&str| {
            !matches!(*name, "." | "..")
                && name.bytes().all(|it| it.is_ascii_alphanumeric() || b"._-".contains(&it))
        };
        let (bucket, folders) = names
            .split_first()
            .filter(|_| names.iter().all(is_plain))
            .context("write s3://BUCKET/FOLDER, with only letters, digits and any of . _ - in the names")?;
        let mut s3 = S3 {
            path: format!("s3://{}", names.join("/")).into(),
            bucket: Arc::new(Bucket::new(bucket)?),
            prefix: folders.iter().map(|name| format!("{name}/")).collect(),
            key_file: key_file.to_owned(),
            cipher: None,
            lock: None,
        };
        s3.load_any_key()?;
        Ok(s3)
    }

    fn load_any_key(&mut self) -> Result<()> {
        let is_encrypted = |name: &String| name == KEY_CHECK || is_an_index(name);
        let Some(witness) = self.names()?.into_iter().filter(is_encrypted).max() else { return Ok(()) };
        self.cipher = Some(Cipher::load(&self.key_file)?);
        let read = self.read(&witness, WHOLE);
        ensure!(
            !read.as_ref().is_err_and(|error| error.kind() == ErrorKind::InvalidData),
            "{} is not the key that its backups were made with: name that by --key. If it is, delete the damaged object {witness}",
            self.key_file.display()
        );
        Ok(read.map(drop)?)
    }

    pub fn lock_to_write(mut self) -> Result<S3> {
        if self.cipher.is_none() {
            Cipher::make_key(&self.key_file)?;
        }
        let mut local = self.key_file.canonicalize()?.into_os_string();
        local.push(format!(".{:016x}.lock", self.identity()?));
        self.lock = Some(Lock::take(self.bucket.clone(), self.prefix.clone(), Path::new(&local))?);
        // Another may have come and gone since the first look.
        self.load_any_key()?;
        if self.cipher.is_none() {
            self.cipher = Some(Cipher::load(&self.key_file)?);
        }
        if self.length(KEY_CHECK)?.is_none() {
            self.write(KEY_CHECK, "rankfs".into())?;
        }
        Ok(self)
    }

    fn key(&self, name: &str) -> String {
        format!("{}{name}", self.prefix)
    }

    fn lock(&self) -> io::Result<&Lock> {
        self.lock.as_ref().ok_or(io::Error::other("it has been opened only to be read"))
    }

    fn cipher(&self) -> io::Result<&Cipher> {
        self.cipher.as_ref().ok_or(io::Error::new(ErrorKind::NotFound, "it has no finished backup"))
    }
}

impl Medium for S3 {
    fn path(&self) -> &Path {
        &self.path
    }

    fn identity(&self) -> io::Result<u64> {
        Ok(xxh3_64(self.path.as_os_str().as_bytes()))
    }

    fn read(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        if is_encrypted(name) {
            return self.bucket.get(&self.key(name), range).map(Bytes::from);
        }
        let stored = self.bucket.get(&self.key(name), Cipher::stored_range(&range))?;
        self.cipher()?.open(name, range, stored).map(Bytes::from)
    }

    fn length(&self, name: &str) -> io::Result<Option<u64>> {
        let stored = self.bucket.length(&self.key(name))?;
        Ok(if is_encrypted(name) { stored } else { stored.map(Cipher::plain_length) })
    }

    fn write(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        self.lock.iter().try_for_each(Lock::ensure_it_may_write)?;
        if is_encrypted(name) {
            return self.bucket.put(&self.key(name), &bytes);
        }
        let sealed = self.cipher()?.seal(name, &bytes);
        // A table that lands late is the same as before, and on a slow link it may take longer than a lease.
        match self.lock.as_ref().filter(|_| !name.starts_with(RANK_OBJECTS)) {
            Some(lock) => lock.put(name, &sealed),
            None => self.bucket.put(&self.key(name), &sealed),
        }
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.write(to, self.read(from, WHOLE)?)?;
        self.remove(from)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.lock()?.delete(name)
    }

    fn names(&self) -> io::Result<Vec<String>> {
        self.bucket.names(&self.prefix)
    }

    fn remove_below(&self, folder: &str, choose: &(dyn Fn(&str) -> bool + Sync)) -> io::Result<()> {
        self.bucket.list(&self.key(&format!("{folder}/")), true, |page| {
            let names = page.par_iter().filter_map(|key| key.strip_prefix(&self.prefix));
            names.filter(|name| choose(name)).try_for_each(|name| self.remove(name))
        })
    }

    fn sync(&self) -> io::Result<()> {
        self.lock()?.renew().map(drop)
    }
}
