//! Block ids are journaled before a client writes under them, so that what a dead client left in the data
//! pool can be deleted without listing the pool.

use rankfs_proto::{
    Errno,
    ops::{MAX_RESERVED_BLOCKS, Outcome},
};

use crate::{
    ledger::Note,
    namespace::{Step, View, require},
    rows::SessionNo,
};

pub fn reserve_blocks(view: &mut View, session: SessionNo, count: u32) -> Step<Outcome> {
    view.plan.safe_only = true;
    let ledger = view.db.ledger();
    let held = ledger.sessions.get(&session).map_or(0, |record| record.blocks.len());
    require(count > 0, Errno::Invalid)?;
    require(held + count as usize <= MAX_RESERVED_BLOCKS, Errno::TooBig)?;
    let first = ledger.next_block(view.rank);
    view.plan.notes.push(Note::ReserveBlocks { session, first, count });
    Ok(Outcome::Blocks { first, count })
}
