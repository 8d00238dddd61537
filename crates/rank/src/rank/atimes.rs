//! Journaling the times of reads. See `rankfs_proto::atime`.

use rankfs_database::ChangesRoom;
use rankfs_namespace::{Obstacle, RemoteRows, Step, Stop, access::authority, atime};
use rankfs_proto::{Caller, Errno, Handle, Timestamp, atime::ReadNote, ops::Answer};

use super::Rank;
use crate::{coherence::AtimeNews, host::Actor, ledger::Edit, tasks::QueryTask};

/// About a megabyte of the store's reserve.
const MAX_NOTES_WITHOUT_ROOM: usize = 16 << 10;
const AN_HOUR: i64 = 3600;

impl Rank {
    /// A new time adds nothing to a full store, except beside a snapshot. If there are too many then, it journals only that
    /// it has missed some, so that no purge takes a file for unused in that time.
    fn find_room_for_notes(&mut self, count: usize) -> Step<()> {
        let has_room = self.cx.db.room_for_changes() != ChangesRoom::NoneBesideSnapshots;
        self.notes_without_room = if has_room { 0 } else { self.notes_without_room + count };
        if self.notes_without_room <= MAX_NOTES_WITHOUT_ROOM {
            return Ok(());
        }
        let now = self.cx.now.wall;
        if self.cx.db.ledger().reads_missed_until < Some(now) {
            self.cx.edit_ledger(Edit::ReadsMissed {
                until: Timestamp { seconds: now.seconds + AN_HOUR, ..now },
            });
        }
        Err(Errno::NoSpace.into())
    }

    /// It may be run again from the start, since a read that has been noted is no longer due.
    pub(super) fn note_reads(
        &mut self,
        task: &QueryTask,
        notes: &[ReadNote],
        remote: &mut RemoteRows,
    ) -> Step<Answer> {
        self.find_room_for_notes(notes.len())?;
        self.operate(Actor::Rank, remote, |view| atime::prefetch(view, notes));
        let (mut news, mut left) = (AtimeNews::default(), Vec::new());
        let noted = notes.iter().enumerate().try_for_each(|(nth, note)| {
            let has_room = (nth == 0 || self.cx.budget.has_room()) && self.cx.admit_change().is_ok();
            let rank = match has_room.then(|| self.note_read(task, note, remote, &mut news)) {
                Some(Ok(()) | Err(Stop::Fail(_) | Stop::Damaged | Stop::OverBudget)) => return Ok(()),
                Some(Err(stop @ (Stop::Wait(Obstacle::Block(_)) | Stop::Fetch(_)))) => return Err(stop),
                Some(Err(Stop::Moved(rank))) => rank,
                Some(Err(_)) | None => self.cx.id,
            };
            left.push(Handle { ino: note.node, rank });
            Ok(())
        });
        news.send(&mut self.cx);
        noted.map(|()| Answer::NotNoted(left))
    }

    fn note_read(
        &mut self,
        task: &QueryTask,
        note: &ReadNote,
        remote: &mut RemoteRows,
        news: &mut AtimeNews,
    ) -> Step<()> {
        let mut caller = Caller { token: note.token, ..task.caller.clone() };
        authority::vet(&task.identity, &self.cx.key, &mut caller);
        let (new, _) = self.operate(Actor::Session(task.session), remote, |view| {
            atime::note_read(view, &task.identity, &caller, note)
        });
        if let Some(new) = new? {
            self.coherence.spread_atime(&mut self.cx, note.node, &new, news)?;
            self.cx.db.commit_unhurried([new.row], []);
        }
        Ok(())
    }
}
