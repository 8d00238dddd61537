//! A standby's view of a rank: it tails the journal, verifies it, and can take over.
//!
//! Taking over is tailing with a seal before each read. It is complete when the fences are sealed, the manifest was read
//! after its seal, and a segment that was read after its seal names no next and lacks no frame that the bookmark has.

mod quiet;
mod replay;

use std::ops::Range;

use bytes::Bytes;
use futures::future::join3;
use quiet::Quiet;
use rankfs_proto::{Epoch, Instant, RankId, control::Reached, ids::Generation, machine::Job, mark};
use rankfs_store::{Guard, SharedStore};
use replay::Replay;

use crate::{
    Database, Done, Halt, Ledger, Packing, Tuning,
    bookmark::{self, Note},
    database::Inheritance,
    failure::{Backoff, Failure, Fallible, SHORT_PAUSE},
    fences,
    journal::{Ticket, stretch::Stretch},
    manifest::Manifest,
    memory::{Merged, RowCache},
    objects::{Id, Object, Objects},
    rows::Rows,
    table::Fetched,
    work::{Jobs, Outcome, Owner},
};

pub struct Follower<L: Ledger> {
    objects: Objects,
    tuning: Tuning,
    /// A follower reads no pack. This is for when it takes over.
    packing: Packing,
    owner: Owner,
    /// While taking over: the epoch, and the last name offered for a first segment, in case the rank is new.
    claim: Option<Id>,
    manifest: Option<KnownManifest>,
    reading_manifest: Option<Access>,
    replay: Option<Replay<L>>,
    rows: Rows,
    /// Kept ready for the takeover.
    row_cache: RowCache,
    /// What was last found missing. If a fresh manifest leads to it again, it was not trimmed but lost.
    missing: Option<String>,
    /// The furthest that it has seen the journal come, or has been told of.
    reached: Option<Reached>,
    quiet: Quiet,
    /// As they were once it had sealed them.
    sealed_fences: Option<fences::Guards>,
    /// Only a takeover reads it.
    bookmark: (Note, bookmark::Guards),
    /// It is appending the bookmark's frame.
    is_completing: bool,
    backoff: Backoff,
    rest_until: Instant,
    halt: Option<Halt>,
}

struct KnownManifest {
    contents: Manifest,
    guard: Guard,
    access: Access,
    /// If it is sealed, the fences were too by this time.
    read_at: Instant,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Access {
    Tailed,
    Sealed,
}

/// What a takeover finds under its seals, apart from the journal.
pub struct Claimed {
    manifest: (Manifest, Guard),
    fences: Option<fences::Guards>,
    bookmark: (Note, bookmark::Guards),
}

pub enum Finished<L: Ledger> {
    Manifest(Fallible<Option<(Manifest, Guard)>>),
    Claimed(Fallible<Box<Claimed>>),
    Completed(Fallible<()>),
    Fences(Option<fences::Guards>),
    Ledger(Fallible<L>),
    Stretch(Ticket, Fallible<Stretch<L::Edit>>),
    Merged(Merged),
    Fetched(Fetched),
}

impl<L: Ledger> From<Finished<L>> for Outcome<L> {
    fn from(finished: Finished<L>) -> Outcome<L> {
        Outcome::Follower(finished)
    }
}

impl<L: Ledger> Follower<L> {
    pub fn new(store: SharedStore, packing: Packing, rank: RankId, tuning: Tuning) -> Self {
        Follower {
            objects: Objects { store, rank },
            rows: Rows::new(&tuning),
            row_cache: RowCache::new(tuning.cache_bytes / 16),
            tuning,
            packing,
            owner: Owner::default(),
            claim: None,
            manifest: None,
            reading_manifest: None,
            replay: None,
            missing: None,
            reached: None,
            quiet: Quiet::default(),
            sealed_fences: None,
            bookmark: Default::default(),
            is_completing: false,
            backoff: Backoff::default(),
            rest_until: Instant(0),
            halt: None,
        }
    }

    /// Takes another's word for how far the journal has come. A takeover halts if it finds less.
    pub fn hear_of(&mut self, reached: Option<Reached>) {
        self.reached = self.reached.max(reached);
    }

    pub fn reached(&self) -> Option<Reached> {
        self.reached
    }

