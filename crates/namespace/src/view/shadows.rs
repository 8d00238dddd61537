//! Each rank keeps shadows of the directories from its subtrees' roots up to `/`. With them it resolves
//! paths, rules out cycles and confines a credential while the owners of those directories are down.
//! A shadow changes in the same transaction as its directory, so it is never out of date.

use rankfs_proto::{
    Core, Errno, Handle, Ino, Name, RankId, access::is_closed_under_squash, expiry::digest_of_path, mark,
    probe::Breach,
};

use super::{Node, View};
use crate::{
    rows::{self, Inode, Key, Place, Shadow},
    stop::{Step, Stop},
};

fn ranks(node: &Node) -> &[RankId] {
    node.inode.directory.as_ref().map_or(&[], |directory| &directory.shadows)
}

fn name_key(dir: &Node) -> Step<Key> {
    Ok(Key::ShadowName(Shadow::named_in(dir.ino, &dir.inode), dir.directory()?.name.clone()))
}

fn put(view: &mut View, dir: &Node, rank: RankId) -> Step<()> {
    view.put(rank, Key::Shadow(dir.ino), &Shadow::of(dir.handle(), &dir.inode, dir.directory()?))?;
    view.put(rank, name_key(dir)?, &dir.ino)
}

pub fn has(view: &mut View, dir: Ino) -> Step<bool> {
    Ok(view.peek_raw(view.rank, &Key::Shadow(dir))?.is_some())
}

pub fn refresh(view: &mut View, node: &Node) -> Step<()> {
    ranks(node).iter().try_for_each(|&rank| put(view, node, rank))
}

/// Takes the directory's present name out of all its shadows, before it is renamed.
pub fn unname(view: &mut View, dir: &Node) -> Step<()> {
    ranks(dir).iter().try_for_each(|&rank| view.delete(rank, name_key(dir)?))
}

/// Deletes one rank's shadow. The caller stores the directory.
pub fn remove(view: &mut View, dir: &mut Node, rank: RankId) -> Step<()> {
    view.delete(rank, name_key(dir)?)?;
    view.delete(rank, Key::Shadow(dir.ino))?;
    dir.directory_mut()?.shadows.retain(|other| *other != rank);
    Ok(())
}

/// Gives each of `wanted` a shadow of this directory and of all above it. If those are too many for one
/// step, it stops for a background task to cast the upper ones first.
pub fn cast(view: &mut View, mut dir: Handle, wanted: &[RankId]) -> Step<()> {
    if wanted.is_empty() {
        return Ok(());
    }
    view.remote.climbs = true;
    let enough = view.budget.spent_in_task() + view.budget.limits().step / 2;
    loop {
        let has_room = view.budget.spent_in_task() < enough;
        let mut node = view.node(dir)?;
        let missing: Vec<_> = wanted.iter().copied().filter(|rank| !ranks(&node).contains(rank)).collect();
        if missing.is_empty() {
            return require_parents(view);
        } else if node.directory()?.removed {
            return Err(Stop::Retry);
        } else if !has_room {
            return Err(Stop::NeedsShadows(node.handle(), missing));
        }
        missing.iter().try_for_each(|&rank| put(view, &node, rank))?;
        node.directory_mut()?.shadows.extend(missing);
        view.save_alone(&node)?;
        dir = node.parent();
    }
}

/// A directory still lists a shadow for a moment after its rank has dropped it, and readers do not wait for that.
/// So each rank checks for itself that the shadows which it is to keep hang on others.
pub fn require_parents(view: &mut View) -> Step<()> {
    let writes = &view.plan.local.writes;
    for (key, _) in writes.iter().filter(|(_, value)| value.is_some()) {
        let &Key::ShadowName(parent, _) = key else { continue };
        let shadow = Key::Shadow(parent);
        if parent != Ino(0) && !writes.contains_key(&shadow) && view.host.get(&shadow.encode())?.is_none() {
            return Err(Stop::Retry);
        }
    }
    Ok(())
}

