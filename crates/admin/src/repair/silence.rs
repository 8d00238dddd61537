//! Naming an object that the store does not answer for.
//!
//! When every copy of an object is bad, Ceph calls it unfound and lets each read wait, for ever. Nothing tells that from an
//! outage, so silence is never taken for damage. The administrator is told how to find out, and how to give the object up.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::future::{Either, select};
use parking_lot::Mutex;
use rankfs_store::{Layer, Layered, Pending, Pools, SetupError, SharedStore, StoreError};

/// Ceph goes round a dead disk sooner.
const NAME_AFTER: Duration = Duration::from_secs(10);
const GIVE_UP_AFTER: Duration = Duration::from_secs(60);
/// In an outage every object is silent.
const MOST_NAMED: usize = 8;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Then {
    Wait,
    GiveUp,
}

/// The metadata pool and the data pool.
pub fn open(pools: &Pools, then: Then) -> Result<(SharedStore, SharedStore), SetupError> {
    Ok(watch_both(pools, (pools.open_metadata_to_read()?, pools.open_data()?), then))
}

pub fn watch_both(
    pools: &Pools,
    (metadata, data): (SharedStore, SharedStore),
    then: Then,
) -> (SharedStore, SharedStore) {
    let places = pools.places();
    (watch(metadata, places.metadata, then), watch(data, places.data, then))
}

pub fn open_metadata(pools: &Pools, then: Then) -> Result<SharedStore, SetupError> {
    Ok(watch(pools.open_metadata_to_read()?, pools.places().metadata, then))
}

fn watch(store: SharedStore, pool: String, then: Then) -> SharedStore {
    Arc::new(Layered(Silence { store: store.clone(), pool, then, silent: Arc::default() }, store))
}

#[derive(Clone)]
struct Silence {
    store: SharedStore,
    pool: String,
    then: Then,
    /// What is done about each object that has been silent. Callers try again, and should not wait each time.
    silent: Arc<Mutex<BTreeMap<String, Then>>>,
}

impl Layer for Silence {
    fn around<T: Send + 'static>(&self, object: Option<&str>, operation: Pending<T>) -> Pending<T> {
        // A listing takes as long as the pool is large.
        let Some(object) = object else { return operation };
        Box::pin(self.clone().wait_for(object.to_owned(), operation))
    }
}

impl Silence {
    async fn wait_for<T>(self, object: String, mut operation: Pending<T>) -> Result<T, StoreError> {
        if self.silent.lock().get(&object) != Some(&Then::GiveUp) {
            if let Either::Left((answer, _)) = select(&mut operation, self.store.pause(NAME_AFTER)).await {
                return answer;
            }
            self.name(&object);
            match select(&mut operation, self.store.pause(GIVE_UP_AFTER - NAME_AFTER)).await {
                Either::Left((answer, _)) => return answer,
                Either::Right(_) if self.then == Then::Wait => return operation.await,
                Either::Right(_) => self.silent.lock().insert(object.clone(), Then::GiveUp),
            };
        }
        Err(StoreError::Unknown(format!("{object} has been silent for {} s", GIVE_UP_AFTER.as_secs())))
    }

    fn name(&self, object: &str) {
        let (pool, mut silent) = (&self.pool, self.silent.lock());
        if silent.len() < MOST_NAMED && !silent.contains_key(object) {
            silent.insert(object.to_owned(), Then::Wait);
            eprintln!(
                "rankfs: {pool} has given no answer for {object} in {} s. On Ceph, `ceph osd map {pool} {object}` names its \
                 PG. If `ceph pg PG list_unfound` has it, and no OSD with a good copy can be brought back, give it up with \
                 `ceph pg PG mark_unfound_lost delete`, and run `rankfs repair`",
                NAME_AFTER.as_secs()
            );
        }
    }
}
