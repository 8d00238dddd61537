//! Evidence, outside the journal, of how far that has come.
//!
//! If every daemon dies at once, only the store can show that a segment has since been replaced by an older copy. The
//! manifest is too large to be written for that more than twice a minute. So a record counts as durable only once the
//! journal has it and a small *note* covers it. A copy that passes then lacks nothing that anybody was told is safe.
//!
//! The note is written beside the append, so the two take one trip. A crash may then leave it ahead of the journal, which
//! looks just like an older copy. So it carries the frame, and a successor appends that if the journal lacks no more. To
//! everybody else it is as if the append had landed just before the seal. A large frame is not worth writing twice: its
//! note follows the append, and only says how long the journal is.
//!
//! A note goes to any one of a few *slots*, so that it need not wait for the note before it, or for a silent disk. A
//! successor seals and reads them all. They are only evidence, so one that is lost is made again.
//! `models/src/bookmark.rs` checks these rules in every state.

use std::time::Duration;

use bytes::Bytes;
use futures::future::{try_join, try_join_all};
use rankfs_proto::{Epoch, Instant, ids::Generation, machine::Job, mark, probe::Breach, time::Latency};
use rankfs_store::{Guard, StoreError};
use serde::{Deserialize, Serialize};

use crate::{
    Seq,
    failure::{Failure, Fallible},
    fences,
    format::{self, envelope::Place},
    journal::Writer,
    objects::{Id, Object, Objects},
};

const SLOTS: usize = 3;
/// A note that takes this much longer than twice the usual is written to another slot too.
const PATIENCE: Duration = Duration::from_millis(50);

/// What a slot holds before the frame's bytes.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Heading {
    /// Of the journal, with the frame.
    pub volume: u64,
    /// Where the frame begins.
    pub segment: Id,
    pub offset: u64,
}

#[derive(Clone, Default)]
pub struct Note {
    pub heading: Heading,
    /// Empty if the journal was known to have it.
    pub frame: Bytes,
}

impl Note {
    fn encode(&self, object: &str) -> Bytes {
        let (mut heading, mut bytes) = (Vec::new(), Vec::new());
        format::put(&mut heading, &self.heading);
        Place { object, offset: 0 }.wrap(&[&heading, &self.frame], &mut bytes);
        bytes.into()
    }

    /// An empty or damaged slot shows nothing.
    fn decode(object: &str, bytes: &Bytes) -> Note {
        let note = Place { object, offset: 0 }.decode(bytes, |mut body| {
            Ok(Note { heading: format::take(&mut body)?, frame: bytes.slice_ref(body) })
        });
        note.unwrap_or_default()
    }

    fn newest(notes: impl IntoIterator<Item = Note>) -> Note {
        let newest = notes.into_iter().max_by_key(|note| (note.heading.volume, note.frame.len()));
        let mut note = newest.unwrap_or_default();
        if Breach::UnheededBookmarkFrame.planted() || Breach::NoFence.planted() {
            note.heading.volume -= std::mem::take(&mut note.frame).len() as u64;
        }
        note
    }

    /// Takes in what [`read_former`] has found.
    pub fn or_former(self, volume: u64) -> Note {
        Note::newest([self, Note { heading: Heading { volume, ..Heading::default() }, frame: Bytes::new() }])
    }

    /// What a segment of this length lacks of the frame, if it lacks nothing before that.
    pub fn rest_of_frame(&self, segment: Id, length: u64) -> Option<Bytes> {
        let stored = length.checked_sub(self.heading.offset).filter(|_| segment == self.heading.segment)?;
        (stored < self.frame.len() as u64).then(|| self.frame.slice(stored as usize..))
    }

    /// For those that only read: the end of a segment and its length, as the next holder will make them.
    pub fn complete(&self, segment: Id, bytes: Bytes, length: u64) -> (Bytes, u64) {
        match self.rest_of_frame(segment, length) {
            Some(rest) => ([&bytes[..], &rest].concat().into(), length + rest.len() as u64),
            None => (bytes, length),
        }
    }

    /// Checks a journal that has `volume` at its end in the segment `last`.
    pub fn ensure_reached(&self, objects: &Objects, last: Id, volume: u64) -> Fallible<()> {
        if volume >= self.heading.volume {
            return Ok(());
        }
        Err(Failure::Damaged(format!(
            "cannot use {}: it is an older copy, for the journal ends in it, and was once {} bytes longer. Restore the \
             latest copy",
            objects.name(Object::Segment(last)),
            self.heading.volume - volume
        )))
    }
}

