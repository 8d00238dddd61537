//! Starts the holder's jobs when they are due, takes in their results, and retries or halts when they fail.

use rankfs_proto::{
    Instant,
    machine::Job,
    mark,
    snapshot::SnapshotId,
    time::{HOLDER_LEASE, outwait},
};
use rankfs_store::{Space, StoreError};

use super::{
    Database, Packs, checkpoint::Written, publish::Stored, scrub::Purpose, space::Pool,
    throttle::SLOW_APPEND, wards::Strays,
};
use crate::{
    Done, Halt, Ledger, bookmark,
    failure::{Failure, Fallible, SHORT_PAUSE},
    fences::Renewal,
    journal::frame::Handover,
    memory::Merged,
    objects::{Id, Object},
    pack::{FetchedPages, PackId},
    rows::Rows,
    table::{Fetched, Findings, TableId, compact::Stepped},
    work::{Jobs, Outcome},
};

/// Kinds of work that fail and retry apart. A full store then holds up no read, and no deletion that makes room.
#[derive(Clone, Copy)]
pub enum Lane {
    Append,
    Bookmark,
    Fetch,
    Spare,
    Checkpoint,
    Compaction,
    Manifest,
    Garbage,
    PackRead,
    PackUpkeep,
}

impl Lane {
    pub const ALL: [Lane; 10] = [
        Lane::Append,
        Lane::Bookmark,
        Lane::Fetch,
        Lane::Spare,
        Lane::Checkpoint,
        Lane::Compaction,
        Lane::Manifest,
        Lane::Garbage,
        Lane::PackRead,
        Lane::PackUpkeep,
    ];

    pub fn work(self) -> &'static str {
        match self {
            Lane::Append => "append to the journal",
            Lane::Bookmark => "move the journal's bookmark",
            Lane::Fetch => "read a table",
            Lane::Spare => "create the journal's next segment",
            Lane::Checkpoint => "write a checkpoint",
            Lane::Compaction => "compact tables",
            Lane::Manifest => "write the manifest",
            Lane::Garbage => "delete unused objects",
            Lane::PackRead => "read a pack",
            Lane::PackUpkeep => "delete unused packs",
        }
    }
}

pub enum Finished {
    Append(Fallible<()>),
    Fence(Renewal),
    Bookmark(bookmark::Written),
    Spare(Id, Fallible<()>),
    Fetched(Fetched),
    FetchedForSnapshot(SnapshotId, Fetched),
    Merged(Merged),
    Checkpoint(Fallible<Written>),
    Compaction(Id, Fallible<Stepped>),
    Manifest(Fallible<Stored>),
    Deletion(Fallible<()>),
    Leftovers,
    Listing(Fallible<Vec<Object>>),
    Space(Pool, Result<Space, StoreError>),
    Pages(FetchedPages),
    PackDeletion(PackId, Fallible<()>),
    Probe(Fallible<()>),
    Wards(Fallible<Strays>),
    Estate(rankfs_proto::RankId, super::estates::Errand),
    Scrub(Purpose, TableId, Fallible<Findings>),
}

impl<L: Ledger> From<Finished> for Outcome<L> {
    fn from(finished: Finished) -> Outcome<L> {
        Outcome::Database(finished)
    }
}

