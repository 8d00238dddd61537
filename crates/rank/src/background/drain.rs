//! Emptying a rank so that it can retire. Afterwards every handle that names it means its heir.

use std::{collections::BTreeSet, time::Duration};

use rankfs_database::{Key as RawKey, Seq};
use rankfs_namespace::{
    maintenance::Closure,
    rows::{self, Key, Place, SessionNo},
};
use rankfs_proto::{
    Ino, Instant, mark,
    probe::Breach,
    session::{SessionToken, ToClient},
};

use super::{Background, STUCK_AFTER, row_scan::RowScan};
use crate::{
    collector,
    context::Context,
    ledger::{Edit, Ledger, Tombstone},
    sessions::Sessions,
    tasks::Work,
    txn::Transactions,
};

const ROWS_PER_STEP: usize = 128;
const TOMBSTONES_PER_STEP: usize = 16;
const REST: Duration = Duration::from_millis(200);
/// A client that has nothing to stay for leaves sooner than this.
const LINGERING: Duration = Duration::from_secs(2);

/// New sessions are kept out for `LINGERING` at first, and for twice as long at each further try, up to this.
const LONGEST_BAR: Duration = Duration::from_secs(16);

/// Each stage lasts until a whole pass over the rank's rows finds nothing for it to do.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    /// An imported tree must get its name before any of it moves. No new one is taken in.
    Imports,
    /// Directories leave by migration, and take most files along.
    Directories,
    /// Files with several names, or none.
    Files,
    /// From here on the rank is closed. It copies its stubs to the heir, and asks its clients to leave.
    Stubs,
    Leftovers,
    Drained,
}

/// A time in which no new session is taken.
#[derive(Clone, Copy)]
struct Bar {
    until: Instant,
    length: Duration,
    /// Of the sessions that there were when it began.
    newest: SessionNo,
}

pub struct Drain {
    pub(super) scan: RowScan,
    stage: Stage,
    /// How many rows had been written when this pass began. Those of sessions are not counted.
    written_before: u64,
    /// The same for the last pass that found nothing left but sessions.
    empty_as_of: Option<u64>,
    bar: Option<Bar>,
    reopen: bool,
    /// When it last moved anything, or reached a stage for the first time.
    pub(super) progressed_at: Option<Instant>,
    furthest: Option<Stage>,
    last_pass_ended: Instant,
    /// When its clients were first asked to leave.
    closed_at: Option<Instant>,
    /// Those that were asked then have lower numbers.
    first_newcomer: SessionNo,
    /// The record that tells a successor so.
    closing_in: Option<Seq>,
    /// The tombstones that the heir has been sent. A successor sends them all again.
    bequeathed: BTreeSet<SessionNo>,
}

impl Drain {
    pub(super) fn new(now: Instant) -> Drain {
        let scan = RowScan::new(RawKey::new(), RawKey::from_slice(&[u8::MAX]), now);
        Drain {
            scan,
            stage: Stage::Imports,
            written_before: 0,
            empty_as_of: None,
            bar: None,
            reopen: false,
            progressed_at: None,
            furthest: None,
            last_pass_ended: now,
            closed_at: None,
            first_newcomer: 0,
            closing_in: None,
            bequeathed: BTreeSet::new(),
        }
    }

    pub(super) fn is_closed(&self) -> bool {
        self.stage >= Stage::Stubs
    }

    /// Notes what a row means for this stage, and returns its inode if that is to be evacuated.
    fn inspect(&mut self, key: &Key, value: &[u8]) -> Option<Ino> {
        match (key, self.stage) {
            (Key::Arrival(_), _) => self.scan.noticed(),
            (_, Stage::Imports) => {}
            (Key::Inode(ino), stage) => match rows::decode(value)? {
                Place::Moved { .. } => return (stage == Stage::Stubs).then_some(*ino),
                Place::Here(_) if self.is_closed() => self.reopen = true,
                Place::Here(inode) => {
                    return (stage == Stage::Files || inode.directory.is_some()).then_some(*ino);
                }
            },
            (Key::Purge(..) | Key::Freed(..) | Key::Watched { .. }, Stage::Leftovers) => self.scan.noticed(),
            (Key::Session(..) | Key::Purge(..) | Key::Freed(..) | Key::Watched { .. }, _) => {}
            (Key::Entry(..) | Key::Export(_) | Key::Sweep(_), Stage::Directories) | (_, Stage::Files) => {
                self.scan.noticed()
            }
            _ => self.reopen |= self.is_closed(),
        }
        None
    }
}

