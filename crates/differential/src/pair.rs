//! The local tree and the mounts, kept in step.
//!
//! Contents are close-to-open across mounts. Rather than accept several answers, this does what a correct program
//! must, and no more: it flushes one mount's writes before another mount depends on them, and takes a lock before it
//! reads through a descriptor that is older than another mount's change. Then only one answer is right.

use std::{
    collections::BTreeMap,
    fs::File,
    os::fd::{AsFd, OwnedFd},
    path::{Path, PathBuf},
};

use anyhow::{Result, bail};
use rustix::{
    fs::{AtFlags, FileType, OFlags, Stat, fstat, statat},
    io::Errno,
};

use crate::{
    call::{Answer, Call, Outcome, Place, Side, Slot, Step, Target},
    compare::{Comparer, describe},
    tolerated::{self, Case, Difference},
    users::ROOT,
};

pub const SLOTS: usize = 12;
/// A failure is shown with this many steps before it, and this many earlier ones on the same inodes.
const RECENT_STEPS_SHOWN: usize = 4;
const RELATED_STEPS_SHOWN: usize = 25;

pub struct Pair {
    local_top: File,
    mount_tops: Vec<File>,
    local_slots: [Option<OwnedFd>; SLOTS],
    mounted_slots: [Option<OwnedFd>; SLOTS],
    open: [Option<Open>; SLOTS],
    comparer: Comparer,
    history: Vec<Record>,
    tally: Tally,
}

/// What is known of the two descriptors in a slot.
pub struct Open {
    pub mount: usize,
    pub place: Place,
    pub is_directory: bool,
    /// The local number.
    ino: u64,
    has_unflushed_writes: bool,
    /// Another mount has changed the contents since it was opened or locked.
    is_behind: bool,
    /// Another mount has changed the owner or the group since it was opened or given to `fstat`.
    has_an_old_owner: bool,
    /// The mount through which it was removed, if it is a directory.
    removed_by: Option<usize>,
    /// The local number of its parent when it was opened. None once it has had another.
    only_parent: Option<u64>,
}

struct Record {
    line: String,
    inodes: Vec<u64>,
}

#[derive(Default)]
pub struct Tally {
    /// How often each call had each outcome, which shows whether the steps reach anything.
    pub outcomes: BTreeMap<String, BTreeMap<String, u64>>,
    pub tolerated: BTreeMap<Difference, u64>,
    /// Those of local files that were also found on a mount.
    pub holes: u64,
}

impl Tally {
    fn note_outcome(&mut self, call: &Call, outcome: &Outcome) {
        let outcome = outcome.as_ref().map_or_else(|errno| format!("{:?}", errno.kind()), |_| "done".into());
        *self.outcomes.entry(call.name()).or_default().entry(outcome).or_default() += 1;
    }

    fn note_tolerated(&mut self, difference: Difference) {
        *self.tolerated.entry(difference).or_default() += 1;
    }
}

impl Pair {
    pub fn new(local: &Path, mounts: &[PathBuf]) -> Result<Pair> {
        Ok(Pair {
            local_top: File::open(local)?,
            mount_tops: mounts.iter().map(File::open).collect::<Result<_, _>>()?,
            local_slots: Default::default(),
            mounted_slots: Default::default(),
            open: Default::default(),
            comparer: Comparer::default(),
            history: Vec::new(),
            tally: Tally::default(),
        })
    }

    pub fn open(&self, slot: Slot) -> Option<&Open> {
        self.open[slot].as_ref()
    }

