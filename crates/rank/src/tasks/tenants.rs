//! Shares a class among tenants by the work that their tasks do (deficit round robin).
//!
//! Users take turns task by task. That alone would let a credential take the rank by opening a thousand
//! sessions, or by asking only for the largest listings.

use std::collections::VecDeque;

use rankfs_namespace::rows::SessionNo;
use rankfs_proto::hash::HashMap;

use super::fair_queue::FairQueue;
use crate::accounts::Tenant;

/// The work that a tenant may do before the next has its turn: a few dozen small requests.
const QUANTUM: usize = 256;

/// A uid on one node. Its requests should not queue behind all that another job there has sent.
pub type User = (SessionNo, u32);

struct Share<T> {
    queue: FairQueue<Option<User>, T>,
    /// Work that its turns have not yet paid for.
    debt: usize,
    in_line: bool,
}

pub struct Tenants<T> {
    shares: HashMap<Tenant, Share<T>>,
    /// Those with tasks or a debt. It is the first one's turn.
    line: VecDeque<Tenant>,
    waiting: usize,
    /// A task has been popped, and its work has not been charged yet.
    running: bool,
}

impl<T> Default for Tenants<T> {
    fn default() -> Self {
        Tenants { shares: HashMap::default(), line: VecDeque::new(), waiting: 0, running: false }
    }
}

impl<T> Tenants<T> {
    pub fn is_empty(&self) -> bool {
        self.waiting == 0
    }

    pub fn push(&mut self, tenant: Tenant, user: Option<User>, task: T) {
        let idle = || Share { queue: FairQueue::default(), debt: 0, in_line: false };
        let share = self.shares.entry(tenant).or_insert_with(idle);
        share.queue.push(user, task);
        self.waiting += 1;
        if !std::mem::replace(&mut share.in_line, true) {
            self.line.push_back(tenant);
        }
    }

    pub fn pop(&mut self) -> Option<T> {
        while self.waiting > 0 {
            let tenant = *self.line.front()?;
            let share = self.shares.get_mut(&tenant)?;
            if share.debt >= QUANTUM {
                share.debt -= QUANTUM;
                self.line.rotate_left(1);
            } else if let Some(task) = share.queue.pop() {
                (self.waiting, self.running) = (self.waiting - 1, true);
                return Some(task);
            } else {
                share.in_line = false;
                self.line.pop_front();
                // The one that nearly every task belongs to is kept for its capacity.
                if tenant != Tenant::default() {
                    self.shares.remove(&tenant);
                }
            }
        }
        None
    }

    /// Charges the task that has just run, if it came from here.
    pub fn charge(&mut self, work: usize) {
        if std::mem::take(&mut self.running)
            && let Some(share) = self.line.front().and_then(|tenant| self.shares.get_mut(tenant))
        {
            share.debt += work;
        }
    }
}

#[cfg(test)]
mod tests {
    use rankfs_proto::{Identity, Role};

    use super::*;

    #[test]
    fn many_sessions_with_costly_tasks_get_no_more_work_done_than_one_with_cheap_ones() {
        let greedy =
            Tenant::of(&Identity { read_only: true, ..Identity::unrestricted(Role::Client, "greedy") });
        let mut tenants = Tenants::default();
        (0..1000).for_each(|session| tenants.push(greedy, Some((session, 0)), 2000));
        (0..1000).for_each(|_| tenants.push(Tenant::default(), Some((1000, 0)), 10));
        let run = std::iter::from_fn(|| tenants.pop().inspect(|&work| tenants.charge(work)));
        assert!(run.take(1006).filter(|&work| work == 10).count() == 1000);
    }
}
