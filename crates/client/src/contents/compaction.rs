//! Rewriting a crowded part of one chunk as one block.
//!
//! It runs beside the file's commits. The rank replaces only those extents that are still as they were read, so it
//! conflicts with nothing, and never changes what the file holds. If what is left would make no room, it replaces nothing.
//! A writer waits for a compaction only if the chunk has no room left.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use rankfs_proto::{
    Core, Errno, Ino, Instant, RankId,
    content::{CHUNK_BYTES, Data, Extent, within},
    mark,
    ops::{Change, SetTime, Write, WriteKind},
};

use super::{
    Contents, Parts, Settings,
    backlog::{LAST_CHUNK, Load},
    fetcher::{Gathered, Reader},
    outbox::{Purpose, new_attr},
    reservations::{Reserved, Taker},
    shares::Share,
};
use crate::{Error, Read, Value, machine::ClientMachine};

/// One file's compactions, of which one runs at a time.
#[derive(Default)]
pub struct Compactor {
    /// What this client has added to each chunk since it last looked.
    added: BTreeMap<u64, Load>,
    /// Chunks that may be getting crowded.
    advised: BTreeSet<u64>,
    /// Chunks that a refused change waits for.
    needed: BTreeSet<u64>,
    /// The line that it is in.
    line: Option<RankId>,
    running: Option<Compaction>,
    /// The version at which a block could not be read. That is damage only if the file stays at it.
    unreadable_at: Option<u64>,
    /// Why the last needed one failed.
    failure: Option<Errno>,
}

struct Compaction {
    /// It may be [`LAST_CHUNK`], until the size is known.
    chunk: u64,
    needed: bool,
    stage: Stage,
}

enum Stage {
    AskingSize,
    AskingExtents,
    Fetching { version: u64, read: Vec<Extent>, spans: Vec<Range<u64>> },
    Fetched { read: Vec<Extent>, runs: Vec<Parts> },
    Uploading { read: Vec<Extent> },
    Committing(Reserved),
}

impl Compactor {
    pub fn is_idle(&self) -> bool {
        self.line.is_none() && self.advised.is_empty() && self.needed.is_empty()
    }

    pub fn is_needed(&self) -> bool {
        !self.needed.is_empty() || self.running.as_ref().is_some_and(|running| running.needed)
    }

    pub fn need(&mut self, chunks: impl IntoIterator<Item = u64>) {
        self.failure = None;
        self.needed.extend(chunks);
    }

    pub fn failure(&self) -> Option<Errno> {
        self.failure
    }

    /// For a commit that has made the file `core`.
    pub fn note_load(&mut self, chunk: u64, load: Load, core: Core, settings: &Settings) {
        let (step, written) = (u64::from(settings.room.inline_bytes) / 2, load.inline_bytes as u64);
        let stays_inline = settings.is_small(core.size)
            && (core.version <= settings.small_file_commits || 2 * written >= core.size);
        // A log that is opened for each line leaves nothing in `added`, so its size must tell.
        let has_grown_a_step = settings.is_small(core.size) && core.size % step < written;
        let load = if stays_inline { Load { inline_bytes: 0, ..load } } else { load };
        let added = self.added.remove(&chunk).unwrap_or_default().plus(load);
        if added.extents >= settings.runs_in_a_commit()
            || added.inline_bytes as u64 >= step
            || (has_grown_a_step && !stays_inline)
        {
            mark!("contents: a chunk is compacted before it is full");
            self.advised.insert(chunk);
        } else {
            self.added.insert(chunk, added);
        }
        // A chunk that is forgotten is still compacted once it is full.
        if self.added.len() > settings.file_pieces {
            self.added.pop_first();
        }
        if self.advised.len() > settings.file_pieces {
            self.advised.pop_first();
        }
    }
}

impl Contents {
    pub fn is_compacting(&self, ino: Ino) -> bool {
        self.files.get(&ino).is_some_and(|file| !file.compactor.is_idle())
    }

    pub(super) fn queue_compaction(&mut self, ino: Ino) {
        let file = self.files.get_mut(&ino).expect("the caller has found it");
        if file.compactor.line.is_none() && !file.compactor.is_idle() {
            let rank = *file.compactor.line.insert(file.handle.rank);
            self.compacting.entry(rank).or_default().push(ino);
        }
    }

