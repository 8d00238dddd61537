//! Evicting a client that may well be alive.
//!
//! A lock at one rank may guard files at any other, and its holder learns of an eviction only from a rank that it reaches.
//! So an administrator first has *every* rank cut the client off, which is journaled, and only then has them give it up,
//! which frees its locks. Whichever rank the client turns to next tells it of an eviction before it takes a change, and
//! the client then makes none until it has heard of all its locks.
//!
//! A rank that the client has not used makes a **stand-in** for its session, which bars it and then leaves a tombstone
//! like any other. If the second order never comes, the client's own silence gives it up.

use rankfs_namespace::rows::SessionNo;
use rankfs_proto::{control::RankMap, mark, probe::Breach};

use super::Sessions;
use crate::{
    coherence::Coherence,
    context::Context,
    ledger::{Edit, SessionRecord},
};

impl Sessions {
    pub fn cut_off_client(&mut self, cx: &mut Context, coherence: &mut Coherence, client: u64) {
        let mut sessions = chosen(cx, |_, _, record| record.client == client);
        if sessions.is_empty() && !Breach::NoStandIn.planted() {
            mark!("rank: bars a client that has no session here");
            let token = cx.key.stand_in_token(client);
            if let Some(&unread) = cx.db.ledger().tokens.get(&token) {
                cx.edit_ledger(Edit::End { session: unread, tombstone: false });
            }
            let label = "a client that is being evicted".to_owned();
            sessions.push(self.open_session(cx, coherence, token, client, label, String::new()));
        }
        sessions.into_iter().for_each(|no| self.cut_off(cx, coherence, no));
    }

    /// A dead client needs no stand-in. But its last changes may still be on their way to any rank, so it needs both steps.
    pub fn bury(
        &mut self,
        cx: &mut Context,
        coherence: &mut Coherence,
        asker: SessionNo,
        secret: u64,
        is_cut_off_everywhere: bool,
    ) {
        let Some(client) = self.identity(asker).map(|it| cx.key.client_id(&it.name, secret)) else { return };
        cx.budget.count_entries(self.sessions.len());
        if is_cut_off_everywhere {
            return self.expel_where(cx, coherence, |_, _, record| record.client == client);
        }
        for no in chosen(cx, |_, _, record| record.client == client) {
            self.cut_off(cx, coherence, no);
        }
    }

    /// Both steps at once. The sessions are evicted when their cache leases have ended.
    pub fn expel_where(
        &mut self,
        cx: &mut Context,
        coherence: &mut Coherence,
        unwanted: impl Fn(&RankMap, SessionNo, &SessionRecord) -> bool,
    ) {
        for no in chosen(cx, |map, no, record| !record.is_given_up() && unwanted(map, no, record)) {
            self.cut_off(cx, coherence, no);
            let absence = cx.db.ledger().sessions[&no].absence.given_up();
            cx.edit_ledger(Edit::Absent { session: no, absence });
        }
    }

    fn cut_off(&mut self, cx: &mut Context, coherence: &mut Coherence, no: SessionNo) {
        let Some(session) = self.sessions.get_mut(&no).filter(|session| !session.is_cut_off) else { return };
        session.is_cut_off = true;
        let conn = session.conn;
        cx.edit_ledger(Edit::Expel { session: no });
        conn.into_iter().for_each(|conn| self.close(cx, coherence, conn));
    }
}

fn chosen(cx: &Context, is_meant: impl Fn(&RankMap, SessionNo, &SessionRecord) -> bool) -> Vec<SessionNo> {
    let sessions = cx.db.ledger().sessions.iter();
    sessions.filter(|(no, record)| is_meant(&cx.map, **no, record)).map(|(no, _)| *no).collect()
}
