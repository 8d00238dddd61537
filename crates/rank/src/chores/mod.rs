//! Work that a rank finds for itself in its own rows. Nothing about it is kept only in memory, so a
//! successor carries on simply by looking.

mod balance;
mod cast;
mod census;
mod collect;
mod dismantle;
mod drain;
mod export;
mod patrol;
mod purge;
mod unshadow;
mod writers;

use std::{
    collections::{BTreeMap, BTreeSet, btree_map::Entry},
    time::Duration,
};

use rankfs_database::Database;
use rankfs_proto::{Ino, Instant, machine::Effect, ops::Outcome};
use rankfs_store::SharedStore;

pub use cast::Cast;
pub use collect::Collected;

use self::{
    balance::{Balancer, Survey},
    collect::Collector,
    drain::Drain,
    patrol::Patrol,
    purge::{Purger, Purging},
    writers::WriterCensus,
};
use crate::{
    Rank, RankDone,
    commit::Proposal,
    import,
    ledger::Ledger,
    namespace::{FileLocks, Plan, RemoteRows, Step},
    quarantine::TaskName,
    rows::{Key, SessionNo, Table},
    tasks::{Goal, Task, Wait},
};

const ROWS_PER_LOOK: usize = 64;
/// Most of them are waiting, for clients to empty their caches or for a vote.
const EXPORTS_AT_ONCE: usize = 1024;
const EXPORT_REST: Duration = Duration::from_millis(100);
const SHADOW_REST: Duration = Duration::from_secs(20);
/// Longer than a dead client's cache lease, which a step may have to wait out.
const STUCK_AFTER: Duration = Duration::from_secs(20);

const DRAIN: TaskName = TaskName("the drain", None);
const PURGE: TaskName = TaskName("the purge of deleted files", None);

/// One bounded step, which commits like a client's change. Some note how far they got, for the next.
pub enum Chore {
    Export(Ino),
    Gather(Ino),
    Sweep(Ino),
    Attach(Ino),
    Dismantle(Ino),
    /// Drops shadows from `dir` upwards, and leaves off at `next`.
    Unshadow {
        dir: Ino,
        next: Option<Ino>,
    },
    Cast(Cast),
    /// The first `done` of these inodes fitted in the step.
    Evacuate {
        inodes: Vec<Ino>,
        done: usize,
    },
    Survey(Survey),
    /// Drops some of a file's locks whose sessions have ended.
    SweepLocks(Ino),
    /// Copies these sessions' tombstones to the heir.
    Bequeath(Vec<SessionNo>),
    /// Moves these rows of the sweep to the heir.
    PassOnWatched(Vec<Key>),
    Purge(Purging),
}

impl Chore {
    /// The chore that a row in the table of exports asks for.
    pub fn for_migration(key: &Key) -> Option<Chore> {
        Some(match *key {
            Key::Export(ino) => Chore::Export(ino),
            Key::Gather(dir) => Chore::Gather(dir),
            Key::Sweep(ino) => Chore::Sweep(ino),
            Key::Arrival(dir) => Chore::Attach(dir),
            Key::Dismantle(dir) => Chore::Dismantle(dir),
            _ => return None,
        })
    }

    pub fn sheds_load(&self) -> bool {
        matches!(self, Chore::Export(_) | Chore::Survey(_))
    }

    pub fn name(&self) -> TaskName {
        match self {
            &Chore::Export(ino) => TaskName("the migration of", Some(ino)),
            &Chore::Gather(dir) => TaskName("the search for subtrees to move below", Some(dir)),
            &Chore::Sweep(ino) => TaskName("the sweep after the migration of", Some(ino)),
            &Chore::Attach(dir) => TaskName("the import of", Some(dir)),
            &Chore::Dismantle(dir) => TaskName("the deletion of the removed sealed directory", Some(dir)),
            &Chore::Unshadow { dir, .. } => TaskName("the dropping of the shadow of", Some(dir)),
            &Chore::SweepLocks(file) => TaskName("the sweep of the file locks of", Some(file)),
            Chore::Cast(cast) => TaskName("the casting of shadows above", Some(cast.dir())),
            Chore::Evacuate { .. } | Chore::Bequeath(_) | Chore::PassOnWatched(_) => DRAIN,
            Chore::Survey(_) => TaskName("the balancer's survey", None),
            Chore::Purge(_) => PURGE,
        }
    }

    pub fn builds_on_its_last_step(&self) -> bool {
        matches!(self, Chore::Cast(_) | Chore::Unshadow { .. })
    }

    /// Moves on to what the step that has just ended left undone, and says whether there is any.
    fn advance(&mut self) -> bool {
        match self {
            Chore::Unshadow { dir, next } => next.take().map(|next| *dir = next).is_some(),
            Chore::Cast(cast) => cast.advance(),
            Chore::Purge(purging) => purging.advance(),
            Chore::Evacuate { inodes, done } => {
                inodes.drain(..std::mem::take(done));
                !inodes.is_empty()
            }
            _ => false,
        }
    }
}

