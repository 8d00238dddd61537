//! What the kernel keeps of its own, and the workarounds that stop it from giving wrong answers with that.
//!
//! The kernel assumes that every change passes through it, and stock FUSE has few ways to tell it of another
//! client's. The rest of the mount sees only [`Kernel`], which it tells what it is about to answer.
//!
//! | The kernel keeps | Which goes wrong as | Remedy |
//! |---|---|---|
//! | A file's pages and its size | Old contents, zeros, or stores that are lost or undo others' writes | [`pages`] |
//! | A running program's rights | Another user's code that runs with them | [`programs`] |
//! | A size from before a failed write | A truncation that nobody asked for | [`truncations`] |
//! | A file's link count | ENOENT from `link` | [`links`] and [`stand_ins`] |
//! | What a change's look-ups found | Two renames that both succeed, or a living directory that is dead | [`lookups`] and [`stand_ins`] |
//! | A mode and an owner | A call that is judged by the old ones | [`permissions`] |
//! | An access control list | `fgetxattr` shows the old one | [`acls`] |
//! | An entry, while it is renamed | ENOENT from `getcwd`, or an open file that seems deleted | [`departures`] |
//! | One place for each directory | An old `..`, a refused `rename`, or mounts that are detached | [`directories`] and [`moves`] |
//! | An entry for each name of a file | A bind that is detached, or ESTALE in an overlay | [`file_entries`] |
//! | A name that it has just looked up | ESTALE for a file that was replaced meanwhile | [`stale`] |
//! | A file that it uses without opening it | ESTALE once that has been replaced and purged | [`unlinked`] |
//! | The names of a sealed tree | Space that its removal does not free | [`sealed`] |
//!
//! Some remedies need calls on the mount itself, which the [`helper`] makes. When a mount is handed to a new process, its [`chores`] must
//! end first, and its tables go along as [`parts`].
//!
//! No workaround grants access, and none makes a caller wait for what another process does in its own time.

pub mod chores;
pub mod helper;
pub mod mount_table;
pub mod names;
pub mod nodes;
pub mod pages;
pub mod parts;
pub mod readers;
pub mod release;
mod reserve;

use std::{
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Instant,
};

use parking_lot::Mutex;
use rankfs_callers as callers;
use rankfs_client::Client;
use rankfs_fuse::{INodeNo, InitFlags, Notifier, Readers};
use rankfs_proto::{Attr, Core, Counts, Handle, Name};

pub use self::{
    names::moves::alias_of,
    nodes::{
        directories::Position,
        epoch::Epoch,
        sealed::{Role, SealedNode, Tree},
    },
    pages::{
        DROPS_WAIT_FOR_WRITE_BACKS, FMODE_EXEC, MAY_LOSE_A_RINGS_POSITION, Opening, PATIENCE_UNDER_A_LOCK,
        PageCache, Pages, Placement, SpillFile,
        programs::{PrivilegedProgram, Privileges},
    },
};
use self::{
    names::{
        departures::{Departures, LastOccupants},
        lookups::LastLookups,
        stale::{Obstacles, ToldStale},
        stand_ins::StandIns,
    },
    nodes::{file_entries::FileEntries, inodes::Inodes},
    pages::Originals,
};
use crate::helper::Helper;
pub use crate::helper::{DIRECTORY as HELPER_DIRECTORY, HELPER_COMMAND, HelperLookup, run_helper};
use crate::parts::Parts;

/// The kernel also reads this much around each fault in a mapping, so more would slow random access. See journal 201.
pub const READ_AHEAD_BYTES: u32 = 512 << 10;

pub struct Kernel {
    pub epoch: Epoch,
    inodes: Inodes,
    file_entries: FileEntries,
    last_lookups: LastLookups,
    stand_ins: StandIns,
    departures: Departures,
    last_occupants: LastOccupants,
    told_stale: ToldStale,
    told_to_walk: ToldStale,
    /// The threads whose look-ups may have failed to [move](moves) a directory.
    moving: ToldStale,
    obstacles: Obstacles,
    /// When a check last gave up waiting for a directory's own rank.
    waited_in_vain_at: Mutex<Option<Instant>>,
    working_directories: Arc<names::unlinked::Search>,
    pub helper: Helper,
    originals: Originals,
    notifier: OnceLock<Notifier>,
    readers: OnceLock<Arc<Readers>>,
    /// A file that is opened to go round the page cache can still have a shared mapping.
    maps_direct_files: AtomicBool,
    /// As it was mounted, or as the helper's last touch found it.
    is_read_only: AtomicBool,
}

/// A directory and a name in it.
pub type Place<'a> = (INodeNo, &'a [u8]);

