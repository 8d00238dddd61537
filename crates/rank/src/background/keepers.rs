//! Who keeps deleted files from being freed. Only an administrator can tell whether a client has reason to, so the status names it.

use std::{collections::BTreeMap, mem};

use rankfs_namespace::rows::SessionNo;

/// A mount claims whatever its kernel knows for a census or two, until that has forgotten it.
const CENSUSES_IN_A_ROW: usize = 3;

type Claims = BTreeMap<SessionNo, u64>;

#[derive(Default)]
pub(super) struct Keepers {
    counting: Claims,
    counted: [Claims; CENSUSES_IN_A_ROW],
}

impl Keepers {
    pub fn note_claims(&mut self, session: SessionNo, files: usize) {
        if files > 0 {
            *self.counting.entry(session).or_default() += files as u64;
        }
    }

    pub fn end_census(&mut self) {
        self.counted.rotate_right(1);
        self.counted[0] = mem::take(&mut self.counting);
    }

    /// The session that has claimed the most files in every one of the last censuses, and how many.
    pub fn greatest(&self) -> Option<(u64, SessionNo)> {
        let least = |no| self.counted.iter().map(|claims| claims.get(no).copied()).min()?;
        self.counted[0].keys().filter_map(|no| Some((least(no)?, *no))).max()
    }
}
