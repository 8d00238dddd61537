//! A client's session with this rank: joining, staying alive and leaving.
//! `rankfs_proto::session` describes the conversation.

mod accounts;
pub mod authority;
pub mod confine;
mod join;
mod leave;
mod silence;
pub mod tokens;

use std::{collections::VecDeque, sync::Arc};

use rankfs_database::Seq;
use rankfs_proto::{
    Identity, Instant, Role, Timestamp,
    machine::Conn,
    mark,
    session::{Acked, Deferred, Request, RequestId, ToClient, ToRank},
    time::{CACHE_LEASE, outwait},
};
use rustc_hash::FxHashMap;

pub use self::{
    accounts::{Account, Accounts, Charge, Cost, MemoryLimits, Tenant},
    silence::Absence,
};
use crate::{
    Rank,
    coherence::{CacheId, Revokes},
    ledger::{Edit, SessionRecord},
    rows::SessionNo,
    takeover::Takeover,
};

/// A message that no correct client sends. Its connection is closed, and nothing else happens.
pub struct Violation(pub &'static str);

/// What is known of a session beyond its record in the ledger. A successor starts this afresh.
pub struct Session {
    pub conn: Option<Conn>,
    pub stage: Stage,
    attempt: u64,
    pub identity: Arc<Identity>,
    pub account: Account,
    heard: Instant,
    /// How long it was silent to predecessors, until this holder first hears it.
    inherited_silence: Option<Absence>,
    /// By now its cache lease has surely ended.
    pub lease_end: Instant,
    pub cache: CacheId,
    pub revokes: Revokes,
    /// Changes that have no result yet, and where to send it.
    pub running: FxHashMap<RequestId, Conn>,
    pub open_queries: u64,
    /// The record that gave it its newest range of inode numbers.
    pub range_journaled: Seq,
    /// The record of its latest early reply.
    pub last_early: Seq,
    /// It is to be evicted as soon as its lease has ended.
    pub expelled: bool,
    eviction_queued: bool,
}

pub enum Stage {
    Away,
    /// Its replays and capabilities are coming in.
    Rejoining(VecDeque<Replay>),
    Replaying(VecDeque<Replay>),
    /// Waiting for its replays to be durable.
    Settling,
    Welcomed,
}

pub struct Replay {
    request: Request,
    /// Of its early reply. None if its receipt is false, in which case it is judged like any new change.
    time: Option<Timestamp>,
    charge: Charge,
}

impl Session {
    pub fn new(cache: CacheId, account: Account, now: Instant, lease_end: Instant) -> Session {
        Session {
            conn: None,
            stage: Stage::Away,
            attempt: 0,
            identity: Arc::new(Identity::unrestricted(Role::Client, "")),
            account,
            heard: now,
            inherited_silence: None,
            lease_end,
            cache,
            revokes: Revokes::default(),
            running: FxHashMap::default(),
            open_queries: 0,
            range_journaled: 0,
            last_early: 0,
            expelled: false,
            eviction_queued: false,
        }
    }

    /// Whatever lease it had has been running out for as long as it has been absent.
    pub fn inherit(cache: CacheId, account: Account, now: Instant, record: &SessionRecord) -> Session {
        let &SessionRecord { absence, expelled, .. } = record;
        let lease = (Takeover::caches_lapse(now) - now).saturating_sub(absence.total);
        Session {
            inherited_silence: Some(absence),
            expelled,
            ..Session::new(cache, account, now, now + lease)
        }
    }

    pub fn is_welcomed_on(&self, conn: Conn) -> bool {
        self.conn == Some(conn) && matches!(self.stage, Stage::Welcomed)
    }
}

impl Rank {
    /// The message has been checked, and holds `bytes` of memory.
    pub(crate) fn client_message(
        &mut self,
        no: SessionNo,
        conn: Conn,
        message: ToRank,
        bytes: usize,
    ) -> Result<(), Violation> {
        let Some(session) = self.sessions.get_mut(&no) else { return Ok(()) };
        if session.hear(self.now.instant) {
            self.last_straggler = self.now.instant;
        }
        match (message, &session.stage) {
            (ToRank::Query { id, caller, query }, Stage::Welcomed) => {
                let Some(charge) = self.charge_or_defer(no, conn, Deferred::Query(id), Cost::of_query(bytes))
                else {
                    return Ok(());
                };
                self.accept_query((no, conn), id, caller, query, charge)?
            }
            (ToRank::Change(request), Stage::Welcomed) => {
                let Some(charge) =
                    self.charge_or_defer(no, conn, Deferred::Change(request.id), Cost::of_change(bytes))
                else {
                    return Ok(());
                };
                self.accept_change((no, conn), request, None, charge)?
            }
            (ToRank::Replay { request, outcome, receipt }, _) => {
                self.queue_replay(no, request, *outcome, receipt, bytes)?
            }
            (ToRank::Rejoin(resources), _) => self.reclaim_capabilities(no, &resources)?,
            (ToRank::Ready, _) => self.start_replays(no)?,
            (ToRank::Renew { sent, acked }, _) => self.renew(no, conn, sent, acked),
            (ToRank::Revoked { serial }, _) => self.revokes_answered(no, serial),
            (ToRank::Release(resources), _) => self.capabilities.release_in_bulk(session.cache, &resources),
            (ToRank::Holding { census, open }, _) => self.chores.purge.counted(no, census, open),
            (ToRank::Writing { census, open }, _) => self.count_writer(no, census, open),
            (ToRank::Flush, _) => self.db.hurry(session.last_early),
            (ToRank::Goodbye, _) => self.goodbye(no, conn),
            (ToRank::Hello(_), _) => return Err(Violation("a second hello")),
            (ToRank::Query { .. } | ToRank::Change(_), _) => {
                return Err(Violation("a request before the welcome"));
            }
        }
        Ok(())
    }

    fn charge_or_defer(
        &mut self,
        no: SessionNo,
        conn: Conn,
        request: Deferred,
        cost: Cost,
    ) -> Option<Charge> {
        let results = self.db.ledger().sessions.get(&no)?.results.len();
        let charge = self.accounts.charge_request(&self.sessions.get(&no)?.account, cost, results);
        if charge.is_none() {
            mark!("rank: has no room for a request");
            self.send(conn, ToClient::Busy(request));
        }
        charge
    }

    pub(crate) fn tell_all_welcomed(&mut self, message: ToClient) {
        let welcomed = self.sessions.values().filter(|session| matches!(session.stage, Stage::Welcomed));
        for conn in welcomed.filter_map(|session| session.conn).collect::<Vec<_>>() {
            self.send_without_lease(conn, message.clone());
        }
    }

    fn renew(&mut self, no: SessionNo, conn: Conn, sent: Instant, acked: Acked) {
        let lease =
            self.is_serving() && self.sessions.get(&no).is_some_and(|session| session.is_welcomed_on(conn));
        // Without the holder's lease, the census may still be waiting to go out.
        if lease && self.has_lease() && self.chores.purge.renewed(no, self.now.instant) {
            tracing::warn!(
                "{} will not say what it has open, so purging goes on without it",
                self.name_of(no)
            );
        }
        if lease && self.has_lease() {
            self.chores.writers.renewed(no, self.now.instant);
        }
        if lease {
            self.extend_lease(no);
            let record = self.db.ledger().sessions.get(&no);
            if record.is_some_and(|record| record.results.keys().any(|&id| acked.covers(id))) {
                self.db.commit_unhurried([], [Edit::Ack { session: no, acked }]);
            }
            self.send(conn, ToClient::Renewed { sent, lease });
        }
        if !lease || !self.has_lease() {
            self.send_sign_of_life(conn, ToClient::Renewed { sent, lease: false });
        }
    }

    fn extend_lease(&mut self, no: SessionNo) {
        self.flush_revokes(no);
        let now = self.now.instant;
        let Some(session) = self.sessions.get_mut(&no) else { return };
        let lapsed = session.lease_end <= now;
        session.lease_end = session.lease_end.max(now + outwait(CACHE_LEASE));
        if lapsed {
            self.forget_capabilities(no);
        }
    }
}