impl<L: Ledger> Database<L> {
    /// Starts the next group commit, and whatever else is due.
    pub fn poll(&mut self, now: Instant, out: &mut Vec<Job<Done<L>>>) -> Instant {
        if self.halt.is_some() {
            return Instant::NEVER;
        }
        self.last_poll = now;
        let jobs = &mut Jobs { owner: self.owner.clone(), out };
        let pauses = self.backoffs.each_ref().map(|backoff| backoff.pending(now));
        let is_open = |lane: Lane| pauses[lane as usize].is_none();
        let upkeep = self.handover.is_none();
        let may_append = is_open(Lane::Append) && self.handover.is_none_or(|it| !it.is_journaled);
        if may_append {
            let framed = self.journal.frame(now, self.publisher.version, self.handover(now));
            jobs.run(self.journal.send(self.bookmark.guards()), Finished::Append);
            if framed && upkeep && is_open(Lane::Checkpoint) {
                self.begin_checkpoint(jobs);
            }
        }
        if is_open(Lane::Checkpoint) {
            self.restart_journal(jobs);
        }
        if upkeep && self.fences.next_renewal_at(&self.journal) <= now {
            for job in self.fences.renew(now, &self.objects, self.last_id.epoch) {
                jobs.run(job, Finished::Fence);
            }
        }
        if is_open(Lane::Bookmark) {
            let job = self.bookmark.follow(now, &self.objects, self.last_id.epoch, &self.journal);
            jobs.run(job, Finished::Bookmark);
        }
        let had_warmed = self.has_warmed();
        if is_open(Lane::Fetch) {
            let (Rows { fetcher, tables, .. }, epoch) = (&mut self.rows, Some(self.last_id.epoch));
            while let Some(job) = fetcher.next_job(tables, &self.objects, epoch) {
                jobs.run(job, Finished::Fetched);
            }
            self.fetch_for_snapshots(jobs);
        }
        while is_open(Lane::PackRead)
            && let Some(job) = self.packs.cache.next_job(Some((&self.objects, self.last_id.epoch)))
        {
            jobs.run(job, Finished::Pages);
        }
        self.tend_estates(now, jobs);
        if is_open(Lane::Spare) {
            jobs.run(self.journal.create_spare(now), |(id, result)| Finished::Spare(id, result));
        }
        if is_open(Lane::Manifest) {
            self.publish(now, jobs);
        }
        if upkeep && is_open(Lane::Garbage) {
            self.lapse_reservations(now);
            self.collect_garbage(now, jobs);
            self.watch_space(now, jobs);
            self.scrub(now, jobs);
        }
        if upkeep && is_open(Lane::PackUpkeep) {
            self.tend_packs(now, jobs);
            self.tend_wards(now, jobs);
        }
        if upkeep && is_open(Lane::Compaction) {
            self.compact(jobs);
        }
        self.throttled_since = self.throttled().then(|| self.throttled_since.unwrap_or(now));
        jobs.run(self.rows.recent.merge(&self.tuning), Finished::Merged);
        jobs.empty(&mut self.rows.trash);
        let awaited = self.rows.fetcher.waits.oldest().into_iter().chain(self.packs.cache.oldest_awaited());
        self.rows.tables.maintain(
            now,
            awaited.chain(self.snapshots.oldest_awaited()).chain(self.estates.oldest_awaited()).min(),
        );
        self.snapshots.maintain(self.rows.tables.tick, self.tuning.cache_bytes);
        self.snapshots.forget_damage(now, self.tuning.tidy_after);
        self.packs.cache.maintain(now, self.rows.tables.tick);
        // A piece can turn out to need no read, and then no job comes back to say so.
        let newly_warmed = (self.has_warmed() && !had_warmed).then_some(now);
        let append = may_append.then(|| self.journal.wake());
        let spare = is_open(Lane::Spare).then(|| self.journal.next_spare_at());
        let fences = upkeep.then(|| self.fences.next_renewal_at(&self.journal));
        let note = is_open(Lane::Bookmark).then(|| self.bookmark.wake(&self.journal));
        pauses
            .into_iter()
            .chain([newly_warmed, append, note, spare, fences])
            .flatten()
            .fold(now + SLOW_APPEND, Instant::min)
    }

    pub fn finish(&mut self, now: Instant, done: Done<L>) {
        let Some(Outcome::Database(finished)) = self.owner.accept(done) else { return };
        if self.halt.is_some() {
            return;
        }
        let (lane, result) = match finished {
            Finished::Merged(merged) => return self.rows.recent.merged(merged, &mut self.rows.trash),
            Finished::Fence(renewal) => return self.fences.finish(renewal),
            Finished::Bookmark(note) => (Lane::Bookmark, self.bookmark.written(now, note, &self.journal)),
            Finished::Space(pool, result) => return self.space_measured(pool, result),
            Finished::Append(result) => (Lane::Append, self.appended(now, result)),
            Finished::Fetched(fetched) => {
                self.publisher.cache_changed = true;
                (Lane::Fetch, self.rows.fetcher.fetched(fetched, &mut self.rows.tables))
            }
            Finished::FetchedForSnapshot(id, fetched) => (Lane::Fetch, self.snapshots.fetched(id, fetched)),
            Finished::Spare(id, result) => {
                self.garbage.doom(self.journal.spare_finished(id, result.is_ok()).into_iter());
                (Lane::Spare, result)
            }
            Finished::Checkpoint(result) => (Lane::Checkpoint, self.checkpoint_written(result)),
            Finished::Compaction(id, result) => (Lane::Compaction, self.stepped(id, result)),
            Finished::Manifest(result) => (Lane::Manifest, self.published(result)),
            Finished::Deletion(result) => (Lane::Garbage, self.garbage.deleted(result)),
            Finished::Leftovers => return self.garbage.leftovers_deleted(),
            Finished::Listing(result) => (Lane::Garbage, self.listed(now, result)),
            Finished::Pages(pages) => {
                let (Packs { cache, catalog, .. }, tick) = (&mut self.packs, self.rows.tables.tick);
                let is_in_use = |pack| catalog.is_in_use(pack) || self.snapshots.stored.has_pack(pack);
                (Lane::PackRead, cache.fetched(pages, is_in_use, tick))
            }
            Finished::PackDeletion(pack, result) => (Lane::PackUpkeep, self.packs.deleted(now, pack, result)),
            Finished::Scrub(purpose, table, result) => {
                (Lane::Fetch, self.scrubbed(now, purpose, table, result))
            }
            Finished::Wards(result) => return self.wards_searched(result),
            Finished::Estate(rank, errand) => return self.finish_errand(now, rank, errand),
            Finished::Probe(result) => return self.packs.probed(now, result, &self.tuning),
        };
        match result {
            Ok(()) => self.backoffs[lane as usize].succeed(),
            Err(failure) => self.fail(now, lane, failure),
        }
        self.end_handover();
    }

