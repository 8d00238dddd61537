//! A full store drops no byte that a write has accepted.
//!
//! Ranks say that the store is full while it still has a margin, and new writes are refused from then on. What had been
//! accepted normally fits in that margin. If the store refuses it all the same, it stays in its file's backlog, is
//! *held*, and is tried again until there is room. Reads on this client show it meanwhile.
//!
//! Waiting for room is not enough, since it may be the waiter who is about to make some, as in `dd of=big; rm big`. So a call
//! that needs the held bytes committed fails with `NoSpace`, and only one whose error would reach nobody waits. A
//! truncation goes ahead of them. And they are dropped once their file has no name and no opening: until then this
//! client holds the file, and so keeps its blocks from being freed.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use rankfs_proto::{Errno, Ino, Instant, RankId, content::Extent, mark, probe::Breach};

use super::{
    Contents, OpId, OpeningId,
    file::File,
    outbox::{Purpose, new_attr},
    writers::{Process, Reliance, Whose},
};
use crate::{Error, Read, Value, machine::ClientMachine};

pub const REST: Duration = Duration::from_secs(1);
/// Each refused upload costs its rank a record. So while the rank itself says that the store is full, most rests end
/// with only a look at the file. There may still be room in the margin.
const RESTS_FOR_A_TRY_WHEN_FULL: u32 = 16;

pub struct Hold {
    /// The first piece that was refused. It is tried alone, and the hold ends when it has been committed.
    serial: u64,
    stage: Stage,
    rests: u32,
    /// The error, if the last refusal was for a [fault](super::faults) and not for lack of room.
    pub fault: Option<Errno>,
    /// The truncations that have gone ahead, by operation. Nothing is tried until their outcome is known.
    cuts: BTreeMap<OpId, Cut>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Resting(Instant),
    /// It is asking whether the file has a name. With `tries` the piece is tried after that.
    Looking {
        tries: bool,
    },
    Trying,
}

#[derive(Clone, Copy)]
struct Cut {
    /// The last piece that was written before it.
    last_piece: u64,
    size: u64,
}

impl Hold {
    /// A truncation is under way that may take the fault with it. Nobody is given its error until that is known.
    fn may_be_cured(&self) -> bool {
        self.fault.is_some() && !self.cuts.is_empty()
    }
}

impl File {
    /// Whether the front of the backlog is a piece that the store has refused, and that is not with the rank.
    pub fn is_held(&self) -> bool {
        self.hold.as_ref().is_some_and(|hold| self.backlog.has_passed(hold.serial - 1))
            && self.is_between_commits()
    }

    /// The same, and it is not being tried again just now.
    pub fn is_refused(&self) -> bool {
        let is_final = |hold: &Hold| {
            matches!(hold.stage, Stage::Resting(_) | Stage::Looking { tries: false }) && !hold.may_be_cured()
        };
        self.is_held() && self.hold.as_ref().is_some_and(is_final)
    }

    /// Whether one of these would go on in the belief that its held bytes are in the file.
    pub fn is_awaited_by(&self, whose: Whose) -> bool {
        self.hold.is_some() && !self.is_removed && self.backlog.is_counted_on_by(whose)
    }

    pub fn may_commit(&self) -> bool {
        self.hold.as_ref().is_none_or(|hold| hold.stage == Stage::Trying) || !self.is_held()
    }

    /// See [`Backlog::next_upload`](super::backlog::Backlog::next_upload).
    pub fn next_upload(&self) -> Option<(u64, usize)> {
        self.backlog.next_upload().filter(|&(serial, _)| {
            self.hold
                .as_ref()
                .is_none_or(|hold| serial < hold.serial + u64::from(hold.stage == Stage::Trying))
        })
    }
}

/// For the answer to a look at a file's attributes.
pub fn shows_removal(answer: Result<Value, Error>) -> bool {
    match answer {
        Ok(Value::Attr(attr)) => attr.counts.links == 0,
        other => other.is_err_and(|error| error.errno() == Errno::Stale),
    }
}

impl Contents {
    /// For a write that has not been accepted yet.
    pub(super) fn check_room(&mut self, client: &ClientMachine, ino: Ino) -> Result<(), Errno> {
        let file = &self.files[&ino];
        if client.is_store_full_at(file.handle) {
            mark!("contents: a write is refused while the store still has a margin");
            return Err(Errno::NoSpace);
        }
        if file.hold.as_ref().is_some_and(|hold| hold.fault.is_none())
            || self.holds_bytes_for(file.handle.rank)
        {
            return Err(Errno::NoSpace);
        }
        if self.held.is_empty() {
            self.told.clear();
        }
        Ok(())
    }

