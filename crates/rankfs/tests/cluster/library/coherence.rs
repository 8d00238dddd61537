//! After any reply, no client reads the old state: not from its cache, and not from a deposed server.

use std::time::Duration;

use rankfs_client::{Client, Options, Paths, Read};
use rankfs_proto::{
    Caller, Errno, Name,
    ops::{RenameMode, SetAttr},
};
use tempfile::TempDir;
use tokio::{
    io::copy_bidirectional,
    net::{TcpListener, TcpStream},
    sync::watch,
    task::JoinSet,
    time::timeout,
};

use super::rig::*;

/// Each change is followed at once by reads from a client that had the old state cached.
async fn change_and_read(writer: Paths, reader: Paths, done: watch::Sender<u64>, running: Running) -> u64 {
    let mut round = 0;
    while running.still().await {
        round += 1;
        let (a, b) = (format!("/a/{round}"), format!("/b/{round}"));
        assert!(
            !exists(&reader, &a).await && !exists(&reader, &b).await && names(&reader, "/b").await.is_empty()
        );
        writer.create(&a, 0o644).await.unwrap();
        assert_eq!(reader.stat(&a).await.unwrap().core.size, 0);
        writer.setattr(&a, SetAttr { size: Some(round), ..SetAttr::default() }).await.unwrap();
        assert_eq!(reader.stat(&a).await.unwrap().core.size, round);
        writer.rename(&a, &b, RenameMode::NoReplace).await.unwrap();
        assert!(!exists(&reader, &a).await && exists(&reader, &b).await && exists(&reader, &b).await);
        assert_eq!(names(&reader, "/b").await, [round.to_string()]);
        writer.unlink(&b).await.unwrap();
        assert!(!exists(&reader, &b).await && !exists(&writer, &b).await);
        done.send_replace(round);
    }
    round
}

#[tokio::test]
async fn caches_are_coherent_through_takeovers() {
    let rig = Rig::start(2, 2).await;
    rig.dir_on("/a", 0).await;
    rig.dir_on("/b", 1).await;
    let (writer, reader) = (rig.client().await, rig.client().await);
    let (done, mut progress) = watch::channel(0);
    let load = Job::start(|running| change_and_read(writer, reader.clone(), done, running));
    for ranks in [&[0][..], &[1], &[0, 1]] {
        // However slow the disk is, there is a whole round between two crashes.
        let before = *progress.borrow();
        soon(progress.wait_for(|&round| round >= before + 2)).await.unwrap();
        pause(400).await;
        rig.crash(ranks).await;
    }
    let (rounds, hits) = (load.stop().await, reader.client().stats().cache_hits);
    assert!(rounds > 3 && hits > rounds, "the cache was not in use: {hits} hits in {rounds} rounds");
}

#[tokio::test]
async fn a_stream_of_readers_does_not_starve_a_writer() {
    let rig = Rig::start(1, 0).await;
    rig.admin.create("/hot", 0o644).await.unwrap();
    let mut readers = Vec::new();
    for _ in 0..8 {
        let reader = rig.client().await;
        readers.push(Job::start(async move |running| {
            let mut size = 0;
            while running.still().await {
                let seen = reader.stat("/hot").await.unwrap().core.size;
                assert!(seen >= size, "time went back");
                size = seen;
            }
        }));
    }
    for size in 0..200 {
        soon(rig.admin.setattr("/hot", SetAttr { size: Some(size), ..SetAttr::default() })).await.unwrap();
    }
    for reader in readers {
        reader.stop().await;
    }
}

/// Reads an absent name until the rank leases it, which it does once the client's grant is durable.
pub async fn cache_absence(paths: &Paths, dir: &str, name: &str) -> Read {
    let read = Read::Lookup { dir: paths.resolve(dir, true).await.unwrap().handle, name: Name::new(name) };
    soon(async {
        while paths.client().cached(paths.caller(), &read).is_none() {
            assert_eq!(errno(paths.client().read(paths.caller(), read.clone()).await), Errno::NotFound);
        }
    })
    .await;
    read
}

pub async fn a_client_that_is_cut_off_stops_using_its_cache() {
    let rig = Rig::start(1, 0).await;
    let (reader, writer) = (Freezable::connect(&rig).await, rig.client().await);
    let read = cache_absence(&reader.paths, "/", "new").await;
    let frozen = reader.freeze().await;
    soon(writer.create("/new", 0o644)).await.unwrap();
    assert_eq!(reader.paths.client().cached(&Caller::root(), &read), None);
    drop(frozen);
    assert!(soon(exists(&reader.paths, "/new")).await);
    assert_eq!(reader.paths.client().stats().evictions, 0, "one lease is all that it cost");
}

pub async fn a_client_that_reaches_only_a_deposed_server_reads_nothing_old() {
    let rig = Rig::start(1, 0).await;
    let (reader, monitor_links) = connect_through_relays(&rig).await;
    cache_absence(&reader, "/", "cached").await;
    drop(monitor_links);
    // Any server that the reader knew of would tell it of the takeover.
    let successor = rig.add_server().unwrap();

    let deposed = rig.holder(0).await.unwrap();
    rig.pause(&deposed);
    for path in ["/cached", "/uncached"] {
        soon(rig.admin.create(path, 0o644)).await.unwrap();
    }
    // So would the deposed one, if it had heard. Nobody is left who could serve the reader, or let it be served.
    ["a", "b", "c", &successor].into_iter().for_each(|node| rig.pause(node));
    let read = async |path| timeout(Duration::from_secs(3), reader.stat(path)).await;
    let resume = async {
        pause(100).await;
        rig.resume(&deposed);
    };
    let (cached, uncached, ()) = tokio::join!(read("/cached"), read("/uncached"), resume);
    assert!(
        cached.is_err() && uncached.is_err(),
        "only a deposed server could say {cached:?} or {uncached:?}"
    );
}

/// The client reaches the monitors only until the relays are dropped.
async fn connect_through_relays(rig: &Rig) -> (Paths, JoinSet<()>) {
    let (dir, mut config, mut relays) = (TempDir::new().unwrap(), rig.config().unwrap(), JoinSet::new());
    for address in &mut config.monitors {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let monitor = std::mem::replace(address, listener.local_addr().unwrap().to_string());
        relays.spawn(async move {
            while let (Ok((mut near, _)), Ok(mut far)) =
                (listener.accept().await, TcpStream::connect(&monitor).await)
            {
                _ = copy_bidirectional(&mut near, &mut far).await;
            }
        });
    }
    config.save(dir.path()).unwrap();
    std::os::unix::fs::symlink(rig.dir().join("credentials"), dir.path().join("credentials")).unwrap();
    let client = Client::connect(dir.path(), Options::default()).await.unwrap();
    (client.paths(Caller::root()), relays)
}
