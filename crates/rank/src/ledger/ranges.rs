//! The inode numbers of a session's requests.
//!
//! An inode's number follows from the request that makes it, so that a replay makes the same one. A session is given numbers
//! only as it makes changes, and few at first, since most programs connect for a handful of calls.

use std::{collections::BTreeMap, ops::Range};

use rankfs_proto::{inode_numbers::RANGE_BITS, session::RequestId};
use serde::{Deserialize, Serialize};

const RANGE_LENGTH: u64 = 1 << RANGE_BITS;
/// Each of these runs of a session's first requests gets a part of a range, which it shares with other sessions.
const PARTS: [Range<RequestId>; 4] = [0..1 << 8, 1 << 8..1 << 10, 1 << 10..1 << 12, 1 << 12..1 << 14];
/// No request's high bits reach this.
const KEY_OF_FIRST_PART: u64 = 1 << (RequestId::BITS - RANGE_BITS);
/// A session is known as the maker of the inodes in its parts, and in this many of its latest ranges.
const RANGES_KEPT: usize = 16;

/// An inode's number without its rank.
pub type Serial = u64;

/// Whole ranges, by the high bits of the requests that they serve. After those, the first number of each part.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Ranges(BTreeMap<u64, u64>);

/// The key and the requests of each part.
fn parts() -> impl Iterator<Item = (u64, Range<RequestId>)> {
    (KEY_OF_FIRST_PART..).zip(PARTS)
}

impl Ranges {
    pub fn beginning_with(range: u64) -> Ranges {
        Ranges(BTreeMap::from([(0, range)]))
    }

    /// A request keeps the number from its part when the session is given the whole first range too.
    pub fn serial_for(&self, request: RequestId) -> Option<Serial> {
        let part = parts().find(|(_, requests)| requests.contains(&request));
        let in_part = part.and_then(|(key, requests)| Some(self.0.get(&key)? + request - requests.start));
        in_part
            .or_else(|| Some((self.0.get(&(request >> RANGE_BITS))? << RANGE_BITS) + request % RANGE_LENGTH))
    }

    /// One more than the last request that has a number.
    pub fn end(&self) -> RequestId {
        let last_range = self.0.range(..KEY_OF_FIRST_PART).next_back();
        let of_ranges = last_range.map(|(&high, _)| (high << RANGE_BITS).saturating_add(RANGE_LENGTH));
        let of_parts = parts().filter(|(key, _)| self.0.contains_key(key)).map(|(_, requests)| requests.end);
        of_parts.chain(of_ranges).max().unwrap_or(0)
    }

    pub fn contains(&self, serial: Serial) -> bool {
        let is_in_part = |(key, requests): (u64, Range<RequestId>)| {
            self.0.get(&key).is_some_and(|&first| serial.wrapping_sub(first) < requests.end - requests.start)
        };
        self.0.range(..KEY_OF_FIRST_PART).any(|(_, &range)| range == serial >> RANGE_BITS)
            || parts().any(is_in_part)
    }

    /// Gives this request a number, and its neighbours too. `last_range` is the rank's, and `next_part` is the first number that
    /// is left of the range which it is giving out in parts.
    pub fn issue(&mut self, request: RequestId, last_range: &mut u64, next_part: &mut Serial) {
        let mut take_range = || {
            *last_range += 1;
            *last_range
        };
        let Some((key, requests)) = parts().find(|(_, requests)| requests.contains(&request)) else {
            return self.add(request, take_range());
        };
        let length = requests.end - requests.start;
        if *next_part + length > next_part.next_multiple_of(RANGE_LENGTH) {
            *next_part = take_range() << RANGE_BITS;
        }
        self.0.insert(key, *next_part);
        *next_part += length;
    }

    pub fn add(&mut self, request: RequestId, range: u64) {
        self.0.insert(request >> RANGE_BITS, range);
    }

    /// A change that is still open needs its range, however old.
    pub fn forget_old(&mut self, open: &[RequestId]) {
        let old = self.0.range(..KEY_OF_FIRST_PART).rev().skip(RANGES_KEPT).map(|(&high, _)| high);
        let unused: Vec<_> = old.filter(|&high| !open.iter().any(|id| id >> RANGE_BITS == high)).collect();
        self.0.retain(|key, _| !unused.contains(key));
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn sessions_side_by_side_share_no_number_and_take_few_more_than_they_use() {
        let changes = [0, 1, 255, 256, 257, 1_025, 5_000, 16_384, 16_385, 70_000];
        let mut sessions = changes.map(|_| Ranges::default());
        let (mut last_range, mut next_part, mut issued) = (0, 0, HashSet::new());
        for request in 0..70_000 {
            for index in (0..changes.len()).filter(|&index| request < changes[index]) {
                if sessions[index].serial_for(request).is_none() {
                    sessions[index].issue(request, &mut last_range, &mut next_part);
                }
                let serial = sessions[index].serial_for(request).unwrap();
                assert!(issued.insert(serial) && (1..=last_range).contains(&(serial >> RANGE_BITS)));
                assert!((0..changes.len()).all(|other| sessions[other].contains(serial) == (other == index)));
            }
        }
        assert!(last_range << RANGE_BITS < 4 * issued.len() as u64, "{last_range} ranges");
    }

    #[test]
    fn a_change_that_millions_have_overtaken_keeps_its_number() {
        let mut ranges = Ranges::beginning_with(1);
        let serial = ranges.serial_for(5);
        for range in 1..40 {
            ranges.add(range << RANGE_BITS, range + 1);
            ranges.forget_old(&[5]);
        }
        assert_eq!((ranges.serial_for(5), ranges.0.len()), (serial, RANGES_KEPT + 1));
    }
}
