//! One file's acknowledged writes, until they are committed.
//!
//! They gather in buffers. A buffer is *sealed* into *pieces*, which keep their order. Pieces get their block ids
//! in that order, and a commit takes the stored ones from the front. So no commit needs an id that a later one
//! holds, and a file never has to be committed whole.
//!
//! A piece keeps its bytes until its commit is answered, although they are in the store before that. Its blocks
//! belong to a session, and go with it if the client is evicted. The piece is then uploaded again.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::{Range, RangeBounds},
};

use bytes::Bytes;
use rankfs_proto::{
    block::BlockName,
    content::{CHUNK_BYTES, Data, Extent, MAX_REWRITTEN, MAX_SUPERSEDED, by_chunk, inline_bytes, within},
    mark,
    ops::Seen,
};

use super::{
    OpeningId, Parts, Settings,
    buffer::{Buffer, groups},
    reservations::Reserved,
    writers::{Kind, Process, Reliance, Whose, Writer},
};
use crate::SessionId;

/// Stands for the chunk where appended bytes will land.
pub const LAST_CHUNK: u64 = u64::MAX;

#[derive(Clone)]
pub struct Piece {
    pub serial: u64,
    /// Or [`LAST_CHUNK`].
    chunk: u64,
    /// Inline. Appended bytes are numbered from zero.
    pub extents: Vec<Extent>,
    stage: Stage,
    pub writer: Writer,
    reliance: Reliance,
    /// The memory that it is charged for.
    pub cost: usize,
    /// No less than its extents hold. Each write asks for the sum, and small writes leave thousands of extents.
    most_bytes: usize,
    /// Its writer has gone, and this is the last that was known of the file by then. If this is not itself `late`, the piece
    /// was never acknowledged, and is withdrawn if it is overtaken.
    late: Option<Seen>,
    /// If it is a rewrite: those of its ranges that are known to be no mere copies.
    changed: Vec<Range<u64>>,
}

impl Piece {
    /// Then it was never acknowledged.
    pub fn is_conditional(&self) -> bool {
        self.late.is_some_and(|seen| !seen.late)
    }

    /// The session that its blocks belong to.
    fn session(&self) -> Option<SessionId> {
        match &self.stage {
            Stage::Uploading(session, _) => Some(*session),
            Stage::Stored(_, reserved) => Some(reserved.session),
            Stage::Sealed { .. } | Stage::Inline | Stage::Bulky => None,
        }
    }

    /// The ids of its blocks, if they are stored.
    pub fn reserved(&self) -> Option<&Reserved> {
        if let Stage::Stored(_, reserved) = &self.stage { Some(reserved) } else { None }
    }

    pub fn on_stored(&mut self, extents: Vec<Extent>, reserved: Reserved) {
        self.stage = Stage::Stored(extents, reserved);
    }

    /// What its commit carries.
    fn for_commit(&self) -> &[Extent] {
        if let Stage::Stored(extents, _) = &self.stage { extents } else { &self.extents }
    }

    /// Gives up its blocks, if it has any. Returns their ids, unless those are with an upload.
    fn forget_blocks(&mut self, settings: &Settings) -> Option<Reserved> {
        let reserved = self.reserved().cloned();
        if self.session().is_some() {
            self.stage = Stage::Sealed { blocks: groups(&self.extents, settings).len() };
        }
        reserved
    }
}

#[derive(Clone)]
enum Stage {
    /// It waits for its upload. Only an append makes more than one block.
    Sealed { blocks: usize },
    /// The name of its first block tells this upload from earlier ones.
    Uploading(SessionId, BlockName),
    /// With the extents that name its blocks.
    Stored(Vec<Extent>, Reserved),
    /// It is small enough to go with any commit.
    Inline,
    /// A small file's bytes, which go with their commit unless the rank refuses them.
    Bulky,
}

/// What a commit adds to a chunk, at most.
#[derive(Clone, Copy, Default)]
pub struct Load {
    pub extents: usize,
    pub inline_bytes: usize,
}

impl Load {
    pub fn of(extents: &[Extent]) -> Load {
        Load { extents: extents.len(), inline_bytes: inline_bytes(extents) }
    }

