//! Chooses faults and aims them. Each lies in wait for some step of a protocol, and hits a node that has
//! just taken part in it.

use std::time::Duration;

use rankfs_proto::{
    Instant, RankId,
    control::{Action, Phase},
};

use super::Plan;
use crate::{
    check::wire::{Cue, CueKind},
    cluster::{Cluster, Fault, FaultId, Ways},
    dice::{Dice, micros, millis, seconds},
    world::{Agenda, NodeId, STORE, Verb},
};

/// Enough to make every cache lease end, and every session.
const PAST_CACHE_LEASE: Duration = seconds(13);
const PAST_EVICTION: Duration = seconds(55);
const MOST_RANKS: usize = 7;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Blow {
    Kill,
    PowerCut,
    Pause,
    Isolate,
    /// Cut off from the monitors, but not from the store or from some clients.
    Depose,
    /// A holder and a client, with nobody to tell them that they have been left behind.
    Strand,
    Partition,
    Flap,
    Reset,
    LoseStore,
    StorePause,
    StoreFull,
    /// A manifest is unreadable just when it is needed, until an administrator repairs it.
    Rot,
    KillMonitor,
    UpsetMonitor,
    KillEverything,
    ClientPause,
    ClientReturnsLate,
    ClientDies,
    WallJump,
    HandOver,
    Fail,
    Grow,
    Drain,
    Revoke,
}

impl Blow {
    pub const WEIGHTS: &[(Blow, u32)] = &[
        (Blow::Kill, 40),
        (Blow::PowerCut, 10),
        (Blow::Pause, 16),
        (Blow::Isolate, 12),
        (Blow::Depose, 12),
        (Blow::Strand, 6),
        (Blow::Partition, 8),
        (Blow::Flap, 6),
        (Blow::Reset, 20),
        (Blow::LoseStore, 8),
        (Blow::StorePause, 4),
        (Blow::StoreFull, 3),
        (Blow::Rot, 1),
        (Blow::KillMonitor, 6),
        (Blow::UpsetMonitor, 8),
        (Blow::KillEverything, 3),
        (Blow::ClientPause, 10),
        (Blow::ClientReturnsLate, 1),
        (Blow::ClientDies, 3),
        (Blow::WallJump, 3),
        (Blow::HandOver, 8),
        (Blow::Fail, 4),
        (Blow::Grow, 3),
        (Blow::Drain, 4),
        (Blow::Revoke, 1),
    ];
}

/// With how many of them to let pass, at most.
const AIMS: &[(CueKind, usize)] = &[
    (CueKind::ChangeArrives, 20),
    (CueKind::EarlyReply, 10),
    (CueKind::EarlyReply, 3),
    (CueKind::SafeReply, 20),
    (CueKind::Revoke, 5),
    (CueKind::PeerSends, 40),
    (CueKind::PeerReceives, 40),
    (CueKind::PeerReceives, 10),
    (CueKind::Stored(Verb::Append), 20),
    (CueKind::Stored(Verb::Create), 4),
    (CueKind::Stored(Verb::Swap), 2),
    (CueKind::Stored(Verb::Delete), 4),
];

const TAKEOVER_AIMS: &[(CueKind, usize)] = &[
    (CueKind::Enters(Phase::Replay), 1),
    (CueKind::Stored(Verb::Seal), 3),
    (CueKind::Enters(Phase::Resolve), 1),
    (CueKind::Enters(Phase::Reconnect), 1),
    (CueKind::Enters(Phase::Rejoin), 1),
    (CueKind::ReplayArrives, 3),
    (CueKind::Enters(Phase::ClientReplay), 1),
    (CueKind::Enters(Phase::Active), 1),
];

struct Ambush {
    blow: Blow,
    on: CueKind,
    skip: usize,
    /// Then it strikes at random.
    until: Instant,
}

enum Due {
    Episode,
    Strike(Blow, [NodeId; 2]),
    Inflict(Fault, Duration),
    Lift(FaultId),
    GiveUpWaiting,
    Retry(RankId),
}

