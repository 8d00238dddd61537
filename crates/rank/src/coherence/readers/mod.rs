//! Answering popular queries on the connections' own threads, while a rank is busy.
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
mod grants;
mod reader;

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use rankfs_database::{Key as RawKey, Value};
use rankfs_namespace::{
    Mode,
    queries::{self, ReadyPages},
    rows::{self, Key, Place, StoredCounts, Table},
};
use rankfs_proto::{
    Counts, Identity, Ino, Instant, Resource,
    hash::HashSet,
    mark,
    ops::{Answer, Query, WholeDirectory},
    probe::Breach,
    time::CACHE_LEASE,
};
use smallvec::SmallVec;

pub use self::board::Board;
use self::{
    board::{Item, fingerprint},
    grants::OwedGrant,
    reader::{Pass, SessionReader},
};
use super::{Coherence, Lessor};
use crate::{context::Context, locks::Locks};

const PASS_LASTS: Duration = CACHE_LEASE.checked_div(2).unwrap();
/// A rank keeps its readers for this long after it was last busy.
const STAYS_BUSY: Duration = Duration::from_secs(10);
/// A pass that has more starts again from none.
const MAX_GRANTS_IN_A_PASS: usize = 256;
/// How many a reader may give before the rank has looked at its session again.
const NEW_GRANTS_PER_PASS: usize = 32;
/// A query that reads more rows, or a larger one, is left to the rank, which shares its time out fairly.
const MAX_ROWS: usize = 256;
const MAX_ROW_BYTES: usize = 32 << 10;
/// About how many different resources may be asked for between two queries that make one popular.
const REMEMBERED: usize = 1 << 19;
/// The part of a step that it may take to post one directory's names. Each tick has two steps for that, and a directory counts
/// as having at least this many.
const FEWEST_NAMES: usize = 128;
const LISTINGS_PER_STEP: usize = 4;
/// A debug build checks a board of up to this many rows at each tick.
const MOST_CHECKED: usize = 1000;

pub struct Readers {
    pub board: Arc<Board>,
    busy_until: Instant,
    queries_at_last_tick: u64,
    names_left: usize,
    /// A few bits of each resource that has been asked for lately. Most are asked for once, and not worth posting.
    asked: Vec<u16>,
}

/// A connection's reader, as the rank holds it. Dropping this ends its pass.
pub struct Delegate {
    reader: Arc<SessionReader>,
    renewed_at: Instant,
}

/// The rows that the rank reads by their keys for one query, in case that turns out to be popular.
#[derive(Default)]
pub struct RowsRead {
    keys: SmallVec<[RawKey; 4]>,
    is_noting: bool,
}

impl RowsRead {
    pub fn note(&mut self, key: &[u8]) {
        if self.is_noting && self.keys.len() < MAX_ROWS {
            self.keys.push(RawKey::from_slice(key));
        }
    }

    /// Readers cannot scan. They find the result ready, and need none of the rows that it came from.
    pub fn note_scan(&mut self) {
        self.is_noting = false;
    }
}

impl Delegate {
    /// Before the session loses its read grants, or all its capabilities.
    pub fn end_pass(&self) {
        *self.reader.pass.lock() = None;
    }
}

impl Drop for Delegate {
    fn drop(&mut self) {
        self.end_pass();
    }
}

