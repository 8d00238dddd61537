//! What a reader is doing, for other threads to see.

use std::sync::atomic::{
    AtomicU64,
    Ordering::{Acquire, Relaxed, Release},
};

use crate::{Request, RequestId, session::Server};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    /// It has no request.
    Resting = 0,
    /// From just before it looks for a request, until the file system has returned from it. It may hold locks.
    Working = 1,
    /// It has nothing left to do but to write one answer, and may have done so.
    Sending = 2,
}

/// A phase, and the count of the rounds that the reader has begun.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Step(u64);

impl Step {
    pub fn phase(self) -> Phase {
        [Phase::Resting, Phase::Working, Phase::Sending][self.0 as usize % 4]
    }

    pub fn round(self) -> u64 {
        self.0 / 4
    }
}

/// Only its own reader writes to it.
#[derive(Default)]
pub struct Progress {
    step: AtomicU64,
    /// The last of those that it has in hand, or else 0.
    request: AtomicU64,
    requests: AtomicU64,
}

impl Progress {
    /// Comes before each look for a request. Whoever learns through the kernel that the request is gone sees this too.
    pub fn begin_round(&self) {
        self.request.store(0, Relaxed);
        self.step.store((self.step().round() + 1) * 4 + Phase::Working as u64, Release);
    }

    pub fn enter(&self, phase: Phase) {
        self.step.store(self.step().round() * 4 + phase as u64, Release);
    }

    /// For all the requests that the reader has in hand.
    pub fn serve_all(&self, server: &Server, requests: &[Option<Request>]) {
        let mut requests = requests.iter().flatten().peekable();
        // If that one is still open, a caller is waiting for this reader.
        requests.clone().last().inspect(|last| self.request.store(last.request_id().0, Relaxed));
        while let Some(request) = requests.next() {
            self.requests.store(self.requests() + 1, Relaxed);
            if let Some(answer) = server.serve(request) {
                if requests.peek().is_none() {
                    self.enter(Phase::Sending);
                }
                server.connection.answer(request.request_id(), answer);
            }
        }
    }

    pub fn step(&self) -> Step {
        Step(self.step.load(Acquire))
    }

    pub fn request(&self) -> Option<RequestId> {
        Some(self.request.load(Relaxed)).filter(|&id| id != 0).map(RequestId)
    }

    pub fn requests(&self) -> u64 {
        self.requests.load(Relaxed)
    }
}
