//! One reading of the whole store, with all that must change for it to be sound.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::executor::block_on;
use indicatif::{ProgressBar, ProgressStyle};
use itertools::Itertools;
use rankfs_database::{
    Ledger as _, Value,
    salvage::{Found, Hold, Salvage, Sources, Trace},
};
use rankfs_monitor::backup::Record;
use rankfs_namespace::{
    mend::{Changes, Clue, Health, Mended, Mender, Survey},
    rows::{Key, SessionNo},
};
use rankfs_proto::{Ino, RankId, quota::TreeId};
use rankfs_rank::{Edit, Ledger};
use rankfs_store::SharedStore;

use super::{
    Repair,
    contents::{Flaw, Scope, Verifier},
    shares::Shares,
};
use crate::{
    backup::{self, in_parallel, orphans},
    contents::Flaws,
    external_sort::ExternalSort,
};

pub struct Plan {
    pub record: Record,
    /// Without their ledgers.
    pub ranks: BTreeMap<RankId, Salvage<Ledger>>,
    pub ledgers: BTreeMap<RankId, Ledger>,
    shares: BTreeMap<RankId, Shares>,
    session_rows: BTreeSet<(RankId, SessionNo)>,
    last_quota_tree: Option<TreeId>,
    /// They have had no holder since a restore.
    just_restored: BTreeSet<RankId>,
    /// The new names of snapshots that have lost theirs.
    pub renamed_snapshots: Vec<String>,
    /// Those that damaged tables or packs had.
    pub lost_rows: BTreeMap<RankId, Vec<Bytes>>,
    pub mended: Mended,
    /// Packs and blocks.
    pub lost_contents: BTreeSet<String>,
    /// The blocks among those.
    pub lost_blocks: BTreeMap<String, rankfs_proto::block::Block>,
    /// The damage in those, and in parts of blocks that no file uses.
    pub flaws: Flaws,
}

fn health_of(salvage: &Salvage<Ledger>) -> Health {
    if salvage.has_lost_keys {
        Health::Unknown
    } else if !salvage.gaps.is_empty() || salvage.has_lost_ledger {
        Health::Gaps
    } else if salvage.has_lost_rows {
        Health::KnownLosses
    } else {
        Health::Sound
    }
}

