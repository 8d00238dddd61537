//! Finding hot subtrees, and moving some to cooler ranks.
//!
//! Each rank decides for itself from the loads that its peers report. Changes across a cut are slow, so a rank gives work away only
//! if it is *short* of time: its turns, which follow one another, have taken most of a period, or its process most of its cores.
//! It is damped too. It acts only after two such periods well above the mean, gives no more than its excess, and none to a peer that
//! is short itself. All rest while anything moves.
//!
//! Loads are compared in time, not in requests. A rank at its limit serves fewer than it is asked for, and may have a slower machine,
//! costlier requests, or other ranks' transactions to take part in.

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
/// A rank below any of these bounds is left as it is.
const BUSY_REQUESTS_PER_S: u64 = 2000;
const SHORT_FROM_MS_PER_S: u64 = 700;
const HOT_PERCENT_OF_MEAN: u64 = 115;
/// Batches grow with the load, so a process that uses most of its cores can still serve far more.
const WEIGHT_OF_CORES: f64 = 0.8;
/// For this long after a peer has given work away, no directory that came from there goes back. It outlasts the arrears that
/// follow a move. But a load may move to what was given away, and nothing else can then relieve its rank.
const NO_RETURNS_FOR: Duration = Duration::from_secs(30);
const SAMPLES: usize = 1024;
/// For a period that may end in moves. A subtree of thousands of jobs can be split only if most of them are seen.
const SAMPLES_WHEN_HOT: usize = 4096;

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
    /// How much of each core's time its process has used in this period.
    pub(super) cores_busy: Duration,
    no_returns_until: BTreeMap<RankId, Instant>,
    hot_periods: u32,
    rests_until: Instant,
    /// A migration from this rank got somewhere in this period.
    pub(super) moved: bool,
    pub(super) surveying: bool,
    pub hottest: Vec<HotSubtree>,
}

impl Balancer {
    pub(super) fn new(now: Instant) -> Balancer {
        Balancer { period_began: now, rests_until: now + REST, ..Balancer::default() }
    }

    pub fn count(&mut self, dir: Option<Ino>) {
        self.requests += 1;
        // Scrambled, or a client that repeats a cycle of requests would always be sampled at the same one.
        let lot = |number: u64| number.wrapping_mul(0x9e37_79b9_7f4a_7c15).leading_zeros();
        if lot(self.requests) >= self.thinning {
            self.samples.extend(dir);
        }
        if self.samples.len() >= 2 * if self.hot_periods > 0 { SAMPLES_WHEN_HOT } else { SAMPLES } {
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
        let busy = std::mem::take(&mut balancer.busy)
            .max(std::mem::take(&mut balancer.cores_busy).mul_f64(WEIGHT_OF_CORES));
        let busy_ms_per_s = (1000.0 * busy.div_duration_f64(elapsed)) as u64;
        tracing::debug!(rank = cx.id, requests_per_s, ?busy, ?elapsed, "a period has ended");
        let own = Load {
            busy_ms_per_s,
            is_short: busy_ms_per_s >= SHORT_FROM_MS_PER_S && requests_per_s >= BUSY_REQUESTS_PER_S,
            is_moving: std::mem::take(&mut balancer.moved),
        };
        balancer.no_returns_until.retain(|_, until| now < *until);
        let givers = balancer.no_returns_until.keys().copied().collect();
        let offers =
            if cx.map.balancer { self.share_load(cx, txns, own, requests_per_s) } else { Vec::new() };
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

    fn share_load(
        &mut self,
        cx: &mut Context,
        txns: &mut Transactions,
        own: Load,
        requests_per_s: u64,
    ) -> Vec<(RankId, u64)> {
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
        let offers = loads.map_or(Vec::new(), |loads| offers(own, requests_per_s, &loads));
        balancer.hot_periods =
            if offers.is_empty() || now < balancer.rests_until { 0 } else { balancer.hot_periods + 1 };
        if balancer.hot_periods < 2 {
            return Vec::new();
        }
        balancer.rests_until = now + REST;
        offers
    }
}

/// How many of its requests a second this rank offers to each cool one. Every hot rank fills its own share of each cool
/// rank's shortfall of time, so together they do not overfill it.
fn offers(own: Load, requests_per_s: u64, loads: &[(RankId, Load)]) -> Vec<(RankId, u64)> {
    let mean = loads.iter().map(|(_, load)| load.busy_ms_per_s).sum::<u64>() / loads.len() as u64;
    if !own.is_short || own.busy_ms_per_s * 100 < mean * HOT_PERCENT_OF_MEAN {
        return Vec::new();
    }
    let to_give = requests_per_s * (own.busy_ms_per_s - mean) / own.busy_ms_per_s;
    let excess: u64 = loads.iter().map(|(_, load)| load.busy_ms_per_s.saturating_sub(mean)).sum();
    let cool = loads.iter().filter(|(_, load)| load.busy_ms_per_s < mean && !load.is_short);
    cool.map(|&(rank, load)| (rank, to_give * (mean - load.busy_ms_per_s) / excess)).collect()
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
        let offers = |all: &[(u64, bool)]| {
            let load = |&(busy_ms_per_s, is_short)| Load { busy_ms_per_s, is_short, is_moving: false };
            offers(load(&all[0]), 9000, &Vec::from_iter((0..).zip(all.iter().map(load))))
        };
        assert_eq!(offers(&[(900, false), (0, false)]), []);
        assert_eq!(offers(&[(900, true), (200, true)]), []);
        assert_eq!(offers(&[(900, true), (0, false), (0, false)]), [(1, 3000), (2, 3000)]);
        assert_eq!(offers(&[(900, true), (900, true), (0, false)]), [(2, 3000)]);
        assert_eq!(offers(&[(900, true), (700, false)]), []);
    }
}
