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
mod plan;
mod report;
mod shares;

use std::{
    collections::{BTreeMap, BTreeSet},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::executor::block_on;
use itertools::Itertools;
use rankfs_database::{
    inspect::Inspector,
    salvage::{Harm, Hold, Remedy, finish_interrupted, is_held},
};
use rankfs_monitor::{backup::Record, repair as map};
use rankfs_namespace::mend::Changes;
use rankfs_net::ClusterConfig;
use rankfs_proto::{Epoch, RankId, Timestamp, control::MAP_OBJECT};
use rankfs_rank::{Ledger, deposits_object, find_damaged_deposits, replace_deposits};
use rankfs_store::{SharedStore, create_exactly};

pub use self::report::{Damaged, Loss, Report};
use self::{aside::Aside, contents::Scope, plan::Plan};
use crate::{backup::Copies, contents::Look, revocations};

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
    store: SharedStore,
    data: SharedStore,
    backups: Vec<Copies>,
    look: Look,
    /// The same in every plan, so that two can be compared.
    now: Timestamp,
    aside: Aside,
}

/// What an examination has found.
pub struct Diagnosis {
    pub report: Report,
    harm: Vec<Harm>,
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
    pub fn open(dir: &Path, Options { backups, aside, look }: Options) -> Result<Repair> {
        let (config, now) = (ClusterConfig::load(dir)?, rankfs_net::clock::now().wall);
        let open = |path: &PathBuf| {
            Copies::open(path, &config.id)
                .with_context(|| format!("cannot use the backup in {}", path.display()))
        };
        let (backups, pools) = (backups.iter().map(open).try_collect()?, config.pools().with_reserve());
        let (store, data) = (pools.open_metadata()?, pools.open_data()?);
        Ok(Repair { store, data, backups, look, now, aside: Aside::new(aside, now) })
    }

    /// Completes a repair that was killed in its last step.
    pub fn finish_an_earlier_one(&self) -> Result<bool> {
        Ok(block_on(finish_interrupted(&self.store, &self.record()?.map.living().collect_vec()))?)
    }

