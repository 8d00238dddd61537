//! Where a mount may differ from a local disk. Each case is in `docs/compatibility.md`.
//!
//! The steps also keep clear of three differences: every `chown` names a user or a group, no pipe stays open,
//! and on a mount with `nodefault_permissions` no path has `.` or `..` in it.

use std::{
    os::unix::fs::{FileTypeExt, MetadataExt},
    path::Path,
};

use rustix::{
    fs::{FileType, OFlags},
    io::Errno,
};

use crate::{
    call::{Call, Outcome, Place, Side, Slot, Step, Target},
    choose::is_a_list,
    cluster::kernel_checks_permissions,
};

/// Names a difference that was tolerated.
pub type Difference = &'static str;
const TWO_FAULTS: Difference = "a call that is both forbidden and wrong may fail for either reason";
pub const OLD_OWNER: Difference =
    "a descriptor whose owner another client has changed gets an fstat if it is refused";
const OLD_TREE: Difference =
    "a rename through a directory that another client has moved is judged by the old tree";

/// A step that has been made on a mount.
pub struct Case<'a> {
    pub step: &'a Step,
    pub disk: Side<'a>,
    pub mount: Side<'a>,
    pub mounted: &'a Outcome,
    /// It starts in a directory that was removed through another mount.
    pub starts_in_a_removed_directory: bool,
}

/// The descriptor of a call that the kernel judges by the owner that it last heard of.
pub fn is_judged_by_the_known_owner(step: &Step) -> Option<Slot> {
    match step.call {
        Call::Chmod(Target::Open(slot), _)
        | Call::Chown(Target::Open(slot), ..)
        | Call::SetTimes(Target::Open(slot), ..) => kernel_checks_permissions(step.mount).then_some(slot),
        // On any mount, only the owner may set a list. The same goes for `user.*` on a sticky directory, which the kernel
        // knows for one only if it checks permissions.
        Call::SetXattr(Target::Open(slot), name, ..) | Call::RemoveXattr(Target::Open(slot), name) => {
            (is_a_list(name) || kernel_checks_permissions(step.mount)).then_some(slot)
        }
        _ => None,
    }
}

/// The kernel strips a new file's set-gid bit by the attributes that it last heard of, which no look-up renews for a
/// descriptor. If it checks permissions, it keeps access lists in the same way. So an `fstat` of this has to come first.
pub fn needs_fresh_attributes(step: &Step) -> Option<Target> {
    const SET_GID_PROGRAM: u32 = 0o2010;
    match &step.call {
        Call::Mknod(place, _, mode) | Call::Open(_, place, _, mode)
            if mode.0 & SET_GID_PROGRAM == SET_GID_PROGRAM && !kernel_checks_permissions(step.mount) =>
        {
            let top = Target::Follow(Place { from: None, path: ".".into() });
            (!place.path.contains('/')).then(|| place.from.map_or(top, Target::Open))
        }
        Call::GetXattr(target @ Target::Open(_), name, _) if is_a_list(name) => {
            kernel_checks_permissions(step.mount).then(|| target.clone())
        }
        _ => None,
    }
}

