//! What the machine has for its driver, and what each call that is open at the client's machine is for.

use std::collections::{BTreeMap, VecDeque};

use rankfs_proto::{
    Attr, Caller, Errno, Ino, RankId,
    ops::{Change, Outcome},
};

use super::{FIRST_TICKET, OpId, Output, reservations::Held, shares::Share};
use crate::{Error, Lost, Read, SessionId, Ticket, Value, machine::Call};

#[derive(Clone, Copy)]
pub enum Purpose {
    Op(OpId),
    Commit(Ino),
    /// To learn the version that overtook a commit.
    Overtaken(Ino),
    Compaction(Ino),
    /// To learn whether a file with held bytes still has a name.
    Held(Ino),
    /// The same for a file whose write-back has stalled.
    Stalled(Ino),
    /// To keep an open file through an eviction, or learn that it has gone.
    OpenAgain,
    Neighbours(Share),
    Reserve(RankId),
    Release(Held),
}

#[derive(Default)]
pub struct Outbox {
    outputs: VecDeque<Output>,
    /// Each with the file that it is about, if there is one.
    open: BTreeMap<Ticket, (Purpose, Option<Ino>)>,
    calls: u64,
}

impl Outbox {
    pub fn push(&mut self, output: Output) {
        self.outputs.push_back(output);
    }

    pub fn pop(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    pub fn call(&mut self, purpose: Purpose, call: Call) -> Ticket {
        let ticket = FIRST_TICKET + self.calls;
        self.calls += 1;
        self.open.insert(ticket, (purpose, file_of(&call)));
        self.push(Output::Call { ticket, call });
        ticket
    }

    pub fn read(&mut self, purpose: Purpose, caller: &Caller, read: Read) {
        self.call(purpose, Call::Read { caller: caller.clone(), read });
    }

    pub fn change(&mut self, purpose: Purpose, caller: &Caller, change: Change, session: Option<SessionId>) {
        self.call(purpose, Call::Change { caller: caller.clone(), change, session });
    }

    pub fn call_of(&self, op: OpId) -> Option<Ticket> {
        self.open
            .iter()
            .find(|(_, (purpose, _))| matches!(purpose, Purpose::Op(id) if *id == op))
            .map(|(&ticket, _)| ticket)
    }

    pub fn answered(&mut self, ticket: Ticket) -> Option<(Purpose, Option<Ino>)> {
        self.open.remove(&ticket)
    }

    pub fn is_idle(&self) -> bool {
        self.open.is_empty() && self.outputs.is_empty()
    }
}

fn file_of(call: &Call) -> Option<Ino> {
    match call {
        Call::Read {
            read: Read::Core { node: file } | Read::GetAttr { node: file } | Read::Extents { file, .. },
            ..
        }
        | Call::Change { change: Change::Write { file, .. } | Change::SetAttr { node: file, .. }, .. } => {
            Some(file.ino)
        }
        _ => None,
    }
}

/// Whether the answer says that its file does not exist.
pub fn is_stale(answer: &Result<Value, Error>) -> bool {
    matches!(
        answer,
        Err(Error::Errno(Errno::Stale)) | Ok(Value::Changed { outcome: Outcome::Error(Errno::Stale), .. })
    )
}

/// What a change to a file made of it. `Again` says that it did nothing, and must be built anew.
pub fn new_attr(answer: Result<Value, Error>) -> Result<Attr, Errno> {
    if matches!(answer, Err(Error::SessionEnded | Error::Abandoned | Error::Lost(Lost::Discarded))) {
        return Err(Errno::Again);
    }
    match answer? {
        Value::Changed { outcome: Outcome::Node(attr), .. } => Ok(attr),
        Value::Changed { outcome: Outcome::Error(errno), .. } => Err(errno),
        _ => Err(Errno::Io),
    }
}
