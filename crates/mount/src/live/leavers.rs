//! A writer that has gone without waiting for its bytes keeps its place in the order of its script's steps.
//!
//! A `close` or an exit returns only once its file is committed, so later steps come after that. But a killed process is let
//! go at once, and its script need not even wait for that: `timeout 1 sh -c 'step; ...'` ends as soon as the shell has. So each
//! step first looks for such *leavers* among the processes that have uncommitted bytes, and commits their files.
//!
//! Nor does an exit always wait for what was stored through a mapping whose descriptor has been closed: not before Linux 6.16, and not
//! while somebody is reading its memory in `/proc`. So whoever closes such a file counts as its writer until its release.
//!
//! Strangers share a mount, and a leaver's rank may be down. So only the steps of [its own script](Script) wait.

use std::{
    mem,
    sync::Arc,
    time::{Duration, Instant},
};

use futures::future::join_all;
use parking_lot::Mutex;
use rankfs_client::file::Files;
use rankfs_fuse::{FileHandle, Opcode, Request};
use rankfs_proto::{Caller, Errno, Handle, Ino};
use rustc_hash::{FxHashMap, FxHashSet};

use super::locks::jobs::Process;
use crate::{
    callers::{
        self, Known, LOOK_AGAIN_AFTER, Unknown,
        kills::{self, Fate},
    },
    serve::{Call, Result},
};

/// For the writers whose bytes a timer has committed.
const SWEEP_EVERY: Duration = Duration::from_secs(1);
/// A look at a killed process's ancestors can block, and must not keep it.
const PATIENCE_WITH_ANCESTORS: Duration = Duration::from_millis(100);

/// The processes that have written, and whose `close` has yet to be answered.
#[derive(Default)]
pub struct Writers {
    by_process: Mutex<FxHashMap<u32, Writer>>,
    swept_at: Mutex<Option<Instant>>,
}

struct Writer {
    script: Arc<Script>,
    files: FxHashMap<Ino, Written>,
    /// It has been let go, or one of its files has been released with no `close` after its last write.
    has_left: bool,
    last_at: Instant,
}

struct Written {
    file: Handle,
    opening: FileHandle,
    at: Instant,
    /// The kernel may have stores of its, which no commit has seen.
    may_be_mapped: bool,
}

/// A writer's ancestors, as they were when it wrote. They may have gone by the time that this matters.
struct Script {
    writer: Process,
    /// One for each in its lineage.
    sessions: Vec<Option<u32>>,
    /// Those beyond its session that were asleep for a child when it was let go.
    waiters: Mutex<Vec<u32>>,
}

/// A writer that may have left.
pub struct Suspect {
    id: u32,
    script: Arc<Script>,
    has_left: bool,
    last_at: Instant,
}

/// Whether others could take the request's effect for a sign that its script's earlier steps are done. Removing and truncating
/// never wait, since that is how a script makes room, or gets rid of a damaged output. Writes are steps too, and ask by themselves.
pub fn is_a_step(request: &Request) -> bool {
    use Opcode::*;
    match request.opcode() {
        Create | Mkdir | Mknod | Symlink | Link | Rename | Rename2 | Setxattr | Removexattr | Fallocate => {
            true
        }
        Fsync | Fsyncdir => true,
        Setattr => !request.is_a_truncation(),
        _ => false,
    }
}

impl Writers {
    /// After the write is in its file's backlog, and before it is answered. A process that the mount cannot see is never let go.
    pub fn note_write(&self, process: &Process, file: Handle, opening: FileHandle) {
        self.note(process, file, opening, false);
    }

    /// For the `close` of an opening that can have a mapping which writes.
    pub fn note_mapper(&self, process: &Process, file: Handle, opening: FileHandle) {
        self.note(process, file, opening, true);
    }

    fn note(&self, process: &Process, file: Handle, opening: FileHandle, may_be_mapped: bool) {
        let (Some(id), at) = (process.id(), Instant::now()) else { return };
        let mut writers = self.by_process.lock();
        let writer = writers.entry(id).or_insert_with(|| {
            let sessions = process.lineage().iter().map(|it| kills::session_of(it.id)).collect();
            let script = Arc::new(Script { writer: process.clone(), sessions, waiters: Mutex::default() });
            Writer { script, files: FxHashMap::default(), has_left: false, last_at: at }
        });
        writer.last_at = at;
        writer.files.insert(file.ino, Written { file, opening, at, may_be_mapped });
    }

