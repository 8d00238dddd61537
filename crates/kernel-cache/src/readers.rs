//! What operations need to know of the threads that read requests.

use std::time::Duration;

use rankfs_fuse::Readers;

use crate::{callers, chores::Chore};

const LOOK_EVERY: Duration = Duration::from_millis(1);

/// Runs work that may block on a thread that serves no requests. It is a [`Chore`].
pub fn spawn_blocking<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> tokio::task::JoinHandle<T> {
    let chore = Chore::begin();
    callers::spawn_blocking(move || (work(), drop(chore)).0)
}

/// Afterwards the operation of each request that was queued before the call has been polled.
pub async fn until_requests_have_arrived(readers: &Readers) {
    let mut arrivals = readers.arrivals();
    while !arrivals.have_all_arrived() {
        tokio::time::sleep(LOOK_EVERY).await;
    }
}
