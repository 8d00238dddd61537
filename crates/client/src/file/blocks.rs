//! Blocks on their way to and from the data pool.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use rankfs_blocks::{ReadError, Upload};
use rankfs_proto::{
    Errno, Ino, RankId,
    block::BlockKey,
    content::{Extent, MAX_CHUNK_INLINE_BYTES},
};
use rankfs_store::{Pending, Store, StoreError};
use tokio::{sync::Semaphore, task::JoinHandle};

use super::{
    Result,
    buffer::Buffer,
    cache::{Cache, Fetch, Piece},
    reserve::{Reserve, Reserved},
};
use crate::{Client, SessionId, client::Stay};

const MAX_UPLOADING_BYTES: usize = 64 << 20;
/// What the smallest upload counts as, which bounds their number.
const MIN_UPLOAD_BYTES: usize = 256 << 10;
const MAX_FETCHES: usize = 64;
/// The store is tried this often, a second apart, before a call fails.
const MAX_TRIES: u32 = 120;

pub struct Blocks {
    client: Client,
    reserve: Arc<Reserve>,
    cache: Cache,
    uploading: Arc<Semaphore>,
    fetching: Semaphore,
}

impl Blocks {
    pub fn new(client: Client) -> Blocks {
        Blocks {
            reserve: Arc::new(Reserve::new(client.clone())),
            client,
            cache: Cache::default(),
            uploading: Arc::new(Semaphore::new(MAX_UPLOADING_BYTES)),
            fetching: Semaphore::new(MAX_FETCHES),
        }
    }

    pub fn cache(&self) -> &Cache {
        &self.cache
    }

    /// Starts to read a piece, unless that has begun. The error is `NotFound` if the block is gone.
    pub fn fetch(self: &Arc<Self>, piece: Piece) -> Fetch {
        self.cache.get_or_start(piece, || {
            let blocks = self.clone();
            async move { blocks.download(piece).await.inspect_err(|_| blocks.cache.remove(piece)) }
        })
    }

    async fn download(&self, piece: Piece) -> Result<Bytes> {
        let _slot = self.fetching.acquire().await;
        let store = self.client.data_store().await.map_err(|_| Errno::Io)?;
        for _ in 0..MAX_TRIES {
            let range = piece.skip..piece.skip.saturating_add(piece.length);
            match rankfs_blocks::get(&*store, &piece.block, range, None).await {
                Ok((bytes, _)) => return Ok(bytes),
                Err(ReadError::Missing(_)) => return Err(Errno::NotFound),
                Err(ReadError::Store(error)) => tracing::warn!("data pool: {error}"),
                Err(error) => {
                    tracing::error!("{error}");
                    break;
                }
            }
            store.pause(Duration::from_secs(1)).await;
        }
        Err(Errno::Io)
    }

    /// Returns the id if it can be used again after a delete, that is, if no try may still land.
    async fn upload(&self, reserved: Reserved, mut upload: Upload) -> (Result<()>, Option<Reserved>) {
        let Ok(store) = self.client.data_store().await else { return (Err(Errno::Io), Some(reserved)) };
        let mut tries = 1;
        loop {
            match upload.put(&*store).await {
                Err(StoreError::Unknown(reason)) if tries < MAX_TRIES => {
                    tracing::warn!("data pool: {reason}")
                }
                result => {
                    let reusable = !upload.block().resent && result != Err(StoreError::Exists);
                    return (result.map(drop).map_err(errno), reusable.then_some(reserved));
                }
            }
            tries += 1;
            store.pause(Duration::from_secs(1)).await;
        }
    }

