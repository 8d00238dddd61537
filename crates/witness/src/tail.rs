//! The latest records of a journal, as far back as the last that is known to be durable.

use std::collections::VecDeque;

use rankfs_proto::{message::MAX_MESSAGE_BYTES, witness::Records};

use crate::Seq;

/// A witness keeps no more than this of one stream, so a tail always fits one message.
pub const MAX_TAIL_BYTES: usize = MAX_MESSAGE_BYTES - (1 << 10);

#[derive(Default)]
pub struct Tail {
    /// Each follows the one before.
    batches: VecDeque<Records>,
    bytes: usize,
    last: Seq,
}

impl Tail {
    pub fn push(&mut self, records: Records) {
        if records.after != self.last {
            *self = Tail::default();
        }
        self.bytes += records.bytes.len();
        self.last = records.last;
        self.batches.push_back(records);
    }

    pub fn forget_through(&mut self, durable: Seq) {
        while let Some(batch) = self.batches.front().filter(|batch| batch.last <= durable) {
            self.bytes -= batch.bytes.len();
            self.batches.pop_front();
        }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// The last record that it was given, whether it still has it or not.
    pub fn last(&self) -> Seq {
        self.last
    }

    /// From the first batch that goes beyond `seq`, to the end. If it has forgotten some of them, the result says so
    /// by where it begins.
    pub fn beyond(&self, seq: Seq) -> Records {
        let batches = self.batches.range(self.batches.partition_point(|batch| batch.last <= seq)..);
        match batches.clone().next() {
            None => Records { after: self.last, last: self.last, ..Records::default() },
            Some(only) if batches.len() == 1 => only.clone(),
            Some(first) => {
                let bytes = batches.map(|batch| &batch.bytes[..]).collect::<Vec<_>>().concat();
                Records { after: first.after, last: self.last, bytes: bytes.into() }
            }
        }
    }
}
