//! Mending an inode that is no directory.

use rankfs_database::Value;
use rankfs_proto::{
    Core, Counts, Entry, Handle, Ino, Kind, RankId,
    content::{Data, Extent},
    seal::Seal,
};

use super::{Harm, Mender, contents::Remains, dossier::Dossier, found_name, report::Spot};
use crate::{
    Part,
    rows::{Inode, Key, Mark, Place, Purge, StoredCounts, decode},
};

pub struct Unmarked {
    pub file: Handle,
    pub counts: Counts,
    pub dirs: Vec<Ino>,
    pub kept: Vec<Mark>,
}

impl Dossier {
    fn spots(&self, dir: Option<Ino>) -> Vec<Spot> {
        let named = self.names.iter().map(|link| Spot::Name(link.dir, link.name.clone()));
        named.chain(self.names.is_empty().then_some(Spot::Nameless(self.ino, dir))).collect()
    }
}

impl Mender<'_> {
    pub(super) fn mend_file(&mut self, dossier: Dossier) {
        let (ino, places) = (dossier.ino, dossier.everywhere(Key::Inode).into_iter());
        let owners =
            places.filter_map(|(rank, it)| if let Place::Here(it) = it { Some((rank, it)) } else { None });
        let owner = owners.max_by_key(|(rank, inode)| self.survey.claim(*rank, inode));
        let has_inode = owner.is_some();
        let spots = dossier.spots(owner.as_ref().map(|(_, inode)| inode.parent));
        let has_substance = |(rank, inode): &(RankId, Inode)| {
            inode.core.kind != Kind::Symlink || dossier.raw(*rank, &Key::Target(ino)).is_some()
        };
        let Some((rank, mut inode)) = owner.filter(has_substance).or_else(|| self.inode_for_chunks(&dossier))
        else {
            return self.forget(&dossier, &spots);
        };

        let stored = dossier.counts(rank);
        let is_orphan = dossier.purges.contains(&(rank, Purge::Orphan(ino)));
        let was_deleted = stored.map_or(is_orphan, |counts| counts.links == 0)
            && (dossier.names.is_empty() || !inode.core.is_unnamed());
        if inode.core.is_unnamed() && !(was_deleted && dossier.purges.contains(&(rank, Purge::Unnamed(ino))))
        {
            inode.core.rdev = 0;
        }
        let mut harm = self.lesser_harm(&dossier, rank, &mut inode);
        if let Some(mut remains) = self.remains(&dossier, rank, &inode, has_inode) {
            // A file that was deleted may still be open. But a gap alone can make one seem damaged that was being purged.
            if was_deleted && dossier.lost.is_empty() && dossier.lost_blocks.is_empty() {
                remains = Remains { unused: &remains.unused | &remains.blocks(), chunks: Vec::new() };
            }
            let is_found = remains.bytes() > 0;
            harm.extend([Harm::Contents].into_iter().chain((!has_inode).then_some(Harm::Attributes)));
            if is_found {
                self.renumber(&dossier, rank, inode.core, &remains);
            } else {
                harm = Vec::from_iter((!was_deleted).then_some(Harm::All));
            }
            self.erase(&dossier, rank, &remains);
            let changed = dossier.counts(rank).map_or(self.now, |counts| counts.ctime);
            return self.note_each(&spots, &harm, is_found.then_some(ino), changed);
        }

        let entry = Entry { handle: Handle { ino, rank }, kind: inode.core.kind };
        let is_found = !was_deleted && dossier.names.is_empty();
        let links = if was_deleted { 0 } else { dossier.names.len().max(1) as u32 };
        if was_deleted {
            dossier.names.iter().for_each(|link| self.drop_name(&dossier, link));
            harm.clear();
        } else {
            dossier.names.iter().for_each(|link| self.keep_name(&dossier, link, entry));
            let has_other_links = stored.is_some_and(|counts| counts.links != links);
            harm.extend(if is_found { Some(Harm::Name) } else { has_other_links.then_some(Harm::Links) });
        }
        if is_found {
            (inode.parent, inode.parent_rank) = (self.lost_and_found, 0);
            self.give_name((self.lost_and_found, 0), &found_name(ino), entry);
            (inode.core.seal, inode.core.trees) = (Seal::None, self.survey.trees_of_the_found.clone());
        }
        let lacks_a_mark = !was_deleted && self.lacks_a_mark(&dossier, rank, &inode);
        if lacks_a_mark {
            inode.core.seal = Seal::Marked;
        }
        self.settle(&dossier, rank, &mut inode);
        let counts = self.set_counts(&dossier, rank, links, 0);
        if lacks_a_mark || inode.core.seal == Seal::Marked && dossier.raw(rank, &Key::Marks(ino)).is_none() {
            let dirs = dossier.names.iter().map(|link| link.dir).collect();
            self.unmarked.push(Unmarked { file: entry.handle, counts, dirs, kept: dossier.marks(rank) });
        }
        self.note_each(&spots, &harm, is_found.then_some(ino), counts.ctime);
    }

    /// A gap can take the record that marks a file, and leave the one that publishes its tree's seal. The first release's
    /// repairs left that so, on a rank that is sound by now.
    fn lacks_a_mark(&self, dossier: &Dossier, rank: RankId, inode: &Inode) -> bool {
        let has_mark = |top| {
            let seal = self.survey.seals.get(&top);
            inode.core.seal.has_marks() && dossier.marks(rank).iter().any(|mark| Some(&mark.seal) == seal)
        };
        let mut tops = dossier.names.iter().filter_map(|link| self.survey.sealed_top_over(link.dir));
        !tops.all(has_mark)
    }

    /// Makes a new file in lost+found of what is left.
    fn renumber(&mut self, dossier: &Dossier, rank: RankId, core: Core, remains: &Remains) {
        self.renumbered += 1;
        let (old, ino) = (dossier.ino, Ino(self.lost_and_found.0 + self.renumbered));
        let core = Core {
            holes: core.size - remains.bytes(),
            version: core.version + 1,
            seal: Seal::None,
            trees: self.survey.trees_of_the_found.clone(),
            rdev: 0,
            ..core
        };
        let inode = Inode::new(core, Handle { ino: self.lost_and_found, rank: 0 }, None);
        self.put(rank, Key::Inode(ino), &Place::Here(inode));
        let now = Counts { atime: self.now, mtime: self.now, ctime: self.now, ..Counts::default() };
        self.put(
            rank,
            Key::Counts(ino),
            &StoredCounts::from(Counts { links: 1, ..dossier.counts(rank).unwrap_or(now) }),
        );
        if let Some(xattrs) = dossier.raw(rank, &Key::Xattrs(old)) {
            self.at(rank).rows.insert(Key::Xattrs(ino), Some(xattrs.clone()));
        }
        for (index, chunk) in remains.chunks.iter().filter(|(_, chunk)| !chunk.extents.is_empty()) {
            self.put(rank, Key::Chunk(ino, *index), chunk);
            if chunk.extents.iter().any(|extent| matches!(extent.data, Data::Hole { .. })) {
                self.at(rank).hollow.insert(Key::Chunk(old, *index), Key::Chunk(ino, *index));
            }
        }
        let entry = Entry { handle: Handle { ino, rank }, kind: Kind::File };
        self.give_name((self.lost_and_found, 0), &found_name(old), entry);
        *self.inodes.entry(rank).or_default() += 1;
        self.at(rank).inodes_added += 1;
    }

    /// Does at once what a purge would do only when nobody has the file open.
    fn erase(&mut self, dossier: &Dossier, owner: RankId, remains: &Remains) {
        dossier.names.iter().for_each(|link| self.drop_name(dossier, link));
        dossier.rows.iter().for_each(|((rank, key), _)| self.delete(*rank, key.clone()));
        for (rank, place) in dossier.everywhere(Key::Inode) {
            self.at(rank).inodes_added -= i64::from(matches!(place, Place::Here(_)));
        }
        if self.survey.exports.contains_key(&(owner, dossier.ino)) {
            self.delete(owner, Key::Export(dossier.ino));
        }
        let mut freed = Part::default();
        remains.unused.iter().for_each(|block| freed.free(block));
        self.at(owner).purges.extend(freed.purges);
    }

    /// Nothing of use is left of it.
    fn forget(&mut self, dossier: &Dossier, spots: &[Spot]) {
        // A stub may outlive its inode for a while. But if the inode went with a rank's lost rows, no purge will take the
        // stub. It would lead to itself once that rank had retired to its own, and whoever followed it would never end.
        let may_stay = |((rank, key), value): &((RankId, Key), Value)| match (key, decode(value)) {
            (Key::Inode(_), Some(Place::Moved { to, .. })) => {
                let to = self.map.resolve(to);
                to != *rank && self.survey.is_sound(to)
            }
            _ => false,
        };
        if !dossier.rows.iter().all(may_stay) || !dossier.names.is_empty() {
            dossier.names.iter().for_each(|link| self.drop_name(dossier, link));
            dossier.rows.iter().for_each(|((rank, key), _)| self.delete(*rank, key.clone()));
        }
        if !dossier.names.is_empty() {
            spots.iter().for_each(|spot| self.note(spot.clone(), Harm::All, None, self.now));
        }
    }

    /// For a file whose own is lost, though some of its bytes are not.
    fn inode_for_chunks(&self, dossier: &Dossier) -> Option<(RankId, Inode)> {
        let mut inode = Inode::new(Core::new(Kind::File, 0o600), Handle::ROOT, None);
        let has_chunks = |&((rank, ref key), _): &((RankId, Key), _)| {
            (matches!(key, Key::Chunk(..)) && !self.survey.is_sound(rank)).then_some(rank)
        };
        let rank = dossier.rows.iter().find_map(has_chunks)?;
        for (_, chunk) in dossier.chunks(rank) {
            inode.core.size = chunk.extents.last().map_or(inode.core.size, Extent::end);
            inode.core.version = inode.core.version.max(chunk.version + 1);
        }
        (inode.core.size > 0).then_some((rank, inode))
    }
}
