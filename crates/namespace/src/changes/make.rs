//! create, mknod, mkdir and symlink.

use rankfs_proto::{
    Attr, Caller, Core, Counts, Errno, Ino, Kind, Name, RankId, Resource,
    access::{EXECUTE, NO_ID},
    attr::{SET_GID, UNNAMED},
    ops::{NewNode, Outcome},
};

use super::{Author, programs};
use crate::{
    rows::{Directory, Inode, Key, StoredCounts},
    stop::{Step, require},
    view::{Node, View, shadows},
};

pub fn make(view: &mut View, author: &Author, dir: Ino, name: &Name, new: &NewNode) -> Step<Outcome> {
    let dir = view.home(dir)?;
    if name.is_empty() && *new == NewNode::unnamed(new.mode) {
        dir.directory()?;
        author.caller.may(EXECUTE, dir.core())?;
    } else {
        dir.check_search(author.caller, name)?;
        require(view.entry(&dir, name)?.is_none(), Errno::Exists)?;
    }
    dir.check_add(author.caller, view.map.level)?;
    add(view, author, dir, name, new).map(Outcome::Node)
}

/// For a name that is free, or empty.
pub(super) fn add(view: &mut View, author: &Author, mut dir: Node, name: &Name, new: &NewNode) -> Step<Attr> {
    let is_directory = new.kind == Kind::Directory;
    let directory = is_directory.then(|| Directory { name: name.clone(), ..Directory::default() });
    let inode = Inode::new(core(author.caller, dir.core(), new)?, dir.handle(), directory);
    let rank = if is_directory && dir.directory()?.spread { scatter(view, &dir, name) } else { dir.rank };
    let mut node = Node { ino: author.new_ino, rank, inode };
    if name.is_empty() {
        node.inode.core.rdev = UNNAMED;
    }
    let (links, time) = (u32::from(!name.is_empty()) + u32::from(is_directory), view.time);
    let counts = Counts { links, entries: 0, atime: time, mtime: time, ctime: time };

    view.is_new(node.ino);
    view.put(rank, Key::Counts(node.ino), &StoredCounts::from(counts))?;
    if new.kind == Kind::Symlink {
        view.put(rank, Key::Target(node.ino), &new.target)?;
    }
    if is_directory {
        shadows::settle(view, &mut node, dir.handle())?;
    } else {
        view.save(&node)?;
        programs::lock_if_executable(view, author, &node)?;
    }
    view.part(rank).inodes_added += 1;
    if name.is_empty() {
        view.unmark(&mut dir)?;
        view.part(rank).purges.push(node.purge());
    } else {
        view.set_entry(&dir, name, Some(node.entry()))?;
        view.count_entries(&dir, 1, is_directory.into())?;
    }
    Ok(Attr { handle: node.handle(), core: node.core().clone(), counts })
}

fn core(caller: &Caller, parent: &Core, new: &NewNode) -> Step<Core> {
    let is_device = matches!(new.kind, Kind::CharDevice | Kind::BlockDevice);
    require(caller.uid != NO_ID && caller.gid != NO_ID, Errno::Invalid)?;
    let inherits_group = parent.mode & SET_GID != 0;
    let gid = if inherits_group { parent.gid } else { caller.gid };
    let (mut mode, mut size) = (new.mode & 0o7777, 0);
    match new.kind {
        Kind::Symlink => {
            require(!new.target.is_empty(), Errno::NotFound)?;
            (mode, size) = (0o777, new.target.len() as u64);
        }
        Kind::Directory if inherits_group => mode |= SET_GID,
        // Without group execute the bit grants nothing, and stays. Linux goes by the mode that was asked for.
        _ if mode & 0o010 != 0 && inherits_group && !caller.may_set_gid(parent) => mode &= !SET_GID,
        _ => {}
    }
    let rdev = if is_device { new.rdev } else { 0 };
    let trees = parent.trees.for_child(None);
    let mut core = Core { uid: caller.uid, gid, rdev, size, trees, ..Core::new(new.kind, mode) };
    require(!is_device || core.is_whiteout() || caller.is_root(), Errno::NotPermitted)?;
    if new.kind != Kind::Symlink {
        core.inherit(parent, caller.umask);
    }
    Ok(core)
}

fn scatter(view: &mut View, dir: &Node, name: &Name) -> RankId {
    // The map may differ by the time of a replay.
    view.plan.safe_only = true;
    let serving = view.map.serving().count().max(1) as u64;
    view.map.serving().nth((Resource::name(dir.ino, name).0 % serving) as usize).unwrap_or(dir.rank)
}
