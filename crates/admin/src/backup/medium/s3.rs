//! A folder in an S3 bucket. Blocks and packs are encrypted already, and all else is [encrypted here](super::cipher).
//!
//! S3 has no lock that ends with its holder, and one that ends by a clock would let a frozen backup go on deleting. So the
//! lock is an object that names a local file, on which its holder keeps a real lock. Whoever has that one knows that the
//! last holder is dead. Anybody else is refused. Readers take none: a deletion can only make them fail.

use std::{
    fs::{self, File},
    io::{self, ErrorKind},
    ops::Range,
    os::unix::{ffi::OsStrExt, fs::MetadataExt},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use rayon::prelude::*;
use xxhash_rust::xxh3::xxh3_64;

use super::{LOCK, Medium, WHOLE, bucket::Bucket, cipher::Cipher, disk::lock_alone};
use crate::backup::contents::is_encrypted;

/// It tells a wrong key from damage, and keeps a second key out.
const KEY_CHECK: &str = "rankfs-backup.key-check";

pub struct S3 {
    path: PathBuf,
    bucket: Bucket,
    /// Empty, or with a slash at its end.
    prefix: String,
    key_file: PathBuf,
    /// None while nothing there is encrypted.
    cipher: Option<Cipher>,
    /// The local file, and what the object says.
    lock: Option<(File, String)>,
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
            bucket: Bucket::new(bucket)?,
            prefix: folders.iter().map(|name| format!("{name}/")).collect(),
            key_file: key_file.to_owned(),
            cipher: None,
            lock: None,
        };
        s3.load_any_key()?;
        Ok(s3)
    }

    fn load_any_key(&mut self) -> Result<()> {
        let is_encrypted = |name: &String| name == KEY_CHECK || name.starts_with("rankfs-backup.backup-");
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
        let file = lock_alone(Path::new(&local))?;
        let (host, machine) = (rustix::system::uname(), fs::read("/etc/machine-id").unwrap_or_default());
        let (host, number) = (host.nodename().to_string_lossy(), xxh3_64(&machine) ^ file.metadata()?.ino());
        let holder = format!("{host}, by {} ({number:x})", local.to_string_lossy());
        let found = match self.bucket.get(&self.key(LOCK), WHOLE) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                self.bucket.put_if_absent(&self.key(LOCK), holder.as_bytes())?;
                self.bucket.get(&self.key(LOCK), WHOLE)?
            }
            found => found?,
        };
        ensure!(
            found == holder.as_bytes(),
            "a backup on {} is using it, or was killed there. If you are sure that none runs, delete its object {LOCK}",
            found.escape_ascii()
        );
        self.lock = Some((file, holder));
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
        match is_encrypted(name) {
            true => self.bucket.put(&self.key(name), &bytes),
            false => self.bucket.put(&self.key(name), &self.cipher()?.seal(name, &bytes)),
        }
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.write(to, self.read(from, WHOLE)?)?;
        self.remove(from)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.bucket.delete(&self.key(name))
    }

    fn names(&self) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        self.bucket.list(&self.prefix, false, |page| {
            let inside = page.iter().filter_map(|key| key.strip_prefix(&self.prefix));
            names.extend(inside.filter(|it| !it.is_empty()).map(|it| it.trim_end_matches('/').to_owned()));
            Ok(())
        })?;
        Ok(names)
    }

    fn remove_below(&self, folder: &str, choose: &(dyn Fn(&str) -> bool + Sync)) -> io::Result<()> {
        self.bucket.list(&self.key(&format!("{folder}/")), true, |page| {
            let chosen =
                Vec::from_iter(page.iter().filter(|key| key.strip_prefix(&self.prefix).is_some_and(choose)));
            // Somebody may have taken the lock away, in the belief that this process was dead.
            if !chosen.is_empty() {
                self.sync()?;
            }
            chosen.par_iter().try_for_each(|key| self.bucket.delete(key))
        })
    }

    fn sync(&self) -> io::Result<()> {
        match (self.bucket.get(&self.key(LOCK), WHOLE), &self.lock) {
            (Ok(found), Some((_, holder))) if found == holder.as_bytes() => Ok(()),
            (Err(error), _) if error.kind() != ErrorKind::NotFound => Err(error),
            _ => Err(io::Error::other("its lock has been taken away meanwhile")),
        }
    }
}

impl Drop for S3 {
    fn drop(&mut self) {
        if self.lock.is_some() && self.sync().is_ok() {
            _ = self.remove(LOCK);
        }
    }
}
