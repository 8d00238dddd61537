//! Monitors die, and the rank does not mind.

use std::time::Duration;

use rankfs_admin::{Admin, status::health::warnings};
use rankfs_proto::control::{ClusterStatus, Phase};
use rankfs_testbed::free_port;

use crate::harness::{Harness, Load, PATIENCE};

on_the_local_store!(
    a_takeover_works_with_any_one_monitor_dead,
    the_rank_serves_with_every_monitor_dead,
    servers_and_clients_follow_monitors_that_move_one_by_one,
    servers_and_clients_follow_monitors_that_all_move_at_once_and_are_given_an_order,
    monitors_may_move_while_the_cluster_is_down,
    a_monitor_with_another_list_is_named,
    every_daemons_build_is_shown,
);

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

/// Gives these monitors new ports in `rankfs.toml`, which no daemon reads until it starts again.
fn give_new_addresses(cluster: &Harness, indexes: &[usize]) {
    let mut config = cluster.config().unwrap();
    for &index in indexes {
        config.monitors[index] = format!("127.0.0.1:{}", free_port().unwrap());
    }
    config.save(cluster.dir()).unwrap();
}

async fn restart_monitors(cluster: &Harness) {
    for monitor in cluster.monitors() {
        cluster.restart(&monitor).await.unwrap();
    }
}

/// The harness itself knows only the first addresses.
async fn await_status(cluster: &Harness, holds: impl Fn(&ClusterStatus) -> bool) -> ClusterStatus {
    let admin = Admin::open(cluster.dir()).unwrap();
    admin.wait_for(PATIENCE, |status| Ok(holds(status).then(|| status.clone()))).await.unwrap()
}

async fn await_health(cluster: &Harness) -> ClusterStatus {
    await_status(cluster, |status| status.is_serving() && warnings(status).is_empty()).await
}

/// It needs both of the other monitors to have heard the holder and a standby.
async fn take_over_without(cluster: &Harness, monitor: &str, load: &mut Load) {
    let before = await_health(cluster).await.ranks.remove(0);
    cluster.kill(monitor).await;
    cluster.kill(before.server.as_ref().unwrap()).await;
    await_status(cluster, |status| {
        status
            .ranks
            .first()
            .is_some_and(|rank| rank.epoch > before.epoch && rank.phase == Some(Phase::Active))
    })
    .await;
    load.progress().await;
    cluster.start_missing().await.unwrap();
}

async fn servers_and_clients_follow_monitors_that_move_one_by_one(cluster: &mut Harness) {
    let mut load = Load::start(cluster.dir(), "/moved").await;
    for (moved, lost) in [(2, "a"), (1, "a"), (0, "c")] {
        give_new_addresses(cluster, &[moved]);
        restart_monitors(cluster).await;
        take_over_without(cluster, lost, &mut load).await;
    }
    load.finish().await;
}

async fn servers_and_clients_follow_monitors_that_all_move_at_once_and_are_given_an_order(
    cluster: &mut Harness,
) {
    let mut load = Load::start(cluster.dir(), "/moved").await;
    for monitor in cluster.monitors() {
        cluster.kill(&monitor).await;
    }
    give_new_addresses(cluster, &[0, 1, 2]);
    restart_monitors(cluster).await;
    await_status(cluster, |status| warnings(status).iter().any(|it| it.code == "monitor_apart")).await;
    cluster.run("balancer off");
    take_over_without(cluster, "a", &mut load).await;
    load.finish().await;
}

async fn monitors_may_move_while_the_cluster_is_down(cluster: &mut Harness) {
    cluster.kill_all().await;
    give_new_addresses(cluster, &[0, 1, 2]);
    cluster.start_missing().await.unwrap();
    await_health(cluster).await;
    let mut load = Load::start(cluster.dir(), "/moved").await;
    take_over_without(cluster, "b", &mut load).await;
    load.finish().await;
}

async fn a_monitor_with_another_list_is_named(cluster: &mut Harness) {
    let mut config = cluster.config().unwrap();
    config.monitors[2] = config.monitors[2].replace("127.0.0.1", "localhost");
    config.save(cluster.dir()).unwrap();
    cluster.restart("b").await.unwrap();
    await_status(cluster, |status| warnings(status).iter().any(|it| it.cause.contains("rankfs.toml lists")))
        .await;
    restart_monitors(cluster).await;
    await_health(cluster).await;
}

async fn every_daemons_build_is_shown(cluster: &mut Harness) {
    let version = cluster.run("--version");
    let start = format!("build {}: a, b, c, s", version.trim().strip_prefix("rankfs ").unwrap());
    await_health(cluster).await;
    let status = cluster.run("status");
    assert!(status.lines().any(|line| line.starts_with(&start) && line.split(',').count() == 6), "{status}");
}
