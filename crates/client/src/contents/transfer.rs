//! The work that the machine hands out: moving bytes to and from the data pool, with the cryptography for it.

use std::{ops::Range, time::Duration};

use bytes::Bytes;
use futures::future::join_all;
use rankfs_blocks::{Index, ReadError};
use rankfs_proto::{
    Errno, Ino,
    block::{Block, BlockKey, BlockName},
    content::{Data, Extent},
};
use rankfs_store::{SharedStore, Store, StoreError, has_shut_down};

use super::{Parts, reservations::Reserved, shares::Share};

/// A store that gives no answer is tried for as long as that lasts, as a rank is.
const RETRY_AFTER: Duration = Duration::from_secs(1);

const LIGHT_BYTES: usize = 32 << 10;

/// Unless it is light it computes for milliseconds, and should not share a thread with sockets.
pub struct Transfer(pub(super) Job);

pub struct Transferred(pub(super) Finished);

pub(super) enum Job {
    Upload { upload: Upload, blocks: Vec<NewBlock> },
    Fetch { fetch: Fetch, index: Option<Index> },
}

pub(super) enum Finished {
    /// With the extents that name the new blocks.
    Upload(Upload, Result<Vec<Extent>, Errno>),
    Fetch(Fetch, Result<(Bytes, Index), ReadError>),
}

pub(super) struct Upload {
    pub file: Ino,
    /// None for a compaction.
    pub piece: Option<u64>,
    pub reserved: Reserved,
    pub share: Share,
    pub cost: usize,
}

pub(super) struct NewBlock {
    pub name: BlockName,
    pub key: BlockKey,
    /// They are packed end to end.
    pub runs: Vec<Parts>,
}

pub(super) struct Fetch {
    pub block: Block,
    pub range: Range<u32>,
    pub share: Share,
}

impl Transfer {
    /// Whether it computes for less time than it takes to wake another thread.
    pub fn is_light(&self) -> bool {
        matches!(&self.0, Job::Fetch { fetch, .. } if fetch.range.len() <= LIGHT_BYTES)
    }

    pub fn is_upload(&self) -> bool {
        matches!(self.0, Job::Upload { .. })
    }

    /// It awaits nothing but the store, so the simulator can run it too.
    pub async fn run(self, store: SharedStore) -> Transferred {
        Transferred(match self.0 {
            Job::Upload { upload, blocks } => {
                let stored = join_all(blocks.into_iter().map(|block| put(&*store, upload.file, block))).await;
                let extents = stored.into_iter().collect::<Result<Vec<_>, _>>();
                Finished::Upload(upload, extents.map(|extents| extents.concat()))
            }
            Job::Fetch { fetch, index } => {
                let result = get(&*store, &fetch, index).await;
                Finished::Fetch(fetch, result)
            }
        })
    }

    /// For a driver that has no store to run it on.
    pub fn fail(self, reason: String) -> Transferred {
        tracing::error!("data pool: {reason}");
        Transferred(match self.0 {
            Job::Upload { upload, .. } => Finished::Upload(upload, Err(Errno::Io)),
            Job::Fetch { fetch, .. } => {
                Finished::Fetch(fetch, Err(ReadError::Store(StoreError::Unknown(reason))))
            }
        })
    }
}

async fn put(
    store: &dyn Store,
    file: Ino,
    NewBlock { name, key, runs }: NewBlock,
) -> Result<Vec<Extent>, Errno> {
    let mut upload =
        rankfs_blocks::encrypt(name, file, key, &runs.iter().flat_map(Parts::slices).collect::<Vec<_>>());
    let block = loop {
        match upload.put(store).await {
            Ok(block) => break block,
            Err(StoreError::Unknown(reason)) if !has_shut_down() => pause(store, &reason).await,
            Err(StoreError::Full) => return Err(Errno::NoSpace),
            Err(error) => {
                tracing::error!("cannot write {} to the data pool: {error}", name.object());
                return Err(Errno::Io);
            }
        }
    };
    let mut packed = 0;
    let extent = |run: &Parts| {
        let (skip, length) = (packed, run.length() as u32);
        packed += length;
        Extent { offset: run.range().start, data: Data::Block { block, skip, length } }
    };
    Ok(runs.iter().map(extent).collect())
}

async fn get(store: &dyn Store, fetch: &Fetch, index: Option<Index>) -> Result<(Bytes, Index), ReadError> {
    loop {
        match rankfs_blocks::get(store, &fetch.block, fetch.range.clone(), index.clone()).await {
            Err(ReadError::Store(StoreError::Unknown(reason))) if !has_shut_down() => {
                pause(store, &reason).await
            }
            result => return result,
        }
    }
}

async fn pause(store: &dyn Store, reason: &str) {
    tracing::warn!("data pool: {reason}");
    store.pause(RETRY_AFTER).await;
}
