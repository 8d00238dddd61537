//! Block ids are journaled before a client writes under them, so that what a dead client left in the data
//! pool can be deleted without listing the pool.

use rankfs_proto::{
    Errno,
    block::{Block, BlockId},
    content::CHUNK_BYTES,
    ops::{MAX_RESERVED_BLOCKS, Outcome},
};

use crate::{
    ledger::Edit,
    namespace::{Step, View, require},
    rows::{BlockIds, Garbage, LateUpload, Purge, SessionNo},
};

pub fn reserve_blocks(view: &mut View, session: SessionNo, count: u32) -> Step<Outcome> {
    view.plan.safe_only = true;
    let ledger = view.db.ledger();
    let record = ledger.sessions.get(&session).ok_or(Errno::Invalid)?;
    require(count > 0, Errno::Invalid)?;
    require(record.blocks.len() + count as usize <= MAX_RESERVED_BLOCKS, Errno::TooBig)?;
    let (first, place) = (ledger.next_block(view.rank), record.place());
    view.plan.edits.push(Edit::ReserveBlocks { session, first, count });
    Ok(Outcome::Blocks { first, count, place })
}

/// Hands blocks over to a file. Each must be reserved for this session, in its place, and be listed once.
pub fn use_blocks(view: &mut View, session: SessionNo, blocks: &[Block]) -> Step<()> {
    let record = view.db.ledger().sessions.get(&session).ok_or(Errno::Invalid)?;
    let ids: BlockIds = blocks.iter().map(|block| block.name.id).collect();
    let is_reserved = |&Block { name, size, .. }: &Block| {
        name.place == record.place() && record.blocks.contains(name.id) && u64::from(size) <= CHUNK_BYTES
    };
    require(blocks.iter().all(is_reserved) && ids.len() == blocks.len(), Errno::Invalid)?;
    view.plan.edits.extend((!ids.is_empty()).then_some(Edit::UseBlocks { session, ids }));
    Ok(())
}

pub fn release_blocks(view: &mut View, session: SessionNo, ids: &[BlockId]) -> Step<Outcome> {
    view.plan.safe_only = true;
    let record = view.db.ledger().sessions.get(&session).ok_or(Errno::Invalid)?;
    let ids: BlockIds = ids.iter().copied().filter(|&id| record.blocks.contains(id)).collect();
    if !ids.is_empty() {
        view.plan.local.purges.push(Purge::Blocks(Garbage::new(
            record.place(),
            ids.clone(),
            LateUpload::InFlight,
        )));
        view.plan.edits.push(Edit::UseBlocks { session, ids });
    }
    Ok(Outcome::Done)
}
