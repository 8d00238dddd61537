//! The rank map in a backup. No monitor may be running while it is put back.

use std::sync::Arc;

use rankfs_proto::{
    control::{MAP_OBJECT, RankMap},
    ids::Generation,
    token::ClusterKey,
};
use rankfs_store::{SharedStore, create_exactly};

use crate::{
    map_store::{FIRST_EPOCH, load},
    record::{RankDetails, Record},
    second_copy,
};

/// As it is stored, which is with the revoked credentials.
pub async fn stored_map(store: &SharedStore) -> Result<Arc<RankMap>, String> {
    Ok(load(store).await?.map)
}

/// Every rank is left vacant. Epochs and versions go on from the new generation, so that whoever remembers an earlier
/// map takes this one for newer. With a new key, no old token or receipt counts.
pub async fn restore_map(
    store: &SharedStore,
    mut map: RankMap,
    generation: Generation,
    key: ClusterKey,
) -> Result<(), String> {
    map.ranks.iter_mut().for_each(|slot| (slot.epoch, slot.holder) = (generation.first_epoch(), None));
    (map.version, map.standbys) = (generation.first_version(), Vec::new());
    let notes = vec![RankDetails::default(); map.ranks.len()];
    let record = Record { version: map.version, map: Arc::new(map), key, notes, ..Record::default() };
    let deleted = store.delete(second_copy::OBJECT).await;
    deleted.map_err(|error| format!("cannot delete `{}`: {error}", second_copy::OBJECT))?;
    let created =
        create_exactly(store, MAP_OBJECT, FIRST_EPOCH + generation.first_version(), record.encode()).await;
    created.map_err(|error| format!("cannot create the rank map: {error}"))
}
