//! Processes on a seeded network, clocks and store. It runs any [`Machine`], and knows no protocol.

mod agenda;
mod clock;
mod faults;
mod network;
mod process;
mod readers;
mod store;
mod trace;
mod weather;

use std::{any::Any, fmt, time::Duration};

pub use agenda::Agenda;
use clock::Clock;
pub use network::Barrier;
use network::{End, Socket};
use process::{Host, Input, Output, Process};
use rankfs_proto::{
    Identity, Instant, Message, Now,
    machine::{Conn, Effect, Machine},
};
use rankfs_store::{Guard, MemoryStore};
use rustc_hash::FxHashMap;
pub use store::{Objects, SimStore, Verb};
use store::{Operation, Outbox, Request, Sender, Wakeup};
pub use trace::{Seconds, Trace};
pub use weather::Weather;

use crate::dice::{Dice, micros, millis};

pub type NodeId = usize;

/// The object store has a place on the network, so it can be cut off like any node.
pub const STORE: NodeId = MAX_NODES - 1;
const MAX_NODES: usize = 64;

/// Sender, receiver, and a number for their connection.
pub type Route = (NodeId, NodeId, usize);

/// Sees all that crosses the network or changes the store.
pub trait Watcher {
    fn sent(&mut self, _time: Instant, _route: Route, _message: &Message) {}

    fn arrived(&mut self, _time: Instant, _route: Route, _message: &Message) {}

    fn stored(&mut self, _time: Instant, _by: NodeId, _verb: Verb, _name: &str, _guard: Option<Guard>) {}

    fn describe(message: &Message) -> String {
        format!("{message:?}")
    }
}

impl Watcher for () {}

/// A machine with an address, on which one process at a time runs.
struct Node {
    name: String,
    identity: Identity,
    clock: Clock,
    process: Option<Box<dyn Process>>,
    /// Counts the processes.
    life: u32,
    /// How many reasons it has to stand still.
    pauses: u32,
    /// How long its processor takes over each event.
    time_per_event: Duration,
    inbox: Vec<Input>,
    conns: FxHashMap<Conn, End>,
    /// When the process wants its next poll, and the earliest timer on the agenda for it.
    wanted: Instant,
    timer: Instant,
}

enum Due {
    Timer(NodeId),
    Resume(Sender),
    Packet(End),
    DialTimeout(End),
    PathTimeout(End),
    StoreOperation(Sender, Box<Operation>),
    StoreAnswer(Sender, Wakeup),
    Wakeup(Sender, Wakeup),
}

pub struct World<W> {
    pub watcher: W,
    pub weather: Weather,
    /// Of a rank's. A real store would refuse a larger one for ever, so the run fails at once.
    pub largest_object: u64,
    now: Instant,
    dice: Dice,
    trace: Trace,
    agenda: Agenda<Due>,
    nodes: Vec<Node>,
    links: Vec<[Socket; 2]>,
    /// For each sender and receiver, how many partitions lie between them.
    cuts: Vec<u8>,
    /// For some senders and receivers, how long each packet waits besides its usual time.
    queues: FxHashMap<(NodeId, NodeId), Duration>,
    /// Dialer and listener. Connections that the listener dials get through.
    barriers: Vec<(NodeId, NodeId, Barrier)>,
    /// The store does nothing with these for now.
    stuck: Vec<Objects>,
    /// The store takes the longest of these, beyond its usual time, over every operation.
    slow: Vec<Duration>,
    stalled: Vec<(NodeId, NodeId, Due)>,
    outbox: Outbox,
    ran: Option<NodeId>,
    // Kept for their capacity.
    requests: Vec<Request>,
    outputs: Vec<Output>,
}

impl<W: Watcher> World<W> {
    pub fn new(dice: Dice, weather: Weather, watcher: W, trace: Trace) -> World<W> {
        rankfs_proto::hash::fix_seed();
        let (now, agenda, nodes, links, stuck, stalled, outbox, ran, requests, outputs) = Default::default();
        let cuts = vec![0; MAX_NODES * MAX_NODES];
        World {
            watcher,
            weather,
            largest_object: 128 << 20,
            now,
            dice,
            trace,
            agenda,
            nodes,
            links,
            cuts,
            queues: FxHashMap::default(),
            barriers: Vec::new(),
            stuck,
            slow: Vec::new(),
            stalled,
            outbox,
            ran,
            requests,
            outputs,
        }
    }

