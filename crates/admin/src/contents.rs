//! Whether the data pool still has the objects that files need.

use std::time::Duration;

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use rankfs_blocks::ReadError;
use rankfs_proto::block::Block;
use rankfs_store::{SharedStore, StoreError};

pub const LOOKS_AT_ONCE: usize = 256;
/// Each takes the memory of a whole block.
const READS_AT_ONCE: usize = 8;
const TRIES: u32 = 3;
const BETWEEN_TRIES: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Look {
    /// For the last byte.
    AtTheEnd,
    /// At all of a block, which is verified.
    Throughout,
    /// With this epoch, so that no holder of an earlier generation can delete the object any more.
    Sealing(u64),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Needed {
    pub object: String,
    /// It is at least so long.
    bytes: u64,
    block: Option<Block>,
}

impl Needed {
    pub fn block(block: &Block) -> Needed {
        Needed {
            object: block.name.object(),
            bytes: rankfs_blocks::stored_bytes(block.size),
            block: Some(*block),
        }
    }

    pub fn pack((object, bytes): (String, u32)) -> Needed {
        Needed { object, bytes: bytes.into(), block: None }
    }

    async fn is_lost(&self, data: &SharedStore, look: Look) -> Result<bool> {
        let mut tries = 1;
        loop {
            let is_lost = match (look, &self.block) {
                (Look::Throughout, Some(block)) => {
                    match rankfs_blocks::get(&**data, block, 0..block.size, None).await {
                        Err(ReadError::Store(error)) => Err(error),
                        read => Ok(read.is_err()),
                    }
                }
                (Look::AtTheEnd | Look::Throughout, _) => {
                    let last_byte = data.read(&self.object, self.bytes.saturating_sub(1), 1);
                    last_byte.await.map(|byte| byte.is_empty())
                }
                (Look::Sealing(epoch), _) => data.seal(&self.object, epoch).await.map(|()| false),
            };
            match is_lost {
                Ok(is_lost) => return Ok(is_lost),
                Err(StoreError::Missing | StoreError::Damaged(_)) => return Ok(true),
                // Its epoch is higher still.
                Err(StoreError::Refused) => return Ok(false),
                Err(StoreError::Unknown(_)) if tries < TRIES => data.pause(BETWEEN_TRIES).await,
                Err(error) => return Err(error).context(format!("cannot look for {}", self.object)),
            }
            tries += 1;
        }
    }
}

/// Those that are missing, cut short, or found to be damaged.
pub async fn find_lost(
    data: &SharedStore,
    look: Look,
    needed: impl Iterator<Item = Needed>,
) -> Result<Vec<Needed>> {
    let looks = needed.map(|it| async move { anyhow::Ok(it.is_lost(data, look).await?.then_some(it)) });
    let at_once = if look == Look::Throughout { READS_AT_ONCE } else { LOOKS_AT_ONCE };
    let found: Vec<_> = stream::iter(looks).buffered(at_once).try_collect().await?;
    Ok(found.into_iter().flatten().collect())
}
