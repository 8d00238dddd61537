//! Between the kernel's types and ours.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use rankfs_client::file::Region;
use rankfs_fuse::{FileAttr, FileType, INodeNo, LockType, TimeOrNow, Whence};
use rankfs_proto::{
    Core, Counts, Ino, Kind, Timestamp,
    lock::{FileLock, LockFamily, LockMode},
    ops::{SetAttr, SetTime},
};

/// Programs size their reads and writes by it, and each of those is a trip out of the kernel.
const PREFERRED_IO_BYTES: u32 = 128 << 10;
/// The kernel's "to the end of the file".
pub const LAST_OFFSET: u64 = i64::MAX as u64;

const KINDS: [(Kind, FileType); 7] = [
    (Kind::File, FileType::RegularFile),
    (Kind::Directory, FileType::Directory),
    (Kind::Symlink, FileType::Symlink),
    (Kind::Fifo, FileType::NamedPipe),
    (Kind::Socket, FileType::Socket),
    (Kind::CharDevice, FileType::CharDevice),
    (Kind::BlockDevice, FileType::BlockDevice),
];

pub fn file_type(kind: Kind) -> FileType {
    KINDS.iter().find(|pair| pair.0 == kind).expect("every kind is listed").1
}

pub fn kind(file_type: FileType) -> Kind {
    KINDS.iter().find(|pair| pair.1 == file_type).expect("every type is listed").0
}

pub fn region(whence: Whence) -> Region {
    match whence {
        Whence::Data => Region::Data,
        Whence::Hole => Region::Hole,
    }
}

/// For an answer that has no node id. Even the mount's top shows its own number, as it does on any other mount.
pub fn shown(ino: Ino) -> INodeNo {
    INodeNo(ino.shown())
}

pub fn file_attr(id: INodeNo, core: &Core, counts: &Counts) -> FileAttr {
    FileAttr {
        ino: id,
        size: core.shown_size(),
        blocks: core.blocks(),
        atime: system_time(counts.atime),
        mtime: system_time(counts.shown_mtime(core)),
        ctime: system_time(counts.ctime),
        kind: file_type(core.kind),
        perm: core.mode,
        nlink: counts.links,
        uid: core.uid,
        gid: core.gid,
        rdev: core.device(),
        blksize: PREFERRED_IO_BYTES,
    }
}

pub fn set_attr(set: rankfs_fuse::SetAttr, opened: bool) -> SetAttr {
    let time = |time| match time {
        TimeOrNow::Now => SetTime::Now,
        TimeOrNow::SpecificTime(time) => SetTime::To(timestamp(time)),
    };
    SetAttr {
        mode: set.mode.map(|mode| mode.bits()),
        uid: set.uid,
        gid: set.gid,
        size: set.size,
        atime: set.atime.map(time),
        mtime: set.mtime.map(time),
        opened,
        if_version: None,
        min_version: 0,
    }
}

pub fn file_lock(
    family: LockFamily,
    kind: LockType,
    owner: u64,
    pid: u32,
    first: u64,
    last: u64,
) -> FileLock {
    let mode = match kind {
        LockType::Read => LockMode::Shared,
        LockType::Write => LockMode::Exclusive,
        LockType::Unlock => LockMode::Unlock,
    };
    FileLock { family, mode, owner, pid, first, last: if last >= LAST_OFFSET { u64::MAX } else { last } }
}

fn system_time(time: Timestamp) -> SystemTime {
    let whole = Duration::from_secs(time.seconds.unsigned_abs());
    let second = if time.seconds < 0 { UNIX_EPOCH.checked_sub(whole) } else { UNIX_EPOCH.checked_add(whole) };
    second
        .and_then(|second| second.checked_add(Duration::from_nanos(time.nanos.into())))
        .unwrap_or(UNIX_EPOCH)
}

pub fn timestamp(time: SystemTime) -> Timestamp {
    let nanos = match time.duration_since(UNIX_EPOCH) {
        Ok(after) => after.as_nanos() as i128,
        Err(before) => -(before.duration().as_nanos() as i128),
    };
    Timestamp {
        seconds: nanos.div_euclid(1_000_000_000) as i64,
        nanos: nanos.rem_euclid(1_000_000_000) as u32,
    }
}

#[test]
fn times_survive_the_round_trip() {
    for (seconds, nanos) in
        [(0, 0), (-1, 1), (-86_400, 999_999_999), (1 << 33, 5), (i64::MIN, 0), (i64::MAX, 0)]
    {
        assert_eq!(timestamp(system_time(Timestamp { seconds, nanos })), Timestamp { seconds, nanos });
    }
}
