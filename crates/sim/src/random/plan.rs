//! What one seed will do. Each seed leaves out a random part of the calls and of the faults, so that the
//! rest come often enough to pile up (swarm testing).

use std::time::Duration;

use rankfs_database::Tuning;
use rankfs_proto::RankId;
use rankfs_proto::time::EVICT_AFTER;
use rankfs_rank::Limits;

use super::{
    calls::Kind,
    storm::{Blow, ToClient, ToStore},
};
use crate::{
    cluster::Shape,
    dice::{Dice, micros, millis},
    world::Weather,
};

/// The kinds of workload. A seed draws the same cluster under each, and the same kinds of fault or more.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum Jobs {
    /// Any call, anywhere. Every tenth seed is as under `large`
    #[default]
    Mixed,
    /// Every worker mostly keeps to files of its own in a shared directory, so all have early replies there
    Sharing,
    /// Either of those, through faults that last about as long as an eviction takes
    Outages,
    /// Any call, on a store that is slow, fills up, or hangs on some of its objects
    StoreLimits,
    /// Any call, while clients are left with a deposed holder, and look at all that the others change
    Zombies,
    /// Any call, while clients are cut off for longer than their cache leases, and often come back to a successor
    Leases,
    /// Any call, among deep trees and large files that are often pinned and drained
    Large,
    /// Writes and reads of file contents, through the machine for them, with tiny bounds
    Contents,
    /// A client that is confined to a path sends any well-formed message, and ranks have little memory for it
    Hostile,
    /// Any call, to ranks that have room for three requests of each session, and put off the rest
    LittleMemory,
    /// Trees are sealed, read and removed, while clients try to change them and move them between ranks
    Sealing,
    /// Any call, while witnesses lag, restart and are replaced, just as their holders die
    Witnesses,
    /// Any call, while snapshots are taken and removed
    Snapshots,
    /// Many workers change the same few names in small trees, while holders lose their tails and clients replay in any order
    Intents,
    /// Any call, mostly by ordinary users, while access control lists are set, inherited and removed
    Acls,
    /// Each worker is a job that uses several ranks, while holders lose their tails and clients die before they replay
    Order,
    /// The same, but a client lives and cannot reach the successor, which replays its deposits for it
    Appeals,
    /// Any call, while whole racks fall silent, and servers, monitors and clients limp
    Racks,
    /// Mostly look-ups of a few names, with little or no cache, so that readers answer them while those change
    Readers,
    /// Trees get and lose quotas, while clients change, link and rename what is in them, and move it between ranks
    Quotas,
    /// As `contents`, but jobs append to logs that are mostly their own, and wait for each append's commit
    Logs,
}

#[derive(Clone, Debug)]
pub struct Plan {
    pub jobs: Jobs,
    pub shape: Shape,
    /// For each client, its cache size and its number of workers.
    pub clients: Vec<(usize, usize)>,
    pub calls: Vec<(Kind, u32)>,
    pub blows: Vec<(Blow, u32)>,
    /// Each is a burst of calls, with faults aimed into it.
    pub episodes: usize,
    pub most_blows_at_once: usize,
    /// The chance that a fault lasts for most of a minute. If there is any, more lie in wait for what that leads to.
    pub outages: f64,
    /// How many calls each worker makes in a burst, at most, and its longest pause between two.
    pub burst: usize,
    pub think: Duration,
    /// How many names, and how many recent inodes, the workers contend for.
    pub names: usize,
    pub focus: usize,
    /// The chances that a call is about its worker's own files, and by a user other than root.
    pub private: f64,
    pub unprivileged: f64,
    /// How readily the other clients look at what has just been changed.
    pub read_back: f64,
    /// No fault touches this rank's holder, so its job must never wait.
    pub spared: Option<RankId>,
    /// Where a tree is imported meanwhile.
    pub import: Option<RankId>,
    /// Before the audit, so that it sees only what is in the store.
    pub kill_all: bool,
    /// Each client begins the names that it invents with a letter of its own, so that they seldom race.
    pub initials: bool,
}

