//! Group commit: one append is in flight, and the next leaves as soon as it is back, if anyone waits for it.
//!
//! A segment rolls over when it is full, if a spare is ready. If none is, it takes records until it is twice as
//! long, and then writers wait. It takes frames that only renew the lease until it is three times as long, and
//! then readers wait too. The frame that rolls over may always be appended, since it is the last. So a segment
//! has a bound however many holders come and go, and each of them can still end it.
//!
//! If the last segment is lost, the holder's memory has the only copy of its records. So it does not stop, but **restarts**
//! the chain: it writes a checkpoint that begins with a new segment. A successor seals only what the manifest leads to.
//! So nothing is appended there, and nothing more is called durable, until a manifest with that checkpoint is stored.

use std::time::Duration;

use bytes::Bytes;
use rankfs_proto::{
    Epoch, Instant,
    machine::Job,
    mark,
    probe::Breach,
    time::{HOLDER_LEASE, Latency},
};
use rankfs_store::Guard;

use super::{
    End, Position,
    frame::{self, Handover, Label},
    spares::Spares,
    unsent::Unsent,
};
use crate::{
    Seq, Tuning,
    bookmark::{self, Heading, Note},
    failure::{Failure, Fallible},
    fences,
    format::envelope::Place,
    objects::{Id, MAX_OBJECT_BYTES, Object, Objects},
};

/// An idle holder appends this often, so that its lease outlasts a slow append or two.
const RENEW_EVERY: Duration = HOLDER_LEASE.checked_div(4).unwrap();

/// Records that nobody waits for go when the first is this old, or when they are this many bytes.
const LINGER: Duration = Duration::from_millis(10);
const LINGERING_BYTES: usize = 64 << 10;

/// Three of these, and then two of the largest frames, must fit an object.
const MAX_SEGMENT_BYTES: u64 = MAX_OBJECT_BYTES / 5;

pub struct Writer {
    objects: Objects,
    epoch: Epoch,
    segment_bytes: u64,
    noted_bytes: usize,
    /// It rolls over at this length too, since the store is short of room.
    pub allowance: u64,
    pub unsent: Unsent,
    /// The last record that somebody waits for.
    pub awaited: Seq,
    /// After the last frame made, and after the last one known to be stored.
    pub framed: Position,
    pub durable: Position,
    pub lease_end: Instant,
    pub latency: Latency,
    /// Those that the latest checkpoint needs, in order.
    segments: Vec<Id>,
    torn_from: Option<u64>,
    /// For [`Label::abandoned`].
    pub abandoned: u64,
    append: Option<Append>,
    renew_at: Instant,
    /// When the unsent records have lingered long enough.
    send_at: Instant,
    spares: Spares,
    /// It rolls over as soon as it can.
    must_roll: bool,
    restart: Option<Restart>,
}

struct Restart {
    cause: String,
    /// Whether `framed` has moved to the new one.
    has_segment: bool,
}

struct Append {
    segment: Id,
    guard: Guard,
    bytes: Bytes,
    first_sent: Instant,
    handover: bool,
    running: bool,
}

/// What the segment can take.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Room {
    Records,
    Renewals,
    Nothing,
}

impl Writer {
    pub fn new(
        objects: Objects,
        claim: Id,
        at: Position,
        end: End,
        segments: Vec<Id>,
        abandoned: u64,
        tuning: &Tuning,
    ) -> Writer {
        let mut framed = at;
        framed.advance(end.offset, None);
        Writer {
            objects,
            epoch: claim.epoch,
            segment_bytes: MAX_SEGMENT_BYTES.min(tuning.segment_bytes as u64),
            noted_bytes: tuning.noted_bytes,
            allowance: u64::MAX,
            unsent: Unsent::new(at.seq, tuning.unsent_bytes),
            awaited: at.seq,
            framed,
            durable: at,
            lease_end: Instant(0),
            latency: Latency::default(),
            segments,
            torn_from: (at.offset < end.offset).then_some(at.offset),
            abandoned,
            append: None,
            renew_at: Instant(0),
            send_at: Instant::NEVER,
            spares: Spares::new(Id { number: claim.number.max(at.segment.number), ..claim }),
            must_roll: false,
            restart: None,
        }
    }

    fn room(&self) -> Room {
        match self.framed.offset / self.segment_bytes.max(1) {
            _ if self.spares.any_ready() || Breach::UnboundedSegment.planted() => Room::Records,
            0..2 => Room::Records,
            2 => Room::Renewals,
            _ => Room::Nothing,
        }
    }

