//! Answering look-ups and `stat`s on the connections' own threads, while a rank is busy.
//!
//! The rank posts rows that are asked for again on a [`Board`], and gives the session's [reader](reader) a *pass*. A reader
//! answers what it can from the board, and leaves all else to the rank. Four rules keep its answers as good as the rank's:
//!
//! 1. **A reader grants, and then confirms. The rank withdraws, and then revokes.** A reader drafts its answer, enters the
//!    capabilities in the rank's own table, and only then checks that its rows are still posted. So a change either finds the
//!    capability, or makes that check fail.
//! 2. **Nothing overtakes a reader.** Its driver sends nothing else on the connection from its first step to its last, so a
//!    revoke or a census follows the answer that it is about.
//! 3. **Its answers renew no cache lease.** Only the rank knows which revokes a renewal must stay behind. A pass is short,
//!    so a busy session still asks the rank often enough to keep its lease.
//! 4. **The board is open only under the holder's lease,** and while no lost change can come back.

mod board;
mod reader;

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use rankfs_database::Value;
use rankfs_namespace::{
    Mode,
    rows::{self, Key, StoredCounts, Table},
};
use rankfs_proto::{
    Counts, Ino, Instant, Resource,
    hash::HashSet,
    mark,
    ops::{Answer, Query},
    probe::Breach,
    time::CACHE_LEASE,
};
use smallvec::{SmallVec, smallvec};

pub use self::board::Board;
use self::{
    board::{Post, fingerprint},
    reader::{Pass, SessionReader},
};
use super::{Coherence, Lessor};
use crate::{context::Context, locks::Locks};

const PASS_LASTS: Duration = CACHE_LEASE.checked_div(2).unwrap();
/// A rank keeps its readers for this long after it was last busy.
const STAYS_BUSY: Duration = Duration::from_secs(10);
/// A pass that has more starts again from none.
const MAX_GRANTS_IN_A_PASS: usize = 256;
/// About how many different resources may be asked for between two queries that make one popular.
const REMEMBERED: usize = 1 << 19;
/// How many directories have their names posted in one tick, and the part of a step that each may take.
const LISTINGS_PER_TICK: usize = 8;
const LISTINGS_PER_STEP: usize = 4;
/// A debug build checks a board of up to this many rows at each tick.
const MOST_CHECKED: usize = 1000;

pub struct Readers {
    pub board: Arc<Board>,
    busy_until: Instant,
    queries_at_last_tick: u64,
    listings_left: usize,
    /// A few bits of each resource that has been asked for lately. Most are asked for once, and not worth posting.
    asked: Vec<u16>,
}

/// A connection's reader, as the rank holds it. Dropping this ends its pass.
pub struct Delegate(Arc<SessionReader>);

impl Delegate {
    /// Before the session loses its read grants, or all its capabilities.
    pub fn end_pass(&self) {
        *self.0.pass.lock() = None;
    }
}

impl Drop for Delegate {
    fn drop(&mut self) {
        self.end_pass();
    }
}

impl Readers {
    pub fn new(board: Arc<Board>) -> Readers {
        Readers {
            board,
            busy_until: Instant(0),
            queries_at_last_tick: 0,
            listings_left: 0,
            asked: Vec::new(),
        }
    }

    fn is_asked_again(&mut self, resource: Resource) -> bool {
        let tag = (resource.0 >> 48) as u16;
        std::mem::replace(&mut self.asked[resource.0 as usize % REMEMBERED], tag) == tag
    }
}

impl Coherence {
    /// At the end of each turn. `is_active` says that the takeover is over.
    pub fn open_board(&self, cx: &Context, is_active: bool) {
        let is_settled =
            !cx.db.ledger().awaits_lost_changes() && !self.undurable.hides_everything(cx.db.durable());
        let lease_end = if Breach::ReaderWithoutLease.planted() { Instant::NEVER } else { cx.db.lease_end() };
        self.readers.board.open_until(if is_active && is_settled { lease_end } else { Instant(0) });
    }

