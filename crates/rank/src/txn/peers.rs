//! Connections to the other ranks. Each rank dials for its own requests, and answers come back the same way.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use rankfs_proto::{Epoch, Identity, Instant, RankId, Role, control::Control, machine::Conn, mark};

use super::{PeerMessage, Transactions};
use crate::{
    context::Context,
    outbox::Link,
    tasks::{BackgroundTask, Goal, Task, Wait, Work},
};

const PING_AFTER: Duration = Duration::from_millis(500);
const GIVE_UP_AFTER: Duration = Duration::from_secs(3);

pub struct Peers {
    dialed: BTreeMap<RankId, Peer>,
    /// The last connection to each of these has failed.
    lost: BTreeSet<RankId>,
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
        Peers { dialed: BTreeMap::new(), lost: BTreeSet::new(), next_dial: first_dial }
    }

    pub fn is_up(&self, rank: RankId) -> bool {
        self.dialed.get(&rank).is_some_and(|peer| peer.up)
    }
}

impl Transactions {
    /// Whether the peer is there now. If not, `Wait::Peer` ends when it is.
    pub fn reach(&mut self, cx: &mut Context, rank: RankId) -> bool {
        self.dial_peer(cx, rank);
        self.peers.is_up(rank)
    }

    /// Whether the peer is known not to be there, unlike one that is being dialed for the first time.
    pub fn is_down(&mut self, cx: &mut Context, rank: RankId) -> bool {
        self.dial_peer(cx, rank).is_none() || self.peers.lost.contains(&rank)
    }

    /// Runs the task afresh when the peer is there. A retired one never will be: only stale rows can name it.
    pub(super) fn await_peer(&mut self, cx: &mut Context, rank: RankId, mut task: Task) {
        if cx.has_retired(rank) {
            return cx.retry(task);
        }
        // A rank has one such task at a time, and its other deleted files must not wait.
        if let Goal::Background(BackgroundTask { work: Work::Purge(purging), .. }) = &mut task.goal {
            if self.is_down(cx, rank) {
                purging.do_without(rank);
            }
            return cx.retry(task);
        }
        task.remote = Default::default();
        cx.tasks.park(Wait::Peer(rank), task);
    }

    /// A message to a peer that is down is dropped: `remind` repeats those that matter.
    pub fn send_to_peer(&mut self, cx: &mut Context, rank: RankId, message: PeerMessage) {
        let Some(conn) = self.dial_peer(cx, rank) else { return };
        match message {
            // A peer's locks should not wait for this rank's store any longer than they must.
            PeerMessage::Decide { .. } | PeerMessage::Ask { .. } => cx.send_without_lease(conn, message),
            _ => cx.send(conn, message),
        }
    }

    /// The same, once all that has been journaled so far is durable.
    pub fn send_when_durable(&mut self, cx: &mut Context, rank: RankId, message: PeerMessage) {
        if let Some(conn) = self.dial_peer(cx, rank) {
            cx.send_after(cx.db.submitted(), conn, message);
        }
    }

    pub(super) fn dial_peer(&mut self, cx: &mut Context, rank: RankId) -> Option<Conn> {
        if let Some(peer) = self.peers.dialed.get(&rank) {
            return peer.conn;
        }
        let slot = cx.map.ranks.get(usize::from(rank)).filter(|_| !cx.has_retired(rank))?;
        let (epoch, address) = (slot.epoch, slot.holder.as_ref()?.address.clone());
        let conn = Conn::Dialed(self.peers.next_dial);
        self.peers.next_dial += 1;
        self.peers.dialed.insert(rank, Peer { conn: Some(conn), up: false, heard: cx.now.instant });
        cx.outbox.dial(conn, address, Link::Peer(rank, epoch));
        cx.send_without_lease(
            conn,
            Control::PeerHello { from: cx.id, from_epoch: cx.epoch, to: rank, to_epoch: epoch },
        );
        cx.outbox.send_at_once(conn, PeerMessage::Ping);
        Some(conn)
    }

