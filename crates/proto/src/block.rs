//! How an extent refers to a block: where it is stored, and what it takes to read it.

use std::fmt;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// Numbers a block. A rank reserves it for one session, and it is never used again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BlockId(pub u64);

/// The part of the data pool that one credential writes to. It is a prefix of object names, so that Ceph can
/// keep that credential's key from writing anywhere else.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Place(#[serde(with = "postcard::fixint::le")] pub u64);

impl Place {
    /// Only an administrator chooses a credential's name, so the hash need not resist an attacker.
    pub fn of(credential: &str) -> Place {
        Place(xxh3_64(credential.as_bytes()))
    }

    pub fn prefix(self) -> String {
        format!("block.{:016x}.", self.0)
    }

    /// The name of an object here that never exists, since no rank issues its id. It is for trying a key's rights.
    pub fn spare_object(self) -> String {
        BlockName { place: self, id: BlockId(u64::MAX) }.object()
    }
}

/// Names an immutable object in the data pool.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BlockName {
    pub place: Place,
    pub id: BlockId,
}

impl BlockName {
    pub fn object(self) -> String {
        format!("{}{:016x}", self.place.prefix(), self.id.0)
    }
}

/// Random, and used for one block only.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BlockKey(pub [u8; 16]);

/// Extents turn up in logs and error messages, and keys must not.
impl fmt::Debug for BlockKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("BlockKey(..)")
    }
}

/// A hash of 192 bits, so that not even a block's writer can find other bytes that have the same one.
pub type Digest = [u8; 24];

/// All that a reader needs. Whoever has it can read the block, and still cannot forge it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Block {
    pub name: BlockName,
    /// Of the contents, without what is stored after them.
    pub size: u32,
    pub key: BlockKey,
    pub digest: Digest,
    /// A try at storing it got no answer, and may yet land, even after the block has been deleted.
    pub resent: bool,
}

impl Block {
    /// For tests of the metadata alone: a reference that the rank accepts, and that nobody can read.
    pub fn unreadable(name: BlockName, size: u32) -> Block {
        Block { name, size, key: BlockKey::default(), digest: Digest::default(), resent: false }
    }
}
