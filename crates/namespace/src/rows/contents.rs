//! What is stored of a file's bytes, and of the order in which they changed.
//!
//! The order is kept so that a killed job's last commit can go beneath what its rerun has written. It is apart from
//! the extents, so that compaction does not blur it. Both lists are bounded: when one overflows, its oldest
//! neighbours are taken as one change at the later version, which hides more of a late write, and never less.
//! Such a change is marked as *rough*, so that the late write's client can be told.
//!
//! A log needs no exact list. A change that only made its file longer is marked as *growth*, and the size that a late writer saw
//! tells which of such bytes it has seen.

use std::ops::Range;

use bytes::Bytes;
use rankfs_proto::{
    BlockId,
    content::{CHUNK_BYTES, Data, Extent, inline_bytes},
    ops::Seen,
};
use serde::{Deserialize, Serialize};

/// A log's chunk tells about so many of its latest appends apart. Each append journals the whole list.
const EXACT_APPENDS: usize = 128;
/// Any other chunk knows so many ranges exactly. That is enough for a chunk that is full of records of 700 bytes.
const MAX_CHUNK_CHANGES: usize = 6144;
const MAX_SWEPT_CUTS: usize = 8;
/// Each was too large for one step, so only a flood of those gets here.
const MAX_CUTS: usize = 256;

/// The change is on record for more bytes than it touched, or may be. No version comes near this bit.
const ROUGH: u64 = 1 << 63;
/// Each of its bytes lay beyond the file's end when it was written.
const GROWTH: u64 = 1 << 62;

/// When bytes were changed, and by whom.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    pub version: u64,
    /// Part of the client's id, which is random.
    client: u32,
    /// Other clients' changes to these bytes, up to this version, may have been forgotten for this one. Its top bits are
    /// [`ROUGH`] and [`GROWTH`].
    stands_for: u64,
}

impl Origin {
    pub fn new(version: u64, client: u64) -> Origin {
        Origin { version, client: client as u32, stands_for: 0 }
    }

    /// A truncation or a hole wipes out the record of all that lay there. So it hides even its own client's late
    /// write, unless it came straight after what that had seen. One that was asked for before the write was made
    /// and then abandoned always does, since it names its version.
    pub fn erasure(version: u64, client: u64) -> Origin {
        Origin { stands_for: version.saturating_sub(1), ..Origin::new(version, client) }
    }

    /// Whether this came after what a writer had seen. A client sends its own changes in the order of their making.
    pub fn overtakes(self, seen: Origin) -> bool {
        self.last_not_by(seen.client) > seen.version
    }

    pub fn is_by(self, client: u64) -> bool {
        self.client == client as u32
    }

    fn last_not_by(self, client: u32) -> u64 {
        if self.client == client { self.stands_for & !(ROUGH | GROWTH) } else { self.version }
    }

    pub fn joined(self, other: Origin) -> Origin {
        let later = std::cmp::max_by_key(self, other, |origin| origin.version);
        let stands_for = self.last_not_by(later.client).max(other.last_not_by(later.client));
        Origin { stands_for: stands_for | (self.stands_for & other.stands_for & GROWTH), ..later }.roughly()
    }

    pub fn roughly(self) -> Origin {
        Origin { stands_for: self.stands_for | ROUGH, ..self }
    }

    pub fn as_growth(self) -> Origin {
        Origin { stands_for: self.stands_for | GROWTH, ..self }
    }

    fn may_wrongly_overtake(self, seen: Origin) -> bool {
        self.stands_for & ROUGH != 0 && self.overtakes(seen)
    }
}

/// It is stored as its [`Outline`] and then its inline bytes, which the database may move into a pack.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(into = "(Outline, Bytes)", try_from = "(Outline, Bytes)")]
pub struct Chunk {
    /// Sorted.
    pub extents: Vec<Extent>,
    /// The file's version when it was stored. A cut with a later one has killed it.
    pub version: u64,
    /// Its blocks that were appended across one of its ends, so that a neighbour may use them too.
    pub shared: Vec<BlockId>,
    /// Sorted: where in the chunk bytes were changed, and their last change.
    changes: Vec<(Range<u32>, Origin)>,
}

