//! In a directory that we made and nobody else has added to, every name that we never asked for is absent.
//! That answers the look-up which the kernel makes before each create.

use rankfs_proto::{Ino, Resource, mark, ops::Change};

use super::{Cached, Table};

/// One directory's names may fill this fraction of the cache.
const SHARE: usize = 4;

fn hash(dir: Ino, name: &[u8]) -> u32 {
    Resource::name(dir, name).0 as u32
}

impl Table {
    pub(super) fn never_made(&mut self, dir: Ino, name: &[u8]) -> bool {
        let own = self.get(Resource::own_names(dir));
        let never = matches!(own, Some(Cached::OwnNames { dir: of, hashes }) if *of == dir && !hashes.contains(&hash(dir, name)));
        if never {
            mark!("client: knew a name to be absent from a directory of its own");
        }
        never
    }

    /// Must come before the change is sent, because the rank does not revoke for it.
    pub fn note_new_name(&mut self, change: &Change) {
        let (Change::Make { dir, name, .. }
        | Change::Link { dir, name, .. }
        | Change::Rename { to_dir: dir, to_name: name, .. }) = change
        else {
            return;
        };
        let Some(slot) = self.slots.get_mut(&Resource::own_names(dir.ino)) else { return };
        self.weight -= slot.value.weight();
        self.losses.note(Resource::own_names(dir.ino));
        if let Cached::OwnNames { hashes, .. } = &mut slot.value {
            hashes.insert(hash(dir.ino, name));
        }
        if slot.value.weight() > self.capacity.div_ceil(SHARE) {
            slot.value = Cached::Unused;
        }
        self.weight += slot.value.weight();
    }
}
