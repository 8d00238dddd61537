//! Sorting in bounded memory, through temporary files.

use std::{borrow::Cow, convert::Infallible};

use anyhow::{Context, Result};
use serde::{Serialize, de::DeserializeOwned};

/// For each sort.
const SORT_MEMORY: usize = 128 << 20;
const NO_ROOM: &str =
    "cannot write temporary files: point TMPDIR at a folder with 500 bytes free for each entry";

/// Takes records in any order, and gives them back by key.
pub struct ExternalSort(grenad::Sorter<Together>);

impl ExternalSort {
    pub fn new() -> ExternalSort {
        let mut builder = grenad::Sorter::builder(Together);
        builder.dump_threshold(SORT_MEMORY).max_nb_chunks(500);
        ExternalSort(builder.build())
    }

    pub fn put(&mut self, key: &[u8], record: &impl Serialize) -> Result<()> {
        self.0.insert(key, postcard::to_stdvec(record)?).context(NO_ROOM)
    }

    /// Visits each key once, with all its records.
    pub fn drain<T: DeserializeOwned>(
        self,
        mut visit: impl FnMut(&[u8], Vec<T>) -> Result<()>,
    ) -> Result<()> {
        let mut groups = self.0.into_stream_merger_iter().context(NO_ROOM)?;
        while let Some((key, mut rest)) = groups.next()? {
            let mut records = Vec::new();
            while !rest.is_empty() {
                let record;
                (record, rest) = postcard::take_from_bytes(rest)?;
                records.push(record);
            }
            visit(key, records)?;
        }
        Ok(())
    }
}

struct Together;

impl grenad::MergeFunction for Together {
    type Error = Infallible;

    fn merge<'a>(&self, _: &[u8], records: &[Cow<'a, [u8]>]) -> Result<Cow<'a, [u8]>, Infallible> {
        Ok(records.concat().into())
    }
}