    /// All that was written to the file before `began` is committed, or lost.
    pub fn note_committed(&self, file: Ino, began: Instant) {
        self.forget(file, |_, written| written.at < began && !written.may_be_mapped);
    }

    /// The process has had the error that holds its bytes, and answers for them to its script.
    pub fn note_refused(&self, file: Ino, process: Option<u32>) {
        self.forget(file, |id, _| Some(id) == process);
    }

    /// Call it before the process goes, since only until then does its script show that it waits for it.
    pub async fn note_let_go(&self, process: u32) {
        let leave =
            |writer: &mut Writer| (!mem::replace(&mut writer.has_left, true)).then(|| writer.script.clone());
        let Some(script) = self.by_process.lock().get_mut(&process).and_then(leave) else { return };
        let looking = callers::spawn_blocking(move || script.note_waiters());
        callers::unless_stuck(PATIENCE_WITH_ANCESTORS, looking).await;
    }

    /// A process may keep a file open for days after its last write, and each step would ask about it.
    fn sweep_if_due(&self, files: &Files) {
        let began = Instant::now();
        {
            let mut swept_at = self.swept_at.lock();
            if swept_at.is_some_and(|at| began < at + SWEEP_EVERY) {
                return;
            }
            *swept_at = Some(began);
        }
        let mut committed: FxHashSet<_> =
            self.by_process.lock().values().flat_map(|it| it.files.keys().copied()).collect();
        committed.retain(|&file| !files.has_uncommitted_writes(file));
        self.by_process.lock().retain(|_, writer| {
            writer.files.retain(|file, it| it.may_be_mapped || it.at >= began || !committed.contains(file));
            !writer.files.is_empty()
        });
    }

    pub fn note_release(&self, file: Ino, opening: FileHandle) {
        for writer in self.by_process.lock().values_mut() {
            writer.has_left |=
                writer.files.get(&file).is_some_and(|it| it.opening == opening && !it.may_be_mapped);
        }
        // Its mappings have ended, and have been written back.
        self.forget(file, |_, written| written.opening == opening && written.may_be_mapped);
    }

    fn forget(&self, file: Ino, is_meant: impl Fn(u32, &Written) -> bool) {
        self.by_process.lock().retain(|&id, writer| {
            if writer.files.get(&file).is_some_and(|written| is_meant(id, written)) {
                writer.files.remove(&file);
            }
            !writer.files.is_empty()
        });
    }
}

impl Call {
    /// Whom a step may have to wait for. Every step asks, so this reads nothing from `/proc`. `goes_on_in` is the file of a write.
    pub fn suspects(&self, goes_on_in: Option<Ino>) -> Vec<Suspect> {
        if self.mount.writers.by_process.lock().is_empty() {
            return Vec::new();
        }
        self.mount.writers.sweep_if_due(&self.mount.files);
        let (caller, writers) = (self.process(), self.mount.writers.by_process.lock());
        let own = caller.id().and_then(|id| writers.get(&id));
        let was_writing = own.zip(goes_on_in).is_some_and(|(own, file)| own.files.contains_key(&file));
        // A script goes on once the child that it started has ended, which may be before the writer below that has.
        let mut have_ended = FxHashMap::default();
        let mut may_have_ended = |writer: &Process| {
            let child = writer.lineage().iter().take_while(|it| !caller.has_in_lineage(it.id)).last();
            (!was_writing || writer.descends_from(&caller))
                && child.is_some_and(|it| *have_ended.entry(it.id).or_insert_with(|| !callers::exists(it.id)))
        };
        let suspects = writers.iter().filter(|(_, it)| it.has_left || may_have_ended(&it.script.writer));
        suspects
            .map(|(&id, it)| Suspect {
                id,
                script: it.script.clone(),
                has_left: it.has_left,
                last_at: it.last_at,
            })
            .collect()
    }

    /// Commits the files of those that have left the caller's script. It fails while their bytes are held.
    pub async fn follow_leavers(&self, suspects: Vec<Suspect>) -> Result<()> {
        if suspects.is_empty() || self.mount.kernel.is_the_helper(self.pid) {
            return Ok(());
        }
        let follow = |suspect| self.follow(suspect);
        Box::pin(join_all(suspects.into_iter().map(follow))).await.into_iter().collect()
    }

