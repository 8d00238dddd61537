//! How a session ends: by its own goodbye, or by eviction.

use rankfs_database::Seq;
use rankfs_namespace::rows::{Garbage, Key, LateUpload, Purge, SessionNo};
use rankfs_proto::{machine::Conn, mark, session::ToClient};

use super::Sessions;
use crate::{coherence::Coherence, context::Context, ledger::Edit, outbox::Link};

impl Sessions {
    /// Returns what it had been.
    pub fn set_untold_uses(&mut self, no: SessionNo, has_any: bool) -> bool {
        self.sessions.get_mut(&no).is_some_and(|it| std::mem::replace(&mut it.has_untold_uses, has_any))
    }

    pub fn goodbye(&mut self, cx: &mut Context, coherence: &mut Coherence, no: SessionNo) {
        let conn = self.conn(no);
        let seq = self.end_session(cx, coherence, no, false);
        if let Some(conn) = conn {
            cx.outbox.set_link(conn, Link::Ended(None));
            cx.send_after(seq, conn, ToClient::Farewell);
        }
    }

    /// An evicted client has read its tombstone.
    pub fn erase_tombstone(&mut self, cx: &mut Context, conn: Conn, tombstone: Option<SessionNo>) {
        if let Some(session) = tombstone {
            cx.edit_ledger(Edit::End { session, tombstone: false });
        }
        cx.outbox.set_link(conn, Link::Ended(None));
        // It may have come to say goodbye, and found an eviction that a successor would not know of.
        cx.send_after(cx.db.submitted(), conn, ToClient::Farewell);
    }

    pub fn tell_evicted(&mut self, cx: &mut Context, conn: Conn, tombstone: Option<SessionNo>) {
        mark!("rank: tells a client that it was evicted");
        let record = tombstone.and_then(|no| cx.db.ledger().tombstones.get(&no));
        let committed =
            record.map(|record| record.results.iter().map(|(&id, outcome)| (id, outcome.clone())).collect());
        cx.outbox.set_link(conn, Link::Ended(tombstone));
        cx.send_after(cx.db.submitted(), conn, ToClient::Evicted { committed });
    }

    pub fn evict(&mut self, cx: &mut Context, coherence: &mut Coherence, no: SessionNo) {
        if cx.db.ledger().sessions.get(&no).is_some_and(|it| it.token != cx.key.stand_in_token(it.client)) {
            tracing::info!(session = no, "evicting a client");
            cx.counters.evictions_total += 1;
        }
        let conn = self.sessions.get(&no).and_then(|session| session.conn);
        self.end_session(cx, coherence, no, true);
        conn.into_iter().for_each(|conn| self.close(cx, coherence, conn));
    }

    /// Its cache is gone by now: it said so, or its lease has ended.
    fn end_session(
        &mut self,
        cx: &mut Context,
        coherence: &mut Coherence,
        no: SessionNo,
        tombstone: bool,
    ) -> Seq {
        // Its tasks are found by looking through everybody's.
        let ledger = cx.db.ledger();
        let others = cx.tasks.waits();
        let own =
            ledger.sessions.get(&no).map_or(0, |record| record.read_grants.len() + record.results.len());
        cx.budget.count_entries(own + others);
        self.detach(cx, coherence, no);
        coherence.close_cache(cx, no, tombstone);
        let has_untold_uses = self.sessions.remove(&no).is_some_and(|session| session.has_untold_uses);
        let is_missed = (tombstone || has_untold_uses) && !cx.db.ledger().commands.contains(&no);
        let departure = is_missed.then_some(Edit::Departure(cx.now.wall));
        self.rows_written += 1;
        let (key, seq) = (Key::Session(cx.id, no), cx.db.submitted() + 1);

        let late = if tombstone { LateUpload::Evicted } else { LateUpload::InFlight };
        let reserver = cx.db.ledger().sessions.get(&no).filter(|record| !record.blocks.is_empty());
        let unused =
            reserver.map(|record| Purge::Blocks(Garbage::new(record.place(), record.blocks.clone(), late)));
        let rows = unused.map(|purge| purge.row(seq, 0)).into_iter().chain([(key.encode(), None)]);
        cx.db.commit(rows, [Edit::End { session: no, tombstone }].into_iter().chain(departure))
    }
}
