//! Finding hot subtrees, and moving some to cooler ranks.
//!
//! Each rank decides for itself from the loads that its peers report. Changes across a cut are slow, so a rank gives work away only
//! if it is *short* of time: its turns, which follow one another, have taken most of a period. It is damped too. It acts only after two such
//! periods well above the mean, gives no more than its excess, and none to a peer that is short itself. All rest while anything moves.

use std::{collections::BTreeMap, time::Duration};

use rankfs_namespace::maintenance::Survey;
use rankfs_proto::{Ino, Instant, RankId, control::HotSubtree};

use super::Background;
use crate::{
    context::Context,
    tasks::{Goal, Work},
    txn::{Load, PeerMessage, Transactions},
};

const PERIOD: Duration = Duration::from_secs(2);
const REST: Duration = Duration::from_secs(6);
/// A rank below either bound is left as it is.
const BUSY_REQUESTS_PER_S: u64 = 2000;
const HOT_PERCENT_OF_MEAN: u64 = 125;
/// For this long after a peer has given work away, no directory that came from there goes back.
const NO_RETURNS_FOR: Duration = Duration::from_secs(600);
const SAMPLES: usize = 1024;

#[derive(Default)]
pub struct Balancer {
    /// The directory of every `1 << thinning`th request of this period.
    samples: Vec<Ino>,
    thinning: u32,
    requests: u64,
    period_began: Instant,
    loads: BTreeMap<RankId, (Load, Instant)>,
    /// For how long in this period the rank has been in a turn.
    pub(super) busy: Duration,
    short_from_percent: u32,
    no_returns_until: BTreeMap<RankId, Instant>,
    hot_periods: u32,
    rests_until: Instant,
    /// A migration from this rank got somewhere in this period.
    pub(super) moved: bool,
    pub(super) surveying: bool,
    pub hottest: Vec<HotSubtree>,
}

impl Balancer {
    pub(super) fn new(now: Instant, short_from_percent: u32) -> Balancer {
        Balancer { period_began: now, rests_until: now + REST, short_from_percent, ..Balancer::default() }
    }

    pub fn count(&mut self, dir: Option<Ino>) {
        self.requests += 1;
        // Scrambled, or a client that repeats a cycle of requests would always be sampled at the same one.
        let lot = |number: u64| number.wrapping_mul(0x9e37_79b9_7f4a_7c15).leading_zeros();
        if lot(self.requests) >= self.thinning {
            self.samples.extend(dir);
        }
        if self.samples.len() >= 2 * SAMPLES {
            self.samples =
                (0..).zip(&self.samples).filter(|(at, _)| lot(*at) >= 1).map(|(_, dir)| *dir).collect();
            self.thinning += 1;
        }
    }

    /// While anything moves, the loads are not what they will be: the first to receive some would seem hot.
    pub fn peer_load(&mut self, rank: RankId, load: Load, now: Instant) {
        if load.is_moving {
            self.rests_until = now + REST;
            self.no_returns_until.insert(rank, now + NO_RETURNS_FOR);
        }
        self.loads.insert(rank, (load, now + 2 * PERIOD));
    }
}

impl Background {
    pub(super) fn balance(&mut self, cx: &mut Context, txns: &mut Transactions) {
        let (now, balancer) = (cx.now.instant, &mut self.balancer);
        if now < balancer.period_began + PERIOD {
            return;
        }
        let elapsed = now - std::mem::replace(&mut balancer.period_began, now);
        let requests_per_s = (std::mem::take(&mut balancer.requests) as f64 / elapsed.as_secs_f64()) as u64;
        let samples = std::mem::take(&mut balancer.samples);
        balancer.thinning = 0;
        let busy = std::mem::take(&mut balancer.busy);
        let is_short = busy * 100 >= elapsed * balancer.short_from_percent;
        tracing::debug!(rank = cx.id, requests_per_s, ?busy, ?elapsed, "a period has ended");
        let own = Load {
            requests_per_s,
            is_short: is_short && requests_per_s >= BUSY_REQUESTS_PER_S,
            is_moving: std::mem::take(&mut balancer.moved),
        };
        balancer.no_returns_until.retain(|_, until| now < *until);
        let givers = balancer.no_returns_until.keys().copied().collect();
        let offers = if cx.map.balancer { self.share_load(cx, txns, own) } else { Vec::new() };
        let balancer = &mut self.balancer;
        if samples.is_empty() {
            balancer.hottest.clear();
        } else if !std::mem::replace(&mut balancer.surveying, true) {
            cx.spawn(Goal::background(
                Work::Survey(Survey::new(samples, requests_per_s, offers, givers)),
                None,
            ));
        }
    }

