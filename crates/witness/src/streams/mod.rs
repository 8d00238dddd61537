//! The holder's side.
//!
//! A successor trusts the last [`Cover`] in the journal that it seals. That may be the one that is durable now, or any
//! that is in flight. So an early reply waits for all those covers that come before its record. It need not wait for a
//! later one, since a journal that holds that cover holds the record too. Changing witnesses therefore needs no
//! handshake, and no pause.

mod stream;

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use rankfs_proto::{
    Epoch, Instant, RankId,
    machine::{Conn, Effect},
    mark,
    probe::Breach,
    witness::{FromWitness, Records, StreamId},
};

use self::stream::{State, Stream, TRIAL};
use crate::{
    Cover, Seq, Source,
    tail::{MAX_TAIL_BYTES, Tail},
};

/// A server whose stream has failed is passed over for this long.
const SHUNNED_FOR: Duration = Duration::from_secs(1);
/// Streams are looked over this often, and at once when one of them changes.
const REVIEW_EVERY: Duration = Duration::from_millis(100);

pub struct Streams {
    next_id: StreamId,
    first_dial: u64,
    wanted: usize,
    /// Addresses, the best first.
    candidates: Vec<String>,
    shunned: BTreeMap<String, Instant>,
    streams: Vec<Stream>,
    /// The durable cover and those in flight, each with the record that holds it.
    covers: VecDeque<(Seq, Cover)>,
    tail: Tail,
    durable: Seq,
    /// The records whose early replies wait, in order.
    awaited: VecDeque<Seq>,
    late_replies: u64,
    /// When it last had a witness, or began to look for its first.
    last_witnessed: Instant,
    review_at: Instant,
}

impl Streams {
    /// The journal's cover must be [`Cover::Nothing`], durably. It numbers its connections from `first_dial` up.
    pub fn new(now: Instant, rank: RankId, epoch: Epoch, wanted: usize, first_dial: u64) -> Streams {
        Streams {
            next_id: StreamId { rank, epoch, number: 0 },
            first_dial,
            wanted,
            candidates: Vec::new(),
            shunned: BTreeMap::new(),
            streams: Vec::new(),
            covers: [(0, Cover::Nothing)].into(),
            tail: Tail::default(),
            durable: 0,
            awaited: VecDeque::new(),
            late_replies: 0,
            last_witnessed: now,
            review_at: now,
        }
    }

    pub fn set_candidates(&mut self, addresses: &[String]) {
        if self.candidates != addresses {
            (self.candidates, self.review_at) = (addresses.to_vec(), Instant(0));
        }
    }

    pub fn owns(&self, conn: Conn) -> bool {
        matches!(conn, Conn::Dialed(number) if (self.first_dial..self.first_dial + self.next_id.number).contains(&number))
    }

    pub fn hear(&mut self, now: Instant, conn: Conn, message: FromWitness) {
        let stream = self.streams.iter_mut().find(|stream| stream.conn == conn);
        let (Some(stream), FromWitness::Kept { through }) = (stream, message) else { return };
        if stream.state == State::Opening {
            self.review_at = now;
        }
        stream.acknowledged(now, through);
        self.forget_covered();
    }

    pub fn closed(&mut self, now: Instant, conn: Conn) {
        if let Some(stream) = self.streams.iter_mut().find(|stream| stream.conn == conn) {
            stream.state = State::Ended;
            self.shunned.insert(stream.source.address.clone(), now + SHUNNED_FOR);
            self.review_at = now;
        }
    }

    /// The newest that has been journaled.
    pub fn cover(&self) -> &Cover {
        &self.covers.back().expect("one is durable").1
    }

    /// Says that record `seq` holds a new cover.
    pub fn journaled(&mut self, seq: Seq, cover: Cover) {
        self.covers.push_back((seq, cover));
    }

    pub fn set_durable(&mut self, durable: Seq) {
        if durable == std::mem::replace(&mut self.durable, durable) {
            return;
        }
        self.tail.forget_through(durable);
        while self.covers.get(1).is_some_and(|&(seq, _)| seq <= durable) {
            self.covers.pop_front();
        }
        self.late_replies += self.awaited.partition_point(|&record| record <= durable) as u64;
        self.forget_covered();
    }

    fn forget_covered(&mut self) {
        if !self.awaited.is_empty() {
            let covered = self.covered();
            self.awaited.drain(..self.awaited.partition_point(|&record| record <= covered));
        }
    }

    /// How many early replies have waited until their records were durable.
    pub fn late_replies(&self) -> u64 {
        self.late_replies
    }

    /// Any successor will have the records up to this one, or will know that it has to wait for their clients.
    pub fn covered(&self) -> Seq {
        let first = if Breach::OldWitnessIgnored.planted() { self.covers.len() - 1 } else { 0 };
        let end = if Breach::NewWitnessIgnored.planted() { 1 } else { self.covers.len() };
        let limits = self.covers.range(first..end).map(|(seq, cover)| match cover {
            Cover::Nothing => *seq,
            Cover::Clients => Seq::MAX,
            Cover::Witnesses(sources) => {
                let kept = self.streams_of(sources).map(|stream| stream.kept);
                let kept = if Breach::OneWitnessOfTwo.planted() { kept.max() } else { kept.min() };
                kept.unwrap_or(0).max(*seq)
            }
        });
        limits.min().unwrap_or(0).max(self.durable)
    }

