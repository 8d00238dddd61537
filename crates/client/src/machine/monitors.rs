//! Subscriptions to the rank map: one monitor as a rule. While something is wrong the client keeps asking that one for
//! its map, and subscribes to all of them if it does not answer, so that a monitor that is silent or behind cannot
//! delay a takeover. To do so at once would cost every client two handshakes whenever a rank is merely busy.
//!
//! A client with a lease on pages always subscribes to them all. Its programs read those pages with no call that could worry it,
//! and a successor waits only a second for its hello. So it must hear of one at once, even if a monitor has died with the holder.
//!
//! If no monitor is heard, the servers are asked in turn, since a client that cannot learn of a new holder would be
//! evicted by it.

use std::{sync::Arc, time::Duration};

use rand::Rng;
use rankfs_proto::{
    Instant, RankId,
    control::{ClientWait, Control, MapUpdate, MonitorList, Published, RankMap},
    machine::Conn,
    mark,
    probe::Breach,
    time::outwait,
};

use super::{
    ClientMachine, Config,
    env::{Env, Peer, backoff},
};

/// A monitor repeats the map more often than this.
const SILENCE: Duration = Duration::from_secs(5);
/// With every monitor dialed there is no other to turn to, so each that is dialed in vain gets twice as long.
const LONGEST_SILENCE: Duration = Duration::from_secs(120);
/// How long a subscription's first map may take before the other monitors are asked.
const FIRST_MAP: Duration = Duration::from_secs(1);
/// How long the chosen monitor has to answer a worried client, and how long its answer then counts.
const CHECK_PATIENCE: Duration = Duration::from_millis(500);
/// How long the extra subscriptions outlast the worry. It doubles each time that they are needed again, or
/// a slow cluster would keep its monitors busy with handshakes.
const FIRST_LINGER: Duration = Duration::from_secs(10);
const LONGEST_LINGER: Duration = Duration::from_secs(600);
/// A node that runs one job after another makes no new handshakes for each.
const LINGER_AFTER_LEASES: Duration = Duration::from_secs(60);
const FIRST_REDIAL: Duration = Duration::from_millis(50);
const SLOWEST_REDIAL: Duration = Duration::from_secs(1);
const ASK_A_SERVER_EVERY: Duration = Duration::from_secs(3);

#[derive(Clone, Default)]
struct Subscription {
    conn: Option<Conn>,
    /// With a connection, when it was dialed or last brought a map. Without, when it may be dialed.
    at: Instant,
    failures: u32,
    /// How many of those were silences.
    silences: u32,
    /// The client's serial number when it was dialed.
    serial: u64,
    /// Of the last map on this connection.
    version: Option<u64>,
    published: Published,
}

impl Subscription {
    fn is_failing(&self, env: &mut Env) -> bool {
        let patience = if self.version.is_some() { SILENCE } else { FIRST_MAP };
        self.failures > 0 || (self.conn.is_some() && env.is_due(self.at + patience))
    }

    fn end(&mut self, env: &mut Env) {
        if let Some(conn) = self.conn.take() {
            env.close(conn);
            self.at = env.now;
        }
        self.version = None;
        self.published.successors.clear();
    }
}

pub(super) struct Monitors {
    list: MonitorList,
    /// Indexed like the list.
    subscriptions: Vec<Subscription>,
    /// The one that is kept when all is well.
    chosen: usize,
    /// Since when the chosen one has owed an answer.
    checked_at: Option<Instant>,
    /// Until when all are kept, if they ever have been.
    all_until: Option<Instant>,
    /// How often they have been needed again soon after they were dropped.
    relapses: u32,
    /// When to ask a server next, unless a monitor is heard first.
    relay_at: Instant,
    relay: Option<Conn>,
    /// Whose turn that is.
    relay_turn: usize,
    /// What the monitors were last told.
    waiting: Option<ClientWait>,
    /// What each monitor is told as soon as it answers.
    introductions: Vec<Control>,
    /// The client's serial number when it last took a map, and the time.
    map_taken: u64,
    map_taken_at: Instant,
}

impl ClientMachine {
    /// Another client, which starts from this one's rank map. The monitors may have left their configured addresses, or be
    /// out of reach.
    pub fn sibling(&self, config: Config) -> ClientMachine {
        let list = self.monitors.list.clone();
        let mut sibling = ClientMachine::new(Config { monitors: list.addresses().to_vec(), ..config });
        (sibling.monitors.list, sibling.routes.map) = (list, self.routes.map.clone());
        sibling
    }
}

impl Monitors {
    pub fn new(env: &mut Env) -> Monitors {
        let count = env.config.monitors.len();
        Monitors {
            list: MonitorList::new(env.config.monitors.clone()),
            subscriptions: vec![Subscription::default(); count],
            chosen: env.rng.random_range(0..count.max(1)),
            checked_at: None,
            all_until: None,
            relapses: 0,
            relay_at: env.now,
            relay: None,
            relay_turn: env.rng.random::<u16>().into(),
            waiting: None,
            introductions: Vec::new(),
            map_taken: 0,
            map_taken_at: env.now,
        }
    }