    /// A manifest that the store will not take, as when it is full, does not hold a handover up.
    fn end_handover(&mut self) {
        let Some(handover) = self.handover.filter(|it| it.is_journaled) else { return };
        let has_failed = self.backoffs[Lane::Manifest as usize].error().is_some();
        if has_failed || self.publisher.vouches_for(handover.acknowledged) {
            self.halt.get_or_insert(Halt::HandedOver);
        }
    }

    fn has_warmed(&self) -> bool {
        self.rows.fetcher.waits.has_warmed() || self.snapshots.has_warmed() || self.estates.has_warmed()
    }

    fn handover(&self, now: Instant) -> Option<Handover> {
        let outwaited = self.sealed_at.is_none_or(|sealed| now >= sealed + outwait(HOLDER_LEASE));
        self.handover.is_some().then_some(if outwaited {
            Handover::NoLeaseLeft
        } else {
            Handover::OlderLeaseMayRun
        })
    }

    fn appended(&mut self, now: Instant, result: Fallible<()>) -> Fallible<()> {
        if self.journal.sent(now, result)? {
            self.handover.iter_mut().for_each(|handover| handover.is_journaled = true);
        }
        self.install_checkpoint();
        Ok(())
    }

    /// The job that failed is begun again at once, since it will not meet the same trouble.
    fn go_on_without_those_packs(&mut self, now: Instant) {
        self.garbage.suspect_leak(now + self.tuning.tidy_after);
        self.compactions.empty_only(|pack| self.packs.may_empty(pack));
    }

    fn fail(&mut self, now: Instant, lane: Lane, failure: Failure) {
        match (failure, lane) {
            (Failure::Store(error), Lane::Append | Lane::Bookmark | Lane::Fetch)
            | (Failure::DataPool(_, error), Lane::PackRead) => {
                self.backoffs[lane as usize].fail(now + SHORT_PAUSE, error)
            }
            (Failure::Store(error), _) => {
                self.garbage.suspect_leak(now + self.tuning.tidy_after);
                self.backoffs[lane as usize].fail(now + self.tuning.retry_after, error);
            }
            (Failure::DataPool(_, error), Lane::PackUpkeep) => {
                self.backoffs[lane as usize].fail(now + self.tuning.retry_after, error)
            }
            (Failure::DataPool(pack, error), _) => {
                self.packs.begin_outage(now, pack, error, &self.tuning);
                self.go_on_without_those_packs(now);
            }
            (Failure::DamagedPack(pointer), _) => {
                self.packs.cache.note_damage(pointer);
                self.go_on_without_those_packs(now);
            }
            (Failure::LostSegment(cause), _) => {
                tracing::error!("writing all that the journal had to a checkpoint, for {cause}");
                self.garbage.doom(self.journal.begin_restart(cause));
                // One may have been waiting for this append.
                self.install_checkpoint();
            }
            (Failure::Fenced, _) => {
                mark!("database: a holder found itself fenced");
                self.halt = Some(Halt::Fenced);
            }
            (damage, _) => self.halt = Some(Halt::Damaged(damage.to_string())),
        }
    }
}