/// The head of a chunk's row, which can be read without any pack. A hole stands in for each inline extent.
#[derive(Serialize, Deserialize)]
pub struct Outline {
    pub extents: Vec<Extent>,
    version: u64,
    shared: Vec<BlockId>,
    changes: Vec<(Range<u32>, Origin)>,
}

impl Outline {
    /// For a chunk whose bytes are no longer wanted.
    pub fn into_hollow_chunk(self) -> Chunk {
        let Outline { extents, version, shared, changes } = self;
        Chunk { extents, version, shared, changes }
    }
}

impl From<Chunk> for (Outline, Bytes) {
    fn from(Chunk { mut extents, version, shared, changes }: Chunk) -> (Outline, Bytes) {
        let mut inline = Vec::with_capacity(inline_bytes(&extents));
        for Extent { data, .. } in &mut extents {
            if let Data::Inline(bytes) = data {
                inline.extend_from_slice(bytes);
                *data = Data::Hole { length: bytes.len() as u32 };
            }
        }
        (Outline { extents, version, shared, changes }, inline.into())
    }
}

impl TryFrom<(Outline, Bytes)> for Chunk {
    type Error = &'static str;

    fn try_from((outline, mut inline): (Outline, Bytes)) -> Result<Chunk, Self::Error> {
        let mut chunk = outline.into_hollow_chunk();
        for Extent { data, .. } in &mut chunk.extents {
            match *data {
                Data::Hole { length } if length as usize > inline.len() => {
                    return Err("too few inline bytes");
                }
                Data::Hole { length } => *data = Data::Inline(inline.split_to(length as usize)),
                _ => {}
            }
        }
        Ok(chunk)
    }
}

impl Chunk {
    pub fn is_empty(&self) -> bool {
        self.extents.is_empty() && self.changes.is_empty()
    }

    /// As [`encode`](super::encode) does, but with no copy, and several times as fast for a long list of changes.
    pub fn encode(self) -> super::Value {
        postcard::to_stdvec(&<(Outline, Bytes)>::from(self)).expect("every row can be encoded").into()
    }

    /// `bytes` count from the start of the file.
    pub fn note_change(&mut self, bytes: Range<u64>, origin: Origin) {
        self.note_changes([bytes], origin);
    }

    /// The same for several ranges, of which no two overlap.
    pub fn note_changes(&mut self, all: impl IntoIterator<Item = Range<u64>>, origin: Origin) {
        let in_chunk = |bytes: Range<u64>| {
            let start = (bytes.start % CHUNK_BYTES) as u32;
            start..start + (bytes.end - bytes.start) as u32
        };
        let mut new: Vec<_> = all.into_iter().map(in_chunk).filter(|range| !range.is_empty()).collect();
        new.sort_unstable_by_key(|range| range.start);
        let mut changes = Vec::with_capacity(self.changes.len() + new.len());
        for (mut old, at) in std::mem::take(&mut self.changes) {
            let first = new.partition_point(|range| range.end <= old.start);
            for range in new[first..].iter().take_while(|range| range.start < old.end) {
                changes.push((old.start..range.start, at));
                old.start = range.end;
            }
            changes.push((old, at));
        }
        changes.extend(new.into_iter().map(|range| (range, origin)));
        changes.retain(|(range, _)| !range.is_empty());
        changes.sort_by_key(|(range, _)| range.start);
        self.changes = changes;
        self.changes.dedup_by(|(next, next_at), (range, at)| {
            let joins = (range.end, *at) == (next.start, *next_at);
            range.end = if joins { next.end } else { range.end };
            joins
        });
        self.join_old_appends();
        if self.changes.len() > MAX_CHUNK_CHANGES {
            self.join_oldest_neighbours();
        }
    }