    /// Returns the map that the monitor has now, unless the subscription has been ended.
    pub fn on_update(&mut self, conn: Conn, update: &MapUpdate) -> Option<Arc<RankMap>> {
        let subscription =
            self.subscriptions.iter_mut().find(|it| it.conn == Some(conn) && it.version.is_some())?;
        update.apply(&mut subscription.published);
        Some(subscription.published.map.clone())
    }

    pub fn successor(&self, rank: RankId) -> Option<&String> {
        self.subscriptions.get(self.chosen)?.published.successors.get(usize::from(rank))?.as_ref()
    }

    pub fn on_map(&mut self, conn: Conn, map: &Arc<RankMap>, env: &mut Env) {
        if let Some(index) = self.index_of(conn) {
            let (subscription, version) = (&mut self.subscriptions[index], map.version);
            subscription.published.map = map.clone();
            // A monitor that has just started must not say healthy until the next report.
            if subscription.version.is_none() && self.waiting.is_some() {
                env.send(conn, Control::Waiting(self.waiting.clone()));
            }
            if subscription.version.is_none() {
                self.introductions.iter().for_each(|it| env.send(conn, it.clone()));
            }
            (subscription.at, subscription.version) = (env.now, Some(version));
            (subscription.failures, subscription.silences) = (0, 0);
            if Some(version) > self.subscriptions[self.chosen].version {
                self.chosen = index;
            }
            if index == self.chosen && self.checked_at.take().is_some() {
                env.wake_by(env.now + CHECK_PATIENCE);
            }
            self.relay_at = env.now + SILENCE;
            env.wake_by(env.now + SILENCE);
        }
    }

    /// Whether the stored map has gone back from the version that the client knows.
    ///
    /// An older map from one monitor may only mean that it lags. But the known one came from some monitor, which either
    /// still has it or has read the store since. So it is gone if every monitor, asked afterwards, has an older one.
    /// If only most have, they are asked what the store has.
    pub fn have_all_lost(&mut self, known: u64, env: &mut Env) -> bool {
        let lacking = self.count_lacking(known);
        if 2 * lacking > self.subscriptions.len() {
            self.tell(&Control::AskForStoredMap { asked_at: env.now }, env);
        }
        if (1..self.subscriptions.len()).contains(&lacking) {
            self.worry(env.now);
            env.wake_by(env.now);
        }
        lacking == self.subscriptions.len()
    }

    fn count_lacking(&self, known: u64) -> usize {
        let lacks_it =
            |it: &&Subscription| it.serial > self.map_taken && it.version.is_some_and(|its| its < known);
        self.subscriptions.iter().filter(lacks_it).count()
    }

    /// This monitor's map, if it has seen that the store has gone back from the `known` version. That was stored before the client had it.
    pub fn on_stored_map(
        &self,
        conn: Conn,
        known: u64,
        version: u64,
        (asked_at, age): (Instant, Duration),
    ) -> Option<Arc<RankMap>> {
        let has_gone_back = version < known
            && asked_at.minus(outwait(age)) > self.map_taken_at
            && 2 * self.count_lacking(known) > self.subscriptions.len();
        let subscription = &self.subscriptions[self.index_of(conn)?];
        (has_gone_back && subscription.version == Some(version)).then(|| subscription.published.map.clone())
    }

    /// A subscription that works is kept, wherever it leads. The list says where to dial next.
    pub fn follow(&mut self, map: &RankMap, env: &mut Env) {
        (self.map_taken, self.map_taken_at) = (env.next_serial(), env.now);
        if self.list.follow(map) {
            let count = self.list.addresses().len();
            self.subscriptions.iter_mut().skip(count).for_each(|subscription| subscription.end(env));
            self.subscriptions.resize(count, Subscription::default());
            self.chosen %= count;
            env.wake_by(env.now);
        }
    }

    pub fn on_closed(&mut self, conn: Conn, env: &mut Env) {
        if let Some(index) = self.index_of(conn) {
            self.subscriptions[index].conn = None;
            self.fail(index, env);
            env.wake_by(env.now);
        }
        self.relay.take_if(|relay| *relay == conn);
    }

    pub fn report(&mut self, wait: Option<ClientWait>, env: &mut Env) {
        if wait.is_some() || self.waiting.is_some() {
            self.tell(&Control::Waiting(wait.clone()), env);
        }
        self.waiting = wait;
    }

    pub fn introduce(&mut self, news: Control, env: &mut Env) {
        self.tell(&news, env);
        self.introductions.push(news);
    }

    /// Each monitor that has answered.
    pub fn tell(&self, control: &Control, env: &mut Env) {
        for conn in self.subscriptions.iter().filter(|it| it.version.is_some()).filter_map(|it| it.conn) {
            env.send(conn, control.clone());
        }
    }

    pub fn has_report(&self) -> bool {
        self.waiting.is_some()
    }

