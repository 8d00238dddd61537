//! Stores through a mapping become visible as soon as other writes do. The kernel by itself would keep them for 30 s or more.
//!
//! Nothing tells a mount of a store. So it has each file written back that may be mapped. Any process can have been given the
//! descriptor or have inherited the mapping, so the opener's job says nothing of that.

use std::{
    sync::{Arc, Weak},
    time::Duration,
};

use rankfs_fuse::INodeNo;
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::{
    sync::Semaphore,
    time::{sleep, timeout},
};

use crate::{
    callers,
    live::{OpenFile, open_files::Group},
    serve::Shared,
};

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// As long as a client keeps written bytes to itself.
const WRITTEN_BACK_AFTER: Duration = Duration::from_secs(5);
/// Up to this many errands of the helper's cost less than a search of all processes.
const FEW_FILES: usize = 16;
const PATIENCE_WITH_A_SEARCH: Duration = Duration::from_secs(1);

/// A search can be stuck at a stranger's process, and further ones must not gather behind that.
static SEARCHES: Semaphore = Semaphore::const_new(1);

impl Shared {
    pub async fn write_old_stores_back(mount: Weak<Shared>) {
        // Each file is in one round at a time, so a rank that is down gathers no errands.
        let mut rounds = FxHashMap::<INodeNo, Weak<()>>::default();
        while let Some(mut files) = mount.upgrade().map(|mount| mount.kernel.mappable_files_with_pages()) {
            rounds.retain(|_, round| round.strong_count() > 0);
            files.retain(|id| !rounds.contains_key(id));
            if !files.is_empty() {
                let files: Vec<_> = files.into_iter().map(|id| (id, Arc::new(()))).collect();
                rounds.extend(files.iter().map(|(id, round)| (*id, Arc::downgrade(round))));
                tokio::spawn(write_back_later(mount.clone(), files));
            }
            sleep(LOOK_EVERY).await;
        }
    }
}

/// Each file's token is dropped when that file is done with.
async fn write_back_later(mount: Weak<Shared>, files: Vec<(INodeNo, Arc<()>)>) {
    sleep(WRITTEN_BACK_AFTER).await;
    let Some(mount) = mount.upgrade() else { return };
    let mapped = if files.len() > FEW_FILES { mapped_by_anybody(&mount).await } else { None };
    for (id, round) in files {
        let may_be_mapped = |open: &Arc<OpenFile>| mapped.as_ref().is_none_or(|it| open.is_among(it));
        if mount.open_files.all_in(Group::Mappers(id.0)).iter().any(may_be_mapped)
            && let Ok(file) = mount.kernel.handle(id)
        {
            let (kernel, turn) = (mount.kernel.clone(), mount.write_back_turns.take(file.rank));
            tokio::spawn(async move {
                let _turn = turn.await;
                (kernel.begin_write_back(id).await, drop(round))
            });
        }
    }
}

/// Inode numbers. None if that is unknown.
async fn mapped_by_anybody(mount: &Shared) -> Option<FxHashSet<u64>> {
    let turn = SEARCHES.try_acquire().ok()?;
    let searching = callers::aside(move || (callers::all_shared_mappings(), turn).0);
    let mappings = timeout(PATIENCE_WITH_A_SEARCH, searching).await.ok()?.ok()?;
    Some(mappings.iter().filter(|it| it.device == mount.kernel.device()).map(|it| it.ino).collect())
}