    pub fn plus(self, other: Load) -> Load {
        Load { extents: self.extents + other.extents, inline_bytes: self.inline_bytes + other.inline_bytes }
    }

    /// Whether it fits in what a compaction leaves free.
    pub fn is_light(self, settings: &Settings) -> bool {
        self.extents <= settings.runs_in_a_commit()
            && self.inline_bytes <= settings.room.inline_bytes as usize / 2
    }
}

/// The pieces at the front that one change can carry.
pub struct Commit {
    pub pieces: usize,
    pub loads: BTreeMap<u64, Load>,
    pub session: Option<SessionId>,
    pub late: Option<Seen>,
    pub is_bulky: bool,
}

impl Commit {
    pub fn appends(&self) -> bool {
        self.loads.contains_key(&LAST_CHUNK)
    }

    /// Takes one more piece, if it can.
    fn add(&mut self, piece: &Piece, settings: &Settings) -> bool {
        let session = piece.session();
        let load =
            self.loads.get(&piece.chunk).copied().unwrap_or_default().plus(Load::of(piece.for_commit()));
        let chunks = match piece.chunk {
            LAST_CHUNK => load.extents + 1,
            chunk => self.loads.len() + usize::from(!self.loads.contains_key(&chunk)),
        };
        let fits = load.is_light(settings)
            && chunks <= settings.commit_chunks
            && (piece.chunk == LAST_CHUNK, piece.late) == (self.appends(), self.late)
            && session.zip(self.session).is_none_or(|(one, other)| one == other);
        if self.pieces > 0 && !fits {
            mark!("contents: a commit leaves pieces for the next");

            return false;
        }
        (self.pieces, self.session, self.late) = (self.pieces + 1, self.session.or(session), piece.late);
        self.is_bulky |= matches!(piece.stage, Stage::Bulky);
        self.loads.insert(piece.chunk, load);
        true
    }
}

#[derive(Default)]
pub struct Backlog {
    /// By chunk and writer, or just one for [`LAST_CHUNK`]. No two overlap, and their bytes are newer than any piece's.
    /// Writers are kept apart because one of them may be killed.
    buffers: BTreeMap<(u64, Writer), Buffer>,
    /// What the buffers cost.
    gathering: usize,
    pieces: VecDeque<Piece>,
    last_serial: u64,
    /// Pieces that should be committed as soon as they can be, with all before them.
    awaited: BTreeSet<u64>,
    /// How many pieces are in the commit that is with the rank.
    committing: usize,
    /// The file's committed size, as far as is known. It only decides which bytes go with their commit.
    pub committed_size: u64,
}

impl Backlog {
    /// Its pieces are numbered after `serial`.
    pub fn after(serial: u64) -> Backlog {
        Backlog { last_serial: serial, ..Backlog::default() }
    }

    pub fn last_serial(&self) -> u64 {
        self.last_serial
    }

    pub fn is_empty(&self) -> bool {
        self.pieces.is_empty() && self.buffers.is_empty()
    }

    pub fn has_unsent(&self) -> bool {
        self.pieces.len() > self.committing || !self.buffers.is_empty()
    }

    pub fn is_full(&self, settings: &Settings) -> bool {
        self.pieces.len() + self.buffers.len() >= settings.file_pieces
    }

    /// The memory that nothing will free until it is sealed.
    pub fn gathering(&self) -> usize {
        self.gathering
    }

    /// Without an offset it appends. Returns the memory that this took.
    pub fn write(&mut self, writer: Writer, offset: Option<u64>, data: &Bytes, settings: &Settings) -> usize {
        let appended = self.buffers.get(&(LAST_CHUNK, writer)).map(Buffer::end);
        let joins = match (offset, appended) {
            (Some(_), _) => !self.gathers_appends(),
            (None, Some(so_far)) => so_far as usize + data.len() <= settings.block_bytes,
            _ => false,
        };
        if !joins {
            self.seal_all(settings);
        }
        let Some(offset) = offset else {
            let at = appended.filter(|_| joins).unwrap_or(0);
            return self.gather(LAST_CHUNK, writer, at, data.clone(), settings);
        };
        let parts = by_chunk(offset..offset + data.len() as u64).map(|range| {
            let part = data.slice((range.start - offset) as usize..(range.end - offset) as usize);
            // A sliver must not keep the whole allocation alive.
            let part = if part.len() < data.len() / 2 { Bytes::copy_from_slice(&part) } else { part };
            self.gather(range.start / CHUNK_BYTES, writer, range.start, part, settings)
        });
        parts.sum()
    }

