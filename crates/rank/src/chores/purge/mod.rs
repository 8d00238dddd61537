//! Deleting unlinked inodes, stubs and blocks once nobody can be using them.
//!
//! Opening a file never reaches the rank. Instead a census asks every session what it has open, and what was
//! queued well before it began and is on nobody's list goes.

mod inodes;

use std::time::Duration;

use rankfs_proto::{
    Ino, Instant,
    block::BlockName,
    control::Service,
    machine::{Effect, Job},
    session::ToClient,
};
use rankfs_store::SharedStore;
use rustc_hash::FxHashSet;

pub use self::inodes::purge;
use super::{Chore, patrol::Patrol};
use crate::{
    Rank, RankDone,
    rows::{self, Key, Purge, SessionNo, Table},
    tasks::Goal,
};

/// Between choosing what to purge and the census: a client that has just been given a handle opens it in far less.
const GRACE: Duration = Duration::from_secs(4);
const ITEMS_PER_STEP: usize = 128;
/// If the clients claim to have more open than this, the round is given up.
const MAX_HELD: usize = 1 << 24;

pub struct Purger {
    pub(super) patrol: Patrol,
    state: State,
    census: u64,
    held: FxHashSet<Ino>,
}

enum State {
    Resting {
        until: Instant,
    },
    /// The end of this round's share of the queue is chosen.
    Ripening {
        until: Instant,
    },
    Counting {
        awaited: FxHashSet<SessionNo>,
    },
    Purging,
}

/// The queue's rows whose blocks are gone.
pub struct BlocksDeleted(Vec<Key>);

impl Purger {
    pub(super) fn new(now: Instant, epoch: u64) -> Purger {
        let patrol = Patrol::new(Table::Purges.start(), Table::Purges.start(), now);
        Purger {
            patrol,
            state: State::Resting { until: now },
            census: epoch << 32,
            held: FxHashSet::default(),
        }
    }

    /// The census that this session has yet to answer.
    pub fn awaits(&self, session: SessionNo) -> Option<u64> {
        matches!(&self.state, State::Counting { awaited } if awaited.contains(&session))
            .then_some(self.census)
    }

    pub fn counted(&mut self, session: SessionNo, census: u64, open: Vec<Ino>) {
        if self.awaits(session) == Some(census) {
            self.held.extend(open);
            self.excuse(session);
            if self.held.len() > MAX_HELD {
                tracing::warn!("clients have more than {MAX_HELD} inodes open, so nothing is purged");
                (self.held, self.state) =
                    (FxHashSet::default(), State::Resting { until: Instant::default() });
            }
        }
    }

    pub fn excuse(&mut self, session: SessionNo) {
        if let State::Counting { awaited } = &mut self.state {
            awaited.remove(&session);
        }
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
            State::Counting { awaited } if awaited.is_empty() => {
                purger.patrol.restart(now);
                purger.state = State::Purging;
                self.purge_some();
            }
            State::Purging => self.purge_some(),
            _ => {}
        }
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
        purger.census += 1;
        purger.state = State::Counting { awaited: self.sessions.keys().copied().collect() };
        let census = ToClient::Census(purger.census);
        self.tell_all_welcomed(census);
    }

    fn purge_some(&mut self) {
        let (now, purger) = (self.now.instant, &mut self.chores.purge);
        let Some(rows) = purger.patrol.next(&mut self.db, now, ITEMS_PER_STEP) else { return };
        let (mut blocks, mut inodes) = (Vec::new(), Vec::new());
        for (key, item) in rows.into_iter().filter_map(|(key, value)| Some((key, rows::decode(&value)?))) {
            match item {
                Purge::Block(block) => blocks.push((key, block)),
                Purge::Orphan(ino) | Purge::Stub(ino, _) => {
                    inodes.push((key, item, purger.held.contains(&ino)))
                }
            }
        }
        if !blocks.is_empty() {
            purger.patrol.started();
            self.out.push(Effect::Run(
                Job::light(delete_blocks(self.data.clone(), blocks)).map(RankDone::Blocks),
            ));
        }
        if !inodes.is_empty() {
            purger.patrol.started();
            self.spawn(Goal::Chore(Chore::Purge(inodes)));
        } else if purger.patrol.end_of_pass().is_some() {
            purger.patrol.from = purger.patrol.to.clone();
            (purger.held, purger.state) = (FxHashSet::default(), State::Resting { until: now });
        }
    }

    pub(crate) fn blocks_deleted(&mut self, BlocksDeleted(keys): BlocksDeleted) {
        self.db.commit(keys.iter().map(|key| (key.encode(), None)), []);
        self.chores.purge.patrol.running -= 1;
    }
}

async fn delete_blocks(data: SharedStore, blocks: Vec<(Key, BlockName)>) -> BlocksDeleted {
    let deletions = blocks.into_iter().map(async |(key, block)| {
        while data.delete(&block.object()).await.is_err() {
            data.pause(Duration::from_secs(1)).await;
        }
        key
    });
    BlocksDeleted(futures::future::join_all(deletions).await)
}
