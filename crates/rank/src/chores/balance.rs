//! Finding hot subtrees, and moving some to cooler ranks.
//!
//! Each rank decides for itself from the loads that its peers report. It is damped: a rank gives work away
//! only after two periods well above the mean, never more than its excess, and then rests.

use std::{
    collections::{BTreeMap, BinaryHeap},
    time::Duration,
};

use rankfs_proto::{Handle, Ino, Instant, RankId, control::HotSubtree};

use super::Chore;
use crate::{
    Rank,
    namespace::{Step, Stop, View, shadows},
    rows::{Export, Key},
    tasks::{Goal, Wait},
    txn::PeerMessage,
};

const PERIOD: Duration = Duration::from_secs(2);
const REST: Duration = Duration::from_secs(6);
/// A rank below either bound is left as it is.
const BUSY_REQUESTS_PER_S: u64 = 2000;
const HOT_PERCENT_OF_MEAN: u64 = 125;
const SAMPLES: usize = 1024;
/// Fewer samples than this say nothing about where the next requests will go.
const MIN_SAMPLES_TO_MOVE: u64 = 2;
const SHOWN: usize = 5;

#[derive(Default)]
pub struct Balancer {
    /// The directory of every `1 << thinning`th request of this period.
    samples: Vec<Ino>,
    thinning: u32,
    requests: u64,
    period_began: Instant,
    loads: BTreeMap<RankId, (u64, Instant)>,
    hot_periods: u32,
    rests_until: Instant,
    pub(super) surveying: bool,
    pub hottest: Vec<HotSubtree>,
}

pub struct Survey {
    samples: Vec<Ino>,
    requests_per_s: u64,
    /// How many requests a second each cooler rank should get.
    offers: Vec<(RankId, u64)>,
}

impl Balancer {
    pub(super) fn new(now: Instant) -> Balancer {
        Balancer { period_began: now, rests_until: now + REST, ..Balancer::default() }
    }

    pub fn count(&mut self, dir: Option<Ino>) {
        self.requests += 1;
        // Scrambled, or a client that repeats a cycle of requests would always be sampled at the same one.
        let lot = self.requests.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        if lot.leading_zeros() >= self.thinning {
            self.samples.extend(dir);
        }
        if self.samples.len() >= 2 * SAMPLES {
            self.samples = self.samples.iter().copied().step_by(2).collect();
            self.thinning += 1;
        }
    }

    pub fn peer_load(&mut self, rank: RankId, requests_per_s: u64, now: Instant) {
        self.loads.insert(rank, (requests_per_s, now + 2 * PERIOD));
    }
}

impl Rank {
    pub(super) fn balance(&mut self) {
        let (now, balancer) = (self.now.instant, &mut self.chores.balancer);
        if now < balancer.period_began + PERIOD {
            return;
        }
        let elapsed = now - std::mem::replace(&mut balancer.period_began, now);
        let requests_per_s = (std::mem::take(&mut balancer.requests) as f64 / elapsed.as_secs_f64()) as u64;
        let samples = std::mem::take(&mut balancer.samples);
        balancer.thinning = 0;
        balancer.peer_load(self.id, requests_per_s, now);
        let offers = if self.map.balancer { self.share_load(requests_per_s) } else { Vec::new() };
        let balancer = &mut self.chores.balancer;
        if samples.is_empty() {
            balancer.hottest.clear();
        } else if !std::mem::replace(&mut balancer.surveying, true) {
            self.spawn(Goal::Chore(Chore::Survey(Survey { samples, requests_per_s, offers })));
        }
    }

