//! The inodes that the kernel knows. Its node ids are inode numbers, except that its root is always 1.

use std::collections::hash_map::Entry;

use fuser::INodeNo;
use parking_lot::Mutex;
use rankfs_proto::{Attr, Counts, Errno, Handle, Ino, RankId};
use rustc_hash::FxHashMap;

const SHARDS: usize = 64;
const BUSY_LOOKUPS: u64 = 256;

pub struct Inodes {
    root: Ino,
    shards: [Mutex<FxHashMap<INodeNo, Known>>; SHARDS],
}

struct Known {
    rank: RankId,
    lookups: u64,
    /// As last seen. The kernel wants some with each name, but asks again before it shows them.
    counts: Counts,
    /// The kernel has no page of the file from before this version.
    pages_since: Option<u64>,
}

impl Inodes {
    pub fn new(root: Handle) -> Inodes {
        let inodes = Inodes { root: root.ino, shards: std::array::from_fn(|_| Mutex::default()) };
        inodes.remember(root, None);
        inodes
    }

    pub fn id(&self, ino: Ino) -> INodeNo {
        if ino == self.root { INodeNo::ROOT } else { INodeNo(ino.0) }
    }

    pub fn handle(&self, id: INodeNo) -> Result<Handle, Errno> {
        let ino = if id == INodeNo::ROOT { self.root } else { Ino(id.0) };
        self.with(id, |known| Handle { ino, rank: known.rank }).ok_or(Errno::Stale)
    }

    /// Counts a lookup that is about to be answered, and returns the latest counts.
    pub fn remember(&self, handle: Handle, counts: Option<Counts>) -> Counts {
        let id = self.id(handle.ino);
        let mut shard = self.shard(id).lock();
        let new = Known { rank: handle.rank, lookups: 0, counts: Counts::default(), pages_since: None };
        let known = shard.entry(id).or_insert(new);
        known.lookups += 1;
        known.rank = handle.rank;
        known.counts = counts.unwrap_or(known.counts);
        known.counts
    }

    /// A directory that is only made, filled and removed should not have to wait for a loan.
    pub fn is_busy(&self, ino: Ino) -> bool {
        self.with(self.id(ino), |known| known.lookups >= BUSY_LOOKUPS).unwrap_or(false)
    }

    pub fn update(&self, attr: &Attr) {
        self.with(self.id(attr.handle.ino), |known| {
            (known.rank, known.counts) = (attr.handle.rank, attr.counts)
        });
    }

    pub fn forget(&self, id: INodeNo, lookups: u64) {
        if let Entry::Occupied(mut known) = self.shard(id).lock().entry(id) {
            known.get_mut().lookups = known.get().lookups.saturating_sub(lookups);
            if known.get().lookups == 0 && id != INodeNo::ROOT {
                known.remove();
            }
        }
    }

    pub fn has_pages_of(&self, id: INodeNo, version: u64) -> bool {
        self.with(id, |known| known.pages_since == Some(version)).unwrap_or(false)
    }

    /// Only once the kernel has surely dropped older pages: another opening may rely on it at once.
    pub fn note_pages_of(&self, id: INodeNo, version: u64) {
        self.with(id, |known| known.pages_since = known.pages_since.max(Some(version)));
    }

    fn with<T>(&self, id: INodeNo, act: impl FnOnce(&mut Known) -> T) -> Option<T> {
        self.shard(id).lock().get_mut(&id).map(act)
    }

    fn shard(&self, id: INodeNo) -> &Mutex<FxHashMap<INodeNo, Known>> {
        &self.shards[id.0 as usize % SHARDS]
    }
}
