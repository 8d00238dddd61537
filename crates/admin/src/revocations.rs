//! Keeping [the data pool's list](rankfs_client::revocations) of the revoked credentials.

use std::collections::BTreeSet;

use anyhow::{Context, Result, anyhow};
pub(crate) use rankfs_client::revocations::OBJECT;
use rankfs_store::{SharedStore, StoreError, overwrite, version_if_any};

const TRIES: u32 = 32;

/// Adds these to the list, and returns all of it.
pub async fn remember(data: &SharedStore, names: impl Iterator<Item = String>) -> Result<BTreeSet<String>> {
    let names: BTreeSet<_> = names.collect();
    let mut last_error = StoreError::Refused;
    for _ in 0..TRIES {
        let (known, guard) = match data.load(OBJECT).await {
            Ok((bytes, guard)) => (decode(&bytes)?, Some(guard)),
            Err(StoreError::Missing) => (BTreeSet::new(), None),
            Err(error) => return Err(error).context(format!("cannot read `{OBJECT}` in the data pool")),
        };
        if known.is_superset(&names) {
            return Ok(known);
        }
        let bytes = rankfs_client::revocations::encode(&(&known | &names));
        let written = match guard {
            Some(guard) => data.swap(OBJECT, guard, bytes.into()),
            None => data.create(OBJECT, 0, bytes.into()),
        };
        // Whatever came of it, the next reading shows whether anything is left to do.
        last_error = written.await.err().unwrap_or(last_error);
    }
    Err(last_error).context(format!("cannot write `{OBJECT}` in the data pool"))
}

/// Unless somebody else has mended it meanwhile.
pub(crate) async fn make_anew(data: &SharedStore, names: &BTreeSet<String>) -> Result<()> {
    let seen = version_if_any(data, OBJECT).await?;
    if find_damage(data).await?.is_some() {
        overwrite(data, OBJECT, seen, 0, rankfs_client::revocations::encode(names).into()).await?;
    }
    remember(data, names.iter().cloned()).await.map(drop)
}

/// In words. It fails if the pool does.
pub(crate) async fn find_damage(data: &SharedStore) -> Result<Option<String>> {
    let is_damaged = match data.load(OBJECT).await {
        Err(StoreError::Missing) => false,
        Err(StoreError::Damaged(_)) => true,
        loaded => decode(&loaded.context("cannot read the data pool")?.0).is_err(),
    };
    Ok(is_damaged.then(|| format!("the object `{OBJECT}` in the data pool is damaged")))
}

fn decode(bytes: &[u8]) -> Result<BTreeSet<String>> {
    rankfs_client::revocations::decode(bytes).ok_or_else(|| {
        anyhow!(
            "the object `{OBJECT}` in the data pool is damaged: delete it, and revoke again whatever has been revoked"
        )
    })
}
