//! File contents, as a state machine with no I/O, so that the simulator runs what ships.
//!
//! A write is acknowledged once it is in its file's backlog. From there it is uploaded as an immutable block, under
//! an id that a rank has reserved, and becomes visible when a commit names that block. Whatever reaches a bound
//! on the way waits, and so do bytes that a full store refuses.
//!
//! | module | job |
//! |---|---|
//! | `ops`, `reads` | what callers ask for, each run again from its start whenever something that it waits for happens |
//! | `file`, `backlog`, `buffer` | one file's state, and its writes until they are committed |
//! | `writers` | whose those are, and who still counts on them |
//! | `uploads`, `commits`, `compaction` | what happens to those in the background |
//! | `full` | which writes a full store refuses, and what becomes of those that had been accepted |
//! | `faults` | the same for bytes that are refused for any other reason, such as damage |
//! | `stalls` | a mapping's stores that cannot be held any more |
//! | `stop` | which open files an eviction has taken, and what becomes of all that when the client stops |
//! | `failures` | which files lack accepted writes for a reason of their own, and who has yet to hear of that |
//! | `succession` | what another process needs to go on with the open files, once all is committed |
//! | `reservations`, `shares` | block ids and memory, and who gets them |
//! | `layouts`, `fetcher`, `lru` | the extents and the bytes that have been read |
//! | `neighbours` | reading ahead from one file of a directory to the next |
//! | `outbox`, `transfer` | what the driver must do |

mod backlog;
mod buffer;
mod commits;
mod compaction;
mod failures;
mod faults;
mod fetcher;
mod file;
mod full;
mod layouts;
mod lru;
mod neighbours;
mod op;
mod ops;
mod outbox;
mod parts;
mod reads;
mod reservations;
mod settings;
mod shares;
mod stalls;
mod stop;
mod succession;
mod transfer;
mod uploads;
mod writers;

use std::collections::{BTreeMap, BTreeSet};

use rand::{SeedableRng, rngs::StdRng};
use rankfs_proto::{Attr, Caller, Core, Errno, Handle, Ino, Instant, Now, RankId, probe::Breach};

use self::{
    backlog::Backlog,
    failures::Failures,
    fetcher::{Fetcher, Reader},
    file::{File, Opening},
    layouts::Layouts,
    neighbours::Neighbours,
    ops::Running,
    outbox::{Outbox, Purpose},
    reservations::Reservations,
    shares::{Lines, Pool},
    transfer::Finished,
    writers::{Process, Reliance, Whose},
};
pub use self::{
    op::*,
    parts::Parts,
    settings::Settings,
    succession::{SavedContents, SavedOpening},
    transfer::{Transfer, Transferred},
};
use crate::machine::{ClientMachine, Ending, Notice};

/// It works beside a client's machine, whose cache it reads directly. After any input, give it all that machine's
/// notices, call [`poll`](Contents::poll), and then [`next_output`](Contents::next_output) until there is none.
pub struct Contents {
    settings: Settings,
    now: Now,
    /// The source of the blocks' keys.
    keys: StdRng,
    outbox: Outbox,

    files: BTreeMap<Ino, File>,
    openings: BTreeMap<OpeningId, Opening>,
    last_opening: u64,
    /// The highest serial of any file that has been forgotten. An upload or a sync may still name it when the
    /// file is opened again.
    retired_serial: u64,
    ops: BTreeMap<OpId, Running>,
    /// What the next poll must look at.
    woken_ops: BTreeSet<OpId>,
    woken_files: BTreeSet<Ino>,
    due: BTreeSet<(Instant, Ino)>,
    /// The files that have a backlog.
    written: BTreeSet<Ino>,
    /// Those of them that a full store or a fault has refused.
    held: BTreeSet<Ino>,
    /// The processes that have been given its error, on any file, since it last had room.
    told: BTreeSet<u32>,
    /// The files whose write-backs wait behind held bytes, and when each is next looked at.
    stalled: BTreeMap<Ino, Instant>,

