//! All that the mount asks of its helper, and how that is sent.

use std::{ffi::OsString, io, ops::Range};

use rankfs_fuse::INodeNo;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::{UNHEEDED, eviction::Eviction};

/// The names that the helper's threads have during these errands, by which the mount knows their requests.
pub const WALK: &str = "walk";
pub const OPEN_AGAIN: &str = "open-again";
pub const RENAME: &str = "rename";

/// Far below the longest name.
const MAX_NAMES_OF_A_FILE: u32 = 32;

/// Paths are from the mount's top, unless it says otherwise. They need not be UTF-8.
#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Errand {
    /// The helper finds the file by its number, in its own directory.
    File(INodeNo, Act),
    Walk(OsString),
    /// To its own directory, and on to this name there, if there is one.
    WalkToOwn(Option<OsString>),
    OpenAgain(OsString),
    /// Gives the inode number at a path from `/`, if that leads into the mount.
    Number(OsString),
    Rename {
        from: OsString,
        to: OsString,
    },
}

#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Act {
    Touch,
    /// Gives the size that the kernel then has.
    LookUp {
        attempt: u32,
    },
    /// The same, but the kernel takes no attributes from the look-up.
    Size {
        attempt: u32,
    },
    /// Gives the link count that the kernel then has.
    Links,
    Outwait,
    WriteBack {
        from: u64,
    },
    Fsync,
    Evict(Eviction),
    ReadAhead(Range<u64>),
    DirtyCanary,
    Syncfs,
}

/// What an errand can wait for. One may be needed to end the wait of one that is further down, so each has threads of its own.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Class {
    /// It needs no lock of a file's.
    Looking,
    /// It needs its file's lock.
    Locking,
    /// It needs the locks of directories.
    Walking,
    /// It waits for pages to be read or committed.
    Transferring,
    /// Nobody waits for it.
    Evicting,
}

/// What an errand that has succeeded gives.
#[derive(Clone, Serialize, Deserialize)]
pub enum Done {
    Nothing,
    Number(u64),
    /// For each page of an eviction, whether the kernel still has it.
    Resident(Vec<bool>),
}

#[derive(Serialize, Deserialize)]
pub enum Outcome {
    Done(Done),
    /// With this error number.
    Failed(i32),
    /// The helper has no thread, descriptor or memory for it just now. That says nothing of the file.
    Shortage,
}

/// The first message. It is not among the helper's arguments, which every user can read.
#[derive(Serialize, Deserialize)]
pub struct Briefing {
    pub secret: i64,
    /// The mount's, as `MAJOR:MINOR`.
    pub device: String,
}

impl Errand {
    pub fn class(&self) -> Class {
        match self {
            Errand::File(_, Act::LookUp { .. } | Act::Size { .. } | Act::Links) | Errand::WalkToOwn(_) => {
                Class::Looking
            }
            Errand::File(_, Act::Touch | Act::Outwait) => Class::Locking,
            Errand::File(_, Act::Evict(_)) => Class::Evicting,
            Errand::File(
                _,
                Act::WriteBack { .. } | Act::Fsync | Act::ReadAhead(_) | Act::DirtyCanary | Act::Syncfs,
            ) => Class::Transferring,
            Errand::Walk(_) | Errand::OpenAgain(_) | Errand::Number(_) | Errand::Rename { .. } => {
                Class::Walking
            }
        }
    }

    /// Whether it only saves time or memory, and so may fail for a shortage. No other does.
    pub fn is_optional(&self) -> bool {
        matches!(self, Errand::File(_, Act::Evict(_) | Act::ReadAhead(_)))
    }

    /// Whether it does no harm a second time, if the helper has died during the first.
    pub fn may_run_twice(&self) -> bool {
        !matches!(self, Errand::Rename { .. })
    }

    pub fn thread_name(&self) -> &'static str {
        match self {
            Errand::Walk(_) | Errand::WalkToOwn(_) => WALK,
            Errand::OpenAgain(_) => OPEN_AGAIN,
            Errand::Rename { .. } => RENAME,
            Errand::File(..) | Errand::Number(_) => "errand",
        }
    }
}

impl Act {
    /// The file's name in the helper's directory. First look-ups of one name wait for each other, so each attempt at a look-up has
    /// a name of its own, with zeros before the number.
    pub fn name_for(&self, INodeNo(id): INodeNo) -> String {
        let zeros = |count: u32| "0".repeat(count as usize);
        match self {
            Act::Touch | Act::DirtyCanary | Act::Syncfs => id.to_string(),
            Act::LookUp { attempt } => format!("{}{id}", zeros(1 + attempt % MAX_NAMES_OF_A_FILE)),
            Act::Links => format!("0{id}"),
            Act::Size { attempt } => format!("{UNHEEDED}{}{id}", zeros(attempt % MAX_NAMES_OF_A_FILE)),
            Act::Outwait | Act::WriteBack { .. } | Act::Fsync | Act::Evict(_) | Act::ReadAhead(_) => {
                format!("{UNHEEDED}{id}")
            }
        }
    }
}

/// Each message has its length before it. After the [`Briefing`], each is a serial number with an errand or its outcome.
pub fn frame(message: &impl Serialize) -> Vec<u8> {
    let bytes = rmp_serde::to_vec(message).expect("every message can be encoded");
    [&(bytes.len() as u32).to_le_bytes()[..], &bytes].concat()
}

/// Takes the first message off these bytes, if all of it is there.
pub fn unframe<T: DeserializeOwned>(bytes: &mut bytes::BytesMut) -> io::Result<Option<T>> {
    let Some(&length) = bytes.first_chunk() else { return Ok(None) };
    let end = size_of_val(&length) + u32::from_le_bytes(length) as usize;
    if bytes.len() < end {
        return Ok(None);
    }
    rmp_serde::from_slice(&bytes.split_to(end)[size_of_val(&length)..]).map(Some).map_err(io::Error::other)
}
