//! Peers that are wrong, broken or greedy.

use std::{
    fs,
    io::Write,
    net::TcpStream,
    sync::Arc,
    time::{Duration, SystemTime},
};

use rankfs_net::{Credential, Refusal, frame};
use rankfs_proto::{
    Identity, Level, Message, Role,
    message::{MAX_MESSAGE_BYTES, WIRE_BEFORE_LEVELS, WIRE_VERSION},
    session::ToClient,
};
use rustls::{
    ClientConfig, ClientConnection, RootCertStore, StreamOwned,
    pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
};
use socket2::{SockFilter, SockRef};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpListener,
    time::sleep,
};

use crate::probe::{Cluster, Node, PATIENCE, Seen, send};

fn preamble(version: u16) -> Vec<u8> {
    [b"rankfs", &version.to_le_bytes()[..], &[0]].concat()
}

/// A proper client's connection, on which a test can write anything.
fn raw_connection(cluster: &Cluster, address: &str) -> StreamOwned<ClientConnection, TcpStream> {
    raw_connection_of(Level::NEWEST, cluster, address)
}

#[allow(deprecated, reason = "ring has no post-quantum key exchange")]
fn raw_connection_of(
    level: Level,
    cluster: &Cluster,
    address: &str,
) -> StreamOwned<ClientConnection, TcpStream> {
    let [authority, own] =
        ["authority", "client"].map(|name| cluster.dir.path().join(format!("credentials/{name}.pem")));
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_file(authority).unwrap()).unwrap();
    let (certificate, key) =
        (CertificateDer::from_pem_file(&own).unwrap(), PrivateKeyDer::from_pem_file(&own).unwrap());
    let config =
        ClientConfig::builder().with_root_certificates(roots).with_client_auth_cert(vec![certificate], key);
    let mut config = config.unwrap();
    config.alpn_protocols = [level, level.previous()].map(|it| format!("rankfs/{it}").into()).into();
    let mut tls = ClientConnection::new(Arc::new(config), "rankfs".try_into().unwrap()).unwrap();
    let mut socket = TcpStream::connect(address).unwrap();
    socket.write_all(&preamble(WIRE_BEFORE_LEVELS + level.0)).unwrap();
    tls.write_tls(&mut socket).unwrap();
    std::io::Read::read_exact(&mut socket, &mut preamble(0)).unwrap();
    tls.complete_io(&mut socket).unwrap();
    StreamOwned::new(tls, socket)
}

async fn refusal(client: &mut Node, address: &str) -> Refusal {
    let conn = client.dial(1, address);
    assert_eq!(client.next().await, Seen::Closed(conn));
    client.driver.last_refusal().expect("a reason").1
}

async fn assert_serves(server: &mut Node, client: &Node) {
    client.perform([send(client.dial(99, &server.address), "hello")]);
    let conn = server.accepted().await;
    assert_eq!(server.next().await, Seen::Message(conn, "hello".into()));
}

#[tokio::test]
async fn another_clusters_server_is_refused() {
    let server = Cluster::new().node(Role::Server, "server");
    let mut client = Cluster::new().node(Role::Client, "client");
    assert_eq!(refusal(&mut client, &server.address).await, Refusal::Stranger);
}

#[tokio::test]
async fn a_node_of_an_earlier_cluster_with_the_same_authority_is_refused() {
    let cluster = Cluster::new();
    let (mut server, client) = cluster.server_and_client();
    let earlier = rankfs_net::Authority::open_or_create(cluster.dir.path(), "earlier").unwrap();
    earlier.issue(&Identity::unrestricted(Role::Server, "stray")).unwrap();
    let mut stray = Node::start(Credential::load(&cluster.dir, "stray").unwrap());
    assert_eq!(refusal(&mut stray, &server.address).await, Refusal::OtherCluster);
    assert_serves(&mut server, &client).await;
}

#[tokio::test]
async fn a_strangers_certificate_is_refused_and_told_so() {
    let (ours, theirs) = (Cluster::new(), Cluster::new());
    let (mut server, client) = ours.server_and_client();
    let forged = theirs.authority.issue(&Identity::unrestricted(Role::Admin, "stranger")).unwrap();
    fs::copy(forged, ours.dir.path().join("credentials/stranger.pem")).unwrap();
    let mut stranger = Node::start(Credential::load(&ours.dir, "stranger").unwrap());
    assert_eq!(refusal(&mut stranger, &server.address).await, Refusal::Unwelcome);
    assert_serves(&mut server, &client).await;
}

