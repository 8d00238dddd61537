//! Routing between the parts that keep quotas, the other ranks and the clients.

use rankfs_namespace::Step;
use rankfs_proto::{Errno, RankId, ops::Answer, quota::QuotaRequest};

use super::Rank;
use crate::{
    context::Context,
    quotas::{Changes, Poll, Return},
    txn::PeerMessage,
};

impl Rank {
    pub(super) fn tick_quotas(&mut self) {
        if self.cx.db.ledger().quotas().is_in_doubt && self.is_serving() {
            self.cx.budget.begin_task();
            // A block that is cold will have come by the next tick.
            _ = self.cx.meter.verify(&mut self.cx.db, &mut self.cx.budget);
        }
        self.quotas.tick(self.cx.now.instant, &mut self.cx.meter, self.cx.db.ledger().quotas());
        self.tell_of_full_quotas();
        self.poll_for_quotas();
        self.tell_peers_of_usage();
    }

    fn tell_peers_of_usage(&mut self) {
        let Some(changes) = self.quotas.news_for_peers(self.cx.now.instant, &mut self.cx.db) else { return };
        let peers = self.cx.map.living().filter(|&rank| rank != self.cx.id);
        for rank in peers.collect::<Vec<_>>() {
            self.txns.send_when_durable(&mut self.cx, rank, PeerMessage::QuotaChanges(changes.clone()));
        }
    }

    pub(super) fn hear_peers_usage(&mut self, from: RankId, changes: Changes) {
        let Context { now, db, meter, .. } = &mut self.cx;
        self.quotas.hear_peer(now.instant, (from, changes), meter, db.ledger().quotas());
        self.tell_of_full_quotas();
    }

    pub(super) fn poll_for_quotas(&mut self) {
        let Some(leader) = &mut self.quota_leader else { return };
        for (rank, poll) in leader.polls(self.cx.now.instant, &self.cx.map, &self.cx.db) {
            if rank == self.cx.id {
                let answer = self.answer_quota_poll(poll);
                self.hear_quota_return(rank, answer);
            } else {
                self.txns.send_to_peer(&mut self.cx, rank, PeerMessage::QuotaPoll(poll));
            }
        }
    }

    pub(super) fn answer_quota_poll(&mut self, poll: Poll) -> Return {
        let Context { now, db, meter, .. } = &mut self.cx;
        let answer = self.quotas.answer(now.instant, db, meter, poll);
        self.tell_of_full_quotas();
        self.tell_peers_of_usage();
        answer
    }

    pub(super) fn hear_quota_return(&mut self, from: RankId, answer: Return) {
        if let Some(leader) = &mut self.quota_leader {
            leader.hear(self.cx.now.instant, &self.cx.map, &mut self.cx.db, from, answer);
        }
    }

    pub(super) fn tell_of_full_quotas(&mut self) {
        self.quotas.read(&mut self.cx.meter, self.cx.db.ledger().quotas());
        for message in self.quotas.take_untold() {
            self.sessions.tell_all_welcomed(&mut self.cx, message);
        }
    }

    pub(super) fn manage_quotas(&mut self, request: &QuotaRequest) -> Step<Answer> {
        let Context { now, map, db, meter, budget, .. } = &mut self.cx;
        Ok(Answer::Quota(match (request, &mut self.quota_leader) {
            (QuotaRequest::Verify, _) => meter.verify(db, budget)?,
            (_, Some(leader)) => leader.request(now.instant, map, db, request.clone())?,
            (_, None) => return Err(Errno::Invalid.into()),
        }))
    }
}
