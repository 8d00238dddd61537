//! Making a block, and storing it.

use bytes::Bytes;
use rankfs_proto::{
    Ino,
    block::{Block, BlockKey, BlockName},
};
use rankfs_store::{Store, StoreError};

use crate::format::{self, Cipher, SEGMENT_BYTES};

/// A block that is ready to be stored.
pub struct Upload {
    block: Block,
    object: Bytes,
}

/// Makes a block of `parts`, end to end, for the file `owner`. The key must be random, and never serve for other
/// contents: two blocks under one key give each other away.
pub fn encrypt(name: BlockName, owner: Ino, key: BlockKey, parts: &[&[u8]]) -> Upload {
    let size: usize = parts.iter().map(|part| part.len()).sum();
    let size = u32::try_from(size).expect("a block is no larger than a chunk");
    let span = format::index_span(size);
    let (mut object, mut index) = (Vec::with_capacity(span.end), Vec::with_capacity(span.len()));
    let (cipher, mut done) = (Cipher::new(&key), 0);
    // Each segment is encrypted and hashed as soon as it is copied, while it is in the processor's cache.
    for piece in parts.iter().flat_map(|part| part.chunks(SEGMENT_BYTES as usize)) {
        object.extend_from_slice(piece);
        let copied = object.len();
        for segment in object[done..].chunks_mut(SEGMENT_BYTES as usize) {
            if segment.len() == SEGMENT_BYTES as usize || copied == span.start {
                index.extend(cipher.seal(done, segment));
                done += segment.len();
            }
        }
    }
    index.extend(format::label(owner));
    object.extend_from_slice(&index);
    Upload {
        block: Block { name, size, key, digest: format::hash(&index), resent: false },
        object: object.into(),
    }
}

/// The block's whole object, from one whose index is damaged or cut off. None unless every segment is sound, which the
/// digest shows. `owner` is a guess, for when the label is damaged too.
pub fn reindex(block: &Block, owner: Ino, damaged: &[u8]) -> Option<Bytes> {
    let (mut contents, cipher) = (damaged.get(..block.size as usize)?.to_vec(), Cipher::new(&block.key));
    // GCM is a stream cipher, so encrypting again decrypts, and needs no tag.
    for (offset, segment) in
        (0..).step_by(SEGMENT_BYTES as usize).zip(contents.chunks_mut(SEGMENT_BYTES as usize))
    {
        cipher.seal(offset, segment);
    }
    let owners = format::labelled_owner(damaged).into_iter().chain([owner]);
    let mut made = owners.map(|owner| encrypt(block.name, owner, block.key, &[&contents]));
    made.find(|it| it.block.digest == block.digest).map(|it| it.object)
}

impl Upload {
    /// Good for reading the block. A file must be given the one that [`Upload::put`] returns.
    pub fn block(&self) -> &Block {
        &self.block
    }

    /// Tries once to store the block. After a failure it may be called again.
    pub async fn put(&mut self, store: &dyn Store) -> Result<Block, StoreError> {
        match store.create(&self.block.name.object(), 0, self.object.clone()).await {
            Ok(()) => Ok(self.block),
            Err(StoreError::Exists) if self.block.resent => Ok(self.block),
            // The store's own library sends a write again when its answer is lost, and does not say so.
            Err(StoreError::Exists) => {
                let stored = store.read(&self.block.name.object(), 0, self.object.len() + 1).await?;
                self.block.resent = stored == self.object;
                if self.block.resent { Ok(self.block) } else { Err(StoreError::Exists) }
            }
            Err(error) => {
                self.block.resent |= matches!(error, StoreError::Unknown(_));
                Err(error)
            }
        }
    }
}
