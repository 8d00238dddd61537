//! Blocks that only rows named which a repair has lost, or that a restore has put back in vain. No rank knows of them, so
//! none would ever free them.
//!
//! Only the lack of any row shows such a block. A repair cannot see that, since it reads the ranks at different moments while
//! files move between them. A backup is one instant. So a repair only leaves a note, and the next backup does the search.
//! It deletes nothing itself: rank 0 frees them like any others, once no snapshot is left that may have them.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail};
use futures::executor::block_on;
use rankfs_client::Client;
use rankfs_database::inspect::RankImage;
use rankfs_proto::{
    BlockId, RankId,
    block::BlockName,
    control::{RankMap, Service},
    manage::{MAX_FREED, Manage, Report},
    ops::{Answer, Query},
};
use rankfs_rank::{Ledger, issuer_of};
use rankfs_store::{Pools, SharedStore, StoreError};
use tokio::task::spawn_blocking;

use super::{
    in_parallel,
    index::Index,
    named::{Named, block_called},
};

/// It is empty. Its epoch is the time of the last such repair, so that only a backup from after that takes it away.
const NOTE: &str = "rank.0.orphans";

/// For while the ranks are held or stopped.
pub fn suspect(store: &SharedStore) -> Result<()> {
    let time = rankfs_net::clock::now().wall.seconds as u64;
    let noted = match block_on(store.create(NOTE, time, Default::default())) {
        Err(StoreError::Exists) => block_on(store.seal(NOTE, time)),
        created => created,
    };
    match noted {
        Ok(()) | Err(StoreError::Refused | StoreError::Damaged(_)) => Ok(()),
        Err(error) => Err(error).with_context(|| format!("cannot write {NOTE}")),
    }
}

/// If a repair has asked for it. `folder` has the backup's objects. `earlier_map` must be from before its snapshot: in a later
/// one, a rank that has come and gone since would pass for one whose blocks are all old.
pub(super) async fn free(
    client: &Client,
    pools: Pools,
    folder: SharedStore,
    index: &Index,
    earlier_map: RankMap,
) -> Result<()> {
    let (store, pools) = spawn_blocking(move || pools.open_metadata().map(|store| (store, pools))).await??;
    match store.guard(NOTE).await {
        Err(StoreError::Missing) => return Ok(()),
        Ok(_) | Err(StoreError::Damaged(_)) => {}
        Err(outage) => return Err(outage.into()),
    }
    let images = index.ranks.clone();
    let orphans = spawn_blocking(move || find(&pools.open_data()?, &folder, &images, earlier_map)).await??;
    for blocks in orphans.chunks(MAX_FREED) {
        match client.query(0, Query::Manage(Manage::Free(blocks.to_vec()))).await? {
            Answer::Report(Report::Done) => {}
            other => bail!("rank 0 answered {other:?}"),
        }
    }
    Ok(store.delete_up_to(NOTE, (index.snapshot.time.seconds as u64).saturating_sub(1)).await?)
}

/// The blocks that no file had at the backup's instant, and that none could be given later.
fn find(
    data: &SharedStore,
    folder: &SharedStore,
    images: &[RankImage],
    earlier_map: RankMap,
) -> Result<Vec<BlockName>> {
    let read = in_parallel("orphans", images, |image| {
        let (mut named, ledger) = (Named::default(), block_on(image.ledger::<Ledger>(folder.clone()))?);
        let (reserved, next) = ledger.blocks_to_come(image.rank);
        reserved.iter().for_each(|id| named.add(id));
        block_on(image.clone().verify::<Ledger>(folder.clone(), |key, value| named.see(key, value)))?;
        Ok((named, (image.rank, next)))
    })?;
    let (named, next_ids): (Vec<_>, BTreeMap<RankId, BlockId>) = read.into_iter().unzip();
    let named = named.into_iter().fold(Named::default(), Named::join);
    let is_orphan = move |BlockName { id, .. }| {
        let issuer = issuer_of(id);
        let had_retired = earlier_map.service(issuer).is_some_and(Service::is_retired);
        next_ids.get(&issuer).map_or(had_retired, |next| id < *next) && !named.has(id)
    };
    let listed = block_on(data.list_where(Box::new(move |it| block_called(it).is_some_and(&is_orphan))));
    let mut orphans = listed.context("cannot list the data pool")?;
    orphans.sort();
    Ok(orphans.iter().filter_map(|object| block_called(object)).collect())
}