impl Plan {
    pub fn draw(dice: &mut Dice, jobs: Jobs) -> Plan {
        let plan = Plan::mixed(dice);
        let mut plan = match jobs {
            Jobs::Mixed | Jobs::Sealing => plan,
            Jobs::Quotas if dice.chance(0.3) => plan.intents(dice),
            Jobs::Quotas => plan,
            Jobs::Hostile | Jobs::LittleMemory => plan.little_memory(),
            Jobs::Sharing => plan.sharing(dice),
            Jobs::Outages if dice.chance(0.3) => plan.sharing(dice).outages(dice),
            Jobs::Outages => plan.outages(dice),
            Jobs::Contents | Jobs::Logs => plan.contents(dice),
            Jobs::StoreLimits => plan.store_limits(dice),
            Jobs::Large => plan.large(dice),
            Jobs::Zombies => plan.zombies(),
            Jobs::Leases => plan.leases(dice),
            Jobs::Snapshots => plan.snapshots(dice),
            Jobs::Witnesses => plan.witnesses(dice),
            Jobs::Intents => plan.intents(dice),
            Jobs::Acls if dice.chance(0.5) => plan.intents(dice).acls(),
            Jobs::Acls => plan.acls(),
            Jobs::Order => plan.order(dice),
            Jobs::Appeals => plan.order(dice).appeals(),
            Jobs::Racks => plan.racks(dice),
            Jobs::Readers if dice.chance(0.3) => plan.leases(dice).readers(dice),
            Jobs::Readers if dice.chance(0.3) => plan.zombies().readers(dice),
            Jobs::Readers => plan.readers(dice),
        };
        // No outage here lasts ten minutes, so with the default only a client that somebody waits for would be evicted.
        if plan.episodes % 2 == 0 {
            plan.shape.limits.silence = EVICT_AFTER;
        }
        if plan.episodes % 3 == 0 {
            plan.shape.limits.crowd = 1;
        }
        plan
    }

    fn readers(mut self, dice: &mut Dice) -> Plan {
        self.shape.limits.work.busy_queries = 0;
        let others: u32 = self.calls.iter().map(|(_, weight)| weight).sum();
        self.calls.extend([(Kind::Lookup, 3 * others), (Kind::GetAttr, 2 * others)]);
        self.clients.iter_mut().skip(1).for_each(|(cache, _)| *cache = dice.one_of(&[0, 4, 12]));
        Plan { burst: 6 * self.burst, ..self }
    }

    fn large(mut self, dice: &mut Dice) -> Plan {
        self.shape.limits = Limits::tiny();
        self.blows.extend(swarm(dice, Blow::AMONG_LARGE_THINGS));
        self.calls.extend(swarm(dice, &[(Kind::Write, 20), (Kind::Lock, 10), (Kind::MoveDirectory, 10)]));
        Plan { jobs: Jobs::Large, ..self }
    }

    fn witnesses(mut self, dice: &mut Dice) -> Plan {
        self.blows.extend(swarm(dice, Blow::FOR_WITNESSES));
        self.shape.standbys = dice.one_of(&[1, 2, 3]);
        self.shape.witnesses = dice.one_of(&[1, 2]);
        self.calls.push((Kind::Create, dice.one_of(&[10, 100])));
        Plan { spared: None, burst: 50, read_back: dice.one_of(&[0.2, 1.0]), ..self }
    }

    fn racks(mut self, dice: &mut Dice) -> Plan {
        self.blows.extend(Blow::FOR_RACKS);
        self.shape.racks = dice.one_of(&[2, 3, 3, 3]);
        self.shape.standbys = dice.one_of(&[1, 2, 3, 3]);
        self.shape.witnesses = dice.one_of(&[1, 1, 2]);
        Plan { spared: None, burst: 50, think: dice.one_of(&[millis(30), millis(400)]), ..self }
    }

    fn snapshots(mut self, dice: &mut Dice) -> Plan {
        self.calls.extend(swarm(
            dice,
            &[(Kind::Write, 30), (Kind::Rename, 30), (Kind::Unlink, 10), (Kind::MoveDirectory, 5)],
        ));
        Plan { jobs: Jobs::Snapshots, burst: 50, think: dice.one_of(&[millis(2), millis(30)]), ..self }
    }

