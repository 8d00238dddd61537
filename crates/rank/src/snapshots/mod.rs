//! Snapshots of the whole file system. Rank 0 is the [`leader`], and every rank is a [`member`].
//!
//! | rank 0 says | each rank | and answers |
//! |---|---|---|
//! | the catalog, with the attempt | journals it, which stops the deletion of blocks | `Knows` |
//! | `Prepare` | lets a running checkpoint or import end, and begins no other | `Ready` |
//! | `Pause` | takes on no change and no transaction, lets the open ones end, and begins a checkpoint | `Cut` |
//! | `Resume` | goes on, and waits for that checkpoint to be in its manifest | `Stored` |
//! | the catalog, with the snapshot | deletes again the blocks that no snapshot may have | `Knows` |
//!
//! Every rank stands still from its own cut until all have cut. So the snapshot is the file system as it was at one
//! instant, with no transaction open, and nothing in it is in doubt. A rank ends its pause by itself if that lasts too
//! long. After that or any other mishap the attempt is dropped from the catalog, which has each rank delete its part.

mod leader;
mod member;
mod schedules;

use std::sync::Arc;

use rankfs_database::Seq;
use rankfs_proto::{
    Instant, RankId,
    machine::Conn,
    snapshot::{SnapshotList, SnapshotRequest},
};

use self::{leader::Leader, member::Member};
use crate::{
    context::Context,
    ledger::{Catalog, Edit},
    txn::{PeerMessage, SnapshotMessage, Transactions},
};

const LEADER: RankId = 0;
/// A session has one or two. Any beyond these would only cost room, and a message must have a bound.
const MAX_RANGES_TOLD: usize = 1 << 16;

#[derive(Default)]
pub struct Snapshots {
    /// Idle, except on rank 0.
    leader: Leader,
    member: Member,
    journal: CatalogJournal,
}

/// Nothing is done about a catalog before it is durable.
#[derive(Default)]
struct CatalogJournal {
    last_edit: Seq,
}

impl CatalogJournal {
    fn store(&mut self, cx: &mut Context, catalog: Arc<Catalog>) {
        self.last_edit = cx.edit_ledger(Edit::Snapshots(catalog));
    }

    /// For the leader.
    fn change(&mut self, cx: &mut Context, change: impl FnOnce(&mut Catalog)) {
        let mut catalog = Catalog::clone(&cx.db.ledger().snapshots);
        catalog.version += 1;
        change(&mut catalog);
        let before = cx.newest_snapshots();
        self.store(cx, Arc::new(catalog));
        cx.catalog_change = (self.last_edit, before);
    }

    fn is_durable(&self, cx: &Context) -> bool {
        self.last_edit <= cx.db.durable()
    }
}

impl Snapshots {
    pub fn has_part(&self) -> bool {
        self.member.has_part()
    }

    /// Returns the answer, and the record that it must wait for.
    pub fn request(&mut self, cx: &mut Context, request: &SnapshotRequest) -> (Option<SnapshotList>, Seq) {
        let list = (cx.id == LEADER).then(|| self.leader.request(cx, &mut self.journal, request)).flatten();
        (list, self.journal.last_edit)
    }

    pub fn message(&mut self, cx: &mut Context, from: RankId, conn: Conn, message: SnapshotMessage) {
        match message {
            SnapshotMessage::Catalog(catalog) => {
                let knows = PeerMessage::Snapshot(SnapshotMessage::Knows(catalog.version));
                if catalog.version > cx.db.ledger().snapshots.version {
                    self.journal.store(cx, catalog);
                }
                cx.send_after(self.journal.last_edit, conn, knows);
            }
            SnapshotMessage::Knows(version) => self.leader.knows(from, version),
            SnapshotMessage::Order(id, order) => self.member.order(cx, Some(conn), id, order),
            SnapshotMessage::Report(id, report) => self.leader.report(from, id, report),
            SnapshotMessage::AskUnused(id) => {
                let unused = cx.db.ledger().unused_blocks.get(&id);
                let unused = unused.map(|ids| ids.first_ranges(MAX_RANGES_TOLD)).unwrap_or_default();
                cx.send(conn, PeerMessage::Snapshot(SnapshotMessage::Unused(id, unused)));
            }
            // It is for the collector.
            SnapshotMessage::Unused(..) => {}
        }
    }

    /// Returns when there is more to do.
    pub fn poll(&mut self, cx: &mut Context, txns: &mut Transactions, is_active: bool) -> Instant {
        if cx.db.ledger().snapshots.version == 0 && self.leader.is_idle() {
            return Instant::NEVER;
        }
        if self.journal.is_durable(cx) {
            self.member.follow_catalog(cx);
        }
        let due = self.member.poll(cx, txns, is_active);
        if cx.id != LEADER || !is_active {
            return due;
        }
        self.member.own_reports().for_each(|(id, report)| self.leader.report(LEADER, id, report));
        let Some((id, order)) = self.leader.poll(cx, txns, &mut self.journal) else { return due };
        self.member.order(cx, None, id, order);
        cx.now.instant
    }

    /// The snapshot gets every layer that is there when its checkpoint ends, so none may be taken in until then.
    pub fn holds_up_imports(&self) -> bool {
        self.member.has_part()
    }

    /// The database has made the cut since the last poll, and every rank is waiting to hear that.
    pub fn has_news(&self, cx: &Context) -> bool {
        self.member.has_just_cut(cx)
    }

    /// Says so if the schedule has long been unable to take one.
    pub fn stuck(&self, cx: &Context) -> Option<String> {
        self.leader.stuck(cx)
    }
}