    fn gather(&mut self, chunk: u64, writer: Writer, at: u64, data: Bytes, settings: &Settings) -> usize {
        let range = at..at + data.len() as u64;
        let streamed_past = range.end.is_multiple_of(CHUNK_BYTES);
        let in_chunk = self.buffers.range((chunk, Writer::FIRST)..).take_while(|(key, _)| key.0 == chunk);
        let overwritten = in_chunk
            .filter(|(key, old)| key.1 != writer && within(old.extents(), range.clone()).next().is_some());
        overwritten
            .map(|(&key, _)| key)
            .collect::<Vec<_>>()
            .into_iter()
            .for_each(|key| self.seal(key, settings));
        let buffer = self.buffers.entry((chunk, writer)).or_default();
        let cost = buffer.write(at, data);
        self.gathering += cost;
        if streamed_past || buffer.is_full(settings) {
            self.seal((chunk, writer), settings);
        }
        cost
    }

    fn seal_all(&mut self, settings: &Settings) {
        while let Some((&key, _)) = self.buffers.first_key_value() {
            self.seal(key, settings);
        }
    }

    fn seal(&mut self, (chunk, writer): (u64, Writer), settings: &Settings) {
        let Some(buffer) = self.buffers.remove(&(chunk, writer)) else { return };
        self.gathering -= buffer.cost();
        let is_small_file = self.stays_small(chunk, &buffer, settings);
        let groups = groups(buffer.extents(), settings);
        // Appended bytes must land together.
        let pieces = if chunk == LAST_CHUNK {
            vec![groups]
        } else {
            groups.into_iter().map(|runs| vec![runs]).collect()
        };
        let last = self.last_serial + pieces.len() as u64;
        for blocks in pieces {
            let runs = || blocks.iter().flatten();
            let bytes = runs().map(Parts::length).sum::<usize>();
            let is_bulky = is_small_file && bytes > settings.inline_bytes;
            let (extents, stage) = if is_bulky || bytes <= settings.inline_bytes {
                let inline = |run: &Parts| Extent {
                    offset: run.range().start,
                    data: Data::Inline(run.slices().concat().into()),
                };
                (runs().map(inline).collect(), if is_bulky { Stage::Bulky } else { Stage::Inline })
            } else {
                (
                    runs().flat_map(|run| within(buffer.extents(), run.range())).collect(),
                    Stage::Sealed { blocks: blocks.len() },
                )
            };
            self.last_serial += 1;
            let serial = self.last_serial;
            // Later uploads wait for its commit.
            self.awaited.extend(is_bulky.then_some(serial));
            // The pieces share the buffer's memory, so the last of them pays for it.
            let cost = if serial == last { buffer.cost() } else { 0 };
            self.pieces.push_back(Piece {
                serial,
                chunk,
                extents,
                stage,
                writer,
                reliance: Reliance::default(),
                cost,
                most_bytes: bytes,
                late: None,
                changed: Vec::new(),
            });
        }
    }

    /// Whether the file will be a small one, once the backlog and this buffer are committed.
    fn stays_small(&self, chunk: u64, buffer: &Buffer, settings: &Settings) -> bool {
        let stays_small_after = |size| settings.is_small(grown(size, chunk, buffer.extents()));
        // The first look spares a large file the walk through its pieces.
        stays_small_after(self.committed_size)
            && stays_small_after(self.size_after_unsent(self.size_after_commit(self.committed_size)))
    }

    /// Has all that is written so far committed soon. Returns what to ask [`has_passed`](Backlog::has_passed).
    pub fn hurry(&mut self, settings: &Settings) -> u64 {
        self.seal_all(settings);
        self.awaited.extend(self.pieces.back().map(|piece| piece.serial));
        self.last_serial
    }

