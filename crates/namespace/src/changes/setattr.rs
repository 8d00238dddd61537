//! chmod, chown, truncate and utimes.

use rankfs_proto::{
    Caller, Core, Errno, Ino, Kind,
    access::{NO_ID, WRITE},
    attr::{SET_GID, SET_UID},
    content::{MAX_FILE_BYTES, Room},
    ops::{MAX_RAISED_VERSION, Outcome, SetAttr, SetTime},
    powers::CHOWN,
};

use super::{Author, programs, xattr::drop_capabilities};
use crate::{
    stop::{Step, require},
    view::{Adjust, Node, View},
};

pub fn setattr(view: &mut View, author: &Author, ino: Ino, set: &SetAttr) -> Step<Outcome> {
    let caller = author.caller;
    let mut node = view.home(ino)?;
    // Anyone may ask for no change. It moves only the ctime, which a sealed tree does not show.
    if (set.mode, set.uid, set.gid, set.size, set.atime, set.mtime) == (None, None, None, None, None, None)
        && set.min_version == 0
    {
        require(!view.is_sealed(&node)?, Errno::NotPermitted)?;
    } else {
        view.unmark(&mut node)?;
    }
    if set.mode.is_some() || set.uid.is_some() || set.gid.is_some() {
        node.check_not_permanent()?;
    }
    let old = node.core().clone();
    check_times(caller, &old, set)?;
    // Before the version, since a writer that is refused for that gets a turn at the file.
    if set.size.is_some() && !set.opened && old.kind == Kind::File {
        caller.may(WRITE, &old)?;
    }
    require(set.if_version.is_none_or(|version| version == old.version), Errno::Again)?;
    if let Some(size) = set.size {
        if size == 0 { node.check_regular() } else { node.check_has_contents() }?;
        truncate(view, author, &mut node, size)?;
        drop_privileges(view, caller, &mut node)?;
    }
    if set.uid.is_some() || set.gid.is_some() {
        chown(view, caller, &mut node, set)?;
    }
    let core = &mut node.inode.core;
    if let Some(mode) = set.mode_after(core.mode) {
        require(caller.owns(&old), Errno::NotPermitted)?;
        require(core.kind != Kind::Symlink, Errno::Unsupported)?;
        let foreign_group = !caller.may_set_gid(core);
        core.mode = mode & !if foreign_group { SET_GID } else { 0 };
    }
    if set.min_version > core.version {
        require(caller.is_root(), Errno::NotPermitted)?;
        require(set.min_version <= MAX_RAISED_VERSION && core.kind != Kind::Directory, Errno::Invalid)?;
        require(!core.lacks_contents(), Errno::Io)?;
        core.version = set.min_version;
    }

    programs::mark_if_running(view, &old, &mut node)?;
    if *node.core() != old {
        view.save(&node)?;
    }
    if set.size.is_some() {
        programs::guard_change(view, author, &node)?;
    }
    if node.is_directory() && matches!(set.mtime, Some(SetTime::To(_))) {
        // A transaction that comes before this, but is applied after it, would move the time again.
        view.exact_counts(&node)?;
    }
    let mtime = set.mtime.or(set.size.map(|_| SetTime::Now));
    view.adjust(node.rank, Adjust { mtime, atime: set.atime, ..Adjust::touch(ino, view.time) })?;
    Ok(Outcome::Node(view.attr(&node)?))
}

pub(super) fn check_times(caller: &Caller, core: &Core, set: &SetAttr) -> Step<()> {
    for time in [set.atime, set.mtime].into_iter().flatten() {
        match time {
            SetTime::To(time) => {
                require(time.nanos < 1_000_000_000, Errno::Invalid)?;
                require(caller.owns(core), Errno::NotPermitted)?;
            }
            SetTime::Now if caller.owns(core) || set.opened => {}
            // Whoever may write can set both times to the present, but only one of them by truncating.
            SetTime::Now => {
                require(set.atime == set.mtime || set.size.is_some(), Errno::NotPermitted)?;
                caller.may(WRITE, core)?;
            }
        }
    }
    Ok(())
}

fn chown(view: &mut View, caller: &Caller, node: &mut Node, set: &SetAttr) -> Step<()> {
    let core = &mut node.inode.core;
    let (uid, gid) = (set.uid.unwrap_or(core.uid), set.gid.unwrap_or(core.gid));
    let owner_may = caller.uid == core.uid && uid == core.uid && (gid == core.gid || caller.in_group(gid));
    let has_power = caller.powers_over(core.uid, core.gid) & caller.powers_over(uid, gid) & CHOWN != 0;
    require(has_power || owner_may, Errno::NotPermitted)?;
    require(set.uid != Some(NO_ID) && set.gid != Some(NO_ID), Errno::Invalid)?;
    if core.kind != Kind::Directory {
        drop_set_id(caller, core);
        drop_capabilities(view, node)?;
    }
    (node.inode.core.uid, node.inode.core.gid) = (uid, gid);
    Ok(())
}

/// Set-gid without group execute grants nothing, so those who could have set it leave it alone.
fn drop_set_id(caller: &Caller, core: &mut Core) {
    let keeps_set_gid = core.mode & 0o010 == 0 && caller.may_set_gid(core);
    core.mode &= !(SET_UID | if keeps_set_gid { 0 } else { SET_GID });
}

/// For a file whose bytes change. Says whether it had any to lose.
pub fn drop_privileges(view: &mut View, caller: &Caller, file: &mut Node) -> Step<bool> {
    let mode = file.core().mode;
    if !caller.is_root() {
        drop_set_id(caller, &mut file.inode.core);
    }
    Ok(drop_capabilities(view, file)? || file.core().mode != mode)
}

fn truncate(view: &mut View, author: &Author, file: &mut Node, size: u64) -> Step<()> {
    require(size <= MAX_FILE_BYTES, Errno::FileTooBig)?;
    view.plan.shortens = size < file.core().size;
    view.plan.sizes = Some((file.core().size, size));
    super::logs::note_writer(file, author);
    file.inode.core.version += 1;
    view.erase(file, author.client, size..u64::MAX, Room::MOST)?;
    file.inode.core.resize(size, 0);
    Ok(())
}
