//! Making a directory the top of a quota tree, or an ordinary one again.

use rankfs_proto::{
    Errno, Ino,
    ops::Outcome,
    quota::{TreeId, Trees},
};

use crate::{
    stop::{Step, require},
    view::View,
};

pub fn set_top(view: &mut View, dir: Ino, tree: Option<TreeId>) -> Step<Outcome> {
    view.plan.safe_only = true;
    let mut dir = view.home(dir)?;
    require(!dir.directory()?.removed, Errno::NotFound)?;
    let old = &dir.core().trees;
    // Whoever has given it a later id is about to end this one, and the tree would then be charged to none.
    require(tree.zip(old.own()).is_none_or(|(new, present)| new >= present), Errno::Again)?;
    let trees = Trees::new(old.ids().filter(|&id| Some(id) != old.own()), tree);
    if view.give_trees(&mut dir, trees)? {
        view.save(&dir)?;
    }
    Ok(Outcome::Done)
}
