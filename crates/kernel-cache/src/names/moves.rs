//! What is known of the kernel's own moves of its entries, which follow other clients' renames.

use std::{
    ffi::OsStr,
    io,
    os::unix::ffi::OsStrExt,
    path::PathBuf,
    sync::OnceLock,
    time::{Duration, Instant},
};

use rankfs_client::saving::ages;
use rankfs_fuse::INodeNo;
use rankfs_proto::{Ino, Name};
use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher13;

use crate::parts::Parts;
use crate::{Kernel, Place, Position};

const ALIAS: &str = ".rankfs-moved-";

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

    /// Each path that the kernel may have for a directory.
    pub fn directory_paths(&self, id: INodeNo) -> Vec<PathBuf> {
        let old = self.inodes.directories.lock().moves.get(&id).and_then(|moves| moves.came_from.clone());
        let old = old.and_then(|old| Some(self.directory_path(old.parent)?.join(old.os_name())));
        self.directory_path(id).into_iter().chain(old).collect()
    }

    /// The id that a directory has under another parent, unless the kernel has this parent below it.
    pub fn movable_to(&self, parent: INodeNo, ino: Ino) -> Option<INodeNo> {
        let directories = self.inodes.directories.lock();
        let id = directories.latest(ino).filter(|_| directories.id_under(parent, ino).is_none())?;
        let above = std::iter::successors(Some(parent), |&at| Some(directories.position(at)?.parent));
        above.take(libc::PATH_MAX as usize).all(|at| at != id).then_some(id)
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

    /// The same, but from Linux 6.2 on the entry stays, and only has to be looked up again.
    pub fn expire_name(&self, (dir, name): Place) {
        if self.waiting_notifier().is_some_and(|it| it.expire_entry(dir, OsStr::from_bytes(name)).is_err()) {
            self.drop_name((dir, name));
        }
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
    pub async fn note_attempt(&self, pid: u32) {
        self.moving.add(pid).await;
    }

    /// The thread looks up a directory whose place is in doubt. If its own attempt has just failed, this is its second walk,
    /// even if the helper has moved the entry since.
    pub async fn note_doubtful_look_up(&self, pid: u32) {
        self.told_stale.add_if_among(&self.moving, pid).await;
    }

    /// The thread asks about the directory that it has just looked up at this place, so the kernel has it there.
    pub(crate) fn note_reached(&self, pid: u32, id: INodeNo, place: &(INodeNo, Name)) {
        if self.is_in_doubt(id)
            && self.position(id).is_some_and(|at| (at.parent, &at.name) == (place.0, &place.1))
        {
            self.moving.remove(pid);
            self.confirm_place(id);
        }
    }

    pub fn confirm_place(&self, id: INodeNo) {
        if let Some(moves) = self.inodes.directories.lock().moves.get_mut(&id) {
            (moves.came_from, moves.is_in_doubt) = (None, false);
        }
    }

    /// For a look-up which has shown that the kernel does not have it where it was last put.
    pub fn undo_move(&self, id: INodeNo) {
        let mut directories = self.inodes.directories.lock();
        if directories.position(id).is_none() {
            return;
        }
        match directories.moves.get_mut(&id).and_then(|moves| moves.came_from.take()) {
            Some(old) => directories.put(id, old),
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
