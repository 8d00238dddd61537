//! From a plan to a journal record.

use rankfs_database::Seq;
use rankfs_proto::{Resource, ops::Outcome};

use crate::{
    Rank,
    ledger::Edit,
    namespace::{Mode, Plan, Rows},
    outbox::Held,
    rows::SessionNo,
    tasks::{Goal, Task},
};

/// A plan that nothing on this rank stands in the way of, and the result that it will have.
pub struct Proposal {
    pub plan: Plan,
    pub outcome: Outcome,
}

impl Rank {
    pub(crate) fn propose(&mut self, task: Task, proposal: Proposal) {
        let crosses_ranks = !proposal.plan.remote.is_empty();
        let is_replay = matches!(&task.goal, Goal::Change(change) if change.replay.is_some());
        if !is_replay && let Err(stop) = self.give_way(&proposal.plan, crosses_ranks.then_some(task.born)) {
            return self.suspend(task, stop);
        }
        if crosses_ranks {
            return self.begin_transaction(task, proposal);
        }
        match proposal.plan.local.rows(&mut self.db) {
            Ok(rows) => _ = self.conclude(task.goal, proposal, rows),
            Err(cold) => self.suspend(task, cold.into()),
        }
    }

    /// Writes the one record that holds a change's effects and its result.
    pub(crate) fn conclude(&mut self, goal: Goal, proposal: Proposal, rows: Rows) -> Seq {
        match goal {
            Goal::Change(change) => self.conclude_change(change, proposal, rows),
            Goal::Chore(chore) => {
                self.chores.committed(&chore, &proposal.plan, self.now.instant);
                if let Some(dir) = proposal.plan.vacates {
                    self.counters.directories_exported_total += 1;
                    self.vacating.has_left(dir);
                }
                let seq = self.record(proposal.plan, rows, None);
                if chore.builds_on_its_last_step() {
                    self.hold(seq, Held::Chore(Box::new(chore)));
                } else {
                    self.finish_chore(chore);
                }
                seq
            }
            _ => unreachable!("only changes and chores make proposals"),
        }
    }

    /// `early_for` has been told of the change already, and may see it before it is durable.
    pub(crate) fn record(&mut self, plan: Plan, rows: Rows, early_for: Option<SessionNo>) -> Seq {
        let Plan { local, claims, edits, .. } = plan;
        let inodes = (local.inodes_added != 0).then_some(Edit::Inodes { added: local.inodes_added });
        let seq = self.db.commit_unhurried(rows, edits.into_iter().chain(inodes));
        if early_for.is_none() {
            self.db.hurry(seq);
        }
        self.wrote(claims.iter().map(|claim| (claim.resource, claim.mode)), seq, early_for);
        seq
    }

    pub(crate) fn wrote(
        &mut self,
        claims: impl Iterator<Item = (Resource, Mode)>,
        seq: Seq,
        early_for: Option<SessionNo>,
    ) {
        for (resource, mode) in claims.filter(|&(_, mode)| mode != Mode::Shared) {
            self.undurable.hide(resource, seq, early_for);
            self.capabilities.changed(resource, mode, self.now.instant);
        }
    }

    /// Journals a change to the ledger alone.
    pub(crate) fn edit_ledger(&mut self, edit: Edit) -> Seq {
        self.db.commit([], [edit])
    }
}
