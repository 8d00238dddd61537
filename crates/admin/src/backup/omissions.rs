//! The blocks that a restore could not give the data pool, because its backup had left their files out.
//!
//! Nothing else tells them from lost ones, and a repair would remove their files or put zeros in their place. The lists are in
//! the data pool, since they are true for as long as that pool lasts, whatever is restored into it later.

use anyhow::{Context, Result};
use futures::executor::block_on;
use itertools::Itertools;
use rankfs_proto::ids::Generation;
use rankfs_store::{SharedStore, StoreError, overwrite, version_if_any};
use xxhash_rust::xxh3::xxh3_64;

use super::named::{Named, block_called};

/// That makes an object of 10 MiB at most.
const WORDS_PER_LIST: usize = 1 << 19;

/// Listing the data pool would take hours, so each restore's lists are numbered from zero.
fn object(generation: u8, number: usize) -> String {
    format!("left-out.{generation}.{number}")
}

pub fn store(data: &SharedStore, generation: Generation, blocks: &Named) -> Result<()> {
    for (number, words) in blocks.words().chunks(WORDS_PER_LIST).into_iter().enumerate() {
        let (name, mut bytes) = (object(generation.0, number), postcard::to_stdvec(&words.collect_vec())?);
        bytes.extend(xxh3_64(&bytes).to_le_bytes());
        block_on(async { overwrite(data, &name, version_if_any(data, &name).await?, 0, bytes.into()).await })
            .with_context(|| format!("cannot write {name} to the data pool"))?;
    }
    Ok(())
}

pub fn has(omitted: &Named, object: &str) -> bool {
    block_called(object).is_some_and(|block| omitted.has(block.id))
}

/// Those of all restores so far.
pub fn load(data: &SharedStore) -> Result<Named> {
    let mut blocks = Named::default();
    for generation in 1..=Generation::LAST.0 {
        for name in (0..).map(|number| object(generation, number)) {
            let bytes = match block_on(data.load(&name)) {
                Err(StoreError::Missing) => break,
                Err(StoreError::Damaged(_)) => Default::default(),
                loaded => loaded.with_context(|| format!("cannot read {name} from the data pool"))?.0,
            };
            let sound = bytes.split_last_chunk().filter(|(body, hash)| xxh3_64(body).to_le_bytes() == **hash);
            let words = sound.and_then(|(body, _)| postcard::from_bytes::<Vec<_>>(body).ok());
            blocks.add_words(words.with_context(|| {
                format!(
                    "{name} in the data pool is damaged, and says what a restored backup had left out: remove the trees \
                     that were left out, and then that object"
                )
            })?);
        }
    }
    Ok(blocks)
}
