//! Listens to the network and the store, for the promises that no client's caller can see, and for
//! the moments at which a fault would hurt.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use rankfs_proto::{
    Epoch, Instant, Level, Message, RankId,
    control::{Control, Phase, RankMap},
    ops::Outcome,
    probe::has_encoded_newest,
    session::{RequestId, SessionToken, ToClient, ToRank},
    witness::ToWitness,
};
use rankfs_rank::PeerMessage;
use rankfs_store::Guard;
use rustc_hash::FxHashMap;

use crate::{
    promise,
    world::{NodeId, Route, STORE, Verb, Watcher},
};

/// A step of some protocol, between two nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cue {
    pub kind: CueKind,
    pub from: NodeId,
    pub to: NodeId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CueKind {
    ChangeArrives,
    EarlyReply,
    SafeReply,
    Revoke,
    ReplayArrives,
    PeerSends,
    PeerReceives,
    Stored(Verb),
    Enters(Phase),
    Evicts,
    /// To a client, that it was evicted.
    BreaksTheNews,
    Census,
    GoodbyeArrives,
    PrepareArrives,
    /// To a witness.
    RecordsArrive,
    StreamOpens,
    /// A successor asks a witness on another server.
    TailIsAskedFor,
}

#[derive(Default)]
pub struct Wiretap {
    /// Since the last step.
    pub cues: Vec<Cue>,
    /// The newest that any monitor has sent.
    pub map: Arc<RankMap>,
    /// What each client calls itself.
    pub client_secrets: FxHashMap<NodeId, u64>,
    /// When each object was deleted.
    pub deleted: BTreeMap<String, Instant>,
    /// In bytes, of the kinds that tasks send.
    pub largest_message: usize,
    /// When anything last arrived from a client for a rank: a message of its session, or an appeal that names the rank.
    pub signs_of_life: FxHashMap<(NodeId, RankId), Instant>,
    /// A session of the client's with the rank was told of an eviction at its very first hello, and so never began.
    pub turned_away: BTreeSet<(NodeId, RankId)>,
    /// Those of the release before.
    pub older_clients: BTreeSet<NodeId>,
    first_connections: FxHashMap<SessionToken, usize>,
    /// For each rank, the newest epoch that has written its journal or manifest.
    writers: FxHashMap<RankId, Epoch>,
    /// By connection.
    sessions: FxHashMap<usize, (RankId, SessionToken)>,
    results: FxHashMap<(SessionToken, RequestId), Outcome>,
}

impl Wiretap {
    fn cue(&mut self, kind: CueKind, (from, to, _): Route) {
        self.cues.push(Cue { kind, from, to });
    }

    /// Whether or not the client ever hears it, a request has only one safe result.
    fn result(&mut self, link: usize, id: RequestId, outcome: Outcome) {
        let (rank, token) = self.sessions[&link];
        let original = self.results.entry((token, id)).or_insert(outcome.clone()).clone();
        promise!(
            original == outcome,
            "rank {rank} answered request {id} with {original:?}, then {outcome:?}"
        );
    }

    fn note_signs_of_life(&mut self, time: Instant, (from, _, link): Route, message: &Message) {
        match message {
            Message::ToRank(_) => {
                self.signs_of_life.extend(self.sessions.get(&link).map(|&(rank, _)| ((from, rank), time)))
            }
            Message::Control(control) => {
                if let Control::Appeal { seats, .. } = &**control {
                    self.signs_of_life.extend(seats.iter().map(|&(rank, _)| ((from, rank), time)));
                }
            }
            _ => {}
        }
    }

    /// Messages are passed here as they are, so this encodes those that could be too new.
    fn check_level(&self, (from, to, _): Route, message: &Message) {
        let has_older_end = [from, to].iter().any(|end| self.older_clients.contains(end));
        if has_older_end || self.map.level < Level::NEWEST {
            let has_encoded_other = has_encoded_newest();
            rankfs_namespace::rows::encode(message);
            let is_newer = has_encoded_newest() || (has_encoded_other && self.map.level < Level::NEWEST);
            promise!(!is_newer, "something newer was sent or stored at the older level, by {message:?}");
        }
    }

    fn see_map(&mut self, map: &Arc<RankMap>) {
        if map.version > self.map.version {
            self.map = map.clone();
        }
    }
}

