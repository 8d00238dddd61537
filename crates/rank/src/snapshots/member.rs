//! One rank's part in a snapshot.

use std::time::Duration;

use rankfs_database::{Key as RawKey, Miss, SnapshotState};
use rankfs_namespace::rows::{Key, Table};
use rankfs_proto::{Instant, machine::Conn, mark, probe::Breach, snapshot::SnapshotId};

use crate::{
    context::Context,
    ledger::Edit,
    tasks::Wait,
    txn::{Order, PeerMessage, Report, SnapshotMessage, Transactions},
};

/// The longest that a snapshot holds up a change, whatever happens to rank 0.
const LONGEST_PAUSE: Duration = Duration::from_millis(200);
/// The longest that it puts off checkpoints.
pub const LONGEST_PREPARATION: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Member {
    part: Option<Part>,
    /// The catalog's version when the database was last made to agree with it.
    followed: u64,
    /// Rank 0's, to itself.
    own_reports: Vec<(SnapshotId, Report)>,
}

struct Part {
    id: SnapshotId,
    /// None on rank 0.
    leader: Option<Conn>,
    stage: Stage,
    gives_up_at: Instant,
    /// No import before this row waits for its name. None once that is known of all.
    unsearched: Option<RawKey>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Preparing,
    Ready,
    /// From here until `Storing` the rank is paused.
    EndingTransactions,
    Cutting,
    Cut,
    Storing,
}

impl Member {
    pub fn order(&mut self, cx: &mut Context, leader: Option<Conn>, id: SnapshotId, order: Order) {
        let now = cx.now.instant;
        match (order, self.part.as_mut().filter(|part| part.id == id)) {
            (Order::Prepare, None) if cx.db.ledger().snapshots.attempt == Some(id) => {
                self.give_up(cx, "was told of a later attempt");
                self.part = Some(Part {
                    id,
                    leader,
                    stage: Stage::Preparing,
                    gives_up_at: now + LONGEST_PREPARATION,
                    unsearched: Some(Table::Exports.start()),
                });
            }
            (Order::Pause, Some(part @ Part { stage: Stage::Ready, .. })) => {
                (part.stage, part.gives_up_at) = (Stage::EndingTransactions, now + LONGEST_PAUSE);
                cx.is_paused = !Breach::UnpausedSnapshot.planted();
                cx.pauses += 1;
            }
            (Order::Resume, Some(part @ Part { stage: Stage::Cut, .. })) => {
                tracing::info!("paused {:?} for a snapshot", now + LONGEST_PAUSE - part.gives_up_at);
                (part.stage, part.gives_up_at) = (Stage::Storing, Instant::NEVER);
                resume(cx);
            }
            (_, Some(_)) => self.give_up(cx, "was told to give up"),
            (Order::Cancel, None) => {}
            (_, None) => {
                self.report(cx, leader, id, Report::Failed("has given up, or has a new holder".into()))
            }
        }
    }

    /// Deletes what the catalog, which must be durable, has dropped.
    pub fn follow_catalog(&mut self, cx: &mut Context) {
        let catalog = cx.db.ledger().snapshots.clone();
        cx.db.remove_inherited_snapshots(|id| catalog.has_dropped(id));
        if std::mem::replace(&mut self.followed, catalog.version) == catalog.version {
            return;
        }
        if self.part.as_ref().is_some_and(|part| catalog.has_dropped(part.id)) {
            self.give_up(cx, "was told to give up");
        }
        let dropped: Vec<_> =
            cx.db.snapshots().map(|(id, _)| id).filter(|&id| catalog.has_dropped(id)).collect();
        dropped.into_iter().for_each(|id| cx.db.remove_snapshot(id));
    }

    pub fn has_part(&self) -> bool {
        self.part.is_some()
    }

    /// Returns when there is more to do.
    pub fn poll(&mut self, cx: &mut Context, txns: &Transactions, is_active: bool) -> Instant {
        let Some(part) = &mut self.part else { return Instant::NEVER };
        let (id, leader, gives_up_at) = (part.id, part.leader, part.gives_up_at);
        let is_in_stride = part.search_for_imports(cx);
        match part.advance(cx, txns, is_active) {
            Ok(None) => {}
            Ok(Some(report)) => {
                self.part.take_if(|_| matches!(report, Report::Stored));
                self.report(cx, leader, id, report);
            }
            Err(why) => self.give_up(cx, why),
        }
        match self.part {
            Some(_) if is_in_stride => cx.now.instant,
            Some(_) => gives_up_at,
            None => Instant::NEVER,
        }
    }

    pub fn has_just_cut(&self, cx: &Context) -> bool {
        let has_cut = |part: &Part| cx.db.snapshot_state(part.id) != SnapshotState::Wanted;
        self.part.as_ref().is_some_and(|part| part.stage == Stage::Cutting && has_cut(part))
    }

