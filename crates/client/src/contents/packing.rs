//! An experiment: small files packed by their client, in place of their rank. It is only for measuring.
//!
//! `RANKFS_CLIENT_PACKS=together` lets the files that are being closed at one time share an object, and each `close`
//! waits for that. With `behind`, `close` returns first, and a reader waits for the pack to appear.
//!
//! It leaves out what would only make it slower: packs are never freed or rewritten, and `fsync` does not wait for one.

use std::{
    num::NonZero,
    ops::Range,
    sync::{Arc, LazyLock},
    time::Duration,
};

use bytes::Bytes;
use futures::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use lru::LruCache;
use parking_lot::Mutex;
use rankfs_blocks::{Index, ReadError};
use rankfs_proto::{
    BlockId,
    block::{Block, BlockName},
};
use rankfs_store::{MemoryStore, SharedStore, Store};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};

const PACK_BYTES: usize = 4 << 20;
const LINGER: Duration = Duration::from_millis(50);
const WINDOW_BYTES: usize = 1 << 20;
/// Windows overlap by the longest block, so that each block lies in one.
const OVERLAP_BYTES: usize = 66 << 10;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Mode {
    Together,
    Behind,
}

pub static MODE: LazyLock<Option<Mode>> =
    LazyLock::new(|| match std::env::var("RANKFS_CLIENT_PACKS").as_deref() {
        Ok("together") => Some(Mode::Together),
        Ok("behind") => Some(Mode::Behind),
        _ => None,
    });

/// The pack that is being filled. It is named after its first block.
struct Open {
    name: BlockName,
    bytes: Vec<u8>,
    stored: watch::Sender<bool>,
    room: Vec<OwnedSemaphorePermit>,
}

static OPEN: Mutex<Option<Open>> = Mutex::new(None);
static WRITERS: Semaphore = Semaphore::const_new(4);
static ROOM: LazyLock<Arc<Semaphore>> = LazyLock::new(|| Arc::new(Semaphore::new(8 * PACK_BYTES)));

type Window = Shared<BoxFuture<'static, Bytes>>;
static WINDOWS: LazyLock<Mutex<LruCache<(BlockId, usize), Window>>> =
    LazyLock::new(|| Mutex::new(LruCache::new(NonZero::new(128).expect("it is not zero"))));

fn object(name: BlockName) -> String {
    name.object() + ".pack"
}

/// Returns the pack, and the block's place in it.
pub async fn put(store: &SharedStore, name: BlockName, block: Bytes) -> (BlockId, u32) {
    let room = ROOM.clone().acquire_many_owned(block.len() as u32).await.expect("it is never closed");
    let (place, mut stored) = {
        let mut open = OPEN.lock();
        let pack = open.get_or_insert_with(|| {
            tokio::spawn(close_soon(store.clone(), name));
            Open { name, bytes: Vec::new(), stored: watch::Sender::new(false), room: Vec::new() }
        });
        let found = ((pack.name.id, pack.bytes.len() as u32), pack.stored.subscribe());
        pack.bytes.extend_from_slice(&block);
        pack.room.push(room);
        if let Some(full) = open.take_if(|pack| pack.bytes.len() >= PACK_BYTES) {
            tokio::spawn(write(store.clone(), full));
        }
        found
    };
    if *MODE == Some(Mode::Together) {
        _ = stored.wait_for(|stored| *stored).await;
    }
    place
}

async fn close_soon(store: SharedStore, name: BlockName) {
    if *MODE == Some(Mode::Behind) {
        tokio::time::sleep(LINGER).await;
    }
    let _turn = WRITERS.acquire().await;
    let pack = OPEN.lock().take_if(|pack| pack.name == name);
    if let Some(pack) = pack {
        write(store, pack).await;
    }
}

async fn write(store: SharedStore, pack: Open) {
    store.create(&object(pack.name), 0, pack.bytes.into()).await.expect("the experiment meets no faults");
    pack.stored.send_replace(true);
}

pub async fn get(
    store: &SharedStore,
    block: &Block,
    (pack, at): (BlockId, u32),
    range: Range<u32>,
) -> Result<(Bytes, Index), ReadError> {
    let (start, name) = (at as usize / WINDOW_BYTES * WINDOW_BYTES, BlockName { id: pack, ..block.name });
    let read = || read_window(store.clone(), name, start).boxed().shared();
    let window = WINDOWS.lock().get_or_insert((pack, start), read).clone();
    let window = window.await;
    let (from, alone) = (at as usize - start, MemoryStore::new());
    let to = window.len().min(from + block.size as usize + 1024);
    _ = alone.create(&block.name.object(), 0, window.slice(from..to)).await;
    rankfs_blocks::get(&alone, block, range, None).await
}

async fn read_window(store: SharedStore, pack: BlockName, start: usize) -> Bytes {
    loop {
        match store.read(&object(pack), start as u64, WINDOW_BYTES + OVERLAP_BYTES).await {
            Ok(bytes) => return bytes,
            Err(_) => tokio::time::sleep(LINGER / 10).await,
        }
    }
}
