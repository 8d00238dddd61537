//! What every part of a holder works with: the time, the map, the database, the queue of tasks and the outbox.
//! It has no rules of its own.

use std::sync::Arc;

use rankfs_database::{Database, Miss, Seq};
use rankfs_namespace::{Budget, Part, Plan, Rows, rows::SessionNo};
use rankfs_proto::{
    Epoch, Message, Now, RankId,
    control::{RankCounters, RankMap, Service},
    machine::Conn,
    ops::Outcome,
    probe::Breach,
    token::ClusterKey,
};

use crate::{
    accounts::{Accounts, Tenant},
    deposits::Deposits,
    ledger::{Edit, Edits, Ledger, Tombstone},
    outbox::{Held, Outbox},
    quarantine::Quarantine,
    quotas::Meter,
    tasks::{Goal, Progress, Task, Tasks, Wait},
};

pub struct Context {
    pub id: RankId,
    pub epoch: Epoch,
    pub now: Now,
    pub map: Arc<RankMap>,
    pub key: ClusterKey,
    pub db: Database<Ledger>,
    pub tasks: Tasks,
    pub outbox: Outbox,
    pub budget: Budget,
    pub accounts: Accounts,
    pub quarantine: Quarantine,
    pub deposits: Deposits,
    pub meter: Meter,
    pub counters: RankCounters,
    /// For a snapshot. Rows change only as open transactions end.
    pub is_paused: bool,
    /// How often it has been.
    pub pauses: u64,
    /// On rank 0: the record of its last change to the catalog of snapshots, and the version that was durable then.
    pub catalog_change: (Seq, u64),
}

/// A plan that nothing on this rank stands in the way of, with the rest of its record and the result that it will have.
pub struct Proposal {
    pub plan: Plan,
    pub edits: Edits,
    /// For the plan's one other rank.
    pub tombstones: Vec<Tombstone>,
    pub outcome: Outcome,
}

impl Context {
    /// For whatever rests on the rank's present state.
    pub fn send(&mut self, conn: Conn, message: impl Into<Message>) {
        self.outbox.send_as_of(Some(self.now.instant), conn, message);
    }

    /// For what holds whoever has the rank now, such as a durable fact or a request.
    pub fn send_without_lease(&mut self, conn: Conn, message: impl Into<Message>) {
        self.outbox.send_as_of(None, conn, message);
    }

    pub fn send_after(&mut self, seq: Seq, conn: Conn, message: impl Into<Message>) {
        if seq <= self.db.durable() {
            self.send(conn, message);
        } else {
            self.hold(seq, Held::Send(conn, message.into()));
        }
    }

    pub fn hold(&mut self, seq: Seq, held: Held) {
        if !matches!(held, Held::Safe(..)) {
            self.db.hurry(seq);
        }
        self.outbox.hold(seq, self.now.instant, held);
    }

    /// Whether a message that is made now leaves at once.
    pub fn has_lease(&self) -> bool {
        self.outbox.lease().covers(Some(self.now.instant))
    }

    pub fn spawn(&mut self, goal: Goal) {
        self.spawn_for(Tenant::default(), goal);
    }

    pub fn spawn_for(&mut self, tenant: Tenant, goal: Goal) {
        self.tasks.spawn(self.now, tenant, goal);
    }

    pub fn retry(&mut self, task: Task) {
        self.tasks.retry(self.now, task);
    }

    /// Holds back new changes while the journal or the tables are behind.
    pub fn admit(&self) -> Progress<()> {
        if self.db.throttled() { Err(Wait::Throttle.into()) } else { Ok(()) }
    }

    /// The same for what may change the namespace.
    pub fn admit_change(&self) -> Progress<()> {
        if self.is_paused { Err(Wait::Snapshot.into()) } else { self.admit() }
    }

    /// The rows that carry a part out. They must be committed next, with the edits that this adds.
    pub fn rows_for(&mut self, part: &Part, edits: &mut Edits) -> Result<Rows, Miss> {
        let rows = part.rows(&mut self.db)?;
        self.meter.charge(self.now.instant, &mut self.db, part, edits)?;
        Ok(rows)
    }

    /// Journals a change to the ledger alone.
    pub fn edit_ledger(&mut self, edit: Edit) -> Seq {
        self.db.commit([], [edit])
    }

    /// The version of the catalog that a peer should wait for. It is never one that rank 0 could still lose.
    pub fn newest_snapshots(&self) -> u64 {
        let (seq, before) = self.catalog_change;
        if seq > self.db.durable() { before } else { self.db.ledger().newest_snapshots }
    }

    /// A coordinator has this version of the catalog.
    pub fn hear_of_snapshots(&mut self, version: u64) {
        if version > self.db.ledger().newest_snapshots && !Breach::UninformedCollector.planted() {
            self.edit_ledger(Edit::NewerSnapshots(version));
        }
    }

    pub fn heir(&self) -> Option<RankId> {
        match self.map.service(self.id)? {
            Service::Draining { heir } => Some(heir),
            Service::Serving | Service::Retired { .. } => None,
        }
    }

    /// A rank retires only with no transaction prepared and no decision to remember.
    pub fn has_retired(&self, rank: RankId) -> bool {
        self.map.resolve(rank) != rank
    }

    pub fn name_of(&self, session: SessionNo) -> String {
        let record = self.db.ledger().sessions.get(&session);
        record.map_or("an evicted client".into(), |record| {
            format!("client {:016x} ({})", record.client, record.label)
        })
    }
}