    /// True time, which no process can read.
    pub fn now(&self) -> Instant {
        self.now
    }

    /// `objects` as a process of this world reaches them.
    pub fn reach(&self, objects: &MemoryStore) -> SimStore {
        SimStore::new(objects.clone(), self.outbox.clone())
    }

    /// The identity's name is also the node's address.
    pub fn add_node(&mut self, identity: Identity) -> NodeId {
        assert!(self.nodes.len() < STORE, "too many nodes");
        self.nodes.push(Node {
            name: identity.name.clone(),
            identity,
            clock: Clock::new(&mut self.dice, self.weather.drift),
            process: None,
            life: 0,
            pauses: 0,
            time_per_event: Duration::ZERO,
            inbox: Vec::new(),
            conns: FxHashMap::default(),
            wanted: Instant::NEVER,
            timer: Instant::NEVER,
        });
        self.nodes.len() - 1
    }

    pub fn nodes(&self) -> std::ops::Range<NodeId> {
        0..self.nodes.len()
    }

    pub fn name(&self, node: NodeId) -> &str {
        self.nodes.get(node).map_or("store", |node| &node.name)
    }

    pub fn note(&self, node: NodeId, what: fmt::Arguments) {
        self.trace.line(self.now, self.name(node), what);
    }

    pub fn start<M: Machine + 'static>(&mut self, node: NodeId, machine: M) {
        self.host(node, machine);
        self.nodes[node].clock = Clock::new(&mut self.dice, self.weather.drift);
        self.run(node);
    }

    /// Ends the node's process in favour of another, which has the same clock.
    pub fn replace<M: Machine + 'static>(&mut self, node: NodeId, machine: M) {
        self.crash(node, false);
        self.host(node, machine);
        self.run(node);
    }

    fn host<M: Machine + 'static>(&mut self, node: NodeId, machine: M) {
        assert!(!self.is_up(node), "{} is already running", self.name(node));
        self.note(node, format_args!("starts"));
        let timer = self.reach(&MemoryStore::new());
        let host = Host::new(machine, timer, self.dice.fork(), self.weather.slowest_job);
        self.nodes[node].process = Some(Box::new(host));
    }

    /// Turns take no time unless this says so. Events that arrive during one wait, so the node can be overloaded.
    pub fn set_time_per_event(&mut self, node: NodeId, time: Duration) {
        self.nodes[node].time_per_event = time;
    }

    pub fn is_up(&self, node: NodeId) -> bool {
        self.nodes[node].process.is_some()
    }

    pub fn is_paused(&self, node: NodeId) -> bool {
        self.nodes[node].pauses > 0
    }

    pub fn machine<M: Machine + 'static>(&self, node: NodeId) -> Option<&M> {
        let process: &dyn Any = self.nodes[node].process.as_deref()?;
        Some(&process.downcast_ref::<Host<M>>()?.machine)
    }

    /// For a call that has no effects, and so needs no poll.
    pub fn machine_mut<M: Machine + 'static>(&mut self, node: NodeId) -> Option<&mut M> {
        let process: &mut dyn Any = self.nodes[node].process.as_deref_mut()?;
        Some(&mut process.downcast_mut::<Host<M>>()?.machine)
    }

    pub fn clock(&self, node: NodeId) -> Now {
        self.nodes[node].clock.read(self.now)
    }

    /// The true time at which the node's clock first reads `local`.
    pub fn when(&self, node: NodeId, local: Instant) -> Instant {
        if local == Instant::NEVER { local } else { self.nodes[node].clock.when(local) }
    }

    /// Calls into a running machine as its program would, ahead of any events that wait for it.
    pub fn with<M: Machine + 'static, T>(
        &mut self,
        node: NodeId,
        call: impl FnOnce(&mut M, Now, &mut Vec<Effect<M::Done>>) -> T,
    ) -> T {
        let Node { clock, process, .. } = &mut self.nodes[node];
        let process: &mut dyn Any = process.as_deref_mut().expect("the node is up");
        let host: &mut Host<M> = process.downcast_mut().expect("the node runs this kind of machine");
        let result = call(&mut host.machine, clock.read(self.now), &mut host.effects);
        self.poll(node);
        result
    }

    /// Does the next thing that is due by `limit`, and says which node ran, if any. With nothing due,
    /// time moves on to `limit`.
    pub fn step(&mut self, limit: Instant) -> Option<NodeId> {
        let Some((time, due)) = self.agenda.take(limit) else {
            self.now = self.now.max(limit);
            return None;
        };
        (self.now, self.ran) = (time, None);
        match due {
            Due::Timer(node) => self.fire_timer(node),
            Due::Resume(sender) if self.is_alive(sender) => self.unpause(sender.node),
            Due::Resume(_) => {}
            Due::Packet(end) => self.receive(end),
            Due::DialTimeout(end) => self.time_out_dial(end),
            Due::PathTimeout(end) => self.time_out_path(end),
            Due::StoreOperation(sender, operation) => self.apply_operation(sender, operation),
            Due::StoreAnswer(sender, wakeup) => self.answer_operation(sender, wakeup),
            Due::Wakeup(sender, wakeup) => self.deliver(sender, Input::Store(wakeup)),
        }
        self.ran
    }

    fn at(&mut self, time: Instant, due: Due) {
        self.agenda.add(time, due);
    }

    fn after(&mut self, delay: Duration, due: Due) {
        self.at(self.now + delay, due);
    }

    fn is_alive(&self, sender: Sender) -> bool {
        self.nodes[sender.node].life == sender.life
    }

    fn deliver(&mut self, to: Sender, input: Input) {
        if !self.is_alive(to) {
            return;
        }
        self.nodes[to.node].inbox.push(input);
        if !self.is_paused(to.node) && self.dice.chance(self.weather.busy) {
            self.nodes[to.node].pauses += 1;
            let busy = self.dice.any_scale(micros(50), millis(5));
            self.after(busy, Due::Resume(to));
        }
        self.run(to.node);
    }

    fn fire_timer(&mut self, node: NodeId) {
        if self.nodes[node].timer == self.now {
            self.nodes[node].timer = Instant::NEVER;
            if self.nodes[node].wanted <= self.now { self.run(node) } else { self.set_timer(node) }
        }
    }

    fn set_timer(&mut self, id: NodeId) {
        let node = &mut self.nodes[id];
        if node.wanted < node.timer {
            node.timer = node.wanted;
            self.agenda.add(node.timer, Due::Timer(id));
        }
    }

    fn run(&mut self, id: NodeId) {
        let Node { process: Some(process), pauses: 0, inbox, clock, .. } = &mut self.nodes[id] else {
            return;
        };
        let (now, events) = (clock.read(self.now), inbox.len() as u32);
        inbox.drain(..).for_each(|input| process.handle(now, input));
        self.poll(id);
        self.occupy(id, self.nodes[id].time_per_event * events);
    }

    fn occupy(&mut self, id: NodeId, time: Duration) {
        let Node { process: Some(process), pauses, life, .. } = &mut self.nodes[id] else { return };
        if !time.is_zero() {
            process.note_turn(time);
            *pauses += 1;
            let sender = Sender { node: id, life: *life };
            self.after(time, Due::Resume(sender));
        }
    }

    fn poll(&mut self, id: NodeId) {
        let Node { process: Some(process), clock, life, wanted, .. } = &mut self.nodes[id] else { return };
        let (sender, mut outputs) = (Sender { node: id, life: *life }, std::mem::take(&mut self.outputs));
        // A poll takes a moment, or a machine that asks for another at once would stop time.
        *wanted = clock.when(process.poll(clock.read(self.now), &mut outputs)).max(self.now + micros(20));
        for output in outputs.drain(..) {
            match output {
                Output::Dial(conn, address, role) => self.dial(sender, conn, &address, role),
                Output::Send(conn, message) => self.send(id, conn, message),
                Output::Close(conn) => self.close(id, conn),
            }
        }
        (self.outputs, self.ran) = (outputs, Some(id));
        self.send_store_requests(sender);
        self.set_timer(id);
    }
}
