//! Waiting until the requests that the kernel has queued have reached the file system.
//!
//! The kernel hands requests out in order, but to several threads. One of those may be preempted with a request in hand, so
//! that a later request arrives first.

use super::{
    Readers,
    progress::{Phase, Progress},
};

/// For a queue that is never empty. It is more than a machine's threads and the kernel's background requests can put there.
const LONGEST_QUEUE: u64 = 1 << 18;
/// A poller may pass its request to one that has been looked at already. It does so before its round ends, and a request is
/// passed only once. So a second look at every reader finds it.
const LOOKS: u32 = 2;

pub struct Arrivals<'a> {
    readers: &'a Readers,
    /// While the queue may still have such a request: by how many requests it must have been read.
    read_by: Option<u64>,
    looks_left: u32,
    /// The readers that were working at the last look, and in which round.
    working: Vec<(&'a Progress, u64)>,
}

impl Readers {
    /// Of all the requests that the kernel has queued by now.
    pub fn arrivals(&self) -> Arrivals<'_> {
        Arrivals { read_by: Some(self.requests() + LONGEST_QUEUE), ..self.requests_in_hand() }
    }

    /// Of those that have been read by now.
    pub fn requests_in_hand(&self) -> Arrivals<'_> {
        Arrivals { readers: self, read_by: None, looks_left: LOOKS, working: Vec::new() }
    }
}

impl Arrivals<'_> {
    /// Whether the file system has returned from each of them. It never blocks. Ask again a moment later until it says so.
    pub fn have_all_arrived(&mut self) -> bool {
        let readers = self.readers;
        self.read_by.take_if(|&mut by| !readers.connection.has_request() || readers.requests() >= by);
        if self.read_by.is_some() {
            return false;
        }
        let round_of_work = |progress: &Progress| {
            let step = progress.step();
            (step.phase() == Phase::Working).then_some(step.round())
        };
        loop {
            self.working.retain(|&(progress, round)| round_of_work(progress) == Some(round));
            if !self.working.is_empty() || self.looks_left == 0 {
                return self.working.is_empty();
            }
            self.looks_left -= 1;
            self.working.extend(readers.progress().filter_map(|it| Some((it, round_of_work(it)?))));
        }
    }
}
