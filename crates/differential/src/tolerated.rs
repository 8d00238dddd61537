//! Where a mount may differ from a local disk. Each case is in `docs/compatibility.md`.
//!
//! The steps also keep clear of three differences: no path has `..` in it, every `chown` names a user or a group,
//! and no pipe stays open.

use std::{os::unix::fs::FileTypeExt, path::Path};

use rustix::{
    fs::{FileType, OFlags},
    io::Errno,
};

use crate::{
    call::{Call, Outcome, Place, Side, Step, Target},
    cluster::MOUNTS,
};

/// Names a difference that was tolerated.
pub type Difference = &'static str;
const TWO_FAULTS: Difference = "a call that is both forbidden and wrong may fail for either reason";
const OLD_TREE: Difference =
    "a rename through a directory that another client has moved is judged by the old tree";

/// A step that has been made on a mount.
pub struct Case<'a> {
    pub step: &'a Step,
    pub disk: Side<'a>,
    pub mount: Side<'a>,
    pub mounted: &'a Outcome,
}

/// The kernel decides a few things by the attributes that it last heard of, which no look-up renews for a descriptor.
/// So an `fstat` of this has to come first.
pub fn needs_fresh_attributes(step: &Step) -> Option<Target> {
    const SET_GID_PROGRAM: u32 = 0o2010;
    match &step.call {
        Call::Chmod(target, _) | Call::Chown(target, ..) | Call::SetTimes(target, ..) => {
            (kernel_checks_permissions(step) && matches!(target, Target::Open(_))).then(|| target.clone())
        }
        Call::Mknod(place, _, mode) | Call::Open(_, place, _, mode)
            if mode.0 & SET_GID_PROGRAM == SET_GID_PROGRAM =>
        {
            let top = Target::Follow(Place { from: None, path: ".".into() });
            (!place.path.contains('/')).then(|| place.from.map_or(top, Target::Open))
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
            && self.step.call.targets().iter().filter_map(Target::slot).any(has_moved)
    }

    /// Why the mount's answer may differ from this local one. Both must be errors, so that nothing has changed.
    pub fn may_differ_from(&self, local: &Outcome) -> Option<Difference> {
        use Errno as E;
        let (Err(local), Err(mounted)) = (local, self.mounted) else { return None };
        let mount_checks = !kernel_checks_permissions(self.step);
        match (*local, *mounted) {
            // The kernel has missed that one name lies above the other, and another fault was found first.
            (E::INVAL | E::NOTEMPTY, E::ACCESS | E::PERM | E::ISDIR | E::NOTDIR)
                if self.renames_in_the_old_tree() =>
            {
                Some(OLD_TREE)
            }
            (E::NOENT, E::ACCESS | E::PERM | E::INVAL | E::NOTEMPTY | E::NOTDIR | E::NAMETOOLONG)
                if self.starts_in_a_removed_directory() =>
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

    fn starts_in_a_removed_directory(&self) -> bool {
        let is_removed = |slot| self.disk.stat(&Target::Open(slot)).is_ok_and(|stat| stat.st_nlink == 0);
        self.step.call.targets().iter().filter_map(Target::slot).any(is_removed)
    }

    fn creates_over_a_link_or_socket(&self) -> bool {
        let Call::Open(_, place, flags, _) = &self.step.call else { return false };
        let found = self
            .disk
            .stat(&Target::NoFollow(place.clone()))
            .map(|stat| FileType::from_raw_mode(stat.st_mode));
        flags.contains(OFlags::CREATE) && matches!(found, Ok(FileType::Symlink | FileType::Socket))
    }

    fn opens_through_a_pipe(&self) -> bool {
        let (Call::Open(_, place, ..) | Call::ReadAll(place)) = &self.step.call else { return false };
        leads_through_a_pipe(self.disk.path(place).trim_end_matches('/').as_ref())
    }

    /// If root's call succeeds, the trees no longer agree, but then the test has failed anyway.
    fn fails_for_root_with(&self, errno: Errno) -> bool {
        self.disk.make(&self.step.call).is_err_and(|failure| failure == errno)
    }
}

/// Linux's optional protections in sticky directories need `default_permissions`. Where any is on, no directory is
/// made sticky.
pub fn can_compare_sticky_directories() -> bool {
    let is_off = |name| {
        std::fs::read(format!("/proc/sys/fs/protected_{name}")).is_ok_and(|value| value.starts_with(b"0"))
    };
    ["symlinks", "regular", "fifos"].into_iter().all(is_off)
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

fn kernel_checks_permissions(step: &Step) -> bool {
    !MOUNTS[step.mount].contains("nodefault_permissions")
}
