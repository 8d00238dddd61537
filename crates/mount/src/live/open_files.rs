//! The mount's open files, also by group. One user may have half a million, and nobody else's call should have to pass them.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    ptr,
    sync::{Arc, OnceLock},
};

use parking_lot::RwLock;
use rankfs_fuse::{FileHandle, INodeNo};
use rankfs_proto::{Ino, access::Job};

use super::OpenFile;
use crate::{handles::Handles, keeper::Ledger, serve::Result};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Group {
    File(Ino),
    /// Those that one job has opened to write.
    Writers(Ino, Job),
    /// One user's openings that a lock's grant must renew, by that user and the file's node id.
    Renewed(u32, u64),
    /// Those that can have a mapping that writes, by the file's node id.
    Mappers(u64),
}

pub struct OpenFiles {
    by_handle: Handles<OpenFile>,
    /// Within a group an opening is known by its address.
    by_group: RwLock<BTreeMap<(Group, usize), Arc<OpenFile>>>,
    ledger: OnceLock<Arc<Ledger>>,
}

impl OpenFiles {
    pub fn new() -> OpenFiles {
        OpenFiles { by_handle: Handles::new(), by_group: RwLock::default(), ledger: OnceLock::new() }
    }

    /// For the keeper, which drops their pages if the mount dies. Those of a sealed tree stay true.
    pub fn list_in(&self, ledger: Arc<Ledger>) {
        self.ledger.get_or_init(|| ledger);
    }

    pub fn insert(&self, open: OpenFile) -> FileHandle {
        let open = Arc::new(open);
        self.by_group.write().extend(first_groups(&open).map(|group| (key(group, &open), open.clone())));
        let (id, ledger) = (open.id, self.ledger.get().filter(|_| !open.is_sealed));
        let handle = self.by_handle.insert(open);
        ledger.inspect(|ledger| ledger.note_open(handle.0, id.0));
        handle
    }

    pub fn get(&self, handle: FileHandle) -> Result<Arc<OpenFile>> {
        self.by_handle.get(handle)
    }

    pub fn remove(&self, handle: FileHandle) -> Result<Arc<OpenFile>> {
        let open = self.by_handle.remove(handle)?;
        self.ledger.get().inspect(|ledger| ledger.note_closed(handle.0));
        let mut by_group = self.by_group.write();
        first_groups(&open).for_each(|group| _ = by_group.remove(&key(group, &open)));
        Ok(open)
    }

    pub(super) fn all_in(&self, group: Group) -> Vec<Arc<OpenFile>> {
        self.by_group.read().range((group, 0)..=(group, usize::MAX)).map(|(_, open)| open.clone()).collect()
    }

    /// One opening from each of these groups.
    pub(super) fn one_of_each(&self, groups: RangeInclusive<Group>) -> Vec<Arc<OpenFile>> {
        let (by_group, mut found) = (self.by_group.read(), Vec::new());
        let (mut from, to) = ((*groups.start(), 0), (*groups.end(), usize::MAX));
        while let Some((&(group, _), open)) = by_group.range(from..to).next() {
            found.push(open.clone());
            from = (group, usize::MAX);
        }
        found
    }

    pub(super) fn users_with_renewed_files(&self) -> Vec<u32> {
        let by_group = self.by_group.read();
        let first_from = |uid| match by_group.range((Group::Renewed(uid, 0), 0)..).next() {
            Some((&(Group::Renewed(uid, _), _), _)) => Some(uid),
            _ => None,
        };
        std::iter::successors(first_from(0), |uid| first_from(uid.checked_add(1)?)).collect()
    }

    /// The open files, apart from those of sealed trees.
    pub fn unsealed(&self) -> BTreeSet<INodeNo> {
        self.by_group.read().values().filter(|open| !open.is_sealed).map(|open| open.id).collect()
    }
}

fn key(group: Group, open: &OpenFile) -> (Group, usize) {
    (group, ptr::from_ref(open).addr())
}

/// Those that it is put in when it is opened.
fn first_groups(open: &OpenFile) -> impl Iterator<Item = Group> {
    let OpenFile { file, id, locking, .. } = open;
    let groups = [
        Some(Group::File(file.handle().ino)),
        file.opener().job().filter(|_| locking.is_writable).map(|job| Group::Writers(file.handle().ino, job)),
        open.is_renewed_by_locks().then_some(Group::Renewed(locking.opener_uid, id.0)),
        open.may_store().then_some(Group::Mappers(id.0)),
    ];
    groups.into_iter().flatten()
}
