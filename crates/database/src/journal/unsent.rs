//! Encoded records that no frame holds yet, divided into batches that each fit one frame.

use std::collections::VecDeque;

use bytes::BytesMut;
use rankfs_proto::witness::Records;
use serde::Serialize;

use super::frame;
use crate::{Seq, format::row::Row};

pub struct Unsent {
    /// A batch ends with the record that takes it past this.
    batch_bytes: usize,
    /// Each with its last record.
    full: VecDeque<(Vec<u8>, Seq)>,
    full_bytes: usize,
    open: Vec<u8>,
    /// Where in `open` the record that is being made begins.
    record_start: usize,
    last: Seq,
    /// Of the records after this one, once somebody has asked for copies.
    copies: Option<(Seq, BytesMut)>,
}

impl Unsent {
    pub fn new(last: Seq, batch_bytes: usize) -> Unsent {
        Unsent {
            batch_bytes,
            full: VecDeque::new(),
            full_bytes: 0,
            open: Vec::new(),
            record_start: 0,
            last,
            copies: None,
        }
    }

    #[inline]
    pub fn put_row(&mut self, row: Row) {
        frame::put_row(&mut self.open, row);
    }

    pub fn put_edit(&mut self, edit: &impl Serialize) {
        frame::put_edit(&mut self.open, edit);
    }

    pub fn end_record(&mut self) {
        frame::end_record(&mut self.open);
        self.last += 1;
        if let Some((_, copies)) = &mut self.copies {
            copies.extend_from_slice(&self.open[self.record_start..]);
        }
        if self.open.len() >= self.batch_bytes {
            self.full_bytes += self.open.len();
            self.full.push_back((std::mem::take(&mut self.open), self.last));
        }
        self.record_start = self.open.len();
    }

    pub fn start_copying(&mut self) {
        self.copies = Some((self.last, BytesMut::new()));
    }

    pub fn take_copies(&mut self) -> Option<Records> {
        let (taken, copies) = self.copies.as_mut()?;
        let after = std::mem::replace(taken, self.last);
        (after < self.last).then(|| Records { after, last: self.last, bytes: copies.split().freeze() })
    }

    /// The last record that was ended, whether it is still here or not.
    pub fn last(&self) -> Seq {
        self.last
    }

    pub fn bytes(&self) -> usize {
        self.full_bytes + self.open.len()
    }

    /// The oldest batch and its last record. It is empty if all are.
    pub fn first_batch(&self) -> (&[u8], Seq) {
        self.full.front().map_or((&self.open, self.last), |(batch, last)| (batch, *last))
    }

    pub fn drop_first_batch(&mut self) {
        match self.full.pop_front() {
            Some((batch, _)) => self.full_bytes -= batch.len(),
            None => {
                self.open.clear();
                self.record_start = 0;
            }
        }
    }
}
