//! Keeping a job from destroying an original whose copy may yet be lost.
//!
//! One session's changes are kept or lost in their order, but two ranks know nothing of each other's. So a change
//! that [destroys](Order::destroys) something leaves only when all that its job was told before by other ranks is
//! safe. If any of that is lost instead, the [loss](super::losses) refuses the change.

use rankfs_proto::{Caller, Handle, RankId, access::Job, ops::Outcome, probe::Breach};

use super::{ClientMachine, window::Order};

impl ClientMachine {
    /// Another rank than the order's own, whose early replies it must wait for.
    pub(super) fn rank_of_unsafe_step(&self, order: &Order, own: RankId) -> Option<RankId> {
        let job = order.caller.job().filter(|_| order.destroys() && !Breach::UnorderedSteps.planted())?;
        self.unsafe_beside(own, job, order.serial)
    }

    /// Whether the caller's sync of this inode would wait for another rank than the inode's.
    pub fn is_unsafe_elsewhere(&self, caller: &Caller, node: Handle) -> bool {
        caller.job().is_some_and(|job| self.unsafe_beside(self.routes.rank_of(node), job, u64::MAX).is_some())
    }

    fn unsafe_beside(&self, own: RankId, job: Job, serial: u64) -> Option<RankId> {
        let mut others = self.sessions.values().filter(|session| session.id.rank != own);
        let unsafe_at = others.find(|session| {
            let mut before = session.window.early().take_while(|(_, _, early)| early.serial < serial);
            before.any(|(_, sent, early)| {
                let has_effect = sent.order.alters_files() && !matches!(early.outcome, Outcome::Error(_));
                has_effect && sent.order.jobs().any(|its| its == job)
            })
        });
        unsafe_at.map(|session| session.id.rank)
    }
}
