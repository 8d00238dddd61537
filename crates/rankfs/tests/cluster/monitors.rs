//! Monitors die, and the rank does not mind.

use std::time::Duration;

use crate::harness::{Harness, Load};

on_the_local_store!(a_takeover_works_with_any_one_monitor_dead, the_rank_serves_with_every_monitor_dead);

pub async fn a_takeover_works_with_any_one_monitor_dead(cluster: &mut Harness) {
    let mut load = Load::start(cluster.dir(), "/one-monitor").await;
    for monitor in cluster.monitors() {
        let epoch = cluster.status().await.unwrap().ranks[0].epoch;
        cluster.kill(&monitor).await;
        load.progress().await;
        cluster.kill_holder(0).await;
        load.progress().await;
        cluster.heal().await;
        assert_eq!(cluster.status().await.unwrap().ranks[0].epoch, epoch + 1);
    }
    load.finish().await;
}

pub async fn the_rank_serves_with_every_monitor_dead(cluster: &mut Harness) {
    let mut load = Load::start(cluster.dir(), "/no-monitor").await;
    let before = cluster.status().await.unwrap().ranks.remove(0);
    for monitor in cluster.monitors() {
        cluster.kill(&monitor).await;
    }
    cluster.refuses("status", "no monitor answers");
    // Longer than every lease and threshold that involves a monitor.
    tokio::time::sleep(Duration::from_secs(3)).await;
    load.progress().await;

    cluster.heal().await;
    load.finish().await;
    let after = cluster.status().await.unwrap().ranks.remove(0);
    assert_eq!((after.epoch, after.pid), (before.epoch, before.pid), "new monitors deposed a healthy holder");
}
