//! Which area of the namespace each row belongs to, for as long as lost changes may yet be sent again.

use rankfs_proto::{Entry, Ino, Kind};

use super::{Area, ShareKind, View};
use crate::{
    rows::{self, Key, StoredCounts},
    stop::Step,
};

impl View<'_> {
    /// Waits if a lost change may have written this row.
    ///
    /// A directory's own name and permissions change early only under intents on both it and its parent.
    /// So paths still lead through a directory whose writer has died.
    pub(super) fn wait_for_row(&mut self, key: &Key, value: Option<&[u8]>) -> Step<()> {
        let (parent, dir) = match *key {
            Key::Shadow(_) | Key::ShadowName(..) | Key::Locks(_) | Key::Lock(..) | Key::Inode(Ino::ROOT) => {
                return Ok(());
            }
            Key::Entry(parent, _) => match value.and_then(rows::decode::<Entry>) {
                Some(entry) if entry.kind == Kind::Directory => (parent, entry.handle.ino),
                _ => (parent, parent),
            },
            Key::Inode(ino) => match self.whereabouts(ino)? {
                Some(found) => (found.parent, found.scope),
                // A stub. Only an inode with no row at all may be one whose making awaits its replay.
                None if value.is_some() => return Ok(()),
                None => return self.host.wait_for_writers(Area::Unmade(ino)),
            },
            _ => match self.scope(key)? {
                Some(scope) => (scope, scope),
                None => return Ok(()),
            },
        };
        let area = if parent == dir { Area::In(dir) } else { Area::Step { parent, dir } };
        self.host.wait_for_writers(area)
    }

    /// Waits if a transaction's lost share may have changed this row, and its client may have been told so. Such a share
    /// only counts, changes files' names and brings files.
    pub(super) fn wait_for_shares(&mut self, key: &Key, value: Option<&[u8]>) -> Step<()> {
        let (dir, kind) = match *key {
            Key::Entry(dir, _)
                if value.and_then(rows::decode).is_none_or(|it: Entry| it.kind != Kind::Directory) =>
            {
                (Some(dir), ShareKind::Names)
            }
            Key::Inode(ino) if self.whereabouts(ino)?.is_none() => (None, ShareKind::Names),
            Key::Counts(ino) => match self.scope(key)? {
                Some(dir) if dir == ino => (Some(dir), ShareKind::Names),
                _ if value
                    .and_then(rows::decode)
                    .is_some_and(|it: StoredCounts| it.is_of_a_popular_file(false)) =>
                {
                    return Ok(());
                }
                dir => (dir, ShareKind::Counts),
            },
            _ => return Ok(()),
        };
        self.host.wait_for_coordinators(dir, kind)
    }
}
