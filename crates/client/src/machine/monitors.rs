//! Subscriptions to the rank map: one monitor as a rule, and all of them while something is wrong, so
//! that a monitor that is silent or behind cannot delay a takeover.

use std::time::Duration;

use rand::Rng;
use rankfs_proto::{Instant, control::Control, machine::Conn, mark};

use super::env::{Env, Peer, backoff};

/// A monitor repeats the map more often than this.
const SILENCE: Duration = Duration::from_secs(5);
/// How long a dial may go unanswered, before jitter.
const DIAL_PATIENCE: Duration = Duration::from_secs(5);
/// How long the first map may take before the other monitors are asked.
const FIRST_MAP: Duration = Duration::from_secs(1);
/// How long the extra subscriptions outlast the worry, so that they do not come and go.
const LINGER: Duration = Duration::from_secs(10);
const FIRST_REDIAL: Duration = Duration::from_millis(50);
const SLOWEST_REDIAL: Duration = Duration::from_secs(1);

#[derive(Clone, Default)]
struct Subscription {
    conn: Option<Conn>,
    /// With a connection, when to give it up. Without, when it may be dialed.
    deadline: Instant,
    failures: u32,
    /// The client's serial number when it was dialed.
    serial: u64,
    /// Of the last map on this connection.
    version: Option<u64>,
}

impl Subscription {
    fn end(&mut self, env: &mut Env) {
        if let Some(conn) = self.conn.take() {
            env.close(conn);
            self.deadline = env.now;
        }
        self.version = None;
    }
}

pub(super) struct Monitors {
    /// In the order of the configured addresses.
    subscriptions: Vec<Subscription>,
    /// The one that is kept when all is well.
    chosen: usize,
    all_until: Instant,
    first_map: FirstMap,
}

enum FirstMap {
    NotAsked,
    DueAt(Instant),
    Seen,
}

impl Monitors {
    pub fn new(env: &mut Env) -> Monitors {
        let count = env.config.monitors.len();
        Monitors {
            subscriptions: vec![Subscription::default(); count],
            chosen: env.rng.random_range(0..count.max(1)),
            all_until: Instant(0),
            first_map: FirstMap::NotAsked,
        }
    }

    pub fn on_map(&mut self, conn: Conn, version: u64, env: &mut Env) {
        self.first_map = FirstMap::Seen;
        if let Some(index) = self.index_of(conn) {
            let deadline = env.now + SILENCE;
            let subscription = &mut self.subscriptions[index];
            (subscription.deadline, subscription.failures, subscription.version) =
                (deadline, 0, Some(version));
            if Some(version) > self.subscriptions[self.chosen].version {
                self.chosen = index;
            }
            env.wake_by(deadline);
        }
    }

    pub fn on_closed(&mut self, conn: Conn, env: &mut Env) {
        if let Some(index) = self.index_of(conn) {
            self.subscriptions[index].conn = None;
            self.fail(index, env);
            env.wake_by(env.now);
        }
    }

    pub fn tick(&mut self, worried: bool, env: &mut Env) {
        if worried || self.first_map_is_late(env) {
            self.all_until = env.now + LINGER;
        }
        for index in 0..self.subscriptions.len() {
            let subscription = &self.subscriptions[index];
            if subscription.conn.is_some() && env.is_due(subscription.deadline) {
                mark!("client: gave up on a silent monitor");
                self.fail(index, env);
            }
        }
        let all = !env.is_due(self.all_until);
        for (index, subscription) in self.subscriptions.iter_mut().enumerate() {
            if !all && index != self.chosen {
                subscription.end(env);
            } else if subscription.conn.is_none() && env.is_due(subscription.deadline) {
                let conn = env.dial(Peer::Monitor, env.config.monitors[index].clone());
                env.send(conn, Control::Subscribe);
                subscription.conn = Some(conn);
                subscription.serial = env.next_serial();
                subscription.deadline = env.now + env.jitter(DIAL_PATIENCE);
                env.wake_by(subscription.deadline);
            }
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
    }

    fn first_map_is_late(&mut self, env: &mut Env) -> bool {
        if matches!(self.first_map, FirstMap::NotAsked) {
            self.first_map = FirstMap::DueAt(env.now + FIRST_MAP);
        }
        matches!(self.first_map, FirstMap::DueAt(time) if env.is_due(time))
    }

    fn fail(&mut self, index: usize, env: &mut Env) {
        let subscription = &mut self.subscriptions[index];
        subscription.end(env);
        subscription.deadline =
            env.now + env.jitter(backoff(FIRST_REDIAL, subscription.failures, SLOWEST_REDIAL));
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
