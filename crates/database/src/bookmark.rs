//! An empty object whose epoch says how many bytes of the journal have been durable.
//!
//! If every daemon dies at once, only the store can show that a segment has since been replaced by an older copy. The
//! manifest is too large to be written for that more than twice a minute. Sealing only ever raises a number, so the
//! holder needs no guard for this, and a note that comes late, or from a deposed holder, is still true.
//!
//! A record counts as durable only once the bookmark covers it, so a copy that passes lacks nothing that anybody was
//! told is safe. Appends go on while it moves. It is only evidence, so one that is lost is made again.

use std::collections::BTreeMap;

use rankfs_proto::{Epoch, Instant, ids::Generation, machine::Job, time::Latency};
use rankfs_store::StoreError;

use crate::{
    Seq,
    failure::{Failure, Fallible},
    journal::Position,
    objects::{Id, Object, Objects},
};

/// Moves may overlap, so that an append which is back need not wait for the move before its own.
const MOVES_AT_ONCE: usize = 3;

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

async fn raise(objects: &Objects, epoch: Epoch, volume: u64) -> Fallible<()> {
    match objects.seal(of(epoch), volume).await {
        Err(Failure::Missing(_)) => {}
        Err(Failure::Damaged(_)) => remove(objects, epoch).await?,
        other => return other,
    }
    match objects.store.create(&objects.name(of(epoch)), volume, Default::default()).await {
        // Another move has made it, and perhaps for less.
        Err(StoreError::Exists) => objects.seal(of(epoch), volume).await,
        other => other.map_err(Failure::Store),
    }
}

#[derive(Default)]
pub struct Bookmark {
    /// The last record that was inherited, or that it is known to cover.
    pub covered: Seq,
    /// The journal's volume that this holder has moved it to.
    pub volume: u64,
    /// A predecessor may have died between an append and its move. So a holder says nothing before its own first move.
    pub has_moved: bool,
    /// The record that each move under way will cover, when it began, and its volume.
    moves: BTreeMap<Seq, (Instant, u64)>,
    /// A move that another has overtaken holds nobody up, and one that fails does not end the wait.
    pub waiting_since: Option<Instant>,
    latency: Latency,
}

impl Bookmark {
    pub fn new(inherited: Seq) -> Bookmark {
        Bookmark { covered: inherited, ..Bookmark::default() }
    }

    /// Begins a move, if one is due. The job returns the record that it was for.
    pub fn follow(
        &mut self,
        now: Instant,
        objects: &Objects,
        epoch: Epoch,
        to: Position,
    ) -> Option<Job<(Seq, Fallible<()>)>> {
        let is_covered = self.has_moved && to.seq <= self.covered;
        if is_covered || self.moves.contains_key(&to.seq) || self.moves.len() >= MOVES_AT_ONCE {
            return None;
        }
        self.moves.insert(to.seq, (now, to.volume));
        self.waiting_since.get_or_insert(now);
        let objects = objects.clone();
        Some(Job::light(async move { (to.seq, raise(&objects, epoch, to.volume).await) }))
    }

    pub fn moved(&mut self, now: Instant, to: Seq, result: Fallible<()>) -> Fallible<()> {
        let (began, volume) = self.moves.remove(&to).unwrap_or((now, 0));
        match result {
            // It is refused if it is further on already.
            Ok(()) | Err(Failure::Fenced) => (self.has_moved, self.covered) = (true, self.covered.max(to)),
            Err(Failure::Store(error)) => return Err(Failure::Store(error)),
            // It can be made again, so no harm to it stops the rank.
            Err(harm) => return Err(Failure::Store(StoreError::Damaged(harm.to_string()))),
        }
        self.volume = self.volume.max(volume);
        self.latency.record(now - began);
        self.waiting_since = self.moves.range(self.covered + 1..).next().map(|(_, &(since, _))| since);
        Ok(())
    }

    /// When the wait for it will have been twice as long as moves have lately taken.
    pub fn overdue_at(&self) -> Instant {
        self.waiting_since.map_or(Instant::NEVER, |since| since + 2 * self.latency.usual())
    }
}
