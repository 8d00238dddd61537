//! Who can connect to a server. Its beacons show only that its own connections work.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use serde::{Deserialize, Serialize};

use super::{Control, RankMap, Replays, ReplaysWanted, ServerId};
use crate::{Epoch, Identity, Instant, RankId, access::Node, machine::Conn, token::ClusterKey};

/// A client repeats its appeal this often, for as long as it cannot connect.
pub const APPEAL_EVERY: Duration = Duration::from_secs(2);
/// A holder is told this often which clients appeal against it.
pub const VOUCH_EVERY: Duration = Duration::from_secs(4);
/// How many ranks one appeal may name.
pub const MAX_APPEALED: usize = 16;
/// An appeal counts once it has stood this long. After an outage, a client may find a standby a little before the holder.
const COUNTS_AFTER: Duration = Duration::from_secs(5);
const FORGET_AFTER: Duration = Duration::from_secs(5);
const COUNT_EVERY: Duration = Duration::from_secs(1);
const MAX_APPELLANTS: usize = 128 << 10;
/// A credential has at most this many for each place that is still free. One that it shut out would be evicted.
const APPELLANTS_PER_FREE_PLACE: usize = 3;
/// How many ranks a beacon may report appeals for.
const MAX_COUNTED: usize = 64;

/// A rank, at one epoch.
pub type Seat = (RankId, Epoch);

/// How one server's calls on another have gone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Path {
    Steady,
    /// It is new, or has had a gap lately.
    Unproven,
    Lost,
}

/// The part of a beacon that says who reaches whom.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Paths {
    /// Those that are not steady, by the checksum of their address, so that a beacon has room for them all.
    doubtful: BTreeMap<u32, Path>,
    /// From a holder: how many of the clients' nodes it has heard from lately.
    pub audience: u32,
    /// From a standby: the clients that reach it, and cannot reach a holder.
    pub appeals: Vec<AppealCount>,
}

impl Paths {
    pub fn set(&mut self, address: &str, path: Path) {
        let key = crc32c::crc32c(address.as_bytes());
        _ = if path == Path::Steady { self.doubtful.remove(&key) } else { self.doubtful.insert(key, path) };
    }

    pub fn to(&self, address: &str) -> Path {
        self.doubtful.get(&crc32c::crc32c(address.as_bytes())).copied().unwrap_or(Path::Steady)
    }

    pub fn has_trouble(&self) -> bool {
        !self.appeals.is_empty() || self.doubtful.values().any(|path| *path == Path::Lost)
    }

    pub fn appeals_against(&self, seat: Seat) -> Option<&AppealCount> {
        self.appeals.iter().find(|count| count.seat == seat)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AppealCount {
    pub seat: Seat,
    /// A node counts once, however many connections it makes.
    pub nodes: u32,
    /// They may all come from one client. Only a credential without limits is trusted to be several on one node.
    pub is_lone: bool,
    /// All their credentials have limits, so one user with many addresses may be behind them all.
    pub is_limited: bool,
}

/// Clients that have lately appealed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vouched {
    /// No client can appeal under another's id. Each comes with the holder that it has no replays for.
    pub clients: Vec<(u64, Option<Seat>)>,
    /// Their credential, if it has limits. A holder that they have never reached could not know those otherwise.
    pub limits: Option<Identity>,
}

/// The appeals that one standby or monitor has had.
#[derive(Default)]
pub struct Appeals {
    appellants: BTreeMap<Conn, Appellant>,
    /// How many of those each credential has.
    by_credential: BTreeMap<String, usize>,
    /// Those that were last vouched for, by their ids.
    vouched: BTreeMap<u64, Conn>,
    counts: Vec<AppealCount>,
    next_count: Instant,
    next_vouching: Instant,
}

struct Appellant {
    node: Node,
    peer: Identity,
    secret: u64,
    settled: Vec<Seat>,
    /// The ranks that have asked it for replays, and have had no answer.
    asked_by: BTreeSet<RankId>,
    heard: Instant,
    /// With when each was first named.
    seats: Vec<(Seat, Instant)>,
}

impl Appeals {
    pub fn has(&self, conn: Conn) -> bool {
        self.appellants.contains_key(&conn)
    }

