//! What a repair has found, and what it costs. It is the same before and after.

use std::{collections::BTreeSet, hash::Hash};

use itertools::Itertools;
use rankfs_database::salvage::{Gap, Harm, Remedy, Salvage};
use rankfs_namespace::mend::{Finding, Harm as PathHarm};
use rankfs_proto::{RankId, snapshot::SnapshotId};
use serde::{Deserialize, Serialize};

use super::plan::Plan;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    pub damaged: Vec<Damaged>,
    pub lost: Vec<Loss>,
    /// A running server may still have some of that in memory.
    pub may_lose_less: bool,
    /// Changes that are lost, and whose paths may not all be among those.
    pub gaps: Vec<String>,
    /// What rank 0's ledger had.
    pub lost_settings: Vec<Setting>,
    /// They give errors for what lay in a damaged object.
    pub damaged_snapshots: BTreeSet<String>,
    pub ranks_to_pause: Vec<RankId>,
    /// Their clients' sessions end, as by an eviction.
    pub ranks_that_evict: Vec<RankId>,
    /// They have stopped at damage, and are started again.
    pub stopped_ranks: Vec<RankId>,
    /// So many that files need are missing because a restored backup had left them out. Those files are left as they are.
    #[serde(default)]
    pub left_out_blocks: usize,
    /// The folder that has the damaged objects.
    pub kept_in: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Damaged {
    pub object: String,
    pub problem: String,
    pub remedy: String,
    #[serde(skip)]
    pub remedy_in_words: &'static str,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Setting {
    pub lost: String,
    pub detail: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Loss {
    pub path: String,
    pub lost: String,
    pub detail: String,
    /// Its path in lost+found.
    pub found_at: Option<String>,
}

impl Report {
    /// The holders of the ranks `in_memory` have all that their journals and ledgers have lost.
    pub(super) fn of(plan: &Plan, in_memory: &BTreeSet<RankId>) -> Report {
        let lost = plan.mended.findings.iter().map(Loss::of).collect();
        let mut report = Report { lost, ..Report::default() };
        if !in_memory.contains(&0) {
            report.lost_settings = Setting::all_lost_by(plan);
        }
        for (&rank, salvage) in &plan.ranks {
            let is_in_memory = in_memory.contains(&rank);
            report.damaged.extend(salvage.harm.iter().map(|harm| Damaged::of(harm.clone(), is_in_memory)));
            report.add_damaged_snapshots(plan, &salvage.damaged_snapshots().collect());
            let known = report.gaps.len();
            report.gaps.extend(salvage.gaps.iter().filter(|_| !is_in_memory).map(|gap| match gap {
                Gap { first, last: Some(last) } => format!("rank {rank} has lost records {first} to {last}"),
                Gap { first, last: None } => {
                    format!("rank {rank} has lost its last records, from {first} on")
                }
            }));
            report.gaps.extend(salvage.has_lost_keys.then(|| {
                format!("rank {rank} has lost rows and their keys, so earlier states show in their place")
            }));
            let evicts = report.gaps.len() > known
                || (salvage.has_lost_ledger && !is_in_memory)
                || plan.mended.changes.get(&rank).is_some_and(|changes| changes.has_lost_locks);
            report.ranks_that_evict.extend(evicts.then_some(rank));
        }
        report.damaged.extend(plan.lost_contents.iter().map(|it| Damaged::contents(it, Remedy::Salvage)));
        report
    }

    pub(super) fn add_damaged_snapshots(&mut self, plan: &Plan, ids: &BTreeSet<SnapshotId>) {
        let damaged = plan.ledgers[&0].snapshots().filter(|it| ids.contains(&it.id));
        self.damaged_snapshots.extend(damaged.map(|it| it.name.clone()));
    }

    pub fn is_clean(&self) -> bool {
        self.damaged.is_empty()
            && self.ranks_to_pause.is_empty()
            && self.stopped_ranks.is_empty()
            && !self.has_losses()
    }

    pub fn has_losses(&self) -> bool {
        self.count_losses() > 0 || !self.ranks_that_evict.is_empty()
    }

    pub fn count_losses(&self) -> usize {
        self.lost.len() + self.gaps.len() + self.lost_settings.len() + self.damaged_snapshots.len()
    }

    /// Adds those that it does not name yet.
    pub(super) fn add_damaged(&mut self, mut others: Vec<Damaged>) {
        others.retain(|other| self.damaged.iter().all(|it| it.object != other.object));
        self.damaged.extend(others);
    }

    pub(super) fn add_losses(&mut self, other: Report) {
        fn join<T: Clone + Eq + Hash>(own: &mut Vec<T>, other: Vec<T>) {
            *own = own.drain(..).chain(other).unique().collect();
        }
        join(&mut self.lost, other.lost);
        join(&mut self.gaps, other.gaps);
        join(&mut self.lost_settings, other.lost_settings);
        join(&mut self.ranks_that_evict, other.ranks_that_evict);
        self.damaged_snapshots.extend(other.damaged_snapshots);
        self.kept_in = self.kept_in.take().or(other.kept_in);
    }
}

impl Setting {
    fn all_lost_by(plan: &Plan) -> Vec<Setting> {
        let renamed = |name| {
            format!(
                "a snapshot has lost its name and its time, and is now {name}: a backup may need it, and no schedule removes it"
            )
        };
        let mut all =
            Vec::from_iter(plan.renamed_snapshots.iter().map(|name| ("snapshot-name", renamed(name))));
        let has_lost_ledger = |it: &Salvage<_>| it.has_lost_ledger;
        if plan.ranks.get(&0).is_some_and(has_lost_ledger) {
            let of_tree = |path| {
                format!(
                    "{:?} has lost its quotas: run `rankfs quota set` or `rankfs quota remove`",
                    text(path)
                )
            };
            all.extend(plan.mended.quota_tops.iter().map(|path| ("quotas", of_tree(path))));
            all.push((
                "schedules",
                "any schedules of snapshots have ended: see `rankfs snapshot schedule`".into(),
            ));
            // Every other rank has a copy of them.
            if plan.ranks.values().all(has_lost_ledger) {
                all.push(("limits", "any limits on rates are lifted: see `rankfs limit`".into()));
            }
        }
        all.into_iter().map(|(lost, detail)| Setting { lost: lost.into(), detail }).collect()
    }
}

impl Damaged {
    pub(super) fn contents(object: &str, remedy: Remedy) -> Damaged {
        let problem = format!("{object} is missing from the data pool, or damaged");
        Damaged::of(Harm { object: object.to_owned(), problem, remedy }, false)
    }

    pub(super) fn of(Harm { object, problem, remedy }: Harm, is_in_memory: bool) -> Damaged {
        let (remedy, remedy_in_words) = match remedy {
            Remedy::PutBack => ("backup", "put it back from the backup"),
            Remedy::Rebuild => ("rebuild", "make it anew from what else is stored"),
            Remedy::MemoryOrSalvage if is_in_memory => ("memory", "replace it from its server's memory"),
            Remedy::MemoryOrSalvage | Remedy::Salvage => ("salvage", "keep all that can be read"),
            Remedy::GiveUp => ("give-up", "leave it so in the snapshots that have it"),
        };
        Damaged { object, problem, remedy: remedy.into(), remedy_in_words }
    }
}

impl Loss {
    fn of(Finding { path, harm, found, .. }: &Finding) -> Loss {
        let (lost, detail) = match harm {
            PathHarm::All => ("all", "is lost".into()),
            PathHarm::Entry => {
                ("entry", "has lost its entry; if anything is left of it, that is in lost+found".into())
            }
            PathHarm::Entries(count) => {
                ("entries", format!("has lost {count} entries, whose names are not known"))
            }
            PathHarm::Name => ("name", "has lost its name".into()),
            PathHarm::Contents => {
                ("contents", "has lost some of its bytes, which read as zeros or are cut off".into())
            }
            PathHarm::Attributes => (
                "attributes",
                "has lost its owner, its mode and any quota or pin, and is root's alone".into(),
            ),
            PathHarm::ExtendedAttributes => ("xattrs", "has lost its extended attributes".into()),
            PathHarm::Times => ("times", "has lost its times".into()),
            PathHarm::Links => ("links", "has more or fewer names than it had".into()),
            PathHarm::LastChange => ("last-change", "is as it was before its last change or removal".into()),
            PathHarm::Seal => {
                ("seal", "has lost its seal, so all in it can be changed: seal it again".into())
            }
            PathHarm::SealedTree => (
                "sealed-tree",
                "is a sealed tree that has changed: mount again wherever it has been read".into(),
            ),
        };
        Loss { path: text(path), lost: lost.into(), detail, found_at: found.as_deref().map(text) }
    }
}

fn text(path: &[u8]) -> String {
    String::from_utf8(path.to_vec()).unwrap_or_else(|_| path.escape_ascii().to_string())
}
