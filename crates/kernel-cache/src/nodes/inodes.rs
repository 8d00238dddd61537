//! The inodes that the kernel knows. Its node ids are the inode numbers that programs see, except that its root is always 1,
//! and that an inode can have more than one (see [`Node`] and [`directories`](super::directories)).

use std::{
    collections::hash_map::Entry,
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::{Mutex, RwLock};
use rankfs_client::saving::{ages, is_default, wire};
use rankfs_fuse::INodeNo;
use rankfs_proto::{Attr, Core, Counts, Errno, Handle, Ino, Kind, Name, Timestamp};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use super::directories::{Directories, Position};
use crate::parts::{Parts, Table};
use crate::{
    Epoch, Found, Kernel, Node, SealedNode, Tree, helper,
    names::{
        links::{Links, with_spare_link},
        pauses::Pauses,
        permissions::Permissions,
    },
    pages::{self, programs::Programs, truncations::Truncations},
};

const SHARDS: usize = 64;
/// The kernel forgets inodes only when the machine is short of memory, so beyond this many in a shard it is asked to.
/// One with long access lists counts as [several](weight_of).
const MAX_KNOWN_IN_A_SHARD: usize = 12 << 10;
const PRUNED_AT_ONCE: usize = 1 << 10;
/// For one file. A kernel before Linux 6.18 may keep a removed tree for the sake of a name beyond these.
const MAX_OTHER_PLACES: usize = 16 << 10;
const MAX_LOGGED_DEPTH: usize = 64;
const STATX_FROM_MEMORY_EXPECTED_FOR: Duration = Duration::from_secs(60);

pub(crate) struct Inodes {
    root: Ino,
    pub epoch: Epoch,
    shards: [Mutex<Shard>; SHARDS],
    /// Locked before a shard.
    pub directories: Mutex<Directories>,
    pub pauses: Pauses,
    /// When a program was last seen to read attributes as the kernel keeps them.
    statx_from_memory_at: RwLock<Option<Instant>>,
}

#[derive(Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Shard {
    known: FxHashMap<INodeNo, Known>,
    /// Of all its inodes.
    weight: usize,
    /// How much of that has been added since the last pruning.
    added: usize,
}

/// How many plain inodes would take as much memory.
fn weight_of(core: &Core) -> usize {
    1 + core.acls.bytes() / size_of::<Known>()
}

impl Shard {
    /// It looks only after so many additions, since the kernel may keep all that it is asked to forget.
    fn excess(&mut self) -> Vec<INodeNo> {
        if self.weight <= MAX_KNOWN_IN_A_SHARD || self.added < PRUNED_AT_ONCE.max(self.known.len() / 16) {
            return Vec::new();
        }
        self.added = 0;
        let count = self.known.len() * (self.weight + PRUNED_AT_ONCE - MAX_KNOWN_IN_A_SHARD) / self.weight;
        let mut by_age: Vec<_> = self.known.iter().map(|(id, known)| (known.found_at, id.0)).collect();
        by_age.select_nth_unstable(count).0.iter().map(|&(_, id)| INodeNo(id)).collect()
    }
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Known {
    /// As last seen. The kernel wants counts with each name, but asks again before it shows them.
    #[serde(with = "wire")]
    pub attr: Attr,
    /// When a look-up last led here.
    #[serde(with = "ages")]
    pub found_at: Instant,
    /// The directory and name of that look-up.
    pub found_as: (INodeNo, Name),
    /// For a directory: when a request last showed that no rename had its lock.
    #[serde(default, skip_serializing_if = "is_default", with = "ages")]
    pub free_of_renames_at: Option<Instant>,
    /// Where else a file has been found, or renamed to. The kernel may still have those names.
    /// A directory has here the names in it that renames gave to files which the mount could not identify.
    #[serde(default, skip_serializing_if = "is_default")]
    pub other_places: FxHashSet<(INodeNo, Name)>,
    /// Those by which the [`helper`] has found it.
    #[serde(default, skip_serializing_if = "is_default")]
    pub helpers_names: Vec<Name>,
    pub pages: pages::State,
    /// How many open file descriptions it has.
    #[serde(default, skip_serializing_if = "is_default")]
    pub openings: u32,
    /// When a read on this node last counted, unless the time of access has been set here since.
    #[serde(default, skip_serializing_if = "is_default")]
    last_read: Option<Timestamp>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub truncations: Truncations,
    #[serde(default, skip_serializing_if = "Programs::is_blank")]
    pub programs: Programs,
    #[serde(default, skip_serializing_if = "is_default")]
    pub links: Links,
    pub permissions: Permissions,
    /// This and the next are passed to a successor with their trees.
    #[serde(skip)]
    pub sealed: Option<Arc<SealedNode>>,
    /// The sealed tree that it is known to lie in.
    #[serde(skip)]
    pub tree: Option<Arc<Tree>>,
    lookups: u64,
    weight: usize,
    #[serde(skip)]
    writing: Option<Arc<tokio::sync::Mutex<()>>>,
}

pub type WriteTurn = tokio::sync::OwnedMutexGuard<()>;

impl Kernel {
    /// False if a workaround is counting on further look-ups of this name.
    pub fn is_settled_at(&self, id: INodeNo, place: &(INodeNo, Name)) -> bool {
        !self.is_in_doubt(id) && self.last_occupants.of(place, Some(Instant::now())).is_none()
    }

