//! Starts compactions and puts their results to use. Small ones run beside a big one.

use rankfs_proto::{machine::Job, mark};

use super::{Database, Finished};
use crate::{
    Ledger,
    failure::Fallible,
    objects::Id,
    table::{
        Layer, LayerBuilder,
        compact::{Input, LayerReader, compact},
        pick_compaction,
    },
    work::Jobs,
};

const MAX_COMPACTIONS: usize = 3;

pub struct Compaction {
    pub output: Id,
    oldest_input: Id,
    inputs: usize,
}

impl<L: Ledger> Database<L> {
    pub(super) fn begin_compaction(&mut self, jobs: &mut Jobs<L>) {
        if self.compactions.len() >= MAX_COMPACTIONS {
            return;
        }
        let first_free =
            self.compactions.iter().map(|running| self.inputs_of(running).end).max().unwrap_or(0);
        let Some(span) = pick_compaction(&self.rows.tables.layers, first_free) else { return };
        let id = self.new_id();
        let (is_oldest, layers) = (span.start == 0, &self.rows.tables.layers[span]);
        self.compactions.push(Compaction {
            output: id,
            oldest_input: layers[0].stored.id,
            inputs: layers.len(),
        });
        let cached: usize = layers.iter().map(|layer| layer.cached_bytes).sum();
        let objects = self.objects.clone();
        let reader = LayerReader::new(objects.clone(), layers.iter().rev().map(Input::new).collect());
        let output =
            LayerBuilder::new(objects.clone(), id, self.tuning.clone(), cached.max(self.tuning.cache_bytes));
        let job =
            Job::heavy(
                async move { objects.as_holder(id.epoch, compact(reader, output, is_oldest).await).await },
            );
        jobs.run(job, move |result| Finished::Compaction(id, result));
    }

    pub(super) fn compacted(&mut self, id: Id, result: Fallible<Option<Layer>>) -> Fallible<()> {
        let position = self.compactions.iter().position(|running| running.output == id);
        let compaction = self.compactions.swap_remove(position.expect("it was running"));
        let (layer, span) = (result?, self.inputs_of(&compaction));
        mark!("database: layers were compacted");
        self.publisher
            .change(self.rows.tables.layers[span.clone()].iter().flat_map(|input| input.stored.objects()));
        self.rows.tables.replace(span, layer, &mut self.rows.trash);
        Ok(())
    }

    fn inputs_of(&self, compaction: &Compaction) -> std::ops::Range<usize> {
        let start =
            self.rows.tables.position(compaction.oldest_input).expect("only its compaction removes a layer");
        start..start + compaction.inputs
    }
}