    /// Whether that piece and all before it are committed or lost.
    pub fn has_passed(&self, serial: u64) -> bool {
        self.pieces.front().is_none_or(|piece| piece.serial > serial)
    }

    pub fn first_serial(&self) -> Option<u64> {
        self.pieces.front().map(|piece| piece.serial)
    }

    /// Has this piece committed as soon as it can be, and those before it as soon as they can.
    pub fn await_through(&mut self, serial: u64) {
        let up_to_it = self.pieces.iter().rev().map(|piece| piece.serial).filter(|&other| other <= serial);
        self.awaited.extend(up_to_it.take(2));
    }

    /// Has the pieces whose blocks are stored committed soon, which frees their memory.
    pub fn await_stored(&mut self) {
        let last = self.pieces.iter().rfind(|piece| piece.reserved().is_some());
        self.awaited.extend(last.map(|piece| piece.serial));
    }

    /// From now on, their acknowledged pieces go beneath whatever `seen` does not include.
    pub fn make_late(&mut self, whose: Whose, seen: Seen) {
        let own = |it: Writer| it.may_be(whose) && it.kind != Kind::Append;
        self.pieces
            .iter_mut()
            .filter(|piece| own(piece.writer))
            .for_each(|piece| _ = piece.late.get_or_insert(seen));
    }

    /// For news of the writers of these pieces.
    pub fn reliances(&mut self, is_meant: impl Fn(Writer) -> bool) -> impl Iterator<Item = &mut Reliance> {
        self.pieces.iter_mut().filter(move |piece| is_meant(piece.writer)).map(|piece| &mut piece.reliance)
    }

    /// Whether one of these is still there, and has had no error since it wrote one of the pieces.
    pub fn is_counted_on_by(&self, whose: Whose) -> bool {
        self.accepted().any(|piece| piece.reliance.is_counted_on(piece.writer, whose))
    }

    /// Whether any accepted write is in it whose writer has had no error since, be that one there or gone.
    pub fn has_unrefused_writes(&self) -> bool {
        self.accepted().any(|piece| piece.reliance.is_unrefused(piece.writer))
    }

    /// Whether any must land before this process gives up a lock.
    pub fn must_be_handed_over(&self, by: Process) -> bool {
        self.accepted().any(|piece| piece.reliance.must_be_handed_over(piece.writer, by))
    }

    fn accepted(&self) -> impl Iterator<Item = &Piece> {
        self.pieces.iter().filter(|piece| !piece.is_conditional())
    }

    pub fn has_stores(&self) -> bool {
        self.pieces.iter().any(|piece| piece.writer.stores())
    }

    /// A store never makes a file longer. This is the file's end, if another client has moved that to before some of them.
    pub fn end_before_stores(&self, committed_size: u64) -> Option<u64> {
        let stores = self.pieces.iter().filter(|piece| piece.writer.stores());
        let reach = stores.filter_map(|piece| piece.extents.last()).map(Extent::end).max()?;
        let end = self.grown_by(self.pieces.iter().filter(|piece| !piece.writer.stores()), committed_size);
        (end < reach).then_some(end)
    }

    /// These pieces must not go over anything that `seen` does not include, nor be appended after it. They are withdrawn
    /// instead, or go beneath it if `seen` is late.
    pub fn make_conditional(&mut self, serials: impl RangeBounds<u64>, seen: Seen) {
        let meant = self.pieces.iter_mut().filter(|piece| serials.contains(&piece.serial));
        meant.for_each(|piece| piece.late = Some(seen));
    }

    /// The pieces from this one on differ from the file only in these ranges.
    pub fn note_changed(&mut self, first: u64, changed: &[Range<u64>]) {
        for piece in self.pieces.iter_mut().filter(|piece| piece.serial >= first) {
            let parts = changed.iter().flat_map(|bytes| within(&piece.extents, bytes.clone()));
            piece.changed = parts.map(|part| part.offset..part.end()).collect();
        }
    }

