//! Encodings that the journal, the tables and the manifest share. No input makes a decoder panic.

pub mod block;
pub mod dense;
pub mod envelope;
pub mod filter;
pub mod merge;
pub mod row;

use crate::failure::Flaw;

/// LZ4 cannot expand anything further, which bounds what a forged length can allocate.
const MAX_EXPANSION: usize = 255;

pub fn compress(plain: &[u8]) -> Vec<u8> {
    lz4_flex::block::compress_prepend_size(plain)
}

pub fn decompress(stored: &[u8]) -> Result<Vec<u8>, Flaw> {
    let (length, packed) = stored.split_first_chunk().ok_or(Flaw::Malformed)?;
    let length = u32::from_le_bytes(*length) as usize;
    if length > packed.len() * MAX_EXPANSION {
        return Err(Flaw::Malformed);
    }
    lz4_flex::block::decompress(packed, length).map_err(|_| Flaw::Malformed)
}

/// Appends a value in postcard's encoding.
pub fn put(out: &mut Vec<u8>, value: &impl serde::Serialize) {
    postcard::to_io(value, out).expect("stored types always encode");
}

pub fn take<T: serde::de::DeserializeOwned>(input: &mut &[u8]) -> Result<T, Flaw> {
    let (value, rest) = postcard::take_from_bytes(input).map_err(|_| Flaw::Malformed)?;
    *input = rest;
    Ok(value)
}
