//! The journal: a chain of segments, each a series of frames, one frame to an append.
//!
//! A segment counts only once a frame in the previous one names it, and that frame is the last there. So
//! the chain has one end, and whoever has sealed that end has fenced every earlier epoch. Only a manifest can begin a
//! new chain, as when a holder has [lost its segment](writer).

mod chain;
pub mod frame;
mod spares;
pub mod stretch;
mod tail;
mod unsent;
mod writer;

pub use chain::{Chain, End, Ticket};
use serde::{Deserialize, Serialize};
pub use tail::{Tail, ensure_last};
pub use writer::Writer;

use crate::{
    Failure, Seq,
    objects::{Id, Object, Objects},
};

/// A place between two frames.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    pub segment: Id,
    pub offset: u64,
    /// The last record before it.
    pub seq: Seq,
    /// All the journal's bytes before it, trimmed or not.
    pub volume: u64,
}

impl Position {
    /// The journal ends here, though a server has seen it durable as far as `reached`.
    pub fn falls_short(&self, objects: &Objects, reached: Seq) -> Failure {
        Failure::Damaged(format!(
            "cannot use {}: it is an older copy, for the journal ends in it with record {}, and a server has seen it \
             durable as far as record {reached}. Restore the latest copy",
            objects.name(Object::Segment(self.segment)),
            self.seq
        ))
    }

    /// Moves to `offset` in the same segment, and from there to the start of `next` if there is one.
    fn advance(&mut self, offset: u64, next: Option<Id>) {
        self.volume += offset - self.offset;
        (self.segment, self.offset) = next.map_or((self.segment, offset), |next| (next, 0));
    }
}
