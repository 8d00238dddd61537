//! The data pool's record of where its file system lives.
//!
//! A backup says that too, but a pool that has been renamed since would pass for a copy, onto which a second file system
//! may be restored. So each server brings the record up to date as it starts. Only a backup makes it, since nothing can
//! be restored without one.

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
        Err(StoreError::Exists) => update_home(data, places).await,
        created => created,
    }
}

pub async fn update_home(data: &SharedStore, places: &Places) -> Result<(), StoreError> {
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
