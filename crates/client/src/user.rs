//! Whom a program acts for, when it acts for nobody else.

use rankfs_proto::Caller;
use rustix::process::{getegid, geteuid, getgroups};

/// The user who runs this process.
pub fn current_user() -> Caller {
    let groups = getgroups().unwrap_or_default().into_iter().map(|group| group.as_raw()).collect();
    Caller { uid: geteuid().as_raw(), gid: getegid().as_raw(), groups, ..Caller::root() }
}
