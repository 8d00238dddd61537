//! One monitor's own opinion of each OSD.
//!
//! Silence is counted only while the monitor itself runs, so one that was paused or starved accuses nobody. And while
//! most OSDs answer late, as on overloaded machines, each may be silent for longer.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    iter,
    time::Duration,
};

use rankfs_proto::{Instant, probe::Breach};
use rankfs_store::osds::{OsdId, OsdMap};
use serde::{Deserialize, Serialize};

use crate::TICK;

/// Each OSD is pinged at every tick, unless there are so many that a monitor would send more than this.
const MAX_PINGS_PER_SECOND: u32 = 2000;
/// An OSD whose answer is this late no longer counts as a copy that a pool can rely on.
const DOUBT: Duration = Duration::from_millis(400);
const SILENCE: Duration = Duration::from_millis(800);
/// The allowed silence is this many times the delay that half of the OSDs have had of late.
const SILENCE_PER_DELAY: u32 = 4;
const LONGEST_SILENCE: Duration = Duration::from_secs(4);
/// For one that has yet to answer. It may still be starting.
const UNREACHED_AFTER: Duration = Duration::from_secs(8);
/// A store that is merely slow answers within this.
const LOST_AFTER: Duration = Duration::from_secs(5);
const LATE_FOR: Duration = Duration::from_secs(30);
/// An OSD's process exits when it is marked down for the sixth time within this (`osd_max_markdown_period`).
pub const MARKDOWN_PERIOD: Duration = Duration::from_secs(600);
/// So it is left alone for this long after it has come back once, twice and three times in that period.
const BACK_OFF: [Duration; 3] = [Duration::from_secs(10), Duration::from_secs(30), MARKDOWN_PERIOD];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Hearing {
    /// It has not answered since it came up, which says more about the path from this monitor than about the OSD.
    Never,
    /// The same, for so long that somebody should be told.
    Unreached,
    Answers,
    Doubtful,
    Silent,
    /// Silent, but it has been down too lately or too often.
    SilentAgain,
}

#[derive(Default)]
struct Pinged {
    address: String,
    up_from: u64,
    /// When this process came back after being marked down, by anybody.
    returns: Vec<Instant>,
    returns_in_all: u32,
    /// It is then pinged as soon as it is back, which the placement groups show only seconds later.
    was_wanted: bool,
    open: Option<Ping>,
    /// When the last ping that it answered was sent.
    answered: Option<Instant>,
    /// Its slowest answer of late, and when that came.
    worst_delay: (Duration, Instant),
}

struct Ping {
    sent: Instant,
    /// The same moment, on the clock that skips the monitor's pauses.
    sent_after: Duration,
}

#[derive(Default)]
pub struct Pings {
    /// Every OSD that has been up. Ceph uses ids again, so there are no more than it ever had at once.
    osds: BTreeMap<OsdId, Pinged>,
    wanted: BTreeSet<OsdId>,
    polled: Instant,
    awake: Duration,
    next: Instant,
}

impl Pings {
    pub fn follow(&mut self, now: Instant, map: &OsdMap, mut wanted: BTreeSet<OsdId>) {
        for (&id, osd) in &map.up {
            let pinged = self.osds.entry(id).or_default();
            let unseen = if pinged.address != osd.address {
                (pinged.address, pinged.returns) = (osd.address.clone(), Vec::new());
                osd.returns
            } else if pinged.up_from != osd.up_from {
                pinged.returns.retain(|&at| now - at < MARKDOWN_PERIOD);
                osd.returns.saturating_sub(pinged.returns_in_all).max(1)
            } else {
                continue;
            };
            // Ceph does not say when they were. To a monitor that has just started, all may have been a moment ago.
            pinged.returns.extend(iter::repeat_n(now, BACK_OFF.len().min(unseen as usize)));
            (pinged.up_from, pinged.returns_in_all, pinged.answered) = (osd.up_from, osd.returns, None);
        }
        for (id, pinged) in &mut self.osds {
            pinged.was_wanted |= wanted.contains(id);
            wanted.extend(pinged.was_wanted.then_some(*id));
        }
        wanted.retain(|id| map.up.contains_key(id));
        self.wanted = wanted;
    }

    fn awake_at(&self, now: Instant) -> Duration {
        self.awake + (now - self.polled).min(2 * TICK)
    }

