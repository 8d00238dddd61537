//! The last read of each file that the jobs have left.

use std::{collections::BTreeSet, path::Path};

use anyhow::Result;
use futures::{StreamExt, stream};
use rankfs_client::{
    Error, Paths,
    file::{Access, Files},
};
use rankfs_proto::Errno;

use super::{FileCall, Run, file::Opening, stamp::Decoder};
use crate::history::{Event, History, Recorder};

const FILES_AT_ONCE: usize = 16;
const PIECE: usize = 1 << 20;

pub async fn read_every_file(paths: &Paths, history: &Path, recorder: &Recorder) -> Result<()> {
    let files = Files::new(paths.client().clone());
    let (mut opened, mut removed) = (BTreeSet::new(), BTreeSet::new());
    for (_, _, event) in History::load(history)?.events() {
        match event {
            Event::FileCall { call: FileCall::Open(path), .. } => _ = opened.insert(path.clone()),
            Event::Removing(path) => _ = removed.insert(path.clone()),
            _ => {}
        }
    }
    let read = async |path: &String| {
        let opening = Opening::new(recorder);
        opening.record(FileCall::Open(path.clone()), || Ok(()));
        let id = opening.begin(FileCall::Read);
        opening.end(id, read_whole(paths, &files, path).await);
    };
    stream::iter(opened.difference(&removed)).for_each_concurrent(FILES_AT_ONCE, read).await;
    Ok(())
}

/// A missing file counts as an empty one.
async fn read_whole(paths: &Paths, files: &Files, path: &str) -> Result<Vec<Run>> {
    let handle = match paths.resolve(path, false).await {
        Err(Error::Errno(Errno::NotFound)) => return Ok(Vec::new()),
        found => found?.handle,
    };
    let (file, _) = files.open(paths.caller(), handle, Access { read: true, ..Access::default() }).await?;
    let (mut decoder, mut at) = (Decoder::default(), 0);
    loop {
        let piece = file.read(at, PIECE).await?;
        if piece.is_empty() {
            return Ok(decoder.finish());
        }
        decoder.feed(&piece);
        at += piece.len() as u64;
    }
}
