//! Whether two answers are the same. Inode numbers and clocks differ between the sides, so those are compared by
//! what they mean.

use std::{
    collections::{HashMap, HashSet},
    ops::Range,
};

use anyhow::{Result, bail, ensure};
use rustix::fs::{FileType, Stat};

use crate::{
    call::{Answer, Outcome, Sparse},
    written::Written,
};

/// Times that a call sets are before this, in seconds, and the clock's are after it.
pub const LONG_AGO: i64 = 1_000_000_000;

type Time = (i64, u64);

/// The local inodes that have been seen on a mount, by their numbers.
#[derive(Default)]
pub struct Comparer {
    twins: HashMap<u64, u64>,
    twins_on_mounts: HashMap<u64, u64>,
    /// The last times of change, locally and on a mount.
    changed: HashMap<u64, (Time, Time)>,
    /// With each mount that has had it open for writing. Such a mount cannot rule out that holes have been filled in the
    /// kernel's pages, and may count them in `st_blocks`.
    written_through: HashSet<(u64, usize)>,
    pub written: Written,
    /// How many local holes it has looked for on a mount.
    pub holes: u64,
}

/// What must be equal in two `stat`s.
#[derive(Debug, PartialEq)]
struct Attributes {
    mode: String,
    owner: (u32, u32),
    links: u64,
    /// A directory's is up to each file system.
    size: Option<i64>,
    /// Unless it came from the clock.
    modified: Option<Time>,
}

impl Comparer {
    /// A local disk gives the numbers of removed inodes to new ones.
    pub fn note_new(&mut self, local: u64) {
        if let Some(twin) = self.twins.remove(&local) {
            self.twins_on_mounts.remove(&twin);
        }
        self.changed.remove(&local);
        self.written.forget(local);
        self.written_through.retain(|&(ino, _)| ino != local);
    }

    pub fn note_writer(&mut self, local: u64, mount: usize) {
        self.written_through.insert((local, mount));
    }

    pub fn compare(&mut self, mount: usize, local: &Outcome, mounted: &Outcome) -> Result<()> {
        use Answer::*;
        match (local, mounted) {
            (Ok(Attributes(local)), Ok(Attributes(mounted))) => self.attributes(local, mounted),
            (Ok(Listing(ours)), Ok(Listing(theirs))) if describe(local) == describe(mounted) => {
                // The top's parent is outside the test.
                let mut entries = ours.iter().zip(theirs).filter(|(entry, _)| entry.name != "..");
                entries.try_for_each(|(local, mounted)| self.same_inode(local.ino, mounted.ino))
            }
            (Ok(Bytes(local)), Ok(Bytes(mounted))) => same_bytes(local, mounted),
            (Ok(Sparse(local)), Ok(Sparse(mounted))) => {
                same_bytes(&local.bytes, &mounted.bytes)?;
                self.holes += local.holes.len() as u64;
                same_holes(
                    local,
                    mounted,
                    self.written.count(local.ino),
                    self.written_through.contains(&(local.ino, mount)),
                )
            }
            _ if describe(local) == describe(mounted) => Ok(()),
            _ => bail!("the answers differ"),
        }
    }

    fn attributes(&mut self, local: &Stat, mounted: &Stat) -> Result<()> {
        ensure!(Attributes::of(local) == Attributes::of(mounted), "the attributes differ");
        self.same_inode(local.st_ino, mounted.st_ino)?;
        // Reads move the local time of access, but only ever to the present.
        let accessed = |stat: &Stat| (stat.st_atime, stat.st_atime_nsec);
        ensure!(
            local.st_atime > LONG_AGO || accessed(local) == accessed(mounted),
            "the times of access differ"
        );
        // The local clock may be too coarse to show a change, so nothing follows if its time stands still.
        let now = ((local.st_ctime, local.st_ctime_nsec), (mounted.st_ctime, mounted.st_ctime_nsec));
        if let Some(before) = self.changed.insert(local.st_ino, now) {
            ensure!(now.0 == before.0 || now.1 != before.1, "the time of change has moved only locally");
        }
        Ok(())
    }

