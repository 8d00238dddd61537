//! Everything that a rank does on request or by itself is a task: it runs to its end at once, or says
//! what it waits for and is run again from the start when that has changed.

mod budget;
mod fair_queue;
mod lanes;
mod run;
mod tenants;

use std::collections::{BTreeSet, VecDeque};

use rankfs_database::Cold;
use rankfs_proto::{Ino, Instant, RankId, Resource, Timestamp, machine::Conn};
use rustc_hash::FxHashMap;

pub use self::budget::{Budget, Limits, Peaks, cost_of_row};
use self::lanes::{Lane, Lanes};
use crate::{
    changes::ChangeTask,
    chores::Chore,
    namespace::RemoteRows,
    queries::QueryTask,
    rows::SessionNo,
    sessions::Tenant,
    txn::{PeerRead, TxnId},
};

const LIMITED_FIRST: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Wait {
    Block(Cold),
    Unlock(Resource),
    /// For every client that was told to drop this resource.
    Revoked(Resource),
    /// For a session to come back, to empty its cache, or to end.
    Session(SessionNo),
    /// For every client to lose its grant in a directory that is to leave.
    Vacated(Ino),
    /// For some of a file's locks of ended sessions to be dropped.
    LockSweep(Ino),
    /// For a chore to cast the shadows of this directory.
    Shadows(Ino),
    Peer(RankId),
    /// For a chore to be let out of quarantine.
    Quarantine,
    Throttle,
    Until(Instant),
}

pub enum Goal {
    Query(QueryTask),
    Change(ChangeTask),
    Welcome(SessionNo, Conn),
    Evict(SessionNo),
    Chore(Chore),
    PeerRead(PeerRead),
    Prepare(TxnId),
    Commit(TxnId),
    Finish { txn: TxnId, commit: bool },
    Acknowledge(TxnId),
}

pub struct Task {
    pub goal: Goal,
    pub tenant: Tenant,
    pub remote: RemoteRows,
    /// Kept across retries. Of two transactions in each other's way, the older waits and the younger gives up.
    pub born: Timestamp,
    /// The same by the monotonic clock.
    pub began: Instant,
    pub retries: u32,
    /// How often it has waited for a block.
    pub misses: u32,
    /// The lock that it last waited for, and whether that is being kept for it.
    queued_for: Option<Resource>,
    reserved: bool,
}

#[derive(Default)]
pub struct Tasks {
    /// These reveal nothing until they are durable, so they run in any phase.
    settling: VecDeque<Task>,
    ready: Lanes,
    parked: FxHashMap<Wait, Vec<Task>>,
    alarms: BTreeSet<(Instant, Wait)>,
    /// A connection or a session has ended while it had requests open.
    pub may_have_orphans: bool,
}

impl Tasks {
    pub fn push(&mut self, task: Task) {
        let lane = match &task.goal {
            Goal::Commit(_) | Goal::Finish { .. } => return self.settling.push_back(task),
            Goal::Query(QueryTask { session, .. })
            | Goal::Change(ChangeTask { session, .. })
            | Goal::Welcome(session, _) => Lane::Sessions(task.tenant, Some(*session)),
            Goal::Chore(chore) if chore.sheds_load() => Lane::Migration,
            Goal::Evict(_) => Lane::Migration,
            Goal::Chore(_) => Lane::Sessions(task.tenant, None),
            Goal::PeerRead(_) | Goal::Prepare(_) | Goal::Acknowledge(_) => Lane::Peers(task.tenant),
        };
        self.ready.push(lane, task);
    }

    pub fn park(&mut self, wait: Wait, task: Task) {
        if let Wait::Until(time) = wait {
            self.alarms.insert((time, wait));
        }
        self.parked.entry(wait).or_default().push(task);
    }

    pub fn wake(&mut self, wait: Wait) {
        if self.parked.is_empty() {
            return;
        }
        let woken = self.parked.remove(&wait).into_iter().flatten();
        if let Wait::Unlock(_) = wait {
            // In the order in which they came, or a stream of peers would always get the lock first.
            // A limited credential could make thousands wait for one lock, so only the oldest few of those go first.
            let mut limited = 0;
            let (first, rest): (Vec<_>, Vec<_>) = woken.partition(|task| {
                limited += usize::from(task.tenant != Tenant::default());
                task.tenant == Tenant::default() || limited <= LIMITED_FIRST
            });
            first.into_iter().rev().for_each(|task| self.ready.push(Lane::First, task));
            rest.into_iter().for_each(|task| self.push(task));
        } else {
            woken.for_each(|task| self.push(task));
        }
    }

    pub fn wake_at(&mut self, time: Instant, wait: Wait) {
        self.alarms.insert((time, wait));
    }

    pub fn ring_alarms(&mut self, now: Instant) {
        while let Some(&(_, wait)) = self.alarms.first().filter(|(time, _)| *time <= now) {
            self.alarms.pop_first();
            self.wake(wait);
        }
    }

    pub fn next_alarm(&self) -> Instant {
        self.alarms.first().map_or(Instant::NEVER, |&(time, _)| time)
    }

    pub fn has_work(&self, serving: bool) -> bool {
        !self.settling.is_empty() || (serving && !self.ready.is_empty())
    }

    fn retain_parked(&mut self, wanted: impl Fn(&Goal) -> bool) {
        self.parked.retain(|_, tasks| {
            tasks.retain(|task| wanted(&task.goal));
            !tasks.is_empty()
        });
    }

    /// How many different things are waited for.
    pub fn waits(&self) -> usize {
        self.parked.len()
    }

    pub fn parked(&self) -> impl Iterator<Item = (Wait, &Task)> {
        self.parked.iter().flat_map(|(&wait, tasks)| tasks.iter().map(move |task| (wait, task)))
    }
}