    async fn follow(&self, suspect: Suspect) -> Result<()> {
        let (writers, began) = (&self.mount.writers, Instant::now());
        let files_of =
            |writer: &Writer| writer.files.values().map(|it| (it.file, it.may_be_mapped)).collect::<Vec<_>>();
        let mut files = writers.by_process.lock().get(&suspect.id).map(files_of).unwrap_or_default();
        let is_committed =
            |it: &mut (Handle, bool)| !it.1 && !self.mount.files.has_uncommitted_writes(it.0.ino);
        for (file, _) in files.extract_if(.., is_committed) {
            writers.note_committed(file.ino, began);
        }
        if files.is_empty()
            || !self.is_a_later_step_of(&suspect).await
            || !(suspect.has_left || self.mount.kills.fate(suspect.id).await != Ok(Fate::Lives))
        {
            return Ok(());
        }
        let commit = async |(file, may_be_mapped): (Handle, bool)| {
            if may_be_mapped {
                self.mount.kernel.write_back(self.mount.kernel.id(file.ino)).await?;
            }
            self.commit_unless_removed(file).await?;
            if may_be_mapped && !callers::exists(suspect.id) {
                writers.forget(file.ino, |id, written| id == suspect.id && written.at < began);
            }
            Ok(())
        };
        join_all(files.into_iter().map(commit)).await.into_iter().collect()
    }

    async fn commit_unless_removed(&self, file: Handle) -> Result<()> {
        let Err(refusal) = self.mount.files.commit(file.ino).await else { return Ok(()) };
        match self.mount.client.getattr(&Caller::root(), file).await.map_err(Errno::from) {
            Ok(attr) if attr.counts.links == 0 => Ok(()),
            Err(Errno::Stale) => Ok(()),
            _ => Err(refusal),
        }
    }

    /// A caller of whom that stays unknown is taken to be, if it is the same user.
    async fn is_a_later_step_of(&self, suspect: &Suspect) -> bool {
        loop {
            let (script, written_at) = (suspect.script.clone(), suspect.last_at);
            let found = match self.mount.jobs.look_at(self.pid, self.caller.uid) {
                Ok(caller) if script.place_of(&caller).is_none() && caller.id().is_some() => Ok(false),
                Ok(caller) => callers::aside(move || script.goes_on_with(&caller, written_at)).await,
                Err(why) => Err(why),
            };
            match found {
                Ok(is) => return is,
                Err(Unknown::Hidden) => return self.caller.uid == suspect.script.writer.uid,
                Err(Unknown::Failed) => tokio::time::sleep(LOOK_AGAIN_AFTER).await,
            }
        }
    }
}

impl Script {
    fn note_waiters(&self) {
        let parents = self.writer.lineage().iter().skip(1).zip(self.sessions.windows(2));
        let beyond = parents.filter(|(_, sessions)| sessions[0] != sessions[1]).map(|(parent, _)| parent.id);
        let waiters = beyond.take_while(|&parent| kills::awaits_a_child(parent) == Ok(true)).collect();
        *self.waiters.lock() = waiters;
    }

    /// How far above the writer and above the caller their nearest common process group is.
    fn place_of(&self, caller: &Process) -> Option<(usize, usize)> {
        caller.lineage().iter().enumerate().find_map(|(height, own)| {
            Some((self.writer.lineage().iter().position(|it| it.group == own.group)?, height))
        })
    }

    /// A script is one process group, but it may run any step in a group of its own, as `timeout` does, or even in a session.
    /// A scheduler does the same with its jobs. It differs in that it runs other things meanwhile, and does not sleep for one child.
    fn goes_on_with(&self, caller: &Process, written_at: Instant) -> Known<bool> {
        let (above_writer, above_caller) = self.place_of(caller).ok_or(Unknown::Hidden)?;
        let (writers, callers) = (self.writer.lineage(), caller.lineage());
        let both: Vec<_> = writers.iter().chain(callers).map(|it| it.id).collect();
        for height in 0..above_writer {
            let parent = writers[height + 1].id;
            let is_its_step =
                self.sessions[height] == self.sessions[height + 1] || self.waiters.lock().contains(&parent);
            if !is_its_step && !kills::runs_nothing_but(parent, &both)? {
                return Ok(false);
            }
        }
        for pair in callers[..=above_caller].windows(2).filter(|pair| pair[0].group != pair[1].group) {
            let (child, parent) = (pair[0].id, pair[1].id);
            let is_run_as_a_step = if kills::session_of(child) == kills::session_of(parent) {
                // A scheduler would have given the writer a group too.
                above_writer == 0 || kills::may_await_a_child(parent)?
            } else {
                caller.uid == self.writer.uid && kills::runs_nothing_but(parent, &both)?
            };
            if !is_run_as_a_step || !kills::may_be_younger_than(child, written_at.elapsed())? {
                return Ok(false);
            }
        }
        Ok(true)
    }
}
