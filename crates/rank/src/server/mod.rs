//! What a server process runs: a standby until the map gives it a rank, then that rank's holder
//! until the map or the store takes it away.
//!
//! Nothing but a newer map ever moves it, so it keeps serving with no monitor up. While it hears no majority of
//! them, it reads from the stored map which credentials have been revoked.

mod answers;
mod audience;
mod backlog;
mod calls;
mod monitors;
mod post;
mod probe;

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU8, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use rankfs_database::Tuning;
use rankfs_proto::{
    Epoch, Identity, Instant, Level, Message, Now, RankId, Role,
    cluster_clock::ClusterClock,
    control::{
        Appeals, BEACON_EVERY, Beacon, ClientWait, Control, Duty, Orders, Paths, Phase, Pool, Probed, Rack,
        RankMap, Replays, ReplaysWanted, Seat, ServerId, Standing, Vouched,
    },
    level::Misfit,
    level::Newest,
    machine::{Conn, Effect, Event, Machine},
};
use rankfs_store::{SharedStore, Watch};

use rankfs_witness::Witness;

use self::{
    answers::Clocks, audience::Audience, backlog::Backlog, calls::Calls, monitors::Monitors, post::Post,
    probe::Probes,
};
use crate::{Ledger, Limits, Rank, RankDone, quarantine::Activity};

/// A holder that is asked to stop waits this long for the monitors to warm a standby.
const WAIT_FOR_STANDBY: Duration = Duration::from_secs(5);
/// Then it stays this long for the monitors to act on its last beacon, which an exit could take along.
const WAIT_TO_BE_HEARD: Duration = Duration::from_secs(1);
/// After this long it stops even if the store has not taken its handover.
const STOP_WITHIN: Duration = Duration::from_secs(8);
/// An operation that the store has left open for this long has its object probed.
const SUSPECT_AFTER: Duration = Duration::from_secs(2);
/// Sooner in the data pool, where the database gives operations up.
const SUSPECT_DATA_AFTER: Duration = Duration::from_secs(1);
/// After this long it is reported, whatever work it belongs to.
const REPORT_AFTER: Duration = Duration::from_secs(6);

#[derive(Clone, Debug)]
pub struct ServerConfig {
    pub id: ServerId,
    pub rack: Option<Rack>,
    pub pid: u32,
    /// Of its program.
    pub build: String,
    /// The newest that its program knows.
    pub level: Level,
    pub monitors: Vec<String>,
    pub tuning: Tuning,
    pub limits: Limits,
    /// How many other servers must have a record before it is answered early, if there are that many.
    pub witnesses: usize,
}

/// What a server's jobs return.
pub struct ServerDone(Done);

enum Done {
    Probe {
        object: Option<Probed>,
        answered: bool,
    },
    /// The answer to a probe of the map's object.
    StoredMap(Bytes),
    Follower(rankfs_database::Done<Ledger>),
    /// With the number of the term that started the job.
    Rank(u64, RankDone),
}

/// One alone may be the one that is wrong.
const MONITORS_TO_OVERRULE_A_CLOCK: usize = 2;

type Out = Vec<Effect<ServerDone>>;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Life {
    Running,
    AskedToStop,
    Stopping { since: Instant, rankless_since: Option<Instant> },
    Stopped,
}

pub struct Server {
    id: ServerId,
    rack: Option<Rack>,
    pid: u32,
    build: String,
    level: Level,
    misfit: Option<Misfit>,
    life: Life,
    orders: Option<Orders>,
    post: Post,
    backlog: Backlog,
    witness: Witness,
    monitors: Monitors,
    probes: Probes,
    calls: Calls,
    appeals: Appeals,
    audience: Audience,
    metadata_watch: Watch,
    data_watch: Watch,
    /// The operation on either store that has waited longest, in words, if that is too long.
    unanswered: Option<String>,
    /// As of the last poll.
    now: Clocks,
    wall_clock: ClusterClock,
    next_beacon: Instant,
    serial: u64,
    stalled_micros: Arc<AtomicU64>,
    stolen_percent: Arc<AtomicU8>,
    loses_few_packets: Arc<AtomicBool>,
    announced: Option<Standing>,
}

