//! Ending librados's threads before `exit` destroys what they use.
//!
//! Exit handlers run in the reverse of the order in which they were registered. Ours is registered after each
//! connection is made, so it runs before those of librados and OpenSSL.
//!
//! Nothing guards a connection that is still being made. So a library [says](begin_exit) when `exit` begins, and librados is
//! never started after that.

use std::{
    io,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread,
    time::{Duration, Instant},
};

use super::{
    cluster::Cluster,
    ffi::{Api, Handle},
};
use crate::{
    PerProcess,
    locks::{Mutex, RwLock, RwLockReadGuard},
};

/// A call to silent monitors blocks for longer. Then the process ends with librados still running.
const PATIENCE: Duration = Duration::from_secs(5);
/// An attempt to reach silent monitors takes 10 s.
const PATIENCE_WITH_AN_ATTEMPT: Duration = Duration::from_secs(15);

/// Whether the process is exiting. Each use of a pool's connection holds it for reading.
static EXITING: PerProcess<RwLock<bool>> = PerProcess::new(RwLock::default);
static MAY_EXIT_ANY_TIME: AtomicBool = AtomicBool::new(false);
static CONNECTED: PerProcess<Mutex<Vec<Connected>>> = PerProcess::new(Mutex::default);

struct Connected {
    api: &'static Api,
    handle: Handle,
}

// SAFETY: a connected handle may be used from any thread.
unsafe impl Send for Connected {}

pub fn shut_down_at_exit(cluster: &Cluster) {
    CONNECTED.get().lock().push(Connected { api: cluster.api, handle: cluster.handle });
    // SAFETY: the handler is a function of this library, and runs before it is unloaded.
    unsafe { libc::atexit(shut_down) };
}

/// For a connection that is shut down before then.
pub fn forget(cluster: &Cluster) {
    CONNECTED.get().lock().retain(|it| it.handle != cluster.handle);
}

/// Keeps the connections up for as long as it is held.
pub fn stay() -> io::Result<RwLockReadGuard<'static, bool>> {
    Some(EXITING.get().read())
        .filter(|exiting| !**exiting)
        .ok_or_else(|| io::Error::other("the process is exiting"))
}

/// Whether only the [helper](super::exit_helper) can reach Ceph. If that fails too, trying again could keep the process from ending.
pub fn has_shut_down() -> bool {
    *EXITING.get().read()
}

/// For a library, whose host may call `exit` on any thread.
pub fn expect_any_exit() {
    MAY_EXIT_ANY_TIME.store(true, Relaxed);
}

/// Has `exit` wait for the attempt to connect, before it destroys what librados has made so far.
pub fn guard_attempt() {
    extern "C" fn handler() {
        begin_exit();
    }
    if MAY_EXIT_ANY_TIME.load(Relaxed) {
        // SAFETY: the handler is a function of this library, and runs before it is unloaded.
        unsafe { libc::atexit(handler) };
    }
}

/// Waits for a first connection that is being made. If there is still none, only the helper reaches Ceph from now on.
pub fn begin_exit() {
    within(PATIENCE_WITH_AN_ATTEMPT, || {
        let mut exiting = EXITING.get().try_write();
        let is_connected = !CONNECTED.get().try_lock()?.is_empty();
        is_connected.then_some(()).or_else(|| exiting.as_mut().map(|exiting| **exiting = true))
    });
}

/// It polls, since a writer that queued would stop a reader that takes its lock a second time.
fn within<T>(patience: Duration, attempt: impl Fn() -> Option<T>) -> Option<T> {
    let began = Instant::now();
    loop {
        let outcome = attempt();
        if outcome.is_some() || began.elapsed() > patience {
            return outcome;
        }
        thread::sleep(Duration::from_millis(1));
    }
}

extern "C" fn shut_down() {
    if within(PATIENCE, || CONNECTED.get().try_lock()).is_some_and(|connected| !connected.is_empty())
        && let Some(mut exiting) = within(PATIENCE, || EXITING.get().try_write())
    {
        *exiting = true;
        drop(exiting);
        // SAFETY: nobody is using them, and `stay` now lets nobody begin.
        CONNECTED.get().lock().drain(..).for_each(|it| unsafe { (it.api.shutdown)(it.handle) });
        // A later exit handler may wait for one of those.
        super::pool::end_operations();
    }
}
