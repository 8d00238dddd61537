//! How much room the two pools have. The less there is, the less of it a rank may fill with its journal and dead rows.
//!
//! A rank may write to the store's [reserve](rankfs_store::Reserve), so that files can be deleted when the store is
//! full. In return it takes on nothing there that would stay.

use std::time::Duration;

use rankfs_proto::{Instant, machine::Job, mark};
use rankfs_store::{Space, StoreError};

use super::{Database, Finished};
use crate::{Ledger, objects::Id, work::Jobs};

/// With no more room than this many checkpoints take, a rank's own journal could fill the store.
const CHECKPOINTS_OF_ROOM: u64 = 8;
/// The data pool must have room for all that the journal can come to hold.
pub const CHECKPOINTS_OF_DATA_ROOM: u64 = 4;
/// Clients and other ranks use room up too, and give it back.
const ASK_EVERY: Duration = Duration::from_secs(2);
/// Until it hears that there is room again, it refuses changes.
const ASK_EVERY_WHEN_FULL: Duration = Duration::from_millis(500);
/// While room is short, it also asks so many times for each segment of the journal, and otherwise once.
const ASKINGS_WHEN_SHORT: u64 = 16;
/// What one rank may keep in the reserve. All of them share it.
const SHARE_OF_RESERVE_ONE_IN: u64 = 32;
const JOURNAL_OF_ROOM_ONE_IN: u64 = 16;

#[derive(Clone, Copy)]
pub enum Pool {
    Metadata,
    Data,
}

/// Which changes the store has room for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ChangesRoom {
    Any,
    /// It is full. There is room for those that add nothing, and for those that name blocks which are stored already.
    Little,
    /// Those have used up this rank's share of the reserve, so only the ones that add nothing.
    NoGrowth,
    /// The same beside a snapshot, where even deletions add to the tables.
    NoneBesideSnapshots,
}

#[derive(Default)]
pub struct SpaceWatch {
    metadata: Gauge,
    data: Gauge,
    room: Room,
    /// How large the tables were when the metadata pool became full, if it is.
    tables_when_full: Option<u64>,
    /// The bytes that changes have stored a second time since either pool became full.
    copied_when_full: u64,
}

#[derive(Default)]
struct Gauge {
    /// With no answer, the last one stands.
    space: Option<Space>,
    /// When it last asked, and the journal's volume then.
    asked: Option<(Instant, u64)>,
    asking: bool,
}

/// In the metadata pool.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Room {
    #[default]
    Ample,
    /// The dead rows of all the ranks together could fill it.
    Scarce,
    /// This rank alone could, before its next compaction ends.
    Critical,
}

impl Gauge {
    /// A store with no reserve refuses by itself what it has no room for.
    fn has_at_most(&self, bytes: u64) -> bool {
        self.space.is_some_and(|space| space.reserve_bytes > 0 && space.free_bytes <= bytes)
    }

    fn low(&self) -> Option<Space> {
        self.space.filter(Space::is_low)
    }
}

impl SpaceWatch {
    pub fn is_ample(&self) -> bool {
        self.room == Room::Ample
    }

    fn full_pools(&self) -> impl Iterator<Item = Space> {
        [&self.metadata, &self.data].into_iter().filter(|it| it.has_at_most(0)).filter_map(|it| it.space)
    }

    pub fn ask_again(&mut self) {
        (self.metadata.asked, self.data.asked) = (None, None);
    }

    pub fn is_critical(&self) -> bool {
        self.room == Room::Critical
    }

    /// How long the journal may grow before a checkpoint, and a segment before the next. Only then are changes counted
    /// against the rank's share of the reserve, and their records deleted. A small store's whole reserve is less than
    /// a segment of the usual size.
    pub fn journal_allowance(&self) -> u64 {
        match self.metadata.low() {
            Some(space) => (space.free_bytes + space.reserve_bytes) / JOURNAL_OF_ROOM_ONE_IN,
            None => u64::MAX,
        }
    }
}

impl<L: Ledger> Database<L> {
    pub fn room_for_changes(&self) -> ChangesRoom {
        let Some((before, space)) = self.space.tables_when_full.zip(self.space.metadata.space) else {
            return ChangesRoom::Any;
        };
        let growth = self.rows.tables.stored_bytes().saturating_sub(before);
        match self.has_snapshots() {
            _ if growth <= space.reserve_bytes / SHARE_OF_RESERVE_ONE_IN => ChangesRoom::Little,
            false => ChangesRoom::NoGrowth,
            true => ChangesRoom::NoneBesideSnapshots,
        }
    }

    /// Whether clients should accept no more writes, so that those which they have accepted still fit.
    pub fn is_full_for_writes(&self) -> bool {
        let mut pools = [self.space.metadata.space, self.space.data.space].into_iter().flatten();
        pools.any(|space| space.reserve_bytes > 0 && space.writable_bytes() == 0)
    }

    /// What moves to another rank is stored twice until this one has merged its tables, or for as long as a snapshot has
    /// it. It moves faster than the store tells its room, so beside a snapshot that must not even be near its end.
    pub fn has_room_to_migrate(&self) -> bool {
        let is_at_stake = self.has_snapshots() && self.space.is_critical();
        let packs_are_at_stake = self.has_snapshots() && self.data_pool_is_short();
        !(packs_are_at_stake || self.space.metadata.has_at_most(if is_at_stake { u64::MAX } else { 0 }))
    }

    /// A small file that is cut, or renamed to another rank, is stored anew. Its old copy stays until much of its pack
    /// is dead, so in a full store that uses up this rank's share of the reserve.
    pub fn has_room_to_copy(&self) -> bool {
        self.space
            .full_pools()
            .all(|space| self.space.copied_when_full <= space.reserve_bytes / SHARE_OF_RESERVE_ONE_IN)
    }

