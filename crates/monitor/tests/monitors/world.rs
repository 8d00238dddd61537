//! The network, the store and the clock. Every message and every job takes one millisecond.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem,
    sync::Arc,
    time::Duration,
};

use futures::executor::block_on;
use rankfs_monitor::{Done, Monitor, MonitorConfig};
use rankfs_proto::{
    Epoch, Identity, Instant, Level, Message, Now, RankId, Role, Timestamp,
    control::{Action, AdminRequest, AdminResponse, Cause, ClusterStatus, Control, ServerId},
    machine::{Conn, Effect, Event, Job, Machine},
    message::MAX_MESSAGE_BYTES,
};
use rankfs_store::MemoryStore;

use crate::puppet::Puppet;

pub const MONITORS: [usize; 3] = [0, 1, 2];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Node {
    Monitor(usize),
    Server(usize),
    /// Whoever the test speaks as.
    Visitor,
}

/// One end of a connection.
type End = (Node, Conn);

struct Running {
    machine: Monitor,
    wake: Instant,
    jobs: Vec<Job<Done>>,
}

#[derive(Default)]
pub struct World {
    pub store: MemoryStore,
    pub servers: BTreeMap<usize, Puppet>,
    pub paused: BTreeSet<Node>,
    /// What the first node sends to the second waits, as in TCP, until the pair is taken out.
    pub cut: BTreeSet<(Node, Node)>,
    /// These monitors' jobs wait.
    pub stalled: BTreeSet<usize>,
    /// By server: a monitor that only it is configured to talk to.
    pub further_monitors: BTreeMap<usize, usize>,
    /// What visitors were sent, and when. None is a close.
    pub inbox: Vec<(Instant, Conn, Option<Control>)>,
    pub now: Instant,
    /// In seconds, of all wall clocks.
    pub clock_error: i64,
    /// Of the daemons that are started from now on.
    pub release: Level,
    /// The most messages that a monitor has sent in one call.
    pub largest_burst: usize,
    ranks: u16,
    monitors: BTreeMap<usize, Running>,
    far_ends: BTreeMap<End, End>,
    in_flight: BTreeMap<(Node, Node), VecDeque<Event<Done>>>,
    dialed: BTreeMap<(usize, usize), Conn>,
    numbers: u64,
    hosts: Option<usize>,
}

impl World {
    /// A settled cluster. Servers are on hosts 0, 1, 0, 1 and so on.
    pub fn new(ranks: u16, servers: usize) -> World {
        World::in_racks(ranks, &vec![""; servers])
    }

    /// The same, with a rack's name for each server.
    pub fn in_racks(ranks: u16, racks: &[&str]) -> World {
        World::on_hosts(ranks, racks, 2)
    }

    /// The same, with servers on so many hosts in turn.
    pub fn on_hosts(ranks: u16, racks: &[&str], hosts: usize) -> World {
        World { ranks, hosts: Some(hosts), ..World::default() }.settled(racks)
    }

    /// Like [`World::new`], with the release before this one.
    pub fn before_an_upgrade(ranks: u16, servers: usize) -> World {
        World { ranks, release: Level::NEWEST.previous(), ..World::default() }.settled(&vec![""; servers])
    }

    fn settled(self, racks: &[&str]) -> World {
        let mut world = self;
        MONITORS.into_iter().for_each(|index| world.start_monitor(index));
        for (index, rack) in racks.iter().enumerate() {
            world.start_server(index);
            world.server(index).rack = rack.parse().ok();
            world.run(13);
        }
        world.run(5000);
        world
    }

    fn number(&mut self) -> u64 {
        self.numbers += 1;
        self.numbers
    }

    pub fn start_monitor(&mut self, index: usize) {
        self.start_monitor_among(index, &MONITORS);
    }

    pub fn start_monitor_among(&mut self, index: usize, among: &[usize]) {
        let monitors = among.iter().map(usize::to_string).collect();
        let config = MonitorConfig {
            index: among.iter().position(|other| *other == index).unwrap(),
            rack: None,
            monitors,
            initial_ranks: self.ranks,
            initial_key: Default::default(),
            credential: format!("monitor{index}"),
            pid: 1,
            build: String::new(),
            level: self.release,
            initial_level: self.release,
            incarnation: self.number(),
        };
        let machine = Monitor::new(config, Arc::new(self.store.clone()));
        self.monitors.insert(index, Running { machine, wake: self.now, jobs: vec![] });
    }

    pub fn start_server(&mut self, index: usize) {
        let address = format!("host{}:{index}", index % self.hosts.unwrap_or(2));
        let id = ServerId { name: format!("s{index}"), incarnation: self.number(), address };
        self.servers.insert(index, Puppet::new(id));
        self.server(index).level = self.release;
    }

