//! Plays every other part: the test reads what the machine sent, and says what comes back.

use std::{collections::BTreeMap, mem, sync::Arc, time::Duration};

use bytes::Bytes;
use rankfs_client::{
    Error, Read, Ticket, Value,
    machine::{Call, ClientMachine, Config, Notice},
};
use rankfs_proto::{
    Attr, Caller, Core, Counts, Entry, Errno, Handle, Ino, Instant, Kind, Message, Name, Now, RankId,
    Timestamp,
    control::{Control, RankMap, RankSlot, ServerId, Service},
    machine::{Conn, Effect, Event, Machine},
    ops::{Answer, Change, Leased, NewNode, Node, Outcome, Query},
    session::{Request, RequestId, ToClient, ToRank},
    time::CACHE_LEASE,
    token::{Receipt, Tag},
};

pub const ROOT: Handle = Handle::ROOT;
pub const EARLY: Receipt = Receipt { time: Timestamp { seconds: 7, nanos: 7 }, tag: Tag(7, 7) };

pub struct Wire {
    pub address: String,
    pub open: bool,
    sent: Vec<Message>,
}

pub struct Stage {
    pub machine: ClientMachine,
    pub map: RankMap,
    pub now: Instant,
    pub wires: BTreeMap<Conn, Wire>,
    /// Ranks that answer renewals by themselves.
    pub renewing: Vec<RankId>,
    /// Whether monitors repeat the map by themselves.
    pub repeating: bool,
    pub notices: Vec<Notice>,
    wake: Instant,
    next_ticket: Ticket,
}

impl Stage {
    pub fn new(ranks: RankId) -> Stage {
        Stage::with(ranks, |_| {})
    }

    pub fn with(ranks: RankId, configure: impl FnOnce(&mut Config)) -> Stage {
        let mut config = Config::new(["mon-a", "mon-b", "mon-c"].map(String::from).into(), 1);
        configure(&mut config);
        let slots =
            (0..ranks).map(|rank| RankSlot { epoch: 1, holder: holder(rank, 1), service: Service::Serving });
        let mut stage = Stage {
            machine: ClientMachine::new(config),
            map: RankMap { ranks: slots.collect(), ..RankMap::default() },
            now: Instant(1 << 40),
            wires: BTreeMap::new(),
            renewing: (0..ranks).collect(),
            repeating: true,
            notices: Vec::new(),
            wake: Instant::NEVER,
            next_ticket: 0,
        };
        stage.turn(|_, _, _| {});
        stage.publish();
        stage
    }

    /// With a welcomed session at each of these ranks, and nothing cached.
    pub fn joined(mut self, ranks: &[RankId]) -> Stage {
        for &rank in ranks {
            self.read(Read::Raw { rank, query: Query::Usage });
            self.welcome(rank);
            self.answer(rank, Answer::Usage { inodes: 0, exporting: false });
        }
        self.notices.clear();
        self
    }

    fn turn(&mut self, act: impl FnOnce(&mut ClientMachine, Now, &mut Vec<Effect<()>>)) {
        let (now, mut out) = (Now { instant: self.now, ..Now::default() }, Vec::new());
        act(&mut self.machine, now, &mut out);
        self.wake = self.machine.poll(now, &mut out);
        self.notices.extend(std::iter::from_fn(|| self.machine.next_notice()));
        let mut renewals = Vec::new();
        for effect in out {
            match effect {
                Effect::Dial { conn, address, .. } => {
                    assert!(
                        self.wires.insert(conn, Wire { address, open: true, sent: Vec::new() }).is_none()
                    );
                }
                Effect::Send { conn, message: Message::ToRank(ToRank::Renew { sent, .. }) }
                    if self.renewing.iter().any(|&rank| self.connection(rank) == Some(conn)) =>
                {
                    renewals.push((conn, sent));
                }
                Effect::Send { conn, message } => self.wires.get_mut(&conn).unwrap().sent.push(message),
                Effect::Close { conn } => self.wires.get_mut(&conn).unwrap().open = false,
                Effect::Run(_) | Effect::Delegate { .. } => panic!("the client has no jobs or readers"),
            }
        }
        for (conn, sent) in renewals {
            self.tell_on(conn, ToClient::Renewed { sent, lease: Some(CACHE_LEASE) });
        }
    }