impl Readers {
    pub fn new(board: Arc<Board>) -> Readers {
        Readers { board, busy_until: Instant(0), queries_at_last_tick: 0, names_left: 0, asked: Vec::new() }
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
        self.journal_owed_grants(cx);
        let (readers, now) = (&mut self.readers, cx.now.instant);
        let answered = readers.board.take_answered();
        cx.counters.queries_total += answered;
        cx.counters.queries_by_readers_total += answered;
        let before = std::mem::replace(&mut readers.queries_at_last_tick, cx.counters.queries_total);
        readers.names_left = (2 * cx.budget.limits().step).max(8 * FEWEST_NAMES);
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

    pub fn ready_pages(&self) -> Arc<ReadyPages> {
        self.readers.board.pages.clone()
    }

    /// For a resource that is about to be changed.
    pub fn prefetch(&self, resource: Resource) {
        let board = &self.readers.board;
        if board.len() > 0 { board.prefetch(resource) } else { board.holders.prefetch(resource) }
    }

    fn check_board(&self, cx: &mut Context, locks: &Locks) {
        for (&no, session) in &self.sessions {
            if let Some(Delegate { reader, .. }) = &session.reader
                && let Some(pass) = &*reader.pass.lock()
            {
                let mut unjournaled = pass.read_grants.difference(&cx.db.ledger().sessions[&no].read_grants);
                let is_owed =
                    |&dir| reader.board.owed.0.includes(OwedGrant { session: no, cache: session.cache, dir });
                assert!(
                    unjournaled.all(is_owed) && pass.holder.id == session.cache,
                    "broken promise: a pass outlives its grants"
                );
            }
        }
        for item in self.readers.board.items() {
            let (is_current, key) = match &item {
                Item::Row(key, value) => {
                    (is_stored(cx, key, |stored| stored == value.as_deref()), key.clone())
                }
                Item::Names(dir, names) => {
                    (names_in(cx, *dir).is_none_or(|stored| stored == *names), Key::Counts(*dir))
                }
                Item::Whole(dir, whole) => (is_whole_current(cx, *dir, whole), Key::Inode(*dir)),
            };
            assert!(is_current, "broken promise: readers are shown an old {key:?}");
            assert!(
                self.is_steady(cx, locks, item.resource()),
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

    /// Before the rank runs a query about the present.
    pub fn note_rows_for(&self, cx: &Context, query: &Query, lessor: &mut Lessor) {
        let (readers, now) = (&self.readers, cx.now.instant);
        lessor.rows.is_noting =
            now < readers.busy_until && queries::is_plain(query) && readers.board.is_open_at(now);
    }

    /// For a query that the rank has just answered. If it is a popular one, readers can answer it from now on.
    pub fn share_with_readers(
        &mut self,
        cx: &mut Context,
        locks: &Locks,
        (lessor, identity): (&Lessor, &Identity),
        query: &Query,
        answer: &Answer,
    ) {
        if lessor.rows.keys.is_empty() || matches!(answer, Answer::Error(_) | Answer::Moved(_)) {
            return;
        }
        let is_popular = self.is_popular(cx, locks, query, answer);
        if is_popular {
            for key in lessor.rows.keys.iter().filter_map(|key| Key::decode(key)) {
                self.post_row(cx, locks, key, query);
            }
            if let (Some(dir), Answer::Directory(Some(whole))) = (query.subject(), answer)
                && self.readers.board.whole(dir).is_none()
            {
                self.post(cx, locks, Item::Whole(dir, Arc::new(WholeDirectory::clone(whole))));
            }
        }
        self.renew_pass(cx, lessor, identity, is_popular);
    }

    fn is_popular(&mut self, cx: &mut Context, locks: &Locks, query: &Query, answer: &Answer) -> bool {
        match (query, answer) {
            // Programs try many absent names, each only once.
            (Query::Lookup { dir, name, .. }, Answer::Lookup { entry, .. }) => {
                self.readers.is_asked_again(Resource::name(*dir, name))
                    || (entry.value.is_none() && self.post_names(cx, locks, *dir))
            }
            (_, Answer::Page { .. }) => false,
            _ => query.subject().is_some_and(|ino| self.readers.is_asked_again(Resource::core(ino))),
        }
    }

    fn post_row(&self, cx: &mut Context, locks: &Locks, key: Key, query: &Query) {
        if self.readers.board.row(&key, key.resource()).is_some() {
            return;
        }
        let value = match cx.db.get(&key.encode()) {
            // A client can name any number there, and an import makes inodes without claiming them.
            Ok(None) if matches!((&key, query), (Key::Inode(_) | Key::Chunk(..), Query::Layouts { .. })) => {
                return;
            }
            Ok(value) if value.is_none_or(|value| value.len() <= MAX_ROW_BYTES) => {
                value.map(Value::from_slice)
            }
            _ => return,
        };
        self.post(cx, locks, Item::Row(key, value));
    }

    /// Says whether it could.
    fn post(&self, cx: &Context, locks: &Locks, item: Item) -> bool {
        let resource = item.resource();
        let Some(leasable_from) = self.capabilities.uncontended_from(resource) else { return false };
        // A change may be waiting for one of those names, and readers would lease it as absent.
        let is_too_soon = !matches!(item, Item::Row(..)) && cx.now.instant < leasable_from;
        if is_too_soon || !self.is_steady(cx, locks, resource) {
            return false;
        }
        self.readers.board.post(item, leasable_from);
        true
    }

    /// Says whether the directory's names are posted now. They are only if it is popular, quiet and not large.
    fn post_names(&mut self, cx: &mut Context, locks: &Locks, dir: Ino) -> bool {
        let (key, limits) = (Key::Counts(dir), *cx.budget.limits());
        if self.readers.board.names(dir, |_| Some(())).is_some() {
            return true;
        }
        if self.readers.names_left == 0 || !self.readers.is_asked_again(key.resource()) {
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
        self.readers.names_left = self.readers.names_left.saturating_sub(FEWEST_NAMES.max(entries as usize));
        cx.budget.count_for_turn(entries as usize);
        names_in(cx, dir).is_some_and(|names| self.post(cx, locks, Item::Names(dir, names)))
    }

    /// If it `is_wanted`, the reader may have lacked only one of this answer's grants.
    fn renew_pass(&mut self, cx: &mut Context, lessor: &Lessor, identity: &Identity, is_wanted: bool) {
        let Some(holder) = lessor.cache.and_then(|cache| self.capabilities.holder(cache)) else { return };
        let Some(session) = self.sessions.get_mut(&lessor.session) else { return };
        let (Some(conn), now) = (session.conn, cx.now.instant) else { return };
        if !is_wanted && session.reader.as_ref().is_none_or(|it| now < it.renewed_at + PASS_LASTS / 4) {
            return;
        }
        let delegate = session.reader.get_or_insert_with(|| {
            let reader = Arc::new(SessionReader {
                board: self.readers.board.clone(),
                rank: cx.id,
                session: lessor.session,
                identity: identity.clone(),
                key: cx.key,
                pass: Mutex::new(None),
            });
            cx.outbox.delegate(conn, reader.clone());
            Delegate { reader, renewed_at: now }
        });
        delegate.renewed_at = now;
        let (mut pass, until) = (delegate.reader.pass.lock(), now + PASS_LASTS);
        let old = pass.take().filter(|old| old.read_grants.len() < MAX_GRANTS_IN_A_PASS);
        let mut read_grants = old.map_or_else(HashSet::default, |old| old.read_grants);
        read_grants.extend(&lessor.leased_in);
        let grants_left = NEW_GRANTS_PER_PASS.min(lessor.grants_at_once(cx.db.ledger()));
        let account = identity.is_limited().then(|| session.account.clone());
        *pass = Some(Pass {
            until,
            account,
            holder: holder.clone(),
            map: cx.map.clone(),
            read_grants,
            grants_left,
        });
    }
}

/// True also if the row is cold.
fn is_stored(cx: &mut Context, key: &Key, is_it: impl FnOnce(Option<&[u8]>) -> bool) -> bool {
    cx.db.get(&key.encode()).ok().is_none_or(is_it)
}

fn is_whole_current(
    cx: &mut Context,
    dir: Ino,
    WholeDirectory { entries, files, .. }: &WholeDirectory,
) -> bool {
    names_in(cx, dir).is_none_or(|names| names.len() == entries.len() || dir == Ino::ROOT)
        && entries.iter().all(|(name, entry)| {
            is_stored(cx, &Key::Entry(dir, name.clone()), |row| row.and_then(rows::decode) == Some(*entry))
        })
        && files.iter().all(|file| {
            let has_core = |row: Option<&[u8]>| matches!(row.and_then(rows::decode), Some(Place::Here(inode)) if inode.core == file.core);
            let has_counts = |row: Option<&[u8]>| row.and_then(rows::decode::<StoredCounts>).map(Counts::from) == file.counts;
            is_stored(cx, &Key::Inode(file.ino), has_core)
                && (file.counts.is_none() || is_stored(cx, &Key::Counts(file.ino), has_counts))
        })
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
