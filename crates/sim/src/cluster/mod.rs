//! Monitors, servers and clients in a [`World`], with every call recorded and every step watched.

mod calls;
mod faults;
mod holders;
mod loans;
mod operator;
mod upgrade;

use std::{collections::BTreeMap, time::Duration};

pub use calls::{Session, change, make, make_with_mode};
use faults::Faults;
pub use faults::{Fault, FaultId, Ways};
use holders::Holders;
use operator::Operator;
use rankfs_client::machine::{Call, ClientMachine, Config, Notice, Read};
use rankfs_database::Tuning;
use rankfs_monitor::{Monitor, MonitorConfig};
use rankfs_proto::{
    Caller, Handle, Identity, Instant, Level, RankId, Role,
    control::{Action, Rack, ServerId},
    manage::Manage,
    ops::Query,
    snapshot::SnapshotId,
    time::EVICT_AFTER,
    token::ClusterKey,
};
use rankfs_rank::{
    Limits,
    server::{Server, ServerConfig},
};
use rankfs_store::MemoryStore;
use std::sync::Arc;
pub use upgrade::Upgrade;

use crate::{
    check::{
        history::{CallId, ClientId, History},
        wire::{Cue, Wiretap},
    },
    dice::{Dice, seconds},
    promise,
    world::{NodeId, Trace, Weather, World},
};

/// No client is told it, and the checkers need it to know the clients' ids.
pub const KEY: ClusterKey = ClusterKey([1; 32]);
pub const MONITORS: [&str; 3] = ["mon-a", "mon-b", "mon-c"];
/// A run that takes more steps than this is spinning.
const MOST_STEPS: u64 = 20_000_000;
/// Room for the longest segment of a tiny tuning, which may end with two frames that are both full.
const TINY_LARGEST_OBJECT: u64 = 16 << 10;

#[derive(Clone, Debug)]
pub struct Shape {
    pub ranks: RankId,
    pub standbys: usize,
    /// Monitors, servers and clients are each dealt out over so many. With 0 they have no rack.
    pub racks: u16,
    /// How many each holder wants.
    pub witnesses: usize,
    pub tuning: Tuning,
    pub limits: Limits,
    pub weather: Weather,
    pub upgrade: Upgrade,
}

impl Shape {
    pub fn new(ranks: RankId, standbys: usize) -> Shape {
        Shape {
            ranks,
            standbys,
            racks: 0,
            witnesses: 0,
            tuning: Tuning::tiny(),
            // Scripts stage an eviction by silence alone.
            limits: Limits { silence: EVICT_AFTER, ..Limits::default() },
            weather: Weather::FAIR,
            upgrade: Upgrade::Finished,
        }
    }
}

pub struct Cluster {
    pub world: World<Wiretap>,
    pub history: History,
    pub metadata: MemoryStore,
    pub data: MemoryStore,
    pub monitors: Vec<NodeId>,
    pub servers: Vec<NodeId>,
    pub clients: Vec<NodeId>,
    /// The calls that the last step answered or settled.
    pub news: Vec<CallId>,
    /// If it is some, every notice is added, for whoever runs a machine beside a client's.
    pub notices: Option<Vec<(ClientId, Notice)>>,
    pub steps: u64,
    shape: Shape,
    dice: Dice,
    operator: NodeId,
    upgrade_tries: u32,
    faults: Faults,
    holders: Holders,
    borrowers: BTreeMap<ClientId, loans::Borrower>,
    /// Each client's identity and configuration.
    settings: Vec<(Identity, Config)>,
    /// For a client that has stopped, the one that was connected in its place.
    successors: BTreeMap<ClientId, ClientId>,
    /// Files that a client is known to have open, with the first call since.
    /// With the tick at which each was last shown to be there.
    open: BTreeMap<(ClientId, Handle), (CallId, u64)>,
}

