//! One opening's written bytes that are still gathering: those of one chunk, or those for the end of the file.

use std::ops::Range;

use bytes::Bytes;
use rankfs_proto::content::{Data, Extent, within};

use super::{Parts, Settings};

/// What keeping one more extent costs beside its bytes.
const EXTENT_COST: usize = 128;

#[derive(Default)]
pub struct Buffer {
    /// Sorted and inline. They share the callers' memory.
    extents: Vec<Extent>,
    /// Bytes that were written over count too, since a part of an allocation keeps all of it alive.
    written: usize,
    cost: usize,
}

impl Buffer {
    /// Returns the memory that this took.
    pub fn write(&mut self, offset: u64, data: Bytes) -> usize {
        let (length, before) = (data.len(), self.extents.len());
        Extent { offset, data: Data::Inline(data) }.lay_over(&mut self.extents);
        let cost = length + EXTENT_COST * self.extents.len().saturating_sub(before);
        self.written += length;
        self.cost += cost;
        cost
    }

    pub fn extents(&self) -> &[Extent] {
        &self.extents
    }

    pub fn end(&self) -> u64 {
        self.extents.last().map_or(0, Extent::end)
    }

    pub fn written(&self) -> usize {
        self.written
    }

    pub fn cost(&self) -> usize {
        self.cost
    }

    pub fn is_full(&self, settings: &Settings) -> bool {
        self.written >= settings.block_bytes || self.extents.len() >= 32 * usize::from(settings.room.extents)
    }
}

/// The runs of bytes in sorted extents, in groups that each make one block and fit in one commit.
pub fn groups(extents: &[Extent], settings: &Settings) -> Vec<Vec<Parts>> {
    let (mut groups, mut room) = (Vec::<Vec<Parts>>::new(), 0);
    for Range { mut start, end } in Parts::runs(extents).iter().map(Parts::range) {
        while start < end {
            if room == 0 || groups.last().is_some_and(|runs| runs.len() == settings.runs_in_a_commit()) {
                groups.push(Vec::new());
                room = settings.block_bytes as u64;
            }
            let run = start..end.min(start + room);
            (room, start) = (room - (run.end - run.start), run.end);
            let last = groups.last_mut().expect("one was just pushed");
            last.push(Parts::new(run.clone(), within(extents, run).collect()));
        }
    }
    groups
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn its_groups_hold_the_last_byte_written_at_each_offset(
            writes in prop::collection::vec((0..400u64, prop::collection::vec(any::<u8>(), 1..40)), 1..20),
        ) {
            let (mut buffer, mut model, settings) = (Buffer::default(), BTreeMap::new(), Settings::tiny());
            for (offset, data) in writes {
                buffer.write(offset, data.clone().into());
                model.extend((offset..).zip(data));
            }
            let groups = groups(buffer.extents(), &settings);
            for runs in &groups {
                prop_assert!(runs.len() <= settings.runs_in_a_commit());
                prop_assert!(runs.iter().map(Parts::length).sum::<usize>() <= settings.block_bytes);
            }
            let bytes = groups.concat().into_iter().flat_map(|run| run.range().zip(run.into_bytes()));
            prop_assert!(bytes.eq(model));
        }
    }
}
