//! All the rows that no longer change, which a follower builds up and a database inherits.

use crate::{
    Miss, Tuning,
    format::{filter::Hashed, row::Kept},
    manifest::Manifest,
    memory::Recent,
    table::{Fetcher, Sample, Tables},
    work::Trash,
};

pub struct Rows {
    pub recent: Recent,
    pub tables: Tables,
    pub sample: Sample,
    pub fetcher: Fetcher,
    pub trash: Trash,
}

impl Rows {
    pub fn new(tuning: &Tuning) -> Rows {
        let tables = Tables::new(tuning.cache_bytes);
        Rows {
            recent: Recent::default(),
            tables,
            sample: Sample::default(),
            fetcher: Fetcher::default(),
            trash: Trash::default(),
        }
    }

    #[inline]
    pub fn get(&mut self, key: Hashed) -> Result<Option<Kept<'_>>, Miss> {
        if let Some(row) = self.recent.get(key) {
            return Ok(row.kept());
        }
        let (now, mut first_miss) = (self.tables.tick, None);
        // After a miss it goes on, so that what older layers lack is fetched at the same time.
        for table in self.tables.onwards_from(key.key).filter_map(<[_]>::first) {
            match table.get(key, now) {
                Ok(None) => {}
                Ok(Some(value)) => return first_miss.map_or(Ok(value), Err),
                Err(_) if table.skip(key.key) != key.key => {}
                Err(cold) => first_miss = first_miss.or(Some(self.fetcher.want(cold, now))),
            }
        }
        first_miss.map_or(Ok(None), Err)
    }

    /// Whether what is in memory shows that the key has no live row.
    pub fn knows_absent(&self, key: Hashed) -> bool {
        if let Some(row) = self.recent.get(key) {
            return row.value.is_none();
        }
        let tables = self.tables.onwards_from(key.key).filter_map(<[_]>::first);
        let newest = tables.map(|table| table.get(key, self.tables.tick)).find(|found| *found != Ok(None));
        newest.is_none_or(|found| found == Ok(Some(None)))
    }

    pub fn adopt(&mut self, manifest: &Manifest) {
        self.recent.forget_through(manifest.checkpoint.position.seq, &mut self.trash);
        self.tables.adopt(&manifest.tables, &mut self.trash);
        self.sample = manifest.sample.clone();
        self.fetcher.warm_like(manifest, &self.tables);
    }

    /// For when the running jobs have been disowned.
    pub fn forget_jobs(&mut self) {
        self.recent.merging = false;
        self.fetcher.restart();
    }
}