    /// Changes nothing. `serving` are the ranks that have an active holder.
    pub fn examine(&self, serving: &BTreeSet<RankId>) -> Result<Diagnosis> {
        let mut plan = Plan::make(self, Scope::All)?;
        let is_whole = plan.lost_contents.is_empty() && plan.ranks.values().all(|it| it.harm.is_empty());
        for _ in 0..if is_whole { CONFIRMATIONS_WITHOUT_DAMAGE } else { 1 } {
            if serving.is_empty() || plan.changed_ranks().is_empty() {
                break;
            }
            plan = plan.confirmed_by(Plan::make(self, Scope::Only(&plan.lost_contents))?);
        }
        let mut harm = self.harm_outside_ranks(&plan.record)?;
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
                to_refresh.extend((has(Remedy::MemoryOrSalvage) || has(Remedy::PutBack)).then_some(rank));
            }
        }
        let mut report = Report::of(&plan, &harm, &in_memory);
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
        harm.extend(plan.ranks.values().flat_map(|salvage| salvage.harm.clone()));
        plan.lost_rows.retain(|rank, _| serving.contains(rank));
        report.may_lose_less = !plan.lost_rows.is_empty() || !in_memory.is_empty();
        Ok(Diagnosis {
            report,
            harm,
            to_refresh,
            to_rescue: plan.lost_rows,
            to_hold,
            changes: plan.mended.changes,
            lost_contents: plan.lost_contents,
        })
    }

    /// Keeps all damaged bytes aside, and mends what needs no rank to stop.
    pub fn put_back(&self, diagnosis: &mut Diagnosis) -> Result<()> {
        let record = self.record()?;
        for Harm { object, .. } in &diagnosis.harm {
            self.aside.keep(if object == revocations::OBJECT { &self.data } else { &self.store }, object)?;
        }
        diagnosis.lost_contents.iter().try_for_each(|object| self.aside.keep(&self.data, object))?;
        self.aside.keep_report(&mut diagnosis.report)?;

        let epoch = record.map.generation().unwrap_or_default().first_epoch();
        for Harm { object, remedy, .. } in &diagnosis.harm {
            if *remedy == Remedy::PutBack {
                let copy = self.copy_of(object).with_context(|| format!("the backup has lost {object}"))?;
                block_on(self.store.delete(object))?;
                block_on(create_exactly(&self.store, object, epoch, copy))?;
            } else if object == MAP_OBJECT {
                block_on(map::put_back(&self.store, &record))?;
            } else if object == revocations::OBJECT {
                block_on(self.data.delete(object))?;
                block_on(revocations::remember(&self.data, record.map.revoked.iter().cloned()))?;
            } else if let Some(rank) = record.map.living().find(|&rank| *object == deposits_object(rank)) {
                block_on(replace_deposits(&self.store, rank, record.map.ranks[usize::from(rank)].epoch))?;
            }
        }
        Ok(())
    }

    /// Whether a rank's ledger and journal can be read.
    pub fn has_a_sound_journal(&self, rank: RankId) -> Result<bool> {
        let Ok(Some(inspector)) = block_on(Inspector::open(self.store.clone(), rank)) else {
            return Ok(false);
        };
        Ok(block_on(inspector.damage_since_the_checkpoint::<Ledger>())?.is_none())
    }

    /// Does all the rest. Returns the report, and the first epoch that each rank may have which is to be [reopened](Self::reopen).
    pub fn salvage(&self, diagnosis: Diagnosis) -> Result<(Report, BTreeMap<RankId, Epoch>)> {
        let Diagnosis { mut report, to_hold, lost_contents, harm, changes, .. } = diagnosis;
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
            report.correct(Report::of(&plan, &[], &BTreeSet::new()));
            report.ranks_to_pause = holds.keys().copied().collect();
            self.aside.keep_report(&mut report)?;
        }
        reopened.extend(holds.iter().map(|(&rank, hold)| (rank, hold.next_epoch())));
        plan.ranks.values().try_for_each(|salvage| block_on(salvage.give_up_in_snapshots()))?;
        plan.carry_out(holds)?;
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
            let first = Plan::make(self, scope)?;
            wanted = first.ranks.keys().copied().filter(|rank| !holds.contains_key(rank)).collect();
            if wanted.is_empty() || holds.is_empty() {
                return Ok(first);
            }
            let (agree, plan) = if first.mended.changes.is_empty() || first.mended.changes == *foreseen {
                (true, first)
            } else {
                let second = Plan::make(self, scope)?;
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

    fn copy_of(&self, object: &str) -> Option<Bytes> {
        self.backups.iter().find_map(|backup| backup.get(object))
    }

    fn harm_outside_ranks(&self, record: &Record) -> Result<Vec<Harm>> {
        let mut found = vec![
            (
                MAP_OBJECT.to_owned(),
                block_on(rankfs_monitor::backup::find_damage(&self.store)),
                Remedy::Rebuild,
            ),
            (
                revocations::OBJECT.to_owned(),
                block_on(revocations::find_damage(&self.data))?,
                Remedy::Rebuild,
            ),
        ];
        for rank in record.map.living() {
            // Their clients still have them.
            let problem = block_on(find_damaged_deposits(self.store.clone(), rank))?;
            found.push((deposits_object(rank), problem, Remedy::Salvage));
        }
        let harm =
            |(object, problem, remedy): (_, Option<_>, _)| Some(Harm { object, problem: problem?, remedy });
        Ok(found.into_iter().filter_map(harm).collect())
    }
}

fn stopped_ranks(record: &Record) -> impl Iterator<Item = RankId> {
    record.map.living().filter(|&rank| record.notes[usize::from(rank)].damage.is_some())
}
