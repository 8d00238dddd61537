//! Whether a silent client may only be waiting in a queue on its way to this rank.
//!
//! The rank sees only a queue's front: clients that are heard after a long silence. Their silence bounds the queue's length,
//! so nodes that merely stutter do not shield one that has been silent for much longer.

use std::{collections::VecDeque, time::Duration};

use rankfs_proto::{Instant, time::RENEW_EVERY};

/// A client that is heard after this much silence may have been waiting in a queue, with others behind it.
pub const STRAGGLING: Duration = Duration::from_secs(10);
/// Those get this long to follow it.
const AFTER_STRAGGLER: Duration = RENEW_EVERY;
/// No queue is quite fair, so they may have waited this many times as long.
const UNFAIRNESS: u32 = 2;

/// When each was heard and after how much silence, but for those that a later one has outdone.
#[derive(Default)]
pub struct Stragglers(VecDeque<(Instant, Duration)>);

impl Stragglers {
    pub fn note(&mut self, now: Instant, silence: Duration) {
        self.0.retain(|&(heard, longer)| now - heard < AFTER_STRAGGLER && longer > silence);
        self.0.push_back((now, silence));
    }

    /// Anybody may have been waiting.
    pub fn note_outage(&mut self, now: Instant) {
        self.note(now, Duration::MAX);
    }

    pub fn may_hide(&self, now: Instant, silence: Duration) -> bool {
        let longest = self.0.iter().find(|&&(heard, _)| now - heard < AFTER_STRAGGLER);
        longest.is_some_and(|&(_, longest)| silence <= longest.saturating_mul(UNFAIRNESS))
    }
}

#[test]
fn a_straggler_shields_only_those_that_have_been_silent_for_about_as_long() {
    let (seconds, mut stragglers) = (Duration::from_secs, Stragglers::default());
    let at = |second| Instant(0) + seconds(second);
    stragglers.note(at(100), seconds(40));
    stragglers.note(at(102), seconds(11));
    let hides = |now, silence| stragglers.may_hide(at(now), seconds(silence));
    assert!(hides(102, 80) && hides(104, 22));
    assert!(!hides(102, 81) && !hides(104, 45) && !hides(105, 1));
}
