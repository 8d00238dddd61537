//! Which processes a file lock speaks for, and what they have written.
//!
//! A lock often guards other files than its own, and nothing says which. Strangers share a mount, and their files may be on
//! a rank that is down. So a lock's *job* is the process that took it or gives it up, for an `flock` the one that opened
//! its file too, and whatever those have started.
//!
//! A process whose parent exits no longer shows where it came from. It stays in the job if that parent had the lock's
//! descriptor, since the mount hears of its `close` while it still has its children, or if it is in a holder's process group.
//! A process of the job that closes that descriptor from a process group of its own becomes a holder for that reason.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use rankfs_client::saving::ages;
use rankfs_fuse::FileHandle;
use rankfs_proto::{
    Ino,
    lock::{FileLock, LockFamily},
};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use crate::callers::{self, Known, UNSEEN, Unknown};
use crate::succession::Parts;

/// How long a thread's number is trusted to mean the same thread.
const LINEAGE_KEPT: Duration = Duration::from_secs(1);
const MAX_ANCESTORS: usize = 64;
/// The writes of earlier ones have long been on their way.
const MAX_DEPARTED: usize = 256;

/// A process, as it was when it made a call.
#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Process {
    pub uid: u32,
    /// Itself, and then its ancestors. Empty if the mount cannot see it.
    lineage: Arc<[Generation]>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Generation {
    pub id: u32,
    pub group: u32,
}

/// What ties a process to the jobs of others.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Tie {
    Process(u32),
    Group(u32),
}

impl Process {
    /// Whoever is in its job has one of these among its [`ties_above`](Self::ties_above).
    pub fn own_ties(&self) -> impl Iterator<Item = Tie> {
        self.lineage.first().into_iter().flat_map(|own| [Tie::Process(own.id), Tie::Group(own.group)])
    }

    pub fn ties_above(&self) -> impl Iterator<Item = Tie> {
        let adopted =
            self.lineage.windows(2).filter(|pair| ![pair[0].id, pair[1].group].contains(&pair[0].group));
        self.lineage.iter().map(|it| Tie::Process(it.id)).chain(adopted.map(|pair| Tie::Group(pair[0].group)))
    }

    pub fn id(&self) -> Option<u32> {
        self.lineage.first().map(|own| own.id)
    }

    pub fn lineage(&self) -> &[Generation] {
        &self.lineage
    }

    fn group(&self) -> Option<u32> {
        self.lineage.first().map(|own| own.group)
    }

    pub fn is(&self, other: &Process) -> bool {
        self.id() == other.id() && (self.id().is_some() || self.uid == other.uid)
    }

    pub fn is_in_job_of(&self, holder: &Process) -> bool {
        self.descends_from(holder) || self.is_orphan_of(holder)
    }

    /// The same, or else the mount cannot tell.
    pub fn may_be_in_job_of(&self, holder: &Process) -> bool {
        self.id().and(holder.id()).is_none() || self.is_in_job_of(holder)
    }

    pub fn descends_from(&self, holder: &Process) -> bool {
        holder.id().map_or_else(|| self.is(holder), |id| self.has_in_lineage(id))
    }

    pub fn has_in_lineage(&self, id: u32) -> bool {
        self.lineage.iter().any(|it| it.id == id)
    }

    /// From its parent up to `top`. There are none unless it descends from that.
    pub fn ancestors_up_to(&self, top: &Process) -> impl Iterator<Item = u32> {
        let count = self.lineage.iter().position(|it| Some(it.id) == top.id()).unwrap_or(0);
        self.lineage.iter().skip(1).take(count).map(|it| it.id)
    }

    fn is_orphan_of(&self, holder: &Process) -> bool {
        self.lineage.windows(2).any(|pair| holder.may_have_left(pair[0], pair[1]))
    }

    /// Whether `child` is in this one's process group, and cannot have had that from the parent which it has now.
    fn may_have_left(&self, child: Generation, parent: Generation) -> bool {
        self.lineage.first().is_some_and(|own| own.group == child.group)
            && ![UNSEEN, child.id, parent.group].contains(&child.group)
            && !self.has_in_lineage(child.id)
    }
}