    pub fn id(&self, ino: Ino) -> INodeNo {
        if ino == self.inodes.root { INodeNo::ROOT } else { INodeNo(ino.shown()) }
    }

    pub fn handle(&self, id: INodeNo) -> Result<Handle, Errno> {
        self.inodes.with(id, |known| Some(known.attr.handle)).ok_or(Errno::Stale)
    }

    /// A directory's attributes as they were last seen. None for anything else.
    pub fn directory(&self, id: INodeNo) -> Option<Attr> {
        self.inodes
            .with(id, |known| Some(known.attr.clone()).filter(|attr| attr.core.kind == Kind::Directory))
    }

    /// The way by which the kernel last found an inode, for the log.
    pub fn path(&self, id: INodeNo) -> String {
        let (mut names, mut at) = (Vec::new(), id);
        while at != INodeNo::ROOT
            && names.len() < MAX_LOGGED_DEPTH
            && let Some((dir, name)) = self.inodes.with(at, |known| Some(known.found_as.clone()))
        {
            names.push(format!("/{}", name.escape_ascii()));
            at = dir;
        }
        names.into_iter().rev().collect()
    }

    /// Counts a lookup that is about to be answered, and returns the node id and the counts to answer it with.
    pub fn remember(&self, found: Found) -> (INodeNo, Counts) {
        let Found { dir, name, handle, core, counts, node } = found;
        let (found_as, size) = ((dir, name.clone()), core.size);
        let is_helpers_look_up = crate::helper::is_look_up((dir, &name));
        let mut directories = self.inodes.directories.lock();
        let id = match node {
            Node::Departed(id) => id,
            Node::Moved(id) => directories.enter_moved(id, Position { parent: dir, name, ino: handle.ino }),
            Node::HelperDirectory => helper::DIRECTORY,
            Node::Shared if core.kind == Kind::Directory => {
                let usual = self.id(handle.ino);
                directories
                    .enter(Position { parent: dir, name, ino: handle.ino }, usual, || self.has_flock(usual))
            }
            Node::Sealed => directories.enter_sealed(Position { parent: dir, name, ino: handle.ino }),
            Node::Shared | Node::Private | Node::StandIn => {
                directories.note_no_directory((dir, name));
                if node == Node::Shared { self.id(handle.ino) } else { directories.spare_id() }
            }
        };
        let is_a_files_entry = node == Node::Shared && core.kind != Kind::Directory;
        if dir != helper::DIRECTORY && !matches!(node, Node::Departed(_)) {
            self.file_entries.note(&found_as, is_a_files_entry.then_some(id));
        }
        let counts = if node == Node::StandIn {
            Counts::default()
        } else {
            self.inodes.count(id, found_as, handle, core, counts)
        };
        drop(directories);
        self.offer_size(id, size, is_helpers_look_up);
        self.prune(id);
        (id, self.counts_to_keep(dir, id, counts))
    }

