//! Whether the data pool still has the objects that files need.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use rankfs_blocks::{ReadError, SEGMENT_BYTES};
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

#[derive(Clone, Debug)]
pub struct Needed {
    pub object: String,
    /// It is at least so long.
    bytes: u64,
    /// With the ranges of it that are used. Damage elsewhere costs nothing.
    pub block: Option<(Block, Vec<Range<u32>>)>,
}

/// The ranges of an object that cannot be read.
pub type Lost = Vec<Range<u32>>;
/// Objects, each with those.
pub type Flaws = BTreeMap<String, Lost>;
pub const ALL: Range<u32> = 0..u32::MAX;

impl Needed {
    pub fn block((block, used): (Block, Vec<Range<u32>>)) -> Needed {
        Needed {
            object: block.name.object(),
            bytes: rankfs_blocks::stored_bytes(block.size),
            block: Some((block, used)),
        }
    }

    pub fn pack((object, bytes): (String, u32)) -> Needed {
        Needed { object, bytes: bytes.into(), block: None }
    }

    pub fn uses_any_of(&self, lost: &Lost) -> bool {
        let overlaps =
            |used: &Range<u32>| lost.iter().any(|lost| used.start < lost.end && lost.start < used.end);
        self.block.as_ref().is_none_or(|(_, used)| used.iter().any(overlaps))
    }

    async fn look(&self, data: &SharedStore, look: Look) -> Result<Lost> {
        let mut tries = 1;
        loop {
            let lost = match (look, &self.block) {
                (Look::Throughout, Some((block, _))) => bad_segments(data, block).await,
                (Look::AtTheEnd | Look::Throughout, _) => {
                    let last_byte = data.read(&self.object, self.bytes.saturating_sub(1), 1);
                    last_byte.await.map(|byte| Vec::from_iter(byte.is_empty().then_some(ALL)))
                }
                (Look::Sealing(epoch), _) => data.seal(&self.object, epoch).await.map(|()| Lost::new()),
            };
            match lost {
                Ok(lost) => return Ok(lost),
                Err(StoreError::Missing | StoreError::Damaged(_)) => return Ok(vec![ALL]),
                // Its epoch is higher still.
                Err(StoreError::Refused) => return Ok(Lost::new()),
                Err(StoreError::Unknown(_)) if tries < TRIES => data.pause(BETWEEN_TRIES).await,
                Err(error) => return Err(error).context(format!("cannot look for {}", self.object)),
            }
            tries += 1;
        }
    }
}

/// Each segment of a block is verified by itself, so one that is bad costs no other.
async fn bad_segments(data: &SharedStore, block: &Block) -> Result<Lost, StoreError> {
    let index_after = async |range, index| match rankfs_blocks::get(&**data, block, range, index).await {
        Err(ReadError::Store(error)) => Err(error),
        read => Ok(read.ok().map(|(_, index)| index)),
    };
    if index_after(0..block.size, None).await?.is_some() {
        return Ok(Lost::new());
    }
    let Some(index) = index_after(0..0, None).await? else { return Ok(vec![ALL]) };
    let mut lost = Lost::new();
    for start in (0..block.size).step_by(SEGMENT_BYTES as usize) {
        let segment = start..block.size.min(start + SEGMENT_BYTES);
        if index_after(segment.clone(), Some(index.clone())).await?.is_none() {
            lost.push(segment);
        }
    }
    Ok(lost)
}

/// Those that are missing, cut short, or found to be damaged, each with its label. The damage may lie
/// in a part that is not [used](Needed::uses_any_of), which a snapshot may still need.
pub async fn find_lost<T>(
    data: &SharedStore,
    look: Look,
    needed: impl Iterator<Item = (T, Needed)>,
) -> Result<Vec<(T, Needed, Lost)>> {
    let looks =
        needed.map(|(label, it)| async move { it.look(data, look).await.map(|lost| (label, it, lost)) });
    let at_once = if look == Look::Throughout { READS_AT_ONCE } else { LOOKS_AT_ONCE };
    let found = stream::iter(looks).buffered(at_once);
    found.try_filter(|(.., lost)| std::future::ready(!lost.is_empty())).try_collect().await
}
