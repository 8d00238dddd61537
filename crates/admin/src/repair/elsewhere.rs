//! The damage whose mending changes no rank's rows, and so pauses none.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use futures::executor::block_on;
use itertools::Itertools;
use rankfs_database::{
    Ledger as _,
    salvage::{Harm, Remedy, Salvage, Sources},
};
use rankfs_monitor::{backup::find_damage, repair as map};
use rankfs_proto::{Ino, RankId, block::Block, control::MAP_OBJECT};
use rankfs_rank::{Ledger, deposits_object, find_damaged_deposits, replace_deposits};
use rankfs_store::{StoreError, remains};

use super::{Damaged, Repair, Report, contents::Scope, past, plan::Plan, unindexed};
use crate::{
    backup::{ContentsWriter, Mend, Mender},
    contents::Flaws,
    revocations,
};

#[derive(Default)]
pub struct Elsewhere {
    pub report: Report,
    has_bad_map: bool,
    has_bad_revocations: bool,
    bad_deposits: Vec<RankId>,
    /// Of retired ranks.
    estates: BTreeMap<RankId, Salvage<Ledger>>,
    /// Of those that are damaged.
    heirs: BTreeSet<RankId>,
    /// Those in packs and blocks that no earlier repair has given up.
    new_flaws: Flaws,
    unopenable: BTreeSet<String>,
    unindexed: BTreeMap<String, (Block, Ino)>,
    /// The lost blocks and packs to which a backup can add something.
    backed_up: BTreeMap<String, Mend>,
}

impl Elsewhere {
    pub fn examine(repair: &Repair, plan: &Plan, seen: Flaws, mender: Option<&Mender>) -> Result<Elsewhere> {
        let mut found = Elsewhere::default();
        found.has_bad_map = found.note(MAP_OBJECT, block_on(find_damage(&repair.store)), Remedy::Rebuild);
        let problem = block_on(revocations::find_damage(&repair.data))?;
        found.has_bad_revocations = found.note(revocations::OBJECT, problem, Remedy::Rebuild);
        for rank in plan.record.map.living() {
            let problem = block_on(find_damaged_deposits(repair.store.clone(), rank))?;
            if found.note(&deposits_object(rank), problem, Remedy::Salvage) {
                found.bad_deposits.push(rank);
                let gap = format!(
                    "rank {rank} has lost the deposits of any client that has died, synced changes among them"
                );
                found.report.gaps.push(gap);
            }
        }
        found.examine_snapshots(repair, plan, seen, mender)?;
        // All has been read by now.
        for object in repair.unopenable.take() {
            found.note(
                &object,
                Some(format!("{object} cannot be opened, though its bytes are there")),
                Remedy::Rebuild,
            );
            found.unopenable.insert(object);
        }
        for (object, block) in repair.unindexed.take() {
            found.note(&object, Some(format!("the index of {object} is damaged")), Remedy::Rebuild);
            found.unindexed.insert(object, block);
        }
        Ok(found)
    }

    /// A damaged table hides the contents that it names. So the snapshots are searched again once `harm`, and that of retired
    /// ranks, has been put back. Says whether there was any.
    pub fn put_back_tables(
        &mut self,
        repair: &Repair,
        harm: &[Harm],
        lost_contents: &BTreeSet<String>,
    ) -> Result<bool> {
        let all = harm.iter().chain(self.estates.values().flat_map(|estate| &estate.harm));
        let objects = all.filter(|it| it.remedy == Remedy::PutBack).map(|it| it.object.clone()).collect_vec();
        for object in &objects {
            let copy =
                repair.backups.get(object)?.with_context(|| format!("the backup has lost {object}"))?;
            repair.replace(object, copy)?;
        }
        if objects.is_empty() {
            return Ok(false);
        }
        let (seen, mender) = (std::mem::take(&mut self.new_flaws), Some(&repair.backups.contents));
        self.examine_snapshots(
            repair,
            &Plan::make(repair, Scope::Only(lost_contents), mender)?,
            seen,
            mender,
        )?;
        repair.backups.ensure_unchanged().map(|()| true)
    }

