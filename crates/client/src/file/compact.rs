//! Rewriting the end of a chunk as one block, when a write would leave it in too many pieces.

use std::{collections::BTreeMap, ops::Range};

use rankfs_proto::{
    Attr, Errno,
    content::{CHUNK_BYTES, Data, Extent, MAX_CHUNK_EXTENTS},
};

use super::{
    Result,
    blocks::Batch,
    buffer::Buffer,
    commit::{Terms, is_refusal},
    inode::{Inode, State},
};

impl Inode {
    /// Publishes the same bytes as `refused` would have, in new blocks.
    pub async fn publish_compacted(
        &self,
        state: &mut State,
        refused: &Batch,
        terms: Terms<'_>,
    ) -> Result<Attr> {
        loop {
            let version = self.shared.client.core(terms.caller, self.handle).await?.version;
            if terms.if_version.is_some_and(|required| required != version) {
                return Err(Errno::Again);
            }
            let mut batch = Batch::new(refused.rank, self.handle.ino);
            let rewritten = self.rewrite(state, &mut batch, refused, terms).await;
            let outcome = match rewritten.and(batch.finish().await) {
                Ok(()) => {
                    match self.send(state, &batch, Terms { if_version: Some(version), ..terms }).await {
                        Err(errno) if is_refusal(errno) => errno,
                        outcome => return outcome,
                    }
                }
                Err(errno) => errno,
            };
            batch.discard(&self.shared.blocks).await;
            // Another write got in first. If that was before the old blocks were read, they are gone.
            let overtaken = self.shared.client.core(terms.caller, self.handle).await?.version != version;
            if !(overtaken && matches!(outcome, Errno::Again | Errno::NotFound | Errno::Fragmented)) {
                return Err(if outcome == Errno::Again { Errno::Io } else { outcome });
            }
        }
    }

    async fn rewrite(
        &self,
        state: &mut State,
        batch: &mut Batch,
        refused: &Batch,
        terms: Terms<'_>,
    ) -> Result<()> {
        let mut by_chunk = BTreeMap::<u64, Vec<Extent>>::new();
        for extent in &refused.extents {
            by_chunk.entry(extent.offset / CHUNK_BYTES).or_default().push(extent.clone());
        }
        for (chunk, new) in by_chunk {
            let whole = chunk * CHUNK_BYTES..(chunk + 1) * CHUNK_BYTES;
            let core = self.shared.client.core(terms.caller, self.handle).await?;
            let mut extents = self.extents(&mut state.layout, terms.caller, core, whole).await?;
            let span = span_to_rewrite(&extents, &new);
            new.into_iter().for_each(|extent| extent.lay_over(&mut extents));
            if !span.is_empty() {
                let mut buffer = Buffer::default();
                buffer.write(span.start, &self.assemble(&extents, span).await?);
                batch.add_block(&self.shared.blocks, buffer).await;
            }
        }
        Ok(())
    }
}

/// The span covers all that is new, and spares leading blocks that outweigh what follows them. So a
/// log's blocks double in size, and each byte of it is rewritten a logarithmic number of times.
fn span_to_rewrite(old: &[Extent], new: &[Extent]) -> Range<u64> {
    let filled = old.iter().chain(new).filter(|extent| !matches!(extent.data, Data::Hole { .. }));
    let end = filled.map(Extent::end).max().unwrap_or(0);
    let worth_sparing =
        |extent: &&Extent| matches!(extent.data, Data::Block { .. }) && extent.length() > end - extent.end();
    let spared = old.iter().take(MAX_CHUNK_EXTENTS / 2).take_while(worth_sparing).count();
    old[spared..].iter().chain(new).map(|extent| extent.offset).min().unwrap_or(end)..end
}

#[cfg(test)]
mod tests {
    use rankfs_proto::block::{Block, BlockId, BlockName, Place};

    use super::*;

    fn block(span: Range<u64>) -> Extent {
        let length = (span.end - span.start) as u32;
        Extent {
            offset: span.start,
            data: Data::Block {
                block: Block::unreadable(BlockName { place: Place(1), id: BlockId(1) }, length),
                skip: 0,
                length,
            },
        }
    }

    #[test]
    fn a_growing_log_is_not_rewritten_from_its_start() {
        let (mut extents, mut rewritten) = (Vec::new(), 0);
        for start in (0..CHUNK_BYTES).step_by(4096) {
            let span = span_to_rewrite(&extents, &[block(start..start + 4096)]);
            rewritten += span.end - span.start;
            block(span).lay_over(&mut extents);
            assert!(extents.len() <= 11);
        }
        assert!(rewritten <= 6 * CHUNK_BYTES, "{rewritten} bytes");
    }

    #[test]
    fn a_hole_past_the_data_does_not_grow_the_file() {
        let hole = Extent { offset: 50, data: Data::Hole { length: 500 } };
        assert_eq!(span_to_rewrite(&[block(0..100)], &[hole]), 50..100);
    }
}
