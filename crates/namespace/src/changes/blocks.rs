//! What becomes of the block ids that a client has reserved. They are journaled before it writes under them, so that
//! what a dead client left in the data pool can be deleted without listing the pool.

use rankfs_proto::{
    Errno,
    block::{Block, BlockId},
    content::CHUNK_BYTES,
    ops::Outcome,
};

use super::Author;
use crate::{
    rows::{BlockIds, Garbage, LateUpload, Purge},
    stop::{Step, require},
    view::View,
};

/// Hands blocks over to a file. Each must be reserved for the author, in its place, and be listed once.
pub fn take(view: &mut View, author: &Author, blocks: &[Block]) -> Step<()> {
    let ids: BlockIds = blocks.iter().map(|block| block.name.id).collect();
    let is_reserved = |&Block { name, size, .. }: &Block| {
        name.place == author.place && view.host.is_reserved(name.id) && u64::from(size) <= CHUNK_BYTES
    };
    require(blocks.iter().all(is_reserved) && ids.len() == blocks.len(), Errno::Invalid)?;
    view.plan.blocks_used = ids;
    Ok(())
}

pub fn release(view: &mut View, author: &Author, ids: &[BlockId]) -> Outcome {
    view.plan.safe_only = true;
    let ids: BlockIds = ids.iter().copied().filter(|&id| view.host.is_reserved(id)).collect();
    if !ids.is_empty() {
        view.plan.local.purges.push(Purge::Blocks(Garbage::new(
            author.place,
            ids.clone(),
            LateUpload::InFlight,
        )));
        view.plan.blocks_used = ids;
    }
    Outcome::Done
}
