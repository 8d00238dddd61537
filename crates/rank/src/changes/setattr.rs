//! chmod, chown, truncate and utimes.

use rankfs_proto::{
    Caller, Core, Errno, Ino, Kind,
    access::WRITE,
    attr::{SET_GID, SET_UID},
    content::{CHUNK_BYTES, MAX_CHUNKS_CUT, MAX_FILE_BYTES},
    ops::{Outcome, SetAttr, SetTime},
};

use crate::namespace::{Adjust, Node, Step, View, blocks_in, require};

pub fn setattr(view: &mut View, caller: &Caller, ino: Ino, set: &SetAttr) -> Step<Outcome> {
    let mut node = view.home(ino)?;
    let old = *node.core();
    check_times(caller, &old, set)?;
    if let Some(size) = set.size {
        node.check_regular()?;
        if !set.opened {
            caller.may(WRITE, &old)?;
        }
        let step = next_size(view, &node, size)?;
        truncate(view, &mut node, step)?;
        if !caller.is_root() {
            drop_set_id(&mut node.inode.core);
        }
    }
    // A new mode or owner might forbid the steps that remain.
    let unfinished = set.size.is_some_and(|size| size < node.core().size);
    let set = if unfinished { &SetAttr { size: set.size, ..SetAttr::default() } } else { set };
    let core = &mut node.inode.core;
    if set.uid.is_some() || set.gid.is_some() {
        chown(caller, core, set)?;
    }
    if let Some(mode) = set.mode {
        require(caller.owns(&old), Errno::NotPermitted)?;
        require(core.kind != Kind::Symlink, Errno::Unsupported)?;
        let foreign_group = !caller.is_root() && !caller.in_group(core.gid);
        core.mode = mode & 0o7777 & !if foreign_group { SET_GID } else { 0 };
    }

    if *core != old {
        view.save(&node)?;
    }
    if node.is_directory() && matches!(set.mtime, Some(SetTime::To(_))) {
        // A transaction that comes before this, but is applied after it, would move the time again.
        view.exact_counts(&node)?;
    }
    let mtime = set.mtime.or(set.size.map(|_| SetTime::Now));
    view.adjust(node.rank, Adjust { mtime, atime: set.atime, ..Adjust::touch(ino, view.time) })?;
    Ok(Outcome::Node(view.attr(&node)?))
}

fn check_times(caller: &Caller, core: &Core, set: &SetAttr) -> Step<()> {
    for time in [set.atime, set.mtime].into_iter().flatten() {
        match time {
            SetTime::To(time) => {
                require(time.nanos < 1_000_000_000, Errno::Invalid)?;
                require(caller.owns(core), Errno::NotPermitted)?;
            }
            SetTime::Now if caller.owns(core) || set.opened => {}
            SetTime::Now => caller.may(WRITE, core)?,
        }
    }
    Ok(())
}

fn chown(caller: &Caller, core: &mut Core, set: &SetAttr) -> Step<()> {
    let (uid, gid) = (set.uid.unwrap_or(core.uid), set.gid.unwrap_or(core.gid));
    let owner_may = caller.uid == core.uid && uid == core.uid && (gid == core.gid || caller.in_group(gid));
    require(caller.is_root() || owner_may, Errno::NotPermitted)?;
    (core.uid, core.gid) = (uid, gid);
    if core.kind != Kind::Directory {
        drop_set_id(core);
    }
    Ok(())
}

/// Set-gid without group execute means mandatory locking, and stays.
pub fn drop_set_id(core: &mut Core) {
    core.mode &= !(SET_UID | if core.mode & 0o010 != 0 { SET_GID } else { 0 });
}

/// The size nearest to `wanted` that one record can reach. The client asks again for the rest.
fn next_size(view: &mut View, file: &Node, wanted: u64) -> Step<u64> {
    require(wanted <= MAX_FILE_BYTES, Errno::FileTooBig)?;
    let (first, mut end) = (wanted / CHUNK_BYTES, file.core().size.div_ceil(CHUNK_BYTES));
    if end <= first + MAX_CHUNKS_CUT || view.chunks(file, first, MAX_CHUNKS_CUT as usize)?.1.is_none() {
        return Ok(wanted);
    }
    // The file may end in a vast hole, and rows can only be read forwards.
    let mut last = first;
    while end - last > 1 {
        let middle = last.midpoint(end);
        match view.chunks(file, middle, 1)?.0.last() {
            Some(&(found, _)) => last = found,
            None => end = middle,
        }
    }
    Ok(wanted.max(end.saturating_sub(MAX_CHUNKS_CUT) * CHUNK_BYTES))
}

fn truncate(view: &mut View, file: &mut Node, size: u64) -> Step<()> {
    let mut next = (size < file.core().size).then_some(size / CHUNK_BYTES);
    while let Some(first) = next {
        let chunks;
        (chunks, next) = view.chunks(file, first, MAX_CHUNKS_CUT as usize)?;
        for (index, extents) in chunks {
            let kept: Vec<_> = extents.iter().filter_map(|extent| extent.clip(0, size)).collect();
            view.save_chunk(file, index, &kept, blocks_in(&extents))?;
        }
    }
    file.inode.core.size = size;
    file.inode.core.version += 1;
    Ok(())
}
