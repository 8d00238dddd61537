//! Bytes that say where they came from. Each word of eight holds the stamp of its write, and its own place in it.

use super::{Run, Source};

/// Every offset and length is a multiple of this.
pub const WORD: u64 = 8;
const PLACE_BITS: u32 = 24;
/// Multiplying by an odd number keeps zero and can be undone, and the bytes no longer compress.
const SCRAMBLE: u64 = 0x9e37_79b9_7f4a_7c15;
const UNSCRAMBLE: u64 = 0xf1de_83e1_9937_733d;

pub fn fresh() -> u64 {
    rand::random_range(1..1 << (u64::BITS - PLACE_BITS))
}

pub fn bytes(stamp: u64, length: u64) -> Vec<u8> {
    assert!(length.is_multiple_of(WORD) && length / WORD <= 1 << PLACE_BITS);
    let mut bytes = vec![0; length as usize];
    for (place, word) in (0..).zip(bytes.as_chunks_mut().0) {
        *word = (stamp << PLACE_BITS | place).wrapping_mul(SCRAMBLE).to_le_bytes();
    }
    bytes
}

/// Turns what is read from a file, in pieces of any size, into runs that each came from one write.
#[derive(Default)]
pub struct Decoder {
    runs: Vec<Run>,
    /// The start of a word whose end is in the next piece.
    rest: Vec<u8>,
}

impl Decoder {
    /// A file of noise would otherwise give a run for every word.
    const MOST_RUNS: usize = 200_000;

    pub fn feed(&mut self, piece: &[u8]) {
        let mut bytes = std::mem::take(&mut self.rest);
        bytes.extend_from_slice(piece);
        let (words, rest) = bytes.as_chunks();
        words.iter().for_each(|word| self.push(u64::from_le_bytes(*word).wrapping_mul(UNSCRAMBLE)));
        self.rest = rest.to_vec();
    }

    pub fn finish(mut self) -> Vec<Run> {
        if !self.rest.is_empty() {
            self.runs.push(Run { length: self.rest.len() as u64, source: Source::Noise });
        }
        self.runs
    }

    fn push(&mut self, word: u64) {
        let source = match word {
            _ if self.runs.len() >= Self::MOST_RUNS => Source::Noise,
            0 => Source::Zeros,
            _ => Source::Write { stamp: word >> PLACE_BITS, skip: word % (1 << PLACE_BITS) * WORD },
        };
        match self.runs.last_mut() {
            Some(run) if run.source.advanced(run.length) == source => run.length += WORD,
            _ => self.runs.push(Run { length: WORD, source }),
        }
    }
}

#[test]
fn a_read_is_traced_to_its_writes() {
    let file = [&bytes(7, 32)[8..], &[0; 16], &bytes(9, 16), &[1; 3]].concat();
    let mut decoder = Decoder::default();
    file.chunks(5).for_each(|piece| decoder.feed(piece));
    let runs: Vec<_> = decoder.finish().iter().map(|run| (run.length, run.source)).collect();
    let write = |stamp, skip| Source::Write { stamp, skip };
    assert_eq!(runs, [(24, write(7, 8)), (16, Source::Zeros), (16, write(9, 0)), (3, Source::Noise)]);
}