    /// Starts those whose turn has come, and uploads for those that have their bytes.
    pub(super) fn advance_compactions(&mut self, client: &mut ClientMachine) {
        let turns = self.compacting.values().flat_map(|line| line.iter().take(self.settings.compactions));
        for ino in turns.copied().collect::<Vec<_>>() {
            let file = self.files.get_mut(&ino).expect("a file lasts as long as its work");
            let compactor = &mut file.compactor;
            match &mut compactor.running {
                None => {
                    let needed = !compactor.needed.is_empty();
                    let chunks = if needed { &mut compactor.needed } else { &mut compactor.advised };
                    let chunk = chunks.pop_first().expect("it is in line for a chunk");
                    compactor.running = Some(Compaction { chunk, needed, stage: Stage::AskingSize });
                    self.ask_about_chunk(ino, chunk);
                }
                Some(Compaction { stage: Stage::Fetched { read, runs }, .. })
                    if self.uploads.admits(file.share) =>
                {
                    match self.reservations.take(
                        (client, &mut self.outbox),
                        Share { rank: file.handle.rank, ..file.share },
                        1,
                        Taker::Compaction,
                    ) {
                        Ok(None) => {}
                        Ok(Some(reserved)) => {
                            let (read, runs, share) =
                                (std::mem::take(read), std::mem::take(runs), file.share);
                            self.compaction(ino).stage = Stage::Uploading { read };
                            self.upload(ino, None, share, reserved, vec![runs]);
                        }
                        Err(errno) => self.end_compaction(ino, Err(errno)),
                    }
                }
                Some(_) => {}
            }
        }
    }

    fn ask_about_chunk(&mut self, ino: Ino, chunk: u64) {
        let file = &self.files[&ino];
        let (stage, read) = match chunk {
            LAST_CHUNK => (Stage::AskingSize, Read::Core { node: file.handle }),
            _ => (Stage::AskingExtents, Read::Extents { file: file.handle, first_chunk: chunk }),
        };
        self.outbox.read(Purpose::Compaction(ino), &file.writer, read);
        let compaction = self.compaction(ino);
        (compaction.chunk, compaction.stage) = (chunk, stage);
    }

    pub(super) fn on_compaction_answer(
        &mut self,
        client: &mut ClientMachine,
        ino: Ino,
        answer: Result<Value, Error>,
    ) {
        match (std::mem::replace(&mut self.compaction(ino).stage, Stage::AskingSize), answer) {
            (Stage::AskingSize, Ok(Value::Core(core))) => self.ask_about_chunk(ino, core.size / CHUNK_BYTES),
            (Stage::AskingExtents, Ok(Value::Extents(found))) => {
                self.fetch_to_compact(ino, found.core, &found.extents)
            }
            (Stage::Committing(reserved), answer) => {
                // It need not have moved the ctime.
                let outcome = new_attr(answer).map(|attr| self.woken(ino).on_changed(Instant(0), attr));
                match outcome {
                    Ok(()) => self.reservations.on_used(client, reserved.held()),
                    Err(_) => self.reservations.release(&mut self.outbox, reserved),
                }
                // Nothing is lost with it, and whoever needed it will meet the rank's reason for itself.
                self.end_compaction(ino, Ok(()));
            }
            (_, answer) => self.end_compaction(ino, Err(answer.err().map_or(Errno::Io, Errno::from))),
        }
    }

    fn fetch_to_compact(&mut self, ino: Ino, core: Core, extents: &[Extent]) {
        let start = self.compaction(ino).chunk * CHUNK_BYTES;
        let extents: Vec<_> = within(extents, start..start + CHUNK_BYTES).collect();
        let spans = spans_to_rewrite(&extents, &self.settings);
        if spans.is_empty() {
            return self.end_compaction(ino, Ok(()));
        }
        let read: Vec<_> = spans.iter().flat_map(|span| within(&extents, span.clone())).collect();
        let gathered = self.fetcher.gather(Reader::Compaction(ino), self.files[&ino].share, &read, false);
        self.compaction(ino).stage = Stage::Fetching { version: core.version, read, spans };
        if let Some(gathered) = gathered {
            self.on_compaction_gathered(ino, gathered);
        }
    }

    pub(super) fn on_compaction_gathered(&mut self, ino: Ino, gathered: Gathered) {
        let stage = &mut self.compaction(ino).stage;
        let Stage::Fetching { version, read, spans } = std::mem::replace(stage, Stage::AskingSize) else {
            return;
        };
        match gathered {
            Ok(bytes) => {
                let runs =
                    spans.into_iter().map(|span| Parts::new(span.clone(), within(&bytes, span).collect()));
                *stage = Stage::Fetched { read, runs: runs.collect() };
            }
            Err(error) => {
                let again = self.woken(ino).compactor.unreadable_at.replace(version) == Some(version);
                if again {
                    tracing::error!("cannot compact inode {ino}: {error}");
                }
                self.end_compaction(ino, if again { Err(Errno::Io) } else { Ok(()) });
            }
        }
    }

