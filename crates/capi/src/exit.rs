//! Saying goodbye for a program that exits without `rankfs_disconnect`.
//!
//! The ranks would otherwise take it for a node that may only be cut off. Its locks would last, and every census would wait for it.

use std::{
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

/// This runs after the program's own exit handlers and static destructors, which may still use their clients.
#[used]
#[unsafe(link_section = ".fini_array")]
static AT_EXIT: extern "C" fn() = say_goodbye;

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

extern "C" fn say_goodbye() {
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
