//! A server's connections to the monitors.
//!
//! A monitor takes a closed connection for a death. So a connection that has gone quiet is never
//! closed until another has been answered: the fault may be the monitor's. The same goes for a connection to an address
//! that the rank map no longer lists.

use std::time::Duration;

use rankfs_proto::{
    Instant, Role,
    control::{Beacon, ClientWait, Control, MonitorList, RankMap},
    machine::{Conn, Effect},
};

use super::Out;

/// Lower numbers are the monitors'. Each term as a holder dials from a multiple of this.
pub const DIALS_PER_TERM: u64 = 1 << 32;
const QUIET: Duration = Duration::from_secs(2);

#[derive(Default)]
struct Link {
    current: Option<Dialed>,
    /// The monitor has spoken on `current`.
    answered: bool,
    /// To replace `current`, if it is answered.
    trial: Option<Dialed>,
    next_trial: Instant,
    heard_at: Option<Instant>,
    /// How often it has been dialed since it was last heard.
    tries: u32,
}

struct Dialed {
    conn: Conn,
    address: String,
}

impl Link {
    fn conns(&self) -> impl Iterator<Item = Conn> {
        self.current.iter().chain(&self.trial).map(|dialed| dialed.conn)
    }

    fn leads_to(&self, address: &str) -> bool {
        self.current.as_ref().is_some_and(|dialed| dialed.address == address)
    }
}

pub struct Monitors {
    list: MonitorList,
    /// Indexed like the list. Any further ones are to monitors that have left it, and last until those hang up.
    links: Vec<Link>,
    next_dial: u64,
    last_heard: Option<Instant>,
}

impl Monitors {
    pub fn new(addresses: Vec<String>) -> Monitors {
        let links = addresses.iter().map(|_| Link::default()).collect();
        Monitors { list: MonitorList::new(addresses), links, next_dial: 0, last_heard: None }
    }

    pub fn follow(&mut self, map: &RankMap) {
        if !self.list.follow(map) {
            return;
        }
        let addresses = self.list.addresses();
        self.links.resize_with(self.links.len().max(addresses.len()), Link::default);
        // A monitor that has only changed its place must not count twice.
        for (index, address) in addresses.iter().enumerate() {
            if let Some(before) = self.links.iter().position(|link| link.leads_to(address)) {
                self.links.swap(index, before);
            }
        }
    }

    pub fn owns(conn: Conn) -> bool {
        matches!(conn, Conn::Dialed(number) if number < DIALS_PER_TERM)
    }

    pub fn any_heard(&self, now: Instant) -> bool {
        self.last_heard.is_some_and(|at| now - at < QUIET)
    }

    pub fn most_heard(&self, now: Instant) -> bool {
        let listed = &self.links[..self.list.addresses().len()];
        let heard = listed.iter().filter(|link| link.heard_at.is_some_and(|at| now - at < QUIET));
        2 * heard.count() > listed.len()
    }

    pub fn any_connected(&self) -> bool {
        self.links.iter().any(|link| link.answered)
    }

    pub fn index_of(&self, conn: Conn) -> Option<usize> {
        self.links.iter().position(|link| link.conns().any(|its| its == conn))
    }

    pub fn heard(&mut self, now: Instant, conn: Conn, out: &mut Out) {
        self.last_heard = Some(now);
        let Some(index) = self.index_of(conn) else { return };
        let link = &mut self.links[index];
        if let Some(trial) = link.trial.take_if(|trial| trial.conn == conn) {
            out.extend(link.current.replace(trial).map(|Dialed { conn, .. }| Effect::Close { conn }));
        }
        (link.answered, link.heard_at, link.tries) = (true, Some(now), 0);
        // At any other address, the trials of the listed one go on.
        if self.list.addresses().get(index).is_some_and(|listed| link.leads_to(listed)) {
            link.next_trial = now + QUIET;
        }
    }

    /// Says whether it was a working connection, and so is worth dialing again at once.
    pub fn closed(&mut self, conn: Conn) -> bool {
        let Some(link) = self.index_of(conn).map(|index| &mut self.links[index]) else { return false };
        if link.trial.take_if(|trial| trial.conn == conn).is_some() {
            return false;
        }
        link.current = link.trial.take();
        std::mem::take(&mut link.answered)
    }

    pub fn pass_on(&self, wait: ClientWait, out: &mut Out) {
        self.tell_all(Control::Waiting(Some(wait.printable())), out);
    }

    /// Those that have answered.
    pub fn tell_all(&self, message: Control, out: &mut Out) {
        for current in self.links.iter().filter(|link| link.answered).flat_map(|link| &link.current) {
            out.push(Effect::Send { conn: current.conn, message: message.clone().into() });
        }
    }

    pub fn send(&mut self, now: Instant, beacon: &Beacon, out: &mut Out) {
        for (index, link) in self.links.iter_mut().enumerate() {
            if index < self.list.addresses().len() && (link.current.is_none() || now >= link.next_trial) {
                let (conn, address) =
                    (Conn::Dialed(self.next_dial), self.list.address(index, link.tries).clone());
                (self.next_dial, link.tries) = (self.next_dial + 1, link.tries.wrapping_add(1));
                let place = if link.current.is_none() { &mut link.current } else { &mut link.trial };
                let replaced = place.replace(Dialed { conn, address: address.clone() });
                out.extend(replaced.map(|Dialed { conn, .. }| Effect::Close { conn }));
                out.push(Effect::Dial { conn, address, role: Role::Monitor });
                link.next_trial = now + QUIET;
            }
            for conn in link.conns() {
                out.push(Effect::Send { conn, message: Control::Beacon(Box::new(beacon.clone())).into() });
            }
        }
    }
}
