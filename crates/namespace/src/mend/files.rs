//! Mending an inode that is no directory.

use rankfs_proto::{
    Core, Counts, Entry, Handle, Ino, Kind, RankId,
    content::{CHUNK_BYTES, Data, Extent},
    seal::Seal,
};

use super::{Harm, Health, Mender, dossier::Dossier, found_name, report::Spot};
use crate::rows::{Chunk, Inode, Key, Outline, Place, Purge, decode};

pub struct Unmarked {
    pub file: Handle,
    pub counts: Counts,
    pub dirs: Vec<Ino>,
}

impl Dossier {
    /// Those that no truncation has killed, without their inline bytes.
    fn chunks(&self, rank: RankId, inode: &Inode) -> Vec<(u64, Chunk)> {
        let chunks = self.rows.iter().filter_map(|(place, value)| match *place {
            (its, Key::Chunk(_, index)) if its == rank => {
                Some((index, decode::<Outline>(value)?.into_hollow_chunk()))
            }
            _ => None,
        });
        chunks.filter(|(index, chunk)| !inode.cuts.has_killed(*index, chunk)).collect()
    }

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
        let remains = self.cut_out_lost_bytes(&dossier, rank, &mut inode);
        let fault = match (has_inode, remains) {
            (false, _) => Some(Harm::Attributes),
            (_, Some(_)) => Some(Harm::Contents),
            _ => dossier.names.is_empty().then_some(Harm::Name),
        };

        let entry = Entry { handle: Handle { ino, rank }, kind: inode.core.kind };
        let is_kept = !was_deleted && remains != Some(0);
        let is_found = is_kept && fault.is_some();
        let mut links = u32::from(is_found);
        if is_kept && !is_found {
            links = dossier.names.len() as u32;
            dossier.names.iter().for_each(|link| self.keep_name(&dossier, link, entry));
            harm.extend(stored.filter(|counts| counts.links != links).map(|_| Harm::Links));
        } else {
            dossier.names.iter().for_each(|link| self.drop_name(&dossier, link));
            harm = Vec::from_iter(if is_kept { fault } else { (!was_deleted).then_some(Harm::All) });
        }
        if is_found {
            (inode.parent, inode.parent_rank) = (self.lost_and_found, 0);
            self.give_name((self.lost_and_found, 0), &found_name(ino), entry);
            if std::mem::take(&mut inode.core.seal).has_marks() {
                self.delete(rank, Key::Marks(ino));
            }
        }
        self.settle(&dossier, rank, &mut inode);
        let counts = self.set_counts(&dossier, rank, links, 0);
        if inode.core.seal == Seal::Marked && dossier.raw(rank, &Key::Marks(ino)).is_none() {
            let dirs = dossier.names.iter().map(|link| link.dir).collect();
            self.unmarked.push(Unmarked { file: entry.handle, counts, dirs });
        }
        for harm in harm {
            spots
                .iter()
                .for_each(|spot| self.note(spot.clone(), harm, is_found.then_some(ino), counts.ctime));
        }
    }

    /// Nothing of use is left of it.
    fn forget(&mut self, dossier: &Dossier, spots: &[Spot]) {
        // A stub may outlive its inode for a while.
        let has_rows = dossier.rows.iter().any(|((_, key), value)| {
            !matches!((key, decode(value)), (Key::Inode(_), Some(Place::Moved { .. })))
        });
        if has_rows || !dossier.names.is_empty() {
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
        for (_, chunk) in dossier.chunks(rank, &inode) {
            inode.core.size = chunk.extents.last().map_or(inode.core.size, Extent::end);
            inode.core.version = inode.core.version.max(chunk.version + 1);
        }
        (inode.core.size > 0).then_some((rank, inode))
    }

    /// None if the file has all its bytes. Otherwise holes take the place of those that it has lost, and this says how
    /// many are left.
    fn cut_out_lost_bytes(&mut self, dossier: &Dossier, rank: RankId, inode: &mut Inode) -> Option<u64> {
        let (size, health) = (inode.core.size, self.survey.health(rank));
        let in_file = |(its, key): &(RankId, Key)| {
            *its == rank && matches!(key, Key::Chunk(_, index) if index.saturating_mul(CHUNK_BYTES) < size)
        };
        // If the inode's last change went with a chunk's, the file is whole as it was before.
        let is_torn = !dossier.outdated.contains(&(rank, Key::Inode(dossier.ino)))
            && dossier.outdated.iter().any(in_file);
        let (mut is_damaged, mut left) = (is_torn || dossier.lost.iter().any(in_file), 0);
        for (index, mut chunk) in dossier.chunks(rank, inode) {
            let key = Key::Chunk(dossier.ino, index);
            let is_sound = |extent: &Extent| match extent.data {
                _ if extent.end() > size => false,
                Data::Block { block, .. } => {
                    let is_freed = health != Health::Sound && self.survey.freed[0].contains(block.name.id);
                    !is_freed && !dossier.lost_blocks.contains(&block.name.id)
                }
                _ => !dossier.lost.contains(&(rank, key.clone())),
            };
            if !chunk.extents.iter().all(is_sound) {
                chunk.extents.retain(|extent| is_sound(extent) && matches!(extent.data, Data::Block { .. }));
                self.put(rank, key, &chunk);
                is_damaged = true;
            }
            left += chunk.extents.iter().map(Extent::length).sum::<u64>();
        }
        // The count of holes may be too small, so this is only a suspicion. Nothing else shows a chunk that left no trace.
        let has_contents = inode.core.kind == Kind::File && !inode.core.lacks_contents();
        is_damaged |= (dossier.follows_gap || health == Health::Unknown)
            && has_contents
            && left < size.saturating_sub(inode.core.holes);
        if is_damaged {
            (inode.core.holes, inode.core.version) = (size - left, inode.core.version + 1);
        }
        is_damaged.then_some(left)
    }
}