    /// The same for the commit that has been begun, if that is known of all its pieces.
    pub fn changed_by_commit(&self) -> Option<Vec<Range<u64>>> {
        let lists = self.pieces.range(..self.committing).map(|piece| &piece.changed);
        let changed: Vec<_> = lists.clone().flatten().cloned().collect();
        let can_be_named =
            changed.len() <= MAX_REWRITTEN && changed.is_sorted_by(|one, next| one.end <= next.start);
        (can_be_named && !lists.clone().any(Vec::is_empty)).then_some(changed)
    }

    /// Whether the first piece's blocks have yet to be stored.
    pub fn awaits_upload(&self) -> bool {
        self.pieces
            .front()
            .is_some_and(|piece| matches!(piece.stage, Stage::Sealed { .. } | Stage::Uploading(..)))
    }

    /// Where the commit's placed bytes are replaced by late pieces after it, and the versions that those saw.
    pub fn superseded(&self, commit: &Commit) -> Box<[(Range<u64>, u64)]> {
        let later = self
            .pieces
            .range(commit.pieces..)
            .filter(|piece| !commit.appends() && commit.loads.contains_key(&piece.chunk));
        let late = later.filter_map(|piece| {
            Some((Parts::runs(&piece.extents), piece.late.filter(|seen| seen.late)?.version))
        });
        let ranges = late.flat_map(|(runs, version)| runs.into_iter().map(move |run| (run.range(), version)));
        ranges.take(MAX_SUPERSEDED).collect()
    }

    /// Whether a file at this version may hide some of its late pieces.
    pub fn may_be_hidden_at(&self, version: u64) -> bool {
        self.pieces.iter().filter_map(|piece| piece.late).any(|seen| seen.version < version)
    }

    pub fn has_writes_of(&self, opening: OpeningId) -> bool {
        self.buffers.keys().any(|&(_, writer)| writer.opening == opening)
            || self.pieces.iter().any(|piece| piece.writer.opening == opening)
    }

    fn gathers_appends(&self) -> bool {
        self.buffers.last_key_value().is_some_and(|(&(chunk, _), _)| chunk == LAST_CHUNK)
    }

    /// The next piece to upload, and how many ids it needs. None goes before a bulky one, which may yet need an id itself.
    pub fn next_upload(&self) -> Option<(u64, usize)> {
        self.pieces.iter().take_while(|piece| !matches!(piece.stage, Stage::Bulky)).find_map(|piece| {
            if let Stage::Sealed { blocks } = piece.stage { Some((piece.serial, blocks)) } else { None }
        })
    }

    /// Returns the runs of each of that piece's blocks. It is committed soon if ids are scarce.
    pub fn begin_upload(&mut self, ids: &Reserved, settings: &Settings) -> Vec<Vec<Parts>> {
        let piece = self.pieces.iter_mut().find(|piece| matches!(piece.stage, Stage::Sealed { .. }));
        let piece = piece.expect("it has a next upload");
        piece.stage = Stage::Uploading(ids.session, ids.names[0]);
        self.awaited.extend(ids.scarce.then_some(piece.serial));
        groups(&piece.extents, settings)
    }

    /// The piece that is waiting for the upload under these ids, unless it has gone or has given that up.
    pub fn uploading(&mut self, ids: &Reserved) -> Option<&mut Piece> {
        let is_its = |stage: &Stage| matches!(*stage, Stage::Uploading(_, first) if first == ids.names[0]);
        self.pieces.iter_mut().find(|piece| is_its(&piece.stage))
    }

    /// This piece is to be uploaded again. So are all later ones, or its commit might wait for the ids that they hold.
    /// Returns the ids that they no longer need.
    pub fn upload_again_from(&mut self, serial: u64, settings: &Settings) -> Vec<Reserved> {
        let later = self.pieces.range_mut(self.committing..).filter(|piece| piece.serial >= serial);
        later.filter_map(|piece| piece.forget_blocks(settings)).collect()
    }

    /// The first piece that is not with the rank, and whose blocks can no longer be committed.
    pub fn first_stranded(&self, is_live: impl Fn(SessionId) -> bool) -> Option<u64> {
        let is_stranded = |piece: &&Piece| piece.session().is_some_and(|session| !is_live(session));
        self.pieces.range(self.committing..).find(is_stranded).map(|piece| piece.serial)
    }