    pub fn awaits_a_segment(&self) -> bool {
        self.room() != Room::Records
    }

    /// Makes a frame, if one is due. True if it took the last unsent record, so that `framed` is just after that.
    pub fn frame(&mut self, now: Instant, manifest: u64, handover: Option<Handover>) -> bool {
        if self.unsent.bytes() > 0 {
            let urgent = self.awaited > self.framed.seq || self.unsent.bytes() >= LINGERING_BYTES;
            self.send_at = self.send_at.min(if urgent { now } else { now + LINGER });
        }
        if handover.is_some() {
            self.send_at = self.send_at.min(now);
        }
        if now < self.wake() {
            return false;
        }
        let mut label = Label {
            epoch: self.epoch,
            after: self.framed.seq,
            manifest,
            abandoned: self.abandoned,
            ..Label::default()
        };
        // A cut goes alone: if it rotted, it could pass for more of the torn append, and be cut in its turn.
        label.cut = self.torn_from.take();
        if label.cut.is_some() || self.awaits_a_segment() {
            self.enqueue(now, label, self.encode(now, &label, &[]));
            return false;
        }
        let (records, last) = self.unsent.first_batch();
        let takes_all = last == self.unsent.last();
        if !records.is_empty() {
            (label.abandoned, self.abandoned) = (0, 0);
        }
        label.handover = handover.filter(|_| takes_all);
        if self.must_roll
            || self.framed.offset + records.len() as u64 >= self.segment_bytes.min(self.allowance)
        {
            label.next = self.spares.take();
            self.must_roll &= label.next.is_none();
        }
        self.enqueue(now, label, self.encode(now, &label, records));
        self.unsent.drop_first_batch();
        self.framed.seq = last;
        if takes_all {
            self.send_at = Instant::NEVER;
        }
        if let Some(next) = label.next {
            mark!("database: the journal rolled over");
            self.segments.push(next);
        }
        takes_all
    }

    fn encode(&self, now: Instant, label: &Label, records: &[u8]) -> Bytes {
        let Position { segment, offset, .. } = self.framed;
        let place = Place { object: &self.objects.name(Object::Segment(segment)), offset };
        frame::encode(place, label, now, records).into()
    }

    fn enqueue(&mut self, now: Instant, label: Label, bytes: Bytes) {
        let Position { segment, offset, .. } = self.framed;
        self.framed.advance(offset + bytes.len() as u64, label.next);
        self.renew_at = now + RENEW_EVERY;
        let (guard, handover) = (Guard { epoch: self.epoch, position: offset }, label.handover.is_some());
        self.append = Some(Append { segment, guard, bytes, first_sent: now, handover, running: false });
    }

    /// The append under way, if it has records and the bookmark may carry it.
    fn noted_append(&self) -> Option<&Append> {
        self.append
            .as_ref()
            .filter(|it| self.framed.seq > self.durable.seq && it.bytes.len() <= self.noted_bytes)
    }

    /// How far a [`note`](Self::note) would reach.
    pub fn noteworthy(&self) -> Position {
        if self.noted_append().is_some() { self.framed } else { self.durable }
    }

    pub fn note(&self) -> Note {
        let Position { segment, offset, volume, .. } = self.noteworthy();
        let (segment, offset, frame) = self
            .noted_append()
            .map_or((segment, offset, Bytes::new()), |it| (it.segment, it.guard.position, it.bytes.clone()));
        Note { heading: Heading { volume, segment, offset }, frame }
    }

    /// Sends the frame, or sends it again. It never changes, since an earlier try may yet land.
    pub fn send(&mut self, bookmarked: bookmark::Guards) -> Option<Job<Fallible<()>>> {
        let append = self.append.as_mut().filter(|append| !append.running)?;
        append.running = true;
        let (objects, object) = (self.objects.clone(), Object::Segment(append.segment));
        let (mut guard, bytes) = (append.guard, append.bytes.clone());
        Some(Job::light(async move {
            if Breach::NoFence.planted() {
                guard = objects.guard(object).await?;
            }
            match objects.as_holder(guard.epoch, objects.append(object, guard, bytes).await).await {
                Err(harm)
                    if harm.is_damage()
                        && fences::is_still_held(&objects, guard.epoch, bookmarked).await? =>
                {
                    Err(Failure::LostSegment(harm.to_string()))
                }
                other => other,
            }
        }))
    }

