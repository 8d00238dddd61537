//! The contract of `Machine`, as a well-behaved peer sees it.

use std::{os::unix::process::ExitStatusExt, process::Command, time::Duration};

use rankfs_net::clock;
use rankfs_proto::{
    Identity, Role,
    machine::{Effect, Job},
};
use rustix::process::Signal;

use crate::probe::{Cluster, Node, PATIENCE, Seen, send};

#[tokio::test]
async fn the_machine_learns_the_identity_in_the_certificate() {
    let cluster = Cluster::new();
    let mut server = cluster.node(Role::Server, "server");
    let path = Some("/lab/ä b&role=admin".to_owned());
    let identity = Identity {
        role: Role::Client,
        name: "lab".into(),
        path,
        read_only: true,
        root_squash: true,
        host: None,
        level: rankfs_proto::Level::NEWEST,
    };
    let client = Node::start(cluster.credential(&identity));
    client.dial(1, &server.address);
    assert!(matches!(server.next().await, Seen::Accepted(_, peer) if peer == identity));
}

#[tokio::test(flavor = "multi_thread")]
async fn all_that_was_sent_before_a_close_arrives_in_order() {
    let cluster = Cluster::new();
    let mut server = cluster.node(Role::Server, "server");
    let body = |n: usize| vec![n as u8; if n % 1000 == 999 { 8 << 20 } else { n % 300 }];
    for (role, name) in [(Role::Client, "client"), (Role::Server, "peer")] {
        let sender = cluster.node(role, name);
        let conn = sender.dial(1, &server.address);
        (0..3000).for_each(|n| sender.perform([send(conn, body(n))]));
        sender.perform([Effect::Close { conn }]);
        let conn = server.accepted().await;
        for n in 0..3000 {
            assert!(server.next().await == Seen::Message(conn, body(n).into()), "message {n} differs");
        }
        assert_eq!(server.next().await, Seen::Closed(conn));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn threads_that_share_a_connection_keep_the_machines_order() {
    let (mut server, client) = Cluster::new().server_and_client();
    let conn = client.dial(1, &server.address);
    let accepted = server.accepted().await;
    std::thread::scope(|scope| {
        for _ in 0..4 {
            scope.spawn(|| {
                for _ in 0..5000 {
                    client.driver.with(|probe, _, out| {
                        out.push(send(conn, probe.answered.to_string()));
                        probe.answered += 1;
                    });
                }
            });
        }
    });
    for n in 0..20_000 {
        assert_eq!(server.next().await, Seen::Message(accepted, n.to_string().into()));
    }
}

#[tokio::test]
async fn one_turn_reaches_many_connections() {
    let (mut server, mut client) = Cluster::new().server_and_client();
    let mut conns = Vec::new();
    for number in 0..100 {
        client.dial(number, &server.address);
        conns.push(server.accepted().await);
    }
    server.perform(conns.iter().map(|&conn| send(conn, "map")));
    for _ in conns {
        assert!(matches!(client.next().await, Seen::Message(_, bytes) if bytes == "map"));
    }
}

#[tokio::test]
async fn dropping_a_driver_closes_its_connections_and_its_port() {
    let (mut server, mut client) = Cluster::new().server_and_client();
    let first = client.dial(1, &server.address);
    server.accepted().await;
    drop(server.driver);
    assert_eq!(client.next().await, Seen::Closed(first));
    let second = client.dial(2, &server.address);
    assert_eq!(client.next().await, Seen::Closed(second));
    assert_eq!(client.driver.last_refusal(), None);
}

#[tokio::test]
async fn an_earlier_alarm_replaces_a_later_one() {
    let mut node = Cluster::new().node(Role::Client, "client");
    node.driver.with(|probe, now, _| probe.alarm = now.instant + 10 * PATIENCE);
    tokio::task::yield_now().await;
    let alarm = clock::instant() + Duration::from_millis(20);
    node.driver.with(|probe, _, _| probe.alarm = alarm);
    assert_eq!(node.next().await, Seen::Alarm);
}

/// The test's runtime, where clients would be served, has one thread, and this test blocks it.
#[tokio::test]
async fn daemons_talk_and_keep_time_while_clients_threads_are_busy() {
    let cluster = Cluster::new();
    let (monitor, server) = (cluster.node(Role::Monitor, "monitor"), cluster.node(Role::Server, "server"));
    server.driver.with(|probe, now, _| {
        probe.answer_bytes = Some(1);
        probe.alarm = now.instant + Duration::from_millis(10);
    });
    monitor.perform([send(monitor.dial(1, &server.address), "beacon")]);
    let give_up = clock::instant() + PATIENCE;
    while !server.driver.read(|probe, now| probe.answered == 1 && probe.alarm > now.instant + PATIENCE) {
        assert!(clock::instant() < give_up, "the beacon or the timer waited for the clients' runtime");
        std::thread::sleep(Duration::from_millis(5));
    }
}

#[tokio::test]
async fn a_heavy_job_does_not_hold_up_a_light_one() {
    let mut node = Cluster::new().node(Role::Server, "server");
    let (release, released) = std::sync::mpsc::channel();
    let heavy = Job::heavy(async move { released.recv().unwrap() });
    node.perform([Effect::Run(heavy), Effect::Run(Job::light(async { 1 }))]);
    assert_eq!(node.next().await, Seen::Done(1));
    release.send(2).unwrap();
    assert_eq!(node.next().await, Seen::Done(2));
}

#[tokio::test]
async fn a_panic_in_a_job_or_a_turn_aborts_the_process() {
    const NAME: &str = "ordinary::a_panic_in_a_job_or_a_turn_aborts_the_process";
    if let Ok(place) = std::env::var("PANIC_IN") {
        let mut node = Cluster::new().node(Role::Server, "server");
        node.driver.with(|_, _, _| assert_ne!(place, "turn"));
        node.perform([Effect::Run(Job::heavy(async { panic!("on purpose") }))]);
        node.next().await;
        return;
    }
    for place in ["turn", "job"] {
        let mut child = Command::new(std::env::current_exe().unwrap());
        let status = child.args(["--exact", NAME]).env("PANIC_IN", place).output().unwrap().status;
        assert_eq!(status.signal(), Some(Signal::ABORT.as_raw()), "in a {place}");
    }
}