    /// Tries until the store answers, and says whether that took more than one try.
    async fn persist<T>(
        &self,
        call: impl Fn(&dyn Store) -> Pending<T>,
    ) -> (std::result::Result<T, StoreError>, bool) {
        let store = match self.client.data_store().await {
            Ok(store) => store,
            Err(error) => return (Err(StoreError::Unknown(error.to_string())), false),
        };
        let mut tries = 1;
        loop {
            match call(&*store).await {
                Err(StoreError::Unknown(reason)) if tries < MAX_TRIES => {
                    tracing::warn!("data pool: {reason}")
                }
                result => return (result, tries > 1),
            }
            tries += 1;
            store.pause(Duration::from_secs(1)).await;
        }
    }

    /// Deletes a block that no file has ever named. Failing that, the rank does when the session ends.
    async fn discard(&self, reserved: Reserved) {
        self.cache.remove_block(reserved.name.id);
        // A delete that had to be repeated may land once more, on the next block with this id.
        if let (Ok(()), false) = self.persist(|store| store.delete(&reserved.name.object())).await {
            self.reserve.give_back(reserved);
        }
    }
}

fn errno(error: StoreError) -> Errno {
    match error {
        StoreError::Missing => Errno::NotFound,
        StoreError::Full => Errno::NoSpace,
        _ => {
            tracing::error!("data pool: {error}");
            Errno::Io
        }
    }
}

/// The extents of one commit, and the uploads that it must wait for.
pub struct Batch {
    pub rank: RankId,
    owner: Ino,
    /// The session that reserved the blocks. The commit must go through it.
    stay: Option<Stay>,
    pub extents: Vec<Extent>,
    parts: usize,
    uploads: Vec<JoinHandle<(Result<()>, Option<Reserved>)>>,
    uploaded: Vec<Reserved>,
    result: Result<()>,
}

impl Batch {
    pub fn new(rank: RankId, owner: Ino) -> Batch {
        Batch {
            rank,
            owner,
            stay: None,
            extents: Vec::new(),
            parts: 0,
            uploads: Vec::new(),
            uploaded: Vec::new(),
            result: Ok(()),
        }
    }

    pub fn session(&self) -> Option<SessionId> {
        self.stay.as_ref().map(|stay| stay.session)
    }

    /// How many buffers went in.
    pub fn parts(&self) -> usize {
        self.parts
    }

    /// Adds a buffer, inline if it is small. A failure shows in [`Batch::finish`].
    pub async fn add(&mut self, blocks: &Arc<Blocks>, buffer: Buffer) {
        if buffer.bytes() <= MAX_CHUNK_INLINE_BYTES {
            self.parts += 1;
            self.extents.extend(buffer.into_inline());
        } else {
            self.add_block(blocks, buffer).await;
        }
    }

    pub async fn add_block(&mut self, blocks: &Arc<Blocks>, buffer: Buffer) {
        self.parts += 1;
        let reserved = match blocks.reserve.take(self.rank, &mut self.stay).await {
            Ok(reserved) => reserved,
            Err(errno) => return self.result = Err(errno),
        };
        let room =
            blocks.uploading.clone().acquire_many_owned(buffer.bytes().max(MIN_UPLOAD_BYTES) as u32).await;
        let (owner, mut upload) = (self.owner, None);
        self.extents.extend(buffer.into_block(|parts| {
            *upload
                .insert(rankfs_blocks::encrypt(reserved.name, owner, BlockKey(rand::random()), parts))
                .block()
        }));
        let upload = upload.expect("the buffer made a block");
        let blocks = blocks.clone();
        self.uploads.push(tokio::spawn(async move {
            let _room = room;
            blocks.upload(reserved, upload).await
        }));
    }

    /// Waits until every block is in the store.
    pub async fn finish(&mut self) -> Result<()> {
        for upload in self.uploads.drain(..) {
            let (result, reusable) = upload.await.unwrap_or((Err(Errno::Io), None));
            self.result = self.result.and(result);
            self.uploaded.extend(reusable);
        }
        self.result
    }

    /// For a finished batch that the rank has surely not taken.
    pub async fn discard(self, blocks: &Blocks) {
        futures::future::join_all(self.uploaded.into_iter().map(|reserved| blocks.discard(reserved))).await;
    }
}
