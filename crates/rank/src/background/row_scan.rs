//! Walking a range of rows in passes, a batch at a time, each after the last one's tasks are done.

use rankfs_database::{Database, Key as RawKey, Value};
use rankfs_namespace::rows::Key;
use rankfs_proto::Instant;

use crate::{
    context::Context,
    ledger::Ledger,
    tasks::{Batch, Goal, Work},
};

pub struct RowScan {
    pub from: RawKey,
    pub to: RawKey,
    /// None once the pass has reached `to`.
    cursor: Option<RawKey>,
    starts: Instant,
    /// The last look got somewhere, so the next need not wait for an event.
    advanced: bool,
    found: bool,
    batch: Batch,
}

impl RowScan {
    pub fn new(from: RawKey, to: RawKey, starts: Instant) -> RowScan {
        RowScan {
            cursor: Some(from.clone()),
            from,
            to,
            starts,
            advanced: false,
            found: false,
            batch: Batch::default(),
        }
    }

    pub fn restart(&mut self, starts: Instant) {
        (self.cursor, self.starts, self.advanced, self.found) =
            (Some(self.from.clone()), starts, self.found, false);
    }

    /// For when the next rows will not be asked for at once.
    pub fn rest(&mut self) {
        self.advanced = false;
    }

    pub fn hurry(&mut self, now: Instant) {
        self.starts = self.starts.min(now);
    }

    /// The next rows, if it is time for them. None are left at the end of a pass.
    pub fn next(
        &mut self,
        db: &mut Database<Ledger>,
        now: Instant,
        limit: usize,
    ) -> Option<Vec<(Key, Value)>> {
        if self.batch.is_running() {
            return None;
        }
        self.advanced = false;
        if now < self.starts || limit == 0 {
            return None;
        }
        let mut rows = Vec::new();
        if let Some(cursor) = &self.cursor {
            let scanned = db.scan_heads(cursor, &self.to, |key, value| {
                rows.extend(Key::decode(key).map(|key| (key, Value::from_slice(value))));
                rows.len() < limit
            });
            self.cursor = scanned.ok()?;
            self.advanced = true;
        }
        Some(rows)
    }

    /// Starts work that the next rows must wait for.
    pub fn start(&mut self, cx: &mut Context, work: Work) {
        self.noticed();
        cx.spawn(Goal::background(work, Some(self.batch.clone())));
    }

    pub fn noticed(&mut self) {
        self.found = true;
    }

    /// Whether the pass found anything, once it and all its tasks are over.
    pub fn end_of_pass(&self) -> Option<bool> {
        (self.cursor.is_none() && !self.batch.is_running()).then_some(self.found)
    }

    pub fn has_tasks(&self) -> bool {
        self.batch.is_running()
    }

    pub fn is_in_stride(&self) -> bool {
        self.advanced && !self.batch.is_running()
    }
}
