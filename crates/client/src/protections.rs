//! Linux's rules against links and files that a stranger has planted, or links to a stranger's files.
//!
//! The kernel applies them to a mount's callers. A program of the C library has no kernel in front of it, so its
//! [`Paths`](crate::Paths) apply them, by the settings of its machine.

use std::fs;

use rankfs_proto::{
    Caller, Core, Kind,
    access::{READ, WRITE},
    attr::{SET_GID, SET_UID, STICKY},
};

const WRITABLE_BY_GROUP: u16 = 0o020;
const WRITABLE_BY_ALL: u16 = 0o002;
const RUNNABLE_BY_GROUP: u16 = 0o010;

/// The values of `fs.protected_hardlinks`, `fs.protected_symlinks` and `fs.protected_regular`. By default all are off.
#[derive(Clone, Copy, Default)]
pub struct Protections {
    pub hardlinks: u8,
    pub symlinks: u8,
    pub regular: u8,
}

impl Protections {
    /// One that cannot be read counts as on.
    pub fn of_this_machine() -> Protections {
        let setting = |name| {
            let text = fs::read_to_string(format!("/proc/sys/fs/protected_{name}"));
            text.ok().and_then(|text| text.trim().parse().ok()).unwrap_or(1)
        };
        Protections {
            hardlinks: setting("hardlinks"),
            symlinks: setting("symlinks"),
            regular: setting("regular"),
        }
    }

    pub(crate) fn allow_link(self, caller: &Caller, file: &Core) -> bool {
        let gives_rights = file.mode & SET_UID != 0
            || file.mode & (SET_GID | RUNNABLE_BY_GROUP) == SET_GID | RUNNABLE_BY_GROUP;
        self.hardlinks == 0
            || caller.owns(file)
            || file.kind == Kind::File && !gives_rights && caller.may(READ | WRITE, file).is_ok()
    }

    /// For a symbolic link at the end of a path. Root is not exempt.
    pub(crate) fn allow_following(self, caller: &Caller, dir: &Core, link: &Core) -> bool {
        self.symlinks == 0
            || dir.mode & STICKY == 0
            || dir.mode & WRITABLE_BY_ALL == 0
            || is_trusted(caller, dir, link)
    }

    /// Whether `O_CREAT` may open only [trusted](is_trusted) files in this directory.
    pub(crate) fn guard_creation_in(self, dir: &Core) -> bool {
        let writers = match self.regular {
            0 => 0,
            1 => WRITABLE_BY_ALL,
            _ => WRITABLE_BY_ALL | WRITABLE_BY_GROUP,
        };
        dir.mode & STICKY != 0 && dir.mode & writers != 0
    }
}

/// Whether it belongs to the caller, or to the directory's owner.
pub(crate) fn is_trusted(caller: &Caller, dir: &Core, node: &Core) -> bool {
    [caller.uid, dir.uid].contains(&node.uid)
}