    /// Once a journal has jammed, a worker stops at its first call that races. So it takes many to leave a tail in which
    /// early changes could conflict.
    fn intents(mut self, dice: &mut Dice) -> Plan {
        self.blows.push(Blow::FOR_INTENTS);
        self.shape.ranks = dice.one_of(&[1, 1, 2]);
        if self.shape.ranks > 1 {
            self.blows.push((Blow::Client(ToClient::ReplaysAmidATransaction), dice.one_of(&[200, 2000])));
        }
        self.shape.standbys = dice.one_of(&[1, 2, 3]);
        self.shape.witnesses = dice.one_of(&[0, 0, 0, 1]);
        self.clients.truncate(4);
        self.clients.iter_mut().for_each(|(_, workers)| *workers = dice.within(1..=3) as usize);
        self.calls.extend([(Kind::Create, 100), (Kind::Unlink, 100)]);
        self.calls.extend(swarm(dice, Kind::UNDER_INTENTS));
        Plan {
            jobs: Jobs::Intents,
            spared: None,
            import: None,
            most_blows_at_once: dice.one_of(&[1, 1, 2]),
            burst: 50,
            think: dice.one_of(&[millis(2), millis(30)]),
            names: dice.one_of(&[2, 3, 4]),
            focus: 10,
            private: 0.0,
            read_back: dice.one_of(&[0.0, 0.0, 0.2]),
            initials: false,
            ..self
        }
    }

    fn acls(mut self) -> Plan {
        let others: u32 = self.calls.iter().map(|(_, weight)| weight).sum();
        self.calls.push((Kind::SetAcl, others / 6));
        Plan { unprivileged: 0.6, ..self }
    }

    /// Most calls are answered early, so that a job often leaves a rank with a step that can still be lost.
    fn order(mut self, dice: &mut Dice) -> Plan {
        self.blows.extend(Blow::FOR_ORDER);
        self.blows.extend(swarm(dice, Blow::IN_OUTAGES));
        self.shape.ranks = self.shape.ranks.clamp(2, 3);
        self.shape.witnesses = dice.one_of(&[0, 0, 0, 1]);
        self.calls.extend([Kind::Create, Kind::SetAttr, Kind::Write].map(|kind| (kind, 100)));
        self.calls.push((Kind::Sync, 10));
        Plan {
            jobs: Jobs::Order,
            spared: None,
            import: None,
            burst: 50,
            think: dice.one_of(&[millis(2), millis(30)]),
            names: 24,
            private: dice.one_of(&[0.5, 0.9]),
            initials: true,
            ..self
        }
    }

    /// With a standby, the appeals would move the rank instead.
    fn appeals(mut self) -> Plan {
        self.blows = vec![(Blow::Client(ToClient::MissesTheSuccessor), 1)];
        (self.shape.standbys, self.shape.witnesses) = (0, 0);
        self.calls.push((Kind::Mkdir, 200));
        Plan { jobs: Jobs::Appeals, most_blows_at_once: 1, private: 0.5, read_back: 0.2, ..self }
    }

    fn zombies(mut self) -> Plan {
        self.blows.push(Blow::FOR_ZOMBIES);
        self.shape.standbys = self.shape.standbys.max(1);
        Plan { spared: None, most_blows_at_once: 1, burst: 50, private: 0.0, read_back: 1.0, ..self }
    }

    fn leases(mut self, dice: &mut Dice) -> Plan {
        self.blows.push(Blow::FOR_LEASES);
        self.blows.extend(swarm(dice, &[(Blow::Store(ToStore::Slow), 40)]));
        self.clients.iter_mut().for_each(|(cache, _)| *cache = 1000);
        Plan { spared: None, burst: 50, private: dice.one_of(&[0.0, 0.3]), read_back: 1.0, ..self }
    }

    fn contents(mut self, dice: &mut Dice) -> Plan {
        self.blows.extend(swarm(dice, Blow::FOR_CONTENTS));
        self.shape.ranks = self.shape.ranks.min(3);
        Plan { spared: None, burst: dice.one_of(&[20, 50, 100]), ..self }
    }

    fn little_memory(mut self) -> Plan {
        self.shape.limits.memory = rankfs_rank::MemoryLimits::tiny();
        self
    }

    fn store_limits(mut self, dice: &mut Dice) -> Plan {
        self.blows.extend(swarm(dice, Blow::AT_STORE_LIMITS));
        Plan { outages: dice.one_of(&[0.0, 0.0, 0.2]), ..self }
    }

    fn outages(mut self, dice: &mut Dice) -> Plan {
        self.blows.extend(swarm(dice, Blow::IN_OUTAGES));
        self.shape.weather.paths_time_out = dice.chance(0.7);
        Plan { outages: dice.one_of(&[0.05, 0.3, 0.6]), ..self }
    }

