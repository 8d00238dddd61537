//! Sealing a tree, removing one, and making a directory's name permanent.
//!
//! The client drives the walk, and need not be trusted with it. A directory is marked only below a marked one, and
//! is complete only once its files are marked and its subdirectories complete.

use rankfs_proto::{
    Caller, Entry, Errno, Handle, Ino, Kind, Name,
    access::{WRITE, is_searchable_by_all},
    ops::Outcome,
    seal::{Seal, SealId, SealStep},
};

use super::Author;
use crate::{
    rows::{Key, Mark, Purge, Stage, hidden_name},
    stop::{Step, Stop, require},
    view::{Node, Standing, View, shadows},
};

/// Several times what it costs to mark a file, since a step keeps its files locked if any is on another rank.
const WORK_PER_NAME: usize = 32;
/// A change to a file may have to read the top of each.
const MAX_MARKS: usize = 1024;
/// From this many on, each new mark of a file pays for checking whether an old one is void.
const MANY_MARKS: usize = 16;

pub fn seal(view: &mut View, author: &Author, ino: Ino, step: &SealStep) -> Step<Outcome> {
    (view.plan.safe_only, view.plan.earns_no_intent) = (true, true);
    let (caller, mut node) = (author.caller, view.home(ino)?);
    match *step {
        SealStep::Enter(seal) | SealStep::Mark(seal) | SealStep::Publish(seal)
            if seal.sealer != caller.uid =>
        {
            return Err(Errno::NotPermitted.into());
        }
        SealStep::Begin => {
            // Every step can be repeated, so jobs that seal one tree at once help each other, and a rerun resumes.
            let begun = view.marks(&node)?.pop().map(|mark| mark.seal);
            let own = begun.filter(|seal| seal.top.ino == ino && seal.sealer == caller.uid);
            let seal =
                own.unwrap_or(SealId { top: node.handle(), serial: author.new_ino.0, sealer: caller.uid });
            mark_directory(view, caller, &mut node, seal)?;
            return Ok(Outcome::Sealing { seal, marked: 0, complete: false });
        }
        SealStep::Enter(seal) => {
            // A void attempt must never get its top back, since some of its other marks have gone.
            require(ino != seal.top.ino, Errno::Invalid)?;
            node.directory()?;
            let parent = view.node(node.parent())?;
            view.mark_of(&parent, seal)?.ok_or(Errno::Again)?;
            mark_directory(view, caller, &mut node, seal)?;
        }
        SealStep::Mark(seal) => return mark_entries(view, caller, node, seal),
        SealStep::Publish(seal) => {
            require(caller.owns(node.core()), Errno::NotPermitted)?;
            require(seal.top.ino == ino, Errno::Invalid)?;
            require(is_complete(view, &node, seal)?, Errno::Again)?;
            if node.core().seal == Seal::Marked {
                node.inode.core.seal = Seal::Top;
                view.save(&node)?;
            }
        }
        SealStep::OpenForWriting => {
            node.check_regular()?;
            caller.may(WRITE, node.core())?;
            view.unmark(&mut node)?;
        }
        SealStep::Remove(ref name) => remove(view, caller, &node, name)?,
        SealStep::MakePermanent => make_permanent(view, node)?,
    }
    Ok(Outcome::Done)
}

fn new_mark(view: &mut View, node: &Node, seal: SealId, stage: Stage) -> Step<Mark> {
    let counts = view.rough_counts(node)?;
    Ok(Mark { seal, links: counts.links, ctime: counts.ctime, stage })
}

fn is_complete(view: &mut View, node: &Node, seal: SealId) -> Step<bool> {
    Ok(view.mark_of(node, seal)?.is_some_and(|mark| mark.stage == Stage::Complete))
}

fn mark_directory(view: &mut View, caller: &Caller, dir: &mut Node, seal: SealId) -> Step<()> {
    require(!dir.directory()?.removed, Errno::NotFound)?;
    require(caller.owns(dir.core()) && dir.ino != Ino::ROOT, Errno::NotPermitted)?;
    dir.check_not_permanent()?;
    if view.mark_of(dir, seal)?.is_some() {
        return Ok(());
    }
    match view.unmark(dir) {
        Err(Stop::Fail(Errno::NotPermitted)) => return Err(Errno::Busy.into()),
        unmarked => unmarked?,
    }
    let mark = new_mark(view, dir, seal, Stage::Marking(Name::default()))?;
    view.set_marks(dir, &[mark])
}

