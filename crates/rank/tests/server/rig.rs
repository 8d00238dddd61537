//! One real server on a store in memory. The test plays the monitor and the clients, and moves the clock.

use std::{collections::BTreeMap, mem, sync::Arc, time::Duration};

use futures::executor::block_on;
use rankfs_database::Tuning;
use rankfs_proto::{
    Epoch, Identity, Instant, Message, Now, RankId, Role,
    control::{Beacon, Control, Duty, Orders, RankMap, RankSlot, ServerId, Service},
    machine::{Conn, Effect, Event, Job, Machine},
    session::{Hello, SessionToken, ToClient, ToRank},
};
use rankfs_rank::server::{Server, ServerConfig, ServerDone};
use rankfs_store::MemoryStore;

pub fn id(name: &str) -> ServerId {
    ServerId { name: name.into(), incarnation: 1, address: format!("{name}:1") }
}

pub struct Rig {
    pub server: Server,
    pub now: Now,
    /// Jobs wait while it is set.
    pub stalled: bool,
    /// To the one monitor, in the order of dialing.
    pub dialed: Vec<Conn>,
    pub closed: Vec<Conn>,
    pub beacons: Vec<Beacon>,
    pub told: BTreeMap<Conn, Vec<ToClient>>,
    jobs: Vec<Job<ServerDone>>,
    wake: Instant,
    accepted: u64,
    version: u64,
}

impl Rig {
    pub fn new(name: &str, store: &MemoryStore) -> Rig {
        let config = ServerConfig {
            rack: None,
            id: id(name),
            pid: 1,
            build: String::new(),
            level: rankfs_proto::Level::NEWEST,
            monitors: vec!["a".into()],
            tuning: Tuning::default(),
            // Tests stage an eviction by silence alone.
            limits: rankfs_rank::Limits { silence: rankfs_proto::time::EVICT_AFTER, ..Default::default() },
            witnesses: 1,
        };
        let mut rig = Rig {
            server: Server::new(config, Arc::new(store.clone()), Arc::new(MemoryStore::new())),
            now: Now::default(),
            stalled: false,
            dialed: vec![],
            closed: vec![],
            beacons: vec![],
            told: BTreeMap::new(),
            jobs: vec![],
            wake: Instant(0),
            accepted: 0,
            version: 0,
        };
        rig.run(10);
        rig
    }

    /// A server that serves rank 0 at epoch 1.
    pub fn holder(store: &MemoryStore) -> Rig {
        let mut rig = Rig::new("old", store);
        rig.order("old", 1, |_| {});
        rig.run(1000);
        assert_eq!(rig.duty(), Duty::Holding { rank: 0, epoch: 1, active: true, drained: false });
        rig
    }

    pub fn handle(&mut self, event: Event<ServerDone>) {
        let mut out = vec![];
        self.server.handle(self.now, event, &mut out);
        self.perform(out);
        self.wake = Instant(0);
    }

    fn perform(&mut self, out: Vec<Effect<ServerDone>>) {
        for effect in out {
            match effect {
                Effect::Dial { role: Role::Server, .. } => {}
                Effect::Dial { conn, .. } => self.dialed.push(conn),
                Effect::Close { conn } => self.closed.push(conn),
                Effect::Delegate { .. }
                | Effect::Send { message: Message::ToClient(ToClient::Time(_)), .. } => {}
                Effect::Run(job) => self.jobs.push(job),
                Effect::Send { conn, message: Message::ToClient(message) } => {
                    self.told.entry(conn).or_default().push(message)
                }
                Effect::Send { message: Message::Control(control), .. } => match *control {
                    Control::Beacon(beacon) => self.beacons.push(*beacon),
                    Control::Orders(newer) => assert!(newer.version > 1, "they were not newer"),
                    Control::Call | Control::AskTime(_) => {}
                    other => panic!("a server sent {other:?}"),
                },
                Effect::Send { message, .. } => panic!("a server sent {message:?}"),
            }
        }
    }

