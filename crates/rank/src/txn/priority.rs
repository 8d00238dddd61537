//! Lets transactions through rows that keep changing.
//!
//! A coordinator reads other ranks' rows without a lock, and a participant votes no if they have changed since. So
//! one job that appends to a file could keep every other rank from ever linking or renaming it. The operations that have lost
//! on a resource therefore stand in a line, the oldest first. The participant calls each in its turn, and until that one has had
//! its next attempt, all younger changes to the resource wait.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use rankfs_database::Seq;
use rankfs_namespace::{Mode, Plan};
use rankfs_proto::{Instant, Resource, Timestamp, hash::HashMap, machine::Conn, mark};

use super::{PeerMessage, Transactions};
use crate::{
    context::Context,
    locks::Locks,
    tasks::{Progress, Wait},
};

/// How long others wait for an attempt that may never come, once the rows that it must read are durable.
const HELD_FOR: Duration = Duration::from_millis(200);
/// An operation is tried several times a second even if nobody calls it. One that has not been for this long gets no turn, so
/// that a dead coordinator's do not each hold the resource. If it comes again, its age gives it back its place.
const REMEMBERED_FOR: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Priorities {
    lines: HashMap<Resource, Line>,
    /// Those whose turn has come, and that have not been told. That must follow the vote that they have just lost.
    uncalled: Vec<(Conn, Timestamp)>,
}

/// An operation is known by when it was born, whichever transaction it is tried as.
struct Line {
    turn: Turn,
    /// With the one whose turn it is.
    losers: BTreeMap<Timestamp, Loser>,
}

struct Turn {
    of: Timestamp,
    held_until: Instant,
    /// The last record that may have changed the resource.
    seq: Seq,
}

struct Loser {
    coordinator: Conn,
    first_lost_at: Instant,
    last_lost_at: Instant,
}

/// What lets a change go before the one whose turn it is.
#[derive(Clone, Copy)]
pub enum Seniority {
    /// It was born earlier. So two transactions cannot hold each other up.
    Transaction(Timestamp),
    /// It began here before that one had lost. So a line that never ends does not starve the rank's own changes.
    Local(Instant),
}

impl Turn {
    fn new(cx: &Context, of: Timestamp) -> Turn {
        Turn { of, held_until: cx.now.instant + HELD_FOR, seq: cx.db.submitted() }
    }
}

impl Priorities {
    /// [`call`](Self::call) must follow, as it must the next.
    pub fn lost(&mut self, cx: &Context, resource: Resource, born: Timestamp, coordinator: Conn) {
        let now = cx.now.instant;
        let line =
            self.lines.entry(resource).or_insert(Line { turn: Turn::new(cx, born), losers: BTreeMap::new() });
        let first_lost_at = line.losers.get(&born).map_or(now, |loser| loser.first_lost_at);
        line.losers.insert(born, Loser { coordinator, first_lost_at, last_lost_at: now });
        if line.turn.of == born {
            line.turn = Turn::new(cx, born);
            self.uncalled.push((coordinator, born));
        }
    }

    /// The operation has been prepared, so its locks now hold the resource.
    pub fn won(&mut self, cx: &mut Context, resource: Resource, born: Timestamp) {
        match self.lines.get_mut(&resource) {
            Some(line) if line.turn.of == born => self.end_turn(cx, resource),
            Some(line) => _ = line.losers.remove(&born),
            None => {}
        }
    }

    pub fn call(&mut self, cx: &mut Context) {
        self.uncalled.drain(..).for_each(|(conn, born)| cx.send_without_lease(conn, PeerMessage::Turn(born)));
    }

    pub fn has_line(&self, resource: Resource) -> bool {
        self.lines.contains_key(&resource)
    }

    pub fn is_held_for(&self, resource: Resource, born: Timestamp) -> bool {
        self.lines.get(&resource).is_some_and(|line| line.turn.of == born)
    }

    pub fn sweep(&mut self, cx: &mut Context, locks: &Locks) {
        let mut missed = BTreeSet::new();
        for (&resource, Line { turn, .. }) in &mut self.lines {
            // Nobody can read the rows while the last winner has them locked, nor until its changes are durable.
            if locks.holders(resource).count(Mode::Exclusive) > 0 {
                *turn = Turn::new(cx, turn.of);
            } else if turn.seq > cx.db.durable() {
                turn.held_until = cx.now.instant + HELD_FOR;
            } else if turn.held_until <= cx.now.instant {
                missed.insert(resource);
            }
        }
        missed.into_iter().for_each(|resource| self.end_turn(cx, resource));
        self.call(cx);
    }

    /// A transaction has let go of the resource, perhaps with a change.
    pub fn note_unlock(&mut self, cx: &Context, resource: Resource) {
        self.lines.entry(resource).and_modify(|line| line.turn = Turn::new(cx, line.turn.of));
    }

    fn end_turn(&mut self, cx: &mut Context, resource: Resource) {
        let Some(Line { turn, losers }) = self.lines.get_mut(&resource) else { return };
        losers.remove(&turn.of);
        cx.tasks.wake(Wait::Unlock(resource));
        while let Some(next) = losers.first_entry() {
            if cx.now.instant - next.get().last_lost_at < REMEMBERED_FOR {
                *turn = Turn::new(cx, *next.key());
                return self.uncalled.push((next.get().coordinator, turn.of));
            }
            next.remove();
        }
        self.lines.remove(&resource);
    }
}

impl Transactions {
    /// Waits if the plan changes a resource that is held for another operation.
    pub fn give_way(&self, plan: &Plan, seniority: Seniority) -> Progress<()> {
        if self.priorities.lines.is_empty() {
            return Ok(());
        }
        let is_ahead = |Line { turn, losers }: &Line| match seniority {
            Seniority::Transaction(born) => turn.of < born,
            Seniority::Local(began) => losers[&turn.of].first_lost_at <= began,
        };
        let mut changed =
            plan.claims.iter().filter(|claim| claim.mode != Mode::Shared).map(|claim| claim.resource);
        let Some(held) = changed.find(|it| self.priorities.lines.get(it).is_some_and(is_ahead)) else {
            return Ok(());
        };
        mark!("rank: a change gives way to a transaction that keeps losing");
        Err(Wait::Unlock(held).into())
    }
}
