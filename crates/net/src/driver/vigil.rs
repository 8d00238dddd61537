//! Keeps a thread awake for a moment when it runs out of work, if more has lately come that soon.
//! Sleeping and being woken costs as much CPU time as the wait, and several times the latency.

use std::{
    cell::Cell,
    sync::Arc,
    time::{Duration, Instant},
};

use tokio::{runtime::Builder, sync::Notify, task::yield_now};

const VIGIL: Duration = Duration::from_micros(50);
/// Longer than the vigil, because a thread that slept sees its wait lengthened by the waking.
const SHORT_WAIT: Duration = Duration::from_micros(100);
/// A short wait earns one credit, and a long one costs this many. A thread watches with half the most.
const LONG_WAIT_COST: u8 = 4;
const MAX_CREDIT: u8 = 16;

thread_local! {
    static IDLE_SINCE: Cell<Option<Instant>> = const { Cell::new(None) };
    static CREDIT: Cell<u8> = const { Cell::new(0) };
}

/// Says that a socket has had something for this thread.
pub fn note_arrival() {
    if let Some(since) = IDLE_SINCE.take() {
        let short = since.elapsed() < SHORT_WAIT;
        let credit = if short { CREDIT.get() + 1 } else { CREDIT.get().saturating_sub(LONG_WAIT_COST) };
        CREDIT.set(credit.min(MAX_CREDIT));
    }
}

/// For a runtime of one thread. Returns a task to spawn on it.
pub fn keep(builder: &mut Builder) -> impl Future<Output = ()> + use<> {
    let bell = Arc::new(Notify::new());
    let ring = bell.clone();
    builder.on_thread_park(move || {
        if IDLE_SINCE.get().is_none() {
            IDLE_SINCE.set(Some(Instant::now()));
            if CREDIT.get() >= MAX_CREDIT / 2 {
                ring.notify_one();
            }
        }
    });
    async move {
        loop {
            bell.notified().await;
            // Each yield makes the runtime look at its sockets without blocking.
            while IDLE_SINCE.get().is_some_and(|since| since.elapsed() < VIGIL) {
                yield_now().await;
            }
        }
    }
}
