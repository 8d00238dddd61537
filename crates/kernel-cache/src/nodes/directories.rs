//! Node ids for directories.
//!
//! Linux gives a directory one place. If a lookup finds it under a second parent, because another client has
//! moved it, the kernel must move its own entry. It only tries the locks for that, and fails with ESTALE if one
//! is taken, as it always is during a `rename` between directories. Where that [fails or would](crate::names::moves), a
//! directory gets a node id for each parent under which the kernel finds it. `stat` still shows its one inode number.
//!
//! The kernel keeps a directory's `flock` by itself, with the node id. So a locked one keeps its id, at that risk.

use std::{ffi::OsStr, mem, os::unix::ffi::OsStrExt, path::PathBuf, time::Instant};

use rankfs_client::saving::ages;
use rankfs_fuse::INodeNo;
use rankfs_proto::{Ino, Name};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use crate::{
    Epoch, Kernel,
    names::moves::{Moves, aliased},
};

#[derive(Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Directories {
    positions: FxHashMap<INodeNo, Position>,
    by_inode: FxHashMap<(INodeNo, Ino), INodeNo>,
    by_name: FxHashMap<(INodeNo, Name), INodeNo>,
    /// The names that directories may still have in the kernel, since their moves from there are in doubt.
    #[serde(skip_serializing_if = "FxHashMap::is_empty")]
    by_former_name: FxHashMap<(INodeNo, Name), INodeNo>,
    /// The id that each was last given.
    latest: FxHashMap<Ino, INodeNo>,
    pub(crate) moves: FxHashMap<INodeNo, Moves>,
    /// The id of each opening.
    openings: FxHashMap<Ino, Vec<INodeNo>>,
    spare_ids_used: u64,
    #[serde(with = "ages")]
    last_move: Option<Instant>,
    #[serde(skip)]
    pub(super) epoch: Epoch,
}

/// Where the kernel has a directory.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Position {
    pub parent: INodeNo,
    pub name: Name,
    pub ino: Ino,
}

impl Position {
    pub fn os_name(&self) -> &OsStr {
        OsStr::from_bytes(&self.name)
    }
}

impl Kernel {
    /// When any directory last changed its place in the kernel's tree.
    pub fn last_move(&self) -> Option<Instant> {
        self.inodes.directories.lock().last_move
    }

    pub fn note_directory_opening(&self, id: INodeNo) {
        self.inodes.directories.lock().note_opening(id);
    }

    pub fn is_open_only_once(&self, dir: Ino) -> bool {
        self.inodes.directories.lock().openings.get(&dir).is_some_and(|ids| ids.len() == 1)
    }

    pub fn note_directory_release(&self, id: INodeNo) {
        self.inodes.directories.lock().note_release(id);
    }

    /// Where the kernel has a directory, from the mount's top. None if no path is long enough.
    pub fn directory_path(&self, mut id: INodeNo) -> Option<PathBuf> {
        let (directories, mut names, mut length) = (self.inodes.directories.lock(), Vec::new(), 0);
        while id != INodeNo::ROOT {
            let position = directories.positions.get(&id).filter(|_| length < libc::PATH_MAX as usize)?;
            names.push(position.os_name());
            (id, length) = (position.parent, length + position.name.len() + 1);
        }
        Some(names.into_iter().rev().collect())
    }

    /// False only if the directory that shows this inode number is seen to have no `flock`. It can take some milliseconds.
    pub fn has_flock(&self, shown: INodeNo) -> bool {
        let name = self.name_in_locks(shown);
        let has_none =
            |locks: String| locks.lines().all(|line| crate::callers::flock_in(line, &name).is_none());
        !crate::callers::all_locks().is_ok_and(has_none)
    }

    /// What the kernel's lists of locks call it.
    pub fn name_in_locks(&self, shown: INodeNo) -> String {
        let numbers = self.device().split(':').filter_map(|it| it.parse::<u32>().ok());
        numbers.map(|it| format!("{it:02x}:")).chain([shown.0.to_string()]).collect()
    }
}

impl Directories {
    pub fn new(epoch: Epoch) -> Directories {
        Directories { epoch, ..Directories::default() }
    }