    /// The same for quotas, as far as the client has heard, with the write's place unless it is an append. No rank refuses a
    /// commit for a quota, so nothing is ever held for one. A write that surely only replaces bytes needs no room.
    pub(super) fn seems_over_quota(
        &self,
        client: &ClientMachine,
        ino: Ino,
        place: Option<Range<u64>>,
    ) -> bool {
        let File { handle, charged: Some(core), backlog, .. } = &self.files[&ino] else { return false };
        let only_replaces = |place: Range<u64>| {
            let mut accepted = backlog.overlay(place.clone()).0;
            accepted.sort_unstable_by_key(|extent| extent.offset);
            let committed = place.start.max(if core.holes == 0 { core.size } else { 0 });
            let reach = |end: u64, next: &Extent| if next.offset <= end { end.max(next.end()) } else { end };
            accepted.iter().fold(committed, reach) >= place.end
        };
        client.is_over_quota(*handle, core) && !place.is_some_and(only_replaces)
    }

    /// Whether the process has lately been given `NoSpace`, by whatever call.
    pub fn has_told(&self, process: u32) -> bool {
        self.told.contains(&process)
    }

    pub fn note_process_told(&mut self, process: u32) {
        if self.has_any_backlog() {
            self.told.insert(process);
        }
    }

    /// Cuts the file's stores where another client has truncated it since they were made.
    pub(super) fn cut_stores(&mut self, ino: Ino) {
        let file = &self.files[&ino];
        if let Some(end) =
            file.backlog.end_before_stores(file.seen().size).filter(|_| file.is_between_commits())
        {
            self.upload_again_from(ino, 0);
            let pieces = self.woken(ino).backlog.truncate(|piece| piece.writer.stores(), end);
            self.discard(ino, pieces);
            self.wake_waiters(ino);
        }
    }

    /// Other ranks' writers go on, since a rank that is down could keep a hold from ending after room is back.
    pub(super) fn holds_bytes_for(&self, rank: RankId) -> bool {
        self.held.iter().any(|&ino| self.files[&ino].share.rank == rank && self.fault_of(ino).is_none())
    }

    /// The store has refused this piece.
    pub(super) fn hold(&mut self, ino: Ino, serial: u64, fault: Option<Errno>) {
        if Breach::FullStoreDropsBytes.planted() {
            return self.lose_from(ino, serial, Errno::NoSpace);
        }
        if fault.is_none() {
            mark!("contents: bytes are held for a full store");
        }
        if self.held.insert(ino) {
            let cause = fault.unwrap_or(Errno::NoSpace);
            tracing::warn!(%ino, "writes to a file were refused, and are kept in memory to be tried again: {cause}");
        }
        self.hurry(ino);
        let stage = Stage::Resting(self.now.instant + REST);
        let file = self.woken(ino);
        file.backlog.await_through(serial);
        let hold = file.hold.get_or_insert(Hold { serial, stage, rests: 0, fault, cuts: BTreeMap::new() });
        (hold.serial, hold.fault) = (hold.serial.min(serial), fault);
        if hold.stage == Stage::Trying {
            hold.stage = stage;
        }
        self.wake_waiters(ino);
    }

    /// Ends the file's hold, if what was refused has left its backlog.
    pub(super) fn review_hold(&mut self, ino: Ino) {
        let File { hold, backlog, .. } = self.files.get_mut(&ino).expect("the caller has found it");
        let is_over =
            |hold: &mut Hold| backlog.is_empty() || (backlog.has_passed(hold.serial) && hold.cuts.is_empty());
        if hold.take_if(is_over).is_some() {
            self.held.remove(&ino);
        }
    }

    pub(super) fn bar_seals_until_committed(&mut self, client: &mut ClientMachine, ino: Ino) {
        let file = self.files.get_mut(&ino).expect("the caller has found it");
        match (std::mem::replace(&mut file.bars_seals, !file.backlog.is_empty()), file.bars_seals) {
            (false, true) => client.begin_writing(ino),
            (true, false) => _ = client.end_writing(ino),
            _ => {}
        }
    }

    pub(super) fn next_rest_ends(&self) -> Instant {
        let end = |ino| match self.files[ino].hold.as_ref()?.stage {
            Stage::Resting(until) => Some(until),
            Stage::Looking { .. } | Stage::Trying => None,
        };
        self.held.iter().filter_map(end).min().unwrap_or(Instant::NEVER)
    }

    pub(super) fn end_rests(&mut self, client: &ClientMachine) {
        for ino in self.held.clone() {
            let File { hold: Some(hold), handle, .. } = self.files.get_mut(&ino).expect("it has a backlog")
            else {
                continue;
            };
            if matches!(hold.stage, Stage::Resting(until) if until <= self.now.instant) {
                hold.rests += 1;
                let is_hopeful = match hold.fault {
                    Some(_) => hold.rests.is_power_of_two(),
                    None => !client.is_store_full_at(*handle),
                };
                let tries = is_hopeful || hold.rests.is_multiple_of(RESTS_FOR_A_TRY_WHEN_FULL);
                self.look_at_held_file(ino, tries);
            }
        }
    }