    /// Moves the clock, and polls only when the machine asked to be.
    pub fn pass(&mut self, millis: u64) {
        let end = self.now + Duration::from_millis(millis);
        while self.now < end {
            self.now = end.min(self.wake).min(self.now + Duration::from_secs(1)).max(self.now);
            if self.now >= self.wake {
                self.turn(|_, _, _| {});
            }
            if self.repeating {
                self.repeat_map();
            }
        }
    }

    pub fn publish(&mut self) {
        self.map.version += 1;
        self.repeat_map();
    }

    fn repeat_map(&mut self) {
        for conn in self.monitors() {
            self.tell_on(conn, Control::Map(Arc::new(self.map.clone())));
        }
    }

    pub fn take_over(&mut self, rank: RankId) {
        let slot = &mut self.map.ranks[usize::from(rank)];
        slot.epoch += 1;
        slot.holder = holder(rank, slot.epoch);
        self.publish();
    }

    pub fn monitors(&self) -> Vec<Conn> {
        self.open_to("mon-").collect()
    }

    /// The newest open connection to the rank.
    pub fn connection(&self, rank: RankId) -> Option<Conn> {
        self.open_to(&format!("rank-{rank}-")).last()
    }

    fn open_to(&self, prefix: &str) -> impl Iterator<Item = Conn> {
        self.wires
            .iter()
            .filter(move |(_, wire)| wire.open && wire.address.starts_with(prefix))
            .map(|(conn, _)| *conn)
    }

    pub fn cut(&mut self, conn: Conn) {
        self.wires.get_mut(&conn).unwrap().open = false;
        self.turn(|machine, now, out| machine.handle(now, Event::Closed { conn }, out));
    }

    pub fn tell_on(&mut self, conn: Conn, message: impl Into<Message>) {
        self.turn(|machine, now, out| {
            machine.handle(now, Event::Message { conn, message: message.into() }, out)
        });
    }

    pub fn tell(&mut self, rank: RankId, message: ToClient) {
        self.tell_on(self.connection(rank).expect("no connection"), message);
    }

    pub fn sent_on(&mut self, conn: Conn) -> Vec<ToRank> {
        let sent = mem::take(&mut self.wires.get_mut(&conn).unwrap().sent);
        sent.into_iter()
            .map(|message| if let Message::ToRank(it) = message { it } else { panic!() })
            .collect()
    }

    /// What the rank has been sent since the test last looked.
    pub fn sent(&mut self, rank: RankId) -> Vec<ToRank> {
        self.connection(rank).map(|conn| self.sent_on(conn)).unwrap_or_default()
    }

    /// Returns the messages with which the client joined.
    pub fn welcome(&mut self, rank: RankId) -> Vec<ToRank> {
        let joining = self.sent(rank);
        assert!(matches!(joining[..], [ToRank::Hello(_), .., ToRank::Ready]), "{joining:?}");
        self.tell(rank, ToClient::Welcome);
        joining
    }

    /// The one query that the rank has been sent.
    pub fn query(&mut self, rank: RankId) -> (u64, Query) {
        match &self.sent(rank)[..] {
            [ToRank::Query { id, query, .. }] => (*id, query.clone()),
            other => panic!("expected one query, and got {other:?}"),
        }
    }

    pub fn answer(&mut self, rank: RankId, answer: Answer) -> Query {
        let (mut id, mut query) = self.query(rank);
        // This rank leases no directory whole.
        if matches!(query, Query::Directory { .. }) {
            self.tell(rank, ToClient::Answer { id, answer: Answer::Directory(None) });
            (id, query) = self.query(rank);
        }
        self.tell(rank, ToClient::Answer { id, answer });
        query
    }

    pub fn requests(&mut self, rank: RankId) -> Vec<Request> {
        let sent = self.sent(rank).into_iter();
        sent.map(|sent| {
            if let ToRank::Change(request) | ToRank::ChangeOn(_, request) = sent {
                request
            } else {
                panic!("{sent:?}")
            }
        })
        .collect()
    }

    pub fn request(&mut self, rank: RankId) -> Request {
        let [request] = self.requests(rank).try_into().expect("one change");
        request
    }

    pub fn reply(&mut self, rank: RankId, id: RequestId, outcome: Outcome) {
        self.tell(
            rank,
            ToClient::Reply {
                id,
                outcome,
                early: None,
                cacheable: true,
                directory: <_>::default(),
                hurried: false,
            },
        );
    }

