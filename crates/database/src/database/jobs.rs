//! Starts the holder's jobs when they are due, takes in their results, and retries or halts when they fail.

use rankfs_proto::{
    Instant,
    machine::Job,
    mark,
    time::{HOLDER_LEASE, outwait},
};

use super::{Database, SLOW_APPEND, checkpoint::Written};
use crate::{
    Done, Halt, Ledger,
    failure::{Failure, Fallible, SHORT_PAUSE},
    journal::frame::Handover,
    memory::Packed,
    objects::{Id, Object},
    rows::Rows,
    table::{Fetched, Layer},
    work::{Jobs, Outcome},
};

/// Kinds of work that fail and retry apart, so that a full store does not hold up reads.
#[derive(Clone, Copy)]
enum Lane {
    Append,
    Fetch,
    Upkeep,
}

pub enum Finished {
    Append(Fallible<()>),
    Spare(Fallible<()>),
    Fetched(Fetched),
    Packed(Packed),
    Checkpoint(Fallible<Written>),
    Compaction(Id, Fallible<Option<Layer>>),
    Manifest(Fallible<()>),
    Deletion(Fallible<()>),
    Listing(Fallible<Vec<Object>>),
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
        let upkeep = pauses[Lane::Upkeep as usize].is_none() && !self.handing_over;
        if pauses[Lane::Append as usize].is_none() {
            let framed = self.journal.frame(now, self.publisher.guard.position, self.handover(now));
            jobs.run(self.journal.send(), Finished::Append);
            if framed && upkeep {
                self.begin_checkpoint(jobs);
            }
        }
        let had_warmed = self.rows.fetcher.has_warmed();
        if pauses[Lane::Fetch as usize].is_none() {
            let (Rows { fetcher, tables, .. }, epoch) = (&mut self.rows, Some(self.last_id.epoch));
            while let Some(job) = fetcher.next_job(tables, &self.objects, epoch) {
                jobs.run(job, Finished::Fetched);
            }
        }
        if upkeep {
            jobs.run(self.journal.create_spare(), Finished::Spare);
            self.begin_compaction(jobs);
            self.publish(now, jobs);
            self.lapse_reservations(now);
            self.collect_garbage(now, jobs);
        }
        jobs.run(self.rows.recent.pack(&self.tuning), Finished::Packed);
        jobs.empty(&mut self.rows.trash);
        self.rows.tables.maintain(now, self.rows.fetcher.oldest_awaited());
        // A piece can turn out to need no read, and then no job comes back to say so.
        let newly_warmed = (self.rows.fetcher.has_warmed() && !had_warmed).then_some(now);
        let timers = pauses.into_iter().chain([newly_warmed]).flatten();
        timers.fold(self.journal.wake().min(now + SLOW_APPEND), Instant::min)
    }

    pub fn finish(&mut self, now: Instant, done: Done<L>) {
        let Some(Outcome::Database(finished)) = self.owner.accept(done) else { return };
        if self.halt.is_some() {
            return;
        }
        let (lane, result) = match finished {
            Finished::Packed(packed) => return self.rows.recent.packed(packed, &mut self.rows.trash),
            Finished::Append(result) => (Lane::Append, self.appended(result)),
            Finished::Fetched(fetched) => {
                self.publisher.cache_changed = true;
                (Lane::Fetch, self.rows.fetcher.fetched(fetched, &mut self.rows.tables))
            }
            Finished::Spare(result) => (Lane::Upkeep, self.journal.spare_created(result)),
            Finished::Checkpoint(result) => (Lane::Upkeep, self.checkpoint_written(result)),
            Finished::Compaction(id, result) => (Lane::Upkeep, self.compacted(id, result)),
            Finished::Manifest(result) => (Lane::Upkeep, self.published(result)),
            Finished::Deletion(result) => (Lane::Upkeep, self.garbage.deleted(result)),
            Finished::Listing(result) => (Lane::Upkeep, self.listed(result)),
        };
        match result {
            Ok(()) => self.backoffs[lane as usize].succeed(),
            Err(failure) => self.fail(now, lane, failure),
        }
    }

    fn handover(&self, now: Instant) -> Option<Handover> {
        let outwaited = self.sealed_at.is_none_or(|sealed| now >= sealed + outwait(HOLDER_LEASE));
        self.handing_over.then_some(if outwaited {
            Handover::NoLeaseLeft
        } else {
            Handover::OlderLeaseMayRun
        })
    }

    fn appended(&mut self, result: Fallible<()>) -> Fallible<()> {
        if self.journal.sent(result)? {
            self.halt = Some(Halt::HandedOver);
        }
        self.install_checkpoint();
        Ok(())
    }

    fn fail(&mut self, now: Instant, lane: Lane, failure: Failure) {
        match (failure, lane) {
            (Failure::Store(error), Lane::Upkeep) => {
                self.garbage.suspect_leak(now + self.tuning.tidy_after);
                self.backoffs[lane as usize].fail(now + self.tuning.retry_after, error);
            }
            (Failure::Store(error), _) => self.backoffs[lane as usize].fail(now + SHORT_PAUSE, error),
            (Failure::Fenced, _) => {
                mark!("database: a holder found itself fenced");
                self.halt = Some(Halt::Fenced);
            }
            (damage, _) => self.halt = Some(Halt::Damaged(damage.to_string())),
        }
    }
}