impl Plan {
    /// With a mender, the contents that a backup has are noted there, and are not lost.
    pub fn make(repair: &Repair, scope: Scope, mender: Option<&backup::Mender>) -> Result<Plan> {
        let (record, backup) = (repair.record()?, &|object: &str| repair.copy_of(object));
        let sources =
            |rank| Sources { store: &repair.store, backup, reached: record.reached.get(&rank).copied() };
        let read = in_parallel("reading", &record.map.living().collect_vec(), |&rank| {
            let read = block_on(Salvage::<Ledger>::read(sources(rank), rank));
            Ok(read.with_context(|| format!("cannot read rank {rank}"))?.map(|salvage| (rank, salvage)))
        })?;
        let mut ranks = BTreeMap::from_iter(read.into_iter().flatten());
        let mut ledgers =
            BTreeMap::from_iter(ranks.iter_mut().map(|(&rank, it)| (rank, std::mem::take(&mut it.ledger))));
        let (generation, mut just_restored) = (record.map.generation().unwrap_or_default(), BTreeSet::new());
        for (&rank, ledger) in &mut ledgers {
            just_restored.extend(ledger.catch_up_with_a_restore(generation, repair.now).then_some(rank));
        }
        let mut shares = BTreeMap::<_, Shares>::new();
        for (rank, part) in Ledger::finish_committed(&mut ledgers) {
            shares.entry(rank).or_default().add(part);
        }

        let mut survey = Survey::new(ranks.iter().map(|(&rank, it)| (rank, health_of(it))).collect());
        let (mut clues, mut lost_contents) = (ExternalSort::new(), BTreeSet::new());
        let (mut lost_rows, mut flaws) = (BTreeMap::<_, Vec<_>>::new(), Flaws::new());
        let mut lost_blocks = BTreeMap::new();
        let progress =
            ProgressBar::no_length().with_style(ProgressStyle::with_template("reading  {human_pos} rows")?);
        for (&rank, salvage) in &mut ranks {
            let mut verifier =
                Verifier::new(&repair.data, repair.look, salvage.packs(repair.data.clone()), scope)
                    .saving(Some(&repair.unindexed), mender);
            let shares = shares.entry(rank).or_default();
            let mut keep = |clue: Option<(Ino, Clue)>| {
                clue.map_or(Ok(()), |(ino, it)| clues.put(&ino.0.to_be_bytes(), &it))
            };
            let mut see = |raw: &[u8], found: Found| {
                progress.inc(1);
                match (Key::decode(raw).filter(|key| !shares.replaces(key)), found) {
                    (None, _) => Ok(()),
                    (Some(key), Found::Lost(trace)) => {
                        if *trace == Trace::Unknown {
                            lost_rows.entry(rank).or_default().push(Bytes::copy_from_slice(raw));
                        }
                        keep(survey.see_lost(rank, key, trace))
                    }
                    (Some(key), Found::Row(value, tail)) => {
                        verifier.see(raw, value, tail);
                        let adjusted = shares.adjust(&key, value);
                        keep(survey.see(rank, key, adjusted.as_deref().unwrap_or(value)))
                    }
                }
            };
            let mut seen = Ok(());
            let visit = |raw: &[u8], found: Found| {
                if seen.is_ok() {
                    seen = see(raw, found);
                }
            };
            block_on(salvage.rows(sources(rank), visit))
                .with_context(|| format!("cannot read rank {rank}"))?;
            seen?;
            shares.new_rows().try_for_each(|(key, value)| keep(survey.see(rank, key, &value)))?;
            for key in &salvage.written_after_a_gap {
                if let Some(Key::Inode(ino)) = Key::decode(key) {
                    keep(Some((ino, Clue::FollowsGap)))?;
                }
            }
            for Flaw { object, lost, chunk, block, is_needed } in verifier.finish()? {
                flaws.entry(object.clone()).or_default().extend(lost.clone());
                if !is_needed {
                    continue;
                }
                lost_blocks.extend(block.map(|block| (object.clone(), block)));
                lost_contents.insert(object);
                if block.is_none() {
                    lost_rows.entry(rank).or_default().push(Bytes::copy_from_slice(&chunk.encode()));
                }
                let clue =
                    block.map_or(Clue::Lost(rank, chunk.clone()), |it| Clue::LostBytes(it.name.id, lost));
                keep(chunk.bulk_owner().zip(Some(clue)))?;
            }
        }

        let mut renamed_snapshots = Vec::new();
        for (&rank, salvage) in ranks.iter().filter(|(rank, _)| survey.health(**rank) <= Health::Gaps) {
            let [inode, block] =
                [&survey.last_inodes, &survey.last_blocks].map(|it| *it.get(&rank).unwrap_or(&0));
            let ledger = ledgers.entry(rank).or_default();
            let mut known = repair.backups.snapshots().cloned().collect_vec();
            block_on(salvage.older_ledgers(|older| known.extend(ledger.learn_from(older))))?;
            ledger.recover(rank, generation, (inode, block), repair.now);
            let stored = salvage.snapshots().collect_vec();
            renamed_snapshots.extend(Ledger::recover_snapshots(
                &mut ledgers,
                rank,
                &stored,
                &known,
                repair.now,
            ));
            if rank == 0 && salvage.has_lost_ledger {
                Ledger::recover_settings(&mut ledgers);
            }
        }
        let spare = ledgers
            .get(&0)
            .context("rank 0 has stored nothing, so there is nothing to repair")?
            .spare_inode();
        let (session_rows, last_quota_tree) = (std::mem::take(&mut survey.sessions), survey.last_quota_tree);
        let mut mender = Mender::new(survey, &record.map, repair.now, spare);
        clues.drain(|ino, clues| {
            mender.mend(Ino(u64::from_be_bytes(ino.try_into()?)), clues);
            Ok(())
        })?;
        let mended = mender.finish();
        progress.finish_and_clear();
        Ok(Plan {
            record,
            ranks,
            ledgers,
            shares,
            session_rows,
            last_quota_tree,
            just_restored,
            renamed_snapshots,
            lost_rows,
            mended,
            lost_contents,
            lost_blocks,
            flaws,
        })
    }

    pub fn changed_ranks(&self) -> BTreeSet<RankId> {
        self.mended.changes.keys().copied().collect()
    }

