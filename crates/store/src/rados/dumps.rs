//! What Ceph says in JSON of its OSDs, pools and placement groups.

use std::{collections::BTreeMap, sync::LazyLock};

use regex_lite::{Captures, Regex};
use serde::Deserialize;
use serde_json::Value;

use crate::osds::{Lease, Osd, OsdId, OsdMap, PoolInfo};

/// A placement group that has lost an OSD waits until that OSD's read lease has run out.
pub const READ_LEASE: &str = "read_lease_interval";
pub const SHORT_LEASE_SECONDS: f64 = 1.5;
/// Ceph's default.
pub const LONG_LEASE_SECONDS: f64 = 16.0;

/// Ceph prints a number that is not finite as C does, which is no JSON. Those become null.
pub fn parse(text: &str) -> serde_json::Result<Value> {
    static STRING_OR_NOT_FINITE: LazyLock<Regex> =
        LazyLock::new(|| Regex::new(r#"("(?:[^"\\]|\\.)*")|-?(?:inf|nan)"#).expect("the pattern is valid"));
    let string_or_null = |found: &Captures| found.get(1).map_or("null", |it| it.as_str()).to_owned();
    serde_json::from_str(&STRING_OR_NOT_FINITE.replace_all(text, string_or_null))
}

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

#[cfg(test)]
mod tests {
    use serde_json::json;

    #[test]
    fn numbers_that_are_not_finite_are_null_and_strings_stay() {
        let parsed = super::parse(r#"{"info":inf,"a\":nan":[-nan, -inf,1.5],"pool":"nan\\"}"#).unwrap();
        assert_eq!(parsed, json!({"info": null, "a\":nan": [null, null, 1.5], "pool": "nan\\"}));
    }
}
