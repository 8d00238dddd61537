//! The marks that seals leave on inodes, and what they mean for a change.
//!
//! Whether a mark counts is stored only at its tree's top. So sealing is all-or-nothing, and an attempt that fails
//! or is abandoned needs no undoing. Only a change that meets a mark reads any of this.

use rankfs_proto::{
    Errno, Handle, mark,
    probe::Breach,
    seal::{Seal, SealId},
};

use super::{Node, View};
use crate::{
    rows::{Key, Mark},
    stop::{Step, Stop},
};

pub enum Standing {
    Published,
    /// With the top.
    Pending(Node),
    Void,
}

impl View<'_> {
    pub fn marks(&mut self, node: &Node) -> Step<Vec<Mark>> {
        if !node.core().seal.has_marks() {
            return Ok(Vec::new());
        }
        Ok(self.get(node.rank, Key::Marks(node.ino))?.unwrap_or_default())
    }

    /// Starts on the rows that marking an inode, or reading it as it was sealed, will need.
    pub fn prefetch_marked(&mut self, Handle { ino, rank }: Handle) {
        let rank = self.map.resolve(rank);
        if rank == self.rank {
            return self.prefetch(rank, Key::Inode(ino));
        }
        for key in [Key::Inode(ino), Key::Counts(ino), Key::Marks(ino)] {
            self.prefetch(rank, key);
        }
    }

    pub fn mark_of(&mut self, node: &Node, seal: SealId) -> Step<Option<Mark>> {
        Ok(self.marks(node)?.into_iter().find(|mark| mark.seal == seal))
    }

    /// Stores them, and has the inode's core say whether there are any.
    pub fn set_marks(&mut self, node: &mut Node, marks: &[Mark]) -> Step<()> {
        let seal = match node.core().seal {
            top if top.is_top() => top,
            _ if marks.is_empty() => Seal::None,
            _ => Seal::Marked,
        };
        if std::mem::replace(&mut node.inode.core.seal, seal) != seal {
            self.save(node)?;
        }
        let key = Key::Marks(node.ino);
        if marks.is_empty() { self.delete(node.rank, key) } else { self.put(node.rank, key, &marks) }
    }

    pub fn standing(&mut self, seal: SealId) -> Step<Standing> {
        let top = match self.node(seal.top) {
            Err(Stop::Fail(Errno::Stale)) => return Ok(Standing::Void),
            top => top?,
        };
        Ok(match self.mark_of(&top, seal)? {
            None => Standing::Void,
            Some(_) if top.core().seal.is_top() => Standing::Published,
            Some(_) => Standing::Pending(top),
        })
    }

    /// Unlike [`unmark`](Self::unmark), it leaves attempts to seal the inode alone.
    pub fn is_sealed(&mut self, node: &Node) -> Step<bool> {
        let marks = self.marks(node)?;
        self.has_a_published_one(&marks)
    }

    pub fn has_a_published_one(&mut self, marks: &[Mark]) -> Step<bool> {
        for &Mark { seal, .. } in marks {
            (self.plan.safe_only, self.plan.earns_no_intent) = (true, true);
            if matches!(self.standing(seal)?, Standing::Published) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Must come with every change to what a tree would show of this inode. It fails if the inode is sealed, and
    /// otherwise voids each attempt to seal it.
    pub fn unmark(&mut self, node: &mut Node) -> Step<()> {
        if !node.core().seal.has_marks() {
            return Ok(());
        }
        // The top may lie in a directory that the author has no right to.
        (self.plan.safe_only, self.plan.earns_no_intent) = (true, true);
        for Mark { seal, .. } in self.marks(node)? {
            match self.standing(seal)? {
                Standing::Published => return Err(Errno::NotPermitted.into()),
                Standing::Pending(_) if Breach::NoVoiding.planted() => {}
                Standing::Pending(top) => {
                    mark!("seal: a change voids an unfinished seal");
                    self.delete(top.rank, Key::Marks(top.ino))?;
                }
                Standing::Void => {}
            }
        }
        self.set_marks(node, &[])
    }
}
