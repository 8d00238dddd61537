//! Point reads and scans. Both see records that are not yet durable.

use bumpalo::Bump;

use super::Database;
use crate::{
    Cold, Key, Ledger,
    format::{
        filter::Hashed,
        merge::{Keyed, Merge},
        row::successor,
    },
    rows::Rows,
    table::Step,
};

impl<L: Ledger> Database<L> {
    #[inline]
    pub fn get(&mut self, key: &[u8]) -> Result<Option<&[u8]>, Cold> {
        let key = Hashed::new(key);
        if let Some(hit) = self.row_cache.find(key) {
            return Ok(self.row_cache.value(hit));
        }
        let value = match self.memtable.get(key) {
            Some(newest) => newest.value,
            None => self.rows.get(key)?,
        };
        self.row_cache.set(key, value);
        Ok(value)
    }

    /// Visits the live rows of `from..to` in order, until `visit` returns false or a bound on work is
    /// reached. Returns where to resume, which is after the last row visited, or `None` at the end. It
    /// fails only if it could make no progress at all.
    pub fn scan(
        &mut self,
        from: &[u8],
        to: &[u8],
        mut visit: impl FnMut(&[u8], &[u8]) -> bool,
    ) -> Result<Option<Key>, Cold> {
        self.memtable.sort();
        let Rows { recent, tables, fetcher, .. } = &mut self.rows;
        let keys = Bump::new();
        let mut sources: Vec<Box<dyn Iterator<Item = Step>>> =
            vec![Box::new(self.memtable.rows_from(from).map(Step::Row))];
        sources.extend(recent.newest_first().map(|rows| Box::new(rows.rows_from(from).map(Step::Row)) as _));
        let (keys, now) = (&keys, tables.tick);
        sources.extend(tables.onwards_from(from).map(|layer| {
            Box::new(layer.iter().flat_map(move |table| table.steps_from(from, now, keys))) as _
        }));
        let mut steps = Merge::new(sources);
        let mut work = 0;
        while let Some((step, hidden)) = steps.next_version().filter(|(step, _)| step.key() < to) {
            work += 1;
            let is_dead = hidden || matches!(step, Step::Row(row) if row.value.is_none());
            self.compactions.stepped_over += u64::from(is_dead);
            match step {
                // A newer layer has already spoken for this key, but not for those after it.
                Step::Gap(key, _) if hidden => return Ok(Some(successor(key))),
                Step::Gap(key, cold) => {
                    fetcher.want(cold, tables.tick);
                    if key > from {
                        return Ok(Some(key.into()));
                    }
                    // Other layers that lack their first block are fetched at the same time.
                    while let Some((other, true)) = steps.next_version() {
                        if let Step::Gap(_, cold) = other {
                            fetcher.want(cold, tables.tick);
                        }
                    }
                    return Err(cold);
                }
                Step::Row(_) if hidden => {}
                Step::Row(row) if work > self.tuning.scan_rows.max(1) => return Ok(Some(row.key.into())),
                Step::Row(row) => {
                    if row.value.is_some_and(|value| !visit(row.key, value)) {
                        return Ok(Some(successor(row.key)));
                    }
                }
            }
        }
        Ok(None)
    }
}
