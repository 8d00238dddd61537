//! What is known of the kernel's own moves of its entries, which follow other clients' renames.

use std::{
    collections::VecDeque,
    ffi::OsStr,
    io, mem,
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
    sync::OnceLock,
    time::{Duration, Instant},
};

use rankfs_client::saving::{ages, is_default};
use rankfs_fuse::INodeNo;
use rankfs_proto::{Ino, Name};
use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher13;

use super::lookups::NextStep;
use crate::parts::Parts;
use crate::{Kernel, Place, Position};

const ALIAS: &str = ".rankfs-moved-";
/// Places that are in doubt can form a circle.
const MAX_STEPS_UP: usize = 1 << 16;

/// Nobody can guess it, and so take the name first, or lay it in the helper's way.
pub fn alias_of(id: INodeNo) -> String {
    format!("{ALIAS}{}-{:x}", id.0, SipHasher13::new_with_key(alias_key()).hash(&id.0.to_le_bytes()))
}

static ALIAS_KEY: OnceLock<[u8; 16]> = OnceLock::new();

fn alias_key() -> &'static [u8; 16] {
    ALIAS_KEY.get_or_init(rand::random)
}

pub(crate) fn pass_alias_key(parts: &mut Parts) {
    parts.pass("key of aliases", alias_key, |key| ALIAS_KEY.set(key).expect("a successor has made no alias"));
}

pub(crate) fn aliased(name: &[u8]) -> Option<INodeNo> {
    let (id, _) = str::from_utf8(name).ok()?.strip_prefix(ALIAS)?.split_once('-')?;
    Some(INodeNo(id.parse().ok()?)).filter(|&id| alias_of(id).as_bytes() == name)
}

/// For one place of one directory.
#[derive(Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct Moves {
    /// Where it still is if the kernel has failed to move it here.
    pub came_from: Option<Position>,
    /// All the other places where it may be, after any number of tries.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub former_places: Vec<(INodeNo, Name)>,
    /// Once it is known to have been removed: whether that was from this very parent, which so stays its `..`.
    #[serde(skip_serializing_if = "is_default")]
    is_removed_in_place: Option<bool>,
    /// The kernel does not say whether it has moved an entry.
    pub is_in_doubt: bool,
    /// The kernel may have dropped its entry, as when a look-up has not found it here. The next one that does brings that back.
    pub is_dropped: bool,
    /// If it is here under an alias.
    true_name: Option<Name>,
    /// Until then nobody asks whether it has left.
    #[serde(with = "ages")]
    rests_until: Option<Instant>,
    #[serde(with = "ages")]
    first_asked_by_old_name: Option<Instant>,
}

impl Kernel {
    pub fn position(&self, id: INodeNo) -> Option<Position> {
        self.inodes.directories.lock().position(id).cloned()
    }

    /// The same, if the kernel surely has it there, under its true name.
    pub fn settled_position(&self, id: INodeNo) -> Option<Position> {
        let directories = self.inodes.directories.lock();
        let is_unsettled = |moves: &Moves| moves.is_in_doubt || moves.is_dropped || moves.true_name.is_some();
        directories.position(id).filter(|_| !directories.moves.get(&id).is_some_and(is_unsettled)).cloned()
    }

    /// The directory that the kernel has at this name.
    pub fn directory_at(&self, dir: INodeNo, name: &Name) -> Option<(INodeNo, Ino)> {
        let directories = self.inodes.directories.lock();
        let id = directories.at(&(dir, name.clone()))?;
        Some((id, directories.position(id)?.ino))
    }

    /// The same, or the one that it still has there if it has failed to move that away.
    pub fn possible_directory_at(&self, dir: INodeNo, name: &Name) -> Option<(INodeNo, Ino)> {
        let directories = self.inodes.directories.lock();
        let id = directories.may_be_at(&(dir, name.clone()))?;
        Some((id, directories.position(id)?.ino))
    }

