//! What callers ask for. Each operation is a plain function that stops when it must wait, and is run again from
//! its start when that is over. What it has learnt meanwhile is kept in its [`Running`].

use std::{collections::BTreeMap, ops::Range, time::Duration};

use bytes::Bytes;
use rankfs_proto::{
    Attr, Caller, Core, Errno, Handle, Ino,
    attr::{SET_GID, SET_UID},
    content::{CHUNK_BYTES, MAX_FILE_BYTES},
    mark,
    ops::{Change, Seen, SetAttr, SetTime, Write, WriteKind},
    probe::Breach,
};

use super::{
    Contents, Done, IfHeld, Op, OpId, OpeningId, Output,
    file::{Opening, Rider},
    outbox::{Purpose, new_attr},
    reads::Reading,
    writers::{Process, Whose},
};
use crate::{
    Error, Read, Value,
    machine::{Call, ClientMachine},
};

/// Changes that are this close together may share a ctime, as they do on a local disk.
const CTIME_TICK: Duration = Duration::from_millis(4);

pub enum Stop {
    Wait,
    Fail(Errno),
}

impl From<Errno> for Stop {
    fn from(errno: Errno) -> Stop {
        Stop::Fail(errno)
    }
}

pub type Step<T> = Result<T, Stop>;

pub struct Running {
    pub id: OpId,
    pub op: Op,
    /// None for a sync, and for a commit, which needs no more than the number.
    target: Option<(Handle, Caller)>,
    /// By file, the last pieces that it waits for.
    barriers: Option<Vec<(Ino, u64)>>,
    /// It has gone past one of those, since its file is held for this error.
    met_hold: Option<Errno>,
    core: Option<Core>,
    /// The answer to its last call, until it has used it.
    answer: Option<Result<Value, Error>>,
    /// It has a call open, or waits in a line, and nothing else may wake it.
    pub parked: bool,
    progress: Progress,
    tries: u32,
    has_lost_a_race: bool,
    quota_question: Question,
    losses_before: u64,
    pub reading: Reading,
    /// The last piece of an append or a rewrite, and where in the file the rank has put an append's end.
    pub last_piece: Option<u64>,
    pub ends_at: Option<u64>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Question {
    Unasked,
    Asked,
    Answered,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Progress {
    Begun,
    /// A write has had its turn for room in the buffers.
    Admitted,
    Buffered,
    /// A rewrite is in the pieces after this one, or an append in the next.
    Offered(u64),
    /// A change has been refused for lack of room in a chunk.
    Compacting,
    /// A change has been sent.
    Sent,
    /// The sync that it asked for has ended.
    Synced(Result<(), Errno>),
}

impl Running {
    /// None if its opening is closed.
    pub fn new(
        id: OpId,
        op: Op,
        openings: &BTreeMap<OpeningId, Opening>,
        losses_before: u64,
    ) -> Option<Running> {
        let target = match &op {
            Op::Write { opening, .. }
            | Op::WriteAccepted { opening, .. }
            | Op::WriteBack { opening, .. }
            | Op::Append { opening, .. }
            | Op::Rewrite { opening, .. }
            | Op::Read { opening, .. }
            | Op::Flush { opening }
            | Op::FlushBy { opening, .. }
            | Op::Fsync { opening, .. } => {
                openings.get(opening).map(|open| Some((open.file, open.caller.clone())))?
            }
            Op::Allocate { opening, caller, .. } => Some((openings.get(opening)?.file, caller.clone())),
            Op::SetAttr { caller, file, .. } => Some((*file, caller.clone())),
            Op::Commit { .. } | Op::HandOver { .. } | Op::Sync { .. } | Op::CommitAll => None,
        };
        Some(Running {
            id,
            op,
            target,
            barriers: None,
            met_hold: None,
            core: None,
            answer: None,
            parked: false,
            progress: Progress::Begun,
            tries: 0,
            has_lost_a_race: false,
            quota_question: Question::Unasked,
            losses_before,
            reading: Reading::default(),
            last_piece: None,
            ends_at: None,
        })
    }

    pub fn ino(&self) -> Option<Ino> {
        match self.op {
            Op::Commit { file } | Op::HandOver { file, .. } => Some(file),
            _ => self.target.as_ref().map(|(file, _)| file.ino),
        }
    }

    /// Whose writes it is waiting to see committed.
    pub fn flushes(&self) -> Option<(OpeningId, Process)> {
        Some(match self.op {
            Op::FlushBy { if_held: IfHeld::Wait, .. } => return None,
            Op::Flush { opening } => (opening, None),
            Op::FlushBy { opening, process, .. } => (opening, process),
            Op::Fsync { opening, ref caller } => (opening, caller.process),
            Op::Write { opening, ref caller, .. }
            | Op::WriteAccepted { opening, ref caller, .. }
            | Op::WriteBack { opening, ref caller, .. }
                if self.progress == Progress::Buffered =>
            {
                (opening, caller.process)
            }
            Op::Append { opening, ref caller, .. } if self.unplaced_append().is_some() => {
                (opening, caller.process)
            }
            _ => return None,
        })
    }

    /// The piece of an append that has not been acknowledged.
    pub fn unplaced_append(&self) -> Option<u64> {
        match (&self.op, self.progress) {
            (Op::Append { .. }, Progress::Offered(before)) => Some(before + 1),
            _ => None,
        }
    }

    /// Whether its bytes are stores through a mapping.
    pub fn writes_back(&self) -> bool {
        matches!(self.op, Op::WriteBack { .. } | Op::Rewrite { writer: None, .. })
    }

    pub fn syncs(&self) -> bool {
        matches!(self.op, Op::Fsync { .. } | Op::Sync { .. })
    }

    /// Whether it changes the file, and has not been acknowledged.
    pub fn is_change(&self) -> bool {
        matches!(
            self.op,
            Op::SetAttr { .. }
                | Op::Allocate { .. }
                | Op::Write { .. }
                | Op::WriteAccepted { .. }
                | Op::WriteBack { .. }
                | Op::Append { .. }
                | Op::Rewrite { .. }
        )
    }

    pub fn file(&self) -> Handle {
        self.target.as_ref().expect("it is about a file").0
    }

    pub fn caller(&self) -> &Caller {
        &self.target.as_ref().expect("it is about a file").1
    }

    pub fn begin_again(&mut self) {
        (self.barriers, self.core) = (None, None);
    }

    pub fn has_answer(&self) -> bool {
        self.answer.is_some()
    }
}

impl Contents {
    pub(super) fn run_op(&mut self, client: &mut ClientMachine, id: OpId) {
        if self.ops.get(&id).is_none_or(|running| running.parked) {
            return;
        }
        let mut running = self.ops.remove(&id).expect("it was just there");
        let (run, nothing) = (&mut running, |()| Done::Nothing);
        let result = match run.op.clone() {
            Op::WriteBack { opening, caller, offset, data } => {
                self.write(client, run, (opening, &caller), Some(offset), &data).map(nothing)
            }
            Op::Write { opening, caller, offset, data }
            | Op::WriteAccepted { opening, caller, offset, data } => {
                self.write(client, run, (opening, &caller), offset, &data).map(nothing)
            }
            Op::Append { opening, caller, data, .. } => self.append(client, run, (opening, &caller), &data),
            Op::Rewrite { opening, seen, offset, data, changed, writer } => {
                let caller = writer.unwrap_or_else(|| run.caller().clone());
                self.rewrite(client, run, (opening, &caller), seen, (offset, &data), changed).map(nothing)
            }
            Op::Read { opening, offset, length } => {
                self.read(client, run, opening, offset, length).map(Done::Bytes)
            }
            Op::Flush { opening } | Op::FlushBy { opening, .. } => self.flush(run, opening).map(nothing),
            Op::Fsync { opening, caller } => self.fsync(client, run, opening, caller).map(nothing),
            Op::Allocate { opening, min_size, zero, .. } => {
                self.allocate(client, run, opening, min_size, zero).map(nothing)
            }
            Op::SetAttr { set, .. } => self.setattr(client, run, set).map(Done::Attr),
            Op::Commit { .. } | Op::CommitAll => self.committed(run).map(nothing),
            Op::HandOver { file, .. } => self.hand_over(run, file).map(nothing),
            Op::Sync { caller } => self.sync(run, caller).map(nothing),
        };
        if let Err(Stop::Fail(errno)) = result {
            self.spoil_opening(&running, errno);
            self.on_failed_close(client, &running, errno);
        }
        match result {
            Ok(done) => self.outbox.push(Output::Done { op: id, result: Ok(done) }),
            Err(Stop::Fail(errno)) => self.outbox.push(Output::Done { op: id, result: Err(errno) }),
            Err(Stop::Wait) => _ = self.ops.insert(id, running),
        }
    }

    /// Its process leaves held bytes behind, and may be run again while another keeps the opening. It has had their error, so
    /// no wait ends that anybody counts on. A file with no name is the exception to that, and no rerun can open one.
    fn on_failed_close(&mut self, client: &ClientMachine, run: &Running, errno: Errno) {
        match run.op {
            Op::FlushBy { opening, process, if_held: IfHeld::Tell } => {
                self.tell(client, opening, process, errno)
            }
            Op::Flush { opening } if errno != Errno::NoSpace => self.tell(client, opening, None, errno),
            _ => {}
        }
        if let Op::FlushBy { opening, process, if_held: IfHeld::Tell | IfHeld::Exit } = run.op
            && self.files.get(&run.file().ino).is_some_and(|file| !file.is_removed)
        {
            self.note_writer_gone(opening, process);
        }
    }

    /// For a write whose turn has come.
    pub(super) fn run_admitted(&mut self, client: &mut ClientMachine, id: OpId) {
        if let Some(running) = self.ops.get_mut(&id) {
            (running.parked, running.progress) = (false, Progress::Admitted);
            self.run_op(client, id);
        }
    }

    pub(super) fn on_op_answer(&mut self, id: OpId, answer: Result<Value, Error>) {
        self.on_possible_cut(id, &answer);
        let Some(running) = self.ops.get_mut(&id) else { return };
        (running.parked, running.answer) = (false, Some(answer.clone()));
        self.woken_ops.insert(id);
        let Some((ino, attr)) = running.ino().zip(new_attr(answer).ok()) else { return };
        if let Op::SetAttr { set: SetAttr { size: Some(0), .. }, .. } = running.op
            && self.losses == running.losses_before
        {
            self.failures.on_emptied(ino);
        }
        let Some(file) = self.files.get_mut(&ino) else { return };
        file.on_changed(self.now.instant, attr);
    }

    fn write(
        &mut self,
        client: &mut ClientMachine,
        run: &mut Running,
        (opening, caller): (OpeningId, &Caller),
        offset: Option<u64>,
        data: &Bytes,
    ) -> Step<()> {
        if run.progress != Progress::Buffered {
            self.prepare_write(client, run, (opening, caller), offset, data)?;
            let core = self.core(client, run)?;
            if data.is_empty() {
                return Ok(());
            }
            self.buffer(run, (opening, caller), offset, data);
            // The rank clears set-id bits, which must be gone when the write returns.
            if core.mode & (SET_UID | SET_GID) == 0 {
                return Ok(());
            }
            (run.progress, run.barriers) = (Progress::Buffered, None);
        }
        self.flush(run, opening)
    }

    fn append(
        &mut self,
        client: &mut ClientMachine,
        run: &mut Running,
        (opening, caller): (OpeningId, &Caller),
        data: &Bytes,
    ) -> Step<Done> {
        if run.unplaced_append().is_none() {
            self.prepare_write(client, run, (opening, caller), None, data)?;
            if data.is_empty() {
                return Ok(Done::Nothing);
            }
            // It must have a piece to itself.
            let ino = run.file().ino;
            (run.progress, run.barriers) = (Progress::Offered(self.hurry(ino)), None);
            self.buffer(run, (opening, caller), None, data);
            run.last_piece = Some(self.hurry(ino));
        }
        let flushed = self.flush(run, opening);
        if let (Err(Stop::Fail(_)), Some(serial)) = (&flushed, run.unplaced_append()) {
            // Its caller may well append the same record again.
            self.withdraw(run.file().ino, serial);
        }
        flushed?;
        Ok(run.ends_at.map_or(Done::Nothing, Done::EndsAt))
    }

    fn rewrite(
        &mut self,
        client: &mut ClientMachine,
        run: &mut Running,
        (opening, caller): (OpeningId, &Caller),
        seen: Seen,
        (offset, data): (u64, &Bytes),
        changed: Vec<Range<u64>>,
    ) -> Step<()> {
        let ino = run.file().ino;
        let Progress::Offered(before) = run.progress else {
            self.prepare_write(client, run, (opening, caller), Some(offset), data)?;
            let before = self.hurry(ino);
            self.buffer(run, (opening, caller), Some(offset), data);
            run.last_piece = Some(self.hurry(ino));
            self.woken(ino).backlog.make_conditional(before + 1.., seen);
            self.woken(ino).backlog.note_changed(before + 1, &changed);
            (run.progress, run.barriers) = (Progress::Offered(before), None);
            return self.rewrite(client, run, (opening, caller), seen, (offset, data), changed);
        };
        match self.committed(run) {
            Err(Stop::Fail(_)) if run.writes_back() => return Err(self.drop_stores(ino)),
            Err(Stop::Fail(errno)) => {
                (before + 1..=run.last_piece.unwrap_or(before)).for_each(|serial| self.withdraw(ino, serial));
                return Err(errno.into());
            }
            committed => committed?,
        }
        self.check_opening(opening)?;
        if self.files[&ino].last_withdrawn > before { Err(Errno::Again.into()) } else { Ok(()) }
    }

    /// Waits until the bytes may be buffered.
    fn prepare_write(
        &mut self,
        client: &mut ClientMachine,
        run: &mut Running,
        (opening, caller): (OpeningId, &Caller),
        offset: Option<u64>,
        data: &Bytes,
    ) -> Step<()> {
        self.check_opening(opening)?;
        if run.quota_question == Question::Asked {
            // The rank's news has come ahead of the answer. The file may have changed owners or trees, too.
            (run.quota_question, run.answer, run.core) = (Question::Answered, None, None);
        }
        // Knowing the version at every write is what tells a late commit which changes came after it. An `Append` is never
        // late, and to a shared log it names no version. There the query would double its trips.
        let file = &self.files[&run.file().ino];
        let joins_others = matches!(run.op, Op::Append { .. })
            && self.now.instant < file.is_shared_until
            && run.quota_question == Question::Unasked;
        let size =
            if joins_others && !run.has_answer() { file.seen().size } else { self.core(client, run)?.size };
        if data.len() > self.settings.max_write() {
            return Err(Errno::Invalid.into());
        }
        if offset.unwrap_or(size).saturating_add(data.len() as u64) > MAX_FILE_BYTES {
            return Err(Errno::FileTooBig.into());
        }
        if matches!(run.op, Op::Write { .. } | Op::Append { is_begun: false, .. }) {
            if self.fault_of(run.file().ino).is_some() {
                self.committed(run)?;
                run.barriers = None;
                self.check_opening(opening)?;
            }
            self.check_room(client, run.file().ino)?;
            let place = offset.map(|offset| offset..offset + data.len().max(1) as u64);
            // Any answer that it has here is for a later step, and so it has been let through already.
            if !run.has_answer() && self.seems_over_quota(client, run.file().ino, place) {
                return Err(self.refuse_for_quota(run));
            }
        }
        if !data.is_empty() {
            if offset.is_some() {
                self.begin_writing(run, (opening, caller))?;
            }
            self.room_to_write(run, caller)?;
        }
        Ok(())
    }

    /// The news of room may still be on its way, even of room that this job has just made. So the rank is asked first.
    fn refuse_for_quota(&mut self, run: &mut Running) -> Stop {
        if run.quota_question == Question::Answered {
            return Errno::OverQuota.into();
        }
        run.quota_question = Question::Asked;
        let call = Call::Read { caller: run.caller().clone(), read: Read::Quotas { node: run.file() } };
        self.ask(run, call).err().unwrap_or(Stop::Wait)
    }

    /// If a job and its rerun are both killed before they commit, only the versions that they saw can order their writes.
    fn begin_writing(&mut self, run: &mut Running, (opening, caller): (OpeningId, &Caller)) -> Step<()> {
        while run.has_answer() || !(self.opening(opening)?.has_begun || Breach::UnorderedReruns.planted()) {
            let write = Write { kind: WriteKind::Begin, ..Write::default() };
            let change = Change::Write { file: run.file(), write };
            match new_attr(self.ask(run, Call::Change { caller: caller.clone(), change, session: None })?) {
                Err(Errno::Again) => {}
                Err(Errno::Io) => return Err(Errno::Io.into()),
                // The commit will meet any other refusal too, and report it.
                _ => self.note_begun(opening),
            }
        }
        Ok(())
    }

    fn room_to_write(&mut self, run: &mut Running, caller: &Caller) -> Step<()> {
        let ino = run.file().ino;
        let is_admitted = std::mem::replace(&mut run.progress, Progress::Begun) == Progress::Admitted;
        while self.files[&ino].backlog.is_full(&self.settings) {
            mark!("contents: a write waits because its file has too many pieces");

            self.committed_unless_held(run)?;
            run.barriers = None;
            if let Some(errno) = run.met_hold {
                return Err(self.refuse_or_stall(run, errno));
            }
        }
        let share = self.share_for(ino, caller);
        if self.buffers.admits(share) && (is_admitted || self.writers.front(share).is_none()) {
            return Ok(());
        }
        if self.holds_bytes_for(share.rank) {
            return Err(self.refuse_or_stall(run, Errno::NoSpace));
        }
        if let Some(errno) = self.fault_of(ino).filter(|_| self.files[&ino].is_refused()) {
            return Err(self.refuse_or_stall(run, errno));
        }
        mark!("contents: a write waits for room in the buffers");
        self.writers.push(share, run.id);
        run.parked = true;
        Err(Stop::Wait)
    }

    fn flush(&mut self, run: &mut Running, opening: OpeningId) -> Step<()> {
        if matches!(run.op, Op::FlushBy { if_held: IfHeld::Pass, .. }) {
            self.committed_unless_held(run)?;
        } else {
            self.committed(run)?;
        }
        let checked = self.check_opening(opening);
        if let Some(opening) = self.openings.get_mut(&opening).filter(|_| Breach::ErrorOnce.planted()) {
            opening.failed = None;
        }
        checked
    }

    fn fsync(
        &mut self,
        client: &mut ClientMachine,
        run: &mut Running,
        opening: OpeningId,
        caller: Caller,
    ) -> Step<()> {
        self.committed(run)?;
        let ino = self.opening(opening)?.file.ino;
        if run.progress == Progress::Begun {
            let call = Call::Sync { caller: caller.clone(), of: Some(self.files[&ino].handle) };
            run.progress = Progress::Synced(self.ask(run, call)?.map(drop).map_err(Errno::from));
        }
        let Progress::Synced(synced) = run.progress else { unreachable!("it has just synced") };
        // A file that has no name may have been purged while its client was evicted.
        let exists = match self.core(client, run) {
            Err(Stop::Wait) => return Err(Stop::Wait),
            Err(Stop::Fail(Errno::Stale)) => Err(Errno::Io),
            _ => Ok(()),
        };
        self.check_opening(opening)?;
        let synced = synced.and(exists).and(self.failures.check(Some(ino), &caller));
        let opening = self.opening(opening)?;
        let synced = opening.unheard.map_or(synced, Err);
        // Whosever bytes were lost, the caller must take its own for lost, and no later call may say otherwise.
        opening.failed = synced.err().filter(|&errno| errno == Errno::Io);
        Ok(synced?)
    }

    fn sync(&mut self, run: &mut Running, caller: Caller) -> Step<()> {
        self.committed_unless_held(run)?;
        self.ask(run, Call::Sync { caller: caller.clone(), of: None })?.map_err(Errno::from)?;
        self.failures.check(None, &caller)?;
        if let Some(errno) = run.met_hold {
            return Err(errno.into());
        }
        // Another sync may have been heard while this one waited for the commits.
        if self.losses == run.losses_before { Ok(()) } else { Err(Errno::Io.into()) }
    }

    fn hand_over(&mut self, run: &mut Running, ino: Ino) -> Step<()> {
        if !self.committed_unless_held(run)? {
            self.make_late(ino, Whose::All);
        }
        Ok(())
    }

    fn allocate(
        &mut self,
        client: &mut ClientMachine,
        run: &mut Running,
        opening: OpeningId,
        min_size: u64,
        zero: Range<u64>,
    ) -> Step<()> {
        self.committed(run)?;
        let ino = self.opening(opening)?.file.ino;
        loop {
            if run.progress != Progress::Sent {
                self.check_opening(opening)?;
                let file = self.files.get_mut(&ino).expect("it is open");
                if file.compactor.is_needed() {
                    file.waiting.insert(run.id);
                    return Err(Stop::Wait);
                }
                if let Some(errno) = file.compactor.failure().filter(|_| run.progress == Progress::Compacting)
                {
                    return Err(errno.into());
                }
            }
            let (file, room, kind) =
                (run.file(), self.settings.room_for(false, run.tries > 0), WriteKind::Erase(zero.clone()));
            let write = Write { kind, min_size, mtime: Some(SetTime::Now), room, ..Write::default() };
            let change = |if_version| Change::Write { file, write: Write { if_version, ..write.clone() } };
            match self.change_unless_overtaken(client, run, true, change) {
                Err(Stop::Fail(Errno::Fragmented)) => {
                    let now = self.now.wall;
                    let file = self.woken(ino);
                    (file.written, run.progress) = (now, Progress::Compacting);
                    file.compactor.need([zero.start / CHUNK_BYTES]);
                }
                outcome => return outcome.map(drop),
            }
        }
    }

    fn setattr(&mut self, client: &mut ClientMachine, run: &mut Running, set: SetAttr) -> Step<Attr> {
        let (node, is_first_run) = (run.file(), run.barriers.is_none());
        if let Some(attr) = is_first_run.then(|| self.is_set_already(client, run, set)).flatten() {
            return Ok(attr);
        }
        let last_piece = run.barriers.iter().flatten().next().map(|&(_, serial)| serial);
        let committed = match (self.committed(run), set.size) {
            (Err(Stop::Fail(_)), Some(size)) => {
                run.met_hold = None;
                self.begin_cut(node.ino, run.id, last_piece, size).map_err(Stop::Fail)
            }
            (committed, _) => committed,
        };
        if let Some(file) = self.files.get_mut(&node.ino) {
            let sets_only_times = set == SetAttr { opened: set.opened, ..set.times().into() };
            if !matches!(committed, Err(Stop::Wait)) {
                file.rider.take_if(|rider| rider.op == run.id && !rider.is_sent);
            } else if is_first_run && sets_only_times && file.rider.is_none() {
                let (op, caller, after) = (run.id, run.caller().clone(), file.backlog.last_serial());
                file.rider = Some(Rider { op, caller, times: set.times(), after, is_sent: false });
            }
        }
        committed?;
        let change = |if_version| Change::SetAttr { node, set: SetAttr { if_version, ..set } };
        self.change_unless_overtaken(client, run, set.size.is_some(), change)
    }

    /// The attributes, if the call would change nothing but the ctime, and this client has only just moved that.
    /// Archivers and copiers often give a new file the owner and the mode that it has.
    fn is_set_already(&self, client: &mut ClientMachine, run: &Running, set: SetAttr) -> Option<Attr> {
        let (node, now) = (run.file(), self.now.instant);
        let file = self.files.get(&node.ino).filter(|file| now < file.changed_at + CTIME_TICK)?;
        let Ok(Value::Attr(attr)) = client.cached(now, run.caller(), &Read::GetAttr { node })? else {
            return None;
        };
        let core = &attr.core;
        let is_the_same = set.mode.is_none_or(|mode| mode & 0o7777 == core.mode)
            && set.uid.is_none_or(|uid| uid == core.uid)
            && set.gid.is_none_or(|gid| gid == core.gid)
            && (set.size, set.atime, set.mtime, set.if_version) == (None, None, None, None);
        // A chown takes set-id bits and capabilities, and any change must meet a seal's marks.
        let has_other_effects =
            core.mode & (SET_UID | SET_GID) != 0 || core.has_xattrs || core.seal.has_marks();
        (is_the_same
            && !has_other_effects
            && client.owns(run.caller(), core)
            && file.is_as_changed(attr.clone()))
        .then_some(attr)
    }

    /// A change of bytes or length names the version that it is meant for. So if its caller is killed while it is
    /// on its way, it cannot land on what a rerun has written. Once it has been overtaken, it [is confirmed](Caller::must_confirm) instead.
    fn change_unless_overtaken(
        &mut self,
        client: &mut ClientMachine,
        run: &mut Running,
        alters_contents: bool,
        change: impl Fn(Option<u64>) -> Change,
    ) -> Step<Attr> {
        loop {
            let caller =
                Caller { must_confirm: alters_contents && run.has_lost_a_race, ..run.caller().clone() };
            let version = if alters_contents && !caller.must_confirm {
                Some(self.core(client, run)?.version)
            } else {
                None
            };
            run.progress = Progress::Sent;
            let call = Call::Change { caller, change: change(version), session: None };
            let outcome = new_attr(self.ask(run, call)?);
            (run.progress, run.core, run.tries) = (Progress::Begun, None, run.tries.saturating_add(1));
            if outcome != Err(Errno::Again) {
                return Ok(outcome?);
            }
            run.has_lost_a_race = true;
        }
    }

    /// Waits until the writes that came before the operation are committed or lost. It fails if they are held.
    pub(super) fn committed(&mut self, run: &mut Running) -> Step<()> {
        self.committed_unless_held(run)?;
        run.met_hold.map_or(Ok(()), |errno| Err(errno.into()))
    }

    /// The same, but it gives false for that. Held bytes are first tried once more, since there may be room by now.
    pub(super) fn committed_unless_held(&mut self, run: &mut Running) -> Step<bool> {
        // A reader needs no answer from the store, and could make it refuse the same bytes very often.
        let (ino, reads) = (run.ino(), matches!(run.op, Op::Read { .. }));
        if run.barriers.is_none() {
            let mut files = ino.map_or_else(|| self.written.iter().copied().collect(), |ino| vec![ino]);
            files.retain(|&ino| self.has_backlog(ino));
            files.iter().filter(|_| !reads).for_each(|&ino| self.try_again(ino));
            run.barriers = Some(files.into_iter().map(|ino| (ino, self.hurry(ino))).collect());
            run.met_hold = None;
        }
        while let Some(&(ino, serial)) = run.barriers.iter().flatten().next_back() {
            if let Some(file) = self.files.get(&ino).filter(|file| !file.backlog.has_passed(serial)) {
                let fault = self.fault_of(ino);
                let passes = fault.filter(|_| file.is_refused()).and_then(|_| self.passes_fault(run, ino));
                let file = self.files.get_mut(&ino).expect("it was just there");
                let gives_up = match run.op {
                    _ if passes.is_some() => passes == Some(true),
                    Op::Read { .. } if fault.is_none() => file.is_held(),
                    Op::FlushBy { if_held: IfHeld::Wait, .. } => {
                        file.is_refused() && !file.is_awaited_by(Whose::All)
                    }
                    Op::FlushBy { opening, process, if_held: IfHeld::Exit } => {
                        file.is_refused() && !file.is_awaited_by(Whose::Process(opening, process))
                    }
                    // The next holder of a lock counts on a killed writer's bytes too.
                    Op::HandOver { by, .. } => {
                        file.is_refused() && (file.is_removed || !file.backlog.must_be_handed_over(by))
                    }
                    Op::Append { is_begun: true, .. } if fault.is_none() => {
                        file.is_refused() && file.is_removed
                    }
                    Op::Rewrite { writer: None, .. } => file.is_refused() && file.is_removed,
                    Op::CommitAll => false,
                    _ => file.is_refused(),
                };
                if !gives_up {
                    file.waiting.insert(run.id);
                    return Err(Stop::Wait);
                }
                if passes.is_none() {
                    run.met_hold = fault.or(run.met_hold).or(Some(Errno::NoSpace));
                }
            }
            run.barriers.as_mut().and_then(Vec::pop);
        }
        Ok(run.met_hold.is_none())
    }

    /// The file as it was at some time during the operation.
    pub(super) fn core(&mut self, client: &mut ClientMachine, run: &mut Running) -> Step<Core> {
        if let Some(core) = run.core.clone() {
            return Ok(core);
        }
        let (caller, read) = (run.caller().clone(), Read::Core { node: run.file() });
        let answer =
            match (!run.has_answer()).then(|| client.cached(self.now.instant, &caller, &read)).flatten() {
                Some(hit) => hit?,
                None => self.ask(run, Call::Read { caller, read })?.map_err(Errno::from)?,
            };
        let Value::Core(core) = answer else { return Err(Errno::Io.into()) };
        if let Some(file) = self.files.get_mut(&run.file().ino) {
            file.see(core.clone());
        }
        Ok(run.core.insert(core).clone())
    }

    /// Makes the call, or gives its answer if this run is for that.
    pub(super) fn ask(&mut self, run: &mut Running, call: Call) -> Step<Result<Value, Error>> {
        run.answer.take().ok_or_else(|| {
            run.parked = true;
            self.outbox.call(Purpose::Op(run.id), call);
            Stop::Wait
        })
    }

    pub(super) fn opening(&mut self, id: OpeningId) -> Step<&mut Opening> {
        Ok(self.openings.get_mut(&id).ok_or(Errno::BadDescriptor)?)
    }

    fn check_opening(&mut self, id: OpeningId) -> Step<()> {
        let &mut Opening { failed, .. } = self.opening(id)?;
        let Some(errno) = failed else {
            return Ok(());
        };
        Err(errno.into())
    }
}
