//! readdir, a page at a time.

use rankfs_proto::{
    Caller, Counts, Entry, Errno, Ino, Kind, Name, Resource,
    access::{EXECUTE, READ},
    mark,
    name::MAX_NAME,
    ops::{Answer, Listed, MAX_PAGE_ENTRIES},
};

use super::{
    attributes::{Stat, Wanted},
    directory::lease_whole,
};
use crate::{
    rows::Key,
    stop::{Obstacle, Step, Stop, require},
    view::View,
};

const MAX_STAT_AHEAD: u32 = 64;
/// Once an answer has this much of access lists, the attributes of its other names are left to be asked for separately.
pub(super) const MAX_ACL_BYTES: usize = 1 << 20;

pub fn list(
    view: &mut View,
    caller: &Caller,
    dir: Ino,
    after: &Name,
    limit: u32,
    attrs: bool,
) -> Step<Answer> {
    if after.is_empty()
        && let whole @ Some(_) = lease_whole(view, caller, dir, limit)?
    {
        return Ok(Answer::Directory(whole));
    }
    page(view, caller, dir, after, limit, attrs)
}

/// For a client that is looking at the files of a directory which it has listed, and which changes too often to be leased
/// whole. Each file is leased by itself, so a change revokes only that one. Like a lease of the whole, it declines if it
/// would have to wait for a lock or an absent client, since the name that the client wants may be free.
pub fn small_page_if_at_hand(view: &mut View, caller: &Caller, dir: Ino) -> Step<Answer> {
    let depended_on = view.plan.depends_on;
    let mut read = || {
        let handle = view.home(dir)?.handle();
        let is_small = Counts::from(view.stored_counts(handle)?).entries <= u64::from(MAX_STAT_AHEAD);
        if !(is_small && view.host.would_lease(Resource::counts(dir), dir)) {
            return Ok(None);
        }
        mark!("rank: sends a small directory's attributes ahead");
        page(view, caller, dir, &Name::default(), MAX_STAT_AHEAD, true).map(Some)
    };
    match read() {
        Ok(Some(page)) => Ok(page),
        Ok(None) | Err(Stop::Wait(Obstacle::Lock(_) | Obstacle::Writer(_))) => {
            view.plan.depends_on = depended_on;
            Ok(Answer::Directory(None))
        }
        Err(stop) => Err(stop),
    }
}

fn page(view: &mut View, caller: &Caller, dir: Ino, after: &Name, limit: u32, attrs: bool) -> Step<Answer> {
    let dir = view.home(dir)?;
    dir.directory()?;
    caller.may(READ, dir.core())?;
    require(after.len() <= MAX_NAME, Errno::NameTooLong)?;
    let attrs = attrs && caller.may(EXECUTE, dir.core()).is_ok();
    let (entries, next) = view.entries(dir.ino, after, limit.clamp(1, MAX_PAGE_ENTRIES) as usize)?;
    if attrs {
        for (_, entry) in entries.iter().filter(|(_, entry)| entry.handle.rank == dir.rank) {
            view.prefetch(dir.rank, Key::Inode(entry.handle.ino));
        }
    }
    let (mut stats, mut acl_bytes) = (Vec::with_capacity(entries.len()), 0);
    for (_, entry) in &entries {
        let found = if attrs && acl_bytes < MAX_ACL_BYTES { stat(view, *entry)? } else { None };
        acl_bytes += found.as_ref().map_or(0, Stat::acl_bytes);
        stats.push(found);
    }

    let listed = entries.into_iter().zip(stats).map(|((name, entry), stat)| {
        // Each subdirectory would want a read grant of its own, which a listing does not justify. Hard links to files
        // that were made elsewhere mostly need the same one.
        let node = stat.map(|stat| stat.lease(view, entry.kind != Kind::Directory));
        Listed { name, entry, node }
    });
    let listed = listed.collect();
    Ok(Answer::Page { entries: view.lease(Resource::counts(dir.ino), dir.ino, listed), next })
}

/// One busy or damaged inode does not hold up the page.
fn stat(view: &mut View, entry: Entry) -> Step<Option<Stat>> {
    match Stat::if_local(view, entry, Wanted::LatestCounts) {
        Err(Stop::Damaged | Stop::Wait(Obstacle::Lock(_) | Obstacle::Writer(_))) => Ok(None),
        other => other,
    }
}