    /// Whether the early reply to this record, the newest, has to wait. If so, the witnesses will be sent the record.
    pub fn must_await(&mut self, record: Seq) -> bool {
        let must = record > self.covered();
        self.awaited.extend(must.then_some(record));
        must
    }

    /// Opens and ends streams. Returns the cover that should be journaled now, if that is a new one.
    pub fn review<T>(&mut self, now: Instant, out: &mut Vec<Effect<T>>) -> Option<Cover> {
        if now < self.review_at {
            return None;
        }
        self.review_at = now + REVIEW_EVERY;
        self.end_failed_streams(now, out);
        self.shunned.retain(|_, until| now < *until);
        let best = self.candidates.iter().filter(|address| !self.shunned.contains_key(*address));
        let best: Vec<_> = best.take(self.wanted).cloned().collect();
        for address in &best {
            if !self.living().any(|stream| stream.source.address == *address) {
                let (conn, stream) = (Conn::Dialed(self.first_dial + self.next_id.number), self.next_id);
                self.next_id.number += 1;
                self.streams.push(Stream::open(now, conn, Source { address: address.clone(), stream }, out));
            }
        }
        let cover = self.best_cover(now);
        let named = || self.covers.iter().map(|(_, cover)| cover).chain([&cover]).flat_map(Cover::sources);
        self.streams.retain(|stream| {
            let is_open = stream.state != State::Ended;
            let stays = named().any(|source| *source == stream.source)
                || is_open && best.contains(&stream.source.address);
            out.extend((is_open && !stays).then_some(Effect::Close { conn: stream.conn }));
            stays
        });
        (cover != *self.cover()).then_some(cover)
    }

    /// Takes the records that were committed since the last call, and sends what an early reply waits for. Records that
    /// none waits for go along with the next that one does, unless they are durable by then.
    pub fn send<T>(&mut self, now: Instant, committed: Option<Records>, out: &mut Vec<Effect<T>>) {
        committed.into_iter().for_each(|records| self.tail.push(records));
        // At the bound early replies wait for the store, until that has caught up. A witness may have twice as much,
        // since it keeps the whole of a message until the last record in it is durable.
        let has_room = self.tail.bytes() <= MAX_TAIL_BYTES / 2;
        for stream in self.streams.iter_mut().filter(|stream| stream.state != State::Ended) {
            let is_named = self.covers.iter().any(|(_, cover)| cover.sources().contains(&stream.source));
            if is_named && has_room && self.awaited.back() > Some(&stream.sent) {
                stream.send(now, Some(self.tail.beyond(stream.sent)), self.durable, out);
            } else if now >= stream.ping_at() {
                stream.send(now, None, self.durable, out);
            }
        }
    }

    /// The record that the journal should append at once, because its witnesses may be slower than the store.
    pub fn overdue(&self, now: Instant) -> Option<Seq> {
        self.awaited.back().copied().filter(|_| now >= self.hopes_until())
    }

    /// When it next has something to do.
    pub fn wake(&self, now: Instant) -> Instant {
        let hope_ends = Some(self.hopes_until()).filter(|&until| now < until);
        self.review_at.min(hope_ends.unwrap_or(Instant::NEVER))
    }

    pub fn close_all<T>(&self, out: &mut Vec<Effect<T>>) {
        out.extend(self.living().map(|stream| Effect::Close { conn: stream.conn }));
    }

    /// Until when the waiting early replies can be expected to leave before an append would be back.
    fn hopes_until(&self) -> Instant {
        let Some(&awaited) = self.awaited.back() else { return Instant::NEVER };
        let named = self.covers.iter().flat_map(|(_, cover)| self.streams_of(cover.sources()));
        let lagging = named.filter(|stream| stream.kept < awaited);
        let is_stopped = self.covers.iter().any(|(_, cover)| *cover == Cover::Nothing);
        let until = lagging.map(|stream| stream.is_prompt_until(awaited)).min();
        until.filter(|_| !is_stopped).unwrap_or(Instant(0))
    }

    fn end_failed_streams<T>(&mut self, now: Instant, out: &mut Vec<Effect<T>>) {
        let failed = self.living().filter(|stream| stream.has_failed(now));
        for conn in failed.map(|stream| stream.conn).collect::<Vec<_>>() {
            mark!("witness: a holder gives up on one that is silent or slow");
            out.push(Effect::Close { conn });
            self.closed(now, conn);
        }
    }

    fn best_cover(&mut self, now: Instant) -> Cover {
        // One that the monitors no longer offer may have had its credential revoked, so it is sent no more.
        let ready = self.candidates.iter().filter_map(|address| {
            self.streams.iter().find(|it| it.state == State::Ready && it.source.address == *address)
        });
        let sources: Vec<_> = ready.take(self.wanted).map(|stream| stream.source.clone()).collect();
        if !sources.is_empty() {
            self.last_witnessed = now;
            Cover::Witnesses(sources)
        } else if self.streams.iter().any(|it| it.state == State::Opening)
            && now < self.last_witnessed + TRIAL
        {
            Cover::Nothing
        } else {
            Cover::Clients
        }
    }

    fn living(&self) -> impl Iterator<Item = &Stream> {
        self.streams.iter().filter(|stream| stream.state != State::Ended)
    }

    fn streams_of<'a>(&'a self, sources: &'a [Source]) -> impl Iterator<Item = &'a Stream> {
        self.streams.iter().filter(|stream| sources.contains(&stream.source))
    }
}