    /// The memory of all backlogs, the part of it that is not yet sealed, and the writes that wait for some.
    buffers: Pool,
    gathering: Pool,
    writers: Lines<OpId>,
    /// The memory of the pieces that have been stored since a writer last had them committed. Some may have gone since.
    stored: Pool,
    uploads: Pool,
    uploaders: Lines<Ino>,
    reservations: Reservations,
    /// By rank, the files that are being compacted, and after them those that wait for their turn.
    compacting: BTreeMap<RankId, Vec<Ino>>,

    losses: u64,
    unreported_losses: BTreeSet<Ino>,
    failures: Failures,

    layouts: Layouts,
    fetcher: Fetcher,
    neighbours: Neighbours,
    /// How many openings read in order.
    streams: usize,
}

impl Contents {
    /// The seed must be random and secret.
    pub fn new(settings: Settings, seed: [u8; 32]) -> Contents {
        Contents {
            settings,
            now: Now::default(),
            keys: StdRng::from_seed(seed),
            outbox: Outbox::default(),
            files: BTreeMap::new(),
            openings: BTreeMap::new(),
            last_opening: 0,
            retired_serial: 0,
            ops: BTreeMap::new(),
            woken_ops: BTreeSet::new(),
            woken_files: BTreeSet::new(),
            due: BTreeSet::new(),
            written: BTreeSet::new(),
            held: BTreeSet::new(),
            told: BTreeSet::new(),
            stalled: BTreeMap::new(),
            buffers: Pool::new(settings.buffer_bytes),
            gathering: Pool::new(settings.buffer_bytes),
            writers: Lines::default(),
            stored: Pool::new(settings.buffer_bytes),
            uploads: Pool::new(settings.upload_bytes),
            uploaders: Lines::default(),
            reservations: Reservations::new(settings),
            compacting: BTreeMap::new(),
            losses: 0,
            unreported_losses: BTreeSet::new(),
            failures: Failures::default(),
            layouts: Layouts::new(settings.layout_bytes),
            fetcher: Fetcher::new(settings),
            neighbours: Neighbours::default(),
            streams: 0,
        }
    }

    /// Holds the inode. The caller then reads its attributes, and checks permissions.
    pub fn open(&mut self, client: &mut ClientMachine, caller: Caller, handle: Handle) -> OpeningId {
        self.last_opening += 1;
        let id = OpeningId(self.last_opening);
        let file = self.files.entry(handle.ino).or_insert_with(|| {
            client.hold(handle.ino);
            File::new(handle, caller.clone(), Backlog::after(self.retired_serial))
        });
        file.openings.insert(id);
        let read_ahead = Default::default();
        let opening = Opening {
            file: handle,
            caller,
            is_confirmed: false,
            sealed: None,
            failed: None,
            is_unreadable: false,
            is_read_only: false,
            unheard: None,
            read_ahead,
            has_begun: false,
            _appended_to: serde::de::IgnoredAny,
        };
        self.openings.insert(id, opening);
        id
    }

    /// From now on the opening shows this version of a sealed file, or fails with `Stale`.
    pub fn keep_to_sealed(&mut self, id: OpeningId, core: Core) {
        self.openings.entry(id).and_modify(|opening| opening.sealed = Some(core));
    }

    /// For an opening that made its file, or emptied it.
    pub fn note_begun(&mut self, id: OpeningId) {
        self.openings.entry(id).and_modify(|opening| opening.has_begun = true);
    }

    /// For an open file that this client has just made.
    pub fn note_made(&mut self, now: Instant, attr: Attr) {
        self.files.entry(attr.handle.ino).and_modify(|file| file.on_changed(now, attr));
    }

    pub fn note_read_only(&mut self, id: OpeningId) {
        self.openings.entry(id).and_modify(|opening| opening.is_read_only = true);
    }

