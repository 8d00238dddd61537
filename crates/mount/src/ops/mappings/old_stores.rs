//! Stores through a mapping become visible as soon as other writes do. The kernel by itself would keep them for 30 s or more.
//!
//! Nothing tells a mount of a store. So it has each file written back that its opener's job has mapped, or may have.

use std::{
    sync::{Arc, Weak},
    time::Duration,
};

use fuser::INodeNo;
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::time::sleep;

use crate::{ops::open_files::Group, serve::Shared};

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// As long as a client keeps written bytes to itself.
const WRITTEN_BACK_AFTER: Duration = Duration::from_secs(5);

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
    let openings = |id: INodeNo| mount.open_files.all_in(Group::Mappers(id.0));
    let openers: FxHashSet<_> = files
        .iter()
        .flat_map(|(id, _)| openings(*id))
        .filter_map(|open| open.locking.mapper.clone())
        .collect();
    let mapped = mount.inodes_mapped_by(&Vec::from_iter(openers)).await;
    for (id, round) in files {
        if openings(id).iter().any(|open| mapped.as_ref().is_none_or(|mapped| open.is_among(mapped))) {
            let writing = mount.kernel.begin_write_back(id);
            tokio::spawn(async move { (writing.await, drop(round)) });
        }
    }
}
