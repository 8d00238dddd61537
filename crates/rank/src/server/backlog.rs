//! Where a connection stays until the rank that its hello names is ready for it.
//!
//! Clients hear of a new holder as soon as it does, so their uploads overlap its replay. Most have made their
//! handshakes long before, on connections that wait here as spares.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use rankfs_proto::{
    Identity, Instant, Message, Role,
    control::{Control, RankMap, Seat},
    machine::{Conn, Effect, Event},
    mark,
    session::{ToClient, ToRank},
};

use super::Out;
use crate::RankDone;

/// Past a bound the connection is closed, and the client tries again later.
const MAX_GUESTS: usize = 128 << 10;
const MAX_BYTES: usize = 1 << 30;
const MAX_GUEST_BYTES: usize = 32 << 20;
/// A credential that is confined to a path has this share of the bytes.
const MAX_CONFINED_BYTES: usize = MAX_BYTES / 8;
/// Every connection begins here. So any credential with limits has at most this many bytes for each that is still free.
const BYTES_PER_FREE_BYTE: usize = 3;
/// Each of its guests counts as this much, so that it runs out of bytes before others run out of places.
const GUEST_BYTES: usize = MAX_BYTES / MAX_GUESTS;
/// The rank is given this much between two looks at the timers.
const SLICE_BYTES: usize = 256 << 10;
/// And this much while it lacks more than so many of its sessions. A busy rank's turn takes milliseconds whatever it is given,
/// so with small slices the last of thousands of clients would wait for seconds, and with it all that its read grants cover.
/// See journal 585.
const STORM_SLICE_BYTES: usize = 2 << 20;
const STORM_FROM_SESSIONS: usize = 128;
/// For a hello, and for a map that bears it out.
const PATIENCE: Duration = Duration::from_secs(30);

struct Guest {
    /// None once the rank has been told of the connection.
    peer: Option<Identity>,
    /// Its credential, if that has limits.
    limited: Option<String>,
    is_confined: bool,
    since: Instant,
    /// A client keeps it in case of a takeover, so it may wait for its hello for ever.
    is_spare: bool,
    wants: Option<Seat>,
    messages: VecDeque<(Message, usize)>,
    bytes: usize,
}

/// What the guests hold.
#[derive(Default)]
struct Bytes {
    total: usize,
    by_limited: BTreeMap<String, usize>,
}

impl Bytes {
    /// Returns whether it is within every bound.
    fn add(&mut self, guest: &mut Guest, bytes: usize) -> bool {
        guest.bytes += bytes;
        self.total += bytes;
        let share = guest.limited.as_ref().map_or(0, |name| {
            *self.by_limited.entry(name.clone()).and_modify(|share| *share += bytes).or_insert(bytes)
        });
        guest.bytes <= MAX_GUEST_BYTES
            && MAX_BYTES.checked_sub(self.total).is_some_and(|free| share <= BYTES_PER_FREE_BYTE * free)
            && (share <= MAX_CONFINED_BYTES || !guest.is_confined)
    }

    fn remove(&mut self, guest: &mut Guest, bytes: usize) {
        guest.bytes -= bytes;
        self.total -= bytes;
        if let Some(share) = guest.limited.as_ref().and_then(|name| self.by_limited.get_mut(name)) {
            *share -= bytes;
        }
    }
}

#[derive(Default)]
pub struct Backlog {
    guests: BTreeMap<Conn, Guest>,
    bytes: Bytes,
    map: Arc<RankMap>,
    /// What this server holds or is replaying.
    seat: Option<Seat>,
    /// The guests that want `seat`. It may name some that have left.
    queue: VecDeque<Conn>,
}

impl Backlog {
    pub fn has(&self, conn: Conn) -> bool {
        self.guests.contains_key(&conn)
    }

    pub fn has_backlog(&self) -> bool {
        !self.queue.is_empty()
    }

