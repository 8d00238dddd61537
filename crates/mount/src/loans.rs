//! Lets the kernel cache the names of busy directories, and tells the client when it has forgotten them.
//!
//! The kernel is never told to forget: expiring a name takes its directory's lock, which a local call
//! may hold while it waits for this very revoke, and a new epoch detaches mounts and breaks `getcwd`.
//! So names are lent for a short time, and a revoke waits that out.
//!
//! The kernel counts that time from when it takes the reply in, which no one can bound: a mount that is
//! paused just before it replies leaves a stale name for that long. Hence this is only an option.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use rankfs_client::Client;
use rankfs_proto::{Entry, Handle};
use rustc_hash::FxHashMap;
use tokio::sync::Notify;

pub const LENT_FOR: Duration = Duration::from_millis(20);
/// The kernel counts in ticks of up to 10 ms, and rounds up.
const TICKS: Duration = Duration::from_millis(20);
/// The time starts when the asking thread runs again. If it makes no further call, assume this.
const RUNS_WITHIN: Duration = Duration::from_secs(1);

/// The threads that have been lent a name, and have not been heard from since.
#[derive(Default)]
pub struct Loans(Arc<Mutex<FxHashMap<u32, Arc<Notify>>>>);

impl Loans {
    pub fn lend(&self, client: &Client, pid: u32, dir: Handle, name: &[u8], entry: Entry) -> bool {
        let Some(loan) = client.lend(dir, name, entry, 2 * RUNS_WITHIN) else { return false };
        let (client, threads, heard) = (client.clone(), self.0.clone(), Arc::new(Notify::new()));
        threads.lock().insert(pid, heard.clone());
        tokio::spawn(async move {
            if tokio::time::timeout(RUNS_WITHIN, heard.notified()).await.is_err() {
                threads.lock().retain(|_, waiting| !Arc::ptr_eq(waiting, &heard));
            }
            tokio::time::sleep(LENT_FOR + TICKS).await;
            client.repay(loan);
        });
        true
    }

    pub fn heard_from(&self, pid: u32) {
        if let Some(heard) = self.0.lock().remove(&pid) {
            heard.notify_one();
        }
    }
}
