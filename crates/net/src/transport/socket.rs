//! Sockets, and the options that they need.

use std::{
    collections::BTreeMap,
    io,
    net::{SocketAddr, TcpListener, ToSocketAddrs},
    os::fd::{AsFd, AsRawFd},
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use nix::{getsockopt_impl, setsockopt_impl, sockopt_impl, sys::socket::setsockopt};
use rankfs_proto::time::PATH_TIMEOUT;
use rankfs_store::locks::Mutex;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use socket2::{Domain, SockRef, Socket, TcpKeepalive, Type};
use tokio::{
    net::TcpStream,
    time::{Instant, timeout},
};

/// Of the names that have several addresses, those that have not answered since they were last dialed, and when that was.
static UNANSWERED: Mutex<BTreeMap<SocketAddr, Instant>> = Mutex::new(BTreeMap::new());

/// Room for a reconnect storm. The kernel lowers it to `net.core.somaxconn`.
const BACKLOG: i32 = 65_535;
const MAX_SPARE_DESCRIPTORS: u64 = 1024;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
const HEAD_START: Duration = Duration::from_millis(250);
const LINGER: Duration = Duration::from_secs(2);
/// Keepalive only clears away dead sockets. Machines notice silence much sooner, by their own timers.
const KEEPALIVE: TcpKeepalive = TcpKeepalive::new()
    .with_time(Duration::from_secs(30))
    .with_interval(Duration::from_secs(10))
    .with_retries(3);
/// A client that only listens, for a handshake or a map, must learn of a dead path too.
const PATH_PROBES: TcpKeepalive =
    TcpKeepalive::new().with_time(Duration::from_secs(4)).with_interval(Duration::from_secs(1));
/// Linux accepts half of this. But once a queue makes a round trip longer, every packet is sent twice, which keeps it full.
const LONGEST_BACKOFF_MS: usize = 2000;

/// New in Linux 6.15, and not yet named by `libc`.
const TCP_RTO_MAX_MS: libc::c_int = 44;
sockopt_impl!(LongestBackoff, Both, libc::IPPROTO_TCP, TCP_RTO_MAX_MS, usize);

/// Binds `host:port`, for [`Driver::start`](crate::Driver::start).
pub fn listen(address: &str) -> io::Result<TcpListener> {
    let address = address.to_socket_addrs()?.next().ok_or(io::ErrorKind::AddrNotAvailable)?;
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    socket.set_nonblocking(true)?;
    // Accepted sockets inherit these.
    set_options(&socket)?;
    socket.bind(&address.into())?;
    socket.listen(BACKLOG)?;
    Ok(socket.into())
}

/// Fails as if descriptors had run out while some are still left. A crowd must not take those that a daemon needs to reach
/// its peers and the store: librados may abort the process if it cannot get one.
pub async fn accept(listener: &tokio::net::TcpListener) -> io::Result<(TcpStream, SocketAddr)> {
    let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    let spare = (limit.saturating_sub(128) / 4).min(MAX_SPARE_DESCRIPTORS);
    // The kernel gives the lowest number that is free.
    let in_use = listener.as_fd().try_clone_to_owned()?.as_raw_fd() as u64;
    if in_use >= limit - spare {
        return Err(rustix::io::Errno::MFILE.into());
    }
    listener.accept().await
}

/// Call [`note_success`] once the other end has answered.
pub async fn connect(address: &str) -> io::Result<TcpStream> {
    connect_to_any(super::names::resolve(address).await?).await
}

pub fn note_success(socket: &TcpStream) {
    socket.peer_addr().into_iter().for_each(|address| _ = UNANSWERED.lock().remove(&address));
}

/// Each address gets only a head start on the next, since most machines give a dial up before it times out. Those that have
/// lately been tried in vain go last, so one dial after another gets to them all, even past one that connects and says nothing.
async fn connect_to_any(mut addresses: Vec<SocketAddr>) -> io::Result<TcpStream> {
    addresses.sort_by_cached_key(|address| UNANSWERED.lock().get(address).copied());
    let has_a_choice = addresses.len() > 1;
    let note_try =
        |address: &SocketAddr| UNANSWERED.lock().extend(has_a_choice.then(|| (*address, Instant::now())));
    let (mut untried, mut attempts) = (addresses.into_iter(), FuturesUnordered::new());
    let mut last_error = io::ErrorKind::AddrNotAvailable.into();
    loop {
        attempts.extend(untried.next().inspect(note_try).map(connect_to));
        match timeout(HEAD_START, attempts.next()).await {
            Ok(Some(Ok(socket))) => return Ok(socket),
            Ok(Some(Err(error))) => last_error = error,
            Ok(None) => return Err(last_error),
            Err(_) => {}
        }
    }
}

async fn connect_to(address: SocketAddr) -> io::Result<TcpStream> {
    let socket = timeout(CONNECT_TIMEOUT, TcpStream::connect(address)).await??;
    // Dialing a local port with no listener can, rarely, connect a socket to itself.
    if socket.local_addr()? == socket.peer_addr()? {
        socket.set_zero_linger()?;
        return Err(io::ErrorKind::ConnectionRefused.into());
    }
    set_options(&SockRef::from(&socket))?;
    Ok(socket)
}

/// Has the kernel break the connection after [`PATH_TIMEOUT`] without an acknowledgement.
pub fn watch_path(socket: &TcpStream) -> io::Result<()> {
    let socket = SockRef::from(socket);
    socket.set_tcp_keepalive(&PATH_PROBES)?;
    socket.set_tcp_user_timeout(Some(PATH_TIMEOUT))
}

/// Has a lost packet sent again at least every two seconds, if the kernel can. It then gives up after 27 s and not 15
/// minutes, so this is not for two daemons: a monitor takes a closed connection for a death.
pub fn limit_backoff(socket: &TcpStream) {
    let _ = setsockopt(socket, LongestBackoff, &LONGEST_BACKOFF_MS);
}

/// Has the first six retransmissions follow each other evenly while little is in flight, if the kernel can.
fn retry_evenly(socket: &Socket) {
    let _ = socket.set_tcp_thin_linear_timeouts(true);
    // That does not apply in the first slow start, which under BBR a quiet connection never leaves.
    let _ = socket.set_tcp_congestion(b"reno");
}

fn set_options(socket: &Socket) -> io::Result<()> {
    retry_evenly(socket);
    socket.set_tcp_nodelay(true)?;
    socket.set_tcp_keepalive(&KEEPALIVE)
}

/// Ends a connection so that the peer can still read our last words. Closing a socket that has
/// unread data would reset it instead.
pub async fn linger(socket: &TcpStream) {
    let _ = SockRef::from(socket).shutdown(std::net::Shutdown::Write);
    let drain = async {
        while socket.readable().await.is_ok() {
            match socket.try_read(&mut [0; 4096]) {
                Ok(1..) => tokio::task::yield_now().await,
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                _ => break,
            }
        }
    };
    let _ = timeout(LINGER, drain).await;
}

/// Raises this process's limit on open files as far as it may, and returns it.
pub fn raise_descriptor_limit() -> u64 {
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}

#[cfg(test)]
mod tests {
    use nix::sys::socket::getsockopt;
    use rankfs_proto::{Identity, Role};

    use super::*;
    use crate::{Authority, Credential, transport::handshake};

    async fn both_ends(dialer: Role) -> [TcpStream; 2] {
        let dir = tempfile::tempdir().unwrap();
        let authority = Authority::open_or_create(dir.path(), "test").unwrap();
        let [dialer, server] = [(dialer, "dialer"), (Role::Server, "server")].map(|(role, name)| {
            authority.issue(&Identity::unrestricted(role, name)).unwrap();
            Credential::load(&dir, name).unwrap()
        });
        let listener = tokio::net::TcpListener::from_std(listen("127.0.0.1:0").unwrap()).unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let dialed = handshake::dial(&address, &dialer, Role::Server);
        let accepted = async {
            let (mut socket, _) = listener.accept().await?;
            handshake::greet(&mut socket, &server).await?;
            // This end would finish its handshake only with the dialer's first message.
            let copy = SockRef::from(&socket).try_clone()?;
            tokio::spawn(async move { handshake::accept(socket, &server).await.map(drop) });
            TcpStream::from_std(copy.into())
        };
        let (dialed, accepted) = tokio::try_join!(dialed, accepted).unwrap();
        [dialed.socket, accepted]
    }

    #[tokio::test]
    async fn an_address_that_drops_packets_does_not_hold_up_the_next() {
        let [deaf, sound] = [(); 2].map(|()| listen("127.0.0.1:0").unwrap());
        let addresses = [&deaf, &sound].map(|it| it.local_addr().unwrap());
        // The kernel ignores those who come to a full backlog.
        SockRef::from(&deaf).listen(0).unwrap();
        let _filler = std::net::TcpStream::connect(addresses[0]).unwrap();
        // On a busy machine the dial may be late, but it gets its turn before the limit does.
        let dialed = timeout(CONNECT_TIMEOUT * 2 / 3, connect_to_any(addresses.into())).await;
        assert!(dialed.is_ok_and(|socket| socket.is_ok()) || sound.accept().is_ok());
    }

    #[tokio::test]
    async fn dials_go_past_addresses_that_say_nothing_and_stay_with_one_that_answers() {
        let listeners = [(); 10].map(|()| listen("127.0.0.1:0").unwrap());
        let addresses = listeners.each_ref().map(|it| it.local_addr().unwrap());
        let mut successes = 0;
        for _ in 0..30 {
            let socket = connect_to_any(addresses.into()).await.unwrap();
            if socket.peer_addr().unwrap() == addresses[9] {
                note_success(&socket);
                successes += 1;
            }
        }
        assert!(successes > 10, "{successes}");
    }

    #[tokio::test]
    async fn all_connections_retry_evenly_and_only_a_clients_limit_their_backoff() {
        for dialer in [Role::Client, Role::Server] {
            for end in both_ends(dialer).await {
                assert!(SockRef::from(&end).tcp_thin_linear_timeouts().unwrap());
                assert!(SockRef::from(&end).tcp_congestion().unwrap().starts_with(b"reno"));
                if let Ok(longest) = getsockopt(&end, LongestBackoff) {
                    assert_eq!(longest == LONGEST_BACKOFF_MS, dialer == Role::Client, "{dialer:?}");
                }
            }
        }
    }
}
