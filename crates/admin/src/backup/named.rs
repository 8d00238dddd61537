//! The blocks and packs that a backup names. All others in the data pool are a restore's [leftovers](rankfs_database::leftovers),
//! or a repair's [orphans](super::orphans).
//!
//! This is the one place where anything is given up for the lack of a row. That is sound because a backup is one instant of
//! all the ranks, with no transaction open, and every row of it has been read and verified.

use rankfs_namespace::{
    audit::used_parts,
    rows::{Key, Outline, decode},
};
use rankfs_proto::{
    BlockId,
    block::{BlockName, Place},
    control::RANK_OBJECTS,
};
use rustc_hash::{FxHashMap, FxHashSet};

#[derive(Default)]
pub struct Named {
    /// A bit for each id. A session gets neighbouring ones, so this takes far less than a word for each.
    blocks: FxHashMap<u64, u64>,
    pub packs: FxHashSet<String>,
}

impl Named {
    /// Any chunk counts, whatever has become of its file.
    pub fn see(&mut self, key: &[u8], value: &[u8]) {
        let Some(Key::Chunk(..)) = Key::decode(key) else { return };
        for block in decode::<Outline>(value).into_iter().flat_map(|it| used_parts(&it.extents).into_keys()) {
            self.add(block.name.id);
        }
    }

    pub fn add(&mut self, block: BlockId) {
        let (word, bit) = place_of(block.0);
        *self.blocks.entry(word).or_default() |= bit;
    }

    pub fn has(&self, block: BlockId) -> bool {
        let (word, bit) = place_of(block.0);
        self.blocks.get(&word).is_some_and(|bits| bits & bit != 0)
    }

    /// The blocks, as [`add_words`](Self::add_words) takes them.
    pub fn words(&self) -> impl Iterator<Item = (u64, u64)> {
        self.blocks.iter().map(|(&word, &bits)| (word, bits))
    }

    pub fn add_words(&mut self, words: impl IntoIterator<Item = (u64, u64)>) {
        words.into_iter().for_each(|(word, bits)| *self.blocks.entry(word).or_default() |= bits);
    }

    pub fn join(mut self, other: Named) -> Named {
        self.add_words(other.blocks);
        self.packs.extend(other.packs);
        self
    }

    /// False for anything that is neither a block nor a pack.
    pub fn is_left_over(&self, object: &str) -> bool {
        if object.starts_with(RANK_OBJECTS) {
            return object.split('.').nth(2) == Some("pack") && !self.packs.contains(object);
        }
        block_called(object).is_some_and(|block| !self.has(block.id))
    }
}

pub fn block_called(object: &str) -> Option<BlockName> {
    let (place, id) = object.strip_prefix("block.")?.split_once('.')?;
    let [place, id] = [place, id].map(|number| u64::from_str_radix(number, 16).ok());
    Some(BlockName { place: Place(place?), id: BlockId(id?) })
}

fn place_of(id: u64) -> (u64, u64) {
    (id / u64::from(u64::BITS), 1 << (id % u64::from(u64::BITS)))
}
