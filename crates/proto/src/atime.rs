//! Times of access, by the rule of `relatime`.
//!
//! A read is no change. Its client tells the rank in a query. The rank journals the time, and tells whoever has the old
//! one cached, who keeps the rest. So a time of access is not ordered with anything, and may be seen before it is durable.
//!
//! Purges go by these times, so one thing holds through any fault: **no read of a file ends more than a day after the
//! later of its stored times of access and modification.** A read that would [waits](ReadNote::is_urgent) for its note.
//! Nobody waits for any other note, which is lost if its reader dies at once.
//! A rank that has no room for a note journals that instead, and then lets no file be purged as unused.

use serde::{Deserialize, Serialize};

use crate::{Counts, Ino, Timestamp, token::OpenToken};

/// In one message.
pub const MAX_NOTES: usize = 256;
/// In seconds.
pub const A_DAY: i64 = 86_400;

/// Says that an inode has been read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadNote {
    pub node: Ino,
    pub at: Timestamp,
    /// The time of access that the reader knew of. Any other has been set since, by hand or by another reader, and stays.
    pub replaces: Option<Timestamp>,
    /// The client's state machine fills this in, as it does a caller's.
    pub token: Option<OpenToken>,
}

impl ReadNote {
    pub fn new(node: Ino, at: Timestamp, replaces: Option<Timestamp>) -> ReadNote {
        ReadNote { node, at, replaces, token: None }
    }

    /// Whether the read moves the time of access: if that is a day old, or no later than the last change. Unlike Linux, it
    /// leaves out a change that lies in the future, or every read would be due until then.
    pub fn is_due(&self, counts: &Counts) -> bool {
        let Counts { atime, mtime, ctime, .. } = *counts;
        let has_changed = [mtime, ctime].iter().any(|changed| (atime..self.at).contains(changed));
        (has_changed || self.at.seconds.saturating_sub(atime.seconds) >= A_DAY)
            && self.replaces.is_none_or(|known| known == atime)
    }

    /// Whether the file would look unused for over a day without it.
    pub fn is_urgent(&self, counts: &Counts) -> bool {
        self.at >= a_day_after(counts.atime.max(counts.mtime))
    }
}

pub fn a_day_after(time: Timestamp) -> Timestamp {
    Timestamp { seconds: time.seconds.saturating_add(A_DAY), ..time }
}

#[test]
fn a_read_is_due_once_after_a_change_and_then_once_a_day() {
    let time = |seconds| Timestamp { seconds, nanos: 0 };
    let is_due = |[atime, mtime, ctime]: [i64; 3], at, replaces: Option<i64>| {
        let counts =
            Counts { atime: time(atime), mtime: time(mtime), ctime: time(ctime), ..Counts::default() };
        ReadNote::new(Ino::ROOT, time(at), replaces.map(time)).is_due(&counts)
    };
    assert!(
        is_due([5, 5, 5], 6, None) && is_due([5, 1, 6], 7, Some(5)) && is_due([6, 5, 5], 6 + A_DAY, None)
    );
    assert!(!is_due([6, 5, 5], 5 + A_DAY, None) && !is_due([6, 1 << 40, 5], 7, None));
    assert!(!is_due([5, 5, 5], 4, None) && !is_due([5, 5, 5], 6, Some(4)));
}
