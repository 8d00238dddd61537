//! Faults that can overlap and be lifted one by one, and the record of whom they have harmed. Only that
//! record can excuse an eviction or a takeover.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use futures::FutureExt;
use rankfs_proto::{
    Instant, RankId,
    time::{DRIFT_PERCENT, EVICT_AFTER, PATH_TIMEOUT, RENEW_EVERY},
};
use rankfs_store::{Guard, Store};

use super::Cluster;
use crate::{
    check::history::CallId,
    dice::seconds,
    world::{Barrier, NodeId, Objects, STORE},
};

/// A client that has been out of touch for no longer than this, since the last calm, must keep its sessions.
const CLIENT_GRACE: Duration = seconds(40);
/// After this long a fault excuses nothing. With no other anywhere, that is a calm.
const FORGIVEN_AFTER: Duration = seconds(10);
/// Servers give no verdict on a path that was down for less.
const LONG_CUT: Duration = seconds(8);

pub type FaultId = usize;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ways {
    Both,
    /// What the first side sends is held up.
    Out,
    In,
}

#[derive(Clone, Debug)]
pub enum Fault {
    /// `kill -9` of a monitor or server. Lifting it starts a new process.
    Kill(NodeId),
    /// The same, but no connection is closed and the machine stays off the network.
    PowerCut(NodeId),
    Pause(NodeId),
    /// Cuts a node off from the others. They are not harmed by that, so it excuses nothing of theirs.
    Isolate {
        node: NodeId,
        from: Vec<NodeId>,
        ways: Ways,
    },
    /// These cannot connect to the node, though it can to them. It too excuses nothing of theirs.
    Shut {
        node: NodeId,
        from: Vec<NodeId>,
        barrier: Barrier,
    },
    /// Harms both sides.
    Partition(Vec<NodeId>, Vec<NodeId>, Ways),
    /// Breaks the node's connections to these.
    Reset {
        node: NodeId,
        with: Vec<NodeId>,
    },
    /// A client stops dead. Lifting it lets the client ask what became of its changes.
    Death(NodeId),
    /// For everyone alike.
    StorePause(Ways),
    /// The same for only some objects.
    StoreStall(Objects),
    /// Every operation takes this much longer. It has no victim, so it excuses no eviction and no takeover.
    StoreSlow(Duration),
    /// The metadata store has room for only this many bytes more than it holds.
    StoreFills(u64),
    StoreFull,
    /// An object's bytes rot, which any of these servers may trip over. Lifting it repairs them.
    Rot {
        object: String,
        readers: Vec<NodeId>,
    },
    /// An object goes back to this copy of itself. Lifting it restores the latest, unless it is no longer needed.
    Older {
        object: String,
        copy: (Bytes, Guard),
        readers: Vec<NodeId>,
    },
}

#[derive(Default)]
pub struct Faults {
    next: FaultId,
    active: BTreeMap<FaultId, Fault>,
    harm: BTreeMap<NodeId, ActiveFault>,
    last_lifted: Instant,
    /// An administrator asked for these clients' evictions, by these calls, or a script excused them.
    pub(super) expelled: Vec<(NodeId, RankId, Option<CallId>)>,
    /// The faults that have cut a server from others.
    estrangements: BTreeMap<FaultId, Estrangement>,
    /// What each rotten object holds, and should hold.
    rotten: BTreeMap<FaultId, (Vec<u8>, Vec<u8>)>,
    /// What each object was before it went back.
    latest: BTreeMap<FaultId, (Bytes, Guard)>,
}

#[derive(Default)]
struct ActiveFault {
    faults: u32,
    since: Instant,
    before: Duration,
    ended: Instant,
}

struct Estrangement {
    node: NodeId,
    from: Vec<NodeId>,
    began: Instant,
    ended: Instant,
}

