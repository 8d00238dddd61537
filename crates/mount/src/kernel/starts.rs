//! The directories at which a walk may begin: the mount's top, working directories, descriptors and bind mounts.
//!
//! Their attributes are never [lent](crate::loans), so every walk begins with a request. The kernel does not say when a
//! process leaves a directory, so one is *marked* until the kernel has forgotten it, or searches of `/proc` find it unused.

use std::{path::PathBuf, time::Instant};

use fuser::INodeNo;
use rankfs_proto::Name;
use rustc_hash::FxHashSet;

use super::Kernel;
use crate::process;

#[derive(Default)]
pub(super) struct Start {
    /// A process may be in it, or have opened it again.
    in_use: Option<Mark>,
    /// A descriptor with `O_PATH` or a mount may lead there, perhaps by `..`.
    held: Option<Mark>,
    /// The same for each directory in it.
    children_held: Option<Mark>,
    openings: u32,
}

#[derive(Clone, Copy)]
struct Mark {
    at: Instant,
    /// The last search did not find it.
    was_missed: bool,
}

/// What a search has found, by inode number or by path.
pub struct StartsInUse {
    pub began: Instant,
    pub entered: FxHashSet<u64>,
    pub held: FxHashSet<u64>,
    /// None if it is not known.
    pub mounted: Option<FxHashSet<PathBuf>>,
}

impl Start {
    pub fn has_marks(&self) -> bool {
        self.in_use.or(self.held).or(self.children_held).is_some()
    }
}

impl Kernel {
    pub fn is_start(&self, id: INodeNo) -> bool {
        let parent = self.inodes.with(id, |known| {
            let Start { in_use, held, openings, .. } = known.start;
            (in_use.or(held).is_none() && openings == 0 && id != INodeNo::ROOT).then_some(known.found_as.0)
        });
        !parent.is_some_and(|parent| self.inodes.with(parent, |known| known.start.children_held.is_none()))
    }

    pub fn note_entered(&self, id: INodeNo) {
        self.mark(id, |start| &mut start.in_use);
    }

    fn note_held(&self, id: INodeNo) {
        self.mark(id, |start| &mut start.held);
    }

    fn mark(&self, id: INodeNo, which: fn(&mut Start) -> &mut Option<Mark>) {
        self.inodes.with(id, |known| {
            *which(&mut known.start) = Some(Mark { at: Instant::now(), was_missed: false });
            self.marked_starts.lock().insert(id);
        });
        self.take_attributes_back(id);
    }

    /// For a walk that may have ended one step from this directory. Its children's attributes must not be on loan.
    pub fn note_starts_around(&self, id: INodeNo) {
        self.mark(id, |start| &mut start.children_held);
        self.note_held_with_parent(id);
    }

    fn note_held_with_parent(&self, id: INodeNo) {
        self.note_held(id);
        self.position(id).inspect(|position| self.note_held(position.parent));
    }

    /// It may have been a start by its old parent. And `..` leads to the new one, unchecked, from whatever is mounted on it.
    pub(super) fn note_new_parent(&self, id: INodeNo, parent: INodeNo) {
        self.note_held(id);
        self.note_held(parent);
    }

    /// A `.snap` in it that the kernel knows counts as an opening, since `..` leads back from there.
    pub fn count_ways_back(&self, id: INodeNo, change: i32) {
        self.inodes
            .with(id, |known| known.start.openings = known.start.openings.saturating_add_signed(change));
        self.take_attributes_back(id);
    }

    /// A container's runtime mounts on a descriptor with no request, though not on that of an `opendir`.
    pub fn begin_open_start(&self, id: INodeNo, flags: i32) {
        self.inodes.with(id, |known| known.start.openings += 1);
        if is_by_opendir(flags) { self.take_attributes_back(id) } else { self.note_held_with_parent(id) }
    }

    /// The descriptor may have been opened again through `/proc`, with `O_PATH` and so with no request.
    pub fn end_open_start(&self, id: INodeNo, flags: i32, opener: u32) {
        if !is_by_opendir(flags) {
            self.note_held_with_parent(id);
        } else if process::may_hold_a_path(opener) {
            self.mark(id, |start| &mut start.in_use);
        }
        self.inodes.with(id, |known| known.start.openings = known.start.openings.saturating_sub(1));
    }

    /// Says whether any has ended.
    pub fn end_unused_starts(&self, found: &StartsInUse) -> bool {
        let parent = |id: &INodeNo| Some(self.position(*id)?.parent);
        // Only a directory whose node id is its inode number is ever lent.
        let mut held: FxHashSet<_> = found.held.iter().map(|&ino| INodeNo(ino)).collect();
        let mounted = found.mounted.as_ref().and_then(|paths| self.directories_at(paths));
        held.extend(mounted.iter().flatten());
        let marked = Vec::from_iter(self.marked_starts.lock().iter().copied());
        held.extend(marked.iter().filter(|&&id| self.inodes.with(id, |known| known.start.openings > 0)));
        let above_held: FxHashSet<_> = held.iter().filter_map(parent).collect();
        // So that their parents need not vouch for them any more.
        held.iter().chain(&above_held).for_each(|&id| self.note_held(id));
        found.entered.iter().for_each(|&ino| self.note_entered(INodeNo(ino)));

        let mut has_ended_any = false;
        let mut miss = |mark: &mut Option<Mark>| {
            let is_over = |it: &mut Mark| it.at < found.began && std::mem::replace(&mut it.was_missed, true);
            has_ended_any |= mark.take_if(is_over).is_some();
        };
        for id in marked {
            self.inodes.with(id, |known| {
                miss(&mut known.start.in_use);
                if mounted.is_some() {
                    miss(&mut known.start.held);
                    miss(&mut known.start.children_held);
                }
                if !known.start.has_marks() {
                    self.marked_starts.lock().remove(&id);
                }
            });
        }
        has_ended_any
    }

    /// None if the way to one is not known, as during a rename. A path may also end at a file.
    fn directories_at(&self, paths: &FxHashSet<PathBuf>) -> Option<Vec<INodeNo>> {
        let mut found = Vec::new();
        for path in paths {
            let mut at = Some(INodeNo::ROOT);
            for name in path {
                at = self.inodes.directory_at(&(at?, Name::new(name.as_encoded_bytes())));
            }
            found.extend(at);
        }
        Some(found)
    }

    /// Says whether a directory's attributes may be lent, and if so takes it that they are.
    pub fn begin_lending_attributes(&self, id: INodeNo) -> bool {
        // Looked at again, since a new start takes back only what it finds lent.
        !self.is_start(id) && self.inodes.with(id, |known| known.permissions.lend()) && !self.is_start(id)
    }

    /// It takes no lock of the kernel's, and also cancels a loan that is on its way.
    pub fn take_attributes_back(&self, id: INodeNo) {
        self.inodes.with(id, |known| {
            if std::mem::take(&mut known.permissions.are_lent) {
                known.permissions.note_notice();
                self.drop_pending_answers(id);
            }
        });
    }

    pub fn has_lent_attributes(&self, id: INodeNo) -> bool {
        self.inodes.with(id, |known| known.permissions.are_lent)
    }

    /// False if a workaround is counting on further look-ups of this name.
    pub fn is_settled_at(&self, id: INodeNo, place: &(INodeNo, Name)) -> bool {
        !self.is_in_doubt(id) && self.last_occupants.of(place, Some(Instant::now())).is_none()
    }
}

fn is_by_opendir(flags: i32) -> bool {
    const ITS_FLAGS: i32 = libc::O_DIRECTORY | libc::O_NONBLOCK;
    flags & ITS_FLAGS == ITS_FLAGS
}
