//! How near a rank that does not answer may have come to evicting this client.
//!
//! A client that is cut off must soon doubt its locks there, which stops their jobs on every rank. But a rank that is down
//! evicts nobody, and only the monitors can tell the two apart. See [`Lull`].

use std::{collections::BTreeMap, ops::Range, time::Duration};

use rankfs_proto::{
    Instant, RankId,
    control::{Control, Lull},
    mark,
    time::DRIFT_PERCENT,
};
use serde::{Deserialize, Serialize};

use super::{env::Env, monitors::Monitors};

/// A takeover is over by then.
const ASK_AFTER: Duration = Duration::from_secs(10);
const ASK_EVERY: Duration = Duration::from_secs(2);

/// One session's silence, as its rank may have counted it.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Silence {
    /// A holder with a lease has heard something that was sent at this time.
    confirmed_at: Instant,
    /// That, moved on by all the time since that is known not to count.
    counts_from: Instant,
    /// No time before this may be excused again.
    excused_until: Instant,
    /// Each monitor's latest, on this client's clock.
    lulls: BTreeMap<usize, Range<Instant>>,
    asked_at: Instant,
}

impl Silence {
    pub fn new(now: Instant) -> Silence {
        Silence {
            confirmed_at: now,
            counts_from: now,
            excused_until: now,
            lulls: BTreeMap::new(),
            asked_at: now,
        }
    }

    /// A holder that comes back first confirms what was sent long ago, which must not undo the lulls since.
    pub fn confirm(&mut self, sent: Instant) {
        for time in [&mut self.confirmed_at, &mut self.counts_from, &mut self.excused_until] {
            *time = sent.max(*time);
        }
    }

    pub fn confirmed_at(&self) -> Instant {
        self.confirmed_at
    }

    pub fn at_most(&self, now: Instant) -> Duration {
        now - self.counts_from
    }

    /// The earliest time at which the rank may have counted this much.
    pub fn reaches(&self, length: Duration) -> Instant {
        self.counts_from + length
    }

    pub fn is_long(&self, now: Instant) -> bool {
        now - self.confirmed_at >= ASK_AFTER
    }

    pub fn ask_for_lulls(&mut self, rank: RankId, monitors: &mut Monitors, env: &mut Env) {
        if env.is_due(self.asked_at + ASK_EVERY) {
            self.asked_at = env.now;
            env.wake_by(env.now + ASK_EVERY);
            monitors.worry(env.now);
            monitors.tell(&Control::AskForLull { rank, asked_at: env.now }, env);
        }
    }

    pub fn on_lull(&mut self, lull: Lull, now: Instant) {
        // The monitor answered at some time since the question, and its clock may be the faster.
        let length = lull.length / 100 * (100 - DRIFT_PERCENT);
        self.lulls.insert(lull.monitor, now.minus(length)..lull.asked_at.min(now));
        let agreed_from = |start: Instant| {
            let mut ends: Vec<_> =
                self.lulls.values().filter(|it| it.start <= start).map(|it| it.end).collect();
            ends.sort_unstable();
            Some(start.max(self.excused_until)..*ends.get(ends.len().checked_sub(lull.majority)?)?)
        };
        let agreed =
            self.lulls.values().filter_map(|it| agreed_from(it.start)).max_by_key(|it| it.end - it.start);
        if let Some(agreed) = agreed.filter(|it| !it.is_empty()) {
            mark!("client: learnt that the rank of its locks evicts nobody");
            self.counts_from = self.counts_from + (agreed.end - agreed.start);
            self.excused_until = agreed.end;
        }
    }
}
