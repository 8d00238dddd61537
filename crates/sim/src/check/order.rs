//! What survives of a client's steps is a prefix of them, whoever took each.
//!
//! A step is a change that alters files. One comes *after* another if its call began once the other had been answered.

use rankfs_client::{Value, machine::Call};
use rankfs_proto::RankId;

use super::history::{CallId, History, Record};
use crate::promise;

impl History {
    /// Judges by fates alone, for a call that has just become safe or lost.
    pub(super) fn check_prefix(&mut self, finished: CallId) {
        let record = &self.records[finished];
        promise!(
            !(record.is_deposited && record.is_lost()),
            "a deposited change was lost:\n{}",
            self.describe(finished)
        );
        let check = |lost: CallId, later: CallId| {
            let (step, next) = (&self.records[lost], &self.records[later]);
            promise!(
                !(next.follows(step) && next.has_survived()),
                "a job's step outlived the one before it:\n{}\n{}",
                self.describe(later),
                self.describe(lost)
            );
        };
        if record.is_lost() && record.was_early() {
            (finished + 1..self.records.len()).for_each(|later| check(finished, later));
            self.taken_back.push(finished);
        } else {
            self.taken_back.iter().for_each(|&lost| check(lost, finished));
        }
    }

    /// A loss needs several faults at once. So each step is also judged as it is answered, by what such faults could do now.
    pub(super) fn check_step(&self, step: CallId) {
        let record = &self.records[step];
        for (&id, earlier) in self.unfinished().iter().map(|id| (id, &self.records[*id])) {
            promise!(
                !record.follows(earlier)
                    || earlier.is_deposited
                    || earlier.rank() == record.rank()
                    || record.rank().is_some_and(|rank| earlier.carriers.contains(&rank)),
                "a job went on while its earlier step could be lost:\n{}\n{}",
                self.describe(step),
                self.describe(id)
            );
        }
    }
}

impl Record {
    fn rank(&self) -> Option<RankId> {
        if let Some(Ok(Value::Changed { session, .. })) = self.result() { Some(session.rank) } else { None }
    }

    fn has_survived(&self) -> bool {
        self.is_finished() && self.outcome().is_some() && !self.is_lost()
    }

    fn is_step(&self) -> bool {
        use rankfs_proto::ops::Change::{Lock, ReserveBlocks};
        self.alters_files()
            && !matches!(self.call, Call::Change { change: Lock { .. } | ReserveBlocks { .. }, .. })
    }

    /// Whether both are steps of one client, and this one came after the other.
    fn follows(&self, earlier: &Record) -> bool {
        self.client == earlier.client
            && earlier.reply.as_ref().is_some_and(|(answered, _)| answered.tick < self.began.tick)
            && self.is_step()
            && earlier.is_step()
            && self.caller().is_ordered()
    }
}