    /// For a list that ends as a log's does, with changes that each began where the one before had ended. The first of them
    /// stays apart, since it may be a heading, or all that the file had before.
    fn join_old_appends(&mut self) {
        let follows = |pair: &&[(Range<u32>, Origin)]| {
            pair[0].0.end == pair[1].0.start && pair[0].1.version < pair[1].1.version
        };
        let (count, appends) =
            (self.changes.len(), self.changes.windows(2).rev().take_while(follows).count());
        if appends > EXACT_APPENDS {
            let old = count - appends..=count - EXACT_APPENDS;
            let joined = self.changes[old.clone()]
                .iter()
                .cloned()
                .reduce(|(first, at), (next, next_at)| (first.start..next.end, at.joined(next_at)));
            self.changes.splice(old, joined);
        }
    }

    fn join_oldest_neighbours(&mut self) {
        let later = |at: usize| self.changes[at - 1].1.version.max(self.changes[at].1.version);
        let mut pairs: Vec<_> = (1..self.changes.len()).map(|at| (later(at), at)).collect();
        pairs.sort_unstable();
        let mut joins = vec![false; self.changes.len()];
        pairs[..self.changes.len() - MAX_CHUNK_CHANGES].iter().for_each(|&(_, at)| joins[at] = true);
        for ((range, origin), joins) in std::mem::take(&mut self.changes).into_iter().zip(joins) {
            match self.changes.last_mut().filter(|_| joins) {
                Some((last, at)) => (last.end, *at) = (range.end, at.joined(origin)),
                None => self.changes.push((range, origin)),
            }
        }
    }

    /// How many ranges it remembers.
    pub fn changed_ranges(&self) -> usize {
        self.changes.len()
    }

    /// The bytes of chunk `index` that were changed after what a writer has seen. The file has had `least_size` bytes or more
    /// ever since, so any growth below that came before.
    pub fn changed_since(
        &self,
        index: u64,
        seen: Origin,
        least_size: u64,
    ) -> impl Iterator<Item = Range<u64>> {
        self.changes_where(index, least_size, move |origin| origin.overtakes(seen))
    }

    /// Those of them that are known only roughly.
    pub fn roughly_changed_since(
        &self,
        index: u64,
        seen: Origin,
        least_size: u64,
    ) -> impl Iterator<Item = Range<u64>> {
        self.changes_where(index, least_size, move |origin| origin.may_wrongly_overtake(seen))
    }

    fn changes_where(
        &self,
        index: u64,
        least_size: u64,
        is_later: impl Fn(Origin) -> bool,
    ) -> impl Iterator<Item = Range<u64>> {
        let later = self.changes.iter().filter(move |&&(_, origin)| is_later(origin));
        later.filter_map(move |(range, origin)| {
            let Range { start, end } = in_file(index, range);
            let start = if origin.stands_for & GROWTH == 0 { start } else { start.max(least_size) };
            (start < end).then_some(start..end)
        })
    }

    /// The ranges that reach into `bytes`, and were changed after what a writer has seen.
    pub fn changed_around(
        &self,
        index: u64,
        bytes: Range<u64>,
        seen: Origin,
    ) -> impl Iterator<Item = Range<u64>> {
        let offset = move |at: u32| index * CHUNK_BYTES + u64::from(at);
        let first = self.changes.partition_point(|(range, _)| offset(range.end) <= bytes.start);
        let around =
            self.changes[first..].iter().take_while(move |(range, _)| offset(range.start) < bytes.end);
        let later = around.filter(move |(_, origin)| origin.overtakes(seen));
        later.map(move |(range, _)| in_file(index, range))
    }
}

fn in_file(index: u64, in_chunk: &Range<u32>) -> Range<u64> {
    index * CHUNK_BYTES + u64::from(in_chunk.start)..index * CHUNK_BYTES + u64::from(in_chunk.end)
}

/// A file's truncations, and its holes of whole chunks, oldest first. One of any size is a single record, because
/// the chunks that it covers are dead from then on, and are swept away later.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cuts(Vec<Cut>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Cut {
    start: u64,
    /// None for a truncation.
    end: Option<u64>,
    origin: Origin,
    /// The first chunk that may still have a dead row.
    unswept: Option<u64>,
}

impl Cut {
    fn bytes(&self) -> Range<u64> {
        self.start..self.end.unwrap_or(u64::MAX)
    }

    fn unswept_chunks(&self) -> Option<Range<u64>> {
        Some(self.unswept?..self.bytes().end / CHUNK_BYTES)
    }
}

