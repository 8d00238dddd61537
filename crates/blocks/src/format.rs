//! The bytes of a stored block.
//!
//! ```text
//! | segment 0 | segment 1 | ... | hash 0 | hash 1 | ... | owner | magic |
//! |<------ ciphertext --------->|<--------------- index --------------->|
//! ```
//!
//! The contents are encrypted with AES-128 in counter mode, so a byte's place in the object is its place in the
//! block. Each segment's ciphertext has a BLAKE3 hash in the index, and the index's hash is the block's digest.
//! An authenticated cipher would not do instead, because every reader has the key, and could make new tags.
//!
//! Nothing depends on the object's name or on a place in a file. So a block can be written before its offset is
//! known, and copied into a larger object by someone who has no key.

use std::ops::Range;

use aes::Aes128;
use ctr::cipher::{KeyIvInit, StreamCipher, StreamCipherSeek};
use rankfs_proto::{
    Ino,
    block::{BlockKey, Digest},
};

/// The least that can be read and verified. BLAKE3 needs 16 KiB at once to use the widest vector instructions.
pub const SEGMENT_BYTES: u32 = 16 << 10;

const MAGIC: &[u8; 8] = b"rankfsB1";
/// The owner's inode number, and the magic.
pub const LABEL_BYTES: usize = size_of::<u64>() + MAGIC.len();

/// Where the index of a block of this size is in its object.
pub fn index_span(size: u32) -> Range<usize> {
    let hashes = size.div_ceil(SEGMENT_BYTES) as usize * size_of::<Digest>();
    size as usize..size as usize + hashes + LABEL_BYTES
}

pub fn label(owner: Ino) -> impl Iterator<Item = u8> {
    owner.0.to_le_bytes().into_iter().chain(*MAGIC)
}

/// The owner in the label that ends these bytes.
pub fn labelled_owner(bytes: &[u8]) -> Option<Ino> {
    bytes.strip_suffix(MAGIC)?.last_chunk().map(|owner| Ino(u64::from_le_bytes(*owner)))
}

pub fn hash(bytes: &[u8]) -> Digest {
    *blake3::hash(bytes).as_bytes().first_chunk().expect("a digest is no longer than BLAKE3's")
}

/// Encrypts or decrypts a block's bytes in order.
pub struct Cipher(ctr::Ctr64BE<Aes128>);

impl Cipher {
    /// A key serves one block, so the counter can always start from zero.
    pub fn at(key: &BlockKey, offset: u32) -> Cipher {
        let mut cipher = ctr::Ctr64BE::new(&key.0.into(), &Default::default());
        cipher.seek(offset);
        Cipher(cipher)
    }

    pub fn apply(&mut self, bytes: &mut [u8]) {
        self.0.apply_keystream(bytes);
    }
}