    /// Has the kernel forget the inodes that it found longest ago, if this one's shard has too many. It keeps any
    /// that are in use, and ignores this before Linux 6.18.
    fn prune(&self, id: INodeNo) {
        let oldest = self.inodes.shard(id).lock().excess();
        if let Some(notifier) = self.notifier.get().filter(|_| !oldest.is_empty()).cloned() {
            crate::readers::spawn_blocking(move || notifier.prune(&oldest));
        }
    }

    /// The kernel moves the entries that the rename's own look-ups found. Others' may have found something else since.
    pub fn note_rename(&self, pid: u32, from: (INodeNo, Name), to: (INodeNo, Name), exchange: bool) {
        let [forth, back] = [&from, &to]
            .map(|place| self.last_lookups.given_at(pid, place).or_else(|| self.inodes.directory_at(place)));
        let mut directories = self.inodes.directories.lock();
        self.file_entries.rename(&from, &to, exchange);
        for (id, old, place) in
            [(forth, &from, &to)].into_iter().chain(exchange.then_some((back, &to, &from)))
        {
            let Some(id) = id else {
                self.inodes.with(place.0, |dir| dir.note_place(place.clone()));
                continue;
            };
            if directories.position(id).is_some() {
                self.last_occupants.note(old.clone(), id);
            }
            self.inodes.with(id, |known| known.note_other_place(place.clone()));
            directories.rename(id, place.clone());
            // A look-up that overlaps an exchange has no answer that is sure to leave the entry alone.
            if exchange {
                directories.note_dropped(id);
            }
        }
    }

    pub fn forget(&self, id: INodeNo, lookups: u64) {
        let mut directories = self.inodes.directories.lock();
        let shard = &mut *self.inodes.shard(id).lock();
        if let Entry::Occupied(mut known) = shard.known.entry(id) {
            known.get_mut().lookups = known.get().lookups.saturating_sub(lookups);
            if known.get().lookups == 0 && id != INodeNo::ROOT {
                shard.weight -= known.remove().weight;
                directories.forget(id);
                self.file_entries.forget(id);
            }
        }
    }

    /// Notes the attributes that the kernel has asked for on behalf of the thread `pid`, which may be shown them.
    pub fn answer_stat(&self, id: INodeNo, pid: u32, attr: Attr) -> Attr {
        self.inodes.with(id, |known| {
            known.offer(attr.clone());
            known.permissions.note_told(pid);
        });
        self.offer_size(id, attr.core.size, false);
        if attr.counts.links == 1 {
            self.note_one_link(id, pid);
        }
        attr
    }

    /// Notes attributes that the kernel has asked for only to learn the size, and returns what to tell it.
    pub fn answer_size(&self, id: INodeNo, attr: Attr) -> Attr {
        self.inodes.with(id, |known| known.offer(attr.clone()));
        self.offer_size(id, attr.core.size, false);
        Attr { counts: with_spare_link(attr.counts), ..attr }
    }

    /// Notes the outcome of a `setattr`, which the kernel always keeps and shows to nobody.
    pub fn answer_setattr(&self, id: INodeNo, attr: Attr) -> Attr {
        self.inodes.with(id, |known| {
            known.permissions.set(&attr.core);
            known.attr = attr.clone();
            known.programs.note_mode(attr.core.mode);
        });
        Attr { counts: with_spare_link(attr.counts), ..attr }
    }

