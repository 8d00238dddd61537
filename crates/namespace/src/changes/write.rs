//! Making written bytes visible. The blocks are already in the data pool; this only names them, and gives them
//! their place and their order.

use std::{collections::BTreeMap, ops::Range};

use rankfs_proto::{
    Errno, Handle, Level,
    content::{CHUNK_BYTES, Data, Extent, MAX_CHUNKS_WRITTEN, MAX_FILE_BYTES, Room, by_chunk, within},
    mark,
    ops::{Outcome, SetTime, Times, Write, WriteKind},
    probe::Breach,
};

use super::{
    Author, blocks, logs, programs,
    setattr::{check_times, drop_privileges},
};
use crate::{
    rows::{Key, Origin},
    stop::{Step, require},
    view::{Adjust, Node, View, blocks_in},
};

/// How often a chunk's later changes may split a write that goes beneath them. Its pieces are laid whatever room
/// the chunk has, and a compaction can name only so many extents.
const MAX_SPLITS: usize = 128;
/// Going through so many of a chunk's changed ranges costs about as much as laying one piece.
const RANGES_LIKE_A_PIECE: usize = 16;

const LATE_WRITES_SPARE_ATTRIBUTES: Level = Level(3);

/// Extents by the chunk that they lie in, in the order of writing.
type ByChunk = BTreeMap<u64, Vec<Extent>>;

/// Where a write has gone. Only a late one, whose writer has gone, can be anywhere but on top.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Landing {
    OnTop,
    /// Another client has changed the file since, and its mtime stands. Set-id bits do not, for it has not seen these bytes.
    Beneath,
    /// Nothing of it is left, so it changes nothing.
    Hidden,
}

pub fn write(view: &mut View, author: &Author, file: Handle, write: &Write) -> Step<Outcome> {
    // Only this rank knows that the blocks are the session's, so it runs the write wherever the file is.
    let mut file = if blocks_in(&write.extents).is_empty() {
        view.home(file.ino)?
    } else {
        view.prefetch_remote_counts(file);
        if view.map.resolve(file.rank) != view.rank {
            view.prefetch(view.map.resolve(file.rank), Key::ProgramUsers(file.ino));
        }
        view.node(file)?
    };
    file.check_has_contents()?;
    // Nothing shows that a compaction holds the same bytes, so it is no exception.
    if !Breach::WriteThroughSeal.planted() {
        view.unmark(&mut file)?;
    }
    require(write.min_size <= MAX_FILE_BYTES, Errno::FileTooBig)?;
    require(write.if_version.is_none_or(|version| version == file.core().version), Errno::Again)?;
    require(write.kind != WriteKind::AppendIfAlone || logs::is_authors(&file, author), Errno::Overtaken)?;
    require(!matches!(write.mtime, Some(SetTime::To(time)) if time.nanos >= 1_000_000_000), Errno::Invalid)?;

    if file.rank != view.rank {
        // The times in the reply follow from the old ones, so nobody may set those before the write commits.
        view.exact_counts(&file)?;
    }

    if write.alters_contents() {
        programs::guard_change(view, author, &file)?;
    }

    if !matches!(write.kind, WriteKind::Compact { .. }) {
        logs::note_writer(&mut file, author);
    }
    file.inode.core.version += 1;
    let old_size = file.core().size;
    let mut landing = Landing::OnTop;
    match &write.kind {
        WriteKind::Place => landing = place(view, author, &mut file, write)?,
        WriteKind::Rewrite { changed } => {
            require(changed.iter().flat_map(|bytes| [bytes.start, bytes.end]).is_sorted(), Errno::Invalid)?;
            landing = place(view, author, &mut file, write)?
        }
        WriteKind::Append | WriteKind::AppendIfAlone => landing = append(view, author, &mut file, write)?,
        WriteKind::AppendAndLease => {
            append(view, author, &mut file, write)?;
            logs::answer_wish_for_lease(&mut file, author, view.budget.is_repeating());
        }
        WriteKind::Erase(bytes) => {
            require(write.extents.is_empty(), Errno::Invalid)?;
            view.erase(
                &mut file,
                author.client,
                bytes.start.min(MAX_FILE_BYTES)..bytes.end.min(MAX_FILE_BYTES),
                write.room,
            )?;
        }
        WriteKind::Compact { read } => compact(view, author, &mut file, &write.extents, read)?,
        WriteKind::Begin => {
            logs::note_begun(&mut file, author);
            view.save(&file)?;
            return Ok(Outcome::Node(view.attr(&file)?));
        }
    }
    file.inode.core.resize(file.core().size.max(write.min_size), 0);
    view.plan.sizes = Some((old_size, file.core().size));

    // A replay at an older level must have the outcome that an older release gave it.
    if view.map.level < LATE_WRITES_SPARE_ATTRIBUTES {
        landing = Landing::OnTop;
    }
    if landing == Landing::Hidden {
        view.save(&file)?;
        return Ok(Outcome::Node(view.attr(&file)?));
    }
    // Nothing shows that a compaction holds the same bytes, so it may no more keep privileges than a write may.
    let had_privileges = drop_privileges(view, author.caller, &mut file)?;
    match (&write.kind, write.mtime) {
        (WriteKind::Compact { .. }, None) => require(!had_privileges, Errno::NotPermitted)?,
        _ if landing == Landing::Beneath => view.adjust(file.rank, Adjust::touch(file.ino, view.time))?,
        (_, Some(SetTime::To(time))) => {
            // A write never takes the ctime back, so it would keep one that an import or a wrong clock left.
            if Adjust::is_far_ahead(view.attr(&file)?.counts.ctime, view.time) {
                view.adjust(file.rank, Adjust::touch(file.ino, view.time))?;
            }
            view.adjust(file.rank, Adjust::written(file.ino, time, view.time))?
        }
        _ => view
            .adjust(file.rank, Adjust { mtime: Some(SetTime::Now), ..Adjust::touch(file.ino, view.time) })?,
    }
    if let Some(&times @ Times { atime, mtime }) = write.then_times.as_deref() {
        check_times(author.caller, file.core(), &times.into())?;
        view.adjust(file.rank, Adjust { atime, mtime, ..Adjust::touch(file.ino, view.time) })?;
    }
    view.save(&file)?;
    Ok(Outcome::Node(view.attr(&file)?))
}

