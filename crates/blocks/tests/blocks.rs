//! What is written is read back, in any range, and nothing else ever is.

use std::ops::Range;

use bytes::Bytes;
use futures::executor::block_on;
use proptest::prelude::*;
use rankfs_blocks::{Index, ReadError, SEGMENT_BYTES, encrypt, get, owner, reindex};
use rankfs_proto::{
    Ino,
    block::{Block, BlockId, BlockKey, BlockName, Place},
};
use rankfs_store::{MemoryStore, Store, StoreError};

const NAME: BlockName = BlockName { place: Place(1), id: BlockId(2) };
const KEY: BlockKey = BlockKey([3; 16]);
const FILE: Ino = Ino(4);
const SIZE: u32 = 2 * SEGMENT_BYTES + 100;

fn contents(size: u32) -> Vec<u8> {
    (0..size).map(|at| (at % 251) as u8).collect()
}

fn stored(parts: &[&[u8]]) -> (Block, Bytes) {
    let store = MemoryStore::default();
    let block = block_on(encrypt(NAME, FILE, KEY, parts).put(&store)).unwrap();
    (block, block_on(store.load(&NAME.object())).unwrap().0)
}

fn read(
    object: Bytes,
    block: &Block,
    range: Range<u32>,
    index: Option<Index>,
) -> Result<(Bytes, Index), ReadError> {
    let store = MemoryStore::default();
    block_on(store.create(&NAME.object(), 0, object)).unwrap();
    block_on(get(&store, block, range, index))
}

proptest! {
    #[test]
    fn any_range_is_read_back_however_the_block_was_put_together(
        lengths in prop::collection::vec(prop_oneof![0..3u32, Just(SEGMENT_BYTES), 0..3 * SEGMENT_BYTES], 1..5),
        ends in any::<[prop::sample::Index; 2]>(),
    ) {
        let whole = contents(lengths.iter().sum());
        let mut rest = &whole[..];
        let parts: Vec<_> = lengths.iter().map(|&length| rest.split_off(..length as usize).unwrap()).collect();
        let (block, object) = stored(&parts);
        prop_assert_eq!(owner(&object), Some(FILE));

        let [a, b] = ends.map(|end| end.index(whole.len() + 1));
        let (range, expected) = (a.min(b) as u32..a.max(b) as u32, &whole[a.min(b)..a.max(b)]);
        let (cold, index) = read(object.clone(), &block, range.clone(), None).unwrap();
        let (warm, _) = read(object, &block, range, Some(index)).unwrap();
        prop_assert!(cold == expected && warm == expected);
    }
}

#[test]
fn the_store_sees_no_contents() {
    let secret = b"a patient's name";
    let (_, object) = stored(&[&secret.repeat(5000)]);
    assert!(!object.windows(secret.len()).any(|window| window == secret));
    assert_ne!(object[..16], object[SEGMENT_BYTES as usize..][..16], "equal contents show through");
}

#[test]
fn a_change_anywhere_in_the_object_is_caught() {
    let (block, object) = stored(&[&contents(SIZE)]);
    for at in (0..SIZE as usize).step_by(997).chain(SIZE as usize - 1..object.len()) {
        let mut flipped = object.to_vec();
        flipped[at] ^= 1;
        for changed in [flipped.into(), object.slice(..at)] {
            assert_eq!(
                read(changed, &block, 0..SIZE, None).err(),
                Some(ReadError::Damaged(NAME)),
                "byte {at}"
            );
        }
    }
}

#[test]
fn a_reader_who_has_the_key_cannot_forge() {
    let (block, object) = stored(&[&contents(SIZE)]);
    let (_, forged) = stored(&[&vec![0; SIZE as usize]]);
    let (_, index) = read(object, &block, 0..1, None).unwrap();
    for (range, index) in [(0..10, None), (0..SIZE, None), (0..10, Some(index))] {
        assert_eq!(read(forged.clone(), &block, range, index).err(), Some(ReadError::Damaged(NAME)));
    }
}

#[test]
fn a_warm_read_needs_only_its_own_segment() {
    let (block, object) = stored(&[&contents(SIZE)]);
    let (_, index) = read(object.clone(), &block, 0..1, None).unwrap();
    let segment = SEGMENT_BYTES as usize;
    let only_the_second = [&vec![0; segment], &object[segment..2 * segment]].concat();
    let (bytes, _) = read(only_the_second.into(), &block, 20_480..24_576, Some(index)).unwrap();
    assert_eq!(bytes, contents(SIZE)[20_480..24_576]);
}

#[test]
fn a_missing_block_is_told_from_a_damaged_one() {
    let block = Block::unreadable(NAME, 1);
    assert_eq!(
        block_on(get(&MemoryStore::default(), &block, 0..1, None)).err(),
        Some(ReadError::Missing(NAME))
    );
}

#[test]
fn an_object_that_was_there_before_the_first_try_is_not_taken_for_the_block() {
    let store = MemoryStore::default();
    block_on(store.create(&NAME.object(), 0, Bytes::new())).unwrap();
    assert_eq!(block_on(encrypt(NAME, FILE, KEY, &[b"new"]).put(&store)), Err(StoreError::Exists));
}

#[test]
fn a_block_that_the_stores_own_library_has_sent_twice_is_stored() {
    let (store, upload) = (MemoryStore::default(), || encrypt(NAME, FILE, KEY, &[b"new"]));
    let first = block_on(upload().put(&store)).unwrap();
    let second = block_on(upload().put(&store)).unwrap();
    assert_eq!((second.digest, second.resent), (first.digest, true));
    assert_eq!(block_on(encrypt(NAME, FILE, KEY, &[b"old"]).put(&store)), Err(StoreError::Exists));
}

#[test]
fn an_index_is_made_anew_only_from_sound_segments() {
    let (block, object) = stored(&[&contents(SIZE)]);
    for at in [0].into_iter().chain(SIZE as usize - 1..object.len()) {
        let (mut garbled, expected) = (object.to_vec(), (at >= SIZE as usize).then(|| object.clone()));
        garbled[at] ^= 1;
        assert_eq!(reindex(&block, FILE, &garbled), expected);
        assert_eq!(reindex(&block, FILE, &object[..at]), expected);
    }
}