impl Cluster {
    /// Returns once every rank is active.
    pub fn start(shape: Shape, seed: u64, trace: Trace) -> Cluster {
        // By an earlier run on this thread.
        rankfs_proto::probe::has_encoded_newest();
        let mut dice = Dice::new(seed);
        let mut world = World::new(dice.fork(), shape.weather, Wiretap::default(), trace);
        if shape.tuning.segment_bytes == Tuning::tiny().segment_bytes {
            world.largest_object = TINY_LARGEST_OBJECT;
        }
        let monitors =
            MONITORS.map(|name| world.add_node(Identity::unrestricted(Role::Monitor, name))).into();
        let operator = world.add_node(Identity::unrestricted(Role::Admin, "admin"));
        world.start(operator, Operator::new(MONITORS.map(String::from).into()));
        let (history, metadata, data, servers, clients, news, steps, faults, holders, open) =
            Default::default();
        let mut cluster = Cluster {
            world,
            history,
            metadata,
            data,
            monitors,
            servers,
            clients,
            news,
            notices: None,
            steps,
            shape,
            dice,
            operator,
            upgrade_tries: 0,
            faults,
            holders,
            settings: Vec::new(),
            borrowers: BTreeMap::new(),
            successors: BTreeMap::new(),
            open,
        };
        cluster.history.longest_walk = cluster.shape.limits.work.depth();
        cluster.monitors.clone().into_iter().for_each(|monitor| cluster.boot(monitor));
        for _ in 0..usize::from(cluster.shape.ranks) + cluster.shape.standbys {
            cluster.add_server();
        }
        cluster.expect("the cluster starts", seconds(20), Cluster::is_active);
        cluster
    }

    pub fn add_server(&mut self) -> NodeId {
        let name = format!("s{}", self.servers.len());
        let node = self.world.add_node(Identity::unrestricted(Role::Server, &name));
        self.servers.push(node);
        self.boot(node);
        node
    }

    /// Its credential is an administrator's, so that it may move a subtree.
    pub fn add_client(&mut self, cache_entries: usize) -> ClientId {
        self.add_client_as(
            Identity::unrestricted(Role::Admin, &format!("c{}", self.clients.len())),
            cache_entries,
        )
    }

    pub fn add_client_as(&mut self, identity: Identity, cache_entries: usize) -> ClientId {
        self.add_client_seeing(None, identity, cache_entries)
    }

    pub fn add_snapshot_reader(&mut self, snapshot: SnapshotId, cache_entries: usize) -> ClientId {
        let identity = Identity::unrestricted(Role::Admin, &format!("c{}", self.clients.len()));
        self.add_client_seeing(Some(snapshot), identity, cache_entries)
    }

    pub fn add_client_seeing(
        &mut self,
        snapshot: Option<SnapshotId>,
        identity: Identity,
        cache_entries: usize,
    ) -> ClientId {
        let config = Config {
            snapshot,
            cache_entries,
            confined: identity.path.is_some(),
            root_squash: identity.root_squash,
            ..Config::new(MONITORS.map(String::from).into(), self.dice.any())
        };
        self.connect(identity, config)
    }

    /// One that is a program of the C library.
    pub fn add_library_client(&mut self) -> ClientId {
        let name = format!("c{}", self.clients.len());
        let config = Config::new(MONITORS.map(String::from).into(), self.dice.any());
        self.connect(
            Identity::unrestricted(Role::Client, &name),
            Config { dies_with_its_callers: true, ..config },
        )
    }

    /// One that belongs to a scheduler's job, and reports its load.
    pub fn add_client_of_job(&mut self, job: &str) -> ClientId {
        let name = format!("c{}", self.clients.len());
        let config = Config {
            cache_entries: 0,
            reports_load: true,
            job: Some(rankfs_proto::load::Tag::new(job.as_bytes())),
            label: name.clone(),
            ..Config::new(MONITORS.map(String::from).into(), self.dice.any())
        };
        self.connect(Identity::unrestricted(Role::Client, &name), config)
    }

    fn connect(&mut self, identity: Identity, config: Config) -> ClientId {
        let level = self.shape.upgrade.first_level();
        let (identity, config) = (Identity { level, ..identity }, Config { level, ..config });
        let node = self.world.add_node(identity.clone());
        self.world.watcher.older_clients.extend((level < Level::NEWEST).then_some(node));
        self.world.start(node, ClientMachine::new(config.clone()));
        self.settings.push((identity, config));
        self.clients.push(node);
        self.clients.len() - 1
    }

