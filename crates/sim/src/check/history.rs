//! All that the clients asked and were told, and the promises that can be checked as it is recorded.

use std::collections::{BTreeMap, BTreeSet};

use rankfs_client::{
    Error, Lost,
    machine::{Call, Ending, Notice, Read, SessionEnd, SessionId, Value},
};
use rankfs_proto::{
    Errno, Handle, Ino, Instant, RankId,
    ops::{Change, Outcome},
};

use super::stops::Possessions;
use crate::{promise, reference::Span, world::Seconds};

pub type ClientId = usize;
pub type CallId = usize;

/// Ticks order what happens at the same time.
#[derive(Clone, Copy, Debug)]
pub struct Moment {
    pub tick: u64,
    pub time: Instant,
}

pub struct Record {
    pub client: ClientId,
    pub call: Call,
    pub began: Moment,
    pub reply: Option<(Moment, Result<Value, Error>)>,
    /// What became of an early reply.
    pub settled: Option<(Moment, Result<Outcome, Lost>)>,
    /// Its client has been told that it is deposited.
    pub is_deposited: bool,
    pub carriers: Vec<RankId>,
}

#[derive(Default)]
pub struct History {
    pub records: Vec<Record>,
    /// How many directories a request may walk up, on the ranks that answered.
    pub longest_walk: usize,
    /// The clients that see a snapshot, each with the ticks between which that was taken.
    pub snapshot_readers: BTreeMap<ClientId, Span>,
    pub(super) ticks: u64,
    /// The calls that have no reply yet, or only an early one.
    unfinished: Vec<CallId>,
    /// The early replies that were lost.
    pub(super) taken_back: Vec<CallId>,
    pub(super) possessions: BTreeMap<ClientId, Possessions>,
    /// The clients that have stopped since the last call began.
    pub(super) fresh_stops: Vec<ClientId>,
    /// For each rank, each change in the number of its prepared transactions.
    prepared: BTreeMap<RankId, Vec<(u64, u32)>>,
    /// The ticks at which a holder, with good cause, evicted each client from each rank. Not all were durable.
    just_evictions: BTreeMap<(ClientId, RankId), Vec<u64>>,
    /// Those that the client has yet to hear of.
    pub(super) untold: BTreeSet<(ClientId, RankId)>,
    /// As the clients heard of them, with the tick.
    pub evictions: Vec<(ClientId, SessionId, u64)>,
    /// For each inode number, the call that made it, even if that was lost.
    makers: BTreeMap<Ino, CallId>,
}

impl Record {
    pub fn result(&self) -> Option<&Result<Value, Error>> {
        self.reply.as_ref().map(|reply| &reply.1)
    }

    pub fn outcome(&self) -> Option<Outcome> {
        match self.result()? {
            Ok(Value::Changed { outcome, .. }) => Some(outcome.clone()),
            _ => None,
        }
    }

    /// The handle in its call that could be a file's.
    pub fn file(&self) -> Option<Handle> {
        Some(match &self.call {
            Call::Change { change: Change::Link { file, .. }, .. } => *file,
            Call::Change { change, .. } => change.home(),
            Call::Read { read, .. } => match *read {
                Read::GetAttr { node } | Read::Core { node } | Read::ReadLink { node } => node,
                Read::GetXattr { node, .. } | Read::ListXattrs { node } => node,
                Read::Extents { file, .. } | Read::TestLock { file, .. } => file,
                _ => return None,
            },
            Call::Sync { .. } | Call::Close { .. } | Call::UseProgram { .. } => return None,
        })
    }

    /// Whether it was told that an inode does not exist.
    pub fn is_stale(&self) -> bool {
        self.outcome() == Some(Outcome::Error(Errno::Stale))
            || self.result() == Some(&Err(Errno::Stale.into()))
    }

    pub fn was_early(&self) -> bool {
        matches!(self.result(), Some(Ok(Value::Changed { early: true, .. })))
    }

    /// Answered, and safe or lost.
    pub fn is_finished(&self) -> bool {
        self.reply.is_some() && (!self.was_early() || self.settled.is_some())
    }

    pub fn is_lost(&self) -> bool {
        matches!(self.settled, Some((_, Err(_))))
            || matches!((&self.call, self.result()), (Call::Change { .. }, Some(Err(Error::Lost(_)))))
    }
}

impl History {
    fn moment(&mut self, time: Instant) -> Moment {
        self.ticks += 1;
        Moment { tick: self.ticks, time }
    }

    pub fn begin(&mut self, time: Instant, client: ClientId, call: Call) -> CallId {
        self.check_stops();
        let began = self.moment(time);
        self.unfinished.push(self.records.len());
        self.records.push(Record {
            client,
            call,
            began,
            reply: None,
            settled: None,
            is_deposited: false,
            carriers: Vec::new(),
        });
        self.records.len() - 1
    }

    /// Returns the call that the notice is about.
    pub fn notice(&mut self, time: Instant, client: ClientId, notice: Notice) -> Option<CallId> {
        let moment = self.moment(time);
        let id = match notice {
            Notice::Done { ticket, result } => self.answer(ticket as CallId, moment, result),
            Notice::Settled { ticket, result } => self.settle(ticket as CallId, moment, result),
            Notice::Deposited { ticket } => {
                self.records[ticket as CallId].is_deposited = true;
                return None;
            }
            Notice::Carried { ticket, by } => {
                self.records[ticket as CallId].carriers.push(by);
                return None;
            }
            Notice::SessionEnded(end) => {
                self.end_session(client, &end);
                return None;
            }
            Notice::Stopped => {
                self.note_stop(client);
                return None;
            }
        };
        if self.records[id].is_finished() {
            self.check_prefix(id);
            self.unfinished.retain(|&open| open != id);
        }
        Some(id)
    }