impl Server {
    pub fn new(config: ServerConfig, metadata: SharedStore, data: SharedStore) -> Server {
        let (metadata_watch, data_watch) = (Watch::default(), Watch::default());
        Server {
            id: config.id,
            rack: config.rack,
            pid: config.pid,
            build: config.build,
            level: config.level,
            misfit: None,
            life: Life::Running,
            orders: None,
            post: Post::new(
                metadata_watch.over(metadata.clone()),
                data_watch.over(data.clone()),
                config.tuning,
                config.limits,
                config.witnesses,
            ),
            backlog: Backlog::default(),
            witness: Witness::default(),
            monitors: Monitors::new(config.monitors),
            probes: Probes::new(metadata, data),
            calls: Calls::default(),
            appeals: Appeals::default(),
            audience: Audience::default(),
            metadata_watch,
            data_watch,
            unanswered: None,
            now: Clocks::default(),
            wall_clock: ClusterClock::default(),
            next_beacon: Instant(0),
            serial: 0,
            stalled_micros: Arc::default(),
            stolen_percent: Arc::default(),
            loses_few_packets: Arc::default(),
            announced: None,
        }
    }

    /// For a watchdog on another thread, which must work while this machine hangs.
    pub fn activity(&self) -> Activity {
        self.post.activity.clone()
    }

    /// For another thread to add up the time in which the whole process stands still. This machine cannot tell that
    /// from its own long turns.
    pub fn stalled_micros(&self) -> Arc<AtomicU64> {
        self.stalled_micros.clone()
    }

    /// For another thread to keep [`Beacon::stolen_percent`] in.
    pub fn stolen_percent(&self) -> Arc<AtomicU8> {
        self.stolen_percent.clone()
    }

    /// For another thread to set while it knows that the machine's link is not overfull.
    pub fn loses_few_packets(&self) -> Arc<AtomicBool> {
        self.loses_few_packets.clone()
    }

    /// Starts a graceful exit. Keep driving the machine until [`Server::is_stopped`].
    pub fn stop(&mut self) {
        if self.life == Life::Running {
            self.life = Life::AskedToStop;
        }
    }

    pub fn is_stopped(&self) -> bool {
        self.life == Life::Stopped
    }

    /// Why its process must exit, if so. It has obeyed no map of that level.
    pub fn misfit(&self) -> Option<Misfit> {
        self.misfit
    }

    /// What it would tell a monitor now.
    pub fn status(&self) -> Beacon {
        let trouble = self.post.trouble().or_else(|| self.probes.trouble(self.now));
        let mut beacon = Beacon {
            server: self.id.clone(),
            rack: self.rack.clone(),
            pid: self.pid,
            build: self.build.clone(),
            level: self.level,
            serial: self.serial,
            stood_still: Duration::from_micros(self.stalled_micros.load(Relaxed)),
            stolen_percent: self.stolen_percent.load(Relaxed),
            orders_version: self.orders.as_ref().map_or(0, |orders| orders.version),
            standing: self.standing(),
            paths: self.paths(),
            status: self.post.status(self.now.real),
            progress: self.post.progress(),
            replayed: self.post.replayed(),
            trouble: trouble.or_else(|| self.unanswered.clone()),
            reached: self.post.reached(),
            counts_silence: self.rank().is_some_and(Rank::counts_silence),
        };
        beacon.fit();
        beacon
    }

    /// The rank that it believes it holds, from the start of replay.
    pub fn holding(&self) -> Option<(RankId, Epoch, Phase)> {
        self.post.holding()
    }

    /// The same, once replay has ended.
    pub fn rank(&self) -> Option<&Rank> {
        self.post.rank()
    }

    /// The same as [`Rank::evictions`], for the last rank that it gave up. Its last step may have evicted someone.
    pub fn former_evictions(&self) -> Option<&(Seat, u64, Vec<u64>)> {
        self.post.former_evictions.as_ref()
    }

    fn clusters_level(&self) -> Level {
        self.orders.as_ref().map_or(Level::NONE, |orders| orders.map.level)
    }

    fn standing(&self) -> Standing {
        let (mut duty, cannot_reach) = (self.post.duty(), self.probes.cannot_reach(self.now));
        if let Duty::Standby { warm, .. } = &mut duty {
            *warm &= cannot_reach.is_none();
        }
        Standing {
            duty,
            store: self.probes.reach(self.now),
            cannot_reach,
            reaches: self.probes.reaches(self.now),
            hears_monitors: self.monitors.any_heard(self.now.awake),
            stopping: self.life != Life::Running,
        }
    }

    fn paths(&self) -> Paths {
        let mut paths = Paths::default();
        (paths.audience, paths.appeals) = (self.audience.size(), self.appeals.counts().to_vec());
        self.calls.report(self.now, &mut paths);
        paths
    }

