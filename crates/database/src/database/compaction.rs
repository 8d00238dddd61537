//! Starts compactions, runs their steps, and puts the results to use. Small ones run beside a big one.

use std::sync::Arc;

use rankfs_proto::{machine::Job, mark};

use super::{Database, Finished};
use crate::{
    Ledger,
    failure::{Failure, Fallible},
    objects::Id,
    pack::PackId,
    table::{
        Budget, FAN_IN, Findings, Layer, MAX_LAYERS, TableBuilder,
        compact::{Repacking, Rules, Step, Stepped},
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
    /// Somebody needs every dead row gone.
    pub must_merge_all: bool,
    /// A checkpoint has put the dead rows into the tables, where a merge can drop them.
    pub awaits_a_merge: bool,
}

struct Compaction {
    /// Oldest first. Those that have been used up are no longer among the tables.
    layers: Vec<Id>,
    budget: Budget,
    repacking: Repacking,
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

    pub fn empty_only(&mut self, may_empty: impl Fn(PackId) -> bool) {
        for compaction in &mut self.running {
            Arc::make_mut(&mut compaction.repacking.victims).retain(|pack| may_empty(*pack));
        }
    }
}

impl<L: Ledger> Database<L> {
    /// Once scans have stepped over as many dead rows as there are rows, merging everything would have cost no more.
    pub(super) fn wants_dead_rows_gone(&self) -> bool {
        let rows: u64 = self.rows.tables.layers().iter().map(|layer| layer.rows).sum();
        self.compactions.must_merge_all
            || self.compactions.stepped_over > rows + WASTED_SCANS * self.tuning.scan_rows as u64
    }

    /// Dead rows and tombstones stay stored, and slow scans, until a merge reaches the oldest layer.
    fn should_merge_everything(&self) -> bool {
        let layers = self.rows.tables.layers();
        let rows: u64 = layers.iter().map(|layer| layer.rows).sum();
        let tombstones: u64 = layers.iter().map(|layer| layer.tombstones).sum();
        tombstones * 4 > rows || self.has_too_many_dead_rows() || self.compactions.awaits_a_merge
    }

    /// Those that are left alone for the sake of room. Writers must not come to wait for that, so if there are very many
    /// layers, the newest few are merged all the same.
    fn dear_layers(&self) -> Vec<Id> {
        let layers = self.rows.tables.layers();
        let exempt = if layers.len() > MAX_LAYERS - 2 * FAN_IN { FAN_IN } else { 0 };
        let ids = layers[..layers.len() - exempt].iter().map(|layer| layer.id);
        ids.filter(|id| self.is_too_dear_to_merge(*id)).collect()
    }

    fn begin_compaction(&mut self, dear: &[Id]) {
        let all_are_free =
            self.compactions.is_idle() && self.rows.fetcher.damage.is_empty() && dear.is_empty();
        let victims = if all_are_free { self.packs_to_empty() } else { Arc::default() };
        let layers = self.rows.tables.layers();
        let chosen = if all_are_free && (!victims.is_empty() || self.should_merge_everything()) {
            (self.compactions.stepped_over, self.compactions.awaits_a_merge) = (0, false);
            self.compactions.must_merge_all = false;
            layers
        } else {
            let Some(sound) = self.pick_sound_layers(dear) else { return };
            sound
        };
        let layers = chosen.iter().map(|layer| layer.id).collect();
        let budget = Budget::new(self.tuning.cache_bytes.max(self.rows.tables.cached_bytes()), &self.tuning);
        let repacking = Repacking { victims, began_after: self.last_id };
        self.compactions.running.push(Compaction { layers, budget, repacking, output: None });
    }

    /// Nothing is merged across a damaged layer, but each run of sound ones can be by itself. An import adds layers
    /// anywhere, so it is not only the newest run that grows. A `dear` layer counts as a damaged one.
    fn pick_sound_layers(&self, dear: &[Id]) -> Option<&[Layer]> {
        let tables = &self.rows.tables;
        let damaged = self.rows.fetcher.damage.tables().filter_map(|table| tables.find(table));
        let damaged: Vec<Id> = damaged.map(|table| table.stored.layer).chain(dear.iter().copied()).collect();
        let frees_what_it_can = !dear.is_empty() && self.needs_all_room() && self.has_too_many_dead_rows();
        let is_busy = |layer: &Layer| self.compactions.running.iter().any(|it| it.layers.contains(&layer.id));
        let is_crowded = !damaged.is_empty() && tables.layers().len() >= MAX_LAYERS / 2;
        tables.layers().rsplit(|layer| damaged.contains(&layer.id)).find_map(|run| {
            let free = run.rsplit(is_busy).next()?;
            let sizes: Vec<u64> = free.iter().map(|layer| layer.bytes).collect();
            let last_two = sizes.len().checked_sub(2).filter(|_| is_crowded).map(|start| start..sizes.len());
            let all = Some(0..sizes.len()).filter(|all| frees_what_it_can && all.len() > 1);
            all.or(pick_span(&sizes)).or(last_two).map(|span| &free[span])
        })
    }

    pub(super) fn compact(&mut self, jobs: &mut Jobs<L>) {
        // What earlier steps replaced must be on its way out, or the store would come to hold everything twice.
        if self.publisher.is_behind() || self.garbage.is_behind() {
            return;
        }
        let dear = self.dear_layers();
        let goes_on = |it: &Compaction| it.output.is_some() || !it.layers.iter().any(|id| dear.contains(id));
        self.compactions.running.retain(goes_on);
        if self.room_for_repacking() == 0 {
            self.compactions.empty_only(|_| false);
        }
        if self.compactions.running.len() < MAX_COMPACTIONS {
            self.begin_compaction(&dear);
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
            repacking: compaction.repacking.clone(),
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
        let packer = self.packer(id).map(|packer| packer.emptying(compaction.repacking.victims.clone()));
        let output = TableBuilder::new(objects.clone(), id, self.tuning.clone(), budget, rank_bytes)
            .with_packer(packer);
        let job = async move { objects.as_holder(id.epoch, step.run(objects.clone(), output).await).await };
        jobs.run(Job::heavy(job), move |result| Finished::Compaction(id, result));
        true
    }

    /// A step that failed is tried again, unless it met damage. Its compaction then ends where it is.
    pub(super) fn stepped(&mut self, id: Id, result: Fallible<Stepped>) -> Fallible<()> {
        if let Err(Failure::InTable(table, cause)) = result {
            self.compactions.running.retain(|compaction| compaction.output != Some(id));
            self.garbage.suspect_leak(self.last_poll + self.tuning.tidy_after);
            self.packs.has_changed = true;
            let mut findings = Findings::default();
            findings.note::<()>(None, Err(*cause))?;
            self.rows.fetcher.damage.add(table, findings);
            return Ok(());
        }
        let compaction = self.compactions.running.iter_mut().find(|compaction| compaction.output == Some(id));
        let compaction = compaction.expect("it was running");
        compaction.output = None;
        let mut stepped = result?;
        let packs = std::mem::take(&mut stepped.built.packs);
        compaction.budget = stepped.built.budget;
        self.rows.sample.dropped(stepped.dropped);
        let used_up = self.rows.tables.take_step(&compaction.layers, stepped);
        self.let_go_of(used_up.iter().flat_map(|table| table.stored.objects()));
        self.rows.trash.put(used_up);
        self.install_packs(packs);
        if self.has_snapshots() {
            // The step may have freed nothing.
            self.space.ask_again();
        }
        Ok(())
    }
}
