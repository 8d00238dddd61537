//! A split-block Bloom filter: a probe reads one cache line, and about 1 in 200 passes wrongly.

use xxhash_rust::xxh3::xxh3_64;

use super::row::{put_length, take_bytes, take_length};
use crate::failure::Flaw;

const BITS_PER_KEY: usize = 12;
const LINE_BYTES: usize = 32;
const SPREAD: [u32; 8] =
    [0x47b6137b, 0x44974d91, 0x8824ad5b, 0xa2b7289d, 0x705495c7, 0x2df1424b, 0x9efc4947, 0x5c6bfb31];

/// A key with its hash, which is computed once for all the filters that it meets.
#[derive(Clone, Copy)]
pub struct Hashed<'a> {
    pub key: &'a [u8],
    pub hash: u64,
}

impl<'a> Hashed<'a> {
    #[inline]
    pub fn new(key: &'a [u8]) -> Hashed<'a> {
        Hashed { key, hash: xxh3_64(key) }
    }
}

#[derive(Clone, Copy, Default)]
#[repr(align(32))]
struct Line([u32; 8]);

pub struct Filter(Box<[Line]>);

impl Filter {
    fn with_room(keys: usize) -> Filter {
        Filter(vec![Line::default(); keys * BITS_PER_KEY / (8 * LINE_BYTES) + 1].into())
    }

    pub fn of(hashes: &[u64]) -> Filter {
        let mut filter = Filter::with_room(hashes.len());
        hashes.iter().for_each(|hash| filter.insert(*hash));
        filter
    }

    pub fn passing_all() -> Filter {
        Filter([Line([u32::MAX; 8])].into())
    }

    #[inline]
    fn insert(&mut self, hash: u64) {
        let line = &mut self.0[self.line_of(hash)];
        line.0.iter_mut().zip(bits(hash)).for_each(|(word, bit)| *word |= bit);
    }

    #[inline]
    pub fn may_contain(&self, hash: u64) -> bool {
        let line = &self.0[self.line_of(hash)];
        line.0.iter().zip(bits(hash)).fold(0, |unset, (word, bit)| unset | (bit & !word)) == 0
    }

    pub fn memory(&self) -> usize {
        size_of_val(&*self.0)
    }

    pub fn put(&self, out: &mut Vec<u8>) {
        put_length(out, self.0.len());
        out.extend(self.0.iter().flat_map(|line| line.0).flat_map(u32::to_le_bytes));
    }

    pub fn take(input: &mut &[u8]) -> Result<Filter, Flaw> {
        let lines = take_length(input)?;
        if lines == 0 {
            return Err(Flaw::Malformed);
        }
        let (words, _) = take_bytes(input, lines * LINE_BYTES)?.as_chunks::<4>();
        let line = |words: &[[u8; 4]]| Line(std::array::from_fn(|i| u32::from_le_bytes(words[i])));
        Ok(Filter(words.chunks_exact(8).map(line).collect()))
    }

    #[inline]
    fn line_of(&self, hash: u64) -> usize {
        (((hash >> 32) * self.0.len() as u64) >> 32) as usize
    }
}

#[inline]
fn bits(hash: u64) -> [u32; 8] {
    SPREAD.map(|odd| 1 << ((hash as u32).wrapping_mul(odd) >> 27))
}