    pub fn count_copy(&mut self, bytes: u64) {
        self.space.copied_when_full += bytes;
    }

    /// Of the metadata pool and the data pool, as last measured.
    pub fn space(&self) -> [Option<Space>; 2] {
        [self.space.metadata.space, self.space.data.space]
    }

    /// In words, if a pool is full or nearly so.
    pub fn lack_of_room(&self) -> Option<String> {
        let lows = [("metadata", self.space.metadata.low()), ("data", self.space.data.low())];
        let (pool, space) = lows.into_iter().find_map(|(pool, space)| Some((pool, space?)))?;
        Some(match (self.room_for_changes(), space.writable_bytes() >> 20) {
            (ChangesRoom::NoneBesideSnapshots, _) => {
                format!(
                    "the {pool} pool is full, and nothing more can be deleted until the snapshots are removed"
                )
            }
            (_, 0) => format!("the {pool} pool is full"),
            (_, free) => {
                format!("the {pool} pool is nearly full, with {free} of {} MiB free", space.total_bytes >> 20)
            }
        })
    }

    /// Whether what the journal holds would fill the data pool, if it were all contents.
    pub(super) fn would_fill_the_data_pool(&self) -> bool {
        self.space.data.has_at_most(self.debt())
    }

    /// Jobs are failing, or about to, so whatever is deleted should be freed at once.
    pub fn needs_all_room(&self) -> bool {
        self.is_full_for_writes() || self.data_pool_is_short()
    }

    pub(super) fn data_pool_is_short(&self) -> bool {
        self.space.data.has_at_most(CHECKPOINTS_OF_DATA_ROOM * self.tuning.checkpoint_bytes as u64)
    }

    pub(super) fn has_too_many_dead_rows(&self) -> bool {
        let one_in = match self.space.is_ample() && self.space.data.low().is_none() {
            _ if self.needs_all_room() => u64::MAX,
            true => 8,
            false => 32,
        };
        self.rows.sample.is_dead_beyond_one_in(one_in)
    }

    /// Whether merging the layer would store more rows a second time than the pool has room for, because a snapshot
    /// keeps the tables that they are in now.
    pub(super) fn is_too_dear_to_merge(&self, layer: Id) -> bool {
        let is_at_stake = !self.space.is_ample() && self.has_snapshots();
        let Some(space) = self.space.metadata.space.filter(|_| is_at_stake) else { return false };
        let tables = self.rows.tables.of_layer(layer).iter().map(|table| &table.stored);
        let kept = tables.filter(|table| table.objects().take(1).any(|it| self.snapshots.has_object(it)));
        let affordable = (space.free_bytes + space.reserve_bytes / 2) / (2 * SHARE_OF_RESERVE_ONE_IN);
        kept.map(|table| table.bytes).sum::<u64>() > affordable
    }

    /// How many live bytes one compaction may copy out of packs, which go only when it has copied all of theirs.
    pub(super) fn room_for_repacking(&self) -> u64 {
        match self.space.data.space {
            // The snapshots would keep the old packs.
            Some(_) if self.data_pool_is_short() && self.has_snapshots() => 0,
            Some(space) => space.free_bytes / 8 + space.reserve_bytes / SHARE_OF_RESERVE_ONE_IN,
            None => u64::MAX,
        }
    }

    pub(super) fn watch_space(&mut self, now: Instant, jobs: &mut Jobs<L>) {
        let is_short = !self.space.is_ample() || self.data_pool_is_short();
        let stride = self.tuning.segment_bytes as u64 / if is_short { ASKINGS_WHEN_SHORT } else { 1 };
        let volume = self.journal.durable.volume;
        let period = if self.needs_all_room() { ASK_EVERY_WHEN_FULL } else { ASK_EVERY };
        let SpaceWatch { metadata, data, .. } = &mut self.space;
        let pools =
            [(Pool::Metadata, metadata, &self.objects.store), (Pool::Data, data, self.packs.data_pool())];
        for (pool, gauge, store) in pools {
            if !gauge.asking
                && gauge.asked.is_none_or(|(at, then)| now - at >= period || volume - then >= stride)
            {
                (gauge.asking, gauge.asked) = (true, Some((now, volume)));
                jobs.run(Job::light(store.space()), move |result| Finished::Space(pool, result));
            }
        }
    }

    pub(super) fn space_measured(&mut self, pool: Pool, result: Result<Space, StoreError>) {
        if self.space.full_pools().next().is_none() {
            self.space.copied_when_full = 0;
        }
        let gauge = match pool {
            Pool::Metadata => &mut self.space.metadata,
            Pool::Data => &mut self.space.data,
        };
        gauge.asking = false;
        let Ok(space @ Space { total_bytes, free_bytes, .. }) = result else { return };
        let earlier = gauge.space.replace(space);
        if let Pool::Data = pool {
            // Packs that it would not empty before may be worth it now, or affordable.
            self.packs.has_changed |= earlier != Some(space) && self.data_pool_is_short();
            return;
        }
        self.journal.allowance = self.space.journal_allowance();
        let tables = self.rows.tables.stored_bytes();
        let when_full = self.space.tables_when_full.map_or(tables, |before| before.min(tables));
        self.space.tables_when_full = self.space.metadata.has_at_most(0).then_some(when_full);
        let beyond_journal =
            free_bytes.saturating_sub(CHECKPOINTS_OF_ROOM * self.tuning.checkpoint_bytes as u64);
        self.space.room = if beyond_journal <= tables / 8 {
            mark!("database: the store is nearly full");
            Room::Critical
        } else if free_bytes < total_bytes / 4 && beyond_journal < tables * 8 {
            Room::Scarce
        } else {
            Room::Ample
        };
    }
}
