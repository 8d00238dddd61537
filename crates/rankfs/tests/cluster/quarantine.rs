//! A background task that hangs or crashes each holder is set aside, and the rank serves. A daemon that hangs exits.

#![cfg(debug_assertions)]

use rankfs_proto::control::Action;
use rankfs_testbed::Plan;

use crate::harness::{Harness, Raw, connect, eventually, small_plan};

const IN_THE_SURVEY: &str = "rank: surveys its load";

async fn a_bad_survey_is_set_aside(fault: &str) {
    let mut cluster = Harness::start(Plan { standbys: 2, ..small_plan() }).await;
    let servers: Vec<_> = cluster.nodes().into_iter().filter(|name| name.starts_with('s')).collect();
    for name in &servers {
        cluster.kill(name).await;
    }
    cluster.launch.environment.push((fault.into(), IN_THE_SURVEY.into()));
    cluster.heal().await;
    cluster.launch.environment.pop();

    // A holder surveys its load only if it has some.
    eventually("the survey is set aside", async || {
        cluster.run("fs ls /");
        cluster.status().await.is_ok_and(|status| {
            status.ranks[0].status.as_ref().is_some_and(|rank| rank.set_aside == ["the balancer's survey"])
        })
    })
    .await;
    cluster.run("fs mkdir /served");
    assert!(cluster.run("status --json").contains("rank 0 has set aside the balancer's survey"));

    // Servers without the fault take over, as after an upgrade.
    let survivor = cluster.holder(0).await.unwrap();
    let others = || servers.iter().filter(|name| **name != survivor);
    eventually("the stuck servers exit", async || others().all(|name| cluster.pid(name).is_none())).await;
    for log in others().map(|name| cluster.log(name)) {
        assert!(std::fs::read_to_string(&log).unwrap().contains("stuck in the balancer's survey"));
        // The harness would take the planted panic for a real one.
        std::fs::remove_file(log).unwrap();
    }
    cluster.heal().await;
    cluster.run("rank handover 0");
    eventually("the successor knows", async || cluster.run("status --json").contains("task_set_aside")).await;
    assert_eq!(cluster.run("rank resume 0"), "rank 0 has taken up the balancer's survey again\n");
    cluster.refuses("rank resume 0", "has set no task aside");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_task_that_hangs_each_holder_is_set_aside() {
    a_bad_survey_is_set_aside("RANKFS_HANG_AT").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_task_that_panics_in_each_holder_is_set_aside() {
    a_bad_survey_is_set_aside("RANKFS_PANIC_AT").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_request_that_panics_in_each_holder_fails_and_the_rank_serves() {
    // The report of a crash is lost if the store takes over three seconds, so a slow machine may need a spare.
    let mut cluster = Harness::start(Plan { standbys: 4, ..small_plan() }).await;
    let servers: Vec<_> = cluster.nodes().into_iter().filter(|name| name.starts_with('s')).collect();
    for name in &servers {
        cluster.kill(name).await;
    }
    let mark = "rank: refuses a rename that would make a cycle";
    cluster.launch.environment.push(("RANKFS_PANIC_AT".into(), mark.into()));
    cluster.heal().await;
    cluster.run("fs mkdir /a");
    cluster.run("fs mkdir /a/b");
    cluster.refuses("fs mv /a /a/b/c", "input/output error");
    cluster.run("fs mkdir /served");
    eventually("status names it", async || cluster.run("status --json").contains("changes to inode 0x1"))
        .await;
    // The harness would take the planted panic for a real one.
    servers.iter().for_each(|name| std::fs::remove_file(cluster.log(name)).unwrap());
}

/// Starts these daemons again so that they hang at the mark, which is in no task.
async fn restart_to_hang(cluster: &mut Harness, daemons: &[String], mark: &str) {
    for name in daemons {
        cluster.kill(name).await;
    }
    cluster.launch.environment.push(("RANKFS_HANG_AT".into(), mark.into()));
    cluster.heal().await;
    cluster.launch.environment.pop();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_server_or_a_monitor_that_hangs_over_a_message_exits() {
    let mut cluster = Harness::start(small_plan()).await;
    let (servers, monitors) = (cluster.servers(), cluster.monitors());
    restart_to_hang(&mut cluster, &servers, "rank: a new connection replaces a session's old one").await;
    restart_to_hang(&mut cluster, &monitors, "monitor: dropped a revoked credential").await;
    let kit = cluster.issue("laptop", "");
    // Two, in case one is between monitors at that moment.
    let _subscribers = [connect(&kit).await, connect(&kit).await];
    let _first = Raw::join(&cluster, 7, 0).await;
    let _second = Raw::hello(&cluster, "client", 0, 7, 1).await;
    // The monitor that is to answer may be the one that hangs.
    let revoke = Action::Revoke { credential: "laptop".into() };
    let admin = cluster.admin();
    let has_hung = |name: &String| {
        cluster.pid(name).is_none()
            && std::fs::read_to_string(cluster.log(name)).unwrap().contains("has hung")
    };
    let both_exit =
        eventually("both exit", async || servers.iter().any(has_hung) && monitors.iter().any(has_hung));
    tokio::select! {
        () = both_exit => {}
        () = async { eventually("it is revoked", async || admin.act(revoke.clone()).await.is_ok()).await; std::future::pending().await } => {}
    }
}
