//! What goes into the machine, and what comes out.

use std::ops::Range;

use bytes::Bytes;
use rankfs_proto::{
    Attr, Caller, Errno, Handle, Ino,
    ops::{Seen, SetAttr},
};

use super::{Parts, Transfer};
use crate::{Ticket, machine::Call};

/// One opening of a file: what a descriptor and all its copies stand for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct OpeningId(pub(super) u64);

/// Names an [`Op`]. The caller chooses it, and never uses one twice.
pub type OpId = u64;

/// Each gets exactly one [`Output::Done`], unless it is abandoned first. If a program is given the error of a write or an `fsync`,
/// [say so](super::Contents::tell).
#[derive(Clone, Debug)]
pub enum Op {
    /// Without an offset it appends. It is acknowledged once the bytes are buffered, all of them or none.
    /// They may be no more than [`Settings::max_write`](super::Settings::max_write).
    Write { opening: OpeningId, caller: Caller, offset: Option<u64>, data: Bytes },
    /// The same for bytes that their program has been told are written. A full store does not refuse them. If they cannot be held, it waits.
    WriteAccepted { opening: OpeningId, caller: Caller, offset: Option<u64>, data: Bytes },
    /// The same for stores through a mapping, which never make the file longer.
    WriteBack { opening: OpeningId, caller: Caller, offset: u64, data: Bytes },
    /// An append and a flush, which gives [`Done::EndsAt`] unless it is empty. If it is abandoned, it lands only before
    /// any change that its client has not seen.
    ///
    /// It is refused whole or lands whole. So if it `is_begun`, as its first parts have been answered, it waits for room.
    Append { opening: OpeningId, caller: Caller, data: Bytes, is_begun: bool },
    /// A write and a flush, for bytes that were made from what the file held when it was as `seen`, or later. It fails with
    /// `Again` if another client has changed any of them since. Those of another chunk may have been written by then.
    /// Only its caller can make them anew, so it waits for as long as they are held.
    /// `changed` has the ranges of the file that differ, unless it is empty. With `stores`, they are as in a `WriteBack`.
    Rewrite {
        opening: OpeningId,
        seen: Seen,
        offset: u64,
        data: Bytes,
        changed: Vec<Range<u64>>,
        /// None for a mapping's stores. A program's own write does not wait for room, and is refused.
        writer: Option<Caller>,
    },
    /// Gives [`Done::Bytes`], which are fewer than `length` only at the end of the file. It reads a chunk's
    /// worth at most.
    Read { opening: OpeningId, offset: u64, length: usize },
    /// Commits the file's writes so far, as `close` does. It fails if any of this opening's were ever lost, and
    /// with `NoSpace` while they are held for a full store.
    Flush { opening: OpeningId },
    /// The same by one of the processes that share the opening. If that is killed, the others' writes do not become late.
    FlushBy { opening: OpeningId, process: Option<u32>, if_held: IfHeld },
    /// Like a flush, and then waits until the writes, the changes that made and named the file, and those of the
    /// caller's job are safe. If the caller gets its error, tell [`Contents::hear`](super::Contents::hear).
    Fsync { opening: OpeningId, caller: Caller },
    /// Makes the file at least `min_size` long, and the bytes in `zero` read as zeros.
    Allocate { opening: OpeningId, caller: Caller, min_size: u64, zero: Range<u64> },
    /// Gives [`Done::Attr`]. It comes after the file's writes so far, which would otherwise undo a new size or time.
    SetAttr { caller: Caller, file: Handle, set: SetAttr },
    /// Commits the file's writes so far, if it has any. Their openings hear of a loss, and this does not. It fails
    /// with `NoSpace` while they are held.
    Commit { file: Ino },
    /// The same before a lock changes hands. It waits for room on behalf of writers who have had no error. What is
    /// still held after that goes beneath the next owner's writes.
    HandOver { file: Ino, by: Option<u32> },
    /// Waits until every write and every other change so far is safe. If the caller gets its error, tell
    /// [`Contents::hear_sync`](super::Contents::hear_sync).
    Sync { caller: Caller },
    /// For a client that is ending. It commits every file's writes so far, however long they must wait for room, and gives up
    /// those that are held for a fault.
    CommitAll,
}

impl Op {
    /// For a write: whose it is, if that is known, and how many bytes it has.
    pub fn writes(&self) -> Option<(Option<&Caller>, usize)> {
        match self {
            Op::Write { caller, data, .. }
            | Op::WriteAccepted { caller, data, .. }
            | Op::WriteBack { caller, data, .. }
            | Op::Append { caller, data, .. } => Some((Some(caller), data.len())),
            Op::Rewrite { writer, data, .. } => Some((writer.as_ref(), data.len())),
            _ => None,
        }
    }
}

/// What a flush does if the file's writes are held, for a full store or a fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IfHeld {
    /// It succeeds, since a later flush will answer for them.
    Pass,
    /// It fails, and that has no other effect.
    Fail,
    /// It fails, and its process hears that and is done with the opening. So that process's writes become late ones.
    Tell,
    /// It waits for room unless the file has been removed. It is nobody's call, so abandoning it has no effect.
    Wait,
    /// Its process is done with the opening, and would not hear of a failure. So it waits for room, unless that has had the error
    /// since it last wrote, or the file has been removed. The writes that it does not wait for become late ones.
    Exit,
}

#[derive(Clone, Debug)]
pub enum Done {
    Nothing,
    Bytes(Parts),
    Attr(Attr),
    EndsAt(u64),
}

/// What a file's size is wanted for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SizeFor {
    /// It need only count this client's appends.
    Showing,
    /// It must reach their end. Others' appends may yet come before them, and a reader that stopped at today's
    /// size would then miss its own.
    Reading,
}

/// What the driver must do.
#[allow(clippy::large_enum_variant, reason = "each is taken as soon as it is made")]
pub enum Output {
    Done {
        op: OpId,
        result: Result<Done, Errno>,
    },
    /// Submit this to the client's machine, and pass the notices about it to
    /// [`Contents::on_notice`](super::Contents::on_notice). Its ticket is [`FIRST_TICKET`] or higher.
    Call {
        ticket: Ticket,
        call: Call,
    },
    /// [Abandon](crate::machine::ClientMachine::abandon) that call. It is still answered.
    Abandon(Ticket),
    /// Run this, and pass its result to [`Contents::on_transferred`](super::Contents::on_transferred).
    Transfer(Transfer),
}

/// The driver's own tickets must stay below this.
pub const FIRST_TICKET: Ticket = 1 << 63;
