//! How many threads read the kernel's requests, and whether they sleep.
//!
//! The kernel gives each request to the reader that has slept longest, which must then be woken. So the readers
//! that are not needed rest here, out of its sight, and the last one watches for the next request.

use std::{
    io,
    os::fd::{AsFd, OwnedFd},
    sync::atomic::{AtomicU32, AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use parking_lot::{Condvar, Mutex};
use rankfs_net::Spinner;
use rustix::event::{PollFd, PollFlags, Timespec, poll};

/// Enough for a program to wake, and to make its next call.
const LONGEST_SPIN: Duration = Duration::from_micros(150);
/// Another reader is called when more than this many requests in a row have found the next one waiting.
const BACKLOG: u32 = 3;
/// Only by reading does a thread learn that the mount has ended.
const LONGEST_REST: Duration = Duration::from_millis(100);

pub struct Readers {
    device: OwnedFd,
    on_duty: AtomicUsize,
    backlog: AtomicU32,
    spinner: Spinner,
    bench: Mutex<()>,
    called: Condvar,
}

impl Readers {
    pub fn new(device: impl AsFd, count: usize) -> io::Result<Readers> {
        Ok(Readers {
            device: device.as_fd().try_clone_to_owned()?,
            on_duty: count.into(),
            backlog: 0.into(),
            spinner: Spinner::new(LONGEST_SPIN),
            bench: Mutex::new(()),
            called: Condvar::new(),
        })
    }

    /// For a reader that has dealt with a request. It returns when that reader should read another.
    pub fn pause(&self) {
        if self.has_request() {
            if self.backlog.fetch_add(1, Relaxed) >= BACKLOG {
                self.backlog.store(0, Relaxed);
                self.called.notify_one();
            }
            return;
        }
        self.backlog.store(0, Relaxed);
        if self.on_duty.fetch_update(Relaxed, Relaxed, |count| (count > 1).then(|| count - 1)).is_ok() {
            self.called.wait_for(&mut self.bench.lock(), LONGEST_REST);
            self.on_duty.fetch_add(1, Relaxed);
        } else {
            self.spinner.spin(|| self.has_request().then_some(()));
        }
    }

    /// An error counts too, so that the reader goes and finds it.
    fn has_request(&self) -> bool {
        poll(&mut [PollFd::new(&self.device, PollFlags::IN)], Some(&Timespec::default())) != Ok(0)
    }
}