impl Fault {
    pub fn victims(&self) -> Vec<NodeId> {
        match self {
            Fault::Kill(node) | Fault::PowerCut(node) | Fault::Pause(node) | Fault::Death(node) => {
                vec![*node]
            }
            Fault::Isolate { node, .. } | Fault::Shut { node, .. } | Fault::Reset { node, .. } => vec![*node],
            Fault::StoreStall(
                Objects::JournalsFrom(node)
                | Objects::PacksFrom(node)
                | Objects::BookmarksFrom(node)
                | Objects::WritesFrom(node)
                | Objects::BytesFrom(node),
            ) => vec![*node],
            Fault::Partition(one, other, _) => [&one[..], other].concat(),
            Fault::StorePause(_) | Fault::StoreStall(_) | Fault::StoreFills(_) | Fault::StoreFull => {
                vec![STORE]
            }
            Fault::StoreSlow(_) => Vec::new(),
            Fault::Rot { readers, .. } | Fault::Older { readers, .. } => readers.clone(),
        }
    }

    fn limits_space(&self) -> bool {
        matches!(self, Fault::StoreFills(_) | Fault::StoreFull)
    }

    /// Each as sender and receiver.
    fn cuts(&self) -> Vec<(NodeId, NodeId)> {
        let everyone: Vec<_> = (0..STORE).collect();
        let (one, other, ways) = match self {
            Fault::Isolate { node, from, ways } => (std::slice::from_ref(node), &from[..], *ways),
            Fault::Partition(one, other, ways) => (&one[..], &other[..], *ways),
            Fault::PowerCut(node) | Fault::Death(node) => {
                (std::slice::from_ref(node), &everyone[..], Ways::Both)
            }
            Fault::StorePause(ways) => (&[STORE][..], &everyone[..], *ways),
            _ => return Vec::new(),
        };
        let pairs = || one.iter().flat_map(|&a| other.iter().map(move |&b| (a, b)));
        let outward = pairs().filter(|_| ways != Ways::In);
        outward.chain(pairs().filter(|_| ways != Ways::Out).map(|(a, b)| (b, a))).collect()
    }
}

impl Faults {
    fn is_calm(&self, now: Instant) -> bool {
        self.active.is_empty() && now - self.last_lifted >= FORGIVEN_AFTER
    }
}

impl Cluster {
    /// Every node but this one, and the store if asked.
    pub fn others(&self, node: NodeId, with_store: bool) -> Vec<NodeId> {
        (0..STORE).chain(with_store.then_some(STORE)).filter(|&other| other != node).collect()
    }

    /// Whether the process is there to be killed or paused.
    pub fn can_suffer(&self, fault: &Fault) -> bool {
        match fault {
            Fault::Kill(node) | Fault::PowerCut(node) | Fault::Pause(node) => self.world.is_up(*node),
            Fault::Rot { .. } | Fault::Older { .. } => {
                self.faults.rotten.is_empty() && self.faults.latest.is_empty()
            }
            _ => true,
        }
    }

    pub fn inflict(&mut self, fault: Fault) -> FaultId {
        let (now, id) = (self.now(), self.faults.next);
        self.faults.next += 1;
        self.describe_fault("FAULT", id, &fault);
        if self.faults.is_calm(now) {
            self.faults.harm.clear();
        }
        if let Fault::Isolate { node, from, .. } | Fault::Shut { node, from, .. } = &fault
            && self.servers.contains(node)
        {
            let cut = Estrangement { node: *node, from: from.clone(), began: now, ended: Instant::NEVER };
            self.faults.estrangements.insert(id, cut);
        }
        for node in fault.victims() {
            let harm = self.faults.harm.entry(node).or_default();
            harm.since = if harm.faults == 0 { now } else { harm.since };
            harm.faults += 1;
        }
        fault.cuts().into_iter().for_each(|(from, to)| self.world.cut(from, to));
        match &fault {
            &Fault::Kill(node) | &Fault::PowerCut(node) => {
                self.faults
                    .active
                    .retain(|_, other| !matches!(other, Fault::Pause(paused) if *paused == node));
                self.world.crash(node, matches!(fault, Fault::PowerCut(_)));
                self.inspect_server(node);
            }
            Fault::Pause(node) => self.world.pause(*node),
            Fault::Death(node) => {
                self.world.pause(*node);
                self.world.break_connections(*node, |_| true);
            }
            Fault::Reset { node, with } => self.world.break_connections(*node, |peer| with.contains(&peer)),
            Fault::Shut { node, from, barrier } => {
                from.iter().for_each(|&it| self.world.shut_port(it, *node, *barrier))
            }
            Fault::StoreStall(objects) => self.world.stick(*objects),
            Fault::StoreSlow(by) => self.world.slow_down_store(*by),
            Fault::StoreFills(room) => self.metadata.set_capacity(self.metadata.used_bytes() + room),
            Fault::StoreFull => self.metadata.set_capacity(0),
            Fault::Older { object, copy, .. } => {
                if let Some(latest) = self.copy_of(object) {
                    self.faults.latest.insert(id, latest);
                    self.metadata.put_back(object, copy.clone());
                }
            }
            Fault::Rot { object, .. } => {
                _ = self.metadata.tamper(object, |bytes| {
                    let (sound, middle) = (bytes.clone(), bytes.len() / 3);
                    bytes.get_mut(middle).into_iter().for_each(|byte| *byte ^= 0x10);
                    self.faults.rotten.insert(id, (bytes.clone(), sound));
                });
            }
            _ => {}
        }
        self.faults.active.insert(id, fault);
        id
    }