impl Background {
    /// It holds nothing that anyone needs, durably, and takes nothing on.
    pub fn is_drained(&self) -> bool {
        self.drain.stage == Stage::Drained
    }

    /// Only a rank that is held up anyway takes on the release of stubs. Deletions could otherwise keep it from ever retiring.
    pub fn closure(&self, cx: &Context) -> Closure {
        let (drain, ledger) = (&self.drain, cx.db.ledger());
        if !ledger.has_closed || Breach::CensusAfterClosing.planted() {
            Closure::Open
        } else if drain.stage == Stage::Leftovers
            && drain.closed_at.is_some_and(|at| cx.now.instant - at >= LINGERING)
            && ledger.sessions.keys().any(|&no| no < drain.first_newcomer)
        {
            Closure::HeldUp
        } else {
            Closure::Retiring
        }
    }

    /// Whether this session must wait for the heir. Each reader that comes leaves soon, but among many the rank would
    /// never be without one.
    pub fn is_barred(&self, cx: &Context, token: SessionToken) -> bool {
        self.drain.bar.is_some_and(|bar| cx.now.instant < bar.until)
            && !cx.db.ledger().tokens.contains_key(&token)
    }

    /// The clients that keep an empty rank from retiring, in words. It cannot see their locks, which have moved.
    pub fn drain_waits_for(&self, cx: &Context) -> Option<String> {
        self.drain.closed_at.filter(|&at| cx.now.instant - at >= LINGERING)?;
        let oldest = cx.name_of(*cx.db.ledger().sessions.keys().min()?);
        let others = match cx.db.ledger().sessions.len() - 1 {
            0 => String::new(),
            others => format!(" and {others} more"),
        };
        Some(format!("{oldest}{others} to leave, which none does while it holds a file lock taken there"))
    }

    /// Says so if pass after pass has changed nothing, and no client is to blame.
    pub fn stuck_drain(&self, cx: &Context) -> Option<String> {
        let drain = &self.drain;
        let stalled = drain.last_pass_ended - drain.progressed_at?;
        let left = match drain.stage {
            Stage::Imports => "an import to finish",
            Stage::Directories => "directories to move",
            Stage::Files | Stage::Stubs => "files, shadows or transactions to go",
            Stage::Leftovers => "deleted files, packs or transactions to go",
            Stage::Drained => return None,
        };
        (stalled >= STUCK_AFTER && self.drain_waits_for(cx).is_none()).then(|| {
            format!("the drain has made no progress for {} s, and waits for {left}", stalled.as_secs())
        })
    }

    /// For a migration that set out for this rank before the drain. Its directory cannot change until it
    /// has arrived or the rank has retired, and a client's file lock can put that off for ever.
    pub fn reopen_for_migration(&mut self) {
        if self.is_closed() && !self.is_drained() {
            (self.drain.stage, self.drain.reopen) = (Stage::Directories, true);
        }
    }

    pub(super) fn drain(&mut self, cx: &mut Context, sessions: &Sessions, txns: &Transactions) {
        // Its part of a snapshot that is being taken must be in its manifest first.
        if cx.heir().is_none() || self.is_drained() || cx.db.ledger().snapshots.attempt.is_some() {
            return;
        }
        if self.try_to_retire(cx, sessions, txns) {
            mark!("rank: is drained");
            return self.drain.stage = Stage::Drained;
        }
        let (now, drain) = (cx.now.instant, &mut self.drain);
        let Some(rows) = drain.scan.next(&mut cx.db, now, ROWS_PER_STEP) else { return };
        let inodes: Vec<_> = rows.iter().filter_map(|(key, value)| drain.inspect(key, value)).collect();
        let may_be_held = !cx.db.ledger().snapshots.is_empty();
        let lasts =
            |key: &Key| matches!(key, Key::Watched { .. }) || (may_be_held && matches!(key, Key::Freed(..)));
        let watched: Vec<_> = rows.into_iter().map(|(key, _)| key).filter(lasts).collect();
        if !watched.is_empty() {
            drain.scan.start(cx, Work::PassOnWatched(watched, collector::cuts(&cx.db).collect()));
        }
        let drain = &mut self.drain;
        if !inodes.is_empty() {
            drain.scan.start(cx, Work::Evacuate { inodes, done: 0 });
        } else if let Some(found) = drain.scan.end_of_pass() {
            let (drain, tombstones) = (&mut self.drain, cx.db.ledger().tombstones.keys());
            let owed: Vec<_> = tombstones
                .copied()
                .filter(|&no| drain.bequeathed.insert(no))
                .take(TOMBSTONES_PER_STEP)
                .collect();
            if owed.is_empty() {
                return self.end_drain_pass(cx, sessions, txns, found);
            }
            drain.scan.start(cx, Work::Bequeath(owed));
        }
    }

