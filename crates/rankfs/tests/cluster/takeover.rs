//! Servers die under write load, and nothing is lost or repeated.

use rankfs_proto::control::Cause;

use crate::harness::{Harness, Load};

on_the_local_store!(
    twenty_kills_in_a_row,
    killing_the_successor_in_each_phase,
    killing_every_process_at_once,
    a_rolling_restart
);

pub async fn twenty_kills_in_a_row(cluster: &mut Harness) {
    let mut load = Load::start(cluster.dir(), "/kills").await;
    for _ in 0..20 {
        let victim = cluster.kill_holder(0).await;
        load.progress().await;
        cluster.start_node(&victim).unwrap();
    }
    load.finish().await;
}

pub async fn killing_the_successor_in_each_phase(cluster: &mut Harness) {
    let mut load = Load::start(cluster.dir(), "/phases").await;
    for phase in ["replay", "resolve", "reconnect", "rejoin", "clientreplay", "active"] {
        let holder = cluster.holder(0).await.unwrap();
        for standby in cluster.servers().iter().filter(|name| **name != holder) {
            cluster.kill(standby).await;
        }
        cluster.kill(&holder).await;
        let mark = format!("rank: enters {phase}");
        cluster.start_doomed(&holder, &mark);
        cluster.await_doom(&holder, &mark).await;
        cluster.heal().await;
        load.progress().await;
    }
    load.finish().await;
}

pub async fn killing_every_process_at_once(cluster: &mut Harness) {
    let mut load = Load::start(cluster.dir(), "/blackout").await;
    cluster.kill_all().await;
    cluster.heal().await;
    load.progress().await;
    // This time there is no client left to replay anything.
    let remains = load.finish().await;
    cluster.kill_all().await;
    cluster.heal().await;
    remains.audit().await;
}

pub async fn a_rolling_restart(cluster: &mut Harness) {
    let mut load = Load::start(cluster.dir(), "/rolling").await;
    let first_epoch = cluster.status().await.unwrap().ranks[0].epoch;
    for name in cluster.nodes() {
        cluster.terminate(&name).await;
        cluster.heal().await;
        load.progress().await;
    }
    load.finish().await;
    let mut takeovers = cluster.status().await.unwrap().takeovers;
    takeovers.retain(|takeover| takeover.epoch > first_epoch);
    assert!(!takeovers.is_empty());
    assert!(takeovers.iter().all(|takeover| takeover.cause == Cause::HandedOver), "{takeovers:#?}");
}