    pub fn own_reports(&mut self) -> impl Iterator<Item = (SnapshotId, Report)> {
        self.own_reports.drain(..)
    }

    fn give_up(&mut self, cx: &mut Context, why: &str) {
        let Some(Part { id, leader, .. }) = self.part.take() else { return };
        mark!("snapshot: a rank gives up its part");
        cx.db.expect_snapshot(Instant(0));
        cx.db.remove_snapshot(id);
        resume(cx);
        self.report(cx, leader, id, Report::Failed(why.to_owned()));
    }

    /// It leaves only under the lease. So `Stored` also shows that no successor was serving during the pause.
    fn report(&mut self, cx: &mut Context, leader: Option<Conn>, id: SnapshotId, report: Report) {
        match leader {
            Some(conn) => cx.send(conn, PeerMessage::Snapshot(SnapshotMessage::Report(id, report))),
            None => self.own_reports.push((id, report)),
        }
    }
}

fn resume(cx: &mut Context) {
    cx.is_paused = false;
    cx.tasks.wake(Wait::Snapshot);
}

impl Part {
    /// A tree that waits for its name would be missing from the snapshot, and yet get that name after a restore. So the
    /// search stops at such a tree until it has one. Says whether it can go on at once.
    fn search_for_imports(&mut self, cx: &mut Context) -> bool {
        let Some(from) = &self.unsearched else { return false };
        let mut is_found = false;
        let scanned = cx.db.scan_heads(from, &Table::Exports.end(), |key, _| {
            is_found = matches!(Key::decode(key), Some(Key::Arrival(_)));
            !is_found
        });
        self.unsearched = match scanned {
            Ok(next) if !is_found => next,
            // Damage must not keep an administrator from saving the rest.
            Err(Miss::Damaged) => None,
            Ok(_) | Err(Miss::Cold(_)) => return false,
        };
        self.unsearched.is_some()
    }

    /// Fails with what is to be said of the rank.
    fn advance(
        &mut self,
        cx: &mut Context,
        txns: &Transactions,
        is_active: bool,
    ) -> Result<Option<Report>, &'static str> {
        let ledger = cx.db.ledger();
        let has_transactions =
            (txns.is_coordinating() || !ledger.prepared.is_empty() || !ledger.owing_coordinators.is_empty())
                && !Breach::UnpausedSnapshot.planted();
        let lacks_replays = !ledger.owe_replays.is_empty() && !Breach::SnapshotWithoutReplays.planted();
        let (next_block, state) = (ledger.next_block(cx.id), cx.db.snapshot_state(self.id));
        let report;
        (self.stage, report) = match (self.stage, state) {
            (Stage::Preparing, _) if cx.now.instant >= self.gives_up_at && self.unsearched.is_some() => {
                return Err("may have an import that waits for its name");
            }
            (stage, _) if cx.now.instant >= self.gives_up_at => return Err(stage.excuse()),
            (Stage::Preparing, _) if !is_active => return Err("is being taken over"),
            (Stage::Preparing, _) if cx.heir().is_some() => return Err("is being drained"),
            (Stage::Preparing, _) if lacks_replays => {
                return Err(
                    "waits for absent clients to return or be evicted, since only they know their last changes",
                );
            }
            (Stage::Preparing, _) if cx.db.expect_snapshot(self.gives_up_at) && self.unsearched.is_none() => {
                (Stage::Ready, Some(Report::Ready))
            }
            (Stage::EndingTransactions, _) if !has_transactions => {
                cx.db.take_snapshot(self.id);
                cx.db.commit([], []);
                (Stage::Cutting, None)
            }
            (Stage::Cutting | Stage::Storing, SnapshotState::Absent) => {
                return Err("could not write a checkpoint");
            }
            (Stage::Cutting, SnapshotState::Writing | SnapshotState::Stored) => {
                cx.db.commit_unhurried([], [Edit::Cut(self.id)]);
                (Stage::Cut, Some(Report::Cut { next_block, ranks: cx.map.ranks.len() }))
            }
            (Stage::Storing, SnapshotState::Stored) => (Stage::Storing, Some(Report::Stored)),
            (stage, _) => (stage, None),
        };
        Ok(report)
    }
}

impl Stage {
    fn excuse(self) -> &'static str {
        match self {
            Stage::Preparing | Stage::Storing => "is slow to write a checkpoint",
            Stage::EndingTransactions => "could not end its cross-rank operations within the longest pause",
            Stage::Cutting => "could not append to its journal within the longest pause",
            Stage::Ready | Stage::Cut => "waited too long for the other ranks",
        }
    }
}
