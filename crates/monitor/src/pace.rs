//! How steadily a server runs, by the gaps between its beacons.
//!
//! Beacons come from the thread that serves requests, so a gap is a time in which nobody was served. A machine that swaps,
//! or is throttled or starved, may never be silent for long enough to count as dead, and yet do a few percent of its work.
//! Short pauses do not delay a beacon, so one also counts as late if the server says that it stood still for half of the gap.

use std::{collections::VecDeque, ops::Range, time::Duration};

use rankfs_proto::control::BEACON_EVERY;
use serde::{Deserialize, Serialize};

/// A gap between two beacons shows that the second was late if it is this long.
pub const LATE: Duration = Duration::from_millis(350);
/// A server is judged by this much of its past. So one that all but stops is found out in half of it.
const WINDOW: Duration = Duration::from_secs(8);
/// Fewer gaps are pauses, which may well be over.
const GAPS_OF_A_LIMP: usize = 3;
/// After so long with no late beacon, a pause is taken to be over.
const RECOVERY: Duration = Duration::from_secs(1);
/// A holder that is punctual for this long has shown that its rank's load is not too much for it.
const PROOF: Duration = Duration::from_secs(3);

/// The better comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Pace {
    /// None of its beacons has been late.
    Punctual,
    Uneven,
    /// It has only just had a late one.
    Stuttering,
    /// It has spent half of its time in gaps.
    Limping,
    /// It once held its rank with ease, and now hardly a beacon is on time.
    Collapsed,
}

/// All times are on the watch's listening clock.
#[derive(Default)]
pub struct Gaps {
    /// Those that ended within the window.
    late: VecDeque<Range<Duration>>,
    /// Since when it has served a rank with no late beacon.
    serves_punctually_since: Duration,
    has_carried_its_load: bool,
    /// What the server last said that it had stood still in all, and the part of that which no gap accounts for yet. It
    /// may notice a pause only just after the beacon that follows it.
    stood_still: (Duration, Duration),
}

impl Gaps {
    /// Takes the time between two beacons, whether the server had an active rank then, and the second's count of stalls.
    pub fn note(&mut self, gap: Range<Duration>, serves: bool, stood_still: Duration) {
        let ((before, left_over), length) = (self.stood_still, gap.end - gap.start);
        let stalled = stood_still.saturating_sub(before).saturating_add(left_over);
        self.stood_still = (stood_still.max(before), stalled.saturating_sub(length).min(LATE));
        // A beacon with news may follow the last at once.
        let (now, is_late) = (gap.end, length >= LATE || stalled >= length.max(BEACON_EVERY) / 2);
        self.late.retain(|old| now - old.end < WINDOW);
        self.late.extend(is_late.then_some(gap));
        if is_late || !serves {
            self.serves_punctually_since = now;
        }
        self.has_carried_its_load =
            serves && (self.has_carried_its_load || now - self.serves_punctually_since >= PROOF);
    }

    pub fn pace(&self, now: Duration) -> Pace {
        let since = now.saturating_sub(WINDOW);
        let gaps = self.late.iter().filter(|gap| gap.end > since).map(|gap| gap.end - gap.start.max(since));
        let (count, lost) = (gaps.clone().count(), gaps.sum::<Duration>());
        if count == 0 {
            Pace::Punctual
        } else if count < GAPS_OF_A_LIMP || lost < WINDOW / 2 {
            let has_recovered = self.late.back().is_none_or(|last| now - last.end >= RECOVERY);
            if has_recovered { Pace::Uneven } else { Pace::Stuttering }
        } else if self.has_carried_its_load && lost >= WINDOW * 4 / 5 {
            Pace::Collapsed
        } else {
            Pace::Limping
        }
    }
}
