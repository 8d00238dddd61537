//! Saying goodbye for a program that exits without `rankfs_disconnect`.
//!
//! The ranks would otherwise take it for a node that may only be cut off. Its locks would last, and every census would wait for it.

use std::{
    ffi::{c_int, c_void},
    ptr,
    sync::{OnceLock, mpsc},
    thread,
    time::Duration,
};

use futures::future::join_all;
use rankfs_client::{Client, file::Files};
use rankfs_net::{PerProcess, locks::Mutex};
use slab::Slab;

use crate::threads;

/// During an outage the program ends all the same, and is evicted later.
const PATIENCE: Duration = Duration::from_secs(2);

static CLIENTS: PerProcess<Mutex<Slab<(Client, Files)>>> = PerProcess::new(Mutex::default);
/// The process, and its thread that called `exit`.
static EXITING: OnceLock<(u32, libc::pthread_t)> = OnceLock::new();

// The goodbye must be the last thing that `exit` does, since whatever comes before may still use a client: the program's
// handlers, then each library's destructors, and then the flush of a stream that writes through us.
#[used]
#[unsafe(link_section = ".fini_array")]
static AT_EXIT: extern "C" fn() = queue_goodbye;

// `exit` first ends its own thread's variables, which is the only sign of it that comes before the handlers of librados.
#[used]
#[unsafe(link_section = ".init_array")]
static AT_LOAD: extern "C" fn() = watch_for_exit;

thread_local! {
    static WATCH: Watch = const { Watch };
}

unsafe extern "C" {
    /// Unlike `atexit`, it does not tie the handler to this library, whose own destructors would run it at once.
    fn on_exit(handler: extern "C" fn(c_int, *mut c_void), argument: *mut c_void) -> c_int;
    /// In glibc this is the flush that `exit` ends with. `fflush(NULL)` would wait for a thread that is reading a stream.
    fn fcloseall() -> c_int;
}

/// Keeps a client on the list for as long as it lives.
pub struct Listing(usize);

impl Listing {
    pub fn new(client: &Client, files: &Files) -> Listing {
        Listing(CLIENTS.get().lock().insert((client.clone(), files.clone())))
    }
}

impl Drop for Listing {
    fn drop(&mut self) {
        let listed = CLIENTS.get().lock().try_remove(self.0);
        drop(listed);
    }
}

struct Watch;

impl Drop for Watch {
    /// Any other thread's variables also end when only that thread does.
    fn drop(&mut self) {
        // SAFETY: it has no conditions.
        if unsafe { libc::gettid() } as u32 == std::process::id() {
            rankfs_store::begin_exit();
        }
    }
}

/// For each thread that uses the library, since any may be the main one, or become that by a `fork`.
pub extern "C" fn watch_for_exit() {
    rankfs_store::expect_any_exit();
    _ = WATCH.try_with(|_| ());
}

extern "C" fn queue_goodbye() {
    if !CLIENTS.get().lock().is_empty() {
        // SAFETY: a library that has clients has threads too, and so is never unloaded.
        unsafe { on_exit(say_goodbye, ptr::null_mut()) };
    }
}

extern "C" fn say_goodbye(_status: c_int, _: *mut c_void) {
    // The flush holds stdio's list of streams, which the start of librados would wait for.
    rankfs_store::begin_exit();
    // SAFETY: `exit` would do the same next.
    unsafe { fcloseall() };
    let clients: Vec<_> = CLIENTS.get().lock().iter().map(|(_, listed)| listed.clone()).collect();
    if clients.is_empty() {
        return;
    }
    _ = EXITING.set((std::process::id(), this_thread()));
    let (done, has_ended) = mpsc::channel();
    threads::spawn(async move {
        let leave = async |(client, files): (Client, Files)| {
            files.send_last_reads().await;
            client.close().await
        };
        _ = done.send(join_all(clients.into_iter().map(leave)).await);
    });
    _ = has_ended.recv_timeout(PATIENCE);
}

/// For a call that has failed. If the goodbye may be why, another thread must not act on that, and so waits for the end.
pub fn hold_if_exiting() {
    while EXITING.get().is_some_and(|&(process, it)| process == std::process::id() && it != this_thread()) {
        thread::sleep(PATIENCE);
    }
}

fn this_thread() -> libc::pthread_t {
    // SAFETY: it has no conditions, and works when the thread's own variables are gone.
    unsafe { libc::pthread_self() }
}