fn place(view: &mut View, author: &Author, file: &mut Node, write: &Write) -> Step<Landing> {
    let chunks = sort_into_chunks(view, file, write.extents.iter().cloned())?;
    take_blocks(view, author, chunks.values())?;
    let seen = write.seen.map(|seen| Origin::new(seen.version.min(file.core().version), author.client));
    let late = seen.filter(|_| write.seen.is_some_and(|seen| seen.late));
    // Its writer may have been killed since it was sent, and that opening may be the rerun's. Only its client knows.
    let has_rival = seen.zip(file.inode.begun).is_some_and(|(seen, begun)| begun.overtakes(seen));
    require(late.is_some() || !has_rival, Errno::Again)?;
    // A late write is as old as what it saw, so that another late one which saw more goes on top of it.
    let origin = late.unwrap_or(Origin::new(file.core().version, author.client));
    let origin = if write.is_rough { origin.roughly() } else { origin };
    let is_growth = late.is_none() && write.extents.iter().all(|extent| extent.offset >= file.core().size);
    let origin = if is_growth { origin.as_growth() } else { origin };
    let least_size =
        write.seen.filter(|seen| seen.late).map_or(0, |seen| file.inode.cuts.least_size_since(seen));
    // A replay has been promised its outcome.
    let exact = late.filter(|_| write.must_be_exact && !view.budget.is_repeating());
    let (may_grow, mut size) =
        (late.and_then(|seen| file.inode.cuts.truncated_since(seen)).is_none(), file.core().size);
    let (mut changed, mut pieces, mut is_overtaken) = (Vec::new(), 0, !may_grow);
    for (nth, (index, offered)) in chunks.into_iter().enumerate() {
        check_work(view, nth, pieces)?;
        let open = view.open_chunk(file, index)?;
        let changed_since =
            |seen| open.chunk.changed_since(index, seen, least_size).chain(file.inode.cuts.since(seen));
        let mut superseded: Vec<_> =
            write.superseded.iter().filter(|(bytes, _)| bytes.start / CHUNK_BYTES == index).collect();
        // The oldest version hides the most, so each byte is looked at only once.
        superseded.sort_by_key(|(_, version)| version);
        let (mut gaps, mut hidden) = (BTreeMap::from([(0, u64::MAX)]), Vec::new());
        for (bytes, version) in &superseded {
            let seen = Origin::new(*version, author.client);
            fill(&mut gaps, bytes.clone(), |bytes| {
                let later =
                    open.chunk.changed_around(index, bytes.clone(), seen).chain(file.inode.cuts.since(seen));
                hidden.extend(later.map(|later| later.start.max(bytes.start)..later.end.min(bytes.end)));
            });
        }
        let wanted = outside(&offered, hidden.iter().cloned());
        // Bytes make the file longer even if a later hole in the same write takes them away.
        let filled = offered.iter().filter(|extent| may_grow && !matches!(extent.data, Data::Hole { .. }));
        size = outside(filled, hidden.iter().cloned()).iter().map(Extent::end).fold(size, u64::max);
        let mut laid = outside(&wanted, seen.into_iter().flat_map(changed_since));
        pieces += laid.len() + hidden.len() + open.chunk.changed_ranges() / RANGES_LIKE_A_PIECE;
        if laid != wanted {
            require(late.is_some(), Errno::Again)?;
            mark!("contents: the rank lays a late write beneath a later one");
            is_overtaken = true;
        }
        let cuts = file.inode.cuts.count();
        let whole = outside(&offered, []);
        let most = whole.len() + superseded.len() + cuts + MAX_SPLITS;
        if let Some(seen) = exact {
            let rough = open
                .chunk
                .roughly_changed_since(index, seen, least_size)
                .chain(file.inode.cuts.roughly_since(seen));
            let (fits, is_known) = (laid.len() <= most, outside(&offered, rough) == whole);
            view.plan.safe_only |= !(fits && is_known);
            require(fits, Errno::TooBig)?;
            require(is_known, Errno::Inexact)?;
        }
        keep_longest(&mut laid, most);
        changed.push((open, offered, laid));
    }
    let (mut gained, mut is_hidden) = (0, size == file.core().size);
    for (nth, (mut open, offered, laid)) in changed.into_iter().enumerate() {
        check_work(view, nth, 0)?;
        // A hole beyond the end changes nothing.
        let laid: Vec<_> = laid.iter().filter_map(|extent| extent.clip(0, size)).collect();
        is_hidden &= laid.is_empty();
        open.chunk.note_changes(laid.iter().flat_map(|extent| changed_in(extent, write)), origin);
        gained += open.lay(&offered, laid, write.room)?;
        view.save_chunk(file, open)?;
    }
    file.inode.core.resize(size, gained);
    view.budget.count_for_turn(pieces);
    if has_rival && let Some(SetTime::To(written)) = write.mtime {
        // That opening may have written elsewhere in the file, or not yet at all.
        is_overtaken |= view.attr(file)?.counts.ctime > written;
    }
    Ok(match (is_overtaken, is_hidden) {
        (false, _) => Landing::OnTop,
        (true, false) => Landing::Beneath,
        (true, true) => Landing::Hidden,
    })
}

