//! The cluster as one monitor sees it. The field names are those of `rankfs status --json`.
//!
//! It is sent [with those names](crate::described), so a new field must have a default.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::{Phase, Rack, RankStatus, Reach, Service, beacon::shorten};
use crate::{Epoch, Level, RankId, Timestamp};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct ClusterStatus {
    pub map_version: u64,
    /// None until the monitor has read the map.
    pub level: Option<Level>,
    /// Indexed by rank, retired ones included. Empty until the monitor has read the map.
    pub ranks: Vec<RankInfo>,
    pub standbys: Vec<StandbyInfo>,
    pub monitors: Vec<MonitorInfo>,
    /// The most recent, oldest first.
    pub takeovers: Vec<Takeover>,
    pub revoked: Vec<String>,
    pub balancer: bool,
    /// None if no client has waited long for anything.
    pub waiting: Option<ClientWaits>,
    /// Those that stopped first. Each monitor names [`MAX_STOPPED_NAMED`] at most.
    pub stopped: Vec<StoppedClient>,
    /// Likewise.
    pub fallen_back: Vec<Fallback>,
    /// One mount of each build that any mount runs.
    pub mounts: Vec<MountsBuild>,
    /// None unless the store is Ceph.
    pub osd_watch: Option<OsdWatchStatus>,
    /// The last good one with contents, and any later one without.
    pub backups: Vec<BackupInfo>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupInfo {
    pub has_contents: bool,
    pub age_seconds: u64,
    pub warn_after_seconds: Option<u64>,
}

/// How the monitors fare at marking silent OSDs down.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct OsdWatchStatus {
    /// Why they leave all of that to Ceph, if they do.
    pub off: Option<String>,
    /// Each key, right or setting that is missing though it has been set up.
    pub lacks: Vec<String>,
    /// How many OSDs most monitors hear.
    pub answering: usize,
    /// Those that Ceph still counts as up.
    pub silent: Vec<SilentOsd>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SilentOsd {
    pub osd: u32,
    /// What becomes of it, and why.
    pub verdict: String,
}

pub const MAX_STOPPED_NAMED: usize = 32;

/// A client that an eviction has robbed of something, and whose calls all fail.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoppedClient {
    pub client: String,
    pub seconds: u64,
    pub lost: String,
}

/// A mount that its kernel tells of neither `syncfs` nor `umount`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Fallback {
    pub client: String,
    /// What it does about that, and why it has to.
    pub effect: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClientWaits {
    pub clients: u64,
    pub longest: ClientWait,
}

/// A client's own account of its longest wait.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClientWait {
    pub client: String,
    pub seconds: u64,
    pub cause: String,
    /// The wait is for somebody to mount or connect again, and the cause is what the client has lost.
    pub has_stopped: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct MountsBuild {
    pub build: String,
    pub client: String,
}

/// A mount, or a program that uses the library.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConnectedClient {
    /// Its host and process.
    pub client: String,
    pub is_mount: bool,
    pub build: String,
    pub level: Level,
}

impl MountsBuild {
    pub fn printable(self) -> MountsBuild {
        MountsBuild { build: printable(self.build), client: printable(self.client) }
    }
}

impl ClientWait {
    pub fn printable(self) -> ClientWait {
        ClientWait { client: printable(self.client), cause: printable(self.cause), ..self }
    }
}

impl Fallback {
    pub fn printable(self) -> Fallback {
        Fallback { client: printable(self.client), effect: printable(self.effect) }
    }
}

/// Short, and with nothing that a terminal would obey.
fn printable(mut text: String) -> String {
    shorten(&mut text);
    text.replace(char::is_control, "?")
}

impl ClusterStatus {
    /// By name, or by address if the monitors no longer know one.
    pub fn witnesses_of<'a>(&'a self, rank: &'a RankInfo) -> Vec<&'a str> {
        let holders = self.ranks.iter().filter_map(|it| it.address.as_ref().zip(it.server.as_ref()));
        let servers = holders.chain(self.standbys.iter().map(|it| (&it.address, &it.server)));
        let name =
            |address| servers.clone().find(|(its, _)| *its == address).map_or(address, |(_, name)| name);
        rank.status
            .iter()
            .flat_map(|status| &status.witnesses)
            .map(|address| name(address).as_str())
            .collect()
    }

