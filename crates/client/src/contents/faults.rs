//! Bytes that are refused for a *fault*, such as a damaged row or a key that may not write, are not dropped unheard.
//!
//! They are [held](super::full) as for a full store, so a close whose error would reach nobody waits for them. But a fault
//! may never be mended. So they are held only for writers that have not had the error, killed ones too. Once each has had it,
//! or the file has been removed, they are lost, and that is [reported](super::failures) like any loss.

use rankfs_proto::{Errno, Ino, mark};

use super::{
    Contents, IfHeld, Op,
    ops::Running,
    writers::{Reliance, Whose},
};
use crate::machine::ClientMachine;

/// What callers are told of writes that were refused with this.
pub fn as_loss(errno: Errno) -> Errno {
    // The kernel would take ESTALE as a reason to look the name up again.
    match errno {
        Errno::NoSpace | Errno::ReadOnly | Errno::FileTooBig | Errno::TextBusy => errno,
        _ => Errno::Io,
    }
}

impl Contents {
    /// The store or the rank has refused this piece, for whatever reason.
    pub(super) fn on_refused(&mut self, ino: Ino, serial: u64, errno: Errno) {
        if errno == Errno::NoSpace {
            return self.hold(ino, serial, None);
        }
        self.hurry(ino);
        let backlog = &self.files[&ino].backlog;
        // Damage and keys can be mended. Any other refusal, as by a seal, is held only until a living writer has heard of it.
        let is_kept =
            backlog.is_counted_on_by(Whose::All) || (errno == Errno::Io && backlog.has_unrefused_writes());
        // A stale file has been purged.
        if errno == Errno::Stale || !is_kept {
            return self.lose_from(ino, serial, errno);
        }
        mark!("contents: bytes are held for a fault");
        self.hold(ino, serial, Some(as_loss(errno)));
        // Its writers may be waiting for the very memory that is held.
        for id in self.writers.extract(|id| self.ops.get(id).is_some_and(|run| run.ino() == Some(ino))) {
            self.ops.entry(id).and_modify(|run| run.parked = false);
            self.woken_ops.insert(id);
        }
    }

    /// The same for the file's next commit, or the compaction that it needs.
    pub(super) fn on_commit_refused(&mut self, ino: Ino, errno: Errno) {
        let file = &self.files[&ino];
        if let Some(serial) = file.backlog.first_serial().filter(|_| file.is_between_commits()) {
            self.on_refused(ino, serial, errno);
        }
    }

    /// For an operation that has failed. If that was for a fault, its opening fails for good.
    pub(super) fn spoil_opening(&mut self, run: &Running, errno: Errno) {
        let Some(ino) = run.ino().filter(|ino| self.fault_of(*ino) == Some(errno)) else { return };
        let opening = match run.op {
            Op::FlushBy { if_held: IfHeld::Fail, .. } => return,
            Op::FlushBy { opening, .. }
            | Op::Write { opening, .. }
            | Op::Append { opening, .. }
            | Op::Fsync { opening, .. }
            | Op::Flush { opening } => opening,
            _ => return,
        };
        // Another writer may keep the bytes held until they land, but no later call may take this error back.
        if self.files[&ino].backlog.has_writes_of(opening) || run.syncs() {
            self.openings.entry(opening).and_modify(|opening| _ = opening.failed.get_or_insert(errno));
        }
    }

    /// For an operation that has met bytes which a fault has just refused: whether it goes on without them, or else waits
    /// until they have landed or are lost. None if it does as for a full store.
    pub(super) fn passes_fault(&mut self, run: &Running, ino: Ino) -> Option<bool> {
        let file = &self.files[&ino];
        match run.op {
            // A flush answers only for its own opening's writes, and stores may be any opening's.
            Op::Flush { opening } | Op::FlushBy { opening, .. }
                if !file.backlog.has_writes_of(opening) && !file.backlog.has_stores() =>
            {
                Some(true)
            }
            // A program that has its client to itself would otherwise wait for itself. It learns of the loss by failing.
            Op::Read { opening, .. } => {
                let own = self.woken(ino).backlog.reliances(|it| !it.stores() && it.is(opening, None));
                own.for_each(|it| it.note_told(None));
                // No living writer will bring a killed job's to an end.
                let file = &self.files[&ino];
                (file.is_awaited_by(Whose::All) || !file.backlog.has_unrefused_writes()).then_some(false)
            }
            // A killed job's lock stays until its bytes have landed, or have gone with their file.
            Op::HandOver { .. } if !file.is_awaited_by(Whose::All) => Some(false),
            // The client is ending, and says what it has lost.
            Op::CommitAll => {
                self.woken(ino).backlog.reliances(|_| true).for_each(Reliance::give_up);
                Some(false)
            }
            _ => None,
        }
    }

    pub(super) fn fault_of(&self, ino: Ino) -> Option<Errno> {
        self.files.get(&ino)?.hold.as_ref()?.fault
    }

    /// Gives up the bytes that are held for a fault, if nobody counts on them any more.
    pub(super) fn review_fault(&mut self, client: &ClientMachine, ino: Ino) {
        let file = &self.files[&ino];
        let Some(errno) = self.fault_of(ino).filter(|_| file.is_refused()) else { return };
        let is_for_a_killed_job =
            errno == Errno::Io && !file.is_removed && file.backlog.has_unrefused_writes();
        if !(file.is_awaited_by(Whose::All) || is_for_a_killed_job) || client.has_stopped() {
            self.lose_from(ino, 0, errno);
        }
    }
}
