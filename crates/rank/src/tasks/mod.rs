//! Everything that a rank does on request or by itself is a task: it runs to its end at once, or says
//! what it waits for and is run again from the start when that has changed.

mod background;
mod fair_queue;
mod goal;
mod ready;
mod tenants;
mod wait;

use std::{
    collections::{BTreeSet, VecDeque},
    time::Duration,
};

use rankfs_namespace::RemoteRows;
use rankfs_proto::{Instant, Now, Resource, Timestamp, hash::HashMap, ops::Query, session::Request};

use self::ready::{Class, ReadyQueue};
pub use self::{
    background::{BackgroundTask, Batch, DRAIN, PURGE, Work},
    goal::{ChangeTask, Goal, PeerRead, QueryTask},
    wait::{Interrupt, Progress, Wait},
};
use crate::accounts::Tenant;

/// How many tasks of limited credentials go first when a lock is free.
const LIMITED_FIRST: usize = 2;
const CAST_RETRIES: u32 = 4;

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
    pub queued_for: Option<Resource>,
    pub reserved: bool,
}

#[derive(Default)]
pub struct Tasks {
    /// These reveal nothing until they are durable, so they run in any phase.
    settling: VecDeque<Task>,
    ready: ReadyQueue,
    parked: HashMap<Wait, Vec<Task>>,
    alarms: BTreeSet<(Instant, Wait)>,
    /// A connection or a session has ended while it had requests open.
    may_have_orphans: bool,
}

impl Tasks {
    pub fn spawn(&mut self, now: Now, tenant: Tenant, goal: Goal) {
        let (remote, born, began) = (RemoteRows::default(), now.wall, now.instant);
        self.push(Task {
            goal,
            tenant,
            remote,
            born,
            began,
            retries: 0,
            misses: 0,
            queued_for: None,
            reserved: false,
        });
    }

    /// Runs the task afresh after a pause that doubles each time, up to a quarter of a second.
    pub fn retry(&mut self, now: Now, mut task: Task) {
        if let Goal::Background(background) = &mut task.goal {
            if let Some(half) = background.split_off_half() {
                self.spawn(now, Tenant::default(), Goal::Background(half));
            }
            if let Work::Cast(cast) = &background.work
                && task.retries >= CAST_RETRIES
            {
                // What it was asked for may no longer be wanted, so the operation itself tries again.
                let waiting = self.parked.remove(&Wait::Shadows(cast.dir()));
                return waiting.into_iter().flatten().for_each(|task| self.retry(now, task));
            }
        }
        let pause = 250 << task.retries.min(10);
        let jitter = (u64::from(task.born.nanos) ^ now.instant.0) % pause;
        task.remote = RemoteRows::default();
        task.retries = task.retries.saturating_add(1);
        self.park(Wait::Until(now.instant + Duration::from_micros((pause + jitter) / 2)), task);
    }

    /// Runs the task that was born then at once, if it is pausing between two tries.
    pub fn end_pause_of(&mut self, born: Timestamp) {
        let is_its = |wait: &Wait| {
            matches!(wait, Wait::Until(_))
                && self.parked.get(wait).into_iter().flatten().any(|task| task.born == born)
        };
        let pauses: Vec<_> = self.alarms.iter().map(|&(_, wait)| wait).filter(is_its).collect();
        pauses.into_iter().for_each(|pause| self.wake(pause));
    }

    /// The task needs a row that cannot be read, here or on another rank. A change then ends with an error. Other work
    /// holds up no caller, and keeps trying until the row has been restored.
    pub fn fail_for_damage(&mut self, now: Now, mut task: Task) {
        match &mut task.goal {
            Goal::Change(change) => {
                change.met_damage = true;
                self.push(task);
            }
            Goal::Background(BackgroundTask { work: Work::Cast(cast), .. }) => {
                let waiting = self.parked.remove(&Wait::Shadows(cast.dir()));
                waiting.into_iter().flatten().for_each(|task| self.fail_for_damage(now, task));
            }
            _ => self.retry(now, task),
        }
    }

    pub fn begin_turn(&mut self) {
        self.ready.begin_turn();
    }

    pub fn pop(&mut self, serving: bool) -> Option<Task> {
        self.settling.pop_front().or_else(|| serving.then(|| self.ready.pop().map(|task| *task))?)
    }

    /// Says how much the turn has done, now that a task has run.
    pub fn charge(&mut self, spent: usize) {
        self.ready.charge(spent);
    }

