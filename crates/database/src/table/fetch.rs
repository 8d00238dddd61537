//! Brings pieces of tables into the cache: those that somebody waits for, and then those that a manifest
//! calls hot.

use std::collections::{BTreeSet, VecDeque};

use futures::future::BoxFuture;
use rankfs_proto::{Epoch, machine::Job, mark};

use super::{
    cache::Tables,
    damage::{Damage, Findings},
    keys::Keys,
    stored::{Extent, Index, Mask, TableId, numbers},
    tree::{Partition, Table, Tick},
};
use crate::{
    Miss,
    failure::Fallible,
    format::{block::Block, dense::Dense},
    manifest::Manifest,
    objects::Objects,
    waits::Waits,
};

const MAX_READS: usize = 64;
/// Warming up is never urgent, and the store's reads are scarce.
const MAX_WARMING_READS: usize = 2;
const HOT_PARTITIONS_CHECKED_AT_ONCE: usize = 128;
/// Of all damaged tables together. They stay in memory, beside the cache, for as long as their tables are in use.
const MOST_KEYS: u64 = 1 << 23;

/// A piece of a table that is being fetched.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ColdPiece {
    pub(super) table: TableId,
    pub(super) piece: Piece,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Piece {
    Root,
    /// A partition's index, and these of its blocks.
    Partition(usize, Mask),
    Keys,
}

impl Piece {
    /// The root, or the index and each block by itself.
    fn parts(self) -> Vec<Piece> {
        let Piece::Partition(partition, mask) = self else { return vec![self] };
        numbers(mask)
            .map(|number| 1 << number)
            .chain([0])
            .map(|one| Piece::Partition(partition, one))
            .collect()
    }
}

pub struct Fetched {
    cold: ColdPiece,
    contents: Fallible<Contents>,
}

enum Contents {
    Root(Block),
    Keys(Option<Keys>),
    Partition(usize, Option<Index>, Vec<(usize, Fallible<Dense>)>),
}

#[derive(Default)]
pub struct Fetcher {
    pub waits: Waits<ColdPiece>,
    pub damage: Damage,
    /// The damaged tables whose keys have been looked for.
    keyed: BTreeSet<TableId>,
    hot: VecDeque<ColdPiece>,
    running: usize,
}

impl Fetcher {
    /// For a read that cannot go on without the piece.
    pub fn want(&mut self, cold: ColdPiece, now: Tick) -> Miss {
        match self.damage.covers(cold) {
            false => self.waits.want(cold, now).into(),
            true if self.keyed.contains(&cold.table) => Miss::Damaged,
            // They may show that the read does not need the piece after all.
            true => self.waits.want(ColdPiece { piece: Piece::Keys, ..cold }, now).into(),
        }
    }

    pub fn warm_like(&mut self, manifest: &Manifest, tables: &Tables) {
        let unopened = tables.all.iter().rev().filter(|table| table.root.is_none());
        let roots = unopened.map(|table| ColdPiece { table: table.stored.id, piece: Piece::Root });
        self.hot = roots.chain(manifest.hot.iter().filter_map(|hot| hot.cold(&manifest.tables))).collect();
    }

    /// For when the running jobs have been disowned.
    pub fn restart(&mut self) {
        self.waits.abandon().rev().for_each(|cold| self.hot.push_front(cold));
        self.running = 0;
    }

    /// `holder` is the epoch of a database, and `None` for a follower.
    pub fn next_job(
        &mut self,
        tables: &Tables,
        objects: &Objects,
        holder: Option<Epoch>,
    ) -> Option<Job<Fetched>> {
        while self.running < MAX_READS {
            let cold = self.waits.next().or_else(|| self.next_hot(tables))?;
            let table = tables.find(cold.table);
            let read = table.and_then(|table| match cold.piece {
                Piece::Keys => Some(read_keys(table, tables, objects.clone())),
                piece => read(table, piece, objects.clone()),
            });
            let Some(read) = read else {
                self.waits.end(cold, true);
                continue;
            };
            self.running += 1;
            let objects = objects.clone();
            let heavy = !matches!(cold.piece, Piece::Partition(_, mask) if mask.count_ones() <= 16);
            let future = Box::pin(async move {
                let contents = read.await;
                let contents = objects.as_holder(holder.unwrap_or(Epoch::MAX), contents).await;
                Fetched { cold, contents }
            });
            return Some(Job { future, heavy, is_pressing: false });
        }
        None
    }

