//! Copying a file's bytes, and comparing a copy with its original.

use std::{ops::Range, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use rankfs_client::file::{File, Files, Region};
use rankfs_proto::{Caller, content::CHUNK_BYTES, ops::SetAttr};
use tokio::task::spawn_blocking;
use xxhash_rust::xxh3::xxh3_128;

use super::{
    source::{Contents, Original},
    tally::Tally,
};

/// A run of an original's bytes. With these a copy can be verified without reading the source again.
struct Run {
    bytes: Range<u64>,
    hash: u128,
}

/// Fills an empty file, and reads it back from the cluster.
pub async fn copy(files: &Files, original: &Arc<Original>, file: &File, tally: &Tally) -> Result<()> {
    let runs = read(original, Some((file, tally))).await?;
    file.flush().await.context("cannot write its copy")?;
    let size = original.core.size;
    if runs.last().map_or(0, |run| run.bytes.end) < size {
        files
            .setattr(&Caller::root(), file.handle(), SetAttr { size: Some(size), ..SetAttr::default() })
            .await?;
    }
    let is_right = has_only(file, &runs, size).await.context("cannot read its copy back")?;
    ensure!(is_right, "its copy reads back differently");
    // One that ended later would move the version on from its stamp. Only a file with very many holes has any.
    while files.is_compacting(file.handle()) {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    Ok(())
}

/// For a file of the original's size. One that cannot be read is not the same.
pub async fn is_the_same(original: &Arc<Original>, file: &File) -> Result<bool> {
    Ok(has_only(file, &read(original, None).await?, original.core.size).await.unwrap_or(false))
}

async fn read(original: &Arc<Original>, copy: Option<(&File, &Tally)>) -> Result<Vec<Run>> {
    let (mut all, mut open) = (Vec::new(), None::<Contents>);
    while !open.as_ref().map_or(original.core.size == 0, Contents::has_ended) {
        let original = original.clone();
        let next = spawn_blocking(move || {
            let mut contents = open.map_or_else(|| original.contents(), Ok)?;
            let hashed = |(offset, bytes): (u64, Bytes)| (offset, xxh3_128(&bytes), bytes);
            let runs: Vec<_> = contents.next_runs()?.into_iter().map(hashed).collect();
            anyhow::Ok((contents, runs))
        });
        let (contents, runs) = next.await?.context("cannot read it")?;
        open = Some(contents);
        for (offset, hash, bytes) in runs {
            let length = bytes.len() as u64;
            all.push(Run { bytes: offset..offset + length, hash });
            if let Some((file, tally)) = copy {
                file.write_as(None, Some(offset), bytes).await.context("cannot write its copy")?;
                tally.add(|totals| totals.stored_bytes += length);
            }
        }
    }
    Ok(all)
}

/// Whether the file has these runs, and zeros around them.
async fn has_only(file: &File, runs: &[Run], size: u64) -> Result<bool> {
    let mut end = 0;
    for Run { bytes, hash } in runs {
        if !has_zeros(file, end..bytes.start).await?
            || xxh3_128(&file.read(bytes.start, (bytes.end - bytes.start) as usize).await?) != *hash
        {
            return Ok(false);
        }
        end = bytes.end;
    }
    has_zeros(file, end..size).await
}

async fn has_zeros(file: &File, mut range: Range<u64>) -> Result<bool> {
    while !range.is_empty()
        && let Some(start) = file.seek(Region::Data, range.start).await?.filter(|&start| start < range.end)
    {
        let length = CHUNK_BYTES.min(range.end - start);
        if file.read(start, length as usize).await?.iter().any(|&byte| byte != 0) {
            return Ok(false);
        }
        range.start = start + length;
    }
    Ok(true)
}