    fn hear_monitor(&mut self, now: Now, conn: Conn, message: Message, out: &mut Out) {
        let Message::Control(control) = message else { return };
        let mut orders = match *control {
            Control::Orders(orders) => orders,
            Control::Time(told) => {
                if let Some((&told, monitor)) =
                    told.open(self.clusters_level()).zip(self.monitors.index_of(conn))
                {
                    self.wall_clock.hear(now.instant, monitor, told, MONITORS_TO_OVERRULE_A_CLOCK);
                }
                return;
            }
            Control::Goodbyes(sessions) => {
                return self.post.rank_mut().into_iter().for_each(|rank| rank.hear_goodbyes(now, &sessions));
            }
            Control::Vouch(clients) => return self.hear_vouching(now, conn, &clients, out),
            Control::RelayedReplays(identity, replays) => {
                return self.hear_replays(now, conn, identity, replays, out);
            }
            _ => return,
        };
        if let Err(misfit) = self.level.check_daemon(orders.map.level) {
            self.misfit = Some(misfit);
            return;
        }
        self.monitors.heard(self.now.awake, conn, out);
        self.probes.compare(self.now, &orders.probe);
        self.audience.hear_of_appeals(self.now.awake, orders.missed_by);
        if let Some(newer) = self.orders.as_ref().filter(|last| last.version > orders.version) {
            out.push(Effect::Send { conn, message: Control::Orders(newer.clone()).into() });
        } else if self.orders.as_ref().is_none_or(|last| last.version < orders.version) {
            // The monitor may be behind the stored map.
            self.orders.iter().for_each(|last| _ = add_revoked(&mut orders.map, &last.map));
            self.monitors.follow(&orders.map);
            self.post.obey(now.instant, &self.id, &orders, out);
            self.backlog.review(orders.map.clone(), self.post.seat(), out);
            self.calls.follow_map(self.now, &self.id, &orders.map, out);
            self.orders = Some(orders);
        }
    }

    /// A server that hears too few monitors still learns of revocations, and of where the monitors have gone.
    fn read_stored_map(&mut self, object: &[u8], out: &mut Out) {
        let Some(stored) = RankMap::from_object(object) else { return };
        self.misfit = self.misfit.or(self.level.check_daemon(stored.level).err());
        self.monitors.follow(&stored);
        if let Some(orders) = &mut self.orders
            && add_revoked(&mut orders.map, &stored)
        {
            self.post.add_revocations(orders.map.clone());
            self.backlog.review(orders.map.clone(), self.post.seat(), out);
        }
    }

    /// Most of these are for the server itself, whatever its post.
    fn hear_control(&mut self, now: Now, conn: Conn, control: Control, out: &mut Out) {
        match control {
            Control::Spare if self.backlog.has(conn) => self.backlog.keep_as_spare(conn),
            Control::Relay(wait) if self.backlog.has(conn) => self.relay(conn, wait, out),
            Control::Call if self.calls.is_caller(conn) || self.backlog.take_server(conn) => {
                self.calls.answer(self.now, conn, &self.id, out)
            }
            Control::Here { address } if Calls::owns(conn) => {
                self.calls.hear_answer(self.now, conn, &address, out)
            }
            Control::Vouch(clients) if self.calls.is_caller(conn) => {
                self.hear_vouching(now, conn, &clients, out)
            }
            Control::RelayedReplays(identity, replays) if self.calls.is_caller(conn) => {
                self.hear_replays(now, conn, identity, replays, out)
            }
            Control::ReplaysWanted(question) if Calls::owns(conn) => {
                out.extend(self.appeals.pass_to_client(&question).map(|client| ask(client, question)))
            }
            Control::Replays(replays) if self.appeals.has(conn) => {
                if let Some(Orders { map, .. }) = &self.orders
                    && let Some((holder, answer)) = self.appeals.pass_to_holder(conn, replays, map)
                {
                    self.calls.tell(&holder.address, answer, out);
                }
            }
            Control::Appeal { seats, secret, settled }
                if self.appeals.has(conn) || self.backlog.has(conn) =>
            {
                self.admit_appellant(now.instant, conn, out);
                self.appeals.hear(now.instant, conn, &seats, secret, &settled)
            }
            other => self.pass_to_post(now, conn, other.into(), out),
        }
    }

    fn pass_to_post(&mut self, now: Now, conn: Conn, message: Message, out: &mut Out) {
        if self.backlog.has(conn) {
            self.backlog.hear(conn, message, out)
        } else {
            self.post.deliver(now, Event::Message { conn, message }, out)
        }
    }

