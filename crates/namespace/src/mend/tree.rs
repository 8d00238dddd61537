//! Mending the directories: each gets one name, from which the root can be reached, and then its counts and shadows.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use rankfs_proto::{
    Core, Counts, Entry, Handle, Ino, Kind, Name, RankId,
    seal::{Seal, SealId},
};

use super::{Harm, Mender, dossier::Dossier, files::Unmarked, found_name, report::Spot};
use crate::rows::{Directory, Inode, Key, Mark, Place, Purge, Recount, Shadow, Stage, is_hidden};

pub struct Dir {
    rank: RankId,
    pub inode: Inode,
    pub dossier: Dossier,
    harm: Vec<Harm>,
    /// It was made anew, or given another parent.
    is_resettled: bool,
}

impl Dir {
    pub fn own(&self) -> &Directory {
        self.inode.directory.as_ref().expect("it is a directory")
    }

    fn own_mut(&mut self) -> &mut Directory {
        self.inode.directory.as_mut().expect("it is a directory")
    }
}

/// Only root may enter it.
fn closed_directory() -> Inode {
    Inode::new(Core::new(Kind::Directory, 0o700), Handle::ROOT, Some(Directory::default()))
}

impl Mender<'_> {
    pub(super) fn home_if_directory(&self, dossier: &Dossier) -> Option<RankId> {
        if self.is_home(dossier.ino) {
            return Some(self.survey.homes[&dossier.ino].rank);
        }
        let named = dossier.names.iter().filter(|link| link.entry.kind == Kind::Directory);
        let shadowed = dossier.everywhere::<Shadow>(Key::Shadow).into_values().map(|shadow| shadow.handle);
        shadowed.chain(named.map(|link| link.entry.handle)).next().map(|handle| self.map.resolve(handle.rank))
    }

    pub(super) fn keep_directory(&mut self, rank: RankId, dossier: Dossier) {
        let shadows = dossier.everywhere::<Shadow>(Key::Shadow);
        let best =
            shadows.iter().max_by_key(|(rank, _)| self.survey.health(**rank)).map(|(_, it)| it.clone());
        let (mut inode, is_resettled, lost) = match (dossier.get(rank, Key::Inode), best) {
            (Some(Place::Here(inode)), _) => (inode, false, None),
            (_, Some(Shadow { parent, name, core, pinned, spread, .. })) => {
                let shadows = shadows.into_keys().collect();
                let directory = Directory { name, pinned, spread, shadows, ..Directory::default() };
                (Inode::new(core, Handle { ino: parent, rank }, Some(directory)), true, None)
            }
            _ => (closed_directory(), true, Some(Harm::Attributes)),
        };
        let mut harm = self.lesser_harm(&dossier, rank, &mut inode);
        harm.extend(lost);
        // Only its inode said that the seal was published. Nor could it be given back to its owner if it were sealed.
        harm.extend((lost.is_some() && self.survey.seals.contains_key(&dossier.ino)).then_some(Harm::Seal));
        self.dirs.insert(dossier.ino, Dir { rank, inode, dossier, harm, is_resettled });
    }

    pub(super) fn mend_tree(&mut self) {
        let needs_a_name = |(ino, dir): (&Ino, &Dir)| {
            (*ino != Ino::ROOT && !dir.own().removed && !self.is_arriving(dir)).then_some(*ino)
        };
        let named: Vec<_> = self.dirs.iter().filter_map(needs_a_name).collect();
        let mut places: BTreeMap<_, _> =
            named.iter().filter_map(|&ino| Some((ino, self.place_of(ino)?))).collect();
        cut_cycles(&mut places);
        if places.len() < named.len() || self.tallies.contains_key(&self.lost_and_found) {
            self.make_lost_and_found();
        }
        named.into_iter().for_each(|ino| self.place(ino, places.remove(&ino)));
        self.cast_shadows();
        self.restore_marks();
        let mut dirs = std::mem::take(&mut self.dirs);
        dirs.values_mut().for_each(|dir| self.store(dir));
        self.dirs = dirs;
    }

    /// Its rank will give it a name.
    fn is_arriving(&self, dir: &Dir) -> bool {
        self.survey.arrivals.contains_key(&dir.dossier.ino)
            && dir.dossier.names.is_empty()
            && !dir.is_resettled
    }

    /// The parent and the name that it is to have.
    fn place_of(&mut self, ino: Ino) -> Option<(Ino, Name)> {
        let dir = &self.dirs[&ino];
        let own @ (parent, name) = &(dir.inode.parent, dir.own().name.clone());
        let names = dir.dossier.names.iter().sorted_by_key(|link| self.survey.health(link.rank));
        let mut names = names.map(|link| (link.dir, link.name.clone())).collect_vec();
        if names.contains(own) {
            return Some(own.clone());
        }
        let is_free = !name.is_empty()
            && self.dirs.get(parent).is_some_and(|parent| !parent.own().removed)
            && !self.survey.has_name(*parent, name);
        let knows_better = names.is_empty() || self.survey.is_sound(dir.rank);
        if is_free && knows_better && self.given.insert(own.clone()) {
            Some(own.clone())
        } else {
            names.pop()
        }
    }

    /// It is always new, since anybody may have made a directory of that name.
    fn make_lost_and_found(&mut self) {
        let (ino, inode) = (self.lost_and_found, closed_directory());
        let mut names =
            ["lost+found".into()].into_iter().chain((2..).map(|n| format!("lost+found.{n}"))).map(Name::new);
        let is_free = |name: &Name| {
            !self.survey.has_name(Ino::ROOT, name) && !self.given.contains(&(Ino::ROOT, name.clone()))
        };
        let name = names.find(is_free).expect("they have no end");
        let dossier = Dossier::new(ino, Vec::new());
        self.dirs.insert(ino, Dir { rank: 0, inode, dossier, harm: Vec::new(), is_resettled: true });
        self.place(ino, Some((Ino::ROOT, name)));
    }

    fn place(&mut self, ino: Ino, place: Option<(Ino, Name)>) {
        let mut dir = self.dirs.remove(&ino).expect("it was kept");
        let (parent, name) = place.unwrap_or_else(|| {
            dir.harm.push(Harm::Name);
            dir.inode.core.seal = if dir.inode.core.seal.is_top() { Seal::Top } else { Seal::None };
            (self.lost_and_found, found_name(ino))
        });
        let parent_rank = self.dirs[&parent].rank;
        let entry = Entry { handle: Handle { ino, rank: dir.rank }, kind: Kind::Directory };
        let (kept, others): (Vec<_>, _) =
            dir.dossier.names.iter().partition(|it| (it.dir, &it.name) == (parent, &name));
        others.into_iter().for_each(|link| self.drop_name(&dir.dossier, link));
        match kept.first() {
            Some(link) => self.keep_name(&dir.dossier, link, entry),
            None => self.give_name((parent, parent_rank), &name, entry),
        }
        if let Some((rank, _)) = self.survey.arrivals.remove(&ino) {
            self.delete(rank, Key::Arrival(ino));
        }
        dir.is_resettled |= dir.inode.parent != parent;
        if dir.is_resettled || self.dirs[&parent].is_resettled {
            (dir.inode.parent, dir.inode.parent_rank) = (parent, parent_rank);
        }
        if is_hidden(&name) && self.map.living().any(|rank| !self.survey.is_sound(rank)) {
            // Any step of its removal may have been lost.
            dir.inode.core.seal = Seal::Removed;
            self.ensure_purge(&dir.dossier, dir.rank, Purge::Tree(entry.handle));
        }
        let trees = &dir.inode.core.trees;
        // A removed tree stays charged to the quotas that it was under.
        if !is_hidden(&name)
            && *trees != self.dirs[&parent].inode.core.trees.for_child(trees.own())
            && self.survey.recounts.insert(parent)
        {
            self.put(parent_rank, Key::Recount(parent), &Recount::default());
        }
        dir.own_mut().name = name;
        self.dirs.insert(ino, dir);
    }

    /// The directory, and those above it.
    pub(super) fn lineage(&self, ino: Ino) -> impl Iterator<Item = &Dir> {
        std::iter::successors(self.dirs.get(&ino), |dir| {
            let is_top = dir.dossier.ino == Ino::ROOT || dir.own().removed || self.is_arriving(dir);
            self.dirs.get(&dir.inode.parent).filter(|_| !is_top)
        })
    }

    /// A rank that has a shadow of a directory needs one of each above it.
    fn cast_shadows(&mut self) {
        let mut wanted = BTreeSet::new();
        for (&ino, dir) in self.dirs.iter().filter(|(_, dir)| !dir.own().removed) {
            let is_apart = self.lineage(ino).nth(1).is_some_and(|parent| parent.rank != dir.rank);
            let own = (dir.is_resettled && (is_apart || dir.own().pinned)).then_some(dir.rank);
            for rank in dir.own().shadows.iter().copied().chain(own) {
                _ = self.lineage(ino).all(|above| wanted.insert((above.dossier.ino, rank)));
            }
        }
        for (ino, rank) in wanted {
            let shadows = &mut self.dirs.get_mut(&ino).expect("it was found there").own_mut().shadows;
            shadows.extend((!shadows.contains(&rank)).then_some(rank));
            shadows.retain(|&rank| self.map.resolve(rank) == rank);
        }
    }

    fn restore_marks(&mut self) {
        let files = std::mem::take(&mut self.unmarked);
        let dirs = self.dirs.iter().filter(|(_, dir)| {
            let is_sealed = || self.survey.sealed_top_over(dir.dossier.ino).is_some();
            (!self.survey.is_sound(dir.rank) || is_sealed()) && (dir.is_resettled || !self.has_its_mark(dir))
        });
        let dirs = dirs.map(|(&ino, dir)| Unmarked {
            file: Handle { ino, rank: dir.rank },
            counts: dir.dossier.counts(dir.rank).unwrap_or(Counts { links: 2, ..Counts::default() }),
            dirs: vec![ino],
            kept: Vec::new(),
        });
        let all = dirs.chain(files).collect_vec();
        for Unmarked { file, counts: Counts { links, ctime, .. }, dirs, kept } in all {
            let seals = dirs.into_iter().filter_map(|dir| self.seal_over(dir)).unique_by(|seal| seal.top.ino);
            let lacking = seals.filter(|seal| kept.iter().all(|mark| mark.seal != *seal));
            let marks = lacking.map(|seal| Mark { seal, links, ctime, stage: Stage::Complete }).collect_vec();
            if !marks.is_empty() {
                self.put(file.rank, Key::Marks(file.ino), &[kept, marks].concat());
                let unmarked = self.dirs.get_mut(&file.ino).filter(|dir| !dir.inode.core.seal.has_marks());
                unmarked.into_iter().for_each(|dir| dir.inode.core.seal = Seal::Marked);
            }
        }
    }

    fn has_its_mark(&self, dir: &Dir) -> bool {
        let ino = dir.dossier.ino;
        let mark = dir.dossier.marks(dir.rank).pop().filter(|_| dir.inode.core.seal.has_marks());
        mark.is_some_and(|mark| {
            self.survey.sealed_top_over(ino).is_none()
                || (mark.stage == Stage::Complete && Some(mark.seal) == self.seal_over(ino))
        })
    }

    fn seal_over(&self, dir: Ino) -> Option<SealId> {
        let top = self.lineage(dir).find(|it| it.inode.core.seal.is_top())?;
        let new = SealId { top: Handle { ino: top.dossier.ino, rank: top.rank }, serial: 0, sealer: 0 };
        Some(self.survey.seals.get(&top.dossier.ino).copied().unwrap_or(new))
    }

    fn store(&mut self, dir: &mut Dir) {
        let handle @ Handle { ino, rank } = Handle { ino: dir.dossier.ino, rank: dir.rank };
        self.settle(&dir.dossier, rank, &mut dir.inode);
        let (dossier, tally) = (&dir.dossier, self.tallies.get(&ino).copied().unwrap_or_default());
        let links = if dir.own().removed { 0 } else { 2 + tally.subdirectories };
        let counts = self.set_counts(dossier, rank, links, tally.entries);

        let name = Key::ShadowName(Shadow::named_in(ino, &dir.inode), dir.own().name.clone());
        for ((rank, key), _) in &dossier.rows {
            let is_wanted = dir.own().shadows.contains(rank) && [&name, &Key::Shadow(ino)].contains(&key);
            if matches!(key, Key::Shadow(_) | Key::ShadowName(..)) && !is_wanted {
                self.delete(*rank, key.clone());
            }
        }
        for &rank in &dir.own().shadows {
            let shadow = Shadow::of(handle, &dir.inode, dir.own());
            if dossier.get(rank, Key::Shadow).as_ref() != Some(&shadow) {
                self.put(rank, Key::Shadow(ino), &shadow);
            }
            self.ensure(dossier, rank, name.clone(), &ino);
        }
        let is_found = dir.inode.parent == self.lost_and_found;
        for &harm in dir.harm.iter().filter(|_| links > 0) {
            let spot = if is_found { Spot::Nameless(ino, None) } else { Spot::Directory(ino) };
            self.note(spot, harm, is_found.then_some(ino), counts.ctime);
        }
    }
}

/// Takes its place from one directory of each cycle.
fn cut_cycles(places: &mut BTreeMap<Ino, (Ino, Name)>) {
    let mut climbed_by = BTreeMap::new();
    for start in places.keys().copied().collect_vec() {
        let mut at = start;
        while let Some(&(parent, _)) = places.get(&at) {
            if let Some(&climber) = climbed_by.get(&at) {
                if climber == start {
                    places.remove(&at);
                }
                break;
            }
            climbed_by.insert(at, start);
            at = parent;
        }
    }
}