    /// The directory whose entry has just been moved away from this name, if the kernel has been given nothing there since.
    pub fn just_gone_from(&self, place: &(INodeNo, Name)) -> Option<(INodeNo, Ino)> {
        let id = self.last_occupants.of(place, Some(Instant::now()))?;
        let is_vacant =
            self.file_at(place).is_none() && self.possible_directory_at(place.0, &place.1).is_none();
        self.position(id).filter(|_| is_vacant).map(|at| (id, at.ino))
    }

    /// Each directory to which the kernel may take `..` of this one.
    pub fn possible_parents(&self, id: INodeNo) -> Vec<INodeNo> {
        self.inodes.directories.lock().possible_places(id).into_iter().map(|(parent, _)| parent).collect()
    }

    /// For a walk along this path that has failed with ESTALE: the parents from which the kernel may have failed to move an entry.
    pub fn old_parents_along(&self, path: &Path) -> Vec<INodeNo> {
        let step = |dir: &mut INodeNo, name: &OsStr| {
            *dir = self.possible_directory_at(*dir, &Name::new(name.as_bytes()))?.0;
            Some(*dir)
        };
        let old_parents = |id| self.possible_parents(id).into_iter().skip(1);
        path.iter().scan(INodeNo::ROOT, step).flat_map(old_parents).collect()
    }

    /// For a removal by this mount.
    pub fn note_removed_from(&self, parent: INodeNo, dir: Ino) {
        let mut directories = self.inodes.directories.lock();
        if let Some(id) = directories.id_under(parent, dir) {
            directories.moves.entry(id).or_default().is_removed_in_place = Some(true);
        }
    }

    /// For a removed directory. None if its rank will not say.
    pub fn note_last_parent(&self, id: INodeNo, last: Option<Ino>) {
        let mut directories = self.inodes.directories.lock();
        if let Some(parent) = directories.position(id).and_then(|at| self.handle(at.parent).ok()) {
            directories
                .moves
                .entry(id)
                .or_default()
                .is_removed_in_place
                .get_or_insert(Some(parent.ino) == last);
        }
    }

    pub(crate) fn lacks_last_parent(&self, id: INodeNo) -> bool {
        self.inodes.directories.lock().moves.get(&id).is_none_or(|moves| moves.is_removed_in_place.is_none())
    }

    pub fn is_removed_from(&self, parent: INodeNo, id: INodeNo) -> bool {
        let directories = self.inodes.directories.lock();
        directories.position(id).is_some_and(|at| at.parent == parent)
            && directories.moves.get(&id).is_some_and(|moves| moves.is_removed_in_place == Some(true))
    }

    /// Whether the kernel may keep an `flock` with this node id.
    pub fn is_locked_directory(&self, id: INodeNo) -> bool {
        let Ok(handle) = self.handle(id) else { return false };
        let first_opening = self.inodes.directories.lock().first_opening(handle.ino);
        first_opening == Some(id) && self.has_flock(self.id(handle.ino))
    }

    /// The directory that this name is an alias of: for the helper, which makes it one, and for whoever has been told it by `getcwd`.
    pub fn directory_by_alias(&self, pid: u32, (dir, name): Place) -> Option<INodeNo> {
        let id = aliased(name)?;
        let position = self.position(id)?;
        ((position.parent, &*position.name) == (dir, name) || self.is_the_helper(pid)).then_some(id)
    }

    pub fn note_true_name(&self, id: INodeNo, name: Option<Name>) {
        let mut directories = self.inodes.directories.lock();
        if directories.position(id).is_some_and(|position| aliased(&position.name) == Some(id)) {
            directories.moves.entry(id).or_default().true_name = name;
        }
    }

    /// The name that a directory has if it is still where the kernel has it.
    pub fn true_name(&self, id: INodeNo) -> Option<Name> {
        let directories = self.inodes.directories.lock();
        let behind_alias = directories.moves.get(&id).and_then(|moves| moves.true_name.clone());
        behind_alias.or_else(|| Some(directories.position(id)?.name.clone()))
    }

