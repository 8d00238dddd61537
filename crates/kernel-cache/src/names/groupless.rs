//! With `-o hide_groups`, spares the kernel its request for an access list at root's plain directories.
//!
//! It asks for a list at each check, unless the mode gives the group nothing. If a directory has no list and treats its group like
//! everybody else, a mode with no rights for a group that has no members means the same. So the kernel is given that to keep, in
//! answer to a check, which shows it to nobody. Each later answer is true, and follows a notice that has the kernel drop it.
//!
//! Whichever of the two the kernel keeps, it lets the same callers in, so a lost race costs only a trip. Other owners' directories are left
//! alone, because the capabilities of a user namespace reach an inode only if that maps its group. See journal 564.

use std::sync::LazyLock;

use rankfs_fuse::FileAttr;
use rankfs_proto::{Core, Kind, attr::SET_GID};

use crate::callers::{self, CHECK};

/// It was -1 when ids had 16 bits, so it is never given out.
const NOBODYS_GROUP: u32 = 65535;
const OWNER: u16 = 0o700;
const GROUP: u16 = 0o070;
const OTHERS: u16 = 0o007;
/// Telling a check from a `stat` costs about as much as these.
const SECOND_TRIPS_BEFORE_HIDING: u8 = 4;

/// The kernel refuses all changes to an inode whose group the mount's own user namespace does not map.
static IS_MAPPED: LazyLock<bool> = LazyLock::new(|| {
    let map = callers::id_map(std::process::id(), "gid_map");
    map.iter().any(|(inside, outside)| NOBODYS_GROUP.wrapping_sub(*inside) < outside.end - outside.start)
});

/// Whether its group decides nothing that the kernel judges.
pub fn can_do_without_group(core: &Core) -> bool {
    let mode = core.mode;
    core.kind == Kind::Directory
        && core.uid == 0
        && core.acl_in_force().is_none()
        && mode & OWNER == OWNER
        && (mode & GROUP) >> 3 == mode & OTHERS
        // The kernel lets only the group's members make set-gid files there.
        && mode & SET_GID == 0
        && *IS_MAPPED
}

pub fn without_group(attr: FileAttr) -> FileAttr {
    FileAttr { perm: attr.perm & !GROUP, gid: NOBODYS_GROUP, ..attr }
}

/// What one reader has seen of the kernel's copy of a directory. It begins afresh with each stored answer, so the kernel is soon
/// offered the truth again, whatever it has dropped.
#[derive(Default)]
pub struct Hiding {
    second_trips: u8,
    has_hidden: bool,
}

impl Hiding {
    pub fn note_second_trip(&mut self) {
        self.second_trips = self.second_trips.saturating_add(1);
    }

    /// Whether to give this thread the attributes without the group.
    pub fn hides_from(&mut self, thread: u32, core: &Core) -> bool {
        if self.second_trips < SECOND_TRIPS_BEFORE_HIDING || !can_do_without_group(core) {
            return false;
        }
        let is_a_check = callers::checker_surely_waits_in(thread, CHECK);
        *self = Hiding { second_trips: 0, has_hidden: self.has_hidden || is_a_check };
        is_a_check
    }

    pub fn has_hidden(&self) -> bool {
        self.has_hidden
    }
}

#[test]
fn only_a_directory_that_treats_its_group_like_others_can_do_without_it() {
    let can = |mode, uid| can_do_without_group(&Core { uid, ..Core::new(Kind::Directory, mode) });
    assert!([0o755, 0o711, 0o1777].iter().all(|&mode| can(mode, 0) && !can(mode, 1)));
    assert!([0o750, 0o775, 0o705, 0o555, 0o2755].iter().all(|&mode| !can(mode, 0)));
}