    fn admit_appellant(&mut self, now: Instant, conn: Conn, out: &mut Out) {
        if let Some(peer) = self.backlog.take_newcomer(conn) {
            let stands = self.orders.as_ref().is_some_and(|orders| !orders.map.revoked.contains(&peer.name));
            if !(stands && self.appeals.admit(now, conn, &peer)) {
                out.push(Effect::Close { conn });
            }
        }
    }

    fn hear_vouching(&mut self, now: Now, conn: Conn, clients: &[Vouched], out: &mut Out) {
        let is_out_of_reach = self.audience.is_out_of_reach(self.now.awake);
        if let Some(rank) = self.post.rank_mut() {
            let questions = rank.hear_vouching(now, clients, is_out_of_reach);
            out.extend(questions.into_iter().map(|question| ask(conn, question)));
        }
    }

    fn hear_replays(&mut self, now: Now, conn: Conn, identity: Identity, replays: Replays, out: &mut Out) {
        let next = self.post.rank_mut().and_then(|rank| rank.hear_relayed_replays(now, identity, replays));
        out.extend(next.map(|question| ask(conn, question)));
    }

    fn watch_paths(&mut self, out: &mut Out) {
        self.calls.poll(self.now, self.monitors.any_heard(self.now.awake), out);
        self.audience.count(self.now.awake, self.post.rank());
        if let Some(Orders { map, key, .. }) = &self.orders {
            out.extend(
                self.appeals.review(self.now.real, map).into_iter().map(|conn| Effect::Close { conn }),
            );
            for (rank, clients) in self.appeals.vouch(self.now.real, map, key) {
                if let Some(holder) = &map.ranks[usize::from(rank)].holder {
                    self.calls.tell(&holder.address, Control::Vouch(clients), out);
                }
            }
        }
    }

    /// Stands in for the monitors, for a client that hears none.
    fn relay(&mut self, conn: Conn, wait: Option<ClientWait>, out: &mut Out) {
        let Some(peer) = self.backlog.take_newcomer(conn) else { return };
        if let Some(Orders { map, .. }) = &self.orders {
            let answer = if map.revoked.contains(&peer.name) {
                Control::Revoked
            } else {
                wait.into_iter().for_each(|wait| self.monitors.pass_on(wait, out));
                Control::Map(map.without_revoked().into())
            };
            out.push(Effect::Send { conn, message: answer.into() });
        }
        out.push(Effect::Close { conn });
    }

    fn watch_stores(&mut self, out: &mut Out) {
        self.unanswered = None;
        let metadata = (Pool::Metadata, &self.metadata_watch, SUSPECT_AFTER);
        for (pool, watch, patience) in [metadata, (Pool::Data, &self.data_watch, SUSPECT_DATA_AFTER)] {
            for open in watch.look(self.now.awake - Instant(0), patience) {
                // A listing takes as long as the pool is large.
                let Some(name) = open.object.clone().filter(|_| open.waited >= patience) else {
                    continue;
                };
                self.probes.suspect(self.now, Probed { pool, name });
                if open.waited >= REPORT_AFTER {
                    self.unanswered.get_or_insert_with(|| open.describe(&pool.to_string()));
                }
            }
        }
        self.probes.poll(self.now, !self.monitors.most_heard(self.now.awake), out);
    }

    fn wind_down(&mut self, now: Instant, out: &mut Out) {
        let (since, rankless_since) = match self.life {
            Life::Running | Life::Stopped => return,
            Life::AskedToStop => (now, None),
            Life::Stopping { since, rankless_since } => (since, rankless_since),
        };
        let waiting =
            self.rank().is_some() && self.monitors.any_connected() && now - since < WAIT_FOR_STANDBY;
        if !waiting {
            self.post.hand_over(out);
        }
        let rankless_since = self.holding().is_none().then(|| rankless_since.unwrap_or(now));
        let is_unheard = matches!(self.post.duty(), Duty::Released { .. }) && self.monitors.any_connected();
        let done = rankless_since.is_some_and(|at| !is_unheard || now - at >= WAIT_TO_BE_HEARD)
            || now - since >= STOP_WITHIN;
        self.life = if done { Life::Stopped } else { Life::Stopping { since, rankless_since } };
    }

    fn send_beacons(&mut self, now: Instant, out: &mut Out) {
        let standing = self.standing();
        if now < self.next_beacon && self.announced.as_ref() == Some(&standing) {
            return;
        }
        self.announced = Some(standing);
        self.next_beacon = now + BEACON_EVERY;
        self.serial += 1;
        self.watch_paths(out);
        self.monitors.send(self.now.awake, &self.status(), out);
        if let Some(question) = Newest::at(self.clusters_level(), now) {
            self.monitors.tell_all(Control::AskTime(question), out);
        }
        self.watch_stores(out);
        self.backlog.expire(now, out);
    }
}