    /// Removes this piece and all that is newer, apart from what is with the rank.
    pub fn remove_from(&mut self, serial: u64, settings: &Settings) -> Vec<Piece> {
        self.seal_all(settings);
        let kept = self.pieces.partition_point(|piece| piece.serial < serial).max(self.committing);
        let removed = self.pieces.split_off(kept);
        self.await_in_place_of_removed();
        removed.into()
    }

    /// Whether the first piece is a late one that [`split_first`](Backlog::split_first) can make smaller.
    pub fn can_split_first(&self) -> bool {
        self.pieces.front().is_some_and(|piece| {
            piece.chunk != LAST_CHUNK
                && piece.late.is_some_and(|seen| seen.late)
                && piece.extents.iter().map(Extent::length).sum::<u64>() > 1
        })
    }

    /// Halves it. It must have no blocks. Both halves keep its serial, so whoever waits for it waits for both.
    pub fn split_first(&mut self) {
        let mut second = self.pieces.pop_front().expect("it can be split");
        let (start, end) = (second.extents[0].offset, second.extents[second.extents.len() - 1].end());
        let [before, after] = [start..start.midpoint(end), start.midpoint(end)..end]
            .map(|half| within(&second.extents, half).collect());
        let first = Piece { extents: before, cost: 0, ..second.clone() };
        second.extents = after;
        self.pieces.push_front(second);
        self.pieces.push_front(first);
    }

    /// Removes this one piece, unless it is with the rank.
    pub fn withdraw(&mut self, serial: u64) -> Option<Piece> {
        let index = self.pieces.iter().position(|piece| piece.serial == serial);
        let piece = self.pieces.remove(index.filter(|&index| index >= self.committing)?);
        self.await_in_place_of_removed();
        piece
    }

    /// Whether it is known what a truncation to `size` leaves of the pieces, in a file of `committed_size`. Only the rank
    /// can place an append, unless that is dropped anyway: it was never acknowledged, or lies wholly beyond.
    pub fn can_truncate(&self, size: u64, committed_size: u64) -> bool {
        size <= committed_size
            || self.pieces.iter().all(|piece| piece.chunk != LAST_CHUNK || piece.is_conditional())
    }

    /// For a truncation that has gone ahead of these pieces, none of which has blocks or is with the rank.
    /// Returns those of which nothing is left.
    pub fn truncate(&mut self, is_meant: impl Fn(&Piece) -> bool, size: u64) -> Vec<Piece> {
        for piece in self.pieces.iter_mut().filter(|piece| is_meant(piece)) {
            let kept = if piece.chunk == LAST_CHUNK { 0 } else { size };
            piece.extents = within(&piece.extents, 0..kept).collect();
        }
        let (gone, kept): (Vec<_>, _) = self.pieces.drain(..).partition(|piece| piece.extents.is_empty());
        self.pieces = kept.into();
        self.await_in_place_of_removed();
        gone
    }

    /// Whoever waited for a piece that has been removed still waits for those before it.
    fn await_in_place_of_removed(&mut self) {
        let at_or_before = |awaited: &u64| {
            let count = self.pieces.partition_point(|piece| piece.serial <= *awaited);
            Some(self.pieces[count.checked_sub(1)?].serial)
        };
        self.awaited = self.awaited.iter().filter_map(at_or_before).collect();
    }

    /// The next commit, if somebody waits for it or it can grow no more.
    pub fn begin_commit(&mut self, most_pieces: usize, settings: &Settings) -> Option<(Commit, Vec<Extent>)> {
        let mut commit =
            Commit { pieces: 0, loads: BTreeMap::new(), session: None, late: None, is_bulky: false };
        let mut stored = self
            .pieces
            .iter()
            .take_while(|piece| matches!(piece.stage, Stage::Stored(..) | Stage::Inline | Stage::Bulky));
        let is_full = !stored.all(|piece| commit.pieces < most_pieces && commit.add(piece, settings));
        let last = self.pieces[commit.pieces.checked_sub(1)?].serial;
        if !is_full && self.awaited.first().is_none_or(|&awaited| awaited > last) {
            return None;
        }
        self.committing = commit.pieces;
        let extents = self.pieces.range(..commit.pieces).flat_map(|piece| piece.for_commit().iter().cloned());
        Some((commit, extents.collect()))
    }

