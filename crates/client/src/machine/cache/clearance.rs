//! Getting out of the way of somebody who is clearing a directory.
//!
//! Each name that we have cached costs its remover a round trip to us. So once several have gone that we
//! had not used since fetching them, we give back the others there that we have not used either.
//!
//! The same goes for somebody who links or removes a tree that we have made or read. Inodes that were made together have
//! neighbouring numbers, so once several of one run have been revoked, we give back the rest of that run. A work tree is
//! removed in quite another order than it was made, and so is seen only in the wider runs.

use rankfs_proto::{Ino, Kind, Resource, mark};

use super::{Cached, Slot, Table};

const REVOKES_BEFORE_LEAVING: usize = 8;
/// Looking through this many slots takes about as long as one revoke.
const SLOTS_PER_REVOKE: usize = 16 << 10;

/// Inode numbers that differ only in so many low bits are one run: a few hundred files, or some tens of thousands. Each is
/// given with how many times as many revokes it takes to leave it.
const RUNS: [(u32, usize); 2] = [(16, 3), (10, 1)];

/// Directories are apart, since paths still lead through those whose files are being linked or replaced.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct Run {
    bits: u32,
    number: u64,
    of_directories: bool,
}

impl Run {
    fn of(ino: Ino, kind: Kind, bits: u32) -> Run {
        Run { bits, number: ino.0 >> bits, of_directories: kind == Kind::Directory }
    }
}

impl Slot {
    /// The directory and inode of a file's name that has served no hit lately.
    pub(super) fn idle_name(&self) -> Option<(Ino, Ino)> {
        match self.value {
            Cached::Name { dir, entry: Some(entry), .. } if !self.used && entry.kind != Kind::Directory => {
                Some((dir, entry.handle.ino))
            }
            _ => None,
        }
    }
}

impl Table {
    /// Counts a resource that is about to be revoked, and returns any others that it has dropped as well.
    pub(super) fn make_way(&mut self, resource: Resource) -> Vec<Resource> {
        let mut dropped = self.leave_directory(resource);
        dropped.append(&mut self.leave_run(resource));
        dropped.retain(|&other| other != resource && self.remove(other));
        if !dropped.is_empty() {
            self.invalidations.invalidate_all();
        }
        dropped
    }

    /// A tiny cache has little to lose, and a large one takes long to look through.
    fn revokes_before_leaving(&self) -> usize {
        REVOKES_BEFORE_LEAVING.min(self.capacity / REVOKES_BEFORE_LEAVING)
            + self.slots.len() / SLOTS_PER_REVOKE
    }

    /// The inode whose name or attributes the slot holds.
    fn subject_of(&self, slot: &Slot) -> Option<(Ino, Kind)> {
        Some(match &slot.value {
            Cached::Name { entry: Some(entry), .. } => (entry.handle.ino, entry.kind),
            Cached::Core { ino, core, .. } => (*ino, core.kind),
            Cached::Counts { ino, .. } => match &self.slots.get(&Resource::core(*ino))?.value {
                Cached::Core { core, .. } => (*ino, core.kind),
                _ => return None,
            },
            Cached::Directory(whole) => (whole.ino, Kind::Directory),
            _ => return None,
        })
    }

    fn leave_run(&mut self, resource: Resource) -> Vec<Resource> {
        let Some(slot) = self.slots.get(&resource) else { return Vec::new() };
        let Some((ino, kind)) = self.subject_of(slot) else { return Vec::new() };
        // A directory's counts change wherever anybody works. Idle names are no reason to give up those in use.
        if (kind == Kind::Directory && matches!(slot.value, Cached::Counts { .. }))
            || slot.idle_name().is_some()
        {
            return Vec::new();
        }
        let enough = self.revokes_before_leaving();
        let left = RUNS.into_iter().find_map(|(bits, times)| {
            let run = Run::of(ino, kind, bits);
            let revoked = self.inodes_revoked.entry(run).or_default();
            (revoked.insert(ino) && revoked.len() >= times * enough).then_some(run)
        });
        let Some(run) = left else { return Vec::new() };
        mark!("client: left a run of files that another is working through");
        self.inodes_revoked.remove(&run);
        let is_in_run = |slot: &Slot| match slot.value {
            // Nothing says what they are of, and each could cost a revoke.
            Cached::Unused => true,
            Cached::Counts { ino, .. } if ino.0 >> run.bits != run.number => false,
            _ => self.subject_of(slot).is_some_and(|(ino, kind)| Run::of(ino, kind, run.bits) == run),
        };
        self.slots.iter().filter(|(_, slot)| is_in_run(slot)).map(|(&other, _)| other).collect()
    }

    fn leave_directory(&mut self, resource: Resource) -> Vec<Resource> {
        let enough = self.revokes_before_leaving();
        let Some((dir, _)) = self.slots.get(&resource).and_then(Slot::idle_name) else { return Vec::new() };
        let revokes = self.idle_names_revoked.entry(dir).or_default();
        *revokes += 1;
        if *revokes < enough {
            return Vec::new();
        }
        mark!("client: left a directory that is being cleared");
        self.idle_names_revoked.remove(&dir);
        let files = self.slots.iter().filter(|(other, _)| **other != resource).filter_map(|(&name, slot)| {
            let (_, file) = slot.idle_name().filter(|(of, _)| *of == dir)?;
            Some([name, Resource::core(file), Resource::counts(file)])
        });
        files.flatten().collect()
    }
}
