//! The sessions that a predecessor left and that are not back yet. Their grants act as locks, so an absent
//! client blocks only what it may have touched.

use std::collections::BTreeSet;

use rankfs_namespace::{Area, Portion, rows::SessionNo};
use rankfs_proto::{Ino, RankId, mark, probe::Breach};

use super::{Coherence, undurable::Grant};
use crate::{context::Context, ledger::Ledger, tasks::Wait};

pub struct Absent {
    absent: BTreeSet<SessionNo>,
}

impl Absent {
    pub fn new(sessions: impl Iterator<Item = SessionNo>) -> Absent {
        Absent { absent: sessions.collect() }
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

    pub fn remove(&mut self, session: SessionNo) {
        self.absent.remove(&session);
    }

    /// An absent session that may have been told early that it made this inode.
    pub fn maker_of(&self, ledger: &Ledger, rank: RankId, ino: Ino) -> Option<SessionNo> {
        let could_make =
            |no: &SessionNo| ledger.sessions.get(no).is_some_and(|record| record.could_make(rank, ino));
        ledger.owe_replays.iter().copied().find(could_make)
    }
}

impl Coherence {
    pub fn absent(&self) -> &Absent {
        &self.absent
    }

    /// Lifts the session's locks. Whatever they held back now follows its replays in the journal.
    pub fn is_back(&mut self, cx: &mut Context, no: SessionNo) {
        self.absent.remove(no);
        cx.tasks.wake(Wait::Session(no));
    }

    /// An absent session, other than `actor`, whose early changes may lie in this area.
    pub fn absent_writer(
        &self,
        ledger: &Ledger,
        rank: RankId,
        actor: Option<SessionNo>,
        area: Area,
    ) -> Option<SessionNo> {
        let blocks = |session: &SessionNo| {
            Some(*session) != actor && ledger.owe_replays.contains(session) && !Breach::NoGrants.planted()
        };
        let writer = |dir| ledger.write_grants.get(&dir).copied();
        let sharer = |dir, portion| {
            let sharers = ledger.prefix_grants.get(&dir)?;
            let mut absent = sharers.sessions().filter(blocks);
            let sharer = match portion {
                Portion::Name(name) => sharers.covering(name).map(|(_, session)| session),
                Portion::File(_) => {
                    absent.find(|&session| has_prefix_for(ledger, rank, session, dir, portion))
                }
                Portion::Common => None,
                Portion::Whole => absent.next(),
            };
            sharer.filter(blocks).inspect(|_| mark!("rank: waits for an absent session's prefix grant"))
        };
        let session = match area {
            Area::In(dir, portion) => writer(dir).filter(blocks).or_else(|| sharer(dir, portion)),
            Area::Step { parent, dir } => writer(dir).filter(|&it| writer(parent) == Some(it)),
            Area::Unmade(ino) => self.absent.maker_of(ledger, rank, ino),
        };
        session.filter(blocks).inspect(|_| mark!("rank: waits for an absent session's write grant"))
    }

    pub fn is_granted(&self, ledger: &Ledger, rank: RankId, actor: Option<SessionNo>, area: Area) -> bool {
        match area {
            Area::In(dir, portion) => actor.is_some_and(|no| has_prefix_for(ledger, rank, no, dir, portion)),
            Area::Step { parent, .. } => {
                ledger.write_grants.get(&parent).copied() == actor
                    && !self.undurable.includes(Grant::Write(parent))
            }
            Area::Unmade(_) => false,
        }
    }
}

fn has_prefix_for(ledger: &Ledger, rank: RankId, session: SessionNo, dir: Ino, portion: Portion) -> bool {
    let Some(sharers) = ledger.prefix_grants.get(&dir) else { return false };
    sharers.prefixes_of(session).iter().any(|prefix| match portion {
        Portion::Name(name) => name.starts_with(prefix),
        Portion::File(ino) => ledger.sessions.get(&session).is_some_and(|it| it.could_make(rank, ino)),
        Portion::Common => true,
        Portion::Whole => false,
    })
}
