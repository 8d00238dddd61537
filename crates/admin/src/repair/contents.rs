//! Looks in the data pool for the bytes of each chunk that it is shown.

use std::{collections::BTreeSet, thread};

use anyhow::Result;
use futures::executor::block_on;
use rankfs_database::{Key as RawKey, PackPointer, salvage::Packs};
use rankfs_namespace::{
    mend::Clue,
    rows::{Key, Outline, decode},
};
use rankfs_proto::{Ino, RankId, block::Block, content::Data};

use super::Repair;
use crate::contents::{LOOKS_AT_ONCE, Needed, find_lost};

#[derive(Clone, Copy)]
pub enum Scope<'a> {
    All,
    /// These packs and blocks. Reading all takes too long to do it again, or while ranks are held.
    Only(&'a BTreeSet<String>),
}

pub struct Verifier<'a> {
    repair: &'a Repair,
    rank: RankId,
    packs: Packs,
    scope: Scope<'a>,
    blocks: Vec<(Ino, Block)>,
    tails: Vec<(PackPointer, RawKey)>,
    lost: Vec<(String, Ino, Clue)>,
}

impl<'a> Verifier<'a> {
    pub fn new(repair: &'a Repair, rank: RankId, packs: Packs, scope: Scope<'a>) -> Verifier<'a> {
        Verifier { repair, rank, packs, scope, blocks: Vec::new(), tails: Vec::new(), lost: Vec::new() }
    }

    pub fn see(&mut self, key: &Key, value: &[u8], tail: Option<PackPointer>) -> Result<()> {
        let (&Key::Chunk(ino, _), scope) = (key, self.scope) else { return Ok(()) };
        let is_wanted = |object: String| !matches!(scope, Scope::Only(wanted) if !wanted.contains(&object));
        self.tails.extend(tail.filter(|&it| is_wanted(self.packs.name(it))).map(|it| (it, key.encode())));
        for extent in decode::<Outline>(value).into_iter().flat_map(|outline| outline.extents) {
            if let Data::Block { block, .. } = extent.data
                && is_wanted(block.name.object())
                && !self.blocks.contains(&(ino, block))
            {
                self.blocks.push((ino, block));
            }
        }
        if self.blocks.len() + self.tails.len() < LOOKS_AT_ONCE {
            return Ok(());
        }
        // Rows are shown from inside a future, and a thread that polls one cannot block on another.
        thread::scope(|scope| scope.spawn(|| self.look()).join().expect("it does not panic"))
    }

    /// Each lost pack or block, with a file that needs it.
    pub fn finish(mut self) -> Result<Vec<(String, Ino, Clue)>> {
        self.look().map(|()| self.lost)
    }

    fn look(&mut self) -> Result<()> {
        let needed = self.blocks.iter().map(|(_, block)| Needed::block(block));
        let lost = block_on(find_lost(&self.repair.data, self.repair.look, needed))?;
        let blocks = self.blocks.drain(..).filter(|(_, block)| lost.contains(&Needed::block(block)));
        self.lost.extend(blocks.map(|(ino, it)| (it.name.object(), ino, Clue::LostBlock(it.name.id))));
        for (key, pack) in block_on(self.packs.lost_tails(std::mem::take(&mut self.tails)))? {
            if let Some(key @ Key::Chunk(ino, _)) = Key::decode(&key) {
                self.lost.push((pack, ino, Clue::Lost(self.rank, key)));
            }
        }
        Ok(())
    }
}
