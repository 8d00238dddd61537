//! The conversation between a server and a monitor.

use std::{fmt, ops::Range, sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};

use super::{Paths, Rack, RankMap, RankStatus, ServerId};
use crate::{Epoch, Level, RankId, session::LEAST_DELAYED_CROWD, token::ClusterKey};

/// A server also sends a beacon at once when its [`Standing`] changes.
pub const BEACON_EVERY: Duration = Duration::from_millis(200);
pub const REPEAT_ORDERS_EVERY: Duration = Duration::from_millis(500);
/// The monitors' object in the store. Servers probe it too, so that their reports can be compared.
pub const MAP_OBJECT: &str = "rank-map";
/// Begins the name of every object that a rank has in the store.
pub const RANK_OBJECTS: &str = "rank.";
/// How many other objects the monitors may ask a server to probe.
pub const MAX_PROBED: usize = 16;
/// Monitors pass every server's beacon on in one message, so a beacon has a bound of its own.
pub const MAX_BEACON_BYTES: usize = 8 << 10;
const MAX_TEXT_BYTES: usize = 512;
const MAX_TEXTS: usize = 2;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Beacon {
    pub server: ServerId,
    pub rack: Option<Rack>,
    pub pid: u32,
    /// Of its program.
    pub build: String,
    /// The newest that its program knows.
    pub level: Level,
    /// Rises with each beacon.
    pub serial: u64,
    /// For how long in all its process has been stopped or throttled.
    pub stood_still: Duration,
    /// The share of its machine's cores that a host has taken in the last seconds.
    pub stolen_percent: u8,
    /// Of the newest orders that it has had.
    pub orders_version: u64,
    pub standing: Standing,
    pub paths: Paths,
    /// From a holder, replay included.
    pub status: Option<RankStatus>,
    /// From a standby: how far it has read.
    pub progress: String,
    /// From a standby, or a holder in replay: the bytes of the journal that it has read, from the checkpoint on.
    pub replayed: Option<Range<u64>>,
    pub trouble: Option<String>,
    /// For the rank that it last held or followed.
    pub reached: Option<(RankId, Reached)>,
    /// From a holder: it has lately held its clients' silence against them. See [`Lull`](super::Lull).
    pub counts_silence: bool,
}

/// A server has seen a rank's journal durable as far as the record `seq`, and no later epoch had written to it.
///
/// An older copy of a journal's last segment looks just like a crash, so the store alone cannot show that loss. Servers
/// therefore tell the monitors what they have seen, and those tell the rank's next holder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Reached {
    pub epoch: Epoch,
    pub seq: u64,
}

impl Beacon {
    /// Whether much of a crowd finds the way to this holder slow. Its beacons, and other servers' calls, wait in the
    /// same queue. So would a successor's, behind the whole crowd's hellos.
    pub fn is_behind_a_full_link(&self) -> bool {
        self.status.as_ref().is_some_and(|RankStatus { counters, .. }| {
            counters.delayed_sessions >= (counters.sessions / 4).max(LEAST_DELAYED_CROWD.into())
        })
    }

    /// Shortens what is only for people to read, if the beacon is over its bound. Says whether it is now within it.
    pub fn fit(&mut self) -> bool {
        let fits = |beacon: &Beacon| {
            postcard::experimental::serialized_size(beacon).is_ok_and(|bytes| bytes <= MAX_BEACON_BYTES)
        };
        if fits(self) {
            return true;
        }
        if let Some(status) = &mut self.status {
            status.hot_subtrees.clear();
            (status.busiest, status.keeper) = <_>::default();
            [&mut status.waiting_for, &mut status.stuck, &mut status.set_aside]
                .into_iter()
                .for_each(shorten_all);
        }
        if let Duty::Released { why: Release::Damaged(damage), .. } = &mut self.standing.duty {
            shorten(damage);
        }
        self.trouble.iter_mut().chain([&mut self.progress, &mut self.build]).for_each(shorten);
        fits(self)
    }
}

fn shorten_all(texts: &mut Vec<String>) {
    texts.truncate(MAX_TEXTS);
    texts.iter_mut().for_each(shorten);
}

pub(super) fn shorten(text: &mut String) {
    if text.len() > MAX_TEXT_BYTES {
        text.truncate((0..MAX_TEXT_BYTES).rfind(|&at| text.is_char_boundary(at)).unwrap_or(0));
    }
}

/// The part of a beacon that monitors act on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    pub duty: Duty,
    /// For the rank map.
    pub store: Reach,
    /// An object that its own work has needed, and for which the store gives it no answer.
    pub cannot_reach: Option<Probed>,
    /// Those of the objects in [`Orders::probe`] for which the store answers it steadily.
    pub reaches: Vec<Probed>,
    /// Orders get through to it.
    pub hears_monitors: bool,
    /// It has been asked to exit.
    pub stopping: bool,
}

impl Standing {
    /// It lacks the store, or a part of it that it needs. Others may fare no better.
    pub fn is_stranded(&self) -> bool {
        self.store == Reach::Lost || self.cannot_reach.is_some()
    }

    /// Whether the store answers it steadily for all that `other` cannot reach, and it lacks nothing as vital itself.
    pub fn reaches_all_that_strands(&self, other: &Standing) -> bool {
        self.store == Reach::Steady
            && self.lacks() < other.lacks()
            && (other.store == Reach::Lost || other.cannot_reach.iter().all(|it| self.reaches.contains(it)))
    }

    fn lacks(&self) -> Option<Pool> {
        if self.store == Reach::Lost {
            Some(Pool::Metadata)
        } else {
            self.cannot_reach.as_ref().map(|it| it.pool)
        }
    }
}

/// The more vital comes last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Pool {
    Data,
    Metadata,
}

impl fmt::Display for Pool {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Pool::Data => "the data pool",
            Pool::Metadata => "the object store",
        })
    }
}

/// An object that servers ask after.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Probed {
    pub pool: Pool,
    pub name: String,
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
    /// The addresses of servers that could be witnesses for that rank, the best first.
    pub witnesses: Vec<String>,
    /// Objects that some server cannot reach, as this monitor has heard. They count whatever the version.
    pub probe: Vec<Probed>,
    /// For the rank that `map` gives it. None unless that is known to have served.
    pub reached: Option<Reached>,
    /// How many of the clients' nodes say that they cannot connect to this server. That too counts whatever the version.
    pub missed_by: u32,
}
