//! What a monitor asks of Ceph in order to find a silent OSD, and to have it marked down.

use std::collections::BTreeMap;

use crate::Pending;

pub type OsdId = u32;

pub trait Osds: Send + Sync + 'static {
    /// The other calls fail until this has found a key that works.
    fn check(&self) -> Pending<Setup>;

    /// None if Ceph's map still has the epoch `known`.
    fn map(&self, known: u64) -> Pending<Option<OsdMap>>;

    /// Every pool's placement groups by their ids, as Ceph's manager has last heard. That lags the map by seconds.
    fn groups(&self) -> Pending<BTreeMap<String, PlacementGroup>>;

    /// Those of them that serve nothing, because their read lease has run out.
    fn laggy_groups(&self) -> Pending<BTreeMap<String, PlacementGroup>>;

    fn set_lease(&self, pool: &str, lease: Lease) -> Pending<()>;

    /// Waits until the OSD's process answers, which it does without its disk or its queues. It fails if the OSD is down.
    fn ping(&self, osd: OsdId) -> Pending<()>;

    fn mark_down(&self, osds: &[OsdId]) -> Pending<()>;
}

#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum Setup {
    /// The monitor has been given no key for this.
    NoKey,
    /// Ceph does not accept the key, for this reason.
    BadKey(String),
    /// With each right or setting that is missing, in words.
    Working { lacks: Vec<String> },
}

#[derive(Clone, Debug, Default)]
pub struct OsdMap {
    pub epoch: u64,
    pub up: BTreeMap<OsdId, Osd>,
    pub pools: BTreeMap<u64, PoolInfo>,
}

#[derive(Clone, Debug, Default)]
pub struct Osd {
    /// As `host:port/nonce`, which differs for each run of its process.
    pub address: String,
    /// The epoch at which it last came up.
    pub up_from: u64,
    /// How often this process has come back after being marked down.
    pub returns: u32,
    /// An administrator has set `nodown` for it, or `noup`, with which it could not come back.
    pub is_protected: bool,
}

#[derive(Clone, Debug)]
pub struct PoolInfo {
    pub name: String,
    /// A placement group with fewer OSDs serves nothing.
    pub min_size: usize,
    pub is_ours: bool,
    /// None unless rankfs has set it.
    pub lease: Option<Lease>,
}

/// How long a placement group may serve after its primary has asked the other OSDs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lease {
    /// A silent OSD is soon outwaited. But if the answers take longer than this, the group serves nothing.
    Short,
    Long,
}

#[derive(Clone, Debug)]
pub struct PlacementGroup {
    pub pool: u64,
    /// Empty if the manager has yet to hear of it.
    pub acting: Vec<OsdId>,
}