    /// Whether this piece is the last of the commit that is with the rank.
    pub fn is_committing_up_to(&self, serial: u64) -> bool {
        self.pieces.range(..self.committing).next_back().is_some_and(|piece| piece.serial == serial)
    }

    /// The commit is to be tried again.
    pub fn cancel_commit(&mut self) {
        self.committing = 0;
    }

    /// The commit is to be tried again once its bulky pieces have been uploaded.
    pub fn upload_instead(&mut self) {
        let refused = self.pieces.range_mut(..std::mem::take(&mut self.committing));
        for piece in refused.filter(|piece| matches!(piece.stage, Stage::Bulky)) {
            piece.stage = Stage::Sealed { blocks: 1 };
        }
    }

    pub fn end_commit(&mut self) -> Vec<Piece> {
        let done: Vec<_> = self.pieces.drain(..std::mem::take(&mut self.committing)).collect();
        self.awaited = self.awaited.split_off(&self.first_serial().unwrap_or(u64::MAX));
        done
    }

    /// Whether only the rank can tell where some of the bytes belong.
    pub fn has_unplaced(&self) -> bool {
        self.has_appends() || self.pieces.iter().any(|piece| piece.late.is_some())
    }

    pub fn has_appends(&self) -> bool {
        self.gathers_appends() || self.pieces.iter().any(|piece| piece.chunk == LAST_CHUNK)
    }

    /// The placed bytes in `range`, oldest first, and where all placed bytes end.
    pub fn overlay(&self, range: Range<u64>) -> (Vec<Extent>, u64) {
        let pieces =
            self.pieces.iter().filter(|piece| piece.chunk != LAST_CHUNK).map(|piece| &piece.extents[..]);
        let lists = pieces
            .chain(self.buffers.range(..(LAST_CHUNK, Writer::FIRST)).map(|(_, buffer)| buffer.extents()));
        let end = lists.clone().filter_map(<[Extent]>::last).map(Extent::end).max();
        (lists.flat_map(|extents| within(extents, range.clone())).collect(), end.unwrap_or(0))
    }

    /// What a file of this size grows to through the commit that is with the rank.
    pub fn size_after_commit(&self, size: u64) -> u64 {
        self.pieces
            .range(..self.committing)
            .fold(size, |size, piece| grown(size, piece.chunk, &piece.extents))
    }

    /// What it grows to through all the rest.
    pub fn size_after_unsent(&self, size: u64) -> u64 {
        self.grown_by(self.pieces.range(self.committing..), size)
    }

    /// What it grows to through all but the late pieces.
    pub fn size_without_late(&self, size: u64) -> u64 {
        self.grown_by(self.pieces.iter().filter(|piece| piece.late.is_none()), size)
    }

    /// By these pieces, and then the buffers.
    fn grown_by<'a>(&'a self, pieces: impl Iterator<Item = &'a Piece>, size: u64) -> u64 {
        let pieces = pieces.map(|piece| (piece.chunk, &piece.extents[..]));
        let buffers = self.buffers.iter().filter(|((_, writer), _)| !writer.stores());
        let buffers = buffers.map(|(&(chunk, _), buffer)| (chunk, buffer.extents()));
        pieces.chain(buffers).fold(size, |size, (chunk, extents)| grown(size, chunk, extents))
    }

    /// The most bytes that it can add to the file's extents.
    pub fn most_bytes_gained(&self) -> u64 {
        let pieces = self.pieces.iter().map(|piece| piece.most_bytes);
        pieces.chain(self.buffers.values().map(Buffer::written)).sum::<usize>() as u64
    }
}

fn grown(size: u64, chunk: u64, extents: &[Extent]) -> u64 {
    let end = extents.last().map_or(0, Extent::end);
    if chunk == LAST_CHUNK { size + end } else { size.max(end) }
}
