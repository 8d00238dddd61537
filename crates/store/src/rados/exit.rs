//! Ending librados's threads before `exit` destroys what they use.
//!
//! Exit handlers run in the reverse of the order in which they were registered. Ours is registered after each
//! connection is made, so it runs before those of librados and OpenSSL.

use std::{io, process, time::Duration};

use parking_lot::{Mutex, RwLock, RwLockReadGuard};

use super::cluster::Cluster;

/// A call to silent monitors blocks for longer. Then the process ends with librados still running.
const PATIENCE: Duration = Duration::from_secs(5);

/// Whether the process is exiting. Each use of a pool's connection holds it for reading.
static EXITING: RwLock<bool> = RwLock::new(false);
/// With the process that made each, for a forked child has none of the threads.
static CONNECTED: Mutex<Vec<(u32, &'static Cluster)>> = Mutex::new(Vec::new());

pub fn shut_down_at_exit(cluster: &'static Cluster) {
    CONNECTED.lock().push((process::id(), cluster));
    // SAFETY: the handler is a function of this library, and runs before it is unloaded.
    unsafe { libc::atexit(shut_down) };
}

/// Keeps the connections up for as long as it is held.
pub fn stay() -> io::Result<RwLockReadGuard<'static, bool>> {
    Some(EXITING.read_recursive())
        .filter(|exiting| !**exiting)
        .ok_or_else(|| io::Error::other("the process is exiting"))
}

extern "C" fn shut_down() {
    let Some(mut connected) = CONNECTED.try_lock_for(PATIENCE) else { return };
    connected.retain(|(maker, _)| *maker == process::id());
    if !connected.is_empty()
        && let Some(mut exiting) = EXITING.try_write_for(PATIENCE)
    {
        *exiting = true;
        drop(exiting);
        // SAFETY: nobody is using them, and `stay` now lets nobody begin.
        connected.drain(..).for_each(|(_, cluster)| unsafe { (cluster.api.shutdown)(cluster.handle) });
    }
}
