//! Keeping a client's steps in their order across ranks, so that no step survives a fault unless all before it do.
//!
//! One session's changes are kept or lost in their order, but two ranks know nothing of each other's. So a change leaves
//! only when nothing that the client was told before by another rank can still be lost: each such step is safe, or has been
//! [deposited](super::deposits). With every rank well that costs one write to a journal whenever the client changes ranks.
//!
//! The rule does not ask whose steps they are. Any process of a node can tell any other that it has done something, by a
//! pipe, a signal or its exit, and the file system sees none of that. It holds for the callers that know only system calls.
//! A program on the Rust library is told when each change is safe, and orders them itself.

use std::time::Duration;

use rankfs_proto::{RankId, ops::Outcome, probe::Breach};

use super::{
    ClientMachine,
    window::{Early, Order},
};

/// A held change is placed again as soon as any step settles. This is for all else that may decide its fate.
const LOOK_EVERY: Duration = Duration::from_millis(20);

impl ClientMachine {
    /// Holds the change back if an earlier step at another rank than `own` can still be lost. Otherwise it returns it.
    pub(super) fn hold_for_earlier_steps(&mut self, mut order: Order, own: RankId) -> Option<Order> {
        let ranks = self.ranks_of_steps_before(&order, own);
        order.is_held = !ranks.is_empty();
        if !order.is_held {
            return Some(order);
        }
        for rank in ranks {
            self.flush(rank);
            self.deposit_if_late(rank, own);
            self.env.waits.sent(order.ticket, rank);
        }
        self.rest(order, LOOK_EVERY);
        None
    }

    /// A timer would add milliseconds each time that the client changes ranks.
    pub(super) fn place_held_changes(&mut self) {
        if std::mem::take(&mut self.steps_have_settled) {
            let held: Vec<_> = self.resting.extract_if(.., |(_, order)| order.is_held).collect();
            held.into_iter().for_each(|(_, order)| self.place(order));
        }
    }

    fn ranks_of_steps_before(&self, order: &Order, own: RankId) -> Vec<RankId> {
        if !order.alters_files() || !order.caller.is_ordered() || Breach::UnorderedSteps.planted() {
            return Vec::new();
        }
        let others = self.sessions.iter().filter(|(rank, _)| **rank != own);
        let with_steps = others.filter(|(_, session)| {
            let mut before = session.window.early().take_while(|(_, _, early)| early.serial < order.serial);
            before.any(|(_, sent, early)| is_step_at_risk(&sent.order, early))
        });
        with_steps.map(|(&rank, _)| rank).collect()
    }
}

fn is_step_at_risk(step: &Order, early: &Early) -> bool {
    !early.is_deposited && step.alters_files() && !matches!(early.outcome, Outcome::Error(_))
}