    /// Writes that it has not flushed are still committed, as late ones.
    pub fn close(&mut self, _client: &mut ClientMachine, id: OpeningId) {
        let Some(opening) = self.openings.remove(&id) else { return };
        self.streams -= usize::from(opening.read_ahead.is_streaming());
        let ino = opening.file.ino;
        self.woken(ino).openings.remove(&id);
        let file = &self.files[&ino];
        // The kernel sends a mapping's stores through any of the file's openings.
        let ends_stores =
            file.backlog.has_stores() && file.openings.iter().all(|other| self.openings[other].is_read_only);
        if ends_stores || file.backlog.has_writes_of(id) {
            self.make_late(ino, if ends_stores { Whose::All } else { Whose::Opening(id) });
            let closed = self
                .woken(ino)
                .backlog
                .reliances(|it| if it.stores() { ends_stores } else { it.opening == id });
            closed.for_each(Reliance::close);
        }
    }

    /// The process has been killed, or has closed the opening without waiting for its writes. So its job may be run again
    /// elsewhere, and they go beneath whatever others commit from now on.
    pub fn note_writer_gone(&mut self, id: OpeningId, process: Process) {
        let Some(ino) = self.openings.get(&id).map(|opening| opening.file.ino) else { return };
        let backlog = &self.files[&ino].backlog;
        if backlog.has_writes_of(id) || backlog.has_stores() {
            self.make_late(ino, Whose::Process(id, process));
            self.woken(ino).backlog.reliances(|it| it.is(id, process)).for_each(|it| it.note_gone(process));
        }
    }

    pub fn submit(&mut self, now: Now, client: &mut ClientMachine, op: Op, id: OpId) {
        self.now = client.wall_clock().correct(now);
        if client.has_stopped() {
            return self.outbox.push(Output::Done { op: id, result: Err(Errno::Io) });
        }
        if let Op::Read { opening, offset: 0, .. } = op
            && let Some((caller, file)) = self.openings.get(&opening).map(|it| (it.caller.clone(), it.file))
        {
            self.read_neighbours(client, &caller, file);
        }
        match Running::new(id, op, &self.openings, self.losses) {
            Some(running) => {
                self.ops.insert(id, running);
                self.woken_ops.insert(id);
            }
            None => self.outbox.push(Output::Done { op: id, result: Err(Errno::BadDescriptor) }),
        }
    }

    /// The caller has gone, and its job may be run again elsewhere. What the operation has not sent yet, it never
    /// will. If it was a flush, its process's writes through that opening go beneath whatever others commit from now on.
    pub fn abandon(&mut self, id: OpId) {
        let Some(running) = self.ops.remove(&id) else { return };
        if running.is_change() {
            self.outbox.call_of(id).into_iter().for_each(|ticket| self.outbox.push(Output::Abandon(ticket)));
        }
        if let Some(ino) = running.ino().filter(|ino| self.files.contains_key(ino)) {
            let file = self.woken(ino);
            file.waiting.remove(&id);
            file.rider.take_if(|rider| rider.op == id && !rider.is_sent);
            if let Some(serial) = running.unplaced_append().filter(|_| !Breach::AppendsAfterARerun.planted())
            {
                file.backlog.make_conditional(serial..=serial, file.seen());
            }
            if running.unplaced_append().is_some() || file.rider.as_ref().is_some_and(|rider| rider.op == id)
            {
                self.abandon_unconditional_commit(ino);
            }
            if let Some((opening, process)) = running.flushes() {
                self.note_writer_gone(opening, process);
            }
        }
    }

