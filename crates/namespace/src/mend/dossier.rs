//! All the clues about one inode, and the mending that files and directories share.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use rankfs_database::Value;
use rankfs_proto::{BlockId, Counts, Entry, Handle, Ino, Name, RankId};
use serde::de::DeserializeOwned;

use super::{Clue, Harm, Health, Mender, survey::part_of};
use crate::rows::{Export, Inode, Key, Mark, Place, Purge, StoredCounts, decode};

/// An entry that leads to the inode.
#[derive(Clone)]
pub struct Link {
    pub rank: RankId,
    pub dir: Ino,
    pub name: Name,
    pub entry: Entry,
}

pub struct Dossier {
    pub ino: Ino,
    /// Its own rows and its shadows, sorted.
    pub rows: Vec<((RankId, Key), Value)>,
    pub names: Vec<Link>,
    /// Of directories that are moving, on the rank where they do not count.
    copies: Vec<Link>,
    pub purges: Vec<(RankId, Purge)>,
    pub is_purged: bool,
    pub follows_gap: bool,
    pub lost: BTreeSet<(RankId, Key)>,
    pub outdated: BTreeSet<(RankId, Key)>,
    /// Each with the bytes of it that cannot be read.
    pub lost_blocks: BTreeMap<BlockId, Vec<Range<u32>>>,
}

impl Dossier {
    pub fn new(ino: Ino, clues: Vec<Clue>) -> Dossier {
        let (rows, names, copies, purges, lost, outdated, lost_blocks) = Default::default();
        let mut all = Dossier {
            ino,
            rows,
            names,
            copies,
            purges,
            is_purged: false,
            follows_gap: false,
            lost,
            outdated,
            lost_blocks,
        };
        for clue in clues {
            match clue {
                Clue::Row(rank, Key::Entry(dir, name), value) => {
                    all.names.extend(decode(&value).map(|entry| Link { rank, dir, name, entry }))
                }
                Clue::Row(rank, Key::Purge(..), value) => {
                    all.purges.extend(decode(&value).map(|it| (rank, it)))
                }
                Clue::Row(rank, key, value) => all.rows.push(((rank, key), value)),
                Clue::Lost(rank, key) => _ = all.lost.insert((rank, key)),
                Clue::Outdated(rank, key) => _ = all.outdated.insert((rank, key)),
                Clue::FollowsGap => all.follows_gap = true,
                Clue::LostBytes(id, bytes) => all.lost_blocks.entry(id).or_default().extend(bytes),
            }
        }
        all.is_purged = all.purges.iter().any(|(_, purge)| matches!(purge, Purge::Remains(..)));
        all.rows.sort();
        all
    }

    pub fn raw(&self, rank: RankId, key: &Key) -> Option<&Value> {
        let at =
            self.rows.binary_search_by(|((its_rank, its_key), _)| (*its_rank, its_key).cmp(&(rank, key)));
        Some(&self.rows[at.ok()?].1)
    }

    pub fn get<T: DeserializeOwned>(&self, rank: RankId, key: fn(Ino) -> Key) -> Option<T> {
        decode(self.raw(rank, &key(self.ino))?)
    }

    /// This row of it, on every rank that has one.
    pub fn everywhere<T: DeserializeOwned>(&self, key: fn(Ino) -> Key) -> BTreeMap<RankId, T> {
        let rows = self.rows.iter().filter(|((_, its), _)| *its == key(self.ino));
        rows.filter_map(|((rank, _), value)| Some((*rank, decode(value)?))).collect()
    }

    pub fn marks(&self, rank: RankId) -> Vec<Mark> {
        self.get(rank, Key::Marks).unwrap_or_default()
    }

    pub fn counts(&self, rank: RankId) -> Option<Counts> {
        self.get::<StoredCounts>(rank, Key::Counts).map(Counts::from)
    }
}

