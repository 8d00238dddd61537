//! The transfers that a program has asked of io_uring, as far as its rings still show them.
//!
//! The kernel copies an entry when it takes it, and the program may then use the place again. Until it does, the entry stays,
//! long after its transfer has ended. So a ring can lack the entry that a request belongs to, and can have old ones that look
//! like it. An entry is believed only if no other could be the request's.

use std::ops::Range;

use rustc_hash::{FxHashMap, FxHashSet};

use super::{
    read,
    transfers::{Transfer, buffers_at, is_descriptor_of, parse_mapping, words_at},
};

/// How `/proc/PID/maps` names the parts of a ring.
pub(super) const NAME: &str = " anon_inode:[io_uring]";
/// The offset at which a ring's entries are mapped.
const ENTRIES_AT: u64 = 0x1000_0000;
const WORDS_IN_AN_ENTRY: usize = 8;
/// The entries of the largest ring that the kernel allows. A program that has more in all is not looked at.
const MAX_BYTES: u64 = 2 << 20;
/// The kernel ends a request once its buffers touch this many pages.
const PAGES_IN_A_REQUEST: u64 = 256;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Entry {
    writes: bool,
    /// None for a file that is registered with the ring, which could be any.
    descriptor: Option<u32>,
    /// None for the descriptor's own position.
    offset: Option<u64>,
    /// Of the bytes, or of a list of buffers.
    address: u64,
    count: u32,
    has_list: bool,
    flags: i32,
}

/// The append of which these bytes are the first. `appends` says whether a transfer with these flags is one. None also if the
/// request by itself says all that there is to know.
pub(super) fn append_of(
    pid: u32,
    (ino, offset): (u64, u64),
    data: &[u8],
    appends: impl Fn(Option<i32>) -> bool,
) -> Option<Transfer> {
    let (found, others): (Vec<_>, Vec<_>) =
        entries(pid, ino, true).into_iter().partition(|it| appends(Some(it.flags)));
    let sent = data.len() as u64;
    let may_be_cut = |entry: &Entry| u64::from(entry.count) > if entry.has_list { 1 } else { sent };
    if found.is_empty() || (appends(None) && !found.iter().any(may_be_cut)) {
        return None;
    }
    // Through the cache, a request may end with any page of the file.
    let ends_a_page = (offset + sent).is_multiple_of(rustix::param::page_size() as u64);
    let is_alike = |call: &Transfer| {
        let fits = call.length() == sent
            || (call.length() > sent && (ends_a_page || is_cut_at(&call.buffers, sent)));
        fits && call.begins_with(pid, data)
    };
    let mut others = others.iter().filter_map(|entry| entry.transfer(pid));
    if others.any(|call| call.reaches(offset) || (call.offset.is_none() && is_alike(&call))) {
        return None;
    }
    let mut calls: Vec<_> = found.iter().filter_map(|entry| entry.transfer(pid)).collect();
    calls.sort_by_cached_key(Transfer::length);
    calls.into_iter().find(is_alike)
}

/// The read that a request at this offset is a part of, for a thread that is still submitting it.
pub(super) fn read_of(pid: u32, (ino, offset): (u64, u64)) -> Option<Transfer> {
    let entries = entries(pid, ino, false);
    let mut calls = entries.iter().filter_map(|entry| Some((entry, entry.transfer(pid)?)));
    let mut next = || calls.find(|(_, call)| call.offset.is_none() || call.reaches(offset));
    match (next(), next()) {
        (Some((Entry { descriptor: Some(_), .. }, call)), None) => Some(call),
        _ => None,
    }
}

