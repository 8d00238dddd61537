//! Makes rows of which some were lost keep the [audit](crate::audit)'s rules again, and says what that costs.
//!
//! Three rules decide everything.
//! 1. What can be worked out from other rows is: counts, stubs, shadows, marks, and a directory's name.
//! 2. What has lost its name, its owner or any of its bytes goes to a new directory that only root may enter. So no
//!    door opens. One that has lost bytes gets a new number too, so no descriptor or cached name leads to the zeros in
//!    their place. Only a directory stays in its place when it has lost its owner, and it is closed to all but root.
//! 3. A file keeps every byte that can be read.
//!
//! The [`Survey`] sees every row, and turns it into a [`Clue`] about one inode. The caller sorts those, and gives the
//! [`Mender`] each inode's in turn. Files are settled at once. Directories stay in memory until the tree is known.

mod contents;
mod dossier;
mod files;
mod report;
mod survey;
mod tree;
pub mod trial;

use std::collections::{BTreeMap, BTreeSet};

use rankfs_database::Value;
use rankfs_proto::{Entry, Ino, Kind, Name, RankId, Timestamp, control::RankMap};
use rustc_hash::FxHashMap;
use serde::Serialize;

use self::{dossier::Dossier, report::Note, tree::Dir};
pub use self::{
    report::{Finding, Harm},
    survey::{Clue, Health, Survey},
};
use crate::rows::{self, Key, Purge, is_hidden};

/// What one rank must change.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Changes {
    pub rows: BTreeMap<Key, Option<Value>>,
    /// Those of the rows that are chunks which still lack their inline bytes, by the key of the row that has those.
    pub hollow: BTreeMap<Key, Key>,
    pub purges: Vec<Purge>,
    pub inodes_added: i64,
    /// Their holders learn of that only if their sessions end.
    pub has_lost_locks: bool,
}

pub struct Mended {
    pub changes: BTreeMap<RankId, Changes>,
    /// How many each rank has afterwards.
    pub inodes: BTreeMap<RankId, u64>,
    /// Sorted by path.
    pub findings: Vec<Finding>,
    /// How many of the spare inode numbers were used.
    pub new_inodes: u64,
    /// The paths of the directories that are the tops of quota trees.
    pub quota_tops: Vec<Vec<u8>>,
}

/// What a directory holds.
#[derive(Clone, Copy, Default)]
struct Tally {
    entries: u64,
    subdirectories: u32,
}

pub struct Mender<'a> {
    survey: Survey,
    map: &'a RankMap,
    now: Timestamp,
    lost_and_found: Ino,
    /// So many files have been given the numbers after that.
    renumbered: u64,
    changes: BTreeMap<RankId, Changes>,
    inodes: BTreeMap<RankId, u64>,
    tallies: FxHashMap<Ino, Tally>,
    dirs: BTreeMap<Ino, Dir>,
    /// The names that it has made.
    given: BTreeSet<(Ino, Name)>,
    /// Files of sealed trees that have lost their marks.
    unmarked: Vec<files::Unmarked>,
    notes: Vec<Note>,
}

impl<'a> Mender<'a> {
    /// `spare` is the first inode number that rank 0 has not issued.
    pub fn new(mut survey: Survey, map: &'a RankMap, now: Timestamp, spare: Ino) -> Mender<'a> {
        survey.finish();
        Mender {
            survey,
            map,
            now,
            lost_and_found: spare,
            renumbered: 0,
            changes: BTreeMap::new(),
            inodes: BTreeMap::new(),
            tallies: FxHashMap::default(),
            dirs: BTreeMap::new(),
            given: BTreeSet::new(),
            unmarked: Vec::new(),
            notes: Vec::new(),
        }
    }

    /// Takes all the clues about one inode.
    pub fn mend(&mut self, ino: Ino, clues: Vec<Clue>) {
        let mut dossier = Dossier::new(ino, clues);
        self.sort_names(&mut dossier);
        if dossier.is_purged {
            self.bury(&dossier);
        } else if let Some(rank) = self.home_if_directory(&dossier) {
            self.keep_directory(rank, dossier);
        } else {
            self.mend_file(dossier);
        }
    }

    pub fn finish(mut self) -> Mended {
        // Nothing may be left of a directory but its entries, and not even those of the root.
        let homes = self.survey.homes.iter().filter(|(dir, _)| self.is_home(**dir));
        for (dir, rank) in Vec::from_iter(homes.map(|(&dir, home)| (dir, home.rank)).chain([(Ino::ROOT, 0)]))
        {
            if !self.dirs.contains_key(&dir) {
                self.keep_directory(rank, Dossier::new(dir, Vec::new()));
            }
        }
        self.mend_tree();
        let (findings, quota_tops) = (self.report(), self.quota_tops());
        let new_inodes = u64::from(self.dirs.contains_key(&self.lost_and_found)) + self.renumbered;
        for (rank, waiting) in self.survey.arrivals.values() {
            // An imported tree counts once it has its name.
            self.inodes.entry(*rank).and_modify(|inodes| *inodes = inodes.saturating_sub(*waiting));
        }
        Mended { changes: self.changes, inodes: self.inodes, findings, new_inodes, quota_tops }
    }

    fn at(&mut self, rank: RankId) -> &mut Changes {
        self.changes.entry(rank).or_default()
    }

    fn put(&mut self, rank: RankId, key: Key, row: &impl Serialize) {
        self.at(rank).rows.insert(key, Some(rows::encode(row)));
    }

    /// A name that one inode gives up may have been given to another already.
    fn delete(&mut self, rank: RankId, key: Key) {
        self.at(rank).rows.entry(key).or_default();
    }

    /// Has this row of the inode hold that, unless it does.
    fn ensure(&mut self, dossier: &Dossier, rank: RankId, key: Key, row: &impl Serialize) {
        if dossier.raw(rank, &key) != Some(&rows::encode(row)) {
            self.put(rank, key, row);
        }
    }

    fn count_name(&mut self, dir: Ino, name: &Name, kind: Kind) {
        if !is_hidden(name) {
            let tally = self.tallies.entry(dir).or_default();
            tally.entries += 1;
            tally.subdirectories += u32::from(kind == Kind::Directory);
        }
    }

    fn give_name(&mut self, (dir, rank): (Ino, RankId), name: &Name, entry: Entry) {
        self.given.insert((dir, name.clone()));
        self.count_name(dir, name, entry.kind);
        self.put(rank, Key::Entry(dir, name.clone()), &entry);
    }
}

/// In lost+found. It is the number that `stat` showed before the repair.
fn found_name(ino: Ino) -> Name {
    Name::new(ino.shown().to_string())
}

#[cfg(test)]
mod tests;
