//! An inode's attributes, in two halves that are locked and cached apart.

mod stored;

use serde::{Deserialize, Serialize};

use crate::{Handle, Timestamp, acl::Acls, quota::Trees, seal::Seal};

pub const SET_UID: u16 = 0o4000;
pub const SET_GID: u16 = 0o2000;
pub const STICKY: u16 = 0o1000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Kind {
    File,
    Directory,
    Symlink,
    Fifo,
    Socket,
    CharDevice,
    BlockDevice,
}

impl Kind {
    /// Its `S_IF*` bits in a POSIX mode.
    pub fn type_bits(self) -> u32 {
        match self {
            Kind::Fifo => 0o010000,
            Kind::CharDevice => 0o020000,
            Kind::Directory => 0o040000,
            Kind::BlockDevice => 0o060000,
            Kind::File => 0o100000,
            Kind::Symlink => 0o120000,
            Kind::Socket => 0o140000,
        }
    }
}

/// The half that a path walk or an open needs. Links and new entries leave it alone, so it stays
/// cached however busy the inode is.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "stored::StoredCore", into = "stored::StoredCore")]
pub struct Core {
    pub kind: Kind,
    /// Permission bits, with set-id and sticky.
    pub mode: u16,
    pub uid: u32,
    pub gid: u32,
    /// A device's number. For a regular file it is zero, [`UNNAMED`], [`EXPIRED`], [`SUPERSEDED`], [`LOG`] or [`WAS_RUNNING`]. A directory
    /// has [when it was moved](Core::moved_at) here.
    pub rdev: u32,
    /// Zero for a directory.
    pub size: u64,
    /// How many of a file's bytes lie in holes. It may be too small, and is never too large.
    pub holes: u64,
    /// Rises by one with each write or truncation, and never falls.
    pub version: u64,
    /// Apart from its access lists.
    pub has_xattrs: bool,
    pub acls: Acls,
    pub seal: Seal,
    pub trees: Trees,
}

/// Marks a file that was made without a name, as by `O_TMPFILE`, and may still be given its first.
pub const UNNAMED: u32 = u32::MAX;
/// Marks a file whose last name `rankfs find --delete` has removed, on the grounds that nobody used it. Nobody may
/// begin to, so to every request it is gone already.
pub const EXPIRED: u32 = u32::MAX - 1;
/// The same for one that an import has replaced. It can still be read, as through a bind mount, but not opened for writing.
pub const SUPERSEDED: u32 = u32::MAX - 2;
/// Marks a symbolic link of root's that [a user has put](Core::is_planted_by) where root's commands would trust it.
pub const PLANTED: u32 = u32::MAX - 3;
/// Marks a [log](Core::is_log).
pub const LOG: u32 = u32::MAX - 4;
/// Marks a program that lost its execute bits while some client had the lock to run it.
pub const WAS_RUNNING: u32 = u32::MAX - 5;

impl Core {
    pub fn is_executable_file(&self) -> bool {
        self.kind == Kind::File && self.mode & 0o111 != 0
    }

    pub fn may_be_running(&self) -> bool {
        self.is_executable_file() || (self.kind, self.rdev) == (Kind::File, WAS_RUNNING)
    }

    /// Whether a holder of release 0.3.0 has let one client buffer its appends, and no other has changed the contents since.
    pub fn is_log(&self) -> bool {
        (self.kind, self.rdev) == (Kind::File, LOG)
    }

    pub fn has_set_id(&self) -> bool {
        self.mode & (SET_UID | SET_GID) != 0
    }

    pub fn is_expired(&self) -> bool {
        (self.kind, self.rdev) == (Kind::File, EXPIRED)
    }

    /// When a directory last changed parents, in seconds since 1970 and rounded up. Its times do not keep that, and the files
    /// below it show nothing of it, so a purge could not otherwise tell that they have only just arrived.
    pub fn moved_at(&self) -> Option<i64> {
        (self.kind == Kind::Directory && self.rdev != 0).then_some(self.rdev.into())
    }

    /// Without the marks that other kinds of inode keep in that field.
    pub fn device(&self) -> u32 {
        if matches!(self.kind, Kind::CharDevice | Kind::BlockDevice) { self.rdev } else { 0 }
    }

    /// Whether it gets the mark [`PLANTED`] if this user gives it a name in that directory.
    pub fn is_planted_by(&self, user: u32, dir: &Core) -> bool {
        (self.kind, self.uid, dir.uid) == (Kind::Symlink, 0, 0) && user != 0 && dir.mode & STICKY != 0
    }

    pub fn is_unnamed(&self) -> bool {
        (self.kind, self.rdev) == (Kind::File, UNNAMED)
    }

