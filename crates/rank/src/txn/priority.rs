//! Lets a transaction through rows that keep changing.
//!
//! A coordinator reads other ranks' rows without a lock, and a participant votes no if they have changed since. So
//! one job that appends to a file could keep every other rank from ever linking or renaming it. When the same
//! operation has lost on the same resource twice, other changes to that resource wait a moment for its next attempt.

use std::time::Duration;

use rankfs_database::Seq;
use rankfs_namespace::{Mode, Plan};
use rankfs_proto::{Instant, Resource, Timestamp, hash::HashMap, mark};

use super::Transactions;
use crate::{
    context::Context,
    tasks::{Progress, Wait},
};

/// How long others wait for an attempt that may never come, once the rows that it must read are durable.
const HELD_FOR: Duration = Duration::from_millis(200);
/// Long enough for another attempt behind a slow store.
const REMEMBERED_FOR: Duration = Duration::from_secs(20);

/// For each resource, the oldest operation that has lost there lately.
#[derive(Default)]
pub struct Priorities(HashMap<Resource, Loser>);

struct Loser {
    /// It tells the operation from others, whichever transaction it is tried as.
    born: Timestamp,
    lost_at: Instant,
    held_until: Instant,
    /// The last record before the resource was held.
    seq: Seq,
}

impl Priorities {
    pub fn lost(&mut self, resource: Resource, born: Timestamp, now: Instant, seq: Seq) {
        let first = Loser { born, lost_at: now, held_until: now, seq: 0 };
        match self.0.get_mut(&resource) {
            Some(loser) if loser.born == born => *loser = Loser { held_until: now + HELD_FOR, seq, ..first },
            Some(loser) if loser.born < born && now - loser.lost_at < 2 * HELD_FOR => {}
            _ => _ = self.0.insert(resource, first),
        }
    }

    pub fn is_held_for(&self, resource: Resource, born: Timestamp, now: Instant) -> bool {
        self.0.get(&resource).is_some_and(|loser| loser.born == born && now < loser.held_until)
    }

    /// Says whether the resource was being held for this operation, whose locks now do that.
    pub fn won(&mut self, resource: Resource, born: Timestamp) -> bool {
        self.0.get(&resource).is_some_and(|loser| loser.born == born) && self.0.remove(&resource).is_some()
    }

    pub fn sweep(&mut self, now: Instant, durable: Seq) {
        self.0.retain(|_, loser| {
            if loser.seq > durable {
                loser.held_until = now + HELD_FOR;
            }
            now - loser.lost_at < REMEMBERED_FOR
        });
    }
}

impl Transactions {
    /// Waits if the plan changes a resource that is held for another operation. `born` is given for a transaction,
    /// which passes if it is the older, so that two cannot hold each other up.
    pub fn give_way(&mut self, cx: &mut Context, plan: &Plan, born: Option<Timestamp>) -> Progress<()> {
        if self.priorities.0.is_empty() {
            return Ok(());
        }
        for claim in plan.claims.iter().filter(|claim| claim.mode != Mode::Shared) {
            if let Some(loser) = self.priorities.0.get(&claim.resource)
                && cx.now.instant < loser.held_until
                && born.is_none_or(|born| born > loser.born)
            {
                mark!("rank: a change gives way to a transaction that keeps losing");
                cx.tasks.wake_at(loser.held_until, Wait::Unlock(claim.resource));
                return Err(Wait::Unlock(claim.resource).into());
            }
        }
        Ok(())
    }
}
