//! Rank 0's side: it keeps the catalog, copies it to the others, and leads them through each attempt.
//!
//! Only the catalog is durable. A successor that finds an attempt there drops it, and whoever wanted it asks again.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use rankfs_proto::{
    BlockId, Epoch, Instant, RankId,
    control::Service,
    mark,
    snapshot::{self, MAX_SNAPSHOTS, SCHEDULED_PREFIX, Snapshot, SnapshotId, SnapshotList, SnapshotRequest},
};

use super::{CatalogJournal, LEADER, member::LONGEST_PREPARATION, schedules::Schedules};
use crate::{
    context::Context,
    ledger::{Catalog, Edit, Taken},
    txn::{Order, PeerMessage, Report, SnapshotMessage, Transactions},
};

const RESEND_AFTER: Duration = Duration::from_millis(500);
/// A request that is not repeated within this time is forgotten.
const WISH_LASTS: Duration = Duration::from_secs(2);
/// After a failure. It doubles with each in a row, so that a cluster which cannot take one is seldom paused.
const FIRST_REST: Duration = Duration::from_millis(250);
/// After a hindrance that was seen before any rank was asked.
const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(20);
const MAX_DOUBLINGS: u32 = 5;
const LONGEST_CHECKPOINT: Duration = Duration::from_secs(60);
const STUCK_AFTER: Duration = Duration::from_secs(120);

#[derive(Default)]
pub struct Leader {
    copies: BTreeMap<RankId, Copy>,
    wish: Option<Wish>,
    attempt: Option<Attempt>,
    /// Why the one that is wanted has not been taken, and since when something has been in its way.
    hindrance: Option<(String, Instant)>,
    failures: u32,
    rest_until: Instant,
}

/// The versions of the catalog that another rank has journaled, and was last sent.
#[derive(Default)]
struct Copy {
    known: u64,
    sent: u64,
    resend_at: Instant,
}

struct Wish {
    name: String,
    nonce: u64,
    lapses: Instant,
}

struct Attempt {
    taken: Taken,
    members: BTreeMap<RankId, Epoch>,
    /// None while the catalog is on its way to them.
    order: Option<Order>,
    awaited: BTreeSet<RankId>,
    gives_up_at: Instant,
    failure: Option<String>,
}

impl Leader {
    /// None if the request is invalid.
    pub fn request(
        &mut self,
        cx: &mut Context,
        journal: &mut CatalogJournal,
        request: &SnapshotRequest,
    ) -> Option<SnapshotList> {
        let catalog = cx.db.ledger().snapshots.clone();
        let has =
            |wanted: &dyn Fn(&Snapshot) -> bool| catalog.taken.iter().any(|taken| wanted(&taken.snapshot));
        match *request {
            SnapshotRequest::Create { ref name, .. } if !snapshot::is_valid_name(name) => return None,
            SnapshotRequest::Create { ref name, nonce } if !has(&|snapshot| snapshot.name == *name) => {
                // Several administrators take turns.
                self.wish.take_if(|wish| wish.nonce == nonce);
                self.wish.get_or_insert(Wish {
                    name: name.clone(),
                    nonce,
                    lapses: cx.now.instant + WISH_LASTS,
                });
            }
            SnapshotRequest::Remove(id) if has(&|snapshot| snapshot.id == id) => {
                journal.change(cx, |catalog| catalog.taken.retain(|taken| taken.snapshot.id != id))
            }
            SnapshotRequest::Schedule(_) | SnapshotRequest::Unschedule(_) => {
                let Schedules { all, .. } = Schedules::of(cx.db.ledger()).after(request)?;
                cx.edit_ledger(Edit::Schedules(all));
                // The answer waits for this, and nobody looks at a catalog that has never changed.
                journal.change(cx, |_| {})
            }
            _ => {}
        }
        let catalog = &cx.db.ledger().snapshots;
        Some(SnapshotList {
            snapshots: catalog.taken.iter().map(|taken| taken.snapshot.clone()).collect(),
            schedules: Schedules::of(cx.db.ledger()).all,
            hindrance: self.hindrance.clone().map(|(why, _)| why),
        })
    }

    pub fn knows(&mut self, rank: RankId, version: u64) {
        let copy = self.copies.entry(rank).or_default();
        copy.known = copy.known.max(version);
    }

