//! Giving back what a change will touch along with the change, which saves the rank a revoke.
//! This is only a guess: the rank revokes whatever is left out.

use rankfs_proto::{Entry, Ino, Kind, Name, Resource, ops::Change};

use super::{Released, Table};

impl Table {
    /// Drops the resources that we hold and that the change will touch, until its `learn_reply`.
    pub fn release_for(&mut self, change: &Change) -> Released {
        self.note_new_name(change);
        let mut resources = if self.slots.is_empty() { Released::new() } else { self.touched_by(change) };
        resources.retain(|resource| self.remove(*resource));
        resources.iter().for_each(|&resource| self.invalidations.change_sent(resource));
        resources
    }

    fn touched_by(&mut self, change: &Change) -> Released {
        let mut resources = Released::new();
        if let Change::Make { dir, .. }
        | Change::Unlink { dir, .. }
        | Change::Rmdir { dir, .. }
        | Change::Link { dir, .. }
        | Change::Rename { from_dir: dir, .. } = change
        {
            self.directories.note_change(dir.ino);
            resources.push(Resource::directory(dir.ino));
        }
        match change {
            Change::Make { dir, name, .. } => resources.extend(name_resources(dir.ino, name)),
            Change::Unlink { dir, name } | Change::Rmdir { dir, name } => {
                self.removal(dir.ino, name, &mut resources)
            }
            Change::Rename { from_dir, from_name, to_dir, to_name, .. } => {
                resources.extend(name_resources(from_dir.ino, from_name));
                self.removal(to_dir.ino, to_name, &mut resources);
                if let Some(Entry { handle, kind }) = self.entry(from_dir.ino, from_name).flatten() {
                    resources.push(Resource::counts(handle.ino));
                    let reparented = kind == Kind::Directory && from_dir.ino != to_dir.ino;
                    if reparented || from_dir.rank != to_dir.rank {
                        resources.push(Resource::core(handle.ino));
                    }
                }
            }
            Change::Link { file, dir, name } => {
                resources.extend(name_resources(dir.ino, name));
                resources.push(Resource::counts(file.ino));
            }
            Change::SetAttr { node, .. }
            | Change::SetXattr { node, .. }
            | Change::Write { file: node, .. } => {
                let home = self.home_of(node.ino).unwrap_or(node.ino);
                resources.extend([
                    Resource::core(node.ino),
                    Resource::counts(node.ino),
                    Resource::directory(home),
                ]);
            }
            Change::ReserveBlocks { .. }
            | Change::ReleaseBlocks { .. }
            | Change::Lock { .. }
            | Change::Seal { .. }
            | Change::Move { .. }
            | Change::Spread { .. } => {}
        }
        resources
    }

    fn removal(&mut self, dir: Ino, name: &Name, resources: &mut Released) {
        resources.extend(name_resources(dir, name));
        if let Some(Entry { handle, kind }) = self.entry(dir, name).flatten() {
            resources.push(Resource::counts(handle.ino));
            // The core of a file with other names stays valid, and is worth keeping.
            if kind == Kind::Directory || self.attr(handle.ino).is_some_and(|attr| attr.counts.links <= 1) {
                resources.push(Resource::core(handle.ino));
            }
        }
    }
}

fn name_resources(dir: Ino, name: &Name) -> [Resource; 2] {
    [Resource::name(dir, name), Resource::counts(dir)]
}
