//! The same scenarios on RADOS. They share one cluster, because Ceph is slow to start. Its data pool is erasure-coded,
//! which allows less than a replicated one.

use std::panic::AssertUnwindSafe;

use futures::FutureExt;
use rankfs_testbed::{Plan, StoreChoice};

use crate::{
    access, bad_input, bad_store, exactly_once, fencing,
    harness::{Harness, small_plan},
    monitors, mount, packs, ranks, takeover,
};

/// A scenario that fails may leave anything behind, so those after it get a new cluster.
macro_rules! one_after_another {
    ($($scenario:path),+ $(,)?) => {
        let (mut kept, mut failed) = (None, Vec::new());
        $(
            println!("{}", stringify!($scenario));
            let run = async {
                let mut cluster = match kept.take() {
                    Some(cluster) => cluster,
                    None => start().await,
                };
                $scenario(&mut cluster).await;
                cluster.heal().await;
                cluster
            };
            kept = AssertUnwindSafe(Box::pin(run)).catch_unwind().await.ok();
            failed.extend(kept.is_none().then_some(stringify!($scenario)));
        )+
        assert!(failed.is_empty(), "these failed: {failed:#?}");
    };
}

async fn start() -> Harness {
    Harness::start(Plan { store: StoreChoice::OwnCeph { erasure_coded: true }, ..small_plan() }).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_scenario() {
    one_after_another!(
        access::ceph_keys::a_clients_ceph_key_reveals_nothing_and_writes_only_to_its_own_place,
        mount::c_interface::librados_has_stopped_before_exit_destroys_it,
        packs::small_files_share_packs_that_show_nothing_and_whose_damage_stays_small,
        takeover::twenty_kills_in_a_row,
        takeover::killing_the_successor_in_each_phase,
        takeover::killing_every_process_at_once,
        takeover::a_rolling_restart,
        exactly_once::a_retry_gets_the_original_result_after_takeovers_and_a_checkpoint,
        monitors::a_takeover_works_with_any_one_monitor_dead,
        monitors::the_rank_serves_with_every_monitor_dead,
        bad_input::bad_peers_and_bad_names_harm_nobody,
        bad_store::a_second_cluster_is_refused_either_pool,
        bad_store::a_torn_tail_is_cut,
        bad_store::rot_in_the_last_append_stops_the_rank_until_it_is_abandoned,
        bad_store::damage_before_the_tail_stops_the_rank_and_says_where,
        bad_store::nodes_and_clients_that_start_during_an_outage_wait_for_ceph,
        ranks::a_rank_is_added_used_and_drained_under_load,
        fencing::a_resumed_holder_commits_nothing_and_serves_no_stale_read,
    );
}
