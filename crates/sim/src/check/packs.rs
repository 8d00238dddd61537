//! What the ranks' manifests and tables say of their packs, against what the data pool holds.

use std::{collections::BTreeSet, sync::Arc};

use futures::FutureExt;
use rankfs_database::inspect::Inspector;
use rankfs_proto::RankId;
use rankfs_rank::Edit;
use rankfs_store::Store;

use crate::{cluster::Cluster, promise};

fn at_once<T>(future: impl Future<Output = T>) -> T {
    future.now_or_never().expect("the in-memory store never waits")
}

/// A pack that is missing or miscounted breaks a promise at any moment. One that nothing points into is an error,
/// for the caller to wait out.
pub fn check_packs(cluster: &Cluster) -> Result<(), String> {
    let live = cluster.live_ranks();
    for rank in 0..cluster.map().ranks.len() as RankId {
        let opened = at_once(Inspector::open(Arc::new(cluster.metadata.clone()), rank));
        let Some(inspector) = opened.map_err(|failure| failure.to_string())? else { continue };
        if !live.contains(&rank) {
            // A write of a predecessor's may land after the rank has retired, and then nobody looks for it.
            let left = inspector.packs().find(|(name, _)| at_once(cluster.data.guard(name)).is_ok());
            promise!(left.is_none(), "rank {rank} has retired, and left {left:?}");
            continue;
        }
        let counted = at_once(inspector.tables(|_, _| {}));
        promise!(counted.is_ok(), "rank {rank}'s tables are not sound: {counted:?}");
        let used: BTreeSet<_> =
            inspector.packs().filter(|(_, live)| *live > 0).map(|(name, _)| name).collect();
        let report = at_once(inspector.verify_packs::<Edit>(Arc::new(cluster.data.clone())));
        promise!(
            report.as_ref().is_ok_and(|report| report.lost.is_empty()),
            "rank {rank} lost contents: {report:?}"
        );
        let stored = at_once(cluster.data.list(&format!("rank.{rank}."))).unwrap_or_default();
        let leaked = &BTreeSet::from_iter(stored) - &used;
        if !leaked.is_empty() {
            return Err(format!("unused packs were never deleted: {leaked:?}"));
        }
    }
    Ok(())
}
