//! The monitor: who holds which rank, and at which epoch.
//!
//! Each monitor [`watch`]es the servers' beacons, and gossips what it sees to the others, which form
//! a [`quorum`] behind one leader. The leader merges their views into a [`survey`], [`plan`]s the next
//! [`record`], and has the [`map_store`] swap it into the store. Every monitor passes the result on to
//! servers and [`subscribers`]. On Ceph they also watch the [`osds`].
//!
//! None of this needs to be right for the file system to be safe: the swap keeps two leaders from
//! issuing one epoch twice, and the store fences a deposed holder. A mistake here costs a takeover.

pub mod backup;
mod connections;
mod goodbyes;
mod map_store;
mod osds;
mod pace;
mod placement;
mod plan;
mod quorum;
mod record;
pub mod repair;
mod requests;
mod roster;
mod second_copy;
mod status;
mod subscribers;
mod survey;
mod waits;
mod watch;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use rankfs_proto::{
    Identity, Instant, Level, Now, Timestamp,
    control::{Appeals, Control, Rack, RankMap},
    level::Misfit,
    machine::{Conn, Effect, Event, Machine},
    token::ClusterKey,
};
use rankfs_store::{SharedStore, osds::Osds};

use self::{
    goodbyes::Goodbyes,
    map_store::MapStore,
    osds::OsdWatch,
    quorum::{Quorum, View},
    record::Record,
    requests::Requests,
    roster::Roster,
    subscribers::Subscribers,
    survey::Survey,
    waits::Waits,
    watch::Watch,
};
pub use self::{plan::UNKNOWN_STOLEN_PERCENT, quorum::Gossip};

/// The longest that the monitor goes without looking at its timers.
const TICK: Duration = Duration::from_millis(100);

/// By then all who can have connected to a new monitor, or a new server to all monitors.
const SETTLING: Duration = Duration::from_secs(5);

/// What a monitor's jobs return.
pub struct Done(Finished);

enum Finished {
    Map(map_store::Outcome),
    Osds(osds::Answer),
}

type Out = Vec<Effect<Done>>;

fn send(out: &mut Out, conn: Conn, control: Control) {
    out.push(Effect::Send { conn, message: control.into() });
}

#[derive(Clone, Debug)]
pub struct MonitorConfig {
    /// This monitor's place in `monitors`.
    pub index: usize,
    pub rack: Option<Rack>,
    /// Every monitor's address, in the same order everywhere.
    pub monitors: Vec<String>,
    /// Used only if the store has no rank map yet.
    pub initial_ranks: u16,
    /// Random. It too is used only for the first map.
    pub initial_key: ClusterKey,
    /// Likewise.
    pub initial_level: Level,
    /// The name of its own.
    pub credential: String,
    pub pid: u32,
    /// Of its program.
    pub build: String,
    /// The newest that its program knows.
    pub level: Level,
    /// Different for each run of the process.
    pub incarnation: u64,
}

pub struct Monitor {
    config: MonitorConfig,
    accepted: BTreeMap<Conn, Identity>,
    watch: Watch,
    quorum: Quorum,
    map_store: MapStore,
    subscribers: Subscribers,
    requests: Requests,
    waits: Waits,
    roster: Roster,
    appeals: Appeals,
    goodbyes: Goodbyes,
    osds: OsdWatch,
    /// None unless the store is Ceph.
    ceph: Option<Box<dyn Osds>>,
    /// The version of the record that servers and subscribers have been told of.
    published: Option<u64>,
    /// Events that may call for a decision bring this forward. A flood of subscribers does not.
    next_round: Instant,
    started: Option<Instant>,
    /// As of the last round.
    wall: Timestamp,
}

impl Monitor {
    pub fn new(config: MonitorConfig, metadata: SharedStore) -> Monitor {
        assert!(config.index < config.monitors.len(), "a monitor must be among the configured ones");
        Monitor {
            accepted: BTreeMap::new(),
            watch: Watch::default(),
            quorum: Quorum::new(&config),
            map_store: MapStore::new(
                metadata,
                Record::first(config.initial_ranks, config.initial_key, config.initial_level),
            ),
            subscribers: Subscribers::default(),
            requests: Requests::default(),
            waits: Waits::default(),
            roster: Roster::default(),
            appeals: Appeals::default(),
            goodbyes: Goodbyes::default(),
            osds: OsdWatch::new(&config.monitors),
            ceph: None,
            published: None,
            next_round: Instant(0),
            started: None,
            wall: Timestamp::default(),
            config,
        }
    }

    pub fn watch_osds(&mut self, ceph: impl Osds) {
        self.ceph = Some(Box::new(ceph));
    }

    fn call_ceph(&self, calls: impl IntoIterator<Item = osds::Call>, out: &mut Out) {
        let Some(ceph) = &self.ceph else { return };
        let jobs = calls.into_iter().map(|call| call.job(&**ceph).map(|answer| Done(Finished::Osds(answer))));
        out.extend(jobs.map(Effect::Run));
    }

    pub fn map(&self) -> Option<&Arc<RankMap>> {
        self.map_store.record().map(|record| &record.map)
    }

    pub fn is_leader(&self) -> bool {
        self.quorum.leads()
    }

    /// Why its process must exit, if so. It could only give its subscribers a map that never changes.
    pub fn misfit(&self) -> Option<Misfit> {
        self.config.level.check_daemon(self.map_store.level()?).err()
    }

    /// Tells servers and subscribers of a new record, however this monitor came by it.
    fn publish(&mut self, now: Instant, out: &mut Out) {
        let Some(record) = self.map_store.record().cloned() else { return };
        if self.published.replace(record.version) == Some(record.version) {
            return;
        }
        if self.subscribers.set_map(&record.map, record.successors()) {
            self.drop_revoked(now, &record.map, out);
        }
        self.watch.publish(now, &record, out);
    }