/// The living processes of these holders' job. It may take long.
pub fn members(holders: &[Process]) -> Known<FxHashSet<u32>> {
    let mut ahead: Vec<_> = holders.iter().map(Process::id).collect::<Option<_>>().ok_or(Unknown::Hidden)?;
    // An orphan is adopted by one of its ancestors.
    let adopters = holders
        .iter()
        .flat_map(|holder| holder.lineage.iter().filter(|it| it.group != holder.lineage[0].group));
    for parent in adopters.copied().collect::<FxHashSet<_>>() {
        let children = callers::children(parent.id)?
            .into_iter()
            .map(|id| Generation { id, group: callers::group_of(id) });
        let orphans =
            children.filter(|&child| holders.iter().any(|holder| holder.may_have_left(child, parent)));
        ahead.extend(orphans.map(|orphan| orphan.id));
    }
    let mut members = FxHashSet::default();
    while let Some(id) = ahead.pop() {
        if members.insert(id) {
            ahead.extend(callers::children(id)?);
        }
    }
    Ok(members)
}

/// One owner's locks through one opening.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Tenure {
    pub opening: FileHandle,
    /// It names the owner and the family.
    pub lock: FileLock,
    /// Who took it, and for an `flock` who opened its file.
    pub takers: Vec<Process>,
    /// Those, and any who may have to do without a parent in the job.
    holders: Vec<Process>,
    /// Holders that have exited, and whose numbers strangers may get.
    departed: Vec<Process>,
    /// When the owner last went from having no lock to asking for one.
    #[serde(with = "ages")]
    pub since: Instant,
    /// When a descriptor of the opening was last closed, if that may have been its last.
    #[serde(with = "ages")]
    pub closed_at: Option<Instant>,
}

impl Tenure {
    pub fn new(opening: FileHandle, lock: FileLock, takers: Vec<Process>) -> Tenure {
        Tenure {
            opening,
            lock,
            holders: takers.clone(),
            takers,
            departed: Vec::new(),
            since: Instant::now(),
            closed_at: None,
        }
    }

    /// For a process that is making a call.
    pub fn speaks_for(&self, caller: &Process) -> bool {
        self.holders.iter().any(|holder| caller.is_in_job_of(holder))
            || self.departed.iter().any(|holder| caller.is_orphan_of(holder))
    }

    /// Whose writes an unlock passes on. A killed holder may have left some.
    pub fn all_holders(&self) -> impl Iterator<Item = Process> {
        self.holders.iter().chain(&self.departed).cloned()
    }

    fn admit(&mut self, process: &Process) {
        if process.id().is_some() && !self.holders.iter().any(|holder| holder.is(process)) {
            self.holders.push(process.clone());
        }
    }
}

/// Who closes a descriptor of a locked file.
pub struct Closer {
    pub thread: u32,
    pub process: Process,
    pub opener: Process,
}

/// One process's writes through one opening, since the file was last flushed.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Writing {
    pub file: Ino,
    pub opening: FileHandle,
    pub writer: Process,
    /// They are stores through a mapping, which the store has refused. `writer` has only opened the file, and any of its
    /// descendants may have made them.
    pub are_stores: bool,
    #[serde(with = "ages")]
    pub last_at: Instant,
}

impl Writing {
    pub fn may_be_by_job_of(&self, holder: &Process) -> bool {
        self.writer.may_be_in_job_of(holder) || (self.are_stores && holder.descends_from(&self.writer))
    }
}

#[derive(Default)]
pub struct Jobs {
    lineages: Mutex<Lineages>,
    tenures: Mutex<FxHashMap<Ino, Vec<Tenure>>>,
    writings: Mutex<FxHashMap<Ino, Vec<Writing>>>,
}

#[derive(Default)]
struct Lineages {
    by_thread: FxHashMap<u32, Arc<[Generation]>>,
    cleared_at: Option<Instant>,
}

impl Jobs {
    pub fn pass(&self, parts: &mut Parts) {
        let Jobs { tenures, writings, lineages: _ } = self;
        parts.table("tenures", tenures);
        parts.table("writings", writings);
    }

    /// One that cannot be looked at just now is like one that the mount cannot see.
    pub fn process(&self, thread: u32, uid: u32) -> Process {
        self.look_at(thread, uid).unwrap_or_else(|_| Process { uid, lineage: Arc::default() })
    }

    /// It fails only for as long as the mount is short of descriptors.
    pub fn look_at(&self, thread: u32, uid: u32) -> Known<Process> {
        {
            let mut lineages = self.lineages.lock();
            if lineages.cleared_at.is_none_or(|at| at.elapsed() > LINEAGE_KEPT) {
                *lineages = Lineages { cleared_at: Some(Instant::now()), ..Lineages::default() };
            }
        }
        Ok(Process { uid, lineage: self.lineage(thread, MAX_ANCESTORS)? })
    }

