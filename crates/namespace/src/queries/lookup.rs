//! Steps along a path, down and up.

use rankfs_proto::{
    Caller, Entry, Errno, Ino, Kind, Name, Resource,
    access::EXECUTE,
    level::Newest,
    mark,
    ops::{self, Answer, Leased, RankMask},
};

use super::attributes::{Stat, Wanted};
use crate::{
    rows::{Key, Shadow, is_hidden},
    stop::{Step, require},
    view::{View, shadows},
};

pub fn lookup(view: &mut View, caller: &Caller, dir: Ino, name: &Name, counts: bool) -> Step<Answer> {
    let dir = view.home(dir)?;
    dir.check_search(caller, name)?;
    let entry = view.entry(&dir, name)?;
    let stat = match entry {
        Some(entry) if counts => Stat::if_local(view, entry, Wanted::CountsAtHand)?,
        Some(entry) => Stat::for_step(view, entry)?,
        None => None,
    };
    Ok(Answer::Lookup {
        dir: view.lease(Resource::core(dir.ino), dir.ino, dir.core().clone()),
        entry: view.lease(Resource::name(dir.ino, name), dir.ino, entry),
        node: stat.map(|stat| stat.lease(view, true)),
    })
}

/// With an empty name, only the directory's own core is wanted.
pub fn shadow(view: &mut View, caller: &Caller, dir: Ino, name: &Name) -> Step<Answer> {
    let Some(parent) = view.get::<Shadow>(view.rank, Key::Shadow(dir))? else { return Ok(Answer::NoShadow) };
    if name.is_empty() {
        let dir = view.lease(Resource::core(dir), dir, parent.core);
        return Ok(Answer::Lookup { dir, entry: Leased { value: None, cacheable: false }, node: None });
    }
    caller.may(EXECUTE, &parent.core)?;
    if is_hidden(name) {
        return Ok(Answer::NoShadow);
    }
    let Some(ino) = view.get(view.rank, Key::ShadowName(dir, name.clone()))? else {
        return Ok(Answer::NoShadow);
    };
    let child: Shadow = view.get(view.rank, Key::Shadow(ino))?.ok_or(Errno::Io)?;
    mark!("rank: answers a path step from its shadows");
    let entry = Entry { handle: child.handle, kind: Kind::Directory };
    Ok(Answer::Lookup {
        dir: view.lease(Resource::core(dir), dir, parent.core),
        entry: view.lease(Resource::name(dir, name), dir, Some(entry)),
        node: Some(ops::Node {
            core: view.lease(Resource::core(ino), ino, child.core),
            counts: None,
            shadows: RankMask::default().with(view.rank),
        }),
    })
}

pub fn parent(view: &mut View, dir: Ino) -> Step<Answer> {
    let dir = view.home(dir)?;
    require(!dir.directory()?.removed, Errno::NotFound)?;
    Ok(Answer::Entry(Entry { handle: dir.parent(), kind: Kind::Directory }))
}

pub fn last_parent(view: &mut View, dir: &Newest<Ino>) -> Step<Answer> {
    let dir = view.home(*dir.open(view.map.level).ok_or(Errno::Invalid)?)?;
    dir.directory()?;
    Ok(Answer::Entry(Entry { handle: dir.parent(), kind: Kind::Directory }))
}

pub fn own_name(view: &mut View, dir: Ino) -> Step<Answer> {
    let dir = view.home(dir)?;
    let directory = dir.directory()?;
    require(!directory.removed && !is_hidden(&directory.name), Errno::NotFound)?;
    Ok(Answer::Names(vec![directory.name.clone()]))
}

pub fn reach_shadows(view: &mut View, dir: Ino) -> Step<Answer> {
    for &rank in &view.home(dir)?.directory()?.shadows {
        view.peek_raw(view.map.resolve(rank), &Key::Shadow(dir))?;
    }
    Ok(Answer::Names(Vec::new()))
}

pub fn outermost(view: &mut View, dir: Ino) -> Step<Answer> {
    let dir = view.home(dir)?.handle();
    let mut handle = dir;
    shadows::climb(view, dir, |ino, _, _| {
        handle.ino = if ino == Ino::ROOT { handle.ino } else { ino };
        true
    })?;
    Ok(Answer::Entry(Entry { handle, kind: Kind::Directory }))
}
