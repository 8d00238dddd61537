//! How well something answers that a server keeps asking: an object in the store, or another server.

use std::time::Duration;

use rankfs_proto::{
    Instant,
    control::{BEACON_EVERY, Reach},
};

/// A server's two clocks. Its own pause is no proof that anything was silent, and none that it went on answering.
#[derive(Clone, Copy, Default)]
pub struct Clocks {
    pub real: Instant,
    /// Time that passed while the process ran.
    pub awake: Instant,
}

impl Clocks {
    pub fn advance(&mut self, now: Instant) {
        self.awake = self.awake + (now - self.real).min(BEACON_EVERY * 2);
        self.real = now;
    }
}

/// How long each verdict takes.
pub struct Patience {
    pub faltering: Duration,
    pub lost: Duration,
    /// Long enough for every other server to notice that an outage has ended.
    pub steady: Duration,
}

pub struct Answers {
    patience: &'static Patience,
    /// On the clock that skips pauses.
    silent_since: Instant,
    /// The first and the last of the latest unbroken run of answers, on the real clock.
    run: Option<(Instant, Instant)>,
}

impl Answers {
    pub fn new(now: Clocks, patience: &'static Patience) -> Answers {
        Answers { patience, silent_since: now.awake, run: None }
    }

    pub fn hear(&mut self, now: Clocks) {
        let first = self.unbroken_run(now).map_or(now.real, |(first, _)| first);
        (self.run, self.silent_since) = (Some((first, now.real)), now.awake);
    }

    pub fn silence(&self, now: Clocks) -> Duration {
        now.awake - self.silent_since
    }

    fn unbroken_run(&self, now: Clocks) -> Option<(Instant, Instant)> {
        self.run.filter(|(_, last)| now.real - *last < self.patience.faltering)
    }

    pub fn reach(&self, now: Clocks) -> Reach {
        match self.unbroken_run(now) {
            Some((first, last)) if last - first >= self.patience.steady => Reach::Steady,
            Some(_) => Reach::Recovering,
            // Only a pause has broken the run.
            None if self.run.is_some() && self.silence(now) < self.patience.faltering => Reach::Recovering,
            None if self.silence(now) >= self.patience.lost => Reach::Lost,
            None => Reach::Faltering,
        }
    }
}
