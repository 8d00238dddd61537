//! The rank as the namespace's operations see it.

use rankfs_database::{Database, Key as RawKey, Miss, Seq, Wanted};
use rankfs_namespace::{
    Area, FormerCounts, Holders, Host, Obstacle, Plan, RemoteRows, ShareKind, Step, TaskName, TreeState, Use,
    View, Visitor, Writer,
    rows::{SessionNo, scope_of_links},
};
use rankfs_proto::{BlockId, Ino, Instant, RankId, Resource, quota::TreeId};

use crate::{
    coherence::{Coherence, Lessor, Offer},
    context::Context,
    ledger::Ledger,
    locks::Locks,
    quarantine::Quarantine,
};

/// On whose behalf an operation runs. A session may see its own early changes.
pub enum Actor<'a> {
    Rank,
    Session(SessionNo),
    /// It repeats an early change, which no other lost change can conflict with.
    Replay(SessionNo),
    /// It may also cache what it is told.
    Reader(SessionNo, &'a mut Lessor),
}

/// Runs an operation, and returns its plan too.
pub fn operate<T>(
    (cx, coherence, locks): (&mut Context, &mut Coherence, &Locks),
    actor: Actor,
    remote: &mut RemoteRows,
    operation: impl FnOnce(&mut View) -> T,
) -> (T, Plan) {
    let is_replay = matches!(actor, Actor::Replay(_));
    let (actor, lessor) = match actor {
        Actor::Rank => (None, None),
        Actor::Session(no) | Actor::Replay(no) => (Some(no), None),
        Actor::Reader(no, lessor) => (Some(no), Some(lessor)),
    };
    let (rank, now, db, quarantine) = (cx.id, cx.now.instant, &mut cx.db, &cx.quarantine);
    let mut host = RankHost { rank, now, db, quarantine, coherence, locks, actor, is_replay, lessor };
    let mut view = View::new((rank, &cx.map), cx.now.wall, &mut host, &mut cx.budget, remote);
    (operation(&mut view), view.plan)
}

struct RankHost<'a> {
    rank: RankId,
    now: Instant,
    db: &'a mut Database<Ledger>,
    quarantine: &'a Quarantine,
    coherence: &'a mut Coherence,
    locks: &'a Locks,
    actor: Option<SessionNo>,
    is_replay: bool,
    lessor: Option<&'a mut Lessor>,
}

impl Host for RankHost<'_> {
    fn get(&mut self, key: &[u8]) -> Result<Option<&[u8]>, Miss> {
        self.lessor.iter_mut().for_each(|lessor| lessor.rows.note(key));
        self.db.get(key)
    }

    fn get_head(&mut self, key: &[u8]) -> Result<Option<&[u8]>, Miss> {
        self.db.get_head(key)
    }

    fn scan(
        &mut self,
        from: &[u8],
        to: &[u8],
        wanted: Wanted,
        visit: &mut Visitor,
    ) -> Result<Option<RawKey>, Miss> {
        self.lessor.iter_mut().for_each(|lessor| lessor.rows.note_scan());
        self.db.scan_for(wanted, from, to, visit)
    }

    fn last_record(&self) -> Seq {
        self.db.submitted()
    }

    fn lock_holders(&self, resource: Resource) -> Holders {
        self.locks.holders(resource)
    }

    fn hidden_until(&self, resource: Resource) -> Seq {
        // An operation asks this about all that its result can reveal.
        self.coherence.looks.note(resource, self.actor, self.now);
        self.coherence.hidden_until(resource, self.actor)
    }

    fn former_counts(&self, file: Ino) -> &[FormerCounts] {
        self.coherence.former_counts(file, self.db.durable())
    }

    fn has_other_storers(&self, file: Ino) -> bool {
        self.coherence.has_storers_but(self.actor, file)
    }

    fn awaits_writers(&self) -> bool {
        !self.is_replay && self.db.ledger().awaits_lost_changes()
    }

    fn wait_for_writers(&mut self, area: Area) -> Step<()> {
        if !self.awaits_writers() {
            return Ok(());
        }
        let writer = self.coherence.absent_writer(self.db, self.rank, self.actor, area)?;
        writer.map_or(Ok(()), |session| Err(Obstacle::Writer(Writer::Session(session)).into()))
    }

    /// No early change has touched what such a share has, so replays need not wait.
    fn wait_for_coordinators(&self, dir: Option<Ino>, kind: ShareKind) -> Step<()> {
        let owing = self.db.ledger().owing_coordinator_in(dir, kind).filter(|_| !self.is_replay);
        owing.map_or(Ok(()), |rank| Err(Obstacle::Writer(Writer::Coordinator(rank)).into()))
    }

    fn lease(&mut self, resource: Resource, scope: Ino, seen: Seq, worth_a_grant: bool) -> bool {
        let Some(lessor) = &mut self.lessor else { return false };
        // A lost share has had its revokes, and comes back with none.
        let ledger = self.db.ledger();
        let is_owed = |dir| ledger.owing_coordinator_in(Some(dir), ShareKind::Unanswered).is_some();
        let steady = seen <= self.db.durable()
            && !is_owed(scope)
            && !is_owed(scope_of_links(scope))
            && !self.locks.holders(resource).may_change_it();
        self.coherence.lease(
            lessor,
            self.db.ledger(),
            self.now,
            Offer { resource, scope, steady, worth_a_grant },
        )
    }

    fn would_lease(&mut self, resource: Resource, scope: Ino) -> bool {
        let Some(lessor) = &mut self.lessor else { return false };
        let offer = Offer { resource, scope, steady: true, worth_a_grant: true };
        self.coherence.would_lease(lessor, self.db.ledger(), self.now, offer)
    }

    fn vacate(&mut self, dir: Ino) -> bool {
        self.coherence.is_vacant(dir, self.now)
    }

    fn use_of(&self, ino: Ino) -> Use {
        self.coherence.unclaimed.use_of(ino)
    }

    fn tree_state(&self, tree: TreeId) -> TreeState {
        self.db.ledger().quotas().state_of(tree)
    }

    fn is_reserved(&self, block: BlockId) -> bool {
        let record = self.actor.and_then(|no| self.db.ledger().sessions.get(&no));
        record.is_some_and(|record| record.blocks.contains(block))
    }

    fn begin(&self, task: TaskName) -> bool {
        self.quarantine.begin(task)
    }
}
