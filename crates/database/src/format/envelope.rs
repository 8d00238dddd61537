//! The wrapping of everything that is stored: version, length, and checksums of body and header.
//!
//! The header's checksum also covers the object's name and the offset, so bytes that are sound but in
//! the wrong place do not pass. The header's layout is the same in every version.

use std::ops::RangeInclusive;

use crc32c::{crc32c, crc32c_append};

use crate::failure::{Fallible, Flaw};

/// It rises with each release that stores anything which the one before would not understand.
pub const VERSION: u8 = 15;
/// Each of these only adds kinds of rows, variants, and fields at the end of the ledger. So one decoder reads them all, a
/// journal or a manifest may mix them, and an upgrade converts nothing.
pub const READABLE: RangeInclusive<u8> = 11..=VERSION;
pub const HEADER_BYTES: usize = 13;

#[derive(Clone, Copy)]
pub struct Place<'a> {
    pub object: &'a str,
    pub offset: u64,
}

impl Place<'_> {
    fn checksum(self, header: &[u8]) -> u32 {
        let name = crc32c(self.object.as_bytes());
        crc32c_append(crc32c_append(name, &self.offset.to_le_bytes()), header)
    }

    /// Appends an envelope whose body is `pieces`, joined.
    pub fn wrap(self, pieces: &[&[u8]], out: &mut Vec<u8>) {
        let length: usize = pieces.iter().map(|piece| piece.len()).sum();
        let start = out.len();
        out.reserve(HEADER_BYTES + length);
        out.push(VERSION);
        out.extend(u32::try_from(length).expect("an envelope holds under 4 GiB").to_le_bytes());
        out.extend(pieces.iter().fold(0, |sum, piece| crc32c_append(sum, piece)).to_le_bytes());
        out.extend(self.checksum(&out[start..]).to_le_bytes());
        pieces.iter().for_each(|piece| out.extend_from_slice(piece));
    }

    /// The whole length of the envelope that starts `bytes`, by its header alone.
    pub fn measure(self, bytes: &[u8]) -> Result<usize, Flaw> {
        let header = bytes.first_chunk::<HEADER_BYTES>().ok_or(Flaw::Truncated)?;
        if self.checksum(&header[..9]) != word(header, 9) {
            return Err(Flaw::Checksum);
        }
        if !READABLE.contains(&header[0]) {
            return Err(Flaw::Version(header[0]));
        }
        Ok(HEADER_BYTES + word(header, 1) as usize)
    }

    /// The body of the envelope that starts `bytes`.
    pub fn open(self, bytes: &[u8]) -> Result<&[u8], Flaw> {
        let body = bytes.get(HEADER_BYTES..self.measure(bytes)?).ok_or(Flaw::Truncated)?;
        if crc32c(body) == word(bytes, 5) { Ok(body) } else { Err(Flaw::Checksum) }
    }

    /// Opens and decodes, and says where if either fails.
    pub fn decode<T>(self, bytes: &[u8], decode: impl FnOnce(&[u8]) -> Result<T, Flaw>) -> Fallible<T> {
        self.open(bytes).and_then(decode).map_err(|flaw| flaw.at(self.object, self.offset))
    }
}

/// Whether these bytes, which are damaged, were once exactly one envelope. Its length shows that, and so does the
/// checksum of its body, so one of the two may be among what is damaged.
pub fn was_one_envelope(bytes: &[u8], length: u64) -> bool {
    let by_length = bytes.len() >= 5 && HEADER_BYTES as u64 + u64::from(word(bytes, 1)) == length;
    let is_whole = bytes.len() as u64 == length && bytes.len() > HEADER_BYTES;
    by_length || (is_whole && crc32c(&bytes[HEADER_BYTES..]) == word(bytes, 5))
}

fn word(bytes: &[u8], at: usize) -> u32 {
    u32::from_le_bytes([bytes[at], bytes[at + 1], bytes[at + 2], bytes[at + 3]])
}