    /// Seals the rank and replays the rest, or formats it if it has never existed. No other follower may
    /// ever be given the same epoch. Calling it again with a higher one starts afresh.
    pub fn take_over(&mut self, epoch: Epoch) {
        match self.claim {
            Some(claim) if claim.epoch >= epoch => return,
            Some(_) => self.start_afresh(),
            None => self.replay.iter_mut().for_each(|replay| replay.chain.hurry()),
        }
        // A restore from a backup has made the rank go back on purpose.
        self.reached.take_if(|reached| Generation::of(reached.epoch) != Generation::of(epoch));
        self.claim = Some(Id { epoch, number: 0 });
        self.rest_until = Instant(0);
    }

    pub fn poll(&mut self, now: Instant, out: &mut Vec<Job<Done<L>>>) -> Instant {
        let jobs = &mut Jobs { owner: self.owner.clone(), out };
        jobs.empty(&mut self.rows.trash);
        if self.halt.is_some() {
            return Instant::NEVER;
        }
        if let Some(until) = self.backoff.pending(now).or(Some(self.rest_until).filter(|until| *until > now))
        {
            return until;
        }
        self.read_manifest(jobs);
        self.complete_journal(jobs);
        let Some(replay) = &mut self.replay else { return Instant::NEVER };
        replay.poll(now, self.claim.map(|claim| claim.epoch), &self.objects, &self.tuning, jobs);
        // A takeover would throw these jobs away, and needs the store and the cores for itself.
        if self.claim.is_none() {
            jobs.run(self.rows.recent.merge(&self.tuning), Finished::Merged);
            self.row_cache.touch_more();
            if replay.chain.has_rested() && self.quiet.start_look(now) {
                let objects = self.objects.clone();
                jobs.run(Job::light(async move { fences::guards(&objects).await }), Finished::Fences);
            }
            self.rows.tables.maintain(now, None);
            while let Some(job) = self.rows.fetcher.next_job(&self.rows.tables, &self.objects, None) {
                jobs.run(job, Finished::Fetched);
            }
        }
        replay.chain.wake(now)
    }

    pub fn finish(&mut self, now: Instant, done: Done<L>) {
        let Some(Outcome::Follower(finished)) = self.owner.accept(done) else { return };
        if self.halt.is_none()
            && let Err(failure) = self.absorb(now, finished).and_then(|()| self.ensure_up_to_date())
        {
            self.fail(now, failure);
        }
    }

    pub fn halted(&self) -> Option<&Halt> {
        self.halt.as_ref()
    }

    pub fn progress(&self) -> String {
        let doing = match (&self.replay, &self.manifest) {
            (Some(replay), Some(manifest)) => {
                let at = replay.chain.at;
                let read = at.volume.saturating_sub(manifest.contents.checkpoint.position.volume);
                format!("at record {}, {} MiB past the checkpoint", at.seq, read >> 20)
            }
            _ => "reading the manifest".to_owned(),
        };
        self.backoff.error().map_or_else(|| doing.clone(), |error| format!("{doing}; {error}"))
    }

    /// The bytes of the journal that it has read, from the checkpoint on. Empty until it has the manifest.
    pub fn replayed(&self) -> Range<u64> {
        let Some((replay, manifest)) = self.replay.as_ref().zip(self.manifest.as_ref()) else { return 0..0 };
        manifest.contents.checkpoint.position.volume..replay.chain.at.volume
    }

    pub fn trouble(&self) -> Option<String> {
        self.backoff.error().map(ToString::to_string)
    }

    /// It has applied the journal as far as an end that it once saw, so a takeover would be quick.
    pub fn is_caught_up(&self) -> bool {
        self.replay.as_ref().is_some_and(|replay| replay.chain.has_rested() && replay.is_applied())
    }

    pub fn is_ready(&self) -> bool {
        let sealed = self.manifest.as_ref().is_some_and(|manifest| manifest.access == Access::Sealed);
        self.halt.is_none()
            && sealed
            && self.replay.as_ref().is_some_and(Replay::is_complete)
            && self.missing_frame().is_none()
    }

    /// Panics unless [`is_ready`](Self::is_ready).
    pub fn into_database(mut self) -> Database<L> {
        assert!(self.is_ready(), "the takeover is not complete");
        let KnownManifest { contents, guard, read_at, .. } = self.manifest.expect("it is ready");
        let (chain, ledger) = self.replay.and_then(Replay::into_parts).expect("it is ready");
        let claim = self.claim.expect("it is ready");
        let sealed = chain.sealed_volume().zip(self.sealed_fences);
        let quiet_since = sealed.and_then(|(volume, fences)| self.quiet.since(claim.epoch, volume, &fences));
        self.rows.forget_jobs();
        let (objects, tuning, rows) = (self.objects, self.tuning, self.rows);
        Database::new(Inheritance {
            objects,
            tuning,
            rows,
            packing: self.packing,
            catalog: contents.packs,
            snapshots: contents.snapshots,
            scrubbed: contents.scrubbed,
            row_cache: self.row_cache,
            ledger,
            chain,
            checkpoint: contents.checkpoint,
            reached: contents.reached,
            version: contents.version,
            lacks_spare: contents.lacks_spare,
            guard,
            bookmark: self.bookmark.1,
            fenced_at: read_at,
            quiet_since,
            claim,
        })
    }

