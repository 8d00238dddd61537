//! The sessions that a predecessor left and that are not back yet. Their grants act as locks, so an absent
//! client blocks only what it may have touched.

use std::collections::BTreeSet;

use rankfs_proto::{Ino, RankId, mark, probe::Breach};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::{ledger::Ledger, rows::SessionNo};

/// How many read grants to index at a time. Most sessions are back before their turn comes.
const INDEX_BATCH: usize = 16 << 10;

pub struct Inherited {
    absent: BTreeSet<SessionNo>,
    /// The absent sessions whose caches may still be alive are in one of these two.
    unindexed: Vec<SessionNo>,
    readers: FxHashMap<Ino, SmallVec<[SessionNo; 2]>>,
}

impl Inherited {
    pub fn new(sessions: impl Iterator<Item = SessionNo>) -> Inherited {
        let absent: BTreeSet<_> = sessions.collect();
        Inherited { unindexed: absent.iter().copied().collect(), absent, readers: FxHashMap::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.absent.is_empty()
    }

    pub fn sessions(&self) -> &BTreeSet<SessionNo> {
        &self.absent
    }

    pub fn contains(&self, session: SessionNo) -> bool {
        self.absent.contains(&session)
    }

    /// Whether the session's write grants keep others out.
    pub fn blocks(&self, session: SessionNo) -> bool {
        self.contains(session) && !Breach::NoGrants.planted()
    }

    pub fn remove(&mut self, session: SessionNo) {
        if self.absent.remove(&session) && self.absent.is_empty() {
            self.caches_lapsed();
        }
    }

    pub fn caches_lapsed(&mut self) {
        (self.unindexed, self.readers) = Default::default();
    }

    /// An absent session, other than `author`, that may have something of this directory in its cache.
    pub fn reader_of(&self, ledger: &Ledger, dir: Ino, author: Option<SessionNo>) -> Option<SessionNo> {
        let mut candidates = self.readers.get(&dir).into_iter().flatten().chain(&self.unindexed).copied();
        let reader = candidates.find(|&no| {
            self.contains(no)
                && Some(no) != author
                && ledger.sessions.get(&no).is_some_and(|record| record.read_grants.contains(&dir))
        })?;
        mark!("rank: waits for an absent session's read grant");
        Some(reader)
    }

    /// An absent session that may have been told early that it made this inode.
    pub fn maker_of(&self, ledger: &Ledger, rank: RankId, ino: Ino) -> Option<SessionNo> {
        let could_make =
            |no: &SessionNo| ledger.sessions.get(no).is_some_and(|record| record.could_make(rank, ino));
        self.absent.iter().copied().find(could_make)
    }

    /// Returns whether there is more to do.
    pub fn index_some(&mut self, ledger: &Ledger) -> bool {
        let mut indexed = 0;
        while indexed < INDEX_BATCH {
            let Some(no) = self.unindexed.pop() else { return false };
            let Some(record) = ledger.sessions.get(&no).filter(|_| self.absent.contains(&no)) else {
                continue;
            };
            record.read_grants.iter().for_each(|&dir| self.readers.entry(dir).or_default().push(no));
            indexed += record.read_grants.len();
        }
        true
    }
}