    /// The name by which the kernel has a directory under this parent.
    pub fn name_under(&self, parent: INodeNo, dir: Ino) -> Option<Name> {
        let directories = self.inodes.directories.lock();
        Some(directories.position(directories.id_under(parent, dir)?)?.name.clone())
    }

    pub fn last_name(&self, dir: Ino) -> Option<Name> {
        let directories = self.inodes.directories.lock();
        Some(directories.position(directories.latest(dir)?)?.name.clone())
    }

    /// Each path that the kernel may have for a directory, however long.
    pub fn directory_paths(&self, id: INodeNo) -> Vec<PathBuf> {
        let directories = self.inodes.directories.lock();
        let (mut paths, mut ways_up) = (Vec::new(), VecDeque::from([(id, Vec::<Name>::new())]));
        for _ in 0..MAX_STEPS_UP {
            let Some((at, mut names)) = ways_up.pop_front() else { break };
            if at == INodeNo::ROOT {
                paths.push(names.iter().rev().map(|name| OsStr::from_bytes(name)).collect());
                continue;
            }
            let mut places = directories.possible_places(at);
            while let Some((parent, name)) = places.pop() {
                let mut below = if places.is_empty() { mem::take(&mut names) } else { names.clone() };
                below.push(name);
                ways_up.push_back((parent, below));
            }
        }
        paths
    }

    /// The id that a directory has under another parent, unless the kernel has this parent below it.
    pub fn movable_to(&self, parent: INodeNo, ino: Ino) -> Option<INodeNo> {
        let directories = self.inodes.directories.lock();
        let id = directories.latest(ino).filter(|_| directories.id_under(parent, ino).is_none())?;
        let above = std::iter::successors(Some(parent), |&at| Some(directories.position(at)?.parent));
        above.take(libc::PATH_MAX as usize).all(|at| at != id).then_some(id)
    }

    /// The id that a directory has under this parent, and the one that it has since been given elsewhere.
    pub fn overtaken_under(&self, parent: INodeNo, ino: Ino) -> Option<(INodeNo, INodeNo)> {
        let directories = self.inodes.directories.lock();
        directories.id_under(parent, ino).zip(directories.latest(ino)).filter(|(here, latest)| here != latest)
    }

    /// No look-up gets this id any more. Whoever is in that directory has it brought beside the true one, under an alias.
    pub fn retire(&self, id: INodeNo) {
        let mut directories = self.inodes.directories.lock();
        directories.vacate(id);
        directories.note_dropped(id);
    }

    /// The id that a directory has under this parent, if the kernel may have it elsewhere.
    pub fn doubtful_under(&self, parent: INodeNo, ino: Ino) -> Option<INodeNo> {
        let id = self.inodes.directories.lock().id_under(parent, ino);
        id.filter(|&id| self.is_in_doubt(id))
    }

    pub fn is_in_doubt(&self, id: INodeNo) -> bool {
        self.inodes.directories.lock().moves.get(&id).is_some_and(|moves| moves.is_in_doubt)
    }

    /// For a look-up that is told that the directory no longer has this name.
    pub fn note_dropped(&self, id: INodeNo, place: Place) {
        let mut directories = self.inodes.directories.lock();
        if directories.position(id).is_some_and(|at| (at.parent, &*at.name) == place) {
            directories.note_dropped(id);
        }
    }

    /// This waits for the directory's lock, so it must not run on a thread that answers requests.
    pub fn drop_name(&self, (dir, name): Place) {
        if let Some(notifier) = self.waiting_notifier() {
            _ = notifier.inval_entry(dir, OsStr::from_bytes(name));
        }
    }

