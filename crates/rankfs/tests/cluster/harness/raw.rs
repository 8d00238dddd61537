//! A connection on which a test speaks the session protocol by hand, to do what the client never would.

use rankfs_net::{Credential, Driver, clock};
use rankfs_proto::{
    Caller, Handle, Instant, Kind, Message, Name, Now, RankId, Role,
    machine::{Conn, Effect, Event, Machine},
    ops::{Answer, Change, NewNode, Outcome, Query},
    session::{Hello, Request, RequestId, SessionToken, ToClient, ToRank},
};
use rankfs_testbed::LocalCluster;
use tokio::sync::mpsc;

use super::within;

const CONN: Conn = Conn::Dialed(0);

pub struct Raw {
    driver: Driver<Relay>,
    received: mpsc::UnboundedReceiver<ToClient>,
    /// On whose behalf it asks.
    pub caller: Caller,
}

impl Raw {
    /// Joins the holder of rank 0. A session's first `attempt` is 0.
    pub async fn join(cluster: &LocalCluster, token: u128, attempt: u64) -> Raw {
        Raw::hello(cluster, "client", 0, token, attempt).await.ready().await
    }

    /// The first step of joining, after which replays may be sent.
    pub async fn hello(
        cluster: &LocalCluster,
        credential: &str,
        rank: RankId,
        token: u128,
        attempt: u64,
    ) -> Raw {
        cluster.holder(rank).await.unwrap();
        let info = cluster.status().await.unwrap().ranks.remove(rank.into());
        let raw = Raw::dial_as(cluster, credential, info.address.unwrap(), Role::Server);
        let (token, secret, sent) = (SessionToken(token), token as u64, clock::instant());
        raw.send(ToRank::Hello(Hello {
            rank,
            epoch: info.epoch,
            token,
            secret,
            label: "raw".into(),
            attempt,
            new: attempt == 0,
            sent,
        }));
        raw
    }

    pub async fn ready(mut self) -> Raw {
        self.send(ToRank::Ready);
        self.until(|message| (message == ToClient::Welcome).then_some(())).await.expect("a welcome");
        self
    }

    pub fn dial(cluster: &LocalCluster, address: String) -> Raw {
        Raw::dial_as(cluster, "client", address, Role::Server)
    }

    pub fn dial_as(cluster: &LocalCluster, credential: &str, address: String, role: Role) -> Raw {
        let (sender, received) = mpsc::unbounded_channel();
        let driver =
            Driver::start(Relay(Some(sender)), Credential::load(cluster.dir(), credential).unwrap(), None);
        driver.with(|_, _, out| out.push(Effect::Dial { conn: CONN, address, role }));
        Raw { driver, received, caller: Caller::root() }
    }

    pub fn send(&self, message: impl Into<Message>) {
        self.driver.with(|_, _, out| out.push(Effect::Send { conn: CONN, message: message.into() }));
    }

    /// It acknowledges nothing, so the rank must keep every result.
    pub fn request(&self, id: RequestId, change: Change) -> Request {
        Request {
            id,
            acked: Default::default(),
            caller: self.caller.clone(),
            change,
            released: Default::default(),
            kept: Default::default(),
            proviso: <_>::default(),
        }
    }

    pub fn send_change(&self, id: RequestId, change: Change) {
        self.send(ToRank::Change(self.request(id, change)));
    }

    pub async fn query(&mut self, query: Query) -> Answer {
        self.send(ToRank::Query { id: 0, caller: self.caller.clone(), query, snapshot: None });
        let answer =
            |message| if let ToClient::Answer { answer, .. } = message { Some(answer) } else { None };
        self.until(answer).await.expect("an answer")
    }

    /// Returns once the outcome is safe.
    pub async fn change(&mut self, id: RequestId, change: Change) -> Outcome {
        self.send_change(id, change);
        let mut unsafe_outcome = None;
        let safe = self.until(|message| match message {
            ToClient::Reply { id: answered, outcome, early, .. } if answered == id => {
                unsafe_outcome = Some(outcome);
                unsafe_outcome.clone().filter(|_| early.is_none())
            }
            ToClient::Safe { through } if through == id => unsafe_outcome.clone(),
            _ => None,
        });
        safe.await.expect("a safe reply")
    }

    pub async fn leave(mut self) {
        self.send(ToRank::Goodbye);
        self.until(|message| (message == ToClient::Farewell).then_some(())).await;
    }

    /// The first message in which `pick` finds something, or None if the connection ends first.
    pub async fn until<T>(&mut self, mut pick: impl FnMut(ToClient) -> Option<T>) -> Option<T> {
        within("the rank answers or hangs up", async {
            loop {
                if let Some(found) = pick(self.received.recv().await?) {
                    return Some(found);
                }
            }
        })
        .await
    }
}

/// Passes messages on, and answers revokes.
struct Relay(Option<mpsc::UnboundedSender<ToClient>>);

impl Machine for Relay {
    type Done = ();

    fn handle(&mut self, _: Now, event: Event<()>, out: &mut Vec<Effect<()>>) {
        let Event::Message { conn, message: Message::ToClient(message) } = event else {
            return self.0 = None;
        };
        match message {
            ToClient::Revoke { serial, .. } => {
                out.push(Effect::Send { conn, message: ToRank::Revoked { serial }.into() })
            }
            message => _ = self.0.as_ref().map(|sender| sender.send(message).is_ok()),
        }
    }

    fn poll(&mut self, _: Now, _: &mut Vec<Effect<()>>) -> Instant {
        Instant::NEVER
    }
}

/// The change that creates a file.
pub fn make(dir: Handle, name: &str) -> Change {
    let node = NewNode { kind: Kind::File, mode: 0o644, rdev: 0, target: Default::default() };
    Change::Make { dir, name: Name::new(name), node }
}
