//! A range of a file in memory, left in the parts that it came in, so that the machine copies nothing large.

use std::ops::Range;

use bytes::Bytes;
use rankfs_proto::content::{Data, Extent};

static ZEROS: [u8; 64 << 10] = [0; _];

#[derive(Clone, Debug)]
pub struct Parts {
    range: Range<u64>,
    /// Sorted, inline and inside the range. What they leave out is zeros.
    extents: Vec<Extent>,
}

impl Parts {
    pub(super) fn new(range: Range<u64>, extents: Vec<Extent>) -> Parts {
        Parts { range, extents }
    }

    /// One for each run of sorted extents that touch.
    pub(super) fn runs(extents: &[Extent]) -> Vec<Parts> {
        let runs = extents.chunk_by(|one, next| one.end() == next.offset);
        runs.map(|run| Parts::new(run[0].offset..run[run.len() - 1].end(), run.to_vec())).collect()
    }

    pub(super) fn range(&self) -> Range<u64> {
        self.range.clone()
    }

    pub(crate) fn length(&self) -> usize {
        (self.range.end - self.range.start) as usize
    }

    /// All the bytes, in order.
    pub(super) fn slices(&self) -> Vec<&[u8]> {
        let zeros = |gap: Range<u64>| {
            gap.clone().step_by(ZEROS.len()).map(move |at| &ZEROS[..ZEROS.len().min((gap.end - at) as usize)])
        };
        let (mut slices, mut at) = (Vec::new(), self.range.start);
        for extent in &self.extents {
            if let Data::Inline(bytes) = &extent.data {
                slices.extend(zeros(at..extent.offset).chain([&bytes[..]]));
                at = extent.end();
            }
        }
        slices.extend(zeros(at..self.range.end));
        slices
    }

    /// It copies, unless there is just one part.
    pub fn into_bytes(self) -> Bytes {
        match &self.extents[..] {
            [Extent { data: Data::Inline(bytes), .. }] if bytes.len() == self.length() => bytes.clone(),
            _ => self.slices().concat().into(),
        }
    }
}
