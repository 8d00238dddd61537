//! The kinds of fault, and whom each one hits.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::FutureExt;
use rankfs_database::inspect::Inspector;
use rankfs_proto::{Instant, RankId, control::Action};
use rankfs_store::Guard;

use super::{Due, Storm, witnesses::ToWitnesses};
use crate::{
    cluster::{Cluster, Fault, Ways},
    dice::{millis, seconds},
    world::{Barrier, NodeId, Objects, STORE},
};

/// Enough to make every cache lease end, and every session.
const PAST_CACHE_LEASE: Duration = seconds(14);
const PAST_EVICTION: Duration = seconds(55);
const MOST_RANKS: usize = 7;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Blow {
    Server(ToServer),
    Witnesses(ToWitnesses),
    Network(ToNetwork),
    Store(ToStore),
    Monitor(ToMonitor),
    Client(ToClient),
    Admin(ByAdmin),
    SilentRack,
    Limp,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ToServer {
    Kill,
    /// Its journal stalls first, so that it dies with many early replies unsafe.
    StallAndKill,
    /// The same, but it can still read its tables, and so answer more.
    JamAndKill,
    PowerCut,
    Pause,
    WallJump,
    KillEverything,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ToNetwork {
    Isolate,
    /// A holder loses the monitors, but perhaps not the store or some clients.
    Depose,
    /// A holder and a client are left behind together, with no monitor to tell them.
    Strand,
    /// The same for longer than a cache lease, and no other server can tell the client either.
    StrandAlone,
    /// A holder loses some of the others, which leaves transactions in doubt.
    Estrange,
    /// A server keeps the monitors and the store, and loses its clients, its peers or both. It often lasts long.
    Shun,
    Partition,
    Flap,
    Reset,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ToStore {
    Unreachable,
    Pause,
    /// Only some objects, so that journals may stall while reads work, or the reverse.
    Stall,
    /// One object, while all the others answer.
    Hang,
    /// No journal can make its next segment.
    NoSpare,
    /// By anything from 1 ms to 5 s.
    Slow,
    /// It has a little room left, which the ranks use up.
    Fills,
    Full,
    /// A manifest is unreadable just when it is needed, until an administrator repairs it.
    Rot,
    /// The same, but it is a segment of the journal, and it is as empty as when it was made.
    Older,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ToMonitor {
    Kill,
    Upset,
    /// All of them, just as they have replaced a holder.
    KillAll,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ToClient {
    Pause,
    ReturnsLate,
    Dies,
    /// Just before a holder whose journal has jammed.
    DiesWithEarlyReplies,
    /// It is cut off until changes have gone past its cache, and a holder that it never hears from again dies.
    MissesRevokes,
    /// Every absent one is back in a moment.
    Returns,
    /// A holder loses its tail and its witnesses, and clients come back one by one. Often its successor fares the same.
    ReplaysInAnyOrder,
    /// The same, for a holder that has prepared a transaction and not heard the outcome.
    ReplaysAmidATransaction,
    /// A holder loses its tail, and for longer than an eviction takes, the client reaches all but its successor.
    MissesTheSuccessor,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ByAdmin {
    HandOver,
    Restart,
    Fail,
    Grow,
    Drain,
    Evict,
    Revoke,
}

impl Blow {
    pub const WEIGHTS: &[(Blow, u32)] = &[
        (Blow::Server(ToServer::Kill), 30),
        (Blow::Server(ToServer::StallAndKill), 30),
        (Blow::Server(ToServer::PowerCut), 10),
        (Blow::Server(ToServer::Pause), 16),
        (Blow::Server(ToServer::WallJump), 3),
        (Blow::Server(ToServer::KillEverything), 3),
        (Blow::Witnesses(ToWitnesses::Upset), 10),
        (Blow::Witnesses(ToWitnesses::DieWithTheHolder), 20),
        (Blow::Witnesses(ToWitnesses::LagAsTheHolderDies), 10),
        (Blow::Network(ToNetwork::Isolate), 12),
        (Blow::Network(ToNetwork::Depose), 12),
        (Blow::Network(ToNetwork::Strand), 10),
        (Blow::Network(ToNetwork::StrandAlone), 4),
        (Blow::Network(ToNetwork::Estrange), 12),
        (Blow::Network(ToNetwork::Partition), 8),
        (Blow::Network(ToNetwork::Flap), 6),
        (Blow::Network(ToNetwork::Reset), 20),
        (Blow::Store(ToStore::Unreachable), 8),
        (Blow::Store(ToStore::Pause), 4),
        (Blow::Store(ToStore::Full), 3),
        (Blow::Store(ToStore::Rot), 1),
        (Blow::Monitor(ToMonitor::Kill), 6),
        (Blow::Monitor(ToMonitor::Upset), 8),
        (Blow::Client(ToClient::Pause), 14),
        (Blow::Client(ToClient::ReturnsLate), 2),
        (Blow::Client(ToClient::Dies), 4),
        (Blow::Admin(ByAdmin::HandOver), 8),
        (Blow::Admin(ByAdmin::Restart), 4),
        (Blow::Admin(ByAdmin::Fail), 4),
        (Blow::Admin(ByAdmin::Grow), 4),
        (Blow::Admin(ByAdmin::Drain), 8),
        (Blow::Admin(ByAdmin::Evict), 3),
        (Blow::Admin(ByAdmin::Revoke), 1),
    ];

    /// Besides those.
    pub const IN_OUTAGES: &[(Blow, u32)] = &[
        (Blow::Server(ToServer::JamAndKill), 20),
        (Blow::Network(ToNetwork::Shun), 30),
        (Blow::Store(ToStore::Stall), 40),
        (Blow::Monitor(ToMonitor::KillAll), 10),
        (Blow::Client(ToClient::Dies), 30),
        (Blow::Client(ToClient::DiesWithEarlyReplies), 100),
        (Blow::Admin(ByAdmin::Drain), 15),
        (Blow::Admin(ByAdmin::Evict), 10),
    ];

    /// Besides the first.
    pub const FOR_WITNESSES: &[(Blow, u32)] = &[
        (Blow::Witnesses(ToWitnesses::Upset), 40),
        (Blow::Witnesses(ToWitnesses::DieWithTheHolder), 60),
        (Blow::Witnesses(ToWitnesses::LagAsTheHolderDies), 100),
        (Blow::Witnesses(ToWitnesses::ChangeAsTheHolderDies), 100),
        (Blow::Witnesses(ToWitnesses::ServeADeposedHolder), 60),
        (Blow::Witnesses(ToWitnesses::OutliveTwoHolders), 100),
    ];

    /// Besides the first.
    pub const FOR_RACKS: &[(Blow, u32)] = &[(Blow::SilentRack, 300), (Blow::Limp, 300)];

    /// Only a drain moves a large file.
    pub const AMONG_LARGE_THINGS: &[(Blow, u32)] = &[(Blow::Admin(ByAdmin::Drain), 100)];

    /// Besides the first.
    pub const FOR_ZOMBIES: (Blow, u32) = (Blow::Network(ToNetwork::StrandAlone), 1000);

    /// Besides the first.
    pub const FOR_INTENTS: (Blow, u32) = (Blow::Client(ToClient::ReplaysInAnyOrder), 1000);

    /// Besides the first.
    pub const FOR_ORDER: &[(Blow, u32)] = &[
        (Blow::Client(ToClient::DiesWithEarlyReplies), 1000),
        (Blow::Client(ToClient::ReplaysInAnyOrder), 300),
    ];

    /// Besides the first.
    pub const FOR_LEASES: (Blow, u32) = (Blow::Client(ToClient::MissesRevokes), 400);

    /// Besides the first.
    pub const AT_STORE_LIMITS: &[(Blow, u32)] = &[
        (Blow::Store(ToStore::Hang), 60),
        (Blow::Store(ToStore::NoSpare), 60),
        (Blow::Store(ToStore::Slow), 60),
        (Blow::Store(ToStore::Fills), 40),
        (Blow::Store(ToStore::Older), 40),
        (Blow::Store(ToStore::Stall), 20),
    ];

    /// Besides the first: what ends the sessions that blocks were reserved through.
    pub const FOR_CONTENTS: &[(Blow, u32)] = &[
        (Blow::Admin(ByAdmin::Evict), 30),
        (Blow::Admin(ByAdmin::Drain), 30),
        (Blow::Client(ToClient::DiesWithEarlyReplies), 10),
        (Blow::Store(ToStore::Stall), 10),
    ];

    /// What can make a holder's latest record come to nothing, after it has acted on it.
    pub const UNDOING: &[&[Blow]] = &[
        &[Blow::Server(ToServer::JamAndKill)],
        &[Blow::Server(ToServer::JamAndKill)],
        &[Blow::Server(ToServer::StallAndKill)],
        &[Blow::Server(ToServer::Kill)],
        &[Blow::Store(ToStore::Stall), Blow::Admin(ByAdmin::Fail)],
        &[Blow::Store(ToStore::Unreachable), Blow::Admin(ByAdmin::Fail)],
        &[Blow::Network(ToNetwork::Strand)],
    ];
    pub const RETURN: Blow = Blow::Client(ToClient::Returns);
}

/// Whom a blow hits if it needs a node of that kind, in which directions, and for how long.
#[derive(Clone, Copy)]
pub(super) struct Target {
    pub server: NodeId,
    pub client: NodeId,
    pub monitor: NodeId,
    pub ways: Ways,
    pub lasts: Duration,
}

impl Target {
    fn cut(&self, node: NodeId, from: Vec<NodeId>) -> Fault {
        Fault::Isolate { node, from, ways: self.ways }
    }
}

impl Storm {
    /// `near` have just taken part in something.
    pub(super) fn strike(&mut self, cluster: &mut Cluster, blow: Blow, near: [NodeId; 2]) {
        let lengths = [self.dice.evenly(seconds(1), seconds(4)), self.dice.any_scale(millis(2), seconds(8))];
        let mut target = Target {
            server: self.victim(&cluster.servers, near),
            client: self.victim(&cluster.clients, near),
            monitor: self.victim(&cluster.monitors, [cluster.leader().unwrap_or(STORE); 2]),
            ways: self.dice.one_of(&[Ways::Both, Ways::Both, Ways::Out, Ways::In]),
            lasts: self.dice.one_of(&lengths),
        };
        if self.dice.chance(self.plan.outages) {
            target.lasts = self.dice.evenly(PAST_CACHE_LEASE, PAST_EVICTION + seconds(10));
        }
        match blow {
            Blow::Server(blow) => self.strike_server(cluster, blow, target),
            Blow::Witnesses(blow) => self.strike_witnesses(cluster, blow, target),
            Blow::Network(blow) => self.strike_network(cluster, blow, target),
            Blow::Store(blow) => self.strike_store(cluster, blow, target),
            Blow::Monitor(blow) => self.strike_monitor(cluster, blow, target),
            Blow::Client(blow) => self.strike_client(cluster, blow, target),
            Blow::Admin(blow) => self.administer(cluster, blow, target),
            Blow::SilentRack => self.silence_rack(cluster, target),
            Blow::Limp => self.limp(cluster, target),
        }
    }

    fn strike_server(&mut self, cluster: &mut Cluster, blow: ToServer, target: Target) {
        let Target { server, lasts, .. } = target;
        match blow {
            ToServer::Kill => self.inflict(cluster, Fault::Kill(server), lasts),
            ToServer::PowerCut => self.inflict(cluster, Fault::PowerCut(server), lasts),
            ToServer::Pause => self.inflict(cluster, Fault::Pause(server), lasts),
            ToServer::StallAndKill => {
                let stall = self.dice.any_scale(millis(5), millis(400));
                self.inflict(cluster, target.cut(server, vec![STORE]), stall + lasts);
                self.agenda.add(cluster.now() + stall, Due::Inflict(Fault::Kill(server), lasts));
            }
            ToServer::JamAndKill => _ = self.jam_and_kill(cluster, target),
            ToServer::WallJump => {
                cluster.world.jump_wall_clock(server, self.dice.one_of(&[-100_000, -30, -1, 1, 100_000]))
            }
            ToServer::KillEverything => {
                for node in [cluster.servers.clone(), cluster.monitors.clone()].concat() {
                    let lasts = self.dice.any_scale(millis(2), seconds(2));
                    self.inflict(cluster, Fault::Kill(node), lasts);
                }
            }
        }
    }

    /// Returns when it dies.
    pub(super) fn jam_and_kill(
        &mut self,
        cluster: &mut Cluster,
        Target { server, lasts, .. }: Target,
    ) -> Instant {
        let jam = self.dice.any_scale(millis(20), millis(600));
        self.inflict(cluster, Fault::StoreStall(Objects::JournalsFrom(server)), jam + seconds(4));
        self.agenda.add(cluster.now() + jam, Due::Inflict(Fault::Kill(server), lasts));
        cluster.now() + jam
    }

    fn strike_network(&mut self, cluster: &mut Cluster, blow: ToNetwork, target: Target) {
        let Target { server, client, monitor, ways, mut lasts } = target;
        let (anyone, with_store) = (self.dice.one_of(&[server, server, client]), self.dice.chance(0.5));
        let fault = match blow {
            ToNetwork::Isolate => target.cut(anyone, cluster.others(anyone, with_store)),
            ToNetwork::Depose => {
                let more = self.some_of(cluster.clients.iter().copied().chain([STORE]));
                target.cut(server, [cluster.monitors.clone(), more].concat())
            }
            ToNetwork::Strand | ToNetwork::StrandAlone => {
                let target = Target { ways: Ways::Both, ..target };
                let mut informants = cluster.monitors.clone();
                lasts = self.dice.one_of(&[lasts, PAST_CACHE_LEASE]);
                if blow == ToNetwork::StrandAlone {
                    informants.extend(cluster.servers.iter().filter(|&&other| other != server));
                    lasts = PAST_CACHE_LEASE;
                }
                self.inflict(cluster, target.cut(client, informants), lasts);
                // It may keep all of the store but its journal, and so be able to write to the fences.
                let keeps_fences = blow == ToNetwork::StrandAlone && self.dice.chance(0.3);
                if keeps_fences {
                    self.inflict(cluster, Fault::StoreStall(Objects::JournalsFrom(server)), lasts);
                }
                target.cut(
                    server,
                    cluster
                        .others(server, !keeps_fences)
                        .into_iter()
                        .filter(|&node| node != client)
                        .collect(),
                )
            }
            ToNetwork::Estrange => target.cut(server, self.some_of(cluster.servers.clone())),
            ToNetwork::Shun => {
                let mut all = cluster.others(server, false);
                all.retain(|node| !cluster.monitors.contains(node));
                let (peers, clients) = all.iter().partition(|node| cluster.servers.contains(node));
                let some_clients = self.some_of(cluster.clients.clone());
                let from = self.dice.one_of(&[all, peers, clients, some_clients]);
                lasts = self.dice.one_of(&[lasts, PAST_EVICTION]);
                match self.dice.one_of(&[None, Some(Barrier::Drops), Some(Barrier::Refuses)]) {
                    Some(barrier) => Fault::Shut { node: server, from, barrier },
                    None => target.cut(server, from),
                }
            }
            ToNetwork::Partition => {
                let nodes = cluster.world.nodes().filter(|node| !self.spared.contains(node));
                let (one, other): (Vec<_>, Vec<_>) = nodes.partition(|_| self.dice.chance(0.4));
                Fault::Partition(one, self.some_of(other), ways)
            }
            ToNetwork::Flap => {
                let node = self.dice.one_of(&[server, client, monitor]);
                return self.flap(cluster.now(), target.cut(node, cluster.others(node, with_store)));
            }
            ToNetwork::Reset => {
                lasts = Duration::ZERO;
                let choices = [vec![server, client], cluster.servers.clone(), cluster.others(anyone, false)];
                Fault::Reset { node: anyone, with: self.dice.one_of(&choices) }
            }
        };
        self.inflict(cluster, fault, lasts);
    }

    fn flap(&mut self, mut time: Instant, fault: Fault) {
        let period = self.dice.any_scale(millis(40), millis(1600));
        for _ in 0..self.dice.within(2..=6) {
            let lasts = self.dice.evenly(period / 4, period);
            self.agenda.add(time, Due::Inflict(fault.clone(), lasts));
            time = time + lasts + self.dice.evenly(millis(1), period / 2);
        }
    }

    fn strike_store(&mut self, cluster: &mut Cluster, blow: ToStore, target: Target) {
        let Target { server, monitor, ways, lasts, .. } = target;
        let fault = match blow {
            ToStore::Unreachable => target.cut(self.dice.one_of(&[server, server, monitor]), vec![STORE]),
            ToStore::Pause => Fault::StorePause(ways),
            ToStore::Stall => {
                let named =
                    Objects::Named(self.dice.one_of(&["journal", "journal", "table", "manifest", "map"]));
                let disk = Objects::OnDisk(self.dice.any());
                Fault::StoreStall(self.dice.one_of(&[named, disk]))
            }
            ToStore::Hang => {
                let names: Vec<_> = cluster.objects("").iter().map(|name| Objects::only(name)).collect();
                let Some(object) = self.dice.pick(&names) else { return };
                Fault::StoreStall(object)
            }
            ToStore::NoSpare => Fault::StoreStall(Objects::NewSegments),
            ToStore::Slow if !self.spared.is_empty() => return,
            ToStore::Slow => {
                let fault = Fault::StoreSlow(self.dice.any_scale(millis(1), seconds(5)));
                return self.agenda.add(cluster.now() + lasts, Due::Lift(cluster.inflict(fault)));
            }
            ToStore::Fills => Fault::StoreFills(self.dice.within(100..=20_000)),
            ToStore::Full => Fault::StoreFull,
            ToStore::Rot | ToStore::Older => {
                let Some(holder) = cluster.holder(0).filter(|_| self.spared.is_empty()) else { return };
                self.inflict(cluster, Fault::Kill(holder), lasts / 2);
                self.agenda.add(cluster.now() + lasts + seconds(2), Due::Retry(0));
                // Servers that have yet to start may read it too.
                let readers =
                    cluster.servers.iter().copied().chain(cluster.world.nodes().end..STORE).collect();
                if blow == ToStore::Rot {
                    Fault::Rot { object: "rank.0.manifest".into(), readers }
                } else {
                    let Some((object, copy)) = emptied_segment(cluster) else { return };
                    Fault::Older { object, copy, readers }
                }
            }
        };
        self.inflict(cluster, fault, lasts);
    }

    fn strike_monitor(&mut self, cluster: &mut Cluster, blow: ToMonitor, target: Target) {
        let (monitor, with_store) = (target.monitor, self.dice.chance(0.5));
        let fault = self.dice.one_of(&match blow {
            ToMonitor::Kill => [Fault::Kill(monitor), Fault::PowerCut(monitor)],
            ToMonitor::KillAll => {
                let time = cluster.now() + self.dice.any_scale(millis(1), millis(1500));
                for &monitor in &cluster.monitors {
                    self.agenda.add(time, Due::Inflict(Fault::Kill(monitor), target.lasts));
                }
                return self.strike_server(cluster, ToServer::Kill, target);
            }
            ToMonitor::Upset => {
                [Fault::Pause(monitor), target.cut(monitor, cluster.others(monitor, with_store))]
            }
        });
        self.inflict(cluster, fault, target.lasts);
    }

    /// Often together with the server that it was talking to, which is when it has most to lose.
    fn strike_client(&mut self, cluster: &mut Cluster, blow: ToClient, target: Target) {
        let Target { client, lasts: brief, .. } = target;
        let cut_off = Fault::Isolate { node: client, from: cluster.others(client, false), ways: Ways::Both };
        let fault = self.dice.one_of(&[Fault::Pause(client), Fault::Death(client), cut_off.clone()]);
        let lasts = match blow {
            ToClient::Pause => self.dice.one_of(&[brief, brief, PAST_CACHE_LEASE]),
            ToClient::ReturnsLate => self.dice.one_of(&[seconds(40), seconds(44), seconds(46)]),
            ToClient::Dies => PAST_EVICTION,
            ToClient::DiesWithEarlyReplies => {
                let time = self.jam_and_kill(cluster, Target { lasts: brief.min(seconds(2)), ..target });
                return self.agenda.add(time, Due::Inflict(fault, PAST_EVICTION));
            }
            ToClient::MissesRevokes => {
                let lasts = self.dice.evenly(millis(1200), seconds(4));
                let time = cluster.now() + self.dice.evenly(Duration::ZERO, lasts);
                let blow = self.dice.one_of(&[ToServer::PowerCut, ToServer::Kill, ToServer::JamAndKill]);
                self.agenda.add(time, Due::Strike(Blow::Server(blow), [target.server; 2]));
                return self.inflict(cluster, cut_off, lasts);
            }
            ToClient::ReplaysInAnyOrder => return self.lose_a_tail(cluster, target),
            ToClient::ReplaysAmidATransaction => return self.lose_a_tail_in_doubt(cluster, target),
            ToClient::MissesTheSuccessor => {
                let death = self.jam_and_kill(cluster, Target { lasts: brief.min(seconds(1)), ..target });
                let apart = Fault::Isolate { node: client, from: vec![target.server], ways: Ways::Both };
                return self.agenda.add(death, Due::Inflict(apart, PAST_EVICTION));
            }
            ToClient::Returns => {
                let time = cluster.now() + self.dice.any_scale(millis(1), seconds(2));
                let faults = cluster.faults_of(&cluster.clients);
                return faults.into_iter().for_each(|fault| self.agenda.add(time, Due::Lift(fault)));
            }
        };
        let mut time = cluster.now();
        if let Some(blow) = self.dice.one_of(&[None, Some(ToServer::Kill), Some(ToServer::StallAndKill)]) {
            self.strike_server(cluster, blow, target);
            if blow == ToServer::StallAndKill {
                time = time + self.dice.any_scale(millis(1), millis(20));
            }
        }
        self.agenda.add(time, Due::Inflict(fault, lasts));
    }

    fn administer(&mut self, cluster: &mut Cluster, blow: ByAdmin, Target { server, client, .. }: Target) {
        let serving: Vec<RankId> = cluster.map().serving().collect();
        let held = serving.iter().copied().find(|&rank| cluster.holder(rank) == Some(server));
        let rank = held.unwrap_or_else(|| self.dice.one_of(&serving));
        let epoch = cluster.epoch(rank);
        match blow {
            _ if self.plan.spared == Some(rank)
                || self.spared.contains(&server)
                || self.spared.contains(&client) => {}
            ByAdmin::HandOver => cluster.order(Action::HandOver { rank, epoch }),
            ByAdmin::Restart => cluster.ask_to_stop(server),
            ByAdmin::Fail => cluster.order(Action::Fail { rank, epoch }),
            ByAdmin::Grow if cluster.map().ranks.len() >= MOST_RANKS => {}
            ByAdmin::Grow => cluster.order(Action::Grow { serving: serving.len() as u16 + 1 }),
            ByAdmin::Drain => cluster.order(Action::Drain { rank, heir: self.dice.one_of(&serving) }),
            ByAdmin::Evict => cluster.expel(client, rank),
            ByAdmin::Revoke => {
                let stranger = cluster.add_client(0);
                let credential = cluster.world.name(cluster.clients[stranger]).to_owned();
                cluster.order(Action::Revoke { credential });
            }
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
}

/// The last segment that rank 0's manifest has seen the journal leave. The loss of a later one looks like a crash.
fn emptied_segment(cluster: &Cluster) -> Option<(String, (Bytes, Guard))> {
    let inspector = Inspector::open(Arc::new(cluster.metadata.clone()), 0).now_or_never()?.ok()??;
    let reached = inspector.summary().reached_segment;
    let name = cluster.objects("rank.0.journal").into_iter().rfind(|name| *name < reached)?;
    let (_, guard) = cluster.copy_of(&name)?;
    Some((name, (Bytes::new(), Guard { position: 0, ..guard })))
}
