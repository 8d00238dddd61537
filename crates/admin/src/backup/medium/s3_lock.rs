//! Having a folder in S3 to oneself, and keeping late requests from harming the next holder.
//!
//! S3 has no lock that ends with its holder. So the lock is an object that names a local file, on which its holder keeps a
//! real lock. Whoever has that one knows that the last holder is dead. Anybody else is refused.
//!
//! A request that had no answer may still be carried out, and a deletion would then hit a file that has been copied again.
//! So whatever deletes, or writes an index, is signed for only a short *lease*, counted by the server's clock from a moment
//! at which the lock was seen to be ours. The next holder waits that out, unless the last one has left a sign that all its
//! requests were answered. That also covers a lock which somebody has deleted, and a bucket that lets two take it.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::{self, ErrorKind},
    os::unix::fs::MetadataExt,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use anyhow::Result;
use jiff::Timestamp;
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use super::{
    LOCK, WHOLE,
    bucket::{Bucket, Expiry},
    disk::lock_alone,
    s3::{KEY_CHECK, is_an_index},
};

/// An empty object. No request of an earlier holder can be on its way.
const AT_REST: &str = "rankfs-backup.at-rest";
const LEASE: Duration = Duration::from_secs(20);
const RENEW_AFTER: Duration = Duration::from_secs(5);
/// A date has whole seconds, and a server's gateways each have a clock.
const MARGIN: Duration = Duration::from_secs(4);
const LOOK_EVERY: Duration = Duration::from_millis(250);

pub struct Lock {
    bucket: Arc<Bucket>,
    prefix: String,
    _local: File,
    /// What the object says.
    holder: String,
    /// While the bucket has no room for the object, this may delete but not write. It has the indexes that were there, since
    /// only a new one would show that another backup has come and gone.
    without_room: Mutex<Option<BTreeSet<String>>>,
    /// When the lock was last seen to be ours.
    seen: Mutex<Option<Timestamp>>,
    has_unanswered: AtomicBool,
}

impl Lock {
    pub fn take(bucket: Arc<Bucket>, prefix: String, local: &Path) -> Result<Lock> {
        let file = lock_alone(local)?;
        let (host, machine) = (rustix::system::uname(), fs::read("/etc/machine-id").unwrap_or_default());
        let (host, number) = (host.nodename().to_string_lossy(), xxh3_64(&machine) ^ file.metadata()?.ino());
        let lock = Lock {
            holder: format!("{host}, by {} ({number:x})", local.to_string_lossy()),
            bucket,
            prefix,
            _local: file,
            without_room: Mutex::default(),
            seen: Mutex::default(),
            // An earlier holder's count too.
            has_unanswered: AtomicBool::new(true),
        };
        match lock.put_object() {
            Err(error) if error.kind() == ErrorKind::QuotaExceeded => {
                *lock.without_room.lock() = Some(lock.indexes()?)
            }
            put => put?,
        }
        if lock.has(AT_REST)? {
            lock.delete(AT_REST)?;
        } else if lock.has(KEY_CHECK)? {
            eprintln!(
                "rankfs: waiting until no request of an earlier backup can reach the S3 server any more"
            );
            lock.outwait()?;
        }
        lock.has_unanswered.store(false, Relaxed);
        Ok(lock)
    }

    /// Comes before anything is written.
    pub fn ensure_it_may_write(&self) -> io::Result<()> {
        let mut without_room = self.without_room.lock();
        if let Some(indexes) = &*without_room {
            self.put_object()?;
            self.indexes()?.is_subset(indexes).then_some(()).ok_or_else(taken_away)?;
            *without_room = None;
        }
        Ok(())
    }

    /// Fails unless the folder is still this process's alone.
    pub fn renew(&self) -> io::Result<Timestamp> {
        let (before, without_room) = (self.bucket.now(), self.without_room.lock());
        let is_ours = match (self.found()?, &*without_room) {
            (Some(found), _) => found == self.holder.as_bytes(),
            (None, Some(indexes)) => self.indexes()?.is_subset(indexes),
            (None, None) => false,
        };
        let seen = is_ours.then_some(before);
        *self.seen.lock() = seen;
        seen.ok_or_else(taken_away)
    }

    pub fn put(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        self.bucket.put_within(self, &self.key(name), bytes)
    }

    /// When it has succeeded, no try of it can land any more.
    pub fn delete(&self, name: &str) -> io::Result<()> {
        let tries = Tries { lock: self, has_unanswered: AtomicBool::new(false) };
        self.bucket.delete_within(&tries, &self.key(name))?;
        if tries.has_unanswered.into_inner() { self.outwait() } else { Ok(()) }
    }

    /// Returns once every lease so far has run out.
    fn outwait(&self) -> io::Result<()> {
        let (began, until) = (Instant::now(), self.bucket.now() + LEASE + MARGIN);
        while self.bucket.now() < until && began.elapsed() < LEASE + MARGIN {
            std::thread::sleep(LOOK_EVERY);
            // Its answer has the date.
            self.has(LOCK)?;
        }
        Ok(())
    }

    fn put_object(&self) -> io::Result<()> {
        if self.found()?.is_none() {
            self.bucket.put_if_absent(&self.key(LOCK), self.holder.as_bytes())?;
        }
        match self.found()? {
            Some(found) if found == self.holder.as_bytes() => Ok(()),
            Some(found) => Err(io::Error::other(format!(
                "a backup on {} is using it, or was killed there. If you are sure that none runs, delete its object {LOCK}",
                found.escape_ascii()
            ))),
            None => Err(taken_away()),
        }
    }

    fn found(&self) -> io::Result<Option<Vec<u8>>> {
        match self.bucket.get(&self.key(LOCK), WHOLE) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            found => found.map(Some),
        }
    }

    fn indexes(&self) -> io::Result<BTreeSet<String>> {
        Ok(self.bucket.names(&self.prefix)?.into_iter().filter(|name| is_an_index(name)).collect())
    }

    fn has(&self, name: &str) -> io::Result<bool> {
        Ok(self.bucket.length(&self.key(name))?.is_some())
    }

    fn key(&self, name: &str) -> String {
        format!("{}{name}", self.prefix)
    }
}

fn taken_away() -> io::Error {
    io::Error::other("its lock has been taken away meanwhile")
}

impl Expiry for Lock {
    fn next(&self) -> io::Result<(Timestamp, Duration)> {
        let recent = self.seen.lock().filter(|&seen| self.bucket.now() < seen + RENEW_AFTER);
        Ok((recent.map_or_else(|| self.renew(), Ok)?, LEASE))
    }

    fn note_unanswered(&self) {
        self.has_unanswered.store(true, Relaxed);
    }
}

/// Those of one request.
struct Tries<'a> {
    lock: &'a Lock,
    has_unanswered: AtomicBool,
}

impl Expiry for Tries<'_> {
    fn next(&self) -> io::Result<(Timestamp, Duration)> {
        self.lock.next()
    }

    fn note_unanswered(&self) {
        self.has_unanswered.store(true, Relaxed);
        self.lock.note_unanswered();
    }
}

impl Drop for Lock {
    fn drop(&mut self) {
        if self.renew().is_err() {
            return;
        }
        if !self.has_unanswered.load(Relaxed) {
            _ = self.put(AT_REST, &[]);
        }
        _ = self.delete(LOCK);
    }
}
