//! Which processes a file lock speaks for, and what they have written.
//!
//! A lock often guards other files than its own, and nothing says which. Strangers share a mount, and their files may be on
//! a rank that is down. So a lock's *job* is the process that took it or gives it up, for an `flock` the one that opened
//! its file too, and whatever those have started. Callers that the mount cannot see are one job for each user.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use fuser::FileHandle;
use parking_lot::Mutex;
use rankfs_proto::{Ino, lock::FileLock};
use rustc_hash::FxHashMap;

use crate::process::{self, UNSEEN};

/// How long a thread's number is trusted to mean the same thread.
const LINEAGE_KEPT: Duration = Duration::from_secs(1);
const MAX_ANCESTORS: usize = 64;

/// A process, as it was when it made a call.
#[derive(Clone, PartialEq, Eq)]
pub struct Process {
    pub uid: u32,
    /// Its own number, and then its ancestors'. Empty if the mount cannot see it.
    lineage: Arc<[u32]>,
}

impl Process {
    pub fn id(&self) -> Option<u32> {
        self.lineage.first().copied()
    }

    pub fn is(&self, other: &Process) -> bool {
        self.id() == other.id() && (self.id().is_some() || self.uid == other.uid)
    }

    pub fn is_or_descends_from(&self, other: &Process) -> bool {
        other.id().map_or_else(|| self.is(other), |id| self.lineage.contains(&id))
    }
}

/// One owner's locks through one opening.
#[derive(Clone)]
pub struct Tenure {
    pub opening: FileHandle,
    /// It names the owner and the family.
    pub lock: FileLock,
    pub holders: Vec<Process>,
    /// When the owner last went from having no lock to asking for one.
    pub since: Instant,
}

/// One process's writes through one opening, since the file was last flushed.
#[derive(Clone)]
pub struct Writing {
    pub file: Ino,
    pub opening: FileHandle,
    pub writer: Process,
    pub last_at: Instant,
}

#[derive(Default)]
pub struct Jobs {
    lineages: Mutex<Lineages>,
    tenures: Mutex<FxHashMap<Ino, Vec<Tenure>>>,
    writings: Mutex<FxHashMap<Ino, Vec<Writing>>>,
}

#[derive(Default)]
struct Lineages {
    by_thread: FxHashMap<u32, Arc<[u32]>>,
    cleared_at: Option<Instant>,
}

impl Jobs {
    pub fn process(&self, thread: u32, uid: u32) -> Process {
        {
            let mut lineages = self.lineages.lock();
            if lineages.cleared_at.is_none_or(|at| at.elapsed() > LINEAGE_KEPT) {
                *lineages = Lineages { cleared_at: Some(Instant::now()), ..Lineages::default() };
            }
        }
        Process { uid, lineage: self.lineage(thread, MAX_ANCESTORS) }
    }

    fn lineage(&self, thread: u32, ancestors: usize) -> Arc<[u32]> {
        if let Some(known) = self.lineages.lock().by_thread.get(&thread) {
            return known.clone();
        }
        let Some((own, parent)) = (thread != UNSEEN).then(|| process::with_parent(thread)).flatten() else {
            return Arc::default();
        };
        let above = ancestors.checked_sub(1).map(|fewer| self.lineage(parent, fewer)).unwrap_or_default();
        let lineage: Arc<[u32]> = [own].iter().chain(&*above).copied().collect();
        self.lineages.lock().by_thread.insert(thread, lineage.clone());
        lineage
    }

    /// After the write is in its file's backlog, and before it is answered.
    pub fn note_write(&self, file: Ino, opening: FileHandle, writer: Process) {
        let (mut writings, last_at) = (self.writings.lock(), Instant::now());
        let of_file = writings.entry(file).or_default();
        match of_file.iter_mut().find(|it| it.opening == opening && it.writer.is(&writer)) {
            Some(writing) => writing.last_at = last_at,
            None => of_file.push(Writing { file, opening, writer, last_at }),
        }
    }

    /// All that was written to the file before `began` is committed or lost.
    pub fn note_flushed(&self, file: Ino, began: Instant) {
        retain_of(&self.writings, file, |writing| writing.last_at >= began);
    }

    pub fn writings(&self, is_wanted: impl Fn(&Writing) -> bool) -> Vec<Writing> {
        self.writings.lock().values().flatten().filter(|writing| is_wanted(writing)).cloned().collect()
    }

    /// If the owner `holds_any` already, its tenure goes on.
    pub fn note_locking(&self, file: Ino, new: Tenure, holds_any: bool) {
        let key = |it: &Tenure| (it.opening, it.lock.family, it.lock.owner);
        let mut tenures = self.tenures.lock();
        let of_file = tenures.entry(file).or_default();
        match of_file.iter_mut().find(|old| key(old) == key(&new)) {
            Some(_) if holds_any => {}
            Some(old) => *old = new,
            None => of_file.push(new),
        }
    }

    pub fn tenures(&self, file: Ino, is_wanted: impl Fn(&Tenure) -> bool) -> Vec<Tenure> {
        self.tenures.lock().get(&file).into_iter().flatten().filter(|it| is_wanted(it)).cloned().collect()
    }

    pub fn end_tenures(&self, file: Ino, has_ended: impl Fn(&Tenure) -> bool) {
        retain_of(&self.tenures, file, |tenure| !has_ended(tenure));
    }
}

fn retain_of<T>(table: &Mutex<FxHashMap<Ino, Vec<T>>>, file: Ino, stays: impl Fn(&T) -> bool) {
    let mut table = table.lock();
    if let Some(list) = table.get_mut(&file) {
        list.retain(stays);
        if list.is_empty() {
            table.remove(&file);
        }
    }
}