    /// A piece that failed is fetched again if somebody waits for it.
    pub fn fetched(&mut self, Fetched { cold, contents }: Fetched, tables: &mut Tables) -> Fallible<()> {
        self.running -= 1;
        if tables.find(cold.table).is_none() {
            mark!("database: a table was compacted away while a block of it was being fetched");
            self.waits.end(cold, true);
            return Ok(());
        }
        let (mut findings, mut sound) = (Findings::default(), Ok(()));
        match contents {
            Ok(contents) => {
                tables.fill(cold.table, |table, now| install(table, contents, now, &mut findings))
            }
            Err(failure) => {
                for piece in cold.piece.parts() {
                    sound = findings.note::<()>(Some(piece), Err(failure.clone())).map(drop);
                }
            }
        }
        if cold.piece == Piece::Keys && sound.is_ok() {
            self.keyed.retain(|table| tables.find(*table).is_some());
            self.keyed.insert(cold.table);
        }
        self.damage.add(cold.table, findings);
        self.waits.end(cold, sound.is_ok());
        sound
    }

    fn next_hot(&mut self, tables: &Tables) -> Option<ColdPiece> {
        for _ in 0..HOT_PARTITIONS_CHECKED_AT_ONCE {
            let cold = *self.hot.front().filter(|_| self.running < MAX_WARMING_READS)?;
            let table = tables.find(cold.table);
            if cold.piece != Piece::Root
                && table.is_some_and(|table| table.root.is_none())
                && self.running > 0
            {
                return None;
            }
            self.hot.pop_front();
            let lacking = table.is_some_and(|table| !refresh(table, cold.piece, tables.tick));
            if lacking && !tables.is_full() && self.waits.begin(cold) {
                return Some(cold);
            }
        }
        None
    }
}

/// Marks what is cached of a piece as used, and says whether that is all of it.
fn refresh(table: &Table, piece: Piece, now: Tick) -> bool {
    let Piece::Partition(number, mask) = piece else { return table.root.is_some() };
    let Some(Some(partition)) = table.partitions.get(number) else { return false };
    partition.used.set(now);
    let slots = || numbers(mask).map_while(|number| partition.slots.get(number));
    slots().for_each(|slot| slot.used.set(now));
    slots().all(|slot| slot.block.is_some())
}

fn read_keys(table: &Table, tables: &Tables, objects: Objects) -> BoxFuture<'static, Fallible<Contents>> {
    let held: u64 =
        tables.all.iter().filter(|table| table.keys.is_some()).map(|table| table.stored.rows).sum();
    let stored = (held + table.stored.rows <= MOST_KEYS).then(|| table.stored.clone());
    Box::pin(async move {
        let Some(stored) = stored else { return Ok(Contents::Keys(None)) };
        Keys::read(objects, stored).await.map(Contents::Keys)
    })
}

/// Reads what the table lacks of a piece, if it lacks anything.
fn read(table: &Table, piece: Piece, objects: Objects) -> Option<BoxFuture<'static, Fallible<Contents>>> {
    let (id, root) = (table.stored.id, table.stored.root);
    let Piece::Partition(number, mask) = piece else {
        let future = async move { id.read_root(&objects, root).await.map(Contents::Root) };
        return table.root.is_none().then(|| Box::pin(future) as _);
    };
    let Some(partition) = table.partitions.get(number)? else {
        let extent = Extent::of(table.root.as_ref()?, number);
        return Some(Box::pin(async move {
            let index = id.read_index(&objects, extent).await?;
            let blocks = id.read_each_block(&objects, &index.select(mask), Dense::decode).await?;
            Ok(Contents::Partition(number, Some(index), blocks))
        }));
    };
    let lacking = partition.index.select(mask & !partition.cached);
    (!lacking.is_empty()).then(|| {
        Box::pin(async move {
            Ok(Contents::Partition(
                number,
                None,
                id.read_each_block(&objects, &lacking, Dense::decode).await?,
            ))
        }) as _
    })
}

fn install(table: &mut Table, contents: Contents, now: Tick, findings: &mut Findings) {
    match contents {
        Contents::Root(root) if table.root.is_none() => {
            table.partitions.resize_with(root.len(), || None);
            table.root = Some(root);
        }
        Contents::Root(_) => {}
        Contents::Keys(keys) => table.keys = keys,
        Contents::Partition(number, index, blocks) => {
            let place = &mut table.partitions[number];
            if let (true, Some(index)) = (place.is_none(), index) {
                table.cached_bytes += place.insert(Box::new(Partition::new(index, now))).memory();
            }
            let Some(partition) = place else { return };
            partition.used.set(now);
            for (at, block) in blocks {
                let Ok(Some(block)) = findings.note(Some(Piece::Partition(number, 1 << at)), block) else {
                    continue;
                };
                let slot = &mut partition.slots[at];
                (slot.came, *slot.used.get_mut()) = (now, now);
                table.cached_bytes += partition.insert(at, block, true);
            }
        }
    }
}