    /// Before an answer with this size, unless it is one that the kernel always takes.
    fn offer_size(&self, id: INodeNo, size: u64, is_helpers_look_up: bool) {
        if self.inodes.with(id, |known| known.pages.offer_size(size, is_helpers_look_up)) {
            self.drop_pending_answers(id);
        }
    }

    pub fn note_opening(&self, id: INodeNo) {
        self.inodes.with(id, |known| known.openings += 1);
    }

    pub fn note_release(&self, id: INodeNo) {
        self.inodes.with(id, |known| known.openings = known.openings.saturating_sub(1));
    }

    /// Says whether it is the first in a while.
    pub fn note_statx_from_memory(&self) -> bool {
        let last = self.inodes.statx_from_memory_at.write().replace(Instant::now());
        last.is_none_or(|at| at.elapsed() >= STATX_FROM_MEMORY_EXPECTED_FOR)
    }

    /// Whether some program has lately read attributes as the kernel keeps them, with no request but a look-up.
    pub fn has_statx_from_memory(&self) -> bool {
        self.inodes
            .statx_from_memory_at
            .read()
            .is_some_and(|at| at.elapsed() < STATX_FROM_MEMORY_EXPECTED_FOR)
    }

    /// When a look-up last led there.
    pub fn found_at(&self, id: INodeNo) -> Instant {
        self.inodes.with(id, |known| Some(known.found_at)).unwrap_or_else(Instant::now)
    }

    pub fn last_counts(&self, id: INodeNo) -> Counts {
        self.inodes.with(id, |known| known.attr.counts)
    }

    pub fn last_read(&self, id: INodeNo) -> Option<Timestamp> {
        self.inodes.with(id, |known| known.last_read)
    }

    pub fn set_last_read(&self, id: INodeNo, at: Option<Timestamp>) {
        self.inodes.with(id, |known| known.last_read = at);
    }

    pub fn note_write(&self, id: INodeNo, pid: u32) {
        self.inodes.with(id, |known| known.links.note_write(pid));
    }

    /// For one request at a time to change a file's bytes, since a write-back may read some and write them again.
    pub async fn turn_to_write(&self, id: INodeNo) -> WriteTurn {
        self.inodes.with(id, |known| known.writing.get_or_insert_default().clone()).lock_owned().await
    }
}

impl Known {
    pub fn has_unknown_places(&self) -> bool {
        self.other_places.len() == MAX_OTHER_PLACES
    }

    fn note_other_place(&mut self, place: (INodeNo, Name)) {
        if self.attr.core.kind != Kind::Directory {
            self.note_place(place);
        }
    }

    fn note_place(&mut self, place: (INodeNo, Name)) {
        if !self.has_unknown_places() {
            self.other_places.insert(place);
        }
    }

    /// Brings its shard's sums up to date, since any answer may bring longer lists.
    fn weigh(&mut self, weight: &mut usize, added: &mut usize) {
        let old = std::mem::replace(&mut self.weight, weight_of(&self.attr.core));
        *weight = *weight - old + self.weight;
        *added += self.weight.saturating_sub(old);
    }

    fn offer(&mut self, attr: Attr) {
        self.permissions.offer(&attr.core);
        self.attr = attr.clone();
        self.programs.note_mode(attr.core.mode);
    }
}

impl Inodes {
    pub fn new(root: Handle) -> Inodes {
        let shards = std::array::from_fn(|_| Mutex::default());
        let epoch = Epoch::default();
        let directories = Directories::new(epoch.clone()).into();
        let inodes = Inodes {
            root: root.ino,
            shards,
            directories,
            pauses: Pauses::default(),
            statx_from_memory_at: RwLock::default(),
            epoch,
        };
        inodes.count(
            INodeNo::ROOT,
            (INodeNo::ROOT, Name::default()),
            root,
            Core::new(Kind::Directory, 0),
            None,
        );
        // The kernel has been told nothing of the top yet.
        inodes.with(INodeNo::ROOT, |top| top.permissions = Permissions::default());
        inodes
    }

