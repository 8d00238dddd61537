//! Gossip between monitors, and the choice of a leader.
//!
//! Each message echoes the last timestamp that its sender got from its receiver. So the receiver can
//! date it by its own clock, and a vote that sat in a socket through a pause, or came over a link that
//! works one way only, counts for nothing. The leader's lease is a majority of votes that are that fresh.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use rankfs_proto::{
    Instant, Level, Role,
    control::{ClientWaits, Control, Fallback, MountsBuild, Rack, StoppedClient},
    machine::{Conn, Effect},
    mark,
};
use serde::{Deserialize, Serialize};

use crate::{
    MonitorConfig, Out,
    osds::{Report, Reporter},
    record::{Record, Unreadable},
    send,
    watch::Sighting,
};

const GOSSIP_EVERY: Duration = Duration::from_millis(200);
/// Shorter than a holder's allowed silence, so a leader that goes down with it delays nothing.
const LEASE: Duration = Duration::from_millis(900);
const REDIAL_AFTER: Duration = Duration::from_millis(100);
/// A connection that brings no echo for this long is replaced, rather than left to TCP's back-off.
const GIVE_UP_AFTER: Duration = Duration::from_secs(3);

/// What one monitor sees for itself.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct View {
    pub rack: Option<Rack>,
    pub pid: u32,
    pub build: String,
    pub level: Level,
    /// As its configuration lists them.
    pub monitors: Vec<String>,
    /// Those of them with which it is in touch.
    pub hears: Vec<usize>,
    /// It has run for long enough that whoever it does not hear cannot reach it.
    pub is_settled: bool,
    pub subscribers: u64,
    pub trouble: Option<String>,
    pub waiting: Option<ClientWaits>,
    pub stopped: Vec<StoppedClient>,
    pub fallen_back: Vec<Fallback>,
    pub mounts: Vec<MountsBuild>,
    pub sightings: Vec<Sighting>,
    pub osds: Report,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Ballot {
    supports: usize,
    leads: bool,
    in_majority: bool,
    reaches_store: bool,
    record_version: Option<u64>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Stamp {
    incarnation: u64,
    sent: Instant,
}

#[derive(Serialize, Deserialize)]
pub struct Gossip {
    from: usize,
    stamp: Stamp,
    echo: Option<Stamp>,
    ballot: Ballot,
    view: Arc<View>,
    /// Only for a monitor that lacks it. It is encoded as in the store.
    record: Option<Bytes>,
}

#[derive(Default)]
struct Peer {
    address: String,
    dialed: Option<Conn>,
    /// When to dial or, if that is done, to dial anew.
    dial_at: Instant,
    next_gossip: Instant,
    heard: Option<(Conn, Gossip)>,
}

pub struct Quorum {
    index: usize,
    incarnation: u64,
    /// Indexed like the configuration. This monitor's own is unused.
    peers: Vec<Peer>,
    next_dial: u64,
    ballot: Ballot,
    told: Arc<View>,
}

impl Quorum {
    pub fn new(config: &MonitorConfig) -> Quorum {
        let peer = |address: &String| Peer { address: address.clone(), ..Peer::default() };
        Quorum {
            index: config.index,
            incarnation: config.incarnation,
            peers: config.monitors.iter().map(peer).collect(),
            next_dial: 0,
            ballot: Ballot::default(),
            told: Arc::default(),
        }
    }

    pub fn majority(&self) -> usize {
        self.peers.len() / 2 + 1
    }

    pub fn leads(&self) -> bool {
        self.ballot.leads
    }

    pub fn in_majority(&self) -> bool {
        self.ballot.in_majority
    }

    fn fresh(&self, now: Instant, index: usize) -> Option<&Gossip> {
        let (_, gossip) = self.peers[index].heard.as_ref()?;
        let echo = gossip.echo.filter(|echo| echo.incarnation == self.incarnation)?;
        (now - echo.sent < LEASE).then_some(gossip)
    }

    fn all_fresh(&self, now: Instant) -> impl Iterator<Item = &Gossip> {
        (0..self.peers.len()).filter_map(move |index| self.fresh(now, index))
    }

    pub fn heard(&self, now: Instant) -> Vec<usize> {
        self.all_fresh(now).map(|gossip| gossip.from).chain([self.index]).collect()
    }

    pub fn view_of(&self, now: Instant, index: usize) -> Option<&View> {
        self.fresh(now, index).map(|gossip| &*gossip.view)
    }

    pub fn views<'a>(&'a self, now: Instant, own: &'a View) -> impl Iterator<Item = &'a View> {
        self.all_fresh(now).map(|gossip| &*gossip.view).chain([own])
    }

    pub fn reporters<'a>(&'a self, now: Instant, own: &'a View) -> Vec<Reporter<'a>> {
        let others = self.all_fresh(now).map(|gossip| (gossip.from, &*gossip.view));
        others
            .chain([(self.index, own)])
            .map(|(index, view)| Reporter { index, report: &view.osds })
            .collect()
    }

    pub fn leader(&self, now: Instant) -> Option<usize> {
        let other = || self.all_fresh(now).find(|gossip| gossip.ballot.leads).map(|gossip| gossip.from);
        self.leads().then_some(self.index).or_else(other)
    }

    /// None if this monitor leads, too.
    pub fn route_to_leader(&self, now: Instant) -> Option<Conn> {
        self.peers[self.leader(now)?].dialed
    }

    /// Returns the record that came with the message, if any.
    pub fn hear(&mut self, conn: Conn, bytes: &[u8]) -> Result<Option<Arc<Record>>, Unreadable> {
        let malformed = || Unreadable::Other("malformed gossip".to_owned());
        let mut gossip: Gossip = postcard::from_bytes(bytes).map_err(|_| malformed())?;
        let record = gossip.record.take().map(|bytes| Record::decode(&bytes)).transpose()?.map(Arc::new);
        let peer =
            self.peers.get_mut(gossip.from).filter(|_| gossip.from != self.index).ok_or_else(malformed)?;
        match peer.heard.as_ref().map(|(_, last)| last.stamp) {
            Some(last) if last.incarnation == gossip.stamp.incarnation => {
                if last.sent > gossip.stamp.sent {
                    return Ok(record);
                }
            }
            // A newcomer cannot count this monitor until it has had an echo.
            _ => peer.next_gossip = Instant(0),
        }
        peer.heard = Some((conn, gossip));
        Ok(record)
    }

    /// Says whether it was a monitor's.
    pub fn closed(&mut self, now: Instant, conn: Conn) -> bool {
        self.peers.iter_mut().any(|peer| {
            if peer.dialed.take_if(|dialed| *dialed == conn).is_some() {
                peer.dial_at = now + REDIAL_AFTER;
            }
            peer.heard.take_if(|(heard_on, _)| *heard_on == conn).is_some()
        })
    }

    pub fn poll(&mut self, now: Instant, view: &View, record: Option<&Arc<Record>>, out: &mut Out) {
        let ballot = self.vote(now, view.trouble.is_none(), record.map(|record| record.version));
        if ballot.leads && !self.ballot.leads {
            mark!("monitor: took the lead");
            tracing::info!("this monitor now leads");
        }
        let news = ballot != self.ballot
            || !same_verdicts(&view.sightings, &self.told.sightings)
            || view.osds != self.told.osds;
        self.ballot = ballot;
        let own = self.index;
        for index in (0..self.peers.len()).filter(|index| *index != own) {
            self.dial(now, index, out);
        }
        let due = |(index, peer): &(usize, &Peer)| {
            *index != own && peer.dialed.is_some() && (news || now >= peer.next_gossip)
        };
        let due: Vec<usize> = self.peers.iter().enumerate().filter(due).map(|(index, _)| index).collect();
        if !due.is_empty() {
            self.told = Arc::new(view.clone());
        }
        for index in due {
            self.gossip(now, index, record, out);
        }
    }

    /// Supports the leader while it is as fit as any other, so a monitor that returns displaces nobody.
    fn vote(&self, now: Instant, reaches_store: bool, record_version: Option<u64>) -> Ballot {
        let in_majority = self.all_fresh(now).count() + 1 >= self.majority();
        let own = Ballot { in_majority, reaches_store, record_version, ..self.ballot };
        let candidates = self.all_fresh(now).map(|gossip| (gossip.from, gossip.ballot));
        let supports = (candidates.chain([(self.index, own)]))
            .min_by_key(|(index, ballot)| (!ballot.in_majority, !ballot.reaches_store, !ballot.leads, *index))
            .map_or(self.index, |(index, _)| index);
        let votes = 1 + self.all_fresh(now).filter(|gossip| gossip.ballot.supports == self.index).count();
        Ballot { supports, leads: supports == self.index && votes >= self.majority(), ..own }
    }

    fn dial(&mut self, now: Instant, index: usize, out: &mut Out) {
        let working = self.fresh(now, index).is_some() && self.peers[index].dialed.is_some();
        let peer = &mut self.peers[index];
        if !working && now < peer.dial_at {
            return;
        }
        peer.dial_at = now + GIVE_UP_AFTER;
        if !working {
            let conn = Conn::Dialed(self.next_dial);
            self.next_dial += 1;
            out.extend(peer.dialed.replace(conn).map(|conn| Effect::Close { conn }));
            out.push(Effect::Dial { conn, address: peer.address.clone(), role: Role::Monitor });
            peer.next_gossip = now;
        }
    }

    fn gossip(&mut self, now: Instant, index: usize, record: Option<&Arc<Record>>, out: &mut Out) {
        let behind = |gossip: &Gossip| gossip.ballot.record_version < self.ballot.record_version;
        let record = record.filter(|_| self.fresh(now, index).is_some_and(behind)).map(|it| it.encode());
        let peer = &mut self.peers[index];
        let gossip = Gossip {
            from: self.index,
            stamp: Stamp { incarnation: self.incarnation, sent: now },
            echo: peer.heard.as_ref().map(|(_, heard)| heard.stamp),
            ballot: self.ballot,
            view: self.told.clone(),
            record,
        };
        if let Some(conn) = peer.dialed {
            let bytes = postcard::to_stdvec(&gossip).expect("gossip always encodes");
            send(out, conn, Control::Gossip(bytes.into()));
            peer.next_gossip = now + GOSSIP_EVERY;
        }
    }
}

fn same_verdicts(ours: &[Sighting], told: &[Sighting]) -> bool {
    fn verdict(sighting: &Sighting) -> impl PartialEq {
        (&sighting.server, sighting.health, sighting.beacon.as_ref().map(|beacon| &beacon.standing))
    }
    ours.iter().map(verdict).eq(told.iter().map(verdict))
}
