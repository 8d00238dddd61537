//! One monitor's own opinion of each server, and its connections to them.
//!
//! Silence is measured on a clock that runs only while beacons, from anyone, keep arriving. So a
//! monitor that is paused, starved, swamped or cut off accuses nobody, and needs no test for which.
//!
//! On an overloaded machine, beacons do keep arriving, but everybody's come late. A standby would do no better than a
//! holder there, so while most servers are late, each may be silent for longer.

use std::{cmp::Reverse, collections::BTreeMap, sync::Arc, time::Duration};

use rankfs_proto::{
    Instant, RankId,
    control::{
        AppealCount, Beacon, Control, Duty, MAX_PROBED, Orders, Probed, REPEAT_ORDERS_EVERY, ServerId,
    },
    machine::Conn,
    mark,
};
use serde::{Deserialize, Serialize};

use crate::{
    Out,
    pace::{Gaps, LATE, Pace},
    record::Record,
    send,
};

/// Five missed beacons and a half.
const SILENCE: Duration = Duration::from_millis(1100);
/// A server counts as late for this long after a late beacon.
const LATE_FOR: Duration = Duration::from_secs(30);
/// The allowed silence is this many times the gap that most servers have had. Starved holders were seen to have over twice it.
const SILENCE_PER_GAP: u32 = 4;
const LONGEST_SILENCE: Duration = Duration::from_secs(4);
/// After this much silence a server is given no new work.
const DOUBT: Duration = Duration::from_millis(800);
/// A live server whose connection was reset dials again within this.
const REDIAL: Duration = Duration::from_millis(25);
const SHORTEST_SLEEP: Duration = Duration::from_millis(2);
/// The clock stops this long after the last beacon.
const COAST: Duration = Duration::from_millis(300);
/// After hearing nobody for this long, the monitor assumes that the fault was its own.
const OUTAGE: Duration = Duration::from_secs(1);
/// Then servers get this long to find it again, each in its own time.
const GRACE: Duration = Duration::from_secs(3);
/// A report of a lost store must stand this long, so that the other servers' reports of the same
/// time have been read too.
const CONFIRM: Duration = Duration::from_secs(1);
/// A server's first beacon on a connection is sent before it can have heard anything.
const DEAF_AFTER: Duration = Duration::from_millis(500);
const FORGET_AFTER: Duration = Duration::from_secs(30);
/// Longer than a holder goes on counting its clients' silence after the last orders that it has had.
const LULL_BEGINS_AFTER: Duration = Duration::from_secs(3);
/// So many of the largest beacons fit in one message, with a record.
const MAX_SERVERS: usize = 1400;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Health {
    Alive,
    /// Alive, but without the store, or a part of it that it needs.
    Stranded,
    /// Alive, but it hears no monitor.
    Deaf,
    Doubtful,
    Silent,
    Exited,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sighting {
    pub server: ServerId,
    pub health: Health,
    pub pace: Pace,
    pub running_time: Duration,
    /// Since its last beacon, on the listening clock.
    pub silence: Duration,
    /// None for a holder that this monitor has never heard.
    pub beacon: Option<Arc<Beacon>>,
}

#[derive(Default)]
struct Watched {
    beacon: Option<Arc<Beacon>>,
    heard_at: Instant,
    /// The same moment on the listening clock.
    heard_after: Duration,
    /// Its longest gap of late, and when that ended, both on the listening clock.
    worst_gap: (Duration, Duration),
    gaps: Gaps,
    connections: usize,
    /// When the last connection closed, unless the monitor has had an outage since.
    closed_at: Option<Instant>,
    /// When it first reported the store lost, on the listening clock.
    lost_after: Option<Duration>,
    /// The same for its report that it hears no monitor.
    deaf_after: Option<Duration>,
    holds_rank: bool,
}

struct Link {
    server: ServerId,
    next_orders: Instant,
    /// The version of the last orders.
    told: Option<u64>,
}

/// What servers are told besides the record.
struct News {
    /// What servers say that they cannot reach, the holders' first.
    probe: Vec<Probed>,
    /// As this monitor and each standby have counted them.
    appeals: Vec<AppealCount>,
}

#[derive(Default)]
pub struct Watch {
    servers: BTreeMap<ServerId, Watched>,
    links: BTreeMap<Conn, Link>,
    last_beacon: Option<Instant>,
    /// The listening clock, as of the last beacon.
    listened: Duration,
    grace_until: Duration,
    /// Until it has read the map, this monitor says nothing that a server could fail to hear.
    has_spoken: bool,
    /// When a holder of each rank last said that it counts its clients' silence, or else when the rank was first known.
    counting_at: BTreeMap<RankId, Instant>,
}

impl Watch {
    fn clock(&self, now: Instant) -> Duration {
        self.listened + self.last_beacon.map_or(Duration::ZERO, |last| (now - last).min(COAST))
    }

    fn advance(&mut self, now: Instant) {
        self.listened = self.clock(now);
        if self.links.is_empty() || self.last_beacon.is_none_or(|last| now - last > OUTAGE) {
            mark!("monitor: servers were given time to come back after an outage");
            self.grace_until = self.listened + GRACE;
            self.servers.values_mut().for_each(|watched| watched.closed_at = None);
        }
        self.last_beacon = Some(now);
    }

    /// Says whether the beacon calls for a fresh look. None if the connection is another server's, or there is
    /// no room for this one.
    pub fn hear(&mut self, now: Instant, conn: Conn, beacon: Arc<Beacon>) -> Option<bool> {
        let crowded = self.servers.len() >= MAX_SERVERS && !self.servers.contains_key(&beacon.server);
        if crowded || self.links.get(&conn).is_some_and(|link| link.server != beacon.server) {
            return None;
        }
        self.advance(now);
        if let (Duty::Holding { rank, .. }, true) = (&beacon.standing.duty, beacon.counts_silence) {
            self.counting_at.insert(*rank, now);
        }
        let watched = self.servers.entry(beacon.server.clone()).or_default();
        // A gap that spans an outage says nothing about this server.
        if watched.connections > 0 && watched.heard_after + GRACE > self.grace_until {
            watched.note_gap(self.listened, beacon.stood_still);
        }
        let mut news = watched.connections == 0 || now - watched.heard_at >= DOUBT;
        self.links.entry(conn).or_insert_with(|| {
            watched.connections += 1;
            Link { server: beacon.server.clone(), next_orders: now, told: None }
        });
        (watched.heard_at, watched.heard_after, watched.closed_at) = (now, self.listened, None);
        if watched.beacon.as_ref().is_none_or(|last| last.serial < beacon.serial) {
            news |= watched.beacon.as_ref().is_none_or(|last| last.standing != beacon.standing);
            let lost = beacon.standing.is_stranded();
            watched.lost_after = lost.then(|| watched.lost_after.unwrap_or(self.listened));
            let deaf = self.has_spoken && !beacon.standing.hears_monitors;
            watched.deaf_after = deaf.then(|| watched.deaf_after.unwrap_or(self.listened));
            watched.beacon = Some(beacon);
        }
        Some(news)
    }

    /// See [`Lull`](rankfs_proto::control::Lull). A monitor that was paused has answered no beacons either, so this goes
    /// by the real clock.
    pub fn lull(&self, now: Instant, rank: RankId) -> Duration {
        self.counting_at.get(&rank).map_or(Duration::ZERO, |&at| now - (at + LULL_BEGINS_AFTER))
    }

    /// Orders are repeated only in answer to beacons, so none pile up behind a paused server.
    pub fn answer(
        &mut self,
        now: Instant,
        conn: Conn,
        record: &Record,
        appeals: &[AppealCount],
        out: &mut Out,
    ) {
        if self.links.get(&conn).is_some_and(|link| now >= link.next_orders) {
            let news = self.news(now, appeals);
            self.links.entry(conn).and_modify(|link| link.give_orders(now, conn, record, &news, out));
        }
    }

    /// Only if it is being heard, so that nothing piles up behind a paused server.
    pub fn tell(&self, now: Instant, server: &ServerId, control: &Control, out: &mut Out) {
        if self.servers.get(server).is_some_and(|watched| watched.is_alive(now)) {
            let links = self.links.iter().filter(|(_, link)| link.server == *server);
            links.for_each(|(conn, _)| send(out, *conn, control.clone()));
        }
    }

    /// Whether it says that it serves a rank.
    pub fn is_active(&self, now: Instant, server: &ServerId) -> bool {
        let beacon = self.servers.get(server).filter(|it| it.is_alive(now)).and_then(|it| it.beacon.as_ref());
        beacon.is_some_and(|beacon| matches!(beacon.standing.duty, Duty::Holding { active: true, .. }))
    }

    fn news(&self, now: Instant, appeals: &[AppealCount]) -> News {
        let mut living: Vec<_> = self.servers.values().filter(|watched| watched.is_alive(now)).collect();
        living.sort_by_key(|watched| !watched.holds_rank);
        let beacons = living.iter().filter_map(|watched| watched.beacon.as_deref());
        News {
            probe: beacons
                .clone()
                .filter_map(|it| it.standing.cannot_reach.clone())
                .take(MAX_PROBED)
                .collect(),
            appeals: beacons.flat_map(|it| &it.paths.appeals).chain(appeals).copied().collect(),
        }
    }

    pub fn publish(&mut self, now: Instant, record: &Record, out: &mut Out) {
        self.has_spoken = true;
        record.map.living().for_each(|rank| _ = self.counting_at.entry(rank).or_insert(now));
        let news = self.news(now, &[]);
        for (conn, link) in &mut self.links {
            // A holder takes orders for a sign that it is heard, and would count its clients' silence during a lull.
            // So one that is silent gets these in answer to its next beacon.
            let is_heard = self.servers.get(&link.server).is_some_and(|watched| watched.is_alive(now));
            if is_heard || record.map.held_by(&link.server).is_none() {
                link.give_orders(now, *conn, record, &news, out);
            }
        }
        self.servers.values_mut().for_each(|watched| watched.holds_rank = false);
        let heard_after = self.clock(now);
        for holder in record.holders() {
            let unheard = || Watched { heard_after, ..Watched::default() };
            self.servers.entry(holder.clone()).or_insert_with(unheard).holds_rank = true;
        }
    }

    /// Says whether it was a server's.
    pub fn closed(&mut self, now: Instant, conn: Conn) -> bool {
        let Some(link) = self.links.remove(&conn) else { return false };
        if let Some(watched) = self.servers.get_mut(&link.server) {
            watched.connections -= 1;
            watched.closed_at = (watched.connections == 0).then_some(now);
        }
        true
    }

    /// Forgets servers that are long gone, and returns the connections that they left half open.
    pub fn abandoned(&mut self, now: Instant) -> Vec<Conn> {
        let clock = self.clock(now);
        self.servers.retain(|_, watched| watched.holds_rank || clock - watched.heard_after < FORGET_AFTER);
        let orphans = self.links.iter().filter(|(_, link)| !self.servers.contains_key(&link.server));
        orphans.map(|(conn, _)| *conn).collect()
    }

    /// When a closed connection or a holder's silence can next turn into a verdict.
    pub fn next_verdict(&self, now: Instant) -> Instant {
        let closed = self.servers.values().filter_map(|watched| watched.closed_at).map(|at| at + REDIAL);
        let doubted = self.servers.values().filter(|watched| watched.holds_rank && !watched.is_alive(now));
        let left = doubted.map(|watched| (watched.heard_after + SILENCE).saturating_sub(self.clock(now)));
        // The listening clock may be standing still.
        let silent = left.filter(|left| !left.is_zero()).map(|left| now + left.max(SHORTEST_SLEEP));
        closed.chain(silent).filter(|at| *at > now).min().unwrap_or(Instant::NEVER)
    }

    pub fn sightings(&self, now: Instant) -> Vec<Sighting> {
        let silence = self.allowed_silence(now);
        let sight = |(server, watched): (&ServerId, &Watched)| Sighting {
            server: server.clone(),
            health: self.health(now, server, watched, silence),
            pace: watched.gaps.pace(),
            running_time: self.running_time(server, watched),
            silence: self.clock(now) - watched.heard_after,
            beacon: watched.beacon.clone(),
        };
        self.servers.iter().map(sight).collect()
    }

    /// What a holder is compared with a standby by. Where cores are short, work makes any server's beacons late, and an
    /// idle standby is punctual only until it is given the rank. So lateness that other holders share is not counted.
    /// Stalls always are, since they strike the idle and the busy alike. See journal 310.
    fn running_time(&self, server: &ServerId, watched: &Watched) -> Duration {
        let is_common = || watched.holds_rank && watched.gaps.lags() && self.most_other_holders_lag(server);
        if watched.is_behind_a_full_link() || is_common() {
            watched.gaps.unstalled_time()
        } else {
            watched.gaps.running_time()
        }
    }

    /// Those on its own host are left out, unless the cluster has no other. They would lag with it if only that host were ill.
    fn most_other_holders_lag(&self, server: &ServerId) -> bool {
        let others = || self.servers.iter().filter(|(other, it)| *other != server && it.connections > 0);
        let has_one_host = others().all(|(other, _)| other.host() == server.host());
        let peers =
            others().filter(|(other, it)| it.holds_rank && (has_one_host || other.host() != server.host()));
        let lagging = peers.clone().filter(|(_, it)| it.gaps.lags()).count();
        lagging > peers.filter(|(_, it)| !it.gaps.lags() && it.gaps.has_served_a_while()).count()
    }

    /// It goes by the gap that half of the servers have had, and at least two, so that no one server's trouble counts.
    fn allowed_silence(&self, now: Instant) -> Duration {
        let connected = self.servers.values().filter(|watched| watched.connections > 0);
        let mut gaps: Vec<_> = connected.map(|watched| watched.gap_of_late(self.clock(now))).collect();
        gaps.sort_unstable_by_key(|gap| Reverse(*gap));
        let common = gaps.get(gaps.len().div_ceil(2).max(2) - 1).copied().unwrap_or_default();
        (common * SILENCE_PER_GAP).clamp(SILENCE, LONGEST_SILENCE)
    }

    fn health(&self, now: Instant, server: &ServerId, watched: &Watched, silence: Duration) -> Health {
        let clock = self.clock(now);
        let silence = if watched.is_behind_a_full_link() { LONGEST_SILENCE } else { silence };
        if watched.is_alive(now) {
            let confirmed = |since| clock >= self.grace_until && clock - since >= CONFIRM;
            if watched.lost_after.is_some_and(confirmed) {
                Health::Stranded
            } else if watched.deaf_after.is_some_and(|since| watched.heard_after - since >= DEAF_AFTER) {
                Health::Deaf
            } else {
                Health::Alive
            }
        } else if watched.closed_at.is_some_and(|at| now - at >= REDIAL) || self.restarted(now, server) {
            Health::Exited
        } else if clock >= self.grace_until && clock - watched.heard_after >= silence {
            Health::Silent
        } else {
            Health::Doubtful
        }
    }

    /// Another process answers at its address, under its name.
    fn restarted(&self, now: Instant, server: &ServerId) -> bool {
        self.servers.iter().any(|(other, watched)| {
            other.name == server.name && other.address == server.address && watched.is_alive(now)
        })
    }
}

impl Watched {
    fn is_alive(&self, now: Instant) -> bool {
        self.connections > 0 && now - self.heard_at < DOUBT
    }

    /// Sessions are also delayed by a holder that is only busy. Its beacons are punctual, so its silence means what it says.
    fn is_behind_a_full_link(&self) -> bool {
        self.gaps.has_been_late() && self.beacon.as_deref().is_some_and(Beacon::is_behind_a_full_link)
    }

    fn note_gap(&mut self, clock: Duration, stood_still: Duration) {
        let duty = self.beacon.as_ref().map(|last| &last.standing.duty);
        self.gaps.note(
            self.heard_after..clock,
            matches!(duty, Some(Duty::Holding { active: true, .. })),
            stood_still,
        );
        // A gap that would have cost a holder its rank is a failure, and must not slow the takeovers that follow.
        let gap = clock - self.heard_after;
        if (LATE..SILENCE).contains(&gap) && gap >= self.gap_of_late(clock) {
            self.worst_gap = (gap, clock);
        }
    }

    fn gap_of_late(&self, clock: Duration) -> Duration {
        let (gap, ended) = self.worst_gap;
        if clock - ended < LATE_FOR { gap } else { Duration::ZERO }
    }
}

impl Link {
    fn give_orders(&mut self, now: Instant, conn: Conn, record: &Record, news: &News, out: &mut Out) {
        let seat = record.map.held_by(&self.server);
        let appeals = news.appeals.iter().filter(|count| Some(count.seat) == seat);
        let missed_by = appeals.map(|count| count.nodes).max().unwrap_or(0);
        let mut orders = Orders { probe: news.probe.clone(), missed_by, ..record.orders_for(&self.server) };
        // A server does not look at the map of a version that it has had.
        if self.told.replace(record.version) == Some(record.version) && !orders.map.revoked.is_empty() {
            orders.map = orders.map.without_revoked().into();
        }
        send(out, conn, Control::Orders(orders));
        self.next_orders = now + REPEAT_ORDERS_EVERY;
    }
}
