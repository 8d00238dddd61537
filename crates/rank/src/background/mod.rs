//! Work that a rank finds for itself in its own rows. Nothing about it is kept only in memory, so a
//! successor carries on simply by looking.

mod balance;
mod census;
mod drain;
mod expiry;
mod keepers;
mod places;
mod purge;
mod questions;
mod row_scan;
mod writers;

use std::{
    collections::{BTreeMap, BTreeSet, btree_map::Entry},
    time::Duration,
};

use rankfs_database::{ChangesRoom, Database};
use rankfs_namespace::{
    FileLocks, Part, Plan, RemoteRows, TaskName, cost_of_row, import, maintenance,
    rows::{self, BlockIds, Key, SessionNo, Table},
};
use rankfs_proto::{
    Identity, Ino, Instant, RankId, Resource,
    control::HotSubtree,
    ids::Generation,
    machine::Conn,
    ops::Outcome,
    snapshot::SnapshotId,
    token::{Access, OpenToken},
};
use rankfs_store::SharedStore;

pub use self::census::Heard;
use self::{
    balance::Balancer, census::Overdue, drain::Drain, expiry::Expiry, places::Places, purge::Purger,
    row_scan::RowScan, writers::WriterCensus,
};
use crate::{
    coherence::{Cause, Coherence, Unclaimed},
    collector::{Collected, Collector},
    context::{Context, Proposal},
    host::{Actor, operate},
    ledger::{Edits, Ledger},
    locks::Locks,
    outbox::RankDone,
    sessions::Sessions,
    tasks::{BackgroundTask, DRAIN, Goal, PURGE, Progress, Task, Wait, Work},
    txn::{PeerMessage, SnapshotMessage, Transactions},
};

const ROWS_PER_LOOK: usize = 64;
const EXPORT_REST: Duration = Duration::from_millis(100);
const WITHOUT_ROOM_REST: Duration = Duration::from_secs(1);
const SHADOW_REST: Duration = Duration::from_secs(20);
/// Longer than a dead client's cache lease, which a step may have to wait out.
pub const STUCK_AFTER: Duration = Duration::from_secs(20);

pub struct Background {
    exports: RowScan,
    /// The rows that it found whose tasks are running. It does not wait for those before it goes on.
    exporting: Places,
    last_pass_found_exports: bool,
    shadows: RowScan,
    /// The files whose locks are being swept, and whether that step is done.
    lock_sweeps: BTreeMap<Ino, bool>,
    drain: Drain,
    purge: Purger,
    pub expiry: Expiry,
    collector: Collector,
    writers: WriterCensus,
    /// The sessions that have defied a census, and are not waited for again.
    defiant: BTreeSet<SessionNo>,
    balancer: Balancer,
}

impl Background {
    pub fn new(now: Instant, rank: RankId, epoch: u64, data: SharedStore, ledger: &Ledger) -> Background {
        Background {
            exports: RowScan::new(Table::Exports.start(), Table::Exports.end(), now),
            exporting: Places::default(),
            last_pass_found_exports: true,
            shadows: RowScan::new(Table::Shadows.start(), Table::Shadows.end(), now + SHADOW_REST),
            lock_sweeps: BTreeMap::new(),
            drain: Drain::new(now),
            purge: Purger::new(now, epoch),
            expiry: Expiry::new(epoch),
            collector: Collector::new(now, rank, Generation::of(epoch), data, ledger),
            balancer: Balancer::new(now),
            writers: WriterCensus::new(now, epoch),
            defiant: BTreeSet::new(),
        }
    }

    pub fn is_closed(&self) -> bool {
        self.drain.is_closed()
    }

    pub fn is_migrating(&self) -> bool {
        self.last_pass_found_exports || !self.exporting.is_empty()
    }

    pub fn move_ordered(&mut self, now: Instant) {
        self.last_pass_found_exports = true;
        // The pass may be beyond its row already.
        self.exports.noticed();
        self.exports.hurry(now);
    }

