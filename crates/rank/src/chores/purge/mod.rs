//! Deleting unlinked inodes and stubs once nobody can be using them. Their blocks go to the collector.
//!
//! Opening a file never reaches the rank. Instead a census asks every session what it has open, and what was
//! queued well before it began and is on nobody's list goes.

mod inodes;

use std::time::Duration;

use rankfs_proto::{Ino, Instant, control::Service, session::ToClient};
use rustc_hash::FxHashSet;

pub use self::inodes::Purging;
use super::{Chore, census::Census, patrol::Patrol};
use crate::{
    Rank,
    rows::{self, SessionNo, Table},
    tasks::Goal,
};

/// Between choosing what to purge and the census: a client that has just been given a handle opens it in far less.
const GRACE: Duration = Duration::from_secs(4);
const ITEMS_PER_CHORE: usize = 128;
/// A dead client has been evicted by then.
const SLOW_CENSUS: Duration = Duration::from_secs(90);

pub struct Purger {
    pub(super) patrol: Patrol,
    state: State,
    last_census: u64,
    /// Sessions that have ignored a census. They are still asked, but none is waited for until it has answered one.
    deaf: FxHashSet<SessionNo>,
}

enum State {
    Resting {
        until: Instant,
    },
    /// The end of this round's share of the queue is chosen.
    Ripening {
        until: Instant,
    },
    Counting(Census),
    Purging(Census),
}

impl Purger {
    pub(super) fn new(now: Instant, epoch: u64) -> Purger {
        let patrol = Patrol::new(Table::Purges.start(), Table::Purges.start(), now);
        Purger {
            patrol,
            state: State::Resting { until: now },
            last_census: epoch << 32,
            deaf: FxHashSet::default(),
        }
    }

    fn census(&mut self) -> Option<&mut Census> {
        if let State::Counting(census) = &mut self.state { Some(census) } else { None }
    }

    /// The census that this session must be told of on its new connection.
    pub fn rejoined(&mut self, session: SessionNo) -> Option<u64> {
        self.census().and_then(|census| census.rejoined(session).then_some(census.number))
    }

    /// Returns true if it gives up on the session, which keeps itself alive and will not say what it has open. That
    /// can cost the session its unlinked files, and nobody else anything.
    pub fn renewed(&mut self, session: SessionNo, now: Instant) -> bool {
        let is_deaf = self.census().is_some_and(|census| census.renewed(session, now));
        if is_deaf {
            self.excuse(session);
            self.deaf.insert(session);
        }
        is_deaf
    }

    pub fn counted(&mut self, session: SessionNo, number: u64, open: Vec<Ino>) {
        self.deaf.remove(&session);
        if let Some(census) = self.census().filter(|census| census.number == number) {
            census.answered(session, open);
        }
    }

    /// A session that has ended has nothing open.
    pub fn excuse(&mut self, session: SessionNo) {
        self.counted(session, self.last_census, Vec::new());
    }
}

impl Rank {
    pub(super) fn purge(&mut self) {
        let (now, purger) = (self.now.instant, &mut self.chores.purge);
        let inheriting = Service::Draining { heir: self.id };
        match &purger.state {
            // Files arrive from a draining rank before the clients that have them open do.
            State::Ripening { .. } if self.map.ranks.iter().any(|slot| slot.service == inheriting) => {}
            State::Resting { until } if *until <= now => self.choose_round(),
            State::Ripening { until } if *until <= now => self.start_census(),
            State::Counting(census) if census.has_overflowed() => {
                tracing::warn!("clients claim to have too many inodes open to count, so nothing is purged");
                purger.state = State::Resting { until: now };
            }
            State::Counting(census) if census.awaited().len() == 0 => {
                purger.patrol.restart(now);
                if let State::Counting(census) =
                    std::mem::replace(&mut purger.state, State::Resting { until: now })
                {
                    purger.state = State::Purging(census);
                }
                self.purge_some();
            }
            _ => self.purge_some(),
        }
    }

    /// The clients that keep deleted files from being freed, in words.
    pub(crate) fn purge_waits_for(&self) -> Option<String> {
        let State::Counting(census) = &self.chores.purge.state else { return None };
        let oldest = census.awaited().min().filter(|_| self.now.instant - census.began >= SLOW_CENSUS)?;
        let (name, all) = (self.name_of(oldest), census.awaited().len());
        Some(format!("{name} (of {all} in all) to say what it has open; until then no deleted file is freed"))
    }

    fn choose_round(&mut self) {
        let (purger, end) = (&mut self.chores.purge, Table::Purges.end_of(self.db.durable()));
        let mut queued = false;
        let Ok(resume) = self.db.scan(&purger.patrol.from, &end, |_, _| {
            queued = true;
            false
        }) else {
            return;
        };
        let until = self.now.instant + GRACE;
        if queued {
            purger.patrol.to = end;
            purger.state = State::Ripening { until };
        } else {
            // Only tombstones so far, which need not be crossed again.
            purger.state = State::Resting { until: if resume.is_some() { self.now.instant } else { until } };
            purger.patrol.from = resume.unwrap_or(end);
        }
    }

    fn start_census(&mut self) {
        let purger = &mut self.chores.purge;
        purger.last_census += 1;
        let number = purger.last_census;
        let awaited = self.sessions.keys().copied().filter(|session| !purger.deaf.contains(session));
        purger.state = State::Counting(Census::new(number, self.now.instant, awaited));
        self.tell_all_welcomed(ToClient::Census(number));
    }

    fn purge_some(&mut self) {
        let (now, purger) = (self.now.instant, &mut self.chores.purge);
        let State::Purging(census) = &purger.state else { return };
        let Some(rows) = purger.patrol.next(&mut self.db, now, ITEMS_PER_CHORE) else { return };
        let queued = rows.into_iter().filter_map(|(key, value)| Some((key, rows::decode(&value)?)));
        if let Some(purging) = Purging::new(queued, |ino| census.holds(ino)) {
            purger.patrol.started();
            self.spawn(Goal::Chore(Chore::Purge(purging)));
        } else if purger.patrol.end_of_pass().is_some() {
            purger.patrol.from = purger.patrol.to.clone();
            purger.state = State::Resting { until: now };
        }
    }
}
