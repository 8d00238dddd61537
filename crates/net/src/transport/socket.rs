//! Sockets, and the options that they need.

use std::{
    io,
    net::{TcpListener, ToSocketAddrs},
    time::Duration,
};

use rankfs_proto::time::PATH_TIMEOUT;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use socket2::{Domain, SockRef, Socket, TcpKeepalive, Type};
use tokio::{net::TcpStream, time::timeout};

/// Room for a reconnect storm. The kernel lowers it to `net.core.somaxconn`.
const BACKLOG: i32 = 65_535;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
const LINGER: Duration = Duration::from_secs(2);
/// Keepalive only clears away dead sockets. Machines notice silence much sooner, by their own timers.
const KEEPALIVE: TcpKeepalive = TcpKeepalive::new()
    .with_time(Duration::from_secs(30))
    .with_interval(Duration::from_secs(10))
    .with_retries(3);
/// A client that only listens, for a handshake or a map, must learn of a dead path too.
const PATH_PROBES: TcpKeepalive =
    TcpKeepalive::new().with_time(Duration::from_secs(4)).with_interval(Duration::from_secs(1));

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

pub async fn connect(address: &str) -> io::Result<TcpStream> {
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

fn set_options(socket: &Socket) -> io::Result<()> {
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
