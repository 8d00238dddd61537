//! A machine that reports what happens to it, and can echo.

use std::{net::TcpListener, time::Duration};

use bytes::Bytes;
use rankfs_net::{Authority, Credential, Driver, listen};
use rankfs_proto::{
    Identity, Instant, Message, Now, Role,
    machine::{Conn, Effect, Event, Machine},
};
use tempfile::TempDir;
use tokio::{sync::mpsc, time::timeout};

pub const PATIENCE: Duration = Duration::from_secs(30);

#[derive(Debug, PartialEq)]
pub enum Seen {
    Accepted(Conn, Identity),
    Message(Conn, Bytes),
    Closed(Conn),
    Done(u32),
    Alarm,
}

pub struct Probe {
    seen: mpsc::UnboundedSender<Seen>,
    /// Answers each message with this many bytes, instead of reporting it.
    pub answer_bytes: Option<usize>,
    pub answered: u64,
    pub alarm: Instant,
}

impl Machine for Probe {
    type Done = u32;

    fn handle(&mut self, _: Now, event: Event<u32>, out: &mut Vec<Effect<u32>>) {
        let seen = match (event, self.answer_bytes) {
            (Event::Message { conn, .. }, Some(length)) => {
                self.answered += 1;
                return out.push(send(conn, vec![0; length]));
            }
            (Event::Message { conn, message: Message::Peer(bytes) }, _) => Seen::Message(conn, bytes),
            (Event::Message { message, .. }, _) => panic!("unexpected {message:?}"),
            (Event::Accepted { conn, peer }, _) => Seen::Accepted(conn, peer),
            (Event::Closed { conn }, _) => Seen::Closed(conn),
            (Event::Done(number), _) => Seen::Done(number),
        };
        let _ = self.seen.send(seen);
    }

    fn poll(&mut self, now: Now, _: &mut Vec<Effect<u32>>) -> Instant {
        if self.alarm <= now.instant {
            self.alarm = Instant::NEVER;
            let _ = self.seen.send(Seen::Alarm);
        }
        self.alarm
    }
}

pub fn send(conn: Conn, bytes: impl Into<Bytes>) -> Effect<u32> {
    Effect::Send { conn, message: Message::Peer(bytes.into()) }
}

pub struct Node {
    pub driver: Driver<Probe>,
    pub address: String,
    pub seen: mpsc::UnboundedReceiver<Seen>,
}

impl Node {
    pub fn start(credential: Credential) -> Node {
        let listener: TcpListener = listen("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let (sender, seen) = mpsc::unbounded_channel();
        let probe = Probe { seen: sender, answer_bytes: None, answered: 0, alarm: Instant::NEVER };
        Node { driver: Driver::start(probe, credential, Some(listener)), address, seen }
    }

    pub fn perform(&self, effects: impl IntoIterator<Item = Effect<u32>>) {
        self.driver.with(|_, _, out| out.extend(effects));
    }

    pub fn dial(&self, number: u64, address: &str) -> Conn {
        let conn = Conn::Dialed(number);
        self.perform([Effect::Dial { conn, address: address.to_owned(), role: Role::Server }]);
        conn
    }

    pub async fn next(&mut self) -> Seen {
        timeout(PATIENCE, self.seen.recv()).await.expect("something happens").unwrap()
    }

    pub async fn accepted(&mut self) -> Conn {
        match self.next().await {
            Seen::Accepted(conn, _) => conn,
            other => panic!("expected a connection, not {other:?}"),
        }
    }
}

pub struct Cluster {
    pub dir: TempDir,
    pub authority: Authority,
}

impl Cluster {
    pub fn new() -> Cluster {
        let dir = tempfile::tempdir().unwrap();
        Cluster { authority: Authority::open_or_create(dir.path(), "test").unwrap(), dir }
    }

    pub fn credential(&self, identity: &Identity) -> Credential {
        self.authority.issue(identity).unwrap();
        Credential::load(&self.dir, &identity.name).unwrap()
    }

    pub fn node(&self, role: Role, name: &str) -> Node {
        Node::start(self.credential(&Identity::unrestricted(role, name)))
    }

    pub fn server_and_client(&self) -> (Node, Node) {
        (self.node(Role::Server, "server"), self.node(Role::Client, "client"))
    }
}
