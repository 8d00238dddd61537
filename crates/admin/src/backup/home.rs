//! The data pool's record of where its file system lives.
//!
//! A backup says that too, but a pool that has been renamed since would pass for a copy, onto which a second file system
//! may be restored. So each server brings the record up to date as it starts. It is made only once there may be a
//! backup, since nothing can be restored without one.

use anyhow::Result;
use rankfs_database::inspect::Past;
use rankfs_store::{Places, SharedStore, StoreError};

const OBJECT: &str = "home";

/// None if there is no sound record.
pub(super) async fn read(data: &SharedStore) -> Result<Option<Places>, StoreError> {
    match data.load(OBJECT).await {
        Err(StoreError::Missing | StoreError::Damaged(_)) => Ok(None),
        loaded => Ok(postcard::from_bytes(&loaded?.0).ok()),
    }
}

pub(super) async fn make(data: &SharedStore, places: &Places) -> Result<(), StoreError> {
    match data.create(OBJECT, 0, encode(places).into()).await {
        Err(StoreError::Exists) => update(data, places).await,
        created => created,
    }
}

/// The first release's backups made no record, but each has left a snapshot.
pub async fn update_home(metadata: SharedStore, data: &SharedStore, places: &Places) -> Result<()> {
    if read(data).await?.is_some() {
        return Ok(update(data, places).await?);
    }
    let has_snapshots = Past::open(metadata, 0).await?.iter().flat_map(Past::snapshots).next().is_some();
    if has_snapshots {
        make(data, places).await?;
    }
    Ok(())
}

async fn update(data: &SharedStore, places: &Places) -> Result<(), StoreError> {
    let updated = match data.load(OBJECT).await {
        Ok((stored, guard)) if stored != encode(places) => {
            data.swap(OBJECT, guard, encode(places).into()).await
        }
        loaded => loaded.map(drop),
    };
    match updated {
        // If it is refused, another server has come first.
        Err(StoreError::Missing | StoreError::Refused) => Ok(()),
        other => other,
    }
}

fn encode(places: &Places) -> Vec<u8> {
    postcard::to_extend(places, Vec::new()).expect("two names can be encoded")
}