    pub fn enter(&mut self, now: Instant, conn: Conn, peer: Identity, out: &mut Out) {
        let (limited, is_confined) = (peer.is_limited().then(|| peer.name.clone()), peer.path.is_some());
        let mut guest = Guest {
            peer: Some(peer),
            limited,
            is_confined,
            since: now,
            is_spare: false,
            wants: None,
            messages: [].into(),
            bytes: 0,
        };
        let bytes = match guest.limited {
            // Its share is the smaller, and must have room for a site's nodes.
            Some(_) if is_confined => GUEST_BYTES / 2,
            Some(_) => GUEST_BYTES,
            None => 0,
        };
        let has_room = self.bytes.add(&mut guest, bytes) && self.guests.len() < MAX_GUESTS;
        self.guests.insert(conn, guest);
        if !has_room {
            self.turn_away(conn, out);
        }
    }

    pub fn remove(&mut self, conn: Conn) {
        if let Some(mut guest) = self.guests.remove(&conn) {
            let bytes = guest.bytes;
            self.bytes.remove(&mut guest, bytes);
        }
    }

    /// Lets go of a connection that has not said hello, and says whose it was.
    pub fn take_newcomer(&mut self, conn: Conn) -> Option<Identity> {
        let peer = self.guests.get(&conn).filter(|guest| guest.wants.is_none())?.peer.clone();
        self.remove(conn);
        peer
    }

    /// Lets go of a connection that has not said hello, if it is a server's whose credential stands.
    pub fn take_server(&mut self, conn: Conn) -> bool {
        let peer = self.guests.get(&conn).and_then(|guest| guest.peer.as_ref());
        peer.is_some_and(|peer| peer.role == Role::Server && !self.map.revoked.contains(&peer.name))
            && self.take_newcomer(conn).is_some()
    }

    pub fn keep_as_spare(&mut self, conn: Conn) {
        self.guests.entry(conn).and_modify(|guest| guest.is_spare = true);
    }

    fn turn_away(&mut self, conn: Conn, out: &mut Out) {
        self.remove(conn);
        out.push(Effect::Close { conn });
    }

    pub fn hear(&mut self, conn: Conn, message: Message, out: &mut Out) {
        let Some(guest) = self.guests.get_mut(&conn) else { return };
        let greeting = guest.wants.is_none();
        guest.wants = guest.wants.or_else(|| seat_named(guest.peer.as_ref()?.role, &message));
        if let Message::ToRank(ToRank::Renew { sent, .. }) = message {
            // A client should not give up on a long replay.
            out.push(Effect::Send { conn, message: ToClient::Renewed { sent, lease: None }.into() });
            // It takes that answer to show that it has missed no census. So a census must not count all its renewals.
            let is_renewal = |(it, _): &(Message, _)| matches!(it, Message::ToRank(ToRank::Renew { .. }));
            let last = guest.messages.iter().rposition(is_renewal);
            if let Some((_, bytes)) = last.and_then(|place| guest.messages.remove(place)) {
                self.bytes.remove(guest, bytes);
            }
        }
        let bytes = weight(&message);
        guest.messages.push_back((message, bytes));
        if !self.bytes.add(guest, bytes) || guest.wants.is_none() {
            tracing::debug!(?conn, "closing a connection that has no hello, or has sent too much to hold");
            self.turn_away(conn, out);
        } else if greeting {
            self.place(conn, out);
        }
    }

    /// Queues a guest, turns it away, or leaves it to wait for a newer map.
    fn place(&mut self, conn: Conn, out: &mut Out) {
        let Some(Guest { peer, wants: Some((rank, epoch)), .. }) = self.guests.get(&conn) else { return };
        if let Some(peer) = peer.as_ref().filter(|peer| self.map.revoked.contains(&peer.name)) {
            let reason = format!("the credential `{}` has been revoked", peer.name);
            out.push(Effect::Send { conn, message: ToClient::Refused { reason }.into() });
            self.turn_away(conn, out);
        } else if self.seat == Some((*rank, *epoch)) {
            // Peers go first, as resolve comes before reconnect. So does one that is half fed.
            match peer {
                Some(peer) if peer.role != Role::Server => self.queue.push_back(conn),
                _ => self.queue.push_front(conn),
            }
        } else if self.map.ranks.get(usize::from(*rank)).is_some_and(|slot| slot.epoch >= *epoch) {
            self.turn_away(conn, out);
        } else {
            mark!("server: a hello came before the map that it relies on");
        }
    }

