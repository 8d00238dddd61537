//! What operations need to know of the threads that read requests.

use std::time::Duration;

use rankfs_fuse::{Readers, leave_core};

const LOOK_EVERY: Duration = Duration::from_millis(1);

/// Runs work that may block on a thread that serves no requests.
#[allow(clippy::disallowed_methods, reason = "this is the replacement")]
pub fn spawn_blocking<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> tokio::task::JoinHandle<T> {
    leave_core();
    tokio::task::spawn_blocking(work)
}

/// Afterwards the operation of each request that was queued before the call has been polled.
pub async fn until_requests_have_arrived(readers: &Readers) {
    let mut arrivals = readers.arrivals();
    while !arrivals.have_all_arrived() {
        tokio::time::sleep(LOOK_EVERY).await;
    }
}
