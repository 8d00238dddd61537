//! A server's connections to the monitors.
//!
//! A monitor takes a closed connection for a death. So a connection that has gone quiet is never
//! closed until another has been answered: the fault may be the monitor's.

use std::time::Duration;

use rankfs_proto::{
    Instant, Role,
    control::{Beacon, ClientWait, Control},
    machine::{Conn, Effect},
};

use super::Out;

/// Lower numbers are the monitors'. Each term as a holder dials from a multiple of this.
pub const DIALS_PER_TERM: u64 = 1 << 32;
const QUIET: Duration = Duration::from_secs(2);

#[derive(Default)]
struct Link {
    address: String,
    current: Option<Conn>,
    /// The monitor has spoken on `current`.
    answered: bool,
    /// To replace `current`, if it is answered.
    trial: Option<Conn>,
    next_trial: Instant,
    heard_at: Option<Instant>,
}

pub struct Monitors {
    links: Vec<Link>,
    next_dial: u64,
    last_heard: Option<Instant>,
}

impl Monitors {
    pub fn new(addresses: Vec<String>) -> Monitors {
        let links = addresses.into_iter().map(|address| Link { address, ..Link::default() }).collect();
        Monitors { links, next_dial: 0, last_heard: None }
    }

    pub fn owns(conn: Conn) -> bool {
        matches!(conn, Conn::Dialed(number) if number < DIALS_PER_TERM)
    }

    pub fn any_heard(&self, now: Instant) -> bool {
        self.last_heard.is_some_and(|at| now - at < QUIET)
    }

    pub fn most_heard(&self, now: Instant) -> bool {
        let heard = self.links.iter().filter(|link| link.heard_at.is_some_and(|at| now - at < QUIET));
        2 * heard.count() > self.links.len()
    }

    pub fn any_connected(&self) -> bool {
        self.links.iter().any(|link| link.answered)
    }

    fn link(&mut self, conn: Conn) -> Option<&mut Link> {
        self.links.iter_mut().find(|link| link.current == Some(conn) || link.trial == Some(conn))
    }

    pub fn heard(&mut self, now: Instant, conn: Conn, out: &mut Out) {
        self.last_heard = Some(now);
        let Some(link) = self.link(conn) else { return };
        if link.trial.take_if(|trial| *trial == conn).is_some() {
            out.extend(link.current.replace(conn).map(|conn| Effect::Close { conn }));
        }
        (link.answered, link.heard_at) = (true, Some(now));
        link.next_trial = now + QUIET;
    }

    /// Says whether it was a working connection, and so is worth dialing again at once.
    pub fn closed(&mut self, conn: Conn) -> bool {
        let Some(link) = self.link(conn) else { return false };
        if link.trial.take_if(|trial| *trial == conn).is_some() {
            return false;
        }
        link.current = link.trial.take();
        std::mem::take(&mut link.answered)
    }

    pub fn pass_on(&self, wait: ClientWait, out: &mut Out) {
        let message = Control::Waiting(Some(wait.printable()));
        for conn in self.links.iter().filter(|link| link.answered).filter_map(|link| link.current) {
            out.push(Effect::Send { conn, message: message.clone().into() });
        }
    }

    pub fn send(&mut self, now: Instant, beacon: &Beacon, out: &mut Out) {
        for link in &mut self.links {
            if link.current.is_none() || now >= link.next_trial {
                let conn = Conn::Dialed(self.next_dial);
                self.next_dial += 1;
                let place = if link.current.is_none() { &mut link.current } else { &mut link.trial };
                out.extend(place.replace(conn).map(|conn| Effect::Close { conn }));
                out.push(Effect::Dial { conn, address: link.address.clone(), role: Role::Monitor });
                link.next_trial = now + QUIET;
            }
            for conn in link.current.into_iter().chain(link.trial) {
                out.push(Effect::Send { conn, message: Control::Beacon(Box::new(beacon.clone())).into() });
            }
        }
    }
}
