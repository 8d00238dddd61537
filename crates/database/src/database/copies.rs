//! Records for witnesses: a holder hands out copies as it commits, and a successor commits those that the journal lacks.

use rankfs_proto::witness::Records;

use super::Database;
use crate::{
    Halt, Key, Ledger, Value,
    journal::frame::{self, Item},
};

/// Why a witness's records cannot continue a journal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum UnusableTail {
    #[error("it begins after the journal's end, so the store has lost records that it had acknowledged")]
    Gap,
    #[error("it is malformed")]
    Malformed,
}

impl<L: Ledger> Database<L> {
    pub fn start_copying(&mut self) {
        self.journal.unsent.start_copying();
    }

    /// The records that were committed since the last call, or since the copying started.
    pub fn take_copies(&mut self) -> Option<Records> {
        // A successor must not adopt the record that has stopped this holder.
        self.journal.unsent.take_copies().filter(|_| !matches!(self.halt, Some(Halt::Damaged(_))))
    }

    /// Commits those of a predecessor's records that lie beyond the journal's end, under the numbers that they had, and
    /// returns how many. Nothing else may have been committed since the takeover. On an error it commits none, and
    /// a gap halts the database.
    pub fn adopt(&mut self, tail: &Records) -> Result<usize, UnusableTail> {
        let Some(known) = self.submitted().checked_sub(tail.after) else {
            self.witnessed = tail.after;
            let loss = self.journal.durable.falls_short(&self.objects, tail.after);
            self.halt = Some(Halt::Damaged(loss.to_string()));
            return Err(UnusableTail::Gap);
        };
        let (mut records, mut rows, mut edits) = (Vec::new(), Vec::new(), Vec::new());
        let decoded = frame::visit::<L::Edit>(&tail.bytes, |item| match item {
            Item::Row(row) => rows.push((Key::from(row.key), row.value.map(Value::from))),
            Item::Edit(edit) => edits.push(edit),
            Item::EndOfRecord => records.push((std::mem::take(&mut rows), std::mem::take(&mut edits))),
        });
        if decoded.is_err() || tail.last.checked_sub(tail.after) != Some(records.len() as u64) {
            return Err(UnusableTail::Malformed);
        }
        let missing = records.into_iter().skip(known as usize);
        Ok(missing.map(|(rows, edits)| self.commit(rows, edits)).count())
    }
}
