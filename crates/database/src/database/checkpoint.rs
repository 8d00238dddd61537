//! A checkpoint writes the recent rows as a new layer, and the ledger, both as of the end of one frame.

use rankfs_proto::{machine::Job, mark};

use super::{Database, Finished};
use crate::{
    Ledger,
    failure::Fallible,
    format::merge::Merge,
    journal::Position,
    ledger::StoredLedger,
    manifest::Checkpoint,
    memory::Frozen,
    objects::Id,
    table::{Layer, LayerBuilder, Warmth},
    work::Jobs,
};

/// Writers are throttled when the journal holds this many checkpoints' worth.
const MAX_DEBT: u64 = 4;

pub struct Checkpoints {
    /// The one that the layers in use belong to.
    pub latest: Checkpoint,
    /// The journal's volume at the one in the stored manifest.
    published: u64,
    /// Debt from a predecessor. It throttles nobody, or a long replay would be followed by a long stall.
    excused: u64,
    /// The name of the layer and ledger being written.
    pub writing: Option<Id>,
    /// It may hold records that are not durable yet, and waits here until they are.
    written: Option<Written>,
}

pub struct Written {
    checkpoint: Checkpoint,
    layer: Option<Layer>,
}

impl Checkpoints {
    pub fn new(latest: Checkpoint, journal_end: Position) -> Checkpoints {
        let published = latest.position.volume;
        Checkpoints {
            latest,
            published,
            excused: journal_end.volume - published,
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
        let limit = MAX_DEBT * self.tuning.checkpoint_bytes as u64 + self.checkpoints.excused * 5 / 4;
        !self.tuning.hold_checkpoints && self.debt() >= limit
    }

    /// Called just after a frame was made, when rows and ledger hold exactly the records up to its end.
    pub(super) fn begin_checkpoint(&mut self, jobs: &mut Jobs<L>) {
        let position = self.journal.framed;
        let due =
            position.volume - self.checkpoints.latest.position.volume >= self.tuning.checkpoint_bytes as u64;
        if !due || self.checkpoints.writing.is_some() || self.tuning.hold_checkpoints {
            return;
        }
        let id = self.new_id();
        self.checkpoints.writing = Some(id);
        self.freeze_memtable();
        self.rows.recent.checkpointing = position.seq;
        let inputs: Vec<Frozen> = self.rows.recent.newest_first().cloned().collect();
        let (objects, ledger, object_bytes) =
            (self.objects.clone(), self.ledger.clone(), self.tuning.object_bytes);
        let output = LayerBuilder::new(objects.clone(), id, self.tuning.clone(), self.tuning.cache_bytes / 2);
        let is_oldest = self.rows.tables.layers.is_empty();
        let job = Job::heavy(async move {
            let ledger = StoredLedger::write(&objects, id, &ledger, object_bytes).await?;
            let layer = flush(&inputs, output, is_oldest).await?;
            Ok(Written { checkpoint: Checkpoint { position, ledger }, layer })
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
        let is_durable =
            |written: &mut Written| written.checkpoint.position.volume <= self.journal.durable.volume;
        let Some(Written { checkpoint, layer }) = self.checkpoints.written.take_if(is_durable) else {
            return;
        };
        mark!("database: a checkpoint was taken");
        let (top, rows) = (self.rows.tables.layers.len(), &mut self.rows);
        rows.tables.replace(top..top, layer, &mut rows.trash);
        rows.recent.forget_through(checkpoint.position.seq, &mut rows.trash);
        let previous = std::mem::replace(&mut self.checkpoints.latest, checkpoint);
        self.checkpoints.writing = None;
        self.publisher
            .change(previous.ledger.objects().chain(self.journal.trim(checkpoint.position.segment)));
    }
}

async fn flush(
    newest_first: &[Frozen],
    mut output: LayerBuilder,
    is_oldest: bool,
) -> Fallible<Option<Layer>> {
    for row in Merge::new(newest_first.iter().map(|rows| rows.rows_from(&[]))) {
        if (row.value.is_some() || !is_oldest) && output.push(row, Warmth::Cached) {
            output.write().await?;
        }
    }
    output.finish().await
}