    /// Once only sessions are left, it keeps new ones out for long enough that the others can leave.
    fn try_to_retire(&mut self, cx: &mut Context, sessions: &Sessions, txns: &Transactions) -> bool {
        let (now, drain) = (cx.now.instant, &mut self.drain);
        let is_empty = drain.stage == Stage::Leftovers
            && !drain.reopen
            && drain.empty_as_of == Some(rows_written(cx, sessions))
            && is_settled(cx, txns);
        if !is_empty || !cx.db.shed_packs() {
            return false;
        }
        let ledger = cx.db.ledger();
        // While one of them stays, as it may for days, others are let in again to follow their handles.
        let is_worth_a_try =
            drain.bar.is_none_or(|bar| now >= bar.until && ledger.sessions.keys().all(|&no| no > bar.newest));
        if let Some(&newest) = ledger.sessions.keys().max().filter(|_| is_worth_a_try) {
            let length = drain.bar.map_or(LINGERING, |bar| LONGEST_BAR.min(2 * bar.length));
            drain.bar = Some(Bar { until: now + length, length, newest });
        }
        ledger.sessions.is_empty()
            && ledger.tombstones.keys().all(|no| drain.bequeathed.contains(no))
            && !drain.scan.has_tasks()
            && cx.db.submitted() <= cx.db.durable()
    }

    fn end_drain_pass(&mut self, cx: &mut Context, sessions: &Sessions, txns: &Transactions, found: bool) {
        let (settled, drain) = (is_settled(cx, txns), &mut self.drain);
        let is_empty = drain.stage == Stage::Leftovers && !found && !drain.reopen;
        drain.empty_as_of = is_empty.then_some(drain.written_before);
        drain.stage = match drain.stage {
            _ if std::mem::take(&mut drain.reopen) => Stage::Directories,
            Stage::Imports if !found => Stage::Directories,
            Stage::Directories if !found => Stage::Files,
            Stage::Files if !found && settled => {
                let closing_in = *drain.closing_in.get_or_insert_with(|| cx.edit_ledger(Edit::Closing));
                if closing_in <= cx.db.durable() { Stage::Stubs } else { Stage::Files }
            }
            Stage::Stubs => Stage::Leftovers,
            stage => stage,
        };
        if drain.furthest < Some(drain.stage) {
            (drain.furthest, drain.progressed_at) = (Some(drain.stage), Some(cx.now.instant));
        }
        drain.last_pass_ended = cx.now.instant;
        drain.written_before = rows_written(cx, sessions);
        drain.scan.restart(cx.now.instant + REST);
        self.shadows.hurry(cx.now.instant);
        if drain.closed_at.is_none() {
            drain.first_newcomer = cx.db.ledger().next_session();
        }
        drain.closed_at = drain.is_closed().then(|| drain.closed_at.unwrap_or(cx.now.instant));
        if drain.is_closed() {
            sessions.tell_all_welcomed(cx, ToClient::Leave);
        }
    }
}

fn is_settled(cx: &Context, txns: &Transactions) -> bool {
    let ledger = cx.db.ledger();
    txns.is_idle() && ledger.open_transactions() == 0 && ledger.carried.values().all(|load| load.bytes == 0)
}

/// Apart from those of sessions that come and go.
fn rows_written(cx: &Context, sessions: &Sessions) -> u64 {
    cx.db.rows_written() - sessions.rows_written()
}

/// An evicted client may come back long after its rank has retired, and must still learn what it lost.
pub fn tombstones_of(ledger: &Ledger, sessions: &[SessionNo]) -> Vec<Tombstone> {
    sessions.iter().filter_map(|no| ledger.tombstones.get(no)).cloned().map(Tombstone).collect()
}
