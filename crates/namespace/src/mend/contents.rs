//! Cutting the lost bytes out of a file's chunks, and nothing else.

use std::collections::BTreeSet;

use itertools::Itertools;
use rankfs_proto::{
    Kind, RankId,
    block::Block,
    content::{CHUNK_BYTES, Data, Extent, within},
};

use super::{Changes, Health, Mender, dossier::Dossier};
use crate::{
    rows::{Chunk, Inode, Key, Outline, decode, encode},
    view::blocks_in,
};

/// What is left of a file that has lost bytes.
pub struct Remains {
    /// By their indexes. A hole stands in for each inline extent.
    pub chunks: Vec<(u64, Chunk)>,
    /// Blocks that no extent uses any more, because they are lost or had been cut off.
    pub unused: BTreeSet<Block>,
}

impl Remains {
    pub fn bytes(&self) -> u64 {
        self.chunks.iter().flat_map(|(_, chunk)| &chunk.extents).map(Extent::length).sum()
    }

    pub fn blocks(&self) -> BTreeSet<Block> {
        self.chunks.iter().flat_map(|(_, chunk)| blocks_in(&chunk.extents)).collect()
    }
}

impl Dossier {
    /// Without their inline bytes. A truncation may have killed some.
    pub(super) fn chunks(&self, rank: RankId) -> impl Iterator<Item = (u64, Chunk)> {
        self.rows.iter().filter_map(move |(place, value)| match *place {
            (its, Key::Chunk(_, index)) if its == rank => {
                Some((index, decode::<Outline>(value)?.into_hollow_chunk()))
            }
            _ => None,
        })
    }
}

impl Changes {
    /// Gives a [hollow](Self::hollow) chunk its inline bytes, from the whole row that it was made of.
    pub fn fill(&mut self, source: &Key, row: &[u8]) -> Option<()> {
        let (whole, value) = (decode::<Chunk>(row)?, self.rows.get_mut(self.hollow.get(source)?)?.as_mut()?);
        let mut chunk = decode::<Outline>(value)?.into_hollow_chunk();
        chunk.extents =
            chunk.extents.iter().flat_map(|it| within(&whole.extents, it.offset..it.end())).collect();
        *value = encode(&chunk);
        self.hollow.remove(source).map(drop)
    }
}

impl Mender<'_> {
    /// None if the file surely has all its bytes. One without its own inode has lost its size, so it may lack its end.
    pub(super) fn remains(
        &self,
        dossier: &Dossier,
        rank: RankId,
        inode: &Inode,
        is_own: bool,
    ) -> Option<Remains> {
        let size = inode.core.size;
        let in_file = |(its, key): &(RankId, Key)| {
            *its == rank && matches!(key, Key::Chunk(_, index) if index.saturating_mul(CHUNK_BYTES) < size)
        };
        // If the inode's last change went with a chunk's, the file is whole as it was before.
        let is_torn = !dossier.outdated.contains(&(rank, Key::Inode(dossier.ino)))
            && dossier.outdated.iter().any(in_file);
        let mut is_damaged = !is_own || is_torn || dossier.lost.iter().any(in_file);
        let mut remains = Remains { chunks: Vec::new(), unused: BTreeSet::new() };
        for (index, mut chunk) in dossier.chunks(rank) {
            let is_dead = inode.cuts.has_killed(index, &chunk);
            let blocks =
                blocks_in(&chunk.extents).into_iter().filter(|it| !self.survey.freed[0].contains(it.name.id));
            remains
                .unused
                .extend(blocks.filter(|it| is_dead || dossier.lost_blocks.contains_key(&it.name.id)));
            if !is_dead {
                let sound =
                    self.sound_extents(dossier, rank, index, within(&chunk.extents, 0..size).collect());
                is_damaged |= sound != chunk.extents;
                chunk.extents = sound;
                remains.chunks.push((index, chunk));
            }
        }
        // The count of holes may be too small, so this is only a suspicion. Nothing else shows a chunk that left no trace.
        let has_contents = inode.core.kind == Kind::File && !inode.core.lacks_contents();
        is_damaged |= (dossier.follows_gap || self.survey.health(rank) == Health::Unknown)
            && has_contents
            && remains.bytes() < size.saturating_sub(inode.core.holes);
        is_damaged.then(|| Remains { unused: &remains.unused - &remains.blocks(), ..remains })
    }

    fn sound_extents(
        &self,
        dossier: &Dossier,
        rank: RankId,
        index: u64,
        extents: Vec<Extent>,
    ) -> Vec<Extent> {
        let sound_parts = |extent: Extent| match extent.data {
            Data::Block { block, .. }
                if !self.survey.is_sound(rank) && self.survey.freed[0].contains(block.name.id) =>
            {
                Vec::new()
            }
            Data::Block { block, skip, .. } => {
                let (start, mut parts) = (extent.offset, vec![extent]);
                for lost in dossier.lost_blocks.get(&block.name.id).into_iter().flatten() {
                    let [from, to] =
                        [lost.start, lost.end].map(|at| start + u64::from(at.saturating_sub(skip)));
                    parts = parts
                        .iter()
                        .flat_map(|it| [it.clip(0, from), it.clip(to, u64::MAX)])
                        .flatten()
                        .collect();
                }
                parts
            }
            _ if dossier.lost.contains(&(rank, Key::Chunk(dossier.ino, index))) => Vec::new(),
            _ => vec![extent],
        };
        extents.into_iter().flat_map(sound_parts).collect_vec()
    }
}
