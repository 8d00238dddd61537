//! For a credential that is confined to a path: the names under which each file was last found. A rank
//! accepts one as proof that a file which was made outside the path has a hard link inside it.

use std::sync::Arc;

use rankfs_proto::{
    Caller, Entry, Handle, Ino, Kind, Name,
    access::{MAX_VIAS, Via},
    ops::{Answer, Change, Outcome},
};

use super::{Config, Read, recent::Recent};

pub(super) struct Vias {
    confined: bool,
    /// Large enough to outlast the cached name.
    names: Recent<Arc<Vec<Via>>>,
}

impl Vias {
    pub fn new(config: &Config) -> Vias {
        Vias { confined: config.confined, names: Recent::new(config.cache_entries.max(1024)) }
    }

    pub fn learn_answer(&mut self, read: &Read, answer: &Answer) {
        match (read, answer) {
            _ if !self.confined => {}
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
        if !self.confined || entry.kind == Kind::Directory {
            return;
        }
        let (file, is_new) = (entry.handle.ino, |via: &Via| via.dir.ino == dir.ino && via.name == *name);
        if self.names.get_fresh(file).is_some_and(|vias| is_new(&vias[0])) {
            return;
        }
        let others = self.names.get(file).into_iter().flat_map(|vias| vias.iter()).filter(|via| !is_new(via));
        let vias =
            [Via { dir, name: name.clone() }].into_iter().chain(others.cloned()).take(MAX_VIAS).collect();
        self.names.insert(file, Arc::new(vias));
    }

    pub fn vouch(&self, caller: &mut Caller, file: Ino) {
        if let Some(vias) = self.names.get(file) {
            caller.via = Some(vias.clone());
        }
    }
}