    /// The calls that need not race with a neighbour's come often, and the others now and then cut across them.
    fn sharing(mut self, dice: &mut Dice) -> Plan {
        let covered = [Kind::Create, Kind::Unlink, Kind::Rename, Kind::SetAttr, Kind::SetXattr, Kind::Write];
        let emphasis = dice.one_of(&[5, 20, 80]);
        self.calls.extend(covered.map(|kind| (kind, emphasis * dice.one_of(&[1, 1, 3]))));
        Plan {
            jobs: Jobs::Sharing,
            burst: dice.one_of(&[20, 50]),
            names: dice.one_of(&[4, 8, 24]),
            private: dice.one_of(&[0.8, 0.95, 1.0]),
            initials: true,
            ..self
        }
    }

    fn mixed(dice: &mut Dice) -> Plan {
        let ranks = dice.one_of(&[1, 2, 2, 3, 3, 3, 4, 5]);
        let (tuning, limits) =
            if dice.chance(0.85) { (Tuning::tiny(), Limits::tiny()) } else { Default::default() };
        let shape = Shape {
            ranks,
            standbys: dice.one_of(&[0, 1, 1, 2, 2, 3]),
            racks: 0,
            witnesses: dice.one_of(&[0, 0, 1, 1, 1, 2]),
            tuning,
            limits,
            weather: weather(dice),
            upgrade: crate::cluster::Upgrade::draw(&mut dice.clone()),
        };
        let mut clients: Vec<_> =
            (0..dice.within(2..=5)).map(|_| (dice.one_of(&[0, 6, 1000, 1000]), 1)).collect();
        for _ in 0..dice.below(4) {
            let busier = dice.below(clients.len());
            clients[busier].1 += 1;
        }
        let mut calls = swarm(dice, Kind::WEIGHTS);
        calls.push((Kind::Create, 4));
        Plan {
            jobs: Jobs::Mixed,
            shape,
            clients,
            calls,
            blows: swarm(dice, Blow::WEIGHTS),
            episodes: dice.within(1..=6) as usize,
            most_blows_at_once: dice.one_of(&[1, 1, 2, 3, 6]),
            outages: 0.0,
            burst: dice.one_of(&[8, 20, 50]),
            think: dice.one_of(&[micros(100), millis(2), millis(30)]),
            names: dice.one_of(&[2, 3, 4, 8, 24]),
            focus: dice.one_of(&[2, 4, 10]),
            private: dice.one_of(&[0.0, 0.2, 0.5, 0.9]),
            unprivileged: dice.one_of(&[0.0, 0.0, 0.3]),
            read_back: dice.one_of(&[0.0, 0.2, 1.0]),
            spared: (ranks > 1 && dice.chance(0.2)).then(|| dice.below(ranks.into()) as RankId),
            import: dice.chance(0.1).then(|| dice.below(ranks.into()) as RankId),
            kill_all: dice.chance(0.5),
            initials: dice.chance(0.3),
        }
    }
}

/// A random part of these choices, with some weights raised.
pub fn swarm<T: Copy>(dice: &mut Dice, weights: &[(T, u32)]) -> Vec<(T, u32)> {
    let kept = dice.one_of(&[0.2, 0.5, 0.8, 1.0]);
    let scale =
        |&(item, weight): &(T, u32)| dice.chance(kept).then(|| (item, weight * dice.one_of(&[1, 1, 1, 5])));
    weights.iter().filter_map(scale).collect()
}

fn weather(dice: &mut Dice) -> Weather {
    Weather {
        network: dice.one_of(&[micros(100), micros(500), millis(3)]),
        store: dice.one_of(&[micros(200), millis(2), millis(10)]),
        stragglers: dice.one_of(&[0.0, 0.002, 0.03]),
        straggle: dice.one_of(&[millis(20), millis(80)]),
        store_unknown: dice.one_of(&[0.0, 0.0, 0.002, 0.02]),
        store_gives_up: dice.one_of(&[0.0, 0.5, 1.0]),
        busy: dice.one_of(&[0.0, 0.02, 0.2]),
        slowest_job: dice.one_of(&[micros(100), millis(5), millis(60)]),
        drift: dice.chance(0.8),
        paths_time_out: false,
    }
}
