//! Taking apart a removed sealed tree that nobody holds any more.
//!
//! Each directory has a row of its own, which follows it to its rank, so they are emptied side by side. One that is
//! empty leaves its parent, and the last to leave has the parent looked at again. Files are unlinked, and then purged
//! like any others.

use rankfs_proto::{Errno, Handle, Ino, Kind, mark, ops::SetTime};

use crate::{
    rows::{Dismantle, Key, Mark, Stage},
    stop::{Step, Stop},
    view::{Adjust, Node, View},
};

/// Several times what it costs to unlink a file, as when it was marked.
const WORK_PER_NAME: usize = 32;

pub fn dismantle(view: &mut View, ino: Ino) -> Step<()> {
    let (here, key) = (view.rank, Key::Dismantle(ino));
    let Some(order) = view.get::<Dismantle>(here, key.clone())? else { return Ok(()) };
    view.delete(here, key.clone())?;
    let mut dir = match view.node(Handle { ino, rank: order.rank }) {
        Err(Stop::Fail(Errno::Stale)) => return Ok(()),
        dir => dir?,
    };
    if dir.directory()?.removed {
        return Ok(());
    }
    // Siblings all change their parent's count. At its rank they wait for each other, and from any other they would keep
    // losing to each other.
    let is_empty = view.exact_counts(&dir)?.entries == 0;
    let worker = if is_empty { view.node(dir.parent())?.rank } else { dir.rank };
    if worker != here {
        return view.put(worker, key, &Dismantle { rank: dir.rank, ..order });
    } else if is_empty {
        return remove(view, dir);
    }

    let mark = view.marks(&dir)?.pop().ok_or(Errno::Io)?;
    let seal = mark.seal;
    view.set_marks(&mut dir, &[Mark { stage: Stage::Dismantling, ..mark }])?;
    let limit = view.budget.step().div_ceil(WORK_PER_NAME);
    let (entries, mut next) = view.entries(ino, &order.after, limit)?;
    let files = entries.iter().filter(|(_, entry)| entry.kind != Kind::Directory);
    files.for_each(|(_, entry)| view.prefetch_marked(entry.handle));
    let mut unlinked = Vec::new();
    for (name, entry) in &entries {
        // A rank checks each loss of a link by itself, so a file loses one in a step.
        if unlinked.contains(&entry.handle.ino) {
            break;
        }
        if entry.kind == Kind::Directory {
            view.put(here, Key::Dismantle(entry.handle.ino), &Dismantle::at(entry.handle.rank))?;
        } else {
            let mut file = view.node(entry.handle)?;
            let mut marks = view.marks(&file)?;
            marks.retain(|mark| mark.seal != seal);
            let stays_sealed = view.has_a_published_one(&marks)?;
            view.set_marks(&mut file, &marks)?;
            view.count_links(&file, -1)?;
            // Its reads have not been counted while it was sealed, and a purge must not take its other names for that.
            // But another tree that has it must go on showing the same times, so that is left to the last.
            let atime = (!stays_sealed).then_some(SetTime::Now);
            view.adjust(file.rank, Adjust { atime, ..Adjust::touch(file.ino, view.time) })?;
            view.set_entry(&dir, name, None)?;
            view.adjust(here, Adjust { entries: -1, ..Adjust::touch(ino, view.time) })?;
            unlinked.push(file.ino);
        }
        next = Some(name.clone());
        if !view.has_room() {
            break;
        }
    }
    next.map_or(Ok(()), |after| view.put(here, key, &Dismantle { rank: here, after }))
}

fn remove(view: &mut View, mut dir: Node) -> Step<()> {
    let (parent, name) = (view.node(dir.parent())?, dir.directory()?.name.clone());
    view.set_marks(&mut dir, &[])?;
    view.end_directory(dir)?;
    view.set_entry(&parent, &name, None)?;
    if parent.ino == Ino::ROOT {
        mark!("seal: the last of a removed tree goes");
        return Ok(());
    }
    view.adjust(parent.rank, Adjust { entries: -1, links: -1, ..Adjust::touch(parent.ino, view.time) })?;
    if view.exact_counts(&parent)?.entries == 0 {
        view.put(parent.rank, Key::Dismantle(parent.ino), &Dismantle::at(parent.rank))?;
    }
    Ok(())
}
