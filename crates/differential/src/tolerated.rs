//! Where a mount may differ from a local disk. Each case is in `docs/compatibility.md`.
//!
//! The steps also keep clear of three differences: no path has `..` in it, every `chown` names a user or a group,
//! and no pipe stays open.

use std::{os::unix::fs::FileTypeExt, path::Path};

use rustix::io::Errno;

use crate::{
    call::{Call, Outcome, Side, Step, Target},
    cluster::MOUNTS,
};

/// Names a difference that was tolerated.
pub type Difference = &'static str;
const OLD_TREE: Difference =
    "a rename through a directory that another client has moved is judged by the old tree";

/// A step that has been made on a mount.
pub struct Case<'a> {
    pub step: &'a Step,
    pub disk: Side<'a>,
    pub mount: Side<'a>,
    pub mounted: &'a Outcome,
}

/// With `default_permissions` the kernel judges these calls on a descriptor by the owner that it last heard of, so an
/// `fstat` has to come first.
pub fn needs_a_fresh_owner(step: &Step) -> Option<Target> {
    match &step.call {
        Call::Chmod(target, _) | Call::Chown(target, ..) | Call::SetTimes(target, ..) => {
            (kernel_checks_permissions(step) && matches!(target, Target::Open(_))).then(|| target.clone())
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

    /// Why the mount's answer may differ from this local one.
    pub fn may_differ_from(&self, local: &Outcome) -> Option<Difference> {
        let (Err(local), Err(mounted)) = (local, self.mounted) else { return None };
        // The kernel has missed that one name lies above the other, and has found another fault first.
        if matches!(*local, Errno::INVAL | Errno::NOTEMPTY)
            && matches!(*mounted, Errno::ACCESS | Errno::PERM | Errno::ISDIR | Errno::NOTDIR)
            && self.renames_in_the_old_tree()
        {
            return Some(OLD_TREE);
        }
        // The kernel does not know that another client has removed the directory.
        let is_removed = |slot| self.disk.stat(&Target::Open(slot)).is_ok_and(|stat| stat.st_nlink == 0);
        if *local == Errno::NOENT
            && matches!(*mounted, Errno::ACCESS | Errno::PERM | Errno::INVAL | Errno::NOTEMPTY)
            && self.step.call.targets().iter().filter_map(Target::slot).any(is_removed)
        {
            return Some(
                "a call in a directory that another client has removed may fail for a second reason",
            );
        }
        let has_both_faults = if kernel_checks_permissions(self.step) {
            false
        } else if (*local, *mounted) == (Errno::NOTDIR, Errno::ACCESS) {
            // A pipe's permissions are checked when its name is looked up, which may be in the middle of a path.
            let (Call::Open(_, place, ..) | Call::ReadAll(place)) = &self.step.call else { return None };
            leads_through_a_pipe(self.disk.path(place).trim_end_matches('/').as_ref())
        } else {
            // If root's call succeeds, the trees no longer agree, but then the test has failed anyway.
            matches!(*local, Errno::ACCESS | Errno::PERM)
                && self.disk.make(&self.step.call).is_err_and(|errno| errno == *mounted)
        };
        has_both_faults.then_some("a call that is both forbidden and wrong may fail for either reason")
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

fn kernel_checks_permissions(step: &Step) -> bool {
    MOUNTS[step.mount].contains("default_permissions")
}
