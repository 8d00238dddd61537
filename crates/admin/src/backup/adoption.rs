//! Restoring into a new cluster, which has another id and keys of its own.
//!
//! Two clusters give their blocks the same names. So that is refused unless the new one has never had a file, and it cannot
//! start from the moment when the first of the backup's blocks may be in its pool.

use anyhow::{Context, Result, ensure};
use futures::executor::block_on;
use rankfs_database::inspect::{Inspector, Past};
use rankfs_namespace::rows::Table;
use rankfs_proto::control::RANK_OBJECTS;
use rankfs_rank::Edit;
use rankfs_store::{PoolState, SharedStore, StoreError, create_exactly};

use super::{Present, named::block_called, stopped::Stopped};

/// In the data pool. It has the id of the cluster whose backups may be restored here.
const OBJECT: &str = "restored-from";

pub fn ensure_allowed(Stopped { store, data, .. }: &Stopped, cluster: &str, present: Present) -> Result<()> {
    let refusal = format!("the backup is of another cluster, {cluster}");
    let is_allowed = match block_on(data.load(OBJECT)) {
        Err(StoreError::Missing) => {
            is_unused(store, data).context("cannot tell whether this cluster has files")?
        }
        loaded => loaded.context("cannot read the data pool")?.0 == cluster.as_bytes(),
    };
    ensure!(is_allowed, "{refusal}, and this one has files or snapshots: restore it into a new cluster");
    ensure!(
        present == Present::Erase,
        "{refusal}: give --yes to put it in the place of all that this one has"
    );
    Ok(())
}

pub fn begin(stopped: &Stopped, cluster: &str) -> Result<()> {
    match block_on(stopped.data.guard(OBJECT)) {
        Err(StoreError::Missing) => {}
        marked => return marked.map(drop).context("cannot read the data pool"),
    }
    if stopped.state == PoolState::Preparing {
        block_on(stopped.turn.leave_pool(PoolState::Closed))?;
    }
    block_on(create_exactly(&stopped.data, OBJECT, 0, cluster.to_owned().into()))
        .context("cannot write to the data pool")
}

fn is_unused(store: &SharedStore, data: &SharedStore) -> Result<bool> {
    let is_contents = |name: &str| {
        block_called(name).is_some() || name.starts_with(RANK_OBJECTS) && name.contains(".pack.")
    };
    let mut is_unused = block_on(data.list_where(Box::new(is_contents)))?.is_empty();
    for rank in block_on(Inspector::ranks(store))? {
        let Some(mut past) = block_on(Past::open(store.clone(), rank))? else { continue };
        block_on(past.read_journal::<Edit>())?;
        block_on(past.present(Table::Entries.start(), Table::Entries.end(), |_| is_unused = false))?;
        is_unused &= past.snapshots().next().is_none();
    }
    Ok(is_unused)
}
