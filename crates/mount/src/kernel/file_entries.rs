//! Which file the kernel has at each name, outside sealed trees.
//!
//! If a look-up of that name is answered with anything else, the kernel drops its entry. Whatever is mounted on that is
//! detached, in every namespace, and an overlay that has used it fails on it for good.

use std::{ffi::OsStr, os::unix::ffi::OsStrExt, path::PathBuf, time::Instant};

use fuser::INodeNo;
use parking_lot::Mutex;
use rankfs_proto::Name;
use rustc_hash::FxHashMap;

use super::Kernel;

/// Beyond this many names of one file, the one that was found first is forgotten.
const MAX_NAMES: usize = 64;

type Place = (INodeNo, Name);

#[derive(Default)]
pub(super) struct FileEntries(Mutex<Entries>);

#[derive(Default)]
struct Entries {
    /// With the time of its last look-up.
    by_place: FxHashMap<Place, (INodeNo, Instant)>,
    by_file: FxHashMap<INodeNo, Vec<Place>>,
}

impl Entries {
    fn remove(&mut self, place: &Place) -> Option<INodeNo> {
        let (id, _) = self.by_place.remove(place)?;
        self.by_file.get_mut(&id)?.retain(|other| other != place);
        Some(id)
    }

    fn insert(&mut self, place: &Place, id: INodeNo) {
        if let Some((_, found_at)) = self.by_place.get_mut(place).filter(|(known, _)| *known == id) {
            return *found_at = Instant::now();
        }
        self.remove(place);
        let places = self.by_file.entry(id).or_insert_with(|| Vec::with_capacity(1));
        if places.len() == MAX_NAMES {
            self.by_place.remove(&places.remove(0));
        }
        places.push(place.clone());
        self.by_place.insert(place.clone(), (id, Instant::now()));
    }
}

impl FileEntries {
    /// None if the name now leads to no such file.
    pub fn note(&self, place: &Place, id: Option<INodeNo>) {
        match id {
            Some(id) => self.0.lock().insert(place, id),
            None => _ = self.0.lock().remove(place),
        }
    }

    pub fn rename(&self, from: &Place, to: &Place, exchange: bool) {
        let mut entries = self.0.lock();
        let (forth, back) = (entries.remove(from), entries.remove(to).filter(|_| exchange));
        forth.into_iter().for_each(|id| entries.insert(to, id));
        back.into_iter().for_each(|id| entries.insert(from, id));
    }

    pub fn forget(&self, id: INodeNo) {
        let mut entries = self.0.lock();
        for place in entries.by_file.remove(&id).unwrap_or_default() {
            entries.by_place.remove(&place);
        }
    }
}

impl Kernel {
    /// With the time at which it was last found there.
    pub fn file_at(&self, place: &Place) -> Option<(INodeNo, Instant)> {
        self.file_entries.0.lock().by_place.get(place).copied()
    }

    pub fn other_names_of(&self, id: INodeNo, place: &Place) -> Vec<Place> {
        let entries = self.file_entries.0.lock();
        entries.by_file.get(&id).into_iter().flatten().filter(|other| *other != place).cloned().collect()
    }

    pub fn note_no_file_at(&self, place: &Place) {
        self.file_entries.note(place, None);
    }

    /// From the mount's top.
    pub fn path_of(&self, (dir, name): &Place) -> Option<PathBuf> {
        Some(self.directory_path(*dir)?.join(OsStr::from_bytes(name)))
    }
}
