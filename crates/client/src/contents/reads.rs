//! Reading: lay this client's backlog over the committed extents, fetch their bytes, and start on what comes next.

use std::ops::Range;

use rankfs_proto::{
    Core, Errno,
    content::{CHUNK_BYTES, Extent, within},
    mark,
};

use super::{
    Contents, OpId, OpeningId, Parts,
    fetcher::{Gathered, Reader},
    file::Opening,
    ops::{Running, Step, Stop},
    shares::Share,
};
use crate::{
    Read, Value,
    machine::{Call, ClientMachine},
};

/// How far a read has come.
#[derive(Default)]
pub struct Reading {
    /// It waits for the backlog to be committed, as it must for writes that only the rank can place.
    waits: bool,
    /// It did not wait after all, since the backlog is held for a full store.
    met_hold: bool,
    /// Then its overlay is right for this version alone, or for none.
    overlay_is_exact_at: Option<u64>,
    /// The backlog's bytes in its range when it began, and where the backlog ended.
    overlay: Option<(Vec<Extent>, u64)>,
    /// The last version of the file that those may be laid over.
    overlay_holds_until: u64,
    /// The version whose bytes it is gathering, and their range.
    gathering: Option<(u64, Range<u64>)>,
    gathered: Option<Gathered>,
    /// The version at which a block could not be read.
    unreadable_at: Option<u64>,
}

/// Notices that one opening reads in order.
#[derive(Default)]
pub struct ReadAhead {
    /// What has been read in order so far.
    run: Range<u64>,
    fetched_to: u64,
    is_streaming: bool,
}

impl ReadAhead {
    pub fn is_streaming(&self) -> bool {
        self.is_streaming
    }

    /// Notes a read, and returns what to fetch ahead of it: four times the run so far, up to `most`.
    fn advance(&mut self, read: Range<u64>, step: u64, most: u64) -> Range<u64> {
        // Threads that share a descriptor arrive out of order, but a seek that merely lands near is no stream.
        if read.start.abs_diff(self.run.end) > (self.run.end - self.run.start).min(2 * step) {
            *self = ReadAhead { run: read, ..ReadAhead::default() };
            return 0..0;
        }
        self.run.end = self.run.end.max(read.end);
        let run = self.run.end - self.run.start;
        self.is_streaming = run > step;
        self.fetched_to.max(read.end)..read.end + (4 * run).min(most)
    }
}

impl Contents {
    pub(super) fn read(
        &mut self,
        client: &mut ClientMachine,
        run: &mut Running,
        opening: OpeningId,
        offset: u64,
        length: usize,
    ) -> Step<Parts> {
        let wanted = offset..offset.saturating_add(CHUNK_BYTES.min(length as u64));
        loop {
            if run.reading.gathering.is_none() {
                self.begin_gathering(client, run, opening, wanted.clone())?;
            }
            let gathered = run.reading.gathered.take();
            run.parked = gathered.is_none();
            let gathered = gathered.ok_or(Stop::Wait)?;
            let (version, range) = run.reading.gathering.take().expect("it has just gathered");
            if self.is_unreadable(opening) {
                return Err(Errno::Io.into());
            }
            match gathered {
                Ok(extents) => return Ok(Parts::new(range, extents)),
                // Somebody replaced those bytes meanwhile, unless the file has not changed.
                Err(_) if run.reading.unreadable_at != Some(version) => {
                    run.reading = Reading { waits: true, unreadable_at: Some(version), ..Reading::default() };
                    // A sealed opening has no other reason to ask the rank.
                    self.layouts.forget(run.file().ino);
                    run.begin_again();
                }
                Err(error) => {
                    tracing::error!("cannot read inode {} at {offset}: {error}", run.file().ino);
                    return Err(Errno::Io.into());
                }
            }
        }
    }