    /// The same, but the entry stays, and only has to be looked up again. False before Linux 6.2, which cannot do that.
    pub fn expire_name(&self, (dir, name): Place) -> bool {
        self.waiting_notifier().is_none_or(|it| it.expire_entry(dir, OsStr::from_bytes(name)).is_ok())
    }

    pub fn has_dropped(&self, id: INodeNo) -> bool {
        self.inodes.directories.lock().moves.get(&id).is_some_and(|moves| moves.is_dropped)
    }

    /// Whether the directory has been given another id since this one.
    pub fn is_overtaken(&self, id: INodeNo) -> bool {
        let directories = self.inodes.directories.lock();
        directories.position(id).and_then(|at| directories.latest(at.ino)).is_some_and(|latest| latest != id)
    }

    /// The thread is about to be given a directory that the kernel must move. If that fails, it walks again unannounced.
    pub async fn note_attempt(&self, pid: u32, id: INodeNo) {
        self.moving.add(pid).await;
        if !self.is_the_helper(pid) {
            self.watch(pid, NextStep::Moves(id)).await;
        }
    }

    /// The thread looks up a directory whose place is in doubt. If its own attempt has just failed, this is its second walk,
    /// even if the helper has moved the entry since.
    pub async fn note_doubtful_look_up(&self, pid: u32) {
        self.told_stale.add_if_among(&self.moving, pid).await;
    }

    /// The thread asks about the directory that it has just looked up at this place, so the kernel has it there. That proves
    /// nothing after a try to move it, since a second walk may begin in that very directory.
    pub(crate) fn note_reached(&self, pid: u32, id: INodeNo, place: &(INodeNo, Name)) {
        if self.is_in_doubt(id)
            && self.position(id).is_some_and(|at| (at.parent, &at.name) == (place.0, &place.1))
        {
            self.moving.remove(pid);
            if !self.is_watched(pid) {
                self.confirm_place(id);
            }
        }
    }

    pub fn confirm_place(&self, id: INodeNo) {
        let mut directories = self.inodes.directories.lock();
        for left in directories.confirm_place(id) {
            self.last_occupants.note(left.clone(), id);
            self.departures.note(left, id);
        }
    }

    /// For a look-up which has shown that the kernel does not have it where it was last put.
    pub fn undo_move(&self, id: INodeNo) {
        let mut directories = self.inodes.directories.lock();
        if directories.position(id).is_none() {
            return;
        }
        match directories.moves.get_mut(&id).and_then(|moves| moves.came_from.take()) {
            Some(old) => directories.put_in_doubt(id, old),
            None => directories.vacate(id),
        }
        directories.doubt_place(id);
    }

    /// Whether the kernel would walk again after ESTALE.
    pub async fn has_a_second_walk(&self, pid: u32) -> bool {
        !(self.told_stale.has(pid).await || self.told_to_walk.has(pid).await || self.moving.has(pid).await)
    }

    pub fn walk(&self, path: PathBuf) -> impl Future<Output = io::Result<()>> + use<> {
        self.helper.walk(path)
    }

    pub fn is_resting(&self, id: INodeNo) -> bool {
        let directories = self.inodes.directories.lock();
        directories.moves.get(&id).and_then(|moves| moves.rests_until).is_some_and(|at| Instant::now() < at)
    }

    /// For so many directories, from this one up.
    pub fn rest_from(&self, mut id: INodeNo, levels: usize, rest: Duration) {
        let mut directories = self.inodes.directories.lock();
        for _ in 0..levels {
            let Some(parent) = directories.position(id).map(|position| position.parent) else { return };
            directories.moves.entry(id).or_default().rests_until = Some(Instant::now() + rest);
            id = parent;
        }
    }

    pub fn first_asked_by_old_name(&self, id: INodeNo, now: Instant) -> Instant {
        let mut directories = self.inodes.directories.lock();
        if directories.position(id).is_none() {
            return now;
        }
        *directories.moves.entry(id).or_default().first_asked_by_old_name.get_or_insert(now)
    }
}
