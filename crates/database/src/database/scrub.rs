//! Reads every table from the store, slowly, so that damage is found before a job meets it, and while a backup
//! may still have the object. Damaged tables are read far more often, to notice when they have been restored.

use rankfs_proto::{Instant, machine::Job};

use super::{Database, Finished};
use crate::{
    Ledger, Miss,
    failure::Fallible,
    table::{Findings, TableId},
    work::Jobs,
};

/// Takes tables in turn, from the newest down. Going up, it would chase new ones and never come round.
pub struct Round {
    pub last: TableId,
    /// `NEVER` while a table is being read.
    next_at: Instant,
}

impl Round {
    fn next(&mut self, now: Instant, tables: impl Iterator<Item = TableId>) -> Option<TableId> {
        let next =
            (now >= self.next_at).then(|| tables.max_by_key(|table| (*table < self.last, *table)))??;
        (self.last, self.next_at) = (next, Instant::NEVER);
        Some(next)
    }
}

pub struct Scrub {
    /// The manifest remembers how far this has come, so that takeovers do not keep it from the end.
    pub all: Round,
    damaged: Round,
}

#[derive(Clone, Copy)]
pub enum Purpose {
    Routine,
    Recheck,
}

impl Scrub {
    pub fn new(last: TableId, begins_at: Instant) -> Scrub {
        Scrub { all: Round { last, next_at: begins_at }, damaged: Round { last, next_at: Instant(0) } }
    }
}

impl<L: Ledger> Database<L> {
    /// For when objects have been put back, or the stored journal or ledger is damaged. It tries the tables again, and
    /// writes all that it has in memory to a checkpoint, which begins with a new segment.
    pub fn refresh(&mut self) {
        self.rows.fetcher.damage.retain(|_| false);
        self.snapshots.forget_damage_now();
        self.packs.cache.forget_damage();
        self.estates.forget_damage();
        self.garbage.doom(self.journal.leave_segment());
        self.checkpoints.is_ordered = true;
    }

    /// Commits those of these rows again that it can still read, each as it is.
    pub fn rescue<'a>(&mut self, keys: impl Iterator<Item = &'a [u8]>) -> Result<(), Miss> {
        let mut rows = Vec::new();
        for key in keys {
            match self.get(key) {
                Ok(value) => rows.push((key.into(), value.map(Into::into))),
                Err(cold @ Miss::Cold(_)) => return Err(cold),
                Err(Miss::Damaged) => {}
            }
        }
        self.commit(rows, []);
        Ok(())
    }

    pub(super) fn scrub(&mut self, now: Instant, jobs: &mut Jobs<L>) {
        let (tables, damage) = (&self.rows.tables, &mut self.rows.fetcher.damage);
        damage.retain(|table| tables.find(table).is_some());
        let due = [
            (Purpose::Routine, self.scrub.all.next(now, tables.ids())),
            (Purpose::Recheck, self.scrub.damaged.next(now, damage.tables())),
        ];
        for (purpose, table) in due {
            let Some(stored) = table.and_then(|id| tables.find(id)).map(|table| table.stored.clone()) else {
                continue;
            };
            let id = stored.id;
            let job = Job::heavy(Findings::of(stored, self.objects.clone(), self.last_id.epoch));
            jobs.run(job, move |result| Finished::Scrub(purpose, id, result));
        }
    }

    pub(super) fn scrubbed(
        &mut self,
        now: Instant,
        purpose: Purpose,
        table: TableId,
        result: Fallible<Findings>,
    ) -> Fallible<()> {
        let (tables, damage) = (&self.rows.tables, &mut self.rows.fetcher.damage);
        let (round, period, count) = match purpose {
            Purpose::Routine => (&mut self.scrub.all, self.tuning.scrub_within, tables.ids().count()),
            Purpose::Recheck => (&mut self.scrub.damaged, self.tuning.tidy_after, damage.tables().count()),
        };
        round.next_at = now + period / count.max(1) as u32;
        let findings = result?;
        // A table that has been compacted away meanwhile is missing for a good reason.
        if tables.find(table).is_some() {
            damage.replace(table, findings);
        }
        Ok(())
    }
}
