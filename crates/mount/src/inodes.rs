//! The inodes that the kernel knows. Its node ids are inode numbers, except that its root is always 1,
//! and that a directory can have [more than one](crate::directories).

use std::{collections::hash_map::Entry, sync::Arc};

use fuser::INodeNo;
use parking_lot::Mutex;
use rankfs_proto::{Attr, Core, Counts, Errno, Handle, Ino, Kind, Name};
use rustc_hash::FxHashMap;

use crate::{
    directories::{Directories, Place},
    ops::Found,
    pages::Pages,
    sizes::Size,
    unlinks::Links,
};

const SHARDS: usize = 64;

type Turn = tokio::sync::Mutex<()>;

pub struct Inodes {
    root: Ino,
    shards: [Mutex<FxHashMap<INodeNo, Known>>; SHARDS],
    /// Locked before a shard.
    directories: Mutex<Directories>,
}

struct Known {
    handle: Handle,
    /// For a directory, as last looked up.
    directory: Option<Core>,
    lookups: u64,
    /// As last seen. The kernel wants some with each name, but asks again before it shows them.
    counts: Counts,
    pages: Pages,
    size: Size,
    refreshing: Option<Arc<Turn>>,
    links: Links,
}

impl Inodes {
    pub fn new(root: Handle) -> Inodes {
        let shards = std::array::from_fn(|_| Mutex::default());
        let inodes = Inodes { root: root.ino, shards, directories: Mutex::default() };
        inodes.count(INodeNo::ROOT, root, None, None);
        inodes
    }

    pub fn id(&self, ino: Ino) -> INodeNo {
        if ino == self.root { INodeNo::ROOT } else { INodeNo(ino.0) }
    }

    pub fn handle(&self, id: INodeNo) -> Result<Handle, Errno> {
        self.with(id, |known| known.handle).ok_or(Errno::Stale)
    }

    /// Counts a lookup that is about to be answered, and returns the node id and the latest counts.
    pub fn remember(&self, found: &Found) -> (INodeNo, Counts) {
        let Found { handle, core, counts, .. } = *found;
        if found.is_stand_in {
            return (self.directories.lock().spare_id(), Counts::default());
        }
        let usual = self.id(handle.ino);
        if core.kind != Kind::Directory {
            return (usual, self.count(usual, handle, Some(core), counts));
        }
        let mut directories = self.directories.lock();
        let id =
            directories.enter(Place { parent: found.dir, name: found.name.clone(), ino: handle.ino }, usual);
        (id, self.count(id, handle, Some(core), counts))
    }

    pub fn renamed(&self, from: (INodeNo, Name), to: (INodeNo, Name), exchange: bool) {
        self.directories.lock().rename(from, to, exchange);
    }

    /// What is left of a directory that has been removed since it was looked up.
    pub fn remains(&self, id: INodeNo) -> Option<Attr> {
        self.with(id, |known| {
            let counts = Counts { links: 0, entries: 0, ..known.counts };
            Some(Attr { handle: known.handle, core: known.directory?, counts })
        })?
    }

    fn count(&self, id: INodeNo, handle: Handle, core: Option<Core>, counts: Option<Counts>) -> Counts {
        let directory = core.filter(|core| core.kind == Kind::Directory);
        let mut shard = self.shard(id).lock();
        let new = Known {
            handle,
            directory,
            lookups: 0,
            counts: Counts::default(),
            pages: Pages::default(),
            size: Size::new(core.map_or(0, |core| core.size)),
            refreshing: None,
            links: Links::default(),
        };
        let known = shard.entry(id).or_insert(new);
        known.lookups += 1;
        core.inspect(|core| known.size.offer(core.size));
        (known.handle, known.directory) = (handle, directory);
        known.counts = counts.unwrap_or(known.counts);
        known.counts
    }

    pub fn update(&self, id: INodeNo, attr: Attr) -> Attr {
        self.with(id, |known| (known.handle, known.counts) = (attr.handle, attr.counts));
        attr
    }

    pub fn forget(&self, id: INodeNo, lookups: u64) {
        let mut directories = self.directories.lock();
        if let Entry::Occupied(mut known) = self.shard(id).lock().entry(id) {
            known.get_mut().lookups = known.get().lookups.saturating_sub(lookups);
            if known.get().lookups == 0 && id != INodeNo::ROOT {
                known.remove();
                directories.forget(id);
            }
        }
    }

    pub fn links<T: Default>(&self, id: INodeNo, act: impl FnOnce(&mut Links) -> T) -> T {
        self.with(id, |known| act(&mut known.links)).unwrap_or_default()
    }

    /// The kernel forgets no file that is open.
    pub fn pages<T: Default>(&self, id: INodeNo, act: impl FnOnce(&mut Pages) -> T) -> T {
        self.with(id, |known| act(&mut known.pages)).unwrap_or_default()
    }

    pub fn size<T: Default>(&self, id: INodeNo, act: impl FnOnce(&mut Size) -> T) -> T {
        self.with(id, |known| act(&mut known.size)).unwrap_or_default()
    }

    /// For one request at a time to renew what the kernel has of a file. A second, needless renewal
    /// would make it drop the size that the first one's reader has asked for.
    pub async fn turn_to_refresh(&self, id: INodeNo) -> impl Drop + use<> {
        self.with(id, |known| known.refreshing.get_or_insert_default().clone())
            .unwrap_or_default()
            .lock_owned()
            .await
    }

    fn with<T>(&self, id: INodeNo, act: impl FnOnce(&mut Known) -> T) -> Option<T> {
        self.shard(id).lock().get_mut(&id).map(act)
    }

    fn shard(&self, id: INodeNo) -> &Mutex<FxHashMap<INodeNo, Known>> {
        &self.shards[id.0 as usize % SHARDS]
    }
}
