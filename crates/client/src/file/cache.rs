//! Pieces of blocks that were read, or are being read. Blocks never change, so none goes stale.

use std::sync::Arc;

use bytes::Bytes;
use futures::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use lru::LruCache;
use parking_lot::Mutex;
use rankfs_proto::{BlockId, Errno, block::Block};

use super::Result;

pub const PIECE_BYTES: u32 = 1 << 20;
const CACHE_BYTES: usize = 128 << 20;
/// What an entry costs beside its bytes.
const ENTRY_BYTES: usize = 512;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Piece {
    pub block: Block,
    pub skip: u32,
    pub length: u32,
}

impl Piece {
    fn cost(self) -> usize {
        self.length as usize + ENTRY_BYTES
    }
}

pub type Fetch = Shared<BoxFuture<'static, Result<Bytes>>>;

#[derive(Default)]
pub struct Cache {
    pieces: Mutex<Pieces>,
    /// Each sequential reader has a clone.
    streams: Arc<()>,
}

struct Pieces {
    by_age: LruCache<Piece, Fetch>,
    bytes: usize,
}

impl Default for Pieces {
    fn default() -> Pieces {
        Pieces { by_age: LruCache::unbounded(), bytes: 0 }
    }
}

impl Pieces {
    fn put(&mut self, piece: Piece, fetch: Fetch) {
        if self.by_age.put(piece, fetch).is_none() {
            self.bytes += piece.cost();
        }
        while self.bytes > CACHE_BYTES
            && let Some((oldest, _)) = self.by_age.pop_lru()
        {
            self.bytes -= oldest.cost();
        }
    }

    fn remove(&mut self, piece: Piece) {
        if self.by_age.pop(&piece).is_some() {
            self.bytes -= piece.cost();
        }
    }
}

impl Cache {
    pub fn get_or_start<F>(&self, piece: Piece, read: impl FnOnce() -> F) -> Fetch
    where
        F: Future<Output = Result<Bytes>> + Send + 'static,
    {
        let mut pieces = self.pieces.lock();
        if let Some(fetch) = pieces.by_age.get(&piece) {
            return fetch.clone();
        }
        let fetch = tokio::spawn(read()).map(|done| done.unwrap_or(Err(Errno::Io))).boxed().shared();
        pieces.put(piece, fetch.clone());
        fetch
    }

    pub fn remove(&self, piece: Piece) {
        self.pieces.lock().remove(piece);
    }

    /// For a block that was discarded, and whose id will be used again.
    pub fn remove_block(&self, block: BlockId) {
        let mut pieces = self.pieces.lock();
        let doomed: Vec<_> =
            pieces.by_age.iter().map(|(&piece, _)| piece).filter(|p| p.block.name.id == block).collect();
        doomed.into_iter().for_each(|piece| pieces.remove(piece));
    }

    /// Counts a sequential reader for as long as the token is kept.
    pub fn join_streams(&self) -> Arc<()> {
        self.streams.clone()
    }

    /// How far each may read ahead, so that nothing is evicted before it is used.
    pub fn share_per_stream(&self) -> u64 {
        (CACHE_BYTES / 3 / (Arc::strong_count(&self.streams) - 1).max(1)) as u64
    }
}