    /// Has another process go on as this client, as `mount --replace` does. It must be at rest, with no call open and no file held.
    pub fn replace_process(&mut self, client: ClientId) {
        let (node, config) =
            (self.clients[client], Config { seed: self.dice.any(), ..self.settings[client].1.clone() });
        let old = self.world.machine::<ClientMachine>(node).expect("it is running");
        assert_eq!(old.check_at_rest(), Ok(()));
        let mut new = ClientMachine::new(config);
        new.resume(self.world.clock(node).instant, old.save());
        self.world.replace(node, new);
    }

    /// The client itself or, if that has stopped, one that has been connected in its place.
    pub fn serving(&mut self, mut client: ClientId) -> ClientId {
        while self.history.has_stopped(client) {
            if !self.successors.contains_key(&client) {
                let (identity, config) = self.settings[client].clone();
                let (name, seed) = (format!("c{}", self.clients.len()), self.dice.any());
                let successor = self.connect(Identity { name, ..identity }, Config { seed, ..config });
                self.successors.insert(client, successor);
            }
            client = self.successors[&client];
        }
        client
    }

    pub fn rack_of(&self, node: NodeId) -> Option<Rack> {
        let mut kinds = [&self.monitors, &self.servers, &self.clients].into_iter();
        Rack::dealt(kinds.find_map(|kind| kind.iter().position(|it| *it == node))?, self.shape.racks)
    }

    /// The monitors, servers and clients in the same rack as this one, which is among them.
    pub fn rack_mates(&self, node: NodeId) -> Vec<NodeId> {
        let all = self.monitors.iter().chain(&self.servers).chain(&self.clients).copied();
        all.filter(|&other| self.rack_of(other) == self.rack_of(node)).collect()
    }

    /// Starts a new monitor or server process.
    fn boot(&mut self, node: NodeId) {
        let (monitors, pid, incarnation) = (MONITORS.map(String::from).into(), node as u32, self.dice.any());
        let (metadata, data) =
            (Arc::new(self.world.reach(&self.metadata)), Arc::new(self.world.reach(&self.data)));
        if let Some(index) = self.monitors.iter().position(|&monitor| monitor == node) {
            let config = MonitorConfig {
                index,
                rack: self.rack_of(node),
                monitors,
                credential: self.world.name(node).to_owned(),
                initial_ranks: self.shape.ranks,
                initial_key: KEY,
                pid,
                build: String::new(),
                level: Level::NEWEST,
                initial_level: self.shape.upgrade.first_level(),
                incarnation,
            };
            self.world.start(node, Monitor::new(config, metadata));
        } else {
            let name = self.world.name(node).to_owned();
            let id = ServerId { address: name.clone(), name, incarnation };
            let config = ServerConfig {
                id,
                rack: self.rack_of(node),
                pid,
                build: String::new(),
                level: Level::NEWEST,
                monitors,
                tuning: self.shape.tuning.clone(),
                limits: self.shape.limits,
                witnesses: self.shape.witnesses,
            };
            self.world.start(node, Server::new(config, metadata, data));
        }
    }

    /// Asks the monitors, without waiting.
    pub fn order(&mut self, action: Action) {
        self.world.note(self.operator, format_args!("orders {action:?}"));
        if let Action::HandOver { rank, epoch } | Action::Fail { rank, epoch } = action {
            self.holders.excuse(rank, epoch);
        }
        self.world.with(self.operator, |operator: &mut Operator, _, _| operator.actions.push_back(action));
    }

    /// What ranks know this client as, once it has said hello to one.
    pub fn client_id(&self, node: NodeId) -> Option<u64> {
        self.world
            .watcher
            .client_secrets
            .get(&node)
            .map(|&secret| KEY.client_id(self.world.name(node), secret))
    }

    pub fn set_operators_patience(&mut self, patience: Duration) {
        self.world.with(self.operator, |operator: &mut Operator, _, _| operator.patience = patience);
    }

