//! How likely two servers are to fail together.

use rankfs_proto::{
    RankId,
    control::{RankSlot, ServerId},
};

use crate::record::Record;

/// The safer comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Nearness {
    OtherRack,
    /// At least one of them has no rack.
    OtherHost,
    SameRack,
    SameHost,
}

impl Record {
    /// By rank, the address of the follower that a takeover would choose if all were equally well.
    pub(crate) fn successors(&self) -> Vec<Option<String>> {
        let successor = |(rank, slot): (RankId, &RankSlot)| {
            let holder = slot.holder.as_ref()?;
            let followers = self.follows.iter().filter(|(_, its)| **its == rank).map(|(server, _)| server);
            followers.min_by_key(|server| self.nearness(holder, server)).map(|server| server.address.clone())
        };
        (0..).zip(&self.map.ranks).map(successor).collect()
    }

    /// Racks count for more than addresses, so that a cluster on one machine can have several.
    pub(crate) fn nearness(&self, one: &ServerId, other: &ServerId) -> Nearness {
        match self.racks.get(one).zip(self.racks.get(other)) {
            Some((ours, theirs)) if ours != theirs => Nearness::OtherRack,
            _ if one.host() == other.host() => Nearness::SameHost,
            Some(_) => Nearness::SameRack,
            None => Nearness::OtherHost,
        }
    }
}