impl Mender<'_> {
    /// Leaves it only the names that count.
    pub(super) fn sort_names(&mut self, dossier: &mut Dossier) {
        for link in std::mem::take(&mut dossier.names) {
            let home = self.survey.homes[&link.dir];
            if self.is_home(link.dir) && home.rank == link.rank && !home.is_removed {
                dossier.names.push(link);
            } else if self.survey.expects_entries(link.rank, link.dir) {
                dossier.copies.push(link);
            } else {
                self.delete(link.rank, Key::Entry(link.dir, link.name));
            }
        }
    }

    /// False if all that is left of the directory is entries that wait to be swept away.
    pub(super) fn is_home(&self, dir: Ino) -> bool {
        let is_swept = |rank| self.survey.is_sound(rank) && self.survey.sweeps.contains(&(rank, dir));
        self.survey.homes.get(&dir).is_some_and(|home| !is_swept(home.rank))
    }

    pub(super) fn drop_name(&mut self, dossier: &Dossier, link: &Link) {
        let copies = dossier.copies.iter().filter(|copy| (copy.dir, &copy.name) == (link.dir, &link.name));
        copies.chain([link]).for_each(|it| self.delete(it.rank, Key::Entry(it.dir, it.name.clone())));
    }

    pub(super) fn keep_name(&mut self, dossier: &Dossier, link: &Link, entry: Entry) {
        self.count_name(link.dir, &link.name, entry.kind);
        if link.entry.kind != entry.kind || !self.leads_to(dossier, link.entry.handle.rank, entry.handle.rank)
        {
            self.put(link.rank, Key::Entry(link.dir, link.name.clone()), &entry);
        }
    }

    fn leads_to(&self, dossier: &Dossier, from: RankId, owner: RankId) -> bool {
        let forward = |&at: &RankId| match dossier.get(at, Key::Inode)? {
            Place::Moved { to, .. } => Some(self.map.resolve(to)),
            Place::Here(_) => None,
        };
        let trail = std::iter::successors(Some(self.map.resolve(from)), forward);
        trail.take(self.map.ranks.len() + 1).any(|at| at == owner)
    }

    /// For an inode that was deleted, and whose last rows are on their way.
    pub(super) fn bury(&mut self, dossier: &Dossier) {
        dossier.names.iter().for_each(|link| self.drop_name(dossier, link));
        for ((rank, key), _) in &dossier.rows {
            if !self.survey.is_sound(*rank) {
                self.delete(*rank, key.clone());
            }
        }
    }

    /// Stores the inode on its rank, and leaves other ranks nothing of it but stubs that lead there.
    pub(super) fn settle(&mut self, dossier: &Dossier, owner: RankId, inode: &mut Inode) {
        let (ino, places) = (dossier.ino, dossier.everywhere::<Place>(Key::Inode));
        let is_new = !matches!(places.get(&owner), Some(Place::Here(_)));
        let destination = self.restart_a_broken_move(Handle { ino, rank: owner }, inode);
        for ((rank, key), _) in &dossier.rows {
            let is_expected = [Some(owner), destination].contains(&Some(*rank))
                || self.survey.sweeps.contains(&(*rank, ino));
            if !is_expected && part_of(key).is_some() && *key != Key::Inode(ino) {
                self.delete(*rank, key.clone());
            }
        }
        // Neither a move nor a purge would take this row along, and it would keep its rank from retiring.
        if !inode.core.seal.has_marks() && dossier.raw(owner, &Key::Marks(ino)).is_some() {
            self.delete(owner, Key::Marks(ino));
        }

        let former = inode.came_from.iter().map(|&rank| self.map.resolve(rank));
        let unsure: Vec<_> = former.filter(|&rank| !self.survey.is_sound(rank)).collect();
        for rank in BTreeSet::from_iter(places.keys().copied().chain(unsure)) {
            let place = places.get(&rank);
            let is_stuck = matches!(place, Some(&Place::Moved { expires: Some(stamp), .. })
                if !self.survey.is_sound(rank) && !dossier.purges.contains(&(rank, Purge::Stub(ino, stamp))));
            let is_astray = rank != owner && (is_stuck || !self.leads_to(dossier, rank, owner));
            if is_astray {
                self.at(rank).inodes_added -= i64::from(matches!(place, Some(Place::Here(_))));
                self.put(rank, Key::Inode(ino), &Place::Moved { to: owner, expires: None });
            }
            if rank != owner && (is_astray || is_new) && !inode.came_from.contains(&rank) {
                inode.came_from.push(rank);
            }
        }

        if !self.survey.is_sound(owner) {
            if self.survey.sweeps.contains(&(owner, ino)) {
                self.delete(owner, Key::Sweep(ino));
            }
            if inode.cuts.unswept().is_some() {
                self.ensure_purge(dossier, owner, Purge::Cut(ino));
            }
            self.drop_doubtful_locks(dossier, owner);
        }
        *self.inodes.entry(owner).or_default() += 1;
        if is_new {
            self.at(owner).inodes_added += 1;
        }
        if !matches!(places.get(&owner), Some(Place::Here(stored)) if stored == inode) {
            self.put(owner, Key::Inode(ino), &Place::Here(inode.clone()));
        }
    }

    fn drop_doubtful_locks(&mut self, dossier: &Dossier, owner: RankId) {
        let is_lock = |(_, key): &&(RankId, Key)| {
            matches!(key, Key::Locks(_) | Key::Lock(..) | Key::ProgramUsers(_) | Key::ProgramUser(..))
        };
        let has_lost_some = dossier.lost.iter().any(|row| is_lock(&row));
        if has_lost_some {
            self.at(owner).has_lost_locks = true;
        }
        // A rank with gaps ends all its sessions.
        if has_lost_some || self.survey.health(owner) <= Health::Gaps {
            let locks = dossier.rows.iter().map(|(row, _)| row).filter(is_lock);
            locks.for_each(|(rank, key)| self.delete(*rank, key.clone()));
        }
    }

    /// Returns the rank that may have copies of its rows.
    fn restart_a_broken_move(&mut self, Handle { ino, rank }: Handle, inode: &mut Inode) -> Option<RankId> {
        let is_leaving = inode.leaving_for.is_some() || inode.directory.as_ref().is_some_and(|it| it.leaving);
        if let Some(to) = self.survey.destination(rank, ino) {
            return is_leaving.then_some(to);
        }
        inode.leaving_for = None;
        inode.directory.iter_mut().for_each(|directory| directory.leaving = false);
        if let Some(begun) = self.survey.exports.get(&(rank, ino)).filter(|it| !it.copied_through.is_empty())
        {
            self.put(rank, Key::Export(ino), &Export::new(begun.to, begun.forced));
        }
        None
    }

    pub(super) fn ensure_purge(&mut self, dossier: &Dossier, rank: RankId, purge: Purge) {
        if !dossier.purges.contains(&(rank, purge.clone())) {
            self.at(rank).purges.push(purge);
        }
    }

    pub(super) fn set_counts(&mut self, dossier: &Dossier, rank: RankId, links: u32, entries: u64) -> Counts {
        let stored = dossier.get::<StoredCounts>(rank, Key::Counts);
        let new = Counts { links, entries, atime: self.now, mtime: self.now, ctime: self.now };
        let counts = stored.unwrap_or(new.into()).changed(|it| (it.links, it.entries) = (links, entries));
        if stored.map(Counts::from) != Some(counts.into()) {
            self.put(rank, Key::Counts(dossier.ino), &counts);
        }
        if links == 0 && !dossier.purges.contains(&(rank, Purge::Unnamed(dossier.ino))) {
            self.ensure_purge(dossier, rank, Purge::Orphan(dossier.ino));
        }
        counts.into()
    }

    /// What an inode that stays has lost.
    pub(super) fn lesser_harm(&self, dossier: &Dossier, rank: RankId, inode: &mut Inode) -> Vec<Harm> {
        if self.survey.is_sound(rank) {
            return Vec::new();
        }
        let has_xattrs = dossier.raw(rank, &Key::Xattrs(dossier.ino)).is_some();
        // An inode that was made anew does not say.
        let had_xattrs = std::mem::replace(&mut inode.core.has_xattrs, has_xattrs)
            || [Key::Inode, Key::Xattrs].iter().all(|key| dossier.lost.contains(&(rank, key(dossier.ino))));
        let shows = |key: &Key| matches!(key, Key::Inode(_) | Key::Xattrs(_) | Key::Chunk(..));
        let is_outdated = dossier.outdated.iter().any(|(its, key)| *its == rank && shows(key));
        let all = [
            (had_xattrs && !has_xattrs, Harm::ExtendedAttributes),
            (dossier.counts(rank).is_none(), Harm::Times),
            (is_outdated, Harm::LastChange),
        ];
        all.into_iter().filter_map(|(is_lost, harm)| is_lost.then_some(harm)).collect()
    }
}
