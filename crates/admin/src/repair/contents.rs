//! Looks in the data pool for the bytes of each chunk that it is shown.

use std::{collections::BTreeSet, thread};

use anyhow::Result;
use futures::executor::block_on;
use rankfs_database::{Key as RawKey, PackPointer, salvage::Packs};
use rankfs_namespace::{
    audit::{Leftovers, used_parts},
    rows::{BlockIds, Key, Outline, decode},
};
use rankfs_proto::{BlockId, block::Block};
use rankfs_store::SharedStore;

use super::unindexed::Unindexed;
use crate::{
    backup::{Mender, by_soundness},
    contents::{ALL, LOOKS_AT_ONCE, Look, Lost, Needed, find_lost},
};

#[derive(Clone, Copy)]
pub enum Scope<'a> {
    All,
    /// These packs and blocks. Reading all takes too long to do it again, or while ranks are held.
    Only(&'a BTreeSet<String>),
    /// All packs, and these blocks.
    PacksAnd(&'a BlockIds),
}

impl Scope<'_> {
    /// `id` is None for a pack.
    fn has(self, object: &str, id: Option<BlockId>) -> bool {
        match self {
            Scope::All => true,
            Scope::Only(wanted) => wanted.contains(object),
            Scope::PacksAnd(wanted) => id.is_none_or(|id| wanted.contains(id)),
        }
    }
}

/// Damage in a pack or a block that a chunk names.
pub struct Flaw {
    pub object: String,
    pub lost: Lost,
    pub chunk: Key,
    /// None for a pack, which has all of a chunk's inline bytes or none.
    pub block: Option<Block>,
    /// Whether the chunk uses any of the lost bytes, and is no [leftover](Leftovers).
    pub is_needed: bool,
}

pub struct Verifier<'a> {
    data: &'a SharedStore,
    look: Look,
    packs: Packs,
    scope: Scope<'a>,
    unindexed: Option<&'a Unindexed>,
    mender: Option<&'a Mender>,
    leftovers: Leftovers,
    blocks: Vec<((Key, Block), Needed)>,
    tails: Vec<(PackPointer, RawKey)>,
    /// It looks at nothing more once the store has failed.
    found: Result<Vec<Flaw>>,
}

impl<'a> Verifier<'a> {
    pub fn new(data: &'a SharedStore, look: Look, packs: Packs, scope: Scope<'a>) -> Verifier<'a> {
        Verifier {
            data,
            look,
            packs,
            scope,
            unindexed: None,
            mender: None,
            leftovers: Leftovers::default(),
            blocks: Vec::new(),
            tails: Vec::new(),
            found: Ok(Vec::new()),
        }
    }

    /// What either of these can mend is then noted there, and is no flaw.
    pub fn saving(self, unindexed: Option<&'a Unindexed>, mender: Option<&'a Mender>) -> Verifier<'a> {
        Verifier { unindexed, mender, ..self }
    }

    pub fn see(&mut self, raw: &[u8], value: &[u8], tail: Option<PackPointer>) {
        let Some(key) = Key::decode(raw).filter(|_| self.found.is_ok()) else { return };
        self.leftovers.see(&key, value);
        let Key::Chunk(..) = key else { return };
        self.tails
            .extend(tail.filter(|&it| self.scope.has(&self.packs.name(it), None)).map(|it| (it, raw.into())));
        for part in decode::<Outline>(value).into_iter().flat_map(|outline| used_parts(&outline.extents)) {
            let (block, needed) = (part.0, Needed::block(part));
            self.blocks.extend(
                self.scope.has(&needed.object, Some(block.name.id)).then(|| ((key.clone(), block), needed)),
            );
        }
        if self.blocks.len() + self.tails.len() >= LOOKS_AT_ONCE {
            // Rows are shown from inside a future, and a thread that polls one cannot block on another.
            match thread::scope(|scope| scope.spawn(|| self.look()).join().expect("it does not panic")) {
                Ok(more) => self.found.iter_mut().zip([more]).for_each(|(found, more)| found.extend(more)),
                failed => self.found = failed,
            }
        }
    }

    pub fn finish(mut self) -> Result<Vec<Flaw>> {
        let last = self.look()?;
        let mut flaws = Vec::from_iter(self.found?.into_iter().chain(last));
        // They stay flaws, since a snapshot in which the file has a name may need the same block.
        for flaw in flaws.iter_mut().filter(|flaw| flaw.block.is_some()) {
            flaw.is_needed &= !flaw.chunk.bulk_owner().is_some_and(|file| self.leftovers.has(file));
        }
        Ok(flaws)
    }

    fn look(&mut self) -> Result<Vec<Flaw>> {
        let mut found = Vec::new();
        for ((chunk, block), it, mut lost) in
            block_on(find_lost(self.data, self.look, self.blocks.drain(..)))?
        {
            if let (Some(unindexed), Some(file)) = (self.unindexed, chunk.bulk_owner())
                && lost.contains(&ALL)
                && unindexed.note(self.data, block, file)?
            {
                continue;
            }
            if let Some(mender) = self.mender.filter(|_| it.uses_any_of(&lost)) {
                lost = mender.plan_block(self.data, &block)?.unwrap_or(lost);
            }
            if lost.is_empty() {
                continue;
            }
            found.push(Flaw {
                is_needed: it.uses_any_of(&lost),
                object: it.object,
                lost,
                chunk,
                block: Some(block),
            });
        }
        let (_, damaged) = by_soundness(&self.packs, std::mem::take(&mut self.tails))?;
        for of_a_pack in damaged.chunk_by(|(a, _), (b, _)| a.pack == b.pack).map(<[_]>::to_vec) {
            let lost = match self.mender {
                Some(mender) => mender.plan_entries(&self.packs, of_a_pack)?,
                None => of_a_pack,
            };
            for (pointer, chunk) in lost.into_iter().filter_map(|(at, key)| Some((at, Key::decode(&key)?))) {
                let (object, lost) =
                    (self.packs.name(pointer), Vec::from_iter(Some(pointer.offset..pointer.end())));
                found.push(Flaw { object, lost, chunk, block: None, is_needed: true })
            }
        }
        Ok(found)
    }
}
