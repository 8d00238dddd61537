//! Waiting until the requests that the kernel has queued have reached their operations.
//!
//! The kernel hands requests out in order, but to several threads. One of those may be preempted with a request in hand, so
//! that a later request arrives first. Only `/proc` tells such a thread from one that is still waiting for a request.

use std::{
    sync::{
        OnceLock,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    time::Duration,
};

use tokio::time::sleep;

use super::Readers;
use crate::callers::{self, Known, LOOK_AGAIN_AFTER};

/// How the FUSE library's names for its threads begin.
const THREAD_NAME: &str = "fuser-";
const LOOK_EVERY: Duration = Duration::from_millis(1);
/// For a queue that is never empty. It is more than a machine's threads and the kernel's background requests can put there.
const LONGEST_QUEUE: u64 = 1 << 18;

pub(super) struct Arrivals {
    /// By each reader's index, which it gets after its first request.
    progress: Vec<Progress>,
}

#[derive(Default)]
#[repr(align(64))]
struct Progress {
    thread: OnceLock<u32>,
    /// It is odd while the reader is between two requests.
    steps: AtomicU64,
}

/// For as long as a reader has no request in hand.
pub(super) struct Rest<'a>(&'a Progress);

impl Arrivals {
    pub fn new(readers: usize) -> Arrivals {
        Arrivals { progress: (0..readers).map(|_| Progress::default()).collect() }
    }

    pub fn rest(&self, index: usize) -> Rest<'_> {
        let own = &self.progress[index];
        own.thread.get_or_init(|| rustix::thread::gettid().as_raw_pid() as u32);
        own.steps.fetch_add(1, SeqCst);
        Rest(own)
    }

    fn steps_of(&self, thread: u32) -> u64 {
        self.progress.iter().find(|it| it.thread.get() == Some(&thread)).map_or(0, |it| it.steps.load(SeqCst))
    }

    fn requests(&self) -> u64 {
        self.progress.iter().map(|it| it.steps.load(SeqCst) / 2).sum()
    }

    /// All the process's, until each reader has had a request.
    async fn threads(&self) -> Vec<u32> {
        loop {
            let known: Option<_> = self.progress.iter().map(|it| it.thread.get().copied()).collect();
            match known.map_or_else(|| callers::threads(std::process::id()), Ok) {
                Ok(threads) => return threads,
                Err(_) => sleep(LOOK_AGAIN_AFTER).await,
            }
        }
    }
}

impl Drop for Rest<'_> {
    fn drop(&mut self) {
        self.0.steps.fetch_add(1, SeqCst);
    }
}

impl Readers {
    /// Afterwards the operation of each request that was queued before the call has been polled.
    pub async fn until_requests_have_arrived(&self) {
        let (arrivals, before) = (&self.arrivals, self.arrivals.requests());
        while self.has_request() && !self.has_ended() && arrivals.requests() < before + LONGEST_QUEUE {
            sleep(LOOK_EVERY).await;
        }
        for thread in arrivals.threads().await {
            let steps = arrivals.steps_of(thread);
            while steps % 2 == 0 && arrivals.steps_of(thread) == steps && has_no_request(thread) != Ok(true) {
                sleep(LOOK_EVERY).await;
            }
        }
    }
}

/// Whether it is no reader, has ended, or sleeps in `read` until a request comes.
fn has_no_request(thread: u32) -> Known<bool> {
    if !callers::read(thread, "comm")?.starts_with(THREAD_NAME) {
        return Ok(true);
    }
    let call = match callers::read(thread, "syscall") {
        // A process that may not dump core cannot see its own calls, and must go by the sleep alone.
        Err(callers::Unknown::Hidden) => String::new(),
        call => call?,
    };
    let reads = call.is_empty() || call.split(' ').next() == Some(&libc::SYS_read.to_string());
    Ok(reads && matches!(callers::Activity::of(thread)?, callers::Activity::Idle))
}