    /// Has it roll over to a segment that is yet to be made, since this one or a spare may be damaged. Returns the garbage.
    pub fn leave_segment(&mut self) -> impl Iterator<Item = Object> + use<> {
        self.must_roll = true;
        self.spares.discard().into_iter().map(Object::Segment)
    }

    pub fn is_leaving_segment(&self) -> bool {
        self.must_roll
    }

    /// Stops appending until the [restart has ended](Self::end_restart). Returns the garbage.
    pub fn begin_restart(&mut self, cause: String) -> impl Iterator<Item = Object> + use<> {
        (self.append, self.torn_from) = (None, None);
        self.restart = Some(Restart { cause, has_segment: false });
        self.spares.discard().into_iter().map(Object::Segment)
    }

    /// Why it is restarting, if it is.
    pub fn restart_cause(&self) -> Option<&str> {
        self.restart.as_ref().map(|it| &*it.cause)
    }

    /// Moves `framed` past every record, to the start of the new segment. False if there is none yet.
    pub fn leave_all_to_a_checkpoint(&mut self) -> bool {
        let Some(restart) = &mut self.restart else { return false };
        if !restart.has_segment {
            let Some(segment) = self.spares.take() else { return false };
            (self.framed.segment, self.framed.offset, restart.has_segment) = (segment, 0, true);
            self.segments.push(segment);
        }
        // A follower that has read all of the old chain must still find the checkpoint ahead of it.
        self.framed.volume += self.unsent.bytes() as u64 + 1;
        if std::mem::replace(&mut self.framed.seq, self.unsent.last()) < self.unsent.last() {
            self.abandoned = 0;
        }
        while self.unsent.bytes() > 0 {
            self.unsent.drop_first_batch();
        }
        true
    }

    /// Whether a checkpoint at this volume is the one that the restart needs.
    pub fn restarts_at(&self, volume: u64) -> bool {
        self.restart.as_ref().is_some_and(|it| it.has_segment) && volume == self.framed.volume
    }

    /// A manifest with that checkpoint has been stored.
    pub fn end_restart(&mut self) {
        (self.restart, self.durable) = (None, self.framed);
    }

    /// Whether the frame that is now durable was a handover.
    pub fn sent(&mut self, now: Instant, result: Fallible<()>) -> Fallible<bool> {
        let append = self.append.as_mut().expect("an append was running");
        append.running = false;
        match result {
            Ok(()) => {
                self.lease_end = append.first_sent + HOLDER_LEASE;
                self.latency.record(now - append.first_sent);
            }
            Err(Failure::Fenced) if Breach::IgnoredFence.planted() => {}
            Err(failure) => return Err(failure),
        }
        if now >= self.lease_end {
            // The store is slow. The changes that follow this append's replies would just miss a renewal that left
            // at once, and wait for two appends.
            self.renew_at = now + LINGER;
        }
        let handover = append.handover;
        self.durable = self.framed;
        self.append = None;
        Ok(handover)
    }

    pub fn create_spare(&mut self, now: Instant) -> Option<Job<(Id, Fallible<()>)>> {
        let (objects, id) = (self.objects.clone(), self.spares.next_to_create(now)?);
        Some(Job::light(async move { (id, objects.create_segment(id).await) }))
    }

    /// Returns the segment if it will never be used.
    pub fn spare_finished(&mut self, id: Id, was_created: bool) -> Option<Object> {
        (!self.spares.finished(id, was_created)).then_some(Object::Segment(id))
    }

    pub fn next_spare_at(&self) -> Instant {
        self.spares.wake()
    }

    /// When the next frame is due, unless a job comes back first.
    pub fn wake(&self) -> Instant {
        match self.room() {
            _ if self.append.is_some() || self.restart.is_some() => Instant::NEVER,
            Room::Records => self.renew_at.min(self.send_at),
            Room::Renewals => self.renew_at,
            Room::Nothing => Instant::NEVER,
        }
    }

    pub fn waiting_since(&self) -> Option<Instant> {
        self.append.as_ref().map(|append| append.first_sent)
    }

    /// Forgets the segments before `first`, and returns them.
    pub fn trim(&mut self, first: Id) -> impl Iterator<Item = Object> {
        let before = self.segments.partition_point(|segment| *segment < first);
        self.segments.drain(..before).map(Object::Segment)
    }

    /// Whether the segment is in the chain, or may come to be.
    pub fn needs(&self, segment: Id) -> bool {
        self.spares.may_use(segment) || self.segments.contains(&segment)
    }
}
