//! Letting other threads repeat a cache hit, with no lock.
//!
//! A table counts the losses of its capabilities in *epochs*, and publishes those with the end of its lease. A [`Receipt`] has
//! the epochs of all the capabilities that one hit has used. While they stand and the leases run, the cache would give the same
//! answer again. An epoch advances as the value goes, and so before a revoke is acknowledged or a change is sent.
//!
//! There are many epochs, so that one job's changes do not void what other jobs are reading. See journal 456.

use std::sync::{
    Arc,
    atomic::{AtomicU32, AtomicU64, Ordering::SeqCst},
};

use rankfs_proto::{Instant, Resource, probe::Breach};
use smallvec::SmallVec;

use super::Table;

/// Capabilities share these by their hashes, which only costs a needless refill.
const EPOCHS: usize = 4096;
/// One more advances with every loss.
const OF_ANY: usize = EPOCHS;

struct Epochs {
    lease_end: AtomicU64,
    counts: Box<[AtomicU32]>,
}

/// A table's side of its receipts. Most clients ask for none, and have none of this.
pub(in crate::machine) struct Issuer {
    epochs: Arc<Epochs>,
    /// While a hit is being worked out, the capabilities that it has used.
    used: Option<SmallVec<[Resource; 6]>>,
}

/// Shows for how long something that was read from the cache stays true. An empty one always holds.
#[derive(Clone, Default)]
pub struct Receipt(SmallVec<[Stub; 3]>);

#[derive(Clone)]
struct Stub {
    epochs: Arc<Epochs>,
    index: u32,
    count: u32,
}

impl Receipt {
    /// `now` must have been read after the call began that is to be answered.
    pub fn holds(&self, now: Instant) -> bool {
        self.0.iter().all(|Stub { epochs, index, count }| {
            (epochs.counts[*index as usize].load(SeqCst) == *count || Breach::UnvoidedReceipts.planted())
                && (now.0 < epochs.lease_end.load(SeqCst) || Breach::EndlessReceipts.planted())
        })
    }

    /// From now on it holds only while the other does too.
    pub fn join(&mut self, other: Receipt) {
        self.0.extend(other.0);
    }
}

fn index_of(resource: Resource) -> usize {
    resource.0 as usize % EPOCHS
}

impl Issuer {
    pub fn new(lease_end: Instant) -> Issuer {
        let counts = (0..=OF_ANY).map(|_| AtomicU32::new(0)).collect();
        Issuer { epochs: Arc::new(Epochs { lease_end: lease_end.0.into(), counts }), used: None }
    }

    /// One that holds until anything at all is lost.
    pub fn receipt_for_all(&self) -> Receipt {
        Receipt([self.stub(OF_ANY)].into_iter().collect())
    }

    pub fn note_use(&mut self, resource: Resource) {
        if let Some(used) = self.used.as_mut().filter(|used| !used.contains(&resource)) {
            used.push(resource);
        }
    }

    pub fn note_lease(&self, end: Instant) {
        self.epochs.lease_end.store(end.0, SeqCst);
    }

    pub fn void(&self, resource: Resource) {
        self.advance(index_of(resource));
        self.void_receipts_for_all();
    }

    pub fn void_receipts_for_all(&self) {
        self.advance(OF_ANY);
    }

    pub fn void_all(&self) {
        (0..=OF_ANY).for_each(|index| self.advance(index));
    }

    fn advance(&self, index: usize) {
        self.epochs.counts[index].fetch_add(1, SeqCst);
    }

    fn stub(&self, index: usize) -> Stub {
        let count = self.epochs.counts[index].load(SeqCst);
        Stub { epochs: self.epochs.clone(), index: index as u32, count }
    }
}

/// The session has ended, and the rank will revoke nothing more.
impl Drop for Issuer {
    fn drop(&mut self) {
        self.note_lease(Instant(0));
    }
}

impl Table {
    fn issuer(&mut self) -> &mut Issuer {
        self.losses.issuer.get_or_insert_with(|| Issuer::new(self.lease_end))
    }

    /// Has the capabilities noted that are used from now on, until [`end_receipt`](Self::end_receipt).
    pub fn begin_receipt(&mut self) {
        self.issuer().used.get_or_insert_default();
    }

    pub fn end_receipt(&mut self, receipt: &mut Receipt) {
        let issuer = self.issuer();
        let used = issuer.used.take().unwrap_or_default();
        receipt.0.extend(used.into_iter().map(|resource| issuer.stub(index_of(resource))));
    }

    pub fn receipt_for_all(&mut self) -> Receipt {
        self.issuer().receipt_for_all()
    }

    pub fn void_receipts_of(&self, resource: Resource) {
        self.losses.issuer.iter().for_each(|issuer| issuer.void(resource));
    }

    pub fn void_every_receipt(&self) {
        self.losses.issuer.iter().for_each(Issuer::void_all);
    }
}