    fn read_manifest(&mut self, jobs: &mut Jobs<L>) {
        let objects = self.objects.clone();
        let known = self.manifest.as_ref();
        if let Some(claim) = &mut self.claim {
            if ![self.reading_manifest, known.map(|known| known.access)].contains(&Some(Access::Sealed)) {
                self.reading_manifest = Some(Access::Sealed);
                *claim = claim.next();
                let (first_segment, has_served) = (*claim, self.reached.is_some());
                let job = Job::light(async move {
                    crate::undoing::ensure_not_undone(&objects, first_segment.epoch).await?;
                    let (manifest, fences, bookmark) = join3(
                        Manifest::claim(&objects, first_segment, has_served),
                        fences::seal_all(&objects, first_segment.epoch),
                        bookmark::claim(&objects, first_segment.epoch),
                    )
                    .await;
                    let ((manifest, guard, former), fences, (note, guards)) = (manifest?, fences?, bookmark?);
                    let bookmark = (note.or_former(former), guards);
                    Ok(Box::new(Claimed { manifest: (manifest, guard), fences, bookmark }))
                });
                jobs.run(job, Finished::Claimed);
            }
            return;
        }
        let announced =
            self.replay.as_ref().and_then(|replay| replay.chain.label).map_or(0, |label| label.manifest);
        if self.reading_manifest.is_none() && known.is_none_or(|known| known.contents.version < announced) {
            self.reading_manifest = Some(Access::Tailed);
            let job = Job::light(async move { Manifest::read(&objects).await });
            jobs.run(job, Finished::Manifest);
        }
    }

    /// What the sealed journal lacks of the bookmark's frame, and where that belongs.
    fn missing_frame(&self) -> Option<(Object, Guard, Bytes)> {
        let (chain, epoch) = (&self.replay.as_ref()?.chain, self.claim?.epoch);
        let position = chain.end?.offset;
        let rest = self.bookmark.0.rest_of_frame(chain.at.segment, position)?;
        Some((Object::Segment(chain.at.segment), Guard { epoch, position }, rest))
    }

    fn complete_journal(&mut self, jobs: &mut Jobs<L>) {
        if let Some((segment, guard, rest)) = self.missing_frame().filter(|_| !self.is_completing) {
            mark!("database: a successor takes the journal's last frame from the bookmark");
            self.is_completing = true;
            let objects = self.objects.clone();
            jobs.run(
                Job::light(async move { objects.append(segment, guard, rest).await }),
                Finished::Completed,
            );
        }
    }

    fn absorb(&mut self, now: Instant, finished: Finished<L>) -> Fallible<()> {
        match (finished, &mut self.replay) {
            (Finished::Manifest(_), _) if self.claim.is_some() => {}
            (Finished::Manifest(result), _) => {
                self.reading_manifest = None;
                match result? {
                    Some((contents, guard)) => {
                        self.adopt(KnownManifest { contents, guard, access: Access::Tailed, read_at: now })
                    }
                    None => self.rest_until = now + self.tuning.tail_every,
                }
            }
            (Finished::Claimed(result), _) => {
                self.reading_manifest = None;
                let Claimed { manifest: (contents, guard), fences, bookmark } = *result?;
                self.adopt(KnownManifest { contents, guard, access: Access::Sealed, read_at: now });
                (self.sealed_fences, self.bookmark) = (fences, bookmark);
            }
            (Finished::Completed(result), replay) => {
                self.is_completing = false;
                result?;
                replay.iter_mut().for_each(|replay| replay.chain.reopen());
            }
            (Finished::Fences(_), _) if self.claim.is_some() => {}
            (Finished::Fences(guards), _) => self.quiet.see_fences(now, guards),
            (Finished::Ledger(result), Some(replay)) => replay.ledger_returned(result)?,
            (Finished::Stretch(ticket, result), Some(replay)) => {
                replay.chain.deliver(ticket, result);
                self.apply_stretches(now)?;
            }
            (Finished::Merged(merged), _) => self.rows.recent.merged(merged, &mut self.rows.trash),
            (Finished::Fetched(fetched), _) => {
                self.rows.fetcher.fetched(fetched, &mut self.rows.tables)?;
                // Only the holder can tell a lost table from one that it has just compacted away.
                self.rows.fetcher.damage.retain(|_| false);
            }
            (Finished::Ledger(_) | Finished::Stretch(..), None) => {}
        }
        Ok(())
    }