/// The copies between a rewrite's changed bytes must hide nothing of a late write.
fn changed_in(extent: &Extent, write: &Write) -> impl Iterator<Item = Range<u64>> {
    const ALL: &[Range<u64>] = std::slice::from_ref(&(0..u64::MAX));
    let changed = if let WriteKind::Rewrite { changed } = &write.kind { changed } else { ALL };
    let from = changed[changed.partition_point(|bytes| bytes.end <= extent.offset)..].iter();
    from.take_while(|bytes| bytes.start < extent.end())
        .map(|bytes| bytes.start.max(extent.offset)..bytes.end.min(extent.end()))
}

/// No two of these extents overlap, so their order does not matter.
fn keep_longest(extents: &mut Vec<Extent>, most: usize) {
    if extents.len() > most {
        extents.sort_by_key(|extent| std::cmp::Reverse(extent.length()));
        extents.truncate(most);
    }
}

/// A write to many crowded chunks is refused before it reaches the task's limit, and its client sends it in parts.
/// One chunk always fits. Each piece that the write has been cut into costs about as much to lay as a row to read.
fn check_work(view: &mut View, chunks_done: usize, pieces: usize) -> Step<()> {
    let budget = &view.budget;
    let work = budget.spent_in_task() + pieces;
    let fits = chunks_done == 0 || budget.is_repeating() || work < budget.limits().task / 2;
    view.plan.safe_only |= !fits;
    require(fits, Errno::TooBig)
}