impl Watcher for Wiretap {
    fn sent(&mut self, _: Instant, route: Route, message: &Message) {
        self.check_level(route, message);
        self.largest_message = self.largest_message.max(match message {
            Message::Peer(bytes) => bytes.len(),
            Message::ToClient(answer @ ToClient::Answer { .. }) => {
                rankfs_namespace::rows::encode(answer).len()
            }
            _ => 0,
        });
        match message {
            Message::ToRank(ToRank::Hello(hello)) => {
                self.sessions.insert(route.2, (hello.rank, hello.token));
                self.client_secrets.insert(route.0, hello.secret);
                self.first_connections.entry(hello.token).or_insert(route.2);
            }
            Message::ToClient(ToClient::Reply { early: Some(_), .. }) => self.cue(CueKind::EarlyReply, route),
            Message::ToClient(ToClient::Reply { id, outcome, .. }) => {
                self.result(route.2, *id, outcome.clone());
                self.cue(CueKind::SafeReply, route);
            }
            Message::ToClient(ToClient::Evicted { committed: Some(results) }) => {
                results.iter().cloned().for_each(|(id, outcome)| self.result(route.2, id, outcome));
                let (rank, token) = self.sessions[&route.2];
                if self.first_connections[&token] == route.2 {
                    self.turned_away.insert((route.1, rank));
                }
                self.cue(CueKind::BreaksTheNews, route);
            }
            Message::ToClient(ToClient::Census(_)) => self.cue(CueKind::Census, route),
            Message::ToClient(ToClient::Revoke { .. }) => self.cue(CueKind::Revoke, route),
            Message::Peer(_) => self.cue(CueKind::PeerSends, route),
            Message::Control(control) => match &**control {
                Control::Map(map) => self.see_map(map),
                Control::Orders(orders) => self.see_map(&orders.map),
                _ => {}
            },
            _ => {}
        }
    }

    fn arrived(&mut self, time: Instant, route: Route, message: &Message) {
        self.note_signs_of_life(time, route, message);
        match message {
            Message::ToRank(ToRank::Change(_) | ToRank::ChangeOn(..)) => {
                self.cue(CueKind::ChangeArrives, route)
            }
            Message::ToRank(ToRank::Replay { .. }) => self.cue(CueKind::ReplayArrives, route),
            Message::ToWitness(ToWitness::Keep { records: Some(_), .. }) => {
                self.cue(CueKind::RecordsArrive, route)
            }
            Message::ToWitness(ToWitness::Open(_)) => self.cue(CueKind::StreamOpens, route),
            Message::ToWitness(ToWitness::Take(_)) => self.cue(CueKind::TailIsAskedFor, route),
            Message::ToRank(ToRank::Goodbye) => self.cue(CueKind::GoodbyeArrives, route),
            Message::Peer(bytes) => {
                self.cue(CueKind::PeerReceives, route);
                if matches!(PeerMessage::decode(bytes), Some(PeerMessage::Prepare { .. })) {
                    self.cue(CueKind::PrepareArrives, route);
                }
            }
            _ => {}
        }
    }

    fn describe(message: &Message) -> String {
        match message {
            Message::Peer(bytes) => format!("{:?}", PeerMessage::decode(bytes)),
            Message::Control(control) => match &**control {
                Control::Beacon(beacon) => format!("Beacon {:?}", beacon.standing),
                Control::Gossip(_) => "Gossip".into(),
                other => format!("{other:?}"),
            },
            Message::ToRank(message) => format!("{message:?}"),
            Message::ToClient(message) => format!("{message:?}"),
            Message::ToWitness(message) => format!("{message:?}"),
            Message::FromWitness(message) => format!("{message:?}"),
        }
    }

    fn stored(&mut self, time: Instant, by: NodeId, verb: Verb, name: &str, guard: Option<Guard>) {
        self.cue(CueKind::Stored(verb), (by, STORE, 0));
        if verb == Verb::Delete {
            self.deleted.entry(name.to_owned()).or_insert(time);
        }
        let rank = name.strip_prefix("rank.").and_then(|rest| rest.split_once('.')?.0.parse().ok());
        if let (Verb::Append | Verb::Swap, Some(rank), Some(Guard { epoch, .. })) = (verb, rank, guard) {
            let newest = self.writers.entry(rank).or_default();
            promise!(epoch >= *newest, "epoch {epoch} wrote {name} after epoch {newest} had written");
            *newest = epoch;
        }
    }
}