    /// If the file is held, it is tried again at once.
    pub(super) fn try_again(&mut self, ino: Ino) {
        if self.held.contains(&ino) {
            self.look_at_held_file(ino, true);
        }
    }

    fn look_at_held_file(&mut self, ino: Ino, tries: bool) {
        let File { hold: Some(hold), handle, writer, .. } =
            self.files.get_mut(&ino).expect("it has a backlog")
        else {
            return;
        };
        let tries = tries || hold.may_be_cured();
        // One whose caller has gone may still be with the rank.
        hold.cuts.retain(|&op, _| self.ops.contains_key(&op) || self.outbox.call_of(op).is_some());
        match hold.stage {
            _ if !hold.cuts.is_empty() => hold.stage = Stage::Resting(self.now.instant + REST),
            Stage::Resting(_) => {
                hold.stage = Stage::Looking { tries };
                self.outbox.read(Purpose::Held(ino), writer, Read::GetAttr { node: *handle });
            }
            Stage::Looking { .. } => hold.stage = Stage::Looking { tries },
            Stage::Trying => {}
        }
    }

    pub(super) fn on_held_file_seen(&mut self, ino: Ino, answer: Result<Value, Error>) {
        let Some(File { hold: Some(hold), openings, backlog, is_removed, .. }) = self.files.get_mut(&ino)
        else {
            return;
        };
        let Stage::Looking { tries } = hold.stage else { return };
        if hold.fault.is_some() && matches!(answer, Err(Error::Refused(_) | Error::Restored | Error::Closed))
        {
            // The client is shut out, so the writer's job can take no further step.
            backlog.reliances(|_| true).for_each(Reliance::give_up);
        }
        *is_removed = shows_removal(answer);
        hold.stage = if tries && hold.cuts.is_empty() {
            Stage::Trying
        } else {
            Stage::Resting(self.now.instant + REST)
        };
        if *is_removed && openings.is_empty() {
            mark!("contents: held bytes go with their file");
            let settings = self.settings;
            let pieces = self.change_backlog(ino, |backlog| backlog.remove_from(0, &settings));
            self.discard(ino, pieces);
        }
        self.wake_waiters(ino);
    }

    /// Says that this process's program has had the error of a write, a sync or a close. If that is what refuses the file's
    /// bytes, it no longer counts on those that it has written so far.
    pub fn tell(&mut self, client: &ClientMachine, opening: OpeningId, process: Process, errno: Errno) {
        let Some(ino) = self.openings.get(&opening).map(|it| it.file.ino) else { return };
        if self.has_backlog(ino) && (errno == Errno::NoSpace || self.fault_of(ino) == Some(errno)) {
            self.hurry(ino);
            self.woken(ino)
                .backlog
                .reliances(|it| it.is(opening, process))
                .for_each(|it| it.note_told(process));
            self.review_fault(client, ino);
            self.wake_waiters(ino);
        }
    }

    /// Takes back a held piece that was never acknowledged.
    pub(super) fn withdraw(&mut self, ino: Ino, serial: u64) {
        let piece = self.woken(ino).backlog.withdraw(serial);
        self.discard(ino, piece.into_iter().collect());
    }

    /// Lets a truncation go ahead of a refused file's pieces, up to `last_piece` or all of them.
    pub(super) fn begin_cut(
        &mut self,
        ino: Ino,
        op: OpId,
        last_piece: Option<u64>,
        size: u64,
    ) -> Result<(), Errno> {
        let refusal = self.fault_of(ino).unwrap_or(Errno::NoSpace);
        let file = self.woken(ino);
        if !file.backlog.can_truncate(size, file.seen().size) {
            return Err(refusal);
        }
        mark!("contents: a truncation goes ahead of held bytes");
        let cut = Cut { last_piece: last_piece.unwrap_or(file.backlog.last_serial()), size };
        file.hold.as_mut().expect("it has just been found refused").cuts.insert(op, cut);
        Ok(())
    }

    /// For the answer to any call of an operation, even one that has been abandoned.
    pub(super) fn on_possible_cut(&mut self, op: OpId, answer: &Result<Value, Error>) {
        let Ok(ino) = new_attr(answer.clone()).map(|attr| attr.handle.ino) else { return };
        let hold = self.files.get_mut(&ino).and_then(|file| file.hold.as_mut());
        let Some(Cut { last_piece, size }) = hold.and_then(|hold| hold.cuts.remove(&op)) else { return };
        self.upload_again_from(ino, 0);
        let now = self.now.wall;
        let file = self.woken(ino);
        // The commit of what is left must not take the file's times back.
        file.written = now;
        let pieces = file.backlog.truncate(|piece| piece.serial <= last_piece, size);
        self.discard(ino, pieces);
        if self.fault_of(ino).is_some() {
            self.try_again(ino);
        }
        self.wake_waiters(ino);
    }
}
