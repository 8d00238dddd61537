//! Sealed trees. Stock FUSE cannot take back what the kernel has cached, but here it never has to, so the kernel
//! keeps [`names`], absent names, attributes, [`listings`], link targets and the pages of [`files`] for good.
//!
//! The mount is not asked about a name that the kernel has cached. So the kernel may keep only the names in directories that
//! everyone may search, and it still asks at each `open` and `opendir`. It keeps no attributes, unless the mount is read-only,
//! or `access` would allow writing.
//! On a tree's own mount it checks everything itself, and only tells of each file that it opens.
//!
//! [`trees`] keeps a removed tree alive while the kernel has it. [`control`] lets its owner seal and remove one.

pub mod control;
mod files;
mod listings;
mod names;
mod trees;

pub use self::trees::own_mount_top;
pub use names::Lookup;
use std::sync::{OnceLock, atomic::AtomicBool};

use parking_lot::Mutex;
use rankfs_client::Held;
use rankfs_fuse::FileHandle;

use self::{
    control::Attempts,
    trees::{AboveRoot, Trees},
};

/// What the kernel names as the opening if it has made none, or if we have kept nothing for it.
pub const NO_OPENING: FileHandle = FileHandle(0);

#[derive(Default)]
pub struct Sealed {
    /// This is a tree's own mount, and the kernel's checks of permissions are all that is needed.
    pub kernel_decides: bool,
    /// The kernel answers `access` by the mode alone. So it must ask for the attributes each time, and that request is refused.
    pub guards_access: bool,
    /// An overlay may have, or have had, a layer on this mount.
    pub may_be_a_layer: AtomicBool,
    trees: Trees,
    held_root: OnceLock<Held>,
    above_root: Mutex<AboveRoot>,
    attempts: Attempts,
}

impl Sealed {
    pub fn new(kernel_decides: bool, guards_access: bool) -> Sealed {
        Sealed { kernel_decides, guards_access, ..Sealed::default() }
    }
}