    pub fn on_notice(&mut self, client: &mut ClientMachine, notice: &Notice) {
        match notice {
            Notice::Done { ticket, result } => {
                let Some((purpose, file)) = self.outbox.answered(*ticket) else { return };
                if let Some(file) = file.filter(|_| outbox::is_stale(result)) {
                    self.on_purged(client, file);
                }
                let answer = result.clone();
                match purpose {
                    Purpose::Op(id) => self.on_op_answer(id, answer),
                    Purpose::Commit(ino) => self.on_commit_answer(client, ino, answer),
                    Purpose::Overtaken(ino) => self.on_overtaken_answer(ino, answer),
                    Purpose::Compaction(ino) => self.on_compaction_answer(client, ino, answer),
                    Purpose::Held(ino) => self.on_held_file_seen(ino, answer),
                    Purpose::Stalled(ino) => self.on_stalled_file_seen(ino, answer),
                    Purpose::OpenAgain => {}
                    Purpose::Neighbours(share) => self.on_neighbours(share, answer),
                    Purpose::Reserve(rank) => self.reservations.on_reserved(self.now.instant, rank, answer),
                    Purpose::Release(held) => self.reservations.on_used(client, held),
                }
            }
            Notice::Settled { .. } | Notice::Deposited { .. } | Notice::Carried { .. } => {}
            Notice::SessionEnded(end) => {
                // A lost change or a restore gives a version to other contents, and either ends the session.
                self.layouts = Layouts::new(self.settings.layout_bytes);
                if end.why == Ending::Evicted {
                    self.on_evicted();
                }
                // Their blocks may have been that session's.
                let unfinished = self.files.iter().filter(|(_, file)| !file.backlog.is_empty());
                self.woken_files.extend(unfinished.map(|(&ino, _)| ino));
            }
            Notice::Stopped => self.on_stopped(client),
        }
    }

    pub fn on_transferred(&mut self, Transferred(finished): Transferred) {
        match finished {
            Finished::Upload(upload, result) => self.on_uploaded(upload, result),
            Finished::Fetch(fetch, result) => {
                for (reader, gathered) in self.fetcher.on_fetched(&fetch, result) {
                    match reader {
                        Reader::Op(id) => self.on_read_gathered(id, gathered),
                        Reader::Compaction(ino) => self.on_compaction_gathered(ino, gathered),
                    }
                }
            }
        }
    }

    /// Does all that can be done, and says when it must be called again at the latest.
    pub fn poll(&mut self, now: Now, client: &mut ClientMachine) -> Instant {
        self.now = client.wall_clock().correct(now);
        let rested = self.reservations.tick(now.instant);
        while let Some(&(_, ino)) = self.due.first().filter(|(due, _)| *due <= now.instant) {
            self.hurry(ino);
        }
        self.end_rests(client);
        self.look_at_stalled_files();
        loop {
            while let Some(id) = self.woken_ops.pop_first() {
                self.run_op(client, id);
            }
            while let Some(ino) = self.woken_files.pop_first() {
                self.advance_file(client, ino);
            }
            self.admit_writers(client);
            self.advance_compactions(client);
            self.start_uploads(client);
            if self.woken_ops.is_empty() && self.woken_files.is_empty() {
                break;
            }
        }
        self.fetcher.start_fetches(&mut self.outbox);
        let rested = rested.min(self.next_rest_ends()).min(self.next_look_at_a_stall());
        self.due.first().map_or(rested, |&(due, _)| due.min(rested))
    }

    pub fn next_output(&mut self) -> Option<Output> {
        self.outbox.pop()
    }

    /// The attributes as they will be once this client's writes are committed. It never waits, so the size may
    /// lack another client's appends: see [`is_size_unsure`](Contents::is_size_unsure).
    pub fn with_own_writes(&self, attr: Attr) -> Attr {
        self.files.get(&attr.handle.ino).map_or(attr.clone(), |file| file.with_own_writes(attr))
    }

    /// Whether only an [`Op::Commit`] can tell the size.
    pub fn is_size_unsure(&self, attr: Attr, purpose: SizeFor) -> bool {
        self.files.get(&attr.handle.ino).is_some_and(|file| file.is_size_unsure(attr, purpose))
    }

    /// Whether the opening has lost writes, so that its reads fail.
    pub fn is_unreadable(&self, id: OpeningId) -> bool {
        self.openings.get(&id).is_some_and(|it| it.is_unreadable || self.files[&it.file.ino].lacks_stores)
    }

    pub fn has_unreadable_opening(&self, ino: Ino) -> bool {
        self.losses > 0
            && self.files.get(&ino).is_some_and(|file| file.openings.iter().any(|id| self.is_unreadable(*id)))
    }

    /// Whether the file has writes that are not committed.
    pub fn has_backlog(&self, ino: Ino) -> bool {
        self.files.get(&ino).is_some_and(|file| !file.backlog.is_empty())
    }

