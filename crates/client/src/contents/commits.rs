//! Making stored pieces visible, and what happens when they are lost.
//!
//! A file has one commit with the rank at a time. It says which version of the file its writer last knew of, and
//! the rank refuses it if somebody has changed the same bytes since. If the writer is still there, its `close` has
//! yet to return, so it may go on top: the commit is sent again with no version, and the rank asks whether the writer
//! is still there when its turn has come. If the writer has gone, the other change may be its rerun's, and the commit is *late*: the rank lays it beneath. Deciding only after
//! a refusal is what covers a commit that was already on its way when the job was killed.
//!
//! An append cannot go beneath anything. So any change overtakes it, and if its writer has gone before it was
//! acknowledged, it is withdrawn.

use std::{collections::BTreeMap, time::Duration};

use rankfs_proto::{
    Caller, Errno, Ino,
    content::{CHUNK_BYTES, Extent},
    mark,
    ops::{Change, Seen, SetTime, Write, WriteKind},
    probe::Breach,
};

use super::{
    Contents, Done, OpId, Output,
    backlog::{LAST_CHUNK, Piece},
    failures::Failure,
    faults::as_loss,
    file::{Committer, Rider, Writers},
    ops::Running,
    outbox::{Purpose, new_attr},
    writers::Whose,
};
use crate::{
    Error, Extents, Lost, Read, Value,
    machine::{Call, ClientMachine},
};

/// For so long after a refusal, a commit that named a version would likely be refused too.
const SHARED_FOR: Duration = Duration::from_secs(1);

impl Contents {
    pub(super) fn make_late(&mut self, ino: Ino, whose: Whose) {
        self.hurry(ino);
        let file = self.woken(ino);
        if !Breach::LateOnTop.planted() {
            file.backlog.make_late(whose, Seen { late: true, ..file.seen() });
        }
        self.abandon_unconditional_commit(ino);
        // Somebody may wait for room only on that writer's behalf.
        self.wake_waiters(ino);
    }

    /// It was built for writers that were all there. Unless the rank has been told so already, it comes back to be built anew.
    pub(super) fn abandon_unconditional_commit(&mut self, ino: Ino) {
        if let Some(ticket) = self.woken(ino).unconditional_commit.take() {
            self.outbox.push(Output::Abandon(ticket));
        }
    }

    /// Sends the file's next commit, if it is time.
    pub(super) fn commit(&mut self, client: &mut ClientMachine, ino: Ino) {
        let settings = self.settings;
        if let Some(serial) = self.files[&ino].backlog.first_stranded(|session| client.is_live(session)) {
            mark!("contents: blocks that went with their session are uploaded again");
            if Breach::StrandedBlocksAreLost.planted() {
                self.lose_from(ino, serial, Errno::Io);
            }
            self.upload_again_from(ino, serial);
        }
        self.cut_stores(ino);
        let file = self.files.get_mut(&ino).expect("the caller has found it");
        if !file.is_between_commits() || file.compactor.is_needed() || !file.may_commit() {
            return;
        }
        let Some((commit, mut extents)) = file.backlog.begin_commit(file.most_pieces, &settings) else {
            return;
        };
        if commit.appends() {
            let mut end = 0;
            for extent in &mut extents {
                (extent.offset, end) = (end, end + extent.length());
            }
        }
        // Others may have made the file large since its pieces were sealed, and those must fit all the same.
        let is_small_file = settings.is_small(file.seen().size) || commit.is_bulky;
        let time = file.time_of_commit();
        let rider = file.rider.as_mut().filter(|rider| {
            file.backlog.is_committing_up_to(rider.after)
                && commit.late.is_none()
                && rider.caller == file.writer
        });
        let then_times = rider.map(|rider| {
            rider.is_sent = true;
            Box::new(rider.times)
        });
        let seen = commit.late.unwrap_or(file.seen());
        // Stores must be cut where another client has truncated the file, which only a refusal shows.
        let must_confirm =
            commit.late.is_none() && self.now.instant < file.is_shared_until && !file.backlog.has_stores();
        let must_be_next = !must_confirm && (then_times.is_some() || (commit.appends() && !seen.late));
        let kind = match file.backlog.changed_by_commit() {
            _ if commit.appends() => WriteKind::Append,
            Some(changed) => WriteKind::Rewrite { changed },
            None => WriteKind::Place,
        };
        let write = Write {
            // A killed job's times must not land on what its rerun has written, at whatever offset.
            if_version: must_be_next.then_some(seen.version),
            then_times,
            extents,
            is_rough: kind == WriteKind::Place && commit.late.is_some_and(|seen| !seen.late),
            kind,
            mtime: Some(SetTime::To(time)),
            seen: (!must_confirm).then_some(seen),
            superseded: file.backlog.superseded(&commit),
            is_awaited: file.waiting.iter().any(|op| self.ops.get(op).is_some_and(Running::syncs)),
            must_be_exact: !file.is_inexact,
            is_bulky: commit.is_bulky,
            room: settings.room_for(is_small_file, file.has_compacted),
            ..Write::default()
        };
        let change = Change::Write { file: file.handle, write };
        let caller = Caller { must_confirm, ..file.writer.clone() };
        let ticket =
            self.outbox.call(Purpose::Commit(ino), Call::Change { caller, change, session: commit.session });
        file.unconditional_commit = must_confirm.then_some(ticket);
        file.committer = Committer::Sent(commit, file.seen());
    }

