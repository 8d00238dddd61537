//! The rank's connections, and all that is on its way out.
//!
//! A message may be held here until a record is durable or, if it is the result of a transaction, until every participant
//! has applied that. It then joins its connection's line, where it may wait for the holder's lease and, if it is an early
//! reply, for witnesses.

mod lease;
mod lines;

use std::{collections::BTreeMap, sync::Arc};

use rankfs_database::{Database, Done, Seq};
use rankfs_namespace::rows::SessionNo;
use rankfs_proto::{
    Epoch, Identity, Instant, Message, RankId, Role, TxnId,
    hash::HashMap,
    machine::{Conn, Effect, Job, Reader},
    mark,
    probe::Breach,
    session::{RequestId, ToClient},
    witness::FromWitness,
};
use rankfs_witness::Streams;

pub use self::lease::Lease;
use self::lines::{Lines, Needs};
use crate::{
    collector::Collected,
    deposits,
    ledger::{Edit, Ledger},
    quarantine::Incidents,
    tasks::BackgroundTask,
};

pub enum RankDone {
    Database(Done<Ledger>),
    Blocks(Collected),
    Incidents(Incidents),
    Deposits(deposits::Done),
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

/// How many requests have run, and have yet to be answered.
pub struct WaitingReplies {
    pub for_journal: usize,
    pub for_participants: usize,
    /// Each line counts as one.
    pub in_lines: usize,
}

pub struct Outbox {
    links: HashMap<Conn, Link>,
    /// With the record that each waits for, and when it was made.
    held: Vec<(Seq, Instant, Held)>,
    /// The results of transactions that must not be told yet, and where to tell each.
    withheld: BTreeMap<(SessionNo, RequestId), Option<Conn>>,
    lines: Lines,
    lease: Lease,
    witnesses: Streams,
    /// As of the last time that the lines advanced.
    covered: Seq,
    effects: Vec<Effect<RankDone>>,
}

impl Outbox {
    pub fn new(witnesses: Streams) -> Outbox {
        let (links, held, withheld, lines, lease, effects) = Default::default();
        Outbox { links, held, withheld, lines, lease, witnesses, covered: 0, effects }
    }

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
        self.lines.forget(conn);
        self.links.remove(&conn)
    }

    pub fn close_all(self, out: &mut Vec<Effect<RankDone>>) {
        self.witnesses.close_all(out);
        out.extend(self.effects.into_iter().filter(|effect| !matches!(effect, Effect::Run(_))));
        out.extend(self.links.into_keys().map(|conn| Effect::Close { conn }));
    }

    pub fn delegate(&mut self, conn: Conn, reader: Arc<dyn Reader>) {
        self.effects.push(Effect::Delegate { conn, reader });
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

    /// Whether the holder can keep what it would say, until it may say it.
    pub fn has_room(&self) -> bool {
        !self.lines.are_full()
    }

    /// The messages that have yet to leave.
    pub fn in_line_for(&self, conn: Conn) -> impl Iterator<Item = &Message> {
        self.lines.of(conn)
    }

    /// Sends all that the last append, or the last word from a witness, allows.
    pub fn advance(&mut self, db: &Database<Ledger>) {
        self.witnesses.set_durable(db.durable());
        let (is_renewed, covered) =
            (self.lease.extend(db.lease_end(), db.appends()), self.witnesses.covered());
        if covered != std::mem::replace(&mut self.covered, covered) || is_renewed {
            self.lines.advance(
                |needs| self.lease.covers(needs.made) && needs.record <= covered,
                |conn, message| self.effects.push(Effect::Send { conn, message }),
            );
        }
    }

    /// It leaves once the lease covers the moment at which it was `made`, and keeps its place in line.
    pub fn send_as_of(&mut self, made: Option<Instant>, conn: Conn, message: impl Into<Message>) {
        self.send_in_turn(Needs { made, record: 0 }, conn, message.into());
    }

    /// An early reply also waits until any successor would find its record, or would know to wait for a replay.
    pub fn send_early(&mut self, now: Instant, record: Seq, conn: Conn, reply: impl Into<Message>) {
        let must_wait = !Breach::Unwitnessed.planted() && self.witnesses.must_await(record);
        self.send_in_turn(
            Needs { made: Some(now), record: if must_wait { record } else { 0 } },
            conn,
            reply.into(),
        );
    }

    fn send_in_turn(&mut self, needs: Needs, conn: Conn, message: Message) {
        let has_lease = self.lease.covers(needs.made);
        let is_next = !self.lines.has_one(conn)
            || matches!(message, Message::ToClient(ToClient::Answer { .. }))
                && Breach::OvertakenEarlyReply.planted();
        if has_lease && needs.record == 0 && is_next {
            self.send_at_once(conn, message);
        } else if self.links.contains_key(&conn) {
            if !has_lease {
                mark!("rank: a message waits for an append to prove the lease");
            }
            self.lines.join(conn, needs, message);
        }
    }

    pub fn witnesses(&self) -> &Streams {
        &self.witnesses
    }

    pub fn offer_witnesses(&mut self, addresses: &[String]) {
        self.witnesses.set_candidates(addresses);
    }

    pub fn hear_witness(&mut self, now: Instant, conn: Conn, message: FromWitness) {
        self.witnesses.hear(now, conn, message);
    }

    pub fn lose_witness(&mut self, now: Instant, conn: Conn) {
        self.witnesses.closed(now, conn);
    }

    /// Sends them this turn's records, and journals any change in who they are. Returns when to come back.
    pub fn tend_witnesses(&mut self, now: Instant, db: &mut Database<Ledger>) -> Instant {
        if let Some(cover) = self.witnesses.review(now, &mut self.effects) {
            self.witnesses.journaled(db.commit([], [Edit::Cover(cover.clone())]), cover);
        }
        self.witnesses.send(now, db.take_copies(), &mut self.effects);
        self.witnesses.overdue(now).into_iter().for_each(|record| db.hurry(record));
        self.witnesses.wake(now)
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

    pub fn waiting_replies(&self) -> WaitingReplies {
        let count = |wanted: fn(&Held) -> bool| self.held.iter().filter(|(.., held)| wanted(held)).count();
        let deciding = count(|held| matches!(held, Held::Decided(_))).min(self.withheld.len());
        WaitingReplies {
            for_journal: deciding + count(|held| matches!(held, Held::Send(_, Message::ToClient(_)))),
            for_participants: self.withheld.len() - deciding,
            in_lines: self.lines.count(),
        }
    }

    /// When the message was made that has waited longest for its record.
    pub fn oldest_held(&self) -> Option<Instant> {
        self.held.iter().map(|&(_, made, _)| made).min()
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
