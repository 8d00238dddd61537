//! All that jobs asked of the machine for contents, and were told.

use std::{fmt::Write, ops::Range, time::Duration};

use bytes::Bytes;
use rankfs_proto::{Errno, Ino, Instant};

use super::files::FileId;
use crate::{
    check::history::{CallId, ClientId},
    world::Seconds,
};

/// By a clock that runs as slowly as it may.
const A_SLOW_MINUTE: Duration = Duration::from_secs(64);

/// Orders everything in the record.
pub type Tick = u64;
pub const NEVER: Tick = Tick::MAX;
/// Tells apart the writes to one file, so a file can have only so many. Zero is nobody's.
pub type Stamp = u8;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// A private file's append has the offset at which it must land.
    Write {
        stamp: Stamp,
        offset: Option<u64>,
        length: u64,
        appends: bool,
    },
    Truncate(u64),
    Allocate {
        min_size: u64,
        zero: Range<u64>,
    },
    Read(Range<u64>),
    /// The size that an `open` was shown, with its client's own writes laid over it. It is recorded with its answer.
    Stat(u64),
    Flush,
    Fsync,
    Commit,
    /// Sets the mtime, which only root may. Like a commit, it waits for the file's writes.
    Touch,
    Sync,
}

#[derive(Clone, Debug)]
pub struct Call {
    pub opening: usize,
    pub action: Action,
    pub time: Instant,
    pub began: Tick,
    /// Never, if it was abandoned.
    pub ended: Tick,
    /// With what a read found.
    pub result: Option<Result<Bytes, Errno>>,
}

#[derive(Clone, Debug)]
pub struct Opening {
    pub client: ClientId,
    pub file: FileId,
    pub ino: Ino,
    pub opened: Tick,
    /// When its job was gone, if that was killed.
    pub killed: Tick,
}

/// An early reply about a file that an eviction took back.
pub struct Loss {
    pub client: ClientId,
    pub file: FileId,
    /// From the sending of the change until its client knew.
    pub span: Range<Tick>,
}

/// Any early reply that was lost. One sync on that client and rank reports it, whoever asks.
pub struct LostReply {
    pub client: ClientId,
    pub change: CallId,
    pub ino: Ino,
    pub learnt: Tick,
    pub reported: Tick,
    /// When a sync of that very inode first reported it. Those go on failing for a minute.
    pub file_told: Instant,
}

#[derive(Default)]
pub struct Record {
    pub openings: Vec<Opening>,
    pub calls: Vec<Call>,
    /// When a client learnt of an eviction or of a full store. Nothing else may cost it a write.
    pub troubles: Vec<(ClientId, Tick)>,
    pub losses: Vec<Loss>,
    pub lost_replies: Vec<LostReply>,
    ticks: Tick,
}

impl Call {
    pub fn succeeded(&self) -> bool {
        matches!(self.result, Some(Ok(_)))
    }

    pub fn failed(&self) -> bool {
        matches!(self.result, Some(Err(_)))
    }
}

impl Record {
    pub fn tick(&mut self) -> Tick {
        self.ticks += 1;
        self.ticks
    }

    pub fn client_of(&self, call: &Call) -> ClientId {
        self.openings[call.opening].client
    }

    pub fn had_trouble(&self, client: ClientId, span: Range<Tick>) -> bool {
        self.troubles.iter().any(|(who, tick)| *who == client && span.contains(tick))
    }

    /// Whether this `fsync` had a lost reply to report that was news to its opening.
    pub fn had_loss_to_report(&self, fsync: &Call) -> bool {
        let opening = &self.openings[fsync.opening];
        let known = |lost: &&LostReply| lost.client == opening.client && lost.learnt < fsync.ended;
        self.lost_replies.iter().filter(known).any(|lost| {
            let is_recent = lost.file_told >= fsync.time || fsync.time - lost.file_told < A_SLOW_MINUTE;
            opening.opened < lost.reported || (lost.ino == opening.ino && is_recent)
        })
    }

    pub fn describe(&self, call: &Call) -> String {
        let Call { opening, action, time, began, ended, result } = call;
        let Opening { client, file, killed, .. } = self.openings[*opening];
        let mut text =
            format!("at {}, client {client}, file {file}, opening {opening}: {action:?}", Seconds(*time));
        _ = match result {
            Some(result) => {
                write!(text, " in ticks {began}..{ended} gave {:?}", result.as_ref().map(Bytes::len))
            }
            None => write!(text, " at tick {began} has no answer"),
        };
        if killed != NEVER {
            _ = write!(text, ", and its job was killed at tick {killed}");
        }
        text
    }

    fn waiting(&self) -> impl Iterator<Item = &Call> {
        self.calls.iter().filter(|call| call.result.is_none() && self.openings[call.opening].killed == NEVER)
    }

    pub fn unfinished(&self) -> String {
        self.waiting().map(|call| self.describe(call) + "\n").collect()
    }

    /// When the oldest call began that a job waits for, or else the last call of all.
    pub fn waiting_since(&self) -> Instant {
        self.waiting().next().or(self.calls.last()).map_or(Instant(0), |call| call.time)
    }
}

/// What a write puts at a position: never zero, and different for each stamp. A record of a log counts its
/// positions from its own start.
pub fn byte(stamp: Stamp, position: u64) -> u8 {
    ((u64::from(stamp) - 1 + shift(position)) % 255) as u8 + 1
}

/// Whose that byte is. Zero is nobody's.
pub fn stamp_of(byte: u8, position: u64) -> Stamp {
    if byte == 0 { 0 } else { ((u64::from(byte) - 1 + 255 - shift(position)) % 255) as u8 + 1 }
}

fn shift(position: u64) -> u64 {
    (position.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) % 255
}
