//! Storing what clients hand in for other ranks. Nothing of it is journaled here: a client that gets no answer asks again.

use std::collections::BTreeMap;

use rankfs_proto::{
    RankId,
    machine::{Conn, Job},
    mark,
    session::{SessionToken, ToClient},
};
use rankfs_store::{SharedStore, StoreError};

use super::{
    Done,
    document::{self, Entry},
};
use crate::accounts::Charge;

/// One deposit, whose receipts have been checked.
pub struct Handed {
    pub entries: Vec<Entry>,
    /// What to tell whom once they are stored.
    pub answer: (Conn, ToClient),
    pub _charge: Charge,
}

/// For each rank whose document is being written, the deposits that wait for the next write.
#[derive(Default)]
pub(super) struct Intake(BTreeMap<RankId, Queue>);

#[derive(Default)]
struct Queue {
    is_writing: bool,
    /// A session's later deposit has all that is still needed of its earlier one, and so takes its place.
    waiting: BTreeMap<SessionToken, Handed>,
}

impl Intake {
    pub fn push(&mut self, rank: RankId, session: SessionToken, handed: Handed) {
        self.0.entry(rank).or_default().waiting.insert(session, handed);
    }

    /// One write takes all that waits for a rank, so thousands of clients cost its document only a few.
    pub fn poll(&mut self, store: &SharedStore, limit: usize, mut run: impl FnMut(Job<Done>)) {
        self.0.retain(|_, queue| queue.is_writing || !queue.waiting.is_empty());
        for (&rank, queue) in self.0.iter_mut().filter(|(_, queue)| !queue.is_writing) {
            queue.is_writing = true;
            let batch = std::mem::take(&mut queue.waiting).into_values().collect();
            run(Job::heavy(write(store.clone(), rank, batch, limit)));
        }
    }

    pub fn written(&mut self, rank: RankId) {
        self.0.entry(rank).or_default().is_writing = false;
    }
}

async fn write(store: SharedStore, rank: RankId, batch: Vec<Handed>, limit: usize) -> Done {
    let deposits = || batch.iter().map(|handed| &handed.entries[..]);
    let taken = document::update(store, rank, |document| document.add(deposits(), limit)).await;
    let taken = taken.unwrap_or_else(|error: StoreError| {
        tracing::warn!("cannot write {}, so jobs wait for rank {rank}: {error}", document::object_of(rank));
        Vec::new()
    });
    if taken.contains(&false) {
        mark!("deposit: finds its document closed or full");
    }
    let stored = batch.into_iter().zip(taken).filter(|(_, is_taken)| *is_taken);
    Done::Written(rank, stored.map(|(handed, _)| handed.answer).collect())
}
