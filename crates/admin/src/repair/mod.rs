//! Mends a damaged store, by the mildest remedy that will do.
//!
//! 1. What a backup or a second copy has is put back, and a holder that still has a damaged journal in memory writes a
//!    checkpoint. That loses nothing, and stops nothing.
//! 2. Otherwise all that can be read is salvaged (`rankfs_database::salvage`), and the namespace is made whole around the
//!    loss (`rankfs_namespace::mend`). The ranks whose rows must change for that are held meanwhile.
//!
//! All of it works on the store, so the cluster may be running or stopped. These functions block the thread.

mod aside;
mod contents;
mod elsewhere;
pub(crate) mod past;
mod plan;
mod report;
mod shares;
pub(crate) mod silence;
mod unindexed;
mod unopenable;

use std::{
    collections::{BTreeMap, BTreeSet},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::executor::block_on;
use itertools::Itertools;
use rankfs_database::{
    Failure,
    inspect::Inspector,
    salvage::{Harm, Hold, Remedy, Salvage, Sources, finish_interrupted, has_a_holder, is_held},
};
use rankfs_monitor::{backup::Record, repair as map};
use rankfs_namespace::mend::Changes;
use rankfs_proto::{Epoch, RankId, Timestamp};
use rankfs_rank::Ledger;
use rankfs_store::{Pools, SharedStore, StoreError, Turn, create_exactly, overwrite, version_if_any};

pub use self::report::{Damaged, Loss, Report};
use self::{
    aside::Aside,
    contents::Scope,
    elsewhere::Elsewhere,
    plan::Plan,
    silence::Then,
    unindexed::Unindexed,
    unopenable::{Unopenable, is_contents},
};
use crate::{
    backup::{Copies, in_parallel, is_listening, omissions},
    contents::Look,
    revocations,
};

/// Ranks are read at different moments, so rows that keep moving between them can look wrong in two readings by chance.
/// Where no object is damaged that is by far the likeliest cause, and no rank should be paused for it.
const CONFIRMATIONS_WITHOUT_DAMAGE: usize = 12;

pub struct Options {
    pub backups: Vec<PathBuf>,
    /// A new folder in this one gets the damaged objects and the report.
    pub aside: PathBuf,
    pub look: Look,
}

pub struct Repair {
    /// It fences the stores, which only read until it has been taken.
    turn: Turn,
    pools: Pools,
    store: SharedStore,
    data: SharedStore,
    /// The data pool without its reserve, which lost contents could use up.
    sparing_data: SharedStore,
    backups: Copies,
    look: Look,
    /// The same in every plan, so that two can be compared.
    now: Timestamp,
    aside: Aside,
    unopenable: Unopenable,
    unindexed: Unindexed,
}

/// What an examination has found.
pub struct Diagnosis {
    pub report: Report,
    /// In the living ranks.
    harm: Vec<Harm>,
    elsewhere: Elsewhere,
    /// The ranks whose holders are to write a checkpoint, and to read again what has been put back.
    pub to_refresh: BTreeSet<RankId>,
    /// The keys of lost rows that their holders may still have in memory.
    pub to_rescue: BTreeMap<RankId, Vec<Bytes>>,
    /// The ranks that must be rewritten even then.
    to_hold: BTreeSet<RankId>,
    changes: BTreeMap<RankId, Changes>,
    /// Packs and blocks.
    lost_contents: BTreeSet<String>,
}

impl Repair {
    pub fn open(
        dir: &Path,
        sparing: Pools,
        Options { backups: paths, aside, look }: Options,
    ) -> Result<Repair> {
        let (pools, now) = (sparing.clone().with_reserve(), rankfs_net::clock::now().wall);
        let ((store, data), unopenable) = (silence::open(&pools, Then::GiveUp)?, Unopenable::default());
        let (turn, mut backups) = (pools.turn(store.clone()), Copies::default());
        for path in paths {
            crate::backup::Destination::new(path.clone(), None, dir)
                .and_then(|it| backups.add(&it, &pools.cluster, &turn))
                .with_context(|| format!("cannot use the backup in {}", path.display()))?;
        }
        let (_, sparing_data) = silence::open(&sparing, Then::GiveUp)?;
        let [store, data, sparing_data] =
            [store, data, sparing_data].map(|it| unopenable.over(turn.over(it)));
        let (aside, unindexed) = (Aside::new(aside, now), Unindexed::default());
        Ok(Repair {
            turn,
            pools,
            store,
            data,
            sparing_data,
            backups,
            look,
            now,
            aside,
            unopenable,
            unindexed,
        })
    }

    /// Comes before any change. It completes the step in which an earlier repair was killed.
    pub fn finish_an_earlier_one(&self) -> Result<()> {
        // That ends a restore which has erased nothing, as one that was killed.
        self.pools.open_metadata()?;
        block_on(self.turn.take_at_the_first_write())?;
        self.finish_replacements()?;
        let ranks = self.record()?.map.living().collect_vec();
        block_on(finish_interrupted(&self.store, &ranks))?;
        self.aside.decide(!self.holds_any_rank()?)
    }

    /// Adds the losses that a killed repair has made final, and not shown.
    pub fn with_untold(&self, mut report: Report) -> Result<Report> {
        self.aside.untold(!self.holds_any_rank()?)?.into_iter().for_each(|untold| report.add_losses(untold));
        Ok(report)
    }

    /// For once they have been shown.
    pub fn forget_untold(&self) -> Result<()> {
        self.aside.forget_untold()
    }

    fn holds_any_rank(&self) -> Result<bool> {
        let held = |rank| block_on(is_held(&self.store, rank));
        Ok(self.record()?.map.living().map(held).process_results(|mut all| all.any(|it| it))?)
    }

    /// Changes nothing. `active` are the ranks that the monitors call so.
    pub fn examine(&self, active: &BTreeSet<RankId>) -> Result<Diagnosis> {
        let mut plan = Plan::make(self, Scope::All, None)?;
        let (mut flaws, seemed_lost) = (std::mem::take(&mut plan.flaws), plan.lost_contents.clone());
        let serving = active | &self.unreported_holders(&plan, active)?;
        let is_whole = plan.lost_contents.is_empty() && plan.ranks.values().all(|it| it.harm.is_empty());
        let confirmed = |mut plan: Plan, mender| {
            for _ in 0..if is_whole { CONFIRMATIONS_WITHOUT_DAMAGE } else { 1 } {
                if serving.is_empty() || plan.changed_ranks().is_empty() {
                    break;
                }
                plan = plan.confirmed_by(Plan::make(self, Scope::Only(&plan.lost_contents), mender)?);
            }
            anyhow::Ok(plan)
        };
        plan = confirmed(plan, None)?;
        // From here on, what a backup has counts as sound.
        let mender = (!self.backups.is_empty()).then_some(&self.backups.contents);
        if mender.is_some() && !plan.lost_contents.is_empty() {
            plan = confirmed(Plan::make(self, Scope::Only(&plan.lost_contents), mender)?, mender)?;
            flaws.extend(std::mem::take(&mut plan.flaws));
        }
        let omitted =
            if plan.lost_blocks.is_empty() { Default::default() } else { omissions::load(&self.data)? };
        plan.lost_blocks.retain(|_, block| omitted.has(block.name.id));
        let left_out = std::mem::take(&mut plan.lost_blocks);
        if !left_out.is_empty() {
            plan.lost_contents.retain(|object| !left_out.contains_key(object));
            plan = confirmed(Plan::make(self, Scope::Only(&plan.lost_contents), mender)?, mender)?;
        }
        // The others are put back, or were deleted while they were being read.
        flaws.retain(|object, _| !seemed_lost.contains(object) || plan.lost_contents.contains(object));
        let elsewhere = Elsewhere::examine(self, &plan, flaws, mender)?;
        let (mut to_refresh, mut to_hold, mut in_memory) =
            (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
        for (&rank, salvage) in &plan.ranks {
            let is_held = block_on(is_held(&self.store, rank))?;
            let is_mild = |harm: &Harm| match harm.remedy {
                Remedy::PutBack | Remedy::GiveUp => true,
                Remedy::MemoryOrSalvage => serving.contains(&rank),
                Remedy::Rebuild | Remedy::Salvage => false,
            };
            let has = |remedy| salvage.harm.iter().any(|harm| harm.remedy == remedy);
            to_hold.extend((is_held || !salvage.harm.iter().all(is_mild)).then_some(rank));
            if serving.contains(&rank) && !is_held {
                in_memory.extend(has(Remedy::MemoryOrSalvage).then_some(rank));
                let must_reread =
                    active.contains(&rank) && (has(Remedy::PutBack) || elsewhere.concerns(rank));
                to_refresh.extend((has(Remedy::MemoryOrSalvage) || must_reread).then_some(rank));
            }
        }
        let mut report = Report { left_out_blocks: left_out.len(), ..Report::of(&plan, &in_memory) };
        if in_memory.is_empty() || !to_hold.is_empty() || !plan.lost_contents.is_empty() {
            report.ranks_to_pause = Vec::from_iter(&to_hold | &plan.changed_ranks());
        } else {
            report.lost.clear();
        }
        // Whether others must change too is known only once the damaged ones have had the first remedies.
        if to_hold.is_empty() {
            to_hold.extend(&report.ranks_to_pause);
        }
        report.stopped_ranks = stopped_ranks(&plan.record).collect();
        report.add_damaged(elsewhere.report.damaged.clone());
        report.add_losses(elsewhere.report.clone());
        let harm = plan.ranks.values().flat_map(|salvage| salvage.harm.clone()).collect();
        plan.lost_rows.retain(|rank, _| serving.contains(rank));
        report.may_lose_less = !plan.lost_rows.is_empty() || !in_memory.is_empty();
        self.turn.ensure_answered()?;
        if !report.is_clean() {
            self.backups.ensure_unchanged()?;
        }
        Ok(Diagnosis {
            report,
            harm,
            elsewhere,
            to_refresh,
            to_rescue: plan.lost_rows,
            to_hold,
            changes: plan.mended.changes,
            lost_contents: plan.lost_contents,
        })
    }

    /// The ranks that have a holder, though no monitor says so. It may have in memory what the store has lost.
    fn unreported_holders(&self, plan: &Plan, active: &BTreeSet<RankId>) -> Result<BTreeSet<RankId>> {
        let matters = !plan.changed_ranks().is_empty() || plan.ranks.values().any(|it| !it.harm.is_empty());
        let unsure =
            plan.ranks.iter().filter(|(rank, it)| matters && !active.contains(rank) && !it.was_handed_over);
        let look = |&rank: &RankId| Ok(self.may_have_a_holder(rank)?.then_some(rank));
        let found = in_parallel("looking for servers", &unsure.map(|(&rank, _)| rank).collect_vec(), look)?;
        Ok(found.into_iter().flatten().collect())
    }

    fn may_have_a_holder(&self, rank: RankId) -> Result<bool> {
        if block_on(is_held(&self.store, rank))? {
            return Ok(false);
        }
        let is_writing = block_on(has_a_holder(&self.store, rank))?;
        // One that is frozen, or cut off from the store, writes nothing. But its machine still takes connections for it.
        let (Record { map, notes, .. }, at) = (self.record()?, usize::from(rank));
        let holder = map.ranks[at].holder.as_ref().filter(|_| notes[at].damage.is_none());
        Ok(is_writing || holder.is_some_and(|holder| is_listening(&holder.address)))
    }

    /// Keeps all damaged bytes aside, and mends what needs no rank to stop.
    pub fn put_back(&self, diagnosis: &mut Diagnosis) -> Result<()> {
        let Diagnosis { report, harm, elsewhere, lost_contents, .. } = diagnosis;
        self.keep_aside(&report.damaged)?;
        self.aside.keep_report(report)?;
        if elsewhere.put_back_tables(self, harm, lost_contents)? {
            let is_new = |it: &&Damaged| report.damaged.iter().all(|known| known.object != it.object);
            let uncovered = elsewhere.report.damaged.iter().filter(is_new).cloned().collect_vec();
            self.keep_aside(&uncovered)?;
            report.add_damaged(uncovered);
            report.add_losses(elsewhere.report.clone());
            self.aside.keep_report(report)?;
        }
        elsewhere.mend(self)
    }

    fn keep_aside(&self, damaged: &[Damaged]) -> Result<()> {
        damaged.iter().try_for_each(|Damaged { object, .. }| self.aside.keep(self.pool_of(object), object))
    }

    /// For an object that never changes.
    fn replace(&self, object: &str, bytes: Bytes) -> Result<()> {
        let (pool, epoch) = (self.pool_of(object), self.first_epoch()?);
        block_on(async { overwrite(pool, object, version_if_any(pool, object).await?, epoch, bytes).await })
            .with_context(|| format!("cannot store {object}"))
    }

    fn first_epoch(&self) -> Result<Epoch> {
        Ok(self.record()?.map.generation().unwrap_or_default().first_epoch())
    }

    /// A killed repair of release 0.3.0 or earlier may have deleted an object whose only copy is now aside.
    fn finish_replacements(&self) -> Result<()> {
        self.aside.finish_replacements(|object, bytes| {
            let pool = self.pool_of(object);
            match block_on(pool.guard(object)) {
                Err(StoreError::Missing) => {
                    block_on(create_exactly(pool, object, self.first_epoch()?, bytes))
                }
                Ok(_) | Err(StoreError::Damaged(_)) => Ok(()),
                Err(outage) => Err(outage),
            }
            .with_context(|| format!("cannot store {object}"))
        })
    }

    fn pool_of(&self, object: &str) -> &SharedStore {
        if is_contents(object) || object == revocations::OBJECT { &self.data } else { &self.store }
    }

    /// Whether a rank's ledger and journal can be read.
    pub fn has_a_sound_journal(&self, rank: RankId) -> Result<bool> {
        let Ok(Some(inspector)) = block_on(Inspector::open(self.store.clone(), rank)) else {
            return Ok(false);
        };
        Ok(block_on(inspector.damage_since_the_checkpoint::<Ledger>())?.is_none())
    }

    /// The same by the spare, if the manifest is lost. It reads the rank's tables too.
    pub fn has_left_a_sound_journal(&self, rank: RankId) -> Result<bool> {
        let sources = Sources { store: &self.store, backup: &|_| Ok(None), reached: None };
        let harm = block_on(Salvage::<Ledger>::read(sources, rank))?.into_iter().flat_map(|it| it.harm);
        Ok(!harm.map(|it| it.remedy).contains(&Remedy::MemoryOrSalvage))
    }

    /// Does all the rest. Returns the report, and the first epoch that each rank may have which is to be [reopened](Self::reopen).
    pub fn salvage(&self, diagnosis: Diagnosis) -> Result<(Report, BTreeMap<RankId, Epoch>)> {
        let Diagnosis { mut report, to_hold, lost_contents, harm, elsewhere, changes, .. } = diagnosis;
        let mut reopened = BTreeMap::from_iter(report.stopped_ranks.iter().map(|&rank| (rank, 0)));
        if to_hold.is_empty() && harm.iter().all(|harm| harm.remedy != Remedy::GiveUp) {
            return Ok((report, reopened));
        }
        let mut holds = BTreeMap::new();
        let plan = self.hold_and_plan(to_hold, &mut holds, &lost_contents, &changes)?;
        for harm in plan.ranks.values().flat_map(|salvage| &salvage.harm) {
            ensure!(harm.remedy != Remedy::PutBack, "{} was damaged meanwhile: repair again", harm.object);
            self.aside.keep(&self.store, &harm.object)?;
        }
        if !holds.is_empty() {
            // The first remedies may have saved some of what was foretold to be lost.
            let Report { damaged, stopped_ranks, left_out_blocks, .. } = report;
            let ranks_to_pause = holds.keys().copied().collect();
            report = Report {
                stopped_ranks,
                ranks_to_pause,
                left_out_blocks,
                ..Report::of(&plan, &BTreeSet::new())
            };
            report.add_damaged(damaged);
            report.add_losses(elsewhere.report);
            self.aside.keep_report(&mut report)?;
        }
        reopened.extend(holds.iter().map(|(&rank, hold)| (rank, hold.next_epoch())));
        let damaged_snapshots = report.damaged_snapshots.clone();
        self.aside.keep_untold(&Report { damaged_snapshots, ..Report::default() })?;
        plan.ranks.values().try_for_each(|salvage| block_on(salvage.give_up_in_snapshots()))?;
        self.aside.keep_undecided(&report)?;
        plan.carry_out(self, holds)?;
        self.aside.decide(true)?;
        Ok((report, reopened))
    }

    /// Holds more ranks until it has a plan that changes no others.
    ///
    /// Those that serve are read at different moments, so what changes meanwhile can look damaged. A plan counts only if
    /// another agrees with it. If they keep differing, all ranks are held.
    fn hold_and_plan(
        &self,
        mut wanted: BTreeSet<RankId>,
        holds: &mut BTreeMap<RankId, Hold>,
        lost_contents: &BTreeSet<String>,
        foreseen: &BTreeMap<RankId, Changes>,
    ) -> Result<Plan> {
        let (run, scope) = (rand::random(), Scope::Only(lost_contents));
        loop {
            let map = self.record()?.map;
            for rank in wanted {
                let hold = block_on(Hold::take(&self.store, rank, map.ranks[usize::from(rank)].epoch, run));
                holds.insert(rank, hold.with_context(|| format!("cannot hold rank {rank}"))?);
            }
            let first = Plan::make(self, scope, None)?;
            wanted = first.ranks.keys().copied().filter(|rank| !holds.contains_key(rank)).collect();
            if wanted.is_empty() || holds.is_empty() {
                return Ok(first);
            }
            let (agree, plan) = if first.mended.changes.is_empty() || first.mended.changes == *foreseen {
                (true, first)
            } else {
                let second = Plan::make(self, scope, None)?;
                let agrees = |rank| first.mended.changes.get(rank) == second.mended.changes.get(rank);
                (holds.keys().all(agrees), first.confirmed_by(second))
            };
            let deciders = holds.keys().flat_map(|rank| plan.ledgers[rank].undecided_coordinators());
            let needed = &wanted & &deciders.chain(plan.mended.changes.keys().copied()).collect();
            match needed.is_empty() {
                true if agree => return Ok(plan),
                true => {}
                false => wanted = needed,
            }
        }
    }

    /// Has the monitors give these ranks to servers again, now or when they start.
    pub fn reopen(&self, ranks: &BTreeMap<RankId, Epoch>) -> Result<()> {
        block_on(map::reopen(&self.store, ranks)).map_err(anyhow::Error::msg)
    }

    fn record(&self) -> Result<Record> {
        block_on(map::best_record(&self.store))?
            .context("no copy of the rank map can be read, so nothing says which ranks there are: use `rankfs restore`")
    }

    fn copy_of(&self, object: &str) -> Result<Option<Bytes>, Failure> {
        self.backups.get(object).map_err(|error| Failure::Store(StoreError::Foreign(format!("{error:#}"))))
    }
}

fn stopped_ranks(record: &Record) -> impl Iterator<Item = RankId> {
    record.map.living().filter(|&rank| record.notes[usize::from(rank)].damage.is_some())
}