    pub(super) fn on_compaction_uploaded(
        &mut self,
        ino: Ino,
        reserved: Reserved,
        result: Result<Vec<Extent>, Errno>,
    ) {
        let session = reserved.session;
        let compaction = self.compaction(ino);
        let stage = std::mem::replace(&mut compaction.stage, Stage::Committing(reserved.clone()));
        let (Stage::Uploading { read }, Ok(extents)) = (stage, &result) else {
            self.reservations.release(&mut self.outbox, reserved);
            return self.end_compaction(ino, result.map(drop));
        };
        let (needed, file) = (compaction.needed, &self.files[&ino]);
        let write = Write {
            extents: extents.clone(),
            kind: WriteKind::Compact { read },
            // Only as a part of somebody's write may it take a file's set-id bits.
            mtime: needed.then_some(SetTime::To(file.time_of_commit())),
            ..Write::default()
        };
        let change = Change::Write { file: file.handle, write };
        self.outbox.change(Purpose::Compaction(ino), &file.writer, change, Some(session));
    }

    fn end_compaction(&mut self, ino: Ino, result: Result<(), Errno>) {
        let file = self.woken(ino);
        let was_needed = file.compactor.running.take().is_some_and(|running| running.needed);
        let rank = file.compactor.line.take().expect("it was running");
        if let (Err(errno), true) = (result, was_needed) {
            file.compactor.needed.clear();
            file.compactor.failure = Some(errno);
            self.on_commit_refused(ino, errno);
        }
        self.compacting.entry(rank).or_default().retain(|&other| other != ino);
        self.wake_waiters(ino);
    }

    fn compaction(&mut self, ino: Ino) -> &mut Compaction {
        let running = self.files.get_mut(&ino).and_then(|file| file.compactor.running.as_mut());
        running.expect("only a running compaction waits for anything")
    }
}

/// What to rewrite of a chunk that takes more than half of its room. Of its extents a quarter of the room is left,
/// by joining the neighbours that span the fewest bytes, which spares a log's older blocks. Its inline bytes all go.
fn spans_to_rewrite(extents: &[Extent], settings: &Settings) -> Vec<Range<u64>> {
    let (load, most) = (Load::of(extents), usize::from(settings.room.extents));
    let joined = (load.extents > most / 2).then(|| {
        let neighbours = extents.windows(load.extents - most / 4 + 1);
        neighbours.map(|run| run[0].offset..run[run.len() - 1].end()).min_by_key(|span| span.end - span.start)
    });
    let mut spans: Vec<_> = joined.flatten().into_iter().collect();
    if load.inline_bytes >= settings.room.inline_bytes as usize / 2 {
        let is_left = |extent: &&Extent| {
            matches!(extent.data, Data::Inline(_)) && !spans.iter().any(|span| span.contains(&extent.offset))
        };
        let inline: Vec<_> = extents.iter().filter(is_left).cloned().collect();
        spans.extend(Parts::runs(&inline).iter().map(Parts::range));
        spans.sort_unstable_by_key(|span| span.start);
    }
    spans
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::SmallRng};
    use rankfs_proto::{
        BlockId,
        block::{Block, BlockName, Place},
    };

    use super::*;

    fn block(span: Range<u64>) -> Extent {
        let length = (span.end - span.start) as u32;
        let block = Block::unreadable(BlockName { place: Place(0), id: BlockId(1) }, length);
        Extent { offset: span.start, data: Data::Block { block, skip: 0, length } }
    }

    /// How many times over the bytes of these pages are rewritten, with a look as often as a writer takes one.
    fn times_rewritten(mut extents: Vec<Extent>, pages: &[u64]) -> u64 {
        let (settings, mut rewritten) = (Settings::default(), 0);
        for between_looks in pages.chunks(settings.runs_in_a_commit()) {
            between_looks
                .iter()
                .for_each(|page| block(page * 4096..(page + 1) * 4096).lay_over(&mut extents));
            assert!(extents.len() <= settings.room.extents.into());
            for span in spans_to_rewrite(&extents, &settings) {
                rewritten += span.end - span.start;
                block(span).lay_over(&mut extents);
            }
        }
        rewritten / (4096 * pages.len() as u64)
    }

    #[test]
    fn a_growing_log_is_not_rewritten_from_its_start() {
        assert!(times_rewritten(Vec::new(), &(0..1024).collect::<Vec<_>>()) <= 1);
    }

    #[test]
    fn random_pages_are_not_rewritten_a_chunk_at_a_time() {
        let mut rng = SmallRng::seed_from_u64(1);
        let pages: Vec<_> = (0..10_000).map(|_| rng.random_range(0..1024)).collect();
        let times = times_rewritten(vec![block(0..CHUNK_BYTES)], &pages);
        assert!(times <= 10, "{times} times");
    }
}
