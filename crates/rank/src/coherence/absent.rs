//! The sessions that a predecessor left and that are not back yet. Their intents act as locks, so an absent
//! client blocks only what it may have touched.

use std::collections::BTreeSet;

use rankfs_database::{Database, Miss};
use rankfs_namespace::{Area, rows::SessionNo};
use rankfs_proto::{Ino, RankId, hash::HashMap, mark, probe::Breach};
use smallvec::SmallVec;

use super::{Coherence, intents::search_upwards};
use crate::{
    context::Context,
    ledger::{Ledger, Reach},
    tasks::Wait,
};

#[derive(Default)]
pub struct Absent {
    /// The intents of those that owe replays, by directory.
    intents: HashMap<Ino, SmallVec<[(SessionNo, Reach); 2]>>,
    has_subtrees: bool,
    absent: BTreeSet<SessionNo>,
}

impl Absent {
    pub fn new(ledger: &Ledger) -> Absent {
        let mut absent = Absent { absent: ledger.sessions.keys().copied().collect(), ..Absent::default() };
        for (&session, record) in ledger.sessions.iter().filter(|(no, _)| ledger.owe_replays.contains(no)) {
            record.intents.iter().for_each(|(&dir, &reach)| absent.add_intent(session, dir, reach));
        }
        absent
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

    fn remove(&mut self, ledger: &Ledger, session: SessionNo) {
        if !self.absent.remove(&session) {
            return;
        }
        if self.absent.is_empty() {
            *self = Absent::default();
        }
        // Every read looks through its directory's list, and thousands may share a directory.
        for dir in ledger.sessions.get(&session).iter().flat_map(|record| record.intents.keys()) {
            self.intents.entry(*dir).and_modify(|holders| holders.retain(|(holder, _)| *holder != session));
        }
    }

    pub fn add_intent(&mut self, session: SessionNo, dir: Ino, reach: Reach) {
        if self.contains(session) {
            self.intents.entry(dir).or_default().push((session, reach));
            self.has_subtrees |= reach == Reach::Subtree && !Breach::ShallowIntents.planted();
        }
    }

    /// The first `wanted` session that had an intent which covers the directory.
    fn writer_in(
        &self,
        db: &mut Database<Ledger>,
        dir: Ino,
        mut wanted: impl FnMut(&Ledger, SessionNo) -> bool,
    ) -> Result<Option<SessionNo>, Miss> {
        let mut look = |ledger: &Ledger, top, needed| {
            let mut holders = self.intents.get(&top).into_iter().flatten();
            holders
                .find(|&&(session, reach)| reach >= needed && wanted(ledger, session))
                .map(|&(session, _)| session)
        };
        if self.has_subtrees {
            search_upwards(db, dir, look)
        } else {
            Ok(look(db.ledger(), dir, Reach::Directory))
        }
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
        // This holder cannot know what it had cached until now.
        self.looks.note_everything(Some(no), cx.now.instant);
        self.absent.remove(cx.db.ledger(), no);
        cx.tasks.wake(Wait::Session(no));
    }

    /// An absent session, other than `actor`, whose early changes may lie in this area.
    pub fn absent_writer(
        &self,
        db: &mut Database<Ledger>,
        rank: RankId,
        actor: Option<SessionNo>,
        area: Area,
    ) -> Result<Option<SessionNo>, Miss> {
        let blocks = |ledger: &Ledger, session| {
            Some(session) != actor
                && ledger.owe_replays.contains(&session)
                && !Breach::NoIntentLocks.planted()
        };
        let writer = match area {
            Area::In(dir) => self.absent.writer_in(db, dir, blocks)?,
            Area::Step { parent, dir } => {
                let mut in_dir = SmallVec::<[SessionNo; 4]>::new();
                self.absent.writer_in(db, dir, |ledger, session| {
                    in_dir.extend(blocks(ledger, session).then_some(session));
                    false
                })?;
                if in_dir.is_empty() {
                    None
                } else {
                    self.absent.writer_in(db, parent, |_, session| in_dir.contains(&session))?
                }
            }
            Area::Unmade(ino) => {
                self.absent.maker_of(db.ledger(), rank, ino).filter(|&maker| blocks(db.ledger(), maker))
            }
        };
        Ok(writer.inspect(|_| mark!("rank: waits for an absent session's intent")))
    }
}
