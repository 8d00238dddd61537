//! Starts compactions, runs their steps, and puts the results to use. Small ones run beside a big one.

use rankfs_proto::{machine::Job, mark};

use super::{Database, Finished};
use crate::{
    Ledger,
    failure::Fallible,
    objects::Id,
    table::{
        Budget, TableBuilder,
        compact::{Rules, Step, Stepped},
        pick_span, table_bytes,
    },
    work::Jobs,
};

const MAX_COMPACTIONS: usize = 3;
/// However small the rank, scans must have wasted this many times their bound before it is compacted for them.
const WASTED_SCANS: u64 = 128;

#[derive(Default)]
pub struct Compactions {
    running: Vec<Compaction>,
    /// Dead rows that scans have stepped over since all the layers were last merged.
    pub stepped_over: u64,
    /// A checkpoint has put those rows into the tables, where a merge can drop them.
    pub scans_await_a_merge: bool,
}

struct Compaction {
    /// Oldest first. Those that have been used up are no longer among the tables.
    layers: Vec<Id>,
    budget: Budget,
    /// The name of what its running step writes.
    output: Option<Id>,
}

impl Compactions {
    pub fn is_writing(&self, id: Id) -> bool {
        self.running.iter().any(|compaction| compaction.output == Some(id))
    }

    pub fn is_idle(&self) -> bool {
        self.running.is_empty()
    }
}

impl<L: Ledger> Database<L> {
    /// Once scans have stepped over as many dead rows as there are rows, merging everything would have cost no more.
    pub(super) fn scans_suffer(&self) -> bool {
        let rows: u64 = self.rows.tables.layers().iter().map(|layer| layer.rows).sum();
        self.compactions.stepped_over > rows + WASTED_SCANS * self.tuning.scan_rows as u64
    }

    /// Dead rows and tombstones stay stored, and slow scans, until a merge reaches the oldest layer.
    fn should_merge_everything(&self) -> bool {
        let layers = self.rows.tables.layers();
        let rows: u64 = layers.iter().map(|layer| layer.rows).sum();
        let tombstones: u64 = layers.iter().map(|layer| layer.tombstones).sum();
        tombstones * 4 > rows
            || self.rows.sample.is_dead_beyond_one_in(self.space.tolerates_one_dead_byte_in())
            || self.compactions.scans_await_a_merge
    }

    fn begin_compaction(&mut self) {
        let layers = self.rows.tables.layers();
        let is_busy = |id| self.compactions.running.iter().any(|compaction| compaction.layers.contains(id));
        let free = &layers[layers.iter().rposition(|layer| is_busy(&layer.id)).map_or(0, |last| last + 1)..];
        let chosen = if self.compactions.is_idle() && self.should_merge_everything() {
            (self.compactions.stepped_over, self.compactions.scans_await_a_merge) = (0, false);
            layers
        } else {
            let sizes: Vec<u64> = free.iter().map(|layer| layer.bytes).collect();
            let Some(span) = pick_span(&sizes) else { return };
            &free[span]
        };
        let layers = chosen.iter().map(|layer| layer.id).collect();
        let budget = Budget::new(self.tuning.cache_bytes.max(self.rows.tables.cached_bytes()), &self.tuning);
        self.compactions.running.push(Compaction { layers, budget, output: None });
    }

    pub(super) fn compact(&mut self, jobs: &mut Jobs<L>) {
        // What earlier steps replaced must be on its way out, or the store would come to hold everything twice.
        if self.publisher.is_behind() || self.garbage.is_behind() {
            return;
        }
        if self.compactions.running.len() < MAX_COMPACTIONS {
            self.begin_compaction();
        }
        let mut running = std::mem::take(&mut self.compactions.running);
        running.retain_mut(|compaction| compaction.output.is_some() || self.begin_step(compaction, jobs));
        self.compactions.running = running;
    }

    /// False if the compaction is complete.
    fn begin_step(&mut self, compaction: &mut Compaction, jobs: &mut Jobs<L>) -> bool {
        let tables = &self.rows.tables;
        compaction.layers.retain(|id| !tables.of_layer(*id).is_empty());
        let layers: Vec<_> = compaction.layers.iter().map(|id| tables.of_layer(*id)).collect();
        let rules = Rules {
            drops_tombstones: tables.layers().first().map(|layer| &layer.id) == compaction.layers.first(),
            table_bytes: table_bytes(tables.stored_bytes(), &self.tuning),
        };
        let Some(step) = Step::next(&layers, rules) else {
            mark!("database: layers were compacted");
            if tables.layers().len() <= 1 {
                // Nothing is hidden now, whatever a holder with another tuning may have counted.
                self.rows.sample.dropped(u64::MAX);
            }
            return false;
        };
        let earlier = layers[0].iter().take_while(|table| table.stored.last < step.from);
        let budget = compaction.budget.after_filters_of(earlier.map(|table| &table.stored), &self.tuning);
        let (rank_bytes, id, objects) = (tables.stored_bytes(), self.new_id(), self.objects.clone());
        compaction.output = Some(id);
        let output = TableBuilder::new(objects.clone(), id, self.tuning.clone(), budget, rank_bytes);
        let job = async move { objects.as_holder(id.epoch, step.run(objects.clone(), output).await).await };
        jobs.run(Job::heavy(job), move |result| Finished::Compaction(id, result));
        true
    }

    /// A step that failed is tried again.
    pub(super) fn stepped(&mut self, id: Id, result: Fallible<Stepped>) -> Fallible<()> {
        let compaction = self.compactions.running.iter_mut().find(|compaction| compaction.output == Some(id));
        let compaction = compaction.expect("it was running");
        compaction.output = None;
        let stepped = result?;
        compaction.budget = stepped.built.budget;
        self.rows.sample.dropped(stepped.dropped);
        let used_up = self.rows.tables.take_step(&compaction.layers, stepped);
        self.publisher.change(used_up.iter().flat_map(|table| table.stored.objects()));
        self.rows.trash.put(used_up);
        Ok(())
    }
}
