//! Bytes at the end of a segment that are no sound frame.
//!
//! A torn append was never acknowledged, and is cut. One that has rotted may have been, so it stops the rank
//! until it is restored, or an administrator abandons it.

use bytes::Bytes;

use crate::{
    failure::{Failure, Fallible, Flaw},
    objects::{Id, Object, Objects},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Tail {
    pub segment: Id,
    pub offset: u64,
    pub end: u64,
}

impl Tail {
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

/// A segment that has lost the frame which named the next one looks like the journal's end. Only a segment that
/// was named is ever appended to, so any later one that holds something shows the loss. This lists the pool,
/// which may take long: it is for inspection, and for a segment whose end is already known to be bad.
pub async fn ensure_last(objects: &Objects, segment: Id, sound_until: u64, position: u64) -> Fallible<()> {
    for object in objects.list().await? {
        if matches!(object, Object::Segment(other) if other > segment)
            && objects.find(object).await?.is_some_and(|guard| guard.position > 0)
        {
            // A holder may have carried on since the segment was read.
            if objects.guard(Object::Segment(segment)).await?.position != position {
                return Ok(());
            }
            let (name, later) = (objects.name(Object::Segment(segment)), objects.name(object));
            return Err(Failure::Damaged(format!(
                "cannot use {name} at offset {sound_until}: its end is damaged or missing, and {later} follows it. \
                 Restore a whole copy, made after the journal had left it"
            )));
        }
    }
    Ok(())
}