    pub(super) fn on_commit_answer(
        &mut self,
        client: &mut ClientMachine,
        ino: Ino,
        answer: Result<Value, Error>,
    ) {
        let (settings, now) = (self.settings, self.now.instant);
        let file = self.woken(ino);
        let Committer::Sent(commit, before) = std::mem::replace(&mut file.committer, Committer::Idle) else {
            return;
        };
        file.unconditional_commit = None;
        let rider = file.rider.take_if(|rider| rider.is_sent);
        // It may have landed, so it cannot be sent again.
        if answer == Err(Error::Lost(Lost::Unknown)) {
            client.stop_for_lost_bytes(ino);
        }
        let attr = match new_attr(answer) {
            Ok(attr) => attr,
            Err(Errno::NotPermitted | Errno::Denied | Errno::Invalid) if rider.is_some() => {
                mark!("contents: a commit is sent again without the times that came with it");

                return file.backlog.cancel_commit();
            }
            Err(Errno::Again) if commit.late.is_some_and(|seen| !seen.late) => {
                let pieces = file.backlog.end_commit();
                file.last_withdrawn = pieces.last().map_or(0, |piece| piece.serial);
                self.discard(ino, pieces);
                return self.wake_waiters(ino);
            }
            Err(Errno::Again) => {
                mark!("contents: a commit was overtaken");

                file.backlog.cancel_commit();
                file.committer = Committer::Asking;
                let (caller, node) = (file.writer.clone(), file.handle);
                return self.outbox.read(Purpose::Overtaken(ino), &caller, Read::Core { node });
            }
            Err(Errno::Fragmented) => {
                mark!("contents: a commit waits for a compaction");

                file.backlog.cancel_commit();
                file.has_compacted = true;
                return file.compactor.need(commit.loads.into_keys());
            }
            Err(Errno::Bulky) if commit.is_bulky => {
                mark!("contents: a small file is sent round its rank");

                return file.backlog.upload_instead();
            }
            // What a commit costs depends on how crowded its chunks are, and on whether the file is being moved.
            Err(Errno::TooBig) if commit.pieces > 1 => {
                mark!("contents: a commit is too much work for one task");

                file.most_pieces = commit.pieces / 2;
                return file.backlog.cancel_commit();
            }
            Err(Errno::TooBig) if file.backlog.can_split_first() => {
                file.backlog.cancel_commit();
                file.most_pieces = 1;
                self.upload_again_from(ino, 0);
                return self.woken(ino).backlog.split_first();
            }
            // Most of its bytes may yet be right, so they are committed all the same, and the doubt is reported.
            Err(Errno::Inexact) if !file.is_inexact => {
                file.is_inexact = true;
                return file.backlog.cancel_commit();
            }
            Err(errno) => {
                // It was open for writing, so only the eviction can have let it be sealed.
                if errno == Errno::NotPermitted && file.has_outlasted_an_eviction {
                    client.stop_for_lost_bytes(ino);
                }
                file.backlog.cancel_commit();
                if client.has_stopped() {
                    return self.lose_from(ino, 0, errno);
                }
                return self.on_commit_refused(ino, errno);
            }
        };
        // The rank has then put its bytes, which were all in the message, just where they were written.
        let is_plain = commit.session.is_none()
            && commit.late.is_none()
            && !commit.appends()
            && !commit.is_bulky
            && file.backlog.changed_by_commit().is_none();
        let (pieces, is_inexact) = (file.backlog.end_commit(), std::mem::take(&mut file.is_inexact));
        file.on_changed(now, attr.clone());
        file.has_compacted = false;
        file.most_pieces = file.most_pieces.saturating_add(1);
        let (appends, waiting) = (commit.appends(), file.waiting.clone());
        for (chunk, load) in commit.loads {
            let chunk = if chunk == LAST_CHUNK { attr.core.size / CHUNK_BYTES } else { chunk };
            file.compactor.note_load(chunk, load, attr.core.clone(), &settings);
        }
        let share = file.share;
        let is_only_change = before.size == 0 && attr.core.version == before.version + 1;
        if is_only_change && is_plain {
            mark!("contents: a new file's extents are kept from its commit");
            let mut extents = Vec::new();
            pieces.iter().flat_map(|piece| &piece.extents).for_each(|it| it.clone().lay_over(&mut extents));
            self.layouts.insert(ino, 0, Extents { core: attr.core.clone(), extents, next_chunk: None });
        }
        if is_inexact {
            tracing::error!(
                %ino,
                "the last writes of a job that has gone may be lost in part, beneath very many changes by other clients"
            );
            self.note_failure(ino, <_>::default(), Failure::Inexact);
        }
        if appends {
            self.note_ends(ino, &pieces, attr.core.size, waiting);
        }
        for piece in pieces {
            self.buffers.give_back(share, piece.cost);
            if let Some(reserved) = piece.reserved() {
                self.reservations.on_used(client, reserved.held());
            }
        }
        if let Some(Rider { op, .. }) = rider.filter(|rider| self.ops.remove(&rider.op).is_some()) {
            mark!("contents: times are set by the commit that they waited for");
            self.outbox.push(Output::Done { op, result: Ok(Done::Attr(attr)) });
        }
        self.wake_waiters(ino);
    }