fn client_until(cluster: &Cluster, end: SystemTime) -> Node {
    cluster.authority.issue_until(&Identity::unrestricted(Role::Client, "guest"), Some(end)).unwrap();
    Node::start(Credential::load(&cluster.dir, "guest").unwrap())
}

#[tokio::test]
async fn a_credential_that_has_ended_is_refused_and_told_so() {
    let cluster = Cluster::new();
    let (mut server, client) = cluster.server_and_client();
    let mut guest = client_until(&cluster, SystemTime::now() - Duration::from_secs(60));
    assert_eq!(refusal(&mut guest, &server.address).await, Refusal::Outdated);
    assert_serves(&mut server, &client).await;
}

/// If the machine is so slow that the end comes first, the handshake is refused, which will do as well.
#[tokio::test]
async fn a_connection_ends_with_its_credential_and_no_sooner() {
    let cluster = Cluster::new();
    let server = cluster.node(Role::Server, "server");
    let end = SystemTime::now() + Duration::from_secs(4);
    let mut guest = client_until(&cluster, end);
    let conn = guest.dial(1, &server.address);
    assert_eq!(guest.next().await, Seen::Closed(conn));
    // A certificate has only whole seconds.
    assert!(SystemTime::now() + Duration::from_secs(1) >= end);
}

#[tokio::test]
async fn a_client_cannot_pose_as_a_server() {
    let cluster = Cluster::new();
    let (mut client, impostor) =
        (cluster.node(Role::Client, "client"), cluster.node(Role::Client, "impostor"));
    let wrong = Refusal::Role { wanted: Role::Server, found: Role::Client };
    assert_eq!(refusal(&mut client, &impostor.address).await, wrong);
}

