//! Saying that a holder cannot be reached. The monitors hear its beacons, and could not know otherwise.
//!
//! The appeal goes to the standbys, and so also shows which of them would do better. It goes to the monitors too, so that
//! they can tell the holder that this client lives, and is not to be evicted. If the holder lacks our early replies, it asks for them by the same way.
//!
//! A server that clients have turned out gets a rank again, for its peers' sake, only once they have called on it.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use rankfs_proto::{
    Instant,
    control::{
        APPEAL_EVERY, Control, MAX_APPEALED, RELAYED_BYTES, RankMap, RelayedReplay, Replays, ReplaysWanted,
        Seat,
    },
    machine::Conn,
    mark,
};

use super::{
    env::{Env, Peer},
    monitors::Monitors,
    session::Session,
};

const MAX_STANDBYS: usize = 32;
/// A standby counts a new connection for twice as long.
const CALL_EVERY: Duration = Duration::from_secs(4);
/// The takeover from a holder that has died is over by then.
pub(super) const APPEAL_AFTER: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Appeals {
    /// By the standby's address.
    conns: BTreeMap<String, Conn>,
    next_at: Instant,
    /// To the standbys that are on trial.
    calls: Vec<Conn>,
    next_calls: Instant,
}

impl Appeals {
    pub fn tick<'a>(
        &mut self,
        sessions: impl Iterator<Item = &'a Session> + Clone,
        map: &RankMap,
        monitors: &mut Monitors,
        env: &mut Env,
    ) {
        self.call_on_trial(sessions.clone(), map, env);
        // A holder that is merely silent may be swamped, and more handshakes would help nobody.
        let (mut unreachable, mut silent) = (Vec::new(), Vec::new());
        for (rank, link) in sessions.clone().map(|session| (session.host, &session.link)) {
            if link.is_unreachable(env) {
                unreachable.push((rank, link.epoch()));
            } else if link.is_unanswered(env) {
                silent.push((rank, link.epoch()));
            }
        }
        if unreachable.is_empty() {
            self.end_appeals(env);
        }
        if (unreachable.is_empty() && silent.is_empty()) || !env.is_due(self.next_at) {
            return;
        }
        self.next_at = env.now + APPEAL_EVERY;
        env.wake_by(self.next_at);
        monitors.tell(&appeal(unreachable.iter().chain(&silent), sessions.clone(), env), env);
        if !unreachable.is_empty() {
            // Each monitor counts by itself, and would otherwise hear only its own share of the clients.
            monitors.worry(env.now);
            self.tell_standbys(&appeal(unreachable.iter(), sessions, env), map, env);
        }
    }

    /// An appeal against nobody only completes the connection.
    fn call_on_trial<'a>(
        &mut self,
        sessions: impl Iterator<Item = &'a Session> + Clone,
        map: &RankMap,
        env: &mut Env,
    ) {
        if (map.on_trial.is_empty() && self.calls.is_empty()) || !env.is_due(self.next_calls) {
            return;
        }
        self.next_calls = env.now + CALL_EVERY;
        env.wake_by(self.next_calls);
        self.calls.drain(..).for_each(|conn| env.close(conn));
        let ours = map.on_trial.iter().filter(|(rank, _)| sessions.clone().any(|it| it.host == *rank));
        let addresses: BTreeSet<_> = ours.map(|(_, address)| address).collect();
        for address in addresses.into_iter().take(MAX_STANDBYS) {
            let conn = env.dial(Peer::Relay, address.clone());
            env.send(conn, Control::Appeal { seats: Vec::new(), secret: env.secret, settled: Vec::new() });
            self.calls.push(conn);
        }
    }

    fn tell_standbys(&mut self, appeal: &Control, map: &RankMap, env: &mut Env) {
        mark!("client: appealed against a holder that it cannot reach");
        let mut former = std::mem::take(&mut self.conns);
        for address in map.standbys.iter().take(MAX_STANDBYS) {
            let dial = || former.remove(address).unwrap_or_else(|| env.dial(Peer::Relay, address.clone()));
            let conn = *self.conns.entry(address.clone()).or_insert_with(dial);
            env.send(conn, appeal.clone());
        }
        former.into_values().for_each(|conn| env.close(conn));
    }

    pub fn on_closed(&mut self, conn: Conn) {
        self.conns.retain(|_, its| *its != conn);
        self.calls.retain(|its| *its != conn);
    }

    pub fn close(&mut self, env: &mut Env) {
        self.end_appeals(env);
        self.calls.drain(..).for_each(|conn| env.close(conn));
    }

    fn end_appeals(&mut self, env: &mut Env) {
        std::mem::take(&mut self.conns).into_values().for_each(|conn| env.close(conn));
    }
}

impl Session {
    /// None unless the question is for this session, and from the only holder that it listens to.
    pub fn replays_for(&self, question: ReplaysWanted) -> Option<Replays> {
        if (self.token, (self.host, self.link.epoch())) != (question.session, question.seat) {
            return None;
        }
        let sent_before = question.after.map_or(0, |id| self.window.early_through(id));
        let mut rest = self.window.early().skip(sent_before);
        let (mut replays, mut bytes) = (Vec::new(), 0);
        while bytes < RELAYED_BYTES
            && let Some((id, sent, early)) = rest.next()
        {
            let replay = RelayedReplay {
                request: sent.request(id, self.window.acked()),
                outcome: early.outcome.clone(),
                receipt: early.receipt,
                carried: sent.order.carried.clone(),
            };
            bytes += replay.bytes()?;
            replays.push(replay);
        }
        Some(Replays { question, replays, are_the_last: rest.next().is_none() })
    }
}

fn appeal<'a, 'b>(
    seats: impl Iterator<Item = &'a Seat>,
    sessions: impl Iterator<Item = &'b Session> + Clone,
    env: &Env,
) -> Control {
    let seats: Vec<_> = seats.take(MAX_APPEALED).copied().collect();
    // A link that knows of an epoch has left every earlier holder, so no early reply of theirs can still arrive.
    let is_settled = |&(rank, epoch): &Seat| {
        let mut there = sessions.clone().filter(|session| session.host == rank);
        there.all(|session| session.link.epoch() == epoch && session.window.early().next().is_none())
    };
    let settled = seats.iter().copied().filter(is_settled).collect();
    Control::Appeal { seats, secret: env.secret, settled }
}
