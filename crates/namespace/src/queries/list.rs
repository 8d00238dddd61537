//! readdir, a page at a time.

use rankfs_proto::{
    Caller, Entry, Errno, Ino, Name, Resource,
    access::{EXECUTE, READ},
    name::MAX_NAME,
    ops::{Answer, Listed, MAX_PAGE_ENTRIES},
};

use super::{attributes::Stat, directory::lease_whole};
use crate::{
    rows::Key,
    stop::{Obstacle, Step, Stop, require},
    view::View,
};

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
    let stats = entries.iter().map(|(_, entry)| if attrs { stat(view, *entry) } else { Ok(None) });
    let stats: Vec<_> = stats.collect::<Step<_>>()?;

    let listed = entries.into_iter().zip(stats).map(|((name, entry), stat)| {
        // Each subdirectory would want a read grant of its own, which a listing does not justify.
        let node = stat.map(|stat| stat.lease(view, false));
        Listed { name, entry, node }
    });
    let listed = listed.collect();
    Ok(Answer::Page { entries: view.lease(Resource::counts(dir.ino), dir.ino, listed), next })
}

/// One busy or damaged inode does not hold up the page.
fn stat(view: &mut View, entry: Entry) -> Step<Option<Stat>> {
    match Stat::if_local(view, entry, true) {
        Err(Stop::Damaged | Stop::Wait(Obstacle::Lock(_) | Obstacle::Writer(_))) => Ok(None),
        other => other,
    }
}