    pub fn lift_faults_of(&mut self, node: NodeId) {
        let its = self.faults.active.iter().filter(|(_, fault)| fault.victims().contains(&node));
        its.map(|(id, _)| *id).collect::<Vec<_>>().into_iter().for_each(|id| self.lift(id));
    }

    /// Does nothing if the fault has already ended.
    pub fn lift(&mut self, id: FaultId) {
        let Some(fault) = self.faults.active.remove(&id) else { return };
        self.describe_fault("HEALED", id, &fault);
        let now = self.now();
        self.faults.last_lifted = now;
        self.faults.estrangements.entry(id).and_modify(|cut| cut.ended = now);
        fault.victims().into_iter().for_each(|node| self.end_harm(node));
        fault.cuts().into_iter().for_each(|(from, to)| self.world.mend(from, to));
        match fault {
            Fault::Kill(node) | Fault::PowerCut(node) => self.boot(node),
            Fault::Pause(node) | Fault::Death(node) => {
                self.world.resume(node);
                self.inspect(node);
            }
            Fault::Shut { node, from, barrier } => {
                from.into_iter().for_each(|it| self.world.open_port(it, node, barrier))
            }
            Fault::StoreStall(objects) => self.world.unstick(objects),
            Fault::StoreSlow(by) => self.world.speed_up_store(by),
            _ if fault.limits_space() && !self.faults.active.values().any(Fault::limits_space) => {
                self.metadata.set_capacity(1 << 40);
            }
            Fault::Older { object, .. } => {
                if let Some(((bytes, latest), (_, found))) =
                    self.faults.latest.remove(&id).zip(self.copy_of(&object))
                {
                    self.metadata
                        .put_back(&object, (bytes, Guard { epoch: latest.epoch.max(found.epoch), ..latest }));
                }
            }
            Fault::Rot { object, .. } => {
                let (rotten, sound) = self.faults.rotten.remove(&id).unwrap_or_default();
                _ = self.metadata.tamper(&object, |bytes| {
                    if bytes.starts_with(&rotten) {
                        bytes[..sound.len()].copy_from_slice(&sound);
                    }
                });
            }
            _ => {}
        }
    }

    /// Of an object of the metadata store, as a backup would take it.
    pub fn copy_of(&self, object: &str) -> Option<(Bytes, Guard)> {
        self.metadata.load(object).now_or_never()?.ok()
    }

    /// The objects of the metadata store whose names begin so.
    pub fn objects(&self, prefix: &str) -> Vec<String> {
        self.metadata.list(prefix).now_or_never().and_then(Result::ok).unwrap_or_default()
    }

    pub fn heal(&mut self) {
        while let Some((&id, _)) = self.faults.active.first_key_value() {
            self.lift(id);
        }
    }

    /// The faults that harm any of these nodes now.
    pub fn faults_of(&self, nodes: &[NodeId]) -> Vec<FaultId> {
        let harms = |fault: &Fault| fault.victims().iter().any(|victim| nodes.contains(victim));
        self.faults.active.iter().filter(|(_, fault)| harms(fault)).map(|(&id, _)| id).collect()
    }

    fn end_harm(&mut self, node: NodeId) {
        let now = self.now();
        let harm = self.faults.harm.get_mut(&node).expect("it was harmed");
        harm.faults -= 1;
        if harm.faults == 0 {
            (harm.before, harm.ended) = (harm.before + (now - harm.since), now);
        }
    }

