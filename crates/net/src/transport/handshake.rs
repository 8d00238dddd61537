//! Opening a connection. Each end puts a preamble in front of its first TLS flight, so checking the
//! version costs no round trip. Nothing authenticates the preamble, so the ends agree on their [`Level`] inside TLS, by ALPN.

use std::{io, time::Duration};

use rankfs_proto::{
    Identity, Level, Role,
    message::{WIRE_BEFORE_LEVELS, WIRE_VERSION},
};
use rustls::{ClientConnection, Connection, ServerConnection, pki_types::UnixTime};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::timeout,
};

use super::{Refusal, socket};
use crate::{
    Credential,
    credential::{HOST_NAME, cluster_in, end_of, identity_in},
};

/// A client that gave up would go to the back of the same queue, and what was done for it would be wasted.
pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(120);
/// A daemon's handshake goes ahead of that queue.
const DAEMON_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const MAGIC: &[u8; 6] = b"rankfs";

/// A connection whose ends have proved who they are. Boxed, because it passes through futures that
/// outlive it.
pub struct Secured {
    pub socket: TcpStream,
    pub tls: Box<Connection>,
    pub peer: Identity,
    /// Of the peer's certificate.
    pub end: Option<UnixTime>,
}

/// What both ends offer, the newest first.
pub fn protocols() -> Vec<Vec<u8>> {
    levels().map(protocol).collect()
}

fn levels() -> impl Iterator<Item = Level> {
    (Level::NEWEST.previous().0..=Level::NEWEST.0).rev().map(Level)
}

fn protocol(level: Level) -> Vec<u8> {
    format!("rankfs/{level}").into_bytes()
}

pub fn is_daemon(role: Role) -> bool {
    matches!(role, Role::Monitor | Role::Server)
}

pub async fn dial(address: &str, credential: &Credential, wanted: Role) -> io::Result<Secured> {
    let mut socket = socket::connect(address).await?;
    let patience = if is_daemon(credential.identity().role) {
        DAEMON_HANDSHAKE_TIMEOUT
    } else {
        socket::watch_path(&socket)?;
        socket::limit_backoff(&socket);
        HANDSHAKE_TIMEOUT
    };
    let name = HOST_NAME.try_into().expect("a valid host name");
    let tls = ClientConnection::new(credential.dialing.clone(), name).map_err(Refusal::from)?;
    let mut tls = Box::new(Connection::from(tls));
    let handshake = async {
        send_flight(&mut socket, &mut tls, preamble(credential)).await?;
        read_preamble(&mut socket).await?;
        secure(socket, tls, credential, Vec::new()).await
    };
    let secured = timeout(patience, handshake).await??;
    match secured.peer.role {
        found if found == wanted => {
            socket::note_success(&secured.socket);
            Ok(secured)
        }
        found => Err(Refusal::Role { wanted, found }.into()),
    }
}

/// The cheap first step of accepting. Returns whether the dialer claims to be a daemon, which is
/// only a hint for scheduling the rest.
pub async fn greet(socket: &mut TcpStream, credential: &Credential) -> io::Result<bool> {
    let greeting = read_preamble(socket).await;
    if matches!(greeting, Ok(false)) {
        socket::limit_backoff(socket);
    }
    if greeting.as_ref().is_err_and(|error| Refusal::behind(error).is_some()) {
        socket.write_all(&preamble(credential)).await?;
        socket::linger(socket).await;
    }
    greeting
}

/// Follows [`greet`].
pub async fn accept(socket: TcpStream, credential: &Credential) -> io::Result<Secured> {
    let tls = ServerConnection::new(credential.accepting.clone()).map_err(Refusal::from)?;
    secure(socket, Box::new(tls.into()), credential, preamble(credential)).await
}

fn preamble(credential: &Credential) -> Vec<u8> {
    [MAGIC, &WIRE_VERSION.to_le_bytes()[..], &[is_daemon(credential.identity().role).into()]].concat()
}

async fn read_preamble(socket: &mut TcpStream) -> io::Result<bool> {
    let mut bytes = [0; MAGIC.len() + 3];
    socket.read_exact(&mut bytes).await?;
    let [magic @ .., low, high, daemon] = bytes;
    match u16::from_le_bytes([low, high]) {
        _ if magic != *MAGIC => Err(Refusal::NotRankfs.into()),
        near if near > WIRE_BEFORE_LEVELS && near.abs_diff(WIRE_VERSION) <= 1 => Ok(daemon != 0),
        other => Err(Refusal::Version(other).into()),
    }
}

/// Runs TLS's handshake, with `prefix` in front of what it sends next. A dialer's last flight is left
/// in `tls`, to travel with its first messages.
async fn secure(
    mut socket: TcpStream,
    mut tls: Box<Connection>,
    credential: &Credential,
    mut prefix: Vec<u8>,
) -> io::Result<Secured> {
    while tls.is_handshaking() {
        if tls.wants_write() {
            send_flight(&mut socket, &mut tls, std::mem::take(&mut prefix)).await?;
        }
        socket.readable().await?;
        match tls.read_tls(&mut Unblocked(&socket)) {
            Ok(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
            Err(error) if error.kind() != io::ErrorKind::WouldBlock => return Err(error),
            _ => {}
        }
        if let Err(error) = tls.process_new_packets() {
            // The alert tells the other end why.
            let _ = send_flight(&mut socket, &mut tls, prefix).await;
            socket::linger(&socket).await;
            return Err(Refusal::from(error).into());
        }
    }
    let certificate = tls.peer_certificates().and_then(<[_]>::first).ok_or(Refusal::Stranger)?;
    let level = levels().find(|&level| tls.alpn_protocol() == Some(&protocol(level)));
    let level = level.ok_or(Refusal::NotRankfs)?;
    let peer = Identity { level, ..identity_in(certificate).ok_or(Refusal::Stranger)? };
    if cluster_in(certificate).as_ref() != Some(&credential.cluster) {
        return Err(Refusal::OtherCluster.into());
    }
    let end = end_of(certificate);
    Ok(Secured { socket, peer, end, tls })
}

async fn send_flight(socket: &mut TcpStream, tls: &mut Connection, mut bytes: Vec<u8>) -> io::Result<()> {
    while tls.wants_write() {
        tls.write_tls(&mut bytes)?;
    }
    socket.write_all(&bytes).await
}

struct Unblocked<'a>(&'a TcpStream);

impl io::Read for Unblocked<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.try_read(buffer)
    }
}
