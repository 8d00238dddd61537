//! The blocks and packs that a backup names. All others in the data pool are a restore's [leftovers](rankfs_database::leftovers).
//!
//! This is the one place where anything is given up for the lack of a row. That is sound because a backup is one instant of
//! all the ranks, with no transaction open, and every row of it has been read and verified.

use rankfs_namespace::{
    audit::used_parts,
    rows::{Key, Outline, decode},
};
use rankfs_proto::control::RANK_OBJECTS;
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
            let (word, bit) = place_of(block.name.id.0);
            *self.blocks.entry(word).or_default() |= bit;
        }
    }

    pub fn join(mut self, other: Named) -> Named {
        other.blocks.into_iter().for_each(|(word, bits)| *self.blocks.entry(word).or_default() |= bits);
        self.packs.extend(other.packs);
        self
    }

    /// False for anything that is neither a block nor a pack.
    pub fn is_left_over(&self, object: &str) -> bool {
        if object.starts_with(RANK_OBJECTS) {
            return object.split('.').nth(2) == Some("pack") && !self.packs.contains(object);
        }
        let id =
            object.strip_prefix("block.").and_then(|it| u64::from_str_radix(it.split_once('.')?.1, 16).ok());
        id.map(place_of).is_some_and(|(word, bit)| self.blocks.get(&word).is_none_or(|bits| bits & bit == 0))
    }
}

fn place_of(id: u64) -> (u64, u64) {
    (id / u64::from(u64::BITS), 1 << (id % u64::from(u64::BITS)))
}