/// The parts of the extents that lie in none of these ranges, and under no later extent. No two of them overlap, so
/// their number grows with the sum of the two lists and never with their product.
fn outside<'a>(
    extents: impl IntoIterator<Item = &'a Extent, IntoIter: DoubleEndedIterator>,
    ranges: impl IntoIterator<Item = Range<u64>>,
) -> Vec<Extent> {
    let (mut gaps, mut parts) = (BTreeMap::from([(0, u64::MAX)]), Vec::new());
    ranges.into_iter().for_each(|range| fill(&mut gaps, range, drop));
    for extent in extents.into_iter().rev() {
        fill(&mut gaps, extent.offset..extent.end(), |part| parts.extend(extent.clip(part.start, part.end)));
    }
    parts.reverse();
    parts
}

/// Takes a range out of the gaps, which map each start to its end, and shows what it took, from the last part to the first.
fn fill(gaps: &mut BTreeMap<u64, u64>, range: Range<u64>, mut taken: impl FnMut(Range<u64>)) {
    while let Some((&start, &end)) = gaps.range(..range.end).next_back()
        && end > range.start
        && !range.is_empty()
    {
        gaps.remove(&start);
        gaps.extend([(start, range.start), (range.end, end)].into_iter().filter(|(start, end)| start < end));
        taken(start.max(range.start)..end.min(range.end));
    }
}

fn append(view: &mut View, author: &Author, file: &mut Node, write: &Write) -> Step<Landing> {
    // Each block is one extent, so it reaches two chunks at most.
    take_blocks(view, author, write.extents.chunks(1))?;
    if let Some(seen) = write.seen
        && file
            .inode
            .cuts
            .truncated_since(Origin::new(seen.version, author.client))
            .is_some_and(|size| size <= seen.size)
    {
        require(seen.late, Errno::Again)?;
        mark!("contents: a late append was truncated away");
        blocks_in(&write.extents).iter().for_each(|block| view.part(file.rank).free(block));
        return Ok(Landing::Hidden);
    }
    let (mut parts, mut shared, mut end) = (Vec::new(), Vec::new(), file.core().size);
    for extent in &write.extents {
        let is_next = extent.offset == end - file.core().size && !matches!(extent.data, Data::Hole { .. });
        require(is_next && (1..=CHUNK_BYTES).contains(&extent.length()), Errno::Invalid)?;
        let extent = Extent { offset: end, data: extent.data.clone() };
        if end / CHUNK_BYTES != (extent.end() - 1) / CHUNK_BYTES {
            shared.extend(blocks_in(std::slice::from_ref(&extent)));
        }
        parts.extend(by_chunk(end..extent.end()).filter_map(|part| extent.clip(part.start, part.end)));
        end = extent.end();
    }
    for (index, offered) in sort_into_chunks(view, file, parts)? {
        let mut open = view.open_chunk(file, index)?;
        let own = blocks_in(&offered);
        open.chunk
            .shared
            .extend(shared.iter().filter(|block| own.contains(block)).map(|block| block.name.id));
        open.chunk.note_change(
            offered[0].offset..offered[offered.len() - 1].end(),
            Origin::new(file.core().version, author.client).as_growth(),
        );
        open.lay(&offered, offered.clone(), write.room)?;
        view.save_chunk(file, open)?;
    }
    file.inode.core.size = end;
    Ok(Landing::OnTop)
}

