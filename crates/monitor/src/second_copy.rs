//! A second copy of the record, for monitors that have all just started and so cannot tell that the first has gone back.
//!
//! Holders and epochs can be decided afresh, but ranks, revocations, the level and the last backups cannot. No monitor takes up
//! a change of those until this copy has it. Takeovers leave it alone.
//!
//! Both copies may go back together. So each such change also leaves its record in a new object, a *sequel*, which is
//! named after the ranks and revocations that it replaced. Putting older copies back does not take a new object away.

use std::collections::BTreeSet;

use rankfs_proto::{
    Level,
    control::{GoodBackup, Service},
    token::ClusterKey,
};
use rankfs_store::{Guard, SharedStore, StoreError};

use crate::{map_store::FIRST_EPOCH, record::Record};

pub const OBJECT: &str = "map-copy";
pub const SEQUELS: &str = "map-after.";

/// None if it is missing or damaged, since the first copy then makes it anew.
pub async fn load(store: &SharedStore) -> Result<Option<Record>, StoreError> {
    Ok(find(store, OBJECT).await?.and_then(|(copy, _)| copy))
}

/// The last record that the sequels of this one lead to, if it has any.
pub async fn last_sequel(store: &SharedStore, record: &Record) -> Result<Option<Record>, StoreError> {
    let mut last = None;
    loop {
        let known = last.as_ref().unwrap_or(record);
        match find(store, &sequel_of(known)).await? {
            // An older one is from an earlier time at which the ranks were as they are now.
            Some((Some(next), _)) if next.version > known.version && next.key == known.key => {
                last = Some(next)
            }
            _ => return Ok(last),
        }
    }
}

/// Brings it up to date with `stored`. It is known to have all that matters of `earlier`.
pub async fn keep(store: &SharedStore, earlier: Option<&Record>, stored: &Record) -> Result<(), StoreError> {
    match earlier {
        Some(earlier) if lasting_part(earlier) == lasting_part(stored) => return Ok(()),
        Some(earlier) if earlier.key == stored.key => raise(store, &sequel_of(earlier), stored).await?,
        _ => {}
    }
    raise(store, OBJECT, stored).await
}

/// For a restore.
pub async fn delete_all(store: &SharedStore) -> Result<(), StoreError> {
    for name in store.list(SEQUELS).await? {
        store.delete(&name).await?;
    }
    store.delete(OBJECT).await
}

async fn find(store: &SharedStore, name: &str) -> Result<Option<(Option<Record>, Guard)>, StoreError> {
    match store.load(name).await {
        Ok((bytes, guard)) => Ok(Some((Record::decode_copy(&bytes)?, guard))),
        Err(StoreError::Missing) => Ok(None),
        Err(StoreError::Damaged(_)) => store.delete(name).await.map(|()| None),
        Err(error) => Err(error),
    }
}

/// Has this object hold `stored`, or a later record.
async fn raise(store: &SharedStore, name: &str, stored: &Record) -> Result<(), StoreError> {
    loop {
        let written = match find(store, name).await? {
            Some((Some(copy), _)) if copy.version >= stored.version => return Ok(()),
            Some((_, guard)) => store.swap(name, guard, stored.encode()).await,
            None => store.create(name, FIRST_EPOCH, stored.encode()).await,
        };
        match written {
            // Another monitor has been quicker.
            Err(StoreError::Exists | StoreError::Refused) => {}
            Err(StoreError::Full) => {
                tracing::warn!("the store has no room for `{name}`, so that lags until a monitor starts");
                return Ok(());
            }
            written => return written,
        }
    }
}

/// What cannot be decided afresh.
fn lasting_part(record: &Record) -> (ClusterKey, Level, Vec<Service>, &BTreeSet<String>, &[GoodBackup]) {
    let Record { key, map, .. } = record;
    (*key, map.level, map.ranks.iter().map(|slot| slot.service).collect(), &map.revoked, &record.backups)
}

/// If two records ever share a name, a sequel is still one that was stored later.
fn sequel_of(record: &Record) -> String {
    let (_, _, services, revoked, _) = lasting_part(record);
    let bytes = postcard::to_extend(&(services, revoked), Vec::new()).expect("a record always encodes");
    format!("{SEQUELS}{:08x}", crc32c::crc32c(&bytes))
}
