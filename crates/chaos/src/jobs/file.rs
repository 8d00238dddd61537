//! An open file, with each call on it recorded. A call returns whether it succeeded, and the check judges why not.

use std::{
    fs, io, thread,
    time::{Duration, Instant},
};

use rustix::fs::OFlags;
use serde::{Deserialize, Serialize};

use super::{
    interface::{Descriptor, Interface, LockKind},
    stamp::{self, Decoder},
};
use crate::history::{Event, Recorder};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum FileCall {
    Open(String),
    /// With no offset, it appends.
    Write {
        stamp: u64,
        at: Option<u64>,
        length: u64,
    },
    Truncate(u64),
    /// Reads the whole file.
    Read,
    /// Reads the whole of a log, and then what is added to it, as `tail -f` does.
    Follow,
    Lock,
    Unlock,
    Sync,
    Close,
    /// Like a close, for what was stored through a mapping, but it cannot report an error.
    Unmap,
}

/// A stretch of what was read.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Run {
    pub length: u64,
    pub source: Source,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Source {
    Zeros,
    /// That write's bytes, without the first `skip`.
    Write {
        stamp: u64,
        skip: u64,
    },
    Noise,
}

impl Source {
    pub fn advanced(self, bytes: u64) -> Source {
        match self {
            Source::Write { stamp, skip } => Source::Write { stamp, skip: skip + bytes },
            other => other,
        }
    }
}

/// Names one `open` in the history, for every descriptor and mapping that comes of it.
#[derive(Clone, Copy)]
pub struct Opening<'a> {
    pub id: u64,
    pub recorder: &'a Recorder,
}

impl Opening<'_> {
    pub fn new(recorder: &Recorder) -> Opening<'_> {
        Opening { id: rand::random(), recorder }
    }

    pub fn record(self, call: FileCall, work: impl FnOnce() -> io::Result<()>) -> bool {
        let id = self.begin(call);
        self.end(id, work().map(|()| Vec::new()))
    }

    pub fn begin(self, call: FileCall) -> u32 {
        self.recorder.begin(|id| Event::FileCall { id, opening: self.id, call })
    }

    pub fn end(self, id: u32, result: Result<Vec<Run>, impl ToString>) -> bool {
        let succeeded = result.is_ok();
        self.recorder.record(Event::FileReply(id, result.map_err(|error| error.to_string())));
        succeeded
    }

    pub fn write(self, at: Option<u64>, length: u64, write: impl FnOnce(&[u8]) -> io::Result<()>) -> bool {
        let stamp = stamp::fresh();
        let bytes = stamp::bytes(stamp, length);
        self.record(FileCall::Write { stamp, at, length }, || write(&bytes))
    }
}

pub struct File<'a> {
    pub opening: Opening<'a>,
    pub descriptor: Descriptor<'a>,
}

impl<'a> File<'a> {
    /// The file is made if it is missing, even for a reader, who then finds it empty.
    pub fn open(
        interface: &'a Interface,
        recorder: &'a Recorder,
        path: &str,
        flags: OFlags,
    ) -> Option<File<'a>> {
        let (opening, mut descriptor) = (Opening::new(recorder), None);
        opening.record(FileCall::Open(path.into()), || {
            interface.open(path, flags | OFlags::CREATE).map(|opened| descriptor = Some(opened))
        });
        Some(File { opening, descriptor: descriptor? })
    }

    /// None through the library.
    pub fn in_kernel(&self) -> Option<&fs::File> {
        if let Descriptor::Kernel(file) = &self.descriptor { Some(file) } else { None }
    }

    pub fn write(&self, at: Option<u64>, length: u64) -> bool {
        self.opening.write(at, length, |bytes| self.descriptor.write(bytes, at))
    }

    pub fn truncate(&self, length: u64) -> bool {
        self.opening.record(FileCall::Truncate(length), || self.descriptor.truncate(length))
    }

    pub fn read(&self, piece: u64) {
        self.read_as(FileCall::Read, piece, Instant::now());
    }

    pub fn follow(&self, piece: u64, time: Duration) {
        self.read_as(FileCall::Follow, piece, Instant::now() + time);
    }

    /// Only an end of the file that is met after `until` ends it.
    fn read_as(&self, call: FileCall, piece: u64, until: Instant) {
        let id = self.opening.begin(call);
        let (mut room, mut decoder, mut at) = (vec![0; piece as usize], Decoder::default(), 0);
        let result = loop {
            match self.descriptor.read(&mut room, at) {
                Ok(0) if Instant::now() >= until => break Ok(decoder.finish()),
                Ok(0) => thread::sleep(Duration::from_micros(200)),
                Ok(length) => {
                    decoder.feed(&room[..length]);
                    at += length as u64;
                }
                Err(error) => break Err(error),
            }
        };
        self.opening.end(id, result);
    }

    pub fn lock(&self, kind: LockKind) -> bool {
        self.opening.record(FileCall::Lock, || self.descriptor.set_lock(kind, true))
    }

    pub fn unlock(&self, kind: LockKind) -> bool {
        self.opening.record(FileCall::Unlock, || self.descriptor.set_lock(kind, false))
    }

    pub fn sync(&self) -> bool {
        self.opening.record(FileCall::Sync, || self.descriptor.sync())
    }

    pub fn close(self) -> bool {
        self.opening.record(FileCall::Close, || self.descriptor.close())
    }
}