fn mark_entries(view: &mut View, caller: &Caller, mut dir: Node, seal: SealId) -> Step<Outcome> {
    dir.directory()?;
    require(caller.owns(dir.core()), Errno::NotPermitted)?;
    let mark = view.mark_of(&dir, seal)?.ok_or(Errno::Again)?;
    let Stage::Marking(after) = &mark.stage else {
        return Ok(Outcome::Sealing { seal, marked: 0, complete: true });
    };
    let limit = view.budget.step().div_ceil(WORK_PER_NAME);
    let (entries, mut next) = view.entries(dir.ino, after, limit)?;
    entries.iter().for_each(|(_, entry)| view.prefetch_marked(entry.handle));
    let mut marked = 0;
    for (name, entry) in &entries {
        mark_entry(view, caller, *entry, seal)?;
        marked += 1;
        if marked < entries.len() && !view.has_room() {
            next = Some(name.clone());
            break;
        }
    }
    let complete = next.is_none();
    view.set_marks(&mut dir, &[Mark { stage: next.map_or(Stage::Complete, Stage::Marking), ..mark }])?;
    Ok(Outcome::Sealing { seal, marked: marked as u32, complete })
}

fn mark_entry(view: &mut View, caller: &Caller, entry: Entry, seal: SealId) -> Step<()> {
    let mut node = view.node(entry.handle)?;
    if entry.kind == Kind::Directory {
        return require(is_complete(view, &node, seal)?, Errno::Again);
    }
    require(caller.owns(node.core()), Errno::NotPermitted)?;
    require(!node.core().lacks_contents(), Errno::Io)?;
    let mut marks = view.marks(&node)?;
    if marks.iter().any(|mark| mark.seal == seal) {
        return Ok(());
    }
    if marks.len() >= MANY_MARKS {
        marks.rotate_left(1);
        if matches!(view.standing(marks[marks.len() - 1].seal)?, Standing::Void) {
            marks.pop();
        }
    }
    require(marks.len() < MAX_MARKS, Errno::TooManyLinks)?;
    marks.push(new_mark(view, &node, seal, Stage::Complete)?);
    view.set_marks(&mut node, &marks)
}

/// The tree keeps a name, in the root, so shadows, migrations and drains treat it like any other. The root does not
/// count that name. Its rank also takes the census, since every client that has walked a path has a session there.
fn remove(view: &mut View, caller: &Caller, dir: &Node, name: &Name) -> Step<()> {
    dir.check_search(caller, name)?;
    let mut top = view.child(dir, name)?.ok_or(Errno::NotFound)?;
    dir.check_remove(caller, &top, view.map.level)?;
    require(top.core().seal == Seal::Top, Errno::Invalid)?;
    require(caller.owns(top.core()), Errno::NotPermitted)?;
    // Only the sealer is known to own all of it.
    let is_sealer = view.marks(&top)?.pop().is_some_and(|mark| mark.seal.sealer == caller.uid);
    require(is_sealer || caller.is_root(), Errno::NotPermitted)?;

    let (mut path, is_closed) = shadows::path(view, dir.handle(), None)?;
    path.push(name.clone());
    let hidden = hidden_name(top.ino, &path, is_closed);
    shadows::unname(view, &top)?;
    view.set_entry(dir, name, None)?;
    view.count_entries(dir, -1, -1)?;
    top.inode.core.seal = Seal::Removed;
    top.directory_mut()?.name = hidden.clone();
    shadows::settle(view, &mut top, Handle::ROOT)?;
    view.put(Handle::ROOT.rank, Key::Entry(Ino::ROOT, hidden), &top.entry())?;
    view.part(Handle::ROOT.rank).purges.push(Purge::Tree(top.handle()));
    Ok(())
}

fn make_permanent(view: &mut View, mut dir: Node) -> Step<()> {
    require(!dir.directory()?.removed, Errno::NotFound)?;
    if dir.ino != Ino::ROOT {
        let parent = view.node(dir.parent())?.core().clone();
        require(parent.seal == Seal::Permanent, Errno::Invalid)?;
        require(is_searchable_by_all(&parent), Errno::Denied)?;
    }
    view.unmark(&mut dir)?;
    dir.inode.core.seal = Seal::Permanent;
    view.save(&dir)
}
