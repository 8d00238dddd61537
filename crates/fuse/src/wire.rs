//! The layouts in Linux's `include/uapi/linux/fuse.h`, with that file's names for the fields.

use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

pub const MAJOR: u32 = 7;
/// The first with `FUSE_HAS_SYNCFS`.
pub const MINOR: u32 = 47;
pub const FIRST_MINOR_WITH_PRUNE: u32 = 45;

/// An interrupt's own number is that of its request, with this bit.
pub const INTERRUPT_BIT: u64 = 1;

pub const FATTR_MODE: u32 = 1 << 0;
pub const FATTR_UID: u32 = 1 << 1;
pub const FATTR_GID: u32 = 1 << 2;
pub const FATTR_SIZE: u32 = 1 << 3;
pub const FATTR_ATIME: u32 = 1 << 4;
pub const FATTR_MTIME: u32 = 1 << 5;
pub const FATTR_FH: u32 = 1 << 6;
pub const FATTR_ATIME_NOW: u32 = 1 << 7;
pub const FATTR_MTIME_NOW: u32 = 1 << 8;
pub const GETATTR_FH: u32 = 1 << 0;
pub const READ_LOCKOWNER: u32 = 1 << 1;
pub const EXPIRE_ONLY: u32 = 1 << 0;
pub const LK_FLOCK: u32 = 1 << 0;

pub const NOTIFY_INVAL_INODE: i32 = 2;
pub const NOTIFY_INVAL_ENTRY: i32 = 3;
pub const NOTIFY_STORE: i32 = 4;
pub const NOTIFY_PRUNE: i32 = 9;

/// The derived traits refuse a layout with hidden padding, and the size is the one that C gives.
macro_rules! layouts {
    ($($name:ident, $size:literal { $($field:ident: $type:ty),* $(,)? })*) => {$(
        #[derive(Clone, Copy, Default, FromBytes, Immutable, IntoBytes, KnownLayout)]
        #[repr(C)]
        pub struct $name { $(pub $field: $type),* }
        const _: () = assert!(size_of::<$name>() == $size);
    )*};
}

layouts! {
    InHeader, 40 { len: u32, opcode: u32, unique: u64, nodeid: u64, uid: u32, gid: u32, pid: u32, padding: u32 }
    OutHeader, 16 { len: u32, error: i32, unique: u64 }

    InitIn, 16 { major: u32, minor: u32, max_readahead: u32, flags: u32 }
    InitOut, 64 {
        major: u32, minor: u32, max_readahead: u32, flags: u32, max_background: u16, congestion_threshold: u16,
        max_write: u32, time_gran: u32, max_pages: u16, map_alignment: u16, flags2: u32, unused: [u32; 7],
    }

    BatchForgetIn, 8 { count: u32, dummy: u32 }
    ForgetOne, 16 { nodeid: u64, nlookup: u64 }
    GetattrIn, 16 { getattr_flags: u32, dummy: u32, fh: u64 }
    SetattrIn, 88 {
        valid: u32, padding: u32, fh: u64, size: u64, lock_owner: u64, atime: i64, mtime: i64, ctime: i64,
        atimensec: u32, mtimensec: u32, ctimensec: u32, mode: u32, unused4: u32, uid: u32, gid: u32, unused5: u32,
    }
    MknodIn, 16 { mode: u32, rdev: u32, umask: u32, padding: u32 }
    MkdirIn, 8 { mode: u32, umask: u32 }
    Rename2In, 16 { newdir: u64, flags: u32, padding: u32 }
    OpenIn, 8 { flags: i32, open_flags: u32 }
    CreateIn, 16 { flags: i32, mode: u32, umask: u32, open_flags: u32 }
    TransferIn, 40 { fh: u64, offset: u64, size: u32, transfer_flags: u32, lock_owner: u64, flags: i32, padding: u32 }
    FlushIn, 24 { fh: u64, unused: u32, padding: u32, lock_owner: u64 }
    SetxattrIn, 8 { size: u32, flags: i32 }
    Xattr, 8 { size: u32, padding: u32 }
    FileLock, 24 { start: u64, end: u64, kind: i32, pid: u32 }
    LkIn, 48 { fh: u64, owner: u64, lk: FileLock, lk_flags: u32, padding: u32 }
    FallocateIn, 32 { fh: u64, offset: u64, length: u64, mode: i32, padding: u32 }
    LseekIn, 24 { fh: u64, offset: i64, whence: i32, padding: u32 }

    Attr, 88 {
        ino: u64, size: u64, blocks: u64, atime: i64, mtime: i64, ctime: i64, atimensec: u32, mtimensec: u32,
        ctimensec: u32, mode: u32, nlink: u32, uid: u32, gid: u32, rdev: u32, blksize: u32, flags: u32,
    }
    EntryOut, 128 {
        nodeid: u64, generation: u64, entry_valid: u64, attr_valid: u64, entry_valid_nsec: u32, attr_valid_nsec: u32,
        attr: Attr,
    }
    AttrOut, 104 { attr_valid: u64, attr_valid_nsec: u32, dummy: u32, attr: Attr }
    OpenOut, 16 { fh: u64, open_flags: u32, padding: u32 }
    WriteOut, 8 { size: u32, padding: u32 }
    StatfsOut, 80 {
        blocks: u64, bfree: u64, bavail: u64, files: u64, ffree: u64, bsize: u32, namelen: u32, frsize: u32,
        padding: [u32; 7],
    }
    Dirent, 24 { ino: u64, off: u64, namelen: u32, kind: u32 }

    NotifyInvalInodeOut, 24 { ino: u64, off: i64, len: i64 }
    NotifyInvalEntryOut, 16 { parent: u64, namelen: u32, flags: u32 }
    NotifyStoreOut, 24 { nodeid: u64, offset: u64, size: u32, padding: u32 }
    NotifyPruneOut, 16 { count: u32, padding: u32, spare: u64 }
}
