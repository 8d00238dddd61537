//! Giving back what a change will touch along with the change, which saves the rank a revoke.
//! This is only a guess: the rank revokes whatever is left out.
//!
//! A listing or a whole directory is not given back for one name. `rm -r` and `cp -al` list a directory and then change
//! one thing after another there, and would have to ask for each. So what the change can touch is struck out, and the
//! rest is kept. That is no guess, and is done only where the change cannot reach anything else in it.

use rankfs_proto::{
    Entry, Ino, Kind, Name, Resource, mark,
    ops::{Change, Expected},
};
use smallvec::SmallVec;

use super::{Cached, Table, Touched};

type Resources = SmallVec<[Resource; 6]>;

impl Table {
    /// Drops the resources that we hold and that the change will touch, until its `learn_reply`.
    pub fn release_for(&mut self, change: &Change) -> Touched {
        self.note_new_name(change);
        if self.slots.is_empty() {
            return Touched::default();
        }
        let mut touched = Touched { released: self.touched_by(change), ..Touched::default() };
        self.strike_out(change, &mut touched);
        self.keep_counts_in_use(change, &mut touched);
        touched.released.retain(|resource| !touched.kept.contains(resource) && self.remove(*resource));
        touched.all().for_each(|resource| self.invalidations.change_sent(resource));
        touched
    }

    fn strike_out(&mut self, change: &Change, touched: &mut Touched) {
        let (name, file) = match change {
            Change::Make { dir, name, .. }
            | Change::Unlink { dir, name, .. }
            | Change::Rmdir { dir, name, .. } => (Some((dir.ino, name)), None),
            Change::Link { file, dir, name } => (Some((dir.ino, name)), Some(file.ino)),
            Change::SetAttr { node, .. }
            | Change::SetXattr { node, .. }
            | Change::Write { file: node, .. } => (None, Some(node.ino)),
            _ => return,
        };
        if let Some((file, home)) = file.and_then(|file| Some((file, self.home_of(file)?))) {
            self.keep(Resource::directory(home), touched, |value| {
                let Cached::Directory(whole) = value else { return false };
                whole.forget_file(file);
                whole.ino == home
            });
        }
        let Some((dir, name)) = name else { return };
        for resource in [Resource::directory(dir), Resource::counts(dir)] {
            self.keep(resource, touched, |value| match value {
                Cached::Directory(whole) if whole.ino == dir => {
                    // A file that we have given the name since was forgotten when we did.
                    let named = whole.listing.as_listed(name).map(|entry| entry.handle.ino);
                    named.into_iter().chain(file).for_each(|file| whole.forget_file(file));
                    whole.counts = None;
                    whole.listing.strike_out(name)
                }
                Cached::Counts { ino, counts, listing: Some(listing) } if *ino == dir => {
                    *counts = None;
                    listing.strike_out(name)
                }
                _ => false,
            });
        }
    }

    /// The reply brings a directory's new counts if we keep their capability. That is worth while if the old ones were used.
    fn keep_counts_in_use(&mut self, change: &Change, touched: &mut Touched) {
        let Some(dir) = change.only_directory() else { return };
        let resource = Resource::counts(dir);
        if !touched.kept.contains(&resource)
            && self.slots.get_mut(&resource).is_some_and(|slot| std::mem::take(&mut slot.used))
        {
            self.keep(resource, touched, |value| match value {
                Cached::Counts { ino, counts, listing } if *ino == dir => {
                    *listing = None;
                    counts.take().is_some()
                }
                _ => false,
            });
        }
    }

    /// Keeps a resource through a change, if `strike_out` says that what is left of its value will still be true.
    fn keep(
        &mut self,
        resource: Resource,
        touched: &mut Touched,
        strike_out: impl FnOnce(&mut Cached) -> bool,
    ) {
        let Some(slot) = self.slots.get_mut(&resource) else { return };
        self.weight -= slot.value.weight();
        self.losses.note(resource);
        let is_kept = strike_out(&mut slot.value);
        self.weight += slot.value.weight();
        touched.kept.retain(|kept| *kept != resource);
        if is_kept {
            mark!("client: keeps a listing through its own change");
            touched.kept.push(resource);
        }
    }

    fn touched_by(&mut self, change: &Change) -> Resources {
        let mut resources = Resources::new();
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
            Change::Unlink { dir, name, .. } | Change::Rmdir { dir, name, .. } => {
                self.removal(dir.ino, name, &mut resources)
            }
            Change::Rename { from_dir, from_name, to_dir, to_name, expected: [source, _], .. } => {
                resources.extend(name_resources(from_dir.ino, from_name));
                self.removal(to_dir.ino, to_name, &mut resources);
                let moved = match *source {
                    Expected::Node(ino, _) => Some(ino),
                    _ => self.entry(from_dir.ino, from_name).flatten().map(|entry| entry.handle.ino),
                };
                if let Some(moved) = moved {
                    resources.push(Resource::counts(moved));
                    if from_dir != to_dir {
                        resources.push(Resource::core(moved));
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
            | Change::UseProgram { .. }
            | Change::Seal { .. }
            | Change::Move { .. }
            | Change::QuotaTop { .. }
            | Change::Spread { .. } => {}
        }
        resources
    }

    fn removal(&mut self, dir: Ino, name: &Name, resources: &mut Resources) {
        resources.extend(name_resources(dir, name));
        if let Some(Entry { handle, kind }) = self.entry(dir, name).flatten() {
            resources.push(Resource::counts(handle.ino));
            resources.extend((kind == Kind::Directory).then(|| Resource::directory(handle.ino)));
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
