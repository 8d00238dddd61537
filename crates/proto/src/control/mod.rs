//! The rank map, and what monitors exchange with servers, clients and each other.

mod admin;
mod beacon;
mod map;
mod map_update;
mod monitor_list;
mod paths;
mod public_status;
mod rack;
mod rank;
mod replays;
mod status;

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use self::{
    admin::*, beacon::*, map::*, map_update::*, monitor_list::*, paths::*, public_status::*, rack::*,
    rank::*, replays::*, status::*,
};
use crate::{
    Epoch, Identity, Instant, RankId, cluster_clock::ToldTime, level::Newest, session::SessionToken,
};

pub const REPEAT_MAP_EVERY: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Control {
    /// To any monitor, which sends the map now and whenever it changes. A subscriber that repeats this gets the map
    /// again, if the monitor is among a majority and so knows that it is the latest.
    Subscribe,
    /// A monitor's first answer to that, or a server's only one.
    Map(Arc<RankMap>),
    /// All its later ones. One comes every [`REPEAT_MAP_EVERY`], so silence means that the monitor is gone.
    MapUpdate(Arc<MapUpdate>),
    /// From a client to a standby: keep this connection, on which a hello follows if you get the rank.
    Spare,
    /// The first message from one rank to another. The server holds the connection until it has
    /// `to_epoch`, and closes it if it has a later one.
    PeerHello {
        from: RankId,
        from_epoch: Epoch,
        to: RankId,
        to_epoch: Epoch,
    },
    /// From a server to every monitor.
    Beacon(Box<Beacon>),
    /// From a monitor to a server, when they change and as a sign of life. A server that has newer
    /// ones sends those back, in case the store has lost them.
    Orders(Orders),
    /// Between monitors, in terms that only they understand.
    Gossip(Bytes),
    /// To any monitor, which forwards it to the leader if need be.
    AdminRequest {
        id: u64,
        request: AdminRequest,
    },
    AdminResponse {
        id: u64,
        response: AdminResponse,
    },
    /// From a monitor to a client whose credential has been revoked, in place of any more maps.
    Revoked,
    /// From a client to the monitors, every second while something has waited long, and None when that is over.
    Waiting(Option<ClientWait>),
    /// From a client that hears no monitor, to any server. That passes the wait on, sends its own map, and hangs up.
    Relay(Option<ClientWait>),
    /// From a server to another, to find out whether it can be reached.
    Call,
    /// The answer, with the address that the server advertises.
    Here {
        address: String,
    },
    /// From a client to the standbys and the monitors, every [`APPEAL_EVERY`] while it cannot connect to these holders.
    /// The secret is that of its hellos. The `settled` holders need no replay from it, and it hears no earlier ones.
    Appeal {
        seats: Vec<Seat>,
        secret: u64,
        settled: Vec<Seat>,
    },
    /// From a monitor or a standby to a holder, every [`VOUCH_EVERY`]: these clients live, and cannot connect to it.
    Vouch(Vec<Vouched>),
    /// From a client that has locks at a rank which does not answer, to the monitors.
    AskForLull {
        rank: RankId,
        asked_at: Instant,
    },
    Lull(Lull),
    /// From a mount to each monitor that it subscribes to. It stands for as long as that connection does.
    FallenBack(Fallback),
    /// From a mount, to each monitor that it listens to.
    Mounted(MountsBuild),
    /// From a client to the monitors, about a session whose rank has not answered its goodbye.
    Goodbye {
        rank: RankId,
        session: SessionToken,
    },
    /// From a monitor to a holder: those sessions, each with the name of the credential that has said so.
    Goodbyes(Vec<(String, SessionToken)>),
    /// From a client's driver to a server's: the credential of a monitor that it has reached. No machine sees these two.
    GuidedBy(String),
    /// The answer, only if that has been revoked.
    Distrust(String),
    /// From a holder to whoever has vouched for the client, and from there to the client.
    ReplaysWanted(ReplaysWanted),
    /// The client's answer.
    Replays(Replays),
    /// The same, as it is passed on to the holder, with the credential that it came under.
    RelayedReplays(Identity, Replays),
    /// From a client that knows a newer map than most monitors show it, to the monitors.
    AskForStoredMap {
        asked_at: Instant,
    },
    /// The store had no newer map than this version, at some moment within the last `age`.
    StoredMap {
        asked_at: Instant,
        version: u64,
        age: Duration,
    },
    /// Like `Mounted`, from any client but a command. A mount says both.
    Running(MountsBuild),
    /// From a server to each monitor, with its beacons.
    AskTime(Newest<Instant>),
    Time(Newest<ToldTime>),
}

/// One monitor's answer: for so long it has heard no holder of the rank that counts its clients' silence.
///
/// A holder counts that only while most monitors answer its beacons. So a time that is in the lulls of a majority has
/// brought no client nearer to its eviction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lull {
    pub rank: RankId,
    /// As in the question.
    pub asked_at: Instant,
    pub length: Duration,
    /// Its place among the monitors, and how many of them are a majority. A client may have been given only some.
    pub monitor: usize,
    pub majority: usize,
}
