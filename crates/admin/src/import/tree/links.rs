//! Keeping together the names that are one file in the source, and keeping apart those that are not.

use std::{collections::HashMap, sync::Arc};

use parking_lot::Mutex;
use rankfs_proto::{Attr, Handle, Ino, Timestamp};
use tokio::sync::OnceCell;

use super::source::{Identity, Original};

#[derive(Default)]
pub struct Links {
    /// Each original that has several names, until all of those have been met.
    pending: Mutex<HashMap<Identity, Pending>>,
    /// For each inode of an earlier run that has several names, the original that it stands for.
    kept: Mutex<HashMap<Ino, Identity>>,
}

/// The copy that all of an original's names get.
pub struct Shared {
    pub handle: Handle,
    /// Its version, if it has a stamp. It is locked while another name is noted.
    pub stamped: Option<tokio::sync::Mutex<u64>>,
}

struct Pending {
    copy: Arc<OnceCell<Shared>>,
    /// None once the original has been met with another ctime. It may then have gained or lost names, and one name may be
    /// tried again, so no count tells when the last has come.
    names_left: Option<u64>,
    ctime: Timestamp,
}

impl Links {
    /// For one of an original's names. Whoever comes first makes the copy.
    pub fn copy_of(&self, original: &Original) -> Arc<OnceCell<Shared>> {
        if original.links() <= 1 {
            return Arc::default();
        }
        let (mut all, identity) = (self.pending.lock(), original.identity());
        let (names_left, ctime) = (Some(original.links()), original.ctime());
        let pending = all.entry(identity).or_insert(Pending { copy: Arc::default(), names_left, ctime });
        let copy = pending.copy.clone();
        pending.names_left = pending.names_left.filter(|_| pending.ctime == ctime).map(|left| left - 1);
        if pending.names_left == Some(0) {
            all.remove(&identity);
        }
        copy
    }

    /// Whether an inode that was found may go on as this original's copy. It may not if it already stands for another.
    pub fn may_keep(&self, found: &Attr, original: &Original) -> bool {
        let (mut kept, identity) = (self.kept.lock(), original.identity());
        if found.counts.links > 1 {
            kept.entry(found.handle.ino).or_insert(identity);
        }
        kept.get(&found.handle.ino).is_none_or(|known| *known == identity)
    }
}

#[test]
fn a_name_that_is_tried_again_does_not_part_a_file_from_its_last_name() {
    use std::{fs, os::unix::fs::PermissionsExt};
    let source = tempfile::tempdir().unwrap();
    let first = source.path().join("first");
    fs::write(&first, "data").unwrap();
    fs::hard_link(&first, source.path().join("last")).unwrap();
    let meet = |name: &str| Original::top(source.path()).unwrap().child(name.as_bytes()).unwrap().unwrap();

    let (links, before) = (Links::default(), meet("first"));
    let copy = links.copy_of(&before);
    // The kernel's clock may stand still for some milliseconds.
    while meet("first").ctime() == before.ctime() {
        fs::set_permissions(&first, fs::Permissions::from_mode(0o644)).unwrap();
    }
    for name in ["first", "last"] {
        assert!(Arc::ptr_eq(&copy, &links.copy_of(&meet(name))), "{name} would get a copy of its own");
    }
}
