//! The numbers that name things.

use std::fmt;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

pub type RankId = u16;

/// Rank numbers are never reused, and have ten bits in an inode number.
pub const MAX_RANKS: RankId = 1024;

/// Counts a rank's holders. Only the store can say whether an epoch is still the current one.
pub type Epoch = u64;

/// Counts the restores from a backup. Nobody knows how far the cluster's counters had come by then, so each of them
/// goes on with the generation in its high bits. Servers learn it from their epochs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Generation(pub u8);

impl Generation {
    pub const BITS: u32 = 6;
    pub const LAST: Generation = Generation((1 << Self::BITS) - 1);
    const EPOCH_SHIFT: u32 = 32 - Self::BITS;
    const BETWEEN_STARTS: Epoch = 256;

    pub fn of(epoch: Epoch) -> Generation {
        Generation((epoch >> Self::EPOCH_SHIFT) as u8)
    }

    /// Where a restore has its ranks' epochs begin. If both pools and the cluster's folder forget a restore, the next one has
    /// the same generation. Tables and packs are named after epochs, so with this those of the two do not pass for each other.
    pub fn random_start(self, random: u64) -> Epoch {
        self.first_epoch() + Generation::start_before(random % (1 << (Self::EPOCH_SHIFT - 1)))
    }

    /// The last epoch up to this one at which a rank may begin.
    pub fn start_before(epoch: Epoch) -> Epoch {
        epoch - epoch % Self::BETWEEN_STARTS
    }

    pub fn first_epoch(self) -> Epoch {
        self.first_of(32)
    }

    /// Holders delete no object of a later epoch than this, since a restore has then made it or laid claim to it.
    pub fn last_epoch(self) -> Epoch {
        self.first_epoch() + ((1 << Self::EPOCH_SHIFT) - 1)
    }

    /// Of the rank map, and of the catalog of snapshots.
    pub fn first_version(self) -> u64 {
        self.first_of(48)
    }

    /// Where a counter of this many bits starts.
    pub fn first_of(self, bits: u32) -> u64 {
        u64::from(self.0) << (bits - Self::BITS)
    }
}

/// An inode number. It is never reused. Programs see [another](Ino::shown).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Ino(pub u64);

impl Ino {
    pub const ROOT: Ino = Ino(1);
}

impl fmt::Display for Ino {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:#x}", self.0)
    }
}

/// An inode, and the rank where it was last seen. That rank forwards to the next if it has moved.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Handle {
    pub ino: Ino,
    pub rank: RankId,
}

impl Handle {
    /// The root never leaves rank 0.
    pub const ROOT: Handle = Handle { ino: Ino::ROOT, rank: 0 };
}

/// A hash that names what a capability or a lock covers. A collision costs a needless revoke or
/// wait, never a wrong answer, provided that a cache keeps the real key beside each value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Resource(#[serde(with = "postcard::fixint::le")] pub u64);

impl Resource {
    /// One name in a directory, present or absent. A user chooses it, and must not be able to find one that stands for
    /// something of another's: each change to that name would revoke or lock the other thing.
    pub fn name(dir: Ino, name: &[u8]) -> Resource {
        let mut key = [0; blake3::KEY_LEN];
        key[..8].copy_from_slice(&dir.0.to_le_bytes());
        Resource(u64::from_le_bytes(blake3::keyed_hash(&key, name).as_bytes().as_chunks().0[0]))
    }

    /// Something that an inode has one of, by a fixed `label`.
    pub fn part(ino: Ino, label: &[u8]) -> Resource {
        // XXH3 only xors its seed into a short input, so with a plain inode number as the seed, similar
        // labels of neighbouring inodes would collide.
        Resource(xxh3_64_with_seed(label, Resource::core(ino).0))
    }

    /// An inode's [`Core`](crate::Core), extended attributes, link target and extents.
    pub fn core(ino: Ino) -> Resource {
        Resource(xxh3_64(&ino.0.to_le_bytes()))
    }

    /// That a directory has no names but those which its maker has asked for through the same session.
    pub fn own_names(dir: Ino) -> Resource {
        Resource::part(dir, b"/own")
    }

    /// A [`WholeDirectory`](crate::ops::WholeDirectory). Whatever changes any part of it changes this too.
    pub fn directory(dir: Ino) -> Resource {
        Resource::part(dir, b"/all")
    }

    /// An inode's [`Counts`](crate::Counts) and, for a directory, its listing.
    pub fn counts(ino: Ino) -> Resource {
        // With only the top bit to tell them apart, the two halves are neighbours in a hash table.
        Resource(Resource::core(ino).0 ^ 1 << 63)
    }
}

/// Names a cross-rank transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TxnId {
    pub coordinator: RankId,
    pub epoch: Epoch,
    pub serial: u64,
}

impl fmt::Display for TxnId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}.{}", self.coordinator, self.epoch, self.serial)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn short_names_in_neighbouring_directories_have_resources_of_their_own() {
        let pairs = (1..=100).flat_map(|dir| (0..2000).map(move |name: u32| (Ino(dir), name.to_string())));
        let resources: BTreeSet<_> = pairs.map(|(dir, name)| Resource::name(dir, name.as_bytes())).collect();
        assert_eq!(resources.len(), 200_000);
    }
}
