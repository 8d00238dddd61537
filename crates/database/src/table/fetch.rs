//! Brings pieces of layers into the cache: those that somebody waits for, and then those that a manifest
//! calls hot.

use std::collections::{BTreeMap, VecDeque};

use rankfs_proto::{Epoch, machine::Job, mark};

use super::{
    cache::Tables,
    layer::{Layer, Partition, Tick},
    stored::{Extent, Index, Mask, numbers},
};
use crate::{
    failure::Fallible,
    format::{block::Block, dense::Dense},
    manifest::Manifest,
    objects::{Id, Objects},
};

const MAX_READS: usize = 64;
/// Warming up is never urgent, and the store's reads are scarce.
const MAX_WARMING_READS: usize = 2;
const HOT_PARTITIONS_CHECKED_AT_ONCE: usize = 128;

/// A piece of a table that is being fetched.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Cold {
    pub(super) layer: Id,
    pub(super) piece: Piece,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Piece {
    Root,
    /// A partition's index, and these of its blocks.
    Partition(usize, Mask),
}

pub struct Fetched {
    cold: Cold,
    contents: Fallible<Contents>,
}

enum Contents {
    Root(Block),
    Partition(usize, Option<Index>, Vec<(usize, Dense)>),
}

#[derive(Default)]
pub struct Fetcher {
    /// Queued or running, each with the tick at which somebody began to wait for it, if anybody does.
    wanted: BTreeMap<Cold, Option<Tick>>,
    queue: VecDeque<Cold>,
    hot: VecDeque<Cold>,
    running: usize,
    warmed: Vec<Cold>,
    /// The earliest tick of those in `warmed`.
    warmed_since: Option<Tick>,
}

impl Fetcher {
    pub fn want(&mut self, cold: Cold, now: Tick) -> Cold {
        let waited = self.wanted.entry(cold).or_insert_with(|| {
            self.queue.push_back(cold);
            None
        });
        waited.get_or_insert(now);
        cold
    }

    /// Makes the wait for a piece look old, which stops the cache's clock until it is over.
    pub fn insist(&mut self, cold: Cold, now: Tick) {
        if let Some(waited) = self.wanted.get_mut(&cold) {
            *waited = Some(now.wrapping_sub(1));
        }
    }

    pub fn warm_like(&mut self, manifest: &Manifest) {
        let roots = manifest.layers.iter().map(|layer| Cold { layer: layer.id, piece: Piece::Root });
        self.hot = roots.chain(manifest.hot.iter().filter_map(|hot| hot.cold(&manifest.layers))).collect();
    }

    /// For when the running jobs have been disowned.
    pub fn restart(&mut self) {
        let unfinished = std::mem::take(&mut self.wanted).into_keys();
        unfinished.rev().for_each(|cold| self.hot.push_front(cold));
        self.queue.clear();
        self.running = 0;
    }

    pub fn take_warmed(&mut self) -> Vec<Cold> {
        self.warmed_since = None;
        std::mem::take(&mut self.warmed)
    }

    pub fn has_warmed(&self) -> bool {
        !self.warmed.is_empty()
    }

    pub fn oldest_awaited(&self) -> Option<Tick> {
        self.wanted.values().chain([&self.warmed_since]).flatten().min().copied()
    }

