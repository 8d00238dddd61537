//! How a session ends: by its own goodbye, or by eviction.

use rankfs_database::Seq;
use rankfs_proto::{control::RankMap, machine::Conn, mark, session::ToClient};

use crate::{
    Rank,
    ledger::{Edit, SessionRecord},
    rank::Link,
    rows::{Garbage, Key, LateUpload, Purge, SessionNo},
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
            self.edit_ledger(Edit::End { session, tombstone: false });
        }
        self.links.insert(conn, Link::Ended(None));
        // It may have come to say goodbye, and found an eviction that a successor would not know of.
        self.send_after(self.db.submitted(), conn, ToClient::Farewell);
    }

    pub(super) fn tell_evicted(&mut self, conn: Conn, tombstone: Option<SessionNo>) {
        mark!("rank: tells a client that it was evicted");
        let record = tombstone.and_then(|no| self.db.ledger().tombstones.get(&no));
        let committed =
            record.map(|record| record.results.iter().map(|(&id, &outcome)| (id, outcome)).collect());
        self.links.insert(conn, Link::Ended(tombstone));
        self.send_after(self.db.submitted(), conn, ToClient::Evicted { committed });
    }

    /// Cuts sessions off, to be evicted once their cache leases have ended.
    pub(crate) fn expel_where(&mut self, unwanted: impl Fn(&RankMap, SessionNo, &SessionRecord) -> bool) {
        let sessions = self.db.ledger().sessions.iter();
        let chosen = sessions.filter(|(no, record)| !record.expelled && unwanted(&self.map, **no, record));
        for no in chosen.map(|(no, _)| *no).collect::<Vec<_>>() {
            let Some(session) = self.sessions.get_mut(&no) else { continue };
            session.expelled = true;
            let conn = session.conn;
            self.edit_ledger(Edit::Expel { session: no });
            conn.into_iter().for_each(|conn| self.close(conn));
        }
    }

    pub(super) fn evict(&mut self, no: SessionNo) {
        tracing::info!(session = no, "evicting a client");
        self.counters.evictions_total += 1;
        let conn = self.sessions.get(&no).and_then(|session| session.conn);
        self.end_session(no, true);
        conn.into_iter().for_each(|conn| self.close(conn));
    }

    /// Its cache is gone by now: it said so, or its lease has ended.
    fn end_session(&mut self, no: SessionNo, tombstone: bool) -> Seq {
        // Its grants and tasks are found by looking through everybody's.
        let ledger = self.db.ledger();
        let others = ledger.write_grants.len() + ledger.prefix_grants.len() + self.tasks.waits();
        let own =
            ledger.sessions.get(&no).map_or(0, |record| record.read_grants.len() + record.results.len());
        self.budget.count_entries(own + others);
        self.detach(no);
        self.flush_revokes(no);
        self.revokes_answered(no, u64::MAX);
        if let Some(session) = self.sessions.remove(&no) {
            self.capabilities.close_cache(session.cache);
        }
        let (key, seq) = (Key::Session(self.id, no), self.db.submitted() + 1);
        if self.inherited.contains(no) {
            // Until this is durable, a successor could still take the session back, and replay what readers have missed.
            self.undurable.hide_everything(seq);
        }
        self.inherited.remove(no);
        self.chores.purge.excuse(no);
        self.chores.writers.excuse(no);
        self.tasks.wake(Wait::Session(no));

        let late = if tombstone { LateUpload::Evicted } else { LateUpload::InFlight };
        let reserver = self.db.ledger().sessions.get(&no).filter(|record| !record.blocks.is_empty());
        let unused =
            reserver.map(|record| Purge::Blocks(Garbage::new(record.place(), record.blocks.clone(), late)));
        let rows = unused.map(|purge| purge.row(seq, 0)).into_iter().chain([(key.encode(), None)]);
        self.undurable.hide(key.resource(), seq, None);
        self.db.commit(rows, [Edit::End { session: no, tombstone }])
    }
}