    /// Whether the file's next commit is waiting for the store, and so not for any other client.
    pub fn awaits_upload(&self, ino: Ino) -> bool {
        self.files.get(&ino).is_some_and(|file| file.backlog.awaits_upload())
    }

    /// The files that have a backlog.
    pub fn written(&self) -> impl Iterator<Item = Ino> {
        self.written.iter().copied()
    }

    pub fn has_any_backlog(&self) -> bool {
        !self.written.is_empty()
    }

    /// What refuses the bytes that somebody is waiting for, in words for `rankfs status`.
    pub fn cause_of_hold(&self) -> Option<String> {
        let is_awaited = |ino: &&Ino| self.files.get(ino).is_some_and(|file| !file.waiting.is_empty());
        let &ino = self.held.iter().chain(self.stalled.keys()).find(is_awaited)?;
        Some(match self.fault_of(ino) {
            Some(errno) => format!(
                "writes to inode {ino} are refused ({errno}), and wait until that is mended or the file is removed"
            ),
            None => format!("writes to inode {ino} wait for room in the store"),
        })
    }

    /// For a write that has been acknowledged, and that its caller believes to end here.
    pub fn note_length(&mut self, ino: Ino, end: u64) {
        self.files.entry(ino).and_modify(|file| file.note_length(end));
    }

    /// The last that is known of a file that is open.
    pub fn seen(&self, ino: Ino) -> Option<rankfs_proto::ops::Seen> {
        self.files.get(&ino).map(|file| file.seen())
    }

    /// The greatest such end that the file is known to have kept, up to this version at least.
    pub fn kept_length(&self, ino: Ino, version: u64) -> u64 {
        self.files.get(&ino).filter(|file| file.seen().version >= version).map_or(0, |file| file.kept_length)
    }

    /// A file that has lost writes, for an owner that has copies of those.
    pub fn next_loss(&mut self) -> Option<Ino> {
        self.unreported_losses.pop_first()
    }

    /// How often writes have been lost.
    pub fn losses(&self) -> u64 {
        self.losses
    }

    /// The bytes that count against the bounds in [`Settings`].
    pub fn memory(&self) -> usize {
        self.buffers.used() + self.uploads.used() + self.fetcher.memory() + self.layouts.memory()
    }

    /// Whether nothing is waiting, buffered or on its way.
    pub fn is_idle(&self) -> bool {
        self.ops.is_empty()
            && self.outbox.is_idle()
            && self.fetcher.is_idle()
            && self.uploads.used() == 0
            && self.files.values().all(|file| file.backlog.is_empty() && file.compactor.is_idle())
    }

    pub fn settings(&self) -> &Settings {
        &self.settings
    }

    /// A file that has work in hand, which the next poll will look at.
    fn woken(&mut self, ino: Ino) -> &mut File {
        self.woken_files.insert(ino);
        self.files.get_mut(&ino).expect("a file lasts as long as its work")
    }

    fn advance_file(&mut self, client: &mut ClientMachine, ino: Ino) {
        if !self.files.contains_key(&ino) {
            return;
        }
        self.review_hold(ino);
        self.review_fault(client, ino);
        self.commit(client, ino);
        self.queue_upload(ino);
        self.queue_compaction(ino);
        if !self.has_backlog(ino) {
            self.clear_due(ino);
            self.written.remove(&ino);
            self.review_hold(ino);
        }
        self.bar_seals_until_committed(client, ino);
        if self.files[&ino].is_unused() {
            self.retired_serial = self.retired_serial.max(self.files[&ino].backlog.last_serial());
            self.layouts.forget_before(ino, self.files[&ino].seen().version);
            self.files.remove(&ino);
            client.let_go(ino);
        }
    }

    /// Has the operations that wait for the file look again.
    fn wake_waiters(&mut self, ino: Ino) {
        let mut waiting = std::mem::take(&mut self.woken(ino).waiting);
        self.woken_ops.append(&mut waiting);
    }
}
