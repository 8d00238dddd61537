//! A checkpoint writes the recent rows as a new layer, and the ledger, both as of the end of one frame.

use rankfs_proto::{Instant, machine::Job, mark};

use super::{Database, Finished};
use crate::{
    Ledger,
    failure::Fallible,
    format::{filter::Hashed, merge::Merge},
    journal::Position,
    ledger::StoredLedger,
    manifest::Checkpoint,
    memory::Frozen,
    objects::Id,
    pack::Packer,
    table::{Budget, Built, Sample, TableBuilder, Warmth},
    work::Jobs,
};

/// Writers are throttled when the journal holds this many checkpoints' worth.
const MAX_DEBT: u64 = 4;
/// File contents wait sooner, which leaves the rest of the journal to other changes.
const MAX_DEBT_FOR_CONTENTS: u64 = 2;
/// On a store that is nearly full, checkpoints come this much more often, so that the journal is as much shorter.
const HASTE_WHEN_FULL: u64 = 4;

pub struct Checkpoints {
    /// The one that the layers in use belong to.
    pub latest: Checkpoint,
    /// The journal's volume at the one in the stored manifest.
    published: u64,
    /// Debt from a predecessor. It throttles nobody, or a long replay would be followed by a long stall.
    /// Only one predecessor's counts. Or holders that each die before their first checkpoint would each add to the last
    /// one's allowance, and the journal would have no bound.
    excused: u64,
    /// Rows of the sample that were deleted since the last one began. A few short records can free a great deal.
    pub deleted_samples: u64,
    /// Only a checkpoint frees what was deleted, so a quiet rank takes one by this time, at its next append.
    pub due_at: Instant,
    /// A repair wants one that needs nothing of the present segment.
    pub is_ordered: bool,
    /// The name of the layer and ledger being written.
    pub writing: Option<Id>,
    /// It may hold records that are not durable yet, and waits here until they are.
    written: Option<Written>,
}

pub struct Written {
    checkpoint: Checkpoint,
    layer: Built,
    /// Rows of the sample.
    hidden: Vec<u64>,
}

impl Checkpoints {
    /// Nobody has counted the deletions in a predecessor's journal, so that is checkpointed by `inherited_due_at`.
    pub fn new(
        latest: Checkpoint,
        journal_end: Position,
        excused: u64,
        inherited_due_at: Instant,
    ) -> Checkpoints {
        let published = latest.position.volume;
        Checkpoints {
            latest,
            published,
            excused,
            deleted_samples: 0,
            due_at: if journal_end.seq > latest.position.seq { inherited_due_at } else { Instant::NEVER },
            is_ordered: false,
            writing: None,
            written: None,
        }
    }

    /// While inherited debt is paid, a quarter as much again may build up, which is excused in its turn.
    pub fn note_published(&mut self, volume: u64) {
        if volume > self.published {
            self.published = volume;
            self.excused /= 4;
        }
    }
}

impl<L: Ledger> Database<L> {
    /// The journal's bytes after the checkpoint in the stored manifest.
    pub(super) fn debt(&self) -> u64 {
        self.journal.framed.volume + self.journal.unsent.bytes() as u64 - self.checkpoints.published
    }

    pub(super) fn owes_too_much(&self) -> bool {
        self.owes(MAX_DEBT)
    }

    pub(super) fn owes_much(&self) -> bool {
        self.owes(MAX_DEBT_FOR_CONTENTS)
    }

    fn owes(&self, checkpoints: u64) -> bool {
        let limit = checkpoints * self.checkpoint_bytes() + self.checkpoints.excused * 5 / 4;
        !self.tuning.hold_checkpoints && self.debt() >= limit
    }

    fn checkpoint_bytes(&self) -> u64 {
        self.tuning.checkpoint_bytes as u64 / if self.space.is_critical() { HASTE_WHEN_FULL } else { 1 }
    }

    fn is_checkpoint_due(&self) -> bool {
        if self.snapshots.is_wanted() || (self.checkpoints.is_ordered && !self.journal.is_leaving_segment()) {
            return true;
        }
        if self.snapshots.is_expected(self.last_poll) && !self.owes_much() {
            return false;
        }
        let journaled = self.journal.framed.volume - self.checkpoints.latest.position.volume;
        let deleted = self.checkpoints.deleted_samples * self.tuning.bytes_per_sample as u64;
        journaled.max(deleted) >= self.checkpoint_bytes()
            || journaled >= self.journal.allowance
            || self.checkpoints.due_at <= self.last_poll
            || (deleted > 0 && self.needs_all_room() && self.compactions.is_idle())
            || (self.wants_dead_rows_gone() && !self.compactions.awaits_a_merge)
    }

