//! One rank's part in a snapshot.

use std::time::Duration;

use rankfs_database::SnapshotState;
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
                });
            }
            (Order::Pause, Some(part @ Part { stage: Stage::Ready, .. })) => {
                (part.stage, part.gives_up_at) = (Stage::EndingTransactions, now + LONGEST_PAUSE);
                cx.is_paused = !Breach::UnpausedSnapshot.planted();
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

    /// Returns when it gives up.
    pub fn poll(&mut self, cx: &mut Context, txns: &Transactions, is_active: bool) -> Instant {
        let Some(part) = &mut self.part else { return Instant::NEVER };
        let (id, leader, gives_up_at) = (part.id, part.leader, part.gives_up_at);
        match part.advance(cx, txns, is_active) {
            Ok(None) => {}
            Ok(Some(report)) => {
                self.part.take_if(|_| matches!(report, Report::Stored));
                self.report(cx, leader, id, report);
            }
            Err(why) => self.give_up(cx, why),
        }
        if self.part.is_some() { gives_up_at } else { Instant::NEVER }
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
    /// Fails with what is to be said of the rank.
    fn advance(
        &mut self,
        cx: &mut Context,
        txns: &Transactions,
        is_active: bool,
    ) -> Result<Option<Report>, &'static str> {
        let ledger = cx.db.ledger();
        let has_transactions =
            (txns.is_coordinating() || !ledger.prepared.is_empty()) && !Breach::UnpausedSnapshot.planted();
        let lacks_replays = !ledger.owe_replays.is_empty() && !Breach::SnapshotWithoutReplays.planted();
        let (next_block, state) = (ledger.next_block(cx.id), cx.db.snapshot_state(self.id));
        let report;
        (self.stage, report) = match (self.stage, state) {
            (stage, _) if cx.now.instant >= self.gives_up_at => return Err(stage.excuse()),
            (Stage::Preparing, _) if !is_active => return Err("is being taken over"),
            (Stage::Preparing, _) if cx.heir().is_some() => return Err("is being drained"),
            (Stage::Preparing, _) if lacks_replays => {
                return Err(
                    "waits for absent clients to return or be evicted, since only they know their last changes",
                );
            }
            (Stage::Preparing, _) if cx.db.expect_snapshot(self.gives_up_at) => {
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
