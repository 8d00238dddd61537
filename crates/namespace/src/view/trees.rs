//! Which quota trees an inode is charged to.
//!
//! One rule holds for every directory: either its children have its trees, or it has a [`Recount`] row, and a
//! background task is on its way to give them those. Whatever gives an inode a name therefore gives it that directory's
//! trees at once, since the task may have passed the name already.
//!
//! A file with several names is the exception, because nothing leads from it to its other names. It keeps its trees when it
//! gains or loses a link or is renamed, and is added to each tree in which it has a name while that is being counted.

use rankfs_proto::{
    Errno, mark,
    probe::Breach,
    quota::{TreeId, Trees},
};

use super::{Node, View, shadows};
use crate::{
    rows::{Key, Recount},
    stop::{Step, require},
};

/// What a rank has heard of a tree.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum TreeState {
    /// Or it has heard nothing yet.
    Counting,
    Counted,
    Ended,
}

impl View<'_> {
    /// Says whether that is a change. If so, the caller saves the directory.
    pub fn give_trees(&mut self, dir: &mut Node, trees: Trees) -> Step<bool> {
        if dir.core().trees == trees {
            return Ok(false);
        }
        dir.inode.core.trees = trees;
        self.plan.safe_only = true;
        self.put(dir.rank, Key::Recount(dir.ino), &Recount::default()).map(|()| true)
    }

    /// The same for the trees that a directory has from its parent.
    pub fn inherit_trees(&mut self, dir: &mut Node, parent: &Node) -> Step<bool> {
        self.give_trees(dir, parent.core().trees.for_child(dir.core().trees.own()))
    }

    /// For a file whose name goes from one directory to another, or is found by a count if those are the same. Says whether
    /// that has changed it. If so, the caller saves it.
    pub fn follow_name(&mut self, file: &mut Node, from: &Trees, to: &Trees) -> Step<bool> {
        let old = file.core().trees.clone();
        if old.ids().eq(to.ids()) {
            return Ok(false);
        }
        // A replay might find other links, or know less of the trees.
        self.plan.safe_only = true;
        file.inode.core.trees = if self.rough_counts(file)?.links <= 1 {
            to.for_child(None)
        } else {
            mark!("quota: charges a file that has several names");
            let state = |tree| self.host.tree_state(tree);
            // It leaves no tree, since it may have another name there.
            let enters = |&tree: &TreeId| !from.contains(tree) || state(tree) == TreeState::Counting;
            let all = old.ids().chain(to.ids().filter(enters));
            Trees::new(all.filter(|&tree| state(tree) != TreeState::Ended), None)
        };
        Ok(file.core().trees != old)
    }

    /// For a new link. The file's other names may all be gone before a count that is under way has reached them.
    pub fn charge_link(&mut self, file: &mut Node, dir: &Node) -> Step<()> {
        let old = &file.core().trees;
        let is_due =
            |&tree: &TreeId| !old.contains(tree) && self.host.tree_state(tree) == TreeState::Counting;
        let due: Vec<_> = dir.core().trees.ids().filter(is_due).collect();
        // A link that was answered early found none due, so those counts are over, whatever this holder has heard.
        if due.is_empty() || self.budget.is_repeating() {
            return Ok(());
        }
        mark!("quota: counts a link that is made during a count");
        self.plan.safe_only = true;
        file.inode.core.trees = Trees::new(old.ids().chain(due), None);
        self.save(file)
    }

    /// A directory cannot move into or out of a tree, since nothing says how much is below it. `mv` then copies.
    pub fn require_same_trees(&mut self, from: &Node, to: &Node) -> Step<()> {
        if from.core().trees.ids().eq(to.core().trees.ids()) {
            return Ok(());
        }
        // A count may have reached only one of them. The tops above them are never out of date.
        require(self.tops_above(from)? == self.tops_above(to)?, Errno::CrossDevice)?;
        mark!("quota: a directory moves past a count");
        Ok(())
    }

    fn tops_above(&mut self, dir: &Node) -> Step<Vec<TreeId>> {
        let mut tops = Vec::new();
        shadows::climb(self, dir.handle(), |_, _, core| {
            tops.extend(core.trees.own());
            true
        })?;
        Ok(tops)
    }

    /// For an inode that is being renamed. Says whether that has changed it. If so, the caller saves it.
    pub fn carry_trees(&mut self, node: &mut Node, from: &Node, to: &Node) -> Step<bool> {
        match node.is_directory() {
            _ if Breach::RenameKeepsTrees.planted() => Ok(false),
            true => self.inherit_trees(node, to),
            false => self.follow_name(node, &from.core().trees, &to.core().trees),
        }
    }
}
