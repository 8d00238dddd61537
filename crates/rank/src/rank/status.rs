//! What a rank says of itself.

use std::collections::BTreeMap;

use rankfs_namespace::Peaks;
use rankfs_proto::control::{Phase, PoolSpace, RankCounters, RankStatus};

use super::Rank;
use crate::{
    background::STUCK_AFTER,
    tasks::{Goal, Wait},
};

impl Rank {
    pub fn status(&self) -> RankStatus {
        let (ledger, sizes) = (self.cx.db.ledger(), self.cx.db.sizes());
        let [metadata_pool, data_pool] = self.cx.db.space().map(|space| {
            space.map(|it| PoolSpace { total_bytes: it.total_bytes, free_bytes: it.writable_bytes() })
        });
        let counters = RankCounters {
            metadata_pool,
            data_pool,
            inodes: ledger.inodes,
            inode_numbers_used_percent: ledger.inode_numbers_used_percent(self.cx.id),
            sessions: self.sessions.numbers().len() as u64,
            delayed_sessions: self.sessions.delayed.count(self.cx.now.instant).into(),
            absent_sessions: self.absent_sessions() as u64,
            sessions_owing_replays: ledger.owe_replays.len() as u64,
            late_witnesses_total: self.cx.outbox.witnesses().late_replies(),
            capabilities: self.upkeep.capabilities as u64,
            prepared_transactions: ledger.prepared.len() as u64,
            blocked_requests: self.cx.tasks.parked().count() as u64,
            journal_bytes: sizes.journal_bytes,
            table_bytes: sizes.table_bytes,
            packs: sizes.packs,
            live_pack_bytes: sizes.live_pack_bytes,
            dead_pack_bytes: sizes.dead_pack_bytes,
            cache_bytes: sizes.cache_bytes,
            ..self.cx.counters
        };
        let phase_micros = self.takeover.durations(self.cx.now.instant);
        RankStatus {
            phase: self.takeover.phase(),
            phase_micros,
            waiting_for: self.waiting_for(),
            stuck: self.stuck_work(),
            set_aside: self.cx.quarantine.set_aside(),
            lack_of_room: self.cx.db.lack_of_room(),
            quotas: self.quota_leader.as_ref().map(|it| it.status(ledger.quotas())).unwrap_or_default(),
            keeper: self.background.keeper(&self.cx),
            counters,
            witnesses: self.witnesses().map(String::from).collect(),
            hot_subtrees: self.background.hottest().to_vec(),
            busiest: self.loads.busiest().clone(),
        }
    }

    pub fn peaks(&self) -> Peaks {
        Peaks { record_bytes: self.cx.db.largest_record(), ..self.cx.budget.peaks() }
    }

    pub fn phase(&self) -> Phase {
        self.takeover.phase()
    }

    /// What is wrong with the store, as this holder sees it.
    pub fn trouble(&self) -> Option<String> {
        self.cx.db.trouble().or_else(|| self.cx.outbox.lease().trouble())
    }

    /// It holds nothing that anyone needs, durably, and takes nothing on.
    pub fn is_drained(&self) -> bool {
        self.background.is_drained()
    }

    /// How many bytes this holder keeps for a credential.
    pub fn kept_for(&self, credential: &str) -> usize {
        self.cx.accounts.total(credential)
    }

    /// Their addresses.
    pub fn witnesses(&self) -> impl Iterator<Item = &str> {
        self.cx.db.ledger().cover.sources().iter().map(|source| source.address.as_str())
    }

    pub fn prepared_transactions(&self) -> usize {
        self.cx.db.ledger().prepared.len()
    }

    /// How many sessions this holder has evicted, and the clients that have yet to read a tombstone here.
    pub fn evictions(&self) -> (u64, impl Iterator<Item = u64>) {
        (
            self.cx.counters.evictions_total,
            self.cx.db.ledger().tombstones.values().map(|record| record.client),
        )
    }

    /// Prepared, or decided and not yet forgotten.
    pub fn open_transactions(&self) -> usize {
        self.cx.db.ledger().open_transactions()
    }

    /// In words, the background work that has long made no progress.
    fn stuck_work(&self) -> Vec<String> {
        let on_peers = self.txns.awaiting_peers().map(|(rank, task)| (Wait::Peer(rank), task));
        let stuck = self.cx.tasks.parked().chain(on_peers).filter_map(|(wait, task)| {
            let (Goal::Background(background), waited) = (&task.goal, self.cx.now.instant - task.began)
            else {
                return None;
            };
            (waited >= STUCK_AFTER && wait != Wait::Quarantine)
                .then(|| (waited, background.work.name(), wait))
        });
        let longest = stuck.max_by_key(|&(waited, ..)| waited).map(|(waited, name, wait)| {
            format!(
                "{name} has made no progress for {} s, and waits for {}",
                waited.as_secs(),
                self.explain(wait)
            )
        });
        longest
            .into_iter()
            .chain(self.background.stuck_drain(&self.cx))
            .chain(self.snapshots.stuck(&self.cx))
            .collect()
    }

    /// It names one that owes replays. No timer ends the locks of one that stays in touch, so an administrator must decide.
    fn absent_clients(&self) -> Option<String> {
        // One that has long been silent is evicted as soon as anybody needs what it holds, so nobody waits for it.
        let is_awaited = |&&no: &&_| self.sessions.seems_alive(no, self.cx.now.instant);
        let absent = self.coherence.absent().sessions().iter().filter(is_awaited).count();
        let owing = &self.cx.db.ledger().owe_replays;
        (absent > 0).then(|| match owing.iter().find(is_awaited) {
            None => format!("{absent} absent clients, whose caches and file locks last until they return or lapse"),
            Some(&first) => format!(
                "{absent} absent clients. No witness kept the early replies of {}, among them {}, so what those may \
                 have written is locked until they return or are evicted",
                owing.len(),
                self.cx.name_of(first)
            ),
        })
    }

    fn waiting_for(&self) -> Vec<String> {
        let mut waits: Vec<_> = self
            .takeover
            .waits_for(&self.cx, &self.sessions, &self.coherence)
            .map(|waiting| waiting.what)
            .into_iter()
            .collect();
        waits.extend(self.trouble());
        if waits.is_empty() {
            waits.extend(self.absent_clients());
        }
        waits.extend(self.cx.deposits.trouble());
        waits.extend(self.absent_carriers());
        waits.extend(self.cx.quarantine.put_off(self.cx.now.instant));
        waits.extend(self.longest_block());
        waits.extend(self.programs.waits_for(&self.cx));
        waits.extend(self.upkeep.contacts.silent_clients(&self.cx));
        waits.extend(self.background.drain_waits_for(&self.cx));
        waits.extend(self.background.migration_waits_for(&self.cx));
        waits.extend(self.background.purge_waits_for(&self.cx, &self.sessions));
        waits.extend(self.background.seal_waits_for(&self.cx));
        let mut in_doubt = BTreeMap::<_, usize>::new();
        let coordinators = self.cx.db.ledger().prepared.keys().map(|txn| txn.coordinator);
        let coordinators = coordinators.chain(self.cx.db.ledger().owing_coordinators.iter().copied());
        let counting = self.txns.names_locked_until().map(|(_, rank)| rank);
        let awaited = self
            .cx
            .tasks
            .parked()
            .filter_map(|(wait, _)| if let Wait::Peer(rank) = wait { Some(rank) } else { None });
        for rank in coordinators.chain(awaited).chain(counting).filter(|&rank| !self.txns.is_up(rank)) {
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