impl Cuts {
    /// False if there are too many that are not yet swept.
    pub fn add(&mut self, bytes: Range<u64>, origin: Origin) -> bool {
        // The new cut sweeps for those that it covers.
        self.0.retain(|old| old.start < bytes.start || bytes.end < old.bytes().end);
        loop {
            let swept: Vec<_> = (0..self.0.len()).filter(|&at| self.0[at].unswept.is_none()).collect();
            if swept.len() < MAX_SWEPT_CUTS {
                break;
            }
            let oldest = self.0.remove(swept[0]);
            let next = &mut self.0[swept[1] - 1];
            next.origin = next.origin.joined(oldest.origin);
            next.start = next.start.min(oldest.start);
            next.end = next.end.zip(oldest.end).map(|(one, other)| one.max(other));
        }
        let (end, unswept) =
            ((bytes.end != u64::MAX).then_some(bytes.end), Some(bytes.start.div_ceil(CHUNK_BYTES)));
        self.0.push(Cut { start: bytes.start, end, origin, unswept });
        self.0.len() <= MAX_CUTS
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }

    pub fn has_killed(&self, index: u64, chunk: &Chunk) -> bool {
        let covers = |cut: &Cut| cut.unswept_chunks().is_some_and(|chunks| chunks.contains(&index));
        self.0.iter().any(|cut| cut.origin.version > chunk.version && covers(cut))
    }

    /// The chunks of the newest cut that may still have dead rows.
    pub fn unswept(&self) -> Option<Range<u64>> {
        self.0.iter().rev().find_map(Cut::unswept_chunks)
    }

    /// That cut has no dead rows before `next`, or none at all.
    pub fn note_swept(&mut self, next: Option<u64>) {
        if let Some(cut) = self.0.iter_mut().rfind(|cut| cut.unswept.is_some()) {
            cut.unswept = next;
        }
    }

    /// The bytes that were cut after what a writer has seen.
    pub fn since(&self, seen: Origin) -> impl Iterator<Item = Range<u64>> {
        self.0.iter().filter(move |cut| cut.origin.overtakes(seen)).map(Cut::bytes)
    }

    /// Those of them that are known only roughly.
    pub fn roughly_since(&self, seen: Origin) -> impl Iterator<Item = Range<u64>> {
        self.0.iter().filter(move |cut| cut.origin.may_wrongly_overtake(seen)).map(Cut::bytes)
    }

    /// The least size that the file has been truncated to since then.
    pub fn truncated_since(&self, seen: Origin) -> Option<u64> {
        self.since(seen).filter(|bytes| bytes.end == u64::MAX).map(|bytes| bytes.start).min()
    }

