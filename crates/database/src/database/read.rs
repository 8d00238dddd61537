//! Point reads and scans. Both see records that are not yet durable.

use bumpalo::Bump;

use super::Database;
use crate::{
    Key, Ledger, Miss,
    format::{
        filter::Hashed,
        merge::{Keyed, Merge},
        row::{Kept, successor},
    },
    memory::Memtable,
    pack::{PageCache, Pointer},
    rows::Rows,
    table::{Step, Tick},
};

/// How much of each value is wanted.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Wanted {
    Whole,
    /// It may lack its tail, and no pack is read.
    Head,
}

impl<L: Ledger> Database<L> {
    #[inline]
    pub fn get(&mut self, key: &[u8]) -> Result<Option<&[u8]>, Miss> {
        self.get_for(key, Wanted::Whole)
    }

    /// A hint that the row is about to be read or written.
    pub fn prefetch(&self, key: &[u8]) {
        self.row_cache.prefetch(Hashed::new(key));
    }

    /// Whether it is among the newest rows. Asking also brings in the memory that a write of it needs.
    pub fn is_in_memtable(&self, key: &[u8]) -> bool {
        self.memtable.get(Hashed::new(key)).is_some()
    }

    /// The row, if it exists and has been used lately.
    pub fn get_if_recent(&self, key: &[u8]) -> Option<&[u8]> {
        self.row_cache.value(self.row_cache.find(Hashed::new(key))?)
    }

    /// Like `get`, but it reads no pack. So the value may lack its tail.
    pub fn get_head(&mut self, key: &[u8]) -> Result<Option<&[u8]>, Miss> {
        self.get_for(key, Wanted::Head)
    }

    /// Visits the live rows of `from..to` in order, until `visit` returns false or a bound on work is
    /// reached. Returns where to resume, which is after the last row visited, or `None` at the end. It
    /// fails only if it could make no progress at all.
    pub fn scan(
        &mut self,
        from: &[u8],
        to: &[u8],
        visit: impl FnMut(&[u8], &[u8]) -> bool,
    ) -> Result<Option<Key>, Miss> {
        self.scan_for(Wanted::Whole, from, to, visit)
    }

    /// Like `scan`, but it reads no pack. So any value may lack its tail.
    pub fn scan_heads(
        &mut self,
        from: &[u8],
        to: &[u8],
        visit: impl FnMut(&[u8], &[u8]) -> bool,
    ) -> Result<Option<Key>, Miss> {
        self.scan_for(Wanted::Head, from, to, visit)
    }

    #[inline]
    fn get_for(&mut self, key: &[u8], wanted: Wanted) -> Result<Option<&[u8]>, Miss> {
        let (key, now) = (Hashed::new(key), self.rows.tables.tick);
        if let Some(hit) = self.row_cache.find(key) {
            return Ok(self.row_cache.value(hit));
        }
        let kept = match self.memtable.get(key) {
            Some(newest) => newest.kept(),
            None => self.rows.get(key)?,
        };
        let value = match kept {
            None => None,
            Some(Kept::Whole(value)) => Some(value),
            Some(packed) => return wanted.of(key.key, packed, &mut self.packs.cache, now).map(Some),
        };
        self.row_cache.set(key, value);
        Ok(value)
    }

    pub fn scan_for(
        &mut self,
        wanted: Wanted,
        from: &[u8],
        to: &[u8],
        visit: impl FnMut(&[u8], &[u8]) -> bool,
    ) -> Result<Option<Key>, Miss> {
        self.memtable.sort();
        let source = Source {
            memtable: Some(&self.memtable),
            rows: &mut self.rows,
            pages: &mut self.packs.cache,
            most_rows: self.tuning.scan_rows,
            stepped_over: &mut self.compactions.stepped_over,
        };
        source.scan(wanted, from, to, visit)
    }
}

/// What a scan reads: the rank's rows, or a snapshot's.
pub(super) struct Source<'a> {
    /// Sorted.
    pub memtable: Option<&'a Memtable>,
    pub rows: &'a mut Rows,
    pub pages: &'a mut PageCache,
    pub most_rows: usize,
    /// Counts the dead rows.
    pub stepped_over: &'a mut u64,
}

impl Source<'_> {
    pub fn scan(
        self,
        wanted: Wanted,
        from: &[u8],
        to: &[u8],
        mut visit: impl FnMut(&[u8], &[u8]) -> bool,
    ) -> Result<Option<Key>, Miss> {
        let Rows { recent, tables, fetcher, .. } = self.rows;
        let keys = Bump::new();
        let mut sources: Vec<Box<dyn Iterator<Item = Step>>> =
            Vec::from_iter(self.memtable.map(|rows| Box::new(rows.rows_from(from).map(Step::Row)) as _));
        sources.extend(
            recent
                .newest_first_within(from, to)
                .map(|rows| Box::new(rows.rows_from(from).map(Step::Row)) as _),
        );
        let (keys, now) = (&keys, tables.tick);
        sources.extend(tables.onwards_from(from).map(|layer| {
            Box::new(layer.iter().flat_map(move |table| table.steps_from(from, now, keys))) as _
        }));
        let mut steps = Merge::new(sources);
        let mut work = 0;
        while let Some((step, hidden)) = steps.next_version().filter(|(step, _)| step.key() < to) {
            work += 1;
            let is_dead = hidden || matches!(step, Step::Row(row) if row.value.is_none());
            *self.stepped_over += u64::from(is_dead);
            match step {
                // A newer layer has already spoken for this key, but not for those after it.
                Step::Gap(key, _) if hidden => return Ok(Some(successor(key))),
                Step::Gap(key, cold) => {
                    let miss = fetcher.want(cold, tables.tick);
                    if key > from {
                        return Ok(Some(key.into()));
                    }
                    // Other layers that lack their first block are fetched at the same time.
                    while let Some((other, true)) = steps.next_version() {
                        if let Step::Gap(_, cold) = other {
                            fetcher.want(cold, tables.tick);
                        }
                    }
                    return Err(miss);
                }
                Step::Row(_) if hidden => {}
                Step::Row(row) if work > self.most_rows.max(1) => return Ok(Some(row.key.into())),
                Step::Row(row) => {
                    let Some(kept) = row.kept() else { continue };
                    let value = match wanted.of(row.key, kept, self.pages, now) {
                        Ok(value) => value,
                        Err(_) if row.key > from => return Ok(Some(row.key.into())),
                        Err(miss) => return Err(miss),
                    };
                    if !visit(row.key, value) {
                        return Ok(Some(successor(row.key)));
                    }
                }
            }
        }
        Ok(None)
    }
}

impl Wanted {
    /// That much of a row's value.
    pub(super) fn of<'a>(
        self,
        key: &[u8],
        kept: Kept<'a>,
        pages: &'a mut PageCache,
        now: Tick,
    ) -> Result<&'a [u8], Miss> {
        match (kept, self) {
            (Kept::Whole(value), _) => Ok(value),
            (Kept::Packed(packed), Wanted::Whole) => pages.whole(key, packed, now),
            (Kept::Packed(packed), Wanted::Head) => {
                Pointer::split(packed).map(|(_, head)| head).ok_or(Miss::Damaged)
            }
        }
    }
}
