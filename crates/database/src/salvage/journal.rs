//! Replays every sound frame of a journal, before and after any damage.
//!
//! A record holds whole rows, not differences. So after a gap each row still gets its latest value, unless the gap had
//! its last change.

use bytes::Bytes;
use rankfs_proto::control::Reached;

use super::{Gap, Harm, Remedy, Salvage, Trace, problem_of};
use crate::{
    Ledger, Value, bookmark,
    failure::Fallible,
    journal::frame::{self, Frame, Item, Piece, Span},
    objects::{Id, Object},
};

/// Fewer records and bytes than this lie between two manifests, each of which says how far the journal had come.
const MOST_LOST: u64 = 1 << 30;

impl<L: Ledger> Salvage<L> {
    pub(super) async fn read_journal(&mut self, reached: Option<Reached>) -> Fallible<()> {
        let note = bookmark::read(&self.objects, self.end.segment.epoch).await?;
        let bookmark = note.heading.volume;
        let used = self.used_segments().await?;
        // The volume after the last sound frame, that frame's label, and whether damage has followed it.
        let (mut sound, mut label, mut ends_badly) = (self.end.volume, frame::Label::default(), false);
        loop {
            let (object, offset) = (Object::Segment(self.end.segment), self.end.offset);
            let (name, loaded) = (self.objects.name(object), self.objects.load(object).await);
            if let Some(problem) = problem_of(&loaded)? {
                ends_badly = true;
                self.note_harm(problem);
            }
            let (bytes, length) = match loaded {
                Ok((bytes, guard)) if bytes.len() as u64 == guard.position => {
                    let (bytes, length) = note.complete(self.end.segment, bytes, guard.position);
                    (bytes, Some(length))
                }
                Ok((bytes, guard)) => (bytes, Some(guard.position)),
                Err(_) => self.what_is_left_of(object).await?,
            };
            let position = length.unwrap_or(offset.max(bytes.len() as u64));
            if position < offset {
                self.note_harm(format!("{name} is an older copy"));
            }
            let bytes = bytes.get(offset as usize..bytes.len().min(position as usize)).unwrap_or_default();
            let mut next = None;
            for piece in (Span { object: &name, offset, bytes, position }).pieces()? {
                match piece {
                    Piece::Frame(frame) => {
                        self.replay(&frame).map_err(|flaw| flaw.at(&name, frame.offset))?;
                        (sound, ends_badly) = (self.end.volume + frame.end - offset, false);
                        (label, next) = (frame.label, frame.label.next);
                    }
                    Piece::Rubble { offset, bytes } => {
                        ends_badly = true;
                        self.note_harm(format!("{name} is damaged from offset {offset}"));
                        for row in frame::apparent_rows(bytes) {
                            self.traces.insert(row.key.into(), Trace::Seen(row.value.map(Value::from)));
                        }
                    }
                }
            }
            ends_badly |= length.is_none() && next.is_none();
            self.end.volume += position.saturating_sub(offset);
            let unnamed = used.iter().copied().filter(|id| *id > self.end.segment && next.is_none()).min();
            if unnamed.is_some() {
                self.note_harm(format!("{name} has lost its end"));
            }
            let Some(next) = next.or(unnamed) else { break };
            (self.end.segment, self.end.offset) = (next, 0);
        }

        let last_writer = label.epoch.max(self.manifest.checkpoint.ledger.id.epoch);
        let witnessed = reached.filter(|it| it.epoch >= last_writer).map_or(0, |it| it.seq);
        let known_seq = witnessed.max(self.manifest.reached.seq);
        let known_volume = bookmark.max(self.manifest.reached.volume);
        if self.end.volume < known_volume || self.end.seq < witnessed {
            self.note_harm(format!(
                "{} has lost its end",
                self.objects.name(Object::Segment(self.end.segment))
            ));
        }
        // No record beyond the bookmark was called safe. Their clients replay those, as after a crash.
        let lacks_safe_records =
            sound < bookmark || (bookmark == 0 && ends_badly) || self.end.seq < known_seq;
        let is_harmed = self.harm.iter().any(|harm| harm.remedy == Remedy::MemoryOrSalvage);
        if (is_harmed && lacks_safe_records) || label.abandoned > 0 {
            self.gaps.push(Gap { first: self.end.seq + 1, last: None });
            self.end.seq = self.end.seq.max(known_seq) + MOST_LOST;
        }
        self.was_handed_over = label.handover.is_some() && !ends_badly && !lacks_safe_records;
        // A standby that has read more than is left must take the next checkpoint for one that is ahead of it.
        self.end.volume = self.end.volume.max(known_volume) + MOST_LOST;
        if self.gaps.is_empty() {
            self.traces.clear();
        }
        self.notice_an_older_manifest(label.manifest).await
    }

    /// Of a segment that cannot be loaded. Its length comes with that, if the store still knows it.
    async fn what_is_left_of(&self, segment: Object) -> Fallible<(Bytes, Option<u64>)> {
        let guard = self.objects.guard(segment).await;
        problem_of(&guard)?;
        Ok((self.remains_of(segment).await?.unwrap_or_default(), guard.ok().map(|it| it.position)))
    }

    /// Only a segment that a frame has named is ever appended to. So these are part of the chain, or were.
    async fn used_segments(&self) -> Fallible<Vec<Id>> {
        let mut used = Vec::new();
        for object in self.objects.list().await? {
            if let Object::Segment(id) = object {
                let found = self.objects.find(object).await;
                let is_damaged = problem_of(&found)?.is_some();
                used.extend((is_damaged || found?.is_some_and(|guard| guard.position > 0)).then_some(id));
            }
        }
        Ok(used)
    }

    async fn notice_an_older_manifest(&mut self, announced: u64) -> Fallible<()> {
        let object = self.objects.name(Object::Manifest);
        if announced > self.manifest.version
            && self.harm.iter().all(|harm| harm.object != object)
            && super::manifest::load(&self.objects, Object::Manifest).await?.0.version < announced
        {
            let problem = format!("{object} is an older copy");
            self.harm.push(Harm { object, problem, remedy: Remedy::Rebuild });
        }
        Ok(())
    }

    fn replay(&mut self, frame: &Frame) -> Result<(), crate::failure::Flaw> {
        if frame.label.after > self.end.seq {
            self.gaps.push(Gap { first: self.end.seq + 1, last: Some(frame.label.after) });
        }
        self.end.seq = frame.label.after;
        frame.visit(|item| match item {
            Item::Row(row) => {
                self.traces.remove(row.key);
                self.written_after_a_gap.extend((!self.gaps.is_empty()).then(|| row.key.into()));
                self.recent.insert(row.key.into(), row.value.map(Value::from));
            }
            Item::Edit(edit) => self.ledger.apply(edit),
            Item::EndOfRecord => self.end.seq += 1,
        })
    }

    /// Once for the segment that is being read.
    fn note_harm(&mut self, problem: String) {
        let object = self.objects.name(Object::Segment(self.end.segment));
        if self.harm.iter().all(|harm| harm.object != object) {
            self.harm.push(Harm { object, problem, remedy: Remedy::MemoryOrSalvage });
        }
    }
}
