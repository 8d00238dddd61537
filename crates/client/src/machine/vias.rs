//! For a credential that is confined to a path: the names under which each file was last found. A rank
//! accepts one as proof that a file which was made outside the path has a hard link inside it.

use std::{mem, sync::Arc};

use rankfs_proto::{
    Caller, Entry, Handle, Ino, Kind, Name,
    access::{MAX_VIAS, Via},
    ops::{Answer, Change, Outcome},
};
use rustc_hash::FxHashMap;

use super::{Config, Read};

pub(super) struct Vias {
    /// Zero if the credential is not confined. Otherwise enough to outlast the cached name.
    generation: usize,
    recent: FxHashMap<Ino, Arc<Vec<Via>>>,
    earlier: FxHashMap<Ino, Arc<Vec<Via>>>,
}

impl Vias {
    pub fn new(config: &Config) -> Vias {
        let generation = if config.confined { config.cache_entries.max(1024) } else { 0 };
        Vias { generation, recent: FxHashMap::default(), earlier: FxHashMap::default() }
    }

    pub fn learn_answer(&mut self, read: &Read, answer: &Answer) {
        match (read, answer) {
            _ if self.generation == 0 => {}
            (Read::Step { dir, name } | Read::Lookup { dir, name }, Answer::Lookup { entry, .. }) => {
                entry.value.into_iter().for_each(|entry| self.found(*dir, name, entry));
            }
            (Read::List { dir, .. }, Answer::Page { entries, .. }) => {
                entries.value.iter().for_each(|listed| self.found(*dir, &listed.name, listed.entry));
            }
            _ => {}
        }
    }

    pub fn learn_outcome(&mut self, change: &Change, outcome: &Outcome) {
        if let (Change::Link { dir, name, .. }, Outcome::Node(attr)) = (change, outcome) {
            self.found(*dir, name, Entry { handle: attr.handle, kind: attr.core.kind });
        }
    }

    /// The newest name goes first. Earlier ones stay, since the file may be open when that one is unlinked.
    pub fn found(&mut self, dir: Handle, name: &Name, entry: Entry) {
        if self.generation == 0 || entry.kind == Kind::Directory {
            return;
        }
        let (file, is_new) = (entry.handle.ino, |via: &Via| via.dir.ino == dir.ino && via.name == *name);
        if self.recent.get(&file).is_some_and(|vias| is_new(&vias[0])) {
            return;
        }
        let others = self.of(file).into_iter().flat_map(|vias| vias.iter()).filter(|via| !is_new(via));
        let vias =
            [Via { dir, name: name.clone() }].into_iter().chain(others.cloned()).take(MAX_VIAS).collect();
        if self.recent.len() >= self.generation {
            self.earlier = mem::take(&mut self.recent);
        }
        self.recent.insert(file, Arc::new(vias));
    }

    pub fn vouch(&self, caller: &mut Caller, file: Ino) {
        if let Some(vias) = self.of(file) {
            caller.via = Some(vias.clone());
        }
    }

    fn of(&self, file: Ino) -> Option<&Arc<Vec<Via>>> {
        self.recent.get(&file).or_else(|| self.earlier.get(&file))
    }
}
