//! Deleting unlinked inodes and stubs once nobody can be using them. Their blocks go to the collector.
//!
//! Opening a file never reaches the rank. Instead a census asks every session what it has open, and what was
//! queued well before it began and is on nobody's list goes.

use std::time::Duration;

use rankfs_namespace::{
    maintenance::Purging,
    rows::{self, SessionNo, Table},
};
use rankfs_proto::{Ino, Instant, control::Service, hash::HashSet, session::ToClient};

use super::{Background, census::Census, row_scan::RowScan};
use crate::{context::Context, sessions::Sessions, tasks::Work};

/// Between choosing what to purge and the census: a client that has just been given a handle opens it in far less.
const GRACE: Duration = Duration::from_secs(4);
const ITEMS_PER_TASK: usize = 128;
/// A dead client has been evicted by then.
const SLOW_CENSUS: Duration = Duration::from_secs(90);

pub struct Purger {
    pub(super) scan: RowScan,
    state: State,
    last_census: u64,
    /// Sessions that have ignored a census. They are still asked, but none is waited for until it has answered one.
    deaf: HashSet<SessionNo>,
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
        let scan = RowScan::new(Table::Purges.start(), Table::Purges.start(), now);
        Purger {
            scan,
            state: State::Resting { until: now },
            last_census: epoch << 32,
            deaf: HashSet::default(),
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

impl Background {
    pub(super) fn purge(&mut self, cx: &mut Context, sessions: &Sessions) {
        let (now, purger) = (cx.now.instant, &mut self.purge);
        let inheriting = Service::Draining { heir: cx.id };
        match &purger.state {
            // Files arrive from a draining rank before the clients that have them open do.
            State::Ripening { .. } if cx.map.ranks.iter().any(|slot| slot.service == inheriting) => {}
            State::Resting { until } if *until <= now => self.choose_round(cx),
            State::Ripening { until } if *until <= now => self.start_census(cx, sessions),
            State::Counting(census) if census.has_overflowed() => {
                tracing::warn!("clients claim to have too many inodes open to count, so nothing is purged");
                purger.state = State::Resting { until: now };
            }
            State::Counting(census) if census.awaited().len() == 0 => {
                purger.scan.restart(now);
                if let State::Counting(census) =
                    std::mem::replace(&mut purger.state, State::Resting { until: now })
                {
                    purger.state = State::Purging(census);
                }
                self.purge_some(cx);
            }
            _ => self.purge_some(cx),
        }
    }

    /// The clients that keep deleted files from being freed, in words.
    pub fn purge_waits_for(&self, cx: &Context) -> Option<String> {
        let State::Counting(census) = &self.purge.state else { return None };
        let oldest = census.awaited().min().filter(|_| cx.now.instant - census.began >= SLOW_CENSUS)?;
        let (name, all) = (cx.name_of(oldest), census.awaited().len());
        Some(format!("{name} (of {all} in all) to say what it has open; until then no deleted file is freed"))
    }

    fn choose_round(&mut self, cx: &mut Context) {
        let (purger, end) = (&mut self.purge, Table::Purges.end_of(cx.db.durable()));
        let mut queued = false;
        let Ok(resume) = cx.db.scan(&purger.scan.from, &end, |_, _| {
            queued = true;
            false
        }) else {
            return;
        };
        let until = cx.now.instant + GRACE;
        if queued {
            purger.scan.to = end;
            purger.state = State::Ripening { until };
        } else {
            // Only tombstones so far, which need not be crossed again.
            purger.state = State::Resting { until: if resume.is_some() { cx.now.instant } else { until } };
            purger.scan.from = resume.unwrap_or(end);
        }
    }

    fn start_census(&mut self, cx: &mut Context, sessions: &Sessions) {
        let purger = &mut self.purge;
        purger.last_census += 1;
        let number = purger.last_census;
        let awaited = sessions.numbers().filter(|session| !purger.deaf.contains(session));
        purger.state = State::Counting(Census::new(number, cx.now.instant, awaited));
        sessions.tell_all_welcomed(cx, ToClient::Census(number));
    }

    fn purge_some(&mut self, cx: &mut Context) {
        let (now, purger) = (cx.now.instant, &mut self.purge);
        let State::Purging(census) = &purger.state else { return };
        let Some(rows) = purger.scan.next(&mut cx.db, now, ITEMS_PER_TASK) else { return };
        let queued = rows.into_iter().filter_map(|(key, value)| Some((key, rows::decode(&value)?)));
        if let Some(purging) = Purging::new(queued, |ino| census.holds(ino)) {
            purger.scan.start(cx, Work::Purge(purging));
        } else if purger.scan.end_of_pass().is_some() {
            purger.scan.from = purger.scan.to.clone();
            purger.state = State::Resting { until: now };
        }
    }
}