/// An inode that the kernel is about to learn of.
pub struct Found {
    pub dir: INodeNo,
    pub name: Name,
    pub handle: Handle,
    pub core: Core,
    pub counts: Option<Counts>,
    pub node: Node,
}

/// Which of the kernel's inodes a name is to lead to.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Node {
    /// The one that every caller shares.
    Shared,
    /// A new one with the same attributes. It is a directory's stand-in.
    Private,
    /// One for this name in a sealed tree, whose attributes no change through the file's other names can reach.
    Sealed,
    /// One that is good only for removing the name. See [`stand_ins`].
    StandIn,
    /// What has just left this name. See [`departures`].
    Departed(INodeNo),
    /// The directory that the kernel has under another parent, from which it will try to [move](moves) it.
    Moved(INodeNo),
    /// The directory in which the [`helper`] finds files by number.
    HelperDirectory,
}

impl Found {
    pub fn new(dir: INodeNo, name: Name, attr: Attr) -> Found {
        let Attr { handle, core, counts } = attr;
        Found { dir, name, handle, core, counts: Some(counts), node: Node::Shared }
    }
}

impl Kernel {
    #[cfg(test)]
    pub fn new(root: Handle, mount_point: std::path::PathBuf) -> Kernel {
        Kernel::with(root, Helper::new(mount_point, Helper::new_secret()), SpillFile::open())
    }

    pub fn with(root: Handle, helper: Helper, spill: SpillFile) -> Kernel {
        let inodes = Inodes::new(root);
        Kernel {
            epoch: inodes.epoch.clone(),
            inodes,
            file_entries: FileEntries::default(),
            last_lookups: LastLookups::new(),
            waited_in_vain_at: Mutex::default(),
            stand_ins: StandIns::default(),
            departures: Departures::default(),
            last_occupants: LastOccupants::default(),
            told_stale: ToldStale::default(),
            told_to_walk: ToldStale::default(),
            moving: ToldStale::default(),
            obstacles: Obstacles::default(),
            working_directories: Arc::default(),
            helper,
            originals: Originals::new(spill),
            notifier: OnceLock::new(),
            readers: OnceLock::new(),
            maps_direct_files: AtomicBool::new(false),
            is_read_only: AtomicBool::new(false),
        }
    }

    pub fn spill_file(&self) -> &SpillFile {
        &self.originals.spill
    }

    pub fn is_at_rest(&self) -> bool {
        self.originals.is_at_rest()
    }

    pub fn pass(&self, parts: &mut Parts, client: &Client) {
        #[rustfmt::skip]
        let Kernel {
            inodes, file_entries, originals, last_lookups, stand_ins, departures, last_occupants, told_stale, told_to_walk, moving,
            obstacles, maps_direct_files, is_read_only,
            // The successor has its own.
            epoch: _, helper: _, notifier: _, readers: _,
            // These only save it time.
            waited_in_vain_at: _, working_directories: _,
        } = self;
        inodes.pass(parts, [("originals", originals.as_table()), ("file entries", file_entries.table())]);
        last_lookups.pass(parts);
        stand_ins.pass(parts);
        obstacles.pass(parts, client);
        parts.aged_table("departures", &departures.0);
        parts.aged_table("last occupants", &last_occupants.0);
        told_stale.pass("told stale", parts);
        told_to_walk.pass("told to walk", parts);
        moving.pass("moving", parts);
        parts.flag("maps direct files", maps_direct_files);
        parts.flag("is read-only", is_read_only);
        names::moves::pass_alias_key(parts);
    }

    /// Must be called before the first request is served.
    pub fn connect(&self, notifier: Notifier, readers: Arc<Readers>) {
        self.readers.get_or_init(|| readers);
        self.notifier.get_or_init(|| notifier);
    }

    pub fn note_read_only(&self, is_read_only: bool) {
        self.is_read_only.store(is_read_only, Relaxed);
    }

    pub fn note_capabilities(&self, offered: InitFlags) {
        self.maps_direct_files.store(offered.contains(InitFlags::FUSE_DIRECT_IO_ALLOW_MMAP), Relaxed);
    }

    /// For a notice that waits for our own answers. If the mount is killed meanwhile, only the helper can end that wait.
    fn waiting_notifier(&self) -> Option<Notifier> {
        self.notifier.get().cloned()
    }

    /// Makes the kernel drop every answer about this inode's attributes that it has asked for and not yet taken
    /// in. The caller that asked is still shown its answer.
    pub fn drop_pending_answers(&self, id: INodeNo) {
        // A negative offset leaves the pages alone, and so waits for nothing.
        _ = self.notifier.get().map(|notifier| notifier.inval_inode(id, -1, 0));
    }
}
