//! Faults of whole machines and racks, which close no connection.

use super::{Due, Storm, blows::Target};
use crate::{
    cluster::{Cluster, Fault, Ways},
    dice::{millis, seconds},
};

impl Storm {
    /// It loses its power, or its switch. Then those inside still reach each other, and a holder can go on answering.
    pub(super) fn silence_rack(&mut self, cluster: &mut Cluster, Target { server, lasts, .. }: Target) {
        let (inside, has_power) = (cluster.rack_mates(server), self.dice.chance(0.6));
        let mut outside = cluster.others(server, true);
        outside.retain(|node| !inside.contains(node));
        for node in inside {
            let fault = if has_power {
                Fault::Isolate { node, from: outside.clone(), ways: Ways::Both }
            } else if cluster.clients.contains(&node) {
                Fault::Pause(node)
            } else {
                Fault::PowerCut(node)
            };
            self.inflict(cluster, fault, lasts);
        }
    }

    /// It keeps standing still, but never for long enough to count as dead.
    pub(super) fn limp(&mut self, cluster: &mut Cluster, Target { server, client, monitor, .. }: Target) {
        let node = self.dice.one_of(&[server, server, server, monitor, client]);
        let (mut at, end) = (cluster.now(), cluster.now() + self.dice.evenly(seconds(2), seconds(15)));
        let running = self.dice.any_scale(millis(2), millis(700));
        while at < end {
            let stopped = self.dice.evenly(millis(200), millis(850));
            self.agenda.add(at, Due::Inflict(Fault::Pause(node), stopped));
            at = at + stopped + running;
        }
    }
}
