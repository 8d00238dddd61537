//! Telling a copy that an import may replace from a file that may be somebody's only one.
//!
//! Times cannot tell, since users set them and clocks differ. A file's version can: it rises with each write, and only root
//! can move it otherwise. So a whole copy is *stamped*: its version is raised to a large number that follows from its path.
//! A file that has the stamp of its path was brought there by an import, and has not been written since. That costs no
//! request and no row.
//!
//! A file has one version, so its further names are noted in a hidden attribute.

use anyhow::{Context, Result};
use bytes::Bytes;
use rankfs_client::Client;
use rankfs_namespace::rows::ORIGIN_XATTR;
use rankfs_proto::{
    Attr, Caller, Handle,
    ops::{MAX_RAISED_VERSION, XattrMode},
};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::origins::note_of;

const NOTE_BYTES: usize = size_of::<u64>();
/// A file's names beyond these are spared like a user's.
const MOST_NOTED_NAMES: usize = 512;

/// A hash of a path in the file system. It is stored, so it must not change.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Stamp(u64);

impl Stamp {
    pub fn of(path: &[u8]) -> Stamp {
        let names = path.split(|&byte| byte == b'/').filter(|name| !matches!(*name, b"" | b"."));
        names.fold(Stamp(0), Stamp::child)
    }

    pub fn child(self, name: &[u8]) -> Stamp {
        Stamp(xxh3_64_with_seed(name, self.0))
    }

    pub fn version(self) -> u64 {
        MAX_RAISED_VERSION - self.0 % (MAX_RAISED_VERSION / 2)
    }

    /// Whether an import gave the file this path, and it has not been written since.
    pub async fn is_on(self, client: &Client, found: &Attr) -> Result<bool> {
        if found.core.version == self.version() {
            return Ok(true);
        }
        let notes = if found.core.has_xattrs { note_of(client, found.handle).await? } else { Bytes::new() };
        Ok(notes.chunks(NOTE_BYTES).any(|note| note == self.note(found.core.version)))
    }

    /// Whether an import brought the file, and it has been written or moved since.
    pub async fn is_broken_on(self, client: &Client, found: &Attr) -> Result<bool> {
        Ok(found.core.version > MAX_RAISED_VERSION / 2 && !self.is_on(client, found).await?)
    }

    /// Before a copy that was stamped with `version` gets this path too. Only one call at a time may be about one file.
    pub async fn add_to(self, client: &Client, copy: Handle, version: u64) -> Result<()> {
        let notes = note_of(client, copy).await?;
        if notes.len() < MOST_NOTED_NAMES * NOTE_BYTES {
            let notes = Some([&notes[..], &self.note(version)].concat().into());
            let noted = client.setxattr(&Caller::root(), copy, ORIGIN_XATTR, notes, XattrMode::Any).await;
            noted.context("cannot note its origin")?;
        }
        Ok(())
    }

    fn note(self, version: u64) -> [u8; NOTE_BYTES] {
        (self.0 ^ version).to_le_bytes()
    }
}

#[test]
fn a_path_has_one_stamp_however_it_is_written() {
    let version = |path: &str| Stamp::of(path.as_bytes()).version();
    assert_eq!(version("lab//./f/"), Stamp::of(b"/lab").child(b"f").version());
    assert_ne!(version("/lab/f"), version("/f/lab"));
}
