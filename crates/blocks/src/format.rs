//! The bytes of a stored block.
//!
//! ```text
//! | segment 0 | segment 1 | ... | hash 0, tag 0 | hash 1, tag 1 | ... | owner | magic |
//! |<------ ciphertext --------->|<---------------------- index ---------------------->|
//! ```
//!
//! Each segment is encrypted with AES-128-GCM. The tags are kept apart, so a byte's place in the object is its place
//! in the block. They prove nothing against a reader, who has the key and could make new ones. So each segment's
//! ciphertext also has a BLAKE3 hash in the index, and the index's hash is the block's digest.
//!
//! Nothing depends on the object's name or on a place in a file. So a block can be written before its offset is
//! known, and copied into a larger object by someone who has no key.

use std::ops::Range;

use rankfs_proto::{
    Ino,
    block::{BlockKey, Digest},
};
use ring::aead::{AES_128_GCM, Aad, LessSafeKey, MAX_TAG_LEN, NONCE_LEN, Nonce, Tag, UnboundKey};

/// The least that can be read and verified. BLAKE3 needs 16 KiB at once to use the widest vector instructions.
pub const SEGMENT_BYTES: u32 = 16 << 10;

/// What the index has for each segment.
pub const ENTRY_BYTES: usize = size_of::<Digest>() + MAX_TAG_LEN;

const MAGIC: &[u8; 8] = b"rankfsB1";
/// The owner's inode number, and the magic.
const LABEL_BYTES: usize = size_of::<u64>() + MAGIC.len();

/// Where the index of a block of this size is in its object.
pub fn index_span(size: u32) -> Range<usize> {
    let entries = size.div_ceil(SEGMENT_BYTES) as usize * ENTRY_BYTES;
    size as usize..size as usize + entries + LABEL_BYTES
}

/// The length of the object that holds a block of this size.
pub fn stored_bytes(size: u32) -> u64 {
    index_span(size).end as u64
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

pub struct Cipher(LessSafeKey);

impl Cipher {
    pub fn new(key: &BlockKey) -> Cipher {
        Cipher(LessSafeKey::new(UnboundKey::new(&AES_128_GCM, &key.0).expect("the key has 128 bits")))
    }

    /// Encrypts the segment that begins at `offset`, and returns its entry in the index.
    pub fn seal(&self, offset: usize, segment: &mut [u8]) -> Vec<u8> {
        let tag = self.0.seal_in_place_separate_tag(nonce(offset), Aad::empty(), segment);
        [&hash(segment), tag.expect("a segment is short enough").as_ref()].concat()
    }

    /// Decrypts it, unless it differs from the one that had this entry.
    pub fn open(&self, offset: usize, segment: &mut [u8], entry: &[u8]) -> Option<()> {
        let tag = Tag::try_from(entry.strip_prefix(&hash(segment))?).ok()?;
        self.0.open_in_place_separate_tag(nonce(offset), Aad::empty(), tag, segment, 0..).ok().map(drop)
    }
}

/// A key serves one block, so a segment's offset is unique under it.
fn nonce(offset: usize) -> Nonce {
    let mut nonce = [0; NONCE_LEN];
    nonce[..8].copy_from_slice(&(offset as u64).to_le_bytes());
    Nonce::assume_unique_for_key(nonce)
}
