//! Which of the sessions that are not back yet may have what in cache. Only their read grants say.

use std::collections::BTreeSet;

use rankfs_namespace::rows::SessionNo;
use rankfs_proto::{
    Ino,
    hash::{HashMap, HashSet},
    mark,
    probe::Breach,
};
use smallvec::SmallVec;

use super::{Coherence, absent::Absent};
use crate::ledger::Ledger;

/// How many read grants to index at a time. Most sessions are back before their turn comes.
const INDEX_BATCH: usize = 16 << 10;
/// A change that has to search the grants of more sessions than this indexes a batch first. In a storm, thousands of
/// changes would otherwise each search them all before the index was whole. See journal 311.
const LONG_SEARCH: usize = 256;

#[derive(Default)]
pub struct AbsentReaders {
    /// Every absent session is in one of these three.
    unindexed: Vec<SessionNo>,
    roamers: Vec<SessionNo>,
    by_directory: HashMap<Ino, SmallVec<[SessionNo; 2]>>,
    /// Directories in which a change has waited for one of them.
    contested: HashSet<Ino>,
}

impl AbsentReaders {
    pub fn new(sessions: impl Iterator<Item = SessionNo>) -> AbsentReaders {
        AbsentReaders { unindexed: sessions.collect(), ..AbsentReaders::default() }
    }

    /// For a grant that a replay gives. Its session may have been indexed already, and may stay absent if deposits are replayed.
    pub fn add_grant(&mut self, session: SessionNo, dir: Ino) {
        if !Breach::UnheededReplayedGrant.planted() {
            self.by_directory.entry(dir).or_default().push(session);
        }
    }

    fn of(&self, absent: &Absent, ledger: &Ledger, dir: Ino) -> impl Iterator<Item = SessionNo> {
        let candidates = self
            .by_directory
            .get(&dir)
            .into_iter()
            .flatten()
            .chain(&self.unindexed)
            .chain(&self.roamers)
            .copied();
        candidates.filter(move |no| {
            absent.contains(*no)
                && ledger.sessions.get(no).is_some_and(|record| {
                    (record.roams && !Breach::UnheededRoaming.planted()) || record.read_grants.contains(&dir)
                })
        })
    }

    /// One, other than `author`, that a change in this directory must wait for.
    pub fn wait_for_one(
        &mut self,
        absent: &Absent,
        ledger: &Ledger,
        dir: Ino,
        author: Option<SessionNo>,
    ) -> Option<SessionNo> {
        if self.unindexed.len() > LONG_SEARCH {
            self.index_batch(absent, ledger);
        }
        let reader = self.of(absent, ledger, dir).find(|&no| Some(no) != author)?;
        mark!("rank: waits for an absent session's read grant");
        self.contested.insert(dir);
        Some(reader)
    }

    /// All that are still in the way of a change that has had to wait.
    pub fn in_the_way(&mut self, absent: &Absent, ledger: &Ledger) -> BTreeSet<SessionNo> {
        let (mut readers, mut contested) = (BTreeSet::new(), std::mem::take(&mut self.contested));
        contested.retain(|&dir| self.of(absent, ledger, dir).map(|no| readers.insert(no)).count() > 0);
        self.contested = contested;
        readers
    }

    /// Returns whether there is more to do.
    fn index_batch(&mut self, absent: &Absent, ledger: &Ledger) -> bool {
        let mut indexed = 0;
        while indexed < INDEX_BATCH {
            let Some(no) = self.unindexed.pop() else { return false };
            let Some(record) = ledger.sessions.get(&no).filter(|_| absent.contains(no)) else { continue };
            self.roamers.extend(record.roams.then_some(no));
            record.read_grants.iter().for_each(|&dir| self.by_directory.entry(dir).or_default().push(no));
            indexed += record.read_grants.len();
        }
        true
    }
}

impl Coherence {
    /// Returns whether there is more to do.
    pub fn index_absent_readers(&mut self, ledger: &Ledger) -> bool {
        let readers = &mut self.absent_readers;
        if self.absent.is_empty() {
            *readers = AbsentReaders::default();
        }
        readers.roamers.retain(|&no| {
            self.absent.contains(no) && ledger.sessions.get(&no).is_some_and(|record| record.roams)
        });
        readers.index_batch(&self.absent, ledger)
    }
}