    /// A cut at the holder harms no client, since that appeals. But it cannot before it has noticed, and a fault of its own may
    /// strike first. This is how much of the client's silence such a cut explains. It is nothing unless the wire shows that the
    /// rank has had no sign of the client for all the time that an eviction takes.
    fn unnoticed_cut(&self, client: NodeId, holder: NodeId, rank: RankId) -> Duration {
        let Some(&last_sign) = self.world.watcher.signs_of_life.get(&(client, rank)) else {
            return Duration::ZERO;
        };
        if self.now() - last_sign < EVICT_AFTER * 100 / (100 + DRIFT_PERCENT) {
            return Duration::ZERO;
        }
        let noticed = last_sign + RENEW_EVERY + PATH_TIMEOUT;
        let cuts =
            self.faults.estrangements.values().filter(|cut| cut.node == holder && cut.from.contains(&client));
        let spans = cuts.map(|cut| (cut.began.max(last_sign), cut.ended.min(noticed)));
        spans.filter(|(from, to)| from < to).map(|(from, to)| to - from).max().unwrap_or_default()
    }

    pub fn may_evict(&self, client: NodeId, holder: NodeId, rank: RankId) -> bool {
        let unnoticed = self.unnoticed_cut(client, holder, rank);
        let (now, harm) = (self.now(), self.faults.harm.get(&client));
        let absent = |harm: &ActiveFault| {
            harm.before + if harm.faults > 0 { now - harm.since } else { Duration::ZERO }
        };
        // An order cannot touch a session that began after its answer.
        let is_spent = |from, order: CallId| {
            self.history.records[order].reply.as_ref().is_some_and(|(answered, _)| {
                let mut told = self.history.evictions.iter();
                told.any(|&(who, ended, tick)| {
                    (self.clients[who], ended.rank) == (client, from) && tick > answered.tick
                })
            })
        };
        let expelled = |&(node, from, order): &(NodeId, RankId, Option<CallId>)| {
            node == client
                && self.map().resolve(from) == self.map().resolve(rank)
                && order.is_none_or(|order| !is_spent(from, order))
        };
        (!self.faults.is_calm(now) && harm.is_some_and(|harm| absent(harm) + unnoticed > CLIENT_GRACE))
            || self.faults.expelled.iter().any(expelled)
    }

    /// A verdict on a holder that was harmed may land late, if the monitors or the store were then harmed too.
    pub(super) fn may_depose(&self, server: NodeId) -> bool {
        let lately = |node: &NodeId| {
            let harm = self.faults.harm.get(node);
            harm.is_some_and(|harm| harm.faults > 0 || self.now() - harm.ended < FORGIVEN_AFTER)
        };
        self.faults.harm.contains_key(&server) && self.monitors.iter().chain(&[server, STORE]).any(lately)
    }

    /// A cut between two holders looks the same from both ends. So the other end may be moved in the victim's place, if the
    /// cut was long, and some server still reached the victim.
    pub(super) fn shares_a_cut(&self, server: NodeId, holders: &[NodeId]) -> bool {
        self.faults.estrangements.values().any(|cut| {
            cut.from.contains(&server)
                && cut.node != server
                && holders.contains(&cut.node)
                && self.servers.iter().any(|other| *other != cut.node && !cut.from.contains(other))
                && cut.ended.min(self.now()) - cut.began >= LONG_CUT
                && self.now() - cut.ended < FORGIVEN_AFTER
        })
    }

    fn describe_fault(&self, what: &str, id: FaultId, fault: &Fault) {
        let names = |nodes: &[NodeId]| {
            let real = nodes.iter().filter(|&node| *node == STORE || self.world.nodes().contains(node));
            real.map(|&node| self.world.name(node)).collect::<Vec<_>>().join(",")
        };
        let detail = match fault {
            Fault::Isolate { from, ways, .. } => format!("Isolate from {} {ways:?}", names(from)),
            Fault::Partition(one, other, ways) => {
                format!("Partition {} | {} {ways:?}", names(one), names(other))
            }
            Fault::Shut { from, barrier, .. } => format!("Shut to {} {barrier:?}", names(from)),
            Fault::Reset { with, .. } => format!("Reset with {}", names(with)),
            _ => format!("{fault:?}"),
        };
        self.world
            .note(fault.victims().first().copied().unwrap_or(STORE), format_args!("{what} {id}: {detail}"));
    }
}
