//! Which evictions to forget when there are too many.
//!
//! A client whose eviction is forgotten cannot tell which of its last changes were lost. So the credential that has left
//! the most gives way, and none can push out the few of another.

use std::collections::{BTreeMap, VecDeque};

use rankfs_namespace::rows::SessionNo;
use serde::{Deserialize, Serialize};

use super::SessionRecord;

pub(super) const MAX_TOMBSTONES: usize = 1 << 16;
/// In all tombstones together. No credential is charged for those, since a dead client can never give them back.
const MAX_RESULTS: usize = 1 << 19;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Shares {
    by_credential: BTreeMap<String, Share>,
    tombstones: usize,
    results: usize,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Share {
    /// In the order of their making, which is the order in which they are forgotten.
    sessions: VecDeque<SessionNo>,
    results: usize,
}

impl Shares {
    pub fn add(&mut self, session: SessionNo, record: &SessionRecord) {
        let share = self.by_credential.entry(record.credential.clone()).or_default();
        share.sessions.push_back(session);
        share.results += record.weight_of_results();
        self.tombstones += 1;
        self.results += record.weight_of_results();
    }

    pub fn remove(&mut self, session: SessionNo, record: &SessionRecord) {
        let Some(Share { sessions, results }) = self.by_credential.get_mut(&record.credential) else {
            return;
        };
        // Nearly always it is the oldest, or among the newest.
        let is_oldest = sessions.front() == Some(&session);
        let place = if is_oldest { Some(0) } else { sessions.iter().rposition(|&no| no == session) };
        place.and_then(|place| sessions.remove(place));
        *results -= record.weight_of_results();
        self.tombstones -= 1;
        self.results -= record.weight_of_results();
        if sessions.is_empty() {
            self.by_credential.remove(&record.credential);
        }
    }

    /// The next to forget, if a limit is passed. They may be very many if most have no results, so one look through the
    /// credentials finds them all.
    pub fn too_many(&self, results_of: impl Fn(SessionNo) -> usize) -> Vec<SessionNo> {
        let (shares, mut excess) = (self.by_credential.values(), self.results.saturating_sub(MAX_RESULTS));
        if self.tombstones > MAX_TOMBSTONES {
            let largest = shares.max_by_key(|share| share.sessions.len());
            return largest.and_then(|share| share.sessions.front().copied()).into_iter().collect();
        } else if excess == 0 {
            return Vec::new();
        }
        let oldest_first =
            shares.max_by_key(|share| share.results).into_iter().flat_map(|share| &share.sessions);
        let is_needed = |&session: &SessionNo| {
            let left = excess.saturating_sub(results_of(session));
            std::mem::replace(&mut excess, left) > 0
        };
        oldest_first.copied().take_while(is_needed).collect()
    }
}
