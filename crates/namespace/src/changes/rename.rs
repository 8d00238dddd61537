//! rename, with its no-replace and exchange forms.

use rankfs_proto::{
    Caller, Errno, Handle, Ino, Kind, Level, Name,
    access::WRITE,
    mark,
    ops::{Expected, NewNode, Outcome, RenameMode},
};

use super::{Author, check_expected, check_place, link::mark_if_planted, make, rmdir::remove_empty};
use crate::{
    rows::Key,
    stop::{Step, Stop, require},
    view::{Node, View, shadows},
};

pub fn rename(
    view: &mut View,
    author: &Author,
    (from_dir, from_name): (Ino, &Name),
    (to_dir, to_name): (Handle, &Name),
    mode: RenameMode,
    expected: [Expected; 2],
) -> Step<Outcome> {
    let (caller, from) = (author.caller, view.home(from_dir)?);
    from.check_search(caller, from_name)?;
    let to = if to_dir.ino == from.ino {
        from.clone()
    } else {
        view.prefetch(view.map.resolve(to_dir.rank), Key::Entry(to_dir.ino, to_name.clone()));
        view.node(to_dir)?
    };
    to.check_search(caller, to_name)?;
    let mut source = view.child(&from, from_name)?.ok_or(Errno::NotFound)?;
    let mut target = view.child(&to, to_name)?;
    let expected = [
        check_place(view, expected[0], &from, Some(&source))?,
        check_place(view, expected[1], &to, target.as_ref())?,
    ];
    let as_expected =
        check_expected(expected[0], Some(&source)).and(check_expected(expected[1], target.as_ref()));
    let exchange = mode == RenameMode::Exchange;
    require(target.is_none() || mode != RenameMode::NoReplace, Errno::Exists)?;
    require(target.is_some() || !exchange, Errno::NotFound)?;

    check_not_above(view, &source, &from, &to, Errno::Invalid)?;
    if let Some(target) = &target {
        check_not_above(view, target, &to, &from, if exchange { Errno::Invalid } else { Errno::NotEmpty })?;
        if target.ino == source.ino {
            return as_expected.map(|()| Outcome::Done);
        }
    }
    check_permissions((caller, view.map.level), (&from, &source), (&to, target.as_ref()), exchange)?;
    if source.is_directory() || (exchange && target.as_ref().is_some_and(Node::is_directory)) {
        view.require_same_trees(&from, &to)?;
    }

    mark_if_planted(view, caller, &mut source, &to)?;
    if let Some(target) = target.as_mut().filter(|_| exchange) {
        mark_if_planted(view, caller, target, &from)?;
    }
    match target {
        Some(target) if exchange => swap(view, (&from, from_name, source), (&to, to_name, target))?,
        target => replace(view, (&from, from_name, source), (&to, to_name, target))?,
    }
    if mode == RenameMode::Whiteout {
        let whiteout = NewNode { kind: Kind::CharDevice, mode: 0, rdev: 0, target: Default::default() };
        let from = view.home(from_dir)?;
        make::add(view, author, from, from_name, &whiteout)?;
    }
    as_expected.map(|()| Outcome::Done)
}

fn swap(
    view: &mut View,
    (from, from_name, source): (&Node, &Name, Node),
    (to, to_name, target): (&Node, &Name, Node),
) -> Step<()> {
    let links = parent_links(&source) - parent_links(&target);
    // Both old shadow names go before either new one is written, since each is the other's.
    shadows::unname(view, &source)?;
    shadows::unname(view, &target)?;
    arrive(view, target, to, from, from_name)?;
    view.count_entries(from, 0, -links)?;
    arrive(view, source, from, to, to_name)?;
    view.count_entries(to, 0, links)
}

pub fn replace(
    view: &mut View,
    (from, from_name, source): (&Node, &Name, Node),
    (to, to_name, target): (&Node, &Name, Option<Node>),
) -> Step<()> {
    let (moved, displaced) = (parent_links(&source), target.as_ref().map_or(0, parent_links));
    let gained = i32::from(target.is_none());
    shadows::unname(view, &source)?;
    match target {
        Some(target) if target.is_directory() => remove_empty(view, target)?,
        Some(target) => view.count_links(&target, -1)?,
        None => {}
    }
    view.set_entry(from, from_name, None)?;
    view.count_entries(from, -1, -moved)?;
    arrive(view, source, from, to, to_name)?;
    view.count_entries(to, gained, moved - displaced)
}

/// What a node adds to its parent's link count: a directory's `..`.
fn parent_links(node: &Node) -> i32 {
    i32::from(node.is_directory())
}

