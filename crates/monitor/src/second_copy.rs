//! A second copy of the record, for monitors that have all just started and so cannot tell that the first has gone back.
//!
//! Holders and epochs can be decided afresh, but ranks and revocations cannot. No monitor takes up a change of those
//! until this copy has it. Takeovers leave it alone.

use rankfs_store::{Guard, SharedStore, StoreError};

use crate::{map_store::FIRST_EPOCH, record::Record};

pub const OBJECT: &str = "map-copy";

/// None if it is missing or damaged, since the first copy then makes it anew.
pub async fn load(store: &SharedStore) -> Result<Option<Record>, StoreError> {
    Ok(find(store).await?.and_then(|(copy, _)| copy))
}

async fn find(store: &SharedStore) -> Result<Option<(Option<Record>, Guard)>, StoreError> {
    match store.load(OBJECT).await {
        Ok((bytes, guard)) => Ok(Some((Record::decode(&bytes).ok(), guard))),
        Err(StoreError::Missing) => Ok(None),
        Err(StoreError::Damaged(_)) => store.delete(OBJECT).await.map(|()| None),
        Err(error) => Err(error),
    }
}

/// Brings it up to date with `stored`. It is known to have all that matters of `earlier`.
pub async fn keep(store: &SharedStore, earlier: Option<&Record>, stored: &Record) -> Result<(), StoreError> {
    if earlier.is_some_and(|earlier| agree(earlier, stored)) {
        return Ok(());
    }
    loop {
        let written = match find(store).await? {
            Some((Some(copy), _)) if copy.version >= stored.version => return Ok(()),
            Some((_, guard)) => store.swap(OBJECT, guard, stored.encode()).await,
            None => store.create(OBJECT, FIRST_EPOCH, stored.encode()).await,
        };
        match written {
            // Another monitor has been quicker.
            Err(StoreError::Exists | StoreError::Refused) => {}
            Err(StoreError::Full) => {
                tracing::warn!("the store has no room for `{OBJECT}`, so that lags until a monitor starts");
                return Ok(());
            }
            written => return written,
        }
    }
}

fn agree(one: &Record, other: &Record) -> bool {
    let services = |record: &Record| record.map.ranks.iter().map(|slot| slot.service).collect::<Vec<_>>();
    one.key == other.key && one.map.revoked == other.map.revoked && services(one) == services(other)
}