pub struct Storm {
    plan: Plan,
    dice: Dice,
    agenda: Agenda<Due>,
    ambushes: Vec<Ambush>,
    spared: Vec<NodeId>,
}

impl Storm {
    pub fn new(cluster: &Cluster, plan: &Plan, mut dice: Dice, spared: Vec<NodeId>) -> Storm {
        let (mut agenda, mut time) = (Agenda::default(), cluster.now());
        for _ in 0..plan.episodes {
            agenda.add(time, Due::Episode);
            time = time + dice.any_scale(millis(50), seconds(3));
        }
        Storm { plan: plan.clone(), dice, agenda, ambushes: Vec::new(), spared }
    }

    /// Never, once every fault has come and gone.
    pub fn next_time(&self) -> Instant {
        self.agenda.next_time()
    }

    /// Call after every step. Returns how many calls each worker should make now, at most.
    pub fn poll(&mut self, cluster: &mut Cluster) -> usize {
        let mut burst = 0;
        for cue in cluster.cues() {
            self.spring(cluster.now(), cue);
            if matches!(cue.kind, CueKind::Enters(Phase::Replay | Phase::Active))
                && self.next_time() != Instant::NEVER
            {
                burst = self.plan.burst / 3;
            }
        }
        while let Some((now, due)) = self.agenda.take(cluster.now()) {
            match due {
                Due::Episode => {
                    burst = self.plan.burst;
                    self.lay_ambushes(now);
                }
                Due::Strike(blow, near) => self.strike(cluster, blow, near),
                Due::Inflict(fault, lasts) => self.inflict(cluster, fault, lasts),
                Due::Lift(id) => {
                    burst = burst.max(self.plan.burst / 3);
                    cluster.lift(id);
                }
                Due::Retry(rank) if cluster.phase(rank) != Some(Phase::Active) => {
                    cluster.order(Action::Fail { rank, epoch: cluster.epoch(rank) });
                    self.agenda.add(now + seconds(5), Due::Retry(rank));
                }
                Due::Retry(_) => {}
                Due::GiveUpWaiting => {
                    for ambush in self.ambushes.extract_if(.., |ambush| ambush.until <= now) {
                        self.agenda.add(now, Due::Strike(ambush.blow, [STORE; 2]));
                    }
                }
            }
        }
        burst
    }

    fn lay_ambushes(&mut self, now: Instant) {
        let (mut on, mut most) = self.dice.one_of(AIMS);
        let mut skip = self.dice.below(most);
        for _ in 0..=self.dice.below(self.plan.most_blows_at_once) {
            let Some(blow) = self.dice.weighted(&self.plan.blows) else { return };
            let until = now + if TAKEOVER_AIMS.contains(&(on, most)) { seconds(2) } else { millis(200) };
            self.ambushes.push(Ambush { blow, on, skip, until });
            self.agenda.add(until, Due::GiveUpWaiting);
            // The next one comes at the same moment, or at another, or during the recovery from this one.
            if let Some(aims) = self.dice.one_of(&[None, Some(AIMS), Some(TAKEOVER_AIMS)]) {
                (on, most) = self.dice.one_of(aims);
                skip = self.dice.below(most);
            }
        }
    }

    fn spring(&mut self, now: Instant, cue: &Cue) {
        let sprung = |ambush: &mut Ambush| {
            let passes = ambush.on != cue.kind || ambush.skip > 0;
            ambush.skip -= usize::from(ambush.on == cue.kind && passes);
            !passes
        };
        for ambush in self.ambushes.extract_if(.., sprung) {
            let delay = if self.dice.chance(0.6) {
                Duration::ZERO
            } else {
                self.dice.any_scale(micros(50), millis(10))
            };
            self.agenda.add(now + delay, Due::Strike(ambush.blow, [cue.from, cue.to]));
        }
    }

