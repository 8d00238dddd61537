//! Setting and removing access control lists.

use bytes::Bytes;
use rankfs_proto::{
    Caller, Errno, Ino, Kind,
    acl::{Acl, Which},
    attr::SET_GID,
    ops::Outcome,
};

use crate::{
    stop::{Step, require},
    view::View,
};

/// As on Linux, it does not matter whether the inode has the list already.
pub fn set_acl(
    view: &mut View,
    caller: &Caller,
    ino: Ino,
    which: Which,
    value: Option<&Bytes>,
) -> Step<Outcome> {
    let mut node = view.home(ino)?;
    let list = Acl::decode(value.map_or(&[], |value| value))?;
    view.unmark(&mut node)?;
    require(node.core().kind != Kind::Symlink, Errno::Unsupported)?;
    if which == Which::Default && !node.is_directory() {
        return require(list.is_none(), Errno::Denied).map(|()| Outcome::Done);
    }
    require(caller.owns(node.core()), Errno::NotPermitted)?;
    if which == Which::Access {
        node.check_not_permanent()?;
    }

    let (old, core) = (node.core().clone(), &mut node.inode.core);
    // It sets the mode, so the rule is that of chmod.
    if which == Which::Access && list.is_some() && !caller.may_set_gid(core) {
        core.mode &= !SET_GID;
    }
    core.set_acl(which, list);
    if *core != old {
        view.save(&node)?;
        view.count_links(&node, 0)?;
    }
    Ok(Outcome::Done)
}