    /// The later plan, without its findings and its ranks' changes where this one has nothing like them.
    pub fn confirmed_by(&self, mut later: Plan) -> Plan {
        let Mended { changes, findings, .. } = &self.mended;
        later.mended.findings.retain(|finding| findings.binary_search(finding).is_ok());
        later.mended.changes.retain(|rank, later| {
            changes.get(rank).is_some_and(|earlier| {
                earlier == later || later.rows.keys().any(|key| earlier.rows.contains_key(key))
            })
        });
        later
    }

    /// It must have been made under these holds.
    pub fn carry_out(mut self, repair: &Repair, mut holds: BTreeMap<RankId, Hold>) -> Result<()> {
        if holds.keys().filter_map(|rank| self.ranks.get(rank)).any(|it| health_of(it) != Health::Sound) {
            orphans::suspect(&repair.store)?;
        }
        crate::backup::lineage::end(&repair.store)?;
        for (&rank, hold) in &mut holds {
            let mut salvage =
                self.ranks.remove(&rank).context("a rank has retired meanwhile: repair again")?;
            let mut ledger = self.ledgers.remove(&rank).unwrap_or_default();
            let mut changes = self.mended.changes.remove(&rank).unwrap_or_default();
            let (mut rows, shared_purges) = self.shares.remove(&rank).unwrap_or_default().into_changes();
            rows.iter().for_each(|(key, row)| _ = row.as_ref().and_then(|row| changes.fill(key, row)));
            fill_chunks(&mut changes, &mut salvage, &repair.store, &repair.data)?;
            let Changes { rows: mended, purges, inodes_added, has_lost_locks, .. } = changes;
            rows.extend(mended);

            let has_changed = !rows.is_empty() || health_of(&salvage) != Health::Sound;
            ledger.note_repair(has_changed);
            if has_changed {
                ledger.doubt_quotas(self.last_quota_tree);
            }
            ledger.apply(Edit::Inodes { added: inodes_added });
            if health_of(&salvage) != Health::Sound {
                ledger.set_inodes(self.mended.inodes.get(&rank).copied().unwrap_or(0));
            }
            if health_of(&salvage) != Health::Sound || self.just_restored.contains(&rank) {
                let stored = self.session_rows.iter().filter(|(its, _)| *its == rank);
                rows.extend(stored.map(|&(_, no)| (Key::Session(rank, no), None)));
                rows.extend(ledger.session_numbers().map(|no| (Key::Session(rank, no), Some(Value::new()))));
            }
            if rank == 0 {
                ledger.apply(Edit::ReserveInodes { count: self.mended.new_inodes });
            }
            if has_lost_locks {
                ledger.apply(Edit::Lost { bytes: 0 });
            }

            let seq = salvage.next_record();
            let purges =
                (0..).zip(shared_purges.into_iter().chain(purges)).map(|(at, purge)| purge.row(seq, at));
            let rows = rows.into_iter().map(|(key, value)| (key.encode(), value)).chain(purges);
            salvage.ledger = ledger;
            block_on(salvage.rewrite(hold, rows)).with_context(|| format!("cannot write rank {rank}"))?;
        }
        Ok(block_on(Hold::commit(holds.into_values().collect()))?)
    }
}

/// A plan has no inline bytes, since it would have to sort those of all files. This fetches the few that it needs.
fn fill_chunks(
    changes: &mut Changes,
    salvage: &mut Salvage<Ledger>,
    store: &SharedStore,
    data: &SharedStore,
) -> Result<()> {
    if changes.hollow.is_empty() {
        return Ok(());
    }
    let (mut tails, mut heads) = (Vec::new(), BTreeMap::new());
    let see = |raw: &[u8], found: Found| match (
        Key::decode(raw).filter(|key| changes.hollow.contains_key(key)),
        found,
    ) {
        (Some(key), Found::Row(row, None)) => _ = changes.fill(&key, row),
        (Some(key), Found::Row(head, Some(pointer))) => {
            tails.push((pointer, key.encode()));
            heads.insert(key.encode(), (key, head.to_vec()));
        }
        _ => {}
    };
    block_on(salvage.rows(Sources { store, backup: &|_| Ok(None), reached: None }, see))?;
    block_on(salvage.packs(data.clone()).read_tails(tails, |raw, _, tail| {
        let (key, head) = &heads[raw];
        tail.and_then(|tail| changes.fill(key, &[&head[..], &tail].concat()));
    }))?;
    ensure!(changes.hollow.is_empty(), "a pack was damaged meanwhile: repair again");
    Ok(())
}
