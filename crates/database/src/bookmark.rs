//! An empty object whose epoch says how many bytes of the journal have been durable.
//!
//! If every daemon dies at once, only the store can show that a segment has since been replaced by an older copy. The
//! manifest is too large to be written for that more than twice a minute. Sealing only ever raises a number, so the
//! holder needs no guard for this, and a note that comes late, or from a deposed holder, is still true.
//!
//! No reply waits for it, since that would put a second write before each safe one. It is only evidence, so one that
//! is lost is made again.

use std::time::Duration;

use rankfs_proto::{Epoch, Instant, ids::Generation, machine::Job};

use crate::{
    Seq,
    failure::{Failure, Fallible},
    journal::Position,
    objects::{Id, Object, Objects},
};

const MOVE_EVERY: Duration = Duration::from_millis(100);

/// Each generation has its own, so that a holder that wakes after a restore cannot speak for the new journal.
fn of(epoch: Epoch) -> Object {
    Object::Bookmark(Generation::of(epoch).0)
}

/// It says something only about a journal that is read afterwards.
pub async fn read(objects: &Objects, epoch: Epoch) -> Fallible<u64> {
    match objects.guard(of(epoch)).await {
        Err(failure) if failure.is_damage() => Ok(0),
        other => other.map(|guard| guard.epoch),
    }
}

/// For an administrator who gives up the journal's end.
pub async fn remove(objects: &Objects, epoch: Epoch) -> Fallible<()> {
    objects.store.delete(&objects.name(of(epoch))).await.map_err(Failure::Store)
}

/// Checks a journal that has `volume` at its end in the segment `last`.
pub fn ensure_reached(objects: &Objects, bookmark: u64, last: Id, volume: u64) -> Fallible<()> {
    if volume >= bookmark {
        return Ok(());
    }
    Err(Failure::Damaged(format!(
        "cannot use {}: it is an older copy, for the journal ends in it, and was once {} bytes longer. Restore the \
         latest copy",
        objects.name(Object::Segment(last)),
        bookmark - volume
    )))
}

#[derive(Default)]
pub struct Bookmark {
    /// The last record that it is known to cover.
    covered: Seq,
    is_moving: bool,
    rest_until: Instant,
}

impl Bookmark {
    pub fn next_move_at(&self, durable: Position) -> Instant {
        if self.is_moving || durable.seq <= self.covered { Instant::NEVER } else { self.rest_until }
    }

    /// The job returns the record that it has come to.
    pub fn begin_move(
        &mut self,
        now: Instant,
        objects: &Objects,
        epoch: Epoch,
        to: Position,
    ) -> Job<Option<Seq>> {
        (self.is_moving, self.rest_until) = (true, now + MOVE_EVERY);
        let objects = objects.clone();
        Job::light(async move {
            match objects.seal(of(epoch), to.volume).await {
                // It is refused if it is further on already.
                Ok(()) | Err(Failure::Fenced) => return Some(to.seq),
                Err(Failure::Missing(_)) => {
                    objects.ensure(of(epoch), to.volume, Default::default()).await.ok()?
                }
                Err(Failure::Damaged(_)) => remove(&objects, epoch).await.ok()?,
                Err(_) => {}
            }
            None
        })
    }

    pub fn moved(&mut self, to: Option<Seq>) {
        (self.is_moving, self.covered) = (false, to.unwrap_or(self.covered));
    }
}
