//! What was lost, by path.

use std::collections::{BTreeMap, BTreeSet};

use itertools::iproduct;
use rankfs_database::salvage::Trace;
use rankfs_proto::{Entry, Ino, Name, Timestamp, seal::Seal};

use super::{Mender, found_name};
use crate::rows::decode;

/// What a path has lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Harm {
    All,
    /// The name is gone, and nothing says which inode had it.
    Entry,
    /// So many names of a directory, which nothing remembers.
    Entries(u64),
    /// It has all its bytes.
    Name,
    /// Some of its bytes.
    Contents,
    /// Its owner, mode and access lists.
    Attributes,
    ExtendedAttributes,
    Times,
    /// It has more or fewer names than it had counted.
    Links,
    LastChange,
    /// It was the top of a sealed tree, and is not any more.
    Seal,
    /// It is the top of a sealed tree in which something has changed. Clients keep what they have read of one for good.
    SealedTree,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Finding {
    /// A step that is not known is `?`.
    pub path: Vec<u8>,
    pub harm: Harm,
    /// Its path in lost+found.
    pub found: Option<Vec<u8>>,
    /// The inode's ctime. On ranks that are serving, only a finding that is made twice with the same one is real.
    pub changed: Timestamp,
}

#[derive(Clone)]
pub enum Spot {
    Directory(Ino),
    Name(Ino, Name),
    /// With the directory that it was last in.
    Nameless(Ino, Option<Ino>),
}

pub struct Note(Spot, Harm, Option<Ino>, Timestamp);

/// Names that damaged records seem to have given.
type Rumours = BTreeMap<Ino, (Ino, Name)>;

impl Mender<'_> {
    pub(super) fn note(&mut self, spot: Spot, harm: Harm, found: Option<Ino>, changed: Timestamp) {
        self.notes.push(Note(spot, harm, found, changed));
    }

    pub(super) fn note_each(
        &mut self,
        spots: &[Spot],
        harm: &[Harm],
        found: Option<Ino>,
        changed: Timestamp,
    ) {
        iproduct!(spots, harm).for_each(|(spot, &harm)| self.note(spot.clone(), harm, found, changed));
    }

    pub(super) fn quota_tops(&self) -> Vec<Vec<u8>> {
        let tops =
            self.dirs.iter().filter(|(_, dir)| dir.inode.core.trees.own().is_some() && !dir.own().removed);
        tops.map(|(&ino, _)| self.path(Spot::Directory(ino), &Rumours::new())).collect()
    }

    pub(super) fn report(&mut self) -> Vec<Finding> {
        let rumours = Rumours::from_iter(self.survey.lost_names.iter().filter_map(|(name, (_, trace))| {
            let Trace::Seen(Some(value)) = trace else { return None };
            Some((decode::<Entry>(value)?.handle.ino, name.clone()))
        }));
        self.note_lost_names(&rumours);
        self.note_sealed_trees();
        let finding = |Note(spot, harm, found, changed): &Note| Finding {
            path: self.path(spot.clone(), &rumours),
            harm: *harm,
            found: found.map(|ino| self.path(Spot::Name(self.lost_and_found, found_name(ino)), &rumours)),
            changed: *changed,
        };
        Vec::from_iter(BTreeSet::from_iter(self.notes.iter().map(finding)))
    }

    fn note_sealed_trees(&mut self) {
        let dirs = self.notes.iter().filter_map(|Note(spot, ..)| match *spot {
            Spot::Directory(dir) | Spot::Name(dir, _) => Some(dir),
            Spot::Nameless(_, dir) => dir,
        });
        let tops = dirs.filter_map(|dir| self.lineage(dir).find(|it| it.inode.core.seal == Seal::Top));
        for top in BTreeSet::from_iter(tops.map(|top| top.dossier.ino)) {
            self.note(Spot::Directory(top), Harm::SealedTree, None, self.now);
        }
    }

    fn note_lost_names(&mut self, rumours: &Rumours) {
        let (mut told, mut missing) = (BTreeSet::new(), BTreeMap::new());
        for Note(spot, harm, found, _) in &self.notes {
            match spot {
                Spot::Name(dir, name) if *harm == Harm::All || found.is_some() => {
                    _ = told.insert((*dir, name.clone()))
                }
                Spot::Nameless(ino, _) => told.extend(rumours.get(ino).cloned()),
                _ => {}
            }
        }
        for (ino, dir) in self.dirs.iter().filter(|(_, dir)| !dir.own().removed) {
            let has = self.tallies.get(ino).map_or(0, |tally| tally.entries);
            let counts = self.survey.homes.get(ino).and_then(|home| dir.dossier.counts(home.rank));
            missing.extend(counts.map(|counts| (*ino, (counts.entries.saturating_sub(has), counts.ctime))));
        }
        let account_for = |missing: &mut BTreeMap<Ino, (u64, _)>, dir| {
            missing.entry(dir).and_modify(|(count, _)| *count = count.saturating_sub(1));
        };
        told.iter().for_each(|(dir, _)| account_for(&mut missing, *dir));
        // A lost row may have been a deletion. It was, if its directory has all the names that it has counted.
        let complete = BTreeSet::from_iter(missing.iter().filter(|(_, it)| it.0 == 0).map(|(dir, _)| *dir));

        for (place, (rank, trace)) in std::mem::take(&mut self.survey.lost_names) {
            let (dir, home) = (place.0, self.survey.homes.get(&place.0));
            let counts_here = home.is_none_or(|home| home.rank == rank && !home.is_removed);
            if !counts_here || told.contains(&place) || self.given.contains(&place) {
                continue;
            }
            let harm = match trace {
                Trace::Seen(_) if self.survey.has_name(dir, &place.1) => Harm::LastChange,
                Trace::Seen(Some(_)) if self.dirs.contains_key(&dir) || rumours.contains_key(&dir) => {
                    Harm::Entry
                }
                Trace::Unknown if !complete.contains(&dir) => Harm::Entry,
                _ => continue,
            };
            if harm == Harm::Entry {
                account_for(&mut missing, dir);
            }
            self.note(Spot::Name(dir, place.1), harm, None, self.now);
        }
        for (dir, (count, changed)) in missing.into_iter().filter(|(_, (count, _))| *count > 0) {
            self.note(Spot::Directory(dir), Harm::Entries(count), None, changed);
        }
    }

    fn path(&self, spot: Spot, rumours: &Rumours) -> Vec<u8> {
        let (unknown, mut steps) = (Name::new("?"), Vec::new());
        let mut at = match spot {
            Spot::Directory(dir) => Some(dir),
            Spot::Name(dir, name) => {
                steps.push(name);
                Some(dir)
            }
            Spot::Nameless(ino, dir) => {
                steps.push(rumours.get(&ino).map_or(&unknown, |(_, name)| name).clone());
                rumours.get(&ino).map(|(dir, _)| *dir).or(dir)
            }
        };
        let mut passed = BTreeSet::new();
        while let Some(dir) = at.filter(|dir| !self.dirs.contains_key(dir)) {
            let rumour = rumours.get(&dir).filter(|_| passed.insert(dir));
            steps.push(rumour.map_or(&unknown, |(_, name)| name).clone());
            at = rumour.map(|(parent, _)| *parent);
        }
        let above =
            at.into_iter().flat_map(|dir| self.lineage(dir)).filter(|dir| dir.dossier.ino != Ino::ROOT);
        steps.extend(above.map(|dir| dir.own().name.clone()));
        let path = steps.iter().rev().flat_map(|step| [b"/", &step[..]]).flatten().copied();
        if steps.is_empty() { b"/".into() } else { path.collect() }
    }
}