fn compact(view: &mut View, author: &Author, file: &mut Node, new: &[Extent], read: &[Extent]) -> Step<()> {
    let mut chunks = sort_into_chunks(view, file, new.iter().cloned())?;
    take_blocks(view, author, chunks.values())?;
    let (index, offered) = chunks.pop_first().filter(|_| chunks.is_empty()).ok_or(Errno::Invalid)?;
    require(read.is_sorted_by(|one, next| one.end() <= next.offset), Errno::Invalid)?;
    let mut open = view.open_chunk(file, index)?;
    let (mut laid, mut is_partial) = (Vec::new(), false);
    for extent in &outside(&offered, []) {
        let span = extent.offset..extent.end().min(file.core().size);
        let changed = differences(&open.chunk.extents, read, span.clone());
        if !changed.is_empty() {
            is_partial = true;
            mark!("contents: a compaction spares what was written meanwhile");
        }
        laid.extend(outside(extent.clip(span.start, span.end).as_slice(), changed));
    }
    // Two clients that compact one chunk could each replace the stripes that the other spared, for ever. So what is
    // left of a compaction must make room, or none of it is laid and the other's goes through whole. It still
    // succeeds, because its replay must have the same outcome whatever has come before it.
    if is_partial && !open.would_gain_room(&laid) {
        laid.clear();
    }
    file.inode.core.resize(file.core().size, open.lay(&offered, laid, Room::MOST)?);
    view.save_chunk(file, open)
}

/// Where in `span` the extents and the gaps of `now` are not those of `before`, in order. A block never changes,
/// so the same place in the same block means the same bytes.
fn differences(now: &[Extent], before: &[Extent], span: Range<u64>) -> Vec<Range<u64>> {
    let (mut stretches, mut at) = (Vec::new(), span.start);
    for extent in within(now, span.clone()) {
        stretches.extend([at..extent.offset, extent.offset..extent.end()]);
        at = extent.end();
    }
    stretches.push(at..span.end);
    stretches.retain(|stretch| !within(now, stretch.clone()).eq(within(before, stretch.clone())));
    stretches
}

/// It also starts to fetch those chunks, if they are on another rank.
fn sort_into_chunks(
    view: &mut View,
    file: &Node,
    extents: impl IntoIterator<Item = Extent>,
) -> Step<ByChunk> {
    let mut chunks = ByChunk::new();
    for extent in extents {
        require(extent.end() <= MAX_FILE_BYTES, Errno::FileTooBig)?;
        let index = extent.offset / CHUNK_BYTES;
        require(extent.length() > 0 && extent.end() <= (index + 1) * CHUNK_BYTES, Errno::Invalid)?;
        let chunk = chunks.entry(index).or_default();
        chunk.push(extent);
        require(chunk.len() <= Room::MOST.extents.into(), Errno::Fragmented)?;
        require(chunks.len() <= MAX_CHUNKS_WRITTEN, Errno::TooBig)?;
    }
    if file.rank != view.rank {
        chunks.keys().for_each(|&index| view.prefetch(file.rank, Key::Chunk(file.ino, index)));
    }
    Ok(chunks)
}

/// No block may be in two of the lists.
fn take_blocks(
    view: &mut View,
    author: &Author,
    lists: impl Iterator<Item = impl AsRef<[Extent]>>,
) -> Step<()> {
    let blocks: Vec<_> = lists.flat_map(|extents| blocks_in(extents.as_ref())).collect();
    blocks::take(view, author, &blocks)
}

#[test]
fn extents_that_overlap_are_cut_into_no_more_pieces_than_one_would_be() {
    let hole = |offset, length| Extent { offset, data: Data::Hole { length } };
    let every_other_byte = (0..128).map(|at| 2 * at + 1..2 * at + 2);
    assert_eq!(outside(&vec![hole(0, 1000); 512], every_other_byte).len(), 129);
    let parts = outside(&[hole(20, 5), hole(0, 10), hole(4, 2)], [8..9, 22..22]);
    assert_eq!(parts, [hole(20, 5), hole(0, 4), hole(6, 2), hole(9, 1), hole(4, 2)]);
}