    /// Called just after a frame was made, when rows and ledger hold exactly the records up to its end.
    pub(super) fn begin_checkpoint(&mut self, jobs: &mut Jobs<L>) {
        if self.checkpoints.writing.is_none() && !self.tuning.hold_checkpoints && self.is_checkpoint_due() {
            self.write_checkpoint(jobs);
        }
    }

    /// Begins the checkpoint that a journal needs which has lost its last segment.
    pub(super) fn restart_journal(&mut self, jobs: &mut Jobs<L>) {
        let is_begun = self.checkpoints.writing.is_some()
            || self.journal.restarts_at(self.checkpoints.latest.position.volume);
        if !is_begun && self.journal.leave_all_to_a_checkpoint() {
            self.write_checkpoint(jobs);
        }
    }

    fn write_checkpoint(&mut self, jobs: &mut Jobs<L>) {
        let position = self.journal.framed;
        self.checkpoints.is_ordered &= self.journal.is_leaving_segment();
        (self.checkpoints.deleted_samples, self.checkpoints.due_at) = (0, Instant::NEVER);
        let id = self.new_id();
        self.checkpoints.writing = Some(id);
        self.snapshots.checkpoint_began();
        self.freeze_memtable();
        self.rows.recent.checkpointing = position.seq;
        let inputs: Vec<Frozen> = self.rows.recent.newest_first().cloned().collect();
        let (objects, ledger, object_bytes) =
            (self.objects.clone(), self.ledger.clone(), self.tuning.object_bytes);
        let (tables, sample) = (&self.rows.tables, self.rows.sample.clone());
        let budget = Budget::new(self.tuning.cache_bytes / 2, &self.tuning);
        let output =
            TableBuilder::new(objects.clone(), id, self.tuning.clone(), budget, tables.stored_bytes())
                .with_packer(self.packer(id).map(Packer::caching));
        let is_oldest = tables.layers().is_empty();
        let job = Job::heavy(async move {
            let ledger = StoredLedger::write(&objects, id, &ledger, object_bytes).await?;
            let flushed = flush(&inputs, output, &sample, is_oldest).await;
            let (layer, hidden) = objects.discard_unless(flushed, ledger.objects()).await?;
            Ok(Written { checkpoint: Checkpoint { position, ledger }, layer, hidden })
        });
        jobs.run(job, Finished::Checkpoint);
    }

    pub(super) fn checkpoint_written(&mut self, result: Fallible<Written>) -> Fallible<()> {
        let written = result.inspect_err(|_| {
            self.checkpoints.writing = None;
            self.rows.recent.checkpointing = 0;
        })?;
        self.checkpoints.written = Some(written);
        self.install_checkpoint();
        Ok(())
    }

    pub(super) fn install_checkpoint(&mut self) {
        // During a restart, only checkpoints make anything durable.
        let is_durable = |written: &mut Written| {
            written.checkpoint.position.volume <= self.journal.durable.volume
                || self.journal.restart_cause().is_some()
        };
        let Some(Written { checkpoint, layer, hidden }) = self.checkpoints.written.take_if(is_durable) else {
            return;
        };
        mark!("database: a checkpoint was taken");
        self.compactions.awaits_a_merge |= self.wants_dead_rows_gone();
        let rows = &mut self.rows;
        rows.tables.push_layer(layer.tables);
        rows.sample.add_layer(hidden, layer.sampled);
        rows.recent.forget_through(checkpoint.position.seq, &mut rows.trash);
        let previous = std::mem::replace(&mut self.checkpoints.latest, checkpoint);
        self.checkpoints.writing = None;
        self.keep_as_snapshot();
        let trimmed: Vec<_> = self.journal.trim(checkpoint.position.segment).collect();
        self.let_go_of(previous.ledger.objects().chain(trimmed));
        self.install_packs(layer.packs);
    }
}

/// Also returns the rows of the sample that the new layer hides.
async fn flush(
    newest_first: &[Frozen],
    mut output: TableBuilder,
    sample: &Sample,
    is_oldest: bool,
) -> Fallible<(Built, Vec<u64>)> {
    let mut hidden = Vec::new();
    for row in Merge::new(newest_first.iter().map(|rows| rows.rows_from(&[]))) {
        hidden.extend(Some(Hashed::new(row.key).hash).filter(|hash| sample.has_live(*hash)));
        if (row.value.is_some() || !is_oldest) && output.push(row, Warmth::Cached) {
            let written = output.write().await;
            output.discard_unless(written).await?;
        }
    }
    Ok((output.finish().await?, hidden))
}
