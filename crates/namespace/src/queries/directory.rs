//! Leasing a small, quiet directory whole, so that a client asks once for all that is in it.
//!
//! One capability covers it all, and any change in the directory revokes that. The client can always ask name by
//! name instead, so this never waits for a lock or an absent client: it declines.

use rankfs_proto::{
    Caller, Counts, Entry, Ino, Kind, Name, Resource, Timestamp,
    access::{EXECUTE, READ},
    mark,
    ops::{MAX_PAGE_ENTRIES, WholeDirectory, WholeFile},
};

use super::list::MAX_ACL_BYTES;
use crate::{
    rows::Key,
    stop::{Obstacle, Step, Stop},
    view::{Node, View},
};

pub fn lease_whole(
    view: &mut View,
    caller: &Caller,
    dir: Ino,
    limit: u32,
) -> Step<Option<Box<WholeDirectory>>> {
    let depended_on = view.plan.depends_on;
    let whole = match read(view, caller, dir, limit.clamp(1, MAX_PAGE_ENTRIES) as usize) {
        Err(Stop::Damaged | Stop::Wait(Obstacle::Lock(_) | Obstacle::Writer(_))) => None,
        read => read?,
    };
    let leased = whole.filter(|_| view.lease(Resource::directory(dir), dir, ()).cacheable);
    if leased.is_some() {
        mark!("rank: leases a whole directory");
    } else {
        // The refusal reveals nothing of what was read.
        view.plan.depends_on = depended_on;
    }
    Ok(leased.map(Box::new))
}

fn read(view: &mut View, caller: &Caller, dir: Ino, limit: usize) -> Step<Option<WholeDirectory>> {
    let dir = view.home(dir)?;
    let removed = dir.directory()?.removed;
    let counts = Counts::from(view.stored_counts(dir.handle())?);
    let is_worthwhile = !removed
        && caller.may(READ | EXECUTE, dir.core()).is_ok()
        && counts.entries <= limit as u64
        && is_quiet(view, counts.ctime);
    if !(is_worthwhile && view.host.would_lease(Resource::directory(dir.ino), dir.ino)) {
        return Ok(None);
    }
    if let Some(ready) = view.host.ready_directory(dir.ino) {
        return Ok(Some(WholeDirectory { core: dir.core().clone(), counts, parent: dir.parent(), ..ready }));
    }
    let (entries, None) = view.entries(dir.ino, &Name::default(), limit + 1)? else { return Ok(None) };
    let Some(files) = files(view, &dir, &entries)? else { return Ok(None) };
    Ok(Some(WholeDirectory { core: dir.core().clone(), counts, parent: dir.parent(), entries, files }))
}

/// The attributes of those files whose changes revoke this directory's capability. None if one has been written
/// lately. A link that has come or gone says nothing of what will happen next.
fn files(view: &mut View, dir: &Node, entries: &[(Name, Entry)]) -> Step<Option<Vec<WholeFile>>> {
    let is_local_file = |entry: &Entry| entry.kind != Kind::Directory && entry.handle.rank == dir.rank;
    let inos = || entries.iter().filter(|(_, entry)| is_local_file(entry)).map(|(_, entry)| entry.handle.ino);
    inos().for_each(|ino| view.prefetch(dir.rank, Key::Inode(ino)));
    let (mut files, mut acl_bytes) = (Vec::new(), 0);
    for ino in inos() {
        let Some(file) = view.local(ino)?.filter(|file| file.scope() == dir.ino) else { continue };
        let stored = view.stored_counts(file.handle())?;
        // A transaction that began while the file had several names has not claimed the directory.
        let is_steady =
            stored.are_steady(false) && !view.host.lock_holders(Resource::counts(ino)).may_change_it();
        let counts = is_steady.then(|| Counts::from(stored));
        acl_bytes += file.core().acls.bytes();
        if counts.is_some_and(|counts| !is_quiet(view, counts.mtime)) || acl_bytes > MAX_ACL_BYTES {
            return Ok(None);
        }
        files.push(WholeFile { ino, core: file.core().clone(), counts });
    }
    Ok(Some(files))
}

/// Whatever has just changed is likely to change again. A clock that jumps costs only some requests.
pub(super) fn is_quiet(view: &View, changed: Timestamp) -> bool {
    view.time.seconds.abs_diff(changed.seconds) >= view.budget.limits().quiet_seconds
}