    pub fn committed(&mut self, work: &Work, plan: &Plan, now: Instant) {
        // A purge may only be queueing the same items again.
        if !matches!(work, Work::Purge(_)) || plan.local.inodes_added < 0 {
            self.drain.progressed_at = Some(now);
        }
    }

    pub fn collected(&mut self, now: Instant, db: &mut Database<Ledger>, collected: Collected) {
        self.drain.progressed_at = Some(now);
        self.collector.finish(now, db, collected);
    }

    pub fn peers_unused_blocks(&mut self, issuer: RankId, snapshot: SnapshotId, ids: &BlockIds) {
        self.collector.answered(issuer, snapshot, ids);
    }

    fn finished(&mut self, work: &Work) {
        match *work {
            Work::Export(dir) => self.export_finished(&Key::Export(dir)),
            Work::Gather(dir) => self.export_finished(&Key::Gather(dir)),
            Work::Sweep(dir) => self.export_finished(&Key::Sweep(dir)),
            Work::Attach(dir) => self.export_finished(&Key::Arrival(dir)),
            Work::Dismantle(dir) => self.export_finished(&Key::Dismantle(dir)),
            Work::Recount(dir) => self.export_finished(&Key::Recount(dir)),
            Work::SweepLocks(file) => _ = self.lock_sweeps.insert(file, true),
            Work::Survey(_) => self.balancer.surveying = false,
            Work::Expire(ref expiring) => self.expiry.finished(expiring.fates()),
            // The rest say so by dropping their batch.
            _ => {}
        }
    }

    pub fn migration_waits_for(&self, cx: &Context) -> Option<String> {
        let waits = (cx.heir().is_some() && !cx.db.has_room_to_migrate())
            || self.exporting.keys().filter_map(Work::for_migration).any(|work| lacks_room(cx, &work, false));
        waits.then(|| {
            "more room in the store, or fewer snapshots, before a migration or a quota's count can go on"
                .into()
        })
    }

    /// A request was made in this directory.
    pub fn count_request(&mut self, dir: Option<Ino>) {
        self.balancer.count(dir);
    }

    pub fn peer_load(&mut self, rank: RankId, load: crate::txn::Load, now: Instant) {
        self.balancer.peer_load(rank, load, now);
    }

    pub fn count_turn(&mut self, time: std::time::Duration) {
        self.balancer.busy += time;
    }

    pub fn count_processor_time(&mut self, time: Duration) {
        self.balancer.cores_busy += time;
    }

    pub fn hottest(&self) -> &[HotSubtree] {
        &self.balancer.hottest
    }

    /// Asks a session again, on its new connection, whatever it has yet to answer.
    pub fn session_connected(&mut self, cx: &mut Context, no: SessionNo, conn: Conn) {
        self.purge.census().into_iter().for_each(|census| census.ask(cx, no, conn));
        self.expiry.census().into_iter().for_each(|census| census.ask(cx, no, conn));
        self.writers.running.iter().for_each(|census| census.ask(cx, no, conn));
    }

    /// A session that is passed over keeps all that lies inside its path, and what it has said unasked.
    pub fn session_heard(
        &mut self,
        now: Instant,
        unclaimed: &mut Unclaimed,
        (no, identity): (SessionNo, &Identity),
        heard: Heard,
    ) {
        let purge = self.purge.census().filter(|_| identity.path.is_some());
        let purge = purge.and_then(|census| census.hear(no, heard, now));
        if purge.is_some() {
            unclaimed.claim_all_inside(identity);
        }
        let mut writers = self.writers.running.as_mut();
        if identity.read_only {
            // A successor learns that only from its hello.
            writers.take().into_iter().for_each(|census| census.excuse(no));
        }
        let writers = writers.filter(|_| identity.needs_tokens()).and_then(|it| it.hear(no, heard, now));
        if [purge, writers].contains(&Some(Overdue::Defiant)) && self.defiant.insert(no) {
            tracing::warn!(
                session = no,
                credential = identity.name,
                "a client will not say what it has open"
            );
        }
    }