    fn same_inode(&mut self, local: u64, mounted: u64) -> Result<()> {
        let twins = (
            *self.twins.entry(local).or_insert(mounted),
            *self.twins_on_mounts.entry(mounted).or_insert(local),
        );
        ensure!(
            twins == (mounted, local),
            "inode {local} is {mounted} on the mount, which contradicts earlier answers"
        );
        Ok(())
    }
}

fn same_bytes(local: &[u8], mounted: &[u8]) -> Result<()> {
    ensure!(local.len() == mounted.len(), "the lengths differ");
    match local.iter().zip(mounted).position(|(local, mounted)| local != mounted) {
        Some(at) => bail!("byte {at} is {} locally and {} on the mount", local[at], mounted[at]),
        None => Ok(()),
    }
}

/// A disk has holes only in whole blocks, and a mount in sectors. So the mount may have more, but only over zeros.
/// It fills holes when it joins the extents of a crowded chunk, but no file here lives to have that many.
fn same_holes(local: &Sparse, mounted: &Sparse, written: usize, may_count_holes: bool) -> Result<()> {
    for hole in &mounted.holes {
        let is_empty = local.bytes.get(hole.clone()).is_some_and(|bytes| bytes.iter().all(|&byte| byte == 0));
        ensure!(is_empty, "the mount calls {hole:?} a hole, which has data");
        let is_aligned = [hole.start, hole.end].iter().all(|&at| at % 512 == 0 || at == mounted.bytes.len());
        ensure!(is_aligned, "the hole {hole:?} is not of whole sectors");
    }
    for hole in &local.holes {
        let is_found = mounted.holes.iter().any(|it| it.start <= hole.start && hole.end <= it.end);
        ensure!(is_found, "the hole {hole:?} is not among the mount's, {:?}", mounted.holes);
    }
    let data = mounted.bytes.len() - mounted.holes.iter().map(Range::len).sum::<usize>();
    let (stored, most) = (mounted.stored_bytes, if may_count_holes { mounted.bytes.len() } else { data });
    // `st_blocks` goes by bytes, so it need not count the rest of a sector that has some.
    let least = local.bytes.iter().filter(|&&byte| byte != 0).count().max(written).max(data.div_ceil(512));
    ensure!(
        (least..=most.max(1).next_multiple_of(512)).contains(&stored),
        "`st_blocks` counts {stored} bytes, for {data}"
    );
    Ok(())
}

impl Attributes {
    fn of(stat: &Stat) -> Attributes {
        Attributes {
            mode: format!("{:o}", stat.st_mode),
            owner: (stat.st_uid, stat.st_gid),
            links: stat.st_nlink,
            size: (!FileType::from_raw_mode(stat.st_mode).is_dir()).then_some(stat.st_size),
            modified: (stat.st_mtime <= LONG_AGO).then_some((stat.st_mtime, stat.st_mtime_nsec)),
        }
    }
}

/// All of an answer but its bytes, inode numbers and times from the clock.
pub fn describe(outcome: &Outcome) -> String {
    match outcome {
        Err(errno) => errno.to_string(),
        Ok(Answer::Done | Answer::Opened(_)) => "done".into(),
        Ok(Answer::Number(number)) => number.to_string(),
        Ok(Answer::Bytes(bytes)) => format!("{} bytes", bytes.len()),
        Ok(Answer::Sparse(file)) => format!("{} bytes, with holes at {:?}", file.bytes.len(), file.holes),
        Ok(Answer::Names(names)) => format!("{names:?}"),
        Ok(Answer::Attributes(stat)) => format!("{:?}", Attributes::of(stat)),
        Ok(Answer::Listing(entries)) => {
            format!("{:?}", entries.iter().map(|entry| (&entry.name, entry.kind)).collect::<Vec<_>>())
        }
    }
}