    fn ask_a_server(&mut self, map: &RankMap, env: &mut Env) {
        self.relay_turn += 1;
        let Some(address) = map.servers().nth(self.relay_turn % map.servers().count().max(1)) else { return };
        mark!("client: asked a server for the map");
        let conn = env.dial(Peer::Relay, address.clone());
        env.send(conn, Control::Relay(self.waiting.clone()));
        self.relay.replace(conn).into_iter().for_each(|earlier| env.close(earlier));
        self.relay_at = env.now + env.jitter(ASK_A_SERVER_EVERY);
        env.wake_by(self.relay_at);
    }

    pub fn tick(&mut self, worried: bool, map: &RankMap, env: &mut Env) {
        let worried = worried || self.has_report();
        if (worried && self.fails_check(env)) || self.first_map_is_late(env) {
            self.worry(env.now);
        }
        let all = self.all_until.is_some_and(|until| !env.is_due(until));
        for index in 0..self.subscriptions.len() {
            let subscription = &mut self.subscriptions[index];
            let patience = backoff(SILENCE, if all { subscription.silences + 1 } else { 0 }, LONGEST_SILENCE);
            if subscription.conn.is_some() && env.is_due(subscription.at + patience) {
                mark!("client: gave up on a silent monitor");
                subscription.silences += 1;
                self.fail(index, env);
            }
        }
        for (index, subscription) in self.subscriptions.iter_mut().enumerate() {
            if !all && index != self.chosen {
                subscription.end(env);
            } else if subscription.conn.is_none() && env.is_due(subscription.at) {
                let conn = env.dial(Peer::Monitor, self.list.address(index, subscription.failures).clone());
                env.send(conn, Control::Subscribe);
                (subscription.conn, subscription.at) = (Some(conn), env.now);
                subscription.serial = env.next_serial();
                env.wake_by(env.now + FIRST_MAP);
            }
        }
        if worried && env.is_due(self.relay_at) && self.subscriptions.iter().all(|it| it.is_failing(env)) {
            self.ask_a_server(map, env);
        }
    }

    /// Ends the subscriptions from before `serial`, whose maps may have been on their way since then.
    pub fn ask_afresh(&mut self, serial: u64, env: &mut Env) {
        self.subscriptions.iter_mut().filter(|it| it.serial < serial).for_each(|it| it.end(env));
        env.wake_by(env.now);
    }

    pub fn all_answered_since(&self, serial: u64) -> bool {
        self.subscriptions.iter().all(|it| it.version.is_some() && it.serial > serial)
    }

    pub fn close(&mut self, env: &mut Env) {
        self.subscriptions.iter_mut().for_each(|subscription| subscription.end(env));
        self.relay.take().into_iter().for_each(|conn| env.close(conn));
    }

    /// Whether the chosen monitor cannot be relied on for news. It asks, unless it has just heard from it.
    fn fails_check(&mut self, env: &mut Env) -> bool {
        let Some(&Subscription { conn: Some(conn), version: Some(_), at: heard, .. }) =
            self.subscriptions.get(self.chosen)
        else {
            return true;
        };
        if self.checked_at.is_none() && env.is_due(heard + CHECK_PATIENCE) {
            env.send(conn, Control::Subscribe);
            self.checked_at = Some(env.now);
        }
        self.checked_at.is_some_and(|asked| env.is_due(asked + CHECK_PATIENCE))
    }

    fn first_map_is_late(&self, env: &mut Env) -> bool {
        self.subscriptions.get(self.chosen).is_some_and(|chosen| {
            chosen.conn.is_some() && chosen.version.is_none() && env.is_due(chosen.at + FIRST_MAP)
        })
    }

    /// Subscribes to them all for a while.
    pub fn worry(&mut self, now: Instant) {
        if let Some(dropped_at) = self.all_until.filter(|until| *until <= now) {
            self.relapses = if now - dropped_at < LONGEST_LINGER { self.relapses + 1 } else { 0 };
        }
        self.all_until = self.all_until.max(Some(now + backoff(FIRST_LINGER, self.relapses, LONGEST_LINGER)));
    }

    /// For a client with a lease on pages, at each tick.
    pub fn listen_to_all(&mut self, now: Instant) {
        if !Breach::PagesTrustOneMonitor.planted() {
            self.all_until = self.all_until.max(Some(now + LINGER_AFTER_LEASES));
        }
    }

    fn fail(&mut self, index: usize, env: &mut Env) {
        let subscription = &mut self.subscriptions[index];
        subscription.end(env);
        subscription.at = env.now + env.jitter(backoff(FIRST_REDIAL, subscription.failures, SLOWEST_REDIAL));
        subscription.failures += 1;
        if index == self.chosen {
            let answering = self.subscriptions.iter().position(|other| other.version.is_some());
            self.chosen = answering.unwrap_or((index + 1) % self.subscriptions.len());
        }
    }

    fn index_of(&self, conn: Conn) -> Option<usize> {
        self.subscriptions.iter().position(|subscription| subscription.conn == Some(conn))
    }
}
