//! Which ready task runs next. Sessions, peers and migrations get equal shares of the work, if they
//! want them. A peer holds locks while it waits, and a migration is the way out of an overload, so
//! neither should have to queue behind thousands of sessions.

use std::collections::VecDeque;

use super::{
    Task,
    tenants::{Tenants, User},
};
use crate::accounts::Tenant;

pub enum Class {
    /// Here each user of each of a tenant's sessions takes its turn. Background work that can wait counts as one more.
    Sessions(Tenant, Option<User>),
    Peers(Tenant),
    /// At the head of the peers' class.
    First,
    /// Evictions too, since they also free a rank of load.
    Migration,
}

/// Places in `ReadyQueue::spent`. The first wins a tie.
const PEERS: usize = 0;
const SESSIONS: usize = 1;
const MIGRATION: usize = 2;

/// Tasks are boxed, since a ring of large ones would put each in memory that has long left the cache.
#[derive(Default)]
pub struct ReadyQueue {
    first: VecDeque<Box<Task>>,
    peers: Tenants<Box<Task>>,
    sessions: Tenants<Box<Task>>,
    migration: VecDeque<Box<Task>>,
    /// How much more work each of those three has done than the one that is furthest behind.
    spent: [usize; 3],
    /// Which ran last, and how much of the turn has been charged.
    last: (usize, usize),
    len: usize,
}

impl ReadyQueue {
    pub fn push(&mut self, class: Class, task: Box<Task>) {
        self.len += 1;
        match class {
            Class::Sessions(tenant, user) => self.sessions.push(tenant, user, task),
            Class::Peers(tenant) => self.peers.push(tenant, None, task),
            Class::First => self.first.push_front(task),
            Class::Migration => self.migration.push_back(task),
        }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// One task can fill a turn, so the shares must even out over several.
    pub fn begin_turn(&mut self) {
        let least = self.waiting().map(|class| self.spent[class]).min().unwrap_or(usize::MAX);
        (self.spent, self.last) = (self.spent.map(|spent| spent.saturating_sub(least)), (0, 0));
    }

    fn waiting(&self) -> impl Iterator<Item = usize> + use<> {
        let classes = [
            (PEERS, self.first.is_empty() && self.peers.is_empty()),
            (SESSIONS, self.sessions.is_empty()),
            (MIGRATION, self.migration.is_empty()),
        ];
        classes.into_iter().filter_map(|(class, is_empty)| (!is_empty).then_some(class))
    }

    /// Tells it how much the turn has done, now that a task has run.
    pub fn charge(&mut self, spent: usize) {
        let work = spent - std::mem::replace(&mut self.last.1, spent);
        self.spent[self.last.0] += work;
        self.sessions.charge(work);
        self.peers.charge(work);
    }

    pub fn pop(&mut self) -> Option<Box<Task>> {
        let class = self.waiting().min_by_key(|&class| self.spent[class]);
        self.last.0 = class.unwrap_or_default();
        let task = match class? {
            PEERS => self.first.pop_front().or_else(|| self.peers.pop()),
            SESSIONS => self.sessions.pop(),
            _ => self.migration.pop_front(),
        };
        task.inspect(|_| self.len -= 1)
    }
}