    /// The id for a directory that was found here: `usual`, unless the kernel has that under another parent.
    pub fn enter(&mut self, position: Position, usual: INodeNo, is_locked: impl Fn() -> bool) -> INodeNo {
        let known = self.id_under(position.parent, position.ino);
        let id = match known.or_else(|| self.first_opening(position.ino).filter(|_| is_locked())) {
            Some(id) => id,
            None if self.positions.contains_key(&usual) => self.spare_id(),
            None => usual,
        };
        // A new name under the same parent takes no lock. But if another entry has that name, the kernel only drops that for now.
        self.enter_moved(id, position)
    }

    pub fn enter_moved(&mut self, id: INodeNo, position: Position) -> INodeNo {
        match self.positions.get(&id).filter(|old| **old != position).cloned() {
            Some(old) => {
                self.put_in_doubt(id, position);
                self.moves.entry(id).or_default().came_from = Some(old);
            }
            None => self.put(id, position),
        }
        id
    }

    /// The kernel may have it here, or at any place that it has had since one was last confirmed.
    pub(crate) fn put_in_doubt(&mut self, id: INodeNo, position: Position) {
        let mut former = self.possible_places(id);
        former.retain(|(parent, name)| (*parent, name) != (position.parent, &position.name));
        let named: Vec<_> =
            former.iter().filter(|place| self.may_be_at(place) == Some(id)).cloned().collect();
        self.put(id, position);
        self.by_former_name.extend(named.into_iter().map(|place| (place, id)));
        self.moves.entry(id).or_default().former_places = former;
        self.doubt_place(id);
    }

    /// The kernel surely has it where this table does. Gives the names that it has thus been seen to have left.
    pub(crate) fn confirm_place(&mut self, id: INodeNo) -> Vec<(INodeNo, Name)> {
        let Some(moves) = self.moves.get_mut(&id).filter(|moves| moves.is_in_doubt) else {
            return Vec::new();
        };
        (moves.came_from, moves.is_in_doubt) = (None, false);
        // A search for mounts that began during the doubt may have either path.
        self.last_move = Some(Instant::now());
        self.take_former_names(id)
    }

    fn take_former_names(&mut self, id: INodeNo) -> Vec<(INodeNo, Name)> {
        let mut former =
            self.moves.get_mut(&id).map(|it| mem::take(&mut it.former_places)).unwrap_or_default();
        former.retain(|place| self.by_former_name.get(place) == Some(&id));
        former.iter().for_each(|place| _ = self.by_former_name.remove(place));
        former
    }

    /// Its own comes first.
    pub(crate) fn possible_places(&self, id: INodeNo) -> Vec<(INodeNo, Name)> {
        let own = self.positions.get(&id).map(|position| (position.parent, position.name.clone()));
        let former = self.moves.get(&id).into_iter().flat_map(|moves| moves.former_places.iter().cloned());
        own.into_iter().chain(former).collect()
    }

    /// The directory that the kernel has at this name, or still has if it has failed to move that away.
    pub(crate) fn may_be_at(&self, place: &(INodeNo, Name)) -> Option<INodeNo> {
        self.at(place).or_else(|| self.by_former_name.get(place).copied())
    }

    pub(crate) fn first_opening(&self, ino: Ino) -> Option<INodeNo> {
        self.openings.get(&ino)?.first().copied()
    }

    /// No look-up is to get this id for being at its place.
    pub fn vacate(&mut self, id: INodeNo) {
        let Some(Position { parent, name, ino }) = self.positions.get(&id).cloned() else { return };
        if self.by_inode.get(&(parent, ino)) == Some(&id) {
            self.by_inode.remove(&(parent, ino));
        }
        let key = (parent, name);
        if self.by_name.get(&key) == Some(&id) {
            self.by_name.remove(&key);
        }
    }

    pub fn position(&self, id: INodeNo) -> Option<&Position> {
        self.positions.get(&id)
    }

    pub fn latest(&self, ino: Ino) -> Option<INodeNo> {
        self.latest.get(&ino).copied()
    }

    pub fn note_opening(&mut self, id: INodeNo) {
        if let Some(position) = self.positions.get(&id) {
            self.openings.entry(position.ino).or_default().push(id);
        }
    }

    pub fn note_release(&mut self, id: INodeNo) {
        if let Some(&Position { ino, .. }) = self.positions.get(&id)
            && let Some(ids) = self.openings.get_mut(&ino)
            && let Some(at) = ids.iter().rposition(|&other| other == id)
        {
            ids.remove(at);
            if ids.is_empty() {
                self.openings.remove(&ino);
            }
        }
    }

