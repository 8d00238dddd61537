//! Keeping the limits on users' and jobs' rates, and passing them on to peers and clients. See `rankfs_proto::load`.

use std::sync::Arc;

use rankfs_namespace::{Step, require, rows::SessionNo};
use rankfs_proto::{
    Errno,
    load::{LoadReport, MAX_LIMITS, RateLimits, Subject},
    machine::Conn,
    manage::Report,
    ops::Answer,
    session::ToClient,
};

use super::Rank;
use crate::{ledger::Edit, txn::PeerMessage};

impl Rank {
    pub(super) fn change_limit(&mut self, change: &Option<(Subject, u32)>) -> Step<Answer> {
        require(self.cx.id == 0, Errno::Invalid)?;
        let mut limits = RateLimits::clone(&self.rate_limits());
        match change {
            Some((subject, 0)) => _ = limits.remove(subject),
            Some((subject, rate)) => _ = limits.insert(subject.clone(), *rate),
            None => {}
        }
        require(limits.len() <= MAX_LIMITS, Errno::TooBig)?;
        self.adopt_limits(Arc::new(limits.clone()));
        Ok(Answer::Report(Report::RateLimits(limits)))
    }

    pub(super) fn adopt_limits(&mut self, limits: Arc<RateLimits>) {
        if limits != self.rate_limits() {
            self.cx.edit_ledger(Edit::RateLimits(limits));
            self.review_loads();
            self.sessions
                .tell_all_welcomed(&mut self.cx, ToClient::Allowances(self.loads.allowances().clone()));
        }
    }

    /// Once any limit has been set, rank 0 repeats them all each time. That reaches a peer that is new, or was down.
    pub(super) fn review_loads(&mut self) {
        self.loads.review(self.cx.now.instant, &self.rate_limits());
        if let (0, Some(limits)) = (self.cx.id, self.cx.db.ledger().rate_limits.clone()) {
            for peer in self.cx.map.clone().living().skip(1) {
                self.txns.send_to_peer(&mut self.cx, peer, PeerMessage::RateLimits(limits.clone()));
            }
        }
    }

    pub(super) fn hear_load(&mut self, no: SessionNo, conn: Conn, report: LoadReport) {
        let Some(record) = self.cx.db.ledger().sessions.get(&no) else { return };
        let counters = &mut self.cx.counters;
        counters.calls_total.add(*report.calls);
        for (.., tally) in &report.tallies {
            counters.read_bytes_total = counters.read_bytes_total.wrapping_add(tally.read_bytes);
            counters.written_bytes_total = counters.written_bytes_total.wrapping_add(tally.written_bytes);
        }
        let label = self.sessions.new_label(no).unwrap_or(&record.label);
        if self.loads.hear(self.cx.now.instant, no, label, report) {
            self.tell_allowances(conn);
        }
    }

    pub(super) fn tell_allowances(&mut self, conn: Conn) {
        self.cx.send_without_lease(conn, ToClient::Allowances(self.loads.allowances().clone()));
    }

    pub(super) fn rate_limits(&self) -> Arc<RateLimits> {
        self.cx.db.ledger().rate_limits.clone().unwrap_or_default()
    }
}