    /// An overlay's note that a lower layer's name is gone. It opens no device, so anybody may make one.
    pub fn is_whiteout(&self) -> bool {
        (self.kind, self.rdev) == (Kind::CharDevice, 0)
    }

    /// Empty, and owned by root.
    pub fn new(kind: Kind, mode: u16) -> Core {
        Core {
            kind,
            mode,
            uid: 0,
            gid: 0,
            rdev: 0,
            size: 0,
            holes: 0,
            version: 0,
            has_xattrs: false,
            acls: Acls::default(),
            seal: Seal::None,
            trees: Trees::default(),
        }
    }

    /// The file got its size from an import, and has never been written. Its bytes are unknown, not zeros.
    pub fn lacks_contents(&self) -> bool {
        self.kind == Kind::File && self.size > 0 && self.version == 0
    }

    /// `st_size`. A file that lacks its contents is shown one byte short, like a copy that was broken off, so that no tool
    /// takes it for whole. It is never shown empty, since it would then read as that with no error.
    pub fn shown_size(&self) -> u64 {
        match self.size {
            size if !self.lacks_contents() => size,
            1 => 2,
            size => size - 1,
        }
    }

    /// Puts in a size that the rank does not have yet. A new file must not look for that as if it lacked its contents.
    pub fn anticipate_size(&mut self, size: u64) {
        let has_contents = !self.lacks_contents();
        self.size = size;
        self.version += u64::from(has_contents && self.lacks_contents());
    }

    /// Gives a file a new size, after a change that has added `gained` bytes to its extents. The rest of any growth is a hole.
    pub fn resize(&mut self, size: u64, gained: i64) {
        let stored = self.size.saturating_sub(self.holes).saturating_add_signed(gained);
        (self.size, self.holes) = (size, size.saturating_sub(stored));
    }

    /// `st_blocks`. Only an empty file has none. GNU tar takes any other without blocks for one hole and does not look
    /// again, so it would miss bytes that are still in a mapping.
    pub fn blocks(&self) -> u64 {
        self.size.saturating_sub(self.holes).max(self.size.min(1)).div_ceil(512)
    }
}

/// The half whose changes commute.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Counts {
    pub links: u32,
    /// How many names a directory holds.
    pub entries: u64,
    pub atime: Timestamp,
    pub mtime: Timestamp,
    pub ctime: Timestamp,
}

impl Counts {
    /// The `st_mtime` of an inode with this core. Copiers skip a file that has its source's size and time, or a later time,
    /// and may then remove the source. So one that lacks its contents shows the start of 1970, or a day before its source if that is earlier.
    pub fn shown_mtime(&self, core: &Core) -> Timestamp {
        const A_DAY: i64 = 86_400;
        match core.lacks_contents() {
            true => Timestamp { seconds: self.mtime.seconds.saturating_sub(A_DAY).min(0), nanos: 0 },
            false => self.mtime,
        }
    }

    /// Stamps a write with the time when the program made it, so that `close` moves no time that `fstat` has shown.
    /// If the file has changed since, or the writer's clock is behind, the times still move, but never backwards.
    /// They always move, so that no two contents have the same times. An mtime beyond the ctime was set by hand, and
    /// does not outlast a write.
    pub fn note_write(&mut self, at: Timestamp) {
        let after = |time: Timestamp| if time < at { at } else { time.next() };
        self.mtime = if self.ctime < at { at } else { after(self.mtime.min(self.ctime)) };
        self.ctime = after(self.ctime);
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Attr {
    pub handle: Handle,
    pub core: Core,
    pub counts: Counts,
}

/// What a name refers to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Entry {
    pub handle: Handle,
    pub kind: Kind,
}

#[test]
fn a_write_that_arrives_late_still_replaces_an_mtime_in_the_future() {
    let [written, changed, next_year] = [9, 10, 31_536_000].map(|seconds| Timestamp { seconds, nanos: 0 });
    let mut counts = Counts { mtime: next_year, ctime: changed, ..Counts::default() };
    counts.note_write(written);
    assert_eq!((counts.mtime, counts.ctime), (changed.next(), changed.next()));
}

#[test]
fn no_two_writes_leave_the_same_times() {
    let (mut counts, at) = (Counts::default(), Timestamp { seconds: 9, nanos: 0 });
    let times = [at.earlier_by(100_000), at.earlier_by(100_000), at, at].map(|at| {
        counts.note_write(at);
        (counts.mtime, counts.ctime)
    });
    assert!(times.is_sorted_by(|one, next| one.0 < next.0 && one.1 < next.1));
    assert_eq!(times[2], (at, at));
}