    pub fn reply_early(&mut self, rank: RankId, id: RequestId, outcome: Outcome) {
        self.tell(
            rank,
            ToClient::Reply {
                id,
                outcome,
                early: Some(EARLY),
                cacheable: true,
                directory: <_>::default(),
                hurried: false,
            },
        );
    }

    pub fn call(&mut self, call: Call) -> Ticket {
        self.next_ticket += 1;
        self.call_as(self.next_ticket, call);
        self.next_ticket
    }

    pub fn call_as(&mut self, ticket: Ticket, call: Call) {
        self.turn(|machine, now, out| machine.submit(now, call, ticket, out));
    }

    pub fn read(&mut self, read: Read) -> Ticket {
        self.call(Call::Read { caller: Caller::root(), read })
    }

    pub fn change(&mut self, change: Change) -> Ticket {
        self.call(Call::Change { caller: Caller::root(), change, session: None })
    }

    /// Runs a read that the rank answers at once.
    pub fn fetch(&mut self, rank: RankId, read: Read, answer: Answer) -> Result<Value, Error> {
        let ticket = self.read(read);
        self.answer(rank, answer);
        self.result(ticket).expect("the read is still open")
    }

    pub fn cached(&mut self, read: Read) -> Option<Result<Value, Errno>> {
        self.machine.cached(self.now, &Caller::root(), &read)
    }

    /// The call's result, if it has one. It may not have two.
    pub fn result(&self, ticket: Ticket) -> Option<Result<Value, Error>> {
        let mut results = self.notices.iter().filter_map(|notice| match notice {
            Notice::Done { ticket: of, result } if *of == ticket => Some(result.clone()),
            _ => None,
        });
        let first = results.next();
        assert_eq!(results.next(), None, "a call was answered twice");
        first
    }

    pub fn settled(&self, ticket: Ticket) -> Option<Result<Outcome, rankfs_client::Lost>> {
        self.notices.iter().find_map(|notice| match notice {
            Notice::Settled { ticket: of, result } if *of == ticket => Some(result.clone()),
            _ => None,
        })
    }
}

fn holder(rank: RankId, epoch: u64) -> Option<ServerId> {
    Some(ServerId { name: "s".into(), incarnation: epoch, address: format!("rank-{rank}-epoch-{epoch}") })
}

pub fn handle(ino: u64, rank: RankId) -> Handle {
    Handle { ino: Ino(ino), rank }
}

pub fn attr(handle: Handle, kind: Kind) -> Attr {
    let core = Core { uid: 10, gid: 10, ..Core::new(kind, 0o750) };
    Attr { handle, core, counts: Counts { links: 1, ..Counts::default() } }
}

pub fn file(ino: u64, rank: RankId) -> Attr {
    attr(handle(ino, rank), Kind::File)
}

pub fn leased<T>(value: T) -> Leased<T> {
    Leased { value, cacheable: true }
}

pub fn node(attr: Attr) -> Node {
    Node { core: leased(attr.core), counts: Some(leased(attr.counts)), shadows: <_>::default() }
}

pub fn entry(attr: Attr) -> Entry {
    Entry { handle: attr.handle, kind: attr.core.kind }
}

fn name_answer(entry: Option<Entry>, node: Option<Node>) -> Answer {
    Answer::Lookup { dir: leased(attr(ROOT, Kind::Directory).core), entry: leased(entry), node }
}

pub fn found(attr: Attr) -> Answer {
    name_answer(Some(entry(attr.clone())), Some(node(attr)))
}

pub fn found_elsewhere(attr: Attr) -> Answer {
    name_answer(Some(entry(attr)), None)
}

pub fn absent() -> Answer {
    name_answer(None, None)
}

pub fn lookup(name: &str) -> Read {
    Read::Lookup { dir: ROOT, name: Name::new(name) }
}

pub fn step(name: &str) -> Read {
    Read::Step { dir: ROOT, name: Name::new(name) }
}

pub fn create(dir: Handle, name: &str) -> Change {
    let node = NewNode { kind: Kind::File, mode: 0o644, rdev: 0, target: Bytes::new() };
    Change::Make { dir, name: Name::new(name), node }
}

pub fn unlink(name: &str) -> Change {
    Change::unlink(ROOT, Name::new(name))
}

pub fn job(uid: u32, process_group: u32) -> Caller {
    Caller { uid, process_group: Some(process_group), ..Caller::root() }
}
