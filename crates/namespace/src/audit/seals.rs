//! Which directories lie in a sealed tree. All that such a directory names must have the tree's mark, or it is not shown.
//!
//! No fact about an inode tells what is above it, so this is gathered from the rows before any inode is judged.

use rankfs_proto::{
    Ino,
    seal::{Seal, SealId},
};
use rustc_hash::FxHashMap;

use crate::rows::{Key, Mark, Place, decode};

/// The directories that have been marked, whether or not their seal was published.
#[derive(Default)]
pub struct MarkedDirectories(FxHashMap<Ino, Marked>);

struct Marked {
    parent: Ino,
    is_top: bool,
    seal: Option<SealId>,
}

/// Each directory of a published tree, with that tree's seal.
pub type SealedDirectories = FxHashMap<Ino, SealId>;

impl MarkedDirectories {
    /// An inode's rows must come in the order of their keys.
    pub fn see(&mut self, key: &[u8], value: &[u8]) {
        match Key::decode(key) {
            Some(Key::Inode(ino)) => {
                if let Some(Place::Here(inode)) = decode(value)
                    && inode.directory.is_some()
                    && inode.core.seal.has_marks()
                {
                    let is_top = inode.core.seal == Seal::Top;
                    self.0.insert(ino, Marked { parent: inode.parent, is_top, seal: None });
                }
            }
            Some(Key::Marks(ino)) => {
                if let Some(dir) = self.0.get_mut(&ino) {
                    dir.seal = decode::<Vec<Mark>>(value).and_then(|marks| Some(marks.last()?.seal));
                }
            }
            _ => {}
        }
    }

    pub fn merge(&mut self, other: MarkedDirectories) {
        self.0.extend(other.0);
    }

    /// It leaves out what lies below a directory that has lost its mark. That one is reported.
    pub fn sealed(self) -> SealedDirectories {
        let mut children = FxHashMap::<Ino, Vec<Ino>>::default();
        for (&ino, dir) in self.0.iter().filter(|(_, dir)| !dir.is_top) {
            children.entry(dir.parent).or_default().push(ino);
        }
        let tops = self.0.iter().filter(|(_, dir)| dir.is_top);
        let mut reached = Vec::from_iter(tops.filter_map(|(&top, dir)| Some((top, dir.seal?))));
        let mut sealed = SealedDirectories::default();
        while let Some((dir, seal)) = reached.pop() {
            sealed.insert(dir, seal);
            reached.extend(children.remove(&dir).into_iter().flatten().map(|child| (child, seal)));
        }
        sealed
    }
}
