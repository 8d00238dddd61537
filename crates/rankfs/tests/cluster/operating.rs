//! What an operator sees and does when a job waits.

use std::{
    fs,
    io::{Read, Write},
    net::TcpStream,
    time::{Duration, Instant},
};

use rankfs_proto::{
    Handle, Kind, Name,
    ops::{Change, NewNode},
};
use serde_json::Value;

use crate::{
    bad_store::overwrite,
    harness::{Harness, Load, Raw, eventually, small_plan, within},
};

on_the_local_store!(
    a_live_client_is_evicted_once,
    warnings_and_metrics_outlive_each_monitor,
    a_journal_is_read_and_its_damage_found_offline,
);

fn json(cluster: &Harness, command: &str) -> Value {
    serde_json::from_str(&cluster.run(&format!("{command} --json"))).unwrap()
}

pub fn get(cluster: &Harness, path: &str) -> String {
    let fetch = || {
        let mut socket = TcpStream::connect(cluster.config().unwrap().web.unwrap())?;
        write!(socket, "GET {path} HTTP/1.1\r\nHost: x\r\nOrigin: http://evil.example:80\r\n\r\n")?;
        let mut response = String::new();
        socket.read_to_string(&mut response).map(|_| response)
    };
    fetch().unwrap_or_default()
}

/// A new directory comes with an intent, which lapses after two idle seconds. So this makes
/// directories until the answer comes with most of that time still left, and returns the last one's name.
async fn earn_a_fresh_intent(session: &mut Raw) -> String {
    let mut id = 0;
    loop {
        let (name, asked) = (format!("dir{id}"), Instant::now());
        let node = NewNode { kind: Kind::Directory, mode: 0o755, rdev: 0, target: Default::default() };
        session.change(id, Change::Make { dir: Handle::ROOT, name: Name::new(&name), node }).await;
        if asked.elapsed() < Duration::from_millis(500) {
            return name;
        }
        id += 1;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_dead_client_is_found_from_the_warning_and_evicted() {
    // With a witness, nobody would wait for the client.
    let mut plan = small_plan();
    plan.tuning.witnesses = Some(0);
    let cluster = &Harness::start(plan).await;
    let holder = cluster.holder(0).await.unwrap();
    let mut dead = Raw::join(cluster, 0xdead, 0).await;
    let sessions = json(cluster, "client list")["found"].as_array().unwrap().clone();
    let id = sessions.iter().find(|at| at["label"] == "raw").unwrap()["client"].as_str().unwrap().to_owned();
    let dir = within("a fresh intent", earn_a_fresh_intent(&mut dead)).await;
    cluster.kill(&holder).await;

    let fs = cluster.client().await;
    let job = tokio::spawn(async move { fs.create(format!("/{dir}/waits"), 0o644).await.map(drop) });
    eventually("status gives the remedy", async || cluster.run("status").contains("`rankfs client evict`"))
        .await;
    eventually("the job is listed", async || {
        cluster.run("blocked").contains(&format!("client {id} (raw), which may have changed"))
    })
    .await;
    let sessions = json(cluster, "client list")["found"].as_array().unwrap().clone();
    assert!(sessions.iter().any(|at| at["client"] == id && at["absent"] == true), "{sessions:?}");

    cluster.refuses("client evict beef", "no rank knows");
    assert!(cluster.run(&format!("client evict {id}")).contains("is evicted from rank 0"));
    within("the job goes on", job).await.unwrap().unwrap();
    assert!(!cluster.run("client list").contains(&id));
}

async fn a_live_client_is_evicted_once(cluster: &mut Harness) {
    let fs = cluster.client().await;
    fs.stat("/").await.unwrap();
    let sessions = json(cluster, "client list")["found"].as_array().unwrap().clone();
    let id = sessions.iter().find(|at| at["credential"] == "client").unwrap()["client"].as_str().unwrap();
    let busy = fs.clone();
    let busy = tokio::spawn(async move {
        for n in 0.. {
            _ = busy.client().lookup(busy.caller(), Handle::ROOT, format!("{n}").as_bytes()).await;
        }
    });
    cluster.run(&format!("client evict {id}"));
    fs.create("/again", 0o644).await.unwrap();
    busy.abort();
    assert_eq!(fs.client().stats().evictions, 1);
}

async fn warnings_and_metrics_outlive_each_monitor(cluster: &mut Harness) {
    let load = Load::start(cluster.dir(), "/\x1b[2J").await;
    let web = cluster.config().unwrap().web.unwrap();
    let hostile =
        ["", "GET /", "\0\0\0\r\n\r\n", &"GET / HTTP/1.1\r\nA: b\r\n".repeat(4000)].map(|opening| {
            let mut socket = TcpStream::connect(&web).unwrap();
            _ = socket.write_all(opening.as_bytes());
            socket
        });
    for monitor in cluster.monitors() {
        cluster.kill(&monitor).await;
        let down = format!("rankfs_monitor_up{{monitor=\"{monitor}\"}} 0");
        eventually("another monitor serves", async || get(cluster, "/metrics").contains(&down)).await;
        assert!(get(cluster, "/status.json").contains(&format!("rankfs mon --name {monitor}")));
        cluster.heal().await;
    }
    assert!(!get(cluster, "/status.json").contains("access-control-allow-origin"));
    eventually("top shows the hot subtree", async || cluster.run("top -n 1").contains("/\\x1b[2J")).await;
    drop((load.finish().await, hostile));

    cluster.run("balancer off");
    assert_eq!(json(cluster, "status")["balancer"], false);
    for server in cluster.servers() {
        cluster.kill(&server).await;
    }
    let codes = || {
        json(cluster, "status")["warnings"]
            .as_array()
            .unwrap()
            .iter()
            .map(|w| w["code"].clone())
            .collect::<Vec<_>>()
    };
    eventually("status says why", async || codes() == ["rank_down", "no_standby"]).await;
}

async fn a_journal_is_read_and_its_damage_found_offline(cluster: &mut Harness) {
    cluster.run("fs mkdir /needle");
    cluster.kill_all().await;
    assert!(cluster.run("journal inspect 0").contains("needle"));
    assert!(cluster.run("journal verify").starts_with("rank 0: sound"));
    cluster.refuses("journal verify 5", "no such rank");

    let (store, names) = cluster.journal().await;
    let mut bytes = store.load(&names[0]).await.unwrap().0.to_vec();
    bytes[30] ^= 1;
    overwrite(&store, &names[0], bytes).await;
    cluster.refuses("journal verify", "not all is sound");

    fs::rename(cluster.dir().join("store/metadata/format.1"), cluster.dir().join("store/metadata/format.2"))
        .unwrap();
    cluster.refuses("journal verify", "has format 2");
}