impl Case<'_> {
    /// A refusal that the local disk might not make, so the step must not be made there.
    pub fn is_refused_by_the_old_tree(&self) -> Option<Difference> {
        (matches!(self.mounted, Err(Errno::INVAL | Errno::NOTEMPTY)) && self.renames_in_the_old_tree())
            .then_some(OLD_TREE)
    }

    fn renames_in_the_old_tree(&self) -> bool {
        let has_moved = |slot| self.disk.known_path(slot) != self.mount.known_path(slot);
        matches!(self.step.call, Call::Rename(..))
            && !kernel_checks_permissions(self.step.mount)
            && self.step.call.targets().iter().filter_map(Target::slot).any(has_moved)
    }

    /// Why the mount's answer may differ from this local one. Both must be errors, so that nothing has changed.
    pub fn may_differ_from(&self, local: &Outcome) -> Option<Difference> {
        use Errno as E;
        let (Err(local), Err(mounted)) = (local, self.mounted) else { return None };
        let mount_checks = !kernel_checks_permissions(self.step.mount);
        match (*local, *mounted) {
            // The kernel has missed that one name lies above the other, and another fault was found first.
            (E::INVAL | E::NOTEMPTY, E::ACCESS | E::PERM | E::ISDIR | E::NOTDIR)
                if self.renames_in_the_old_tree() =>
            {
                Some(OLD_TREE)
            }
            (E::NOENT, E::ACCESS | E::PERM | E::INVAL | E::NOTEMPTY | E::NOTDIR | E::NAMETOOLONG)
                if self.starts_in_a_removed_directory && self.has_a_reason_for(*mounted) =>
            {
                Some("a call in a directory that another client has removed may fail for a second reason")
            }
            (E::ACCESS, E::LOOP | E::NXIO) if mount_checks && self.creates_over_a_link_or_socket() => {
                Some("the kernel does not guard O_CREAT in a sticky directory")
            }
            // A pipe's permissions are checked when its name is looked up, which may be in the middle of a path.
            (E::NOTDIR, E::ACCESS) if mount_checks && self.opens_through_a_pipe() => Some(TWO_FAULTS),
            (E::ACCESS | E::PERM, _) if mount_checks && self.fails_for_root_with(*mounted) => {
                Some(TWO_FAULTS)
            }
            _ => None,
        }
    }

    fn has_a_reason_for(&self, errno: Errno) -> bool {
        let any_path =
            |has: fn(&str) -> bool| {
                self.step.call.targets().iter().any(
                    |target| matches!(target, Target::Follow(at) | Target::NoFollow(at) if has(&at.path)),
                )
            };
        match errno {
            Errno::NAMETOOLONG => any_path(|path| path.len() > 255),
            Errno::NOTDIR => any_path(|path| path.ends_with('/')),
            Errno::INVAL | Errno::NOTEMPTY => matches!(self.step.call, Call::Rename(..)),
            _ => true,
        }
    }

    fn creates_over_a_link_or_socket(&self) -> bool {
        let Call::Open(_, place, flags, _) = &self.step.call else { return false };
        let found = self
            .disk
            .stat(&Target::NoFollow(place.clone()))
            .map(|stat| FileType::from_raw_mode(stat.st_mode));
        let path = self.disk.path(place);
        let is_sticky = Path::new(&path)
            .parent()
            .and_then(|dir| dir.metadata().ok())
            .is_some_and(|dir| dir.mode() & 0o1000 != 0);
        // A link that is followed may lead to a socket or a link in some other directory.
        let is_followed = found == Ok(FileType::Symlink) && !flags.contains(OFlags::NOFOLLOW);
        flags.contains(OFlags::CREATE)
            && (is_sticky || is_followed)
            && matches!(found, Ok(FileType::Symlink | FileType::Socket))
    }

    fn opens_through_a_pipe(&self) -> bool {
        let (Call::Open(_, place, ..) | Call::ReadAll(place) | Call::ReadSparse(place)) = &self.step.call
        else {
            return false;
        };
        leads_through_a_pipe(self.disk.path(place).trim_end_matches('/').as_ref())
    }

    /// If root's call succeeds, the trees no longer agree, but then the test has failed anyway.
    fn fails_for_root_with(&self, errno: Errno) -> bool {
        self.disk.make(&self.step.call).is_err_and(|failure| failure == errno)
    }
}

fn leads_through_a_pipe(path: &Path) -> bool {
    let Some(last_found) = path.ancestors().find(|path| path.symlink_metadata().is_ok()) else {
        return false;
    };
    match last_found.read_link() {
        Ok(target) => leads_through_a_pipe(&last_found.with_file_name(target)),
        Err(_) => last_found.metadata().is_ok_and(|about| about.file_type().is_fifo()),
    }
}