    /// Gives the default if the kernel has forgotten the inode. It forgets none that is open, or that it is asking about.
    pub fn with<T: Default>(&self, id: INodeNo, act: impl FnOnce(&mut Known) -> T) -> T {
        let Shard { known, weight, added } = &mut *self.shard(id).lock();
        let Some(known) = known.get_mut(&id) else { return T::default() };
        let outcome = act(known);
        known.weigh(weight, added);
        self.note_new_rights(known);
        outcome
    }

    /// The inodes that are wanted, each with the directory and name by which it was last found.
    pub fn last_found(&self, is_wanted: impl Fn(&Known) -> bool) -> Vec<(INodeNo, (INodeNo, Name))> {
        self.gather(|id, known| is_wanted(known).then(|| (id, known.found_as.clone())))
    }

    pub fn directory_at(&self, place: &(INodeNo, Name)) -> Option<INodeNo> {
        self.directories.lock().at(place)
    }

    /// Where the kernel has the directories and sealed files that are wanted.
    pub fn places(&self, is_wanted: impl Fn(&Known) -> bool) -> Vec<(INodeNo, (INodeNo, Name))> {
        let found = self.last_found(is_wanted).into_iter();
        found.filter_map(|(id, _)| Some((id, self.directories.lock().place(id)?))).collect()
    }

    /// The node ids that these directories have.
    pub fn ids_of(&self, dirs: &[Ino]) -> Vec<INodeNo> {
        self.directories.lock().ids_of(dirs)
    }

    fn count(
        &self,
        id: INodeNo,
        found_as: (INodeNo, Name),
        handle: Handle,
        core: Core,
        counts: Option<Counts>,
    ) -> Counts {
        let (shard, now) = (&mut *self.shard(id).lock(), Instant::now());
        let known = shard.known.entry(id).or_insert_with(|| Known {
            attr: Attr { handle, core: core.clone(), counts: Counts::default() },
            found_at: now,
            found_as: found_as.clone(),
            free_of_renames_at: None,
            other_places: FxHashSet::default(),
            helpers_names: Vec::new(),
            pages: pages::State::new(core.size),
            openings: 0,
            last_read: None,
            truncations: Truncations::default(),
            programs: Programs::default(),
            links: Links::default(),
            permissions: Permissions::new(&core),
            sealed: None,
            tree: None,
            lookups: 0,
            weight: 0,
            writing: None,
        });
        known.lookups += 1;
        if found_as.0 != helper::DIRECTORY {
            if known.found_as != found_as {
                known.note_other_place(known.found_as.clone());
            }
            (known.found_at, known.found_as) = (now, found_as);
        } else if !known.helpers_names.contains(&found_as.1) {
            known.helpers_names.push(found_as.1);
        }
        known.offer(Attr { handle, core, counts: counts.unwrap_or(known.attr.counts) });
        known.weigh(&mut shard.weight, &mut shard.added);
        self.note_new_rights(known);
        known.attr.counts
    }

