//! Which file the kernel has at each name, outside sealed trees.
//!
//! If a look-up of that name is answered with anything else, the kernel drops its entry. Whatever is mounted on that is
//! detached, in every namespace, and an overlay that has used it fails on it for good.

use std::{ffi::OsStr, os::unix::ffi::OsStrExt, path::PathBuf, time::Instant};

use fuser::INodeNo;
use parking_lot::Mutex;
use rankfs_proto::Name;
use rustc_hash::{FxHashMap, FxHashSet};

use super::Kernel;

/// For one file. Further ones are not noted.
const MAX_NAMES: usize = 64 << 10;

type Place = (INodeNo, Name);

#[derive(Default)]
pub(super) struct FileEntries(Mutex<Entries>);

#[derive(Default)]
struct Entries {
    /// With the time of its last look-up.
    by_place: FxHashMap<Place, (INodeNo, Instant)>,
    by_file: FxHashMap<INodeNo, FxHashSet<Place>>,
    /// When anything was last found in each directory.
    used_at: FxHashMap<INodeNo, Instant>,
}

impl Entries {
    fn remove(&mut self, place: &Place) -> Option<INodeNo> {
        let (id, _) = self.by_place.remove(place)?;
        self.by_file.get_mut(&id)?.remove(place);
        Some(id)
    }

    fn insert(&mut self, place: &Place, id: INodeNo) {
        if let Some((_, found_at)) = self.by_place.get_mut(place).filter(|(known, _)| *known == id) {
            return *found_at = Instant::now();
        }
        self.remove(place);
        let places = self.by_file.entry(id).or_default();
        if places.len() < MAX_NAMES {
            places.insert(place.clone());
            self.by_place.insert(place.clone(), (id, Instant::now()));
        }
    }
}

impl FileEntries {
    /// For a name that has been found. None if it leads to no such file.
    pub fn note(&self, place: &Place, id: Option<INodeNo>) {
        let mut entries = self.0.lock();
        entries.used_at.insert(place.0, Instant::now());
        match id {
            Some(id) => entries.insert(place, id),
            None => _ = entries.remove(place),
        }
    }

    pub fn rename(&self, from: &Place, to: &Place, exchange: bool) {
        let mut entries = self.0.lock();
        let (forth, back) = (entries.remove(from), entries.remove(to).filter(|_| exchange));
        entries.used_at.insert(to.0, Instant::now());
        forth.into_iter().for_each(|id| entries.insert(to, id));
        back.into_iter().for_each(|id| entries.insert(from, id));
    }

    pub fn forget(&self, id: INodeNo) {
        let mut entries = self.0.lock();
        entries.used_at.remove(&id);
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

    pub fn names_of(&self, id: INodeNo) -> Vec<Place> {
        self.file_entries.0.lock().by_file.get(&id).into_iter().flatten().cloned().collect()
    }

    pub fn other_names_of(&self, id: INodeNo, place: &Place, most: usize) -> Vec<Place> {
        let entries = self.file_entries.0.lock();
        entries
            .by_file
            .get(&id)
            .into_iter()
            .flatten()
            .filter(|other| *other != place)
            .take(most)
            .cloned()
            .collect()
    }

    pub fn note_no_file_at(&self, place: &Place) {
        self.file_entries.0.lock().remove(place);
    }

    /// None if the kernel has never had an entry in the directory.
    pub fn last_found_in(&self, dir: INodeNo) -> Option<Instant> {
        self.file_entries.0.lock().used_at.get(&dir).copied()
    }

    /// From the mount's top.
    pub fn path_of(&self, (dir, name): &Place) -> Option<PathBuf> {
        Some(self.directory_path(*dir)?.join(OsStr::from_bytes(name)))
    }
}