    fn view(&self, now: Instant) -> View {
        View {
            rack: self.config.rack.clone(),
            pid: self.config.pid,
            build: self.config.build.clone(),
            level: self.config.level,
            monitors: self.config.monitors.clone(),
            hears: self.quorum.heard(now),
            is_settled: self.started.is_some_and(|started| now - started >= SETTLING),
            subscribers: self.subscribers.len() as u64,
            trouble: self.map_store.trouble(now),
            waiting: self.waits.summary(),
            stopped: self.waits.stopped(),
            fallen_back: self.waits.fallen_back(),
            mounts: self.roster.mounts(),
            sightings: self.watch.sightings(now),
            osds: self.osds.report(now),
        }
    }

    /// Indexed like the configuration. None for a monitor that this one does not hear.
    fn views<'a>(&'a self, now: Instant, own: &'a View) -> impl Iterator<Item = Option<&'a View>> {
        let view_of =
            move |index| if index == self.config.index { Some(own) } else { self.quorum.view_of(now, index) };
        (0..self.config.monitors.len()).map(view_of)
    }

    /// One round of looking, telling the other monitors, and deciding.
    fn round(&mut self, now: Now, out: &mut Out) {
        self.started.get_or_insert(now.instant);
        self.wall = now.wall;
        self.publish(now.instant, out);
        for conn in self.watch.abandoned(now.instant) {
            self.disconnect(now.instant, conn, out);
        }
        self.waits.expire(now.instant);
        if let Some(record) = self.map_store.record() {
            self.goodbyes.pass_on(now.instant, &record.map, &self.watch, out);
            self.appeals.review(now.instant, &record.map);
            for (rank, clients) in self.appeals.vouch(now.instant, &record.map, &record.key) {
                if let Some(holder) = &record.map.ranks[usize::from(rank)].holder {
                    self.watch.tell(now.instant, holder, &Control::Vouch(clients), out);
                }
            }
        }
        let calls = self.osds.poll(now.instant);
        self.call_ceph(calls, out);
        let view = self.view(now.instant);
        self.quorum.poll(now.instant, &view, self.map_store.record(), out);
        self.requests.poll(
            now.instant,
            self.quorum.route_to_leader(now.instant),
            self.map_store.latency(),
            out,
        );
        if self.quorum.leads() && self.misfit().is_none() {
            let order = self.osds.decide(now.instant, &self.quorum.reporters(now.instant, &view));
            self.call_ceph(order, out);
            self.lead(now, &view, out);
        }
        self.map_store.poll(now.instant, out);
    }

    /// With a shorter list of monitors than the cluster's, it may be a majority by itself beside the real leader.
    fn is_stray(&self, record: &Record) -> bool {
        self.config.monitors.len() < record.monitors
    }

    fn lead(&mut self, now: Now, view: &View, out: &mut Out) {
        let Some(record) = self.map_store.writable(now.instant) else { return };
        let survey = Survey::new(self.quorum.views(now.instant, view), self.quorum.majority());
        // Either this monitor lags, or the store has gone back. A read will mend both.
        if survey.all_living().any(|beacon| beacon.orders_version > record.version) {
            return;
        }
        let knows_nothing = survey.all_living().next().is_none() && record.holders().next().is_some();
        if (knows_nothing || self.is_stray(record)) && !self.requests.any_open() {
            return;
        }
        let mut draft = plan::Draft::new(record, &survey, now.wall);
        // Even a request that changes nothing is answered by a swap, which proves the record current.
        draft.give_first_level(self.config.level);
        let levels: Vec<_> = self.views(now.instant, view).map(|view| Some(view?.level)).collect();
        let asked = self.requests.decide(|action| draft.act(action, &levels));
        draft.list_monitors(&self.config.monitors);
        let next = draft.finish();
        let (changed, deposes) = (next != **record, next.deposes_since(record));
        // A swap cannot be recalled. Sent into a stall, it would land long after the holder had come back.
        if deposes && !self.map_store.check_store(now.instant) {
            self.requests.settle(false);
        } else if asked || changed {
            self.map_store.write(now.instant, next, out);
        }
    }
}

impl Machine for Monitor {
    type Done = Done;

    fn knows_revoked(&self, credential: &str) -> bool {
        self.map().is_some_and(|map| map.revoked.contains(credential))
    }

    fn handle(&mut self, now: Now, event: Event<Done>, out: &mut Out) {
        self.wall = now.wall;
        match event {
            Event::Accepted { conn, peer } => self.accept(conn, peer, out),
            Event::Message { conn, message } => self.receive(now.instant, conn, message, out),
            Event::Closed { conn } => self.forget(now.instant, conn),
            Event::Done(Done(Finished::Osds(answer))) => self.osds.finish(now.instant, answer),
            Event::Done(Done(Finished::Map(done))) => {
                if let Some(written) = self.map_store.finish(now.instant, done) {
                    self.requests.settle(written);
                }
                self.next_round = now.instant;
            }
        }
    }

    fn poll(&mut self, now: Now, out: &mut Out) -> Instant {
        if now.instant >= self.next_round {
            self.round(now, out);
            self.next_round = self.watch.next_verdict(now.instant).min(now.instant + TICK);
        }
        // A monitor with no source of new maps falls silent, so that its subscribers try another.
        let informed = self.quorum.in_majority() || self.map_store.trouble(now.instant).is_none();
        let more = self.subscribers.poll(now.instant, informed, out);
        if more { now.instant } else { self.next_round }
    }
}