fn ask(conn: Conn, question: ReplaysWanted) -> Effect<ServerDone> {
    Effect::Send { conn, message: Control::ReplaysWanted(question).into() }
}

/// No revocation is ever undone. Says whether any was new.
fn add_revoked(map: &mut Arc<RankMap>, other: &RankMap) -> bool {
    let any_is_new = !other.revoked.is_subset(&map.revoked);
    if any_is_new {
        Arc::make_mut(map).revoked.extend(other.revoked.iter().cloned());
    }
    any_is_new
}

impl Machine for Server {
    type Done = ServerDone;

    fn knows_revoked(&self, credential: &str) -> bool {
        self.orders.as_ref().is_some_and(|orders| orders.map.revoked.contains(credential))
    }

    fn handle(&mut self, now: Now, event: Event<ServerDone>, out: &mut Out) {
        let now = self.wall_clock.correct(now);
        match event {
            Event::Accepted { conn, peer } => {
                if matches!(peer.role, Role::Client | Role::Admin) {
                    self.audience.note_newcomer(self.now.awake, &peer);
                }
                self.backlog.enter(now.instant, conn, peer, out)
            }
            Event::Message { conn, message } if Monitors::owns(conn) => {
                self.hear_monitor(now, conn, message, out)
            }
            Event::Message { conn, message: Message::Control(control) } => {
                self.hear_control(now, conn, *control, out)
            }
            Event::Message { conn, message: Message::ToWitness(message) }
                if self.witness.owns(conn) || self.backlog.take_server(conn) =>
            {
                self.witness.hear(now.instant, conn, message, out)
            }
            Event::Message { conn, message } => self.pass_to_post(now, conn, message, out),
            Event::Closed { conn } if Monitors::owns(conn) => {
                // The monitor is about to take this server for dead, unless it hears from it again.
                if self.monitors.closed(conn) {
                    self.next_beacon = now.instant;
                }
            }
            Event::Closed { conn } => {
                self.backlog.remove(conn);
                self.witness.closed(conn);
                self.calls.closed(conn);
                self.appeals.forget(conn);
                self.post.deliver(now, Event::Closed { conn }, out);
            }
            Event::Done(ServerDone(Done::Probe { object, answered })) => {
                self.probes.finish(self.now, object, answered)
            }
            Event::Done(ServerDone(Done::StoredMap(object))) => {
                self.probes.finish(self.now, None, true);
                self.read_stored_map(&object, out)
            }
            Event::Done(ServerDone(Done::Follower(done))) => self.post.finish_following(now.instant, done),
            Event::Done(ServerDone(Done::Rank(term, done))) => self.post.finish(now, term, done, out),
        }
    }

    fn prefetch(&self, messages: &[(Conn, &Message)]) {
        self.rank().into_iter().for_each(|rank| rank.prefetch(messages));
    }

    fn note_processor_time(&mut self, used: Duration) {
        if let Some(rank) = self.post.rank_mut() {
            rank.note_processor_time(used);
        }
    }

    fn note_turn(&mut self, took: Duration) {
        if let Some(rank) = self.post.rank_mut() {
            rank.note_turn(took);
        }
    }

    fn poll(&mut self, now: Now, out: &mut Out) -> Instant {
        let now = self.wall_clock.correct(now);
        self.now.advance(now.instant);
        self.wind_down(now.instant, out);
        if let Some(absent_sessions) = self.rank().map(|rank| rank.absent_sessions()) {
            self.backlog.feed(absent_sessions, |event| self.post.deliver(now, event, out));
        }
        if let Some(rank) = self.post.rank_mut().filter(|_| !self.loses_few_packets.load(Relaxed)) {
            rank.note_losses(now.instant);
        }
        if let Some(rank) = self.post.rank_mut() {
            rank.note_disputed_time(self.wall_clock.is_disputed());
        }
        let may_be_out_of_reach = !self.monitors.most_heard(self.now.awake);
        let wake = self.post.poll(now, may_be_out_of_reach, &mut self.witness, out);
        self.backlog.set_seat(self.post.seat(), out);
        self.send_beacons(now.instant, out);
        let feeding = self.rank().is_some() && self.backlog.has_backlog();
        let stopped =
            matches!(self.life, Life::Stopping { rankless_since: None, .. }) && self.holding().is_none();
        if feeding || stopped { now.instant } else { wake.min(self.next_beacon) }
    }
}
