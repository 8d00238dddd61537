//! How fast one core encrypts blocks, and verifies and decrypts them.

use std::time::Instant;

use futures::executor::block_on;
use rankfs_proto::{
    Ino,
    block::{BlockId, BlockKey, BlockName, Place},
    content::CHUNK_BYTES,
};
use rankfs_store::MemoryStore;

const ROUNDS: u32 = 500;

fn main() {
    let (store, contents) = (MemoryStore::default(), vec![7; CHUNK_BYTES as usize]);
    let name = BlockName { place: Place(1), id: BlockId(1) };
    let encrypt = || rankfs_blocks::encrypt(name, Ino(2), BlockKey([3; 16]), &[&contents]);
    let block = block_on(encrypt().put(&store)).expect("memory has room");
    let get = |range, index| block_on(rankfs_blocks::get(&store, &block, range, index)).expect("it is sound");
    let (_, index) = get(0..1, None);
    report("encrypt 4 MiB", contents.len(), encrypt);
    report("read 4 MiB", contents.len(), || get(0..block.size, None));
    report("read 4 KiB", 4096, || get(4096..8192, Some(index.clone())));
}

fn report<T>(what: &str, bytes: usize, work: impl Fn() -> T) {
    let began = Instant::now();
    (0..ROUNDS).for_each(|_| drop(std::hint::black_box(work())));
    let each = began.elapsed() / ROUNDS;
    println!("{what}: {each:.1?}, {:.2} GB/s", bytes as f64 / each.as_secs_f64() / 1e9);
}