    fn answer(&mut self, id: CallId, moment: Moment, result: Result<Value, Error>) -> CallId {
        promise!(self.records[id].reply.is_none(), "answered twice: {}", self.describe(id));
        let unexplained =
            matches!(result, Err(Error::Lost(Lost::Unknown) | Error::Refused(_) | Error::Store(_)));
        self.records[id].reply = Some((moment, result));
        promise!(!unexplained, "no definite answer: {}", self.describe(id));
        self.check_against_loss(id);
        let record = &self.records[id];
        match (&record.call, record.outcome()) {
            (Call::Change { change: Change::Make { .. }, .. }, Some(Outcome::Node(attr))) => {
                if let Some(other) = self.makers.insert(attr.handle.ino, id) {
                    promise!(
                        false,
                        "one number for two inodes:\n{}\n{}",
                        self.describe(other),
                        self.describe(id)
                    );
                }
            }
            (Call::Sync { .. }, _) if matches!(record.result(), Some(Ok(_))) => self.check_sync(id),
            (Call::Change { .. }, Some(_)) => self.check_step(id),
            _ => {}
        }
        id
    }

    fn settle(&mut self, id: CallId, moment: Moment, result: Result<Outcome, Lost>) -> CallId {
        let record = &mut self.records[id];
        let awaited = record.was_early() && record.settled.replace((moment, result.clone())).is_none();
        let as_told = result.clone().ok() == record.outcome() || result == Err(Lost::Discarded);
        promise!(awaited && as_told, "an early reply did not come true: {}", self.describe(id));
        if result.is_err() {
            self.note_taken_back(id);
        }
        id
    }

    fn end_session(&mut self, client: ClientId, end: &SessionEnd) {
        self.note_lost_locks(client, end);
        if end.why == Ending::Evicted {
            promise!(
                self.untold.remove(&(client, end.session.rank)),
                "client {client} was alive, but was evicted: {end:?}"
            );
            self.evictions.push((client, end.session, self.ticks));
        }
        for casualty in &end.changes {
            let id = casualty.ticket as CallId;
            let told = self.records[id].is_lost() == casualty.fate.is_err();
            promise!(told, "{casualty:?} contradicts {}", self.describe(id));
            promise!(casualty.fate.is_ok() || end.why == Ending::Evicted, "lost with no eviction: {end:?}");
        }
    }

    pub fn unfinished(&self) -> &[CallId] {
        &self.unfinished
    }

    /// Whether other clients could have heard of this inode.
    pub fn is_public(&self, ino: Ino) -> bool {
        self.makers
            .get(&ino)
            .map(|&id| &self.records[id])
            .is_none_or(|made| made.is_finished() && !made.is_lost())
    }

    pub fn note_just_eviction(&mut self, client: ClientId, rank: RankId) {
        self.just_evictions.entry((client, rank)).or_default().push(self.ticks);
        self.untold.insert((client, rank));
    }

    /// A new hello may overtake the goodbye that erases a stand-in's tombstone, and hear of the same eviction again.
    pub fn allow_old_news(&mut self, client: ClientId, rank: RankId) {
        self.untold.extend(self.just_evictions.contains_key(&(client, rank)).then_some((client, rank)));
    }

    pub fn was_evicted(&self, client: ClientId, session: SessionId) -> bool {
        self.evictions.iter().any(|&(who, ended, _)| (who, ended) == (client, session))
    }

    pub fn was_evicted_since(&self, client: ClientId, tick: u64) -> bool {
        let mut by_rank = self.just_evictions.range((client, 0)..=(client, RankId::MAX));
        by_rank.any(|(_, ticks)| ticks.last().is_some_and(|&last| last >= tick))
    }

    pub fn was_ever_evicted(&self, client: ClientId) -> bool {
        self.just_evictions.range((client, 0)..=(client, RankId::MAX)).next().is_some()
    }

    /// The ticks between which the session that made this change ended, if it was evicted or its client stopped.
    pub(super) fn session_ends(&self, record: &Record) -> Span {
        let Some(Ok(Value::Changed { session, .. })) = record.result() else { return Span::default() };
        let mut evicted = self.just_evictions.get(&(record.client, session.rank)).into_iter().flatten();
        let told = self.evictions.iter().find(|told| (told.0, told.1) == (record.client, *session));
        Span {
            from: evicted
                .find(|&&tick| tick >= record.began.tick)
                .map_or(u64::MAX, |&tick| tick)
                .min(self.stopped_at(record.client)),
            until: told.map_or(u64::MAX, |told| told.2),
        }
    }

    pub fn set_prepared(&mut self, rank: RankId, transactions: u32) {
        self.prepared.entry(rank).or_default().push((self.ticks, transactions));
    }

    /// Whether `rank` had any transaction prepared between two ticks.
    pub(super) fn had_prepared(&self, rank: RankId, from: u64, until: u64) -> bool {
        let Some(levels) = self.prepared.get(&rank) else { return false };
        let first = levels.partition_point(|level| level.0 < from).saturating_sub(1);
        levels[first..].iter().take_while(|level| level.0 < until).any(|level| level.1 > 0)
    }

    pub fn describe(&self, id: CallId) -> String {
        let Record { client, call, began, reply, settled, .. } = &self.records[id];
        let mut text = format!("call {id} of client {client} at {}: {call:?}", Seconds(began.time));
        text.extend(
            reply.iter().map(|(at, result)| format!("\n    answered at {}: {result:?}", Seconds(at.time))),
        );
        text.extend(
            settled.iter().map(|(at, result)| format!("\n    settled at {}: {result:?}", Seconds(at.time))),
        );
        text
    }
}
