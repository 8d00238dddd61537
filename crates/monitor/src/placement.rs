//! How likely two servers are to fail together.

use rankfs_proto::control::ServerId;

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