    pub fn report(&mut self, rank: RankId, id: SnapshotId, report: Report) {
        let Some(attempt) = self.attempt.as_mut().filter(|attempt| attempt.taken.snapshot.id == id) else {
            return;
        };
        let next_blocks = &mut attempt.taken.next_blocks;
        match report {
            Report::Failed(why) => _ = attempt.failure.get_or_insert(format!("rank {rank} {why}")),
            // It may have given directories to a rank that is no member.
            Report::Cut { ranks, .. } if ranks > next_blocks.len() => {
                attempt.failure = Some("a rank was added".into())
            }
            Report::Cut { next_block, .. } => next_blocks[usize::from(rank)] = next_block,
            Report::Ready | Report::Stored => {}
        }
        attempt.awaited.remove(&rank);
    }

    pub fn is_idle(&self) -> bool {
        self.wish.is_none() && self.hindrance.is_none()
    }

    pub fn stuck(&self, cx: &Context) -> Option<String> {
        let (why, since) =
            self.hindrance.as_ref().filter(|(_, since)| cx.now.instant - *since >= STUCK_AFTER)?;
        Some(format!("a snapshot has been due for {} s, but {why}", (cx.now.instant - *since).as_secs()))
    }

    /// Returns the order that it has just sent to the others, for rank 0 to obey too.
    pub fn poll(
        &mut self,
        cx: &mut Context,
        txns: &mut Transactions,
        journal: &mut CatalogJournal,
    ) -> Option<(SnapshotId, Order)> {
        self.wish.take_if(|wish| wish.lapses <= cx.now.instant);
        if journal.is_durable(cx) {
            self.spread_catalog(cx, txns);
        }
        let Some(attempt) = &mut self.attempt else {
            self.begin(cx, txns, journal);
            return None;
        };
        let id = attempt.taken.snapshot.id;
        if attempt.order.is_none() && journal.is_durable(cx) {
            attempt.awaited.retain(|rank| self.copies.get(rank).is_some_and(|copy| copy.known < id));
        }
        let (order, patience) = match (attempt.failure(cx, txns), attempt.order) {
            (Some(why), _) => return Some(self.give_up(cx, txns, journal, why)),
            _ if !attempt.awaited.is_empty() => return None,
            (None, None) => (Order::Prepare, LONGEST_PREPARATION * 2),
            (None, Some(Order::Prepare)) => (Order::Pause, LONGEST_PREPARATION),
            (None, Some(Order::Pause)) => (Order::Resume, LONGEST_CHECKPOINT),
            (None, Some(Order::Resume | Order::Cancel)) => {
                self.finish(cx, journal);
                return None;
            }
        };
        if order == Order::Pause {
            attempt.taken.snapshot.time = cx.now.wall;
        }
        (attempt.order, attempt.gives_up_at) = (Some(order), cx.now.instant + patience);
        attempt.awaited = attempt.members.keys().copied().collect();
        Some(attempt.send(cx, txns, order))
    }

    fn spread_catalog(&mut self, cx: &mut Context, txns: &mut Transactions) {
        let (catalog, now) = (cx.db.ledger().snapshots.clone(), cx.now.instant);
        for rank in cx.map.clone().living().filter(|&rank| rank != LEADER) {
            let copy = self.copies.entry(rank).or_default();
            if copy.known < catalog.version && (copy.sent < catalog.version || copy.resend_at <= now) {
                (copy.sent, copy.resend_at) = (catalog.version, now + RESEND_AFTER);
                txns.send_to_peer(cx, rank, PeerMessage::Snapshot(SnapshotMessage::Catalog(catalog.clone())));
            }
        }
    }

