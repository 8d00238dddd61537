//! Why an operation was refused.

use serde::{Deserialize, Serialize};

/// The discriminants are Linux's error numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, thiserror::Error)]
#[repr(i32)]
pub enum Errno {
    #[error("operation not permitted")]
    NotPermitted = 1,
    #[error("no such file or directory")]
    NotFound = 2,
    #[error("input/output error")]
    Io = 5,
    #[error("value too large")]
    TooBig = 7,
    #[error("the file has been closed")]
    BadDescriptor = 9,
    /// A file lock is taken, or somebody has changed the file since the version that a change names.
    #[error("resource temporarily unavailable")]
    Again = 11,
    #[error("this user's open directories take too much memory")]
    NoMemory = 12,
    #[error("permission denied")]
    Denied = 13,
    #[error("busy")]
    Busy = 16,
    #[error("file exists")]
    Exists = 17,
    #[error("not a directory")]
    NotDirectory = 20,
    #[error("is a directory")]
    IsDirectory = 21,
    #[error("invalid argument")]
    Invalid = 22,
    #[error("file too large")]
    FileTooBig = 27,
    #[error("no space left")]
    NoSpace = 28,
    #[error("this credential is read-only")]
    ReadOnly = 30,
    #[error("too many links")]
    TooManyLinks = 31,
    #[error("out of range")]
    Range = 34,
    #[error("file name too long")]
    NameTooLong = 36,
    #[error("no locks available")]
    NoLocks = 37,
    #[error("directory not empty")]
    NotEmpty = 39,
    #[error("too many levels of symbolic links")]
    Loop = 40,
    #[error("no such attribute")]
    NoAttribute = 61,
    /// The write would leave a chunk in too many pieces: compact it first.
    #[error("the chunk is too fragmented")]
    Fragmented = 75,
    /// The rank has nowhere to keep a small file's bytes: upload them as a block.
    #[error("the rank takes no contents for now")]
    Bulky = 90,
    #[error("not supported")]
    Unsupported = 95,
    /// The handle's inode was deleted and has been purged.
    #[error("stale file handle")]
    Stale = 116,
    /// A file lock that the request rests on is no longer its client's. Only the client's machine ever sees this.
    #[error("a file lock has been lost")]
    LockLost = 67,
    #[error("another node is running or writing this program")]
    TextBusy = 26,
    /// A late write might lose bytes that nobody has replaced. Only the client's machine for contents ever sees this.
    #[error("the order of changes to these bytes is no longer known exactly")]
    Inexact = 84,
    #[error("disk quota exceeded")]
    OverQuota = 122,
    #[error("a directory cannot be renamed into or out of a tree that has a quota")]
    CrossDevice = 18,
    /// Only a mount gives this and the next.
    #[error("jobs wait for each other's locks")]
    Deadlock = 35,
    #[error("nothing was changed: repeat the call")]
    Interrupted = 4,
    /// Only the client's machine for contents ever sees this.
    #[error("another client has changed the log")]
    Overtaken = 78,
}
