//! Sealed trees, which never change, and directories whose names are permanent.
//!
//! The sealer marks every inode of a tree and then publishes the seal, in one record at the tree's top. A mark of a
//! published seal refuses every change. A mark of an unpublished one refuses nothing: the change voids that seal.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Attr, Handle, Ino, Name, RankId, name::MAX_NAME};

/// A client names no more files than this in one answer to a census of writers.
pub const MAX_WRITERS: usize = 16 << 10;

/// What sealing has made of an inode.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Seal {
    #[default]
    None,
    /// Some seal has marked it. Only a rank can tell whether that is published, unfinished or void.
    Marked,
    /// The top of a sealed tree. All that is reached through it is sealed too.
    Top,
    /// A top that has lost its name. The tree lasts for as long as any client holds the top.
    Removed,
    /// A directory whose name, owner and mode never change. What is in it can.
    Permanent,
}

impl Seal {
    pub fn is_top(self) -> bool {
        matches!(self, Seal::Top | Seal::Removed)
    }

    pub fn has_marks(self) -> bool {
        self == Seal::Marked || self.is_top()
    }
}

/// One attempt to seal a tree.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealId {
    pub top: Handle,
    /// Never used twice.
    pub serial: u64,
    /// The user who began it. Nobody else may go on with it, since its marks say only that this user owns each inode.
    pub sealer: u32,
}

/// The first four seal a tree. They fail with `Again` if they find the attempt void, and with `Busy` at a directory
/// that is sealed already.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SealStep {
    /// Marks the top, or joins the attempt that the same user has begun there. Another user's is voided. The outcome
    /// is `Sealing`.
    Begin,
    /// Marks a directory whose parent is marked.
    Enter(SealId),
    /// Marks the directory's next few files, and checks that its subdirectories are complete. The outcome is `Sealing`.
    Mark(SealId),
    /// Seals the tree whose top is complete.
    Publish(SealId),
    /// Asks whether a marked file may be opened for writing. If so, it loses its marks.
    OpenForWriting,
    /// Takes the sealed tree with this name out of the directory.
    Remove(Name),
    /// For administrators.
    MakePermanent,
}

/// Which names of a sealed directory are wanted.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Span {
    /// A page of those after this one. It needs read and search permission.
    After(Name),
    /// Just this one. It needs search permission.
    Only(Name),
}

/// It never changes, so it needs no capability.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealedPage {
    /// In the order of their names.
    pub entries: Vec<SealedEntry>,
    /// Where the following page starts.
    pub next: Option<Name>,
}

impl SealedPage {
    /// Whether a name that follows the page's start would be in it.
    pub fn reaches(&self, name: &Name) -> bool {
        self.next.as_ref().is_none_or(|next| name <= next)
    }

    pub fn find(&self, name: &Name) -> Option<&SealedEntry> {
        self.entries.binary_search_by(|entry| entry.name.cmp(name)).ok().map(|at| &self.entries[at])
    }

    /// About how much memory it takes in a cache, with the names that it starts and ends at.
    pub fn bytes(&self) -> usize {
        let entries = self
            .entries
            .iter()
            .map(|it| size_of_val(it) + it.name.len() + it.target.len() + it.attr.core.acls.bytes());
        2 * MAX_NAME + entries.sum::<usize>()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealedEntry {
    pub name: Name,
    /// With the link count and the ctime that it had when it was marked.
    pub attr: Attr,
    /// Empty except for a symlink.
    pub target: Bytes,
}

/// How far a rank has come in its search for a marked file that is open for writing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriterSearch {
    /// Its heir, if it retires, starts afresh.
    pub rank: RankId,
    /// No earlier census will do.
    pub census: u64,
    pub from: Ino,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Writers {
    None,
    Found(Ino),
    /// Ask again with this.
    Searching(WriterSearch),
}