    fn interval(&self) -> Duration {
        TICK.max(Duration::from_secs(self.wanted.len() as u64) / MAX_PINGS_PER_SECOND)
    }

    /// Returns those to ping now. They are all pinged together, so those of one rack fall silent together.
    pub fn poll(&mut self, now: Instant) -> Vec<OsdId> {
        self.awake = self.awake_at(now);
        self.polled = now;
        if now < self.next {
            return Vec::new();
        }
        self.next = now + self.interval();
        let mut due = Vec::new();
        for (&id, pinged) in &mut self.osds {
            if pinged.open.is_none() && self.wanted.contains(&id) {
                pinged.open = Some(Ping { sent: now, sent_after: self.awake });
                due.push(id);
            }
        }
        due
    }

    pub fn finish(&mut self, now: Instant, osd: OsdId, is_answered: bool) {
        let awake = self.awake_at(now);
        let pinged = self.osds.get_mut(&osd).expect("no OSD is forgotten");
        let Some(Ping { sent, sent_after }) = pinged.open.take().filter(|_| is_answered) else { return };
        pinged.answered = Some(sent);
        // A longer delay was an outage, and must not slow the verdicts that follow.
        if (pinged.delay_of_late(now)..LONGEST_SILENCE).contains(&(awake - sent_after)) {
            pinged.worst_delay = (awake - sent_after, now);
        }
    }

    fn watched(&self) -> impl Iterator<Item = (OsdId, &Pinged)> {
        self.wanted.iter().map(|id| (*id, &self.osds[id]))
    }

    fn is_overdue(&self, now: Instant, pinged: &Pinged) -> bool {
        pinged.answered.is_some_and(|at| now - at > self.interval() + DOUBT)
    }

    /// Whether some OSD that used to be pinged is down.
    pub fn expects_any(&self) -> bool {
        self.osds.iter().any(|(id, pinged)| pinged.was_wanted && !self.wanted.contains(id))
    }

    /// Whether it has stopped answering, and is not just behind a slow link.
    pub fn has_lost(&self, now: Instant, osd: OsdId) -> bool {
        let open = self.osds.get(&osd).filter(|it| it.answered.is_some()).and_then(|it| it.open.as_ref());
        open.is_some_and(|ping| now - ping.sent > LOST_AFTER) || !self.wanted.contains(&osd)
    }

    /// Whether some OSD has stopped answering.
    pub fn misses_any(&self, now: Instant) -> bool {
        self.watched().any(|(_, pinged)| self.is_overdue(now, pinged))
    }

    pub fn hearings(&self, now: Instant) -> BTreeMap<OsdId, (u64, Hearing)> {
        let silence = self.allowed_silence(now);
        let hearing = |pinged: &Pinged| {
            let waited = pinged.open.as_ref().map_or(Duration::ZERO, |ping| self.awake - ping.sent_after);
            if pinged.answered.is_none() {
                if waited >= UNREACHED_AFTER { Hearing::Unreached } else { Hearing::Never }
            } else if waited >= silence {
                if pinged.is_left_alone(now) { Hearing::SilentAgain } else { Hearing::Silent }
            } else if self.is_overdue(now, pinged) {
                Hearing::Doubtful
            } else {
                Hearing::Answers
            }
        };
        self.watched().map(|(id, pinged)| (id, (pinged.up_from, hearing(pinged)))).collect()
    }

    /// It goes by at least two OSDs, so that no single one's trouble counts.
    fn allowed_silence(&self, now: Instant) -> Duration {
        let mut delays: Vec<_> = self.watched().map(|(_, pinged)| pinged.delay_of_late(now)).collect();
        delays.sort_unstable_by_key(|delay| Reverse(*delay));
        let common = delays.get(delays.len().div_ceil(2).max(2) - 1).copied().unwrap_or_default();
        (common * SILENCE_PER_DELAY).clamp(SILENCE, LONGEST_SILENCE)
    }
}

impl Pinged {
    fn delay_of_late(&self, now: Instant) -> Duration {
        let (delay, ended) = self.worst_delay;
        if now - ended < LATE_FOR { delay } else { Duration::ZERO }
    }

    fn is_left_alone(&self, now: Instant) -> bool {
        let recent = self.returns.iter().filter(|&&at| now - at < MARKDOWN_PERIOD);
        recent.zip(BACK_OFF).any(|(&at, pause)| now - at < pause) && !Breach::OsdsWithoutBackOff.planted()
    }
}
