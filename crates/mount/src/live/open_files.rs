//! The mount's open files, also by group. One user may have half a million, and nobody else's call should have to pass them.

use std::{
    collections::{BTreeMap, BTreeSet},
    ptr,
    sync::{Arc, OnceLock},
};

use parking_lot::RwLock;
use rankfs_fuse::{FileHandle, INodeNo};
use rankfs_proto::{Ino, access::Job};

use super::{OpenFile, locks::stale_files::StaleFiles};
use crate::serve::Shared;
use crate::succession::Parts;
use crate::{handles::Handles, keeper::Ledger, serve::Result};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Group {
    File(Ino),
    /// Those that one job has opened to write.
    Writers(Ino, Job),
    /// Those that a lock's grant must renew, if their file has changed.
    Renewed(Ino),
    /// Those that can have a mapping that writes, by the file's node id.
    Mappers(u64),
}

pub struct OpenFiles {
    by_handle: Handles<OpenFile>,
    /// Within a group an opening is known by its address.
    by_group: RwLock<BTreeMap<(Group, usize), Arc<OpenFile>>>,
    ledger: OnceLock<Arc<Ledger>>,
    /// Its files come and go under the groups' lock.
    pub(super) stale: StaleFiles,
}

impl OpenFiles {
    pub fn new() -> OpenFiles {
        OpenFiles {
            by_handle: Handles::new(),
            by_group: RwLock::default(),
            ledger: OnceLock::new(),
            stale: StaleFiles::default(),
        }
    }

    /// For the keeper, which drops their pages if the mount dies. Those of a sealed tree stay true.
    pub fn list_in(&self, ledger: Arc<Ledger>) {
        self.ledger.get_or_init(|| ledger);
    }

    pub fn insert(&self, open: OpenFile) -> FileHandle {
        let open = Arc::new(open);
        self.group(&open);
        let handle = self.by_handle.insert(open.clone());
        self.list(handle, &open);
        handle
    }

    pub fn pass(&self, parts: &mut Parts, mount: &Shared) {
        let OpenFiles { by_handle, by_group: _, ledger: _, stale: _ } = self;
        by_handle.pass("open files", parts, OpenFile::save, |handle, saved| {
            let open = Arc::new(OpenFile::resume(mount, saved));
            self.group(&open);
            self.list(handle, &open);
            open
        });
    }

    pub fn is_any_within_an_append(&self) -> bool {
        self.by_handle.all().iter().any(|open| open.is_within_an_append())
    }

    fn list(&self, handle: FileHandle, open: &OpenFile) {
        self.ledger.get().filter(|_| !open.is_sealed).inspect(|ledger| ledger.note_open(handle.0, open.id.0));
    }

    fn group(&self, open: &Arc<OpenFile>) {
        if let Some(opener) = &open.locking.mapper {
            open.pages.note_opener(open.locking.opener_uid, opener.id());
        }
        let mut by_group = self.by_group.write();
        by_group.extend(first_groups(open).map(|group| (key(group, open), open.clone())));
        if open.is_renewed_by_locks() {
            self.stale.note_open(open.file.handle(), open.locking.version);
        }
    }

    pub fn get(&self, handle: FileHandle) -> Result<Arc<OpenFile>> {
        self.by_handle.get(handle)
    }

    pub fn remove(&self, handle: FileHandle) -> Result<Arc<OpenFile>> {
        let open = self.by_handle.remove(handle)?;
        self.ledger.get().inspect(|ledger| ledger.note_closed(handle.0));
        let mut by_group = self.by_group.write();
        first_groups(&open).for_each(|group| _ = by_group.remove(&key(group, &open)));
        let file = open.file.handle().ino;
        let mut others = by_group.range((Group::Renewed(file), 0)..=(Group::Renewed(file), usize::MAX));
        if open.is_renewed_by_locks() && others.next().is_none() {
            self.stale.note_last_close(file);
        }
        Ok(open)
    }

    pub(super) fn all_in(&self, group: Group) -> Vec<Arc<OpenFile>> {
        self.by_group.read().range((group, 0)..=(group, usize::MAX)).map(|(_, open)| open.clone()).collect()
    }

    pub(super) fn any_in(&self, group: Group) -> Option<Arc<OpenFile>> {
        self.by_group.read().range((group, 0)..=(group, usize::MAX)).next().map(|(_, open)| open.clone())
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
        open.is_renewed_by_locks().then_some(Group::Renewed(file.handle().ino)),
        open.may_store().then_some(Group::Mappers(id.0)),
    ];
    groups.into_iter().flatten()
}
