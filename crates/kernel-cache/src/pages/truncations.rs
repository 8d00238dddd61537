//! Tells a caller's `ftruncate` from the kernel's own.
//!
//! When a direct or asynchronous write past the kernel's size fails, the kernel cuts the file back to that size, and
//! with it all that other clients have added. Its request is the same as `ftruncate`'s. But only before a caller's does
//! it look for capabilities to remove, by asking for the length of `security.capability`. It asks the same before a
//! few other changes, so each of those uses the *look* up.

use rankfs_fuse::INodeNo;
use serde::{Deserialize, Serialize};

use crate::Kernel;

/// More threads than this do not change one file at once. The oldest notes are of calls that went no further.
const MAX_THREADS: usize = 4096;

/// The threads that have looked, and have yet to ask for their change.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Truncations(Vec<u32>);

impl Kernel {
    pub fn note_look_for_capabilities(&self, id: INodeNo, pid: u32) {
        self.inodes.with(id, |known| known.truncations.add(pid));
        self.note_look_before_a_write(id, pid);
    }

    /// Whether the thread has looked, for the change that it now asks for.
    pub fn use_look_for_capabilities(&self, id: INodeNo, pid: u32) -> bool {
        self.note_look_used(id, pid);
        self.inodes.with(id, |known| known.truncations.take(pid))
    }
}

impl Truncations {
    fn add(&mut self, pid: u32) {
        self.0.retain(|&other| other != pid);
        if self.0.len() == MAX_THREADS {
            self.0.remove(0);
        }
        self.0.push(pid);
    }

    fn take(&mut self, pid: u32) -> bool {
        let found = self.0.iter().position(|&noted| noted == pid);
        found.map(|index| self.0.remove(index)).is_some()
    }
}