    /// Mostly one of those that took part.
    fn victim(&mut self, among: &[NodeId], near: [NodeId; 2]) -> NodeId {
        let near: Vec<_> = near.into_iter().filter(|node| among.contains(node)).collect();
        self.dice.pick(&near).filter(|_| self.dice.chance(0.85)).unwrap_or_else(|| self.dice.one_of(among))
    }

    fn some_of(&mut self, nodes: impl IntoIterator<Item = NodeId>) -> Vec<NodeId> {
        nodes.into_iter().filter(|_| self.dice.chance(0.5)).collect()
    }

    fn strike(&mut self, cluster: &mut Cluster, blow: Blow, near: [NodeId; 2]) {
        let server = self.victim(&cluster.servers, near);
        let client = self.victim(&cluster.clients, near);
        let monitor = self.victim(&cluster.monitors, [cluster.leader().unwrap_or(STORE); 2]);
        let anyone = self.dice.one_of(&[server, server, client]);
        let ways = self.dice.one_of(&[Ways::Both, Ways::Both, Ways::Out, Ways::In]);
        let mut lasts = if self.dice.chance(0.5) {
            self.dice.evenly(seconds(1), seconds(4))
        } else {
            self.dice.any_scale(millis(2), seconds(8))
        };
        let isolate =
            |node, with_store| Fault::Isolate { node, from: cluster.others(node, with_store), ways };
        let fault = match blow {
            Blow::Kill => Fault::Kill(server),
            Blow::PowerCut => Fault::PowerCut(server),
            Blow::Pause => Fault::Pause(server),
            Blow::Isolate => isolate(anyone, self.dice.chance(0.5)),
            Blow::Depose => {
                let from =
                    [cluster.monitors.clone(), self.some_of(cluster.clients.clone()), self.some_of([STORE])]
                        .concat();
                Fault::Isolate { node: server, from, ways }
            }
            Blow::Strand => {
                let mainland =
                    cluster.others(server, true).into_iter().filter(|&node| node != client).collect();
                lasts = self.dice.one_of(&[lasts, PAST_CACHE_LEASE + seconds(2)]);
                self.inflict(
                    cluster,
                    Fault::Isolate { node: client, from: cluster.monitors.clone(), ways: Ways::Both },
                    lasts,
                );
                Fault::Isolate { node: server, from: mainland, ways: Ways::Both }
            }
            Blow::Partition => {
                let nodes = cluster.world.nodes().filter(|node| !self.spared.contains(node));
                let (one, other): (Vec<_>, Vec<_>) = nodes.partition(|_| self.dice.chance(0.4));
                Fault::Partition(one, self.some_of(other), ways)
            }
            Blow::Flap => {
                let flapper = self.dice.one_of(&[server, client, monitor]);
                let fault = isolate(flapper, self.dice.chance(0.5));
                return self.flap(cluster.now(), fault);
            }
            Blow::Reset => {
                lasts = Duration::ZERO;
                let with = self.dice.one_of(&[near.to_vec(), cluster.others(anyone, false)]);
                Fault::Reset { node: anyone, with }
            }
            Blow::LoseStore => {
                Fault::Isolate { node: self.dice.one_of(&[server, server, monitor]), from: vec![STORE], ways }
            }
            Blow::StorePause => Fault::StorePause(ways),
            Blow::StoreFull => Fault::StoreFull,
            Blow::Rot => return self.rot(cluster, lasts),
            Blow::KillMonitor => self.dice.one_of(&[Fault::Kill(monitor), Fault::PowerCut(monitor)]),
            Blow::UpsetMonitor => {
                let with_store = self.dice.chance(0.5);
                self.dice.one_of(&[Fault::Pause(monitor), isolate(monitor, with_store)])
            }
            Blow::KillEverything => {
                for node in [cluster.servers.clone(), cluster.monitors.clone()].concat() {
                    let lasts = self.dice.any_scale(millis(2), seconds(2));
                    self.inflict(cluster, Fault::Kill(node), lasts);
                }
                return;
            }
            Blow::ClientPause | Blow::ClientReturnsLate | Blow::ClientDies => {
                return self.strike_client(cluster, blow, client, server, lasts);
            }
            Blow::WallJump => {
                return cluster
                    .world
                    .jump_wall_clock(server, self.dice.one_of(&[-100_000, -30, -1, 1, 100_000]));
            }
            Blow::HandOver | Blow::Fail | Blow::Grow | Blow::Drain | Blow::Revoke => {
                return self.administer(cluster, blow, server);
            }
        };
        self.inflict(cluster, fault, lasts);
    }