    fn begin_gathering(
        &mut self,
        client: &mut ClientMachine,
        run: &mut Running,
        opening: OpeningId,
        wanted: Range<u64>,
    ) -> Step<()> {
        let (ino, sealed) = self.opening(opening).map(|it| (it.file.ino, it.sealed.clone()))?;
        if let Some(sealed) = &sealed {
            if self.files[&ino].seen().version > sealed.version {
                return Err(Errno::Stale.into());
            }
            // The file can have a backlog, from a writer that was evicted before the seal. The rank will refuse that.
            run.reading.overlay = Some(Default::default());
        } else if run.reading.overlay.is_none() {
            run.reading.waits |= self.files[&ino].backlog.has_unplaced();
            if run.reading.waits {
                run.reading.met_hold = !self.committed_unless_held(run)?;
            }
            // Before the version is known, so that a commit in between leaves its bytes in both and not in neither.
            run.reading.overlay = Some(self.files[&ino].backlog.overlay(wanted.clone()));
            run.reading.overlay_holds_until = self.files[&ino].overlay_holds_until();
            run.reading.overlay_is_exact_at = self.files[&ino].overlay_is_exact_at();
        }
        let core = sealed.clone().map_or_else(|| self.core(client, run), Ok)?;
        let (core, mut extents) = self.committed_extents(run, core, wanted.clone())?;
        let (overlay, written_to) = run.reading.overlay.take().expect("it was just made");
        if let Some(sealed) = &sealed {
            // Its tree was taken apart while this client was evicted, and it has changed under another name.
            if core.version != sealed.version {
                return Err(Errno::Stale.into());
            }
        } else if core.version > run.reading.overlay_holds_until && !run.reading.waits {
            // Once it has waited, the overlay has only writes that came after the read began, which may go either way.
            mark!("contents: a read waits for a commit that may have been written over");

            run.reading.waits = true;
            run.begin_again();
            return self.begin_gathering(client, run, opening, wanted);
        }
        if run.reading.met_hold && (!overlay.is_empty() || wanted.end > core.size) {
            let Some(version) = run.reading.overlay_is_exact_at else {
                mark!("contents: a read meets held bytes that only the rank can place");

                // Waiting could be for the room that its own job is about to make.
                return Err(self.fault_of(ino).unwrap_or(Errno::NoSpace).into());
            };
            if core.version > version {
                run.begin_again();
                return self.begin_gathering(client, run, opening, wanted);
            }
        }
        overlay.into_iter().for_each(|extent| extent.lay_over(&mut extents));
        let range = wanted.start..wanted.end.min(core.size.max(written_to)).max(wanted.start);

        let share = Share { rank: self.files[&ino].handle.rank, uid: run.caller().uid };
        let ahead = self.note_read(opening, range.clone())?;
        run.reading.gathered = self.fetcher.gather(Reader::Op(run.id), share, &extents, !ahead.is_empty());
        run.reading.gathering = Some((core.version, range));
        if !ahead.is_empty()
            && let Some((_, later)) = self.layouts.get(ino, core.version, ahead.clone())
        {
            let is_far = ahead.end - wanted.start >= 2 * self.settings.block_bytes as u64;
            let stopped_at = self.fetcher.prefetch(&mut self.outbox, share, &later, is_far);
            self.opening(opening)?.read_ahead.fetched_to = stopped_at.unwrap_or(ahead.end);
        }
        Ok(())
    }

    /// The file as it was at `core` or later, and its extents in `range` then.
    fn committed_extents(
        &mut self,
        run: &mut Running,
        core: Core,
        range: Range<u64>,
    ) -> Step<(Core, Vec<Extent>)> {
        let file = run.file();
        if range.start >= core.size {
            return Ok((core, Vec::new()));
        }
        if let Some(known) =
            self.layouts.get(file.ino, core.version, range.clone()).filter(|_| !run.has_answer())
        {
            return Ok(known);
        }
        let first_chunk = range.start / CHUNK_BYTES;
        let call = Call::Read { caller: run.caller().clone(), read: Read::Extents { file, first_chunk } };
        // An answer covers two chunks at least, so a read is of one version.
        let Value::Extents(found) = self.ask(run, call)?.map_err(Errno::from)? else {
            return Err(Errno::Io.into());
        };
        let known = (found.core.clone(), within(&found.extents, range).collect());
        self.layouts.insert(file.ino, first_chunk, found);
        Ok(known)
    }

    /// For an owner that knows what will be read, in whatever order. It fetches only what it has the extents of.
    pub fn prefetch(&mut self, opening: OpeningId, range: Range<u64>) {
        let Some(Opening { file, caller, sealed, .. }) = self.openings.get(&opening) else { return };
        let open = &self.files[&file.ino];
        let version = sealed.as_ref().map_or(open.seen().version, |core| core.version);
        if let Some((_, extents)) = self.layouts.get(file.ino, version, range) {
            let share = Share { rank: open.handle.rank, uid: caller.uid };
            self.fetcher.prefetch(&mut self.outbox, share, &extents, true);
        }
    }

    /// Returns what to read ahead. Streams share a third of the cache, so that nothing is evicted before it is used.
    fn note_read(&mut self, opening: OpeningId, read: Range<u64>) -> Step<Range<u64>> {
        let most = self.settings.read_ahead_bytes.min(self.settings.cache_bytes / 3 / self.streams.max(1));
        let step = self.settings.fetch_step_bytes as u64;
        let read_ahead = &mut self.opening(opening)?.read_ahead;
        let was_streaming = read_ahead.is_streaming;
        let ahead = read_ahead.advance(read, step, most as u64);
        let is_streaming = read_ahead.is_streaming;
        self.streams = self.streams + usize::from(is_streaming) - usize::from(was_streaming);
        Ok(ahead)
    }

    pub(super) fn on_read_gathered(&mut self, id: OpId, gathered: Gathered) {
        if let Some(running) = self.ops.get_mut(&id) {
            (running.parked, running.reading.gathered) = (false, Some(gathered));
            self.woken_ops.insert(id);
        }
    }
}
