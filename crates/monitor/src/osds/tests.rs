//! Three monitors and a model of Ceph, which judges every order to mark down by what was really so.

use std::{collections::BTreeMap, ops::Range, panic::catch_unwind, time::Duration};

use rand::{Rng, SeedableRng, rngs::StdRng};
use rankfs_proto::{Instant, probe::Breach};
use rankfs_store::{
    StoreError,
    osds::{Lease, Osd, OsdId, OsdMap, PlacementGroup, PoolInfo, Setup},
};

use super::{Answer, Call, OsdWatch, Report, Reporter, pings::MARKDOWN_PERIOD};
use crate::TICK;

/// OSD n is in rack n / 3. The last holds only another user's pool.
const OSDS: OsdId = 10;
const MIN_SIZE: usize = 2;
const ALL_MONITORS: Range<usize> = 0..3;

fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

struct Node {
    watch: OsdWatch,
    open: Vec<Call>,
    gossip: (Instant, Report),
    paused_until: Instant,
    /// For each OSD, when it does not reach this monitor.
    cuts: Vec<Range<Instant>>,
}

struct World {
    now: Instant,
    nodes: Vec<Node>,
    map: OsdMap,
    groups: BTreeMap<String, PlacementGroup>,
    ceph_stalls_until: Instant,
    link_is_slow_until: Instant,
    marked: Vec<(OsdId, Instant)>,
}

impl World {
    fn new() -> World {
        World::with_monitors(["a:1", "b:1", "c:1"])
    }

    fn with_monitors(addresses: [&str; 3]) -> World {
        let node = |_| Node {
            watch: OsdWatch::new(&addresses.map(String::from)),
            open: Vec::new(),
            gossip: Default::default(),
            paused_until: Instant(0),
            cuts: (0..OSDS).map(|_| Instant(0)..Instant(0)).collect(),
        };
        let pool = |name: &str| PoolInfo {
            name: name.into(),
            min_size: MIN_SIZE,
            is_ours: name == "ours",
            lease: Some(Lease::Short),
        };
        let ours = (0..27).map(|n| PlacementGroup { pool: 1, acting: vec![n % 3, 3 + n / 3 % 3, 6 + n / 9] });
        let groups = ours.chain([PlacementGroup { pool: 2, acting: vec![5, 8, 9] }]);
        let mut world = World {
            now: Instant(0),
            nodes: ALL_MONITORS.map(node).collect(),
            map: OsdMap { pools: [(1, pool("ours")), (2, pool("theirs"))].into(), ..OsdMap::default() },
            groups: groups.enumerate().map(|(id, group)| (id.to_string(), group)).collect(),
            ceph_stalls_until: Instant(0),
            link_is_slow_until: Instant(0),
            marked: Vec::new(),
        };
        world.run(5000);
        world
    }

    fn cut(&mut self, osds: Range<OsdId>, monitors: Range<usize>, length: u64) {
        for node in &mut self.nodes[monitors] {
            for cut in &mut node.cuts[osds.start as usize..osds.end as usize] {
                let start = if cut.end >= self.now { cut.start } else { self.now };
                *cut = start..cut.end.max(self.now + millis(length));
            }
        }
    }

    fn silence(&mut self, osds: Range<OsdId>, length: u64) {
        self.cut(osds, ALL_MONITORS, length);
    }

    /// Returns those that were marked down meanwhile.
    fn run(&mut self, length: u64) -> Vec<OsdId> {
        let (end, before) = (self.now + millis(length), self.marked.len());
        while self.now < end {
            self.now = self.now + TICK;
            for osd in 0..OSDS {
                if !self.map.up.contains_key(&osd) && self.cut_from(osd, Duration::ZERO) == 0 {
                    self.bring_up(osd);
                }
            }
            ALL_MONITORS.for_each(|index| self.step(index));
        }
        self.marked[before..].iter().map(|(osd, _)| *osd).collect()
    }

    fn bring_up(&mut self, osd: OsdId) {
        self.map.epoch += 1;
        let address = format!("rack{}:{osd}/1", osd / 3);
        let returns = self.marked.iter().filter(|(other, _)| *other == osd).count() as u32;
        self.map.up.insert(osd, Osd { address, returns, up_from: self.map.epoch, is_protected: false });
    }

