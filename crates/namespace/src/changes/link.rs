//! link. It takes no exclusive lock on the file, so every rank can link a hot one at once.

use rankfs_proto::{Caller, Errno, Handle, Ino, Name, ops::Outcome};

use crate::{
    stop::{Step, require},
    view::View,
};

/// Far enough below the counter's end for all the links that can be in flight.
const MAX_LINKS: u32 = 1 << 30;

pub fn link(view: &mut View, caller: &Caller, file: Handle, dir: Ino, name: &Name) -> Step<Outcome> {
    let dir = view.home(dir)?;
    dir.check_search(caller, name)?;
    require(view.entry(&dir, name)?.is_none(), Errno::Exists)?;
    dir.check_add(caller)?;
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

    view.charge_link(&mut file, &dir)?;
    view.count_links(&file, 1)?;
    view.set_entry(&dir, name, Some(file.entry()))?;
    view.count_entries(&dir, 1, 0)?;
    Ok(Outcome::Node(view.attr(&file)?))
}