    /// Returns the jobs that the node had not finished.
    pub fn kill(&mut self, node: Node) -> Vec<Job<Done>> {
        self.reset_connections(node);
        self.in_flight.retain(|(_, to), _| *to != node);
        match node {
            Node::Monitor(index) => return self.monitors.remove(&index).unwrap().jobs,
            Node::Server(index) => _ = self.servers.remove(&index),
            Node::Visitor => {}
        }
        vec![]
    }

    pub fn reset_connections(&mut self, node: Node) {
        for end in self.far_ends.keys().filter(|end| end.0 == node).copied().collect::<Vec<_>>() {
            self.close(end);
        }
        if let Node::Server(index) = node {
            self.dialed.retain(|(server, _), _| *server != index);
            self.server(index).next_beacon = Instant(0);
        }
    }

    pub fn sever(&mut self, a: Node, b: Node) {
        self.cut.extend([(a, b), (b, a)]);
    }

    fn post(&mut self, from: Node, to: Node, event: Event<Done>) {
        self.in_flight.entry((from, to)).or_default().push_back(event);
    }

    fn dial(&mut self, end: End, monitor: usize, peer: Identity) {
        let far = (Node::Monitor(monitor), Conn::Accepted(self.number()));
        if self.monitors.contains_key(&monitor) {
            self.far_ends.extend([(end, far), (far, end)]);
            self.post(end.0, far.0, Event::Accepted { conn: far.1, peer });
        } else {
            self.post(far.0, end.0, Event::Closed { conn: end.1 });
        }
    }

    pub fn send(&mut self, end: End, message: impl Into<Message>) {
        let message = message.into();
        assert!(postcard::experimental::serialized_size(&message).unwrap() <= MAX_MESSAGE_BYTES);
        if let Some(&(to, conn)) = self.far_ends.get(&end) {
            self.post(end.0, to, Event::Message { conn, message });
        }
    }

    fn close(&mut self, end: End) {
        if let Some(far) = self.far_ends.remove(&end) {
            self.far_ends.remove(&far);
            self.post(end.0, far.0, Event::Closed { conn: far.1 });
        }
    }

    pub fn run(&mut self, millis: u64) {
        (0..millis).for_each(|_| self.step());
    }

    /// Returns how many milliseconds it took.
    pub fn run_until(&mut self, done: impl Fn(&World) -> bool) -> u64 {
        for millis in 0..20_000 {
            if done(self) {
                return millis;
            }
            self.step();
        }
        panic!("it never happened: {:#?}", self.status());
    }

    fn step(&mut self) {
        self.now = self.now + Duration::from_millis(1);
        let open = |pair: &&(Node, Node)| !self.cut.contains(pair) && !self.paused.contains(&pair.1);
        let pairs: Vec<_> = self.in_flight.keys().filter(open).copied().collect();
        let mut arrivals = BTreeMap::<Node, Vec<Event<Done>>>::new();
        for pair in pairs {
            arrivals.entry(pair.1).or_default().extend(self.in_flight.remove(&pair).unwrap());
        }
        let monitors = self.monitors.keys().copied().map(Node::Monitor);
        let nodes = monitors.chain(self.servers.keys().copied().map(Node::Server)).chain([Node::Visitor]);
        for node in nodes.filter(|node| !self.paused.contains(node)).collect::<Vec<_>>() {
            let events = arrivals.remove(&node).unwrap_or_default();
            match node {
                Node::Monitor(index) => self.step_monitor(index, events),
                Node::Server(index) => self.step_server(index, events),
                Node::Visitor => self
                    .inbox
                    .extend(events.into_iter().map(read).map(|(conn, control)| (self.now, conn, control))),
            }
        }
    }

    fn step_monitor(&mut self, index: usize, mut events: Vec<Event<Done>>) {
        let wall =
            Timestamp { seconds: (self.now - Instant(0)).as_secs() as i64 + self.clock_error, nanos: 0 };
        let (now, node) = (Now { instant: self.now, wall }, Node::Monitor(index));
        let monitor = self.monitors.get_mut(&index).unwrap();
        if !self.stalled.contains(&index) {
            events.extend(
                mem::take(&mut monitor.jobs).into_iter().map(|job| Event::Done(block_on(job.future))),
            );
        }
        let mut out = vec![];
        // Polling after every event lets it act on the oldest part of a backlog, as a real one may.
        let mut events = events.into_iter();
        while events.len() > 0 || monitor.wake <= self.now {
            let before = out.len();
            events.next().into_iter().for_each(|event| monitor.machine.handle(now, event, &mut out));
            monitor.wake = monitor.machine.poll(now, &mut out);
            self.largest_burst = self.largest_burst.max(out.len() - before);
        }
        for effect in out {
            match effect {
                Effect::Dial { conn, address, .. } => self.dial(
                    (node, conn),
                    address.parse().unwrap(),
                    Identity::unrestricted(Role::Monitor, &format!("monitor{index}")),
                ),
                Effect::Send { conn, message } => self.send((node, conn), message),
                Effect::Close { conn } => self.close((node, conn)),
                Effect::Delegate { .. } => {}
                Effect::Run(job) => self.monitors.get_mut(&index).unwrap().jobs.push(job),
            }
        }
    }

