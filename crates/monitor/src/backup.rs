//! The stored rank map, for checks and backups. No monitor may be running while it is put back.

use std::{collections::BTreeSet, sync::Arc};

use rankfs_proto::{
    Epoch, Level,
    control::{MAP_OBJECT, RankMap},
    ids::Generation,
    token::ClusterKey,
};
use rankfs_store::{Guard, SharedStore, StoreError, create_exactly};

pub use crate::record::Record;
use crate::{
    map_store::{FIRST_EPOCH, load, read},
    record::{RankDetails, Unreadable},
    second_copy,
};

/// As it is stored, which is with the revoked credentials.
pub async fn stored_map(store: &SharedStore) -> Result<Arc<RankMap>, String> {
    Ok(load(store).await?.map)
}

/// For whoever goes on without the map if that is damaged. A later release's store would look damaged all through.
pub async fn refuse_later_level(store: &SharedStore) -> Result<(), String> {
    match load(store).await {
        Err(later @ Unreadable::Later(_)) => Err(later.into()),
        _ => Ok(()),
    }
}

/// By whichever copies of the map can be read. A restore is often needed because one cannot.
pub async fn stored_generation(store: &SharedStore) -> Option<Generation> {
    let mut latest = None;
    for name in [MAP_OBJECT, second_copy::OBJECT] {
        let record = store.load(name).await.ok().and_then(|(bytes, _)| Record::decode(&bytes).ok());
        latest = latest.max(record.and_then(|record| record.map.generation()));
    }
    latest
}

/// What is wrong with either copy of the map, in words. Running monitors have it in memory, and may not have noticed.
pub async fn find_damage(store: &SharedStore) -> Option<String> {
    // The second copy is written second, so it is read first.
    let (name, copy) = (second_copy::OBJECT, store.load(second_copy::OBJECT).await);
    let stored = match load(store).await {
        Ok(stored) => stored,
        Err(damage) => return Some(damage.into()),
    };
    match copy.map(|(bytes, _)| Record::decode(&bytes)) {
        Ok(Ok(copy)) => (copy.version > stored.version).then(|| {
            format!("the object `{MAP_OBJECT}` is older than `{name}`: restart a monitor, which mends that")
        }),
        Err(outage @ StoreError::Unknown(_)) => Some(format!("cannot read `{name}`: {outage}")),
        _ => {
            Some(format!("the object `{name}` is missing or damaged: restart a monitor, which makes it anew"))
        }
    }
}

/// Every rank is left vacant, at the epoch `start`. Versions go on from its generation too, so that whoever remembers an earlier
/// map takes this one for newer. With a new key, no old token or receipt counts.
pub async fn restore_map(
    store: &SharedStore,
    mut map: RankMap,
    start: Epoch,
    key: ClusterKey,
) -> Result<(), String> {
    let generation = Generation::of(start);
    map.ranks.iter_mut().for_each(|slot| (slot.epoch, slot.holder) = (start, None));
    (map.version, map.standbys, map.on_trial) = (generation.first_version(), Vec::new(), Vec::new());
    // The monitors may have moved since.
    map.monitors.clear();
    let notes = vec![RankDetails::default(); map.ranks.len()];
    let record = Record { version: map.version, map: Arc::new(map), key, notes, ..Record::default() };
    let deleted = second_copy::delete_all(store).await;
    deleted.map_err(|error| format!("cannot delete `{}`: {error}", second_copy::OBJECT))?;
    let created =
        create_exactly(store, MAP_OBJECT, FIRST_EPOCH + generation.first_version(), record.encode()).await;
    created.map_err(|error| format!("cannot create the rank map: {error}"))?;
    let copied = second_copy::keep(store, None, &record).await;
    copied.map_err(|error| format!("cannot create `{}`: {error}", second_copy::OBJECT))
}

/// Puts a stopped cluster at this release's level, by one swap. A daemon of an older release that still runs exits when it
/// reads that, and a successor fences it as in any takeover.
pub async fn raise_level(store: &SharedStore) -> Result<(), String> {
    // As a starting monitor reads it, so that a copy which has gone back is not raised above the later one.
    let stored = Arc::new(load(store).await?);
    let earlier = read(store.clone(), None, stored).await?.expect("no record was known");
    let mut record = Record { version: earlier.version + 1, ..earlier.clone() };
    let map = Arc::make_mut(&mut record.map);
    (map.version, map.level) = (map.version + 1, Level::NEWEST);
    let (epoch, position) = earlier.guard;
    let swapped = store.swap(MAP_OBJECT, Guard { epoch, position }, record.encode()).await;
    swapped.map_err(|error| format!("cannot write the rank map: {error}"))?;
    let copied = second_copy::keep(store, Some(&earlier), &record).await;
    copied.map_err(|error| format!("cannot write `{}`: {error}", second_copy::OBJECT))
}

pub fn is_part_of_the_map(object: &str) -> bool {
    [MAP_OBJECT, second_copy::OBJECT].contains(&object) || object.starts_with(second_copy::SEQUELS)
}

/// Far more than a record's version runs ahead of its map's, and far less than a generation has.
pub const LEAP_OF_AN_UNDOING: u64 = 1 << 32;

/// For the map from before a restore, once that has been undone. Whoever remembers a map of that restore, whose last known
/// version is `since`, must take this one for newer, and so learn that its generation has gone. A damaged one stays as it is.
pub async fn raise_map(store: &SharedStore, since: u64, revoked: BTreeSet<String>) -> Result<(), String> {
    let (bytes, Guard { epoch, position }) = match store.load(MAP_OBJECT).await {
        Err(StoreError::Missing) => return Ok(()),
        loaded => loaded.map_err(|error| format!("cannot read the rank map: {error}"))?,
    };
    let Ok(mut record) = Record::decode(&bytes) else { return Ok(()) };
    record.version = since.max(record.version) + LEAP_OF_AN_UNDOING;
    let map = Arc::make_mut(&mut record.map);
    map.version = record.version;
    map.revoked.extend(revoked);
    let swapped = store.swap(MAP_OBJECT, Guard { epoch, position }, record.encode()).await;
    swapped.map_err(|error| format!("cannot write the rank map: {error}"))?;
    let copied = second_copy::keep(store, None, &record).await;
    copied.map_err(|error| format!("cannot write `{}`: {error}", second_copy::OBJECT))
}