/// Each generation has its own, so that a holder that wakes after a restore cannot speak for the new journal.
pub fn slots(epoch: Epoch) -> [Object; SLOTS] {
    std::array::from_fn(|slot| Object::Bookmark(Generation::of(epoch).0, slot as u8))
}

fn former(epoch: Epoch) -> Object {
    Object::FormerBookmark(Generation::of(epoch).0)
}

/// The volume that a holder of an earlier release has left word of.
pub async fn read_former(objects: &Objects, epoch: Epoch) -> Fallible<u64> {
    match objects.guard(former(epoch)).await {
        Err(failure) if failure.is_damage() => Ok(0),
        other => other.map(|guard| guard.epoch),
    }
}

async fn load(objects: &Objects, slot: Object) -> Fallible<(Note, Option<Guard>)> {
    match objects.load(slot).await {
        Err(failure) if failure.is_damage() => Ok((Note::default(), None)),
        other => other.map(|(bytes, guard)| (Note::decode(&objects.name(slot), &bytes), Some(guard))),
    }
}

/// It says something only about a journal that is read afterwards.
pub async fn read(objects: &Objects, epoch: Epoch) -> Fallible<Note> {
    let loads = try_join_all(slots(epoch).map(|slot| load(objects, slot)));
    let (found, former) = try_join(loads, read_former(objects, epoch)).await?;
    Ok(Note::newest(found.into_iter().map(|(note, _)| note)).or_former(former))
}

/// Each slot's, if it is known.
pub type Guards = [Option<Guard>; SLOTS];

/// Seals the slots, and returns the last note that any predecessor will ever have written.
pub async fn claim(objects: &Objects, epoch: Epoch) -> Fallible<(Note, Guards)> {
    let claim = async |slot| {
        fences::seal_or_replace(objects, slot, epoch).await?;
        match load(objects, slot).await? {
            (_, Some(guard)) if guard.epoch > epoch => Err(Failure::Fenced),
            (_, Some(guard)) if guard.epoch < epoch => {
                Err(Failure::Store(StoreError::Unknown("a read did not show the seal before it".into())))
            }
            found => Ok(found),
        }
    };
    let found = try_join_all(slots(epoch).map(claim)).await?;
    let guards = std::array::from_fn(|slot| found[slot].1);
    Ok((Note::newest(found.into_iter().map(|(note, _)| note)), guards))
}