    fn share_load(&mut self, cx: &mut Context, txns: &mut Transactions, own: Load) -> Vec<(RankId, u64)> {
        let (now, serving) = (cx.now.instant, cx.map.serving().collect::<Vec<_>>());
        for &rank in &serving {
            if rank != cx.id {
                txns.send_to_peer(cx, rank, PeerMessage::Load(own));
            }
        }
        let balancer = &mut self.balancer;
        balancer.peer_load(cx.id, own, now);
        // While a rank is silent, the others' loads are not what they will be.
        let fresh =
            |rank| balancer.loads.get(rank).filter(|(_, until)| now < *until).map(|&(load, _)| (*rank, load));
        let loads =
            serving.iter().map(fresh).collect::<Option<Vec<_>>>().filter(|_| serving.contains(&cx.id));
        let offers = loads.map_or(Vec::new(), |loads| offers(own, &loads));
        balancer.hot_periods =
            if offers.is_empty() || now < balancer.rests_until { 0 } else { balancer.hot_periods + 1 };
        if balancer.hot_periods < 2 {
            return Vec::new();
        }
        balancer.rests_until = now + REST;
        offers
    }
}

/// Every hot rank fills its own share of each cool rank's shortfall, so together they do not overfill it.
fn offers(own: Load, loads: &[(RankId, Load)]) -> Vec<(RankId, u64)> {
    let mean = loads.iter().map(|(_, load)| load.requests_per_s).sum::<u64>() / loads.len() as u64;
    if !own.is_short || own.requests_per_s * 100 < mean * HOT_PERCENT_OF_MEAN {
        return Vec::new();
    }
    let excess: u64 = loads.iter().map(|(_, load)| load.requests_per_s.saturating_sub(mean)).sum();
    let cool = loads.iter().filter(|(_, load)| load.requests_per_s < mean && !load.is_short);
    cool.map(|&(rank, load)| (rank, (mean - load.requests_per_s) * (own.requests_per_s - mean) / excess))
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cycle_of_requests_is_sampled_evenly() {
        let mut balancer = Balancer::default();
        (0..2400).for_each(|number| balancer.count(Some(Ino(number % 12))));
        for dir in 0..12 {
            let samples = balancer.samples.iter().filter(|it| **it == Ino(dir)).count();
            assert!((80..=120).contains(&samples), "directory {dir} has {samples} samples");
        }
    }

    #[test]
    fn only_a_short_rank_well_above_the_mean_gives_work_away_and_not_to_another() {
        let load = |requests_per_s, is_short| Load { requests_per_s, is_short, is_moving: false };
        assert_eq!(offers(load(9000, false), &[(0, load(9000, false)), (1, load(0, false))]), []);
        assert_eq!(offers(load(9000, true), &[(0, load(9000, true)), (1, load(2000, true))]), []);

        let offers = |own, all: &[(RankId, u64)]| {
            offers(
                load(own, true),
                &Vec::from_iter(all.iter().map(|&(rank, rate)| (rank, load(rate, rate == own)))),
            )
        };
        assert_eq!(offers(9000, &[(0, 9000), (1, 0), (2, 0)]), [(1, 3000), (2, 3000)]);
        assert_eq!(offers(9000, &[(0, 9000), (1, 9000), (2, 0)]), [(2, 3000)]);
        assert_eq!(offers(9000, &[(0, 9000), (1, 7000)]), []);
    }
}