    /// The ranks that have not retired.
    pub fn living_ranks(&self) -> impl Iterator<Item = &RankInfo> {
        self.ranks.iter().filter(|rank| !rank.service.is_retired())
    }

    pub fn is_serving(&self) -> bool {
        !self.ranks.is_empty() && self.living_ranks().all(|rank| rank.phase == Some(Phase::Active))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RankInfo {
    pub rank: RankId,
    pub epoch: Epoch,
    /// None while no live server works on the rank.
    pub phase: Option<Phase>,
    pub server: Option<String>,
    pub rack: Option<Rack>,
    /// The holder has lately stood still for half of the time or more.
    pub limps: bool,
    pub pid: Option<u32>,
    pub build: Option<String>,
    pub level: Option<Level>,
    pub address: Option<String>,
    pub service: Service,
    /// The holder's latest report, if it lives.
    pub status: Option<RankStatus>,
    pub handing_over: bool,
    /// What keeps the holder from the store.
    pub trouble: Option<String>,
    /// Why the rank is given to no server until an administrator fails it.
    pub damage: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StandbyInfo {
    pub server: String,
    pub rack: Option<Rack>,
    pub limps: bool,
    pub pid: u32,
    pub build: String,
    pub level: Level,
    pub address: String,
    pub following: Option<RankId>,
    pub warm: bool,
    pub progress: String,
    pub store: Reach,
    /// What keeps it from the store, or the damage that it found in the journal that it follows.
    pub trouble: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MonitorInfo {
    /// "a", "b" and so on, in the order of the configuration.
    pub name: String,
    pub rack: Option<Rack>,
    pub leader: bool,
    /// None if the monitor that answered does not hear it.
    pub pid: Option<u32>,
    pub build: Option<String>,
    pub level: Option<Level>,
    pub address: String,
    pub subscribers: u64,
    /// What keeps it from the rank map.
    pub trouble: Option<String>,
    /// Why it could not do its part in a takeover, though it runs.
    pub apart: Option<Apart>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Apart {
    /// Its configuration lists other monitors than the rank map does.
    OtherList { configured: Vec<String>, in_map: Vec<String> },
    /// It does not hear these, and other monitors do.
    Unheard { monitors: Vec<String>, servers: Vec<String> },
}

impl fmt::Display for Apart {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Apart::OtherList { configured, in_map } => write!(
                f,
                "its rankfs.toml lists the monitors {}, and the rank map lists {}",
                configured.join(", "),
                in_map.join(", ")
            ),
            Apart::Unheard { monitors, servers } => {
                let monitors = monitors.iter().map(|name| format!("monitor {name}"));
                let all: Vec<_> =
                    monitors.chain(servers.iter().map(|name| format!("server {name}"))).collect();
                write!(f, "it does not hear {}", all.join(", "))
            }
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Takeover {
    pub rank: RankId,
    pub epoch: Epoch,
    /// When the leader decided.
    pub at: Timestamp,
    pub cause: Cause,
    pub from: Option<String>,
    pub to: String,
    /// Microseconds in each phase. Empty until the rank is active, and for good if it never was.
    pub phase_micros: Vec<(Phase, u64)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    Vacant,
    Exited,
    Silent,
    StoreUnreachable,
    Deaf,
    Fenced,
    Damaged(String),
    HandedOver,
    Failed,
    Unreachable,
    CutFromPeers,
    Limping,
    SlowReplay,
}

impl fmt::Display for Cause {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Cause::Vacant => "the rank had no holder",
            Cause::Exited => "the holder closed its connections",
            Cause::Silent => "the holder fell silent",
            Cause::StoreUnreachable => "the holder alone could not reach the store",
            Cause::Deaf => "the holder never heard that it had the rank",
            Cause::Fenced => "the store fenced the holder",
            Cause::Damaged(damage) => return write!(f, "the holder found damage: {damage}"),
            Cause::HandedOver => "the holder handed over",
            Cause::Failed => "an administrator failed the holder",
            Cause::Unreachable => "clients could reach a standby, and not the holder",
            Cause::CutFromPeers => "other holders could reach a standby, and not the holder",
            Cause::Limping => "the holder kept standing still, and a standby did not",
            Cause::SlowReplay => "a standby had read the journal long before the holder would have",
        })
    }
}
