//! How a session ends: by its own goodbye, or by eviction.

use std::time::Duration;

use rankfs_database::Seq;
use rankfs_proto::{
    control::RankMap, machine::Conn, mark, probe::Breach, session::ToClient, time::EVICT_AFTER,
};

use crate::{
    Rank,
    ledger::{Note, SessionRecord},
    rank::Link,
    rows::{self, Key, Purge, SessionNo},
    tasks::Wait,
};

impl Rank {
    pub(super) fn goodbye(&mut self, no: SessionNo, conn: Conn) {
        self.takeover.reconnected(no);
        let seq = self.end_session(no, false);
        self.links.insert(conn, Link::Ended(None));
        self.send_after(seq, conn, ToClient::Farewell);
    }

    /// An evicted client has read its tombstone.
    pub(crate) fn erase_tombstone(&mut self, conn: Conn, tombstone: Option<SessionNo>) {
        if let Some(session) = tombstone {
            self.note(Note::End { session, tombstone: false });
        }
        self.links.insert(conn, Link::Ended(None));
        self.send(conn, ToClient::Farewell);
    }

    pub(super) fn tell_evicted(&mut self, conn: Conn, tombstone: Option<SessionNo>) {
        mark!("rank: tells a client that it was evicted");
        let record = tombstone.and_then(|no| self.db.ledger().tombstones.get(&no));
        let committed =
            record.map(|record| record.results.iter().map(|(&id, &outcome)| (id, outcome)).collect());
        self.links.insert(conn, Link::Ended(tombstone));
        self.send_after(self.db.submitted(), conn, ToClient::Evicted { committed });
    }

    /// Time in which this process did not run is not the clients' silence.
    pub(crate) fn excuse_silence(&mut self, pause: Duration) {
        self.sessions
            .values_mut()
            .for_each(|session| session.heard = (session.heard + pause).min(self.now.instant));
    }

    /// Cuts sessions off, to be evicted once their cache leases have ended.
    pub(crate) fn expel_where(&mut self, unwanted: impl Fn(&RankMap, SessionNo, &SessionRecord) -> bool) {
        let mut conns = Vec::new();
        for (no, _) in
            self.db.ledger().sessions.iter().filter(|(no, record)| unwanted(&self.map, **no, record))
        {
            if let Some(session) = self.sessions.get_mut(no) {
                session.expelled = true;
                conns.extend(session.conn);
            }
        }
        conns.into_iter().for_each(|conn| self.close(conn));
    }

    pub(crate) fn evict_silent(&mut self) {
        let now = self.now.instant;
        let overdue = self.sessions.iter().filter(|(_, session)| {
            session.lease_end <= now && (session.expelled || session.heard + EVICT_AFTER <= now)
                || Breach::HastyEviction.planted() && (now - session.heard).as_secs() > 0
        });
        for (no, conn) in overdue.map(|(&no, session)| (no, session.conn)).collect::<Vec<_>>() {
            tracing::info!(session = no, "evicting a client");
            self.counters.evictions_total += 1;
            self.end_session(no, true);
            if let Some(conn) = conn {
                self.close(conn);
            }
        }
    }

    /// Its cache is gone by now: it said so, or its lease has ended.
    fn end_session(&mut self, no: SessionNo, tombstone: bool) -> Seq {
        self.detach(no);
        self.flush_revokes(no);
        self.revokes_answered(no, u64::MAX);
        if let Some(session) = self.sessions.remove(&no) {
            self.capabilities.close_cache(session.cache);
        }
        self.inherited.remove(no);
        self.chores.purge.excuse(no);
        self.tasks.wake(Wait::Session(no));

        let (key, seq) = (Key::Session(self.id, no), self.db.submitted() + 1);
        let unused = self.db.ledger().sessions.get(&no).into_iter().flat_map(|record| &record.blocks);
        let purges = (0..)
            .zip(unused)
            .map(|(at, &block)| (Key::Purge(seq, at), Some(rows::encode(&Purge::Block(block)))));
        let rows: Vec<_> =
            purges.chain([(key.clone(), None)]).map(|(key, value)| (key.encode(), value)).collect();
        self.undurable.hide(key.topic(), seq, None);
        self.db.commit(rows, [Note::End { session: no, tombstone }])
    }
}