pub struct Chores {
    exports: Patrol,
    /// The rows that it found whose chores are running. It does not wait for those before it goes on.
    exporting: BTreeSet<Key>,
    last_pass_found_exports: bool,
    shadows: Patrol,
    /// The files whose locks are being swept, and whether that step is done.
    lock_sweeps: BTreeMap<Ino, bool>,
    drain: Drain,
    pub purge: Purger,
    collector: Collector,
    pub writers: WriterCensus,
    pub balancer: Balancer,
}

impl Chores {
    pub fn new(now: Instant, epoch: u64, data: SharedStore, ledger: &Ledger) -> Chores {
        Chores {
            exports: Patrol::new(Table::Exports.start(), Table::Exports.end(), now),
            exporting: BTreeSet::new(),
            last_pass_found_exports: true,
            shadows: Patrol::new(Table::Shadows.start(), Table::Shadows.end(), now + SHADOW_REST),
            lock_sweeps: BTreeMap::new(),
            drain: Drain::new(now),
            purge: Purger::new(now, epoch),
            collector: Collector::new(now, data, ledger),
            balancer: Balancer::new(now),
            writers: WriterCensus::new(now, epoch),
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

    pub fn committed(&mut self, chore: &Chore, plan: &Plan, now: Instant) {
        // A purge may only be queueing the same items again.
        if !matches!(chore, Chore::Purge(_)) || plan.local.inodes_added < 0 {
            self.drain.progressed_at = Some(now);
        }
    }

    pub fn collected(&mut self, now: Instant, db: &mut Database<Ledger>, collected: Collected) {
        self.drain.progressed_at = Some(now);
        self.collector.finish(now, db, collected);
    }

    fn finished(&mut self, chore: &Chore) {
        let patrol = match chore {
            &Chore::Export(dir) => return self.export_finished(&Key::Export(dir)),
            &Chore::Gather(dir) => return self.export_finished(&Key::Gather(dir)),
            &Chore::Sweep(dir) => return self.export_finished(&Key::Sweep(dir)),
            &Chore::Attach(dir) => return self.export_finished(&Key::Arrival(dir)),
            &Chore::Dismantle(dir) => return self.export_finished(&Key::Dismantle(dir)),
            &Chore::SweepLocks(file) => return self.lock_sweeps.extend([(file, true)]),
            Chore::Cast(_) => return,
            Chore::Unshadow { .. } => &mut self.shadows,
            Chore::Evacuate { .. } | Chore::Bequeath(_) | Chore::PassOnWatched(_) => &mut self.drain.patrol,
            Chore::Purge(_) => &mut self.purge.patrol,
            Chore::Survey(_) => return self.balancer.surveying = false,
        };
        patrol.running -= 1;
    }

    /// An export leaves more of them behind, so another pass follows at once.
    fn export_finished(&mut self, key: &Key) {
        self.exporting.remove(key);
        self.last_pass_found_exports = true;
        self.balancer.moved = true;
        self.exports.noticed();
        self.exports.hurry(Instant(0));
    }
}

impl Rank {
    /// Returns when there is more to look for.
    pub(crate) fn look_for_chores(&mut self) -> Instant {
        self.chores.lock_sweeps.retain(|&file, &mut done| {
            if done {
                self.tasks.wake(Wait::LockSweep(file));
            }
            !done
        });
        let looks: [(_, fn(&mut Rank)); _] = [
            (TaskName("the search for migrations", None), Rank::look_for_exports),
            (TaskName("the search for unused shadows", None), Rank::look_for_stale_shadows),
            (DRAIN, Rank::drain),
            (PURGE, Rank::purge),
            (TaskName("the balancer", None), Rank::balance),
        ];
        for (name, look) in looks {
            if self.quarantine.begin(name) {
                look(self);
            }
        }
        let draining = self.heir().is_some();
        let collecting = self.quarantine.begin(TaskName("the deletion of unused blocks", None))
            && self.chores.collector.poll(self.now.instant, &mut self.db, draining, |job| {
                self.out.push(Effect::Run(job.map(RankDone::Blocks)))
            });
        self.quarantine.end();
        let vacating_due = self.vacate();
        let Chores { exports, shadows, drain, purge, .. } = &self.chores;
        let busy = [exports, shadows, &drain.patrol, &purge.patrol].into_iter().any(Patrol::is_in_stride);
        if busy || collecting { self.now.instant } else { vacating_due }
    }

    /// For a chore that is in quarantine.
    pub(crate) fn skip_chore(&mut self, task: Task) {
        match &task.goal {
            // Its patrol would wait for it, and comes round to it again anyway.
            Goal::Chore(chore @ Chore::Unshadow { .. }) => self.chores.finished(chore),
            _ => self.tasks.park(Wait::Quarantine, task),
        }
    }

    /// In words, the background work that has long made no progress.
    pub(crate) fn stuck_work(&self) -> Vec<String> {
        let on_peers = self.txns.awaiting_peers().map(|(rank, task)| (Wait::Peer(rank), task));
        let stuck = self.tasks.parked().chain(on_peers).filter_map(|(wait, task)| {
            let (Goal::Chore(chore), waited) = (&task.goal, self.now.instant - task.began) else {
                return None;
            };
            (waited >= STUCK_AFTER && wait != Wait::Quarantine).then(|| (waited, chore.name(), wait))
        });
        let longest = stuck.max_by_key(|&(waited, ..)| waited).map(|(waited, name, wait)| {
            format!(
                "{name} has made no progress for {} s, and waits for {}",
                waited.as_secs(),
                self.explain(wait)
            )
        });
        longest.into_iter().chain(self.stuck_drain()).collect()
    }

    pub(crate) fn sweep_locks(&mut self, file: Ino) {
        if let Entry::Vacant(sweep) = self.chores.lock_sweeps.entry(file) {
            sweep.insert(false);
            self.spawn(Goal::Chore(Chore::SweepLocks(file)));
        }
    }

    fn look_for_exports(&mut self) {
        let room = ROWS_PER_LOOK.min(EXPORTS_AT_ONCE - self.chores.exporting.len());
        let Some(rows) = self.chores.exports.next(&mut self.db, self.now.instant, room) else {
            return;
        };
        for (key, _) in rows {
            let Some(chore) = Chore::for_migration(&key) else { continue };
            if self.chores.exporting.insert(key) {
                self.spawn(Goal::Chore(chore));
            }
        }
        if let Some(found) = self.chores.exports.end_of_pass() {
            self.chores.last_pass_found_exports = found;
            self.chores.exports.restart(self.now.instant + if found { Duration::ZERO } else { EXPORT_REST });
        }
    }

    fn look_for_stale_shadows(&mut self) {
        let Some(rows) = self.chores.shadows.next(&mut self.db, self.now.instant, ROWS_PER_LOOK) else {
            return;
        };
        for (key, _) in rows {
            if let Key::Shadow(dir) = key {
                self.chores.shadows.started();
                self.spawn(Goal::Chore(Chore::Unshadow { dir, next: None }));
            }
        }
        if self.chores.shadows.end_of_pass().is_some() {
            let rest = if self.heir().is_some() { EXPORT_REST } else { SHADOW_REST };
            self.chores.shadows.restart(self.now.instant + rest);
        }
    }

    /// Its step has committed, or had nothing to commit.
    pub(crate) fn finish_chore(&mut self, mut chore: Chore) {
        if chore.advance() {
            return self.spawn(Goal::Chore(chore));
        }
        if let Chore::Cast(cast) = &chore {
            self.tasks.wake(Wait::Shadows(cast.dir()));
        }
        self.chores.finished(&chore);
    }

    pub(crate) fn attempt_chore(
        &mut self,
        chore: &mut Chore,
        remote: &mut RemoteRows,
    ) -> Step<Option<Proposal>> {
        self.admit()?;
        let heir = self.heir();
        let mut view = self.view(None, remote);
        let mut hottest = None;
        match chore {
            Chore::Survey(survey) => hottest = Some(survey.run(&mut view)?),
            Chore::Export(dir) => export::export(&mut view, *dir, heir.is_some())?,
            Chore::Gather(dir) => export::gather(&mut view, *dir)?,
            Chore::Sweep(dir) => export::sweep(&mut view, *dir)?,
            Chore::Dismantle(dir) => dismantle::dismantle(&mut view, *dir)?,
            Chore::SweepLocks(file) => FileLocks::open(&mut view, *file)?.sweep()?,
            Chore::Attach(dir) => import::attach(&mut view, *dir)?,
            Chore::Unshadow { dir, next } => *next = unshadow::unshadow(&mut view, *dir, heir.is_some())?,
            Chore::Cast(cast) => cast.run(&mut view)?,
            Chore::Evacuate { inodes, done } => {
                *done = heir.map_or(Ok(inodes.len()), |heir| drain::evacuate(&mut view, inodes, heir))?
            }
            Chore::Bequeath(sessions) => {
                heir.into_iter().for_each(|heir| drain::bequeath(&mut view, sessions, heir))
            }
            Chore::PassOnWatched(keys) => {
                heir.map_or(Ok(()), |heir| collect::pass_on_watched(&mut view, keys, heir))?
            }
            Chore::Purge(purging) => purging.run(&mut view, heir.is_some())?,
        }
        // A chore may have shown each of its items under a name of its own.
        _ = view.quarantine.begin(chore.name());
        view.count_plan()?;
        let plan = view.plan;
        if let Some(hottest) = hottest {
            self.chores.balancer.hottest = hottest;
        }
        if plan.local.changes_nothing() && plan.remote.values().all(|part| part.changes_nothing()) {
            return Ok(None);
        }
        self.clear_caches(&plan, None, false)?;
        Ok(Some(Proposal { plan, outcome: Outcome::Done }))
    }
}