    pub fn is_open(&self, ino: Ino) -> bool {
        self.openings.contains_key(&ino)
    }

    /// The directories that the kernel has above the open ones.
    pub fn above_openings(&self) -> FxHashSet<Ino> {
        let (mut passed, mut above) = (FxHashSet::default(), FxHashSet::default());
        for mut at in self.openings.values().flatten().filter_map(|id| self.positions.get(id)) {
            while let Some(parent) = self.positions.get(&at.parent).filter(|_| passed.insert(at.parent)) {
                above.insert(parent.ino);
                at = parent;
            }
        }
        above
    }

    /// The id for a file's name in a sealed tree.
    pub fn enter_sealed(&mut self, position: Position) -> INodeNo {
        let known = self.by_name.get(&(position.parent, position.name.clone())).copied();
        let id = known.filter(|id| self.positions[id].ino == position.ino).unwrap_or_else(|| self.spare_id());
        self.put(id, position);
        id
    }

    pub fn id_under(&self, parent: INodeNo, ino: Ino) -> Option<INodeNo> {
        self.by_inode.get(&(parent, ino)).copied()
    }

    pub fn at(&self, place: &(INodeNo, Name)) -> Option<INodeNo> {
        self.by_name.get(place).copied()
    }

    /// None if the kernel has since found something else there.
    pub fn place(&self, id: INodeNo) -> Option<(INodeNo, Name)> {
        let place = self.positions.get(&id).map(|position| (position.parent, position.name.clone()));
        place.filter(|place| self.by_name.get(place) == Some(&id))
    }

    /// `dirs` are in order.
    pub fn ids_of(&self, dirs: &[Ino]) -> Vec<INodeNo> {
        self.positions
            .iter()
            .filter(|(_, position)| dirs.binary_search(&position.ino).is_ok())
            .map(|(&id, _)| id)
            .collect()
    }

    /// Inode numbers never get this far.
    pub fn spare_id(&mut self) -> INodeNo {
        self.spare_ids_used += 1;
        INodeNo(crate::helper::TWIN.0 - self.spare_ids_used)
    }

    /// The kernel now has something else under this name, so a rename of it moves no directory.
    pub fn note_no_directory(&mut self, place: (INodeNo, Name)) {
        self.by_name.remove(&place);
        self.by_former_name.remove(&place);
    }

    /// Follows a rename that the kernel made, in which its entries keep their ids.
    pub fn rename(&mut self, id: INodeNo, (parent, name): (INodeNo, Name)) {
        if let Some(&Position { ino, .. }) = self.positions.get(&id) {
            self.put(id, Position { parent, name, ino });
        }
    }

    /// The kernel may have it elsewhere.
    pub fn doubt_place(&mut self, id: INodeNo) {
        self.moves.entry(id).or_default().is_in_doubt = true;
        self.epoch.end();
    }

    pub fn note_dropped(&mut self, id: INodeNo) {
        if self.positions.contains_key(&id) {
            self.moves.entry(id).or_default().is_dropped = true;
            self.epoch.end();
        }
    }

    pub fn forget(&mut self, id: INodeNo) {
        self.vacate(id);
        self.take_former_names(id);
        self.moves.remove(&id);
        if let Some(Position { ino, .. }) = self.positions.remove(&id)
            && self.latest.get(&ino) == Some(&id)
        {
            self.latest.remove(&ino);
        }
    }

    pub(crate) fn put(&mut self, id: INodeNo, position: Position) {
        let was_latest = self.latest(position.ino) == Some(id);
        if self.positions.get(&id) != Some(&position) {
            if self.positions.contains_key(&id) {
                self.last_move = Some(Instant::now());
                self.epoch.end();
            }
            self.forget(id);
        } else if let Some(moves) = self.moves.get_mut(&id) {
            moves.is_dropped = false;
        }
        let is_an_alias = aliased(&position.name) == Some(id);
        // One that is only parked must be moved to wherever the directory is next found.
        if !is_an_alias || was_latest {
            self.latest.insert(position.ino, id);
        }
        if !is_an_alias {
            self.by_inode.insert((position.parent, position.ino), id);
        }
        let place = (position.parent, position.name.clone());
        self.by_former_name.remove(&place);
        self.by_name.insert(place, id);
        self.positions.insert(id, position);
    }
}