    /// Looks at every guest again.
    pub fn review(&mut self, map: Arc<RankMap>, seat: Option<Seat>, out: &mut Out) {
        (self.map, self.seat) = (map, seat);
        self.queue.clear();
        for conn in self.guests.keys().copied().collect::<Vec<_>>() {
            self.place(conn, out);
        }
    }

    pub fn set_seat(&mut self, seat: Option<Seat>, out: &mut Out) {
        if seat != self.seat {
            self.review(self.map.clone(), seat, out);
        }
    }

    pub fn expire(&mut self, now: Instant, out: &mut Out) {
        // A spare's time begins with its hello, or with the revocation of its credential.
        for guest in self.guests.values_mut().filter(|guest| guest.is_spare && guest.wants.is_none()) {
            if guest.peer.as_ref().is_some_and(|peer| !self.map.revoked.contains(&peer.name)) {
                guest.since = now;
            }
        }
        let expected = |guest: &Guest| guest.wants.is_some() && guest.wants == self.seat;
        let late = self.guests.iter().filter(|(_, guest)| now - guest.since > PATIENCE && !expected(guest));
        for conn in late.map(|(conn, _)| *conn).collect::<Vec<_>>() {
            self.turn_away(conn, out);
        }
        // Clients that keep redialing through a long replay must not grow the queue.
        if self.queue.len() > 2 * self.guests.len() {
            self.queue.retain(|conn| self.guests.contains_key(conn));
        }
    }

    /// Gives the rank one slice. A connection leaves the backlog with the last of its messages.
    pub fn feed(&mut self, absent_sessions: usize, mut deliver: impl FnMut(Event<RankDone>)) {
        let slice = if absent_sessions > STORM_FROM_SESSIONS { STORM_SLICE_BYTES } else { SLICE_BYTES };
        let target = self.bytes.total.saturating_sub(slice);
        while let Some(&conn) = self.queue.front() {
            if let Some(guest) = self.guests.get_mut(&conn) {
                guest.peer.take().into_iter().for_each(|peer| deliver(Event::Accepted { conn, peer }));
                while let Some((message, bytes)) = guest.messages.pop_front() {
                    self.bytes.remove(guest, bytes);
                    deliver(Event::Message { conn, message });
                    if self.bytes.total <= target && !guest.messages.is_empty() {
                        return;
                    }
                }
            }
            self.remove(conn);
            self.queue.pop_front();
            if self.bytes.total <= target {
                return;
            }
        }
    }
}

/// None unless it is the hello for that role.
fn seat_named(role: Role, message: &Message) -> Option<Seat> {
    match (role, message) {
        (Role::Client | Role::Admin, Message::ToRank(ToRank::Hello(hello))) => {
            Some((hello.rank, hello.epoch))
        }
        (Role::Server, Message::Control(control)) => match **control {
            Control::PeerHello { to, to_epoch, .. } => Some((to, to_epoch)),
            _ => None,
        },
        _ => None,
    }
}

/// About how much memory a message holds. One that is out of bounds is too much for any guest, and so is one that the
/// rank would not take, since nothing bounds what that holds.
fn weight(message: &Message) -> usize {
    let held = match message {
        Message::ToRank(message) => message.check().ok(),
        Message::Peer(bytes) => Some(bytes.len()),
        Message::Control(control) => {
            matches!(**control, Control::PeerHello { .. }).then_some(size_of::<Control>())
        }
        Message::ToClient(_) | Message::ToWitness(_) | Message::FromWitness(_) => None,
    };
    size_of::<Message>() + held.unwrap_or(MAX_GUEST_BYTES)
}
