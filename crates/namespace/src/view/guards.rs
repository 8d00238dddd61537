//! Which area of the namespace each row belongs to, for as long as lost changes may yet be sent again.

use rankfs_proto::{Entry, Ino, Kind};

use super::{Area, View};
use crate::{
    rows::{self, Key},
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
                None if value.is_some() => return self.host.wait_for_writers(Area::Left),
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
}
