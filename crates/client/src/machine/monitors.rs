//! Subscriptions to the rank map: one monitor as a rule, and all of them while something is wrong, so
//! that a monitor that is silent or behind cannot delay a takeover.

use std::time::Duration;

use rand::Rng;
use rankfs_proto::{Instant, control::Control, machine::Conn, mark};

use super::env::{Env, Peer, backoff};

/// A monitor repeats the map more often than this.
const SILENCE: Duration = Duration::from_secs(5);
/// With every monitor dialed there is no other to turn to, so each that is dialed in vain gets twice as long.
const LONGEST_SILENCE: Duration = Duration::from_secs(120);
/// How long a subscription's first map may take before the other monitors are asked.
const FIRST_MAP: Duration = Duration::from_secs(1);
/// How long the extra subscriptions outlast the worry. It doubles each time that they are needed again, or
/// a slow cluster would keep its monitors busy with handshakes.
const FIRST_LINGER: Duration = Duration::from_secs(10);
const LONGEST_LINGER: Duration = Duration::from_secs(600);
const FIRST_REDIAL: Duration = Duration::from_millis(50);
const SLOWEST_REDIAL: Duration = Duration::from_secs(1);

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
}

impl Subscription {
    fn end(&mut self, env: &mut Env) {
        if let Some(conn) = self.conn.take() {
            env.close(conn);
            self.at = env.now;
        }
        self.version = None;
    }
}

pub(super) struct Monitors {
    /// In the order of the configured addresses.
    subscriptions: Vec<Subscription>,
    /// The one that is kept when all is well.
    chosen: usize,
    /// Until when all are kept, if they ever have been.
    all_until: Option<Instant>,
    /// How often they have been needed again soon after they were dropped.
    relapses: u32,
}

impl Monitors {
    pub fn new(env: &mut Env) -> Monitors {
        let count = env.config.monitors.len();
        Monitors {
            subscriptions: vec![Subscription::default(); count],
            chosen: env.rng.random_range(0..count.max(1)),
            all_until: None,
            relapses: 0,
        }
    }

    pub fn on_map(&mut self, conn: Conn, version: u64, env: &mut Env) {
        if let Some(index) = self.index_of(conn) {
            let subscription = &mut self.subscriptions[index];
            (subscription.at, subscription.version) = (env.now, Some(version));
            (subscription.failures, subscription.silences) = (0, 0);
            if Some(version) > self.subscriptions[self.chosen].version {
                self.chosen = index;
            }
            env.wake_by(env.now + SILENCE);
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
                let conn = env.dial(Peer::Monitor, env.config.monitors[index].clone());
                env.send(conn, Control::Subscribe);
                (subscription.conn, subscription.at) = (Some(conn), env.now);
                subscription.serial = env.next_serial();
                env.wake_by(env.now + FIRST_MAP);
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

    fn first_map_is_late(&self, env: &mut Env) -> bool {
        self.subscriptions.get(self.chosen).is_some_and(|chosen| {
            chosen.conn.is_some() && chosen.version.is_none() && env.is_due(chosen.at + FIRST_MAP)
        })
    }

    fn worry(&mut self, now: Instant) {
        if let Some(dropped_at) = self.all_until.filter(|until| *until <= now) {
            self.relapses = if now - dropped_at < LONGEST_LINGER { self.relapses + 1 } else { 0 };
        }
        self.all_until = Some(now + backoff(FIRST_LINGER, self.relapses, LONGEST_LINGER));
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
