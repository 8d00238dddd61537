//! Bytes at the end of a segment that are no sound frame.
//!
//! A torn append was never acknowledged, and is cut. One that has rotted may have been, so it stops the rank
//! until it is restored, or an administrator abandons it.

use bytes::Bytes;
use rankfs_proto::Epoch;

use crate::{
    failure::{Failure, Fallible, Flaw},
    objects::{Id, Object, Objects},
};

/// Failed creations leave gaps in the numbers of segments, so a search for the next looks this far.
const FOLLOWING_NAMES: u64 = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tail {
    pub segment: Id,
    pub offset: u64,
    pub end: u64,
}

impl Tail {
    /// A damaged frame that named the next segment looks like the journal's end, unless one looks further.
    pub(super) async fn ensure_last(self, objects: &Objects, writer: Epoch) -> Fallible<()> {
        for ahead in 1..=FOLLOWING_NAMES {
            let next = Object::Segment(Id { epoch: writer, number: self.segment.number.wrapping_add(ahead) });
            if objects.find(next).await?.is_some_and(|guard| guard.position > 0) {
                let (place, next) = (self.place(objects), objects.name(next));
                return Err(Failure::Damaged(format!(
                    "cannot use {place}: it is damaged, and {next} follows it"
                )));
            }
        }
        Ok(())
    }

    pub(super) async fn ensure_abandoned(self, objects: &Objects, flaw: Flaw) -> Fallible<()> {
        if objects.find(Object::Abandoned(self)).await?.is_some() {
            return Ok(());
        }
        let message = format!(
            "cannot use {}: {flaw}. Those are the journal's last {} bytes, and may hold changes that were called \
             safe. If they cannot be restored, `rankfs journal abandon-tail {}` gives them up",
            self.place(objects),
            self.end - self.offset,
            objects.rank,
        );
        Err(Failure::RottenTail(self, message))
    }

    /// Only records consent. The next holder makes the cut, so the journal never has a second writer.
    pub(crate) async fn abandon(self, objects: &Objects) -> Fallible<()> {
        objects.ensure(Object::Abandoned(self), self.segment.epoch, Bytes::new()).await
    }

    fn place(self, objects: &Objects) -> String {
        format!("{} at offset {}", objects.name(Object::Segment(self.segment)), self.offset)
    }
}
