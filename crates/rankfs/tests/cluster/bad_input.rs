//! Bad input gets a clear error and loses nothing. The transport's own tests cover more kinds of it.

use std::{fs, io::Write, net::TcpStream};

use futures::future::join_all;
use rankfs_admin::Admin;
use rankfs_net::{Authority, ClusterConfig};
use rankfs_proto::{
    Errno, Handle, Identity, Message, Role,
    control::Control,
    ops::Outcome,
    session::{ToClient, ToRank},
};
use rankfs_testbed::Place;

use crate::harness::{Harness, Load, Raw, eventually, fails, make, succeeds};

on_the_local_store!(
    bad_peers_and_bad_names_harm_nobody,
    a_wrong_setup_is_explained,
    running_out_of_descriptors_passes
);

pub async fn bad_peers_and_bad_names_harm_nobody(cluster: &mut Harness) {
    let mut load = Load::start(cluster.dir(), "/bad-peers").await;
    let before = cluster.status().await.unwrap();
    let holder = before.ranks[0].address.clone().unwrap();

    let addresses = before.monitors.iter().map(|monitor| &monitor.address).chain([&holder]);
    let openings: [&[u8]; 4] =
        [b"", b"GET / HTTP/1.1\r\n\r\n", b"rankfs\xff\xff\0", b"rankfs\x01\0\x01\x16\x03\x03\xff\xff"];
    let mut half_open = Vec::new();
    for (address, opening) in
        addresses.flat_map(|address| openings.repeat(20).into_iter().map(move |opening| (address, opening)))
    {
        half_open.push(TcpStream::connect(address).unwrap());
        half_open.last().unwrap().write_all(opening).unwrap();
    }

    let as_a_peer = Control::PeerHello { from: 1, from_epoch: 1, to: 0, to_epoch: before.ranks[0].epoch };
    for out_of_place in
        [ToRank::Ready.into(), ToClient::Welcome.into(), Message::Peer("?".into()), as_a_peer.into()]
    {
        let mut raw = Raw::dial(cluster, holder.clone());
        raw.send(out_of_place);
        assert_eq!(raw.until(Some).await, None);
    }

    let mut raw = Raw::join(cluster, rand::random(), 0).await;
    let long = "n".repeat(256);
    let names = [
        ("", Errno::Invalid),
        ("..", Errno::Invalid),
        ("a/b", Errno::Invalid),
        ("a\0", Errno::Invalid),
        (&long, Errno::NameTooLong),
    ];
    for (id, (name, errno)) in (0..).zip(names) {
        assert_eq!(raw.change(id, make(Handle::ROOT, name)).await, Outcome::Error(errno), "{name:?}");
    }
    raw.leave().await;
    cluster.refuses(&format!("fs touch /{long}"), "file name too long");

    load.progress().await;
    load.finish().await;
    assert_eq!(cluster.status().await.unwrap().ranks[0].epoch, before.ranks[0].epoch);
}

async fn running_out_of_descriptors_passes(cluster: &mut Harness) {
    let prefix = ["prlimit", "--nofile=64"].map(String::from).into();
    cluster.launch.places.insert("a".into(), Place { prefix, ..Place::default() });
    cluster.restart("a").await.unwrap();
    cluster.heal().await;

    let only_a = &cluster.scratch().join("only-a");
    let mut config = cluster.config().unwrap();
    config.monitors.truncate(1);
    fs::create_dir(only_a).unwrap();
    config.save(only_a).unwrap();
    std::os::unix::fs::symlink(cluster.dir().join("credentials"), only_a.join("credentials")).unwrap();

    // Idle sockets are pushed out by newcomers, however many there are.
    let idle: Vec<_> = (0..200).map(|_| TcpStream::connect(&config.monitors[0]).unwrap()).collect();
    succeeds(only_a, "status");
    drop(idle);

    // Clients with credentials are not, so the rest must wait for them to leave.
    let crowd: Vec<_> = (0..100).map(|_| Admin::open(only_a).unwrap()).collect();
    let log = cluster.log("a");
    let complains = async || fs::read_to_string(&log).unwrap().contains("check `ulimit -n`");
    tokio::select! {
        () = eventually("the monitor complains", complains) => {}
        () = async { loop { join_all(crowd.iter().map(Admin::status)).await; } } => {}
    }
    drop(crowd);
    let admin = Admin::open(only_a).unwrap();
    eventually("the monitor answers again", async || admin.status().await.is_ok()).await;
}

async fn a_wrong_setup_is_explained(cluster: &mut Harness) {
    cluster.refuses("mon --name z", "there is no monitor z");
    cluster.refuses("mon --name a", "cannot listen on");
    cluster.refuses("server --listen 0.0.0.0:0", "add --advertise");
    cluster.refuses("fs ls --credential nobody", "nobody.pem does not exist");

    let other = &cluster.scratch().join("other");
    let authority = Authority::open_or_create(other, &cluster.config().unwrap().id).unwrap();
    let forged = authority.issue(&Identity::unrestricted(Role::Client, "client")).unwrap();
    cluster.config().unwrap().save(other).unwrap();
    for command in ["status", "fs ls"] {
        fails(other, command, "not from this cluster's authority");
    }
    fs::copy(forged, cluster.dir().join("credentials/forged.pem")).unwrap();
    cluster.refuses("fs ls --credential forged", "does not accept this credential");

    let config = fs::read_to_string(ClusterConfig::path(other)).unwrap();
    fs::write(ClusterConfig::path(other), config.replace("id = \"", "id = \"earlier")).unwrap();
    fails(other, "fs ls", "is for the cluster");
    fs::write(ClusterConfig::path(other), config.replace("version = 1", "version = 9")).unwrap();
    for command in ["up", "status", "fs ls", "mon --name a", "server --listen 127.0.0.1:0"] {
        fails(other, command, "rankfs.toml is wrong: it has version 9");
    }
    fails(&cluster.scratch().join("third"), "up --ceph-conf /absent/ceph.conf --pool p", "/absent/ceph.conf");
}