/// Whether a slot is now an older copy of what it was.
pub async fn has_gone_back(objects: &Objects, epoch: Epoch, known: Guards) -> Fallible<bool> {
    for (slot, known) in slots(epoch).into_iter().zip(known) {
        let found = load(objects, slot).await?.1;
        if found.zip(known).is_some_and(|(found, known)| found.position < known.position) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// For an administrator who gives up the journal's end.
pub async fn remove(objects: &Objects, epoch: Epoch) -> Fallible<()> {
    for object in slots(epoch).into_iter().chain([former(epoch)]) {
        objects.store.delete(&objects.name(object)).await.map_err(Failure::Store)?;
    }
    Ok(())
}

/// Returns the slot's guard afterwards.
async fn write(
    objects: &Objects,
    slot: Object,
    epoch: Epoch,
    known: Option<Guard>,
    note: Note,
) -> Fallible<Guard> {
    let guard = match known {
        Some(_) if Breach::NoFence.planted() => objects.guard(slot).await?,
        Some(guard) => guard,
        None => {
            fences::seal_or_replace(objects, slot, epoch).await?;
            Guard { epoch, ..objects.guard(slot).await? }
        }
    };
    // Not `Objects::swap`, which could take an earlier note that has landed late for this one.
    let name = objects.name(slot);
    objects.store.swap(&name, guard, note.encode(&name)).await.map_err(Failure::Store)?;
    Ok(Guard { position: guard.position + 1, ..guard })
}

#[derive(Clone, Copy)]
struct Slot {
    guard: Option<Guard>,
    state: State,
}

#[derive(Clone, Copy)]
enum State {
    Idle,
    Writing {
        covers: Seq,
        since: Instant,
    },
    /// Perhaps the whole store has gone back, and the slot is the evidence of that. So it is left alone until the journal
    /// has taken a frame beyond this volume.
    Failed {
        at: u64,
    },
}

pub struct Written {
    slot: usize,
    result: Fallible<Guard>,
}

pub struct Bookmark {
    /// The last record that was inherited, or that a note is known to cover. The journal may not have it yet.
    pub covered: Seq,
    /// A predecessor's last append may have landed without its note. So a holder says nothing before its own first note.
    pub has_moved: bool,
    slots: [Slot; SLOTS],
    /// A note that another has overtaken holds nobody up, and one that fails does not end the wait.
    pub waiting_since: Option<Instant>,
    latency: Latency,
}

impl Bookmark {
    pub fn new(inherited: Seq, guards: Guards) -> Bookmark {
        Bookmark {
            covered: inherited,
            has_moved: false,
            slots: guards.map(|guard| Slot { guard, state: State::Idle }),
            waiting_since: None,
            latency: Latency::default(),
        }
    }

    pub fn guards(&self) -> Guards {
        self.slots.map(|slot| slot.guard)
    }

    /// The last record of each note that is under way, and when it was sent.
    fn under_way(&self) -> impl Iterator<Item = (Seq, Instant)> {
        self.slots.iter().filter_map(|slot| match slot.state {
            State::Writing { covers, since } => Some((covers, since)),
            _ => None,
        })
    }

    /// They take turns, apart from one that needs more than a swap.
    fn free_slot(&self) -> Option<usize> {
        let idle = (0..SLOTS).filter(|&slot| matches!(self.slots[slot].state, State::Idle));
        idle.min_by_key(|&slot| self.slots[slot].guard.map_or(u64::MAX, |guard| guard.position))
    }

    /// When the next note is due, unless a job comes back first.
    pub fn wake(&self, journal: &Writer) -> Instant {
        let last = journal.noteworthy().seq;
        if (self.has_moved && last <= self.covered) || self.free_slot().is_none() {
            return Instant::NEVER;
        }
        let sent = self.under_way().filter(|&(covers, _)| covers >= last).map(|(_, since)| since).max();
        sent.map_or(Instant(0), |since| since + PATIENCE + 2 * self.latency.usual())
    }

    /// Begins to write a note, if one is due.
    pub fn follow(
        &mut self,
        now: Instant,
        objects: &Objects,
        epoch: Epoch,
        journal: &Writer,
    ) -> Option<Job<Written>> {
        for slot in &mut self.slots {
            if matches!(slot.state, State::Failed { at } if journal.durable.volume > at) {
                *slot = Slot { guard: None, state: State::Idle };
            }
        }
        let slot = self.free_slot().filter(|_| self.wake(journal) <= now)?;
        let covers = journal.noteworthy().seq;
        if self.under_way().any(|(other, _)| other >= covers) {
            mark!("database: a late note was written to another slot of the bookmark");
        }
        self.slots[slot].state = State::Writing { covers, since: now };
        self.waiting_since.get_or_insert(now);
        let (objects, known, note) = (objects.clone(), self.slots[slot].guard, journal.note());
        Some(Job::light(async move {
            Written { slot, result: write(&objects, slots(epoch)[slot], epoch, known, note).await }
        }))
    }

    pub fn written(
        &mut self,
        now: Instant,
        Written { slot, result }: Written,
        journal: &Writer,
    ) -> Fallible<()> {
        let slot = &mut self.slots[slot];
        let State::Writing { covers, since } = slot.state else { unreachable!("a note was under way") };
        slot.state = State::Failed { at: journal.framed.volume };
        let guard = result.map_err(|failure| match failure {
            Failure::Store(error) => Failure::Store(error),
            // It can be made again, so no harm to it stops the rank. If there is a successor, an append will say so.
            harm => Failure::Store(StoreError::Damaged(harm.to_string())),
        })?;
        *slot = Slot { guard: Some(guard), state: State::Idle };
        (self.has_moved, self.covered) = (true, self.covered.max(covers));
        self.latency.record(now - since);
        let awaited = self.under_way().filter(|&(covers, _)| covers > self.covered);
        self.waiting_since = awaited.map(|(_, since)| since).min();
        Ok(())
    }

    /// When the wait for it will have been twice as long as notes have lately taken.
    pub fn overdue_at(&self) -> Instant {
        self.waiting_since.map_or(Instant::NEVER, |since| since + 2 * self.latency.usual())
    }
}