    /// Has the first client ask a rank to evict this one.
    pub fn expel(&mut self, node: NodeId, rank: RankId) {
        if let Some(client) = self.client_id(node) {
            self.faults.expelled.push((node, rank, Some(self.history.records.len())));
            let read =
                Read::Raw { rank, query: Query::Manage(Manage::Evict { client, up_to_session: u64::MAX }) };
            let administrator = self.serving(0);
            self.submit(administrator, Call::Read { caller: Caller::root(), read });
        }
    }

    /// For a script whose harm to the store must cost the client its session.
    pub fn excuse_eviction(&mut self, client: ClientId, rank: RankId) {
        self.faults.expelled.push((self.clients[client], rank, None));
    }

    /// Asks a server to exit, as an upgrade would.
    pub fn ask_to_stop(&mut self, node: NodeId) {
        if self.world.is_up(node) && !self.world.is_paused(node) {
            self.world.note(node, format_args!("is asked to stop"));
            let id = self.world.with(node, |server: &mut Server, _, _| {
                server.stop();
                server.status().server
            });
            self.holders.stopping.push(id);
        }
    }

    pub fn orders_are_answered(&self) -> bool {
        self.world.machine::<Operator>(self.operator).is_some_and(|operator| operator.actions.is_empty())
    }

    pub fn leader(&self) -> Option<NodeId> {
        let leads = |&node: &NodeId| self.world.machine::<Monitor>(node).is_some_and(Monitor::is_leader);
        self.monitors.iter().copied().find(leads)
    }

    pub fn now(&self) -> Instant {
        self.world.now()
    }

    /// The steps of protocols that the last step took.
    pub fn cues(&self) -> &[Cue] {
        &self.world.watcher.cues
    }

    /// Does the next thing that is due by `limit`.
    pub fn step(&mut self, limit: Instant) {
        self.steps += 1;
        promise!(self.steps < MOST_STEPS, "the cluster is spinning");
        self.news.clear();
        self.world.watcher.cues.clear();
        if let Some(node) = self.world.step(limit) {
            self.inspect(node);
        }
        self.watch_level();
    }

    fn inspect(&mut self, node: NodeId) {
        if let Some(client) = self.clients.iter().position(|&client| client == node) {
            self.collect_notices(client);
        } else if self.monitors.contains(&node) {
            self.check_map();
        } else if node != self.operator {
            self.inspect_server(node);
            if self.world.machine(node).is_some_and(Server::is_stopped) {
                let exit = self.inflict(Fault::Kill(node));
                self.lift(exit);
            }
        }
    }

    /// Whether `done` came true within `patience`.
    pub fn run_until(&mut self, patience: Duration, mut done: impl FnMut(&Cluster) -> bool) -> bool {
        let deadline = self.now() + patience;
        while !done(self) {
            if self.now() >= deadline {
                return false;
            }
            self.step(deadline);
        }
        true
    }

    pub fn run_for(&mut self, duration: Duration) {
        self.run_until(duration, |_| false);
    }

    /// Requires progress.
    pub fn expect(&mut self, what: &str, patience: Duration, done: impl FnMut(&Cluster) -> bool) {
        let in_time = self.run_until(patience, done);
        promise!(in_time, "{what}: not within {patience:?}\n{}", self.situation());
    }

    /// Who is waiting, and for what.
    pub fn situation(&self) -> String {
        let calls = self.history.unfinished().iter().map(|&id| self.history.describe(id));
        let servers = self.servers.iter().filter_map(|&node| {
            let beacon = self.world.machine::<Server>(node)?.status();
            let waiting = beacon.status.map(|status| (status.phase, status.waiting_for));
            Some(format!("{}: {:?} {waiting:?} {:?}", self.world.name(node), beacon.standing, beacon.trouble))
        });
        let status = self.leader().and_then(|node| {
            Some(self.world.machine::<Monitor>(node)?.status(self.world.clock(node).instant))
        });
        let damage = status.into_iter().flat_map(|status| status.ranks).filter_map(|rank| rank.damage);
        calls.chain(servers).chain(damage).collect::<Vec<_>>().join("\n")
    }
}
