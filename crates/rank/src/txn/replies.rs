//! The result of a committed transaction is withheld until every participant has applied it.

use rankfs_proto::{
    machine::Conn,
    mark,
    session::{RequestId, ToClient},
};

use super::Transactions;
use crate::{Rank, rows::SessionNo};

impl Transactions {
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
}

impl Rank {
    pub(super) fn release_result(&mut self, (session, id): (SessionNo, RequestId)) {
        let conn = self.txns.withheld.remove(&(session, id)).flatten();
        let outcome = self.db.ledger().sessions.get(&session).and_then(|record| record.results.get(&id));
        if let Some((conn, &outcome)) = conn.zip(outcome) {
            self.send_without_lease(conn, ToClient::Reply { id, outcome, early: None, cacheable: false });
        }
    }
}