    fn lineage(&self, thread: u32, ancestors: usize) -> Known<Arc<[Generation]>> {
        if let Some(known) = self.lineages.lock().by_thread.get(&thread) {
            return Ok(known.clone());
        }
        let (own, parent) = match (thread != UNSEEN).then(|| callers::with_parent(thread)) {
            Some(Ok(Some(found))) => found,
            Some(Err(Unknown::Failed)) => return Err(Unknown::Failed),
            None | Some(Ok(None) | Err(Unknown::Hidden)) => return Ok(Arc::default()),
        };
        let above = if ancestors > 0 { self.lineage(parent, ancestors - 1)? } else { Arc::default() };
        let own = Generation { id: own, group: callers::group_of(own) };
        let lineage: Arc<[Generation]> = [own].iter().chain(&*above).copied().collect();
        self.lineages.lock().by_thread.insert(thread, lineage.clone());
        Ok(lineage)
    }

    /// After the write is in its file's backlog, and before it is answered.
    pub fn note_write(&self, file: Ino, opening: FileHandle, writer: Process) {
        self.note_writing(file, opening, writer, false);
    }

    /// The same for a write-back whose stores are held. Their mapping and their opening may end before their lock does.
    pub fn note_held_stores(&self, file: Ino, opening: FileHandle, opener: Process) {
        self.note_writing(file, opening, opener, true);
    }

    fn note_writing(&self, file: Ino, opening: FileHandle, writer: Process, are_stores: bool) {
        let (mut writings, last_at) = (self.writings.lock(), Instant::now());
        let of_file = writings.entry(file).or_default();
        match of_file
            .iter_mut()
            .find(|it| (it.opening, it.are_stores) == (opening, are_stores) && it.writer.is(&writer))
        {
            Some(writing) => writing.last_at = last_at,
            None => of_file.push(Writing { file, opening, writer, are_stores, last_at }),
        }
    }

    /// All that was written to the file before `began` is committed or lost.
    pub fn note_flushed(&self, file: Ino, began: Instant) {
        retain_of(&self.writings, file, |writing| writing.last_at >= began);
    }

    /// For the files whose held bytes have landed with no flush.
    pub fn forget_writings_unless(&self, is_uncommitted: impl Fn(Ino) -> bool) {
        self.writings.lock().retain(|&file, _| is_uncommitted(file));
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
            Some(old) if holds_any => {
                for taker in &new.takers {
                    if !old.speaks_for(taker) {
                        old.admit(taker);
                    }
                }
            }
            Some(old) => *old = new,
            None => of_file.push(new),
        }
    }

    /// For a `close` that these tenures outlast. Its caller may exit, and leave its children to a stranger. It may take long.
    pub fn note_close(&self, file: Ino, outlasts: impl Fn(&Tenure) -> bool, closer: Closer) {
        let Closer { thread, process: closer, opener } = closer;
        self.change_tenures(file, &outlasts, |tenure| tenure.closed_at = Some(Instant::now()));
        let Some(id) = closer.id() else { return };
        let children: Vec<_> =
            callers::children(id).into_iter().flatten().map(|it| self.process(it, closer.uid)).collect();
        let is_exiting = callers::is_exiting(thread) == Ok(true);
        for tenure in self.tenures.lock().get_mut(&file).into_iter().flatten().filter(|it| outlasts(it)) {
            if tenure.lock.pid == id {
                // It outlasts its taker's `close`, so it belongs to the opening.
                tenure.admit(&opener);
            }
            if !tenure.speaks_for(&closer) {
                if tenure.lock.family != LockFamily::Flock {
                    continue;
                }
                tenure.admit(&closer);
            } else if !tenure.holders.iter().any(|holder| holder.group() == closer.group()) {
                // Only its new process group will tie the orphans that it leaves to the job.
                tenure.admit(&closer);
            }
            children.iter().for_each(|child| tenure.admit(child));
            let has_gone =
                |it: &mut Process| it.id().is_some_and(|it| (it == id && is_exiting) || !callers::exists(it));
            let gone: Vec<_> = tenure.holders.extract_if(.., has_gone).collect();
            tenure.departed.extend(gone);
            tenure.departed.drain(..tenure.departed.len().saturating_sub(MAX_DEPARTED));
        }
    }

    pub fn change_tenures(
        &self,
        file: Ino,
        is_meant: impl Fn(&Tenure) -> bool,
        change: impl Fn(&mut Tenure),
    ) {
        self.tenures.lock().get_mut(&file).into_iter().flatten().filter(|it| is_meant(it)).for_each(change);
    }

    pub fn all_tenures(&self) -> Vec<Tenure> {
        self.tenures.lock().values().flatten().cloned().collect()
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
