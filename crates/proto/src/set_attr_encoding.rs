//! How a [`SetAttr`] is encoded. Deposits store requests, and those of store 12 have no `min_version`.

use serde::{Deserialize, Serialize};

use crate::ops::{SetAttr, SetTime};

#[derive(Serialize, Deserialize)]
#[serde(rename = "SetAttr")]
pub struct Encoded {
    mode: Option<u16>,
    uid: Option<u32>,
    gid: Option<u32>,
    size: Option<u64>,
    atime: Option<SetTime>,
    mtime: Option<SetTime>,
    opened: Opened,
    if_version: Option<u64>,
}

/// The first two have the bytes of a `bool`.
#[derive(Serialize, Deserialize)]
enum Opened {
    No,
    Yes,
    WithMinVersion(bool, u64),
}

impl From<SetAttr> for Encoded {
    fn from(set: SetAttr) -> Encoded {
        let SetAttr { mode, uid, gid, size, atime, mtime, opened, if_version, min_version } = set;
        let opened = match (opened, min_version) {
            (false, 0) => Opened::No,
            (true, 0) => Opened::Yes,
            _ => Opened::WithMinVersion(opened, min_version),
        };
        Encoded { mode, uid, gid, size, atime, mtime, opened, if_version }
    }
}

impl From<Encoded> for SetAttr {
    fn from(Encoded { mode, uid, gid, size, atime, mtime, opened, if_version }: Encoded) -> SetAttr {
        let (opened, min_version) = match opened {
            Opened::No => (false, 0),
            Opened::Yes => (true, 0),
            Opened::WithMinVersion(opened, min_version) => (opened, min_version),
        };
        SetAttr { mode, uid, gid, size, atime, mtime, opened, if_version, min_version }
    }
}
