//! Where a mount may differ from a local disk. Each case is in `docs/compatibility.md`.
//!
//! The steps also keep clear of two differences: every `chown` names a user or a group, and no pipe stays open.

use rustix::io::Errno;

use crate::{
    call::{Call, Outcome, Slot, Step, Target},
    choose::is_a_list,
};

/// Names a difference that was tolerated.
pub type Difference = &'static str;
pub const OLD_OWNER: Difference =
    "a descriptor whose owner another client has changed gets an fstat if it is refused";

pub const REMOVED_ELSEWHERE: Difference =
    "`..` gives ESTALE in a directory that has been moved and then removed";

/// Whether the call may lead from that descriptor's directory to its parent. A rename's second path may begin there.
pub fn may_climb_from(step: &Step, slot: Slot) -> bool {
    let climbs = |path: &str| path.starts_with("..") || matches!(step.call, Call::Rename(..));
    let starts_there = |target: &Target| matches!(target, Target::Follow(at) | Target::NoFollow(at) if at.from == Some(slot) && climbs(&at.path));
    step.call.targets().iter().any(starts_there)
}

/// A step that has been made on a mount.
pub struct Case<'a> {
    pub step: &'a Step,
    pub mounted: &'a Outcome,
    /// It starts in a directory that was removed through another mount.
    pub starts_in_a_removed_directory: bool,
}

/// The descriptor of a call that the kernel judges by the owner that it last heard of.
pub fn is_judged_by_the_known_owner(step: &Step) -> Option<Slot> {
    match step.call {
        Call::Chmod(Target::Open(slot), _)
        | Call::Chown(Target::Open(slot), ..)
        | Call::SetTimes(Target::Open(slot), ..)
        // Only the owner may set a list, or `user.*` on a sticky directory.
        | Call::SetXattr(Target::Open(slot), ..)
        | Call::RemoveXattr(Target::Open(slot), _) => Some(slot),
        _ => None,
    }
}

/// The kernel keeps the access list that it last heard of, which no look-up renews for a descriptor. So an `fstat` of this has
/// to come first.
pub fn needs_fresh_attributes(step: &Step) -> Option<Target> {
    match &step.call {
        Call::GetXattr(target @ Target::Open(_), name, _) if is_a_list(name) => Some(target.clone()),
        _ => None,
    }
}

impl Case<'_> {
    /// Why the mount's answer may differ from this local one. Both must be errors, so that nothing has changed.
    pub fn may_differ_from(&self, local: &Outcome) -> Option<Difference> {
        use Errno as E;
        let (Err(local), Err(mounted)) = (local, self.mounted) else { return None };
        match (*local, *mounted) {
            (E::NOENT, E::ACCESS | E::PERM | E::INVAL | E::NOTEMPTY | E::NOTDIR | E::NAMETOOLONG)
                if self.starts_in_a_removed_directory && self.has_a_reason_for(*mounted) =>
            {
                Some("a call in a directory that another client has removed may fail for a second reason")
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
}
