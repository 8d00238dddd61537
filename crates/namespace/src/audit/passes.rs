//! Tells damage from change, on a cluster that is in use.
//!
//! A pass reads the rows a page at a time, so an inode that changes between two pages can look damaged, and by
//! chance in the same way in every pass. But every change moves its ctime. If all that the rows say of it is the
//! same in three passes, then it did not change during the second, and what that one found is true.

use std::collections::BTreeSet;

use rankfs_proto::Ino;

use super::{Damage, IN_A_CYCLE};

/// One more than the proof needs, since a ctime can stand still for a moment behind another rank's clock.
const PASSES: usize = 4;

pub struct Passes {
    count: usize,
    /// What every pass has found, on the same evidence. Sorted.
    lasting: Vec<Damage>,
    /// Inodes that no pass has found sound.
    suspects: BTreeSet<Ino>,
    /// What the last pass found of migrations and imports.
    migrating: Vec<Damage>,
    migrations_progress: bool,
}

fn migrating(found: &[Damage]) -> Vec<Damage> {
    found.iter().filter(|damage| damage.unfinished && damage.ino != Ino(0)).cloned().collect()
}

impl Passes {
    /// Each pass is what [`Audit::finish`](super::Audit::finish) returned.
    pub fn new(first: Vec<Damage>) -> Passes {
        let suspects = first.iter().map(|damage| damage.ino).collect();
        Passes {
            count: 1,
            suspects,
            migrating: migrating(&first),
            lasting: first,
            migrations_progress: false,
        }
    }

    pub fn add(&mut self, found: &[Damage]) {
        self.count += 1;
        self.lasting.retain(|damage| found.binary_search(damage).is_ok());
        self.suspects.retain(|&ino| found.binary_search_by_key(&ino, |damage| damage.ino).is_ok());
        let before = std::mem::replace(&mut self.migrating, migrating(found));
        self.migrations_progress = before != self.migrating;
    }

    pub fn needs_another(&self) -> bool {
        self.count < PASSES && !self.suspects.is_empty()
    }

    /// The only inodes whose facts the next pass needs. `None` if a verdict depends on other inodes too.
    pub fn inodes_in_question(&self) -> Option<BTreeSet<Ino>> {
        let stand_alone =
            self.migrating.is_empty() && self.lasting.iter().all(|damage| damage.what != IN_A_CYCLE);
        stand_alone.then(|| self.suspects.iter().copied().chain([Ino::ROOT]).collect())
    }

    /// A migration or a transaction has stood still throughout. It may only be waiting for a dead client.
    pub fn saw_work_stand_still(&self) -> bool {
        self.damage().any(|damage| damage.unfinished)
    }

    /// A migration that waits its turn behind others is no damage.
    pub fn damage(&self) -> impl Iterator<Item = &Damage> {
        let waits_its_turn =
            |damage: &Damage| damage.unfinished && damage.ino != Ino(0) && self.migrations_progress;
        self.lasting.iter().filter(move |damage| !waits_its_turn(damage))
    }

    /// Inodes that looked wrong in every pass, but kept changing.
    pub fn unverified(&self) -> usize {
        let judged: BTreeSet<Ino> = self.damage().map(|damage| damage.ino).chain([Ino(0)]).collect();
        self.suspects.difference(&judged).count()
    }
}
