//! Sorting a journal's rows, which is the larger part of a replay.
//!
//! Names in one directory share a long beginning, and to compare two keys means two misses of the processor's cache. So
//! keys are never compared. Each row is stood for by one number, which has some bytes of its key. Those are sorted, and
//! where they tie they are given the next bytes, and sorted again.

use rankfs_proto::prefetch::{prefetch, prefetch_at};

use crate::format::row::{Row, head};

const KEY_BYTES: usize = 11;
/// In the order of their keys, rows are scattered over a segment that no cache holds. So each is asked for this many rows
/// ahead of its use, and its place in the list twice as far ahead.
const AHEAD: usize = 8;
/// The processor follows a longer row by itself.
const BYTES_ASKED_FOR: usize = 128;

/// From the top: bytes of the key padded with zeros, how many of them are real, and the row's place in the history.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Entry(u128);

impl Entry {
    fn new(rows: &[Row], place: usize, depth: usize) -> Entry {
        let rest = &rows[place].key[depth..];
        let mut bytes: [u8; 16] = head(rest);
        bytes[KEY_BYTES] = rest.len().min(KEY_BYTES + 1) as u8;
        Entry(u128::from_be_bytes(bytes) >> u32::BITS << u32::BITS | place as u128)
    }

    fn key(self) -> u128 {
        self.0 >> u32::BITS
    }

    fn key_goes_on(self) -> bool {
        usize::from(self.key() as u8) > KEY_BYTES
    }

    fn place(self) -> usize {
        self.0 as u32 as usize
    }
}

/// Of rows in the order of their writing, the last for each key, in the order of the keys.
pub fn latest_in_order<'a>(rows: &[Row<'a>]) -> impl Iterator<Item = Row<'a>> {
    let places = places_of_latest(rows);
    (0..places.len()).map(move |index| {
        let ahead = |distance: usize| places.get(index + distance).map(|&place| &rows[place as usize]);
        ahead(2 * AHEAD).into_iter().for_each(prefetch);
        ahead(AHEAD).into_iter().for_each(|row| prefetch_at(row.key.as_ptr().addr(), BYTES_ASKED_FOR));
        rows[places[index] as usize]
    })
}

fn places_of_latest(rows: &[Row]) -> Vec<u32> {
    assert!(u32::try_from(rows.len()).is_ok(), "a segment has far fewer rows");
    let mut entries: Vec<_> = (0..rows.len()).map(|place| Entry::new(rows, place, 0)).collect();
    entries.sort_unstable();
    // Sorted ranges that have yet to be walked, with how deep in their keys each is. The first in order is on top.
    let (mut pending, mut latest) = (vec![(0..rows.len(), 0)], Vec::with_capacity(rows.len()));
    while let Some((range, depth)) = pending.last_mut() {
        let Some(&first) = entries[range.clone()].first() else {
            pending.pop();
            continue;
        };
        let ties = entries[range.clone()].iter().take_while(|entry| entry.key() == first.key()).count();
        let (tied, deeper) = (range.start..range.start + ties, *depth + KEY_BYTES);
        range.start = tied.end;
        entries.get(tied.end + AHEAD).into_iter().for_each(|entry| prefetch(&rows[entry.place()]));
        if ties > 1 && first.key_goes_on() {
            let group = &mut entries[tied.clone()];
            group.iter_mut().for_each(|entry| *entry = Entry::new(rows, entry.place(), deeper));
            group.sort_unstable();
            pending.push((tied, deeper));
        } else {
            latest.push(entries[tied.end - 1].place() as u32);
        }
    }
    latest
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::{collection::vec, prelude::*};

    use super::*;

    proptest! {
        #[test]
        fn it_agrees_with_a_map_on_keys_that_begin_alike_or_end_in_zeros(
            shapes in vec((0..2u8, 0..36usize, vec(0..2u8, 0..3)), 0..300)
        ) {
            let keys: Vec<_> = shapes.into_iter().map(|(byte, count, end)| [vec![byte; count], end].concat()).collect();
            let values: Vec<_> = (0..keys.len()).map(usize::to_le_bytes).collect();
            let rows: Vec<_> = keys.iter().zip(&values).map(|(key, value)| Row::new(key, Some(value))).collect();
            let mut map = BTreeMap::new();
            rows.iter().for_each(|row| _ = map.insert(row.key, *row));
            prop_assert_eq!(Vec::from_iter(latest_in_order(&rows)), Vec::from_iter(map.into_values()));
        }
    }
}
