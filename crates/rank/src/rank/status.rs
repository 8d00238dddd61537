//! What a rank says of itself.

use std::collections::BTreeMap;

use rankfs_proto::control::{Phase, RankCounters, RankStatus};

use crate::{Peaks, Rank, tasks::Wait};

impl Rank {
    pub fn status(&self) -> RankStatus {
        let (ledger, sizes) = (self.db.ledger(), self.db.sizes());
        let counters = RankCounters {
            inodes: ledger.inodes,
            sessions: self.sessions.len() as u64,
            absent_sessions: self.inherited.sessions().len() as u64,
            capabilities: self.capabilities.total(),
            prepared_transactions: ledger.prepared.len() as u64,
            blocked_requests: self.tasks.parked().count() as u64,
            journal_bytes: sizes.journal_bytes,
            table_bytes: sizes.table_bytes,
            cache_bytes: sizes.cache_bytes,
            ..self.counters
        };
        let phase_micros = self.takeover.durations(self.now.instant);
        RankStatus {
            phase: self.takeover.phase,
            phase_micros,
            waiting_for: self.waiting_for(),
            stuck: self.stuck_work(),
            set_aside: self.quarantine.set_aside(),
            counters,
            hot_subtrees: self.chores.balancer.hottest.clone(),
        }
    }

    pub fn peaks(&self) -> Peaks {
        Peaks { record_bytes: self.db.largest_record(), ..self.budget.peaks() }
    }

    pub fn phase(&self) -> Phase {
        self.takeover.phase
    }

    /// What is wrong with the store, as this holder sees it.
    pub fn trouble(&self) -> Option<String> {
        self.db.trouble().or_else(|| self.lease.trouble())
    }

    pub fn prepared_transactions(&self) -> usize {
        self.db.ledger().prepared.len()
    }

    /// How many sessions this holder has evicted, and the clients that have yet to read a tombstone here.
    pub fn evictions(&self) -> (u64, impl Iterator<Item = u64>) {
        (self.counters.evictions_total, self.db.ledger().tombstones.values().map(|record| record.client))
    }

    /// Prepared, or decided and not yet forgotten.
    pub fn open_transactions(&self) -> usize {
        self.db.ledger().open_transactions()
    }

    fn waiting_for(&self) -> Vec<String> {
        let mut waits: Vec<_> = self.phase_waits_for().map(|waiting| waiting.what).into_iter().collect();
        waits.extend(self.trouble());
        let absent = self.inherited.sessions().len();
        if absent > 0 && waits.is_empty() {
            waits.push(format!(
                "{absent} absent clients, whose grants stay locked until they return or are evicted"
            ));
        }
        waits.extend(self.longest_block());
        waits.extend(self.silent_clients());
        waits.extend(self.drain_waits_for());
        waits.extend(self.purge_waits_for());
        let mut in_doubt = BTreeMap::<_, usize>::new();
        let coordinators = self.db.ledger().prepared.keys().map(|txn| txn.coordinator);
        let counting = self.txns.veiled_until().map(|(_, rank)| rank);
        let awaited = self
            .tasks
            .parked()
            .filter_map(|(wait, _)| if let Wait::Peer(rank) = wait { Some(rank) } else { None });
        for rank in coordinators.chain(awaited).chain(counting).filter(|&rank| !self.peers.is_up(rank)) {
            *in_doubt.entry(rank).or_default() += 1;
        }
        waits.extend(
            in_doubt
                .into_iter()
                .map(|(rank, count)| format!("rank {rank}, for {count} cross-rank operations")),
        );
        waits
    }
}
