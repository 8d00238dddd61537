//! The rank's connections, and all that is on its way out.
//!
//! A message may wait here for three things: for a record to be durable, for the holder's lease (`lease.rs`), and, if
//! it is the result of a transaction, for every participant to have applied that.

mod lease;

use std::collections::BTreeMap;

use rankfs_database::{Done, Seq};
use rankfs_namespace::rows::SessionNo;
use rankfs_proto::{
    Epoch, Identity, Instant, Message, RankId, Role, TxnId,
    machine::{Conn, Effect, Job},
    mark,
    session::RequestId,
};
use rustc_hash::FxHashMap;

pub use self::lease::Lease;
use crate::{collector::Collected, ledger::Ledger, quarantine::Incidents, tasks::BackgroundTask};

pub enum RankDone {
    Database(Done<Ledger>),
    Blocks(Collected),
    Incidents(Incidents),
}

/// Who is at the far end of a connection.
pub enum Link {
    /// It has not said hello yet.
    New(Identity),
    Client(SessionNo),
    /// A client whose session is over, and its tombstone.
    Ended(Option<SessionNo>),
    Peer(RankId, Epoch),
}

#[expect(
    clippy::large_enum_variant,
    reason = "messages are the common case, and boxing each would cost more"
)]
pub enum Held {
    Send(Conn, Message),
    /// An early reply has become safe.
    Safe(Conn, RequestId),
    Welcome(SessionNo, Conn),
    /// The session is known to be behind with its revokes, so they may lapse.
    Behind(SessionNo),
    Decided(TxnId),
    /// Its next step must not set out before the other ranks are told that this one has committed.
    Background(Box<BackgroundTask>),
}

#[derive(Default)]
pub struct Outbox {
    links: FxHashMap<Conn, Link>,
    /// With the record that each waits for, and when it was made.
    held: Vec<(Seq, Instant, Held)>,
    /// The results of transactions that must not be told yet, and where to tell each.
    withheld: BTreeMap<(SessionNo, RequestId), Option<Conn>>,
    lease: Lease,
    effects: Vec<Effect<RankDone>>,
}

impl Outbox {
    pub fn link(&self, conn: Conn) -> Option<&Link> {
        self.links.get(&conn)
    }

    pub fn links(&self) -> impl Iterator<Item = (Conn, &Link)> {
        self.links.iter().map(|(&conn, link)| (conn, link))
    }

    pub fn set_link(&mut self, conn: Conn, link: Link) {
        self.links.insert(conn, link);
    }

    pub fn dial(&mut self, conn: Conn, address: String, link: Link) {
        self.links.insert(conn, link);
        self.effects.push(Effect::Dial { conn, address, role: Role::Server });
    }

    /// Returns who was at the far end. The part that deals with them must be told.
    pub fn close(&mut self, conn: Conn) -> Option<Link> {
        self.effects.push(Effect::Close { conn });
        self.closed(conn)
    }

    pub fn closed(&mut self, conn: Conn) -> Option<Link> {
        self.lease.forget(conn);
        self.links.remove(&conn)
    }

    pub fn close_all(self, out: &mut Vec<Effect<RankDone>>) {
        out.extend(self.effects.into_iter().filter(|effect| !matches!(effect, Effect::Run(_))));
        out.extend(self.links.into_keys().map(|conn| Effect::Close { conn }));
    }

    pub fn run(&mut self, job: Job<RankDone>) {
        self.effects.push(Effect::Run(job));
    }

    pub fn flush(&mut self, out: &mut Vec<Effect<RankDone>>) {
        out.append(&mut self.effects);
    }

    pub fn lease(&self) -> &Lease {
        &self.lease
    }

    pub fn extend_lease(&mut self, now: Instant, end: Instant) {
        self.lease.extend(now, end, |conn, message| self.effects.push(Effect::Send { conn, message }));
    }

    /// It leaves once the lease covers the moment at which it was `made`, and keeps its place in line.
    pub fn send_as_of(&mut self, made: Option<Instant>, conn: Conn, message: impl Into<Message>) {
        if self.lease.lets_through(made, conn) {
            self.send_at_once(conn, message);
        } else if self.links.contains_key(&conn) {
            self.lease.keep(made, conn, message.into());
        }
    }

    /// For a message that says only that this process lives. It overtakes those that wait.
    pub fn send_at_once(&mut self, conn: Conn, message: impl Into<Message>) {
        self.effects.push(Effect::Send { conn, message: message.into() });
    }

    pub fn hold(&mut self, seq: Seq, now: Instant, held: Held) {
        self.held.push((seq, now, held));
    }

    /// Takes out what waited for the records up to `durable`, each with the time at which it was made.
    pub fn release(&mut self, durable: Seq) -> Vec<(Instant, Held)> {
        self.held.extract_if(.., |(seq, ..)| *seq <= durable).map(|(_, made, held)| (made, held)).collect()
    }

    pub fn withhold(&mut self, request: (SessionNo, RequestId), conn: Option<Conn>) {
        self.withheld.insert(request, conn);
    }

    /// If the result is withheld, it will go to this connection.
    pub fn redirect(&mut self, request: (SessionNo, RequestId), conn: Conn) -> bool {
        let Some(to) = self.withheld.get_mut(&request) else { return false };
        mark!("rank: a retry waits for a participant to apply the original");
        *to = Some(conn);
        true
    }

    pub fn withholds_from(&self, session: SessionNo) -> bool {
        self.withheld.range((session, 0)..=(session, RequestId::MAX)).next().is_some()
    }

    /// Where a withheld result goes.
    pub fn stop_withholding(&mut self, request: (SessionNo, RequestId)) -> Option<Conn> {
        self.withheld.remove(&request).flatten()
    }

    /// For a result that a predecessor may have been withholding.
    pub fn keep_withholding(&mut self, request: (SessionNo, RequestId)) {
        self.withheld.entry(request).or_default();
    }
}
