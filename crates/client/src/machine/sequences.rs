//! Keeping a job from destroying an original whose copy may yet be lost.
//!
//! One session's changes are kept or lost in their order, but two ranks know nothing of each other's. So a change
//! that [destroys](Order::destroys) something leaves only when all that its job was told before by other ranks is
//! safe. If any of that is lost instead, the [loss](super::losses) refuses the change.
//!
//! Any other change may be a marker, which says that a step is done. It waits in the same way while that rank keeps up, so
//! that a loss of power cannot take the step and leave the marker. It does not wait for a rank that is late, since calls that
//! need only other ranks must go on.
//!
//! A job may also run tasks side by side, and one's dead rank must not stop another. Only the driver can tell which
//! those are, so it is shown each [`Holdup`] and may end it.

use std::{collections::BTreeSet, time::Duration};

use rankfs_proto::{
    Caller, Handle, Ino, RankId,
    access::{Job, Lineage},
    ops::Outcome,
    probe::Breach,
};

use super::{ClientMachine, Ticket, window::Order};

/// A rank is late once one of its early replies has been unsafe for this long.
const LATE_AFTER: Duration = Duration::from_millis(100);

/// A change or a sync that waits for a step which another process of its job has made.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Holdup {
    ticket: Ticket,
    pub waiter: Lineage,
    pub awaited: Lineage,
    /// What the change would remove, replace or overwrite, as far as is known, and whose change it is.
    pub destroys: Option<(Ino, Job)>,
}

impl Holdup {
    pub(super) fn of(ticket: Ticket, waiter: &Caller, step: &Order) -> Option<Holdup> {
        let (waiter, awaited) = (waiter.lineage.as_ref()?, step.caller.lineage.as_ref()?);
        (waiter != awaited).then(|| Holdup {
            ticket,
            waiter: waiter.clone(),
            awaited: awaited.clone(),
            destroys: None,
        })
    }
}

impl ClientMachine {
    /// Another rank than the order's own, whose early replies it must wait for.
    pub(super) fn rank_of_unsafe_step(&self, order: &Order, own: RankId) -> Option<RankId> {
        self.steps_before(order, own).next().map(|(rank, _)| rank)
    }

    /// Whether the caller's sync of this inode would wait for another rank than the inode's.
    pub fn is_unsafe_elsewhere(&self, caller: &Caller, node: Handle) -> bool {
        let own = self.routes.rank_of(node);
        caller.job().is_some_and(|job| self.unsafe_steps(own, job, u64::MAX).next().is_some())
    }

    pub fn holdups(&self) -> BTreeSet<Holdup> {
        let of_changes = self.resting.iter().flat_map(|(_, order)| {
            let steps = self.steps_before(order, order.change.home().rank);
            let holdups = steps.filter_map(|(_, step)| Holdup::of(order.ticket, &order.caller, step));
            holdups.map(|holdup| Holdup { destroys: order.destroyed().zip(order.caller.job()), ..holdup })
        });
        of_changes.chain(self.holdups_of_syncs()).collect()
    }

    /// Says that the two processes run side by side, so that neither can count on the other's steps. A poll must follow.
    pub fn end_holdup(&mut self, Holdup { ticket, awaited, .. }: Holdup) {
        match self.resting.iter_mut().find(|(_, order)| order.ticket == ticket) {
            Some((_, order)) => order.beside.push(awaited),
            None => self.narrow_sync(ticket, awaited),
        }
    }

    fn steps_before(&self, order: &Order, own: RankId) -> impl Iterator<Item = (RankId, &Order)> {
        // Without a lineage, a job may be all of a user's programs, whose changes would wait for each other's.
        let may_be_a_marker = order.alters_files() && order.caller.lineage.is_some();
        let destroys = order.destroys();
        let jobs =
            order.jobs().filter(move |_| (destroys || may_be_a_marker) && !Breach::UnorderedSteps.planted());
        let steps = jobs.flat_map(move |job| self.unsafe_steps(own, job, order.serial));
        steps.filter(move |&(rank, step)| !step.is_by_any(&order.beside) && (destroys || !self.is_late(rank)))
    }

    fn is_late(&self, rank: RankId) -> bool {
        let oldest = self.sessions[&rank].window.early().next();
        oldest.is_some_and(|(_, _, early)| self.env.now >= early.at + LATE_AFTER)
    }

    /// Those that other ranks answered before this serial.
    fn unsafe_steps(&self, own: RankId, job: Job, serial: u64) -> impl Iterator<Item = (RankId, &Order)> {
        let others = self.sessions.values().filter(move |session| session.id.rank != own);
        others.flat_map(move |session| {
            let before = session.window.early().take_while(move |(_, _, early)| early.serial < serial);
            before.filter_map(move |(_, sent, early)| {
                let has_effect = sent.order.alters_files() && !matches!(early.outcome, Outcome::Error(_));
                (has_effect && sent.order.jobs().any(|its| its == job))
                    .then_some((session.id.rank, &sent.order))
            })
        })
    }
}