    /// These tables are nearly all that a large mount passes, so each thread takes some of them, and of the `others`.
    pub fn pass<'a>(&'a self, parts: &mut Parts, others: [(&str, &'a dyn Table); 2]) {
        // Each pause is part of a chore, and those have ended.
        let Inodes { shards, directories, epoch, root: _, pauses: _, statx_from_memory_at: _ } = self;
        let named = others.into_iter().chain([("directories", directories as &dyn Table)]);
        let shards =
            shards.iter().enumerate().map(|(number, it)| (format!("nodes {number}"), it as &dyn Table));
        parts.large_tables(named.map(|(name, it)| (name.to_owned(), it)).chain(shards).collect());
        directories.lock().epoch = epoch.clone();
    }

    /// What `pick` finds in each inode.
    pub fn gather<T>(&self, pick: impl Fn(INodeNo, &Known) -> Option<T>) -> Vec<T> {
        let of_shard = |shard: &Mutex<Shard>| -> Vec<T> {
            shard.lock().known.iter().filter_map(|(&id, known)| pick(id, known)).collect()
        };
        self.shards.iter().flat_map(of_shard).collect()
    }

    fn note_new_rights(&self, known: &mut Known) {
        if known.permissions.take_change() && known.attr.core.kind == Kind::Directory {
            self.epoch.end();
        }
    }

    fn shard(&self, id: INodeNo) -> &Mutex<Shard> {
        &self.shards[id.0 as usize % SHARDS]
    }
}

#[test]
fn the_inodes_that_were_found_longest_ago_are_pruned_and_not_at_every_look_up() {
    let inodes = Inodes::new(Handle::ROOT);
    let id = |n: usize| INodeNo((n * SHARDS) as u64);
    let find = |n| {
        let found_as = (INodeNo::ROOT, Name::default());
        inodes.count(id(n), found_as, Handle::ROOT, Core::new(Kind::File, 0), None);
        inodes.shard(id(n)).lock().excess()
    };
    assert!((1..=MAX_KNOWN_IN_A_SHARD).chain([1]).all(|n| find(n).is_empty()));
    let pruned = find(MAX_KNOWN_IN_A_SHARD + 1);
    assert!(pruned.len() > PRUNED_AT_ONCE && pruned.contains(&id(2)) && !pruned.contains(&id(1)));
    assert!(find(MAX_KNOWN_IN_A_SHARD + 2).is_empty());
}

#[test]
fn inodes_with_long_access_lists_are_pruned_before_they_take_more_memory_than_plain_ones() {
    use rankfs_proto::acl::{Acl, Which, Who};
    let (kernel, mut core) = (Kernel::new(Handle::ROOT, "/".into()), Core::new(Kind::File, 0));
    let users = (0..500).map(Who::User);
    let list = [Who::Owner].into_iter().chain(users).chain([Who::OwningGroup, Who::Mask, Who::Others]);
    core.set_acl(Which::Access, Some(Acl::new(list.map(|who| (who, 4)).collect()).unwrap()));
    for id in (1..=MAX_KNOWN_IN_A_SHARD).map(|n| INodeNo((n * SHARDS) as u64)) {
        kernel.inodes.count(id, (INodeNo::ROOT, Name::default()), Handle::ROOT, core.clone(), None);
        let pruned = kernel.inodes.shard(id).lock().excess();
        pruned.into_iter().for_each(|id| kernel.forget(id, 1));
    }
    let shard = kernel.inodes.shard(INodeNo(0)).lock();
    assert_eq!(shard.weight, shard.known.len() * weight_of(&core));
    let times_the_limit =
        (shard.known.len() * core.acls.bytes()) as f64 / (MAX_KNOWN_IN_A_SHARD * size_of::<Known>()) as f64;
    assert!((0.5..1.5).contains(&times_the_limit), "{times_the_limit}");
}

#[test]
fn a_list_that_comes_after_the_look_up_is_weighed_too() {
    use rankfs_proto::acl::{Acl, Which, Who};
    let (kernel, mut core) = (Kernel::new(Handle::ROOT, "/".into()), Core::new(Kind::Directory, 0));
    let list = [Who::Owner].into_iter().chain((0..500).map(Who::User)).chain([
        Who::OwningGroup,
        Who::Mask,
        Who::Others,
    ]);
    core.set_acl(Which::Default, Some(Acl::new(list.map(|who| (who, 4)).collect()).unwrap()));
    kernel.answer_check(INodeNo::ROOT, 7, core.clone());
    assert!(weight_of(&core) > 1 && kernel.inodes.shard(INodeNo::ROOT).lock().weight == weight_of(&core));
}
