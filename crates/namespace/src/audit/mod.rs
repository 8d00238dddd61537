//! Checks the stored namespace against itself, for `rankfs check` and the simulator.
//!
//! Each row yields [`Fact`]s about one or two inodes. Once all the facts about an inode are together it can be
//! judged alone, so a caller may spread them over files and hold only one file in memory at a time.
//! If every inode has the names that it counts and no directory is its own ancestor, all are reachable.

mod blocks;
mod facts;
mod judge;
mod passes;
mod seals;

use std::{collections::BTreeMap, fmt};

use rankfs_proto::{Ino, RankId, control::RankMap};
use rustc_hash::{FxHashMap, FxHashSet};

pub use self::blocks::{BlocksInUse, Leftovers, UsedParts, blocks_named, used_parts};
pub use facts::{Fact, facts_of};
pub use passes::Passes;
pub use seals::{MarkedDirectories, SealedDirectories};

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Damage {
    /// Zero if it concerns no inode.
    pub ino: Ino,
    pub what: String,
    /// A digest of all that the rows say of the inode.
    evidence: u64,
    /// A migration, an import or a transaction that is under way would explain it.
    unfinished: bool,
    /// The directories that have a name for the inode.
    named_in: Vec<Ino>,
}

impl Damage {
    fn new(ino: Ino, what: impl Into<String>, evidence: u64) -> Damage {
        Damage { ino, what: what.into(), evidence, unfinished: false, named_in: Vec::new() }
    }
}

impl fmt::Display for Damage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.ino {
            Ino(0) => f.write_str(&self.what),
            ino => write!(f, "inode {ino} {}", self.what),
        }
    }
}

/// What an audit has counted. None of it is damage.
#[derive(Clone, Copy, Debug, Default)]
pub struct Totals {
    pub inodes: u64,
    /// Files of which only the attributes were imported.
    pub without_contents: u64,
    /// Imports of trees that are running, or were killed and have not been run again.
    pub unfinished_imports: u64,
}

pub struct Audit<'a> {
    map: &'a RankMap,
    sealed: &'a SealedDirectories,
    /// Only of directories that have subdirectories, since a cycle consists of nothing else. With the evidence.
    parents: FxHashMap<Ino, (Ino, u64)>,
    /// What is being moved or imported. A directory that is half moved has some of its names on two ranks.
    moving: FxHashSet<Ino>,
    pub totals: Totals,
    damage: Vec<Damage>,
    has_root: bool,
}

/// Enough to show what is wrong, however much is.
const MAX_DAMAGE: usize = 100_000;
const IN_A_CYCLE: &str = "is its own ancestor, so the root does not lead to it";

impl<'a> Audit<'a> {
    pub fn new(map: &'a RankMap, sealed: &'a SealedDirectories) -> Audit<'a> {
        Audit {
            map,
            sealed,
            parents: FxHashMap::default(),
            moving: FxHashSet::default(),
            totals: Totals::default(),
            damage: Vec::new(),
            has_root: false,
        }
    }

    /// Takes all the facts about some of the inodes.
    pub fn judge(&mut self, facts: impl IntoIterator<Item = (Ino, Fact)>) {
        let mut by_inode = BTreeMap::<_, Box<judge::Dossier>>::new();
        facts.into_iter().for_each(|(ino, fact)| by_inode.entry(ino).or_default().add(fact));
        for (ino, dossier) in by_inode {
            dossier.add_to(&mut self.totals);
            self.has_root |= ino == Ino::ROOT && dossier.exists();
            self.parents.extend(dossier.parent_if_interior().map(|parent| (ino, parent)));
            self.moving.extend(dossier.is_moving().then_some(ino));
            dossier.judge(ino, self.map, self.sealed).into_iter().for_each(|damage| self.report(damage));
        }
    }

    /// Takes in an audit of other inodes.
    pub fn merge(&mut self, other: Audit) {
        self.totals.inodes += other.totals.inodes;
        self.totals.without_contents += other.totals.without_contents;
        self.totals.unfinished_imports += other.totals.unfinished_imports;
        self.has_root |= other.has_root;
        self.parents.extend(other.parents);
        self.moving.extend(other.moving);
        other.damage.into_iter().for_each(|damage| self.report(damage));
    }

    pub fn finish(mut self) -> Vec<Damage> {
        if !self.has_root {
            self.report(Damage::new(Ino::ROOT, "is the root, and is missing", 0));
        }
        // Each directory is climbed from once: a later climb stops where an earlier one passed.
        let mut parents = std::mem::take(&mut self.parents);
        parents.remove(&Ino::ROOT);
        for start in parents.keys().copied().collect::<Vec<_>>() {
            let (mut at, mut passed) = (start, FxHashMap::default());
            while let Some((parent, evidence)) = parents.remove(&at) {
                passed.insert(at, evidence);
                at = parent;
            }
            if let Some(&evidence) = passed.get(&at) {
                self.report(Damage::new(at, IN_A_CYCLE, evidence));
            }
        }
        for Damage { ino, named_in, unfinished, .. } in &mut self.damage {
            *unfinished |= named_in.iter().chain([&*ino]).any(|ino| self.moving.contains(ino));
        }
        self.damage.sort();
        self.damage
    }

    fn report(&mut self, damage: Damage) {
        if self.damage.len() < MAX_DAMAGE {
            self.damage.push(damage);
        }
    }
}

/// The whole audit, for rows that fit in memory.
pub fn check<'a>(rows: impl IntoIterator<Item = (RankId, &'a [u8], &'a [u8])>, map: &RankMap) -> Vec<Damage> {
    let (rows, mut marked) = (Vec::from_iter(rows), MarkedDirectories::default());
    rows.iter().for_each(|(_, key, value)| marked.see(key, value));
    let sealed = marked.sealed();
    let mut audit = Audit::new(map, &sealed);
    audit.judge(rows.into_iter().flat_map(|(rank, key, value)| facts_of(rank, key, value)));
    audit.finish()
}

#[cfg(test)]
pub(crate) mod tests;
