//! Taking a new time of access into whatever is cached of its inode. See `rankfs_proto::atime`.

use rankfs_proto::{Counts, Ino, Resource, Timestamp};

use super::{Cached, Table};

impl Table {
    pub fn set_atime(&mut self, node: Ino, atime: Timestamp) {
        let home = self.home_of(node).unwrap_or(node);
        for resource in [Resource::counts(node), Resource::directory(home)] {
            if let Some(counts) =
                self.slots.get_mut(&resource).and_then(|slot| counts_in(&mut slot.value, node))
            {
                counts.atime = atime;
                self.losses.note(resource);
            }
        }
    }
}

fn counts_in(value: &mut Cached, node: Ino) -> Option<&mut Counts> {
    match value {
        Cached::Counts { ino, counts, .. } if *ino == node => counts.as_mut(),
        Cached::Directory(whole) => {
            if whole.ino == node {
                return whole.counts.as_mut();
            }
            let at = whole.files.binary_search_by_key(&node, |file| file.ino).ok()?;
            whole.files[at].counts.as_mut()
        }
        _ => None,
    }
}
