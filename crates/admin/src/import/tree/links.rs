//! Keeping together the names that are one file in the source, and keeping apart those that are not.

use std::{collections::HashMap, sync::Arc};

use parking_lot::Mutex;
use rankfs_proto::{Attr, Handle, Ino};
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
    names_left: u64,
}

impl Links {
    /// For one of an original's names. Whoever comes first makes the copy.
    pub fn copy_of(&self, original: &Original) -> Arc<OnceCell<Shared>> {
        if original.links() <= 1 {
            return Arc::default();
        }
        let (mut all, identity) = (self.pending.lock(), original.identity());
        let pending =
            all.entry(identity).or_insert(Pending { copy: Arc::default(), names_left: original.links() });
        let copy = pending.copy.clone();
        pending.names_left -= 1;
        if pending.names_left == 0 {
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