    fn step(&mut self, index: usize) {
        let now = self.now;
        if now < self.nodes[index].paused_until {
            return;
        }
        // After a pause, timers may fire before the answers that have piled up are read.
        let node = &mut self.nodes[index];
        node.open.extend(node.watch.poll(now));
        node.gossip = (now, node.watch.report(now));
        if self.nodes.iter().position(|node| now >= node.paused_until) == Some(index) {
            let reports = self.reports();
            let order = self.nodes[index].watch.decide(now, &reporters(&reports));
            self.nodes[index].open.extend(order);
        }
        for call in std::mem::take(&mut self.nodes[index].open) {
            match self.answer(index, &call) {
                Some(answer) => self.nodes[index].watch.finish(now, answer),
                None => self.nodes[index].open.push(call),
            }
        }
    }

    fn reports(&self) -> Vec<(usize, Report)> {
        let fresh = self.nodes.iter().enumerate().filter(|(_, node)| self.now - node.gossip.0 < millis(900));
        fresh.map(|(index, node)| (index, node.gossip.1.clone())).collect()
    }

    fn verdicts(&self) -> Vec<String> {
        let status = self.nodes[0].watch.status(&reporters(&self.reports()));
        status.off.into_iter().chain(status.silent.into_iter().map(|it| it.verdict)).collect()
    }

    fn answer(&mut self, index: usize, call: &Call) -> Option<Answer> {
        Some(match *call {
            Call::Ping(osd) if !self.map.up.contains_key(&osd) => Answer::Ping(osd, Err(StoreError::Missing)),
            Call::Ping(osd) if self.nodes[index].cuts[osd as usize].contains(&self.now) => return None,
            Call::Ping(osd) => Answer::Ping(osd, Ok(())),
            _ if self.now < self.ceph_stalls_until => return None,
            Call::Check => Answer::Check(Ok(Setup::Working { lacks: Vec::new() })),
            Call::Map { known } => Answer::Map(Ok((known != self.map.epoch).then(|| self.map.clone()))),
            Call::Groups => Answer::Groups(Ok(self.groups.clone())),
            Call::LaggyGroups => Answer::LaggyGroups(Ok(self.laggy())),
            Call::SetLease(ref name, lease) => {
                self.map.pools.values_mut().find(|pool| pool.name == *name).unwrap().lease = Some(lease);
                self.map.epoch += 1;
                Answer::SetLease(Ok(()))
            }
            Call::MarkDown(ref osds) => {
                osds.iter().for_each(|&osd| self.mark_down(osd));
                Answer::MarkDown(Ok(()))
            }
        })
    }

    fn laggy(&self) -> BTreeMap<String, PlacementGroup> {
        let mut groups = self.groups.clone();
        groups.retain(|_, group| {
            (self.now < self.link_is_slow_until && self.map.pools[&group.pool].lease == Some(Lease::Short))
                || group.acting.iter().any(|&osd| self.cut_from(osd, millis(1500)) == 3)
        });
        groups
    }

    fn leases(&self) -> [Lease; 2] {
        [1, 2].map(|pool| self.map.pools[&pool].lease.unwrap())
    }

    /// How many monitors the OSD has not reached for this long.
    fn cut_from(&self, osd: OsdId, length: Duration) -> usize {
        let cuts = self.nodes.iter().map(|node| &node.cuts[osd as usize]);
        cuts.filter(|cut| cut.contains(&self.now) && self.now - cut.start >= length).count()
    }

    /// The invariant. Each limit allows for the time that a report may be under way.
    fn mark_down(&mut self, osd: OsdId) {
        let awaits = |node: &&Node| node.open.iter().any(|call| matches!(call, Call::Ping(it) if *it == osd));
        let missed_it = |node: &&Node| {
            let cut = &node.cuts[osd as usize];
            (cut.end.min(self.now) - cut.start >= millis(700) && self.now - cut.end < millis(1200))
                || (awaits(node) && self.now - node.paused_until < millis(200))
        };
        assert!(self.nodes.iter().filter(missed_it).count() >= 2, "most monitors could reach osd.{osd}");
        // A new leader may repeat its predecessor's order, which does nothing.
        let Some(Osd { is_protected, .. }) = self.map.up.remove(&osd) else { return };
        assert!(!is_protected && osd != OSDS - 1, "osd.{osd} is not the monitors' to mark down");
        self.map.epoch += 1;
        let serves =
            |other: &&OsdId| self.map.up.contains_key(other) && self.cut_from(**other, millis(1500)) < 2;
        for group in self.groups.values().filter(|group| group.acting.contains(&osd)) {
            assert!(group.acting.iter().filter(serves).count() >= MIN_SIZE, "too few are left of {group:?}");
        }
        self.marked.push((osd, self.now));
        let lately =
            self.marked.iter().filter(|(other, at)| *other == osd && self.now - *at < MARKDOWN_PERIOD);
        assert!(lately.count() <= 4, "osd.{osd} goes back and forth");
    }
}

