//! Getting out of the way of somebody who is clearing a directory.
//!
//! Each name that we have cached costs its remover a round trip to us. So once several have gone that we
//! had not used since fetching them, we give back the others there that we have not used either.

use rankfs_proto::{Ino, Kind, Resource, mark};

use super::{Cached, Slot, Table};

const REVOKES_BEFORE_LEAVING: usize = 8;
/// Looking through this many slots takes about as long as one revoke.
const SLOTS_PER_REVOKE: usize = 4096;

impl Slot {
    /// The directory and inode of a file's name that has served no hit lately.
    pub(super) fn idle_name(&self) -> Option<(Ino, Ino)> {
        match self.value {
            Cached::Name { dir, entry: Some(entry), .. } if !self.used && entry.kind != Kind::Directory => {
                Some((dir, entry.handle.ino))
            }
            _ => None,
        }
    }
}

impl Table {
    /// Counts a resource that is about to be revoked, and returns any others that it has dropped as well.
    pub(super) fn make_way(&mut self, resource: Resource) -> Vec<Resource> {
        let Some((dir, _)) = self.slots.get(&resource).and_then(Slot::idle_name) else { return Vec::new() };
        let revokes = self.idle_names_revoked.entry(dir).or_default();
        *revokes += 1;
        // A tiny cache has little to lose.
        let usual = REVOKES_BEFORE_LEAVING.min(self.capacity / REVOKES_BEFORE_LEAVING);
        if *revokes < usual + self.slots.len() / SLOTS_PER_REVOKE {
            return Vec::new();
        }
        mark!("client: left a directory that is being cleared");
        self.idle_names_revoked.remove(&dir);
        let files = self.slots.iter().filter(|(other, _)| **other != resource).filter_map(|(&name, slot)| {
            let (_, file) = slot.idle_name().filter(|(of, _)| *of == dir)?;
            Some([name, Resource::core(file), Resource::counts(file)])
        });
        let mut dropped: Vec<_> = files.flatten().collect();
        dropped.retain(|&resource| self.remove(resource));
        self.invalidations.invalidate_all();
        dropped
    }
}