    /// Often together with the server that it was talking to, which is when it has most to lose.
    fn strike_client(
        &mut self,
        cluster: &mut Cluster,
        blow: Blow,
        client: NodeId,
        server: NodeId,
        brief: Duration,
    ) {
        let cut_off = Fault::Isolate { node: client, from: cluster.others(client, false), ways: Ways::Both };
        let fault = self.dice.one_of(&[Fault::Pause(client), Fault::Death(client), cut_off]);
        let lasts = match blow {
            Blow::ClientDies => PAST_EVICTION,
            Blow::ClientReturnsLate => self.dice.one_of(&[seconds(40), seconds(44), seconds(46)]),
            _ => self.dice.one_of(&[brief, brief, PAST_CACHE_LEASE]),
        };
        self.inflict(cluster, fault, lasts);
        if self.dice.chance(0.6) {
            self.inflict(cluster, Fault::Kill(server), brief);
        }
    }

    fn rot(&mut self, cluster: &mut Cluster, lasts: Duration) {
        let Some(holder) = cluster.holder(0).filter(|_| self.spared.is_empty()) else { return };
        // Servers that have yet to start may read it too.
        let readers = cluster.servers.iter().copied().chain(cluster.world.nodes().end..STORE).collect();
        self.inflict(cluster, Fault::Rot { object: "rank.0.manifest".into(), readers }, lasts);
        self.inflict(cluster, Fault::Kill(holder), lasts / 2);
        self.agenda.add(cluster.now() + lasts + seconds(2), Due::Retry(0));
    }

    fn flap(&mut self, mut time: Instant, fault: Fault) {
        let period = self.dice.any_scale(millis(40), millis(1600));
        for _ in 0..self.dice.within(2..=6) {
            let lasts = self.dice.evenly(period / 4, period);
            self.agenda.add(time, Due::Inflict(fault.clone(), lasts));
            time = time + lasts + self.dice.evenly(millis(1), period / 2);
        }
    }

    fn administer(&mut self, cluster: &mut Cluster, blow: Blow, server: NodeId) {
        let serving: Vec<RankId> = cluster.map().serving().collect();
        let held = serving.iter().copied().find(|&rank| cluster.holder(rank) == Some(server));
        let rank = held.unwrap_or_else(|| self.dice.one_of(&serving));
        let epoch = cluster.epoch(rank);
        match blow {
            _ if self.plan.spared == Some(rank) => {}
            Blow::HandOver => cluster.order(Action::HandOver { rank, epoch }),
            Blow::Fail => cluster.order(Action::Fail { rank, epoch }),
            Blow::Drain => cluster.order(Action::Drain { rank, heir: self.dice.one_of(&serving) }),
            Blow::Revoke => {
                let stranger = cluster.add_client(0);
                cluster.order(Action::Revoke {
                    credential: cluster.world.name(cluster.clients[stranger]).to_owned(),
                });
            }
            _ if cluster.map().ranks.len() < MOST_RANKS => {
                cluster.order(Action::Grow { serving: serving.len() as u16 + 1 });
            }
            _ => {}
        }
    }

    fn inflict(&mut self, cluster: &mut Cluster, fault: Fault, lasts: Duration) {
        let victims = fault.victims();
        if !victims.is_empty()
            && cluster.can_suffer(&fault)
            && !victims.iter().any(|node| self.spared.contains(node))
        {
            self.agenda.add(cluster.now() + lasts, Due::Lift(cluster.inflict(fault)));
        }
    }
}