    /// Notes what a client holds, for each census that waits for it.
    pub fn count_unasked(
        &mut self,
        cx: &mut Context,
        unclaimed: &mut Unclaimed,
        (no, identity): (SessionNo, &Identity),
        held: &[(OpenToken, bool)],
    ) {
        cx.budget.count_entries(held.len());
        if self.purge.census().is_some_and(|census| census.place_of(no).is_some()) {
            for (token, _) in held {
                if unclaimed.includes(Resource::core(token.file)) && cx.key.has_signed(&identity.name, token)
                {
                    unclaimed.claim(token.file);
                }
            }
        }
        if let Some(census) = self.writers.running.as_mut().filter(|census| census.place_of(no).is_some()) {
            let written = held.iter().filter(|(token, is_written)| {
                *is_written && token.access == Access::Write && cx.key.has_signed(&identity.name, token)
            });
            census.questions.add(written.map(|(token, _)| token.file));
        }
    }

    /// Whether some work of the background is held up until this session answers or ends.
    pub fn waits_for_session(&self, cx: &Context, no: SessionNo) -> bool {
        let seal_waits = self.writers.running.as_ref().is_some_and(|census| census.place_of(no).is_some());
        let lacks_room = cx.db.needs_all_room() || cx.meter.awaits_purge(cx.now.instant);
        // Its eviction also frees the blocks that it has uploaded and not committed.
        let writers_wait = cx.db.is_full_for_writes() || (lacks_room && self.purge.waits_for(no));
        // No job fails with a command's eviction, so even deleted files need not wait long for one.
        let purge_waits = cx.db.ledger().commands.contains(&no) && self.purge.waits_for(no);
        seal_waits || self.expiry.waits_for(no) || writers_wait || purge_waits || self.drain.is_closed()
    }

    /// A session that has ended has nothing open.
    pub fn session_ended(&mut self, no: SessionNo) {
        self.defiant.remove(&no);
        self.purge.census().into_iter().for_each(|census| census.excuse(no));
        self.expiry.census().into_iter().for_each(|census| census.excuse(no));
        self.writers.running.iter_mut().for_each(|census| census.excuse(no));
    }

    /// The number of the first census of writers that has not begun yet.
    pub fn next_writer_census(&self) -> u64 {
        self.writers.next_number()
    }

    /// An export leaves more of them behind, so another pass follows at once.
    fn export_finished(&mut self, key: &Key) {
        self.exporting.free(key);
        self.last_pass_found_exports = true;
        self.balancer.moved = true;
        self.exports.noticed();
        self.exports.hurry(Instant(0));
    }

    /// Returns when there is more to look for.
    pub fn look(
        &mut self,
        cx: &mut Context,
        coherence: &mut Coherence,
        sessions: &Sessions,
        txns: &mut Transactions,
    ) -> Instant {
        self.lock_sweeps.retain(|&file, &mut done| {
            if done {
                cx.tasks.wake(Wait::LockSweep(file));
            }
            !done
        });
        if cx.quarantine.begin(TaskName("the search for migrations", None)) {
            self.look_for_exports(cx);
        }
        if cx.quarantine.begin(TaskName("the search for unused shadows", None)) {
            self.look_for_stale_shadows(cx);
        }
        if cx.quarantine.begin(DRAIN) {
            self.drain(cx, sessions, txns);
        }
        if cx.quarantine.begin(PURGE) {
            self.purge(cx, &mut coherence.unclaimed, sessions);
        }
        if cx.quarantine.begin(TaskName("the balancer", None)) {
            self.balance(cx, txns);
        }
        let draining = cx.heir().is_some();
        let collecting = cx.quarantine.begin(TaskName("the deletion of unused blocks", None))
            && self
                .collector
                .poll(cx.now.instant, &mut cx.db, draining, |job| cx.outbox.run(job.map(RankDone::Blocks)));
        cx.quarantine.end();
        let is_asking = self.expiry.advance(cx, &mut coherence.unclaimed, sessions);
        for (issuer, snapshot) in self.collector.questions(cx.now.instant) {
            if cx.map.resolve(issuer) == issuer {
                txns.send_to_peer(cx, issuer, PeerMessage::Snapshot(SnapshotMessage::AskUnused(snapshot)));
            } else if let Some(job) = self.collector.ask_the_estate(&cx.db, issuer, snapshot) {
                cx.outbox.run(job.map(RankDone::Blocks));
            }
        }
        let vacating_due = coherence.vacate(cx);
        let Background { exports, shadows, drain, purge, .. } = self;
        let busy = [&*exports, shadows, &drain.scan, &purge.scan].into_iter().any(RowScan::is_in_stride);
        if busy || collecting || is_asking || purge.census().is_some_and(|census| census.is_beginning()) {
            cx.now.instant
        } else {
            vacating_due
        }
    }

