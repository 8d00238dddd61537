//! What `rankfs repair` does to the stored rank map. Monitors may be running: they take up a newer record, and put their
//! own back over an older one.

use std::{collections::BTreeMap, sync::Arc};

use rankfs_proto::{Epoch, RankId, control::MAP_OBJECT};
use rankfs_store::{Guard, SharedStore, StoreError, overwrite, version_if_any};

use crate::{
    map_store::{FIRST_EPOCH, load},
    record::{RankDetails, Record},
    second_copy,
};

/// The newest that any copy has.
pub async fn best_record(store: &SharedStore) -> Result<Option<Record>, StoreError> {
    let mut copies = Vec::new();
    let sequels = store.list(second_copy::SEQUELS).await?;
    for name in sequels.iter().map(String::as_str).chain([second_copy::OBJECT, MAP_OBJECT]) {
        match store.load(name).await {
            Err(StoreError::Missing | StoreError::Damaged(_)) => {}
            loaded => copies.extend(Record::decode_copy(&loaded?.0)?),
        }
    }
    Ok(copies.into_iter().max_by_key(|record| record.version))
}

/// Has both copies hold this record, or a later one.
pub async fn put_back(store: &SharedStore, record: &Record) -> Result<(), StoreError> {
    let seen = version_if_any(store, MAP_OBJECT).await?;
    match store.load(MAP_OBJECT).await {
        Ok((bytes, _)) if Record::decode_copy(&bytes)?.is_some_and(|it| it.version >= record.version) => {}
        Ok((_, guard)) => store.swap(MAP_OBJECT, guard, record.encode()).await?,
        Err(StoreError::Missing | StoreError::Damaged(_)) => {
            // Its position starts again, so it needs an epoch that it has not had.
            let epoch = FIRST_EPOCH + record.guard.0 + record.version;
            overwrite(store, MAP_OBJECT, seen, epoch, record.encode()).await?;
        }
        Err(outage) => return Err(outage),
    }
    second_copy::keep(store, None, record).await
}

/// Has these ranks given to servers again, each under this epoch or a later one.
pub async fn reopen(store: &SharedStore, ranks: &BTreeMap<RankId, Epoch>) -> Result<(), String> {
    loop {
        let before = load(store).await?;
        let (mut record, (epoch, position)) = (before.clone(), before.guard);
        let map = Arc::make_mut(&mut record.map);
        for (rank, (slot, note)) in (0..).zip(map.ranks.iter_mut().zip(&mut record.notes)) {
            if let Some(&least) =
                ranks.get(&rank).filter(|&&least| note.damage.is_some() || slot.epoch < least)
            {
                (slot.epoch, slot.holder, *note) = (slot.epoch.max(least), None, RankDetails::default());
            }
        }
        if (&*map, &record.notes) == (&before.map, &before.notes) {
            return Ok(());
        }
        (map.version, record.version) = (map.version + 1, record.version + 1);
        match store.swap(MAP_OBJECT, Guard { epoch, position }, record.encode()).await {
            Err(StoreError::Refused) => {}
            other => return other.map_err(|error| format!("cannot write the rank map: {error}")),
        }
    }
}
