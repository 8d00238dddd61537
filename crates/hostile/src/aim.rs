//! Messages that are small on the wire, and would be dear to a careless server. Chance does not find their shapes.
//!
//! Each takes about `bytes` to send.

use rankfs_proto::{
    Ino, Message, Name,
    content::{CHUNK_BYTES, Data, Extent, MAX_CHUNKS_WRITTEN, Room},
    ops::{Answer, Write},
    session::ToClient,
};

/// What the common unseeded hash of Rust multiplies a number by.
const MULTIPLIER: u64 = 0xf135_7aea_2e62_a9c5;
/// A chunk remembers this many earlier changes.
const STRIPES: u64 = 128;

/// Numbers that would all share a bucket under that hash.
pub fn colliding_numbers() -> impl Iterator<Item = u64> {
    // Each step of Newton's method doubles the bits of the inverse that are right.
    let inverse = (0..5)
        .fold(MULTIPLIER, |guess, _| guess.wrapping_mul(2_u64.wrapping_sub(MULTIPLIER.wrapping_mul(guess))));
    (0_u64..).map(move |hash| hash.wrapping_mul(inverse))
}

pub fn colliding_inodes(bytes: usize, most: usize) -> Vec<Ino> {
    colliding_numbers().map(Ino).take(most.min(bytes / size_of::<Ino>())).collect()
}

fn chunks(bytes: usize) -> impl Iterator<Item = u64> {
    let count = (bytes / (usize::from(Room::MOST.extents) * 10)).clamp(1, MAX_CHUNKS_WRITTEN);
    (0..count as u64).map(|index| index * CHUNK_BYTES)
}

/// Every other byte at the start of each chunk, so that each remembers all the changes that it can.
pub fn stripes(bytes: usize) -> Write {
    let offsets = chunks(bytes).flat_map(|chunk| (0..STRIPES).map(move |stripe| chunk + 2 * stripe + 1));
    let extents = offsets.map(|offset| Extent { offset, data: Data::Inline("x".into()) });
    Write { extents: extents.collect(), ..Write::default() }
}

/// Holes that all cover each other, and are to go beneath another session's [`stripes`]. Each is cut by each.
pub fn holes_beneath_stripes(bytes: usize) -> Write {
    let hole = |offset| Extent { offset, data: Data::Hole { length: CHUNK_BYTES as u32 } };
    let extents =
        chunks(bytes).flat_map(|chunk| vec![hole(chunk); usize::from(Room::MOST.extents).min(bytes / 10)]);
    let superseded = chunks(bytes).map(|chunk| (chunk..chunk + CHUNK_BYTES, 0));
    Write { extents: extents.collect(), superseded: superseded.collect(), ..Write::default() }
}

/// Only a rank should send it. Each of its bytes becomes some forty in memory.
pub fn swelling_message(bytes: usize) -> Message {
    ToClient::Answer { id: 0, answer: Answer::Names(vec![Name::default(); bytes]) }.into()
}

#[test]
fn the_numbers_hash_to_a_run_of_small_ones() {
    assert!(colliding_numbers().take(100).map(|number| number.wrapping_mul(MULTIPLIER)).eq(0..100));
}