#[tokio::test]
async fn each_end_learns_of_a_release_that_is_too_far_from_its_own() {
    for (version, advice) in [(WIRE_VERSION + 2, "install the release that"), (WIRE_BEFORE_LEVELS, "stop it")]
    {
        assert!(refusal_of_version(version).await.to_string().contains(advice));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn releases_that_are_one_level_apart_agree_on_the_older() {
    let cluster = Cluster::new();
    let (mut server, _client) = cluster.server_and_client();
    for level in [Level::NEWEST.previous(), Level(Level::NEWEST.0 + 1)] {
        let open = raw_connection_of(level, &cluster, &server.address);
        let agreed = level.min(Level::NEWEST);
        assert!(matches!(server.next().await, Seen::Accepted(_, peer) if peer.level == agreed));
        drop(open);
        assert!(matches!(server.next().await, Seen::Closed(_)));
    }
}

async fn refusal_of_version(version: u16) -> Refusal {
    let (server, mut client) = Cluster::new().server_and_client();
    let mut other = tokio::net::TcpStream::connect(&server.address).await.unwrap();
    other.write_all(&preamble(version)).await.unwrap();
    let mut answer = Vec::new();
    other.read_to_end(&mut answer).await.unwrap();
    assert_eq!(answer[..8], preamble(WIRE_VERSION)[..8]);

    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let answer = async {
        let (mut socket, _) = listener.accept().await.unwrap();
        socket.write_all(&preamble(version)).await.unwrap();
        socket
    };
    let (refusal, _socket) = tokio::join!(refusal(&mut client, &address), answer);
    assert_eq!(refusal, Refusal::Version(version));
    refusal
}

#[tokio::test]
async fn a_client_gives_up_a_dead_path_but_waits_for_a_slow_server() {
    /// A packet filter's instruction to return a length, here of nothing.
    const RETURN: u16 = 6;
    let mut client = Cluster::new().node(Role::Client, "client");
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    client.dial(1, &address);
    let _slow = listener.accept().await.unwrap();
    sleep(Duration::from_secs(3)).await;

    let cut_off = client.dial(2, &address);
    let (socket, _) = listener.accept().await.unwrap();
    SockRef::from(&socket).attach_filter(&[SockFilter::new(RETURN, 0, 0, 0)]).unwrap();
    assert_eq!(client.next().await, Seen::Closed(cut_off));
}

#[tokio::test]
async fn garbage_and_half_open_sockets_keep_nobody_out() {
    let (mut server, client) = Cluster::new().server_and_client();
    let openings = [
        Vec::new(),
        b"GET / HTTP/1.1\r\n\r\n".to_vec(),
        preamble(WIRE_VERSION),
        [preamble(WIRE_VERSION), vec![0x16; 999]].concat(),
    ];
    let mut sockets = Vec::new();
    for opening in openings.iter().cycle().take(400) {
        sockets.push(TcpStream::connect(&server.address).unwrap());
        sockets.last().unwrap().write_all(opening).unwrap();
    }
    assert_serves(&mut server, &client).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_malformed_or_oversized_message_ends_its_connection_alone() {
    let cluster = Cluster::new();
    let (mut server, client) = cluster.server_and_client();
    for bytes in [&[0xff; 4][..], &[2, 0, 0, 0, 0xff, 0xff], &[0; 4], &[3, 0, 0, 0, 3, 0, 7]] {
        let mut raw = raw_connection(&cluster, &server.address);
        raw.write_all(bytes).unwrap();
        let conn = server.accepted().await;
        assert_eq!(server.next().await, Seen::Closed(conn));
    }
    assert_serves(&mut server, &client).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_long_message_of_a_kind_that_no_client_sends_never_reaches_the_machine() {
    let cluster = Cluster::new();
    let (mut server, _client) = cluster.server_and_client();
    let (mut raw, mut bytes) = (raw_connection(&cluster, &server.address), Vec::new());
    frame::encode(&ToClient::Refused { reason: "x".repeat(10_000) }.into(), &mut bytes).unwrap();
    raw.write_all(&bytes).unwrap();
    let conn = server.accepted().await;
    assert_eq!(server.next().await, Seen::Closed(conn));
}

#[tokio::test]
async fn sending_an_oversized_message_breaks_the_connection() {
    let (mut server, mut client) = Cluster::new().server_and_client();
    let conn = client.dial(1, &server.address);
    let accepted = server.accepted().await;
    client.perform([send(conn, vec![0; MAX_MESSAGE_BYTES])]);
    client.perform([send(conn, "must not jump the gap")]);
    assert_eq!(client.next().await, Seen::Closed(conn));
    assert_eq!(server.next().await, Seen::Closed(accepted));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_peer_that_does_not_read_is_held_back_and_then_dropped() {
    const REQUESTS: u64 = 5000;
    let cluster = Cluster::new();
    let (mut server, _) = cluster.server_and_client();
    server.driver.with(|probe, _, _| probe.answer_bytes = Some(16 << 10));
    let mut requests = Vec::new();
    (0..REQUESTS).for_each(|_| frame::encode(&Message::Peer("?".into()), &mut requests).unwrap());
    let mut raw = raw_connection(&cluster, &server.address);
    raw.write_all(&requests).unwrap();
    let conn = server.accepted().await;

    sleep(Duration::from_millis(500)).await;
    assert!(server.driver.read(|probe, _| probe.answered) < REQUESTS / 2);
    (0..20).for_each(|_| server.perform([send(conn, vec![0; 8 << 20])]));
    assert_eq!(server.next().await, Seen::Closed(conn));
}

/// The server has one thread for both clients, and the flood never lets its socket run dry.
#[tokio::test]
async fn a_flooding_client_does_not_starve_another() {
    let cluster = Cluster::new();
    let (server, mut client) = cluster.server_and_client();
    server.driver.with(|probe, _, _| probe.answer_bytes = Some(0));
    let address = server.address.clone();
    let flood = std::thread::spawn(move || {
        let mut raw = raw_connection(&cluster, &address);
        let mut answers = raw.sock.try_clone().unwrap();
        std::thread::spawn(move || std::io::copy(&mut answers, &mut std::io::sink()));
        let mut requests = Vec::new();
        (0..10_000).for_each(|_| frame::encode(&Message::Peer("?".into()), &mut requests).unwrap());
        let started = std::time::Instant::now();
        while started.elapsed() < PATIENCE && raw.write_all(&requests).is_ok() {}
    });
    while server.driver.read(|probe, _| probe.answered) < 10_000 {
        sleep(Duration::from_millis(1)).await;
    }

    let conn = client.dial(1, &server.address);
    for _ in 0..20 {
        client.perform([send(conn, "?")]);
        assert_eq!(client.next().await, Seen::Message(conn, "".into()));
    }
    assert!(!flood.is_finished());
}
