//! What an [`Ino`] is made of, and the shorter number that programs see in `stat` and in listings.
//!
//! An `Ino` has 63 bits. JavaScript, and all else that keeps numbers as doubles, takes neighbours above 2^53 for the same
//! file. So programs are shown the same four fields in 53 bits. They fit because the rank and the generation are written
//! in a prefix code, in which the common, small values are short. The range gets the bits that are left.
//!
//! This is a function of the `Ino` alone, so it is the same on every node, and in every store that was ever made. Users'
//! programs record these numbers: **it must never change.** Journal 188 has the alternatives.

use crate::{
    Ino, RankId,
    ids::{Generation, MAX_RANKS},
};

/// From the top, an `Ino` is the rank that issued it, the [`Generation`], a range, and this many low bits. A rank gives
/// a range to each session, and the low bits are those of the request that made the inode.
pub const RANGE_BITS: u32 = 16;
pub const RANK_SHIFT: u32 = 53;
const GENERATION_SHIFT: u32 = RANK_SHIFT - Generation::BITS;

/// A double holds every whole number of this many bits.
const SHOWN_BITS: u32 = f64::MANTISSA_DIGITS;

/// The three classes of a field's values, in rising order, each as the bits that tell its values apart. Those follow
/// the class's prefix, which is `0`, `10` or `11`.
type Classes = [u32; 3];
/// Ranks 0 to 15, 16 to 143, and the rest.
const RANK_CLASSES: Classes = [4, 7, 10];
/// Before any restore, after one to four, and after more.
const GENERATION_CLASSES: Classes = [0, 2, 6];

/// The code of a value, and its length.
fn code(mut value: u64, classes: Classes) -> (u64, u32) {
    for (bits, (prefix, prefix_bits)) in classes.into_iter().zip([(0b0, 1), (0b10, 2), (0b11, 2)]) {
        if value < 1 << bits {
            return (prefix << bits | value, prefix_bits + bits);
        }
        value -= 1 << bits;
    }
    unreachable!("the last class alone has room for the whole field")
}

impl Ino {
    /// The rank that gave it its number.
    pub fn issuer(self) -> RankId {
        (self.0 >> RANK_SHIFT) as RankId
    }

    /// `st_ino` and `d_ino`. No two inodes have the same one.
    ///
    /// No rank makes an inode that lacks a [short number](Ino::short_number). If an earlier release has, that one keeps all
    /// its bits, above any short number.
    pub fn shown(self) -> u64 {
        self.short_number().unwrap_or(self.0 | 1 << 63)
    }

    /// None if its range is beyond those that its rank and generation have room for.
    pub fn short_number(self) -> Option<u64> {
        let (first, length) = self.short_numbers()?;
        (self.serial() < length).then(|| first + self.serial())
    }

    /// How many of the short numbers of its rank and generation come before it.
    pub fn percent_used(self) -> u64 {
        self.short_numbers().map_or(100, |(_, length)| (100 * self.serial() / length).min(100))
    }

    /// Its range and its low bits.
    fn serial(self) -> u64 {
        self.0 % (1 << GENERATION_SHIFT)
    }

    /// The first that its rank has in its generation, and how many.
    fn short_numbers(self) -> Option<(u64, u64)> {
        let rank = self.issuer();
        let (rank, rank_bits) = (rank < MAX_RANKS).then(|| code(rank.into(), RANK_CLASSES))?;
        let (generation, generation_bits) = code(self.generation().0.into(), GENERATION_CLASSES);
        let serial_bits = SHOWN_BITS - rank_bits - generation_bits;
        Some(((rank << generation_bits | generation) << serial_bits, 1 << serial_bits))
    }

    /// In which it was issued.
    pub fn generation(self) -> Generation {
        Generation((self.0 >> GENERATION_SHIFT) as u8 & Generation::LAST.0)
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;

    fn ino(rank: u64, generation: u64, rest: u64) -> Ino {
        Ino(rank << RANK_SHIFT | generation << GENERATION_SHIFT | rest)
    }

    /// As a power of two.
    fn ranges(rank: u64, generation: u64) -> u32 {
        let fits =
            |bits: &u32| ino(rank, generation, (1 << (bits + RANGE_BITS)) - 1).short_number().is_some();
        (0..=GENERATION_SHIFT - RANGE_BITS).rfind(fits).unwrap()
    }

    #[test]
    fn each_rank_and_generation_has_short_numbers_of_its_own() {
        let all = (0..MAX_RANKS.into()).cartesian_product(0..=Generation::LAST.0.into());
        let spans = all.map(|(rank, generation)| {
            let length = 1 << (ranges(rank, generation) + RANGE_BITS);
            let [first, last] = [0, length - 1].map(|rest| ino(rank, generation, rest).shown());
            assert_eq!(last - first, length - 1);
            [first, last]
        });
        assert!(spans.flatten().chain([1 << 53]).is_sorted_by(|one, next| one < next));
    }

    #[test]
    fn the_limits_are_those_that_the_documents_state() {
        let limits = [0, 15, 16, 143, 144, 1023].map(|rank| [0, 1, 4, 5, 63].map(|it| ranges(rank, it)));
        let [few, more, most] = [[31, 28, 28, 24, 24], [27, 24, 24, 20, 20], [24, 21, 21, 17, 17]];
        assert_eq!(limits, [few, few, more, more, most, most]);
    }

    #[test]
    fn the_numbers_never_change() {
        let inos = [Ino::ROOT, ino(0, 0, 0x7_0005), ino(1, 0, 0x7_0005), ino(16, 1, 9), ino(1023, 63, 9)];
        let numbers = [1, 0x7_0005, 0x1_0000_0007_0005, 0x10_0800_0000_0009, 0x1e_dff4_0000_0009];
        assert_eq!(inos.map(Ino::shown), numbers);
        assert_eq!(ino(144, 0, 1 << 40).shown(), 0x9200_0100_0000_0000);
    }
}
