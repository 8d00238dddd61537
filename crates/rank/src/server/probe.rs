//! Tells a server that is cut off from the store from a store that has stalled.
//!
//! The journal cannot: one lost disk stalls some journals and not others, and no successor would fare
//! better. So every server asks after one and the same object, and the monitors compare the reports.

use std::time::Duration;

use rankfs_proto::{
    Instant,
    control::{MAP_OBJECT, Reach},
    machine::{Effect, Job},
};
use rankfs_store::{SharedStore, StoreError};

use super::{Done, Out, ServerDone};

const PROBE_EVERY: Duration = Duration::from_millis(500);
const MAX_UNANSWERED: u32 = 16;
const FALTERING_AFTER: Duration = Duration::from_millis(1500);
const LOST_AFTER: Duration = Duration::from_secs(4);
/// Long enough for every server to notice that a stall has ended.
const STEADY_AFTER: Duration = Duration::from_secs(3);

pub struct Probe {
    store: SharedStore,
    next: Instant,
    unanswered: u32,
    /// The first and the last of the latest unbroken run of answers.
    run: Option<(Instant, Instant)>,
}

impl Probe {
    pub fn new(store: SharedStore) -> Probe {
        Probe { store, next: Instant(0), unanswered: 0, run: None }
    }

    pub fn poll(&mut self, now: Instant, out: &mut Out) {
        if now >= self.next && self.unanswered < MAX_UNANSWERED {
            self.next = now + PROBE_EVERY;
            self.unanswered += 1;
            let job = Job::light(self.store.guard(MAP_OBJECT));
            let answered = |result| !matches!(result, Err(StoreError::Unknown(_)));
            out.push(Effect::Run(job.map(move |result| ServerDone(Done::Probe(answered(result))))));
        }
    }

    pub fn finish(&mut self, now: Instant, answered: bool) {
        self.unanswered -= 1;
        if answered {
            let unbroken = self.run.filter(|(_, last)| now - *last < FALTERING_AFTER);
            self.run = Some((unbroken.map_or(now, |(first, _)| first), now));
        }
    }

    fn silence(&self, now: Instant) -> Duration {
        now - self.run.map_or(Instant(0), |(_, last)| last)
    }

    pub fn reach(&self, now: Instant) -> Reach {
        match self.run {
            _ if self.silence(now) >= LOST_AFTER => Reach::Lost,
            Some((first, last)) if now - last < FALTERING_AFTER => {
                if last - first >= STEADY_AFTER {
                    Reach::Steady
                } else {
                    Reach::Recovering
                }
            }
            _ => Reach::Faltering,
        }
    }

    pub fn trouble(&self, now: Instant) -> Option<String> {
        let silence = self.silence(now);
        (silence >= FALTERING_AFTER)
            .then(|| format!("the object store has not answered for {} s", silence.as_secs()))
    }
}