fn reporters(reports: &[(usize, Report)]) -> Vec<Reporter<'_>> {
    reports.iter().map(|(index, report)| Reporter { index: *index, report }).collect()
}

/// Twenty minutes of overlapping faults. Returns how often an OSD was marked down.
fn random_faults(seed: u64) -> usize {
    let (mut world, mut random) = (World::new(), StdRng::seed_from_u64(seed));
    while world.now - Instant(0) < 2 * MARKDOWN_PERIOD {
        let (osd, monitor) = (random.random_range(0..OSDS), random.random_range(ALL_MONITORS));
        let (rack, length) = (osd % 3 * 3, 100 << random.random_range(0..8));
        match random.random_range(0..8) {
            0..3 => world.silence(osd..osd + 1, length),
            3 => world.silence(rack..rack + 3, length),
            4 => world.silence(0..OSDS, length),
            5 => world.cut(osd..osd + 1, monitor..monitor + 1, length),
            6 => world.cut(0..OSDS, monitor..monitor + 1, length),
            _ => world.nodes[monitor].paused_until = world.now + millis(length),
        }
        world.run(100 << random.random_range(0..8));
    }
    world.marked.len()
}

#[test]
fn no_order_breaks_the_invariant() {
    assert!((0..20).all(|seed| random_faults(seed) > 10));
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "release builds have no breaches")]
fn the_invariant_notices_each_missing_safeguard() {
    for (breach, complaint) in [
        (Breach::OsdsOnOneReport, "could reach"),
        (Breach::OsdsBelowMinSize, "too few are left"),
        (Breach::OsdsWithoutBackOff, "back and forth"),
    ] {
        Breach::plant(Some(breach));
        let panic =
            catch_unwind(|| (0..20).map(random_faults).sum::<usize>()).expect_err("it went unnoticed");
        assert!(panic.downcast_ref::<String>().is_some_and(|it| it.contains(complaint)), "{breach:?}");
    }
}

#[test]
fn a_silent_osd_is_marked_down_within_a_second_and_a_brief_pause_is_not() {
    let mut world = World::new();
    world.silence(4..5, 700);
    assert_eq!(world.run(2000), [0; 0]);
    world.silence(4..5, 9000);
    assert_eq!(world.run(1000), [4]);
}

#[test]
fn a_rack_goes_in_one_order_though_the_leader_was_in_it() {
    let mut world = World::new();
    world.silence(0..3, 9000);
    world.nodes[0].paused_until = Instant::NEVER;
    assert_eq!(world.run(1000), [0, 1, 2]);
    assert!(world.marked.iter().all(|(_, at)| *at == world.marked[0].1));
}

#[test]
fn one_monitor_that_hears_an_osd_saves_it() {
    let mut world = World::new();
    world.cut(4..5, 0..2, 9000);
    assert_eq!(world.run(9000), [0; 0]);
}

#[test]
fn another_users_pool_keeps_its_min_size_too() {
    let mut world = World::new();
    world.silence(8..10, 9000);
    assert_eq!(world.run(5000), [0; 0]);
    assert_eq!(world.verdicts(), ["is left to Ceph, because too few others answer for the pool theirs"]);
}

#[test]
fn an_administrators_flag_is_obeyed() {
    let mut world = World::new();
    world.map.up.entry(4).and_modify(|osd| osd.is_protected = true);
    world.map.epoch += 1;
    world.silence(4..5, 9000);
    assert_eq!(world.run(5000), [0; 0]);
    assert_eq!(world.verdicts(), ["is left to Ceph, because `nodown` or `noup` is set"]);
}