    /// Tells the appends that wait where they ended, given the size that their commit brought the file to.
    fn note_ends(
        &mut self,
        ino: Ino,
        pieces: &[Piece],
        mut end: u64,
        waiting: impl IntoIterator<Item = OpId>,
    ) {
        let mut ends = BTreeMap::new();
        for piece in pieces.iter().rev() {
            ends.insert(piece.serial, end);
            end = end.saturating_sub(piece.extents.iter().map(Extent::length).sum());
        }
        // One that something else has just woken is waiting still.
        for op in waiting.into_iter().chain(self.woken_ops.iter().copied()) {
            if let Some(running) = self.ops.get_mut(&op).filter(|running| running.ino() == Some(ino)) {
                running.ends_at =
                    running.ends_at.or(running.last_piece.and_then(|last| ends.get(&last).copied()));
            }
        }
    }

    pub(super) fn on_overtaken_answer(&mut self, ino: Ino, answer: Result<Value, Error>) {
        let is_shared_until = self.now.instant + SHARED_FOR;
        let file = self.woken(ino);
        (file.committer, file.is_shared_until) = (Committer::Idle, is_shared_until);
        // After an error, the commit will meet the same one.
        if let Ok(Value::Core(core)) = answer {
            file.see(core);
        }
    }

    /// Gives up this piece and all that was written after it, unless that is with the rank. What a file keeps of its
    /// writes therefore has no gap.
    pub(super) fn lose_from(&mut self, ino: Ino, serial: u64, errno: Errno) {
        let settings = self.settings;
        let pieces = self.change_backlog(ino, |backlog| backlog.remove_from(serial, &settings));
        self.lose(ino, pieces, errno);
    }

    /// For pieces that have left the backlog, and will never be committed.
    fn lose(&mut self, ino: Ino, pieces: Vec<Piece>, errno: Errno) {
        if pieces.is_empty() {
            return;
        }
        let jobs = pieces.iter().filter_map(|piece| piece.writer.job).collect();
        let writers = self.discard(ino, pieces);
        let errno = as_loss(errno);
        self.note_failure(ino, jobs, Failure::Lost(errno));
        self.report_loss(ino, &writers, errno);
        self.wake_waiters(ino);
    }

    pub(super) fn discard(&mut self, ino: Ino, pieces: Vec<Piece>) -> Writers {
        let (share, mut writers) = (self.files[&ino].share, Writers::new());
        for piece in pieces {
            self.buffers.give_back(share, piece.cost);
            if let Some(reserved) = piece.reserved() {
                self.reservations.release(&mut self.outbox, reserved.clone());
            }
            writers.insert(piece.writer.opening);
        }
        writers
    }

    pub(super) fn report_loss(&mut self, ino: Ino, writers: &Writers, errno: Errno) {
        tracing::warn!(%ino, "writes to a file were lost: {errno}");
        mark!("contents: writes were lost");
        self.losses += 1;
        self.unreported_losses.insert(ino);
        for id in writers {
            self.openings.entry(*id).and_modify(|opening| {
                opening.failed.get_or_insert(errno);
                opening.is_unreadable |= errno == Errno::Io && !opening.is_read_only;
            });
        }
    }
}
