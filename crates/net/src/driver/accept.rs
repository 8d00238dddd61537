//! Takes in connections, so that neither a storm of clients nor a heap of half-open sockets keeps
//! anyone else out.

use std::{collections::BTreeMap, io, net::SocketAddr, sync::Arc, time::Duration};

use rankfs_proto::{
    Identity, Role,
    machine::{Conn, Machine},
};
use rankfs_store::locks::Mutex;
use rustls::pki_types::UnixTime;
use tokio::{
    net::{TcpListener, TcpStream},
    runtime::Handle,
    select,
    sync::{Semaphore, oneshot},
    time::{sleep, timeout},
};
use tokio_util::task::AbortOnDropHandle;

use super::{
    connection::{self, Exit},
    intake::Intakes,
    link::Link,
    shared::{Arrival, Shared},
    threads,
};
use crate::{
    Refusal, raise_descriptor_limit,
    transport::{
        handshake::{self, HANDSHAKE_TIMEOUT, Secured},
        socket,
        wire::Wire,
    },
};

/// Beyond this the oldest handshake is dropped. Making newcomers wait would let idle sockets shut
/// the door.
const MAX_HANDSHAKES: u64 = 64 << 10;
/// How many dialers that claim to be daemons may handshake ahead of the clients.
const MAX_URGENT_HANDSHAKES: usize = 64;
/// Out of descriptors, this many handshakes are still spared, so that someone gets in.
const MIN_HANDSHAKES: usize = 8;
/// For a dropped handshake to close its socket.
const CLOSE_PAUSE: Duration = Duration::from_millis(1);
const ACCEPT_PAUSE: Duration = Duration::from_millis(20);

struct Acceptor<M: Machine> {
    shared: Arc<Shared<M>>,
    /// By order of arrival. Dropping the sender ends the handshake.
    handshakes: Mutex<BTreeMap<u64, oneshot::Sender<()>>>,
    urgent_places: Semaphore,
    intakes: Intakes,
    warnings: Mutex<Warnings>,
}

pub async fn run<M: Machine + Send + 'static>(shared: Arc<Shared<M>>, listener: std::net::TcpListener) {
    let listener = TcpListener::from_std(listener).expect("the runtime can watch a listener");
    // Leave descriptors for the store and for those who are already in.
    let limit = (raise_descriptor_limit() / 2).min(MAX_HANDSHAKES) as usize;
    let urgent_places = Semaphore::new(MAX_URGENT_HANDSHAKES);
    let acceptor = Arc::new(Acceptor {
        shared,
        handshakes: Mutex::default(),
        urgent_places,
        intakes: Intakes::default(),
        warnings: Mutex::default(),
    });
    for arrival in 1.. {
        match socket::accept(&listener).await {
            Ok((socket, from)) => {
                let (keep, dropped) = oneshot::channel();
                let mut handshakes = acceptor.handshakes.lock();
                if handshakes.len() >= limit {
                    handshakes.pop_first();
                }
                handshakes.insert(arrival, keep);
                tokio::spawn(acceptor.clone().let_in(arrival, socket, from, dropped));
            }
            Err(error) => {
                acceptor.warn(format_args!("cannot accept a connection: {error}; check `ulimit -n`"));
                sleep(if acceptor.make_room() { CLOSE_PAUSE } else { ACCEPT_PAUSE }).await;
            }
        }
    }
}

impl<M: Machine + Send + 'static> Acceptor<M> {
    /// Descriptors can run out before the limit on handshakes is reached. Returns whether it freed one.
    fn make_room(&self) -> bool {
        let mut handshakes = self.handshakes.lock();
        handshakes.len() > MIN_HANDSHAKES && handshakes.pop_first().is_some()
    }

    async fn let_in(
        self: Arc<Self>,
        arrival: u64,
        socket: TcpStream,
        from: SocketAddr,
        dropped: oneshot::Receiver<()>,
    ) {
        let secured = select! {
            secured = timeout(HANDSHAKE_TIMEOUT, self.handshake(socket)) => secured.unwrap_or_else(|late| Err(late.into())),
            _ = dropped => Err(io::Error::other("too many handshakes are under way")),
        };
        self.handshakes.lock().remove(&arrival);
        match secured {
            Ok(secured) => self.welcome(arrival, secured, from),
            Err(error) => self.report(from, &error),
        }
    }

    async fn handshake(&self, mut socket: TcpStream) -> io::Result<Secured> {
        let credential = self.shared.credential.clone();
        let claims_daemon = handshake::greet(&mut socket, &credential).await?;
        if claims_daemon && let Ok(_place) = self.urgent_places.try_acquire() {
            return handshake::accept(socket, &credential).await;
        }
        let work = async move { handshake::accept(socket, &credential).await };
        AbortOnDropHandle::new(threads::for_handshake().spawn(work)).await?
    }

    fn welcome(self: Arc<Self>, arrival: u64, secured: Secured, from: SocketAddr) {
        let host = Some(from.ip().to_canonical()).filter(|host| !host.is_loopback());
        let (conn, peer) = (Conn::Accepted(arrival), Identity { host, ..secured.peer.clone() });
        let link =
            Link::new(self.shared.is_urgent(peer.role), peer.role == Role::Client, self.intakes.of(&peer));
        let (end, wire) = (secured.end, Wire::new(secured));
        let home =
            if link.urgent { threads::urgent() } else { self.shared.threads.first_with_room() }.clone();
        home.clone().spawn(async move {
            link.open(wire);
            self.shared.submit(Arrival::Accepted(conn, link.clone(), peer), link.urgent);
            self.serve_on(&home, conn, link, from, end);
        });
    }

    fn serve_on(
        self: Arc<Self>,
        home: &Handle,
        conn: Conn,
        link: Arc<Link>,
        from: SocketAddr,
        end: Option<UnixTime>,
    ) {
        home.spawn(async move {
            // A connection must not outlast the credential that it was opened with.
            let ended = async {
                match end {
                    Some(end) => Box::pin(self.shared.credential.calendar.wait_until(end)).await,
                    None => std::future::pending().await,
                }
            };
            let exit = select! {
                biased;
                () = ended => Err(Refusal::Ended.into()),
                exit = connection::serve(&self.shared, conn, &link) => exit,
            };
            match exit {
                Ok(Exit::Closed) => {}
                Ok(Exit::MoveTo(home)) => self.serve_on(&home, conn, link, from, end),
                Err(error) => {
                    self.report(from, &error);
                    self.shared.submit(Arrival::Lost(conn), link.urgent);
                }
            }
        });
    }

    fn report(&self, from: SocketAddr, error: &io::Error) {
        match Refusal::behind(error) {
            Some(refusal) => self.warn(format_args!("refused {from}: {refusal}")),
            None => tracing::debug!("lost the connection from {from}: {error}"),
        }
    }

    fn warn(&self, text: std::fmt::Arguments) {
        if self.warnings.lock().allow() {
            tracing::warn!("{text}");
        }
    }
}

/// Keeps a stranger from filling the log.
#[derive(Default)]
struct Warnings {
    second: u64,
    count: u32,
}

impl Warnings {
    const PER_SECOND: u32 = 10;

    fn allow(&mut self) -> bool {
        let second = crate::clock::instant().0 / 1_000_000_000;
        self.count = if second == self.second { self.count.saturating_add(1) } else { 1 };
        self.second = second;
        self.count <= Warnings::PER_SECOND
    }
}
