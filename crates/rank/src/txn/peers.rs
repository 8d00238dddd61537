//! Connections to the other ranks. Each rank dials for its own requests, and answers come back the same way.

use std::{collections::BTreeMap, time::Duration};

use rankfs_proto::{
    Epoch, Identity, Instant, RankId, Role,
    control::Control,
    machine::{Conn, Effect},
    mark,
};

use super::PeerMessage;
use crate::{
    Rank,
    rank::Link,
    tasks::{Task, Wait},
};

const PING_AFTER: Duration = Duration::from_millis(500);
const GIVE_UP_AFTER: Duration = Duration::from_secs(3);

pub struct Peers {
    dialed: BTreeMap<RankId, Peer>,
    next_dial: u64,
}

struct Peer {
    /// None between a failure and the next attempt.
    conn: Option<Conn>,
    /// It has answered on this connection, so it has replayed its journal.
    up: bool,
    heard: Instant,
}

impl Peers {
    pub fn new(first_dial: u64) -> Peers {
        Peers { dialed: BTreeMap::new(), next_dial: first_dial }
    }

    pub fn is_up(&self, rank: RankId) -> bool {
        self.dialed.get(&rank).is_some_and(|peer| peer.up)
    }
}

impl Rank {
    /// Whether the peer is there now. If not, `Wait::Peer` ends when it is.
    pub(crate) fn reach(&mut self, rank: RankId) -> bool {
        self.dial_peer(rank);
        self.peers.is_up(rank)
    }

    /// Runs the task afresh when the peer is there. A retired one never will be: only stale rows can name it.
    pub(super) fn await_peer(&mut self, rank: RankId, mut task: Task) {
        if self.has_retired(rank) {
            return self.retry(task);
        }
        task.remote = Default::default();
        self.tasks.park(Wait::Peer(rank), task);
    }

    /// A message to a peer that is down is dropped: `remind` repeats those that matter.
    pub(crate) fn send_to_peer(&mut self, rank: RankId, message: PeerMessage) {
        let Some(conn) = self.dial_peer(rank) else { return };
        match message {
            // A peer's locks should not wait for this rank's store any longer than they must.
            PeerMessage::Decide { .. } | PeerMessage::Ask { .. } => self.send_without_lease(conn, message),
            _ => self.send(conn, message),
        }
    }

    pub(super) fn dial_peer(&mut self, rank: RankId) -> Option<Conn> {
        if let Some(peer) = self.peers.dialed.get(&rank) {
            return peer.conn;
        }
        let slot = self.map.ranks.get(usize::from(rank)).filter(|_| !self.has_retired(rank))?;
        let (epoch, address) = (slot.epoch, slot.holder.as_ref()?.address.clone());
        let conn = Conn::Dialed(self.peers.next_dial);
        self.peers.next_dial += 1;
        self.peers.dialed.insert(rank, Peer { conn: Some(conn), up: false, heard: self.now.instant });
        self.links.insert(conn, Link::Peer(rank, epoch));
        self.out.push(Effect::Dial { conn, address, role: Role::Server });
        self.send_without_lease(
            conn,
            Control::PeerHello { from: self.id, from_epoch: self.epoch, to: rank, to_epoch: epoch },
        );
        self.send_sign_of_life(conn, PeerMessage::Ping);
        Some(conn)
    }

    pub(crate) fn peer_hello(
        &mut self,
        conn: Conn,
        identity: &Identity,
        from: (RankId, Epoch),
        to: (RankId, Epoch),
    ) {
        let allowed = identity.role == Role::Server && !self.map.revoked.contains(&identity.name);
        if allowed && to == (self.id, self.epoch) && !self.is_deposed(from.0, from.1) {
            self.links.insert(conn, Link::Peer(from.0, from.1));
        } else {
            self.close(conn);
        }
    }

    fn is_deposed(&self, rank: RankId, epoch: Epoch) -> bool {
        self.has_retired(rank) || self.map.ranks.get(usize::from(rank)).is_some_and(|slot| epoch < slot.epoch)
    }

    pub(super) fn heard_from_peer(&mut self, rank: RankId, conn: Conn) {
        let Some(peer) = self.peers.dialed.get_mut(&rank).filter(|peer| peer.conn == Some(conn)) else {
            return;
        };
        peer.heard = self.now.instant;
        if !std::mem::replace(&mut peer.up, true) {
            self.remind(Some(rank));
            self.tasks.wake(Wait::Peer(rank));
        }
    }

    pub(crate) fn peer_lost(&mut self, rank: RankId, conn: Conn) {
        let Some(peer) = self.peers.dialed.get_mut(&rank).filter(|peer| peer.conn == Some(conn)) else {
            return;
        };
        (peer.conn, peer.up) = (None, false);
        self.abort_awaiting(rank);
        self.abandon_fetches(rank);
    }

    /// Drops every connection with a deposed holder, and turns to its successor.
    pub(crate) fn follow_map(&mut self) {
        let stale = self
            .links
            .iter()
            .filter(|(_, link)| matches!(**link, Link::Peer(rank, epoch) if self.is_deposed(rank, epoch)));
        for conn in stale.map(|(&conn, _)| conn).collect::<Vec<_>>() {
            mark!("rank: drops a deposed peer");
            self.close(conn);
        }
        self.peers.dialed.retain(|_, peer| peer.conn.is_some());
        (0..self.map.ranks.len() as RankId).for_each(|rank| self.tasks.wake(Wait::Peer(rank)));
        self.remind(None);
    }

    /// Keeps the connections honest, and lets failed ones be dialed again.
    pub(crate) fn check_peers(&mut self) {
        let now = self.now.instant;
        let peers: Vec<_> = self
            .peers
            .dialed
            .iter()
            .map(|(&rank, peer)| (rank, peer.conn, peer.up, now - peer.heard))
            .collect();
        for (rank, conn, up, silence) in peers {
            match conn {
                None => {
                    self.peers.dialed.remove(&rank);
                    self.tasks.wake(Wait::Peer(rank));
                }
                Some(conn) if silence >= GIVE_UP_AFTER => self.close(conn),
                Some(conn) if up && silence >= PING_AFTER => self.send_sign_of_life(conn, PeerMessage::Ping),
                Some(_) => {}
            }
        }
    }

    pub(crate) fn lacks_a_peer(&mut self) -> bool {
        let id = self.id;
        self.map.clone().serving().any(|rank| rank != id && !self.reach(rank))
    }
}
