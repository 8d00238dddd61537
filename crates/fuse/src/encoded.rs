//! Short answers, in the form in which they are written to the device.

use std::{fmt, time::Duration};

use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes, transmute};

use crate::{Errno, FileAttr, FileHandle, FopenFlags, Generation, RequestId, wire};

/// The answer to a `create` is the longest with a fixed size.
const MAX_BODY: usize = size_of::<wire::EntryOut>() + size_of::<wire::OpenOut>();

/// An answer that belongs to no request yet. It can be stored, and sent any number of times.
#[derive(Clone, Copy, FromBytes, Immutable, IntoBytes)]
#[repr(C)]
pub struct Encoded {
    header: wire::OutHeader,
    body: [u8; MAX_BODY],
}

impl Encoded {
    pub const WORDS: usize = size_of::<Encoded>() / 8;

    pub fn empty() -> Encoded {
        let mut empty = Encoded::new_zeroed();
        empty.header.len = size_of::<wire::OutHeader>() as u32;
        empty
    }

    pub fn error(errno: Errno) -> Encoded {
        let mut error = Encoded::empty();
        error.header.error = -errno.code();
        error
    }

    pub(crate) fn notice(code: i32) -> Encoded {
        let mut notice = Encoded::empty();
        notice.header.error = code;
        notice
    }

    /// None if it is too long.
    pub fn data(bytes: &[u8]) -> Option<Encoded> {
        (bytes.len() <= MAX_BODY).then(|| Encoded::empty().and(bytes))
    }

    pub fn attr(ttl: &Duration, attr: &FileAttr) -> Encoded {
        let (attr_valid, attr_valid_nsec) = (ttl.as_secs(), ttl.subsec_nanos());
        Encoded::empty().and(&wire::AttrOut { attr_valid, attr_valid_nsec, dummy: 0, attr: attr.to_wire() })
    }

    pub fn entry(
        attr_ttl: &Duration,
        entry_ttl: &Duration,
        attr: &FileAttr,
        generation: Generation,
    ) -> Encoded {
        Encoded::empty().and(&entry_out(attr_ttl, entry_ttl, attr, generation))
    }

    pub fn opened(file: FileHandle, flags: FopenFlags) -> Encoded {
        Encoded::empty().and_opened(file, flags)
    }

    /// For storing it in atomic words.
    pub fn to_words(self) -> [u64; Encoded::WORDS] {
        transmute!(self)
    }

    pub fn from_words(words: [u64; Encoded::WORDS]) -> Encoded {
        transmute!(words)
    }

    pub(crate) fn and_opened(self, file: FileHandle, flags: FopenFlags) -> Encoded {
        self.and(&wire::OpenOut { fh: file.0, open_flags: flags.bits(), padding: 0 })
    }

    pub(crate) fn and(mut self, part: &(impl IntoBytes + Immutable + ?Sized)) -> Encoded {
        let (at, part) = (self.header.len as usize, part.as_bytes());
        self.as_mut_bytes()[at..at + part.len()].copy_from_slice(part);
        self.header.len += part.len() as u32;
        self
    }

    /// All that is to be written to answer this request.
    pub fn addressed_to(&mut self, request: RequestId) -> &[u8] {
        self.header.unique = request.0;
        &self.as_bytes()[..self.header.len as usize]
    }

    fn meaning(&self) -> (i32, &[u8]) {
        (-self.header.error, &self.body[..self.header.len as usize - size_of::<wire::OutHeader>()])
    }
}

pub(crate) fn entry_out(
    attr_ttl: &Duration,
    entry_ttl: &Duration,
    attr: &FileAttr,
    generation: Generation,
) -> wire::EntryOut {
    wire::EntryOut {
        nodeid: attr.ino.0,
        generation: generation.0,
        entry_valid: entry_ttl.as_secs(),
        attr_valid: attr_ttl.as_secs(),
        entry_valid_nsec: entry_ttl.subsec_nanos(),
        attr_valid_nsec: attr_ttl.subsec_nanos(),
        attr: attr.to_wire(),
    }
}

impl PartialEq for Encoded {
    fn eq(&self, other: &Encoded) -> bool {
        self.meaning() == other.meaning()
    }
}

impl Eq for Encoded {}

impl fmt::Debug for Encoded {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let (errno, body) = self.meaning();
        write!(formatter, "errno {errno}, body {body:02x?}")
    }
}