    /// A size that the file has not been below since a writer saw it. That writer's own truncations count too.
    pub fn least_size_since(&self, seen: Seen) -> u64 {
        let truncations = self.0.iter().filter(|cut| cut.end.is_none() && cut.origin.version > seen.version);
        truncations.map(|cut| cut.start).fold(seen.size, u64::min)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_clients_own_truncation_does_not_make_its_late_write_forget_anothers() {
        let mut cuts = Cuts::default();
        for (version, client) in [(5, 2), (6, 1)] {
            cuts.add(0..u64::MAX, Origin::erasure(version, client));
        }
        assert_eq!(cuts.truncated_since(Origin::new(4, 1)), Some(0));
        assert_eq!(cuts.truncated_since(Origin::new(5, 1)), None);
    }

    #[test]
    fn a_clients_own_hole_does_not_make_its_late_write_forget_anothers_write() {
        let mut chunk = Chunk::default();
        chunk.note_change(0..8, Origin::new(5, 2));
        chunk.note_change(0..20, Origin::erasure(6, 1));
        assert!(chunk.changed_since(0, Origin::new(4, 1), 0).any(|bytes| bytes.contains(&0)));
        assert_eq!(chunk.changed_since(0, Origin::new(5, 1), 0).count(), 0);
    }

    #[test]
    fn many_changed_ranges_hide_nothing_between_them_in_however_many_commits() {
        let record = |nth: u64| nth * 1000..(nth + 1) * 1000;
        for (is_overwrite, each) in [(false, 100), (true, 100), (false, 1), (true, 1)] {
            let mut chunk = Chunk::default();
            if is_overwrite {
                chunk.note_change(0..CHUNK_BYTES, Origin::new(1, 1));
            }
            for commit in 0..2000 / each {
                let odd = (commit * each..(commit + 1) * each).map(|nth| record(2 * nth + 1));
                chunk.note_changes(odd.rev(), Origin::new(2 + commit, 2));
            }
            assert!(
                chunk.changed_since(0, Origin::new(1, 1), 0).eq((0..2000).map(|nth| record(2 * nth + 1)))
            );
        }
    }

    #[test]
    fn a_chunks_list_stays_short_for_a_log_and_is_bounded_for_any_writer() {
        let (mut log, mut sieve) = (Chunk::default(), Chunk::default());
        (1..1000).for_each(|version| log.note_change(version..version + 1, Origin::new(version, 1)));
        assert_eq!(log.changes.len(), EXACT_APPENDS + 1);
        sieve.note_changes((0..10_000).map(|at| 2 * at..2 * at + 1), Origin::new(1, 1));
        assert_eq!(sieve.changes.len(), MAX_CHUNK_CHANGES);
        assert!(
            (0..10_000).all(|at| sieve.changed_around(0, 2 * at..2 * at + 1, Origin::new(0, 2)).count() == 1)
        );
    }

    /// A log of 1,000 records of 10 bytes, of which each has its version.
    fn log(origin_of: impl Fn(u64) -> Origin) -> Chunk {
        let mut chunk = Chunk::default();
        (1..=1000)
            .for_each(|version| chunk.note_change(10 * (version - 1)..10 * version, origin_of(version)));
        chunk
    }

    fn first_change_since(chunk: &Chunk, cuts: &Cuts, version: u64) -> Option<u64> {
        let least_size = cuts.least_size_since(Seen { version, size: 10 * version, late: true });
        chunk.changed_since(0, Origin::new(version, 1), least_size).map(|bytes| bytes.start).min()
    }

    #[test]
    fn a_log_hides_just_what_was_appended_since_any_version() {
        let chunk = log(|version| Origin::new(version, 2).as_growth());
        for version in 0..1000 {
            assert_eq!(first_change_since(&chunk, &Cuts::default(), version), Some(10 * version));
        }
    }

    #[test]
    fn a_size_that_was_seen_does_not_excuse_an_overwrite_or_growth_after_a_truncation() {
        let overwritten = log(|version| match Origin::new(version, 2) {
            origin if version == 600 => origin,
            origin => origin.as_growth(),
        });
        assert_eq!(first_change_since(&overwritten, &Cuts::default(), 500), Some(10));

        // The writer's own truncation hides nothing of its late write, but what others have appended since must.
        let (mut cuts, grown) = (Cuts::default(), log(|version| Origin::new(501 + version, 2).as_growth()));
        cuts.add(0..u64::MAX, Origin::erasure(501, 1));
        assert_eq!(first_change_since(&grown, &cuts, 500), Some(0));
    }

    #[test]
    fn lists_that_overflow_still_cover_every_later_change() {
        let (mut chunk, mut cuts) = (Chunk::default(), Cuts::default());
        let bytes = |version: u64| version * 7919 % 1000 * 10..version * 7919 % 1000 * 10 + 5;
        for version in 1..1000 {
            chunk.note_change(bytes(version), Origin::new(version, 1));
            assert!(cuts.add(bytes(version), Origin::new(version, 1)));
            cuts.note_swept(None);
        }
        assert!(chunk.changes.len() <= MAX_CHUNK_CHANGES && cuts.0.len() <= MAX_SWEPT_CUTS);
        for version in 1..1000 {
            let seen = Origin::new(version - 1, 2);
            let covers =
                |range: Range<u64>| range.start <= bytes(version).start && bytes(version).end <= range.end;
            assert!(chunk.changed_since(0, seen, 0).any(covers) && cuts.since(seen).any(covers), "{version}");
        }
    }
}
