//! Whether the data pool still has the objects that files need. It asks for one byte of each, and verifies none.

use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::try_join_all;
use rankfs_proto::block::Block;
use rankfs_store::{SharedStore, StoreError};

pub const LOOKS_AT_ONCE: usize = 256;
const TRIES: u32 = 3;
const BETWEEN_TRIES: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Look {
    /// For the last byte.
    AtTheEnd,
    /// With this epoch, so that no holder of an earlier generation can delete the object any more.
    Sealing(u64),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Needed {
    pub object: String,
    /// It is at least so long.
    bytes: u32,
}

impl Needed {
    pub fn block(block: &Block) -> Needed {
        Needed { object: block.name.object(), bytes: block.size }
    }

    pub fn pack((object, bytes): (String, u32)) -> Needed {
        Needed { object, bytes }
    }

    async fn is_lost(&self, data: &SharedStore, look: Look) -> Result<bool> {
        let mut tries = 1;
        loop {
            let is_lost = match look {
                Look::AtTheEnd => {
                    let last_byte = data.read(&self.object, self.bytes.saturating_sub(1).into(), 1);
                    last_byte.await.map(|byte| byte.is_empty())
                }
                Look::Sealing(epoch) => data.seal(&self.object, epoch).await.map(|()| false),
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

/// Those that are missing or cut short. It looks for all at once, so give it no more than [`LOOKS_AT_ONCE`].
pub async fn find_lost(
    data: &SharedStore,
    look: Look,
    needed: impl Iterator<Item = Needed>,
) -> Result<Vec<Needed>> {
    let looks = needed.map(|it| async move { anyhow::Ok(it.is_lost(data, look).await?.then_some(it)) });
    Ok(try_join_all(looks).await?.into_iter().flatten().collect())
}
