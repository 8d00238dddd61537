//! Walking a range of rows in passes, a batch at a time, each after the last one's chores are done.

use rankfs_database::{Database, Key as RawKey, Value};
use rankfs_proto::Instant;

use crate::{ledger::Ledger, rows::Key};

pub struct Patrol {
    pub from: RawKey,
    pub to: RawKey,
    /// None once the pass has reached `to`.
    cursor: Option<RawKey>,
    starts: Instant,
    /// The last look got somewhere, so the next need not wait for an event.
    advanced: bool,
    found: bool,
    pub running: usize,
}

impl Patrol {
    pub fn new(from: RawKey, to: RawKey, starts: Instant) -> Patrol {
        Patrol { cursor: Some(from.clone()), from, to, starts, advanced: false, found: false, running: 0 }
    }

    pub fn restart(&mut self, starts: Instant) {
        (self.cursor, self.starts, self.advanced, self.found) =
            (Some(self.from.clone()), starts, self.found, false);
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
        if self.running > 0 {
            return None;
        }
        self.advanced = false;
        if now < self.starts || limit == 0 {
            return None;
        }
        let mut rows = Vec::new();
        if let Some(cursor) = &self.cursor {
            let scanned = db.scan(cursor, &self.to, |key, value| {
                rows.extend(Key::decode(key).map(|key| (key, Value::from_slice(value))));
                rows.len() < limit
            });
            self.cursor = scanned.ok()?;
            self.advanced = true;
        }
        Some(rows)
    }

    pub fn started(&mut self) {
        self.running += 1;
        self.noticed();
    }

    pub fn noticed(&mut self) {
        self.found = true;
    }

    /// Whether the pass found anything, once it and all its chores are over.
    pub fn end_of_pass(&self) -> Option<bool> {
        (self.cursor.is_none() && self.running == 0).then_some(self.found)
    }

    pub fn is_in_stride(&self) -> bool {
        self.advanced && self.running == 0
    }
}
