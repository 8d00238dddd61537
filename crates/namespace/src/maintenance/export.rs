//! Migration, a directory at a time and from the top down. Each step is an ordinary transaction over
//! about a thousand names, so nothing is frozen for longer than a commit, and every name always has one owner.

use rankfs_proto::{Entry, Errno, Ino, Kind, Name, RankId, Resource, control::Service, mark};

use crate::{
    rows::{self, Export, Key, Shadow, Table},
    stop::{Obstacle, Step},
    view::{Node, View, shadows},
};

/// About what it costs to move a name and its small file.
const WORK_PER_NAME: usize = 16;

pub fn export(view: &mut View, dir: Ino, draining: bool) -> Step<()> {
    let (here, key) = (view.rank, Key::Export(dir));
    let Some(mut export) = view.get::<Export>(here, key.clone())? else { return Ok(()) };
    let Some(mut dir) = view.local(dir)? else { return view.delete(here, key) };
    if !dir.is_directory() {
        return export_file(view, dir, export);
    }
    if dir.directory()?.leaving && view.map.resolve(export.to) != export.to {
        // A rank retires only when it is empty, so none of the copied names can be left.
        dir.directory_mut()?.leaving = false;
        view.save_alone(&dir)?;
        return view.put(here, key, &Export { copied_through: Name::default(), ..export });
    }
    let directory = dir.directory()?;
    let leaving = directory.leaving;
    if !leaving {
        export.to = successor(view, export.to);
    }
    let stays = !leaving && directory.pinned && !export.forced && !draining;
    if directory.removed || stays || export.to == here {
        return view.delete(here, key);
    }
    let limit = view.budget.step() / WORK_PER_NAME;
    let (entries, next) = view.entries(dir.ino, &export.copied_through, limit)?;
    if next.is_none() {
        if !view.host.vacate(dir.ino) {
            return Err(Obstacle::Occupied(dir.ino).into());
        }
        view.prefetch(view.map.resolve(dir.parent().rank), Key::Inode(dir.inode.parent));
    }
    if !leaving && view.get_raw(export.to, Key::Sweep(dir.ino))?.is_some() {
        // It has only just left that rank, whose old entries would mix with the new. A later pass tries
        // again: to wait here would hold up this rank's own sweeps, for which the other may be waiting.
        return Ok(());
    }

    let fetched = entries.len();
    let names = copy_entries(view, &dir, entries, export.to)?;
    let next = if names.len() < fetched { names.last().cloned() } else { next };
    let Some(copied_through) = next else { return hand_over(view, dir, export.to, names) };
    mark!("rank: copies part of a large directory");
    if !leaving {
        dir.directory_mut()?.leaving = true;
        view.save_alone(&dir)?;
    }
    view.put(here, key, &Export { copied_through, ..export })
}

/// A step in the move of a file that is too large for one. Only a drain asks for that.
fn export_file(view: &mut View, mut file: Node, export: Export) -> Step<()> {
    let (here, key) = (view.rank, Key::Export(file.ino));
    let is_orphan = view.exact_counts(&file)?.links == 0;
    let cursor = file.inode.leaving_for.map(|_| export.copied_through[..].into());
    if let Some(next) = view.move_in_steps(&mut file, export.to, cursor)? {
        return view.put(here, key, &Export { copied_through: Name::new(&next[..]), ..export });
    }
    view.part(export.to).purges.extend(is_orphan.then(|| file.purge()));
    view.delete(here, key)
}

/// Copies as many as fit in one step, which is at least one, and returns their names.
fn copy_entries(view: &mut View, dir: &Node, entries: Vec<(Name, Entry)>, to: RankId) -> Step<Vec<Name>> {
    for (_, entry) in &entries {
        view.prefetch(view.rank, Key::Inode(entry.handle.ino));
    }
    let mut names = Vec::new();
    for (name, entry) in entries {
        // Files that transactions keep linking might never be free all at once, so each begins a step.
        let busy =
            view.host.lock_holders(Resource::counts(entry.handle.ino)).any() && entry.kind != Kind::Directory;
        if !names.is_empty() && (busy || !view.has_room()) {
            break;
        }
        copy_entry(view, dir, &name, entry, to)?;
        names.push(name);
    }
    Ok(names)
}

