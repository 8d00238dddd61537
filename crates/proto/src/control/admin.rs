//! What an administrator may ask of a monitor.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{ClusterStatus, ConnectedClient};
use crate::{Epoch, Level, RankId, Timestamp};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AdminRequest {
    /// Any role may ask, and the monitor that is asked answers from what it knows.
    Status,
    /// Only an administrator may.
    Act(Action),
    /// Those that subscribe to this monitor. A credential that may not see every directory may not ask.
    Clients,
}

/// Each may be repeated, at any monitor, without taking effect twice.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Action {
    /// Adds ranks until this many are serving.
    Grow {
        serving: u16,
    },
    /// Starts moving all that `rank` has to `heir`. The rank retires once it is empty.
    Drain {
        rank: RankId,
        heir: RankId,
    },
    /// Starts a planned move to a warm standby, unless the rank is already past `epoch`.
    HandOver {
        rank: RankId,
        epoch: Epoch,
    },
    /// Replaces the holder without its help, unless the rank is already past `epoch`. It also gives a
    /// damaged rank another try.
    Fail {
        rank: RankId,
        epoch: Epoch,
    },
    Revoke {
        credential: String,
    },
    Balancer {
        on: bool,
    },
    /// Puts the cluster at this level for good, if every daemon knows it.
    Raise(Level),
    BackedUp(GoodBackup),
}

/// The monitors keep the latest with contents, and any later one without.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GoodBackup {
    /// Of its snapshot.
    pub time: Timestamp,
    pub has_contents: bool,
    /// At this age it is too old.
    pub warn_after: Option<Duration>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AdminResponse {
    Status(#[serde(with = "crate::described")] Box<ClusterStatus>),
    /// The action is durable. Status shows when a drain or a move has ended.
    Done,
    /// Nothing was done, for this reason.
    Refused(String),
    /// The action may or may not have been taken. Ask again, here or at another monitor.
    Unavailable(String),
    Clients(#[serde(with = "crate::described")] Vec<ConnectedClient>),
}
