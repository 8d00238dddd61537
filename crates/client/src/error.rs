//! Why a call failed.

use rankfs_proto::Errno;

pub type Result<T, E = Error> = std::result::Result<T, E>;

/// What became of a change whose session ended before the change was safe.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Lost {
    /// It did not take effect, and never will.
    #[error("the client was evicted and the change was lost")]
    Discarded,
    /// It may or may not have taken effect: no rank remembers, or the client closed before it knew.
    #[error("the session ended, and it is unknown whether the change took effect")]
    Unknown,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The file system's answer.
    #[error(transparent)]
    Errno(#[from] Errno),
    /// From a change: its own fate. From a close: the fate of some change that was answered early.
    #[error(transparent)]
    Lost(#[from] Lost),
    /// Nothing was done. The change rested on blocks that went with a session.
    #[error("the session that the change relied on has ended")]
    SessionEnded,
    /// The rank gives this credential no session. Nothing was done.
    #[error("the rank refused the session: {0}")]
    Refused(String),
    /// All that the client knows is of a file system that has been replaced. Nothing was done.
    #[error("the file system has been restored from a backup: mount or connect again")]
    Restored,
    /// See [`Loss`](crate::Loss). Nothing was done.
    #[error(
        "this client has stopped, because an eviction cost it a change, bytes, a lock or an open file: mount or connect again"
    )]
    Stopped,
    /// The client has been closed. Nothing was done.
    #[error("the client is closed")]
    Closed,
    /// Nothing was done.
    #[error("the call was abandoned")]
    Abandoned,
    /// The data pool failed.
    #[error("the data store failed: {0}")]
    Store(String),
}

impl Error {
    /// What a POSIX caller should see.
    pub fn errno(&self) -> Errno {
        match self {
            Error::Errno(errno) => *errno,
            Error::Refused(_) => Errno::Denied,
            Error::Lost(_)
            | Error::SessionEnded
            | Error::Restored
            | Error::Stopped
            | Error::Closed
            | Error::Abandoned
            | Error::Store(_) => Errno::Io,
        }
    }
}

impl From<Error> for Errno {
    fn from(error: Error) -> Errno {
        error.errno()
    }
}

/// Why a client could not start.
#[derive(Debug, thiserror::Error)]
pub enum ConnectError {
    /// The cluster's folder lacks a usable configuration or credential.
    #[error("{0}")]
    Setup(String),
    #[error("the monitor at {address} would not talk to this client: {reason}")]
    Refused { address: String, reason: String },
    #[error("this credential has been revoked: ask the administrator for a new one")]
    Revoked,
    #[error(transparent)]
    Misfit(rankfs_proto::level::Misfit),
    #[error("no monitor answered at {}: is the cluster up?", .0.join(", "))]
    NoMonitor(Vec<String>),
}