    /// For a task that is in quarantine.
    pub fn skip(&mut self, cx: &mut Context, task: Task) {
        // Its scan would wait for it, and comes round to it again anyway.
        if !matches!(task.goal, Goal::Background(BackgroundTask { work: Work::Unshadow { .. }, .. })) {
            cx.tasks.park(Wait::Quarantine, task);
        }
    }

    pub fn sweep_locks(&mut self, cx: &mut Context, file: Ino) {
        if let Entry::Vacant(sweep) = self.lock_sweeps.entry(file) {
            sweep.insert(false);
            cx.spawn(Goal::background(Work::SweepLocks(file), None));
        }
    }

    fn look_for_exports(&mut self, cx: &mut Context) {
        let room = ROWS_PER_LOOK.min(self.exporting.room(cx.now.instant));
        let Some(rows) = self.exports.next(&mut cx.db, cx.now.instant, room) else {
            return;
        };
        for (key, value) in rows {
            let Some(work) = Work::for_migration(&key) else { continue };
            if self.exporting.take(key, &value) {
                cx.spawn(Goal::background(work, None));
            }
        }
        if let Some(found) = self.exports.end_of_pass() {
            self.last_pass_found_exports = found;
            self.exports.restart(cx.now.instant + if found { Duration::ZERO } else { EXPORT_REST });
        }
    }

    fn look_for_stale_shadows(&mut self, cx: &mut Context) {
        let Some(rows) = self.shadows.next(&mut cx.db, cx.now.instant, ROWS_PER_LOOK) else {
            return;
        };
        for (key, _) in rows {
            if let Key::Shadow(dir) = key {
                self.shadows.start(cx, Work::Unshadow { dir, next: None });
            }
        }
        if self.shadows.end_of_pass().is_some() {
            let rest = if cx.heir().is_some() { EXPORT_REST } else { SHADOW_REST };
            self.shadows.restart(cx.now.instant + rest);
        }
    }

    /// Its step has committed, or had nothing to commit.
    pub fn step_ended(&mut self, cx: &mut Context, mut task: BackgroundTask) {
        if task.work.advance() {
            return cx.spawn(Goal::Background(task));
        }
        if let Work::Cast(cast) = &task.work {
            cx.tasks.wake(Wait::Shadows(cast.dir()));
        }
        self.finished(&task.work);
    }

