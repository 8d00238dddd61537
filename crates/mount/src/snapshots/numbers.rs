//! The inode numbers that programs see under `.snap`.
//!
//! `tar` and `cp -a` find hard links by them, so each must stay the same when the kernel has forgotten its node. And `cp` and
//! `cmp` take equal numbers for one file, so each snapshot has a range of its own, apart from the present's.

use std::collections::VecDeque;

use rankfs_fuse::INodeNo;
use rankfs_proto::{Ino, snapshot::SnapshotId};
use serde::{Deserialize, Serialize};

/// The present's numbers have no more bits than this.
const BITS: u32 = 53;
/// The first range is the present's, and the second that of the directories `.snap`. The top bit stays clear.
const RANGES: std::ops::Range<u64> = 2..1 << 10;
/// Some programs keep the numbers as doubles, which would make neighbours equal. An odd factor spreads them one to one.
const SPREAD: u64 = 0x9e37_79b9_7f4a_7c15;

/// Each snapshot's range. The one that was used longest ago is at the back.
#[derive(Default, Serialize, Deserialize)]
pub struct Numbers(VecDeque<(SnapshotId, u64)>);

impl Numbers {
    /// There are some sixteen times as many ranges as there can be snapshots at once.
    pub fn of(&mut self, snapshot: SnapshotId, ino: Ino) -> INodeNo {
        let unused = RANGES.start + self.0.len() as u64;
        let known = self.0.iter().position(|&(id, _)| id == snapshot).and_then(|at| self.0.remove(at));
        let taken = known.or_else(|| (unused == RANGES.end).then(|| self.0.pop_back())?);
        let range = taken.map_or(unused, |(_, range)| range);
        self.0.push_front((snapshot, range));
        in_range(range, ino)
    }
}

/// Of the `.snap` in this directory.
pub fn of_index(dir: Ino) -> INodeNo {
    in_range(1, dir)
}

fn in_range(range: u64, ino: Ino) -> INodeNo {
    INodeNo((range << BITS) | (ino.shown().wrapping_mul(SPREAD) % (1 << BITS)))
}

#[test]
fn a_snapshot_in_use_keeps_its_numbers_however_many_others_come_and_go() {
    let mut numbers = Numbers::default();
    let first = numbers.of(1, Ino::ROOT);
    for other in 2..5000 {
        assert_ne!(numbers.of(other, Ino::ROOT), first);
        assert_eq!(numbers.of(1, Ino::ROOT), first);
    }
}