/// Fails if `node`, a child of `parent`, is `dir` or lies above it. What this reads stays locked until the
/// rename commits, so of two moves that would together close a loop, one sees the other.
fn check_not_above(view: &mut View, node: &Node, parent: &Node, dir: &Node, errno: Errno) -> Step<()> {
    // A directory that changes parents may leave or enter the reach of an intent.
    view.plan.safe_only |= node.is_directory() && parent.ino != dir.ino;
    if !node.is_directory() || parent.ino == dir.ino || dir.directory()?.removed {
        return Ok(());
    }
    let mut above = false;
    let climbed = shadows::climb(view, dir.handle(), |ino, _, _| {
        above = ino == node.ino;
        !above && ino != parent.ino
    });
    match climbed {
        // The way is too long for one task. But a small tree cannot reach down as far as the climb has come.
        Err(Stop::Fail(Errno::Loop)) if is_small_tree(view, node)? => {}
        climbed => climbed?,
    }
    if above {
        mark!("rank: refuses a rename that would make a cycle");
    }
    require(!above, errno)
}

/// Whether it is found to have far fewer directories than a climb has steps. It then stays so until the rename commits.
fn is_small_tree(view: &mut View, top: &Node) -> Step<bool> {
    let (mut unvisited, mut room) = (vec![top.clone()], view.budget.limits().depth() / 4);
    while let Some(dir) = unvisited.pop() {
        if view.exact_counts(&dir)?.links == 2 {
            continue;
        } else if dir.rank != view.rank {
            return Ok(false);
        }
        let mut next = Some(Name::default());
        while let Some(after) = next {
            let entries;
            (entries, next) = view.entries(dir.ino, &after, room + 1)?;
            let Some(left) = room.checked_sub(entries.len().max(1)) else { return Ok(false) };
            room = left;
            for (_, entry) in entries.into_iter().filter(|(_, entry)| entry.kind == Kind::Directory) {
                unvisited.push(view.node(entry.handle)?);
            }
        }
    }
    Ok(true)
}

fn check_permissions(
    (caller, level): (&Caller, Level),
    (from, source): (&Node, &Node),
    (to, target): (&Node, Option<&Node>),
    exchange: bool,
) -> Step<()> {
    from.check_remove(caller, source, level)?;
    match target {
        None => to.check_add(caller, level)?,
        Some(target) => {
            to.check_remove(caller, target, level)?;
            if !exchange {
                require(target.is_directory() || !source.is_directory(), Errno::NotDirectory)?;
                require(source.is_directory() || !target.is_directory(), Errno::IsDirectory)?;
            }
        }
    }
    // A directory that changes parents has its `..` rewritten.
    let moved = [Some(source), target.filter(|_| exchange)].into_iter().flatten();
    for dir in moved.filter(|node| node.is_directory() && from.ino != to.ino) {
        caller.may(WRITE, dir.core())?;
    }
    Ok(())
}

/// A popular file stays at home when one of its other names moves, as it would for a link and an unlink. Otherwise every job that
/// stages it would write its inode, and they would have to take turns.
fn changes_home(view: &mut View, file: &Node, from: &Node, to: &Node) -> Step<bool> {
    if [from.ino, to.ino].contains(&file.inode.parent) {
        return Ok(file.inode.parent != to.ino);
    }
    Ok(view.rough_counts(file)?.links == 1 || !view.stored_counts(file.handle())?.is_of_a_popular_file(false))
}

/// Gives `node` its new name. A directory stays on its rank, and a file follows its name if it can.
fn arrive(view: &mut View, mut node: Node, from: &Node, dir: &Node, name: &Name) -> Step<()> {
    if node.is_directory() {
        // Casting shadows for the other half of an exchange may have changed it.
        node = view.node(node.handle())?;
        node.directory_mut()?.name = name.clone();
        if from.ino != dir.ino {
            node.inode.core.rdev = (view.time.seconds + 1).clamp(1, u32::MAX.into()) as u32;
        }
        view.carry_trees(&mut node, from, dir)?;
        shadows::settle(view, &mut node, dir.handle())?;
    } else {
        if view.carry_trees(&mut node, from, dir)? || changes_home(view, &node, from, dir)? {
            node.set_parent(dir.handle());
            view.save(&node)?;
        }
        // A move recalls its pages, and the caller's kernel keeps its lock for all renames meanwhile.
        if !view.host.has_other_storers(node.ino) {
            view.move_with_name(&mut node, dir.rank)?;
        }
    }
    view.count_links(&node, 0)?;
    view.set_entry(dir, name, Some(node.entry()))
}
