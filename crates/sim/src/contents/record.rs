//! All that jobs asked of the machine for contents, and were told.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt::Write,
    ops::Range,
};

use bytes::Bytes;
use rankfs_proto::{Errno, Ino, Instant, access::Job};

use super::files::FileId;
use crate::{check::history::ClientId, world::Seconds};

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
    /// A flush whose error would reach nobody.
    Exit,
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
    pub ended_at: Instant,
    /// With what a read found.
    pub result: Option<Result<Bytes, Errno>>,
}

#[derive(Clone, Debug)]
pub struct Opening {
    pub client: ClientId,
    pub file: FileId,
    pub ino: Ino,
    pub job: Option<Job>,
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

#[derive(Default)]
pub struct Record {
    pub openings: Vec<Opening>,
    pub calls: Vec<Call>,
    /// When a client stopped, lost an early reply or the fate of a change, or had an upload fail. Nothing else may cost it a
    /// write: neither a full store, nor an eviction as such.
    pub troubles: Vec<(ClientId, Tick)>,
    /// The clients that have been evicted, and when any found a file purged. An evicted one cannot keep a file that has no name.
    pub evicted: BTreeSet<ClientId>,
    pub purges: Vec<(ClientId, Tick)>,
    /// From when a full store refused a client something, until that client had nothing left to commit.
    pub refusals: Vec<(ClientId, Range<Tick>)>,
    /// When the data pool first had too little room for new writes, so that a rank may say so.
    pub first_full: Option<Tick>,
    /// Each append is committed before it returns, as a mount's are. So a killed job's never follows its rerun's.
    pub commits_appends: bool,
    pub losses: Vec<Loss>,
    /// When a client gave up bytes of a file. That only dates a loss: it takes a trouble to excuse one.
    pub discards: Vec<(ClientId, Ino, Tick)>,
    /// When each client that has stopped did so.
    pub stops: BTreeMap<ClientId, Tick>,
    /// For each client and file, the ticks at which it came to have no change that was neither safe nor lost.
    pub settlings: BTreeMap<(ClientId, Ino), Vec<Tick>>,
    ticks: Tick,
}

impl Call {
    pub fn succeeded(&self) -> bool {
        matches!(self.result, Some(Ok(_)))
    }

    pub fn failed(&self) -> bool {
        matches!(self.result, Some(Err(_)))
    }

    pub fn lacked_room(&self) -> bool {
        matches!(self.result, Some(Err(Errno::NoSpace)))
    }

    fn is_read_with_eio(&self) -> bool {
        matches!((&self.action, &self.result), (Action::Read(_), Some(Err(Errno::Io))))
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
        let purges = self.purges.iter().filter(|_| self.evicted.contains(&client));
        self.troubles.iter().chain(purges).any(|(who, tick)| *who == client && span.contains(tick))
    }

    /// Whether a trouble came after this change began, and before it was surely safe.
    pub fn was_at_risk(&self, change: &Call) -> bool {
        self.had_trouble(self.client_of(change), change.began..self.settled_at(change))
    }

    fn settled_at(&self, change: &Call) -> Tick {
        let Opening { client, ino, .. } = self.openings[change.opening];
        let mut settlings = self.settlings.get(&(client, ino)).into_iter().flatten().copied();
        settlings.find(|&tick| tick > change.ended).unwrap_or(NEVER)
    }

    /// Whether this call gave EIO while a killed job's write to its file may have been held for a fault. Those are kept until
    /// they land, so the error shows no loss, and can meet an opening that is younger than the fault.
    pub fn may_meet_held_bytes(&self, call: &Call) -> bool {
        let Opening { client, ino, .. } = self.openings[call.opening];
        let is_held = |write: &Call| {
            let writer = &self.openings[write.opening];
            matches!(write.action, Action::Write { .. })
                && (writer.client, writer.ino) == (client, ino)
                && writer.killed < call.ended
                && call.began < self.settled_at(write)
                && self.had_trouble(client, write.began..call.ended)
        };
        matches!(call.result, Some(Err(Errno::Io))) && self.calls.iter().any(is_held)
    }

