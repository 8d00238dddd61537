//! How many of the clients' nodes reach this server, to be set against those that say that they cannot.

use std::{collections::BTreeMap, time::Duration};

use rankfs_proto::{Identity, Instant, access::Node, hash::HashSet};

use crate::Rank;

/// For as long as a session counts as heard.
const LATELY: Duration = Duration::from_secs(8);
const COUNT_EVERY: Duration = Duration::from_secs(1);
/// The monitors repeat their count much more often.
const MISSED_FOR: Duration = Duration::from_secs(3);

/// Its times are on the clock that skips pauses.
#[derive(Default)]
pub struct Audience {
    /// When each last connected. It has reached this server, even if it was then turned away.
    newcomers: BTreeMap<Node, Instant>,
    size: u32,
    next_count: Instant,
    missed_until: Instant,
}

impl Audience {
    pub fn note_newcomer(&mut self, now: Instant, peer: &Identity) {
        self.newcomers.insert(peer.node(), now);
    }

    pub fn count(&mut self, now: Instant, rank: Option<&Rank>) {
        if now >= self.next_count {
            self.next_count = now + COUNT_EVERY;
            self.newcomers.retain(|_, connected| now - *connected < LATELY);
            let heard = rank.map(Rank::nodes_heard_lately);
            let others = self.newcomers.keys().filter(|node| heard.is_none_or(|heard| !heard.contains(node)));
            self.size = (heard.map_or(0, HashSet::len) + others.count()) as u32;
        }
    }

    pub fn size(&self) -> u32 {
        self.size
    }

    /// A monitor says that so many nodes cannot connect to this server.
    pub fn hear_of_appeals(&mut self, now: Instant, nodes: u32) {
        if nodes > self.size {
            self.missed_until = now + MISSED_FOR;
        }
    }

    /// Whether most nodes cannot, so that the fault seems to be this server's.
    pub fn is_out_of_reach(&self, now: Instant) -> bool {
        now < self.missed_until
    }
}