    fn share_load(&mut self, own: u64) -> Vec<(RankId, u64)> {
        let (now, serving) = (self.now.instant, self.map.serving().collect::<Vec<_>>());
        for &rank in &serving {
            if rank != self.id {
                self.send_to_peer(rank, PeerMessage::Load { requests_per_s: own });
            }
        }
        let balancer = &mut self.chores.balancer;
        if self.chores.exports.has_found() {
            balancer.rests_until = now + REST;
        }
        // While a rank is silent, the others' loads are not what they will be.
        let fresh =
            |rank| balancer.loads.get(rank).filter(|(_, until)| now < *until).map(|&(load, _)| (*rank, load));
        let loads =
            serving.iter().map(fresh).collect::<Option<Vec<_>>>().filter(|_| serving.contains(&self.id));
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
fn offers(own: u64, loads: &[(RankId, u64)]) -> Vec<(RankId, u64)> {
    let mean = loads.iter().map(|&(_, load)| load).sum::<u64>() / loads.len() as u64;
    if own < BUSY_REQUESTS_PER_S || own * 100 < mean * HOT_PERCENT_OF_MEAN {
        return Vec::new();
    }
    let excess: u64 = loads.iter().map(|&(_, load)| load.saturating_sub(mean)).sum();
    let cool = loads.iter().filter(|&&(_, load)| load < mean);
    cool.map(|&(rank, load)| (rank, (mean - load) * (own - mean) / excess)).collect()
}

/// The sampled directories of this rank, and those above them on this rank.
#[derive(Default)]
struct Tree {
    dirs: BTreeMap<Ino, Branch>,
    roots: Vec<Ino>,
}

#[derive(Default)]
struct Branch {
    /// In the whole subtree.
    samples: u64,
    parent: Option<Ino>,
    children: Vec<Ino>,
    pinned: bool,
}

pub fn survey(view: &mut View, survey: &Survey) -> Step<Vec<HotSubtree>> {
    let tree = Tree::of(view, &survey.samples)?;
    let rate = |samples: u64| samples * survey.requests_per_s / survey.samples.len() as u64;
    let hottest = tree
        .hottest()
        .into_iter()
        .map(|dir| Ok(HotSubtree { path: path(view, dir)?, requests_per_s: rate(tree.dirs[&dir].samples) }));
    let hottest = hottest.collect::<Step<_>>()?;
    // These are only hints, so the moves need not depend on what was read.
    view.plan = Default::default();
    for (dir, to) in tree.choose(survey.offers.clone(), rate) {
        if view.get_raw(view.rank, Key::Export(dir))?.is_none() {
            tracing::info!(rank = view.rank, %dir, to, "the balancer moves a subtree");
            view.put(view.rank, Key::Export(dir), &Export::new(to, false))?;
        }
    }
    Ok(hottest)
}

fn path(view: &mut View, ino: Ino) -> Step<String> {
    let mut path = String::new();
    let climbed = shadows::climb(view, Handle { ino, rank: view.rank }, |_, name| {
        path = if name.is_empty() && !path.is_empty() { path.clone() } else { format!("/{name}{path}") };
        true
    });
    // A name is not worth waiting for another rank or an absent client.
    Ok(unless_busy(climbed)?.map_or(format!("{ino}"), |()| path))
}

fn unless_busy<T>(step: Step<T>) -> Step<Option<T>> {
    match step {
        Err(cold @ Stop::Wait(Wait::Block(_))) => Err(cold),
        other => Ok(other.ok()),
    }
}

impl Tree {
    fn of(view: &mut View, samples: &[Ino]) -> Step<Tree> {
        let mut tree = Tree::default();
        for &sampled in samples {
            let mut at = tree.add(view, sampled)?.then_some(sampled);
            while let Some(branch) = at.and_then(|dir| tree.dirs.get_mut(&dir)) {
                branch.samples += 1;
                at = branch.parent;
            }
        }
        Ok(tree)
    }

    /// Adds the directory and those above it. False if it is not a live directory of this rank.
    fn add(&mut self, view: &mut View, dir: Ino) -> Step<bool> {
        let (mut at, mut below) = (dir, None);
        loop {
            let known = self.dirs.contains_key(&at);
            let mut parent = None;
            if !known {
                let node = unless_busy(view.local(at))?.flatten();
                let Some(node) =
                    node.filter(|node| node.directory().is_ok_and(|directory| !directory.removed))
                else {
                    self.roots.extend(below);
                    return Ok(below.is_some());
                };
                self.dirs.insert(at, Branch { pinned: node.directory()?.pinned, ..Branch::default() });
                parent = (at != Ino::ROOT).then_some(node.inode.parent);
            }
            if let Some(child) = below {
                self.dirs.entry(at).or_default().children.push(child);
                self.dirs.entry(child).or_default().parent = Some(at);
            }
            let Some(parent) = parent else {
                self.roots.extend((!known).then_some(at));
                return Ok(true);
            };
            (at, below) = (parent, Some(at));
        }
    }

    /// Opens up the busiest subtree for as long as its load lies mostly further down.
    fn hottest(&self) -> Vec<Ino> {
        let (mut open, mut shown) = (self.roots.clone(), Vec::new());
        while shown.len() < SHOWN {
            open.sort_by_key(|dir| self.dirs[dir].samples);
            let Some(dir) = open.pop() else { break };
            let Branch { samples, children, .. } = &self.dirs[&dir];
            let hottest_child = children.iter().map(|child| self.dirs[child].samples).max().unwrap_or(0);
            if 2 * hottest_child > *samples { open.extend(children) } else { shown.push(dir) }
        }
        shown
    }

    /// The largest subtrees first, each to the rank with the most room, and one that fits nowhere in pieces.
    fn choose(&self, mut offers: Vec<(RankId, u64)>, rate: impl Fn(u64) -> u64) -> Vec<(Ino, RankId)> {
        let by_load = |dir: &Ino| (self.dirs[dir].samples, *dir);
        let mut open: BinaryHeap<_> = self.roots.iter().map(by_load).collect();
        let mut moves = Vec::new();
        while let (Some((samples, dir)), Some((rank, room))) =
            (open.pop(), offers.iter_mut().max_by_key(|(_, room)| *room))
        {
            let branch = &self.dirs[&dir];
            if branch.pinned || samples < MIN_SAMPLES_TO_MOVE {
                continue;
            }
            if dir != Ino::ROOT && rate(samples) <= *room {
                *room -= rate(samples);
                moves.push((dir, *rank));
            } else {
                open.extend(branch.children.iter().map(by_load));
            }
        }
        moves
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_busy_rank_well_above_the_mean_gives_work_away() {
        assert_eq!(offers(9000, &[(0, 9000), (1, 0), (2, 0)]), [(1, 3000), (2, 3000)]);
        assert_eq!(offers(9000, &[(0, 9000), (1, 9000), (2, 0)]), [(2, 3000)]);
        assert_eq!(offers(9000, &[(0, 9000), (1, 7000)]), []);
        assert_eq!(offers(900, &[(0, 900), (1, 0)]), []);
    }

    #[test]
    fn a_subtree_that_is_too_hot_moves_in_pieces_and_a_pinned_one_stays() {
        let branch = |samples, children: &[u64], pinned| Branch {
            samples,
            pinned,
            children: children.iter().copied().map(Ino).collect(),
            parent: None,
        };
        let dirs = [
            (1, branch(100, &[2, 3], false)),
            (2, branch(70, &[4, 5, 6], false)),
            (3, branch(30, &[7], true)),
            (4, branch(35, &[], false)),
            (5, branch(25, &[], false)),
            (6, branch(10, &[], false)),
            (7, branch(5, &[], false)),
        ];
        let tree = Tree {
            dirs: dirs.into_iter().map(|(ino, branch)| (Ino(ino), branch)).collect(),
            roots: vec![Ino::ROOT],
        };
        assert_eq!(tree.choose(vec![(1, 33), (2, 31)], |samples| samples), [(Ino(5), 1), (Ino(6), 2)]);
    }
}
