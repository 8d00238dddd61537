//! The directories at which a walk may begin: the mount's top, working directories, descriptors and bind mounts.
//!
//! Their attributes are never [lent](crate::loans), so every walk begins with a request. The kernel does not say when a
//! process leaves a directory, so one stays a start until the kernel has forgotten it.

use fuser::INodeNo;
use rankfs_proto::Name;

use super::Kernel;

#[derive(Default)]
pub(super) struct Start {
    pub is_one: bool,
    /// Each directory in it may be one.
    are_children: bool,
}

impl Kernel {
    pub fn is_start(&self, id: INodeNo) -> bool {
        let parent = self
            .inodes
            .with(id, |known| (!known.start.is_one && id != INodeNo::ROOT).then_some(known.found_as.0));
        !parent.is_some_and(|parent| self.inodes.with(parent, |known| !known.start.are_children))
    }

    pub fn note_start(&self, id: INodeNo) {
        if self.inodes.with(id, |known| !std::mem::replace(&mut known.start.is_one, true)) {
            self.take_attributes_back(id);
        }
    }

    /// For a walk that may have ended one step from this directory. Its children's attributes must not be on loan.
    pub fn note_starts_around(&self, id: INodeNo) {
        self.inodes.with(id, |known| known.start.are_children = true);
        self.note_start(id);
        self.position(id).inspect(|position| self.note_start(position.parent));
    }

    /// It may have been a start by its old parent. And `..` leads to the new one, unchecked, from whatever is mounted on it.
    pub(super) fn note_new_parent(&self, id: INodeNo, parent: INodeNo) {
        self.note_start(id);
        self.note_start(parent);
    }

    /// Its descriptor can be opened again through `/proc`, with no request. A container's runtime also mounts on one in that
    /// way, though not on that of an `opendir`, and `..` then leads to the parent.
    pub fn note_opened_start(&self, id: INodeNo, flags: i32) {
        const AS_BY_OPENDIR: i32 = libc::O_DIRECTORY | libc::O_NONBLOCK;
        self.note_start(id);
        if flags & AS_BY_OPENDIR != AS_BY_OPENDIR {
            self.position(id).inspect(|position| self.note_start(position.parent));
        }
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
        !self.is_in_doubt(id) && self.last_occupants.of(place, Some(std::time::Instant::now())).is_none()
    }
}