    pub fn attempt(
        &mut self,
        (cx, coherence, locks): (&mut Context, &mut Coherence, &Locks),
        work: &mut Work,
        remote: &mut RemoteRows,
    ) -> Progress<Option<Proposal>> {
        cx.admit_change()?;
        if lacks_room(cx, work, self.is_closed()) && !frees_a_file(cx, work)? {
            return Err(Wait::Until(cx.now.instant + WITHOUT_ROOM_REST).into());
        }
        let (heir, closed, published) = (cx.heir(), self.is_closed(), cx.db.is_published());
        let tombstones = match work {
            Work::Bequeath(sessions) if heir.is_some() => drain::tombstones_of(cx.db.ledger(), sessions),
            _ => Vec::new(),
        };
        let idle = match work {
            Work::Expire(expiring) => self.expiry.begin_step(cx, &coherence.unclaimed, expiring)?,
            _ => Vec::new(),
        };
        let closure = self.closure(cx);
        let cuts: Vec<_> = crate::collector::cuts(&cx.db).collect();
        let mut hottest = None;
        let (ran, plan) = operate((cx, coherence, locks), Actor::Rank, remote, |view| {
            match work {
                Work::Survey(survey) => hottest = Some(survey.run(view)?),
                Work::Export(dir) => maintenance::export(view, *dir, heir.is_some())?,
                Work::Gather(dir) => maintenance::gather(view, *dir)?,
                Work::Sweep(dir) => maintenance::sweep(view, *dir)?,
                Work::Dismantle(dir) => maintenance::dismantle(view, *dir)?,
                Work::Recount(dir) => maintenance::recount(view, *dir)?,
                Work::SweepLocks(file) => FileLocks::open(view, *file)?.sweep()?,
                Work::Attach(dir) => import::attach(view, *dir, published)?,
                Work::Unshadow { dir, next } => *next = maintenance::unshadow(view, *dir, heir.is_some())?,
                Work::Cast(cast) => cast.run(view)?,
                Work::Evacuate { inodes, done } => {
                    *done = heir
                        .map_or(Ok(inodes.len()), |heir| maintenance::evacuate(view, inodes, heir, closed))?
                }
                Work::Bequeath(_) => {
                    view.plan.remote.extend(heir.map(|heir| (heir, Part::default())));
                    view.budget.count(tombstones.iter().map(|it| cost_of_row(rows::encode(it).len())).sum());
                }
                Work::PassOnWatched(keys, cuts) => {
                    heir.map_or(Ok(()), |heir| maintenance::pass_on_watched(view, keys, heir, cuts))?
                }
                Work::Purge(purging) => purging.run(view, closure, &cuts)?,
                Work::Expire(expiring) => expiring.run(view, &idle)?,
            }
            // It may have shown each of its items under a name of its own.
            _ = view.host.begin(work.name());
            view.count_plan()
        });
        ran?;
        if let Some(hottest) = hottest {
            self.balancer.hottest = hottest;
        }
        if tombstones.is_empty()
            && plan.local.changes_nothing()
            && plan.remote.values().all(Part::changes_nothing)
        {
            return Ok(None);
        }
        let revoked = coherence.clear_caches(cx, &plan, None, false, &[]);
        coherence.recall_pages(cx, &plan, Cause::Upkeep, revoked)?;
        Ok(Some(Proposal { plan, edits: Edits::new(), tombstones, outcome: Outcome::Done }))
    }
}

/// A deleted file that is half moved is purged only once it has arrived. The rest of its rows take far less than that frees.
fn frees_a_file(cx: &mut Context, work: &Work) -> Progress<bool> {
    let &Work::Export(file) = work else { return Ok(false) };
    let counts = cx.db.get(&rows::Key::Counts(file).encode())?.and_then(rows::decode::<rows::StoredCounts>);
    Ok(counts.is_some_and(|it| rankfs_proto::Counts::from(it).links == 0)
        && cx.db.room_for_changes() != ChangesRoom::NoneBesideSnapshots)
}

fn lacks_room(cx: &Context, work: &Work, is_closed: bool) -> bool {
    match work {
        // These are only stubs, and no file that they lead to is freed until they have been passed on. So they may go whenever an unlink may.
        Work::Evacuate { .. } if is_closed => cx.db.room_for_changes() == ChangesRoom::NoneBesideSnapshots,
        Work::Export(_) | Work::Evacuate { .. } => !cx.db.has_room_to_migrate(),
        // A count rewrites every inode of its tree, and a snapshot keeps the old ones. Its quota binds only what has
        // been counted, so it goes on for as long as anything can be added.
        Work::Recount(_) => cx.db.has_snapshots() && cx.db.room_for_changes() != ChangesRoom::Any,
        _ => false,
    }
}
