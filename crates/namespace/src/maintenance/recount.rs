//! Passing a directory's quota trees on to its children, after a quota has been set or removed above them.
//!
//! Each subdirectory that changes gets a row of its own, so a tree is counted on all its ranks at once. Nothing is added
//! up here: the ranks charge these changes of rows like any others.

use rankfs_proto::{Errno, Handle, Ino, Kind, mark, quota::Trees};

use crate::{
    rows::{Key, Recount},
    stop::{Step, Stop},
    view::View,
};

/// Several times what it costs to change an inode, since requests wait while a step runs.
const WORK_PER_NAME: usize = 32;

pub fn recount(view: &mut View, ino: Ino) -> Step<()> {
    let (here, key) = (view.rank, Key::Recount(ino));
    let Some(order) = view.get::<Recount>(here, key.clone())? else { return Ok(()) };
    view.delete(here, key.clone())?;
    let dir = match view.node(Handle { ino, rank: here }) {
        Err(Stop::Fail(Errno::Stale)) => return Ok(()),
        dir => dir?,
    };
    if dir.rank != here {
        mark!("quota: a count follows its directory to another rank");
        // From the start, because it may replace a later order.
        return view.put(dir.rank, key, &Recount::default());
    }

    let limit = view.budget.step().div_ceil(WORK_PER_NAME);
    let (entries, mut next) = view.entries(ino, &order.after, limit)?;
    for (_, entry) in &entries {
        let Handle { ino, rank } = entry.handle;
        [Key::Inode(ino), Key::Counts(ino)]
            .into_iter()
            .for_each(|key| view.prefetch(view.map.resolve(rank), key));
    }
    let (trees, none) = (&dir.core().trees, Trees::default());
    for (name, entry) in entries {
        let mut child = view.node(entry.handle)?;
        let has_changed = if entry.kind == Kind::Directory {
            view.inherit_trees(&mut child, &dir)?
        } else {
            // A file that was made here belongs to all these trees, even to one that was counted before an import brought it.
            let from = if child.inode.parent == ino { &none } else { trees };
            view.follow_name(&mut child, from, trees)?
        };
        if has_changed {
            view.save(&child)?;
        }
        if !view.has_room() {
            next = Some(name);
            break;
        }
    }
    next.map_or(Ok(()), |after| view.put(here, key, &Recount { after }))
}