    /// The manifest and the journal each say how far the other had come. Once both are sealed, that shows
    /// whether one of them has been replaced by an older copy of itself.
    fn ensure_up_to_date(&self) -> Fallible<()> {
        let sealed = self.manifest.as_ref().filter(|manifest| manifest.access == Access::Sealed);
        let Some((manifest, Replay { chain, .. })) = sealed.zip(self.replay.as_ref()) else { return Ok(()) };
        let Some(volume) = chain.sealed_volume().filter(|_| self.missing_frame().is_none()) else {
            return Ok(());
        };
        manifest.contents.ensure_version(&self.objects, chain.label.map_or(0, |label| label.manifest))?;
        manifest.contents.ensure_reached(&self.objects, chain.at.segment, volume)?;
        self.bookmark.0.ensure_reached(&self.objects, chain.at.segment, volume)?;
        // The numbers of abandoned records are given again. So a server's word is void once an administrator has given
        // up the tail, and stays void once the holder that cut it, or any later one, has written.
        let checkpointed_by = manifest.contents.checkpoint.ledger.id.epoch;
        let last_writer = chain.label.map_or(0, |label| label.epoch).max(checkpointed_by);
        let is_abandoned = chain.end.is_some_and(|end| end.is_abandoned);
        match self.reached {
            Some(Reached { epoch, seq }) if seq > chain.at.seq && epoch >= last_writer && !is_abandoned => {
                Err(chain.at.falls_short(&self.objects, seq))
            }
            _ => Ok(()),
        }
    }

    fn apply_stretches(&mut self, now: Instant) -> Fallible<()> {
        while let Some(replay) = &mut self.replay
            && let Some(stretch) = replay.chain.pop(now, &self.objects, &self.tuning, self.claim.is_some())
        {
            let stretch = stretch?;
            self.backoff.succeed();
            if self.claim.zip(replay.chain.label).is_some_and(|(claim, last)| last.epoch >= claim.epoch) {
                // It sealed after we did, and wrote before we read.
                return Err(Failure::Fenced);
            }
            let seen =
                replay.chain.label.map(|label| Reached { epoch: label.epoch, seq: replay.chain.at.seq });
            self.reached = self.reached.max(seen);
            let stamp = stretch.labels.zip(stretch.sent).map(|((_, last), sent)| (last.epoch, sent));
            self.quiet.see_journal(now, replay.chain.at.volume, stamp);
            if stretch.cuts_earlier {
                self.start_afresh();
            } else {
                replay.apply(stretch, &mut self.rows.recent);
            }
        }
        Ok(())
    }

    fn adopt(&mut self, manifest: KnownManifest) {
        let checkpoint = manifest.contents.checkpoint;
        if self.replay.as_ref().is_some_and(|replay| replay.chain.at.volume < checkpoint.position.volume) {
            mark!("database: a follower skipped ahead to a checkpoint");
            self.start_afresh();
        }
        let replay = self.replay.get_or_insert_with(|| Replay::new(checkpoint));
        replay.chain.segments.retain(|segment| *segment >= checkpoint.position.segment);
        self.rows.adopt(&manifest.contents);
        self.manifest = Some(manifest);
    }

    /// Forgets all but the cache.
    fn start_afresh(&mut self) {
        self.owner = Owner::default();
        (self.quiet, self.bookmark, self.is_completing) = Default::default();
        (self.manifest, self.reading_manifest) = (None, None);
        self.rows.trash.put((self.replay.take(), std::mem::take(&mut self.rows.recent)));
        self.rows.forget_jobs();
    }

    fn fail(&mut self, now: Instant, failure: Failure) {
        match failure {
            Failure::Store(error) => self.backoff.fail(now + SHORT_PAUSE, error),
            Failure::Missing(name) if self.missing.as_ref() != Some(&name) => {
                mark!("database: the journal was trimmed past a follower");
                self.missing = Some(name);
                self.start_afresh();
            }
            Failure::Fenced => {
                mark!("database: a successor lost to a later one");
                self.halt = Some(Halt::Fenced);
            }
            damage => self.halt = Some(Halt::Damaged(Manifest::explain(&self.objects, &damage))),
        }
    }
}
