//! Faults that hit a holder's witnesses, mostly at the moment when the holder is lost too.

use rankfs_proto::{
    Instant,
    control::{Action, Phase},
};

use super::{
    Ambush, Blow, Due, Storm,
    blows::{Target, ToServer},
};
use crate::{
    check::wire::CueKind,
    cluster::{Cluster, Fault, Ways},
    dice::{millis, seconds},
    world::{NodeId, Objects, STORE},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ToWitnesses {
    /// One is killed, paused or cut off, and the holder lives.
    Upset,
    /// All of them. Some are back, with nothing, by the time that the successor asks.
    DieWithTheHolder,
    /// One of them misses the holder's last records, as the store does.
    LagAsTheHolderDies,
    /// The holder replaces one, and the record of that is lost, or is stored without the holder's knowing.
    ChangeAsTheHolderDies,
    /// The holder keeps its witnesses and its clients, and loses its rank.
    ServeADeposedHolder,
    /// The successor dies too, often before it has stored the tail.
    OutliveTwoHolders,
}

impl Storm {
    pub(super) fn strike_witnesses(&mut self, cluster: &mut Cluster, blow: ToWitnesses, mut target: Target) {
        let holders = cluster.live_ranks().into_iter().filter_map(|rank| Some((rank, cluster.holder(rank)?)));
        let holders: Vec<_> = holders.collect();
        let aimed_at = holders.iter().copied().find(|&(_, holder)| holder == target.server);
        let Some((rank, holder)) = aimed_at.or_else(|| self.dice.pick(&holders)) else { return };
        let witnesses = cluster.witnesses_of(holder);
        let Some(witness) = self.dice.pick(&witnesses) else { return };
        target.server = holder;
        let (now, lasts) = (cluster.now(), target.lasts);
        let cut = |from: Vec<NodeId>, ways| Fault::Isolate { node: holder, from, ways };
        match blow {
            ToWitnesses::Upset => {
                let apart = Fault::Isolate { node: witness, from: vec![holder], ways: target.ways };
                let faults = [Fault::Kill(witness), Fault::PowerCut(witness), Fault::Pause(witness), apart];
                let fault = self.dice.one_of(&faults);
                self.inflict(cluster, fault, lasts);
            }
            ToWitnesses::DieWithTheHolder => {
                let death = self.jam_and_kill(cluster, target);
                for witness in witnesses {
                    let fault = self.dice.one_of(&[Fault::Kill(witness), Fault::PowerCut(witness)]);
                    self.agenda.add(death, Due::Inflict(fault, self.dice.one_of(&[millis(1), lasts])));
                }
                self.delay_a_client(cluster, death, target);
            }
            ToWitnesses::LagAsTheHolderDies => {
                self.inflict(cluster, cut(vec![witness], Ways::Out), seconds(4));
                self.cut_power_soon(cluster, target);
            }
            ToWitnesses::ChangeAsTheHolderDies => {
                // What it sends to the store arrives, or does not.
                let ways = self.dice.one_of(&[Ways::In, Ways::Out]);
                self.inflict(cluster, Fault::Reset { node: witness, with: vec![holder] }, millis(0));
                let later = now + self.dice.any_scale(millis(1), millis(20));
                self.agenda.add(later, Due::Inflict(cut(vec![STORE], ways), seconds(4)));
                if self.dice.chance(0.5) {
                    let others = cluster.servers.iter().copied().filter(|other| !witnesses.contains(other));
                    self.agenda.add(later, Due::Inflict(cut(others.collect(), Ways::Out), seconds(4)));
                }
                let death = later + self.dice.any_scale(millis(20), millis(300));
                self.agenda.add(death, Due::Inflict(Fault::PowerCut(holder), lasts));
                self.delay_a_client(cluster, death, target);
            }
            ToWitnesses::ServeADeposedHolder if self.spared.contains(&holder) => {}
            ToWitnesses::ServeADeposedHolder => {
                self.inflict(
                    cluster,
                    cut([&cluster.monitors[..], &[STORE]].concat(), Ways::Both),
                    seconds(3),
                );
                let uninformed =
                    Fault::Isolate { node: target.client, from: cluster.monitors.clone(), ways: Ways::Both };
                self.inflict(cluster, uninformed, seconds(3));
                cluster.order(Action::Fail { rank, epoch: cluster.epoch(rank) });
            }
            ToWitnesses::OutliveTwoHolders => {
                if self.dice.chance(0.5) {
                    // So that the successor is another server, and the witness outlives it.
                    let unfit =
                        Fault::Isolate { node: witness, from: cluster.monitors.clone(), ways: Ways::Both };
                    self.inflict(cluster, unfit, seconds(4));
                } else if self.dice.chance(0.5) {
                    witnesses.iter().for_each(|&node| self.inflict(cluster, Fault::Kill(node), millis(700)));
                }
                let death = self.jam_and_kill(cluster, target);
                self.delay_a_client(cluster, death, target);
                self.lie_in_wait_for_the_successor(death);
            }
        }
    }

    fn lie_in_wait_for_the_successor(&mut self, from: Instant) {
        let moments =
            [CueKind::TailIsAskedFor, CueKind::Enters(Phase::Resolve), CueKind::Enters(Phase::Active)];
        let (on, until) = (self.dice.one_of(&moments), from + seconds(2));
        let blow = self.dice.one_of(&[ToServer::Kill, ToServer::StallAndKill, ToServer::JamAndKill]);
        self.ambushes.push(Ambush { blow: Blow::Server(blow), on, skip: 0, until });
        self.agenda.add(until, Due::GiveUpWaiting);
    }

    /// Unlike a kill, this loses what the holder has sent and is held up on its way.
    fn cut_power_soon(&mut self, cluster: &mut Cluster, target: Target) {
        let jam = self.dice.any_scale(millis(10), millis(300));
        self.inflict(cluster, Fault::StoreStall(Objects::JournalsFrom(target.server)), jam + seconds(4));
        self.agenda.add(cluster.now() + jam, Due::Inflict(Fault::PowerCut(target.server), target.lasts));
        self.delay_a_client(cluster, cluster.now() + jam, target);
    }

    /// A client that replays at once hides what the successor has missed.
    fn delay_a_client(&mut self, cluster: &Cluster, from: Instant, target: Target) {
        let other = self.dice.one_of(&cluster.clients);
        let client = self.dice.one_of(&[target.client, other]);
        self.agenda.add(from, Due::Inflict(Fault::Pause(client), self.dice.evenly(seconds(2), seconds(6))));
    }
}
