//! Connections as TCP gives them: in order, held up by a partition, and losing only a suffix.

use std::collections::VecDeque;

use rankfs_proto::{Instant, Message, Role, machine::Conn, time::PATH_TIMEOUT};

use super::{Due, NodeId, Watcher, World, process::Input, store::Sender};
use crate::dice::{micros, millis, seconds};

/// One side of a link: 0 dialed, and 1 accepted.
#[derive(Clone, Copy, Debug)]
pub struct End {
    link: usize,
    side: usize,
}

impl End {
    fn other(self) -> End {
        End { side: 1 - self.side, ..self }
    }
}

/// What a firewall does with the packets for a port.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Barrier {
    Drops,
    Refuses,
    /// It resets each connection after its first message.
    Truncates,
}

pub struct Socket {
    owner: Sender,
    /// None until accepted, and once closed.
    conn: Option<Conn>,
    incoming: VecDeque<Packet>,
    last_arrival: Instant,
    /// What the far end sends now is lost.
    severed: bool,
}

enum Packet {
    Open(Role),
    Message(Box<Message>),
    Close,
}

impl Socket {
    fn new(owner: Sender, conn: Option<Conn>) -> Socket {
        Socket { owner, conn, incoming: VecDeque::new(), last_arrival: Instant(0), severed: false }
    }
}

impl<W: Watcher> World<W> {
    fn socket(&mut self, end: End) -> &mut Socket {
        &mut self.links[end.link][end.side]
    }

    pub(super) fn dial(&mut self, from: Sender, conn: Conn, address: &str, role: Role) {
        let to = self.nodes.iter().position(|node| node.name == address);
        let to = to.unwrap_or_else(|| panic!("dialed {address}, which was never anyone's address"));
        let end = End { link: self.links.len(), side: 0 };
        self.links.push([Socket::new(from, Some(conn)), Socket::new(Sender { node: to, life: 0 }, None)]);
        let reused = self.nodes[from.node].conns.insert(conn, end).is_some();
        assert!(!reused, "{conn:?} was dialed twice");
        self.transmit(end.other(), Packet::Open(role));
        self.after(seconds(3), Due::DialTimeout(end));
    }

    pub(super) fn send(&mut self, from: NodeId, conn: Conn, message: Box<Message>) {
        let Some(&end) = self.nodes[from].conns.get(&conn) else { return };
        let to = self.socket(end.other()).owner.node;
        if self.trace.is_on() {
            let text = format!("-> {} #{}: {}", self.nodes[to].name, end.link, W::describe(&message));
            self.note(from, format_args!("{text}"));
        }
        self.watcher.sent(self.now, (from, to, end.link), &message);
        self.transmit(end.other(), Packet::Message(message));
        let is_client = matches!(self.nodes[from].identity.role, Role::Client | Role::Admin);
        if is_client && self.weather.paths_time_out && !self.has_path(end) {
            self.after(PATH_TIMEOUT, Due::PathTimeout(end));
        }
    }

    /// Whether what is sent would be acknowledged.
    fn has_path(&mut self, end: End) -> bool {
        let (near, far) = (self.socket(end).owner.node, self.socket(end.other()).owner.node);
        !self.is_cut(near, far) && !self.is_cut(far, near) && !self.meets(end, Barrier::Drops)
    }

    fn meets(&self, end: End, barrier: Barrier) -> bool {
        let [dialer, listener] = &self.links[end.link];
        self.barriers.contains(&(dialer.owner.node, listener.owner.node, barrier))
    }

    /// A client's kernel gives the connection up. The far end finds out when it next sends.
    pub(super) fn time_out_path(&mut self, end: End) {
        if self.socket(end).conn.is_some() && !self.has_path(end) {
            self.sever(end.other());
            self.sever(end);
            self.hang_up(end);
        }
    }

    pub(super) fn close(&mut self, node: NodeId, conn: Conn) {
        let Some(end) = self.nodes[node].conns.remove(&conn) else { return };
        self.note(node, format_args!("closes #{}", end.link));
        self.socket(end).conn = None;
        self.transmit(end.other(), Packet::Close);
    }

    fn transmit(&mut self, to: End, packet: Packet) {
        let path = (self.socket(to.other()).owner.node, self.socket(to).owner.node);
        let queued_for = self.queues.get(&path).copied().unwrap_or_default();
        let earliest = self.now + queued_for + self.weather.network_delay(&mut self.dice);
        let socket = self.socket(to);
        if !socket.severed {
            socket.last_arrival = socket.last_arrival.max(earliest);
            socket.incoming.push_back(packet);
            let arrival = socket.last_arrival;
            self.at(arrival, Due::Packet(to));
        } else if matches!(packet, Packet::Message(_)) {
            self.reset(to.other());
        }
    }