    /// At most one poll each millisecond, as if each took that long.
    pub fn run(&mut self, millis: u64) {
        for _ in 0..millis {
            self.now.instant = self.now.instant + Duration::from_millis(1);
            for job in if self.stalled { vec![] } else { mem::take(&mut self.jobs) } {
                self.handle(Event::Done(block_on(job.future)));
            }
            if self.wake <= self.now.instant {
                let mut out = vec![];
                self.wake = self.server.poll(self.now, &mut out);
                self.perform(out);
            }
        }
    }

    /// Sends a map of one rank. Whoever does not hold it is to follow it.
    pub fn order(&mut self, holder: &str, epoch: Epoch, adjust: impl FnOnce(&mut Orders)) {
        self.version += 1;
        let ranks = vec![RankSlot { epoch, holder: Some(id(holder)), service: Service::Serving }];
        let map = Arc::new(RankMap { version: self.version, ranks, ..RankMap::default() });
        let mut orders = Orders {
            reached: None,
            version: self.version,
            map,
            key: Default::default(),
            follow: Some(0),
            hand_over: false,
            witnesses: vec![],
            probe: vec![],
            missed_by: 0,
        };
        adjust(&mut orders);
        self.say(*self.dialed.last().unwrap(), Control::Orders(orders));
    }

    pub fn say(&mut self, conn: Conn, message: impl Into<Message>) {
        self.handle(Event::Message { conn, message: message.into() });
    }

    pub fn accept(&mut self, role: Role) -> Conn {
        self.accept_as(Identity::unrestricted(role, "client"))
    }

    pub fn accept_as(&mut self, peer: Identity) -> Conn {
        self.accepted += 1;
        let conn = Conn::Accepted(self.accepted);
        self.handle(Event::Accepted { conn, peer });
        conn
    }

    /// A new session's connection, short of its `Ready`.
    pub fn greet(&mut self, rank: RankId, epoch: Epoch) -> Conn {
        let conn = self.accept(Role::Client);
        self.greet_as(conn, self.accepted, rank, epoch)
    }

    /// A new session at rank 0 and epoch 1.
    pub fn join_as(&mut self, identity: Identity) -> Conn {
        let conn = self.accept_as(identity);
        self.greet_as(conn, self.accepted, 0, 1);
        self.say(conn, ToRank::Ready);
        conn
    }

    /// A new connection for the session that began on this one, at rank 0 and epoch 1.
    pub fn rejoin(&mut self, first: Conn) -> Conn {
        self.rejoin_as(first, Identity::unrestricted(Role::Client, "client"))
    }

    pub fn rejoin_as(&mut self, first: Conn, identity: Identity) -> Conn {
        let Conn::Accepted(client) = first else { panic!("it is no client's") };
        let conn = self.accept_as(identity);
        self.greet_as(conn, client, 0, 1);
        self.say(conn, ToRank::Ready);
        conn
    }

    pub fn greet_as(&mut self, conn: Conn, client: u64, rank: RankId, epoch: Epoch) -> Conn {
        let token = SessionToken(client.into());
        self.say(
            conn,
            ToRank::Hello(Hello {
                rank,
                epoch,
                token,
                secret: client,
                label: String::new(),
                attempt: 1,
                new: true,
                sent: Instant(0),
            }),
        );
        conn
    }

    pub fn join(&mut self, rank: RankId, epoch: Epoch) -> Conn {
        let conn = self.greet(rank, epoch);
        self.say(conn, ToRank::Ready);
        conn
    }

    pub fn is_welcome(&self, conn: Conn) -> bool {
        self.told.get(&conn).is_some_and(|told| told.contains(&ToClient::Welcome))
            && !self.closed.contains(&conn)
    }

    /// As last told to the monitor.
    pub fn duty(&self) -> Duty {
        self.beacons.last().unwrap().standing.duty.clone()
    }
}
