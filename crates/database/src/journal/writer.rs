//! Group commit: one append is in flight, and the next leaves as soon as it is back, if anyone waits for it.

use std::time::Duration;

use bytes::Bytes;
use rankfs_proto::{Epoch, Instant, machine::Job, mark, probe::Breach, time::HOLDER_LEASE};
use rankfs_store::Guard;

use super::{
    End, Position,
    frame::{self, Handover, Label},
};
use crate::{
    Seq,
    failure::{Failure, Fallible},
    format::envelope::Place,
    objects::{Id, Object, Objects},
};

/// An idle holder appends this often, so that its lease outlasts a slow append or two.
const RENEW_EVERY: Duration = HOLDER_LEASE.checked_div(4).unwrap();

/// Records that nobody waits for go when the first is this old, or when they are this many bytes.
const LINGER: Duration = Duration::from_millis(10);
const LINGERING_BYTES: usize = 64 << 10;

pub struct Writer {
    objects: Objects,
    epoch: Epoch,
    segment_bytes: u64,
    /// Encoded records that no frame holds yet.
    pub unsent: Vec<u8>,
    pub submitted: Seq,
    /// The last record that somebody waits for.
    pub awaited: Seq,
    /// After the last frame made, and after the last one known to be stored.
    pub framed: Position,
    pub durable: Position,
    pub lease_end: Instant,
    /// Those that the latest checkpoint needs, in order.
    segments: Vec<Id>,
    torn_from: Option<u64>,
    append: Option<Append>,
    due_at: Instant,
    /// The next segment is made ahead of need, so that rolling over costs no round trip.
    spare: Spare,
    last_named: Id,
}

struct Append {
    segment: Id,
    guard: Guard,
    bytes: Bytes,
    first_sent: Instant,
    handover: bool,
    running: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Spare {
    Wanted,
    Creating,
    Ready,
}

impl Writer {
    pub fn new(
        objects: Objects,
        claim: Id,
        at: Position,
        end: End,
        segments: Vec<Id>,
        limit: usize,
    ) -> Writer {
        let mut framed = at;
        framed.advance(end.offset, None);
        Writer {
            objects,
            epoch: claim.epoch,
            segment_bytes: limit as u64,
            unsent: Vec::new(),
            submitted: at.seq,
            awaited: at.seq,
            framed,
            durable: at,
            lease_end: Instant(0),
            segments,
            torn_from: (at.offset < end.offset).then_some(at.offset),
            append: None,
            due_at: Instant(0),
            spare: Spare::Wanted,
            last_named: Id { number: claim.number.max(at.segment.number), ..claim },
        }
    }

    /// Puts all unsent records in a frame, if one is due. `framed` is then just after them.
    pub fn frame(&mut self, now: Instant, manifest: u64, handover: Option<Handover>) -> bool {
        if !self.unsent.is_empty() {
            self.due_at = self.due_at.min(now + LINGER);
        }
        let urgent =
            self.awaited > self.framed.seq || self.unsent.len() >= LINGERING_BYTES || handover.is_some();
        if self.append.is_some() || (now < self.due_at && !urgent) {
            return false;
        }
        let Position { offset, seq: after, .. } = self.framed;
        if let Some(cut) = self.torn_from.take() {
            // It goes alone: if it rotted, it could pass for more of the torn append, and be cut in its turn.
            let label = Label { epoch: self.epoch, after, manifest, cut: Some(cut), ..Label::default() };
            self.enqueue(now, label, &[]);
            return false;
        }
        // An epoch's first frame never rolls over, so that a reader knows whose segment could come next.
        let has_written = self.lease_end > Instant(0);
        let full = offset + self.unsent.len() as u64 >= self.segment_bytes;
        let next = (full && has_written && self.spare == Spare::Ready).then_some(self.last_named);
        let mut records = std::mem::take(&mut self.unsent);
        self.enqueue(now, Label { epoch: self.epoch, after, manifest, cut: None, next, handover }, &records);
        records.clear();
        self.unsent = records;
        self.framed.seq = self.submitted;
        if let Some(next) = next {
            mark!("database: the journal rolled over");
            self.segments.push(next);
            self.spare = Spare::Wanted;
        }
        true
    }

    fn enqueue(&mut self, now: Instant, label: Label, records: &[u8]) {
        let Position { segment, offset, .. } = self.framed;
        let place = Place { object: &self.objects.name(Object::Segment(segment)), offset };
        let bytes = Bytes::from(frame::encode(place, &label, records));
        self.framed.advance(offset + bytes.len() as u64, label.next);
        self.due_at = now + RENEW_EVERY;
        let (guard, handover) = (Guard { epoch: self.epoch, position: offset }, label.handover.is_some());
        self.append = Some(Append { segment, guard, bytes, first_sent: now, handover, running: false });
    }

    /// Sends the frame, or sends it again. It never changes, since an earlier try may yet land.
    pub fn send(&mut self) -> Option<Job<Fallible<()>>> {
        let append = self.append.as_mut().filter(|append| !append.running)?;
        append.running = true;
        let (objects, object) = (self.objects.clone(), Object::Segment(append.segment));
        let (mut guard, bytes) = (append.guard, append.bytes.clone());
        Some(Job::light(async move {
            if Breach::NoFence.planted() {
                guard = objects.guard(object).await?;
            }
            objects.as_holder(guard.epoch, objects.append(object, guard, bytes).await).await
        }))
    }

    /// Whether the frame that is now durable was a handover.
    pub fn sent(&mut self, result: Fallible<()>) -> Fallible<bool> {
        let append = self.append.as_mut().expect("an append was running");
        append.running = false;
        match result {
            Ok(()) => self.lease_end = append.first_sent + HOLDER_LEASE,
            Err(Failure::Fenced) if Breach::IgnoredFence.planted() => {}
            Err(failure) => return Err(failure),
        }
        let handover = append.handover;
        self.durable = self.framed;
        self.append = None;
        Ok(handover)
    }

    pub fn create_spare(&mut self) -> Option<Job<Fallible<()>>> {
        if self.spare != Spare::Wanted {
            return None;
        }
        self.spare = Spare::Creating;
        self.last_named = self.last_named.next();
        let (objects, id) = (self.objects.clone(), self.last_named);
        Some(Job::light(async move { objects.create_segment(id).await }))
    }

    pub fn spare_created(&mut self, result: Fallible<()>) -> Fallible<()> {
        self.spare = if result.is_ok() { Spare::Ready } else { Spare::Wanted };
        result
    }

    /// When the next frame is due, unless a job comes back first.
    pub fn wake(&self) -> Instant {
        if self.append.is_some() { Instant::NEVER } else { self.due_at }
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
        segment >= self.last_named || self.segments.contains(&segment)
    }
}