/// The rank that takes new subtrees in place of `rank`.
fn successor(view: &View, rank: RankId) -> RankId {
    let rank = view.map.resolve(rank);
    match view.map.service(rank) {
        Some(Service::Draining { heir }) => heir,
        _ => rank,
    }
}

/// The copy stays out of sight until the directory follows. A file moves now, and its old name points there.
fn copy_entry(view: &mut View, dir: &Node, name: &Name, mut entry: Entry, to: RankId) -> Step<()> {
    let key = Key::Entry(dir.ino, name.clone());
    view.export_along(entry, dir.rank, to)?;
    if entry.kind != Kind::Directory
        && let Some(mut file) = view.local(entry.handle.ino)?
    {
        file.inode.parent_rank = if file.inode.parent == dir.ino { to } else { file.inode.parent_rank };
        view.move_with_directory(&mut file, dir.ino, to)?;
        entry = file.entry();
        view.put(dir.rank, key.clone(), &entry)?;
    }
    view.put(to, key, &entry)
}

/// The last step: the directory itself moves, and its parent's entry says so.
fn hand_over(view: &mut View, mut dir: Node, to: RankId, last_names: Vec<Name>) -> Step<()> {
    let here = view.rank;
    if std::mem::take(&mut dir.directory_mut()?.leaving) {
        view.put(here, Key::Sweep(dir.ino), &())?;
    }
    last_names.into_iter().try_for_each(|name| view.delete(here, Key::Entry(dir.ino, name)))?;
    view.delete(here, Key::Export(dir.ino))?;
    view.plan.vacates = Some(dir.ino);

    let parent = view.node(dir.parent())?;
    view.move_directory(&mut dir, to)?;
    shadows::settle(view, &mut dir, parent.handle())?;
    view.set_entry(&parent, &dir.directory()?.name, Some(dir.entry()))
}

/// Orders the moves of this rank's subtrees below a directory, a level at a time. Its shadows lead to them all.
/// What an administrator has placed, by a pin or by spreading a directory, stays.
pub fn gather(view: &mut View, dir: Ino) -> Step<()> {
    let (here, key) = (view.rank, Key::Gather(dir));
    let Some(order) = view.get::<Export>(here, key.clone())? else { return Ok(()) };
    if view.peek::<Shadow>(here, &Key::Shadow(dir))?.is_none_or(|shadow| shadow.spread) {
        return view.delete(here, key);
    }
    let mut from = Key::ShadowName(dir, order.copied_through.clone()).encode();
    from.push(0);
    let limit = view.budget.step() / WORK_PER_NAME;
    let found = view.scan_fully(&from, &Table::ShadowNames.end_of(dir.0), limit)?;
    for (_, value) in &found.rows {
        let child = rows::decode(value).ok_or(Errno::Io)?;
        let shadow = view.get::<Shadow>(here, Key::Shadow(child))?;
        let Some(shadow) = shadow.filter(|shadow| !shadow.pinned) else { continue };
        view.put(here, Key::Gather(child), &Export::new(order.to, false))?;
        if shadow.handle.rank == here && view.get_raw(here, Key::Export(child))?.is_none() {
            mark!("rank: gives up a part of a subtree that is pinned elsewhere");
            view.put(here, Key::Export(child), &Export::new(order.to, false))?;
        }
    }
    match found.resume.and(found.rows.last()) {
        Some((last, _)) => view.put(here, key, &Export { copied_through: Name::new(last.name()), ..order }),
        None => view.delete(here, key),
    }
}

/// Deletes some of the rows that a large directory or file left behind.
pub fn sweep(view: &mut View, dir: Ino) -> Step<()> {
    let here = view.rank;
    // The row holds the key to go on from.
    let Some(resume) = view.get_raw(here, Key::Sweep(dir))? else { return Ok(()) };
    let from = if resume.is_empty() { Key::Entry(dir, Name::default()).encode() } else { resume };
    let bulk = Key::bulk_of(dir);
    let end = if from < bulk.start { Table::Entries.end_of(dir.0) } else { bulk.end };
    // Deleting a row costs no more than reading it did.
    let scanned = view.scan_heads_within(&from, &end, usize::MAX, view.budget.step() / 4)?;
    scanned.rows.into_iter().try_for_each(|(key, _)| view.delete(here, key))?;
    view.write(here, Key::Sweep(dir), scanned.resume)
}
