//! Who has answered at the addresses that the machine has dialed, and whether they may still be trusted.
//!
//! A daemon has the list of revocations. A client has not, so it names its monitors to the servers that it reaches, and
//! those say if one is revoked.

use std::{collections::BTreeSet, time::Duration};

use rankfs_proto::{
    Identity, Instant, Role,
    control::Control,
    machine::{Conn, Effect, Machine},
};
use rustc_hash::FxHashMap;

const REVIEW_EVERY: Duration = Duration::from_secs(1);
/// A monitor that its peers hear cannot be revoked, so one is seldom revoked while a client stays connected to it.
const ASK_AGAIN_EVERY: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Dialed {
    is_client: bool,
    peers: FxHashMap<Conn, Identity>,
    /// The credentials of the monitors that a client has reached, and those of them that a server has called revoked.
    monitors: BTreeSet<String>,
    distrusted: BTreeSet<String>,
    review_at: Instant,
    ask_at: Instant,
}

impl Dialed {
    pub fn new(is_client: bool) -> Dialed {
        Dialed { is_client, ..Dialed::default() }
    }

    fn is_revoked(&self, machine: &impl Machine, peer: &Identity) -> bool {
        machine.knows_revoked(&peer.name) || self.distrusted.contains(&peer.name)
    }

    /// False if nothing may be said to it.
    pub fn admit<M: Machine>(
        &mut self,
        machine: &M,
        conn: Conn,
        peer: Identity,
        out: &mut Vec<Effect<M::Done>>,
    ) -> bool {
        if self.is_revoked(machine, &peer) {
            return false;
        }
        if peer.role == Role::Server {
            self.ask(conn, out);
        } else if self.is_client && self.monitors.insert(peer.name.clone()) {
            self.servers().for_each(|server| self.ask(server, out));
        }
        self.peers.insert(conn, peer);
        true
    }

    fn servers(&self) -> impl Iterator<Item = Conn> {
        self.peers.iter().filter(|(_, peer)| peer.role == Role::Server).map(|(&conn, _)| conn)
    }

    fn ask<T>(&self, conn: Conn, out: &mut Vec<Effect<T>>) {
        let trusted = self.monitors.difference(&self.distrusted).cloned();
        out.extend(trusted.map(|name| Effect::Send { conn, message: Control::GuidedBy(name).into() }));
    }

    /// False if the message is for the machine.
    pub fn hear<M: Machine>(
        &mut self,
        machine: &M,
        conn: Conn,
        control: &Control,
        out: &mut Vec<Effect<M::Done>>,
    ) -> bool {
        match control {
            Control::GuidedBy(name) if machine.knows_revoked(name) => {
                out.push(Effect::Send { conn, message: Control::Distrust(name.clone()).into() })
            }
            Control::Distrust(name)
                if self.monitors.contains(name) && self.servers().any(|it| it == conn) =>
            {
                self.distrusted.insert(name.clone());
                self.review_at = Instant(0);
            }
            Control::GuidedBy(_) | Control::Distrust(_) => {}
            _ => return false,
        }
        true
    }

    /// Returns the connections that must be dropped.
    pub fn review<M: Machine>(
        &mut self,
        now: Instant,
        machine: &M,
        is_open: impl Fn(&Conn) -> bool,
        out: &mut Vec<Effect<M::Done>>,
    ) -> Vec<Conn> {
        if now < self.review_at {
            return Vec::new();
        }
        self.review_at = now + REVIEW_EVERY;
        self.peers.retain(|conn, _| is_open(conn));
        if now >= self.ask_at {
            self.ask_at = now + ASK_AGAIN_EVERY;
            self.servers().take(1).for_each(|server| self.ask(server, out));
        }
        self.peers.iter().filter(|(_, peer)| self.is_revoked(machine, peer)).map(|(&conn, _)| conn).collect()
    }
}