    fn examine_snapshots(
        &mut self,
        repair: &Repair,
        plan: &Plan,
        seen: Flaws,
        mender: Option<&Mender>,
    ) -> Result<()> {
        let (map, catalog) = (&*plan.record.map, &plan.ledgers[&0]);
        let needing =
            |rank| catalog.snapshots().map(|it| it.id).filter(move |&id| catalog.may_have_a_part(id, rank));
        let retired =
            map.living().flat_map(|heir| map.wards_of(heir)).map(|rank| (rank, needing(rank).collect()));
        let sources =
            Sources { store: &repair.store, backup: &|object| repair.copy_of(object), reached: None };
        for (rank, estate) in
            past::read_estates(sources, retired)?.into_iter().filter(|(_, it)| !it.harm.is_empty())
        {
            self.report.damaged.extend(estate.harm.iter().map(|harm| Damaged::of(harm.clone(), false)));
            self.report.add_damaged_snapshots(plan, &estate.damaged_snapshots().collect());
            self.heirs.insert(map.resolve(rank));
            self.estates.insert(rank, estate);
        }
        let search = past::Search {
            store: &repair.store,
            data: &repair.data,
            map,
            look: repair.look,
            unindexed: Some(&repair.unindexed),
            mender,
        };
        let ranks = (0..).take(map.ranks.len()).collect_vec();
        let found = search.lost_contents(&ranks, seen, &plan.lost_contents)?;
        self.new_flaws = found.new_flaws;
        for (object, ids) in found.needed_by {
            self.report.damaged.push(Damaged::contents(&object, Remedy::GiveUp));
            self.report.add_damaged_snapshots(plan, &ids);
        }
        self.backed_up = repair.backups.contents.planned();
        self.report
            .damaged
            .extend(self.backed_up.keys().map(|object| Damaged::contents(object, Remedy::PutBack)));
        Ok(())
    }

    /// Says whether there is a problem.
    fn note(&mut self, object: &str, problem: Option<String>, remedy: Remedy) -> bool {
        let Some(problem) = problem else { return false };
        self.report.damaged.push(Damaged::of(Harm { object: object.to_owned(), problem, remedy }, false));
        true
    }

    /// Whether the rank's holder may have given up on something that is mended here.
    pub fn concerns(&self, rank: RankId) -> bool {
        self.heirs.contains(&rank)
            || !self.unopenable.is_empty()
            || self.backed_up.values().any(|mend| matches!(mend, Mend::Pack(_)))
    }

    pub fn mend(&self, repair: &Repair) -> Result<()> {
        let (Repair { store, data, .. }, record) = (repair, repair.record()?);
        if self.report.has_losses() {
            repair.aside.keep_untold(&self.report)?;
        }
        for object in &self.unopenable {
            match block_on(remains(&**repair.pool_of(object), object)) {
                // Its rank has freed it meanwhile.
                Err(StoreError::Missing) => {}
                bytes => repair.replace(object, bytes.with_context(|| format!("cannot read {object}"))?)?,
            }
        }
        for (object, (block, file)) in &self.unindexed {
            // Its file may have let go of it meanwhile.
            if let Some(bytes) = unindexed::made_anew(data, block, *file)? {
                repair.replace(object, bytes)?;
            }
        }
        let (epoch, writer) = (repair.first_epoch()?, ContentsWriter::new(&repair.sparing_data, data));
        for (object, mend) in &self.backed_up {
            repair.backups.contents.carry_out(&writer, object, mend, epoch)?;
        }
        if self.has_bad_map {
            block_on(map::put_back(store, &record))?;
        }
        if self.has_bad_revocations {
            block_on(revocations::make_anew(data, &record.map.revoked))?;
        }
        for &rank in &self.bad_deposits {
            block_on(replace_deposits(store, rank, record.map.ranks[usize::from(rank)].epoch))?;
        }
        for estate in self.estates.values() {
            block_on(estate.rebuild_estate())?;
            block_on(estate.give_up_in_snapshots())?;
        }
        past::give_up(store, &self.new_flaws)
    }
}