    /// Says whether there was room for it.
    pub fn admit(&mut self, now: Instant, conn: Conn, peer: &Identity) -> bool {
        let (own, free) = (
            self.by_credential.get(&peer.name).map_or(0, |own| *own),
            MAX_APPELLANTS - self.appellants.len(),
        );
        if own < APPELLANTS_PER_FREE_PLACE * free && !self.has(conn) {
            self.by_credential.insert(peer.name.clone(), own + 1);
            self.appellants.insert(
                conn,
                Appellant {
                    node: peer.node(),
                    peer: peer.clone(),
                    secret: 0,
                    settled: Vec::new(),
                    asked_by: BTreeSet::new(),
                    heard: now,
                    seats: Vec::new(),
                },
            );
        }
        self.has(conn)
    }

    pub fn hear(&mut self, now: Instant, conn: Conn, seats: &[Seat], secret: u64, settled: &[Seat]) {
        let Some(appellant) = self.appellants.get_mut(&conn) else { return };
        appellant.secret = secret;
        appellant.settled = settled.iter().take(MAX_APPEALED).copied().collect();
        if now - std::mem::replace(&mut appellant.heard, now) >= FORGET_AFTER {
            appellant.seats.clear();
        }
        let since =
            |seat| appellant.seats.iter().find(|(its, _)| *its == seat).map_or(now, |(_, since)| *since);
        let seats: BTreeSet<_> = seats.iter().take(MAX_APPEALED).copied().collect();
        appellant.seats = seats.into_iter().map(|seat| (seat, since(seat))).collect();
    }

    pub fn forget(&mut self, conn: Conn) {
        if let Some(own) =
            self.appellants.remove(&conn).and_then(|it| self.by_credential.get_mut(&it.peer.name))
        {
            *own -= 1;
        }
    }

    /// Counts afresh, if it is time to. Returns the connections that have stopped appealing, or whose credential is revoked.
    pub fn review(&mut self, now: Instant, map: &RankMap) -> Vec<Conn> {
        if now < self.next_count {
            return Vec::new();
        }
        self.next_count = now + COUNT_EVERY;
        let is_over = |it: &Appellant| now - it.heard >= FORGET_AFTER || map.revoked.contains(&it.peer.name);
        let over: Vec<_> =
            self.appellants.iter().filter(|(_, it)| is_over(it)).map(|(conn, _)| *conn).collect();
        over.iter().for_each(|conn| self.forget(*conn));

        let mut tallies = BTreeMap::<Seat, (BTreeSet<Node>, usize)>::new();
        for appellant in self.appellants.values() {
            for &(seat @ (rank, epoch), since) in &appellant.seats {
                let is_current = map.ranks.get(usize::from(rank)).is_some_and(|slot| slot.epoch == epoch);
                if is_current && appellant.heard - since >= COUNTS_AFTER {
                    let (nodes, trusted) = tallies.entry(seat).or_default();
                    nodes.insert(appellant.node);
                    *trusted += usize::from(!appellant.peer.is_limited());
                }
            }
        }
        let count = |(seat, (nodes, trusted)): (Seat, (BTreeSet<Node>, usize))| AppealCount {
            seat,
            nodes: nodes.len() as u32,
            is_lone: nodes.len().max(trusted) < 2,
            is_limited: trusted == 0,
        };
        self.counts = tallies.into_iter().map(count).collect();
        self.counts.sort_by_key(|count| std::cmp::Reverse(count.nodes));
        self.counts.truncate(MAX_COUNTED);
        over
    }

