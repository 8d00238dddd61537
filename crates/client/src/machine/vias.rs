//! For a credential that is confined to a path: the name under which each file was last found. A rank
//! accepts that as proof that a file which was made outside the path has a hard link inside it.

use std::{mem, sync::Arc};

use rankfs_proto::{
    Caller, Entry, Handle, Ino, Kind, Name,
    access::Via,
    ops::{Answer, Change, Outcome},
};
use rustc_hash::FxHashMap;

use super::{Config, Read};

pub(super) struct Vias {
    /// Zero if the credential is not confined. Otherwise enough to outlast the cached name.
    generation: usize,
    recent: FxHashMap<Ino, Arc<Via>>,
    earlier: FxHashMap<Ino, Arc<Via>>,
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
        if let (Change::Link { dir, name, .. }, Outcome::Node(attr), 1..) = (change, outcome, self.generation)
        {
            self.found(*dir, name, Entry { handle: attr.handle, kind: attr.core.kind });
        }
    }

    fn found(&mut self, dir: Handle, name: &Name, entry: Entry) {
        if entry.kind == Kind::Directory {
            return;
        }
        if self.recent.len() >= self.generation {
            self.earlier = mem::take(&mut self.recent);
        }
        self.recent.insert(entry.handle.ino, Arc::new(Via { dir, name: name.clone() }));
    }

    pub fn vouch(&self, caller: &mut Caller, file: Ino) {
        if let Some(via) = self.recent.get(&file).or_else(|| self.earlier.get(&file)) {
            caller.via = Some(via.clone());
        }
    }
}
