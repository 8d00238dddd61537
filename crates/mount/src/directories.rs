//! Node ids for directories.
//!
//! Linux gives a directory one place. If a lookup finds it under a second parent, because another client has
//! moved it, the kernel must move its own entry. It only tries the locks for that, and fails with ESTALE if one
//! is taken, as it always is during a `rename` between directories. So a directory gets a node id for each
//! parent under which the kernel finds it. `stat` still shows its one inode number.

use fuser::INodeNo;
use rankfs_proto::{Ino, Name};
use rustc_hash::FxHashMap;

#[derive(Default)]
pub struct Directories {
    places: FxHashMap<INodeNo, Place>,
    by_inode: FxHashMap<(INodeNo, Ino), INodeNo>,
    by_name: FxHashMap<(INodeNo, Name), INodeNo>,
    spare_ids_used: u64,
}

/// Where the kernel has a directory.
pub struct Place {
    pub parent: INodeNo,
    pub name: Name,
    pub ino: Ino,
}

impl Directories {
    /// The id for a directory that was found here: `usual`, unless the kernel has that under another parent.
    pub fn enter(&mut self, place: Place, usual: INodeNo) -> INodeNo {
        let id = match self.by_inode.get(&(place.parent, place.ino)) {
            Some(&id) => id,
            None if !self.places.contains_key(&usual) => usual,
            None => self.spare_id(),
        };
        self.put(id, place);
        id
    }

    /// Inode numbers count up from each rank's base, and never get this far.
    pub fn spare_id(&mut self) -> INodeNo {
        self.spare_ids_used += 1;
        INodeNo(u64::MAX - self.spare_ids_used)
    }

    /// Follows a rename that the kernel made, in which its entries keep their ids.
    pub fn rename(&mut self, from: (INodeNo, Name), to: (INodeNo, Name), exchange: bool) {
        let back = self.by_name.get(&to).filter(|_| exchange).map(|&id| (id, from.clone()));
        let forth = self.by_name.get(&from).map(|&id| (id, to));
        for (id, (parent, name)) in forth.into_iter().chain(back) {
            let ino = self.places[&id].ino;
            self.put(id, Place { parent, name, ino });
        }
    }

    pub fn forget(&mut self, id: INodeNo) {
        let Some(Place { parent, name, ino }) = self.places.remove(&id) else { return };
        if self.by_inode.get(&(parent, ino)) == Some(&id) {
            self.by_inode.remove(&(parent, ino));
        }
        let key = (parent, name);
        if self.by_name.get(&key) == Some(&id) {
            self.by_name.remove(&key);
        }
    }

    fn put(&mut self, id: INodeNo, place: Place) {
        self.forget(id);
        self.by_inode.insert((place.parent, place.ino), id);
        self.by_name.insert((place.parent, place.name.clone()), id);
        self.places.insert(id, place);
    }
}