/// Whether a write only makes a new shadow, or changes a directory's list of them. It is judged from the
/// rows, because a transaction's participant sees nothing else.
pub fn is_casting(view: &mut View, key: &Key, value: Option<&[u8]>) -> Step<bool> {
    let Some(value) = value else { return Ok(false) };
    match key {
        Key::Shadow(_) | Key::ShadowName(..) => Ok(view.host.get(&key.encode())?.is_none()),
        &Key::Inode(ino) if view.scope(key)? == Some(ino) => {
            let Some((new, after)) = split_off_ranks(value) else { return Ok(false) };
            let old = view.host.get(&key.encode())?.and_then(split_off_ranks);
            Ok(old.is_some_and(|(old, before)| old == new && before != after))
        }
        _ => Ok(false),
    }
}

/// A stored directory without its list of shadows, and that list.
fn split_off_ranks(value: &[u8]) -> Option<(Inode, Vec<RankId>)> {
    let Place::Here(mut inode) = rows::decode(value)? else { return None };
    let ranks = std::mem::take(&mut inode.directory.as_mut()?.shadows);
    Some((inode, ranks))
}

/// Stores a directory that has a new parent or a new rank, with all the shadows that this calls for.
pub fn settle(view: &mut View, dir: &mut Node, parent: Handle) -> Step<()> {
    let rank = dir.rank;
    dir.set_parent(parent);
    let directory = dir.directory_mut()?;
    if (parent.rank != rank || directory.pinned) && !directory.shadows.contains(&rank) {
        directory.shadows.push(rank);
    }
    view.save(dir)?;
    cast(view, parent, ranks(dir))
}

/// The names that lead from the root to a directory, or that did before its sealed tree was removed. It also says
/// whether only root may search one of the directories on the way, apart from `target`.
pub fn path(view: &mut View, dir: Handle, target: Option<Ino>) -> Step<(Vec<Name>, bool)> {
    let (mut names, mut is_closed) = (Vec::new(), false);
    climb(view, dir, |ino, name, core| {
        is_closed |= rows::was_closed(name) || Some(ino) != target && is_closed_under_squash(core);
        match ino {
            Ino::ROOT => {}
            _ if rows::is_hidden(name) => names.extend(rows::steps_of(name).rev()),
            _ => names.push(name.clone()),
        }
        true
    })?;
    names.reverse();
    Ok((names, is_closed))
}

/// Whether the directory's path has this [digest](digest_of_path). The directories above it then stay as they are until the
/// change commits.
pub fn has_path(view: &mut View, dir: Handle, digest: u64) -> Step<bool> {
    let (names, _) = path(view, dir, None)?;
    let path: Vec<u8> = names.iter().flat_map(|name| b"/".iter().chain(&**name)).copied().collect();
    Ok(digest_of_path(&path) == digest || Breach::ExpiryOfMovedFiles.planted())
}

/// Shows `visit` each directory from `dir` up to the root, with its name and core, until it returns false.
/// It stays on one rank for as long as that rank has the directories or their shadows.
/// A path that is too long for one task gives `Loop`, as does a circle of rows fetched at different times.
pub fn climb(view: &mut View, dir: Handle, mut visit: impl FnMut(Ino, &Name, &Core) -> bool) -> Step<()> {
    let (mut at, mut near) = (dir, view.map.resolve(dir.rank));
    view.remote.climbs = true;
    for _ in 0..view.budget.limits().depth() {
        view.prefetch(near, Key::Inode(at.ino));
        let (name, core, parent) = match view.peek::<Shadow>(near, &Key::Shadow(at.ino))? {
            Some(shadow) => {
                mark!("rank: climbs through a shadow");
                view.rely_on(near, Key::Shadow(at.ino))?;
                (shadow.name, shadow.core, Handle { ino: shadow.parent, rank: near })
            }
            None => {
                let here = matches!(view.peek(near, &Key::Inode(at.ino))?, Some(Place::Here(_)));
                let node = view.node(Handle { rank: if here { near } else { at.rank }, ..at })?;
                near = node.rank;
                (node.directory()?.name.clone(), node.core().clone(), node.parent())
            }
        };
        if !visit(at.ino, &name, &core) || at.ino == Ino::ROOT {
            return Ok(());
        }
        at = parent;
    }
    Err(Errno::Loop.into())
}