    /// `holder` is the epoch of a database, and `None` for a follower.
    pub fn next_job(
        &mut self,
        tables: &Tables,
        objects: &Objects,
        holder: Option<Epoch>,
    ) -> Option<Job<Fetched>> {
        while self.running < MAX_READS {
            let cold = self.queue.pop_front().or_else(|| self.next_hot(tables))?;
            let layer = tables.position(cold.layer).map(|position| &tables.layers[position]);
            let Some(read) = layer.and_then(|layer| read(layer, cold.piece, objects.clone())) else {
                self.settle(cold);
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
            return Some(Job { future, heavy });
        }
        None
    }

    /// A piece that failed is fetched again if somebody waits for it.
    pub fn fetched(&mut self, Fetched { cold, contents }: Fetched, tables: &mut Tables) -> Fallible<()> {
        self.running -= 1;
        let Some(position) = tables.position(cold.layer) else {
            mark!("database: a layer was compacted away while a block of it was being fetched");
            self.settle(cold);
            return Ok(());
        };
        if contents.is_err() && self.wanted.get(&cold).is_some_and(Option::is_some) {
            self.queue.push_back(cold);
        } else {
            self.settle(cold);
        }
        contents.map(|contents| install(&mut tables.layers[position], contents, tables.tick))
    }

    fn settle(&mut self, cold: Cold) {
        if let Some(Some(since)) = self.wanted.remove(&cold) {
            self.warmed.push(cold);
            self.warmed_since = Some(self.warmed_since.map_or(since, |earlier| earlier.min(since)));
        }
    }

    fn next_hot(&mut self, tables: &Tables) -> Option<Cold> {
        for _ in 0..HOT_PARTITIONS_CHECKED_AT_ONCE {
            let cold = *self.hot.front().filter(|_| self.running < MAX_WARMING_READS)?;
            let layer = tables.position(cold.layer).map(|position| &tables.layers[position]);
            if cold.piece != Piece::Root
                && layer.is_some_and(|layer| layer.root.is_none())
                && self.running > 0
            {
                return None;
            }
            self.hot.pop_front();
            let lacking = layer.is_some_and(|layer| !refresh(layer, cold.piece, tables.tick));
            if lacking && !tables.is_full() && !self.wanted.contains_key(&cold) {
                self.wanted.insert(cold, None);
                return Some(cold);
            }
        }
        None
    }
}

/// Marks what is cached of a piece as used, and says whether that is all of it.
fn refresh(layer: &Layer, piece: Piece, now: Tick) -> bool {
    let Piece::Partition(number, mask) = piece else { return layer.root.is_some() };
    let Some(Some(partition)) = layer.partitions.get(number) else { return false };
    partition.used.set(now);
    let slots = || numbers(mask).map_while(|number| partition.slots.get(number));
    slots().for_each(|slot| slot.used.set(now));
    slots().all(|slot| slot.block.is_some())
}

/// Reads what the layer lacks of a piece, if it lacks anything.
fn read(
    layer: &Layer,
    piece: Piece,
    objects: Objects,
) -> Option<futures::future::BoxFuture<'static, Fallible<Contents>>> {
    let stored = layer.stored;
    let Piece::Partition(number, mask) = piece else {
        let future = async move { stored.read_root(&objects).await.map(Contents::Root) };
        return layer.root.is_none().then(|| Box::pin(future) as _);
    };
    let Some(partition) = layer.partitions.get(number)? else {
        let extent = Extent::of(layer.root.as_ref()?, number);
        return Some(Box::pin(async move {
            let index = stored.read_index(&objects, extent).await?;
            let blocks = stored.read_blocks(&objects, &index.select(mask), Dense::decode).await?;
            Ok(Contents::Partition(number, Some(index), blocks))
        }));
    };
    let lacking = partition.index.select(mask & !partition.cached);
    (!lacking.is_empty()).then(|| {
        Box::pin(async move {
            Ok(Contents::Partition(
                number,
                None,
                stored.read_blocks(&objects, &lacking, Dense::decode).await?,
            ))
        }) as _
    })
}

fn install(layer: &mut Layer, contents: Contents, now: Tick) {
    match contents {
        Contents::Root(root) if layer.root.is_none() => {
            layer.partitions.resize_with(root.len(), || None);
            layer.root = Some(root);
        }
        Contents::Root(_) => {}
        Contents::Partition(number, index, blocks) => {
            let place = &mut layer.partitions[number];
            if let (true, Some(index)) = (place.is_none(), index) {
                layer.cached_bytes += place.insert(Box::new(Partition::new(index, now))).memory();
            }
            let Some(partition) = place else { return };
            partition.used.set(now);
            for (number, block) in blocks {
                let slot = &mut partition.slots[number];
                (slot.came, *slot.used.get_mut()) = (now, now);
                layer.cached_bytes += partition.insert(number, block, true);
            }
        }
    }
}
