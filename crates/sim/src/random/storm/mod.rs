//! Aims faults. Each lies in wait for some step of a protocol, and hits a node that has just taken part in it.

mod blows;
mod machines;
mod replays;
mod witnesses;

use std::time::Duration;

pub use blows::{Blow, ToClient, ToStore};
use rankfs_proto::{
    Instant, RankId,
    control::{Action, Phase},
};

use super::Plan;
use crate::{
    check::wire::{Cue, CueKind},
    cluster::{Cluster, Fault, FaultId},
    dice::{Dice, micros, millis, seconds},
    world::{Agenda, NodeId, STORE, Verb},
};

/// With how many of them to let pass, at most.
const AIMS: &[(CueKind, usize)] = &[
    (CueKind::ChangeArrives, 20),
    (CueKind::EarlyReply, 10),
    (CueKind::EarlyReply, 3),
    (CueKind::SafeReply, 20),
    (CueKind::RecordsArrive, 10),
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
    (CueKind::TailIsAskedFor, 1),
    (CueKind::Stored(Verb::Append), 3),
    (CueKind::StreamOpens, 2),
    (CueKind::Enters(Phase::Resolve), 1),
    (CueKind::Enters(Phase::Reconnect), 1),
    (CueKind::Enters(Phase::Rejoin), 1),
    (CueKind::ReplayArrives, 3),
    (CueKind::Enters(Phase::ClientReplay), 1),
    (CueKind::Enters(Phase::Active), 1),
];

/// What comes only long after the fault that leads to it.
const LATE_AIMS: &[(CueKind, usize)] = &[
    (CueKind::Evicts, 1),
    (CueKind::Evicts, 1),
    (CueKind::Evicts, 3),
    (CueKind::BreaksTheNews, 2),
    (CueKind::Census, 10),
    (CueKind::GoodbyeArrives, 3),
    (CueKind::ReplayArrives, 6),
    (CueKind::PrepareArrives, 3),
    (CueKind::PrepareArrives, 3),
];
const LATEST: Duration = seconds(60);

struct Ambush {
    blow: Blow,
    on: CueKind,
    skip: usize,
    /// Then it strikes at random.
    until: Instant,
}

enum Due {
    Episode,
    LayLateAmbushes,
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
            let longest = if dice.chance(plan.outages) { LATEST } else { seconds(3) };
            time = time + dice.any_scale(longest / 60, longest);
        }
        Storm { plan: plan.clone(), dice, agenda, ambushes: Vec::new(), spared }
    }

    /// Never, once every fault has come and gone.
    pub fn next_time(&self) -> Instant {
        self.agenda.next_time()
    }

    /// Call after every step. Returns how many calls each worker should make now, at most.
    pub fn poll(&mut self, cluster: &mut Cluster) -> usize {
        self.follow_the_spared_rank(cluster);
        let mut burst = 0;
        let raging = self.next_time() != Instant::NEVER;
        for cue in cluster.cues().iter().filter(|_| raging) {
            self.spring(cluster.now(), cue);
            if matches!(cue.kind, CueKind::Enters(Phase::Replay | Phase::Active) | CueKind::StreamOpens) {
                burst = self.plan.burst / 3;
            }
        }
        while let Some((now, due)) = self.agenda.take(cluster.now()) {
            match due {
                Due::Episode => {
                    burst = self.plan.burst;
                    self.lay_ambushes(now);
                    if self.plan.outages > 0.0 {
                        self.lay_late_ambushes();
                        // By then the calls are mostly over, and the ranks are at their chores.
                        self.agenda
                            .add(now + self.dice.evenly(seconds(3), seconds(25)), Due::LayLateAmbushes);
                    }
                }
                Due::LayLateAmbushes => self.lay_late_ambushes(),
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

    /// If a peer is cut from the spared holder, either rank may be the one that is moved. The spared one must stay healthy,
    /// so whatever its new holder suffered as a standby ends.
    fn follow_the_spared_rank(&mut self, cluster: &mut Cluster) {
        if let Some(holder) = self.plan.spared.and_then(|rank| cluster.holder(rank))
            && !self.spared.contains(&holder)
        {
            self.spared.push(holder);
            cluster.lift_faults_of(holder);
        }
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

    /// They keep nobody waiting: if their moment does not come while other faults last, they never strike.
    fn lay_late_ambushes(&mut self) {
        let (on, most) = self.dice.one_of(LATE_AIMS);
        let skip = self.dice.below(most);
        let mut blows = self.dice.one_of(Blow::UNDOING).to_vec();
        blows.extend(self.dice.weighted(&self.plan.blows).filter(|_| self.dice.chance(0.3)));
        blows.extend(self.dice.chance(0.7).then_some(Blow::RETURN));
        self.ambushes.extend(blows.into_iter().map(|blow| Ambush { blow, on, skip, until: Instant::NEVER }));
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

#[test]
fn a_standby_that_gets_the_spared_rank_is_rid_of_its_faults() {
    use super::{Jobs, bystander::Bystander};
    use crate::{
        cluster::{Shape, Ways},
        world::Trace,
    };

    let mut dice = Dice::new(0);
    let plan = Plan { spared: Some(0), episodes: 0, ..Plan::draw(&mut dice, Jobs::Outages) };
    let mut cluster = Cluster::start(Shape::new(1, 1), 0, Trace::default());
    let mut bystander = Bystander::set_up(&mut cluster, 0);
    let (first, client) = (cluster.holder(0).unwrap(), cluster.clients[bystander.client]);
    let standby = *cluster.servers.iter().find(|&&server| server != first).unwrap();
    let mut storm = Storm::new(&cluster, &plan, dice, vec![first, client, STORE]);
    let cut = Fault::Isolate { node: standby, from: vec![client], ways: Ways::Both };
    storm.inflict(&mut cluster, cut, seconds(30));
    cluster.order(Action::HandOver { rank: 0, epoch: cluster.epoch(0) });
    let end = cluster.now() + seconds(10);
    while cluster.now() < end {
        cluster.step(bystander.next_time);
        storm.poll(&mut cluster);
        bystander.poll(&mut cluster);
    }
    assert_eq!(cluster.holder(0), Some(standby));
}
