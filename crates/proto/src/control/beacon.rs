//! The conversation between a server and a monitor.

use std::{sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};

use super::{RankMap, RankStatus, ServerId};
use crate::{Epoch, RankId, token::ClusterKey};

/// A server also sends a beacon at once when its [`Standing`] changes.
pub const BEACON_EVERY: Duration = Duration::from_millis(200);
pub const REPEAT_ORDERS_EVERY: Duration = Duration::from_millis(500);
/// The monitors' object in the store. Servers probe it too, so that their reports can be compared.
pub const MAP_OBJECT: &str = "rank-map";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Beacon {
    pub server: ServerId,
    pub pid: u32,
    /// Rises with each beacon.
    pub serial: u64,
    pub standing: Standing,
    /// From a holder, replay included.
    pub status: Option<RankStatus>,
    /// From a standby: how far it has read.
    pub progress: String,
    pub trouble: Option<String>,
}

/// The part of a beacon that monitors act on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    pub duty: Duty,
    pub store: Reach,
    /// Orders get through to it.
    pub hears_monitors: bool,
    /// It has been asked to exit.
    pub stopping: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Duty {
    /// `warm`: it has read nearly all of that rank's journal.
    Standby {
        following: Option<RankId>,
        warm: bool,
    },
    Holding {
        rank: RankId,
        epoch: Epoch,
        active: bool,
        drained: bool,
    },
    /// It has given up a rank that its map still says it holds, and could take it again.
    Released {
        rank: RankId,
        epoch: Epoch,
        why: Release,
    },
}

impl Duty {
    pub fn holds(&self, rank: RankId, epoch: Epoch) -> bool {
        matches!(*self, Duty::Holding { rank: held, epoch: at, .. } if (held, at) == (rank, epoch))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Release {
    HandedOver,
    Fenced,
    Damaged(String),
}

/// How the store has answered a server over the last few seconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Reach {
    /// Promptly, throughout.
    Steady,
    /// It answers now, but the server is new or has had to wait.
    Recovering,
    /// Not just now.
    Faltering,
    /// Not at all.
    Lost,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Orders {
    /// Monitors lag by different amounts, so a server obeys the highest version that it has seen.
    pub version: u64,
    pub map: Arc<RankMap>,
    pub key: ClusterKey,
    pub follow: Option<RankId>,
    /// The server is to hand over the rank that `map` gives it.
    pub hand_over: bool,
}
