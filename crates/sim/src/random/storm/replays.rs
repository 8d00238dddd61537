//! Faults that leave clients to replay their early changes, each at a time of its own.

use std::time::Duration;

use super::{
    Ambush, Blow, Due, Storm,
    blows::{Target, ToClient},
};
use crate::{
    check::wire::CueKind,
    cluster::{Cluster, Fault, Ways},
    dice::{millis, seconds},
};

impl Storm {
    pub(super) fn lose_a_tail(&mut self, cluster: &mut Cluster, target: Target) {
        let now = cluster.now();
        // Those that are late for an earlier takeover now replay into the jam.
        for fault in cluster.faults_of(&cluster.clients) {
            self.agenda.add(now + self.dice.any_scale(millis(1), millis(100)), Due::Lift(fault));
        }
        let death = self.jam_and_kill(cluster, Target { lasts: target.lasts.min(seconds(1)), ..target });
        for witness in cluster.witnesses_of(target.server) {
            self.agenda.add(death, Due::Inflict(Fault::Kill(witness), millis(1)));
        }
        for &client in &cluster.clients {
            let late = self.dice.evenly(millis(600), seconds(3));
            if self.dice.chance(0.6) {
                self.agenda.add(death, Due::Inflict(Fault::Pause(client), late));
            }
        }
        if self.dice.chance(0.4) {
            let (on, skip) = (CueKind::SafeReply, self.dice.below(4));
            self.lie_in_wait(ToClient::ReplaysInAnyOrder, on, skip, death + seconds(3) - now, cluster);
        }
    }

    /// It strikes when the next transaction comes to be prepared, if this one is not.
    pub(super) fn lose_a_tail_in_doubt(&mut self, cluster: &mut Cluster, target: Target) {
        let in_doubt = cluster.live_ranks().into_iter().filter(|&rank| cluster.prepared(rank) > 0);
        let Some(server) = in_doubt.filter_map(|rank| cluster.holder(rank)).next() else {
            if self.dice.chance(0.9) {
                self.lie_in_wait(
                    ToClient::ReplaysAmidATransaction,
                    CueKind::PeerSends,
                    3,
                    millis(100),
                    cluster,
                );
            }
            return;
        };
        let others = cluster.servers.iter().copied().filter(|&other| other != server).collect();
        self.inflict(cluster, Fault::Isolate { node: server, from: others, ways: Ways::In }, millis(700));
        let blow = Blow::Client(ToClient::ReplaysInAnyOrder);
        self.agenda.add(cluster.now() + millis(15), Due::Strike(blow, [server, target.client]));
    }

    fn lie_in_wait(
        &mut self,
        blow: ToClient,
        on: CueKind,
        skip: usize,
        at_most: Duration,
        cluster: &Cluster,
    ) {
        let until = cluster.now() + at_most;
        self.ambushes.push(Ambush { blow: Blow::Client(blow), on, skip, until });
        self.agenda.add(until, Due::GiveUpWaiting);
    }
}
