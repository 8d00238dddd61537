//! One row, encoded alike in journal records and in blocks.

use crate::{Key, failure::Flaw};

/// A row with no value is a tombstone, which hides older rows with its key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Row<'a> {
    pub key: &'a [u8],
    pub value: Option<&'a [u8]>,
    /// Only in a table: the value is a pointer into a pack, and then the head of the real one.
    pub is_packed: bool,
}

/// A live row's value, as it is kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kept<'a> {
    Whole(&'a [u8]),
    Packed(&'a [u8]),
}

impl<'a> Row<'a> {
    #[inline]
    pub fn new(key: &'a [u8], value: Option<&'a [u8]>) -> Row<'a> {
        Row { key, value, is_packed: false }
    }

    #[inline]
    pub fn kept(self) -> Option<Kept<'a>> {
        self.value.map(if self.is_packed { Kept::Packed } else { Kept::Whole })
    }

    pub fn put(self, out: &mut Vec<u8>) {
        put_length(out, self.key.len() << 1 | usize::from(self.is_packed));
        put_length(out, self.value.map_or(0, |value| value.len() + 1));
        out.extend_from_slice(self.key);
        out.extend_from_slice(self.value.unwrap_or_default());
    }

    /// Of bytes that `put` has written, or that `take` has passed before.
    #[inline]
    pub fn at(bytes: &'a [u8], offset: usize) -> Row<'a> {
        Row::take(&mut &bytes[offset..]).expect("a row that was sound still is")
    }

    #[inline(always)]
    pub fn take(input: &mut &'a [u8]) -> Result<Row<'a>, Flaw> {
        let (key_length, value_length) = (take_length(input)?, take_length(input)?);
        let key = take_bytes(input, key_length >> 1)?;
        let value = value_length.checked_sub(1).map(|length| take_bytes(input, length)).transpose()?;
        Ok(Row { key, value, is_packed: key_length & 1 == 1 })
    }
}

/// The smallest key after `key`.
pub fn successor(key: &[u8]) -> Key {
    let mut next = Key::from_slice(key);
    next.push(0);
    next
}

/// The first `N` bytes, padded with zeros. Where two of these differ, they order as the keys do.
#[inline]
pub fn head<const N: usize>(key: &[u8]) -> [u8; N] {
    key.first_chunk().copied().unwrap_or_else(|| {
        let mut padded = [0; N];
        padded[..key.len()].copy_from_slice(key);
        padded
    })
}

pub fn put_length(out: &mut Vec<u8>, mut length: usize) {
    while length >= 0x80 {
        out.push(length as u8 | 0x80);
        length >>= 7;
    }
    out.push(length as u8);
}

#[inline]
pub fn take_length(input: &mut &[u8]) -> Result<usize, Flaw> {
    let mut length = 0;
    for shift in [0, 7, 14, 21, 28] {
        let (&byte, rest) = input.split_first().ok_or(Flaw::Malformed)?;
        *input = rest;
        length |= usize::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Ok(length);
        }
    }
    Err(Flaw::Malformed)
}

#[inline]
pub fn take_bytes<'a>(input: &mut &'a [u8], length: usize) -> Result<&'a [u8], Flaw> {
    let (bytes, rest) = input.split_at_checked(length).ok_or(Flaw::Malformed)?;
    *input = rest;
    Ok(bytes)
}
