//! Whose a piece is, and who still counts on it.
//!
//! Processes share descriptors, so one's death or error must never speak for another's. A write belongs to the process that made
//! it. Nobody knows who stored to a mapping, so a store belongs to every process that has the file open or mapped.

use std::collections::BTreeSet;

use rankfs_proto::{access::Job, probe::Breach};

use super::OpeningId;

/// One of the processes that may share an opening. None for a client that serves only its own, or one that a mount cannot see.
pub type Process = Option<u32>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Writer {
    pub opening: OpeningId,
    pub process: Process,
    pub job: Option<Job>,
    pub kind: Kind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    /// Its call has returned.
    Write,
    /// Its call returns only after its commit, and decides by itself what becomes of it if its caller is killed.
    Append,
    /// It is the kernel, with the stores of whoever has the file mapped.
    Stores,
}

/// Some of a file's writers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Whose {
    All,
    Opening(OpeningId),
    Process(OpeningId, Process),
}

impl Writer {
    pub const FIRST: Writer = Writer { opening: OpeningId(0), process: None, job: None, kind: Kind::Write };

    pub fn stores(self) -> bool {
        self.kind == Kind::Stores
    }

    /// A writer whose process is unknown may be any of its opening's.
    pub fn may_be(self, whose: Whose) -> bool {
        match whose {
            Whose::All => true,
            Whose::Opening(opening) => self.opening == opening,
            Whose::Process(opening, process) => {
                self.opening == opening && (self.process.is_none() || self.process == process)
            }
        }
    }

    /// Whether the piece is surely that process's, or for stores also its.
    pub fn is(self, opening: OpeningId, process: Process) -> bool {
        self.stores()
            || (self.opening == opening && (self.process == process || Breach::OneSpeaksForAll.planted()))
    }
}

/// What has become of one piece's writers since it was written.
#[derive(Clone, Default)]
pub struct Reliance {
    /// Those whose program has had the error that refuses it.
    told: BTreeSet<Process>,
    /// Those that are done with it, and do not wait for it.
    gone: BTreeSet<Process>,
    /// No descriptor or mapping is left through which it could have been written.
    is_closed: bool,
    /// The client is ending, and tells of the loss itself.
    is_given_up: bool,
}

impl Reliance {
    pub fn note_told(&mut self, process: Process) {
        self.told.insert(process);
    }

    pub fn note_gone(&mut self, process: Process) {
        self.gone.insert(process);
    }

    pub fn close(&mut self) {
        self.is_closed = true;
    }

    pub fn give_up(&mut self) {
        self.is_given_up = true;
    }

    /// Whether one of these would go on in the belief that the piece is in the file.
    pub fn is_counted_on(&self, writer: Writer, by: Whose) -> bool {
        let is_excused = match by {
            Whose::Process(_, process) if writer.stores() => {
                self.told.contains(&process) || self.gone.contains(&process)
            }
            _ if writer.stores() => false,
            _ => !writer.may_be(by) || !self.told.is_empty() || !self.gone.is_empty(),
        };
        !(is_excused || self.is_closed || self.is_given_up)
    }

    /// Whether any of its writers has not had the error, be that one there or gone.
    pub fn is_unrefused(&self, writer: Writer) -> bool {
        let may_have_others = writer.stores() && !(self.is_closed && self.gone.is_subset(&self.told));
        !self.is_given_up && (self.told.is_empty() || may_have_others)
    }

    /// Whether it must land before this process gives up a lock. Only the process itself can have had the error of stores that it
    /// may have made, and it answers for no other's.
    pub fn must_be_handed_over(&self, writer: Writer, by: Process) -> bool {
        self.is_unrefused(writer) && !(writer.stores() && self.told.contains(&by))
    }
}
