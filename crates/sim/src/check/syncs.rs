//! A sync that succeeds vouches for all that it covers: each such change is safe.

use rankfs_client::machine::Call;
use rankfs_proto::{
    Caller, Handle, Ino,
    ops::{Change, Expected, Outcome, Write, WriteKind},
};

use super::history::{CallId, History, Record};
use crate::promise;

impl History {
    pub(super) fn check_sync(&self, sync: CallId) {
        let Record { client, began, call: Call::Sync { ref caller, of }, .. } = self.records[sync] else {
            return;
        };
        let came_before = |id: &&CallId| {
            let record = &self.records[**id];
            record.client == client && record.reply.as_ref().is_some_and(|reply| reply.0.tick < began.tick)
        };
        let touches = |record: &Record| of.is_none_or(|node| record.touches(node.ino));
        let is_before_it = |record: &Record| caller.is_ordered() && record.caller().is_ordered();
        let story = |id| format!("{}\n{}", self.describe(sync), self.describe(id));
        for &id in self.unfinished().iter().filter(came_before) {
            let record = &self.records[id];
            promise!(
                !touches(record) && (record.is_deposited || !is_before_it(record)),
                "a sync returned before a change was safe:\n{}",
                story(id)
            );
        }
    }
}

impl Record {
    pub(super) fn caller(&self) -> &Caller {
        let Call::Change { caller, .. } = &self.call else { unreachable!("only a change is answered early") };
        caller
    }

    pub fn touches(&self, ino: Ino) -> bool {
        let Call::Change { change, .. } = &self.call else { return false };
        let names = |node: Handle| node.ino == ino;
        let expected = match change {
            Change::Unlink { expected, .. } | Change::Rmdir { expected, .. } => &[*expected][..],
            Change::Rename { expected, .. } => expected,
            _ => &[],
        };
        names(change.home())
            || expected.iter().any(|expected| matches!(*expected, Expected::Node(named, _) if named == ino))
            || change.other().is_some_and(names)
            || matches!(self.outcome(), Some(Outcome::Node(attr)) if names(attr.handle))
    }

    /// Nobody misses a refusal, a compaction or the release of blocks.
    pub fn alters_files(&self) -> bool {
        let Call::Change { change, .. } = &self.call else { return false };
        let is_housekeeping = matches!(
            change,
            Change::ReleaseBlocks { .. }
                | Change::Write { write: Write { kind: WriteKind::Compact { .. }, .. }, .. }
        );
        !is_housekeeping && !matches!(self.outcome(), Some(Outcome::Error(_)))
    }
}