    /// Tells one end that its connection is gone, after what is already on its way there.
    fn reset(&mut self, end: End) {
        self.socket(end).severed = false;
        self.transmit(end, Packet::Close);
        self.socket(end).severed = true;
    }

    pub(super) fn receive(&mut self, end: End) {
        let (from, owner) = (self.socket(end.other()).owner.node, self.socket(end).owner);
        let opening = matches!(self.socket(end).incoming.front(), Some(Packet::Open(_)));
        if self.is_cut(from, owner.node) || self.meets(end, Barrier::Drops) {
            return self.stall(from, owner.node, Due::Packet(end));
        } else if opening && self.is_cut(owner.node, from) {
            return self.stall(owner.node, from, Due::Packet(end));
        }
        match (self.socket(end).incoming.pop_front(), self.socket(end).conn) {
            (Some(Packet::Open(role)), _) => self.accept(end, from, role),
            (Some(Packet::Message(message)), Some(conn)) => {
                self.watcher.arrived(self.now, (from, owner.node, end.link), &message);
                self.deliver(owner, Input::Message(conn, message));
                if self.meets(end, Barrier::Truncates) {
                    self.socket(end).incoming.clear();
                    [end, end.other()].into_iter().for_each(|end| self.reset(end));
                }
            }
            (Some(Packet::Message(_)), None) => {
                self.socket(end).incoming.clear();
                self.reset(end.other());
            }
            (Some(Packet::Close), _) => self.hang_up(end),
            (None, _) => {}
        }
    }

    fn accept(&mut self, end: End, from: NodeId, role: Role) {
        let to = self.socket(end).owner.node;
        let is_refused = self.meets(end, Barrier::Refuses);
        let node = &mut self.nodes[to];
        if is_refused || node.process.is_none() || node.identity.role != role {
            return self.transmit(end.other(), Packet::Close);
        }
        let (conn, owner) = (Conn::Accepted(end.link as u64), Sender { node: to, life: node.life });
        node.conns.insert(conn, end);
        (self.socket(end).owner, self.socket(end).conn) = (owner, Some(conn));
        self.deliver(owner, Input::Accepted(conn, self.nodes[from].identity.clone()));
    }

    fn hang_up(&mut self, end: End) {
        let Some(conn) = self.socket(end).conn.take() else { return };
        let owner = self.socket(end).owner;
        self.note(owner.node, format_args!("finds #{} closed", end.link));
        self.nodes[owner.node].conns.remove(&conn);
        self.deliver(owner, Input::Closed(conn));
    }

    pub(super) fn time_out_dial(&mut self, end: End) {
        let far = self.socket(end.other());
        if matches!(far.incoming.front(), Some(Packet::Open(_))) {
            far.incoming.clear();
            far.severed = true;
            self.hang_up(end);
        }
    }

    /// Loses some of what is on its way to `end`, and all that follows.
    fn sever(&mut self, end: End) {
        let waiting = self.socket(end).incoming.len();
        let kept = self.dice.below(waiting + 1);
        let socket = self.socket(end);
        let closing = socket.incoming.drain(kept..).any(|packet| matches!(packet, Packet::Close));
        socket.severed = true;
        if closing {
            self.reset(end);
        }
    }

    /// The sockets of a process that has died. If its machine died too, nobody is told until they send.
    pub(super) fn drop_sockets(&mut self, node: NodeId, silently: bool) {
        for end in self.ends_of(node) {
            self.socket(end).conn = None;
            self.sever(end.other());
            if !silently {
                self.reset(end.other());
            }
        }
        self.nodes[node].conns.clear();
    }

    /// Breaks the node's connections to the peers that `chosen` picks. The two ends find out apart.
    pub fn break_connections(&mut self, node: NodeId, mut chosen: impl FnMut(NodeId) -> bool) {
        for end in self.ends_of(node) {
            if chosen(self.socket(end.other()).owner.node) {
                self.note(node, format_args!("FAULT: #{} breaks", end.link));
                for end in [end, end.other()] {
                    self.sever(end);
                    let noticed = self.now + self.dice.any_scale(micros(50), millis(200));
                    self.socket(end).last_arrival = self.socket(end).last_arrival.max(noticed);
                    self.reset(end);
                }
            }
        }
    }

    fn ends_of(&self, node: NodeId) -> Vec<End> {
        self.nodes[node].conns.values().copied().collect()
    }
}