    fn begin(&mut self, cx: &mut Context, txns: &mut Transactions, journal: &mut CatalogJournal) {
        let (catalog, map) = (cx.db.ledger().snapshots.clone(), cx.map.clone());
        if catalog.attempt.is_some() {
            mark!("snapshot: a successor drops its predecessor's attempt");
            return journal.change(cx, |catalog| catalog.attempt = None);
        }
        let id = catalog.version + 1;
        let schedules = Schedules::of(cx.db.ledger());
        let (name, nonce) = match (&self.wish, schedules.due(&catalog, cx.now.wall.seconds)) {
            (Some(Wish { name, nonce, .. }), _) => (name.clone(), *nonce),
            (None, Some(every_seconds)) => (format!("{SCHEDULED_PREFIX}{id}"), every_seconds),
            (None, None) => return (self.hindrance, self.failures, self.rest_until) = (None, 0, Instant(0)),
        };
        if cx.now.instant < self.rest_until {
            return;
        }
        let taken = Taken {
            snapshot: Snapshot { id, name, nonce, time: cx.now.wall },
            // A retired rank's blocks are all old.
            next_blocks: vec![BlockId(u64::MAX); map.ranks.len()],
        };
        let mut afterwards = Catalog::clone(&catalog);
        schedules.add(&mut afterwards, taken.clone());
        let is_draining = |&rank: &RankId| matches!(map.service(rank), Some(Service::Draining { .. }));
        let silent: Vec<_> = map.living().filter(|&rank| rank != LEADER && !txns.reach(cx, rank)).collect();
        if snapshot::count_like(&taken.snapshot.name, afterwards.taken.iter().map(|it| &it.snapshot))
            > MAX_SNAPSHOTS
        {
            self.hinder(cx, format!("there are {MAX_SNAPSHOTS} already, so one must be removed first"));
        } else if let Some(rank) = map.living().find(is_draining) {
            self.hinder(cx, format!("rank {rank} is being drained"));
        } else if let Some(rank) = silent.first() {
            self.hinder(cx, format!("rank {rank} has not answered"));
        } else {
            journal.change(cx, |catalog| catalog.attempt = Some(id));
            self.attempt = Some(Attempt {
                taken,
                members: map.living().map(|rank| (rank, map.ranks[usize::from(rank)].epoch)).collect(),
                order: None,
                awaited: map.living().collect(),
                gives_up_at: cx.now.instant + LONGEST_PREPARATION,
                failure: None,
            });
        }
    }

    fn finish(&mut self, cx: &mut Context, journal: &mut CatalogJournal) {
        let Some(Attempt { taken, .. }) = self.attempt.take() else { return };
        (self.hindrance, self.failures) = (None, 0);
        let schedules = Schedules::of(cx.db.ledger());
        // To keep it would exceed the schedule's number, or replace one that the schedule was turned off to save.
        if taken.snapshot.is_scheduled() && schedules.owner_of(&taken.snapshot).is_none() {
            return journal.change(cx, |catalog| catalog.attempt = None);
        }
        tracing::info!(name = taken.snapshot.name, "took a snapshot");
        self.wish.take_if(|wish| wish.name == taken.snapshot.name);
        journal.change(cx, |catalog| schedules.add(catalog, taken));
    }

    fn give_up(
        &mut self,
        cx: &mut Context,
        txns: &mut Transactions,
        journal: &mut CatalogJournal,
        why: String,
    ) -> (SnapshotId, Order) {
        mark!("snapshot: an attempt is given up");
        tracing::warn!("a snapshot will be tried again, because {why}");
        self.hinder(cx, why);
        self.rest_until = cx.now.instant + FIRST_REST * (1 << self.failures.min(MAX_DOUBLINGS));
        self.failures += 1;
        journal.change(cx, |catalog| catalog.attempt = None);
        self.attempt.take().expect("it has just failed").send(cx, txns, Order::Cancel)
    }

    fn hinder(&mut self, cx: &Context, why: String) {
        let since = self.hindrance.take().map_or(cx.now.instant, |(_, since)| since);
        (self.hindrance, self.rest_until) = (Some((why, since)), cx.now.instant + LOOK_AGAIN_AFTER);
    }
}

impl Attempt {
    fn failure(&mut self, cx: &Context, txns: &Transactions) -> Option<String> {
        let is_lost = |&&rank: &&RankId| {
            let is_replaced = cx.map.ranks[usize::from(rank)].epoch != self.members[&rank];
            cx.now.instant >= self.gives_up_at || (rank != LEADER && (is_replaced || !txns.is_up(rank)))
        };
        let lost = self.awaited.iter().find(is_lost).map(|rank| format!("rank {rank} has not answered"));
        self.failure.take().or(lost)
    }

    fn send(&self, cx: &mut Context, txns: &mut Transactions, order: Order) -> (SnapshotId, Order) {
        let id = self.taken.snapshot.id;
        for &rank in self.members.keys().filter(|&&rank| rank != LEADER) {
            txns.send_to_peer(cx, rank, PeerMessage::Snapshot(SnapshotMessage::Order(id, order)));
        }
        (id, order)
    }
}