    fn step_server(&mut self, index: usize, events: Vec<Event<Done>>) {
        for event in events {
            match read(event) {
                (_, Some(Control::Orders(orders))) => self.server(index).hear(orders),
                (closed, None) => self.dialed.retain(|_, conn| *conn != closed),
                (_, other) => panic!("a server was sent {other:?}"),
            }
        }
        let now = self.now;
        let Some(beacon) = self.server(index).beacon(now) else { return };
        for monitor in MONITORS.into_iter().chain(self.further_monitors.get(&index).copied()) {
            if !self.dialed.contains_key(&(index, monitor)) {
                let conn = Conn::Dialed(self.number());
                self.dialed.insert((index, monitor), conn);
                self.dial(
                    (Node::Server(index), conn),
                    monitor,
                    Identity::unrestricted(Role::Server, "server"),
                );
            }
            self.send(
                (Node::Server(index), self.dialed[&(index, monitor)]),
                Control::Beacon(beacon.clone().into()),
            );
        }
    }

    pub fn visit(&mut self, monitor: usize, role: Role, name: &str) -> End {
        let end = (Node::Visitor, Conn::Dialed(self.number()));
        self.dial(end, monitor, Identity::unrestricted(role, name));
        end
    }

    /// The first reply, or None if the connection was closed instead.
    pub fn exchange(&mut self, end: End, control: Control) -> Option<Control> {
        let seen = self.inbox.len();
        let reply = |world: &World| world.inbox[seen..].iter().find(|(_, conn, _)| *conn == end.1).cloned();
        self.send(end, control);
        self.run_until(|world| reply(world).is_some());
        reply(self).unwrap().2
    }

    pub fn ask(&mut self, monitor: usize, role: Role, request: AdminRequest) -> AdminResponse {
        let end = self.visit(monitor, role, "visitor");
        match self.exchange(end, Control::AdminRequest { id: 9, request }) {
            Some(Control::AdminResponse { id: 9, response }) => response,
            other => panic!("the answer was {other:?}"),
        }
    }

    /// Asks a monitor that has to forward it.
    pub fn act(&mut self, action: Action) -> AdminResponse {
        self.ask((self.leader() + 1) % 3, Role::Admin, AdminRequest::Act(action))
    }

    pub fn server(&mut self, index: usize) -> &mut Puppet {
        self.servers.get_mut(&index).unwrap()
    }

    pub fn misfit(&self, monitor: usize) -> Option<rankfs_proto::level::Misfit> {
        self.monitors[&monitor].machine.misfit()
    }

    pub fn leaders(&self) -> Vec<usize> {
        let running =
            self.monitors.iter().filter(|(index, _)| !self.paused.contains(&Node::Monitor(**index)));
        running.filter(|(_, monitor)| monitor.machine.is_leader()).map(|(index, _)| *index).collect()
    }

    pub fn leader(&self) -> usize {
        let [leader] = self.leaders()[..] else { panic!("the leaders are {:?}", self.leaders()) };
        leader
    }

    /// From the monitor that is best informed.
    pub fn status(&self) -> ClusterStatus {
        let all = self.monitors.values().map(|monitor| monitor.machine.status(self.now));
        let heard = |status: &ClusterStatus| status.monitors.iter().filter(|info| info.pid.is_some()).count();
        all.max_by_key(|status| (status.map_version, heard(status))).unwrap()
    }

    pub fn epochs(&self) -> Vec<Epoch> {
        self.status().ranks.iter().map(|rank| rank.epoch).collect()
    }

    pub fn holder(&self, rank: RankId) -> usize {
        self.status().ranks[usize::from(rank)].server.as_ref().unwrap()[1..].parse().unwrap()
    }

    pub fn followers(&self, rank: RankId) -> Vec<usize> {
        let following = self.status().standbys.into_iter().filter(|info| info.following == Some(rank));
        following.map(|info| info.server[1..].parse().unwrap()).collect()
    }

    /// Until a server knows that it holds the rank at this epoch.
    pub fn await_holder(&mut self, rank: RankId, epoch: Epoch) -> u64 {
        self.run_until(|world| world.servers.values().any(|server| server.standing.duty.holds(rank, epoch)))
    }

    pub fn last_cause(&self) -> Cause {
        self.status().takeovers.pop().unwrap().cause
    }
}

fn read(event: Event<Done>) -> (Conn, Option<Control>) {
    match event {
        Event::Message { conn, message: Message::Control(control) } => (conn, Some(*control)),
        Event::Closed { conn } => (conn, None),
        _ => panic!("a monitor sends only control messages"),
    }
}