#[test]
fn an_osd_that_only_the_monitors_cannot_reach_is_marked_down_once() {
    let mut world = World::new();
    world.silence(4..5, 2_000_000);
    assert_eq!(world.run(2000), [4]);
    world.bring_up(4);
    assert_eq!(world.run(1_000_000), [0; 0]);
    assert_eq!(
        world.verdicts(),
        ["is left to Ceph, because the monitors have not reached it since it came up"]
    );
}

#[test]
fn status_says_when_ceph_has_long_stopped_answering_the_watch() {
    let mut world = World::new();
    let lacks = |world: &World| world.nodes[0].watch.status(&reporters(&world.reports())).lacks;
    world.ceph_stalls_until = world.now + millis(50_000);
    world.run(20_000);
    assert!(lacks(&world).is_empty());
    world.run(20_000);
    assert!(lacks(&world).iter().any(|it| it.contains("no longer answers")));
    world.run(11_000);
    assert!(lacks(&world).is_empty());
}

#[test]
fn no_order_is_sent_to_a_stalled_ceph() {
    let mut world = World::new();
    world.ceph_stalls_until = world.now + millis(9000);
    world.run(300);
    world.silence(4..5, 3000);
    assert_eq!(world.run(12_000), [0; 0]);
}

#[test]
fn while_most_osds_are_late_each_gets_longer() {
    let mut world = World::new();
    for osd in 0..6 {
        world.silence(osd..osd + 1, 700);
        world.run(1000);
    }
    world.silence(7..8, 2000);
    assert_eq!(world.run(31_000), [0; 0]);
    world.silence(7..8, 2000);
    assert_eq!(world.run(1000), [7]);
}

#[test]
fn a_monitors_own_pause_does_not_make_the_osds_look_late() {
    let mut world = World::new();
    // So that pings are open as it stops.
    world.cut(0..OSDS, 1..2, 1000);
    world.run(100);
    world.nodes[1].paused_until = world.now + millis(3000);
    world.run(5000);
    world.silence(0..3, 9000);
    world.nodes[0].paused_until = Instant::NEVER;
    assert_eq!(world.run(1800), [0, 1, 2]);
}

#[test]
fn monitors_on_one_host_judge_only_its_own_osds() {
    let mut world = World::with_monitors(["rack0:1", "rack0:2", "rack0:3"]);
    world.silence(4..5, 3000);
    assert_eq!(world.run(5000), [0; 0]);
    assert_eq!(world.verdicts(), ["the monitors are not on several hosts"]);
    world.silence(1..2, 3000);
    assert_eq!(world.run(1000), [1]);
}

#[test]
fn an_osd_that_falls_silent_a_second_after_its_restart_is_marked_down() {
    for offset in (0..2000).step_by(100) {
        let mut world = World::new();
        let groups = world.groups.clone();
        world.silence(0..1, 6000 + offset);
        assert_eq!(world.run(2000), [0]);
        world.groups.values_mut().for_each(|group| group.acting.retain(|&osd| osd != 0));
        world.run(3900 + offset);
        world.bring_up(0);
        world.map.up.entry(0).and_modify(|osd| (osd.address, osd.returns) = ("rack0:0/2".into(), 0));
        world.run(1000);
        world.groups = groups;
        world.silence(0..1, 9000);
        assert_eq!(world.run(2500), [0]);
    }
}

#[test]
fn a_slow_link_gets_our_pool_the_long_lease_for_a_while() {
    let mut world = World::new();
    world.link_is_slow_until = world.now + millis(700_000);
    for _ in 0..2 {
        world.run(30_000);
        assert_eq!(world.leases(), [Lease::Long, Lease::Short]);
        world.run(580_000);
    }
    world.run(60_000);
    assert_eq!(world.leases(), [Lease::Short; 2]);
}

#[test]
fn silent_osds_lengthen_no_lease() {
    for length in [3000, 7000, 60_000] {
        let mut world = World::new();
        world.silence(0..6, length);
        world.run(length + 20_000);
        assert_eq!(world.leases(), [Lease::Short; 2]);
    }
}

#[test]
fn restarted_monitors_leave_alone_an_osd_that_has_often_been_down() {
    let mut world = World::new();
    for _ in 0..6 {
        world.nodes.iter_mut().for_each(|node| {
            (node.watch, node.open) = (OsdWatch::new(&["a:1", "b:1", "c:1"].map(String::from)), Vec::new());
        });
        world.run(40_000);
        world.silence(4..5, 3000);
        world.run(4000);
    }
    assert_eq!(world.marked.len(), 3);
}
