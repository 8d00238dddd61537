//! One type of reply for each kind of answer. A reply that is dropped unsent fails its request with EIO.

use std::{ffi::OsStr, io::IoSlice, os::unix::ffi::OsStrExt, sync::Arc, time::Duration};

use zerocopy::IntoBytes;

use crate::{
    Connection, Encoded, Errno, FileAttr, FileHandle, FileType, FopenFlags, Generation, INodeNo, LockType,
    RequestId, encoded::entry_out, wire,
};

/// The duty to answer one request.
pub(crate) struct Pending {
    /// None once it is answered. Each reader has an `Arc` of its own, so that they do not contend for one count.
    connection: Option<Arc<Connection>>,
    request: RequestId,
}

impl Pending {
    pub fn new(connection: &Arc<Connection>, request: RequestId) -> Pending {
        Pending { connection: Some(connection.clone()), request }
    }

    fn send(&mut self, answer: Encoded) {
        if let Some(connection) = self.connection.take() {
            connection.answer(self.request, answer);
        }
    }

    fn send_bytes(&mut self, bytes: &[u8]) {
        if let Some(connection) = self.connection.take() {
            let len = (size_of::<wire::OutHeader>() + bytes.len()) as u32;
            let header = wire::OutHeader { len, error: 0, unique: self.request.0 };
            connection.answer_in_parts(&[IoSlice::new(header.as_bytes()), IoSlice::new(bytes)]);
        }
    }
}

impl Drop for Pending {
    fn drop(&mut self) {
        if self.connection.is_some() {
            tracing::debug!("request {} was dropped with no answer, and gets EIO", self.request.0);
            self.send(Encoded::error(Errno::EIO));
        }
    }
}

macro_rules! replies {
    ($($name:ident $(($more:ty))?),*) => {$(
        pub struct $name(pub(crate) Pending $(, pub(crate) $more)?);

        impl $name {
            pub fn error(self, errno: Errno) {
                self.encoded(&Encoded::error(errno));
            }

            /// The request is to be [served again](crate::Gate::put_back).
            pub fn withhold(mut self) {
                self.0.connection = None;
            }

            /// The answer must be of this reply's kind, or an error.
            pub fn encoded(mut self, answer: &Encoded) {
                self.0.send(*answer);
            }
        }
    )*};
}

replies!(ReplyAttr, ReplyCreate, ReplyData, ReplyEmpty, ReplyEntry, ReplyLock, ReplyLseek, ReplyOpen);
replies!(ReplyStatfs, ReplyWrite, ReplyXattr, ReplyDirectory(Entries), ReplyDirectoryPlus(Entries));

impl ReplyEmpty {
    pub fn ok(self) {
        self.encoded(&Encoded::empty());
    }
}

impl ReplyData {
    pub fn data(mut self, bytes: &[u8]) {
        self.0.send_bytes(bytes);
    }
}

impl ReplyAttr {
    pub fn attr(self, ttl: &Duration, attr: &FileAttr) {
        self.encoded(&Encoded::attr(ttl, attr));
    }
}

impl ReplyEntry {
    pub fn entry(self, ttl: &Duration, attr: &FileAttr, generation: Generation) {
        self.entry_with_ttls(ttl, ttl, attr, generation);
    }

    pub fn entry_with_ttls(
        self,
        attr_ttl: &Duration,
        entry_ttl: &Duration,
        attr: &FileAttr,
        generation: Generation,
    ) {
        self.encoded(&Encoded::entry(attr_ttl, entry_ttl, attr, generation));
    }
}

impl ReplyOpen {
    pub fn opened(self, file: FileHandle, flags: FopenFlags) {
        self.encoded(&Encoded::opened(file, flags));
    }
}

impl ReplyCreate {
    pub fn created(
        self,
        ttl: &Duration,
        attr: &FileAttr,
        generation: Generation,
        file: FileHandle,
        flags: FopenFlags,
    ) {
        self.encoded(&Encoded::entry(ttl, ttl, attr, generation).and_opened(file, flags));
    }
}

impl ReplyWrite {
    /// For a write that another process has read, and left unanswered.
    pub fn inherited(connection: &Connection, request: RequestId) -> ReplyWrite {
        ReplyWrite(Pending::new(&Arc::new(connection.clone()), request))
    }

    pub fn request(&self) -> RequestId {
        self.0.request
    }

