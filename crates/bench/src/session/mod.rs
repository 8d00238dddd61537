//! One client of the file system under test. Every kind takes the same calls, by absolute path.

pub mod libcephfs;
mod library;
pub mod posix;

use std::{fmt, io, path::PathBuf};

use anyhow::Result;
use rankfs_client::{Connector, Options};
use serde::{Deserialize, Serialize};

use self::{libcephfs::CephMount, library::Library, posix::Posix};

/// How to reach the file system.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Access {
    Library {
        cluster: PathBuf,
    },
    /// Mounts of one file system, which the clients take in turn.
    Mounts(Vec<PathBuf>),
    Libcephfs {
        conf: PathBuf,
    },
}

impl Access {
    /// Whether a client counts its own requests, cache hits and evictions. The others' calls block.
    pub fn is_library(&self) -> bool {
        matches!(self, Access::Library { .. })
    }
}

#[derive(Clone, Copy, Debug)]
pub enum Call<'a> {
    Stat(&'a str),
    List(&'a str),
    Create {
        path: &'a str,
        mode: u32,
    },
    /// Makes a file, writes these bytes and closes it.
    Write {
        path: &'a str,
        contents: Contents<'a>,
    },
    /// Opens a file, reads all of it and closes it.
    Read(&'a str),
    Mkdir(&'a str),
    Link {
        from: &'a str,
        to: &'a str,
    },
    Rename {
        from: &'a str,
        to: &'a str,
    },
    Unlink(&'a str),
    Rmdir(&'a str),
    /// Returns once this client's changes in the directory are safe.
    Sync(&'a str),
    /// These two are for the library alone.
    Seal(&'a str),
    RemoveSealed(&'a str),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CallKind {
    Stat,
    List,
    Read,
    Create,
    Link,
    Rename,
    Remove,
    Sync,
    Seal,
}

impl Call<'_> {
    pub fn kind(&self) -> CallKind {
        match self {
            Call::Stat(_) => CallKind::Stat,
            Call::List(_) => CallKind::List,
            Call::Read(_) => CallKind::Read,
            Call::Create { .. } | Call::Write { .. } | Call::Mkdir(_) => CallKind::Create,
            Call::Link { .. } => CallKind::Link,
            Call::Rename { .. } => CallKind::Rename,
            Call::Unlink(_) | Call::Rmdir(_) | Call::RemoveSealed(_) => CallKind::Remove,
            Call::Sync(_) => CallKind::Sync,
            Call::Seal(_) => CallKind::Seal,
        }
    }
}

/// An error names its call, and should not print these.
#[derive(Clone, Copy)]
pub struct Contents<'a>(pub &'a [u8]);

impl fmt::Debug for Contents<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} bytes", self.0.len())
    }
}

fn only_the_library_seals() -> io::Error {
    io::Error::other("--seal needs rankfs through its library")
}

#[derive(Debug)]
pub enum Reply {
    Done,
    Node(Node),
    Names(Vec<String>),
    Contents(Vec<u8>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Node {
    pub mode: u32,
    pub links: u32,
    pub size: u64,
}

/// Totals since the session began, and one level.
#[derive(Clone, Copy, Debug, Default)]
pub struct Counters {
    pub requests: u64,
    pub shadow_queries: u64,
    pub evictions: u64,
    pub capabilities: u64,
}

/// What the sessions of one process are opened from.
pub enum Opener {
    Library(Connector),
    Mounts(Vec<PathBuf>),
    Libcephfs(PathBuf),
}

impl Opener {
    /// `cache` bounds the library's cache. None leaves its default.
    pub fn new(access: &Access, cache: Option<usize>) -> Result<Opener> {
        Ok(match access.clone() {
            Access::Library { cluster } => {
                let usual = Options::default();
                let options = Options { cache_entries: cache.unwrap_or(usual.cache_entries), ..usual };
                Opener::Library(Connector::load(cluster, options)?)
            }
            Access::Mounts(mounts) => Opener::Mounts(mounts),
            Access::Libcephfs { conf } => Opener::Libcephfs(conf),
        })
    }

    pub async fn open(&self, client: usize) -> Result<Session> {
        Ok(match self {
            Opener::Library(connector) => Session::Library(Library::new(connector.connect().await?)),
            Opener::Mounts(mounts) => Session::Posix(Posix::new(&mounts[client % mounts.len()])?),
            Opener::Libcephfs(conf) => Session::Ceph(CephMount::new(conf)?),
        })
    }
}

pub enum Session {
    Library(Library),
    Posix(Posix),
    Ceph(CephMount),
}

impl Session {
    /// Blocks the thread, unless this is the library.
    pub async fn call(&self, call: Call<'_>) -> io::Result<Reply> {
        match self {
            Session::Library(library) => library.call(call).await,
            Session::Posix(posix) => posix.call(call),
            Session::Ceph(ceph) => ceph.call(call),
        }
    }

    pub fn counters(&self) -> Option<Counters> {
        match self {
            Session::Library(library) => Some(library.counters()),
            Session::Posix(_) | Session::Ceph(_) => None,
        }
    }

    /// Ends the session in good order, so that the servers need not evict it.
    pub async fn close(&self) {
        match self {
            Session::Library(library) => library.close().await,
            Session::Posix(_) => {}
            Session::Ceph(ceph) => ceph.unmount(),
        }
    }
}