    /// Once in each `tick`.
    pub fn tend_readers(&mut self, cx: &mut Context, locks: &Locks, tick: Duration) {
        let (readers, now) = (&mut self.readers, cx.now.instant);
        let answered = readers.board.take_answered();
        cx.counters.queries_total += answered;
        cx.counters.queries_by_readers_total += answered;
        let before = std::mem::replace(&mut readers.queries_at_last_tick, cx.counters.queries_total);
        readers.listings_left = LISTINGS_PER_TICK;
        let rate = (cx.counters.queries_total - before) as f64 / tick.as_secs_f64();
        if rate >= cx.budget.limits().busy_queries as f64 {
            readers.busy_until = now + STAYS_BUSY;
            if readers.asked.is_empty() {
                readers.asked = vec![0; REMEMBERED];
            }
        } else if readers.busy_until <= now && readers.board.len() > 0 {
            readers.board.clear();
        }
        if cfg!(debug_assertions) && (1..=MOST_CHECKED).contains(&self.readers.board.len()) {
            self.check_board(cx, locks);
        }
    }

    fn check_board(&self, cx: &mut Context, locks: &Locks) {
        for (no, session) in &self.sessions {
            if let Some(Delegate(reader)) = &session.reader
                && let Some(pass) = &*reader.pass.lock()
            {
                let is_granted = pass.read_grants.is_subset(&cx.db.ledger().sessions[no].read_grants);
                assert!(
                    is_granted && pass.holder.id == session.cache,
                    "broken promise: a pass outlives its grants"
                );
            }
        }
        for Post { key, value, names, .. } in self.readers.board.posts() {
            let is_current = cx.db.get(&key.encode()).ok().is_none_or(|stored| stored == value.as_deref())
                && match (&key, names) {
                    (&Key::Counts(dir), Some(names)) => {
                        names_in(cx, dir).is_none_or(|stored| stored == names)
                    }
                    _ => true,
                };
            assert!(is_current, "broken promise: readers are shown an old {key:?}");
            assert!(
                self.is_steady(cx, locks, key.resource()),
                "broken promise: readers are shown a busy {key:?}"
            );
        }
    }

    fn is_steady(&self, cx: &Context, locks: &Locks, resource: Resource) -> bool {
        let holders = locks.holders(resource);
        self.undurable.written_by(resource) <= cx.db.durable()
            && Mode::ALL.into_iter().all(|mode| mode == Mode::Shared || holders.count(mode) == 0)
            && !self.unclaimed.includes(resource)
    }

    /// For a query that the rank has just answered. If it is a popular one, readers can answer it from now on.
    pub fn share_with_readers(
        &mut self,
        cx: &mut Context,
        locks: &Locks,
        lessor: &Lessor,
        query: &Query,
        answer: &Answer,
    ) {
        if self.readers.busy_until <= cx.now.instant || !self.readers.board.is_open_at(cx.now.instant) {
            return;
        }
        let (mut keys, node): (SmallVec<[Key; 4]>, _) = match (query, answer) {
            (&Query::GetAttr { node: ino, .. }, Answer::Node(node)) => (smallvec![], Some((ino, node))),
            (Query::Lookup { dir, name, .. }, Answer::Lookup { entry, node, .. }) => {
                let ino = entry.value.map(|entry| entry.handle.ino);
                (smallvec![Key::Entry(*dir, name.clone()), Key::Inode(*dir)], ino.zip(node.as_ref()))
            }
            _ => return,
        };
        if let Some((ino, node)) = node {
            keys.push(Key::Inode(ino));
            keys.extend(node.counts.is_some().then_some(Key::Counts(ino)));
        }
        if !self.readers.is_asked_again(keys[0].resource()) {
            // Programs try many absent names, each only once.
            let (&Query::Lookup { dir, .. }, Answer::Lookup { entry, .. }) = (query, answer) else { return };
            if entry.value.is_some() || !self.post_names(cx, locks, dir) {
                return;
            }
            keys.remove(0);
        }
        for key in keys {
            if self.readers.board.look(key.resource(), |_| Some(())).is_none() {
                self.post(cx, locks, key, None);
            }
        }
        self.renew_pass(cx, lessor);
    }