    pub fn written(self, size: u32) {
        self.encoded(&Encoded::empty().and(&wire::WriteOut { size, padding: 0 }));
    }
}

impl ReplyLock {
    pub fn locked(self, start: u64, end: u64, kind: LockType, pid: u32) {
        self.encoded(&Encoded::empty().and(&wire::FileLock { start, end, kind: kind as i32, pid }));
    }
}

impl ReplyLseek {
    pub fn offset(self, offset: u64) {
        match i64::try_from(offset) {
            Ok(offset) => self.encoded(&Encoded::empty().and(&offset)),
            Err(_) => self.error(Errno::EOVERFLOW),
        }
    }
}

impl ReplyStatfs {
    #[allow(clippy::too_many_arguments, reason = "they are the fields of `struct statvfs`")]
    #[rustfmt::skip]
    pub fn statfs(self, blocks: u64, bfree: u64, bavail: u64, files: u64, ffree: u64, bsize: u32, namelen: u32, frsize: u32) {
        let out = wire::StatfsOut { blocks, bfree, bavail, files, ffree, bsize, namelen, frsize, padding: [0; 7] };
        self.encoded(&Encoded::empty().and(&out));
    }
}

impl ReplyXattr {
    /// For a request that gave no room.
    pub fn size(self, size: u32) {
        self.encoded(&Encoded::empty().and(&wire::Xattr { size, padding: 0 }));
    }

    pub fn data(mut self, bytes: &[u8]) {
        self.0.send_bytes(bytes);
    }
}

/// A listing's entries so far.
pub(crate) struct Entries {
    bytes: Vec<u8>,
    room: usize,
}

impl Entries {
    pub fn new(room: u32) -> Entries {
        Entries { bytes: Vec::new(), room: room as usize }
    }

    fn add(&mut self, before: &[u8], ino: INodeNo, next: u64, kind: FileType, name: &OsStr) -> bool {
        let entry =
            wire::Dirent { ino: ino.0, off: next, namelen: name.len() as u32, kind: kind as u32 >> 12 };
        let end = (self.bytes.len() + before.len() + size_of_val(&entry) + name.len()).next_multiple_of(8);
        if end > self.room {
            return true;
        }
        [before, entry.as_bytes(), name.as_bytes()]
            .iter()
            .for_each(|part| self.bytes.extend_from_slice(part));
        self.bytes.resize(end, 0);
        false
    }
}

impl ReplyDirectory {
    /// `next` is the offset of the entry after it. True if the reply is full, and the entry was left out.
    #[must_use]
    pub fn add(&mut self, ino: INodeNo, next: u64, kind: FileType, name: impl AsRef<OsStr>) -> bool {
        self.1.add(&[], ino, next, kind, name.as_ref())
    }

    pub fn ok(mut self) {
        self.0.send_bytes(&self.1.bytes);
    }
}

impl ReplyDirectoryPlus {
    /// As [`ReplyDirectory::add`]. An entry that fits counts as a look-up, unless it is `.` or `..`.
    #[must_use]
    pub fn add(
        &mut self,
        next: u64,
        name: impl AsRef<OsStr>,
        ttl: &Duration,
        attr: &FileAttr,
        generation: Generation,
    ) -> bool {
        self.1.add(entry_out(ttl, ttl, attr, generation).as_bytes(), attr.ino, next, attr.kind, name.as_ref())
    }

    /// The kernel only passes such an entry on to the caller.
    #[must_use]
    pub fn add_without_attr(
        &mut self,
        ino: INodeNo,
        next: u64,
        kind: FileType,
        name: impl AsRef<OsStr>,
    ) -> bool {
        self.1.add(&[0; size_of::<wire::EntryOut>()], ino, next, kind, name.as_ref())
    }

    pub fn ok(mut self) {
        self.0.send_bytes(&self.1.bytes);
    }
}

#[test]
fn a_listing_takes_whole_padded_entries_up_to_its_room() {
    let mut entries = Entries::new(72);
    let mut add = |name: &str| entries.add(&[], INodeNo(2), 1, FileType::Directory, name.as_ref());
    assert_eq!(["a", "seventeen letters", "nine more", ""].map(&mut add), [false, true, false, true]);
    assert_eq!((entries.bytes.len(), &entries.bytes[24..32]), (72, &b"a\0\0\0\0\0\0\0"[..]));
}
