//! How steadily a server runs, by the share of its recent past that it has lost.
//!
//! A machine that swaps, or is throttled or starved, may never be silent for long enough to count as dead, and yet do a few
//! percent of its work. Each beacon says how long the process has stood still. Beacons also come from the thread that serves
//! requests, so a late one shows a time in which nobody was served, even if the rest of the process ran.

use std::{collections::VecDeque, ops::Range, time::Duration};

use rankfs_proto::control::BEACON_EVERY;
use serde::{Deserialize, Serialize};

/// A gap between two beacons shows that the second was late if it is this long.
pub const LATE: Duration = Duration::from_millis(350);
/// A server is judged by this much of its past. So one that all but stops is found out in half of it.
pub const WINDOW: Duration = Duration::from_secs(8);
/// No gap counts for more, so that a limp takes at least three. Fewer are pauses, which may well be over.
const LONGEST_LOSS: Duration = Duration::from_millis(1500);
/// This much of its past shows whether its trouble goes on.
const JUST_NOW: Duration = Duration::from_secs(1);
/// A holder that is punctual for this long has shown that the rank alone is not too much for it.
const PROOF: Duration = Duration::from_secs(3);
/// A server lags if so many of its beacons were late within this time, though its process ran. One pause of the monitor's
/// own makes too few. The time is long because overload comes in waves, which reach each holder at another moment.
const LAG: (usize, Duration) = (3, Duration::from_secs(30));

/// The better comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Pace {
    /// It has lost less than one late beacon stands for.
    Punctual,
    Uneven,
    /// It has lost a quarter of its time, or half of its last second.
    Stuttering,
    /// It has lost half.
    Limping,
    /// It once held its rank with ease, and now loses nine tenths. No quota that a server could live on explains that.
    Collapsed,
}

/// What a server lost in one gap between beacons.
#[derive(Clone, Copy)]
struct Loss {
    ended: Duration,
    /// Its whole process stood still for this long.
    stalled: Duration,
    /// That, or the whole gap if it was late for some other reason.
    total: Duration,
}

/// All times are on the watch's listening clock.
#[derive(Default)]
pub struct Gaps {
    /// Those in the window in which time was lost.
    lossy: VecDeque<Loss>,
    /// When the recent late ones ended that no stall explains.
    unexplained: VecDeque<Duration>,
    last_beacon: Duration,
    /// Since when it has served a rank.
    serves_since: Duration,
    /// Since when it has served a rank, and lost most of no gap.
    serves_punctually_since: Duration,
    has_carried_its_load: bool,
    /// What the server last said that it had stood still in all, and the part of that which no gap accounts for yet. It
    /// may notice a pause only just after the beacon that follows it.
    stood_still: (Duration, Duration),
}

impl Gaps {
    /// Takes the time between two beacons, whether the server had an active rank then, and the second's count of stalls.
    pub fn note(&mut self, gap: Range<Duration>, serves: bool, stood_still: Duration) {
        let ((before, left_over), now, length) = (self.stood_still, gap.end, gap.end - gap.start);
        let stalled = stood_still.saturating_sub(before).saturating_add(left_over);
        self.stood_still = (stood_still.max(before), stalled.saturating_sub(length).min(LATE));
        let is_unexplained = length >= LATE && stalled < (length - BEACON_EVERY) / 2;
        let lost = if is_unexplained { length } else { stalled.min(length) };
        self.last_beacon = now;
        self.lossy.retain(|loss| now - loss.ended < WINDOW);
        if !lost.is_zero() {
            self.lossy.push_back(Loss { ended: now, stalled: stalled.min(length), total: lost });
        }
        self.unexplained.retain(|&ended| now - ended < LAG.1);
        self.unexplained.extend(is_unexplained.then_some(now));
        if !serves {
            self.serves_since = now;
        }
        if lost >= BEACON_EVERY / 2 || !serves {
            self.serves_punctually_since = now;
        }
        self.has_carried_its_load =
            serves && (self.has_carried_its_load || now - self.serves_punctually_since >= PROOF);
    }

    /// Up to the last beacon, since nothing is known of the gap that is under way.
    fn losses(&self, span: Duration, amount: fn(&Loss) -> Duration) -> impl Iterator<Item = Duration> {
        let since = self.last_beacon.saturating_sub(span);
        self.lossy.iter().map(move |loss| loss.ended.saturating_sub(since).min(amount(loss)))
    }

    fn lost_within(&self, span: Duration) -> Duration {
        self.losses(span, |loss| loss.total).map(|lost| lost.min(LONGEST_LOSS)).sum()
    }

    /// For how much of the window it has run.
    pub fn running_time(&self) -> Duration {
        WINDOW.saturating_sub(self.losses(WINDOW, |loss| loss.total).sum())
    }

    /// The same for its process, whether or not the thread that serves kept up. Load hardly lowers this.
    pub fn unstalled_time(&self) -> Duration {
        WINDOW.saturating_sub(self.losses(WINDOW, |loss| loss.stalled).sum())
    }

    /// Until then, it may be punctual only because it has been idle.
    pub fn has_served_a_while(&self) -> bool {
        self.last_beacon - self.serves_since >= WINDOW
    }

    /// Whether any beacon has lately been late though its process ran.
    pub fn has_been_late(&self) -> bool {
        !self.unexplained.is_empty()
    }

    pub fn lags(&self) -> bool {
        self.unexplained.len() >= LAG.0
    }

    pub fn pace(&self) -> Pace {
        match self.lost_within(WINDOW) {
            lost if lost >= WINDOW * 9 / 10 && self.has_carried_its_load => Pace::Collapsed,
            lost if lost >= WINDOW / 2 => Pace::Limping,
            lost if lost >= WINDOW / 4 || self.lost_within(JUST_NOW) >= JUST_NOW / 2 => Pace::Stuttering,
            lost if lost >= LATE => Pace::Uneven,
            _ => Pace::Punctual,
        }
    }
}
