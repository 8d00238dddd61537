//! What Ceph says in JSON of its OSDs, pools and placement groups.

use std::collections::BTreeMap;

use serde::Deserialize;
use serde_json::Value;

use crate::osds::{Lease, Osd, OsdId, OsdMap, PoolInfo};

/// A placement group that has lost an OSD waits until that OSD's read lease has run out.
pub const READ_LEASE: &str = "read_lease_interval";
pub const SHORT_LEASE_SECONDS: f64 = 1.5;
/// Ceph's default.
pub const LONG_LEASE_SECONDS: f64 = 16.0;

#[derive(Deserialize)]
pub struct MapDump {
    epoch: u64,
    flags_set: Vec<String>,
    crush_node_flags: BTreeMap<String, Vec<String>>,
    device_class_flags: BTreeMap<String, Vec<String>>,
    osds: Vec<OsdDump>,
    pools: Vec<PoolDump>,
}

#[derive(Deserialize)]
struct OsdDump {
    osd: OsdId,
    up: u8,
    up_from: u64,
    public_addr: String,
    cluster_addr: String,
    state: Vec<String>,
}

#[derive(Deserialize)]
pub struct PoolDump {
    #[serde(alias = "pool_id", default)]
    pool: u64,
    pub pool_name: String,
    min_size: usize,
    options: Value,
}

#[derive(Deserialize)]
pub struct GroupsDump {
    pub pg_stats: Vec<GroupDump>,
}

#[derive(Deserialize)]
pub struct GroupDump {
    pub pgid: String,
    pub state: String,
    pub acting: Vec<OsdId>,
}

impl OsdDump {
    /// A process starts with one nonce in both addresses, and adds to the cluster's each time that it is marked down.
    fn returns(&self) -> Option<u32> {
        const STEP: u32 = 1_000_000;
        let nonce = |address: &str| address.rsplit_once('/')?.1.parse::<u32>().ok();
        let added = nonce(&self.cluster_addr)?.wrapping_sub(nonce(&self.public_addr)?);
        added.is_multiple_of(STEP).then_some(added / STEP)
    }
}

impl PoolDump {
    pub fn lease(&self) -> Option<Lease> {
        let seconds = self.options[READ_LEASE].as_f64()?;
        let long = (seconds == LONG_LEASE_SECONDS).then_some(Lease::Long);
        long.or((seconds <= SHORT_LEASE_SECONDS).then_some(Lease::Short))
    }
}

impl MapDump {
    pub fn into_map(self, ours: &[String]) -> OsdMap {
        let protects = |flags: &Vec<String>| flags.iter().any(|flag| flag == "nodown" || flag == "noup");
        // The dump does not say which OSDs a host or a class has, so a flag on one of those protects all.
        let of_groups = self.crush_node_flags.values().chain(self.device_class_flags.values());
        let all_are_protected = of_groups.chain([&self.flags_set]).any(protects);
        let up = self.osds.into_iter().filter(|it| it.up == 1).map(|it| {
            let is_protected = all_are_protected || protects(&it.state);
            (
                it.osd,
                Osd {
                    returns: it.returns().unwrap_or(u32::MAX),
                    address: it.public_addr,
                    up_from: it.up_from,
                    is_protected,
                },
            )
        });
        let pools = self.pools.into_iter().map(|it| {
            (
                it.pool,
                PoolInfo {
                    lease: it.lease(),
                    is_ours: ours.contains(&it.pool_name),
                    name: it.pool_name,
                    min_size: it.min_size,
                },
            )
        });
        OsdMap { epoch: self.epoch, up: up.collect(), pools: pools.collect() }
    }
}
