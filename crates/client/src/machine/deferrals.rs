//! The requests that a rank had no room for. They stay open, and are sent again after a pause.

use std::{mem, time::Duration};

use rankfs_proto::{Instant, mark, session::Deferred};

use super::env::{Env, backoff};

const FIRST_PAUSE: Duration = Duration::from_millis(10);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Deferrals {
    requests: Vec<Deferred>,
    due: Instant,
    /// How many times in a row the rank has had no room.
    rounds: u32,
}

impl Deferrals {
    pub fn add(&mut self, request: Deferred, env: &mut Env) {
        mark!("client: a rank had no room for a request");
        if self.requests.is_empty() {
            self.rounds = if env.now < self.due + LONGEST_PAUSE { self.rounds.saturating_add(1) } else { 0 };
            self.due = env.now + env.jitter(backoff(FIRST_PAUSE, self.rounds, LONGEST_PAUSE));
            env.wake_by(self.due);
        }
        self.requests.push(request);
    }

    pub fn is_empty(&self) -> bool {
        self.requests.is_empty()
    }

    /// The rank has answered something, so it is making room.
    pub fn note_progress(&mut self) {
        self.rounds = 0;
    }

    pub fn take_due(&mut self, env: &mut Env) -> Vec<Deferred> {
        if !self.requests.is_empty() && env.is_due(self.due) {
            mem::take(&mut self.requests)
        } else {
            Vec::new()
        }
    }
}