    pub fn push(&mut self, task: Task) {
        let class = match &task.goal {
            Goal::Commit(_) | Goal::Finish { .. } => return self.settling.push_back(task),
            Goal::Query(QueryTask { session, caller, query: Query::Sealed { .. }, .. })
                if !task.tenant.is_limited() =>
            {
                Class::Sessions(Tenant::SEALED_READERS, Some((*session, caller.uid)))
            }
            Goal::Query(QueryTask { session, caller, query: Query::List { after, .. }, .. })
                if !after.is_empty() && !task.tenant.is_limited() =>
            {
                Class::Sessions(Tenant::LISTERS, Some((*session, caller.uid)))
            }
            Goal::Query(QueryTask { session, caller, .. })
            | Goal::Change(ChangeTask { session, request: Request { caller, .. }, .. }) => {
                Class::Sessions(task.tenant, Some((*session, caller.uid)))
            }
            Goal::Welcome(session, _) => Class::Sessions(task.tenant, Some((*session, 0))),
            Goal::Background(background) if background.work.sheds_load() => Class::Migration,
            Goal::Evict(_) | Goal::RunRelayed(_) => Class::Migration,
            Goal::Background(_) => Class::Sessions(task.tenant, None),
            Goal::PeerRead(_) | Goal::Prepare(_) | Goal::Acknowledge(_) => Class::Peers(task.tenant),
        };
        self.ready.push(class, Box::new(task));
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
        if let Wait::Unlock(_) | Wait::Caller(..) = wait {
            // In the order in which they came, or a stream of peers would always get the lock first. And a change that went
            // through the queue again could be late again.
            // A limited credential could make thousands wait for one lock, so only the oldest few of those go first.
            let mut limited = 0;
            let (first, rest): (Vec<_>, Vec<_>) = woken.partition(|task| {
                limited += usize::from(task.tenant.is_limited());
                !task.tenant.is_limited() || limited <= LIMITED_FIRST
            });
            first.into_iter().rev().for_each(|task| self.ready.push(Class::First, Box::new(task)));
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

    /// How many wait only for their turn.
    pub fn ready(&self) -> usize {
        self.ready.len()
    }

    pub fn suspect_orphans(&mut self) {
        self.may_have_orphans = true;
    }

    /// Drops the parked requests that nobody waits for any more. Those that are ready find out when they run.
    pub fn drop_orphans(&mut self, wanted: impl Fn(&Goal) -> bool) {
        if std::mem::take(&mut self.may_have_orphans) {
            self.parked.retain(|_, tasks| {
                tasks.retain(|task| wanted(&task.goal));
                !tasks.is_empty()
            });
        }
    }

    /// How many different things are waited for.
    pub fn waits(&self) -> usize {
        self.parked.len()
    }

    pub fn any_wait_for(&self, wait: Wait) -> bool {
        self.parked.contains_key(&wait)
    }

    pub fn parked(&self) -> impl Iterator<Item = (Wait, &Task)> {
        self.parked.iter().flat_map(|(&wait, tasks)| tasks.iter().map(move |task| (wait, task)))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use rankfs_proto::{Caller, Identity, Ino, Name, Role, machine::Conn};

    use super::*;
    use crate::accounts::{Accounts, Cost};

    #[test]
    fn a_long_listings_next_page_does_not_wait_for_every_other_session() {
        let (mut tasks, mut accounts) = (Tasks::default(), Accounts::new(<_>::default()));
        let identity = Arc::new(Identity::unrestricted(Role::Client, "node"));
        let page = |after| Query::List { dir: Ino::ROOT, after: Name::new(after), limit: 1024, attrs: false };
        for (session, query) in (0..).zip((0..1000).map(|_| page("")).chain([page("m")])) {
            let account = accounts.open("node");
            let query = QueryTask {
                session,
                conn: Conn::Dialed(0),
                identity: identity.clone(),
                id: 0,
                place: 0,
                caller: Caller::root(),
                query,
                snapshot: None,
                met_lock_at: None,
                charge: accounts.charge_request(&account, Cost::of_query(0), 0).unwrap(),
            };
            tasks.spawn(Now::default(), Tenant::default(), Goal::Query(query));
        }
        let place = (1..).find(|done| {
            let task = tasks.pop(true).unwrap();
            tasks.charge(done * 10);
            matches!(task.goal, Goal::Query(QueryTask { session: 1000, .. }))
        });
        assert!(place < Some(100), "it came at place {place:?}");
    }
}
