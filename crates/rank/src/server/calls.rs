//! Servers call on each other at their advertised addresses, so that the monitors know who can reach whom.
//!
//! A firewall may refuse new connections and leave old ones alone, so each connection is renewed now and then.
//! A server in a reconnect storm may be slow to take one, so the old one goes on counting for a while.

use std::{collections::BTreeMap, time::Duration};

use rankfs_proto::{
    Instant, Role,
    control::{Control, Path, Paths, RankMap, Reach, ServerId},
    machine::{Conn, Effect},
};

use super::{
    Out,
    answers::{Answers, Clocks, Patience},
};

/// Lower numbers are for the monitors and for a holder's terms.
const FIRST_DIAL: u64 = 1 << 63;
const CALL_EVERY: Duration = Duration::from_secs(1);
const RENEW_AFTER: Duration = Duration::from_secs(10);
const LONGEST_CONNECTION: Duration = Duration::from_secs(25);
/// How long a new connection may take to be answered.
const DIAL_PATIENCE: Duration = Duration::from_secs(7);
const PATIENCE: Patience = Patience {
    faltering: Duration::from_secs(4),
    lost: Duration::from_secs(12),
    steady: Duration::from_secs(9),
};
const MAX_HOLDERS_CALLED: usize = 256;
const MAX_STANDBYS_CALLED: usize = 64;

#[derive(Default)]
pub struct Calls {
    callees: BTreeMap<String, Callee>,
    /// Other servers' connections, and when each was last heard.
    callers: BTreeMap<Conn, Instant>,
    dials: u64,
    next_round: Instant,
    /// When this server last heard no monitor.
    last_alone: Option<Instant>,
}

struct Callee {
    /// With when it was first answered.
    current: Option<(Conn, Instant)>,
    /// With when it was dialed. It replaces `current` once it is answered.
    trial: Option<(Conn, Instant)>,
    answers: Answers,
}

impl Calls {
    pub fn owns(conn: Conn) -> bool {
        matches!(conn, Conn::Dialed(FIRST_DIAL..))
    }

    /// Everybody calls on the holders. Only they call on the standbys, which have no need of each other.
    pub fn follow_map(&mut self, now: Clocks, id: &ServerId, map: &RankMap, out: &mut Out) {
        let holders = map.ranks.iter().filter_map(|slot| Some(&slot.holder.as_ref()?.address));
        let standbys = map.standbys.iter().take(map.held_by(id).map_or(0, |_| MAX_STANDBYS_CALLED));
        let mut former = std::mem::take(&mut self.callees);
        for address in holders.take(MAX_HOLDERS_CALLED).chain(standbys).filter(|it| **it != id.address) {
            let new = || Callee { current: None, trial: None, answers: Answers::new(now, &PATIENCE) };
            self.callees.entry(address.clone()).or_insert_with(|| former.remove(address).unwrap_or_else(new));
        }
        out.extend(former.into_values().flat_map(|it| it.current.into_iter().chain(it.trial)).map(close));
    }

    pub fn poll(&mut self, now: Clocks, hears_a_monitor: bool, out: &mut Out) {
        if !hears_a_monitor {
            self.last_alone = Some(now.awake);
        }
        if now.real < self.next_round {
            return;
        }
        self.next_round = now.real + CALL_EVERY;
        let age = |(_, since): &(Conn, Instant)| now.awake - *since;
        for (address, callee) in &mut self.callees {
            let is_silent = callee.answers.silence(now) >= PATIENCE.faltering;
            out.extend(callee.current.take_if(|it| is_silent || age(it) >= LONGEST_CONNECTION).map(close));
            out.extend(callee.trial.take_if(|it| age(it) >= DIAL_PATIENCE).map(close));
            out.extend(callee.current.map(call));
            if callee.trial.is_none() && callee.current.is_none_or(|it| age(&it) >= RENEW_AFTER) {
                let conn = Conn::Dialed(FIRST_DIAL + self.dials);
                self.dials += 1;
                callee.trial = Some((conn, now.awake));
                out.push(Effect::Dial { conn, address: address.clone(), role: Role::Server });
                out.extend(callee.trial.map(call));
            }
        }
        self.callers.retain(|&conn, heard| {
            let is_gone = now.awake - *heard >= LONGEST_CONNECTION;
            out.extend(is_gone.then_some(Effect::Close { conn }));
            !is_gone
        });
    }

    /// An answer counts only from the server that goes by the address. A wrong one may lead to some other.
    pub fn hear_answer(&mut self, now: Clocks, conn: Conn, address: &str, out: &mut Out) {
        let Some(callee) = self.callees.get_mut(address) else { return };
        if callee.trial.take_if(|(trial, _)| *trial == conn).is_some() {
            out.extend(callee.current.replace((conn, now.awake)).map(close));
        }
        if callee.current.is_some_and(|(current, _)| current == conn) {
            callee.answers.hear(now);
        }
    }

    /// Only if it answers its calls.
    pub fn tell(&self, address: &str, control: Control, out: &mut Out) {
        let current = self.callees.get(address).and_then(|callee| callee.current);
        out.extend(current.map(|(conn, _)| Effect::Send { conn, message: control.into() }));
    }

    pub fn is_caller(&self, conn: Conn) -> bool {
        self.callers.contains_key(&conn)
    }

    pub fn answer(&mut self, now: Clocks, conn: Conn, id: &ServerId, out: &mut Out) {
        self.callers.insert(conn, now.awake);
        out.push(Effect::Send { conn, message: Control::Here { address: id.address.clone() }.into() });
    }

    pub fn closed(&mut self, conn: Conn) {
        self.callers.remove(&conn);
        for callee in self.callees.values_mut().filter(|_| Calls::owns(conn)) {
            callee.current.take_if(|(current, _)| *current == conn);
            callee.trial.take_if(|(trial, _)| *trial == conn);
        }
    }

    pub fn report(&self, now: Clocks, paths: &mut Paths) {
        // One that has been cut off from everybody must first try again, before it blames any one of them.
        let is_just_back = self.last_alone.is_some_and(|at| now.awake - at < PATIENCE.lost);
        for (address, callee) in &self.callees {
            let path = match callee.answers.reach(now) {
                Reach::Steady => Path::Steady,
                Reach::Recovering | Reach::Faltering => Path::Unproven,
                Reach::Lost if is_just_back => Path::Unproven,
                Reach::Lost => Path::Lost,
            };
            paths.set(address, path);
        }
    }
}

fn call<T>((conn, _): (Conn, Instant)) -> Effect<T> {
    Effect::Send { conn, message: Control::Call.into() }
}

fn close<T>((conn, _): (Conn, Instant)) -> Effect<T> {
    Effect::Close { conn }
}
