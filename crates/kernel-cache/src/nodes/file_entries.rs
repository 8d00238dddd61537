//! Which file the kernel has at each name, outside sealed trees.
//!
//! If a look-up of that name is answered with anything else, the kernel drops its entry. Whatever is mounted on that is
//! detached, in every namespace, and an overlay that has used it fails on it for good.

use std::{
    ffi::OsStr,
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
    time::Instant,
};

use parking_lot::Mutex;
use rankfs_client::saving::{ages, is_default};
use rankfs_fuse::INodeNo;
use rankfs_proto::Name;
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use crate::Kernel;
use crate::parts::Table;

/// For one file. Further ones are not noted.
const MAX_NAMES: usize = 64 << 10;
const RECENT_NAMES: usize = 8;

type Place = (INodeNo, Name);

#[derive(Default)]
pub(crate) struct FileEntries(Mutex<Entries>);

#[derive(Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Entries {
    /// With the time of its last look-up.
    #[serde(with = "ages")]
    by_place: FxHashMap<Place, (INodeNo, Instant)>,
    by_file: FxHashMap<INodeNo, Names>,
    /// When anything was last found in each directory.
    #[serde(with = "ages")]
    used_at: FxHashMap<INodeNo, Instant>,
}

#[derive(Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Names {
    all: FxHashSet<Place>,
    /// Once there are many: those that were last found.
    #[serde(skip_serializing_if = "is_default")]
    recent: Vec<Place>,
    /// No other has been found since.
    #[serde(skip_serializing_if = "is_default", with = "ages")]
    others_found_by: Option<Instant>,
}

impl Names {
    fn note_found(&mut self, place: &Place) {
        if self.all.len() <= RECENT_NAMES {
            (self.recent, self.others_found_by) = (Vec::new(), None);
        } else if !self.recent.contains(place) {
            if self.recent.len().is_multiple_of(RECENT_NAMES) {
                self.recent.clear();
                self.others_found_by = Some(Instant::now());
            }
            self.recent.push(place.clone());
        }
    }
}

impl Entries {
    fn remove(&mut self, place: &Place) -> Option<INodeNo> {
        let (id, _) = self.by_place.remove(place)?;
        self.by_file.get_mut(&id)?.all.remove(place);
        Some(id)
    }

    fn insert(&mut self, place: &Place, id: INodeNo) {
        match self.by_place.get_mut(place).filter(|(known, _)| *known == id) {
            Some((_, found_at)) => *found_at = Instant::now(),
            None => {
                self.remove(place);
                let places = &mut self.by_file.entry(id).or_default().all;
                if places.len() < MAX_NAMES {
                    places.insert(place.clone());
                    self.by_place.insert(place.clone(), (id, Instant::now()));
                }
            }
        }
        self.by_file.entry(id).or_default().note_found(place);
    }
}

impl FileEntries {
    pub fn table(&self) -> &dyn Table {
        &self.0
    }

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
        for place in entries.by_file.remove(&id).unwrap_or_default().all {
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
        self.file_entries
            .0
            .lock()
            .by_file
            .get(&id)
            .into_iter()
            .flat_map(|names| &names.all)
            .cloned()
            .collect()
    }

    pub fn count_names_of(&self, id: INodeNo) -> usize {
        self.file_entries.0.lock().by_file.get(&id).map_or(0, |names| names.all.len())
    }

    /// A few of a file's names, and the time by which any others were last found.
    pub fn recent_names_of(&self, id: INodeNo) -> (Vec<Place>, Option<Instant>) {
        match self.file_entries.0.lock().by_file.get(&id) {
            Some(Names { recent, others_found_by: by @ Some(_), .. }) => (recent.clone(), *by),
            names => (names.into_iter().flat_map(|names| &names.all).cloned().collect(), None),
        }
    }

    /// The reverse of [`path_of`](Self::path_of).
    pub fn place_at(&self, path: &Path) -> Option<Place> {
        let step = |dir, name: &OsStr| Some(self.directory_at(dir, &Name::new(name.as_bytes()))?.0);
        Some((path.parent()?.iter().try_fold(INodeNo::ROOT, step)?, Name::new(path.file_name()?.as_bytes())))
    }

    pub fn note_file_at(&self, place: &Place, id: INodeNo) {
        self.file_entries.note(place, Some(id));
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