/// Whether the kernel ends a request round the cache after so many bytes of these buffers.
pub(super) fn is_cut_at(buffers: &[Range<u64>], mut bytes: u64) -> bool {
    let (page_bytes, mut pages) = (rustix::param::page_size() as u64, 0);
    for buffer in buffers.iter().filter(|buffer| !buffer.is_empty()) {
        let end = buffer.end.min(buffer.start.saturating_add(bytes));
        pages += end.div_ceil(page_bytes) - buffer.start / page_bytes;
        bytes -= end - buffer.start;
        if bytes == 0 {
            return pages.is_multiple_of(PAGES_IN_A_REQUEST)
                && (end == buffer.end || end.is_multiple_of(page_bytes));
        }
    }
    false
}

/// The different ones, in all the program's rings, that may be for this file.
fn entries(pid: u32, ino: u64, writes: bool) -> Vec<Entry> {
    let maps = read(pid, "maps");
    let parts = maps.lines().filter(|line| line.ends_with(NAME)).filter_map(parse_mapping);
    let places: Vec<_> = parts.filter(|part| part.offset == ENTRIES_AT).map(|part| part.addresses).collect();
    if places.iter().map(|place| place.end - place.start).sum::<u64>() > MAX_BYTES {
        return Vec::new();
    }
    let words = places.iter().filter_map(|place| words_at(pid, place.start, (place.end - place.start) / 8));
    let words: Vec<_> = words.flatten().collect();
    let entries: FxHashSet<_> = words.as_chunks().0.iter().filter_map(Entry::parse).collect();
    let mut known = FxHashMap::default();
    let mut is_of_file = |it: u32| *known.entry(it).or_insert_with(|| is_descriptor_of(pid, it.into(), ino));
    entries
        .into_iter()
        .filter(|it| it.writes == writes && it.descriptor.is_none_or(&mut is_of_file))
        .collect()
}

impl Entry {
    /// For a `struct io_uring_sqe`, as a little-endian machine lays it out.
    fn parse(&[head, offset, address, count_and_flags, ..]: &[u64; WORDS_IN_AN_ENTRY]) -> Option<Entry> {
        const READV: u8 = 1;
        const WRITEV: u8 = 2;
        const READ_FIXED: u8 = 4;
        const WRITE_FIXED: u8 = 5;
        const READ: u8 = 22;
        const WRITE: u8 = 23;
        const READV_FIXED: u8 = 60;
        const WRITEV_FIXED: u8 = 61;
        const IOSQE_FIXED_FILE: u8 = 1;
        let [operation, options, ..] = head.to_le_bytes();
        let (writes, has_list) = match operation {
            READ | READ_FIXED => (false, false),
            READV | READV_FIXED => (false, true),
            WRITE | WRITE_FIXED => (true, false),
            WRITEV | WRITEV_FIXED => (true, true),
            _ => return None,
        };
        Some(Entry {
            writes,
            descriptor: (options & IOSQE_FIXED_FILE == 0).then_some((head >> 32) as u32),
            offset: (offset != u64::MAX).then_some(offset),
            address,
            count: count_and_flags as u32,
            has_list,
            flags: (count_and_flags >> 32) as i32,
        })
    }

    fn transfer(&self, pid: u32) -> Option<Transfer> {
        let &Entry { writes, offset, address, count, flags, .. } = self;
        let buffers = if self.has_list {
            buffers_at(pid, address, count.into())?
        } else {
            std::iter::once(address..address.checked_add(count.into())?).collect()
        };
        let descriptor = self.descriptor.map_or(u64::MAX, u64::from);
        Some(Transfer { descriptor, writes, buffers, offset, flags: Some(flags), is_from_ring: true })
    }
}

#[test]
fn a_request_ends_with_every_256th_page_of_its_buffers() {
    let page = rustix::param::page_size() as u64;
    let small = vec![10..110; 600];
    assert_eq!(
        [25_500, 25_550, 25_600, 30_000, 51_200].map(|at| is_cut_at(&small, at)),
        [false, false, true, false, true]
    );
    let large = [0..0, 10..300 * page];
    assert_eq!(
        [256 * page - 11, 256 * page - 10, 256 * page].map(|at| is_cut_at(&large, at)),
        [false, true, false]
    );
}
