//! Takes and removes snapshots while the faults go on, and afterwards reads all of those that are left.
//!
//! To the history, all that is read of a snapshot is one read, made while the snapshot was being asked for. So it
//! must have each change that was answered before then, and no half of any.

use std::time::Duration;

use futures::FutureExt;
use rankfs_client::machine::{Call, Read, Value};
use rankfs_proto::{
    Caller, Handle, Instant,
    content::Data,
    mark,
    ops::{Answer, Query},
    snapshot::{SnapshotId, SnapshotList, SnapshotRequest},
};
use rankfs_store::Store;

use crate::{
    check::{
        audit,
        history::{CallId, ClientId},
    },
    cluster::{Cluster, Fault},
    dice::{Dice, millis, seconds},
    promise,
    reference::Span,
};

/// A drain can be in a snapshot's way for good.
const PATIENCE: Duration = seconds(15);
/// More would not fit in the tiny store's largest object.
const MOST_KEPT: usize = 2;
/// By then the blocks that were freed have been deleted, unless they are held.
const COLLECTION: Duration = seconds(20);

pub struct Snapshotter {
    client: ClientId,
    dice: Dice,
    /// With its first call.
    wish: Option<(SnapshotRequest, CallId)>,
    asked: Option<CallId>,
    pub taken: Vec<(SnapshotId, Span)>,
    /// Never, while it waits for an answer and while it is idle.
    pub next_time: Instant,
}

impl Snapshotter {
    pub fn set_up(cluster: &mut Cluster, dice: Dice) -> Snapshotter {
        let client = cluster.add_client(0);
        Snapshotter { client, dice, wish: None, asked: None, taken: Vec::new(), next_time: Instant::NEVER }
    }

    pub fn is_idle(&self) -> bool {
        self.asked.is_none() && self.next_time == Instant::NEVER
    }

    /// Has it take a snapshot soon, unless it is busy.
    pub fn burst(&mut self, now: Instant) {
        if self.is_idle() {
            self.next_time = now + self.dice.one_of(&[millis(0), millis(5), millis(30), millis(300)]);
        }
    }

    pub fn poll(&mut self, cluster: &mut Cluster) {
        if self.next_time <= cluster.now() {
            let (nonce, call) = (self.dice.any(), cluster.history.records.len());
            let (request, _) = self.wish.get_or_insert_with(|| match self.taken.len() {
                ..MOST_KEPT => (SnapshotRequest::Create { name: format!("s{call}"), nonce }, call),
                kept => (SnapshotRequest::Remove(self.taken.remove(self.dice.below(kept)).0), call),
            });
            let ask = Call::Read { caller: Caller::root(), read: read_for(request.clone()) };
            (self.asked, self.next_time) = (Some(cluster.submit(self.client, ask)), Instant::NEVER);
        }
        let records = &cluster.history.records;
        let Some((answered, answer)) = self.asked.and_then(|call| records[call].reply.as_ref()) else {
            return;
        };
        let (request, first) = self.wish.take().expect("it has asked");
        (self.asked, self.next_time) = (None, cluster.now() + millis(10));
        let SnapshotRequest::Create { name, .. } = &request else { return };
        let list = if let Ok(Value::Raw(Answer::Snapshots(list))) = answer { Some(list) } else { None };
        if let Some(snapshot) = list.and_then(|list| list.named(name)) {
            self.taken.push((snapshot.id, Span { from: records[first].began.tick, until: answered.tick }));
            self.next_time = if self.dice.chance(0.5) { self.next_time } else { Instant::NEVER };
        } else if cluster.now() - records[first].began.time < PATIENCE {
            self.wish = Some((request, first));
        } else {
            self.next_time = Instant::NEVER;
        }
    }

    /// Goes on until it has one more.
    pub fn take_one(&mut self, cluster: &mut Cluster) -> SnapshotId {
        let newest = |taken: &[(SnapshotId, Span)]| taken.last().map_or(0, |(id, _)| *id);
        let (before, deadline) = (newest(&self.taken), cluster.now() + seconds(70));
        while newest(&self.taken) <= before {
            promise!(
                cluster.now() < deadline,
                "no snapshot is taken: {:?}",
                self.ask(cluster, SnapshotRequest::List)
            );
            self.burst(cluster.now());
            cluster.step(self.next_time.min(deadline));
            self.poll(cluster);
        }
        self.next_time = Instant::NEVER;
        newest(&self.taken)
    }

    pub fn ask(&self, cluster: &mut Cluster, request: SnapshotRequest) -> SnapshotList {
        match cluster.by(self.client).read(read_for(request)) {
            Ok(Value::Raw(Answer::Snapshots(list))) => *list,
            other => panic!("rank 0 gave {other:?}"),
        }
    }

    /// Reads each, and removes them all. The audit that follows finds whatever they leave behind.
    pub fn conclude(mut self, cluster: &mut Cluster) {
        cluster.heal();
        cluster.run_for(COLLECTION);
        while !self.taken.is_empty() {
            let (id, span) = self.taken.remove(self.dice.below(self.taken.len()));
            let reader = cluster.add_snapshot_reader(id, self.dice.one_of(&[0, 1000]));
            cluster.history.snapshot_readers.insert(reader, span);
            audit::read_everything(cluster, reader, Handle::ROOT, 0);
            if self.dice.chance(0.3) {
                let rank = self.dice.one_of(&cluster.live_ranks());
                cluster.holder(rank).into_iter().for_each(|holder| _ = cluster.inflict(Fault::Kill(holder)));
                cluster.heal();
                audit::read_everything(cluster, reader, Handle::ROOT, 0);
            }
            check_blocks(cluster, reader);
            self.ask(cluster, SnapshotRequest::Remove(id));
            cluster.run_for(if self.taken.is_empty() { millis(0) } else { COLLECTION });
        }
        // Those that were taken after it had given up.
        for snapshot in self.ask(cluster, SnapshotRequest::List).snapshots {
            self.ask(cluster, SnapshotRequest::Remove(snapshot.id));
        }
    }
}

fn read_for(request: SnapshotRequest) -> Read {
    Read::Raw { rank: 0, query: Query::Snapshots(request) }
}

fn check_blocks(cluster: &Cluster, reader: ClientId) {
    for record in cluster.history.records.iter().filter(|record| record.client == reader) {
        let Some(Ok(Value::Extents(found))) = record.result() else { continue };
        for extent in &found.extents {
            let Data::Block { block, .. } = &extent.data else { continue };
            mark!("snapshot: a file in one has a block");
            let is_stored =
                cluster.data.guard(&block.name.object()).now_or_never().is_some_and(|it| it.is_ok());
            promise!(is_stored, "a snapshot's block was deleted: {:?}", block.name);
        }
    }
}