    pub fn peer_hello(
        &mut self,
        cx: &mut Context,
        conn: Conn,
        identity: &Identity,
        from: (RankId, Epoch),
        to: (RankId, Epoch),
    ) {
        let allowed = identity.role == Role::Server && !cx.map.revoked.contains(&identity.name);
        if allowed && to == (cx.id, cx.epoch) && !self.is_deposed(cx, from.0, from.1) {
            cx.outbox.set_link(conn, Link::Peer(from.0, from.1));
        } else {
            self.close(cx, conn);
        }
    }

    pub fn close(&mut self, cx: &mut Context, conn: Conn) {
        if let Some(Link::Peer(rank, _)) = cx.outbox.close(conn) {
            self.peer_lost(cx, rank, conn);
        }
    }

    pub fn is_up(&self, rank: RankId) -> bool {
        self.peers.is_up(rank)
    }

    pub(super) fn epoch_dialed(&self, cx: &Context, rank: RankId) -> Option<Epoch> {
        let link = cx.outbox.link(self.peers.dialed.get(&rank)?.conn?)?;
        if let Link::Peer(_, epoch) = link { Some(*epoch) } else { None }
    }

    fn is_deposed(&self, cx: &Context, rank: RankId, epoch: Epoch) -> bool {
        cx.has_retired(rank) || cx.map.ranks.get(usize::from(rank)).is_some_and(|slot| epoch < slot.epoch)
    }

    pub(super) fn heard_from_peer(&mut self, cx: &mut Context, rank: RankId, conn: Conn) {
        let Some(peer) = self.peers.dialed.get_mut(&rank).filter(|peer| peer.conn == Some(conn)) else {
            return;
        };
        peer.heard = cx.now.instant;
        if !std::mem::replace(&mut peer.up, true) {
            self.peers.lost.remove(&rank);
            self.remind(cx, Some(rank));
            cx.tasks.wake(Wait::Peer(rank));
        }
    }

    pub fn peer_lost(&mut self, cx: &mut Context, rank: RankId, conn: Conn) {
        let Some(peer) = self.peers.dialed.get_mut(&rank).filter(|peer| peer.conn == Some(conn)) else {
            return;
        };
        (peer.conn, peer.up) = (None, false);
        self.peers.lost.insert(rank);
        self.abort_awaiting(cx, rank);
        self.abandon_fetches(cx, rank);
    }

    /// Drops every connection with a deposed holder, and turns to its successor.
    pub fn follow_map(&mut self, cx: &mut Context) {
        let stale = cx.outbox.links().filter(
            |(_, link)| matches!(**link, Link::Peer(rank, epoch) if self.is_deposed(cx, rank, epoch)),
        );
        for conn in stale.map(|(conn, _)| conn).collect::<Vec<_>>() {
            mark!("rank: drops a deposed peer");
            self.close(cx, conn);
        }
        self.peers.dialed.retain(|_, peer| peer.conn.is_some());
        (0..cx.map.ranks.len() as RankId).for_each(|rank| cx.tasks.wake(Wait::Peer(rank)));
        self.remind(cx, None);
    }

    /// Keeps the connections honest, and lets failed ones be dialed again.
    pub fn check_peers(&mut self, cx: &mut Context) {
        let now = cx.now.instant;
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
                    cx.tasks.wake(Wait::Peer(rank));
                }
                Some(conn) if silence >= GIVE_UP_AFTER => self.close(cx, conn),
                Some(conn) if up && silence >= PING_AFTER => cx.outbox.send_at_once(conn, PeerMessage::Ping),
                Some(_) => {}
            }
        }
    }

    pub fn lacks_a_peer(&mut self, cx: &mut Context) -> bool {
        let id = cx.id;
        cx.map.clone().serving().any(|rank| rank != id && !self.reach(cx, rank))
    }
}