    /// Says whether it could.
    fn post(&self, cx: &mut Context, locks: &Locks, key: Key, names: Option<Box<[u32]>>) -> bool {
        let resource = key.resource();
        let Some(leasable_from) = self.capabilities.uncontended_from(resource) else { return false };
        // A change may be waiting for one of those names, and readers would lease it as absent.
        if !self.is_steady(cx, locks, resource) || (names.is_some() && cx.now.instant < leasable_from) {
            return false;
        }
        let Ok(value) = cx.db.get(&key.encode()) else { return false };
        self.readers
            .board
            .post(resource, Post { key, value: value.map(Value::from_slice), names, leasable_from });
        true
    }

    /// Says whether the directory's names are posted now. They are only if it is popular, quiet and not large.
    fn post_names(&mut self, cx: &mut Context, locks: &Locks, dir: Ino) -> bool {
        let (key, limits) = (Key::Counts(dir), *cx.budget.limits());
        if self.readers.board.look(key.resource(), |post| post.names.as_ref().map(drop)).is_some() {
            return true;
        }
        if self.readers.listings_left == 0 || !self.readers.is_asked_again(key.resource()) {
            return false;
        }
        let counts = cx.db.get(&key.encode()).ok().flatten().and_then(rows::decode::<StoredCounts>);
        let Some(Counts { entries, ctime, .. }) = counts.map(Counts::from) else { return false };
        if entries as usize > limits.step / LISTINGS_PER_STEP
            || cx.now.wall.seconds.abs_diff(ctime.seconds) < limits.quiet_seconds
        {
            return false;
        }
        mark!("rank: posts a directory's names for its readers");
        self.readers.listings_left -= 1;
        cx.budget.count_for_turn(entries as usize);
        names_in(cx, dir).is_some_and(|names| self.post(cx, locks, key, Some(names)))
    }

    fn renew_pass(&mut self, cx: &mut Context, lessor: &Lessor) {
        let Some(holder) = lessor.cache.and_then(|cache| self.capabilities.holder(cache)) else { return };
        let Some(session) = self.sessions.get_mut(&lessor.session) else { return };
        let Some(conn) = session.conn else { return };
        let Delegate(reader) = session.reader.get_or_insert_with(|| {
            let reader = Arc::new(SessionReader {
                board: self.readers.board.clone(),
                rank: cx.id,
                pass: Mutex::new(None),
            });
            cx.outbox.delegate(conn, reader.clone());
            Delegate(reader)
        });
        let (mut pass, until) = (reader.pass.lock(), cx.now.instant + PASS_LASTS);
        let old = pass.take().filter(|old| old.read_grants.len() < MAX_GRANTS_IN_A_PASS);
        let mut read_grants = old.map_or_else(HashSet::default, |old| old.read_grants);
        read_grants.extend(&lessor.leased_in);
        *pass = Some(Pass { until, holder: holder.clone(), map: cx.map.clone(), read_grants });
    }
}

/// None if they cannot all be had at once.
fn names_in(cx: &mut Context, dir: Ino) -> Option<Box<[u32]>> {
    let (from, mut names) = (Key::Entry(dir, <_>::default()).encode(), Vec::new());
    let scanned = cx.db.scan(&from, &Table::Entries.end_of(dir.0), |key, _| {
        names.extend(Key::decode(key).map(|key| fingerprint(key.resource())));
        true
    });
    names.sort_unstable();
    matches!(scanned, Ok(None)).then(|| names.into())
}
