//! What a repair has found, and what it costs. It is the same before and after.

use std::collections::BTreeSet;

use rankfs_database::salvage::{Gap, Harm, Remedy};
use rankfs_namespace::mend::{Finding, Harm as PathHarm};
use rankfs_proto::RankId;
use serde::Serialize;

use super::plan::Plan;

#[derive(Clone, Debug, Default, Serialize)]
pub struct Report {
    pub damaged: Vec<Damaged>,
    pub lost: Vec<Loss>,
    /// A running server may still have some of that in memory.
    pub may_lose_less: bool,
    /// Changes that are lost, and whose paths may not all be among those.
    pub gaps: Vec<String>,
    /// They give errors for what lay in a damaged table.
    pub damaged_snapshots: BTreeSet<String>,
    pub ranks_to_pause: Vec<RankId>,
    /// Their clients' sessions end, as by an eviction.
    pub ranks_that_evict: Vec<RankId>,
    /// They have stopped at damage, and are started again.
    pub stopped_ranks: Vec<RankId>,
    /// The folder that has the damaged objects.
    pub kept_in: Option<String>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Damaged {
    pub object: String,
    pub problem: String,
    pub remedy: &'static str,
    #[serde(skip)]
    pub remedy_in_words: &'static str,
}

#[derive(Clone, Debug, Serialize)]
pub struct Loss {
    pub path: String,
    pub lost: &'static str,
    pub detail: String,
    /// Its path in lost+found.
    pub found_at: Option<String>,
}

impl Report {
    /// The holders of the ranks `in_memory` have all that their journals and ledgers have lost.
    pub(super) fn of(plan: &Plan, other_harm: &[Harm], in_memory: &BTreeSet<RankId>) -> Report {
        let lost = plan.mended.findings.iter().map(Loss::of).collect();
        let mut report = Report { lost, ..Report::default() };
        report.damaged.extend(other_harm.iter().map(|harm| Damaged::of(harm.clone(), false)));
        for (&rank, salvage) in &plan.ranks {
            let is_in_memory = in_memory.contains(&rank);
            report.damaged.extend(salvage.harm.iter().map(|harm| Damaged::of(harm.clone(), is_in_memory)));
            let names = salvage.damaged_snapshots().filter_map(|id| plan.ledgers[&0].snapshot_name(id));
            report.damaged_snapshots.extend(names.map(str::to_owned));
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
        report.damaged.extend(plan.lost_contents.iter().map(|object| {
            let problem = format!("{object} is missing from the data pool, or damaged");
            Damaged::of(Harm { object: object.clone(), problem, remedy: Remedy::Salvage }, false)
        }));
        report
    }

    pub fn is_clean(&self) -> bool {
        self.damaged.is_empty() && self.ranks_to_pause.is_empty() && self.stopped_ranks.is_empty()
    }

    /// Takes the losses from a report that was made after the first remedies.
    pub(super) fn correct(&mut self, mut later: Report) {
        self.damaged.retain(|known| later.damaged.iter().all(|it| it.object != known.object));
        later.damaged.append(&mut self.damaged);
        *self = Report { stopped_ranks: std::mem::take(&mut self.stopped_ranks), ..later };
    }
}

impl Damaged {
    fn of(Harm { object, problem, remedy }: Harm, is_in_memory: bool) -> Damaged {
        let (remedy, remedy_in_words) = match remedy {
            Remedy::PutBack => ("backup", "put it back from the backup"),
            Remedy::Rebuild => ("rebuild", "make it anew from what else is stored"),
            Remedy::MemoryOrSalvage if is_in_memory => ("memory", "replace it from its server's memory"),
            Remedy::MemoryOrSalvage | Remedy::Salvage => ("salvage", "keep all that can be read"),
            Remedy::GiveUp => ("give-up", "leave it so in the snapshots that have it"),
        };
        Damaged { object, problem, remedy, remedy_in_words }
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
            PathHarm::Contents => ("contents", "has lost some of its bytes, which read as zeros".into()),
            PathHarm::Attributes => ("attributes", "has lost its owner and mode, and is root's alone".into()),
            PathHarm::ExtendedAttributes => ("xattrs", "has lost its extended attributes".into()),
            PathHarm::Times => ("times", "has lost its times".into()),
            PathHarm::Links => ("links", "has more or fewer names than it had".into()),
            PathHarm::LastChange => ("last-change", "is as it was before its last change or removal".into()),
        };
        let text = |path: &Vec<u8>| {
            String::from_utf8(path.clone()).unwrap_or_else(|_| path.escape_ascii().to_string())
        };
        Loss { path: text(path), lost, detail, found_at: found.as_ref().map(text) }
    }
}
