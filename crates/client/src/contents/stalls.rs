//! A write-back that cannot be held *stalls*: it waits, and its pages stay in the kernel.
//!
//! A store through a mapping cannot be refused when it is made, and the kernel takes a page for clean even if its
//! write-back fails. So when [held](super::full) bytes have used up the memory, or the file's pieces, an error would lose
//! the stores. The kernel bounds the pages that wait like this, and slows down whoever makes more.
//!
//! The room may be taken by that very file, which is not freed while it is mapped, and a program cannot even be killed until its
//! pages are written back. So removing the file ends the wait. Its stores are then dropped, and it can no longer be read. If its
//! program is still there, that gets SIGBUS, as it would have from a full local disk.

use rankfs_proto::{Errno, Ino, Instant};

use super::{
    Contents, Op, OpeningId,
    failures::Failure,
    full::{REST, shows_removal},
    ops::{Running, Stop},
    outbox::Purpose,
};
use crate::{Error, Read, Value};

impl Contents {
    /// For a write that held bytes keep out of its file's backlog. It fails with their error, unless it is too late for that.
    pub(super) fn refuse_or_stall(&mut self, run: &Running, errno: Errno) -> Stop {
        let ino = run.file().ino;
        if matches!(
            run.op,
            Op::Write { .. } | Op::Append { is_begun: false, .. } | Op::Rewrite { writer: Some(_), .. }
        ) {
            return errno.into();
        }
        if self.files[&ino].is_removed {
            return self.drop_stores(ino);
        }
        self.woken(ino).waiting.insert(run.id);
        self.stalled.entry(ino).or_insert(self.now.instant + REST);
        Stop::Wait
    }

    /// Gives up a write-back of a file that has no name.
    pub(super) fn drop_stores(&mut self, ino: Ino) -> Stop {
        if !std::mem::replace(&mut self.woken(ino).lacks_stores, true) {
            let openings = self.files[&ino].openings.clone();
            self.report_loss(ino, &openings, Errno::Io);
        }
        Errno::Io.into()
    }

    pub fn has_failed(&self, id: OpeningId) -> bool {
        self.openings.get(&id).is_some_and(|opening| opening.failed.is_some())
    }

    /// For a write-back that has failed before its bytes were buffered. They may have been stored through this opening.
    pub fn lose_stores(&mut self, id: OpeningId) {
        let Some(opening) = self.openings.get(&id).filter(|it| it.failed.is_none()) else { return };
        let (ino, job) = (opening.file.ino, opening.caller.job());
        self.note_failure(ino, job.into_iter().collect(), Failure::Lost(Errno::Io));
        self.report_loss(ino, &[id].into(), Errno::Io);
        self.wake_waiters(ino);
    }

    /// Asks whether the stalled files still have names, each once in a rest.
    pub(super) fn look_at_stalled_files(&mut self) {
        self.stalled.retain(|ino, _| self.files.contains_key(ino));
        for (&ino, next_look) in self.stalled.iter_mut().filter(|(_, at)| **at <= self.now.instant) {
            let file = &self.files[&ino];
            *next_look = Instant::NEVER;
            self.outbox.read(Purpose::Stalled(ino), &file.writer, Read::GetAttr { node: file.handle });
        }
    }

    pub(super) fn next_look_at_a_stall(&self) -> Instant {
        self.stalled.values().copied().min().unwrap_or(Instant::NEVER)
    }

    /// The write-back is tried again, and stalls anew if nothing has changed.
    pub(super) fn on_stalled_file_seen(&mut self, ino: Ino, answer: Result<Value, Error>) {
        self.stalled.remove(&ino);
        if let Some(file) = self.files.get_mut(&ino) {
            file.is_removed = shows_removal(answer);
            self.wake_waiters(ino);
        }
    }
}
