//! How a [`Core`] is encoded: in rows, in the results that a ledger keeps, and in messages.
//!
//! Encodings are positional, so no field can be added to what is already stored. But a `bool` is encoded as an enum of two
//! variants would be. So the byte that says whether there are extended attributes also says whether more follows.

use serde::{Deserialize, Serialize};

use super::{Core, Kind};
use crate::{acl::Acls, quota::Trees, seal::Seal};

#[derive(Serialize, Deserialize)]
#[serde(rename = "Core")]
pub struct StoredCore {
    kind: Kind,
    mode: u16,
    uid: u32,
    gid: u32,
    rdev: u32,
    size: u64,
    version: u64,
    rest: Rest,
    seal: Seal,
}

/// New variants go at the end.
#[derive(Serialize, Deserialize)]
enum Rest {
    Nothing,
    OnlyXattrs,
    Extended { has_xattrs: bool, holes: u64 },
    WithAcls { has_xattrs: bool, holes: u64, acls: Acls },
    WithTrees { has_xattrs: bool, holes: u64, acls: Acls, trees: Trees },
}

impl From<Core> for StoredCore {
    fn from(
        Core { kind, mode, uid, gid, rdev, size, holes, version, has_xattrs, acls, seal, trees }: Core,
    ) -> StoredCore {
        let rest = match (has_xattrs, holes) {
            _ if !trees.is_empty() => Rest::WithTrees { has_xattrs, holes, acls, trees },
            _ if !acls.is_empty() => Rest::WithAcls { has_xattrs, holes, acls },
            (false, 0) => Rest::Nothing,
            (true, 0) => Rest::OnlyXattrs,
            _ => Rest::Extended { has_xattrs, holes },
        };
        StoredCore { kind, mode, uid, gid, rdev, size, version, rest, seal }
    }
}

impl From<StoredCore> for Core {
    fn from(StoredCore { kind, mode, uid, gid, rdev, size, version, rest, seal }: StoredCore) -> Core {
        let plain = Core { uid, gid, rdev, size, version, seal, ..Core::new(kind, mode) };
        match rest {
            Rest::Nothing => plain,
            Rest::OnlyXattrs => Core { has_xattrs: true, ..plain },
            Rest::Extended { has_xattrs, holes } => Core { has_xattrs, holes, ..plain },
            Rest::WithAcls { has_xattrs, holes, acls } => Core { has_xattrs, holes, acls, ..plain },
            Rest::WithTrees { has_xattrs, holes, acls, trees } => {
                Core { has_xattrs, holes, acls, trees, ..plain }
            }
        }
    }
}

#[test]
fn a_core_of_store_format_11_keeps_its_bytes() {
    for has_xattrs in [false, true] {
        let bytes = [0, 0xa4, 3, 7, 8, 0, 100, 2, u8::from(has_xattrs), 1];
        let file = Core { uid: 7, gid: 8, size: 100, version: 2, ..Core::new(Kind::File, 0o644) };
        let file = Core { has_xattrs, seal: Seal::Marked, ..file };
        assert_eq!(postcard::from_bytes(&bytes), Ok(file.clone()));
        assert_eq!(postcard::to_extend(&file, Vec::new()).unwrap(), bytes);
        let sparse = Core { holes: 90, ..file };
        assert_eq!(postcard::from_bytes(&postcard::to_extend(&sparse, Vec::new()).unwrap()), Ok(sparse));
    }
}