    /// Whether this read gave EIO, and such an opening's change to its file may have been lost. A truncation is by
    /// all of its client's.
    fn may_miss_change_by(&self, read: &Call, is_own: impl Fn(usize) -> bool) -> bool {
        let place = |call: &Call| (self.client_of(call), self.openings[call.opening].ino);
        let is_own_change = |call: &Call| match call.action {
            Action::Write { .. } | Action::Allocate { .. } => is_own(call.opening),
            Action::Truncate(_) => true,
            _ => false,
        };
        let mut earlier =
            self.calls.iter().filter(|call| call.began < read.ended && place(call) == place(read));
        read.is_read_with_eio() && earlier.any(|call| is_own_change(call) && self.was_at_risk(call))
    }

    /// Whether this read may have failed because its own opening has lost writes.
    pub fn may_tell_of_lost_writes(&self, read: &Call) -> bool {
        self.may_miss_change_by(read, |opening| opening == read.opening)
    }

    /// Whether a full store explains this call's error.
    pub fn may_lack_room(&self, call: &Call) -> bool {
        let is_held = |(client, span): &(ClientId, Range<Tick>)| {
            *client == self.client_of(call) && span.start < call.ended && call.began < span.end
        };
        let is_in_margin = matches!(call.action, Action::Write { .. })
            && self.first_full.is_some_and(|tick| tick < call.ended);
        call.lacked_room() && (is_in_margin || self.refusals.iter().any(is_held))
    }

    /// The syncs on a client that failed in this span, each with its opening.
    pub fn failed_syncs(
        &self,
        client: ClientId,
        span: Range<Tick>,
    ) -> impl Iterator<Item = (&Call, &Opening)> {
        let failed = self.calls.iter().filter(move |call| {
            matches!(call.action, Action::Fsync | Action::Sync)
                && call.failed()
                && !call.lacked_room()
                && span.contains(&call.ended)
        });
        failed.map(|call| (call, &self.openings[call.opening])).filter(move |(_, by)| by.client == client)
    }

    /// When the client last gave up bytes of this change's file while the change was not yet safe, or else 0.
    fn discarded_at(&self, change: &Call, until: Tick) -> Tick {
        let Opening { client, ino, .. } = self.openings[change.opening];
        let span = change.ended..self.settled_at(change).min(until);
        let own = self.discards.iter().filter(|it| (it.0, it.1) == (client, ino) && span.contains(&it.2));
        own.map(|&(.., tick)| tick).max().unwrap_or(0)
    }

    /// Whether this `fsync` had an old loss to report that was news to its opening.
    pub fn had_loss_to_report(&self, fsync: &Call) -> bool {
        let opening = &self.openings[fsync.opening];
        let is_of_file =
            |&(sync, by): &(&Call, &Opening)| sync.action == Action::Fsync && by.ino == opening.ino;
        let is_own = |(_, by): &(&Call, &Opening)| by.job == opening.job;
        // A mount's append that waits for its commit is in the backlog too, whatever it then gives.
        let writes = self
            .calls
            .iter()
            .filter(|call| (call.succeeded() || self.commits_appends) && call.began < fsync.ended);
        let mut writes = writes.map(|write| (write, &self.openings[write.opening]));
        writes.any(|(write, by)| {
            // An `fsync` that failed while the bytes were only held has not told of their loss.
            let lost_from = write.ended.max(self.discarded_at(write, opening.opened));
            let mut told = self.failed_syncs(by.client, lost_from..opening.opened);
            matches!(write.action, Action::Write { .. } | Action::Allocate { .. } | Action::Truncate(_))
                && (by.client, by.ino) == (opening.client, opening.ino)
                && self.was_at_risk(write)
                && !told.any(|sync| is_of_file(&sync) && is_own(&sync) && sync.0.began > write.ended)
        })
    }

    pub fn describe(&self, call: &Call) -> String {
        let Call { opening, action, time, began, ended, result, .. } = call;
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
