//! link. It takes no exclusive lock on the file, so every rank can link a hot one at once.

use rankfs_proto::{Caller, Errno, Handle, Ino, Name, attr::PLANTED, ops::Outcome};

use crate::{
    stop::{Step, require},
    view::{Node, View},
};

/// Far enough below the counter's end for all the links that can be in flight.
const MAX_LINKS: u32 = 1 << 30;

pub fn link(view: &mut View, caller: &Caller, file: Handle, dir: Ino, name: &Name) -> Step<Outcome> {
    let dir = view.home(dir)?;
    dir.check_search(caller, name)?;
    require(view.entry(&dir, name)?.is_none(), Errno::Exists)?;
    dir.check_add(caller, view.map.level)?;
    view.prefetch_remote_counts(file);
    let mut file = view.node(file)?;
    require(!file.is_directory(), Errno::NotPermitted)?;
    if file.core().is_unnamed() {
        file.inode.core.rdev = 0;
        file.inode.core.trees = dir.core().trees.for_child(None);
        file.set_parent(dir.handle());
        view.save(&file)?;
    } else if !(1..MAX_LINKS).contains(&view.rough_counts(&file)?.links) {
        let unlinked = view.exact_counts(&file)?.links == 0;
        return Err(if unlinked { Errno::NotFound } else { Errno::TooManyLinks }.into());
    }

    mark_if_planted(view, caller, &mut file, &dir)?;
    view.charge_link(&mut file, &dir)?;
    view.count_links(&file, 1)?;
    view.set_entry(&dir, name, Some(file.entry()))?;
    view.count_entries(&dir, 1, 0)?;
    Ok(Outcome::Node(view.attr(&file)?))
}

/// For an inode that is about to get a name in `dir`.
pub(super) fn mark_if_planted(view: &mut View, caller: &Caller, node: &mut Node, dir: &Node) -> Step<()> {
    if !node.core().is_planted_by(caller.uid, dir.core()) {
        return Ok(());
    }
    // Its author has not foreseen that the core changes.
    view.plan.safe_only = true;
    node.inode.core.rdev = PLANTED;
    view.save(node)
}
