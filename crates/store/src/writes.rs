//! Writes that settle an unknown outcome by themselves.

use std::time::Duration;

use bytes::Bytes;

use crate::{Change, Pending, SharedStore, StoreError, Version};

const TRIES: u32 = 3;
const BETWEEN_TRIES: Duration = Duration::from_millis(200);

/// Like [`create`](crate::Store::create), but it tries again, and takes an object that is just as it would have made it for
/// its own. A create that was sent twice finds the first one's.
pub async fn create_exactly(
    store: &SharedStore,
    name: &str,
    epoch: u64,
    data: Bytes,
) -> Result<(), StoreError> {
    overwrite(store, name, None, epoch, data).await
}

/// None if there is no such object.
pub async fn version_if_any(store: &SharedStore, name: &str) -> Result<Option<Version>, StoreError> {
    match persist(store, || store.version(name)).await {
        Err(StoreError::Missing) => Ok(None),
        found => found.map(Some),
    }
}

/// Puts a new object in the place of one that is missing or damaged, in one step. `seen` must be from before the read that
/// showed that, so that an object which somebody has mended since stays as it is.
pub async fn overwrite(
    store: &SharedStore,
    name: &str,
    seen: Option<Version>,
    epoch: u64,
    data: Bytes,
) -> Result<(), StoreError> {
    let write = || match seen {
        Some(seen) => store.change_version(name, seen, Change::Replace(epoch, data.clone())),
        None => store.create(name, epoch, data.clone()),
    };
    match persist(store, write).await {
        Err(refusal @ (StoreError::Exists | StoreError::Refused)) => {
            let (found, guard) = persist(store, || store.load(name)).await?;
            if found == data && guard.epoch == epoch { Ok(()) } else { Err(refusal) }
        }
        other => other,
    }
}

pub async fn persist<T>(store: &SharedStore, operation: impl Fn() -> Pending<T>) -> Result<T, StoreError> {
    for _ in 1..TRIES {
        match operation().await {
            Err(StoreError::Unknown(_)) => store.pause(BETWEEN_TRIES).await,
            answer => return answer,
        }
    }
    operation().await
}

#[test]
fn a_create_that_is_sent_again_succeeds_and_anothers_does_not() {
    let store: SharedStore = std::sync::Arc::new(crate::MemoryStore::new());
    let create = |epoch, data: &'static str| {
        futures::executor::block_on(create_exactly(&store, "object", epoch, data.into()))
    };
    assert_eq!([create(1, "ours"), create(1, "ours")], [Ok(()), Ok(())]);
    assert_eq!([create(1, "theirs"), create(2, "ours")], [Err(StoreError::Exists), Err(StoreError::Exists)]);
}
