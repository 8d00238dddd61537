//! Which bytes of each file have been written, zeros too. A mount's `st_blocks` must count them all, and a disk cannot say
//! which they are, since it knows only whole blocks.

use std::{collections::HashMap, os::fd::OwnedFd};

use anyhow::{Context, Result};
use rustix::fs::{FallocateFlags, OFlags, fcntl_getfl, fstat};

use crate::call::{Answer, Call, Slot};

/// By local inode, for each byte.
#[derive(Default)]
pub struct Written(HashMap<u64, Vec<bool>>);

impl Written {
    pub fn count(&self, ino: u64) -> usize {
        self.0.get(&ino).map_or(0, |bytes| bytes.iter().filter(|&&is_written| is_written).count())
    }

    pub fn forget(&mut self, ino: u64) {
        self.0.remove(&ino);
    }

    /// For a call that has succeeded on the local disk.
    pub fn note(&mut self, call: &Call, answer: &Answer, slots: &[Option<OwnedFd>]) -> Result<()> {
        let open = |slot: Slot| slots[slot].as_ref().context("a closed slot was used");
        match (call, answer) {
            (&Call::Write { slot, offset, .. }, &Answer::Number(count @ 1..)) => {
                let appends = fcntl_getfl(open(slot)?)?.contains(OFlags::APPEND);
                let bytes = self.of(open(slot)?)?;
                let start = if appends { bytes.len() - count as usize } else { offset as usize };
                bytes[start..][..count as usize].fill(true);
            }
            (&Call::Copy { from, to, offsets: (source, target), .. }, &Answer::Number(count @ 1..)) => {
                let copied = self.of(open(from)?)?[source as usize..][..count as usize].to_vec();
                self.of(open(to)?)?[target as usize..][..copied.len()].copy_from_slice(&copied);
            }
            (&Call::Allocate { slot, flags, offset, length }, _)
                if flags.intersects(FallocateFlags::PUNCH_HOLE | FallocateFlags::ZERO_RANGE) =>
            {
                let erased = self.of(open(slot)?)?.iter_mut().skip(offset as usize).take(length as usize);
                erased.for_each(|is_written| *is_written = false);
            }
            (&Call::Truncate(slot, _), _) => _ = self.of(open(slot)?)?,
            (Call::Open(..), Answer::Opened(file)) => _ = self.of(file)?,
            _ => {}
        }
        Ok(())
    }

    /// Cut or extended to the size that the file has now.
    fn of(&mut self, file: &OwnedFd) -> Result<&mut Vec<bool>> {
        let stat = fstat(file)?;
        let bytes = self.0.entry(stat.st_ino).or_default();
        bytes.resize(stat.st_size as usize, false);
        Ok(bytes)
    }
}