    /// What to tell each rank's holder, if it is time to. An appeal that is full may have left any rank out.
    pub fn vouch(&mut self, now: Instant, map: &RankMap, key: &ClusterKey) -> BTreeMap<RankId, Vec<Vouched>> {
        if self.appellants.is_empty() || now < self.next_vouching {
            return BTreeMap::new();
        }
        self.next_vouching = now + VOUCH_EVERY;
        let mut by_rank = BTreeMap::<_, BTreeMap<_, _>>::new();
        self.vouched.clear();
        for (&conn, Appellant { peer, secret, settled, seats, .. }) in &self.appellants {
            let (client, limits) = (key.client_id(&peer.name, *secret), peer.is_limited().then_some(peer));
            self.vouched.insert(client, conn);
            let nobody = || Vouched { clients: Vec::new(), limits: limits.cloned() };
            let is_meant = |rank| seats.len() == MAX_APPEALED || seats.iter().any(|(seat, _)| seat.0 == rank);
            for rank in map.living().filter(|rank| is_meant(*rank)) {
                let group = by_rank.entry(rank).or_default().entry(limits.map(|it| &it.name));
                let settled = settled.iter().find(|it| it.0 == rank).copied();
                group.or_insert_with(nobody).clients.push((client, settled));
            }
        }
        by_rank.into_iter().map(|(rank, groups)| (rank, groups.into_values().collect())).collect()
    }

    /// Where a holder's question goes.
    pub fn pass_to_client(&mut self, question: &ReplaysWanted) -> Option<Conn> {
        let conn = *self.vouched.get(&question.client)?;
        self.appellants.get_mut(&conn)?.asked_by.insert(question.seat.0);
        Some(conn)
    }

    /// Only one answer is passed on for each question, so no client can fill the path to a holder.
    pub fn pass_to_holder<'a>(
        &mut self,
        conn: Conn,
        replays: Replays,
        map: &'a RankMap,
    ) -> Option<(&'a ServerId, Control)> {
        let (appellant, (rank, _)) = (self.appellants.get_mut(&conn)?, replays.question.seat);
        let holder = map.ranks.get(usize::from(rank))?.holder.as_ref()?;
        (appellant.asked_by.remove(&rank) && replays.is_within_bounds())
            .then(|| (holder, Control::RelayedReplays(appellant.peer.clone(), replays)))
    }

    /// As of the last review.
    pub fn counts(&self) -> &[AppealCount] {
        &self.counts
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        Role,
        control::{RankSlot, Service},
    };

    fn count(peers: &[Identity], epoch: Epoch, seconds: u64) -> Option<(u32, bool)> {
        let slot = RankSlot { epoch: 7, holder: None, service: Service::Serving };
        let (map, mut appeals) = (RankMap { ranks: vec![slot], ..RankMap::default() }, Appeals::default());
        for now in (0..=seconds).map(|second| Instant(0) + Duration::from_secs(second)) {
            for (conn, peer) in (0..).map(Conn::Accepted).zip(peers) {
                appeals.admit(now, conn, peer);
                appeals.hear(now, conn, &[(0, epoch); 3], 0, &[]);
            }
            appeals.review(now, &map);
        }
        appeals.counts().first().map(|count| (count.nodes, count.is_lone))
    }

    #[test]
    fn a_node_has_one_voice_however_many_connections_it_makes() {
        let trusted = Identity::unrestricted(Role::Client, "site");
        let limited =
            |host| Identity { read_only: true, host: Some([10, 0, 0, host].into()), ..trusted.clone() };
        assert_eq!(count(&vec![limited(1); 100], 7, 9), Some((1, true)));
        assert_eq!(count(&[limited(1), limited(2)], 7, 9), Some((2, false)));
        assert_eq!(count(&vec![trusted.clone(); 100], 7, 9), Some((1, false)));
        assert_eq!(count(&[trusted], 7, 9), Some((1, true)));
    }

    #[test]
    fn one_credential_does_not_take_every_appellants_place() {
        let [greedy, honest] = ["greedy", "honest"].map(|name| Identity::unrestricted(Role::Client, name));
        let (mut appeals, conns) = (Appeals::default(), (0..MAX_APPELLANTS as u64).map(Conn::Accepted));
        for _ in 0..2 {
            let admitted = conns.clone().filter(|&conn| appeals.admit(Instant(0), conn, &greedy)).count();
            assert!(appeals.admit(Instant(0), Conn::Accepted(u64::MAX), &honest));
            assert!(admitted >= MAX_APPELLANTS / 2);
            conns.clone().for_each(|conn| appeals.forget(conn));
        }
    }

    #[test]
    fn an_appeal_counts_only_once_it_has_stood_and_against_the_present_holder() {
        let peers = [Identity::unrestricted(Role::Client, "site")];
        assert_eq!([count(&peers, 7, 4), count(&peers, 6, 9)], [None, None]);
    }
}