    pub fn local(&self) -> Side<'_> {
        Side { top: self.local_top.as_fd(), slots: &self.local_slots }
    }

    pub fn finish(self) -> Tally {
        Tally { holes: self.comparer.holes, ..self.tally }
    }

    pub fn take(&mut self, step: Step) -> Result<()> {
        let targets = self.look_at(&step.call);
        let needs_contents =
            !matches!(step.call, Call::Unlink(_) | Call::Rename(..) | Call::Link(..) | Call::Close(_));
        for slot in 0..SLOTS {
            if let Some(open) = self.open(slot)
                && needs_contents
                && open.has_unflushed_writes
                && open.mount != step.mount
                && targets.iter().flatten().any(|target| target.st_ino == open.ino)
            {
                self.make(Step { mount: open.mount, call: Call::Flush(slot), ..step })?;
            }
        }
        if let Call::Read { slot, .. } | Call::SeekToEnd(slot) | Call::Copy { from: slot, .. } = step.call
            && self.open(slot).is_some_and(|open| open.is_behind)
        {
            self.make(Step { call: Call::Lock(slot), ..step })?;
        }
        if let Some(target) = tolerated::needs_fresh_attributes(&step) {
            self.make(Step { user: ROOT, call: Call::Stat(target), ..step })?;
        }
        self.make(step)
    }

    /// The local attributes of what the call is about.
    fn look_at(&self, call: &Call) -> Vec<Option<Stat>> {
        call.targets().iter().map(|target| self.local().stat(target).ok()).collect()
    }

    fn make(&mut self, step: Step) -> Result<()> {
        let before = self.look_at(&step.call);
        let disk = Side { top: self.local_top.as_fd(), slots: &self.local_slots };
        let mount = Side { top: self.mount_tops[step.mount].as_fd(), slots: &self.mounted_slots };
        let mounted = step.user.acts(|| mount.make(&step.call));
        if let Some(slot) = tolerated::is_judged_by_the_known_owner(&step)
            && matches!(mounted, Err(Errno::PERM))
            && self.open(slot).is_some_and(|open| open.has_an_old_owner)
        {
            // After an `fstat` the call must agree, and the `fstat` shows that the refusal had no effect.
            self.make(Step { user: ROOT, call: Call::Stat(Target::Open(slot)), ..step })?;
            self.tally.note_tolerated(tolerated::OLD_OWNER);
            return self.make(step);
        }
        let climbs_from_a_removed_directory = (0..SLOTS).any(|slot| {
            self.open(slot).is_some_and(|open| open.removed_by.is_some() && open.only_parent.is_none())
                && tolerated::may_climb_from(&step, slot)
        });
        // The disk is left alone too, so a later step would show any effect of the refused call.
        if climbs_from_a_removed_directory && matches!(mounted, Err(Errno::STALE)) {
            self.tally.note_tolerated(tolerated::REMOVED_ELSEWHERE);
            return Ok(());
        }
        let starts_in_a_removed_directory = (step.call.targets().iter()).any(|target| {
            target.slot().and_then(|slot| self.open(slot)?.removed_by).is_some_and(|by| by != step.mount)
        });
        let case = Case { step: &step, mounted: &mounted, starts_in_a_removed_directory };
        // To wait for the local disk would show nothing.
        let is_sync = matches!(step.call, Call::Fsync(_));
        let local = if is_sync { Ok(Answer::Done) } else { step.user.acts(|| disk.make(&step.call)) };
        let after = self.look_at(&step.call);

        let mut inodes: Vec<_> = before.iter().chain(&after).flatten().map(|stat| stat.st_ino).collect();
        let slots = step.call.targets().into_iter().filter_map(|target| self.open(target.slot()?));
        inodes.extend(slots.map(|open| open.ino));
        let line = format!("{:>8} {step} -> {}", self.history.len(), describe(&local));
        self.history.push(Record { line, inodes });

        if let Err(difference) = self.comparer.compare(step.mount, &local, &mounted) {
            let Some(tolerated) = case.may_differ_from(&local) else {
                bail!("{}\nbut the mount gave {}: {difference}", self.story(), describe(&mounted));
            };
            self.tally.note_tolerated(tolerated);
            return Ok(());
        }
        self.tally.note_outcome(&step.call, &local);
        if let (None, Some(new)) = (before[0], after[0]) {
            self.comparer.note_new(new.st_ino);
        }
        if let (Some(old), Some(new)) = (before[0], after[0])
            && (old.st_uid, old.st_gid) != (new.st_uid, new.st_gid)
        {
            for open in self.open.iter_mut().flatten() {
                open.has_an_old_owner |= open.ino == old.st_ino && open.mount != step.mount;
            }
        }
        self.note_effects(step, local, mounted)
    }

    fn note_effects(&mut self, step: Step, local: Outcome, mounted: Outcome) -> Result<()> {
        let (Ok(local), Ok(mounted)) = (local, mounted) else { return Ok(()) };
        self.comparer.written.note(&step.call, &local, &self.local_slots)?;
        for (open, fd) in self.open.iter_mut().zip(&self.local_slots) {
            if let (Some(open), Some(fd)) = (open, fd)
                && open.is_directory
            {
                open.only_parent = open.only_parent.filter(|&first| Some(first) == parent_of(fd));
                if fstat(fd)?.st_nlink == 0 {
                    open.removed_by.get_or_insert(step.mount);
                }
            }
        }
        match (step.call, local, mounted) {
            (Call::Open(slot, place, flags, _), Answer::Opened(local), Answer::Opened(mounted)) => {
                let stat = fstat(&local)?;
                let (ino, kind) = (stat.st_ino, FileType::from_raw_mode(stat.st_mode));
                if flags.contains(OFlags::TRUNC) {
                    self.note_change(ino, step.mount);
                }
                if flags.intersects(OFlags::WRONLY | OFlags::RDWR) {
                    self.comparer.note_writer(ino, step.mount);
                }
                // A pipe connects processes on one mount only, so none stays open.
                if kind.is_file() || kind.is_dir() {
                    let (mount, is_directory) = (step.mount, kind.is_dir());
                    self.open[slot] = Some(Open {
                        mount,
                        place,
                        is_directory,
                        ino,
                        has_unflushed_writes: false,
                        is_behind: false,
                        has_an_old_owner: false,
                        removed_by: None,
                        only_parent: parent_of(&local),
                    });
                    (self.local_slots[slot], self.mounted_slots[slot]) = (Some(local), Some(mounted));
                }
            }
            (Call::Close(slot), ..) => {
                (self.open[slot], self.local_slots[slot], self.mounted_slots[slot]) = (None, None, None)
            }
            (Call::Write { slot, .. } | Call::Copy { to: slot, .. } | Call::Allocate { slot, .. }, ..) => {
                let open = self.open_mut(slot);
                open.has_unflushed_writes = true;
                let ino = open.ino;
                self.note_change(ino, step.mount);
            }
            (Call::Truncate(slot, _), ..) => {
                let ino = self.open_mut(slot).ino;
                self.note_change(ino, step.mount);
            }
            (Call::Flush(slot) | Call::Fsync(slot), ..) => self.open_mut(slot).has_unflushed_writes = false,
            (Call::Stat(Target::Open(slot)), ..) => self.open_mut(slot).has_an_old_owner = false,
            (Call::Lock(slot), ..) => {
                let open = self.open_mut(slot);
                (open.has_unflushed_writes, open.is_behind) = (false, false);
            }
            _ => {}
        }
        Ok(())
    }

    fn open_mut(&mut self, slot: Slot) -> &mut Open {
        self.open[slot].as_mut().expect("a call on it has just succeeded")
    }

    fn note_change(&mut self, ino: u64, mount: usize) {
        for open in self.open.iter_mut().flatten() {
            open.is_behind |= open.ino == ino && open.mount != mount;
        }
    }

    /// The last step, after those that may explain it, each with the local answer.
    fn story(&self) -> String {
        let (earlier, recent) =
            self.history.split_at(self.history.len().saturating_sub(1 + RECENT_STEPS_SHOWN));
        let inodes = recent.last().map_or(&[][..], |last| &last.inodes);
        let related =
            earlier.iter().rev().filter(|record| record.inodes.iter().any(|ino| inodes.contains(ino)));
        let mut records: Vec<_> = recent.iter().rev().chain(related.take(RELATED_STEPS_SHOWN)).collect();
        records.reverse();
        records.iter().map(|record| record.line.as_str()).collect::<Vec<_>>().join("\n")
    }
}

fn parent_of(dir: &OwnedFd) -> Option<u64> {
    statat(dir, "..", AtFlags::empty()).ok().map(|it| it.st_ino)
}
